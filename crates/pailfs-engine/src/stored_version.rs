//! Opening a named snapshot or a restore point. Neither needs a readable manifest.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join;
use pailfs_store::ETag;

use crate::format::Manifest;
use crate::history::{SAME_TIME_STEP, get_latest_write_time};
use crate::lease::{Lease, LeaseHolder};
use crate::{
    Error, NamedSnapshotInfo, Reader, RestorePoint, Result, SnapshotName, TimeSelector,
    VersionSelector, Volume, format_time,
};

/// A restore point can be thinned between the listing and the lease.
const MAX_SELECTION_ATTEMPTS: usize = 3;

/// The manifest of a named snapshot or a restore point, which is protected while the object `key`
/// has `etag`.
pub(crate) struct StoredManifest {
    pub key: String,
    pub manifest: Manifest,
    pub etag: ETag,
}

impl Reader {
    /// Opens the version that `selector` chooses, under a lease. A named snapshot or a restore
    /// point stays readable while the lease is renewed, even if it is deleted.
    pub async fn open_version(volume: &Arc<Volume>, selector: &VersionSelector) -> Result<Self> {
        match selector {
            VersionSelector::Latest => Self::open(volume).await,
            VersionSelector::Named(name) => Self::open_named(volume, name).await,
            VersionSelector::At(time) => Self::open_at(volume, *time).await,
        }
    }

    /// Opens the named snapshot `name`, as [`Reader::open_version`] does.
    pub async fn open_named(volume: &Arc<Volume>, name: &SnapshotName) -> Result<Self> {
        let (current, stored) =
            join(volume.read_manifest_or_loss(), volume.read_named_manifest(name)).await;
        let current = current?;
        match stored?.filter(|stored| !volume.is_other_volume(stored.manifest.volume_id)) {
            Some(stored) => Self::open_stored(volume, stored, name.report_missing()).await,
            None => Err(current.err().unwrap_or_else(|| name.report_missing())),
        }
    }

    /// Opens the restore point `point`, as [`Reader::open_version`] does.
    pub async fn open_restore_point(volume: &Arc<Volume>, point: &RestorePoint) -> Result<Self> {
        let thinned = Error::RestorePointDeleted(format_time(point.time));
        let Some(stored) = volume.read_stored_restore_point(point).await? else {
            return Err(thinned);
        };
        let reader = Self::open_stored(volume, stored, thinned.clone()).await?;
        // A late request can have stored the object again since the listing.
        if volume.read_history_summary().await?.record.is_point_deleted(point.version) {
            reader.close().await;
            return Err(thinned);
        }
        Ok(reader)
    }

    async fn open_at(volume: &Arc<Volume>, selector: TimeSelector) -> Result<Self> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let point = volume.select_restore_point(selector).await?;
            match Self::open_restore_point(volume, &point).await {
                Err(Error::RestorePointDeleted(_)) if attempt_count < MAX_SELECTION_ATTEMPTS => {}
                result => return result,
            }
        }
    }
}

impl Volume {
    /// Returns the manifest, or the error for a missing or corrupt one. Fails for a deleted volume.
    async fn read_manifest_or_loss(&self) -> Result<Result<Manifest>> {
        let object = self.read_manifest_object().await?;
        let is_missing = object.is_none();
        match self.decode_manifest(object) {
            Err(error) if is_missing || matches!(error, Error::Corrupt { .. }) => Ok(Err(error)),
            result => Ok(Ok(result?.0)),
        }
    }

    /// Returns the named snapshots, even if the manifest is lost, because they are needed to restore
    /// the volume. If there is none, it fails for such a volume.
    pub async fn list_restorable_snapshots(&self) -> Result<Vec<NamedSnapshotInfo>> {
        // The manifest comes first, because its volume id selects the records.
        let current = self.read_manifest_or_loss().await?;
        let snapshots = self.list_named_snapshots().await;
        let has_snapshots = snapshots.as_ref().is_ok_and(|snapshots| !snapshots.is_empty());
        if has_snapshots { snapshots } else { current.and(snapshots) }
    }

    /// Returns the restore points, oldest version first. If there is none, it fails for a volume
    /// that is absent, has a damaged manifest, or has format 1.
    pub async fn list_history(&self) -> Result<Vec<RestorePoint>> {
        // The manifest comes first, because its volume id selects the summary.
        let current = self.read_manifest_or_loss().await?;
        let points = self.list_restore_points().await;
        if !points.as_ref().is_ok_and(|points| !points.is_empty()) {
            current?.require_format_2("history")?;
        }
        points
    }

    async fn select_restore_point(
        self: &Arc<Self>,
        selector: TimeSelector,
    ) -> Result<RestorePoint> {
        let points = self.list_history().await?;
        let Some(oldest_time) = points.iter().map(|point| point.time).min() else {
            return Err(Error::InvalidArgument(
                "the volume has no restore point: a writer stores them unless its retention is 0s \
                 (see `pailfs retention`)"
                    .into(),
            ));
        };
        let time = match selector {
            // Every listed point precedes the present, whatever the store's clock shows now.
            TimeSelector::Age(Duration::ZERO) => return Ok(points[points.len() - 1].clone()),
            TimeSelector::Absolute(time) => Some(time),
            // An age selects the last of the restore points that the store lists with one time.
            TimeSelector::Age(age) => {
                (self.read_store_time_as_reader().await? + SAME_TIME_STEP * 999).checked_sub(age)
            }
        };
        let is_absolute = matches!(selector, TimeSelector::Absolute(_));
        // After a backward step of the store's clock, a newer point can have an earlier time.
        let listed = points.iter().find(|point| Some(point.time) == time);
        let listed = listed.or_else(|| {
            points
                .iter()
                .rfind(|point| Some(point.get_latest_time()) == time.filter(|_| is_absolute))
        });
        let point = listed.or_else(|| points.iter().rfind(|point| Some(point.time) <= time));
        point.cloned().ok_or_else(|| {
            Error::InvalidArgument(format!(
                "there is no restore point at or before {selector}; the oldest is at {}",
                format_time(oldest_time)
            ))
        })
    }

    /// Returns the time of a new lease on no version, since a reader may write nothing else.
    /// A reader without a lease has only its own clock.
    async fn read_store_time_as_reader(self: &Arc<Self>) -> Result<SystemTime> {
        if !self.options.has_reader_lease {
            return Ok(SystemTime::now());
        }
        let lease = Lease::new(self, &Arc::default(), LeaseHolder::NamedSnapshot);
        lease.acquire(&self.store).await.map_err(Error::describe_lease_rejection)?;
        let key = lease.get_valid_key().ok_or(Error::LeaseExpired)?;
        let listing = self.store.list(&key).await;
        lease.release().await;
        listing?.first().map(get_latest_write_time).ok_or(Error::LeaseExpired)
    }
}
