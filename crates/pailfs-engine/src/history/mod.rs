//! History: the restore points of a volume, and the time marks that date its versions.
//!
//! Invariants:
//!
//! - A key holds the origin of its version, so the collector needs only the listing.
//! - A restore point is stored as pending first, which already protects its objects. It is
//!   completed only if none of them had been retired by then, so a late writer stores no restore
//!   point that lacks objects.
//! - Late requests can store its object again after its delete, which the [`summary`] shows.
//! - The time of an entry is the store's, and is not earlier than the commit of its version.
//! - A round that deletes a restore point still protects it. A reader stores its lease before it
//!   checks that the restore point exists, so a round that misses the point finds the lease.
//! - A pinned restore point is not thinned before it expires. Its pin is stored before any later
//!   point, and sorts after all of them, so a listing that has a later point has the pin.

mod clock;
mod commit_window;
mod plan;
mod summary;
#[cfg(test)]
mod tests;
mod thinning;

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::mem::replace;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::try_join;
use pailfs_store::{ObjectInfo, Store};
pub(crate) use plan::HistoryPlan;
use summary::{ListedAge, StoredSummary};

use crate::format::{Envelope, Manifest, VolumeId};
use crate::keys::HISTORY_PREFIX;
use crate::rollback::ManifestOrigin;
use crate::stored_version::StoredManifest;
use crate::{Epoch, Result, TimeSelector, Version, Volume};

/// The size of a restore point that is being stored.
pub(crate) const PENDING_BYTES: usize = 8;
/// Separates restore points that the store lists with one time, so that each can be selected.
pub(crate) const SAME_TIME_STEP: Duration = Duration::from_micros(1);
/// Added to the store's time, which has whole seconds or milliseconds, so that a time that a user has
/// rounded never equals that of a restore point.
pub(crate) const POINT_TIME_OFFSET: Duration = Duration::from_micros(100);
const MARK_BODY: Bytes = Bytes::from_static(b"mark\n");
const PIN_BODY: Bytes = Bytes::from_static(b"pin\n");
/// Precedes the name of the restore point in the name of its pin.
const PIN_NAME_PREFIX: &str = "pin-";

/// A stored copy of a manifest, whose objects are protected.
#[derive(Debug, Clone)]
pub struct RestorePoint {
    /// The object's key.
    pub key: String,
    /// The version of the manifest.
    pub version: Version,
    /// The epoch of the manifest.
    pub epoch: Epoch,
    /// When it was stored, on the store's clock. It has no later commit, and can lack earlier ones.
    pub time: SystemTime,
}

impl RestorePoint {
    /// Returns the earliest time that selects this restore point, which earlier releases print for it.
    pub fn get_earliest_time(&self) -> SystemTime {
        self.time - POINT_TIME_OFFSET
    }

    /// Returns the time that selects the newest of the restore points that the store lists with this
    /// one's time. Unlike `time`, it does not depend on how many older ones there are.
    pub fn get_latest_time(&self) -> SystemTime {
        let since_epoch = self.time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.time + SAME_TIME_STEP * (999 - since_epoch.subsec_micros() % 1000)
    }

    /// Whether `selector` is a time that pailfs prints for this restore point.
    pub(crate) fn is_named_by(&self, selector: TimeSelector) -> bool {
        [self.time, self.get_latest_time()].map(TimeSelector::Absolute).contains(&selector)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum EntryKind {
    RestorePoint,
    PendingRestorePoint,
    /// The object of a restore point that the summary records as deleted.
    DeletedRestorePoint,
    /// Only dates its version, and protects nothing.
    TimeMark,
    /// Exempts the restore point of its version from thinning.
    Pin,
}

#[derive(Debug, Clone)]
struct Entry {
    key: String,
    origin: ManifestOrigin,
    kind: EntryKind,
    time: SystemTime,
    listed_age: ListedAge,
}

/// Returns an upper bound of the time at which `object` was stored. S3 lists whole seconds. The
/// result has whole milliseconds, so that a client's time type does not round it down.
pub(crate) fn get_latest_write_time(object: &ObjectInfo) -> SystemTime {
    let since_epoch = object.modified_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let precision_millis = if since_epoch.subsec_nanos() == 0 { 1000 } else { 1 };
    SystemTime::UNIX_EPOCH
        + Duration::from_millis(since_epoch.as_millis() as u64 + precision_millis)
}

impl Entry {
    /// Returns `None` for an object that pailfs has not written.
    fn parse(object: ObjectInfo) -> Option<Self> {
        let name = object.key.strip_prefix(HISTORY_PREFIX)?;
        let (origin, kind) = if let Some(origin) = ManifestOrigin::parse_unique_name(name) {
            (origin, EntryKind::TimeMark)
        } else if let Some(point_name) = name.strip_prefix(PIN_NAME_PREFIX) {
            (ManifestOrigin::parse_name(point_name)?, EntryKind::Pin)
        } else if object.size == PENDING_BYTES as u64 {
            (ManifestOrigin::parse_name(name)?, EntryKind::PendingRestorePoint)
        } else {
            (ManifestOrigin::parse_name(name)?, EntryKind::RestorePoint)
        };
        let (time, listed_age) = (get_latest_write_time(&object), ListedAge::default());
        Some(Self { origin, kind, time, listed_age, key: object.key })
    }
}

pub(crate) fn is_history_object(object: &ObjectInfo) -> bool {
    Entry::parse(object.clone()).is_some()
}

/// One listing of the history.
#[derive(Default)]
pub(crate) struct History {
    /// Sorted by version.
    entries: Vec<Entry>,
    summary: StoredSummary,
}

impl History {
    fn list_entries(&self, kind: EntryKind) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(move |entry| entry.kind == kind)
    }

    /// Returns the restore points, each with a time of its own. After a backward step of the store's
    /// clock, points with one listed time need not be adjacent.
    pub fn list_restore_points(&self) -> Vec<RestorePoint> {
        let mut counts_by_time = BTreeMap::<SystemTime, u32>::new();
        let describe = |Entry { key, origin, time, .. }: &Entry| {
            let count = counts_by_time.entry(*time).or_default();
            let time = *time + POINT_TIME_OFFSET + SAME_TIME_STEP * replace(count, *count + 1);
            RestorePoint { key: key.clone(), version: origin.version, epoch: origin.epoch, time }
        };
        self.list_entries(EntryKind::RestorePoint).map(describe).collect()
    }

    /// Returns the origin of the newest complete restore point.
    pub fn get_newest_point(&self) -> Option<ManifestOrigin> {
        self.list_entries(EntryKind::RestorePoint).last().map(|point| point.origin)
    }

    /// Returns the key and the origin of each entry, newest first.
    pub fn list_origins(&self) -> impl Iterator<Item = (&String, ManifestOrigin)> {
        self.entries.iter().rev().map(|entry| (&entry.key, entry.origin))
    }
}

impl ManifestOrigin {
    pub(crate) fn format_restore_point_key(&self) -> String {
        format!("{HISTORY_PREFIX}{}", self.format_name())
    }
}

impl Volume {
    pub(crate) async fn list_history_objects(&self) -> Result<Vec<ObjectInfo>> {
        Ok(self.store.list(HISTORY_PREFIX).await?)
    }

