//! Which version a waking reader opens while the store is unreachable. See journal/long-outages.md.
//!
//! Invariants:
//!
//! - A waking reader opens a later version only after a poll has succeeded, or in an outage. That
//!   version's blocks can be missing from the cache, and the reader could not go back.
//! - In an outage, no request waits behind an advance that waits for the store.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pailfs_client::protocol::Request;
use pailfs_client::{Error, ErrorKind, Result, Snapshot, run_with_wait_check};

use super::Follower;
use super::clock::read_clock;
use super::follower::State;

/// A version that was confirmed this long before the wake is opened without a further poll.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_secs(3);
/// In an outage, a call that has waited this long needs a chunk that no cache has.
const BLOCKED_CALL_DURATION: Duration = Duration::from_secs(3);

impl State {
    /// Whether the reader has been idle, and has no current replica yet.
    pub fn is_waking(&self) -> bool {
        self.replicas.current.is_none() && self.status.version > 0
    }

    /// Whether a reader that was idle at `idle_at` must wait for a poll before it advances.
    pub fn needs_poll_before_advance(&self, idle_at: Duration) -> bool {
        let Self { freshness, status, .. } = self;
        let is_unconfirmed = freshness.latest_version != status.version
            && freshness.get_staleness(freshness.latest_version, idle_at) > MAX_CONFIRMATION_AGE;
        self.is_waking()
            && (is_unconfirmed || freshness.has_lease_ended())
            && !freshness.is_outage(read_clock())
    }
}

impl Follower {
    /// Returns the newest snapshot before `end_version` that a client of the daemon has used, unless
    /// that is older than this reader's last version.
    pub(super) fn open_used_snapshot(&self, end_version: u64) -> Result<Option<Arc<Snapshot>>> {
        let snapshot = self.source.open_used_snapshot(end_version)?;
        let min_version = self.state.lock().status.version;
        Ok(snapshot.filter(|snapshot| snapshot.get_info().version >= min_version))
    }

    /// Runs `advance`. Returns false if it has been cancelled, because it waited for an unreachable
    /// store while requests needed another version.
    pub(super) fn run_until_outage(
        self: &Arc<Self>,
        advance: impl FnOnce() -> Result<bool>,
    ) -> Result<bool> {
        let was_cancelled = Rc::new(Cell::new(false));
        let (follower, is_cancelled) = (self.clone(), was_cancelled.clone());
        let check_wait = move |blocked_for| {
            if !is_cancelled.get() && blocked_for > BLOCKED_CALL_DURATION {
                is_cancelled.set(follower.is_advance_blocking_requests());
            }
            if is_cancelled.get() {
                return Err(Error::new(ErrorKind::Storage, "the bucket is unreachable"));
            }
            Ok(())
        };
        match run_with_wait_check(Box::new(check_wait), advance) {
            Err(_) if was_cancelled.get() => Ok(false),
            result => result,
        }
    }

    fn is_advance_blocking_requests(&self) -> bool {
        let state = self.state.lock();
        if !state.is_waking() && state.replicas.find_awaited_version().is_none() {
            return false;
        }
        drop(state);
        // The transactions of a held version send no poll. No version is 0, so this one is short.
        let request = Request::WaitForChange { version: 0 };
        let report = self.source.get_session().request_freshness(&request, read_clock());
        let mut state = self.state.lock();
        report.iter().for_each(|report| state.freshness.record_report(report));
        state.freshness.is_outage(read_clock())
    }
}
