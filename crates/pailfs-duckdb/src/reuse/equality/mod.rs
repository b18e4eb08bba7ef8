//! Answers `column = value` and `column IN (...)` without scanning a row group.
//!
//! A [`RowIndex`] sorts the rows of one row group by one column. A row's **position** is its index
//! in that order. A [`ColumnCopy`] has another column's values by position, so the rows of one key
//! are adjacent. A [`ScanPolicy`] decides what a scan uses and builds.
//!
//! Invariants:
//!
//! - Indexes and copies describe base data, and are cached under its content keys. Each scan
//!   applies its own transaction's deletes and updates.
//! - A scan returns its rows in the order of DuckDB's scan.

mod column_copy;
mod column_values;
mod entry_usage;
mod packed_integers;
mod row_index;
mod scan_policy;
#[cfg(test)]
mod tests;

pub use column_copy::ColumnCopy;
pub use column_values::{ColumnValues, Dictionary};
pub use entry_usage::{EntryUsage, UsedEntry};
pub use row_index::{Match, RowIndex, list_row_id_matches};
pub use scan_policy::{
    BuildCredit, ColumnKind, RowGroupWork, ScanPolicy, count_indexable_rows, estimate_selectivity,
};
