//! The interface between the C++ and [`pailfs_duckdb::changes`].

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::{
    ChangeWait, ReplayReport, create_replay_report, find_known_position, record_commit_changes,
    start_change_wait, submit_replay_report,
};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// See [`pailfs_duckdb::changes::ReplayPosition`].
    #[derive(Clone, Copy)]
    struct ReplayPosition {
        commit_count: u64,
        row_count: u64,
    }

    /// See [`pailfs_duckdb::changes::ReplayReport`].
    struct ReplayTotals {
        position: ReplayPosition,
        is_incomplete: bool,
        has_bulk_load: bool,
        has_definition_change: bool,
    }

    /// See [`pailfs_duckdb::changes::Change`]. `version` is 0 unless there is a change.
    #[derive(Default)]
    struct ChangeWaitResult {
        is_finished: bool,
        version: u64,
        has_tables: bool,
        tables: Vec<String>,
        has_definition_change: bool,
    }

    unsafe extern "C++" {
        include!("pailfs-extension/src/bridge.rs.h");

        type Reader = crate::reader::Reader;
        type Writer = crate::writer::Writer;
    }

    extern "Rust" {
        /// Returns false if this thread's replay needs no report.
        fn find_known_position(position: &mut ReplayPosition) -> bool;

        type ReplayReport;
        fn create_replay_report() -> Box<ReplayReport>;
        fn set_names(self: &mut ReplayReport, names: Vec<String>);
        fn add_table(self: &mut ReplayReport, table: &str);
        fn submit_replay_report(report: Box<ReplayReport>, totals: ReplayTotals);

        /// See [`pailfs_duckdb::changes::CommitChanges`].
        fn record_commit_changes(
            writer: &Writer,
            tables: Vec<String>,
            has_definition_change: bool,
            is_incomplete: bool,
        );

        type ChangeWait;
        fn start_change_wait(
            reader: &Reader,
            after_version: u64,
            timeout_seconds: f64,
        ) -> Result<Box<ChangeWait>>;
        fn continue_wait(self: &mut ChangeWait) -> Result<ChangeWaitResult>;
    }
}
