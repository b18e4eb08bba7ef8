//! Fencing on a store that accepts `If-Match` for a missing key, as MinIO does.
//!
//! There, any late PUT succeeds once the manifest is lost, and recreates an older version. So each
//! writer stores the origin of its manifest in a second object, before it opens and before it
//! acknowledges a commit:
//!
//! - A writer replaces only a record that it has read before the store confirmed its epoch, and from
//!   which its manifest continues.
//! - A manifest that is read after the record therefore continues from it, unless it lacks
//!   acknowledged commits. Readers, writers and collectors then report a [rollback](crate::rollback).
//! - A fenced writer that has recreated the manifest also makes it unreadable, for the releases that
//!   do not read the record.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::try_join;
use pailfs_store::{Condition, ETag, Object, Priority, PutOutcome, Store, StoreError};

use super::WriterState;
use crate::format::{Envelope, Manifest, OwnerRecord, VolumeId, WriterId};
use crate::keys::{MANIFEST_KEY, OWNER_KEY};
use crate::rollback::ManifestOrigin;
use crate::{Epoch, Error, Result, Version, Volume};

const INVALID_MANIFEST: Bytes =
    Bytes::from_static(b"a fenced writer had recreated the lost manifest");

/// The record that a new writer has read before it published its manifest, if there was one.
pub(super) struct ReplacedRecord(Option<Object>);

impl OwnerRecord {
    pub(crate) fn new(manifest: &Manifest) -> Self {
        Self {
            writer_id: manifest.writer_id.0,
            epoch: manifest.epoch.0,
            version: manifest.version.0,
            volume_id: manifest.volume_id.0,
        }
    }
}

/// Returns `None` if the store needs no record.
pub(super) async fn prepare_owner_record(store: &Store) -> Result<Option<ReplacedRecord>> {
    if !store.accepts_match_of_missing_key().await? {
        return Ok(None);
    }
    Ok(Some(ReplacedRecord(store.with_opening_policy().get_optional(OWNER_KEY).await?)))
}

/// Stores the record of the writer that has published `manifest` after [`prepare_owner_record`], and
/// returns its ETag.
pub(super) async fn store_owner_record(
    volume: &Volume,
    manifest: &Manifest,
    replaced: Option<ReplacedRecord>,
) -> Result<Option<ETag>> {
    let Some(ReplacedRecord(object)) = replaced else { return Ok(None) };
    manifest.check_recorded_version(object.as_ref())?;
    let store = volume.get_persistent_store(Priority::Control);
    match replace_owner_record(&store, manifest, Condition::from_object(object)).await? {
        PutOutcome::Applied(etag) => Ok(Some(etag)),
        PutOutcome::Superseded(current) => {
            Err(Error::Fenced(volume.decode_manifest(current)?.0.epoch))
        }
    }
}

/// Stores the record of `manifest`. If its writer has been replaced, returns the store's manifest.
async fn replace_owner_record(
    store: &Store,
    manifest: &Manifest,
    mut condition: Condition,
) -> Result<PutOutcome> {
    let (&Manifest { writer_id, epoch, .. }, record) = (manifest, OwnerRecord::new(manifest));
    loop {
        let other = match store.put_if(OWNER_KEY, record.encode(), condition).await? {
            PutOutcome::Superseded(other) => other,
            applied => return Ok(applied),
        };
        let has_successor = check_recreation(store, (epoch, writer_id), other.as_ref()).await?;
        let current = store.get(MANIFEST_KEY).await?;
        if has_successor || !current.as_ref().is_some_and(|object| has_writer(object, writer_id)) {
            return Ok(PutOutcome::Superseded(current));
        }
        manifest.check_recorded_version(other.as_ref())?;
        condition = Condition::from_object(other);
    }
}

fn has_writer(manifest: &Object, writer_id: WriterId) -> bool {
    Manifest::decode(MANIFEST_KEY, &manifest.body).is_ok_and(|m| m.writer_id == writer_id)
}

fn decode_record(object: Option<&Object>) -> Option<OwnerRecord> {
    OwnerRecord::decode(OWNER_KEY, &object?.body).ok()
}

/// Returns whether the owner record `object` shows a successor of the given writer. If the manifest
/// is nevertheless that writer's, makes it unreadable, and fails.
pub(crate) async fn check_recreation(
    store: &Store,
    (epoch, writer_id): (Epoch, WriterId),
    object: Option<&Object>,
) -> Result<bool> {
    let record = decode_record(object);
    let is_successor =
        |record: &OwnerRecord| record.writer_id != writer_id.0 && record.epoch >= epoch.0;
    let Some(successor) = record.filter(is_successor) else { return Ok(false) };
    let mut current = store.get(MANIFEST_KEY).await?;
    while let Some(object) = &current
        && has_writer(object, writer_id)
    {
        let condition = Condition::IfMatch(object.etag.clone());
        match store.put_if(MANIFEST_KEY, INVALID_MANIFEST, condition).await? {
            PutOutcome::Applied(_) => return Err(Error::Fenced(Epoch(successor.epoch))),
            PutOutcome::Superseded(other) => current = other,
        }
    }
    Ok(true)
}

