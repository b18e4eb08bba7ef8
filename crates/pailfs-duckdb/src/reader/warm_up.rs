//! Prepares a new replica while the current one serves the requests. Each step ends as soon as a
//! request waits for the new one.

use std::sync::Arc;
use std::time::Duration;

use pailfs_client::protocol::Request;
use pailfs_client::{Error, ErrorKind, run_with_wait_check};

use super::clock::read_clock;
use super::follower::{CHECK_INTERVAL, State};
use super::pacer::{finish_paced_step, run_paced};
use super::{Follower, ReplicaHost};

/// A warm-up ends when the current version has this staleness. A later round continues it.
const MAX_WARM_UP_STALENESS: Duration = Duration::from_secs(4);
/// A warm-up gives way to other threads until the current version has this staleness.
const MAX_PAUSE_STALENESS: Duration = Duration::from_secs(3);
/// The wait for a new checkpoint's blocks ends when the current version has this staleness.
pub(super) const MAX_PRELOAD_STALENESS: Duration = Duration::from_millis(2500);

fn is_delay_allowed(state: &State) -> bool {
    state.replicas.current.is_some() && state.waiter_count == 0 && !state.is_stopped
}

fn get_served_staleness(state: &State) -> Duration {
    state.freshness.get_staleness(state.status.version, read_clock())
}

impl Follower {
    /// Loads what recent queries have used into the replica `id`. Its end also cancels a read that
    /// waits for a download.
    pub(super) fn warm_up_replica(self: &Arc<Self>, host: &dyn ReplicaHost, id: u64) {
        let follower = self.clone();
        let check_wait = move |_| {
            if follower.should_stop_warm_up() {
                return Err(Error::new(ErrorKind::Storage, "the replica's warm-up has ended"));
            }
            Ok(())
        };
        if self.state.lock().replicas.current.is_some() {
            let should_stop = || {
                finish_paced_step();
                self.should_stop_warm_up()
            };
            self.run_paced(MAX_PAUSE_STALENESS, || {
                run_with_wait_check(Box::new(check_wait), || host.warm_up_replica(id, &should_stop))
            });
        }
    }

    /// Runs `task`, which gives way to other threads until the current version has
    /// `staleness_limit`.
    pub(super) fn run_paced<T>(
        self: &Arc<Self>,
        staleness_limit: Duration,
        task: impl FnOnce() -> T,
    ) -> T {
        let follower = self.clone();
        run_paced(Box::new(move || follower.find_allowed_delay(staleness_limit)), task)
    }

    fn should_stop_warm_up(&self) -> bool {
        let state = self.state.lock();
        !is_delay_allowed(&state) || get_served_staleness(&state) > MAX_WARM_UP_STALENESS
    }

    /// Warms up the replica `id` of a new checkpoint, while the daemon downloads the blocks that
    /// recent queries would read, and waits for those. See journal/checkpoint-preload.md.
    pub(super) fn prepare_checkpoint(self: &Arc<Self>, host: &dyn ReplicaHost, id: u64) {
        while self.find_preload_timeout().is_some() && !host.send_resident_blocks(id) {}
        self.warm_up_replica(host, id);
        while let Some(timeout) = self.find_preload_timeout()
            && self.source.get_session().call_daemon(&Request::WaitForPreloads { timeout })
                == Ok(false)
        {}
    }

    /// Returns how long the next wait may take, or `None` if the new replica must be served now.
    fn find_preload_timeout(&self) -> Option<Duration> {
        let remaining = self.find_allowed_delay(MAX_PRELOAD_STALENESS);
        (!remaining.is_zero()).then(|| remaining.min(CHECK_INTERVAL))
    }

    /// Returns the time until the current version has `staleness_limit`, or 0 if a request waits.
    fn find_allowed_delay(&self, staleness_limit: Duration) -> Duration {
        let state = self.state.lock();
        let limit = staleness_limit.min(self.options.max_staleness);
        let remaining = limit.saturating_sub(get_served_staleness(&state));
        if is_delay_allowed(&state) { remaining } else { Duration::ZERO }
    }
}
