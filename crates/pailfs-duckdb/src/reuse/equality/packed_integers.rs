//! Bit-packed integers with random access.

/// A value of at most this many bits lies within the 8 bytes that start with its first bit.
const MAX_UNALIGNED_WIDTH: u32 = 56;

/// Stores each value as its offset from `minimum` plus `slope` times its index.
pub(super) struct PackedIntegers {
    bytes: Box<[u8]>,
    minimum: i64,
    slope: i64,
    width: u32,
    length: usize,
}

/// Returns the minimum of `values`, and the distance from it to their maximum.
pub(super) fn find_range(values: impl Iterator<Item = i64>) -> (i64, u64) {
    let bounds = (i64::MAX, i64::MIN);
    let (minimum, maximum) = values.fold(bounds, |(low, high), n| (low.min(n), high.max(n)));
    if minimum > maximum { (0, 0) } else { (minimum, maximum.abs_diff(minimum)) }
}

#[inline]
pub(super) fn subtract_line(value: i64, slope: i64, row: i64) -> i64 {
    value.wrapping_sub(slope.wrapping_mul(row))
}

/// Returns the slope of the line through the first and the last value, or 0 if that gives a
/// narrower range of residuals, and that range.
pub(super) fn fit_line(values: &[i64]) -> (i64, (i64, u64)) {
    let flat_range = find_range(values.iter().copied());
    let [first, .., last] = values else { return (0, flat_range) };
    let slope = last.wrapping_sub(*first) / (values.len() as i64 - 1);
    if slope == 0 {
        return (0, flat_range);
    }
    let range = find_range(values.iter().zip(0..).map(|(&n, row)| subtract_line(n, slope, row)));
    if range.1 < flat_range.1 { (slope, range) } else { (0, flat_range) }
}

impl PackedIntegers {
    /// Values that grow evenly, like the rows of a sorted column, take no bits.
    pub fn new(values: &[i64]) -> Self {
        let (slope, range) = fit_line(values);
        let subtract = |(index, &value)| subtract_line(value, slope, index as i64);
        Self { slope, ..Self::with_range(range, values.iter().enumerate().map(subtract)) }
    }

    /// `minimum` and `distance` must cover all `values`.
    pub fn with_range(
        (minimum, distance): (i64, u64),
        values: impl ExactSizeIterator<Item = i64>,
    ) -> Self {
        let width = u64::BITS - distance.leading_zeros();
        let width = if width > MAX_UNALIGNED_WIDTH { u64::BITS } else { width };
        let length = values.len();
        let mut bytes = Vec::with_capacity((length * width as usize / 64 + 2) * size_of::<u64>());
        // `word` has the `bit_count` bits that follow `bytes`.
        let (mut word, mut bit_count) = (0_u64, 0);
        for value in values.take(if width == 0 { 0 } else { length }) {
            let offset = value.wrapping_sub(minimum).cast_unsigned();
            word |= offset << bit_count;
            bit_count += width;
            if bit_count >= u64::BITS {
                bytes.extend_from_slice(&word.to_le_bytes());
                bit_count -= u64::BITS;
                word = offset.unbounded_shr(width - bit_count);
            }
        }
        bytes.extend_from_slice(&u128::from(word).to_le_bytes());
        bytes.truncate(length * width as usize / 8 + size_of::<u64>());
        Self { bytes: bytes.into(), minimum, slope: 0, width, length }
    }

    #[inline]
    pub fn get_value(&self, index: usize) -> i64 {
        let bit = index * self.width as usize;
        let word = self.bytes[bit / 8..].first_chunk().expect("the bytes end with padding");
        let mask = u64::MAX.unbounded_shr(u64::BITS - self.width);
        let base = self.minimum.wrapping_add(self.slope.wrapping_mul(index as i64));
        base.wrapping_add_unsigned(u64::from_le_bytes(*word) >> (bit % 8) & mask)
    }

    /// Returns the index of `value`. The values must ascend.
    pub fn find_sorted(&self, value: i64) -> Option<usize> {
        let (mut start, mut end) = (0, self.length);
        while start < end {
            let middle = start.midpoint(end);
            if self.get_value(middle) < value { start = middle + 1 } else { end = middle }
        }
        (start < self.length && self.get_value(start) == value).then_some(start)
    }

    /// Returns all values, which must be in the range of `u32`.
    pub fn unpack_values(&self) -> Vec<u32> {
        (0..self.length).map(|index| self.get_value(index) as u32).collect()
    }

    pub fn count_values(&self) -> usize {
        self.length
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }
}
