//! Opening a writer: raising the epoch in the manifest.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join3, try_join};
use pailfs_store::{Condition, ETag, Object, PROBE_PREFIX, Priority, PutOutcome, StoreError};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::monitor::store_first_lease;
use super::owner_record::{ReplacedRecord, store_owner_record};
use super::takeover_checks::{PassedChecks, check_replaceable};
use super::{NoticeSender, WriterState};
use crate::deletion::decode_tombstone;
use crate::format::{Envelope, FeatureRole, Format, HashSeed, Manifest, VolumeId, WriterId};
use crate::keys::{
    FOLLOWER_RECORD_KEY, HEARTBEAT_KEY, HEARTBEAT_REQUEST_KEY, HISTORY_SUMMARY_KEY, LINEAGE_KEY,
    MANIFEST_KEY, OWNER_KEY, RELEASE_PREFIX, UNRESTARTED_KEY, UNSTOPPED_KEY, UNTHROTTLED_KEY,
    WRITER_LOG_KEY, is_fixed_key, is_random_key, parse_dormancy_key, parse_settings_key,
};
use crate::lease::LeaseEtags;
use crate::{Epoch, Error, Result, Volume};

const CHECK_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// What the first PUT of a new writer replaces.
pub(super) struct Predecessor {
    /// Has version 0 for a new volume.
    pub manifest: Manifest,
    pub condition: Condition,
    /// Set if a new volume follows a deleted one, whose counters it continues.
    pub tombstone: Option<Manifest>,
}

/// A manifest with a new epoch and a new writer id that has been published.
pub(super) struct AcquiredEpoch {
    pub manifest: Manifest,
    pub etag: ETag,
    replaced_record: Option<ReplacedRecord>,
    checked_leases: LeaseEtags,
}

/// Replaces the manifest of `checks`, or a later one. [`confirm_takeover`] must follow.
pub(super) async fn acquire_epoch(
    volume: &Arc<Volume>,
    checks: PassedChecks,
    check_manifest: impl Fn(&Manifest) -> Result<()>,
) -> Result<AcquiredEpoch> {
    let PassedChecks { predecessor, replaced_record, checked_leases, .. } = checks;
    let Predecessor { manifest: mut current, mut condition, mut tombstone } = predecessor;
    let store = volume.get_persistent_store(Priority::Control);
    let writer_id = WriterId::with_heartbeats(volume.generate_random());
    let mut notices = NoticeSender::new(volume);
    let (manifest, etag) = loop {
        let sent_at = volume.get_time();
        let mut manifest = current.create_takeover(writer_id, &volume.host);
        manifest.has_owner_record = Some(replaced_record.is_some());
        if let Some(tombstone) = tombstone.take() {
            let Manifest { version, epoch, .. } = tombstone.create_takeover(writer_id, "");
            manifest = Manifest { version, sync_version: version, epoch, ..manifest };
        }
        if manifest.version < volume.options.version_offset_limit {
            manifest.version.0 += volume.options.version_offset;
            manifest.first_version = Some(manifest.version);
            if current.epoch == Epoch(0) {
                manifest.sync_version = manifest.version;
            }
        }
        volume.options.apply_replica_takeover(&mut manifest);
        if current.epoch > Epoch(0) {
            manifest.record_predecessor(&current, |_| false);
        }
        let competing: Option<Object> =
            match store.put_if(MANIFEST_KEY, manifest.encode(), condition).await? {
                PutOutcome::Superseded(competing) => competing,
                PutOutcome::Applied(etag) => {
                    notices.delete_notice();
                    break (volume.accept_manifest(manifest)?, etag);
                }
            };
        let (competing, etag) = volume.decode_manifest(competing)?;
        if competing.writer_id == writer_id {
            // The write landed, its reply was lost, and the settings have been changed since.
            competing.check_features(FeatureRole::Writer)?;
            notices.delete_notice();
            break (competing, etag);
        }
        if competing.find_last_version(writer_id).is_some() {
            // The write landed, its reply was lost, and a newer writer has opened since.
            return Err(Error::Fenced(competing.epoch));
        }
        if current.epoch > Epoch(0) {
            competing.check_descent(current.get_origin())?;
        }
        check_replaceable(volume, &competing, &check_manifest)?;
        notices.request_pause(competing.epoch, sent_at)?;
        (current, condition) = (competing, Condition::IfMatch(etag));
    };
    Ok(AcquiredEpoch { manifest, etag, replaced_record, checked_leases })
}

/// Stores any [owner record](super::owner_record) and any update of the writer log, and repeats the
/// check for a rollback. The first lease of `state` is stored meanwhile, and is released after a failure.
pub(super) async fn confirm_takeover(
    state: &Arc<WriterState>,
    AcquiredEpoch { manifest, replaced_record, checked_leases, .. }: AcquiredEpoch,
) -> Result<()> {
    let volume = &state.volume;
    volume.spawn_task(&CancellationToken::new(), store_first_lease(state.clone()));
    let store_record = store_owner_record(volume, &manifest, replaced_record);
    let check_rollback = repeat_rollback_check(state, &manifest, &checked_leases);
    let (stored, checked, ()) =
        join3(store_record, check_rollback, volume.log_writers(&manifest)).await;
    let result = checked.and(stored).map(|etag| *state.owner_etag.lock() = etag);
    if result.is_err() {
        state.fail(Error::Closed);
        state.lease.release().await;
    }
    result
}

