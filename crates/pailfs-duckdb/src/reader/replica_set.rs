//! The replicas of one reader, and who uses each. Calls neither DuckDB nor the daemon.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pailfs_client::{Error, Snapshot};

use super::ReplicaFiles;
use crate::wal::CheckpointId;

/// From this replica count on, those that only idle connections hold are reused.
const MAX_REPLICAS_FOR_HOLDS: usize = 4;
/// A third replica, which a long transaction made necessary, is kept this long for the next one.
const SPARE_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection is idle if it has not queried its superseded version for this long.
const HOLD_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Replica {
    pub id: u64,
    pub files: Arc<ReplicaFiles>,
    pub version: u64,
    /// `None` if the replica cannot advance.
    pub checkpoint: Option<CheckpointId>,
    /// The WAL bytes that it has replayed.
    pub wal_bytes: u64,
    /// When each of its pins was taken, in ascending order.
    pub pin_times: Vec<Duration>,
    /// When it stopped being current, or was last pinned through a hold.
    pub last_used_at: Duration,
}

#[derive(Default)]
pub(super) struct HeldVersion {
    pub hold_count: usize,
    /// Lets the version be opened again, after its replica was reused.
    pub snapshot: Option<Arc<Snapshot>>,
    /// When each transaction that waits for that open has arrived.
    pub waiter_times: Vec<Duration>,
    /// When a transaction last used the version while it was not current.
    pub last_queried_at: Option<Duration>,
    /// When and why an open last failed.
    pub open_failure: Option<(Duration, Error)>,
}

/// Removes one occurrence of `time`.
pub(super) fn remove_time(times: &mut Vec<Duration>, time: Duration) {
    if let Some(index) = times.iter().position(|&other| other == time) {
        times.remove(index);
    }
}

#[derive(Default)]
pub(super) struct ReplicaSet {
    pub current: Option<Replica>,
    pub standbys: Vec<Replica>,
    pub held_versions: BTreeMap<u64, HeldVersion>,
    /// The replica that gets no further pin, because the replica limit blocks an advance or an open.
    pub draining_id: Option<u64>,
}

impl ReplicaSet {
    pub fn count_replicas(&self) -> usize {
        self.standbys.len() + usize::from(self.current.is_some())
    }

    pub fn find_replica(&mut self, predicate: impl Fn(&Replica) -> bool) -> Option<&mut Replica> {
        self.current.iter_mut().chain(&mut self.standbys).find(|replica| predicate(replica))
    }

    /// Returns a replica of `version` that a new transaction may pin.
    pub fn find_pinnable_replica(&mut self, version: u64) -> Option<&mut Replica> {
        let draining_id = self.draining_id;
        self.find_replica(|replica| replica.version == version && Some(replica.id) != draining_id)
    }

    /// Returns when the oldest open transaction has begun.
    pub fn find_oldest_pin(&self) -> Option<Duration> {
        let replicas = self.current.iter().chain(&self.standbys);
        replicas.filter_map(|replica| replica.pin_times.first().copied()).min()
    }

    pub fn replace_current(&mut self, replica: Option<Replica>, now: Duration) {
        let previous = std::mem::replace(&mut self.current, replica);
        self.standbys.extend(previous.map(|replica| Replica { last_used_at: now, ..replica }));
    }

    /// Whether a connection holds `version`, or a standby shows it.
    pub fn is_version_used(&self, version: u64) -> bool {
        self.held_versions.contains_key(&version)
            || self.standbys.iter().any(|replica| replica.version == version)
    }

    /// Whether a connection holds the version of `replica`, and no earlier replica shows it too.
    fn is_held(&self, replica: &Replica) -> bool {
        let mut replicas = self.current.iter().chain(&self.standbys);
        self.held_versions.get(&replica.version).is_some_and(|held| held.hold_count > 0)
            && replicas
                .find(|other| other.version == replica.version)
                .is_some_and(|first| first.id == replica.id)
    }

    /// Whether no transaction or connection uses `replica`.
    pub fn is_free(&self, replica: &Replica) -> bool {
        replica.pin_times.is_empty() && !self.is_held(replica)
    }

    /// Whether a hold has the version of `replica`, and can open it again when it needs it.
    fn can_reopen(&self, replica: &Replica) -> bool {
        let held = self.held_versions.get(&replica.version);
        let is_draining = self.draining_id == Some(replica.id);
        held.is_some_and(|held| {
            held.snapshot.is_some() && (held.waiter_times.is_empty() || is_draining)
        })
    }

    fn is_reusable(&self, replica: &Replica) -> bool {
        !self.is_held(replica) || self.can_reopen(replica)
    }

    fn list_standbys(&self, checkpoint: &CheckpointId) -> impl Iterator<Item = &Replica> {
        self.standbys.iter().filter(move |replica| replica.checkpoint.as_ref() == Some(checkpoint))
    }

    /// Returns when a standby of `checkpoint` was last used, or `None` if there is none.
    pub fn find_last_use(&self, checkpoint: &CheckpointId) -> Option<Duration> {
        self.list_standbys(checkpoint).map(|replica| replica.last_used_at).max()
    }

    /// Returns when a pinned standby of any other checkpoint was last used, if there is one.
    pub fn find_last_outdated_use(&self, checkpoint: &CheckpointId) -> Option<Duration> {
        let is_outdated = |replica: &&Replica| {
            replica.checkpoint.as_ref() != Some(checkpoint) && !replica.pin_times.is_empty()
        };
        self.standbys.iter().filter(is_outdated).map(|replica| replica.last_used_at).max()
    }

