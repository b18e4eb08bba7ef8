//! Opening a writer: raising the epoch in the manifest.

use std::sync::Arc;

use futures::future::{join, try_join, try_join_all};
use pailfs_store::{
    Condition, ETag, Object, PROBE_PREFIX, Priority, PutOutcome, Store, StoreError,
};

use super::NoticeSender;
use crate::format::{Envelope, FeatureRole, Format, HashSeed, Manifest, VolumeId, WriterId};
use crate::keys::{HEARTBEAT_KEY, HEARTBEAT_REQUEST_KEY, MANIFEST_KEY, is_random_key};
use crate::{Epoch, Error, Result, Volume};

/// Publishes a manifest that has a new epoch and a new writer id, and returns it. The first
/// attempt replaces a result of [`read_predecessor`].
pub(super) async fn acquire_epoch(
    volume: &Arc<Volume>,
    (mut current, mut condition): (Manifest, Condition),
    check_manifest: impl Fn(&Manifest) -> Result<()>,
) -> Result<(Manifest, ETag)> {
    let check_manifest = |manifest: &Manifest| {
        manifest.check_features(FeatureRole::Writer)?;
        check_manifest(manifest)
    };
    check_manifest(&current)?;
    let (probed, checked) =
        join(volume.store.probe_conditional_writes(), volume.check_rollback(&current)).await;
    probed?;
    checked?;

    let store = volume.get_persistent_store(Priority::Control);
    let writer_id = WriterId::with_heartbeats(volume.generate_random());
    let mut notices = NoticeSender::new(volume);
    loop {
        let sent_at = volume.get_time();
        let manifest = current.create_takeover(writer_id, &volume.host);
        let competing: Option<Object> =
            match store.put_if(MANIFEST_KEY, manifest.encode(), condition).await? {
                PutOutcome::Superseded(competing) => competing,
                PutOutcome::Applied(etag) => {
                    notices.delete_notice();
                    return Ok((volume.accept_manifest(manifest)?, etag));
                }
            };
        let (competing, etag) = volume.decode_manifest(competing)?;
        if competing.writer_id == writer_id {
            // The write landed, its reply was lost, and the settings have been changed since.
            competing.check_features(FeatureRole::Writer)?;
            notices.delete_notice();
            return Ok((competing, etag));
        }
        if competing.find_last_version(writer_id).is_some() {
            // The write landed, its reply was lost, and a newer writer has opened since.
            return Err(Error::Fenced(competing.epoch));
        }
        if current.epoch > Epoch(0) {
            competing.check_descent(current.get_origin())?;
        }
        check_manifest(&competing)?;
        notices.request_pause(competing.epoch, sent_at)?;
        (current, condition) = (competing, Condition::IfMatch(etag));
    }
}

/// Returns the manifest to replace, which has version 0 for a new volume, and the condition.
pub(super) async fn read_predecessor(volume: &Volume) -> Result<(Manifest, Condition)> {
    let mut foreign_key = None;
    loop {
        match (volume.read_manifest().await, foreign_key) {
            (Ok((manifest, etag)), _) => return Ok((manifest, Condition::IfMatch(etag))),
            (Err(Error::VolumeNotFound), Some(key)) => return Err(Error::PrefixNotEmpty(key)),
            (Err(Error::VolumeNotFound), None) => {}
            (Err(error), _) => return Err(error),
        }
        // The objects can belong to a volume that another writer has just created, so the
        // manifest is read once more before they count as foreign.
        let ancestor_checks = volume.store.list_ancestors().into_iter().map(check_ancestor);
        (foreign_key, _) =
            try_join(find_foreign_key(volume), try_join_all(ancestor_checks)).await?;
        if foreign_key.is_none() {
            volume.store.check_new_volume_url()?;
            return Ok((create_empty_manifest(volume), Condition::IfAbsent));
        }
    }
}

fn create_empty_manifest(volume: &Volume) -> Manifest {
    let options = &volume.options;
    let mut manifest = Manifest {
        volume_id: VolumeId(volume.generate_random()),
        hash_seed: options.new_volume_hash_seed.unwrap_or(HashSeed(volume.generate_random())),
        settings: options.create_settings(),
        ..Manifest::default()
    };
    if options.new_volume_format == Format::V1 {
        manifest.complete_format_1();
    }
    manifest
}

/// Fails if the prefix at `url`, which contains a new volume, holds a volume itself.
async fn check_ancestor((url, store): (String, Store)) -> Result<()> {
    match store.get_range(MANIFEST_KEY, 0..Manifest::MAGIC.len() as u64).await {
        Ok(magic) if magic[..] == Manifest::MAGIC[..] => Err(Error::NestedVolume(url)),
        Err(error @ (StoreError::Throttled(_) | StoreError::Unreachable(_))) => Err(error.into()),
        // This includes a refusal: credentials may be limited to the new volume's prefix.
        _ => Ok(()),
    }
}

async fn find_foreign_key(volume: &Volume) -> Result<Option<String>> {
    let mut cursor = None;
    loop {
        let page = volume.store.list_page("", cursor.as_ref()).await?;
        let mut keys = page.objects.into_iter().map(|object| object.key);
        let foreign_key = keys.find(|key| {
            // A writer or a standby can store these before it notices that its volume was deleted.
            !is_random_key(key, PROBE_PREFIX)
                && key != HEARTBEAT_KEY
                && key != HEARTBEAT_REQUEST_KEY
        });
        cursor = page.next;
        if foreign_key.is_some() || cursor.is_none() {
            return Ok(foreign_key);
        }
    }
}
