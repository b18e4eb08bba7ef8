//! The functions of the shared cache that cross between Rust and C++.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use pailfs_duckdb::reuse::get_default_limit;

use super::{ReuseEntries, compute_reuse_key, create_reuse_entries};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// A `pailfs_duckdb::reuse::Key`.
    #[derive(Clone, Copy, PartialEq, Eq)]
    struct ReuseKey {
        high: u64,
        low: u64,
    }

    unsafe extern "C++" {
        include!("reuse/reuse_host.hpp");

        type ReusedValue;

        type MemoryHost;
        fn GetLimit(self: &MemoryHost) -> u64;
        fn ReserveMemory(self: &MemoryHost, bytes: u64) -> Result<()>;
    }

    extern "Rust" {
        fn compute_reuse_key(bytes: &[u8]) -> ReuseKey;
        #[cxx_name = "get_default_reuse_limit"]
        fn get_default_limit(memory_limit: u64) -> u64;

        type ReuseEntries;
        fn create_reuse_entries(lever_names: Vec<String>) -> Box<ReuseEntries>;
        fn find_value(&self, lever: usize, key: ReuseKey) -> SharedPtr<ReusedValue>;
        fn insert_value(
            &self,
            lever: usize,
            key: ReuseKey,
            value: SharedPtr<ReusedValue>,
            bytes: u64,
            is_transient: bool,
            host: &MemoryHost,
        );
        fn remove_value(&self, lever: usize, key: ReuseKey);
        fn add_reservation(&self, bytes: u64);
        fn release_reservation(&self, bytes: u64);
        fn count_request(&self, key: ReuseKey) -> u32;
        fn record_lookups(&self, lever: usize, hit_count: u64, miss_count: u64);
        fn render_status(&self) -> String;
    }
}

// SAFETY: Rust only counts references to a value, which any thread may destroy.
unsafe impl Send for ffi::ReusedValue {}
// SAFETY: As above.
unsafe impl Sync for ffi::ReusedValue {}
