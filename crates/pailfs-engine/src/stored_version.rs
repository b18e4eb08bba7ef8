//! Opening a named snapshot or a restore point, neither of which needs a readable manifest, or a version
//! of the [commit journal](crate::journal).

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join;
use pailfs_store::{ETag, ObjectInfo};

use crate::format::Manifest;
use crate::history::{SAME_TIME_STEP, get_latest_write_time};
use crate::journal::{CommitSelection, StoreClock};
use crate::lease::{Lease, LeaseHolder};
use crate::{
    Error, NamedSnapshotInfo, Reader, RestorePoint, Result, SnapshotName, TimeSelector, Version,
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

/// The time between a version and the later time that has selected it. Any commit after a restore point
/// can lie in it. After the newest commit, only one that is published after the selection can.
#[derive(Debug, Clone)]
pub struct HistoryGap {
    /// The selected restore point, or `None` for a commit.
    pub point: Option<RestorePoint>,
    /// The version of its last sync.
    pub sync_version: Version,
    /// The selecting time, or `None` for `now` if the manifest is lost or rolled back.
    pub end_time: Option<SystemTime>,
    /// The restore point that follows.
    pub next_point: Option<RestorePoint>,
    /// Whether the manifest has no later sync. Unless it was rolled back unnoticed, the gap then has no commit.
    pub is_volume_idle: bool,
    /// Why no commit was selected, if the time is in the commit window.
    pub journal_error: Option<Error>,
}

impl HistoryGap {
    /// Returns the gap between the newest commit, which has `sync_version`, and `end_time`.
    pub(crate) fn after_commit(sync_version: Version, end_time: Option<SystemTime>) -> Self {
        Self {
            point: None,
            sync_version,
            end_time,
            next_point: None,
            is_volume_idle: true,
            journal_error: None,
        }
    }

    /// Whether `manifest` shows that none of its commits lies in the gap.
    pub fn is_empty_in(&self, manifest: &Manifest) -> bool {
        manifest.sync_version == self.sync_version
            || self.point.is_none()
                && manifest.find_next_commit_time(self.sync_version) > self.end_time
    }
}

impl fmt::Display for HistoryGap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (version, end) = (self.sync_version, self.end_time.map_or("now".into(), format_time));
        let Some(point) = &self.point else {
            return write!(
                formatter,
                "the selected commit has version {version}, and lacks any commit before {end} that \
                 the manifest did not have when this command started"
            );
        };
        let start = match self.end_time {
            Some(end_time) if end_time < point.time => "the start of its upload".into(),
            _ => format_time(point.time),
        };
        write!(
            formatter,
            "the selected restore point has version {version}, and lacks any commit between {start} and {end}"
        )?;
        self.journal_error.iter().try_for_each(|error| write!(formatter, ", because {error}"))
    }
}

impl Reader {
    /// Opens the version that `selector` chooses, under a lease. A named snapshot or a restore
    /// point stays readable while the lease is renewed, even if it is deleted.
    pub async fn open_version(volume: &Arc<Volume>, selector: &VersionSelector) -> Result<Self> {
        let reader = Self::open_selected_version(volume, selector).await?;
        match volume.options.sharing_id {
            Some(_) => Box::pin(Self::adopt_shared_version(volume, reader)).await,
            None => Ok(reader),
        }
    }

