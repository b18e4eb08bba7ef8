//! Opening a writer: raising the epoch in the manifest.
//!
//! A new writer needs two round trips to replace the manifest and the current writer one, so the
//! new one could lose every race. After a lost race it therefore writes a notice, on which the
//! current writer pauses once. Safety never depends on the notice.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, try_join, try_join_all};
use pailfs_store::{
    Condition, ETag, Object, PROBE_PREFIX, Priority, PutOutcome, Store, StoreError,
};
use tokio_util::sync::CancellationToken;

use crate::format::{Envelope, Manifest, TakeoverNotice, VolumeId, WriterId};
use crate::keys::{MANIFEST_KEY, TAKEOVER_KEY, is_random_key};
use crate::{Epoch, Error, Result, Volume};

/// The pause that a notice asks for, in multiples of the new writer's last attempt. An attempt
/// that began before the pause can fail, and the next one must fit in whole.
const ATTEMPTS_PER_PAUSE: u32 = 3;
const MIN_PAUSE: Duration = Duration::from_millis(500);

/// Publishes a manifest that has a new epoch and a new writer id, and returns it. The first
/// attempt replaces a result of [`read_predecessor`].
pub(super) async fn acquire_epoch(
    volume: &Arc<Volume>,
    (mut current, mut condition): (Manifest, Condition),
    check_manifest: impl Fn(&Manifest) -> Result<()>,
) -> Result<(Manifest, ETag)> {
    check_manifest(&current)?;
    let (probed, checked) =
        join(volume.store.probe_conditional_writes(), volume.check_rollback(&current)).await;
    probed?;
    checked?;

    let store = volume.get_persistent_store(Priority::Control);
    let writer_id = WriterId(volume.generate_random());
    let notices = CancellationToken::new();
    let _stop_notices = notices.drop_guard_ref();
    let started_at = tokio::time::Instant::now();
    let mut notice_count = 0;
    loop {
        let sent_at = volume.get_time();
        let manifest = current.create_takeover(writer_id, &volume.host);
        let competing: Option<Object> =
            match store.put_if(MANIFEST_KEY, manifest.encode(), condition).await? {
                PutOutcome::Superseded(competing) => competing,
                PutOutcome::Applied(etag) => {
                    if notice_count > 0 {
                        // A notice that stays behind names an old epoch, and is ignored.
                        let store = volume.store.clone();
                        let cleanup =
                            async move { store.delete(&[TAKEOVER_KEY.into()]).await.unwrap_or(()) };
                        volume.spawn_task(&CancellationToken::new(), cleanup);
                    }
                    return Ok((volume.accept_manifest(manifest)?, etag));
                }
            };
        let (competing, etag) = volume.decode_manifest(competing)?;
        if competing.find_last_version(writer_id).is_some() {
            // The write landed, its reply was lost, and a newer writer has opened since.
            return Err(Error::Fenced(competing.epoch));
        }
        if current.epoch > Epoch(0) {
            competing.check_descent(current.get_origin())?;
        }
        check_manifest(&competing)?;
        let timeout = volume.options.sync_timeout;
        if started_at.elapsed() > timeout {
            return Err(Error::WriteTimeout {
                timeout,
                cause: "the manifest keeps changing".into(),
            });
        }
        let pause = ((volume.get_time() - sent_at) * ATTEMPTS_PER_PAUSE).max(MIN_PAUSE);
        let nonce = writer_id.0.wrapping_add(notice_count);
        let notice = TakeoverNotice { epoch: competing.epoch, nonce, pause };
        let notice_store = volume.store.clone();
        volume.spawn_task(&notices, async move {
            drop(notice_store.put(TAKEOVER_KEY, notice.encode()).await)
        });
        notice_count += 1;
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
            let volume_id = VolumeId(volume.generate_random());
            return Ok((Manifest { volume_id, ..Manifest::default() }, Condition::IfAbsent));
        }
    }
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
        let foreign_key = keys.find(|key| !is_random_key(key, PROBE_PREFIX));
        cursor = page.next;
        if foreign_key.is_some() || cursor.is_none() {
            return Ok(foreign_key);
        }
    }
}
