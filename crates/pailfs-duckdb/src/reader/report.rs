//! What the background thread exchanges with the daemon besides versions.

use pailfs_client::protocol::{ReaderReport, Request};

use super::Follower;
use super::clock::read_clock;
use super::follower::MAX_FAILURE_COUNT;

impl Follower {
    /// Sends the daemon this reader's version, staleness and failures, for its status and health
    /// check.
    pub(super) fn send_report(&self) {
        let (state, now) = (self.state.lock(), read_clock());
        let current = state.replicas.current.as_ref().filter(|_| !self.source.is_named_snapshot());
        let is_failing = state.consecutive_failure_count >= MAX_FAILURE_COUNT;
        let report = ReaderReport {
            pid: std::process::id(),
            version: state.status.version,
            staleness_seconds: current
                .map(|current| state.freshness.get_staleness(current.version, now).as_secs_f64()),
            failure_count: state.status.failure_count,
            error: state.last_error.as_ref().filter(|_| is_failing).map(ToString::to_string),
            replica_count: state.replicas.count_replicas(),
            revocation_count: state.status.revocation_count,
            oldest_transaction_seconds: (state.replicas.find_oldest_pin())
                .map(|pinned_at| (now - pinned_at).as_secs_f64()),
        };
        drop(state);
        // A daemon that has exited has no status, and the next one gets a later report.
        self.source.get_session().call_daemon(&Request::ReportReader(report)).unwrap_or(());
    }

    /// Keeps the snapshots of the newest version ready to be reopened, and reopens them if their
    /// daemon has exited. Older snapshots do not change, and are reopened by their next read.
    pub(super) fn refresh_newest_snapshot(&self) {
        let version = self.state.lock().status.version;
        for snapshot in self.source.list_snapshots() {
            if snapshot.get_info().version >= version {
                // A query that reads the snapshot gets the same error.
                snapshot.refresh_source().unwrap_or(());
            } else {
                snapshot.record_supersession();
            }
        }
    }
}
