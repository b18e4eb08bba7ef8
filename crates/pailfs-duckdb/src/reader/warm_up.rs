//! Prepares a new replica while the current one serves the requests. Each step ends as soon as a
//! request waits for the new one.

use std::sync::Arc;
use std::time::Duration;

use pailfs_client::protocol::Request;
use pailfs_client::{Error, ErrorKind, run_with_wait_check};

use super::clock::read_clock;
use super::follower::{CHECK_INTERVAL, State};
use super::{Follower, ReplicaHost};

/// A warm-up ends when the current version has this staleness. A later round continues it.
const MAX_WARM_UP_STALENESS: Duration = Duration::from_secs(4);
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
            let run_warm_up = || host.warm_up_replica(id, &|| self.should_stop_warm_up());
            run_with_wait_check(Box::new(check_wait), run_warm_up);
        }
    }

    fn should_stop_warm_up(&self) -> bool {
        let state = self.state.lock();
        !is_delay_allowed(&state) || get_served_staleness(&state) > MAX_WARM_UP_STALENESS
    }

    /// Waits until the daemon has the blocks of the replica `id` that recent queries would read.
    /// See journal/checkpoint-preload.md.
    pub(super) fn preload_blocks(&self, host: &dyn ReplicaHost, id: u64) {
        let mut is_sent = false;
        while let Some(timeout) = self.find_preload_timeout() {
            if !is_sent {
                is_sent = host.send_resident_blocks(id);
            } else if self.source.get_session().call_daemon(&Request::WaitForPreloads { timeout })
                != Ok(false)
            {
                return;
            }
        }
    }

    /// Returns how long the next wait may take, or `None` if the new replica must be served now.
    fn find_preload_timeout(&self) -> Option<Duration> {
        let state = self.state.lock();
        let staleness = get_served_staleness(&state);
        let remaining =
            MAX_PRELOAD_STALENESS.min(self.options.max_staleness).saturating_sub(staleness);
        (is_delay_allowed(&state) && !remaining.is_zero()).then(|| remaining.min(CHECK_INTERVAL))
    }
}
