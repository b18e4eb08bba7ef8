//! One column of one row group, in the order of an index.

use std::cell::LazyCell;

use super::packed_integers::{PackedIntegers, fit_line, subtract_line};
use super::{ColumnValues, Dictionary, Match, RowIndex};

/// Ids and timestamps grow with the row, so each value is stored as its distance from a line.
pub struct ColumnCopy {
    /// The value at each position, minus `slope` times its row.
    residuals: PackedIntegers,
    slope: i64,
    /// Absent if no row is NULL.
    null_flags: Option<PackedIntegers>,
    dictionary: Dictionary,
}

/// Packs `offsets` from the minimum of `range`, which are in the order of the rows, in the order of
/// `rows`. Cache misses dominate that, so `T` is narrow, and the random reads have their own loop.
fn pack_by_position<T: Copy + Into<u64>>(
    range: (i64, u64),
    offsets: impl Iterator<Item = T>,
    rows: &[u32],
) -> PackedIntegers {
    let by_row: Vec<T> = offsets.collect();
    let by_position: Vec<T> = rows.iter().map(|&row| by_row[row as usize]).collect();
    let values = by_position.iter().map(|&offset| range.0.wrapping_add_unsigned(offset.into()));
    PackedIntegers::with_range(range, values)
}

impl ColumnCopy {
    /// `column` must have the rows from which `index` was built.
    pub fn new(mut column: ColumnValues, index: &RowIndex) -> Self {
        let is_null = column.fill_nulls();
        let (slope, range) = fit_line(&column.integers);
        let rows = LazyCell::new(|| index.rows.unpack_values());
        let offsets = (column.integers.iter().zip(0..)).map(|(&value, row)| {
            subtract_line(value, slope, row).wrapping_sub(range.0).cast_unsigned()
        });
        let residuals = match range.1 {
            0 => PackedIntegers::with_range(
                range,
                std::iter::repeat_n(range.0, index.rows.count_values()),
            ),
            1..=0xFFFF => pack_by_position(range, offsets.map(|offset| offset as u16), &rows),
            0x1_0000..=0xFFFF_FFFF => {
                pack_by_position(range, offsets.map(|offset| offset as u32), &rows)
            }
            _ => pack_by_position(range, offsets, &rows),
        };
        let list_null_flags = || rows.iter().map(|&row| is_null[row as usize].into());
        Self {
            residuals,
            slope,
            null_flags: (!column.null_rows.is_empty())
                .then(|| PackedIntegers::with_range((0, 1), list_null_flags())),
            dictionary: column.dictionary.shrink(false),
        }
    }

    /// Returns the integer or the code of a match of the index. It is arbitrary for a NULL.
    #[inline]
    pub fn get_value(&self, entry: Match) -> i64 {
        let residual = self.residuals.get_value(entry.position as usize);
        residual.wrapping_add(self.slope.wrapping_mul(entry.row.into()))
    }

    /// Whether any row is NULL.
    pub fn has_nulls(&self) -> bool {
        self.null_flags.is_some()
    }

    /// Whether a match of the index is NULL in this column.
    pub fn is_null(&self, entry: Match) -> bool {
        self.null_flags.as_ref().is_some_and(|flags| flags.get_value(entry.position as usize) != 0)
    }

    /// Returns the strings of the codes.
    pub fn get_dictionary(&self) -> &Dictionary {
        &self.dictionary
    }

    /// Returns the memory of the copy.
    pub fn count_bytes(&self) -> usize {
        let null_bytes = self.null_flags.as_ref().map_or(0, PackedIntegers::count_bytes);
        self.residuals.count_bytes() + null_bytes + self.dictionary.count_bytes()
    }
}
