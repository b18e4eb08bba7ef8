//! Retaining a snapshot again that a client had open in an earlier process.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::Error::{LeaseExpired, ProtectionEnded};
use pailfs_engine::{Reader, ReopenSource, Version, VersionSelector, Volume};

use super::{Retained, SnapshotDirectory, SnapshotSet};
use crate::prefetch::Prefetcher;
use crate::{Error, Result};

impl SnapshotSet {
    /// Like [`SnapshotSet::open_version`], for the version of `source`, which `selector` once chose.
    pub async fn reopen_version(
        volume: &Arc<Volume>,
        selector: &VersionSelector,
        source: &ReopenSource<'_>,
    ) -> Result<Arc<Self>> {
        let reader = Reader::reopen_version(volume, selector, source).await?;
        Self::start(volume, reader, Prefetcher::new(volume)).await
    }

    /// Returns when the retained snapshot `version` was last confirmed to be the newest.
    pub fn find_confirmation_time(&self, version: Version) -> Option<Duration> {
        self.retained.lock().get(&version).map(|entry| entry.confirmed_at)
    }

    /// Returns when a newer version replaced the retained snapshot `version`, if one has.
    pub fn find_supersession_time(&self, version: Version) -> Option<Duration> {
        self.retained.lock().get(&version)?.superseded_at
    }

    /// Returns the snapshot `version`, which was the newest at `confirmed_at`, and no longer at
    /// `superseded_at`. Unless it is retained, it is reopened from `source`, whose lease must still protect it.
    /// After a recent outage, the earlier process would have kept it without that lease and beyond its timeout, and so does this one.
    pub async fn reopen_snapshot(
        &self,
        version: Version,
        source: &ReopenSource<'_>,
        confirmed_at: Duration,
        superseded_at: Option<Duration>,
    ) -> Result<Arc<SnapshotDirectory>> {
        if self.get_latest().version < version {
            self.wait_for_snapshot(Duration::ZERO).await?;
        }
        let _guard = self.reopening.lock().await;
        match self.get_snapshot(version) {
            Err(Error::SnapshotReleased(_)) => {}
            // The volume has gone back to an earlier version.
            Err(Error::NotFound) => return Err(Error::SnapshotReleased(version)),
            result => return result,
        }
        let (snapshot, is_detached) = match self.reader.reopen_snapshot(source).await {
            Err(LeaseExpired | ProtectionEnded) if self.is_outage_recent() => {
                (self.reader.get_head().snapshot.reopen_without_lease(source)?, true)
            }
            result => (result?, false),
        };
        let directory = Arc::new(SnapshotDirectory::new(snapshot, self.prefetcher.clone())?);
        if directory.version != version {
            return Err(Error::SnapshotReleased(version));
        }
        let now = self.volume.get_time();
        let entry = Retained {
            directory: directory.clone(),
            adopted_at: now,
            confirmed_at,
            superseded_at: superseded_at.or(Some(now)),
            last_used_at: Some(now),
            handed_out_at: Some(now),
            is_adopted_idle: false,
            is_detached,
        };
        if self.get_time_until_release(&entry) == Some(Duration::ZERO) && !self.is_outage_recent() {
            return Err(Error::SnapshotReleased(version));
        }
        self.retained.lock().insert(version, entry);
        Ok(directory)
    }
}