    async fn open_selected_version(
        volume: &Arc<Volume>,
        selector: &VersionSelector,
    ) -> Result<Self> {
        match selector {
            VersionSelector::Latest => Self::open(volume).await,
            VersionSelector::Named(name) => Self::open_named(volume, name).await,
            VersionSelector::Version(version) => {
                Box::pin(Self::open_commit(volume, *version)).await
            }
            VersionSelector::At(time) => {
                let (reader, gap) = Self::open_at(volume, *time).await?;
                if let Some(gap) = gap.filter(|gap| !gap.is_volume_idle) {
                    // The commit window promises the exact commit.
                    if let Some(error) = gap.journal_error {
                        reader.close().await;
                        return Err(error);
                    }
                    tracing::warn!("{gap}");
                }
                Ok(reader)
            }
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

    /// Opens the newest commit at or before `selector`, or beyond the commit window the newest restore
    /// point, as [`Reader::open_version`] does. There is no gap if `selector` is the time of either.
    pub async fn open_at(
        volume: &Arc<Volume>,
        selector: TimeSelector,
    ) -> Result<(Self, Option<HistoryGap>)> {
        let commit = Box::pin(Self::open_commit_at(volume, selector)).await?;
        let is_manifest_lost = matches!(commit, CommitSelection::ManifestLost);
        let (journal_error, loss_cause) = match commit {
            CommitSelection::Opened(reader, gap) => return Ok((reader, gap)),
            CommitSelection::NotCovered | CommitSelection::Expired => (None, None),
            CommitSelection::ManifestLost => (None, Some("the manifest is lost or rolled back")),
            CommitSelection::SegmentLost => (None, Some("a segment of the journal is missing")),
            CommitSelection::Unreadable(error) => (Some(error), None),
        };
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let (points, current) = volume.read_points_and_manifest().await?;
            let selection = volume.select_restore_point(&points, selector).await;
            let (index, end_time) =
                selection.map_err(|error| journal_error.clone().unwrap_or(error))?;
            if end_time.is_none()
                && let Some(head) = volume.read_segment_after(None).await?
                && head.sync_version > points[index].version
                && let Some(reader) = Self::open_journaled(volume, head.clone()).await?
            {
                let gap = HistoryGap::after_commit(head.sync_version, None);
                return Ok((reader, Some(HistoryGap { is_volume_idle: false, ..gap })));
            }
            let point = points[index].clone();
            let reader = match Self::open_restore_point(volume, &point).await {
                Err(Error::RestorePointDeleted(_)) if attempt_count < MAX_SELECTION_ATTEMPTS => {
                    continue;
                }
                result => result?,
            };
            if point.is_named_by(selector) {
                return Ok((reader, None));
            }
            let snapshot = reader.get_head().snapshot;
            let sync_version = snapshot.get_manifest().sync_version;
            let origin = snapshot.get_manifest().get_origin();
            let is_reset =
                current.as_ref().is_some_and(|m| m.check_no_reset_since(origin).is_err());
            let loss_cause = loss_cause
                .or(is_reset.then_some("a lost or rolled-back manifest has been replaced"));
            let settings = &current.as_ref().unwrap_or(snapshot.get_manifest()).settings;
            let mut journal_error = journal_error;
            if let Some((cause, time)) = loss_cause.zip(end_time) {
                let window = settings.get_commit_window();
                match Box::pin(volume.check_lost_time(time, window, cause, &point)).await {
                    Err(error @ Error::InvalidArgument(_)) => journal_error = Some(error),
                    Err(error) => {
                        reader.close().await;
                        return Err(error);
                    }
                    Ok(()) => {}
                }
            }
            let gap = HistoryGap {
                point: Some(point),
                sync_version,
                end_time,
                next_point: points.get(index + 1).cloned(),
                is_volume_idle: !is_manifest_lost
                    && current.is_some_and(|current| current.sync_version == sync_version),
                journal_error,
            };
            return Ok((reader, Some(gap)));
        }
    }
}

impl Volume {
    /// Returns the manifest, or the error for a missing or corrupt one. Fails for a deleted volume.
    pub(crate) async fn read_manifest_or_loss(&self) -> Result<Result<Manifest>> {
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
        Ok(self.read_points_and_manifest().await?.0)
    }

    /// Returns the result of [`Self::list_history`], and the manifest unless it is lost.
    async fn read_points_and_manifest(&self) -> Result<(Vec<RestorePoint>, Option<Manifest>)> {
        // The manifest comes first, because its volume id selects the summary.
        let current = self.read_manifest_or_loss().await?;
        let points = self.list_restore_points().await;
        if !points.as_ref().is_ok_and(|points| !points.is_empty()) {
            current.as_ref().map_err(Error::clone)?.require_format_2("history")?;
        }
        Ok((points?, current.ok()))
    }

