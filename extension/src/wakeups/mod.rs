//! The calls between `cpp/reuse/calling_thread.cpp` and [`pailfs_duckdb::wakeups`].

mod bridge;

use bridge::ffi::WorkerHost;
use cxx::UniquePtr;
use pailfs_duckdb::wakeups::{DeferredWakeups, WAKEUP_DELAY, Workers};

pub(crate) struct Wakeups(DeferredWakeups);

struct HostWorkers(UniquePtr<WorkerHost>);

impl Workers for HostWorkers {
    fn wake_workers(&self, max_count: u64) {
        self.0.WakeWorkers(max_count);
    }
}

fn start_wakeups(host: UniquePtr<WorkerHost>) -> std::io::Result<Box<Wakeups>> {
    Ok(Box::new(Wakeups(DeferredWakeups::start(Box::new(HostWorkers(host)), WAKEUP_DELAY)?)))
}

impl Wakeups {
    fn defer_wakeups(&self, id: u64, count: u64) -> bool {
        self.0.defer_wakeups(id, count)
    }

    fn deliver_wakeups(&self, id: u64) {
        self.0.deliver_wakeups(id);
    }

    fn end_statement(&self, id: u64) -> bool {
        self.0.end_statement(id)
    }
}
