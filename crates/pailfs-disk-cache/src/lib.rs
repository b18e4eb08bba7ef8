//! The disk tier of the chunk cache: a bounded, persistent map from content hashes to bytes.
//!
//! The caller must verify each returned value against its key. Values have no checksum here, so
//! damaged files, a power loss or a collision of 64-bit key hashes can return incorrect bytes.
//!
//! Each open cache locks one numbered subdirectory, and the capacity applies to that subdirectory.
//! It holds two slabs of fixed-size slots, one for values of up to 32 KiB and one for values of up
//! to 256 KiB. `journal/disk-cache.md` compares this design with the alternatives.

mod directory;
mod files;
mod index;
mod pool;
mod slab;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64;

use directory::LockedDirectory;
use files::{ReadMode, STRIPE_COUNT};
use pool::ThreadPool;
use slab::Slab;

const MIN_CAPACITY_BYTES: u64 = 1 << 20;
/// Bounds the memory of the index.
const MAX_CAPACITY_BYTES: u64 = 2 << 40;
const SMALL_SLOT_BYTES: u32 = 32 << 10;
const LARGE_SLOT_BYTES: u32 = 256 << 10;
const MAX_SMALL_SLAB_BYTES: u64 = 16 << 30;
/// Capacity reserved for the partial last block of each file.
const FIXED_OVERHEAD_BYTES: u64 = 64 << 10;
/// Capacity reserved for the record and the file system's extents of each slot.
const SLOT_OVERHEAD_BYTES: u64 = 128;
/// At most 32 MiB of values wait to be written.
const MAX_QUEUED_WRITE_COUNT: u32 = 128;
const MAX_READ_THREAD_COUNT: usize = 16;

/// A bounded cache of values of up to 256 KiB in a local directory.
pub struct DiskCache {
    directory: PathBuf,
    capacity_bytes: u64,
    /// In ascending order of slot size. Empty if the cache is disabled or closed.
    slabs: RwLock<Vec<Arc<Slab>>>,
    read_pool: ThreadPool,
    write_pool: ThreadPool,
    write_permits: Arc<Semaphore>,
    last_error: Arc<Mutex<Option<io::Error>>>,
}

impl DiskCache {
    /// Opens a cache in the first subdirectory of `directory` that no other cache has locked.
    ///
    /// A `capacity_bytes` below 1 MiB disables the cache, and at most 2 TiB are used. If the disk
    /// is too full to create empty files, the cache is disabled and `get_last_error` reports it.
    pub async fn open(directory: &Path, capacity_bytes: u64) -> io::Result<DiskCache> {
        let cache = DiskCache {
            directory: directory.to_owned(),
            capacity_bytes,
            slabs: RwLock::default(),
            read_pool: ThreadPool::new("cache-read", MAX_READ_THREAD_COUNT)?,
            write_pool: ThreadPool::new("cache-write", STRIPE_COUNT as usize)?,
            write_permits: Arc::new(Semaphore::new(MAX_QUEUED_WRITE_COUNT as usize)),
            last_error: Arc::default(),
        };
        if capacity_bytes < MIN_CAPACITY_BYTES {
            return Ok(cache);
        }
        let parent = directory.to_owned();
        match cache.read_pool.spawn_job(move || open_slabs(&parent, capacity_bytes)).await? {
            Ok(slabs) => *cache.slabs.write() = slabs,
            Err(error) if is_disk_full(&error) => *cache.last_error.lock() = Some(error),
            Err(error) => return Err(io::Error::new(error.kind(), cache.format_error(&error))),
        }
        Ok(cache)
    }

    /// Returns the value of `key`, or `None` on a miss or a read error.
    pub async fn get(&self, key: u128) -> Option<Bytes> {
        tokio::task::coop::consume_budget().await;
        let key_hash = hash_key(key);
        let slab = self.find_slab(key_hash)?;
        // Copying from the page cache takes less time than a round trip to another thread.
        if let Ok(value) = slab.read_value(key_hash, ReadMode::NonBlocking) {
            return value;
        }
        let job = self.read_pool.spawn_job(move || slab.read_value(key_hash, ReadMode::Blocking));
        job.await.ok()?.unwrap_or_else(|error| {
            *self.last_error.lock() = Some(error);
            None
        })
    }

