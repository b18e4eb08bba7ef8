//! Retaining a snapshot again that a client had open in an earlier process.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::Version;

use super::{Retained, SnapshotDirectory, SnapshotSet};
use crate::{Error, Result};

impl SnapshotSet {
    /// Returns the snapshot `version`. Unless it is retained, it is reopened from
    /// `encoded_manifest`, which the lease `lease_id` must still protect.
    pub async fn reopen_snapshot(
        &self,
        version: Version,
        encoded_manifest: &[u8],
        lease_id: u64,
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
        let snapshot = self.reader.reopen_snapshot(encoded_manifest, lease_id).await?;
        let directory = Arc::new(SnapshotDirectory::new(snapshot, self.prefetcher.clone())?);
        if directory.version != version {
            return Err(Error::SnapshotReleased(version));
        }
        let now = self.volume.get_time();
        let entry = Retained {
            directory: directory.clone(),
            adopted_at: now,
            // The time is unknown here, so the client uses its own record of the version's
            // staleness.
            confirmed_at: Duration::ZERO,
            superseded_at: Some(now),
            last_used_at: Some(now),
        };
        self.retained.lock().insert(version, entry);
        Ok(directory)
    }
}
