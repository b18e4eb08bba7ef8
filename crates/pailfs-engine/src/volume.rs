//! What all users of a volume in one process share: the store, its part of the caches, and the settings.

mod dormancy;

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use pailfs_store::{
    ETag, LatencyHistogram, Object, RetryPolicy, SharedPriority, Store, StoreError,
};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use self::dormancy::Dormancy;
use crate::cache::ChunkCache;
use crate::fetch::Downloads;
use crate::format::{
    Base, ChunkRef, ContentHash, Envelope, Format, HashSeed, Manifest, ObjectId, VolumeId,
    decode_chunk,
};
use crate::keys::MANIFEST_KEY;
use crate::lease_expiry::LeaseObservations;
use crate::lease_summary::KnownLeases;
use crate::snapshot_listing::KnownSnapshots;
use crate::tasks::TaskErrors;
use crate::writer::PassedChecks;
use crate::{
    CacheMetrics, DiskCache, Epoch, Error, Options, PeerSource, ReadLatencies, Result,
    SharedResources, Version,
};

/// A connection to one volume, from which a [`Reader`](crate::Reader) or a
/// [`Writer`](crate::Writer) is opened.
pub struct Volume {
    /// Has control priority and fails fast.
    pub(crate) store: Store,
    pub(crate) options: Options,
    pub(crate) host: String,
    pub(crate) cache: ChunkCache,
    pub(crate) table_preload: tokio::sync::Mutex<()>,
    pub(crate) downloads: Downloads,
    sync_latency: LatencyHistogram,
    dormancy: Dormancy,
    pub(crate) peer_source: OnceLock<std::sync::Weak<dyn PeerSource>>,
    /// Each read that waits for a download holds a clone.
    pub(crate) waiting_reads: Arc<()>,
    pub(crate) task_errors: Mutex<TaskErrors>,
    pub(crate) known_leases: Mutex<KnownLeases>,
    pub(crate) known_snapshots: Mutex<KnownSnapshots>,
    pub(crate) lease_observations: Mutex<LeaseObservations>,
    /// See [`Volume::record_ancestry`].
    pub(crate) manifest_ancestry: Mutex<Option<(Manifest, ETag)>>,
    /// Set if the store has refused a read of the owner record, for which no manifest had asked.
    pub(crate) is_owner_record_denied: AtomicBool,
    /// The result of [`Volume::prepare_takeover`].
    pub(crate) passed_checks: Mutex<Option<Box<PassedChecks>>>,
    /// Set by the first manifest that is accepted.
    identity: OnceLock<(VolumeId, HashSeed)>,
    /// Those of the same manifest. No later one has others.
    pub(crate) bases: OnceLock<Vec<Base>>,
    /// The highest format of the accepted manifests.
    format: Mutex<Format>,
    /// The highest epoch and sync version of any snapshot, and when that snapshot was created.
    newest_commit: Mutex<((Epoch, Version), Duration)>,
}

impl Volume {
    /// Creates a connection with caches of its own, without any request. `host` identifies this
    /// process to operators.
    pub fn new(
        store: Store,
        options: Options,
        disk_cache: Option<DiskCache>,
        host: String,
    ) -> Arc<Self> {
        let resources = SharedResources::new(&options, disk_cache, &**store.get_platform());
        Self::with_resources(store, options, &resources, 0, host)
    }

    /// Like [`Volume::new`], with caches and budgets that other volumes share. Only connections to
    /// one volume may have the same `partition` of the disk cache.
    pub fn with_resources(
        store: Store,
        options: Options,
        resources: &Arc<SharedResources>,
        partition: u64,
        host: String,
    ) -> Arc<Self> {
        let volume = Arc::new(Self {
            cache: ChunkCache::new(resources, &store, partition),
            table_preload: tokio::sync::Mutex::default(),
            sync_latency: LatencyHistogram::default(),
            downloads: Downloads::new(&resources.downloads),
            dormancy: Dormancy::new(store.get_platform().get_time()),
            peer_source: OnceLock::new(),
            waiting_reads: Arc::default(),
            task_errors: Mutex::default(),
            known_leases: Mutex::default(),
            known_snapshots: Mutex::default(),
            lease_observations: Mutex::default(),
            manifest_ancestry: Mutex::default(),
            is_owner_record_denied: AtomicBool::default(),
            passed_checks: Mutex::default(),
            identity: OnceLock::new(),
            bases: OnceLock::new(),
            format: Mutex::new(Format::V1),
            newest_commit: Mutex::default(),
            store,
            options,
            host,
        });
        volume.start_cache_sweeps();
        volume
    }