    /// Fails with [`Error::InvalidArgument`] if `time`, whose commit the journal has lost by `cause`, is within
    /// the commit `window`. That promises the exact commit, which `point` need not have.
    async fn check_lost_time(
        self: &Arc<Self>,
        time: SystemTime,
        window: Duration,
        cause: &str,
        point: &RestorePoint,
    ) -> Result<()> {
        if window.is_zero() {
            return Ok(());
        }
        let now = self.read_store_clock_as_reader().await?.estimate_time(self.get_time());
        if now.duration_since(time).is_ok_and(|age| age > window) {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "the commit window has lost the time {}, since {cause}; the last restore point before it can \
             lack commits, and its time is {}",
            format_time(time),
            format_time(point.time)
        )))
    }

    /// Returns an index of `points`, and the time that `selector` stands for unless it is `now`.
    async fn select_restore_point(
        self: &Arc<Self>,
        points: &[RestorePoint],
        selector: TimeSelector,
    ) -> Result<(usize, Option<SystemTime>)> {
        let Some(oldest_time) = points.iter().map(|point| point.time).min() else {
            return Err(Error::InvalidArgument(
                "the volume has no restore point: a writer stores them unless its retention is 0s \
                 (see `pailfs retention`)"
                    .into(),
            ));
        };
        let time = match selector {
            // Every listed point precedes the present, whatever the store's clock shows now.
            TimeSelector::NOW => return Ok((points.len() - 1, None)),
            TimeSelector::Absolute(time) => Some(time),
            // An age selects the last of the restore points that the store lists with one time.
            TimeSelector::Age(age) => {
                let lease = self.list_temporary_lease().await?;
                let now = lease.as_ref().map_or_else(SystemTime::now, get_latest_write_time);
                (now + SAME_TIME_STEP * 999).checked_sub(age)
            }
        };
        let is_absolute = matches!(selector, TimeSelector::Absolute(_));
        // After a backward step of the store's clock, a newer point can have an earlier time.
        let listed = points
            .iter()
            .position(|point| [point.time, point.get_earliest_time()].map(Some).contains(&time));
        let listed = listed.or_else(|| {
            points
                .iter()
                .rposition(|point| Some(point.get_latest_time()) == time.filter(|_| is_absolute))
        });
        let index = listed
            .or_else(|| points.iter().rposition(|point| Some(point.get_earliest_time()) <= time));
        index.map(|index| (index, time)).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "there is no restore point at or before {selector}; the oldest is at {}",
                format_time(oldest_time)
            ))
        })
    }

    /// Returns the clock of commit times, for a process that is not the writer.
    pub(crate) async fn read_store_clock_as_reader(self: &Arc<Self>) -> Result<StoreClock> {
        let (clock, started_at) = (StoreClock::new(self), self.get_time());
        if let Some(lease) = self.list_temporary_lease().await? {
            clock.record_reading(self, lease.modified_at, started_at);
        }
        Ok(clock)
    }

    /// Whether the store refuses a new lease for lack of space.
    pub(crate) async fn is_lease_refused(self: &Arc<Self>) -> Result<bool> {
        Ok(self.options.has_reader_lease && self.list_temporary_lease().await?.is_none())
    }

    /// Lists a new lease on no version, which shows the store's time: a reader may write nothing else.
    /// A reader without a lease, or in a full store, gets `None`, and has only its own clock.
    async fn list_temporary_lease(self: &Arc<Self>) -> Result<Option<ObjectInfo>> {
        if !self.options.has_reader_lease {
            return Ok(None);
        }
        let lease = Lease::new(self, &Arc::default(), LeaseHolder::NamedSnapshot);
        match lease.acquire(&self.store).await {
            Err(error) if error.is_out_of_space() => return Ok(None),
            result => result.map_err(Error::describe_lease_rejection)?,
        }
        let key = lease.get_valid_key().ok_or(Error::LeaseExpired)?;
        let listing = self.store.list(&key).await;
        lease.release().await;
        listing?.into_iter().next().map(Some).ok_or(Error::LeaseExpired)
    }
}
