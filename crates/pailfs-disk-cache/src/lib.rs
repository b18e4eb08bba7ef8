//! The disk tier of the chunk cache: a bounded, persistent map from content hashes to bytes.
//!
//! The caller must verify each returned value against its key. Values have no checksum here, so
//! damaged files, a power loss or a collision of 64-bit key hashes can return incorrect bytes.
//! Those are never the value of a key in another partition.
//!
//! Each open cache locks one subdirectory. It holds two slabs of fixed-size slots, one for values
//! of up to 32 KiB and one for values of up to 256 KiB. `quota.rs` describes how caches share
//! a directory and a disk, and `journal/disk-cache.md` compares this design with the alternatives.

mod claim;
mod directory;
mod files;
mod index;
mod key;
mod latency;
mod neighbors;
mod pool;
mod quota;
mod slab;
mod storage;

use std::collections::HashSet;
use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

pub use directory::CacheOwner;
use files::{ReadMode, STRIPE_COUNT, TMPFS_MAGIC};
pub use key::CacheKey;
use key::OpenPartitions;
use latency::{LatencyMonitor, MonitoredRead};
use pool::ThreadPool;
use slab::Slab;
use storage::Storage;

const MIN_CAPACITY_BYTES: u64 = 1 << 20;
/// Bounds the memory of the index.
const MAX_CAPACITY_BYTES: u64 = 2 << 40;
const SMALL_SLOT_BYTES: u32 = 32 << 10;
const LARGE_SLOT_BYTES: u32 = 256 << 10;
/// Capacity reserved for the partial last block of each file.
const FIXED_OVERHEAD_BYTES: u64 = 64 << 10;
/// At most 32 MiB of values wait to be written.
const MAX_QUEUED_WRITE_COUNT: u32 = 128;
/// An offered value is dropped if the queue of writes stays full for this long.
const WRITE_QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the cancelled reads that wait for a thread while the disk is stalled.
const MAX_QUEUED_READ_COUNT: usize = 1024;
const MAX_READ_THREAD_COUNT: usize = 16;
/// Transient entries can displace others from this fraction of the cache.
pub const TRANSIENT_SHARE_DIVISOR: u64 = 8;

/// Whether a value is likely to be read again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    /// It competes with other such values by the frequency of their reads.
    Normal,
    /// It is part of a long scan, and is evicted first.
    Transient,
}

/// How long a read waits for the disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReadWait {
    /// Until the caller should ask another source.
    UntilHedge,
    /// Until the disk answers.
    Unlimited,
}

/// A bounded cache of values of up to 256 KiB in a local directory.
pub struct DiskCache {
    directory: PathBuf,
    owner: CacheOwner,
    capacity_bytes: u64,
    /// `None` if the cache is disabled or closed, or its subdirectory could not be created.
    storage: RwLock<Option<Storage>>,
    /// Locked while `storage` is maintained, so that a closed cache is not opened again.
    is_closed: tokio::sync::Mutex<bool>,
    read_pool: ThreadPool,
    write_pool: ThreadPool,
    read_permits: Arc<Semaphore>,
    write_permits: Arc<Semaphore>,
    monitor: Arc<LatencyMonitor>,
    last_error: Arc<Mutex<Option<io::Error>>>,
    partitions: Arc<OpenPartitions>,
}

/// The keys that a cache held at one time.
pub struct KeySet(HashSet<CacheKey>);

impl KeySet {
    /// Removes `key` from the set, if it is present.
    pub fn remove_key(&mut self, key: impl Into<CacheKey>) {
        self.0.remove(&key.into());
    }
}

impl DiskCache {
    /// Opens the cache of `owner` in a subdirectory of `directory`.
    ///
    /// A `capacity_bytes` below 1 MiB disables the cache, and at most 2 TiB are used. If the disk
    /// is too full to create empty files, `get_last_error` reports it, and the cache stays empty
    /// until a call of `run_maintenance` can create them.
    pub async fn open(
        directory: &Path,
        owner: CacheOwner,
        capacity_bytes: u64,
    ) -> io::Result<Self> {
        let cache = DiskCache {
            directory: directory.to_owned(),
            owner,
            capacity_bytes: capacity_bytes.min(MAX_CAPACITY_BYTES),
            storage: RwLock::default(),
            is_closed: false.into(),
            read_pool: ThreadPool::new("cache-read", MAX_READ_THREAD_COUNT)?,
            write_pool: ThreadPool::new("cache-write", STRIPE_COUNT as usize)?,
            write_permits: Arc::new(Semaphore::new(MAX_QUEUED_WRITE_COUNT as usize)),
            read_permits: Arc::new(Semaphore::new(MAX_QUEUED_READ_COUNT)),
            monitor: Arc::default(),
            last_error: Arc::default(),
            partitions: Arc::default(),
        };
        if !cache.is_enabled() {
            return Ok(cache);
        }
        match cache.open_storage().await {
            Ok(()) => cache.run_maintenance().await,
            Err(error) if is_disk_fault(&error, directory) => {
                *cache.last_error.lock() = Some(error)
            }
            Err(error) => return Err(io::Error::new(error.kind(), cache.format_error(&error))),
        }
        Ok(cache)
    }

