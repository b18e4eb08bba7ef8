//! Which snapshots a reader keeps for an outage of the store. See journal/long-outages.md.
//!
//! An idle reader adopts versions without downloading them, so in an outage its clients need the last
//! version that they have used. That one is kept as the **fallback**.
//!
//! Invariants:
//!
//! - A snapshot that is kept beyond its usual release is detached from the lease, so it keeps
//!   nothing in the bucket.
//! - The fallback is handed out only in an outage, with its true staleness, and
//!   never by a link after a later version has been shown or reported.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::{OutageEvidence, Version};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Freshness, RELEASE_GRACE_PERIOD, Retained, SnapshotDirectory, SnapshotSet};
use crate::Result;

/// Locked after [`SnapshotSet::retained`].
#[derive(Default)]
pub(super) struct OutageState {
    /// When the store was last found unreachable.
    unreachable_at: Mutex<Option<Duration>>,
    /// Like `unreachable_at`, but `Duration::MAX` until the store is found reachable, so that it rarely changes.
    unreachable_until: watch::Sender<Option<Duration>>,
    /// The newest version that has been handed out, once it is released.
    fallback: Mutex<Option<Retained>>,
    /// The newest version in a mount's control file.
    reported_version: Mutex<Version>,
}

impl SnapshotSet {
    /// Returns whether the store is unreachable. If so, the fallback is retained again.
    pub(super) fn detect_outage(&self) -> bool {
        let is_outage = !self.reader.is_store_reachable();
        if is_outage {
            let mut retained = self.retained.lock();
            *self.outage.unreachable_at.lock() = Some(self.volume.get_time());
            if let Some(entry) = self.outage.fallback.lock().take() {
                retained.entry(entry.directory.version).or_insert(entry);
            }
        }
        let unreachable_at = self.outage.unreachable_at.lock();
        let time = if is_outage { Some(Duration::MAX) } else { *unreachable_at };
        self.outage.unreachable_until.send_if_modified(|old| std::mem::replace(old, time) != time);
        is_outage
    }

    /// Returns a receiver of the time until which the store was last unreachable. That is `Duration::MAX` while it is.
    pub fn subscribe_to_outages(&self) -> watch::Receiver<Option<Duration>> {
        self.outage.unreachable_until.subscribe()
    }

    /// Records that an earlier process has found the store unreachable at `time`.
    pub fn record_outage(&self, time: Duration) {
        let mut unreachable_at = self.outage.unreachable_at.lock();
        *unreachable_at = unreachable_at.max(Some(time));
    }

    /// Whether a query that began in an outage can still be running.
    pub(super) fn is_outage_recent(&self) -> bool {
        let lease_duration = self.volume.get_options().lease_duration;
        let unreachable_at = *self.outage.unreachable_at.lock();
        unreachable_at.is_some_and(|time| self.volume.get_time() < time + lease_duration)
    }

    /// Makes `entry`, which is about to be released, the fallback.
    pub(super) fn keep_fallback(&self, entry: &Retained) {
        let snapshot = entry.directory.get_snapshot().map(|own| own.detach_from_lease());
        let directory =
            snapshot.and_then(|snapshot| SnapshotDirectory::new(snapshot, self.prefetcher.clone()));
        *self.outage.fallback.lock() =
            directory.ok().map(|directory| Retained { directory: Arc::new(directory), ..*entry });
    }

    /// Drops the fallback once clients have had time to download `newest`, a later version.
    pub(super) fn discard_replaced_fallback(&self, newest: &Retained, confirmed_at: Duration) {
        if newest.handed_out_at.is_some_and(|time| confirmed_at > time + RELEASE_GRACE_PERIOD) {
            let mut fallback = self.outage.fallback.lock();
            fallback.take_if(|entry| entry.directory.version <= newest.directory.version);
        }
    }

    /// Returns the newest version before `end_version` that has been handed out, in an outage.
    pub fn find_used_version(&self, end_version: Version) -> Option<Version> {
        let is_outage = self.detect_outage() && self.reader.has_outage();
        let retained = self.retained.lock();
        let used = retained.range(..end_version).rfind(|(_, entry)| entry.handed_out_at.is_some());
        used.filter(|_| is_outage).map(|(&version, _)| version)
    }

    /// Whether a client has had `version`.
    pub(super) fn is_handed_out(&self, version: Version) -> bool {
        self.retained.lock().get(&version).is_some_and(|entry| entry.handed_out_at.is_some())
    }

    /// Whether the latest version was adopted without a prefetch, and no client has had it.
    pub(super) fn is_latest_unloaded(&self) -> bool {
        let retained = self.retained.lock();
        let latest = retained.values().next_back();
        latest.is_some_and(|entry| entry.is_adopted_idle && entry.handed_out_at.is_none())
    }

    /// Returns the last used version, if a link would get it instead of the unloaded `latest_version`.
    fn find_link_fallback(&self, latest_version: Version) -> Option<Version> {
        let version = self.is_latest_unloaded().then(|| self.find_used_version(latest_version))?;
        version.filter(|&version| version >= self.get_reported_version())
    }

    /// Like [`SnapshotSet::get_freshness`], but ends at the version that a new request would get.
    pub fn get_served_freshness(&self) -> Freshness {
        let fallback = self.find_link_fallback(self.get_freshness().version);
        let mut freshness = self.get_freshness();
        if let Some(version) = fallback
            && freshness.staleness_seconds.contains_key(&version)
        {
            freshness.version = version;
            freshness.staleness_seconds.retain(|&retained, _| retained <= version);
        }
        freshness
    }

    /// Keeps later links at or above the version of [`SnapshotSet::get_served_freshness`].
    pub fn record_reported_version(&self) {
        let version = self.get_served_freshness().version;
        let mut reported_version = self.outage.reported_version.lock();
        *reported_version = version.max(*reported_version);
    }

    /// Returns the newest version that [`SnapshotSet::record_reported_version`] has recorded.
    pub fn get_reported_version(&self) -> Version {
        *self.outage.reported_version.lock()
    }

    /// Like [`SnapshotSet::wait_for_snapshot`], for a client that cannot try another version. In an
    /// outage it prefers the last used one to one that was never loaded, unless that is below
    /// `min_version`. `max_lag` bounds the staleness of a replica relative to its source.
    pub async fn wait_for_link_target(
        &self,
        max_staleness: Duration,
        max_lag: Duration,
        min_version: Version,
    ) -> Result<Arc<SnapshotDirectory>> {
        let required_at = self.volume.get_time().saturating_sub(max_staleness);
        let mut target =
            self.wait_for_bounds(max_staleness, max_lag, OutageEvidence::LaterPoll).await?;
        if self.reader.get_head().confirmed_at < required_at
            && let Some(version) = self.find_link_fallback(target.version)
            && version >= min_version
        {
            target = self.get_snapshot(version)?;
        }
        if let Some(entry) = self.retained.lock().get_mut(&target.version) {
            entry.handed_out_at.get_or_insert(self.volume.get_time());
        }
        Ok(target)
    }
}
