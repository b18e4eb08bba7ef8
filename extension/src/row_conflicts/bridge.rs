//! The functions of [`pailfs_duckdb::row_conflicts`] that C++ calls.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::{ChangedRows, RecentCommits, create_changed_rows, create_recent_commits};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// The result of [`pailfs_duckdb::row_conflicts::RecentCommits::begin_commit`].
    struct OverlappingChanges {
        /// The table of a conflict, or 0.
        conflicting_table: u64,
        changed_tables: Vec<u64>,
    }

    extern "Rust" {
        type ChangedRows;
        fn create_changed_rows() -> Box<ChangedRows>;
        fn add_update(&mut self, table: u64, first_row_id: u64, column: u64, rows: &[u32]);
        fn add_delete(&mut self, table: u64, first_row_id: u64, rows: &[u16]);
        fn add_prefix_delete(&mut self, table: u64, first_row_id: u64, row_count: usize);
        fn add_table(&mut self, table: u64);
        fn add_generated_column(&mut self, table: u64, stored_columns: &[u64]);
    }

    extern "Rust" {
        type RecentCommits;
        fn create_recent_commits() -> Box<RecentCommits>;
        fn begin_commit(
            &self,
            transaction_id: u64,
            rows: Box<ChangedRows>,
            own_bound: u64,
            lowest_bound: u64,
        ) -> OverlappingChanges;
        /// `commit_id` is 0 if the commit has failed.
        fn end_commit(&self, transaction_id: u64, commit_id: u64);
    }
}
