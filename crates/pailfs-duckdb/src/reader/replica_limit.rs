//! How many replicas a reader may have, and which one it gives up at that limit.
//!
//! Without `max_replicas`, the limit only makes the reader reuse the replicas of idle connections.
//! Only a lack of memory ends a transaction.

use std::cell::Cell;
use std::time::Duration;

use pailfs_client::{Error, ErrorKind};

use super::clock::{read_clock, wait_for_notification};
use super::follower::CHECK_INTERVAL;
use super::replica_set::Replica;
use super::{Follower, ReplicaHost};
use crate::container::measure_available_memory;

/// The limits of the replica count that follows from `memory_limit`.
const REPLICA_LIMIT_RANGE: (u64, u64) = (4, 64);
const MIN_REPLICA_BYTES: u64 = 8 << 20;
/// Memory is short if two more replicas would leave less than this.
const MIN_AVAILABLE_BYTES: u64 = 128 << 20;
/// At the limit, an advance waits for a transaction until that is this old, and then revokes it.
pub(super) const LONG_TRANSACTION_DURATION: Duration = Duration::from_secs(5);
/// A younger result can look idle only because its client is between `execute` and its first fetch.
const MIN_IDLE_RESULT_AGE: Duration = Duration::from_secs(2);

pub(super) struct ReplicaLimit<'a> {
    follower: &'a Follower,
    host: &'a dyn ReplicaHost,
    max_replicas: usize,
    replica_bytes: u64,
    /// Whether the last advance exceeded `memory_limit`, and no replica has been closed since.
    is_out_of_memory: &'a Cell<bool>,
}

impl<'a> ReplicaLimit<'a> {
    /// DuckDB's `memory_limit` does not cover a replica's loaded metadata, which takes about twice
    /// its stored size, nor all that a replay allocates. So the replica count follows from it.
    pub fn compute(
        follower: &'a Follower,
        host: &'a dyn ReplicaHost,
        is_out_of_memory: &'a Cell<bool>,
    ) -> Self {
        let state = follower.state.lock();
        let current =
            state.replicas.current.as_ref().map(|replica| (replica.id, replica.wal_bytes));
        drop(state);
        let replica_bytes = current
            .map_or(0, |(id, wal_bytes)| 2 * host.get_metadata_bytes(id) + 4 * wal_bytes)
            .max(MIN_REPLICA_BYTES);
        let max_replicas = follower.options.max_replicas.unwrap_or_else(|| {
            let count = host.get_memory_limit() / replica_bytes;
            count.clamp(REPLICA_LIMIT_RANGE.0, REPLICA_LIMIT_RANGE.1) as usize
        });
        Self { follower, host, max_replicas, replica_bytes, is_out_of_memory }
    }

    pub fn is_reached(&self) -> bool {
        let required_bytes = MIN_AVAILABLE_BYTES + 2 * self.replica_bytes;
        let replica_count = self.follower.state.lock().replicas.count_replicas();
        if self.follower.options.max_replicas.is_some() {
            return replica_count >= self.max_replicas;
        }
        replica_count >= REPLICA_LIMIT_RANGE.0 as usize
            && (self.is_out_of_memory.get()
                || measure_available_memory().is_some_and(|bytes| bytes < required_bytes))
    }

    /// Returns the resource that is exhausted, and how to get more of it.
    fn describe_limit(&self) -> (String, &'static str) {
        match self.follower.options.max_replicas {
            Some(count) => (format!("all {count} replicas (max_replicas)"), "raise max_replicas"),
            None if self.is_out_of_memory.get() => {
                ("all memory within memory_limit".into(), "raise memory_limit")
            }
            None => ("all memory of the machine or the container".into(), "add memory"),
        }
    }

    /// At the limit, takes the current replica once its short transactions have ended, so that it
    /// advances itself. New requests wait meanwhile. Returns `None` if it has a long transaction.
    pub fn reclaim_current(&self) -> Option<Replica> {
        if !self.is_reached() || self.is_out_of_memory.get() {
            return None;
        }
        let mut state = self.follower.state.lock();
        let current = state.replicas.current.as_ref()?;
        let (id, oldest_pin) = (current.id, current.pin_times.first().copied());
        let deadline = oldest_pin.unwrap_or_default() + LONG_TRANSACTION_DURATION;
        let previous_id = state.replicas.draining_id.replace(id);
        let replica = loop {
            let replica = state.replicas.take_unpinned_current();
            if replica.is_some() || read_clock() >= deadline || state.is_stopped {
                break replica;
            }
            wait_for_notification(&self.follower.state_changed, &mut state, CHECK_INTERVAL);
        };
        state.replicas.draining_id = previous_id;
        replica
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
            "open results and transactions used {}, and this one had the oldest snapshot",
            self.describe_limit().0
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
            self.is_out_of_memory.set(false);
        }
        true
    }

    fn revoke_standby(&self) -> Option<Replica> {
        let (mut state, now) = (self.follower.state.lock(), read_clock());
        // The current replica serves requests until it reaches the freshness bound.
        if state.waiter_count == 0 {
            return None;
        }
        let pinned_before = now.saturating_sub(LONG_TRANSACTION_DURATION);
        let replica = state.replicas.take_longest_pinned_standby(pinned_before)?;
        state.status.revocation_count += 1;
        drop(state);
        let (resource, remedy) = self.describe_limit();
        let message = format!(
            "open queries and transactions used {resource}, so the oldest was cancelled: it had \
             read version {} for {:.0} s. Roll back and run it again, or {remedy}",
            replica.version,
            (now - replica.pin_times[0]).as_secs_f64()
        );
        self.host.revoke_replica(replica.id, &Error::new(ErrorKind::SnapshotExpired, message));
        Some(replica)
    }
}
