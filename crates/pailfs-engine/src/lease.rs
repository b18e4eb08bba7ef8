//! Leases: one object for each process, stating the oldest version that it may still read.
//!
//! Invariants:
//!
//! - A lease protects only manifests that were read after the lease was written. A collector
//!   that missed the lease had read its own manifest earlier, and deletes nothing that a later
//!   one refers to.
//! - A holder stops relying on a lease (35 minutes after *sending* the last renewal, on its
//!   monotonic clock) before a collector ignores it (40 minutes after it *landed*, on the store's
//!   clock). It then takes a new id, because a delete of the old one may be in flight.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::{Condition, ETag, RetryPolicy, Store, StoreError};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::format::{Envelope, LeaseRecord};
use crate::keys::{LEASE_PREFIX, is_random_key};
use crate::snapshot::VersionPins;
use crate::{Epoch, Options, Result, Volume};

/// Covers the store's timestamps, which are in whole seconds.
const TIMESTAMP_SLACK: Duration = Duration::from_secs(2);
const CONCURRENT_LEASE_READS: usize = 32;
/// How long a release waits for the first PUT of a lease, which its DELETE must follow.
const FIRST_WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// This process's lease on the versions in `pins`.
pub(crate) struct Lease {
    volume: Arc<Volume>,
    pins: Arc<VersionPins>,
    writer_epoch: Option<Epoch>,
    /// The id, and when its last successful renewal was sent.
    current: Mutex<Option<(u64, Duration)>>,
    /// The ETag of the last confirmed PUT. Locked for a whole write.
    last_etag: tokio::sync::Mutex<Option<ETag>>,
}

fn format_lease_key(id: u64) -> String {
    format!("{LEASE_PREFIX}{id:016x}")
}

/// A renewal is conditional, so that a copy that lands after the lease's DELETE has no effect.
async fn put_lease(
    store: &Store,
    id: u64,
    body: Bytes,
    renewed_etag: Option<ETag>,
) -> Result<ETag> {
    let key = format_lease_key(id);
    if let Some(etag) = renewed_etag {
        match store.write(&key, &body, &Condition::IfMatch(etag)).await {
            // An earlier attempt has landed without a reply, or the store has no conditional PUT.
            Err(StoreError::PreconditionFailed(_) | StoreError::Unsupported(_)) => {}
            result => return Ok(result?),
        }
    }
    Ok(store.put(&key, body).await?)
}

impl Lease {
    pub fn new(volume: &Arc<Volume>, pins: &Arc<VersionPins>, writer_epoch: Option<Epoch>) -> Self {
        Self {
            volume: volume.clone(),
            pins: pins.clone(),
            writer_epoch,
            current: Mutex::new(None),
            last_etag: tokio::sync::Mutex::new(None),
        }
    }

    /// Returns the id of the lease while it can be relied on. A manifest is protected if this
    /// returns the same id before it is requested and after it has arrived.
    pub fn get_valid_id(&self) -> Option<u64> {
        let (id, sent_at) = (*self.current.lock())?;
        (self.volume.get_time() - sent_at < self.volume.options.get_lease_validity()).then_some(id)
    }

    /// Returns the object key of the lease while it can be relied on.
    pub fn get_valid_key(&self) -> Option<String> {
        self.get_valid_id().map(format_lease_key)
    }

    /// Takes a new lease unless the current one is valid.
    pub async fn acquire(&self, store: &Store) -> Result<()> {
        let mut last_etag = self.last_etag.lock().await;
        if self.get_valid_id().is_none() {
            self.write_record(store, &mut last_etag).await?;
        }
        Ok(())
    }

