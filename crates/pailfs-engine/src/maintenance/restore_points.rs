//! Storing restore points, off the commit path.
//!
//! The writer stores the point as pending, **then** confirms its epoch, **then** completes the
//! point. It publishes no flush from choosing the version until that confirmation. A collector that
//! misses the pending point has therefore read a manifest that retires nothing of that version.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join;
use pailfs_store::{Condition, Priority, PutOutcome, StoreError};
use tokio::time::sleep;

use super::Maintenance;
use crate::format::{Envelope, Manifest};
use crate::history::PENDING_BYTES;
use crate::writer::Edit;
use crate::{Result, Version};

/// The writer checks this often in each maintenance interval whether a restore point is due.
const CHECKS_PER_INTERVAL: u32 = 12;
/// The writer counts as idle after this many checks without a sync, which is 10 s by default.
const CHECKS_UNTIL_IDLE: u32 = 2;

/// The version of the newest restore point, or 0 if there is none.
pub(super) struct NewestPoint {
    version: Version,
    /// After a change of the settings, a collector may have deleted the restore point.
    settings_revision: u64,
}

impl Maintenance {
    pub(super) async fn store_points_periodically(self: Arc<Self>) {
        let check_interval = self.state.volume.options.maintenance_interval / CHECKS_PER_INTERVAL;
        let get_sync_version = || self.state.get_snapshot().get_manifest().sync_version;
        // The first attempt covers the last commits of a writer that has crashed.
        let (mut idle_check_count, mut check_count) = (0, CHECKS_PER_INTERVAL);
        loop {
            let sync_version = get_sync_version();
            if idle_check_count >= CHECKS_UNTIL_IDLE || check_count >= CHECKS_PER_INTERVAL {
                // The attempt records its own errors.
                drop(self.store_restore_point().await);
                check_count = 0;
            }
            sleep(check_interval).await;
            // A dormant writer checks rarely only once its last sync has had its restore point.
            if idle_check_count >= CHECKS_UNTIL_IDLE && get_sync_version() == sync_version {
                let volume = &self.state.volume;
                volume
                    .wait_while_dormant(volume.options.maintenance_interval - check_interval)
                    .await;
            }
            check_count += 1;
            idle_check_count = match get_sync_version() == sync_version {
                true => CHECKS_UNTIL_IDLE.min(idle_check_count + 1),
                false => 0,
            };
        }
    }

    /// Stores the head as a restore point, unless history is off or a point has its files.
    pub async fn store_restore_point(&self) -> Result<()> {
        let mut newest = self.newest_point.lock().await;
        if !self.needs_point(self.state.get_snapshot().get_manifest(), newest.as_ref()) {
            return Ok(());
        }
        self.state.volume.run_recorded("history", self.store_head(&mut newest)).await
    }

    /// Makes the next restore point due, unless one has at least `version`.
    pub fn require_point_since(&self, version: Version) {
        self.min_point_version.fetch_max(version.0, Relaxed);
    }

    pub(super) async fn get_newest_point_version(&self) -> Option<Version> {
        self.newest_point.lock().await.as_ref().map(|newest| newest.version)
    }

    /// Whether history is on, and no restore point is known to have the last sync.
    pub async fn is_restore_point_outdated(&self) -> bool {
        let newest_version = self.get_newest_point_version().await;
        let snapshot = self.state.get_snapshot();
        let Manifest { settings, sync_version, metadata, .. } = snapshot.get_manifest();
        !settings.retention.is_zero()
            && !metadata.is_empty()
            && newest_version < Some(*sync_version)
    }

    /// Whether `manifest` needs a restore point. It does after a compaction too, because the old
    /// point would permanently protect the replaced objects.
    fn needs_point(&self, manifest: &Manifest, newest: Option<&NewestPoint>) -> bool {
        let changed_version =
            manifest.sync_version.max(Version(self.min_point_version.load(Relaxed)));
        let is_covered = newest.is_some_and(|newest| {
            newest.settings_revision == manifest.settings.revision
                && newest.version >= changed_version
        });
        !(is_covered || manifest.settings.retention.is_zero() || manifest.metadata.is_empty())
    }

    async fn store_head(&self, newest: &mut Option<NewestPoint>) -> Result<()> {
        let (state, volume) = (&self.state, &self.state.volume);
        let flush_guard = self.liveness.lock().await;
        let mut manifest = state.get_snapshot().get_manifest().clone();
        let settings_revision = manifest.settings.revision;
        if newest.as_ref().is_none_or(|newest| newest.settings_revision != settings_revision) {
            let (points, summary) =
                try_join(volume.list_restore_points(), volume.read_history_summary()).await?;
            if summary.record.is_point_deleted(manifest.version) {
                // History has been off, and a deleted restore point cannot be stored again.
                state.publish(Edit::new(|_| {})).await?;
                manifest = state.get_snapshot().get_manifest().clone();
            }
            let version = points.last().map(|point| point.version);
            *newest = Some(NewestPoint { version: version.unwrap_or_default(), settings_revision });
        }
        if !self.needs_point(&manifest, newest.as_ref()) {
            return Ok(());
        }
        let key = manifest.get_origin().format_restore_point_key();
        let pending = match volume.store.create_with_unique_body(&key).await {
            // Only this writer uses `key`.
            Err(StoreError::PreconditionFailed(_)) => match volume.store.get(&key).await? {
                Some(object) if object.body.len() == PENDING_BYTES => {
                    PutOutcome::Applied(object.etag)
                }
                object => PutOutcome::Superseded(object),
            },
            result => PutOutcome::Applied(result?),
        };
        let stored = match pending {
            PutOutcome::Applied(etag) => {
                state.check_ownership().await?;
                drop(flush_guard);
                let store = volume.store.with_priority(Priority::Background);
                store.put_if(&key, manifest.encode(), Condition::IfMatch(etag)).await?
            }
            // An earlier attempt has completed without a reply.
            superseded => superseded,
        };
        let is_deleted = matches!(stored, PutOutcome::Superseded(None));
        *newest =
            (!is_deleted).then_some(NewestPoint { version: manifest.version, settings_revision });
        Ok(())
    }
}
