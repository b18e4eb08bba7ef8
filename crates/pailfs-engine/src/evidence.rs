//! The one list of the records that refer to published versions, and so can show a
//! [rollback](crate::rollback). Every check for one, and the replacement of a lost manifest, uses it.
//!
//! The receipts in the lineage are not part of it. They outlive a byte copy that is put back on purpose,
//! and only a repeated copy needs their commits, which [`crate::ancestry`] protects.

use std::collections::BTreeSet;

use futures::future::{try_join, try_join3, try_join5};
use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::Object;

use crate::branch::Pin;
use crate::format::{Manifest, VolumeId};
use crate::history::History;
use crate::journal::SegmentName;
use crate::keys::{HISTORY_SUMMARY_KEY, OWNER_KEY, SNAPSHOT_SUMMARY_KEY};
use crate::lease::LeaseEtags;
use crate::rollback::{ManifestOrigin, keep_outage};
use crate::snapshot_listing::ListedRecord;
use crate::{Error, LeaseInfo, NamedSnapshotInfo, Result, Version, Volume};

const CONCURRENT_READS: usize = 32;

/// The records of one volume. They prove a rollback only of a manifest that is read after them.
#[derive(Default)]
pub(crate) struct Evidence {
    pub snapshots: Vec<NamedSnapshotInfo>,
    /// The restore points, the time marks, and the summary of the deleted points.
    pub history: History,
    /// An expired lease counts too, or else a restart loop would outlast the evidence.
    pub leases: Vec<LeaseInfo>,
    pub pins: Vec<Pin>,
    /// The segments of the commit journal that can directly follow the checked manifest.
    pub segments: Vec<SegmentName>,
    pub owner: Option<Object>,
}

/// A published version that the object `key` names.
pub(crate) struct VersionReference {
    pub key: String,
    pub version: Version,
    /// Not every record has the writer.
    origin: Option<ManifestOrigin>,
}

impl Evidence {
    /// Returns what the records say about the volume `volume_id`.
    pub fn list_references(&self, volume_id: VolumeId) -> impl Iterator<Item = VersionReference> {
        let Self { snapshots, history, leases, pins, segments, owner } = self;
        let pins = pins.iter().filter(move |pin| pin.parent_id == volume_id);
        let segments = segments.iter().filter(move |name| name.volume_id == volume_id);
        let owner = Manifest::find_recorded_origin(owner.as_ref(), volume_id);
        let with_origin = |key, origin: ManifestOrigin| VersionReference {
            key,
            version: origin.version,
            origin: Some(origin),
        };
        let with_version = |key, version| VersionReference { key, version, origin: None };
        let describe_lease = move |lease: &LeaseInfo| {
            Some(with_version(lease.key.clone(), lease.record.as_ref().ok()?.version))
        };
        let deleted_version = history.get_last_deleted_version();
        (snapshots.iter().map(move |named| with_origin(named.name.format_key(), named.origin)))
            .chain(
                history.list_origins().map(move |(key, origin)| with_origin(key.clone(), origin)),
            )
            .chain(leases.iter().filter_map(describe_lease))
            .chain(deleted_version.map(|version| with_version(HISTORY_SUMMARY_KEY.into(), version)))
            .chain(pins.map(move |pin| with_origin(pin.format_key(), pin.origin)))
            .chain(owner.map(|origin| with_origin(OWNER_KEY.into(), origin)))
            .chain(segments.map(move |name| with_origin(name.format_key(), name.origin)))
    }

    /// Returns a reference to a version that is neither `manifest` nor one of its ancestors.
    pub fn find_later_reference(&self, manifest: &Manifest) -> Option<VersionReference> {
        self.list_references(manifest.volume_id).find(|reference| match reference.origin {
            Some(origin) => !manifest.is_descendant_of(origin),
            None => reference.version > manifest.version,
        })
    }

    /// Fails if there is such a reference.
    pub fn check_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.find_later_reference(manifest).map_or(
            Ok(()),
            |VersionReference { key, version, .. }| {
                Err(Error::RolledBack { key, version, manifest_version: manifest.version })
            },
        )
    }
}

