//! Divides a row group into slices that have a partial and runs that must be scanned, and chooses
//! the size of new slices.

use std::ops::Range;

use super::page::{Address, Level, Page, compute_page_key};
use super::{Partial, WindowMask};
use crate::reuse::Key;
use crate::zones::{VECTOR_ROWS, VectorKeys, compute_range_key};

/// Each slice costs a flush of a hash table, and each scanned run the start of a scan.
const MIN_SLICE_ROWS: u64 = 4 * VECTOR_ROWS;
/// Larger slices would save too little of a row group to be worth their page.
const MAX_SLICE_ROWS: u64 = 16 * VECTOR_ROWS;
/// A slice has at least this many rows for each byte of its entry.
const MIN_ROWS_PER_BYTE: u64 = 32;
/// The memory of an entry apart from its partial.
const ENTRY_BYTES: u64 = 64;
/// If fewer than one in this many rows reach the aggregate, slices grow in proportion.
const DENSE_DIVISOR: u64 = 4;
/// If fewer than one in this many do, an equality index probably reads them, in whole row groups.
const SPARSE_DIVISOR: u64 = 64;

/// The number of rows in a new slice.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct SliceSize(pub u64);

impl Default for SliceSize {
    fn default() -> Self {
        Self(MIN_SLICE_ROWS)
    }
}

impl SliceSize {
    pub const WHOLE: Self = Self(u64::MAX - 1);
    const SPARSE: Self = Self(u64::MAX);

    /// Returns the size that suits a query for which `input_count` of a slice's `row_count` rows
    /// have given a partial of `bytes`. All slices together get one byte for each `rows_per_byte`.
    pub fn estimate_size(row_count: u64, input_count: u64, bytes: u64, rows_per_byte: u64) -> Self {
        if input_count * SPARSE_DIVISOR < row_count {
            return Self::SPARSE;
        }
        let sparsity = (row_count / (input_count * DENSE_DIVISOR)).max(1);
        let rows = (bytes + ENTRY_BYTES) * rows_per_byte.max(MIN_ROWS_PER_BYTE) * sparsity;
        if rows > MAX_SLICE_ROWS {
            return Self::WHOLE;
        }
        Self(rows.next_multiple_of(VECTOR_ROWS).max(MIN_SLICE_ROWS))
    }

    pub fn is_sparse(self) -> bool {
        self == Self::SPARSE
    }
}

/// A run of vectors.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Part {
    Reused(Partial),
    /// With `is_edge`, a row can fail a window.
    Scanned {
        rows: Range<u64>,
        is_edge: bool,
    },
}

/// The inputs of the keys of one query's slices in one row group.
pub(super) struct SliceKeys {
    pub query_key: Key,
    /// The row ids of the row group.
    pub rows: Range<u64>,
    /// The query's columns, and then the deletes.
    pub columns: Vec<VectorKeys>,
}

impl SliceKeys {
    pub fn compute_page_key(&self) -> Key {
        compute_page_key(self.query_key, Level::Slice, false, self.rows.start)
    }

    pub fn compute_key(&self, rows: &Range<u64>) -> Key {
        let offsets = rows.start - self.rows.start..rows.end - self.rows.start;
        compute_range_key(self.query_key, &self.columns, offsets)
    }

    pub fn compute_address(&self, rows: Range<u64>) -> Address {
        Address { page_key: self.compute_page_key(), key: self.compute_key(&rows), rows }
    }

    /// Returns ascending parts that cover the vectors which can match. `verdicts` has the undecided
    /// windows of each vector, and `page` the recorded slices.
    pub fn divide_rows(&self, verdicts: &[Option<WindowMask>], page: &Page) -> Vec<Part> {
        let mut slices: Vec<_> = page.list_entries().collect();
        // Of the slices with one start, the longest is tried first.
        slices.sort_unstable_by_key(|(rows, ..)| (rows.start, u64::MAX - rows.end));
        let mut slices = slices.into_iter().peekable();
        let (mut parts, mut start) = (Vec::new(), self.rows.start);
        while start < self.rows.end {
            let mut candidates =
                std::iter::from_fn(|| slices.next_if(|(rows, ..)| rows.start <= start));
            if let Some((rows, _, partial)) = candidates
                .find(|(rows, key, _)| rows.start == start && self.is_valid(rows, *key, verdicts))
            {
                parts.push(Part::Reused(partial.clone()));
                start = rows.end;
                continue;
            }
            let end = self.rows.end.min(start + VECTOR_ROWS);
            let verdict = verdicts[((start - self.rows.start) / VECTOR_ROWS) as usize];
            match (verdict.map(|windows| windows != 0), parts.last_mut()) {
                (None, _) => {}
                (Some(flag), Some(Part::Scanned { rows, is_edge }))
                    if rows.end == start && *is_edge == flag =>
                {
                    rows.end = end;
                }
                (Some(is_edge), _) => parts.push(Part::Scanned { rows: start..end, is_edge }),
            }
            start = end;
        }
        parts
    }

    /// Whether the slice that was recorded for `rows` under `key` has their current partial.
    fn is_valid(&self, rows: &Range<u64>, key: Key, verdicts: &[Option<WindowMask>]) -> bool {
        let [start, end] = [rows.start, rows.end].map(|row| row - self.rows.start);
        // No scan could continue after a slice whose last vector has grown since.
        let has_whole_vectors =
            rows.end == self.rows.end || (rows.end < self.rows.end && end % VECTOR_ROWS == 0);
        let vectors = (start / VECTOR_ROWS) as usize..end.div_ceil(VECTOR_ROWS) as usize;
        has_whole_vectors
            && verdicts[vectors].iter().all(|&verdict| verdict == Some(0))
            && self.compute_key(rows) == key
    }
}
