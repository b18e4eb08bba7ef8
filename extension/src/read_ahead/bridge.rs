//! The functions of [`super`] that cross between Rust and C++.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::{ReadAheadBudget, ReadAheadThreads, create_read_ahead_budget};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    unsafe extern "C++" {
        include!("tuning/read_ahead_host.hpp");

        type LoadQueue;
        fn CountLoads(self: &LoadQueue) -> usize;
        fn RunLoad(self: &LoadQueue);
        fn IsQueryCancelled(self: &LoadQueue) -> bool;
    }

    extern "Rust" {
        type ReadAheadBudget;
        type ReadAheadThreads;
        fn create_read_ahead_budget() -> Box<ReadAheadBudget>;
        fn create_threads(
            self: &ReadAheadBudget,
            queue: UniquePtr<LoadQueue>,
            max_extra_thread_count: usize,
        ) -> Box<ReadAheadThreads>;
        fn try_start_threads(self: &ReadAheadThreads) -> bool;
    }
}

// SAFETY: The queue is DuckDB's `TaskExecutor`, which any thread may use.
unsafe impl Send for ffi::LoadQueue {}
// SAFETY: As above.
unsafe impl Sync for ffi::LoadQueue {}
