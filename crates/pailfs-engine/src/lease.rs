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
//! - A forward step of the store's clock does not shorten that: see [`crate::lease_expiry`].
//! - The lease of a named snapshot protects only its own version, so it can be held for any time
//!   without stopping collection.
//! - A PUT with an unknown outcome can land after the lease's DELETE. The release then also stores
//!   an object under [`RELEASE_PREFIX`], beside which the lease counts as deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::{join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::{
    Condition, ETag, ObjectInfo, PeriodicRequest, RetryPolicy, SentWrites, Store, StoreError,
};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::format::{Envelope, Format, LeaseRecord};
use crate::keys::{LEASE_PREFIX, RELEASE_PREFIX, is_random_key};
pub(crate) use crate::lease_term::LeaseTerm;
use crate::snapshot::VersionPins;
use crate::{Epoch, Options, Result, Version, Volume};

/// Covers the store's timestamps, which are in whole seconds.
const TIMESTAMP_SLACK: Duration = Duration::from_secs(2);
const CONCURRENT_LEASE_READS: usize = 32;
/// How long a release waits for a PUT of the lease, which its DELETE must follow.
const FIRST_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// A writer's first commit waits for its first lease. A retry would discard the reply of a slow PUT, and
/// hedging already replaces a lost one.
const FIRST_WRITER_REPLY_TIMEOUT: Duration = Duration::from_secs(30);

/// The ETags of leases in one listing, by key.
pub(crate) type LeaseEtags = BTreeMap<String, ETag>;

/// What a lease is held for.
#[derive(Clone, Copy)]
pub(crate) enum LeaseHolder {
    /// The writer of this epoch.
    Writer(Epoch),
    /// A reader that follows the manifest.
    Reader,
    /// A reader of one named snapshot or restore point.
    NamedSnapshot,
}

/// This process's lease on the versions in `pins`.
pub(crate) struct Lease {
    volume: Arc<Volume>,
    pins: Arc<VersionPins>,
    holder: LeaseHolder,
    current: Mutex<Option<Arc<LeaseTerm>>>,
    /// The ETag of the last confirmed PUT. Locked for a whole write.
    last_etag: tokio::sync::Mutex<Option<ETag>>,
    sent_writes: SentWrites,
}

pub(crate) fn format_lease_key(id: u64) -> String {
    format!("{LEASE_PREFIX}{id:016x}")
}

fn format_release_key(lease_key: &str) -> String {
    lease_key.replacen(LEASE_PREFIX, RELEASE_PREFIX, 1)
}

/// Returns the key of each lease among `objects`, and whether it has been released.
fn select_lease_keys(
    objects: Vec<ObjectInfo>,
    is_excluded: impl Fn(&str) -> bool,
) -> Vec<(String, bool)> {
    let keys = objects.into_iter().map(|object| object.key).filter(|key| !is_excluded(key));
    let (keys, other_keys): (BTreeSet<_>, _) =
        keys.partition(|key| is_random_key(key, LEASE_PREFIX));
    let is_released = |key: &str| other_keys.contains(&format_release_key(key));
    keys.iter().map(|key| (key.clone(), is_released(key))).collect()
}

/// A renewal is conditional, so that a copy that lands after the lease's DELETE has no effect.
async fn put_lease(
    store: &Store,
    writes: &SentWrites,
    id: u64,
    body: Bytes,
    renewed_etag: Option<ETag>,
) -> Result<ETag> {
    let key = format_lease_key(id);
    if let Some(etag) = renewed_etag {
        match writes.write_object(store, &key, &body, &Condition::IfMatch(etag)).await {
            // An earlier attempt has landed without a reply, or the store has no conditional PUT.
            Err(StoreError::PreconditionFailed(_) | StoreError::Unsupported(_)) => {}
            result => return Ok(result?),
        }
    }
    Ok(writes.write_object(store, &key, &body, &Condition::Always).await?)
}

