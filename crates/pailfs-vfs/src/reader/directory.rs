//! The immutable files of one snapshot.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use pailfs_duckdb::file_names::is_wal_name;
use pailfs_duckdb::version_series::{find_first_version, is_own_version, is_same_series};
use pailfs_engine::format::Manifest;
use pailfs_engine::{ChunkKey, Priority, Snapshot, Version};
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::Xxh3;

use crate::grid::{Span, slice_spans};
use crate::prefetch::{Client, GroupPart, Prefetcher, ScanId};
use crate::{Error, FileRecord, Namespace, Result};

/// How many chunks a digest looks up before it yields. All clients request thousands of digests of
/// a new checkpoint at once, which would otherwise occupy every thread, and stall all reads.
const DIGEST_BATCH_SIZE: usize = 1024;

/// The files as one sync left them.
pub struct SnapshotDirectory {
    /// The version of that sync.
    pub version: Version,
    /// The first version in the series of `version`. Earlier numbers can be another volume's.
    pub first_version: Version,
    /// The [`Manifest::get_series_id`] of that sync.
    pub series_id: u64,
    /// The origin of the source's sync, if the volume is a replica.
    source_origin: Option<String>,
    /// The files.
    pub namespace: Namespace,
    /// `None` once the snapshot is released.
    snapshot: RwLock<Option<Snapshot>>,
    /// The manifests that clients could reopen, each until its token is dropped.
    pinned_manifests: Mutex<Vec<(Weak<Version>, Snapshot)>>,
    prefetcher: Arc<Prefetcher>,
}

impl SnapshotDirectory {
    pub(super) fn new(snapshot: Snapshot, prefetcher: Arc<Prefetcher>) -> Result<Self> {
        let manifest = snapshot.get_manifest();
        let (version, namespace) = (manifest.get_visible_version(), Namespace::decode(manifest)?);
        let first_versions = match manifest.get_source_commit() {
            Some(_) => &namespace.source_first_versions,
            None => &Vec::from_iter(manifest.first_version.map(|first| first.0)),
        };
        Ok(Self {
            version,
            first_version: Version(find_first_version(version.0, first_versions)),
            series_id: manifest.get_series_id(),
            source_origin: manifest.get_source_commit().map(|commit| commit.origin.clone()),
            namespace,
            snapshot: RwLock::new(Some(snapshot)),
            pinned_manifests: Mutex::default(),
            prefetcher,
        })
    }

    /// Whether `manifest` is in the series of this snapshot. A follower of an earlier release drops the
    /// series id of the sync that it takes over, so the same sync of the source counts too.
    pub(super) fn is_in_series_of(&self, manifest: &Manifest) -> bool {
        self.series_id == manifest.get_series_id()
            || manifest.get_source_commit().is_some_and(|commit| {
                commit.version == self.version.0
                    && Some(&commit.origin) == self.source_origin.as_ref()
            })
    }

    /// Whether the manifest meets `predicate`. A rebase can change the result.
    pub(super) fn matches_manifest(&self, predicate: fn(&Manifest) -> bool) -> bool {
        self.snapshot.read().as_ref().is_some_and(|snapshot| predicate(snapshot.get_manifest()))
    }

    /// Whether a follower is about to replace these files, whose numbers its source can have too.
    pub fn is_replacing_series(&self) -> bool {
        self.matches_manifest(Manifest::is_replacing_series)
    }

    /// Returns the versions in the series of `version` that this snapshot or its source has had.
    fn find_version_range(&self, version: u64) -> Option<RangeInclusive<u64>> {
        if self.is_replacing_series() {
            return None;
        }
        if is_same_series(self.version.0, version) {
            return Some(self.first_version.0..=self.version.0);
        }
        let Namespace { source_versions, source_first_versions, .. } = &self.namespace;
        let last_version =
            *source_versions.iter().find(|&&other| is_same_series(other, version))?;
        Some(find_first_version(last_version, source_first_versions)..=last_version)
    }

    /// Whether the snapshot has the commit `min_version` of this volume, or of a source of its files.
    pub fn has_version(&self, min_version: u64) -> bool {
        min_version == 0
            || self
                .find_version_range(min_version)
                .is_some_and(|range| range.contains(&min_version))
    }

