//! The caches of chunks and tables.
//!
//! Chunks are keyed by content hash. An entry therefore survives compaction, is shared by all
//! snapshots, and can never stand in for other bytes, such as those of a fenced writer.

use std::hash::{BuildHasherDefault, DefaultHasher, Hash};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use pailfs_disk_cache::ReadWait;
use pailfs_store::LatencyHistogram;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::cache_sweep::LiveRoots;
use crate::format::{ContentHash, HashSeed, MAX_CHUNK_BYTES, ObjectId, Table};
use crate::retained_chunks::RetainedChunks;
use crate::{Admission, DiskCache, Options, ReadClass, Snapshot};

/// The rest holds entries that have not been reused yet, such as prefetched chunks.
const HOT_FRACTION: f64 = 0.7;
const COMPRESSED_CACHE_BYTES: u64 = 4 << 20;
const ENTRY_OVERHEAD_BYTES: u64 = 128;
/// How long each step of a shutdown waits for a disk that is known to be slow.
const SLOW_DISK_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for any other disk, which can have become slow since its last read.
const DISK_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub(crate) struct SizeWeighter;

impl Weighter<ContentHash, Bytes> for SizeWeighter {
    fn weight(&self, _: &ContentHash, content: &Bytes) -> u64 {
        content.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

impl Weighter<ObjectId, Arc<Table>> for SizeWeighter {
    fn weight(&self, _: &ObjectId, table: &Arc<Table>) -> u64 {
        table.get_memory_bytes() + ENTRY_OVERHEAD_BYTES
    }
}

/// The hasher has a fixed seed, so that eviction is repeatable in a simulation.
type MemoryCache<K, V> = Cache<K, V, SizeWeighter, BuildHasherDefault<DefaultHasher>>;
pub(crate) type TableCache = MemoryCache<ObjectId, Arc<Table>>;

pub(crate) fn create_memory_cache<K: Eq + Hash, V: Clone>(capacity_bytes: u64) -> MemoryCache<K, V>
where
    SizeWeighter: Weighter<K, V>,
{
    let options = OptionsBuilder::new()
        .shards(1)
        .hot_allocation(HOT_FRACTION)
        .weight_capacity(capacity_bytes)
        .estimated_items_capacity((capacity_bytes / u64::from(MAX_CHUNK_BYTES)) as usize + 1)
        .build()
        .expect("both capacities are set");
    Cache::with_options(options, SizeWeighter, Default::default(), DefaultLifecycle::default())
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

pub(crate) struct ChunkCache {
    memory: MemoryCache<ContentHash, Bytes>,
    /// The compressed form of the chunks that peers have recently requested in that form.
    pub compressed: MemoryCache<ContentHash, Bytes>,
    disk: Option<Arc<DiskCache>>,
    /// Stays empty without a disk cache, since only its sweep discards dropped references.
    pub roots: LiveRoots,
    pub retained: RetainedChunks,
    /// Ends the maintenance of the disk cache.
    pub shutdown: CancellationToken,
    disk_inserts: AtomicU64,
    pub latencies: ReadLatencies,
    misses: AtomicU64,
}

pub(crate) fn to_disk_key(hash: ContentHash) -> u128 {
    u128::from_le_bytes(hash.0)
}

/// Waits for `operation` up to a timeout, which is short if `disk` is known to be slow.
pub(crate) async fn wait_unless_slow(disk: &DiskCache, operation: impl Future<Output = ()>) {
    let limit = if disk.is_dropping_values() { SLOW_DISK_TIMEOUT } else { DISK_SHUTDOWN_TIMEOUT };
    timeout(limit, operation).await.unwrap_or(());
}

impl ChunkCache {
    pub fn new(options: &Options, disk: Option<DiskCache>) -> Self {
        let has_disk = disk.as_ref().is_some_and(|disk| disk.get_capacity() > options.memory_limit);
        Self {
            memory: create_memory_cache(options.get_chunk_cache_bytes(has_disk)),
            compressed: create_memory_cache(COMPRESSED_CACHE_BYTES),
            disk: disk.filter(DiskCache::is_enabled).map(Arc::new),
            roots: LiveRoots::default(),
            retained: RetainedChunks::default(),
            shutdown: CancellationToken::new(),
            disk_inserts: AtomicU64::new(0),
            latencies: ReadLatencies::default(),
            misses: AtomicU64::new(0),
        }
    }

    pub fn get_capacity(&self) -> u64 {
        self.memory.capacity().max(self.disk.as_ref().map_or(0, |disk| disk.get_capacity()))
    }

    /// Whether the disk cache accepts chunks, and can hold more than the memory cache.
    pub fn has_large_disk(&self) -> bool {
        let is_large = |disk: &Arc<DiskCache>| disk.get_capacity() > self.memory.capacity();
        self.disk.as_ref().is_some_and(|disk| is_large(disk) && !disk.is_dropping_values())
    }

    /// Gives the memory cache the size that it has without a disk cache, while `disk` is bypassed.
    /// Never returns.
    pub async fn adapt_to_bypass(&self, disk: &DiskCache, options: &Options) {
        let capacity_bytes = self.memory.capacity();
        loop {
            disk.wait_for_bypass(true).await;
            tracing::warn!("the reads of the disk cache are too slow, so it is bypassed");
            self.memory.set_capacity(options.get_chunk_cache_bytes(false));
            disk.wait_for_bypass(false).await;
            tracing::info!("the disk cache is in use again");
            self.memory.set_capacity(capacity_bytes);
        }
    }

    pub fn get_disk(&self) -> Option<&Arc<DiskCache>> {
        self.disk.as_ref()
    }

    pub fn count_disk_inserts(&self) -> u64 {
        self.disk_inserts.load(Relaxed)
    }

    /// Exempts the chunks of `snapshot` from sweeps until its last clone is dropped.
    pub fn protect_snapshot(&self, snapshot: &Snapshot) {
        if self.disk.is_some() {
            self.roots.add_snapshot(snapshot.downgrade());
        }
    }

    /// Exempts the unpublished chunk `hash` from sweeps until `owner` is dropped.
    pub fn protect_staged_chunk(&self, hash: ContentHash, owner: &Arc<impl Send + Sync + 'static>) {
        if self.disk.is_some() {
            self.roots.add_staged_chunk(hash, Arc::downgrade(owner) as Weak<_>);
        }
    }

    /// Whether the chunk `hash` is in memory, or on a disk that is not bypassed.
    pub fn contains(&self, hash: ContentHash) -> bool {
        let is_usable =
            |disk: &Arc<DiskCache>| !disk.is_bypassed() && disk.contains(to_disk_key(hash));
        self.memory.contains_key(&hash) || self.disk.as_ref().is_some_and(is_usable)
    }

    pub fn get_from_memory(&self, hash: ContentHash) -> Option<Bytes> {
        self.memory.get(&hash)
    }

    /// Counts a use of the chunk `hash` toward keeping it on disk.
    pub fn record_access(&self, hash: ContentHash) {
        self.disk.as_ref().inspect(|disk| disk.record_access(to_disk_key(hash)));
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
        let content = if is_kept { self.memory.get(&hash) } else { self.memory.peek(&hash) };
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
        match self.memory.peek(&hash) {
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
        let disk = self.disk.as_ref()?;
        let content = disk.read_value(to_disk_key(hash), wait).await?;
        if ContentHash::compute(seed, &content) != hash {
            tracing::warn!("discarding a damaged entry of the disk cache");
            disk.remove(to_disk_key(hash));
            return None;
        }
        Some(content)
    }

    pub fn insert_in_memory(&self, hash: ContentHash, content: Bytes) {
        self.memory.insert(hash, content);
    }

    /// Queues a write to the disk cache. Waits only while the queue is full, and not for a slow disk.
    pub async fn insert_on_disk(&self, hash: ContentHash, content: Bytes, admission: Admission) {
        if let Some(disk) = &self.disk {
            self.disk_inserts.fetch_add(1, Relaxed);
            disk.offer_value(to_disk_key(hash), content, admission).await;
        }
    }

    pub fn get_disk_error(&self) -> Option<String> {
        let disk = self.disk.as_ref()?;
        disk.describe_slowness().or_else(|| disk.get_last_error())
    }

    pub fn get_metrics(&self) -> CacheMetrics {
        CacheMetrics {
            memory_hits: self.latencies.memory.get_counts().count,
            disk_hits: self.latencies.disk.get_counts().count,
            misses: self.misses.load(Relaxed),
        }
    }

    pub async fn close(&self) {
        self.shutdown.cancel();
        if let Some(disk) = &self.disk {
            wait_unless_slow(disk, disk.close()).await;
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
        let owner = CacheOwner { volume: "volume".into(), role: "writer" };
        let disk = DiskCache::open(directory.path(), owner, 1 << 20).await.unwrap();
        assert!(!disk.is_dropping_values());
        let wait = wait_unless_slow(&disk, std::future::pending());
        timeout(Duration::from_secs(20), wait).await.expect("the wait has a timeout");
    }
}
