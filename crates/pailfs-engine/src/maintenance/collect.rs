//! Garbage collection inside the writer. It follows the order that [`crate::collector`] explains,
//! with the writer's own last manifest, which is at worst older than the store's.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::time::SystemTime;

use futures::future::join;

use super::{Maintenance, RoundState};
use crate::collector::{Protection, RoundBasis};
use crate::format::{Manifest, ObjectId, PreviousMinAge};
use crate::writer::Edit;
use crate::{Error, Result};

/// A round that a caller waits for lists this many pages without orphans.
const MAX_CLEAN_PAGES: usize = 2;
/// Periodic rounds list the whole volume in this many rounds, which is within the bound on space.
/// A writer's first one lists all of it, since its predecessor's orphans have the last keys.
const ROUNDS_PER_PASS: usize = 3;

impl Maintenance {
    /// Deletes retired objects, expired leases, thinned restore points and orphans. `store_time`
    /// was read before the call.
    pub(super) async fn collect_garbage(
        &self,
        round: &mut RoundState,
        store_time: SystemTime,
        is_periodic: bool,
    ) -> Result<()> {
        let pass_share =
            round.pass_page_count.map_or(usize::MAX, |count| count.div_ceil(ROUNDS_PER_PASS));
        let max_clean_pages = MAX_CLEAN_PAGES.max(if is_periodic { pass_share } else { 0 });
        // The sweep waits for these reads too, because they show a rollback of the manifest.
        let (retired, protection) = self.find_deletable(round, store_time).await?;
        let delete_retired = self.delete_retired(retired, &protection);
        let (collected, swept) = join(
            delete_retired,
            self.sweep_orphans(round, store_time, &protection, max_clean_pages),
        )
        .await;
        collected.and(swept)
    }

    /// Returns the retired objects that nothing protects.
    async fn find_deletable(
        &self,
        round: &mut RoundState,
        store_time: SystemTime,
    ) -> Result<(Vec<ObjectId>, Protection)> {
        let (state, volume) = (&self.state, &self.state.volume);
        let (mut retired, origin, version, journal_start) = {
            let mut liveness = self.liveness.lock().await;
            let snapshot = state.get_snapshot();
            liveness.catalog.update(volume, snapshot.get_manifest()).await?;
            let origin = snapshot.get_manifest().get_origin();
            drop(snapshot);
            let version = origin.version.min(state.version_pins.get_oldest_version());
            (liveness.catalog.list_retired(), origin, version, liveness.catalog.journal_start)
        };
        let (own_lease_key, started_at) = (state.lease.get_valid_key(), volume.get_time());
        let basis = RoundBasis {
            store_time,
            started_at,
            origin,
            version,
            journal_start,
            is_writer: true,
            own_lease_key,
            is_dry_run: false,
            max_retention: Duration::MAX,
            stores_early_markers: false,
        };
        let protection = volume.read_protection(&basis).await.map_err(|error| match error {
            Error::RolledBack { .. } => state.fail(error),
            _ => error,
        })?;
        // An object of a base is not this volume's to delete, so only its record is removed.
        let base_records = retired.extract_if(.., |(id, _)| volume.is_base_object(*id));
        let base_objects = Vec::from_iter(base_records.map(|(object_id, _)| object_id));
        self.liveness.lock().await.deleted_objects.extend(base_objects);
        round.next_expiry_at = protection.history.next_expiry_delay.map(|delay| started_at + delay);
        state.journal.record_start(protection.get_next_journal_start());
        round.has_garbage = retired.iter().any(|(_, record)| !protection.is_history(record));
        let deletable = retired.iter().filter(|(_, record)| protection.allows_deletion(record));
        Ok((deletable.map(|(object_id, _)| *object_id).collect(), protection))
    }

    async fn delete_retired(&self, retired: Vec<ObjectId>, protection: &Protection) -> Result<()> {
        let volume = &self.state.volume;
        let mut keys = Vec::from_iter(protection.list_obsolete_keys());
        keys.extend(retired.iter().map(|object_id| object_id.format_key(volume.get_id())));
        volume.store_history_summary(&protection.history, true).await?;
        volume.store.delete(&keys).await?;
        if !retired.is_empty() {
            tracing::info!(object_count = retired.len(), "deleted retired objects");
        }
        self.liveness.lock().await.deleted_objects.extend(retired);
        // The pending restore point of a replaced writer stays until a newer one is complete.
        let head_version = self.state.get_snapshot().get_manifest().version;
        let newest_kept = protection.history.kept_versions.range(..=head_version).next_back();
        self.min_point_version.fetch_max(newest_kept.map_or(0, |version| version.0), Relaxed);
        volume.store_round_results(protection).await?;
        self.remove_lapsed_min_ages(protection.history.lapsed_min_ages.clone()).await
    }

    /// Also supersedes the head if a lowered minimum age applies to it, since that lapses only then.
    async fn remove_lapsed_min_ages(&self, lapsed: Vec<PreviousMinAge>) -> Result<()> {
        let is_head_covered = {
            let snapshot = self.state.get_snapshot();
            let Manifest { version, settings, .. } = snapshot.get_manifest();
            settings.previous_min_ages.iter().any(|previous| previous.last_version == *version)
        };
        if is_head_covered || !lapsed.is_empty() {
            let edit = Edit::new(move |manifest| {
                manifest.settings.previous_min_ages.retain(|previous| !lapsed.contains(previous));
            });
            self.state.publish(edit).await?;
        }
        Ok(())
    }

    /// Continues the listing where the last round stopped, and deletes its orphans and expired segments.
    async fn sweep_orphans(
        &self,
        round: &mut RoundState,
        store_time: SystemTime,
        protection: &Protection,
        max_clean_pages: usize,
    ) -> Result<()> {
        let (state, volume) = (&self.state, &self.state.volume);
        let mut clean_page_count = 0;
        while clean_page_count < max_clean_pages {
            let mut page = volume.store.list_page("", round.sweep_cursor.take().as_ref()).await?;
            let mut liveness = self.liveness.lock().await;
            let pins = state.allocator.get_pins();
            liveness.catalog.update(volume, state.get_snapshot().get_manifest()).await?;
            // A failed writer drops the pins of a commit that may still land.
            state.check_failure()?;
            page.objects.retain(|object| {
                protection.is_expired_segment(volume, &object.key)
                    || volume.is_orphan(object, store_time, &liveness.catalog, protection, |id| {
                        !pins.contains(id)
                    })
            });
            drop(liveness);

            let keys: Vec<String> = page.objects.into_iter().map(|object| object.key).collect();
            volume.store.delete(&keys).await?;
            match keys.len() {
                0 => clean_page_count += 1,
                object_count => tracing::info!(object_count, "deleted orphaned objects"),
            }
            round.sweep_cursor = page.next;
            round.swept_page_count += 1;
            if round.sweep_cursor.is_none() {
                round.pass_page_count = Some(std::mem::take(&mut round.swept_page_count));
                break;
            }
        }
        Ok(())
    }
}
