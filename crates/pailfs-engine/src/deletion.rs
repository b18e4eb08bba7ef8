//! Deleting a volume.
//!
//! Invariants:
//!
//! - A deletion replaces the manifest with a **tombstone**, on the condition that it is still the
//!   one whose writer was found inactive. That is its commit point, and it fences every writer.
//! - It refuses a volume that has [branches](crate::branch). A branch releases its pin after its tombstone.
//! - The next volume at the URL replaces the tombstone, and continues its version and its epoch. So
//!   the two share no key of the history, and no remnant of the first looks like a later version.
//! - Objects are deleted only if they were listed before a read that found the tombstone. Only in a
//!   full store do the history and the garbage go first.
//! - A DELETE can land at any later time, so none is sent for a key on which the next volume could
//!   rely: the manifest, a named snapshot, or the record of a copy.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::{Condition, ETag, Object, PROBE_PREFIX, PutOutcome};

use crate::format::{Envelope, Manifest, NamedSnapshotRecord, NamedSnapshotState, WriterId};
use crate::full_store::retry_until_space_is_free;
use crate::history::is_history_object;
use crate::keys::{COPY_RECORD_KEY, HISTORY_SUMMARY_KEY, MANIFEST_KEY, SNAPSHOT_PREFIX};
use crate::recovery::skip_lost_counters;
use crate::volume_objects::{may_be_manifest, parse_data_key};
use crate::{Epoch, Error, Result, Version, Volume, VolumeObjects, check_inactive_version};

const CONCURRENT_SNAPSHOT_DELETES: usize = 32;

/// A deletion that has been checked, and has changed nothing yet.
pub struct DeletionPlan {
    /// The objects at the time of the check.
    pub objects: VolumeObjects,
    /// The tombstone and the condition of its PUT, unless an earlier deletion has stored one.
    replacement: Option<(Manifest, Condition)>,
}

/// Returns the content of the manifest's `object`, if it is a tombstone.
pub(crate) fn decode_tombstone(object: &Object) -> Option<Manifest> {
    Manifest::decode(MANIFEST_KEY, &object.body).ok().filter(Manifest::is_tombstone)
}

impl Volume {
    /// Fails if the prefix has no object of pailfs, contains another volume or is a part of one, or
    /// if the volume has a live writer. One whose manifest is lost has none. Also fails if the tombstone
    /// would replace another program's object.
    pub async fn plan_deletion(&self) -> Result<DeletionPlan> {
        let object = self.read_manifest_object().await?;
        let replacement = match object.as_ref().and_then(decode_tombstone) {
            Some(_) => None,
            None => Some(self.prepare_tombstone().await?),
        };
        let objects = self.list_own_objects().await?;
        if object.is_some_and(|object| !may_be_manifest(&object.body)) {
            return Err(Error::InvalidArgument(format!(
                "its object {MANIFEST_KEY:?} is another program's file, or is too damaged to \
                 recognize; move or remove that object, and repeat the command"
            )));
        }
        Ok(DeletionPlan { objects, replacement })
    }

    async fn prepare_tombstone(&self) -> Result<(Manifest, Condition)> {
        let writer_id = WriterId(self.generate_random());
        if let Some(lost) = self.find_lost_manifest().await? {
            if let Some(url) = self.find_enclosing_volume().await? {
                return Err(Error::InvalidArgument(format!("it is a part of the volume {url}")));
            }
            self.check_no_created_branches().await?;
            let counter = skip_lost_counters(self.find_highest_counter().await?)?;
            let last =
                Manifest { version: Version(counter), epoch: Epoch(counter), ..Default::default() };
            return Ok((last.create_tombstone(writer_id), lost.condition));
        }
        self.check_no_created_branches().await?;
        let inactive_version = self.find_inactive_version(|_| Ok(())).await?;
        let (manifest, etag) = self.read_manifest().await?;
        check_inactive_version(&manifest, inactive_version)?;
        Ok((manifest.create_tombstone(writer_id), Condition::IfMatch(etag)))
    }

    /// Returns the highest epoch or version in any key.
    async fn find_highest_counter(&self) -> Result<u64> {
        let (objects, history) = (self.store.list("").await?, self.read_history().await?);
        let epochs = objects.iter().filter_map(|object| Some(parse_data_key(&object.key)?.epoch.0));
        let versions = history.list_origins().map(|(_, origin)| origin.version.0);
        Ok(epochs.chain(versions).fold(0, u64::max))
    }