impl Lease {
    pub fn new(volume: &Arc<Volume>, pins: &Arc<VersionPins>, holder: LeaseHolder) -> Self {
        Self {
            volume: volume.clone(),
            pins: pins.clone(),
            holder,
            current: Mutex::new(None),
            last_etag: tokio::sync::Mutex::new(None),
            sent_writes: SentWrites::default(),
        }
    }

    fn get_valid_term(&self) -> Option<Arc<LeaseTerm>> {
        self.current.lock().clone().filter(|term| term.is_valid())
    }

    /// Returns the current term if it has the whole lease duration left. It protects a manifest
    /// that is requested afterwards, and arrives while the term is valid.
    pub fn get_full_term(&self) -> Option<Arc<LeaseTerm>> {
        self.current.lock().clone().filter(|term| term.has_full_duration())
    }

    /// Returns the object key of the lease while it can be relied on.
    pub fn get_valid_key(&self) -> Option<String> {
        self.get_valid_term()?.id.map(format_lease_key)
    }

    /// Whether the last PUT of the lease, which may still be running, has the object key `key`.
    pub fn has_sent_key(&self, key: &str) -> bool {
        self.sent_writes.has_sent_key(key)
    }

    /// Whether the lease has been released, or was never stored.
    pub fn is_absent(&self) -> bool {
        self.current.lock().is_none()
    }

    /// Whether a PUT of the lease is running.
    pub fn is_writing(&self) -> bool {
        self.last_etag.try_lock().is_err()
    }

    /// Renews the lease or takes a new one, unless it has the whole lease duration left.
    pub async fn acquire(&self, store: &Store) -> Result<()> {
        let mut last_etag = self.last_etag.lock().await;
        if self.get_full_term().is_none() {
            self.write_record(store, &mut last_etag).await?;
        }
        Ok(())
    }

    /// Stores the lease, even if it has the whole lease duration left.
    pub async fn store_record(&self, store: &Store) -> Result<()> {
        self.write_record(store, &mut *self.last_etag.lock().await).await
    }

    /// Raises the lease to the oldest version in use, and records the outcome.
    pub async fn renew(&self) {
        let interval = self.volume.options.get_lease_renewal_interval();
        if let Some(term) = self.get_valid_term() {
            // After the wait, the term still has the whole lease duration for one interval.
            let max_wait = term.get_remaining().saturating_sub(term.get_duration() + interval);
            self.volume.store.defer_request(PeriodicRequest::Write, max_wait).await;
        }
        let mut last_etag = self.last_etag.lock().await;
        // A PUT right after `acquire` would be redundant.
        let last_sent_at = self.current.lock().as_ref().map(|term| term.get_renewal_time());
        if last_sent_at.is_some_and(|sent_at| self.volume.get_time() - sent_at < interval / 2) {
            return;
        }
        let mut policy = RetryPolicy::persist_for(interval);
        if last_sent_at.is_none() && matches!(self.holder, LeaseHolder::Writer(_)) {
            policy.reply_timeout =
                policy.reply_timeout.max(FIRST_WRITER_REPLY_TIMEOUT.min(interval));
        }
        let store = self.volume.store.with_retry_policy(policy);
        let outcome = self.write_record(&store, &mut last_etag).await;
        self.volume.record_outcome("lease", &outcome);
    }