    pub(crate) async fn read_history(&self) -> Result<History> {
        let (objects, mut summary) =
            try_join(self.list_history_objects(), self.read_history_summary()).await?;
        // Without a manifest, only a restore point shows that the summary is an earlier volume's.
        if self.find_id().is_none() && !summary.record.deleted_ranges.is_empty() {
            let volume_id = self.find_history_volume_id(&objects).await?;
            if volume_id.is_some_and(|id| id.0 != summary.record.volume_id) {
                summary = StoredSummary::default();
            }
        }
        Ok(self.build_history(objects, summary))
    }

    /// Returns the volume id of the newest readable restore point among `objects`.
    async fn find_history_volume_id(&self, objects: &[ObjectInfo]) -> Result<Option<VolumeId>> {
        let entries = objects.iter().cloned().filter_map(Entry::parse);
        let points = entries.filter(|entry| entry.kind == EntryKind::RestorePoint);
        // A listing has no order.
        let keys = BTreeSet::from_iter(points.map(|entry| entry.key));
        for key in keys.into_iter().rev() {
            if let Some(object) = self.store.get(&key).await?
                && let Ok(manifest) = Manifest::decode(&key, &object.body)
            {
                return Ok(Some(manifest.volume_id));
            }
        }
        Ok(None)
    }

    /// Like [`Volume::read_history`], with a `summary` that was read before the call.
    pub(crate) async fn read_history_after(&self, summary: StoredSummary) -> Result<History> {
        Ok(self.build_history(self.list_history_objects().await?, summary))
    }

    pub(crate) fn build_history(
        &self,
        objects: Vec<ObjectInfo>,
        summary: StoredSummary,
    ) -> History {
        let now = self.store.get_platform().read_host_time();
        let mut entries: Vec<Entry> = objects.into_iter().filter_map(Entry::parse).collect();
        entries.sort_by_key(|entry| (entry.origin.version, entry.time));
        entries.iter_mut().for_each(|entry| entry.apply_summary(&summary.record, &now));
        History { entries, summary }
    }

    /// Returns the restore points, oldest version first. Reads no manifest.
    pub async fn list_restore_points(&self) -> Result<Vec<RestorePoint>> {
        Ok(self.read_history().await?.list_restore_points())
    }

    /// Returns the manifest of `point`, or `None` if it has been thinned. Takes no lease.
    pub async fn read_restore_point(&self, point: &RestorePoint) -> Result<Option<Manifest>> {
        let stored = self.read_stored_restore_point(point).await?;
        stored.map(|stored| self.accept_manifest(stored.manifest)).transpose()
    }

    pub(crate) async fn read_stored_restore_point(
        &self,
        point: &RestorePoint,
    ) -> Result<Option<StoredManifest>> {
        let object = self.store.get(&point.key).await?;
        let Some(object) = object.filter(|object| object.body.len() != PENDING_BYTES) else {
            return Ok(None);
        };
        let manifest = Manifest::decode(&point.key, &object.body)?;
        let key = point.key.clone();
        Ok(Some(StoredManifest { key, manifest, etag: object.etag }))
    }

    /// Exempts `point` from thinning. No later restore point may be stored before the call returns.
    pub async fn pin_restore_point(&self, point: &RestorePoint) -> Result<()> {
        let pin_prefix = format!("{HISTORY_PREFIX}{PIN_NAME_PREFIX}");
        self.store.put(&point.key.replacen(HISTORY_PREFIX, &pin_prefix, 1), PIN_BODY).await?;
        Ok(())
    }

    /// Stores the time mark of `plan`, if it needs one.
    pub(crate) async fn store_time_mark(&self, plan: &HistoryPlan) -> Result<()> {
        let Some(origin) = plan.time_mark else { return Ok(()) };
        self.put_time_mark(&self.store, origin).await
    }

    pub(crate) async fn put_time_mark(&self, store: &Store, origin: ManifestOrigin) -> Result<()> {
        let name = origin.format_unique_name(self.generate_random());
        store.put(&format!("{HISTORY_PREFIX}{name}"), MARK_BODY).await?;
        Ok(())
    }
}
