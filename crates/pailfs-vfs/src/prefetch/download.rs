//! Speculative downloads, with bounded memory.

use futures::future::try_join_all;
use pailfs_engine::format::MAX_CHUNK_BYTES;
use pailfs_engine::{Admission, ChunkKey, Priority, ReadClass, Result, Snapshot, Volume};
use tokio::sync::Semaphore;

use crate::FileRecord;

pub(super) const BATCH_CHUNK_COUNT: usize = 32;

/// A chunk that could be prefetched, and what that would cost.
#[derive(Debug, Clone, Copy)]
pub(super) struct Candidate {
    pub index: u64,
    pub stored_bytes: u64,
    pub is_cached: bool,
}

/// Looks up the chunks of `file` at `indexes`, and omits holes.
pub(super) async fn find_candidates(
    snapshot: &Snapshot,
    file: &FileRecord,
    indexes: &[u64],
) -> Result<Vec<Candidate>> {
    let chunks = snapshot.find_chunks(&list_keys(file, indexes), Priority::Background).await?;
    let candidates = indexes.iter().zip(chunks).filter_map(|(&index, chunk)| {
        let (stored_bytes, hash) = (chunk?.location.length.into(), chunk?.hash);
        Some(Candidate { index, stored_bytes, is_cached: snapshot.get_volume().is_cached(hash) })
    });
    Ok(candidates.collect())
}

pub(super) fn list_keys(file: &FileRecord, indexes: &[u64]) -> Vec<ChunkKey> {
    indexes.iter().map(|&index| file.get_chunk_key(index)).collect()
}

pub(super) struct Downloader {
    batch_permits: Semaphore,
    pub max_chunks_in_flight: u64,
}

impl Downloader {
    pub fn new(volume: &Volume) -> Self {
        // A cache in memory alone keeps only about a quarter of itself for unused entries.
        let bytes_in_flight =
            (volume.get_options().memory_limit / 8).min(volume.get_cache_capacity() / 4);
        let max_chunks_in_flight = bytes_in_flight / u64::from(MAX_CHUNK_BYTES);
        let batch_count = (max_chunks_in_flight as usize).div_ceil(BATCH_CHUNK_COUNT).max(1);
        Self { batch_permits: Semaphore::new(batch_count), max_chunks_in_flight }
    }

    /// Brings the chunks of `file` at `indexes` into the cache, in that order.
    pub async fn download_chunks(
        &self,
        snapshot: &Snapshot,
        file: &FileRecord,
        indexes: &[u64],
    ) -> Result<()> {
        self.download_with_admission(snapshot, file, indexes, Admission::Normal).await
    }

    /// Like [`Self::download_chunks`], for chunks that can be a long scan's.
    pub async fn download_with_admission(
        &self,
        snapshot: &Snapshot,
        file: &FileRecord,
        indexes: &[u64],
        admission: Admission,
    ) -> Result<()> {
        let class = ReadClass { admission, ..Priority::Background.into() };
        let mut keys = list_keys(file, indexes);
        // More would evict itself before it is read.
        let max_bytes = snapshot.get_volume().get_cache_capacity() / 2;
        keys.truncate((max_bytes / u64::from(MAX_CHUNK_BYTES)) as usize);
        let download_batch = async |batch: &[ChunkKey]| {
            let _permit = self.batch_permits.acquire().await;
            snapshot.prefetch_chunks(batch, class).await
        };
        try_join_all(keys.chunks(BATCH_CHUNK_COUNT).map(download_batch)).await.map(drop)
    }
}