    fn find_newest_free(&self, checkpoint: &CheckpointId) -> Option<u64> {
        let free = self.list_standbys(checkpoint).filter(|replica| self.is_free(replica));
        free.max_by_key(|replica| replica.version).map(|replica| replica.id)
    }

    fn take_standby(&mut self, id: u64) -> Option<Replica> {
        self.draining_id.take_if(|draining_id| *draining_id == id);
        self.standbys.extract_if(.., |replica| replica.id == id).next()
    }

    /// Removes the free standby of `checkpoint` that has the least to replay.
    pub fn take_free_standby(&mut self, checkpoint: &CheckpointId) -> Option<Replica> {
        self.take_standby(self.find_newest_free(checkpoint)?)
    }

    /// Removes the least recently used of the standbys that only holds need, if there are too many.
    /// Below `max_replicas`, a connection that is not idle keeps its replica.
    pub fn reclaim_held_standby(&mut self, max_replicas: usize, now: Duration) -> Option<Replica> {
        let replica_count = self.count_replicas();
        let is_reclaimable = |replica: &&Replica| {
            let held = self.held_versions.get(&replica.version);
            let is_idle = (held.and_then(|held| held.last_queried_at))
                .is_none_or(|time| now >= time + HOLD_IDLE_TIMEOUT);
            let is_at_limit = replica_count >= max_replicas
                || (is_idle && replica_count >= MAX_REPLICAS_FOR_HOLDS);
            is_at_limit && replica.pin_times.is_empty() && self.can_reopen(replica)
        };
        let reclaimable = self.standbys.iter().filter(is_reclaimable);
        self.take_standby(reclaimable.min_by_key(|replica| replica.last_used_at)?.id)
    }

    /// Removes the standby with the oldest pin, among those with no pin later than `pinned_before`.
    pub fn take_longest_pinned_standby(&mut self, pinned_before: Duration) -> Option<Replica> {
        let candidates = self
            .standbys
            .iter()
            .filter(|replica| replica.pin_times.last().is_some_and(|&time| time <= pinned_before));
        self.take_standby(candidates.min_by_key(|replica| replica.pin_times[0])?.id)
    }

    /// Drains the standby with the oldest pin, unless one is draining already.
    pub fn drain_longest_pinned_standby(&mut self) {
        let drainable = (self.standbys.iter())
            .filter(|replica| !replica.pin_times.is_empty() && self.is_reusable(replica));
        let oldest_id =
            drainable.min_by_key(|replica| replica.pin_times[0]).map(|replica| replica.id);
        self.draining_id = self.draining_id.or(oldest_id);
    }

    /// Returns the held version without a replica whose transaction has waited longest.
    pub fn find_awaited_version(&self) -> Option<(u64, &HeldVersion)> {
        let has_replica = |version: u64| {
            self.current.iter().chain(&self.standbys).any(|replica| replica.version == version)
        };
        (self.held_versions.iter())
            .filter(|&(&version, held)| !held.waiter_times.is_empty() && !has_replica(version))
            .min_by_key(|(_, held)| held.waiter_times[0])
            .map(|(&version, held)| (version, held))
    }

    /// Returns the id and pin count of each standby that only its pins keep, oldest version first.
    /// Omits those with a pin that is newer than `pinned_before`.
    pub fn list_reusable_standbys(&self, pinned_before: Duration) -> Vec<(u64, usize)> {
        let mut standbys: Vec<_> =
            self.standbys.iter().filter(|replica| self.is_reusable(replica)).collect();
        standbys.retain(|replica| replica.pin_times.iter().all(|&time| time <= pinned_before));
        standbys.sort_by_key(|replica| replica.version);
        standbys.iter().map(|replica| (replica.id, replica.pin_times.len())).collect()
    }

    /// Removes the current replica, if it has no pin and no hold depends on it.
    pub fn take_unpinned_current(&mut self) -> Option<Replica> {
        let current = self.current.as_ref()?;
        (current.pin_times.is_empty() && self.is_reusable(current)).then(|| self.current.take())?
    }

    /// Removes the standby `id`, if it has no pin and no hold depends on it.
    pub fn take_unpinned_standby(&mut self, id: u64) -> Option<Replica> {
        let replica = self.standbys.iter().find(|replica| replica.id == id)?;
        (replica.pin_times.is_empty() && self.is_reusable(replica))
            .then(|| self.take_standby(id))?
    }

    /// Removes the free standbys that are of no use under `checkpoint`. With `may_keep_spares`,
    /// one that has been used recently stays, even if another can advance instead.
    pub fn take_unneeded_standbys(
        &mut self,
        checkpoint: Option<&CheckpointId>,
        may_keep_spares: bool,
        now: Duration,
    ) -> Vec<Replica> {
        let next_id = checkpoint.and_then(|checkpoint| self.find_newest_free(checkpoint));
        let is_spare = |replica: &Replica| {
            may_keep_spares
                && checkpoint.is_some()
                && replica.checkpoint.as_ref() == checkpoint
                && now < replica.last_used_at + SPARE_TIMEOUT
        };
        let unneeded = self.standbys.iter().filter(|replica| {
            self.is_free(replica) && Some(replica.id) != next_id && !is_spare(replica)
        });
        let ids: Vec<u64> = unneeded.map(|replica| replica.id).collect();
        ids.into_iter().filter_map(|id| self.take_standby(id)).collect()
    }
}