/// The result of [`Volume::read_evidence`].
pub(crate) struct StoredEvidence {
    pub evidence: Evidence,
    /// The error of the first named snapshot that cannot be decoded.
    pub snapshot_error: Option<Error>,
    pub lease_etags: LeaseEtags,
}

impl Volume {
    /// Reads the evidence against a manifest with `origin`, without `checked_leases` and the leases whose
    /// keys `is_own` accepts. Fails unless the store returns every record.
    pub(crate) async fn read_evidence(
        &self,
        origin: ManifestOrigin,
        checked_leases: &LeaseEtags,
        is_own: impl Fn(&str) -> bool,
    ) -> Result<StoredEvidence> {
        let ((leases, lease_etags), snapshots, (pins, segments), history, owner) = try_join5(
            self.read_changed_leases(checked_leases, is_own),
            self.read_named_snapshots(),
            try_join(self.list_pins(), self.list_next_segments(origin)),
            self.read_history(),
            async { Ok(self.store.with_opening_policy().get_optional(OWNER_KEY).await?) },
        )
        .await?;
        let snapshot_error = snapshots.iter().find_map(|snapshot| snapshot.as_ref().err()).cloned();
        let snapshots = snapshots.into_iter().flatten().collect();
        let evidence = Evidence { snapshots, history, leases, pins, segments, owner };
        Ok(StoredEvidence { evidence, snapshot_error, lease_etags })
    }

    /// Like [`Self::read_evidence`], but omits each record and listing that the store refuses, or fails to
    /// return outside an outage.
    pub(crate) async fn read_available_evidence(&self, origin: ManifestOrigin) -> Result<Evidence> {
        let read_history = async {
            let summary = self.read_or_skip(HISTORY_SUMMARY_KEY, || self.read_history_summary());
            let list_objects = async { keep_outage(self.list_history_objects().await) };
            let (objects, summary) = try_join(list_objects, summary).await?;
            Ok(self.build_history(objects, summary))
        };
        let read_owner = || async { Ok(self.store.get_optional(OWNER_KEY).await?) };
        let read_keys = try_join(async { keep_outage(self.list_pins().await) }, async {
            keep_outage(self.list_next_segments(origin).await)
        });
        let read_records = try_join3(
            self.read_available_leases(),
            self.read_available_snapshots(),
            self.read_or_skip(OWNER_KEY, read_owner),
        );
        let (history, (pins, segments), (leases, snapshots, owner)) =
            try_join3(read_history, read_keys, read_records).await?;
        Ok(Evidence { snapshots, history, leases, pins, segments, owner })
    }

    async fn read_available_leases(&self) -> Result<Vec<LeaseInfo>> {
        let keys = keep_outage(self.list_lease_keys(&BTreeSet::new()).await)?;
        let read_lease = |(key, is_released): (String, bool)| async move {
            let lease = self.read_or_skip(&key, || self.read_lease(key.clone())).await?;
            Ok(lease.filter(|lease| !is_released && !self.is_obsolete_lease(lease)))
        };
        collect_records(keys.into_iter().map(read_lease).collect()).await
    }

    async fn read_available_snapshots(&self) -> Result<Vec<NamedSnapshotInfo>> {
        let records = keep_outage(self.list_records().await)?;
        let known =
            &self.read_or_skip(SNAPSHOT_SUMMARY_KEY, || self.read_known_entries(&records)).await?;
        let read_snapshot = |record: ListedRecord| async move {
            self.read_or_skip(&record.1.key, || self.describe_record(&record, known)).await
        };
        collect_records(records.into_iter().map(read_snapshot).collect()).await
    }
}

/// Runs `reads` concurrently, and returns the records that exist.
async fn collect_records<T>(reads: Vec<impl Future<Output = Result<Option<T>>>>) -> Result<Vec<T>> {
    let records = stream::iter(reads).buffer_unordered(CONCURRENT_READS);
    Ok(records.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}
