//! Garbage collection inside the writer. It follows the order that [`crate::collector`] explains,
//! with the writer's own last manifest, which is at worst older than the store's.

use std::time::SystemTime;

use futures::future::join;

use super::{Maintenance, RoundState};
use crate::Result;
use crate::collector::RoundBasis;

/// A round lists this many pages without orphans, so its cost does not grow with the volume.
const MAX_CLEAN_PAGES: usize = 2;

impl Maintenance {
    /// Deletes retired objects, expired leases and orphans. `store_time` was read before the call.
    pub(super) async fn collect_garbage(
        &self,
        round: &mut RoundState,
        store_time: SystemTime,
    ) -> Result<()> {
        let (collected, swept) =
            join(self.delete_retired(store_time), self.sweep_orphans(round, store_time)).await;
        collected.and(swept)
    }

    async fn delete_retired(&self, store_time: SystemTime) -> Result<()> {
        let (state, volume) = (&self.state, &self.state.volume);
        let (mut retired, version) = {
            let mut liveness = self.liveness.lock().await;
            liveness.catalog.update(volume, state.get_snapshot().get_manifest()).await?;
            (
                liveness.catalog.list_retired(),
                liveness.catalog.version.min(state.version_pins.get_oldest_version()),
            )
        };
        let (epoch, own_lease_key) = (state.allocator.epoch, state.lease.get_valid_key());
        let basis = RoundBasis { store_time, epoch, version, is_writer: true, own_lease_key };
        let protection = volume.read_protection(&basis).await?;
        retired.retain(|(_, record)| protection.allows_deletion(record));

        let mut keys = protection.expired_lease_keys;
        keys.extend(retired.iter().map(|(object_id, _)| object_id.format_key(volume.get_id())));
        volume.store.delete(&keys).await?;
        if !retired.is_empty() {
            tracing::info!(object_count = retired.len(), "deleted retired objects");
        }
        self.liveness
            .lock()
            .await
            .deleted_objects
            .extend(retired.iter().map(|(object_id, _)| *object_id));
        Ok(())
    }

    /// Continues the listing where the last round stopped, and deletes the orphans in it.
    async fn sweep_orphans(&self, round: &mut RoundState, store_time: SystemTime) -> Result<()> {
        let (state, volume) = (&self.state, &self.state.volume);
        let mut clean_page_count = 0;
        while clean_page_count < MAX_CLEAN_PAGES {
            let mut page = volume.store.list_page("", round.sweep_cursor.take().as_ref()).await?;
            let mut liveness = self.liveness.lock().await;
            let pins = state.allocator.get_pins();
            liveness.catalog.update(volume, state.get_snapshot().get_manifest()).await?;
            // A failed writer drops the pins of a commit that may still land.
            state.check_failure()?;
            page.objects.retain(|object| {
                volume.is_orphan(object, store_time, &liveness.catalog, |id| !pins.contains(id))
            });
            drop(liveness);

            let keys: Vec<String> = page.objects.into_iter().map(|object| object.key).collect();
            volume.store.delete(&keys).await?;
            match keys.len() {
                0 => clean_page_count += 1,
                object_count => tracing::info!(object_count, "deleted orphaned objects"),
            }
            round.sweep_cursor = page.next;
            if round.sweep_cursor.is_none() {
                break;
            }
        }
        Ok(())
    }
}
