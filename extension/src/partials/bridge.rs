//! The functions of [`pailfs_duckdb::partials`] that cross between Rust and C++.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::{
    PartialAdmission, PartialExecution, PartialPage, create_partial_admission, create_partial_page,
    create_unselected_execution, digest_row_set, find_vector_keys, get_deletes_column,
    list_aggregated_columns, record_row_change, select_partials,
};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// See [`pailfs_duckdb::partials::Query`].
    struct PartialRequest {
        key: ReuseKey,
        has_repeated_windows: bool,
        budget_bytes: usize,
    }

    /// See [`pailfs_duckdb::zones::VectorKeys`].
    #[derive(Clone)]
    struct ColumnKeys {
        base: ReuseKey,
        exceptions: Vec<VectorKey>,
    }

    #[derive(Clone)]
    struct VectorKey {
        vector: u64,
        key: ReuseKey,
    }

    /// See [`pailfs_duckdb::zones::TableZones::list_aggregated_columns`].
    struct AggregatedColumn {
        column: usize,
        first_row: u64,
    }

    /// `windows` has those that a row of the vector can fail.
    struct VectorVerdict {
        can_match: bool,
        windows: u64,
    }

    /// A range of row ids, and the index of its unit or its row group.
    struct IndexedRows {
        index: usize,
        first_row: u64,
        end_row: u64,
    }

    extern "C++" {
        include!("pailfs-extension/src/bridge.rs.h");
        include!("pailfs-extension/src/reuse/bridge.rs.h");

        type TableZones = crate::zones::TableZones;
        type ReuseKey = crate::reuse::bridge::ffi::ReuseKey;
    }

    unsafe extern "C++" {
        include!("reuse/partial_host.hpp");

        /// See [`pailfs_duckdb::partials::TableSource`]. False stands for `None`.
        type PartialSource;
        fn CheckSpan(self: &PartialSource, id: usize, windows: &mut u64) -> bool;
        fn CheckRowGroup(self: &PartialSource, row_group: u64, windows: &mut u64) -> bool;
        /// `keys` identifies the values of each of the query's columns.
        fn CheckVectors(
            self: &PartialSource,
            row_group: u64,
            keys: &[ReuseKey],
            verdicts: &mut [VectorVerdict],
        );
        fn ListRowGroups(self: &PartialSource, zone: usize, is_edge: bool) -> Vec<u64>;
        fn CountRowGroups(self: &PartialSource) -> u64;
        fn GetRows(self: &PartialSource, row_group: u64, first_row: &mut u64, end_row: &mut u64);
        fn ReadKeys(
            self: &PartialSource,
            row_group: u64,
            column: usize,
            keys: &mut ColumnKeys,
        ) -> bool;

        /// See [`pailfs_duckdb::partials::PartialStore`].
        type PartialStore;
        fn FindPage(self: &PartialStore, key: ReuseKey) -> Box<PartialPage>;
        fn InsertPage(self: &PartialStore, key: ReuseKey, page: Box<PartialPage>, bytes: usize);
        fn MergeRows(self: &PartialStore, rows: &[u8]) -> UniquePtr<CxxString>;
    }

    extern "Rust" {
        fn get_deletes_column(zones: &TableZones) -> usize;
        fn record_row_change(
            zones: &TableZones,
            row_group: u64,
            vector: u64,
            column: usize,
            description: &[u8],
        );
        fn list_aggregated_columns(zones: &TableZones) -> Vec<AggregatedColumn>;
        /// Returns the keys of `column` with replayed updates. `stored_keys` are those without them.
        fn find_vector_keys(
            zones: &TableZones,
            row_group: u64,
            column: usize,
            stored_keys: &ColumnKeys,
        ) -> ColumnKeys;
        /// Adds the rows that end at the offsets `row_ends` of `bytes` to `digest`, in any order.
        fn digest_row_set(digest: &mut ReuseKey, bytes: &[u8], row_ends: &[usize]);

        type PartialPage;
        fn create_partial_page() -> Box<PartialPage>;
        fn clone_page(self: &PartialPage) -> Box<PartialPage>;

        type PartialAdmission;
        fn create_partial_admission() -> Box<PartialAdmission>;
        fn admit_plan(self: &PartialAdmission) -> bool;

        type PartialExecution;
        fn select_partials(
            query: &PartialRequest,
            columns: &[usize],
            window_keys: &[ReuseKey],
            zones: &TableZones,
            source: &PartialSource,
            store: &PartialStore,
            admission: &PartialAdmission,
        ) -> Box<PartialExecution>;
        fn create_unselected_execution(budget_bytes: usize) -> Box<PartialExecution>;
        fn count_reused(self: &PartialExecution) -> u64;
        fn count_scanned(self: &PartialExecution) -> u64;
        fn count_scanned_rows(self: &PartialExecution) -> u64;
        fn list_ranges(self: &PartialExecution) -> Vec<IndexedRows>;
        /// The range is empty if no unit has `row_id`.
        fn find_slice(self: &PartialExecution, row_id: u64) -> IndexedRows;
        fn add_rows(
            self: &PartialExecution,
            slice: &IndexedRows,
            rows: &[u8],
            input_count: usize,
            output_count: usize,
        ) -> bool;
        fn finish_scan(
            self: &PartialExecution,
            store: &PartialStore,
            admission: &PartialAdmission,
            may_record: bool,
        ) -> Vec<u8>;
    }
}

// SAFETY: The main bridge declares this type under the same name, and C++ only refers to it.
unsafe impl cxx::ExternType for crate::zones::TableZones {
    type Id = cxx::type_id!("pailfs::TableZones");
    type Kind = cxx::kind::Opaque;
}
