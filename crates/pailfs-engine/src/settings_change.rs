//! Changing a volume's settings without fencing its writer.
//!
//! Invariants:
//!
//! - The new manifest differs from the one that it replaces only in its settings, whose revision is
//!   one higher. It keeps the version, so a writer can still tell from the version alone whether its
//!   own write has landed.
//! - The writer's next conditional PUT fails, and it repeats that with the new settings.

use std::sync::Arc;

use futures::future::try_join;
use pailfs_store::{Condition, ETag, Priority, PutOutcome};

use crate::format::{Envelope, FeatureRole, Manifest, Settings};
use crate::keys::MANIFEST_KEY;
use crate::writer::NoticeSender;
use crate::{Result, Volume};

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
    let settings = Settings { revision: current.settings.revision + 1, ..changed.settings };
    Ok(Some(Manifest { settings, ..current.clone() }))
}

impl Volume {
    /// Stores the settings that `change` gives the newest manifest, and returns that manifest.
    /// `change` runs again after each lost race, and must be idempotent.
    pub async fn change_settings(
        self: &Arc<Self>,
        change: impl Fn(&mut Manifest) -> Result<()>,
    ) -> Result<Manifest> {
        let (current, etag) = self.read_manifest().await?;
        if apply_change(&current, &change)?.is_none() {
            return Ok(current);
        }
        let probe = async { Ok(self.store.probe_conditional_writes().await?) };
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
        while let Some(next) = apply_change(&current, &change)? {
            let (sent_at, origin) = (self.get_time(), current.get_origin());
            match store.put_if(MANIFEST_KEY, next.encode(), Condition::IfMatch(etag)).await? {
                PutOutcome::Applied(_) => {
                    current = self.accept_manifest(next)?;
                    break;
                }
                PutOutcome::Superseded(object) => (current, etag) = self.decode_manifest(object)?,
            }
            current.check_descent(origin)?;
            notices.request_pause(current.epoch, sent_at)?;
        }
        notices.delete_notice();
        Ok(current)
    }
}
