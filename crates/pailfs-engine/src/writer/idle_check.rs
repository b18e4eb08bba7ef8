//! Whether a writer of a release without heartbeats is running. Only its lease can show that.

use std::time::Duration;

use tokio::time::sleep;

use crate::collector::RoundBasis;
use crate::format::Manifest;
use crate::keys::MANIFEST_KEY;
use crate::{Epoch, LeaseInfo, Result, Volume};

/// A writer stores its first lease one round trip after its first manifest. Until the manifest has
/// this age, a missing lease therefore proves nothing.
pub(crate) const FIRST_LEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// That PUT can be slow, or meet an outage. A writer is fenced for lack of a lease only once its
/// manifest has this age, or its lease has been seen.
const SLOW_LEASE_TIMEOUT: Duration = Duration::from_secs(30);
const LEASE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How often a standby reads all leases. In between, it reads only the writer's.
const FULL_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// The lease that showed a running writer in the last full check.
#[derive(Default)]
pub(super) struct LeaseWatch(Option<LiveLease>);

struct LiveLease {
    key: String,
    epoch: Epoch,
    /// The description of the lease for an error message, which names its holder.
    evidence: String,
    found_at: Duration,
}

impl LeaseWatch {
    pub fn has_lease(&self) -> bool {
        self.0.is_some()
    }

    /// Describes the lease of the writer of `manifest`, if it has one that a collector would keep.
    pub async fn find_live_lease(
        &mut self,
        volume: &Volume,
        manifest: &Manifest,
    ) -> Result<Option<String>> {
        let recent_lease = self.0.as_ref().filter(|lease| {
            lease.epoch == manifest.epoch
                && volume.get_time() - lease.found_at < FULL_CHECK_INTERVAL
        });
        let is_held = match recent_lease {
            Some(lease) => volume.store.get(&lease.key).await?.is_some(),
            None => false,
        };
        if !is_held {
            let was_seen = self.0.as_ref().is_some_and(|lease| lease.epoch == manifest.epoch);
            let timeout = if was_seen { Duration::ZERO } else { SLOW_LEASE_TIMEOUT };
            self.0 = read_live_lease(volume, manifest, timeout).await?;
        }
        Ok(self.0.as_ref().map(|lease| lease.evidence.clone()))
    }
}

/// Waits for a missing lease until `manifest` has the age `timeout`.
async fn read_live_lease(
    volume: &Volume,
    manifest: &Manifest,
    timeout: Duration,
) -> Result<Option<LiveLease>> {
    let published_at = volume.store.get(MANIFEST_KEY).await?.map(|object| object.modified_at);
    let store_time = volume.store.read_store_time().await?;
    let manifest_age = published_at.and_then(|time| store_time.duration_since(time).ok());
    let deadline = volume.get_time() + timeout.saturating_sub(manifest_age.unwrap_or_default());
    // A damaged lease may belong to the writer.
    let is_writer_lease = |lease: &LeaseInfo| {
        !lease.has_older_epoch(manifest.epoch)
            && lease.record.as_ref().map_or(true, |record| record.writer_epoch.is_some())
    };
    while volume.get_time() < deadline && !volume.read_leases().await?.iter().any(is_writer_lease) {
        sleep(LEASE_POLL_INTERVAL).await;
    }
    volume.wait_for_selected_leases(is_writer_lease).await?;
    let basis = RoundBasis::new(store_time, volume.get_time(), manifest.get_origin());
    let mut leases = volume.read_leases().await?;
    leases.retain(is_writer_lease);
    let expiry = volume.find_expired_leases(&leases, &basis).await?;
    volume.store_markers(&expiry).await?;
    let lease = leases.into_iter().find(|lease| !expiry.expired_keys.contains(&lease.key));
    let Some(lease) = lease else { return Ok(None) };
    let summary = lease.summarize(store_time, manifest.epoch);
    let age_seconds = summary.age_seconds;
    let evidence = match summary.host {
        Some(host) if summary.expired => format!(
            "the lease of {host:?} is overdue at {age_seconds} s, but the store's clock may \
             have stepped, so it expires only {} s after it was first found overdue",
            lease.get_lifetime().as_secs()
        ),
        Some(host) => format!("{host:?} renewed its lease {age_seconds} s ago"),
        None => format!("the damaged lease {} may belong to one", lease.key),
    };
    let (epoch, found_at) = (manifest.epoch, volume.get_time());
    Ok(Some(LiveLease { key: lease.key, epoch, evidence, found_at }))
}
