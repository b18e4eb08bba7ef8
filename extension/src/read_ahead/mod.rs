//! The calls of `cpp/tuning/read_ahead.cpp` to [`pailfs_duckdb::read_ahead`].

mod bridge;

use std::sync::Arc;

use bridge::ffi::LoadQueue;
use cxx::UniquePtr;
use pailfs_duckdb::read_ahead;

pub(crate) struct ReadAheadBudget(Arc<read_ahead::ThreadBudget>);

pub(crate) struct ReadAheadThreads(read_ahead::ReadAheadThreads);

struct HostQueue(UniquePtr<LoadQueue>);

impl read_ahead::LoadQueue for HostQueue {
    fn count_loads(&self) -> usize {
        self.0.CountLoads()
    }

    fn run_load(&self) {
        self.0.RunLoad();
    }

    fn is_query_cancelled(&self) -> bool {
        self.0.IsQueryCancelled()
    }
}

fn create_read_ahead_budget() -> Box<ReadAheadBudget> {
    Box::new(ReadAheadBudget(Arc::default()))
}

impl ReadAheadBudget {
    fn create_threads(
        &self,
        queue: UniquePtr<LoadQueue>,
        max_extra_thread_count: usize,
    ) -> Box<ReadAheadThreads> {
        let queue = Box::new(HostQueue(queue));
        let threads =
            read_ahead::ReadAheadThreads::new(queue, self.0.clone(), max_extra_thread_count);
        Box::new(ReadAheadThreads(threads))
    }
}

impl ReadAheadThreads {
    fn try_start_threads(&self) -> bool {
        self.0.start_threads().is_ok()
    }
}