    /// Returns the settings.
    pub fn get_options(&self) -> &Options {
        &self.options
    }

    /// Returns the store.
    pub fn get_store(&self) -> &Store {
        &self.store
    }

    /// Returns the counters of the chunk cache.
    pub fn get_cache_metrics(&self) -> CacheMetrics {
        self.cache.get_metrics()
    }

    /// Returns the durations of reads.
    pub fn get_read_latencies(&self) -> &ReadLatencies {
        &self.cache.latencies
    }

    /// Returns the durations of clients' syncs, which the layer above records.
    pub fn get_sync_latency(&self) -> &LatencyHistogram {
        &self.sync_latency
    }

    /// Returns the time since this process first saw the newest sync or takeover.
    pub fn get_commit_age(&self) -> Duration {
        let (_, seen_at) = *self.newest_commit.lock();
        self.get_time().saturating_sub(seen_at)
    }

    pub(crate) fn record_commit_time(&self, manifest: &Manifest) {
        let (commit, mut newest) =
            ((manifest.epoch, manifest.sync_version), self.newest_commit.lock());
        if commit > newest.0 {
            *newest = (commit, self.get_time());
        }
    }

    /// Returns how many bytes of chunks the cache can hold.
    pub fn get_cache_capacity(&self) -> u64 {
        self.cache.get_capacity()
    }

    /// Whether the cache holds the chunk with `hash`.
    pub fn is_cached(&self, hash: ContentHash) -> bool {
        self.cache.contains(hash)
    }

    /// Returns the number of reads that are waiting for the store.
    pub fn count_waiting_reads(&self) -> usize {
        Arc::strong_count(&self.waiting_reads) - 1
    }

    /// Calls [`SharedResources::close_cache`].
    pub async fn close_cache(&self) {
        self.cache.resources.close_cache().await;
    }

    /// Returns the time on the monotonic clock that all of the engine's times refer to.
    pub fn get_time(&self) -> Duration {
        self.store.get_platform().get_time()
    }

    /// Returns the time from `start` to `now`, with the pauses that [`Volume::get_time`] can have omitted.
    pub fn measure_age(&self, start: Duration, now: Duration) -> Duration {
        (now + self.store.get_platform().measure_omitted_time(start)).saturating_sub(start)
    }

    /// Moves the time of a confirmation back by the pauses that [`Volume::get_time`] can have omitted since.
    pub fn correct_confirmation_time(&self, time: Duration) -> Duration {
        time.saturating_sub(self.store.get_platform().measure_omitted_time(time))
    }

    pub(crate) fn generate_random(&self) -> u64 {
        self.store.get_platform().generate_random()
    }

    /// Runs `task` in the background until it ends or `shutdown` is cancelled.
    pub fn spawn_task(
        &self,
        shutdown: &CancellationToken,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let task = shutdown.clone().run_until_cancelled_owned(task);
        self.store.get_platform().spawn_task(Box::pin(async move { task.await.unwrap_or(()) }));
    }

    /// Returns a store handle that waits through outages up to the sync timeout.
    pub(crate) fn get_persistent_store(&self, priority: impl Into<SharedPriority>) -> Store {
        let policy = RetryPolicy::persist_for(self.options.sync_timeout);
        self.store.with_priority(priority).with_retry_policy(policy)
    }

    fn get_identity(&self) -> (VolumeId, HashSeed) {
        *self.identity.get().expect("a manifest is read before any other object")
    }

    pub(crate) fn get_id(&self) -> VolumeId {
        self.get_identity().0
    }

    /// Returns `None` until a manifest has been read.
    pub(crate) fn find_id(&self) -> Option<VolumeId> {
        self.identity.get().map(|identity| identity.0)
    }

    /// Returns the seed of the volume's content hashes. A manifest must have been read.
    pub fn get_hash_seed(&self) -> HashSeed {
        self.get_identity().1
    }