    /// Returns why the snapshot lacks `min_version`, if that is a version of another volume.
    pub fn describe_missing_source_version(&self, min_version: u64) -> Option<String> {
        let version = self.version;
        if min_version != 0 && self.is_replacing_series() {
            return Some(format!(
                "min_version={min_version} cannot be compared with version {version}: a follower is \
                 replacing this volume's files, and has not copied a version of its source yet"
            ));
        }
        if is_own_version(min_version, self.first_version.0) || self.has_version(min_version) {
            return None;
        }
        let range = self.find_version_range(min_version);
        let last_version = range.map(|range| *range.end()).filter(|&last| last < min_version);
        Some(match last_version {
            Some(copied_version) => format!(
                "version {version} has the commits of its source, parent or published branch up to \
                 version {copied_version}, which is below min_version={min_version}; read that \
                 volume, or repeat `pailfs copy` or `pailfs branch publish`"
            ),
            None => format!(
                "min_version={min_version} is no version of this volume, which has version \
                 {version}, or of a source, a parent or a published branch that it has recorded"
            ),
        })
    }

    /// Returns the engine's snapshot.
    pub fn get_snapshot(&self) -> Result<Snapshot> {
        self.snapshot.read().clone().ok_or(Error::SnapshotReleased(self.version))
    }

    /// Returns the engine's snapshot, and a token that has the version of its manifest. While the
    /// token exists and the directory is retained, the lease covers that manifest, despite a rebase.
    pub fn pin_manifest(&self) -> Result<(Snapshot, Arc<Version>)> {
        let mut pinned_manifests = self.pinned_manifests.lock();
        let snapshot = self.get_snapshot()?;
        let token = Arc::new(snapshot.get_manifest().version);
        pinned_manifests.push((Arc::downgrade(&token), snapshot.clone()));
        Ok((snapshot, token))
    }

    pub(super) fn release_unused_manifests(&self) {
        let mut pinned_manifests = self.pinned_manifests.lock();
        pinned_manifests
            .retain(|(token, pin)| token.strong_count() > 0 && pin.check_lease().is_ok());
    }

    /// Returns the time until the snapshot's lease ends unless it is renewed.
    pub(super) fn get_lease_remaining(&self) -> Option<Duration> {
        self.snapshot.read().as_ref()?.get_lease_remaining()
    }

    /// Whether `file` is one of DuckDB's write-ahead logs.
    pub fn is_wal(&self, file: &FileRecord) -> bool {
        self.namespace.files.iter().any(|(name, other)| other.id == file.id && is_wal_name(name))
    }

    /// Returns up to `length` bytes of `file` at `offset`, in consecutive segments.
    pub async fn read_at(
        &self,
        file: &FileRecord,
        offset: u64,
        length: usize,
    ) -> Result<Vec<Bytes>> {
        self.read_for_client(file, offset, length, Client::Internal).await
    }

    /// Like [`Self::read_at`], for a `client` whose scans are kept apart from other reads.
    pub async fn read_for_client(
        &self,
        file: &FileRecord,
        offset: u64,
        length: usize,
        client: Client,
    ) -> Result<Vec<Bytes>> {
        let spans = file.grid.split_range(file.clamp_range(offset, length));
        let keys: Vec<ChunkKey> = spans.iter().map(|span| file.get_chunk_key(span.index)).collect();
        let snapshot = self.get_snapshot()?;
        let start_read = |class| snapshot.read_chunks_as(&keys, class);
        let read = self.prefetcher.observe_read(&snapshot, file, &spans, client, start_read);
        Ok(slice_spans(&spans, &read.await?))
    }

    /// Starts to download the blocks of `file` at `offsets`, which the scan `id` will read.
    pub fn prefetch_scan(&self, file: &FileRecord, id: ScanId, offsets: &[u64]) -> Result<()> {
        let indexes: Vec<u64> =
            offsets.iter().map(|&offset| file.grid.find_index(offset)).collect();
        self.prefetcher.prefetch_scan(&self.get_snapshot()?, *file, id, &indexes);
        Ok(())
    }

    /// Adds `part` to the resident set. Returns whether its group's next part is needed.
    pub fn retain_chunks(&self, file: &FileRecord, part: GroupPart) -> Result<bool> {
        Ok(self.prefetcher.retain_chunks(&self.get_snapshot()?, *file, part))
    }

