//! The functions of [`super`] that cross between Rust and C++.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::{Wakeups, start_wakeups};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// A `pailfs_duckdb::statement_history::Prediction`, and the shape that it is for.
    #[derive(Clone, Copy, Default)]
    struct WorkPrediction {
        shape: u64,
        wakeup_delay_nanoseconds: u64,
        is_short: bool,
    }

    unsafe extern "C++" {
        include!("reuse/worker_host.hpp");

        type WorkerHost;
        fn WakeWorkers(self: &WorkerHost, max_count: u64);
        fn ReadRemainingDelay(self: &WorkerHost, id: u64) -> u64;
    }

    extern "Rust" {
        type Wakeups;
        fn start_wakeups(host: UniquePtr<WorkerHost>) -> Result<Box<Wakeups>>;
        fn predict_work(&self, text: &[u8]) -> WorkPrediction;
        fn record_work(&self, shape: u64, nanoseconds: u64);
        fn defer_wakeups(&self, id: u64, count: u64, delay_nanoseconds: u64) -> bool;
        fn deliver_wakeups(&self, id: u64);
        fn end_statement(&self, id: u64) -> bool;
    }
}

// SAFETY: The host only signals DuckDB's scheduler and reads atomics and clocks, which any thread may do.
unsafe impl Send for ffi::WorkerHost {}
// SAFETY: As above.
unsafe impl Sync for ffi::WorkerHost {}
