//! The functions of the result cache that cross between Rust and C++.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::{
    ExecutionClaim, FetchedResult, ResultDraft, ResultPolicy, StoredResult, create_result_draft,
    create_result_policy, fetch_shared_result, get_max_recorded_bytes,
};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// The inclusive limits of a `pailfs_duckdb::changes::Condition`.
    struct KeyRange {
        low: i64,
        high: i64,
    }

    unsafe extern "C++" {
        include!("pailfs-extension/src/reuse/bridge.rs.h");

        include!("pailfs-extension/src/bridge.rs.h");

        type Reader = crate::reader::Reader;
        type ReuseKey = crate::reuse::bridge::ffi::ReuseKey;
    }

    extern "Rust" {
        fn get_max_recorded_bytes() -> usize;

        type ResultPolicy;
        fn create_result_policy() -> Box<ResultPolicy>;
        fn is_selective(self: &ResultPolicy) -> bool;
        fn admit_miss(self: &ResultPolicy, request_count: u32) -> bool;
        fn admit_replacement(self: &ResultPolicy, outdated: &StoredResult) -> bool;
        fn record_miss(self: &ResultPolicy, reader: &Reader, draft: &ResultDraft);
        fn record_hit(self: &ResultPolicy, reader: &Reader, result: &StoredResult);
        fn claim_or_wait(
            self: &ResultPolicy,
            key: ReuseKey,
            attachment: u64,
            version: u64,
        ) -> Box<ExecutionClaim>;

        type ExecutionClaim;
        fn record_task(self: &ExecutionClaim, has_started: bool);

        type ResultDraft;
        fn create_result_draft(
            alias: String,
            functions: Vec<String>,
            schemas: Vec<String>,
            version: u64,
        ) -> Box<ResultDraft>;
        fn add_scan(
            self: &mut ResultDraft,
            table: String,
            read_columns: Vec<u64>,
            reads_row_ids: bool,
        );
        /// Applies to the last scan.
        fn add_condition(self: &mut ResultDraft, column: u64, ranges: &[KeyRange]);

        fn complete_result(self: &mut ResultDraft, payload: &[u8]) -> Box<StoredResult>;

        type StoredResult;
        fn get_alias(self: &StoredResult) -> &str;
        fn get_functions(self: &StoredResult) -> &[String];
        fn get_schemas(self: &StoredResult) -> &[String];
        fn get_version(self: &StoredResult) -> u64;
        fn get_payload(self: &StoredResult) -> &[u8];
        fn is_cheap(self: &StoredResult) -> bool;
        fn count_bytes(self: &StoredResult) -> usize;
        fn is_valid_at(self: &StoredResult, reader: &Reader, version: u64) -> bool;
        fn share_result(self: &StoredResult, reader: &Reader, key: ReuseKey);
        fn fetch_shared_result(
            reader: &Reader,
            key: ReuseKey,
            alias: &str,
            known_version: u64,
        ) -> Box<FetchedResult>;

        type FetchedResult;
        fn is_found(self: &FetchedResult) -> bool;
        fn take_result(self: &mut FetchedResult) -> Box<StoredResult>;
    }
}