/// A manifest that is put back has its old ETag, so the PUT of `manifest` can have replaced one that
/// was rolled back after the first check. This waits through outages and refusals, since the PUT has
/// fenced.
async fn repeat_rollback_check(
    state: &WriterState,
    manifest: &Manifest,
    checked_leases: &LeaseEtags,
) -> Result<()> {
    let (volume, is_own) = (&state.volume, |key: &str| state.lease.has_sent_key(key));
    let deadline = volume.get_time() + volume.options.sync_timeout;
    while !manifest.previous_writers.is_empty() {
        match volume.check_rollback_except(manifest, checked_leases, is_own).await {
            Err(Error::Store(
                StoreError::Throttled(_) | StoreError::Unreachable(_) | StoreError::Rejected(_),
            )) if volume.get_time() < deadline => sleep(CHECK_RETRY_INTERVAL).await,
            result => return result.map(drop),
        }
    }
    Ok(())
}

/// Returns the manifest to replace. For a new volume, it checks the prefix, and completes the
/// deletion of an earlier volume.
pub(super) async fn read_predecessor(volume: &Volume) -> Result<Predecessor> {
    let mut foreign_key = None;
    loop {
        let object = volume.read_manifest_object().await?;
        let tombstone = object.as_ref().and_then(decode_tombstone);
        let etag = object.as_ref().map(|object| object.etag.clone());
        match (volume.decode_manifest(object), foreign_key) {
            (Ok((manifest, etag)), _) => {
                return Ok(Predecessor {
                    manifest,
                    condition: Condition::IfMatch(etag),
                    tombstone,
                });
            }
            (Err(Error::VolumeNotFound), Some(key)) => return Err(Error::PrefixNotEmpty(key)),
            (Err(Error::VolumeNotFound), None) => {}
            (Err(error), _) => return Err(error),
        }
        // The objects can belong to a volume that another writer has just created, so the
        // manifest is read once more before they count as foreign.
        (foreign_key, ()) =
            try_join(clear_prefix(volume, etag.as_ref()), check_ancestors(volume)).await?;
        if foreign_key.is_none() {
            volume.store.check_new_volume_url()?;
            let condition = etag.map_or(Condition::IfAbsent, Condition::IfMatch);
            return Ok(Predecessor {
                manifest: create_empty_manifest(volume),
                condition,
                tombstone,
            });
        }
    }
}

/// Like [`read_predecessor`], for a process that only creates a volume. Returns the condition of its
/// first manifest and the tombstone that this replaces, or `None` if a volume exists.
pub(crate) async fn prepare_new_volume(
    volume: &Volume,
) -> Result<Option<(Condition, Option<Manifest>)>> {
    let Predecessor { manifest, condition, tombstone } = read_predecessor(volume).await?;
    Ok((manifest.epoch == Epoch(0)).then_some((condition, tombstone)))
}

fn create_empty_manifest(volume: &Volume) -> Manifest {
    let options = &volume.options;
    let mut manifest = Manifest {
        volume_id: VolumeId(volume.generate_random()),
        hash_seed: options.new_volume_hash_seed.unwrap_or(HashSeed(volume.generate_random())),
        settings: options.create_settings(options.new_volume_format),
        ..Manifest::default()
    };
    if options.new_volume_format == Format::V1 {
        manifest.complete_format_1();
    }
    manifest
}

/// Fails if a prefix that contains the new volume holds a volume itself.
async fn check_ancestors(volume: &Volume) -> Result<()> {
    volume.find_enclosing_volume().await?.map_or(Ok(()), |url| Err(Error::NestedVolume(url)))
}

/// Deletes what a deleted volume has left, and returns the key of an object that is not pailfs's.
async fn clear_prefix(volume: &Volume, tombstone_etag: Option<&ETag>) -> Result<Option<String>> {
    let Some(etag) = tombstone_etag else { return find_foreign_key(volume).await };
    let objects = volume.list_own_objects().await?;
    volume.delete_remnants(&objects, etag).await?;
    // A damaged object of the deleted volume looks foreign.
    let keys =
        objects.foreign.into_iter().map(|object| object.key).filter(|key| !is_fixed_key(key));
    volume.skip_deleted_volumes(keys.collect()).await
}

pub(crate) async fn find_foreign_key(volume: &Volume) -> Result<Option<String>> {
    let mut cursor = None;
    loop {
        let page = volume.store.list_page("", cursor.as_ref()).await?;
        let keys = page.objects.into_iter().map(|object| object.key);
        let keys = keys.filter(|key| {
            // A writer or a standby can store these before it notices that its volume was deleted.
            !is_random_key(key, PROBE_PREFIX)
                && key != HEARTBEAT_KEY
                && key != FOLLOWER_RECORD_KEY
                && ![UNTHROTTLED_KEY, UNSTOPPED_KEY, UNRESTARTED_KEY].contains(&key.as_str())
                && key != HEARTBEAT_REQUEST_KEY
                && parse_dormancy_key(key).is_none()
                // The `delete` of an earlier release keeps these.
                && key != OWNER_KEY
                && key != LINEAGE_KEY
                && key != WRITER_LOG_KEY
                && key != HISTORY_SUMMARY_KEY
                && !is_random_key(key, RELEASE_PREFIX)
                && parse_settings_key(key).is_none()
        });
        let foreign_key = volume.skip_deleted_volumes(keys.collect()).await?;
        cursor = page.next;
        if foreign_key.is_some() || cursor.is_none() {
            return Ok(foreign_key);
        }
    }
}
