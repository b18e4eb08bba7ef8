//! How many replicas a reader may have, and which one it gives up at that limit.

use std::time::Duration;

use pailfs_client::{Error, ErrorKind};

use super::clock::{read_clock, wait_for_notification};
use super::follower::CHECK_INTERVAL;
use super::replica_set::Replica;
use super::{Follower, ReplicaHost};

/// The limits of the replica count that follows from `memory_limit`.
const REPLICA_LIMIT_RANGE: (u64, u64) = (4, 64);
const MIN_REPLICA_BYTES: u64 = 8 << 20;
/// At the limit, an advance waits for a transaction until that is this old, and then revokes it.
pub(super) const LONG_TRANSACTION_DURATION: Duration = Duration::from_secs(5);
/// A younger result can look idle only because its client is between `execute` and its first fetch.
const MIN_IDLE_RESULT_AGE: Duration = Duration::from_secs(2);

pub(super) struct ReplicaLimit<'a> {
    follower: &'a Follower,
    host: &'a dyn ReplicaHost,
    max_replicas: usize,
}

impl<'a> ReplicaLimit<'a> {
    /// DuckDB's `memory_limit` does not cover a replica's loaded metadata, which takes about twice
    /// its stored size, nor all that a replay allocates. So the replica count follows from it.
    pub fn compute(follower: &'a Follower, host: &'a dyn ReplicaHost) -> Self {
        let state = follower.state.lock();
        let current =
            state.replicas.current.as_ref().map(|replica| (replica.id, replica.wal_bytes));
        drop(state);
        let max_replicas = follower.options.max_replicas.unwrap_or_else(|| {
            let replica_bytes = current
                .map_or(0, |(id, wal_bytes)| 2 * host.get_metadata_bytes(id) + 4 * wal_bytes);
            let count = host.get_memory_limit() / replica_bytes.max(MIN_REPLICA_BYTES);
            count.clamp(REPLICA_LIMIT_RANGE.0, REPLICA_LIMIT_RANGE.1) as usize
        });
        Self { follower, host, max_replicas }
    }

    fn is_reached(&self) -> bool {
        self.follower.state.lock().replicas.count_replicas() >= self.max_replicas
    }

    /// Takes a standby that no running query or explicit transaction uses, if there are too many.
    pub fn reclaim_standby(&self) -> Option<Replica> {
        let mut state = self.follower.state.lock();
        let standby = state.replicas.reclaim_held_standby(self.max_replicas, read_clock());
        drop(state);
        standby.or_else(|| self.is_reached().then(|| self.reclaim_from_idle_results())?)
    }

    /// Takes the oldest standby that only unfinished results pin.
    fn reclaim_from_idle_results(&self) -> Option<Replica> {
        let pinned_before = read_clock().saturating_sub(MIN_IDLE_RESULT_AGE);
        let candidates = self.follower.state.lock().replicas.list_reusable_standbys(pinned_before);
        let cause = format!(
            "open results and transactions used all {} replicas (max_replicas), and this one had \
             the oldest snapshot",
            self.max_replicas
        );
        candidates.into_iter().find_map(|(id, pin_count)| {
            self.host.fail_stalled_results(id, pin_count, &cause);
            self.follower.state.lock().replicas.take_unpinned_standby(id)
        })
    }

    /// Closes replicas until one more is within the limit, and returns true. Returns false after a
    /// short wait if every standby has a short transaction. One of them is then drained, so that
    /// overlapping short transactions cannot keep the limit reached.
    pub fn free_slot(&self) -> bool {
        while self.is_reached() {
            // The limit falls as the replicas grow, so several can be in excess.
            let Some(replica) = self.reclaim_standby().or_else(|| self.revoke_standby()) else {
                let mut state = self.follower.state.lock();
                state.replicas.drain_longest_pinned_standby();
                wait_for_notification(&self.follower.state_changed, &mut state, CHECK_INTERVAL);
                return false;
            };
            self.host.close_replica(replica.id);
        }
        true
    }

    fn revoke_standby(&self) -> Option<Replica> {
        let (mut state, now) = (self.follower.state.lock(), read_clock());
        let pinned_before = now.saturating_sub(LONG_TRANSACTION_DURATION);
        let replica = state.replicas.take_longest_pinned_standby(pinned_before)?;
        state.status.revocation_count += 1;
        drop(state);
        let message = format!(
            "open queries and transactions used all {} replicas, so the oldest was cancelled: it \
             had read version {} for {:.0} s. Roll back and run it again, or raise max_replicas or \
             memory_limit",
            self.max_replicas,
            replica.version,
            (now - replica.pin_times[0]).as_secs_f64()
        );
        self.host.revoke_replica(replica.id, &Error::new(ErrorKind::SnapshotExpired, message));
        Some(replica)
    }
}