    /// Returns whether `key` is present. Does no I/O.
    pub fn contains(&self, key: u128) -> bool {
        self.find_slab(hash_key(key)).is_some()
    }

    /// Returns the capacity that the cache was opened with, or 0 if it is disabled.
    pub fn get_capacity(&self) -> u64 {
        if self.slabs.read().is_empty() { 0 } else { self.capacity_bytes }
    }

    /// Queues `value` for writing, and waits while the queue is full. The value is readable when
    /// this returns. Has no effect if `key` is present or `value` is longer than 256 KiB.
    pub async fn insert(&self, key: u128, value: Bytes) {
        let key_hash = hash_key(key);
        if self.find_slab(key_hash).is_some() {
            return;
        }
        let Ok(permit) = self.write_permits.clone().acquire_owned().await else { return };
        let Some(slab) = self.select_slab(value.len()) else { return };
        let Some(value) = slab.queue_value(key_hash, value) else { return };
        let last_error = self.last_error.clone();
        self.write_pool.spawn_job(move || {
            let result = slab.write_queued_value(key_hash, &value);
            *last_error.lock() = result.err();
            // In this order, so that no write job holds the directory lock after `close`.
            drop(slab);
            drop(permit);
        });
    }

    /// Removes `key`, for example after its value failed verification. Does no I/O: the entry
    /// reappears after a restart unless a later insert has reused its slot.
    pub fn remove(&self, key: u128) {
        for slab in self.slabs.read().iter() {
            slab.remove_key(hash_key(key));
        }
    }

    /// Returns the most recent I/O error, or `None` if a write has succeeded since.
    pub fn get_last_error(&self) -> Option<String> {
        self.last_error.lock().as_ref().map(|error| self.format_error(error))
    }

    /// Completes the queued writes and releases the subdirectory. The cache is then disabled.
    pub async fn close(&self) {
        let _all_permits = self.write_permits.acquire_many(MAX_QUEUED_WRITE_COUNT).await;
        self.slabs.write().clear();
    }

    fn find_slab(&self, key_hash: u64) -> Option<Arc<Slab>> {
        self.slabs.read().iter().find(|slab| slab.contains_key(key_hash)).cloned()
    }

    /// Selects the slab with the smallest sufficient slots, or a larger one if that avoids an
    /// eviction.
    fn select_slab(&self, length: usize) -> Option<Arc<Slab>> {
        let slabs = self.slabs.read();
        let mut candidates = slabs.iter().filter(|slab| slab.accepts_length(length));
        candidates.clone().find(|slab| slab.has_unused_slot()).or(candidates.next()).cloned()
    }

    fn format_error(&self, error: &io::Error) -> String {
        format!("cache directory {}: {error}", self.directory.display())
    }
}

/// Opens both slabs. The small one gets a sixteenth of `capacity_bytes`.
fn open_slabs(parent: &Path, capacity_bytes: u64) -> io::Result<Vec<Arc<Slab>>> {
    let directory = Arc::new(LockedDirectory::lock_first_free(parent)?);
    let total_bytes = capacity_bytes.min(MAX_CAPACITY_BYTES) - FIXED_OVERHEAD_BYTES;
    let small_bytes = (total_bytes / 16).min(MAX_SMALL_SLAB_BYTES);
    [(SMALL_SLOT_BYTES, small_bytes), (LARGE_SLOT_BYTES, total_bytes - small_bytes)]
        .into_iter()
        .map(|(slot_bytes, slab_bytes)| {
            let slot_count = slab_bytes / (u64::from(slot_bytes) + SLOT_OVERHEAD_BYTES);
            Slab::open(directory.clone(), slot_bytes, slot_count as u32).map(Arc::new)
        })
        .collect()
}

fn hash_key(key: u128) -> u64 {
    xxh3_64(&key.to_le_bytes())
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
