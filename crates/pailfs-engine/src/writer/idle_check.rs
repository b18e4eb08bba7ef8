//! Opening a writer without fencing one that is running.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use pailfs_store::Priority;

use super::Writer;
use super::takeover::read_predecessor;
use crate::collector::RoundBasis;
use crate::format::{FeatureRole, Manifest};
use crate::keys::MANIFEST_KEY;
use crate::{Epoch, Error, LeaseInfo, Result, Volume};

/// A writer stores its first lease one round trip after its first manifest. Until the manifest has
/// this age, a missing lease therefore proves nothing.
pub(crate) const FIRST_LEASE_TIMEOUT: Duration = Duration::from_secs(2);

impl Writer {
    /// Like [`Writer::open_if`], but fails with [`Error::WriterRunning`] if the current writer has
    /// a lease that the collector would keep, or if another writer opens meanwhile.
    pub async fn open_if_idle(
        volume: &Arc<Volume>,
        check_manifest: impl Fn(&Manifest) -> Result<()>,
    ) -> Result<Self> {
        let (idle_epoch, predecessor) =
            join(find_idle_epoch(volume, &check_manifest), read_predecessor(volume)).await;
        let (idle_epoch, predecessor) = (idle_epoch?, predecessor?);
        let check_epoch = |manifest: &Manifest| {
            check_manifest(manifest)?;
            if manifest.epoch == idle_epoch {
                return Ok(());
            }
            Err(Error::WriterRunning(format!("{:?} has just opened it", manifest.writer_host)))
        };
        Self::replace_writer(volume, predecessor, check_epoch).await
    }

    /// Waits until this writer's lease is stored, so that an early [`Writer::close`] releases it.
    pub async fn wait_for_lease(&self) -> Result<()> {
        self.state.lease.acquire(&self.state.volume.get_persistent_store(Priority::Control)).await
    }
}

/// Returns the current epoch if its writer has ended, and epoch 0 if the volume is absent.
async fn find_idle_epoch(
    volume: &Volume,
    check_manifest: impl Fn(&Manifest) -> Result<()>,
) -> Result<Epoch> {
    let Some(object) = volume.store.get(MANIFEST_KEY).await? else { return Ok(Epoch(0)) };
    let published_at = object.modified_at;
    let (manifest, _) = volume.decode_manifest(Some(object))?;
    manifest.check_features(FeatureRole::Writer)?;
    check_manifest(&manifest)?;
    let store_time = volume.store.read_store_time().await?;
    let manifest_age = store_time.duration_since(published_at).unwrap_or_default();
    tokio::time::sleep(FIRST_LEASE_TIMEOUT.saturating_sub(manifest_age)).await;
    // A damaged lease may belong to the writer.
    let is_writer_lease = |lease: &LeaseInfo| {
        !lease.has_older_epoch(manifest.epoch)
            && lease.record.as_ref().map_or(true, |record| record.writer_epoch.is_some())
    };
    volume.wait_for_selected_leases(is_writer_lease).await?;
    let basis = RoundBasis::new(store_time, volume.get_time(), manifest.get_origin());
    let mut leases = volume.read_leases().await?;
    leases.retain(is_writer_lease);
    let expiry = volume.find_expired_leases(&leases, &basis).await?;
    volume.store_markers(&expiry).await?;
    for lease in leases {
        let summary = lease.summarize(store_time, manifest.epoch);
        let age_seconds = summary.age_seconds;
        let evidence = match summary.host {
            _ if expiry.expired_keys.contains(&lease.key) => continue,
            Some(host) if summary.expired => format!(
                "the lease of {host:?} is overdue at {age_seconds} s, but the store's clock may \
                 have stepped, so it expires only {} s after it was first found overdue",
                lease.get_lifetime().as_secs()
            ),
            Some(host) => format!("{host:?} renewed its lease {age_seconds} s ago"),
            None => format!("the damaged lease {} may belong to one", lease.key),
        };
        return Err(Error::WriterRunning(evidence));
    }
    Ok(manifest.epoch)
}
