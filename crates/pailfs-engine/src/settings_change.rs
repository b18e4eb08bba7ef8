//! Changing a volume's settings without fencing its writer.
//!
//! Invariants:
//!
//! - The new manifest differs from the one that it replaces only in its settings, whose revision is
//!   higher. It keeps the version, so a writer can still tell from the version alone whether its
//!   own write has landed.
//! - The writer's next conditional PUT fails, and it repeats that with the new settings.
//! - Each revision is also stored under a key of its own, from which a lost manifest gets it back. So
//!   does an older one that is put back or recreated, in the next change or round of collection.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{select, try_join};
use pailfs_store::{Condition, ETag, ObjectInfo, Priority, PutOutcome, StoreError};

use crate::format::{Envelope, FeatureRole, Manifest, Settings};
use crate::keys::{
    MANIFEST_KEY, OWNER_KEY, SETTINGS_PREFIX, format_settings_key, parse_settings_key,
};
use crate::writer::{NoticeSender, check_recreation};
use crate::{Error, Result, Volume};

/// Returns `current` with the settings that `change` gives it, or `None` if they are the same.
fn apply_change(
    current: &Manifest,
    change: &impl Fn(&mut Manifest) -> Result<()>,
) -> Result<Option<Manifest>> {
    current.check_features(FeatureRole::Writer)?;
    let mut changed = current.clone();
    change(&mut changed)?;
    if changed.settings == current.settings {
        return Ok(None);
    }
    changed.require_format_2("a change of the settings")?;
    let revision = current.settings.revision.max(changed.settings.revision) + 1;
    let settings = Settings { revision, ..changed.settings };
    Ok(Some(Manifest { settings, ..current.clone() }))
}

impl Volume {
    /// Stores the settings that `change` gives the newest manifest, and returns that manifest.
    /// `change` runs again after each lost race, and must be idempotent.
    pub async fn change_settings(
        self: &Arc<Self>,
        change: impl Fn(&mut Manifest) -> Result<()>,
    ) -> Result<Manifest> {
        self.change_settings_until(change, std::future::pending()).await
    }

    /// Like [`Volume::change_settings`], but its probe does not wait for space. For a caller that can make room.
    pub async fn change_settings_unless_full(
        self: &Arc<Self>,
        change: impl Fn(&mut Manifest) -> Result<()>,
    ) -> Result<Manifest> {
        self.change_settings_until(change, self.store.wait_until_full()).await
    }

    /// Fails with the result of `probe_failure` if that comes before the probe has ended.
    async fn change_settings_until(
        self: &Arc<Self>,
        change: impl Fn(&mut Manifest) -> Result<()>,
        probe_failure: impl Future<Output = StoreError>,
    ) -> Result<Manifest> {
        let (current, etag) = self.read_manifest().await?;
        let newest = self.read_newest_settings(&current).await?;
        let change = |manifest: &mut Manifest| {
            manifest.restore_settings(&newest);
            manifest.check_features(FeatureRole::Writer)?;
            change(manifest)
        };
        if apply_change(&current, &change)?.is_none() {
            // An earlier call may have been interrupted.
            self.store_settings_copy(&current).await?;
            return Ok(current);
        }
        let probe = async { Ok(self.store.probe_conditional_writes_until(probe_failure).await?) };
        let result = match try_join(probe, self.check_rollback(&current)).await {
            Ok(_) => self.replace_settings(current, etag, change).await,
            Err(error) => Err(error),
        };
        // The error is ignored, because a later sweep deletes any probe object that remains.
        drop(self.store.wait_for_probe_deletes().await);
        result
    }

    async fn replace_settings(
        self: &Arc<Self>,
        mut current: Manifest,
        mut etag: ETag,
        change: impl Fn(&mut Manifest) -> Result<()>,
    ) -> Result<Manifest> {
        let store = self.get_persistent_store(Priority::Control);
        let mut notices = NoticeSender::new(self);
        let owner_etag = store.get_optional(OWNER_KEY).await?.map(|object| object.etag);
        while let Some(next) = apply_change(&current, &change)? {
            let (sent_at, origin) = (self.get_time(), current.get_origin());
            let put = store.put_if(MANIFEST_KEY, next.encode(), Condition::IfMatch(etag));
            // The caller can make room, for which a blocked writer waits only for its sync timeout.
            let wait_until_full = store.wait_until_full().map(Err);
            match select(put.boxed(), wait_until_full.boxed()).await.factor_first().0? {
                PutOutcome::Applied(_) => {
                    let owner = store.get_optional(OWNER_KEY).await?;
                    let new_owner = owner.filter(|owner| Some(&owner.etag) != owner_etag.as_ref());
                    check_recreation(&store, (next.epoch, next.writer_id), new_owner.as_ref())
                        .await?;
                    current = self.accept_manifest(next)?;
                    break;
                }
                PutOutcome::Superseded(object) => (current, etag) = self.decode_manifest(object)?,
            }
            current.check_descent(origin)?;
            notices.request_pause(current.epoch, sent_at)?;
        }
        notices.delete_notice();
        self.store_settings_copy(&current).await?;
        Ok(current)
    }

    async fn store_settings_copy(&self, manifest: &Manifest) -> Result<()> {
        let (volume_id, settings) = (manifest.volume_id, manifest.settings.clone());
        // Every stored version has at least the first revision.
        if settings.revision > 0 {
            let key = format_settings_key(volume_id, settings.revision);
            self.store
                .put(&key, Manifest { volume_id, settings, ..Manifest::default() }.encode())
                .await?;
        }
        Ok(())
    }

    /// Returns the manifest with the settings that a round of collection applies. Credentials that allow
    /// no listing get the manifest's own.
    pub async fn read_effective_manifest(&self) -> Result<Manifest> {
        let (mut manifest, _) = self.read_manifest().await?;
        self.apply_newest_settings(&mut manifest).await?;
        Ok(manifest)
    }

    /// Gives `manifest` the newest listed settings, and returns whether it lacked them.
    pub(crate) async fn apply_newest_settings(&self, manifest: &mut Manifest) -> Result<bool> {
        match self.read_newest_settings(manifest).await {
            Err(Error::Store(StoreError::Rejected(_))) => Ok(false),
            newest => Ok(manifest.restore_settings(&newest?)),
        }
    }

    /// Returns the settings of `known`, or the newest copy that has a higher revision.
    pub(crate) async fn read_newest_settings(&self, known: &Manifest) -> Result<Settings> {
        self.select_newest_settings(known, self.list_settings_copies().await?).await
    }

    pub(crate) async fn list_settings_copies(&self) -> Result<Vec<ObjectInfo>> {
        Ok(self.store.list(SETTINGS_PREFIX).await?)
    }

    /// Like [`Volume::read_newest_settings`], with `objects` as the listing of the copies.
    pub(crate) async fn select_newest_settings(
        &self,
        known: &Manifest,
        objects: Vec<ObjectInfo>,
    ) -> Result<Settings> {
        let is_newer = |key: &String| {
            parse_settings_key(key).is_some_and(|(volume_id, revision)| {
                volume_id == known.volume_id && revision > known.settings.revision
            })
        };
        let keys: BTreeSet<_> =
            objects.into_iter().map(|object| object.key).filter(is_newer).collect();
        for key in keys.iter().rev() {
            // A damaged copy must not prevent a restore.
            if let Some(object) = self.store.get(key).await?
                && let Ok(copy) = Manifest::decode(key, &object.body)
            {
                return Ok(copy.settings);
            }
        }
        Ok(known.settings.clone())
    }
}