impl OwnerRecord {
    /// Returns the manifest that this record names, unless it is not of the volume `volume_id`.
    fn find_origin(&self, volume_id: VolumeId) -> Option<ManifestOrigin> {
        let (version, epoch) = (Version(self.version), Epoch(self.epoch));
        (self.volume_id == volume_id.0).then_some(ManifestOrigin {
            version,
            epoch,
            writer_id: WriterId(self.writer_id),
        })
    }
}

impl Manifest {
    /// Returns the manifest of the volume `volume_id` that the owner record `object` names.
    pub(crate) fn find_recorded_origin(
        object: Option<&Object>,
        volume_id: VolumeId,
    ) -> Option<ManifestOrigin> {
        decode_record(object)?.find_origin(volume_id)
    }

    /// Fails unless this manifest continues from the owner record `object`. That proves a rollback
    /// only if the record was read first.
    pub(crate) fn check_recorded_version(&self, object: Option<&Object>) -> Result<()> {
        self.check_owner_record(OWNER_KEY, decode_record(object).as_ref())
    }

    /// Like [`Self::check_recorded_version`], for the `record` in the object `key`.
    pub(crate) fn check_owner_record(&self, key: &str, record: Option<&OwnerRecord>) -> Result<()> {
        let origin = record.and_then(|record| record.find_origin(self.volume_id));
        let later = origin.filter(|origin| !self.is_descendant_of(*origin));
        later.map_or(Ok(()), |ManifestOrigin { version, .. }| {
            Err(Error::RolledBack { key: key.into(), version, manifest_version: self.version })
        })
    }
}

impl Volume {
    /// Keeps the ancestry of `manifest` for the polls that find `etag` unchanged, if there can be an
    /// owner record. A manifest that does not say so can be older than the record.
    pub(crate) fn record_ancestry(&self, manifest: &Manifest, etag: &ETag) {
        let mut ancestry = self.manifest_ancestry.lock();
        let had_record = ancestry.take().and_then(|(known, _)| known.has_owner_record);
        let has_owner_record = had_record.or(manifest.has_owner_record);
        if has_owner_record.unwrap_or(!self.is_owner_record_denied.load(Relaxed)) {
            let Manifest { volume_id, version, epoch, writer_id, .. } = *manifest;
            let previous_writers = manifest.previous_writers.clone();
            let fields = Manifest {
                volume_id,
                version,
                epoch,
                writer_id,
                previous_writers,
                has_owner_record,
                ..Default::default()
            };
            *ancestry = Some((fields, etag.clone()));
        }
    }

    /// Like [`Volume::poll_unchecked_manifest`], but fails if an owner record shows a rollback.
    pub(crate) async fn poll_manifest(
        &self,
        store: &Store,
        etag: &ETag,
    ) -> Result<Option<(Manifest, ETag)>> {
        let poll = self.poll_unchecked_manifest(store, etag);
        let Some((known, known_etag)) = self.manifest_ancestry.lock().clone() else {
            return poll.await;
        };
        // Its failure must not cancel `poll`, whose refusal is the evidence of revoked access.
        let read_record = async { Ok(store.get(OWNER_KEY).await) };
        let (reply, record) = try_join(poll, read_record).await?;
        if matches!(record, Err(StoreError::Rejected(_))) && known.has_owner_record.is_none() {
            // Some stores refuse to read a missing key. Another poll ends the refusal in the status.
            self.is_owner_record_denied.store(true, Relaxed);
            return self.decode_manifest(store.get(MANIFEST_KEY).await?).map(Some);
        }
        let record = record?;
        let newest =
            reply.as_ref().map(|reply| &reply.0).or((known_etag == *etag).then_some(&known));
        if newest.is_some_and(|newest| newest.check_recorded_version(record.as_ref()).is_ok()) {
            return Ok(reply);
        }
        // A commit can have completed between the two reads.
        let (manifest, etag) = self.decode_manifest(store.get(MANIFEST_KEY).await?)?;
        manifest.check_recorded_version(record.as_ref())?;
        Ok(Some((manifest, etag)))
    }
}

impl WriterState {
    /// Stores the record of `manifest`, which has been published. Returns `None` unless a later writer
    /// has opened, and then the outcome that a lost reply to the manifest's PUT would have given.
    pub(super) async fn advance_owner_record(
        &self,
        store: &Store,
        manifest: &Manifest,
    ) -> Result<Option<PutOutcome>> {
        let Some(etag) = self.owner_etag.lock().clone() else { return Ok(None) };
        match replace_owner_record(store, manifest, Condition::IfMatch(etag)).await? {
            PutOutcome::Applied(etag) => *self.owner_etag.lock() = Some(etag),
            superseded => return Ok(Some(superseded)),
        }
        Ok(None)
    }
}
