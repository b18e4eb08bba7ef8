//! Snapshots: reads at one version, and the record of which versions are in use.

mod unleased;

use std::collections::BTreeMap;
use std::convert::identity;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use pailfs_store::Priority;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::format::{ChunkRef, Manifest, TableRef};
use crate::index::PRELOAD_BATCH_SIZE;
use crate::lease::LeaseTerm;
use crate::options::compute_lease_validity;
use crate::{ChunkKey, ReadClass, Result, Version, Volume};

/// The number of live snapshots of each version. The process's lease covers all of them.
#[derive(Default)]
pub(crate) struct VersionPins(Mutex<BTreeMap<Version, usize>>);

impl VersionPins {
    pub fn get_oldest_version(&self) -> Version {
        self.0.lock().keys().next().copied().unwrap_or_default()
    }
}

/// An immutable view of a volume. Its objects are protected while a clone of it exists and the
/// reader or writer that it came from is open.
#[derive(Clone)]
pub struct Snapshot(Arc<PinnedManifest>);

/// A reference to a [`Snapshot`] that does not keep its version in use.
pub(crate) struct WeakSnapshot(Weak<PinnedManifest>);

impl WeakSnapshot {
    pub fn upgrade(&self) -> Option<Snapshot> {
        self.0.upgrade().map(Snapshot)
    }
}

struct PinnedManifest {
    volume: Arc<Volume>,
    manifest: Manifest,
    pins: Arc<VersionPins>,
    /// The reader's lease under which `manifest` was read.
    lease_term: Option<Arc<LeaseTerm>>,
}

impl Drop for PinnedManifest {
    fn drop(&mut self) {
        let mut counts = self.pins.0.lock();
        match counts.get_mut(&self.manifest.version) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(counts.remove(&self.manifest.version)),
        }
    }
}

impl Snapshot {
    pub(crate) fn new(volume: &Arc<Volume>, manifest: Manifest, pins: &Arc<VersionPins>) -> Self {
        Self::new_with_lease(volume, manifest, pins, None)
    }

    /// Creates a snapshot that expires with `lease_term`.
    pub(crate) fn new_with_lease(
        volume: &Arc<Volume>,
        manifest: Manifest,
        pins: &Arc<VersionPins>,
        lease_term: Option<Arc<LeaseTerm>>,
    ) -> Self {
        *pins.0.lock().entry(manifest.version).or_default() += 1;
        volume.record_commit_time(&manifest);
        let pinned =
            PinnedManifest { volume: volume.clone(), manifest, pins: pins.clone(), lease_term };
        let snapshot = Self(Arc::new(pinned));
        volume.cache.protect_snapshot(&snapshot);
        snapshot
    }

    pub(crate) fn downgrade(&self) -> WeakSnapshot {
        WeakSnapshot(Arc::downgrade(&self.0))
    }

    /// Creates a snapshot that no lease covers. Its reads fail if an object has been collected.
    pub fn new_unprotected(volume: &Arc<Volume>, manifest: Manifest) -> Self {
        Self::new(volume, manifest, &Arc::default())
    }

    /// Returns the manifest.
    pub fn get_manifest(&self) -> &Manifest {
        &self.0.manifest
    }

    /// Returns the connection that the snapshot reads through.
    pub fn get_volume(&self) -> &Arc<Volume> {
        &self.0.volume
    }

    pub(crate) fn get_lease_term(&self) -> Option<&Arc<LeaseTerm>> {
        self.0.lease_term.as_ref()
    }

    /// Returns the time until the snapshot expires unless its lease is renewed, or `None` if it
    /// does not come from a reader.
    pub fn get_lease_remaining(&self) -> Option<Duration> {
        self.get_lease_term().map(|term| term.get_remaining())
    }

    /// Returns how long a snapshot of its reader stays readable after it is handed out.
    pub fn get_lease_duration(&self) -> Duration {
        let configured = self.get_volume().options.lease_duration;
        self.get_lease_term().map_or(configured, |term| term.get_duration())
    }

    /// Returns by how much a renewal exceeds [`Self::get_lease_duration`].
    pub fn get_lease_slack(&self) -> Duration {
        let duration = self.get_lease_duration();
        compute_lease_validity(duration) - duration
    }

    /// Fails if the lease has ended, which is permanent. Reads can still succeed.
    pub fn check_lease(&self) -> Result<()> {
        self.get_lease_term().map_or(Ok(()), |term| term.check_validity())
    }

    /// Returns the index entry of each of `keys`, or `None` for a key that has no chunk.
    pub async fn find_chunks(
        &self,
        keys: &[ChunkKey],
        priority: Priority,
    ) -> Result<Vec<Option<ChunkRef>>> {
        let PinnedManifest { volume, manifest, .. } = &*self.0;
        let lookup = volume.find_chunks(&manifest.chunks.layers, keys, priority);
        let has_table = |table: &TableRef<ChunkKey>| volume.is_table_cached(table);
        let is_cached = || manifest.chunks.list_tables().all(has_table);
        self.limit_unleased_read(is_cached, lookup).await
    }

    /// Returns the content of each of `keys`. A key that has no chunk has no bytes.
    pub async fn read_chunks(&self, keys: &[ChunkKey]) -> Result<Vec<Bytes>> {
        self.read_chunks_as(keys, Priority::Foreground.into()).await
    }

