//! Reopening a snapshot that a dead process's lease still protects.
//!
//! The new process writes a lease of its own on that version, and **then** checks the old lease: it
//! must exist, cover the version, and be well within its lifetime on the store's clock or on this
//! machine's monotonic clock. A collector that has missed the new lease has started before it was
//! written, and so honours the old one.
//! No DELETE of the old lease can be in flight: a daemon releases its leases only if it has no client.
//!
//! The new lease is an object of its own. Lowering the reader's lease would be unsafe, since a
//! delayed renewal could raise it again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::format::{Envelope, Manifest};
use crate::lease::{Lease, LeaseHolder, LeaseTerm, format_lease_key};
use crate::leaseless::resume_term;
use crate::snapshot::WeakSnapshot;
use crate::{Error, LeaseInfo, Result, Snapshot, Version, Volume, retry_open};

/// The leases of a reader's reopened snapshots.
#[derive(Default)]
pub(crate) struct ReopenedLeases(Mutex<Vec<Arc<Lease>>>);

/// A snapshot that an earlier process on this machine had open.
pub struct ReopenSource<'a> {
    /// The result of [`Snapshot::encode_manifest`].
    pub encoded_manifest: &'a [u8],
    /// The id of that process's lease.
    pub lease_id: u64,
    /// The [`Volume::get_time`] until which that process could rely on the lease.
    pub lease_ends_at: Duration,
}

impl Snapshot {
    /// Returns the id of the reader's lease that protects the snapshot.
    pub fn get_lease_id(&self) -> Option<u64> {
        self.get_lease_term()?.id
    }

    /// Returns the manifest, for [`crate::Reader::reopen_snapshot`].
    pub fn encode_manifest(&self) -> Bytes {
        self.get_manifest().encode()
    }

    /// Like [`Self::detach_from_lease`], for the version of `source`.
    pub fn reopen_without_lease(&self, source: &ReopenSource<'_>) -> Result<Self> {
        let (volume, term) = (self.get_volume(), self.get_lease_term().map(LeaseTerm::detach));
        let manifest = volume.accept_manifest(source.decode_manifest()?)?;
        Ok(Self::new_with_lease(volume, manifest, &Arc::default(), term))
    }
}

impl ReopenSource<'_> {
    pub(crate) fn decode_manifest(&self) -> Result<Manifest> {
        Manifest::decode("a client's manifest", self.encoded_manifest)
    }

    /// Whether `old` protected `version` when `new` was written, which was before `now`.
    fn is_covered(
        &self,
        old: &LeaseInfo,
        new: &LeaseInfo,
        version: Version,
        now: Duration,
    ) -> bool {
        let age = new.renewed_at.duration_since(old.renewed_at).unwrap_or_default();
        // The margin is the one that the old lease's holder had.
        old.record.as_ref().is_ok_and(|record| record.version <= version)
            && (age < old.get_lifetime() * 7 / 8 || now < self.lease_ends_at)
    }

    /// Writes `lease`, which pins `version`, and returns its term if the old lease has protected
    /// that version until then.
    pub(crate) async fn transfer_protection(
        &self,
        volume: &Volume,
        lease: &Lease,
        version: Version,
    ) -> Result<Arc<LeaseTerm>> {
        if !volume.options.has_reader_lease {
            return Err(Error::ProtectionEnded);
        }
        let protect = || async {
            lease.acquire(&volume.store).await?;
            let term = lease.get_full_term().ok_or(Error::LeaseExpired)?;
            let new_key = lease.get_valid_key().ok_or(Error::LeaseExpired)?;
            let old_key = format_lease_key(self.lease_id);
            match try_join(volume.read_lease(old_key), volume.read_lease(new_key)).await? {
                (Some(old), Some(new))
                    if self.is_covered(&old, &new, version, volume.get_time()) =>
                {
                    Ok(term)
                }
                _ => Err(Error::LeaseExpired),
            }
        };
        retry_open(volume.options.sync_timeout, Error::is_transient, protect).await
    }
}

impl ReopenedLeases {
    pub async fn reopen_snapshot(
        self: &Arc<Self>,
        volume: &Arc<Volume>,
        shutdown: &CancellationToken,
        source: &ReopenSource<'_>,
    ) -> Result<Snapshot> {
        let (manifest, pins) = (volume.accept_manifest(source.decode_manifest()?)?, Arc::default());
        if !volume.options.has_reader_lease {
            let term = resume_term(volume, &manifest, source.lease_ends_at)?;
            return Ok(Snapshot::new_with_lease(volume, manifest, &pins, Some(term)));
        }
        let unprotected = Snapshot::new(volume, manifest.clone(), &pins);
        let lease = Arc::new(Lease::new(volume, &pins, LeaseHolder::Reader));
        // If this call is cancelled, the lease is released with the reader.
        self.0.lock().push(lease.clone());
        let term = match source.transfer_protection(volume, &lease, manifest.version).await {
            Ok(term) => term,
            Err(error) => {
                self.release_lease(&lease).await;
                return Err(error);
            }
        };
        let snapshot = Snapshot::new_with_lease(volume, manifest, &pins, Some(term));
        drop(unprotected);
        let renewal = self.clone().renew_while_used(volume.clone(), lease, snapshot.downgrade());
        volume.spawn_task(shutdown, renewal);
        Ok(snapshot)
    }

    async fn renew_while_used(
        self: Arc<Self>,
        volume: Arc<Volume>,
        lease: Arc<Lease>,
        snapshot: WeakSnapshot,
    ) {
        loop {
            sleep(volume.options.get_lease_renewal_interval()).await;
            // The reference keeps the version pinned during the renewal.
            match snapshot.upgrade() {
                Some(snapshot) if snapshot.check_lease().is_ok() => lease.renew().await,
                _ => return self.release_lease(&lease).await,
            }
        }
    }

    async fn release_lease(&self, lease: &Arc<Lease>) {
        lease.release().await;
        self.0.lock().retain(|other| !Arc::ptr_eq(other, lease));
    }

    /// Deletes all leases, whose renewals must have been cancelled.
    pub async fn release_all(&self) {
        let leases = std::mem::take(&mut *self.0.lock());
        join_all(leases.iter().map(|lease| lease.release())).await;
    }
}