    /// Returns whether a cache in `directory` would occupy memory, as on tmpfs.
    pub fn is_in_memory(directory: &Path) -> bool {
        rustix::fs::statfs(directory).is_ok_and(|status| status.f_type == TMPFS_MAGIC)
    }

    /// Returns the space of removed entries to the file system, shrinks the cache if its disk or
    /// its directory is too full, and recreates deleted files. Call it about once a second.
    pub async fn run_maintenance(&self) {
        let is_closed = self.is_closed.lock().await;
        if self.is_enabled()
            && !*is_closed
            && let Err(error) = self.maintain_storage().await
        {
            *self.last_error.lock() = Some(error);
        }
    }

    /// Returns the value of `key`, or `None` on a miss or a read error.
    pub async fn get(&self, key: impl Into<CacheKey>) -> Option<Bytes> {
        let key = key.into();
        self.record_access(key);
        self.peek(key).await
    }

    /// Counts a read of `key` toward keeping its entry, which is then no longer transient.
    pub fn record_access(&self, key: impl Into<CacheKey>) {
        let key = key.into();
        self.list_slabs().for_each(|slab| slab.record_access(key));
    }

    /// Replaces the keys of `partition` that are evicted last, whether they are present or inserted
    /// later. Until [`Self::close_partition`], the partition also has its share of the cache.
    pub fn set_retained_keys(&self, partition: u64, keys: impl IntoIterator<Item = u128>) {
        let keys = keys.into_iter().map(|key| CacheKey::new(partition, key));
        let keys: Arc<HashSet<CacheKey>> = Arc::new(keys.collect());
        let previous = self.partitions.0.write().insert(partition, keys.clone());
        for &key in keys.symmetric_difference(&previous.unwrap_or_default()) {
            self.list_slabs().for_each(|slab| slab.refresh_retention(key));
        }
    }

    /// Ends the retention and the share of `partition`. Its entries stay until they are evicted.
    pub fn close_partition(&self, partition: u64) {
        self.set_retained_keys(partition, []);
        self.partitions.0.write().remove(&partition);
    }

    /// Makes a later cache with the same [`CacheOwner::bucket`] and role prefer this subdirectory,
    /// whichever volume it starts with.
    pub fn mark_as_shared(&self) {
        let (storage, owner) = (self.storage.read().clone(), self.owner.clone());
        // Without the marker, the next cache only starts empty.
        self.write_pool.spawn_job(move || {
            storage.map(|storage| storage.quota.directory.create_bucket_marker(&owner))
        });
    }

    /// Like `get`, without an effect on eviction.
    pub async fn peek(&self, key: impl Into<CacheKey>) -> Option<Bytes> {
        self.read_value(key, ReadWait::Unlimited).await
    }

    /// Like `peek`. A limited `wait` also returns `None` if the disk is slow.
    pub async fn read_value(&self, key: impl Into<CacheKey>, wait: ReadWait) -> Option<Bytes> {
        tokio::task::coop::consume_budget().await;
        let key = key.into();
        let slab = self.find_slab(key)?;
        // Copying from the page cache takes less time than a round trip to another thread. Such a
        // read can start readahead, which blocks while the queue of a slow device is full.
        if !self.is_bypassed()
            && let Ok(value) = slab.read_value(key, ReadMode::NonBlocking)
        {
            return value;
        }
        let read = Arc::default();
        tokio::select! {
            biased;
            () = self.monitor.wait_for_hedge(&read), if wait == ReadWait::UntilHedge => None,
            value = self.read_in_pool(slab, key, Arc::clone(&read)) => value,
        }
    }

    /// Watches the latency of reads, and bypasses the disk while it is slower than a download. Never
    /// returns. Without a running call, every read has an unlimited wait.
    pub async fn monitor_latency(&self, get_download_latency: impl Fn() -> Duration) {
        self.monitor.run_forever(get_download_latency, || self.probe_disk()).await;
    }

    /// Returns whether the disk is so slow that only reads with [`ReadWait::Unlimited`] reach it.
    pub fn is_bypassed(&self) -> bool {
        self.monitor.is_bypassed()
    }

    /// Waits until [`Self::is_bypassed`] returns `is_bypassed`.
    pub async fn wait_for_bypass(&self, is_bypassed: bool) {
        self.monitor.wait_for_bypass(is_bypassed).await;
    }

