//! The caches of chunks and tables.
//!
//! Chunks are keyed by content hash. An entry therefore survives compaction, is shared by all
//! snapshots, and can never stand in for other bytes, such as those of a fenced writer. It
//! serves only the volume that has inserted it, and that volume's branches.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use pailfs_disk_cache::{CacheKey, ReadWait};
use pailfs_store::{LatencyHistogram, Store};
use quick_cache::Weighter;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::cache_sweep::LiveRoots;
use crate::format::{ContentHash, HashSeed, ObjectId, Table};
use crate::retained_chunks::RetainedChunks;
use crate::{Admission, DiskCache, ReadClass, SharedResources, Snapshot};

const ENTRY_OVERHEAD_BYTES: u64 = 128;
/// How long each step of a shutdown waits for a disk that is known to be slow.
const SLOW_DISK_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for any other disk, which can have become slow since its last read.
const DISK_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub(crate) struct SizeWeighter;

impl<K> Weighter<K, Bytes> for SizeWeighter {
    fn weight(&self, _: &K, content: &Bytes) -> u64 {
        content.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

impl<K> Weighter<K, Arc<Table>> for SizeWeighter {
    fn weight(&self, _: &K, table: &Arc<Table>) -> u64 {
        table.get_memory_bytes() + ENTRY_OVERHEAD_BYTES
    }
}

/// Where the chunks that callers read were found, since the process started.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct CacheMetrics {
    /// Found in memory.
    pub memory_hits: u64,
    /// Found on disk.
    pub disk_hits: u64,
    /// Not found.
    pub misses: u64,
}

impl CacheMetrics {
    /// Returns the number of chunk reads: hits and misses.
    pub fn count_reads(&self) -> u64 {
        self.memory_hits + self.disk_hits + self.misses
    }
}

/// How long clients' reads took, by where the chunk was.
#[derive(Default)]
pub struct ReadLatencies {
    /// Chunks in memory.
    pub memory: LatencyHistogram,
    /// Chunks in the disk cache.
    pub disk: LatencyHistogram,
    /// The waits for a peer or the store, apart from those of long scans.
    pub remote: LatencyHistogram,
    /// The waits of long scans.
    pub remote_scan: LatencyHistogram,
}

/// One volume's part of the [`SharedResources`].
pub(crate) struct ChunkCache {
    pub resources: Arc<SharedResources>,
    /// Distinguishes the volume's entries in memory.
    volume_number: u64,
    /// Distinguishes them on disk, also after a restart.
    pub partition: u64,
    /// The partitions of a branch's bases, which it reads and never writes.
    pub base_partitions: OnceLock<Vec<u64>>,
    /// Stays empty without a disk cache, since only its sweep discards dropped references.
    pub roots: LiveRoots,
    pub retained: RetainedChunks,
    disk_inserts: AtomicU64,
    pub latencies: ReadLatencies,
    misses: AtomicU64,
}

impl Drop for ChunkCache {
    fn drop(&mut self) {
        let retained_count = self.retained.count_chunks();
        self.resources.unregister_volume(self.volume_number, self.partition, retained_count);
    }
}

/// Waits for `operation` up to a timeout, which is short if `disk` is known to be slow.
pub(crate) async fn wait_unless_slow(disk: &DiskCache, operation: impl Future<Output = ()>) {
    let limit = if disk.is_dropping_values() { SLOW_DISK_TIMEOUT } else { DISK_SHUTDOWN_TIMEOUT };
    timeout(limit, operation).await.unwrap_or(());
}

impl ChunkCache {
    pub fn new(resources: &Arc<SharedResources>, store: &Store, partition: u64) -> Self {
        Self {
            resources: resources.clone(),
            volume_number: resources.register_volume(store, partition),
            partition,
            base_partitions: OnceLock::new(),
            roots: LiveRoots::default(),
            retained: RetainedChunks::default(),
            disk_inserts: AtomicU64::new(0),
            latencies: ReadLatencies::default(),
            misses: AtomicU64::new(0),
        }
    }

