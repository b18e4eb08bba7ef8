//! One column of one row group, in the order of an index.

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

impl ColumnCopy {
    /// `column` must have the rows from which `index` was built.
    pub fn new(mut column: ColumnValues, index: &RowIndex) -> Self {
        let is_null = column.fill_nulls();
        let (slope, range) = fit_line(&column.integers);
        let rows = index.rows.iterate_values();
        let get_residual = |row| subtract_line(column.integers[row as usize], slope, row);
        let null_flags = rows.clone().map(|row| is_null[row as usize].into());
        Self {
            residuals: PackedIntegers::with_range(range, rows.map(get_residual)),
            slope,
            null_flags: (!column.null_rows.is_empty())
                .then(|| PackedIntegers::with_range((0, 1), null_flags)),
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