    /// Returns whether [`Self::offer_value`] can drop a value without waiting.
    pub fn is_dropping_values(&self) -> bool {
        self.is_bypassed() || self.monitor.are_writes_stalled()
    }

    /// Returns a message while the disk is bypassed, or its writes have stalled for several seconds.
    pub fn describe_slowness(&self) -> Option<String> {
        let has_queued_writes =
            self.write_permits.available_permits() < MAX_QUEUED_WRITE_COUNT as usize;
        self.monitor.describe_slowness(has_queued_writes).map(|cause| self.format_error(&cause))
    }

    /// Returns whether `key` is present. Does no I/O.
    pub fn contains(&self, key: impl Into<CacheKey>) -> bool {
        self.find_slab(key.into()).is_some()
    }

    /// Returns whether the cache was opened with a capacity of at least 1 MiB.
    pub fn is_enabled(&self) -> bool {
        self.capacity_bytes >= MIN_CAPACITY_BYTES
    }

    /// Returns the size that the cache can currently grow to, or 0 if it is disabled or bypassed.
    pub fn get_capacity(&self) -> u64 {
        if self.is_bypassed() {
            return 0;
        }
        self.storage.read().as_ref().map_or(0, |storage| storage.quota.get_target_bytes())
    }

    /// Returns the number of keys whose values have been written.
    pub fn count_keys(&self) -> usize {
        self.list_slabs().map(|slab| slab.count_keys()).sum()
    }

    /// Returns the keys of `partition` whose values have been written.
    pub fn list_keys(&self, partition: u64) -> KeySet {
        KeySet(self.list_slabs().flat_map(|slab| slab.list_keys(partition)).collect())
    }

    /// Queues `value` for writing, and waits while the queue is full. The value is readable when
    /// this returns. Has no effect if `key` is present or `value` is longer than 256 KiB.
    pub async fn insert(&self, key: impl Into<CacheKey>, value: Bytes) {
        self.insert_with_admission(key, value, Admission::Normal).await;
    }

    /// Like `insert`, for a value that can be transient.
    pub async fn insert_with_admission(
        &self,
        key: impl Into<CacheKey>,
        value: Bytes,
        admission: Admission,
    ) {
        let key = key.into();
        if self.find_slab(key).is_some() {
            return;
        }
        let Ok(permit) = self.write_permits.clone().acquire_owned().await else { return };
        self.queue_write(key, value, admission, permit);
    }

    /// Like `insert_with_admission`, but drops `value` if the disk is slow. After one timeout, no
    /// call waits for the queue until the writes are fast again.
    pub async fn offer_value(&self, key: impl Into<CacheKey>, value: Bytes, admission: Admission) {
        let key = key.into();
        if self.is_bypassed() || self.contains(key) {
            return;
        }
        if self.monitor.are_writes_stalled() {
            if let Ok(permit) = self.write_permits.clone().try_acquire_owned() {
                self.queue_write(key, value, admission, permit);
            }
            return;
        }
        let insert = self.insert_with_admission(key, value, admission);
        tokio::select! {
            biased;
            result = timeout(WRITE_QUEUE_TIMEOUT, insert) => {
                result.unwrap_or_else(|_| self.monitor.record_write_timeout());
            }
            () = self.wait_for_bypass(true) => {}
        }
    }

    fn queue_write(
        &self,
        key: CacheKey,
        value: Bytes,
        admission: Admission,
        permit: OwnedSemaphorePermit,
    ) {
        let Some(slab) = self.select_slab(value.len()) else { return };
        let Some(value) = slab.queue_value(key, value) else { return };
        let (last_error, monitor) = (self.last_error.clone(), self.monitor.clone());
        self.write_pool.spawn_job(move || {
            let started_at = Instant::now();
            if monitor.is_bypassed() {
                slab.discard_queued_value(key, &value);
            } else {
                let result = slab.write_queued_value(key, &value, admission);
                *last_error.lock() = result.err();
            }
            monitor.record_write(started_at.elapsed());
            // In this order, so that no write job holds the directory lock after `close`.
            drop(slab);
            drop(permit);
        });
    }

    /// Removes `key`, for example after its value failed verification. Does no I/O: the removal
    /// becomes persistent with the next `run_maintenance`.
    pub fn remove(&self, key: impl Into<CacheKey>) {
        let key = key.into();
        self.list_slabs().for_each(|slab| slab.remove_key(key));
    }

    /// Removes each of `keys`, as `remove` does.
    pub fn remove_keys(&self, keys: &KeySet) {
        for slab in self.list_slabs() {
            keys.0.iter().for_each(|&key| slab.remove_key(key));
        }
    }