    async fn write_record(&self, store: &Store, last_etag: &mut Option<ETag>) -> Result<()> {
        let sent_at = self.volume.get_time();
        let renewed_term = self.get_valid_term();
        // The bucket's limit leaves three quarters of the lease duration to the retries.
        let store = &renewed_term.as_ref().map_or(store.clone(), |term| {
            store.with_pacing_for(term.get_remaining().saturating_sub(term.get_duration() * 3 / 4))
        });
        let id = renewed_term.as_ref().and_then(|term| term.id);
        let version = self.pins.get_oldest_version();
        let id = id.unwrap_or_else(|| match self.holder {
            LeaseHolder::NamedSnapshot if version != Version::default() => {
                self.volume.generate_shared_lease_id()
            }
            _ => self.volume.generate_random(),
        });
        let record = LeaseRecord {
            format: self.volume.get_format(),
            version,
            duration: self.volume.options.lease_duration,
            writer_epoch: match self.holder {
                LeaseHolder::Writer(epoch) => Some(epoch),
                _ => None,
            },
            host: self.volume.host.clone(),
            is_single_version: matches!(self.holder, LeaseHolder::NamedSnapshot),
            supported_format: Format::V3,
            volume_id: self.volume.find_id(),
        };
        let renewed_etag = renewed_term.as_ref().and(last_etag.clone());
        *last_etag =
            Some(put_lease(store, &self.sent_writes, id, record.encode(), renewed_etag).await?);
        match renewed_term {
            Some(term) if !term.record_renewal(sent_at, record.duration) => return Ok(()),
            Some(_) => {}
            None => {
                *self.current.lock() =
                    Some(LeaseTerm::start(&self.volume, Some(id), sent_at, record.duration));
            }
        }
        let own = &mut self.volume.known_leases.lock().own;
        // A writer's process can also hold a reader's lease briefly.
        if own.as_ref().is_none_or(|(known, _)| known.writer_epoch <= record.writer_epoch) {
            *own = Some((record, sent_at));
        }
        Ok(())
    }

    /// Ends and deletes the lease of a dormant volume, once it lacks the whole lease duration. The
    /// next [`Lease::acquire`] takes a new id, so it need not wait for the DELETE.
    pub async fn release_if_dormant(&self) {
        let end_term = || {
            let _no_write = self.last_etag.try_lock().ok()?;
            let term = self.current.lock().take_if(|term| !term.has_full_duration())?;
            term.record_release();
            self.volume.known_leases.lock().own = None;
            term.id
        };
        if let Some(id) = self.volume.run_if_dormant(end_term).flatten() {
            // A lease that remains expires.
            drop(self.volume.store.delete(&[format_lease_key(id)]).await);
        }
    }

    /// Deletes the lease, whose renewals must have been cancelled. If that fails, it expires.
    pub async fn release(&self) {
        if self.get_valid_term().is_none() {
            drop(timeout(FIRST_WRITE_TIMEOUT, self.last_etag.lock()).await);
        }
        let id = self.current.lock().take().and_then(|term| term.id);
        let (mut keys, unsettled_keys) =
            self.sent_writes.wait_for_outcomes(FIRST_WRITE_TIMEOUT).await;
        keys.extend(id.map(format_lease_key));
        if keys.is_empty() && unsettled_keys.is_empty() {
            return;
        }
        let store = &self.volume.store;
        let store_release = |key: String| async move {
            store.put(&format_release_key(&key), Bytes::from_static(b"released\n")).await
        };
        let releases = try_join_all(unsettled_keys.into_iter().map(store_release));
        let (deleted, stored) = join(store.delete(&Vec::from_iter(keys)), releases).await;
        self.volume.record_outcome("lease", &stored.and(deleted));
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
    /// Whether a late request has stored the lease after its release.
    pub is_released: bool,
}

impl LeaseInfo {
    /// Returns how long after a renewal has landed the lease protects its versions.
    pub(crate) fn get_lifetime(&self) -> Duration {
        let duration = self.record.as_ref().map_or(Duration::MAX, |record| record.duration);
        duration.min(Options::MAX_LEASE_DURATION) * 4 / 3 + TIMESTAMP_SLACK
    }

    /// Whether the store's times `start` and `end` are more than the lifetime apart.
    pub(crate) fn exceeds_lifetime(&self, start: SystemTime, end: SystemTime) -> bool {
        end.duration_since(start).is_ok_and(|interval| interval > self.get_lifetime())
    }