    /// Returns the key of this volume's entry `id` in a memory cache.
    pub fn to_memory_key<K>(&self, id: K) -> (u64, K) {
        (self.volume_number, id)
    }

    pub fn to_disk_key(&self, hash: ContentHash) -> CacheKey {
        CacheKey::new(self.partition, u128::from_le_bytes(hash.0))
    }

    fn list_base_partitions(&self) -> impl Iterator<Item = u64> {
        self.base_partitions.get().into_iter().flatten().copied()
    }

    /// Returns the keys of `id` in a memory cache that this volume may read, its own first.
    fn list_memory_keys<K: Copy>(&self, id: K) -> impl Iterator<Item = (u64, K)> {
        let find_number = |partition| self.resources.find_volume_number(partition);
        let base_numbers = self.list_base_partitions().filter_map(find_number);
        [self.volume_number].into_iter().chain(base_numbers).map(move |number| (number, id))
    }

    /// Returns the key under which this volume reads `hash` from the disk cache: a base's, if only
    /// that has it.
    pub fn select_disk_key(&self, hash: ContentHash) -> CacheKey {
        let (own_key, mut partitions) =
            (self.to_disk_key(hash), self.list_base_partitions().peekable());
        let Some(disk) =
            self.get_disk().filter(|disk| partitions.peek().is_some() && !disk.contains(own_key))
        else {
            return own_key;
        };
        let mut keys =
            partitions.map(|partition| CacheKey::new(partition, u128::from_le_bytes(hash.0)));
        keys.find(|key| disk.contains(*key)).unwrap_or(own_key)
    }

    pub fn get_capacity(&self) -> u64 {
        self.resources.chunks.get_capacity().max(self.get_disk().map_or(0, DiskCache::get_capacity))
    }

    /// Whether the disk cache accepts chunks, and can hold more than the memory cache.
    pub fn has_large_disk(&self) -> bool {
        self.get_disk().is_some_and(|disk| {
            disk.get_capacity() > self.resources.chunks.get_capacity() && !disk.is_dropping_values()
        })
    }

    pub fn get_disk(&self) -> Option<&DiskCache> {
        self.resources.disk.as_ref()
    }

    pub fn get_table(&self, id: ObjectId) -> Option<Arc<Table>> {
        self.list_memory_keys(id).find_map(|key| self.resources.tables.get(&key))
    }

    pub fn has_table(&self, id: ObjectId) -> bool {
        self.list_memory_keys(id).any(|key| self.resources.tables.contains_key(&key))
    }

    pub fn insert_table(&self, id: ObjectId, table: Arc<Table>) {
        self.resources.tables.insert(self.to_memory_key(id), table);
    }

    pub fn count_disk_inserts(&self) -> u64 {
        self.disk_inserts.load(Relaxed)
    }

    /// Exempts the chunks of `snapshot` from sweeps until its last clone is dropped.
    pub fn protect_snapshot(&self, snapshot: &Snapshot) {
        if self.get_disk().is_some() {
            self.roots.add_snapshot(snapshot.downgrade());
        }
    }

    /// Exempts the unpublished chunk `hash` from sweeps until `owner` is dropped.
    pub fn protect_staged_chunk(&self, hash: ContentHash, owner: &Arc<impl Send + Sync + 'static>) {
        if self.get_disk().is_some() {
            self.roots.add_staged_chunk(hash, Arc::downgrade(owner) as Weak<_>);
        }
    }

    /// Whether the chunk `hash` is in memory, or on a disk that is not bypassed.
    pub fn contains(&self, hash: ContentHash) -> bool {
        let is_usable =
            |disk: &DiskCache| !disk.is_bypassed() && disk.contains(self.select_disk_key(hash));
        self.list_memory_keys(hash).any(|key| self.resources.chunks.contains_key(&key))
            || self.get_disk().is_some_and(is_usable)
    }

    pub fn get_from_memory(&self, hash: ContentHash) -> Option<Bytes> {
        self.list_memory_keys(hash).find_map(|key| self.resources.chunks.get(&key))
    }

