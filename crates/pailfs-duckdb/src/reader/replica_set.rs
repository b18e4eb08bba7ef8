//! The replicas of one reader, and who uses each. Calls neither DuckDB nor the daemon.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pailfs_client::Snapshot;

use super::ReplicaFiles;
use crate::wal::CheckpointId;

/// From this replica count on, those that only an idle connection holds are reused.
const MAX_REPLICAS_FOR_HOLDS: usize = 4;
/// A third replica, which a long transaction made necessary, is kept this long for the next one.
const SPARE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Replica {
    pub id: u64,
    pub files: Arc<ReplicaFiles>,
    pub version: u64,
    /// `None` if the replica cannot advance.
    pub checkpoint: Option<CheckpointId>,
    /// The WAL bytes that it has replayed.
    pub wal_bytes: u64,
    pub pin_count: usize,
    /// When it stopped being current, or was last pinned through a hold.
    pub last_used_at: Duration,
}

pub(super) struct HeldVersion {
    pub hold_count: usize,
    /// Lets the version be opened again, after its replica was reused.
    pub snapshot: Option<Arc<Snapshot>>,
    /// The number of transactions that wait for that open.
    pub waiter_count: usize,
}

#[derive(Default)]
pub(super) struct ReplicaSet {
    pub current: Option<Replica>,
    pub standbys: Vec<Replica>,
    pub held_versions: BTreeMap<u64, HeldVersion>,
}

impl ReplicaSet {
    pub fn count_replicas(&self) -> usize {
        self.standbys.len() + usize::from(self.current.is_some())
    }

    pub fn find_replica(&mut self, predicate: impl Fn(&Replica) -> bool) -> Option<&mut Replica> {
        self.current.iter_mut().chain(&mut self.standbys).find(|replica| predicate(replica))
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
        replica.pin_count == 0 && !self.is_held(replica)
    }

    /// Whether a hold has the version of `replica`, and can open it again when it needs it.
    fn can_reopen(&self, replica: &Replica) -> bool {
        let held = self.held_versions.get(&replica.version);
        held.is_some_and(|held| held.snapshot.is_some() && held.waiter_count == 0)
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

    fn find_newest_free(&self, checkpoint: &CheckpointId) -> Option<u64> {
        let free = self.list_standbys(checkpoint).filter(|replica| self.is_free(replica));
        free.max_by_key(|replica| replica.version).map(|replica| replica.id)
    }

    fn take_standby(&mut self, id: u64) -> Option<Replica> {
        self.standbys.extract_if(.., |replica| replica.id == id).next()
    }

    /// Removes the free standby of `checkpoint` that has the least to replay.
    pub fn take_free_standby(&mut self, checkpoint: &CheckpointId) -> Option<Replica> {
        self.take_standby(self.find_newest_free(checkpoint)?)
    }

    /// Removes the least recently used of the standbys that only holds need, if there are too many.
    pub fn reclaim_held_standby(&mut self, max_replicas: usize) -> Option<Replica> {
        let is_at_limit = self.count_replicas() >= max_replicas.min(MAX_REPLICAS_FOR_HOLDS);
        let reclaimable = self
            .standbys
            .iter()
            .filter(|replica| replica.pin_count == 0 && self.can_reopen(replica));
        let oldest =
            reclaimable.min_by_key(|replica| replica.last_used_at).filter(|_| is_at_limit)?;
        self.take_standby(oldest.id)
    }

    /// Returns the id and pin count of each standby that only its pins keep, oldest version first.
    pub fn list_reusable_standbys(&self) -> Vec<(u64, usize)> {
        let mut standbys: Vec<_> =
            self.standbys.iter().filter(|replica| self.is_reusable(replica)).collect();
        standbys.sort_by_key(|replica| replica.version);
        standbys.iter().map(|replica| (replica.id, replica.pin_count)).collect()
    }

    /// Removes the standby `id`, if it has no pin and no hold depends on it.
    pub fn take_unpinned_standby(&mut self, id: u64) -> Option<Replica> {
        let replica = self.standbys.iter().find(|replica| replica.id == id)?;
        (replica.pin_count == 0 && self.is_reusable(replica)).then(|| self.take_standby(id))?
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
        self.standbys.extract_if(.., |replica| ids.contains(&replica.id)).collect()
    }
}