    /// Returns the most recent I/O error, or `None` if a write has succeeded since.
    pub fn get_last_error(&self) -> Option<String> {
        self.last_error.lock().as_ref().map(|error| self.format_error(error))
    }

    /// Completes the queued writes and releases the subdirectory. The cache is then disabled.
    pub async fn close(&self) {
        *self.is_closed.lock().await = true;
        self.take_storage().await;
    }

    /// Reads on a thread of the pool. The read does not start if the caller has stopped waiting.
    async fn read_in_pool(
        &self,
        slab: Arc<Slab>,
        key: CacheKey,
        read: Arc<MonitoredRead>,
    ) -> Option<Bytes> {
        let permit = self.read_permits.clone().acquire_owned().await.ok()?;
        let ((sender, receiver), monitor) = (oneshot::channel(), self.monitor.clone());
        self.read_pool.spawn_job(move || {
            if !sender.is_closed() {
                // The closure drops `slab`, so that the job has no directory lock after its reply.
                let read_value = move || slab.read_value(key, ReadMode::Blocking);
                drop(sender.send(monitor.run_read(&read, read_value)));
            }
            drop(permit);
        });
        receiver.await.ok()?.unwrap_or_else(|error| {
            *self.last_error.lock() = Some(error);
            None
        })
    }

    /// Returns the duration of one read that the page cache does not serve.
    async fn probe_disk(&self) -> Duration {
        let measure_read = |storage: &Storage| {
            let started_at = Instant::now();
            storage.slabs.iter().rev().any(|slab| slab.read_random_value());
            started_at.elapsed()
        };
        self.run_storage_job(measure_read).await.ok().flatten().unwrap_or_default()
    }

    async fn open_storage(&self) -> io::Result<()> {
        let (parent, owner) = (self.directory.clone(), self.owner.clone());
        let (capacity_bytes, partitions) = (self.capacity_bytes, self.partitions.clone());
        let job = self
            .read_pool
            .spawn_job(move || Storage::open(&parent, &owner, capacity_bytes, &partitions));
        let storage = job.await??;
        *self.storage.write() = Some(storage);
        *self.last_error.lock() = None;
        Ok(())
    }

    /// Completes the queued writes, and leaves the cache without storage.
    async fn take_storage(&self) -> Option<Storage> {
        let _all_permits = self.write_permits.acquire_many(MAX_QUEUED_WRITE_COUNT).await;
        self.storage.write().take()
    }

    async fn maintain_storage(&self) -> io::Result<()> {
        if self.run_storage_job(Storage::is_deleted).await?.unwrap_or(true) {
            // Closing a deleted file frees its blocks, which can take seconds.
            let storage = self.take_storage().await;
            self.read_pool.spawn_job(move || drop(storage)).await?;
            self.open_storage().await?;
        }
        self.run_storage_job(Storage::reclaim_space).await?.unwrap_or(Ok(()))
    }

    /// Runs `job` in the read pool. Returns `None` if the cache has no storage.
    async fn run_storage_job<T: Send + 'static>(
        &self,
        job: fn(&Storage) -> T,
    ) -> io::Result<Option<T>> {
        let storage = self.storage.read().clone();
        Ok(self.read_pool.spawn_job(move || storage.map(|storage| job(&storage))).await?)
    }

    fn list_slabs(&self) -> impl Iterator<Item = Arc<Slab>> {
        let slabs = self.storage.read().as_ref().map(|storage| storage.slabs.clone());
        slabs.into_iter().flatten()
    }

    fn find_slab(&self, key: CacheKey) -> Option<Arc<Slab>> {
        self.storage.read().as_ref()?.slabs.iter().find(|slab| slab.contains_key(key)).cloned()
    }

    /// Selects the slab with the smallest sufficient slots, or a larger one if that avoids an
    /// eviction.
    fn select_slab(&self, length: usize) -> Option<Arc<Slab>> {
        let storage = self.storage.read();
        let mut candidates =
            storage.as_ref()?.slabs.iter().filter(|slab| slab.accepts_length(length));
        candidates.clone().find(|slab| slab.has_unused_slot()).or(candidates.next()).cloned()
    }

    fn format_error(&self, error: &impl Display) -> String {
        format!("cache directory {}: {error}", self.directory.display())
    }
}

/// Returns whether `error` means that the disk of `path` is full or has failed.
///
/// A failed file system becomes read-only. If `path` was never created, that is a wrong setting.
pub fn is_disk_fault(error: &io::Error, path: &Path) -> bool {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => true,
        ErrorKind::ReadOnlyFilesystem => path.exists(),
        _ => rustix::io::Errno::from_io_error(error) == Some(rustix::io::Errno::IO),
    }
}
