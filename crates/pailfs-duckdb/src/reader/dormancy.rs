//! A dormant reader has no replica and no thread. Its next request starts the thread again.
//! [`super::daemon_watch`] keeps its daemon running.

use pailfs_client::{Error, ErrorKind, Result};

use super::clock::read_clock;
use super::follower::State;
use super::worker::Worker;
use crate::AttachOptions;

/// DuckDB's binder recurses, so the background thread gets the stack of a main thread.
const STACK_BYTES: usize = 8 << 20;

impl State {
    /// Whether the reader has been unused for its `dormancy_timeout`, and no version is in use.
    pub fn is_dormancy_due(&self, options: &AttachOptions) -> bool {
        let replicas = &self.replicas;
        read_clock().saturating_sub(self.last_request_at)
            > options.dormancy_timeout.max(options.idle_timeout)
            && (self.waiter_count, self.status.change_wait_count) == (0, 0)
            && !(self.is_stopped || self.is_poll_requested)
            && replicas.current.is_none()
            && replicas.held_versions.is_empty()
            && replicas.standbys.iter().all(|replica| replicas.is_free(replica))
    }

    /// Keeps `worker`, whose thread must end.
    pub fn enter_dormancy(&mut self, worker: Box<Worker>) {
        (self.dormant_worker, self.is_dormant) = (Some(worker), true);
    }

    /// Starts the thread of a dormant reader. After an error, the reader is still dormant.
    pub fn end_dormancy(&mut self) -> Result<()> {
        let Some(worker) = self.dormant_worker.as_ref().filter(|_| self.is_dormant) else {
            return Ok(());
        };
        let follower = worker.get_follower();
        let run_worker = move || {
            let mut state = follower.state.lock();
            let (worker, is_stopped) = (state.dormant_worker.take(), state.is_stopped);
            drop(state);
            worker.into_iter().filter(|_| !is_stopped).for_each(Worker::run);
        };
        let thread =
            std::thread::Builder::new().name("pailfs-reader".into()).stack_size(STACK_BYTES);
        thread.spawn(run_worker).map_err(|error| {
            Error::new(ErrorKind::Storage, format!("cannot start a thread: {error}"))
        })?;
        self.is_dormant = false;
        Ok(())
    }
}
