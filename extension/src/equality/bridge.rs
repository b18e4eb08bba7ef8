//! The functions of [`pailfs_duckdb::reuse::equality`] that C++ calls.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use pailfs_duckdb::reuse::equality::count_indexable_rows;

use super::{
    BuildCredit, ColumnCopy, ColumnValues, EntryUsage, RowIndex, ScanPolicy, build_column_copy,
    build_row_index, create_build_credit, create_column_values, create_entry_usage,
    estimate_selectivity, list_row_id_matches, should_decode_vectors,
};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// A `pailfs_duckdb::reuse::equality::Match`.
    #[derive(Clone, Copy)]
    struct RowMatch {
        row: u32,
        position: u32,
        value: i64,
    }

    /// A `pailfs_duckdb::reuse::equality::ColumnKind`.
    struct ColumnKind {
        is_compressed: bool,
        has_dictionary: bool,
        has_many_values: bool,
    }

    /// A `pailfs_duckdb::reuse::equality::UsedEntry`.
    #[derive(Clone, Copy)]
    struct UsedEntry {
        key_high: u64,
        key_low: u64,
        first_row: u64,
        end_row: u64,
        key_column: u64,
        column: u64,
    }

    struct UsedEntries {
        table: String,
        entries: Vec<UsedEntry>,
    }

    extern "Rust" {
        type EntryUsage;
        fn create_entry_usage() -> Box<EntryUsage>;
        fn record_uses(&self, table: &str, entries: &[UsedEntry]);
        fn take_used_entries(&self) -> Vec<UsedEntries>;
    }

    extern "Rust" {
        type ColumnValues;
        fn create_column_values(row_count: usize, max_dictionary_bytes: u32) -> Box<ColumnValues>;
        fn add_integers(&mut self, integers: &[i64]);
        /// Returns -1 if the dictionary could exceed its limit.
        fn encode_string(&mut self, string: &[u8]) -> i64;
        fn mark_null(&mut self, row: u32);
    }

    extern "Rust" {
        type RowIndex;
        fn build_row_index(column: Box<ColumnValues>) -> Box<RowIndex>;
        fn count_matches(&self, keys: &ColumnValues) -> usize;
        fn list_matches(&self, keys: &ColumnValues) -> Vec<RowMatch>;
        fn get_string(&self, code: i64) -> &[u8];
        fn count_bytes(&self) -> usize;
        fn list_row_id_matches(keys: &ColumnValues, first_row: i64, end_row: i64) -> Vec<RowMatch>;
    }

    extern "Rust" {
        type ColumnCopy;
        fn build_column_copy(column: Box<ColumnValues>, index: &RowIndex) -> Box<ColumnCopy>;
        fn read_values(&self, matches: &[RowMatch], values: &mut [i64]);
        /// Returns the indexes of those `matches` that are NULL.
        fn list_nulls(&self, matches: &[RowMatch]) -> Vec<usize>;
        fn get_string(&self, code: i64) -> &[u8];
        fn count_bytes(&self) -> usize;
    }

    extern "Rust" {
        type BuildCredit;
        fn create_build_credit() -> Box<BuildCredit>;
        fn create_scan_policy(&self, column_count: u64) -> Box<ScanPolicy>;

        /// Returns infinity if no index pays.
        fn estimate_selectivity(row_count: u64, distinct_count: u64, key_count: u64) -> f64;
        fn should_decode_vectors(kind: ColumnKind, match_count: u64, vector_count: u64) -> bool;
        fn count_indexable_rows(row_count: u64, full_row_count: u64) -> u64;
    }

    // The methods describe the current row group, which starts with `use_scan`.
    extern "Rust" {
        type ScanPolicy;
        fn use_scan(&mut self, row_count: u64);
        fn use_index(&mut self, scanned_row_count: u64, match_count: u64);
        fn add_uncopied_column(&mut self, kind: ColumnKind);
        fn needs_copy(&self, kind: ColumnKind) -> bool;
        fn should_use_index(&self) -> bool;
        fn admit_build(
            &mut self,
            key: u64,
            kind: ColumnKind,
            row_count: u64,
            is_loaded: bool,
        ) -> bool;
        fn start_build(&mut self, kind: ColumnKind, row_count: u64) -> bool;
        fn finish_build(&mut self, key: u64, kind: ColumnKind, row_count: u64, entry_bytes: u64);
        fn finish_row_group(&mut self) -> bool;
    }
}