    fn peek_in_memory(&self, hash: ContentHash) -> Option<Bytes> {
        self.list_memory_keys(hash).find_map(|key| self.resources.chunks.peek(&key))
    }

    /// Counts a use of the chunk `hash` toward keeping it on disk.
    pub fn record_access(&self, hash: ContentHash) {
        self.get_disk().inspect(|disk| disk.record_access(self.select_disk_key(hash)));
    }

    /// Returns the cached chunk `hash`, and counts the read. A transient read has no effect on
    /// eviction.
    pub async fn get(&self, seed: HashSeed, hash: ContentHash, class: ReadClass) -> Option<Bytes> {
        let (is_kept, started_at) = (class.admission == Admission::Normal, Instant::now());
        if class.is_new_use() {
            // A hit in memory counts on disk too. Otherwise the disk cache would evict the most
            // used chunks first.
            self.record_access(hash);
        }
        let content = if is_kept { self.get_from_memory(hash) } else { self.peek_in_memory(hash) };
        if content.is_some() {
            self.latencies.memory.record_duration(started_at.elapsed());
            return content;
        }
        let content = self.get_from_disk(seed, hash, ReadWait::UntilHedge).await;
        if let Some(content) = content.as_ref().filter(|_| is_kept) {
            self.insert_in_memory(hash, content.clone());
        }
        match content {
            Some(_) => self.latencies.disk.record_duration(started_at.elapsed()),
            None => _ = self.misses.fetch_add(1, Relaxed),
        }
        content
    }

    /// Like `get`, but neither counts the read nor adds the chunk to the memory cache.
    pub async fn peek(&self, seed: HashSeed, hash: ContentHash) -> Option<Bytes> {
        match self.peek_in_memory(hash) {
            None => self.get_from_disk(seed, hash, ReadWait::UntilHedge).await,
            content => content,
        }
    }

    /// Returns the verified chunk `hash` from the disk cache.
    pub async fn get_from_disk(
        &self,
        seed: HashSeed,
        hash: ContentHash,
        wait: ReadWait,
    ) -> Option<Bytes> {
        let (disk, key) = (self.get_disk()?, self.select_disk_key(hash));
        let content = disk.read_value(key, wait).await?;
        if ContentHash::compute(seed, &content) != hash {
            tracing::warn!("discarding a damaged entry of the disk cache");
            disk.remove(key);
            return None;
        }
        Some(content)
    }

    pub fn insert_in_memory(&self, hash: ContentHash, content: Bytes) {
        self.resources.chunks.insert(self.to_memory_key(hash), content);
    }

    /// Queues a write to the disk cache. Waits only while the queue is full, and not for a slow disk.
    pub async fn insert_on_disk(&self, hash: ContentHash, content: Bytes, admission: Admission) {
        if let Some(disk) = self.get_disk() {
            self.disk_inserts.fetch_add(1, Relaxed);
            disk.offer_value(self.to_disk_key(hash), content, admission).await;
        }
    }

    pub fn get_disk_error(&self) -> Option<String> {
        let disk = self.get_disk()?;
        disk.describe_slowness().or_else(|| disk.get_last_error())
    }

    pub fn get_metrics(&self) -> CacheMetrics {
        CacheMetrics {
            memory_hits: self.latencies.memory.get_counts().count,
            disk_hits: self.latencies.disk.get_counts().count,
            misses: self.misses.load(Relaxed),
        }
    }
}

#[cfg(test)]
mod tests {
    use pailfs_disk_cache::CacheOwner;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_shutdown_stops_waiting_for_a_disk_that_is_not_known_to_be_slow() {
        let directory = tempfile::tempdir().unwrap();
        let owner = CacheOwner { volume: "volume".into(), bucket: None, role: "writer" };
        let disk = DiskCache::open(directory.path(), owner, 1 << 20).await.unwrap();
        assert!(!disk.is_dropping_values());
        let wait = wait_unless_slow(&disk, std::future::pending());
        timeout(Duration::from_secs(20), wait).await.expect("the wait has a timeout");
    }
}
