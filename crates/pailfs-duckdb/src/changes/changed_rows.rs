//! Decides whether changed rows can affect a scan.
//!
//! A **key** is an `i64` that stands for a value. Equal values have equal keys. The keys of an
//! integer type also have the order of its values, and those of other types are hashes.

use serde::{Deserialize, Serialize};

/// A filter on one column, which accepts no NULL.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// The physical index of the column.
    pub column: u64,
    /// The inclusive ranges of the keys that the filter can accept.
    pub ranges: Vec<(i64, i64)>,
}

/// What one table scan of a query depends on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanDependency {
    /// The table's schemas and name, such as `main.shipments`.
    pub table: String,
    /// The physical indexes of the columns that the scan reads or filters.
    pub read_columns: Vec<u64>,
    /// The scan returns only rows that pass all of these.
    pub conditions: Vec<Condition>,
}

/// The keys of one column in a group of rows.
#[derive(Debug)]
pub struct ColumnKeys {
    column: u64,
    min_key: i64,
    max_key: i64,
    /// One for each row, or empty once they have been discarded.
    keys: Vec<i64>,
}

/// The inserted, the deleted or the updated rows of one table.
#[derive(Debug, Default)]
pub struct ChangedRows {
    /// The columns that updates have set. Empty for inserted and deleted rows.
    pub updated_columns: Vec<u64>,
    /// Has only columns whose old and new values are equal.
    pub columns: Vec<ColumnKeys>,
}

/// Returns the key of a string or another value with these `bytes`. It is equal in all processes.
pub fn hash_change_key(bytes: &[u8]) -> i64 {
    xxhash_rust::xxh3::xxh3_64(bytes).cast_signed()
}

impl Condition {
    fn overlaps_range(&self, min_key: i64, max_key: i64) -> bool {
        self.ranges.iter().any(|&(low, high)| low <= max_key && min_key <= high)
    }
}

impl ColumnKeys {
    /// `keys` has one key for each row. That of a NULL is arbitrary.
    pub fn new(column: u64, keys: Vec<i64>) -> Self {
        let min_key = keys.iter().copied().min().unwrap_or(i64::MIN);
        Self { column, min_key, max_key: keys.iter().copied().max().unwrap_or(i64::MAX), keys }
    }
}

impl ChangedRows {
    pub(super) fn may_affect_scan(&self, scan: &ScanDependency) -> bool {
        let is_read = |column: &u64| {
            scan.read_columns.contains(column)
                || scan.conditions.iter().any(|condition| condition.column == *column)
        };
        if !self.updated_columns.is_empty() && !self.updated_columns.iter().any(is_read) {
            return false;
        }
        let mut filters = Vec::new();
        for condition in &scan.conditions {
            match self.columns.iter().find(|keys| keys.column == condition.column) {
                Some(keys) if !condition.overlaps_range(keys.min_key, keys.max_key) => {
                    return false;
                }
                Some(keys) if !keys.keys.is_empty() => filters.push((condition, &keys.keys)),
                _ => {}
            }
        }
        let passes_filters = |row: usize| {
            filters.iter().all(|(condition, keys)| {
                keys.get(row).is_none_or(|&key| condition.overlaps_range(key, key))
            })
        };
        let row_count = filters.iter().map(|(_, keys)| keys.len()).max();
        row_count.is_none_or(|row_count| (0..row_count).any(passes_filters))
    }

    pub(super) fn count_keys(&self) -> usize {
        self.columns.iter().map(|column| column.keys.len()).sum()
    }

    /// Keeps only the range of each column.
    pub(super) fn discard_keys(&mut self) {
        self.columns.iter_mut().for_each(|column| column.keys = Vec::new());
    }
}