    /// Whether the holder is a writer that was replaced at or before `epoch`.
    pub(crate) fn has_older_epoch(&self, epoch: Epoch) -> bool {
        let writer_epoch = self.record.as_ref().ok().and_then(|record| record.writer_epoch);
        writer_epoch.is_some_and(|writer_epoch| writer_epoch < epoch)
    }
}

impl Volume {
    /// Reads every lease of this volume. One that is listed and then gone has been released.
    pub async fn read_leases(&self) -> Result<Vec<LeaseInfo>> {
        Ok(self.read_changed_leases(&LeaseEtags::new(), |_| false).await?.0)
    }

    /// Like [`Volume::read_leases`], but omits those that still have their ETag in `known`, and those
    /// with a key that `is_own`. Also returns the listed ETags.
    pub(crate) async fn read_changed_leases(
        &self,
        known: &LeaseEtags,
        is_own: impl Fn(&str) -> bool,
    ) -> Result<(Vec<LeaseInfo>, LeaseEtags)> {
        let objects = self.store.list(LEASE_PREFIX).await?;
        let get_entry = |object: &ObjectInfo| Some((object.key.clone(), object.etag.clone()?));
        let etags: LeaseEtags = objects.iter().filter_map(get_entry).collect();
        let is_unchanged = |key: &str| known.get(key).is_some_and(|e| etags.get(key) == Some(e));
        let keys = select_lease_keys(objects, |key| is_own(key) || is_unchanged(key));
        let mut leases = self.read_listed_leases(keys).await?;
        leases.retain(|lease| !self.is_obsolete_lease(lease));
        Ok((leases, etags))
    }

    /// Stores a lease that has no holder, and only shows that `version` has existed.
    pub(crate) async fn put_expired_lease(&self, store: &Store, version: Version) -> Result<()> {
        let record = LeaseRecord {
            format: self.get_format(),
            version,
            duration: Duration::ZERO,
            writer_epoch: None,
            host: self.host.clone(),
            is_single_version: true,
            supported_format: Format::V3,
            volume_id: self.find_id(),
        };
        store.put(&format_lease_key(self.generate_random()), record.encode()).await?;
        Ok(())
    }

    /// Whether `lease` has been released, or belongs to another volume that has had this URL.
    pub(crate) fn is_obsolete_lease(&self, lease: &LeaseInfo) -> bool {
        let volume_id = lease.record.as_ref().ok().and_then(|record| record.volume_id);
        lease.is_released || volume_id.is_some_and(|volume_id| self.is_other_volume(volume_id))
    }

    /// Reads the leases of every volume id, except those with `excluded_keys`.
    pub(crate) async fn read_leases_except(
        &self,
        excluded_keys: &BTreeSet<String>,
    ) -> Result<Vec<LeaseInfo>> {
        self.read_listed_leases(self.list_lease_keys(excluded_keys).await?).await
    }

    async fn read_listed_leases(&self, keys: Vec<(String, bool)>) -> Result<Vec<LeaseInfo>> {
        let read_listed = |(key, is_released)| async move {
            Result::Ok(self.read_lease(key).await?.map(|lease| LeaseInfo { is_released, ..lease }))
        };
        let reads = stream::iter(keys).map(read_listed).buffered(CONCURRENT_LEASE_READS);
        Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Returns the key of each lease except `excluded_keys`, and whether it has been released.
    pub(crate) async fn list_lease_keys(
        &self,
        excluded_keys: &BTreeSet<String>,
    ) -> Result<Vec<(String, bool)>> {
        let objects = self.store.list(LEASE_PREFIX).await?;
        Ok(select_lease_keys(objects, |key| excluded_keys.contains(key)))
    }

    pub(crate) async fn read_lease(&self, key: String) -> Result<Option<LeaseInfo>> {
        Ok(self.store.get(&key).await?.map(|object| LeaseInfo {
            record: LeaseRecord::decode(&key, &object.body),
            renewed_at: object.modified_at,
            is_released: false,
            key,
        }))
    }
}