    /// Like [`Self::read_chunks`], for a read that can be a scan's.
    pub async fn read_chunks_as(&self, keys: &[ChunkKey], class: ReadClass) -> Result<Vec<Bytes>> {
        self.check_access()?;
        // An object that is missing after the lease has ended was collected, and is not damage.
        self.load_chunks(keys, class).await.or_else(|error| self.check_lease().and(Err(error)))
    }

    async fn load_chunks(&self, keys: &[ChunkKey], class: ReadClass) -> Result<Vec<Bytes>> {
        let volume = self.get_volume();
        let chunks = self.find_chunks(keys, Priority::Foreground).await?;
        let mut contents = vec![Bytes::new(); keys.len()];
        let (mut missing_positions, mut missing_chunks) = (Vec::new(), Vec::new());
        for (position, chunk) in chunks.into_iter().enumerate() {
            let Some(chunk) = chunk else { continue };
            if let Some(content) = volume.cache.get(volume.get_hash_seed(), chunk.hash, class).await
            {
                contents[position] = content;
            } else if let Some(content) = self.read_inline_chunk(&chunk) {
                contents[position] = content?;
            } else {
                missing_positions.push(position);
                missing_chunks.push((Some(keys[position]), chunk));
            }
        }
        if !missing_chunks.is_empty() {
            let _waiting = volume.waiting_reads.clone();
            crate::misses::record_miss();
            let (latencies, started_at) = (volume.get_read_latencies(), Instant::now());
            let is_cached = || missing_chunks.iter().all(|(_, chunk)| volume.is_cached(chunk.hash));
            let fetch = self.fetch_chunks(&missing_chunks, class, identity);
            let fetched = self.limit_unleased_read(is_cached, fetch).await?;
            if class.priority == Priority::Scan {
                &latencies.remote_scan
            } else {
                &latencies.remote
            }
            .record_duration(started_at.elapsed());
            for (position, content) in missing_positions.into_iter().zip(fetched) {
                contents[position] = content;
            }
        }
        Ok(contents)
    }

    /// Brings the chunks of `keys` into the cache, all at once.
    pub async fn prefetch_chunks(
        &self,
        keys: &[ChunkKey],
        class: impl Into<ReadClass>,
    ) -> Result<()> {
        self.cache_chunks(keys, class.into(), true).await
    }

    /// Like [`Self::prefetch_chunks`], but neither asks nor waits for peers.
    pub async fn prefetch_from_store(&self, keys: &[ChunkKey], priority: Priority) -> Result<()> {
        self.cache_chunks(keys, priority.into(), false).await
    }

    async fn cache_chunks(
        &self,
        keys: &[ChunkKey],
        class: ReadClass,
        uses_peers: bool,
    ) -> Result<()> {
        let volume = self.get_volume();
        let mut missing_chunks = Vec::new();
        for (&key, chunk) in keys.iter().zip(self.find_chunks(keys, class.priority).await?) {
            let Some(chunk) = chunk else { continue };
            if volume.cache.contains(chunk.hash) {
                // A client is about to read it, so the other downloads must not evict it.
                if class.priority == Priority::Foreground && class.is_new_use() {
                    volume.cache.record_access(chunk.hash);
                }
                continue;
            }
            match self.read_inline_chunk(&chunk) {
                Some(content) => {
                    volume.cache.insert_on_disk(chunk.hash, content?, class.admission).await
                }
                None => missing_chunks.push((uses_peers.then_some(key), chunk)),
            }
        }
        self.fetch_chunks(&missing_chunks, class, drop).await.map(drop)
    }

    /// Loads the tables of the chunk index, newest first, as far as the cache holds them. An index
    /// that exceeds it goes to the disk cache first.
    pub async fn preload_index(&self) -> Result<()> {
        let PinnedManifest { volume, manifest, .. } = &*self.0;
        let mut remaining_bytes = volume.options.get_table_cache_bytes() / 2;
        let tables: Vec<_> = manifest.chunks.list_tables().collect();
        if tables.iter().map(|table| u64::from(table.size)).sum::<u64>() > remaining_bytes {
            volume.preload_tables_to_disk(&tables).await?;
        }
        let mut missing_tables = Vec::new();
        for table in tables {
            let Some(rest) = remaining_bytes.checked_sub(table.size.into()) else { break };
            remaining_bytes = rest;
            if !volume.cache.has_table(table.object_id) {
                missing_tables.push(table);
            }
        }
        for batch in missing_tables.chunks(PRELOAD_BATCH_SIZE) {
            try_join_all(batch.iter().map(|t| volume.load_table(t, Priority::Background))).await?;
        }
        Ok(())
    }

    /// Returns the content of `chunk` if the manifest carries its object.
    pub(crate) fn read_inline_chunk(&self, chunk: &ChunkRef) -> Option<Result<Bytes>> {
        let PinnedManifest { volume, manifest, .. } = &*self.0;
        let object = manifest.inline_objects.get(&chunk.location.object_id)?;
        let stored = chunk.location.slice_from(object, 0);
        let content = volume.decode_chunk(chunk, stored.as_deref());
        Some(content.inspect(|content| volume.cache.insert_in_memory(chunk.hash, content.clone())))
    }
}
