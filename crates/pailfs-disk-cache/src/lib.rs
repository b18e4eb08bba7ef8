//! The disk tier of the chunk cache: a bounded, persistent map from content hashes to bytes.
//!
//! The caller verifies each returned value against its key.

mod directory;

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use foyer::{
    BlockEngineConfig, DeviceBuilder, FileDeviceBuilder, HybridCache, HybridCacheBuilder, Load,
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use directory::LockedDirectory;

const MIB: usize = 1 << 20;
const MAX_VALUE_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 4096;
const QUEUE_BYTES: usize = 12 * MIB;

/// A bounded cache of values of up to 256 KiB in a local directory.
pub struct DiskCache {
    cache: Option<HybridCache<u128, Bytes>>,
    directory: Mutex<Option<LockedDirectory>>,
    /// foyer drops inserts when its queue is full, so `insert` waits for permits first.
    queue_permits: Arc<Semaphore>,
    last_error: Mutex<Option<String>>,
}

impl DiskCache {
    /// Opens a cache in the first free subdirectory of `directory`.
    /// A `capacity_bytes` below 4 MiB disables the cache.
    pub async fn open(directory: &Path, capacity_bytes: u64) -> io::Result<DiskCache> {
        let capacity_bytes = capacity_bytes as usize;
        let (mut cache, mut locked_directory) = (None, None);
        if capacity_bytes >= 4 * MIB {
            let locked = LockedDirectory::lock_first_free(directory)?;
            let path = locked.create_file("blocks")?;
            cache = Some(build_cache(&path, capacity_bytes).await.map_err(io::Error::other)?);
            locked_directory = Some(locked);
        }
        Ok(DiskCache {
            cache,
            directory: Mutex::new(locked_directory),
            queue_permits: Arc::new(Semaphore::new(QUEUE_BYTES)),
            last_error: Mutex::new(None),
        })
    }

    /// Returns the value of `key`, or `None` on a miss or a read error.
    pub async fn get(&self, key: u128) -> Option<Bytes> {
        match self.cache.as_ref()?.storage().load(&key).await {
            Ok(Load::Entry { value, populated, .. }) => {
                if populated.age == foyer::Age::Old {
                    self.insert(key, value.clone()).await;
                }
                Some(value)
            }
            Ok(Load::Piece { piece, .. }) => Some(piece.value().clone()),
            Ok(Load::Miss | Load::Throttled) => None,
            Err(error) => {
                *self.last_error.lock() = Some(error.to_string());
                None
            }
        }
    }

    /// Returns whether `key` is in the index. Does no I/O.
    pub fn contains(&self, key: u128) -> bool {
        self.cache.as_ref().is_some_and(|cache| cache.storage().may_contains(&key))
    }

    /// Stores `value` under `key`. Waits while the write queue is full.
    pub async fn insert(&self, key: u128, value: Bytes) {
        let Some(cache) = &self.cache else { return };
        if value.len() > MAX_VALUE_BYTES {
            return;
        }
        let permit_count = (value.len() + PAGE_BYTES) as u32;
        let Ok(permits) = self.queue_permits.clone().acquire_many_owned(permit_count).await else {
            return;
        };
        cache.storage_writer(key).force().insert(value);
        let storage = cache.storage().clone();
        tokio::spawn(async move {
            storage.wait().await;
            drop(permits);
        });
    }

    /// Removes `key`, for example after its value failed verification.
    pub fn remove(&self, key: u128) {
        if let Some(cache) = &self.cache {
            cache.remove(&key);
        }
    }

    /// Returns the most recent I/O error.
    pub fn get_last_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    /// Completes queued writes and releases the subdirectory.
    pub async fn close(&self) {
        if let Some(cache) = &self.cache
            && let Err(error) = cache.close().await
        {
            *self.last_error.lock() = Some(error.to_string());
        }
        self.directory.lock().take();
    }
}

async fn build_cache(
    path: &Path,
    capacity_bytes: usize,
) -> foyer::Result<HybridCache<u128, Bytes>> {
    let device = FileDeviceBuilder::new(path).with_capacity(capacity_bytes).build()?;
    let block_bytes = (capacity_bytes / 64).clamp(MIB / 2, 64 * MIB);
    let flusher_count = if capacity_bytes >= 64 * MIB { 2 } else { 1 };
    let engine = BlockEngineConfig::new(device)
        .with_block_size(block_bytes)
        .with_flushers(flusher_count)
        .with_buffer_pool_size(flusher_count * 16 * MIB);
    HybridCacheBuilder::new().memory(1).storage().with_engine_config(engine).build().await
}
