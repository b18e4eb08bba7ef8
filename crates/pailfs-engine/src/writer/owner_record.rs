//! Fencing on a store that accepts `If-Match` for a missing key, as MinIO does.
//!
//! There, a fenced writer's PUT succeeds once the manifest is lost. So each writer stores its id in
//! a second object before it opens, and acknowledges a commit only after reading that object:
//!
//! - A writer replaces only a record that it has read before the store confirmed its epoch. Any
//!   other record than its own therefore belongs to a later writer.
//! - If that is found while the manifest is still this writer's, the manifest has been recreated. It
//!   lacks the later commits, and is made unreadable, so that it counts as lost again.

use bytes::Bytes;
use pailfs_store::{Condition, ETag, Object, Priority, PutOutcome, Store};

use super::WriterState;
use crate::format::{Envelope, Manifest, OwnerRecord, WriterId};
use crate::keys::{MANIFEST_KEY, OWNER_KEY};
use crate::{Epoch, Error, Result, Volume};

const INVALID_MANIFEST: Bytes =
    Bytes::from_static(b"a fenced writer had recreated the lost manifest");

/// Returns the condition for a new writer's record, or `None` if the store needs no record.
pub(super) async fn prepare_owner_record(store: &Store) -> Result<Option<Condition>> {
    if !store.accepts_match_of_missing_key().await? {
        return Ok(None);
    }
    Ok(Some(Condition::from_object(store.with_opening_policy().get(OWNER_KEY).await?)))
}

/// Stores the record of the writer that has published `manifest` after [`prepare_owner_record`].
pub(super) async fn store_owner_record(
    volume: &Volume,
    manifest: &Manifest,
    condition: Option<Condition>,
) -> Result<()> {
    let Some(mut condition) = condition else { return Ok(()) };
    let store = volume.get_persistent_store(Priority::Control);
    let record = OwnerRecord { writer_id: manifest.writer_id.0, epoch: manifest.epoch.0 };
    while let PutOutcome::Superseded(other) =
        store.put_if(OWNER_KEY, record.encode(), condition).await?
    {
        check_recreation(&store, (manifest.epoch, manifest.writer_id), other.as_ref()).await?;
        let (current, _) = volume.decode_manifest(store.get(MANIFEST_KEY).await?)?;
        if current.writer_id != manifest.writer_id {
            return Err(Error::Fenced(current.epoch));
        }
        condition = Condition::from_object(other);
    }
    Ok(())
}

/// Returns whether the owner record `object` shows a successor of the given writer. If the manifest
/// is nevertheless that writer's, makes it unreadable, and fails.
pub(crate) async fn check_recreation(
    store: &Store,
    (epoch, writer_id): (Epoch, WriterId),
    object: Option<&Object>,
) -> Result<bool> {
    let record = object.and_then(|object| OwnerRecord::decode(OWNER_KEY, &object.body).ok());
    let is_successor =
        |record: &OwnerRecord| record.writer_id != writer_id.0 && record.epoch >= epoch.0;
    let Some(successor) = record.filter(is_successor) else { return Ok(false) };
    let mut current = store.get(MANIFEST_KEY).await?;
    while let Some(object) = &current
        && Manifest::decode(MANIFEST_KEY, &object.body).is_ok_and(|m| m.writer_id == writer_id)
    {
        let condition = Condition::IfMatch(object.etag.clone());
        match store.put_if(MANIFEST_KEY, INVALID_MANIFEST, condition).await? {
            PutOutcome::Applied(_) => return Err(Error::Fenced(Epoch(successor.epoch))),
            PutOutcome::Superseded(other) => current = other,
        }
    }
    Ok(true)
}

impl WriterState {
    /// Checks a PUT of the manifest that the store has applied with `etag`. If a later writer has
    /// opened, returns the outcome that a lost reply would have given.
    pub(super) async fn check_owner_record(&self, store: &Store, etag: ETag) -> Result<PutOutcome> {
        let writer = (self.allocator.epoch, self.allocator.writer_id);
        let object = if self.has_owner_record { store.get(OWNER_KEY).await? } else { None };
        Ok(match check_recreation(store, writer, object.as_ref()).await? {
            true => PutOutcome::Superseded(store.get(MANIFEST_KEY).await?),
            false => PutOutcome::Applied(etag),
        })
    }
}