    /// Returns the format in which new records are written. It can lag behind an upgrade, which is
    /// safe: a volume of format 2 may hold records of format 1.
    pub fn get_format(&self) -> Format {
        *self.format.lock()
    }

    /// Calls [`decode_chunk`] for a chunk of this volume.
    pub(crate) fn decode_chunk(&self, chunk: &ChunkRef, stored: Option<&[u8]>) -> Result<Bytes> {
        decode_chunk(
            self.get_owner_id(chunk.location.object_id),
            self.get_hash_seed(),
            chunk,
            stored,
        )
    }

    /// Binds this connection to the volume that `manifest` belongs to, or checks that it is.
    pub(crate) fn accept_manifest(&self, manifest: Manifest) -> Result<Manifest> {
        let identity = (manifest.volume_id, manifest.hash_seed);
        let expected = *self.identity.get_or_init(|| identity);
        if identity != expected {
            return Err(Error::VolumeReplaced(format!(
                "its manifest has another volume id or hash seed: {} and {}, instead of {} and {}",
                identity.0, identity.1, expected.0, expected.1
            )));
        }
        self.record_bases(&manifest.bases);
        let mut format = self.format.lock();
        *format = manifest.get_format().max(*format);
        Ok(manifest)
    }

    /// Whether this connection is bound to another volume than the one with `volume_id`.
    pub(crate) fn is_other_volume(&self, volume_id: VolumeId) -> bool {
        self.find_id().is_some_and(|own_id| own_id != volume_id)
    }

    /// Decodes the manifest in `object`, where `None` stands for a missing one.
    pub(crate) fn decode_manifest(&self, object: Option<Object>) -> Result<(Manifest, ETag)> {
        let report_absence = |cause: &str| match self.identity.get() {
            Some(_) => Error::VolumeReplaced(cause.into()),
            None => Error::VolumeNotFound,
        };
        let object = object.ok_or_else(|| report_absence("its manifest is missing"))?;
        let manifest = Manifest::decode(MANIFEST_KEY, &object.body)?;
        if manifest.is_tombstone() {
            return Err(report_absence("`pailfs delete` has deleted it"));
        }
        let manifest = self.accept_manifest(manifest)?;
        self.record_ancestry(&manifest, &object.etag);
        Ok((manifest, object.etag))
    }

    /// Reads the newest manifest. Without a lease, the objects that it refers to can be deleted.
    pub async fn read_manifest(&self) -> Result<(Manifest, ETag)> {
        self.decode_manifest(self.read_manifest_object().await?)
    }

    pub(crate) async fn read_manifest_object(&self) -> Result<Option<Object>> {
        Ok(match self.identity.get() {
            Some(_) => self.store.get(MANIFEST_KEY).await?,
            None => self.store.get_first_object(MANIFEST_KEY).await?,
        })
    }

    /// Reads the newest manifest through `store`, or returns `None` if it still has `etag`.
    pub(crate) async fn poll_unchecked_manifest(
        &self,
        store: &Store,
        etag: &ETag,
    ) -> Result<Option<(Manifest, ETag)>> {
        match store.get_if_changed(MANIFEST_KEY, etag).await {
            Ok(None) => Ok(None),
            Err(StoreError::NotFound(_)) => self.decode_manifest(None).map(Some),
            result => self.decode_manifest(result?).map(Some),
        }
    }

    /// Reads a range of an object that a manifest refers to, and that must therefore exist.
    pub(crate) async fn read_object(
        &self,
        id: ObjectId,
        range: Range<u64>,
        priority: impl Into<SharedPriority>,
    ) -> Result<Bytes> {
        self.read_object_from(&self.get_persistent_store(priority), id, range).await
    }

    /// Like [`Self::read_object`], through the handle `store`.
    pub(crate) async fn read_object_from(
        &self,
        store: &Store,
        id: ObjectId,
        range: Range<u64>,
    ) -> Result<Bytes> {
        let key = self.format_object_key(id);
        match self.select_store(store, id)?.get_range(&key, range).await {
            Err(StoreError::NotFound(_)) => Err(self.report_missing_object(id)),
            Err(StoreError::InvalidRange(_)) => Err(Error::corrupt(&key, "it is truncated")),
            result => Ok(result?),
        }
    }
}