    /// Raises the lease to the oldest version in use, and records the outcome.
    pub async fn renew(&self) {
        let interval = self.volume.options.get_lease_renewal_interval();
        let mut last_etag = self.last_etag.lock().await;
        // A PUT right after `acquire` would be redundant.
        let last_sent_at = self.current.lock().map(|(_, sent_at)| sent_at);
        if last_sent_at.is_some_and(|sent_at| self.volume.get_time() - sent_at < interval / 2) {
            return;
        }
        let policy = RetryPolicy::persist_for(interval);
        let store = self.volume.store.with_retry_policy(policy);
        let outcome = self.write_record(&store, &mut last_etag).await;
        self.volume.record_outcome("lease", &outcome);
    }

    async fn write_record(&self, store: &Store, last_etag: &mut Option<ETag>) -> Result<()> {
        let sent_at = self.volume.get_time();
        let renewed_id = self.get_valid_id();
        let id = renewed_id.unwrap_or_else(|| self.volume.generate_random());
        let record = LeaseRecord {
            version: self.pins.get_oldest_version(),
            duration: self.volume.options.lease_duration,
            writer_epoch: self.writer_epoch,
            host: self.volume.host.clone(),
        };
        let renewed_etag = renewed_id.and(last_etag.clone());
        *last_etag = Some(put_lease(store, id, record.encode(), renewed_etag).await?);
        // A renewal that is confirmed too late may have landed after the lease expired.
        if self.get_valid_id() == renewed_id {
            *self.current.lock() = Some((id, sent_at));
            self.volume.known_leases.lock().own = Some((record, sent_at));
        }
        Ok(())
    }

    /// Deletes the lease, whose renewals must have been cancelled. If that fails, it expires.
    pub async fn release(&self) {
        if self.get_valid_id().is_none() {
            drop(timeout(FIRST_WRITE_TIMEOUT, self.last_etag.lock()).await);
        }
        let Some((id, _)) = self.current.lock().take() else { return };
        let outcome = self.volume.store.delete(&[format_lease_key(id)]).await;
        self.volume.record_outcome("lease", &outcome);
    }
}

/// A lease as found in the bucket.
#[derive(Debug, Clone)]
pub struct LeaseInfo {
    /// The object's key.
    pub key: String,
    /// The content, or why it cannot be decoded.
    pub record: Result<LeaseRecord>,
    /// When the last renewal landed, on the store's clock.
    pub renewed_at: SystemTime,
}

impl LeaseInfo {
    /// Whether the lease protects nothing at `store_time`, given that `epoch` has been reached.
    pub fn is_expired(&self, store_time: SystemTime, epoch: Epoch) -> bool {
        let record = self.record.as_ref().ok();
        let duration = record.map_or(Duration::MAX, |record| record.duration);
        let lifetime = duration.min(Options::MAX_LEASE_DURATION) * 4 / 3 + TIMESTAMP_SLACK;
        record
            .and_then(|record| record.writer_epoch)
            .is_some_and(|writer_epoch| writer_epoch < epoch)
            || store_time.duration_since(self.renewed_at).is_ok_and(|age| age > lifetime)
    }
}

impl Volume {
    /// Reads every lease. One that is listed and then gone has been released.
    pub async fn read_leases(&self) -> Result<Vec<LeaseInfo>> {
        self.read_leases_except(None).await
    }

    /// Like [`Volume::read_leases`], but omits the lease with `excluded_key`.
    pub(crate) async fn read_leases_except(
        &self,
        excluded_key: Option<&str>,
    ) -> Result<Vec<LeaseInfo>> {
        let keys = self.store.list(LEASE_PREFIX).await?.into_iter().map(|object| object.key);
        let keys = keys.filter(|key| Some(key.as_str()) != excluded_key);
        let keys: Vec<String> = keys.filter(|key| is_random_key(key, LEASE_PREFIX)).collect();
        let reads =
            stream::iter(keys).map(|key| self.read_lease(key)).buffered(CONCURRENT_LEASE_READS);
        Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    async fn read_lease(&self, key: String) -> Result<Option<LeaseInfo>> {
        Ok(self.store.get(&key).await?.map(|object| LeaseInfo {
            record: LeaseRecord::decode(&key, &object.body),
            renewed_at: object.modified_at,
            key,
        }))
    }
}
