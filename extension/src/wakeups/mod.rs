//! The calls of `cpp/reuse/calling_thread.cpp` to [`pailfs_duckdb::wakeups`] and
//! [`pailfs_duckdb::statement_history`].

mod bridge;

use std::time::Duration;

use bridge::ffi::{WorkPrediction, WorkerHost};
use cxx::UniquePtr;
use pailfs_duckdb::statement_history::{Prediction, StatementHistory, compute_shape};
use pailfs_duckdb::wakeups::{DeferredWakeups, Workers};

pub(crate) struct Wakeups {
    deferred: DeferredWakeups,
    history: StatementHistory,
}

struct HostWorkers(UniquePtr<WorkerHost>);

impl Workers for HostWorkers {
    fn wake_workers(&self, max_count: u64) {
        self.0.WakeWorkers(max_count);
    }

    fn read_remaining_delay(&self, id: u64) -> Duration {
        Duration::from_nanos(self.0.ReadRemainingDelay(id))
    }
}

fn start_wakeups(host: UniquePtr<WorkerHost>) -> std::io::Result<Box<Wakeups>> {
    let deferred = DeferredWakeups::start(Box::new(HostWorkers(host)))?;
    Ok(Box::new(Wakeups { deferred, history: StatementHistory::default() }))
}

impl Wakeups {
    fn predict_work(&self, text: &[u8]) -> WorkPrediction {
        let shape = compute_shape(text);
        let Prediction { wakeup_delay, is_short } = self.history.predict_work(shape);
        WorkPrediction { shape, wakeup_delay_nanoseconds: wakeup_delay.as_nanos() as u64, is_short }
    }

    fn record_work(&self, shape: u64, nanoseconds: u64) {
        self.history.record_work(shape, Duration::from_nanos(nanoseconds));
    }

    fn defer_wakeups(&self, id: u64, count: u64, delay_nanoseconds: u64) -> bool {
        self.deferred.defer_wakeups(id, count, Duration::from_nanos(delay_nanoseconds))
    }

    fn deliver_wakeups(&self, id: u64) {
        self.deferred.deliver_wakeups(id);
    }

    fn end_statement(&self, id: u64) -> bool {
        self.deferred.end_statement(id)
    }
}
