//! A wait for a commit that changes rows or definitions. It pins no replica.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use pailfs_client::Result;

use super::Follower;
use super::clock::{read_clock, wait_for_notification, wait_while};
use super::follower::{CHECK_INTERVAL, MAX_FAILURE_COUNT, State};
use crate::changes::Change;

/// How long a wait with a shorter timeout waits for the poll of a reader that was idle.
const WAKE_POLL_TIMEOUT: Duration = Duration::from_secs(5);

/// Keeps the reader from becoming idle until it is dropped.
pub struct ChangeWait {
    follower: Arc<Follower>,
    after_version: u64,
    started_at: Duration,
    timeout: Duration,
    /// The last version in which no change was found.
    checked_version: u64,
    failure_limit: u64,
    /// An idle reader has missed commits, which even a `timeout` of 0 must report.
    was_idle: bool,
}

impl Follower {
    /// Starts to wait for a change after `after_version`.
    pub fn start_change_wait(
        self: &Arc<Self>,
        after_version: u64,
        timeout: Duration,
    ) -> Result<ChangeWait> {
        let started_at = read_clock();
        let mut state = self.lock_state()?;
        state.end_dormancy()?;
        state.status.change_wait_count += 1;
        let failure_limit = state.status.failure_count + MAX_FAILURE_COUNT;
        let was_idle = state.replicas.current.is_none();
        drop(state);
        self.request_poll();
        let follower = self.clone();
        Ok(ChangeWait {
            follower,
            after_version,
            started_at,
            timeout,
            checked_version: 0,
            failure_limit,
            was_idle,
        })
    }
}

impl ChangeWait {
    /// Whether the reader is about to get the commits that it has missed while it was idle.
    fn is_catching_up(&self, state: &State) -> bool {
        let (freshness, now) = (&state.freshness, read_clock());
        let is_confirmed = |version| freshness.get_staleness(version, self.started_at).is_zero();
        self.was_idle
            && !is_confirmed(state.status.version)
            && !freshness.is_outage(now)
            && !freshness.has_poll_failed_since(self.started_at)
            && (is_confirmed(freshness.latest_version) || now < self.started_at + WAKE_POLL_TIMEOUT)
    }

    /// Waits for the next version, or until the caller should check for its cancellation. The
    /// result is `None` after the timeout.
    pub fn continue_wait(&mut self) -> Result<Poll<Option<Change>>> {
        let follower = &self.follower;
        let mut state = follower.lock_state()?;
        let mut remaining = self.timeout.saturating_sub(read_clock() - self.started_at);
        if remaining.is_zero() && self.is_catching_up(&state) {
            remaining = CHECK_INTERVAL;
        }
        if state.status.version == self.checked_version && !remaining.is_zero() {
            let timeout = remaining.min(CHECK_INTERVAL);
            wait_for_notification(&follower.version_changed, &mut state, timeout);
        }
        if state.last_error.is_none() {
            self.failure_limit = state.status.failure_count + MAX_FAILURE_COUNT;
        }
        follower.check_wait(&state, self.started_at, self.failure_limit)?;
        let version = state.status.version;
        drop(state);
        if std::mem::replace(&mut self.checked_version, version) != version
            && let Some(change) = follower.change_log.find_change(self.after_version)
        {
            // The log gets a version just before a request can read it.
            let is_behind = |state: &mut State| state.status.version < change.version;
            let mut state = follower.lock_state()?;
            wait_while(&follower.version_changed, &mut state, is_behind, Duration::from_secs(1));
            return Ok(Poll::Ready(Some(change)));
        }
        Ok(if remaining.is_zero() { Poll::Ready(None) } else { Poll::Pending })
    }
}

impl Drop for ChangeWait {
    fn drop(&mut self) {
        if let Ok(mut state) = self.follower.lock_state() {
            state.status.change_wait_count -= 1;
            state.last_request_at = read_clock();
        }
    }
}