    /// Deletes the volume that `plan` has checked, unless its manifest has changed, or it has got a
    /// branch, since. Cancels the creations of branches that are incomplete.
    pub async fn delete_volume(self: &Arc<Self>, plan: &DeletionPlan) -> Result<()> {
        if plan.replacement.is_some() {
            self.check_no_branches().await?;
        }
        if let Some((tombstone, condition)) = &plan.replacement
            && let PutOutcome::Superseded(current) =
                self.store_tombstone(tombstone, condition, &plan.objects).await?
            && current.as_ref().and_then(decode_tombstone).is_none()
        {
            return Err(Error::InvalidArgument(
                "another process, such as a new writer, has replaced the manifest meanwhile; the \
                 volume that is now at this URL was not deleted"
                    .into(),
            ));
        }
        // Otherwise the creator of the next volume has completed the deletion.
        let object = self.store.get(MANIFEST_KEY).await?;
        let tombstone = object.as_ref().and_then(decode_tombstone);
        if let Some(object) = object.filter(|_| tombstone.is_some()) {
            self.delete_remnants(&self.list_own_objects().await?, &object.etag).await?;
        }
        self.store.delete_incomplete_writes().await?;
        let planned = plan.replacement.as_ref().map(|(planned, _)| planned);
        if let Some(parent) = planned.or(tombstone.as_ref()).and_then(|last| last.bases.last())
            && let Err(error) = self.release_own_pin(parent).await
        {
            let url = self.format_url(&parent.prefix);
            tracing::warn!(%error, "{url} keeps this branch's objects until `pailfs gc` runs on it");
        }
        // A probe that was listed after the tombstone can be in use by that creator.
        let keys = plan.objects.own.iter().map(|object| object.key.clone());
        let probe_keys: Vec<_> = keys.filter(|key| key.starts_with(PROBE_PREFIX)).collect();
        self.store.delete(&probe_keys).await?;
        Ok(self.store.wait_for_probe_deletes().await?)
    }

    /// If the store is full, makes room by deleting the history among `objects`, and then the objects
    /// that only it has kept. A writer that opens meanwhile keeps all files.
    async fn store_tombstone(
        self: &Arc<Self>,
        tombstone: &Manifest,
        condition: &Condition,
        objects: &VolumeObjects,
    ) -> Result<PutOutcome> {
        let put_tombstone =
            || self.store.put_if(MANIFEST_KEY, tombstone.encode(), condition.clone());
        let result = put_tombstone().await;
        if let (Err(error), Condition::IfMatch(etag)) = (&result, condition)
            && error.is_out_of_space()
            && self.has_manifest_etag(etag).await?
        {
            let history = objects
                .own
                .iter()
                .filter(|object| is_history_object(object) || object.key == HISTORY_SUMMARY_KEY);
            self.store.delete(&Vec::from_iter(history.map(|object| object.key.clone()))).await?;
            match put_tombstone().await {
                Err(error) if error.is_out_of_space() => {}
                result => return Ok(result?),
            }
            // Damage can stop the collection, and the tombstone may fit without it.
            let collection = Box::pin(self.collect_with_max_retention(Duration::ZERO, false));
            self.record_outcome("collection", &collection.await);
            return retry_until_space_is_free(|| async { Ok(put_tombstone().await?) }).await;
        }
        Ok(result?)
    }

    /// Deletes `objects`, unless the tombstone with `etag` has been replaced since their listing.
    pub(crate) async fn delete_remnants(&self, objects: &VolumeObjects, etag: &ETag) -> Result<()> {
        let keys = objects.own.iter().map(|object| object.key.clone()).filter(|key| {
            key != MANIFEST_KEY && key != COPY_RECORD_KEY && !key.starts_with(PROBE_PREFIX)
        });
        let (snapshot_keys, keys): (Vec<_>, Vec<_>) =
            keys.partition(|key| key.starts_with(SNAPSHOT_PREFIX));
        let deletes =
            stream::iter(snapshot_keys).map(|key| self.delete_remnant_snapshot(key, etag));
        deletes.buffer_unordered(CONCURRENT_SNAPSHOT_DELETES).try_collect::<()>().await?;
        if self.has_manifest_etag(etag).await? {
            self.store.delete(&keys).await?;
        }
        Ok(())
    }

    async fn has_manifest_etag(&self, etag: &ETag) -> Result<bool> {
        Ok(self.store.get(MANIFEST_KEY).await?.is_some_and(|object| object.etag == *etag))
    }

    /// Deletes the named snapshot `key`, unless the tombstone with `etag` has been replaced.
    async fn delete_remnant_snapshot(&self, key: String, etag: &ETag) -> Result<()> {
        let is_deleted = |object: &Object| {
            let record = NamedSnapshotRecord::decode(&key, &object.body);
            record.is_ok_and(|record| matches!(record.state, NamedSnapshotState::Deleted))
        };
        while let Some(object) = self.store.get(&key).await?
            && !is_deleted(&object)
            && self.has_manifest_etag(etag).await?
        {
            let body = self.encode_snapshot_record(NamedSnapshotState::Deleted);
            self.store.put_if(&key, body, Condition::IfMatch(object.etag)).await?;
        }
        Ok(())
    }
}