    /// Starts to download the blocks of `file` at `offsets`, which an index lookup will read.
    pub fn prefetch_lookup(&self, file: &FileRecord, offsets: &[u64]) -> Result<()> {
        let indexes = offsets.iter().map(|&offset| file.grid.find_index(offset)).collect();
        self.prefetcher.prefetch_lookup(&self.get_snapshot()?, *file, indexes);
        Ok(())
    }

    /// Returns a digest of the first `length` bytes of `file`. Equal digests prove equal bytes.
    /// Only the last chunk is read: the index has the hashes of the others.
    pub async fn digest_prefix(&self, file: &FileRecord, length: u64) -> Result<u128> {
        let length = length.min(file.size);
        let last_index = file.grid.find_index(length);
        let keys: Vec<ChunkKey> = (0..last_index).map(|index| file.get_chunk_key(index)).collect();
        let snapshot = self.get_snapshot()?;
        let mut hasher = Xxh3::with_seed(snapshot.get_manifest().volume_id.0);
        hasher.update(&length.to_le_bytes());
        for chunk in snapshot.find_chunks(&keys, Priority::Foreground).await? {
            hasher.update(&chunk.map_or([0; 16], |chunk| chunk.hash.0));
        }
        let start = file.grid.get_chunk_range(last_index).start;
        let segments = self.read_at(file, start, (length - start) as usize).await?;
        segments.iter().for_each(|segment| hasher.update(segment));
        Ok(hasher.digest128())
    }

    /// Returns a digest of the `block_bytes` at each of `offsets`, from the hashes of their chunks.
    pub async fn digest_blocks(
        &self,
        file: &FileRecord,
        block_bytes: u32,
        offsets: &[u64],
    ) -> Result<Vec<u128>> {
        let split_block =
            |&offset: &u64| file.grid.split_range(file.clamp_range(offset, block_bytes as usize));
        let blocks: Vec<_> = offsets.iter().map(split_block).collect();
        let keys: Vec<ChunkKey> =
            blocks.iter().flatten().map(|span| file.get_chunk_key(span.index)).collect();
        let snapshot = self.get_snapshot()?;
        let mut chunks = Vec::with_capacity(keys.len());
        for batch in keys.chunks(DIGEST_BATCH_SIZE) {
            if !chunks.is_empty() {
                tokio::task::yield_now().await;
            }
            chunks.extend(snapshot.find_chunks(batch, Priority::Foreground).await?);
        }
        let mut chunks = chunks.into_iter();
        let digest_block = |spans: &Vec<Span>| {
            let mut hasher = Xxh3::new();
            for (span, chunk) in spans.iter().zip(&mut chunks) {
                hasher.update(&chunk.map_or([0; 16], |chunk| chunk.hash.0));
                hasher.update(&span.range.start.to_le_bytes());
                hasher.update(&span.range.end.to_le_bytes());
            }
            hasher.digest128()
        };
        Ok(blocks.iter().map(digest_block).collect())
    }

    /// Reads through `candidate` from now on, if it has the same content, and a newer manifest
    /// or a lease that replaces an expired or a shorter one.
    pub(super) fn rebase(&self, candidate: Snapshot) {
        let manifest = candidate.get_manifest();
        if let Some(snapshot) = &mut *self.snapshot.write()
            && manifest.get_visible_version() == self.version
            && (manifest.version > snapshot.get_manifest().version
                || snapshot.check_lease().is_err() && candidate.check_lease().is_ok()
                || manifest.version == snapshot.get_manifest().version
                    && candidate.get_lease_id() != snapshot.get_lease_id()
                    && candidate.get_lease_remaining() > snapshot.get_lease_remaining())
        {
            *snapshot = candidate;
        }
    }

    /// Starts to load what a client needs to open the snapshot, unless that has been done.
    pub(super) fn start_prefetch(&self) {
        if let Ok(snapshot) = self.get_snapshot() {
            self.prefetcher.prefetch_snapshot(&snapshot, &self.namespace);
        }
    }

    /// Keeps the snapshot readable from the caches, and stops protecting it in the bucket.
    pub(super) fn detach_from_lease(&self) {
        let mut snapshot = self.snapshot.write();
        *snapshot = snapshot.as_ref().map(Snapshot::detach_from_lease);
        drop(snapshot);
        self.pinned_manifests.lock().clear();
    }

    pub(super) fn release(&self) {
        *self.snapshot.write() = None;
        self.pinned_manifests.lock().clear();
    }
}
