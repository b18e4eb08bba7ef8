//! The disk cache keeps a prefetched chunk that is unread over one that has been read once.

mod common;

use std::ops::Range;
use std::sync::Arc;

use common::MemoryBackend;
use pailfs_engine::format::MAX_CHUNK_BYTES;
use pailfs_engine::{
    Batch, CacheOwner, ChunkKey, DiskCache, FileId, Options, Priority, ReadClass, Snapshot, Writer,
};

/// The disk cache has 60 large slots.
const CACHE_BYTES: u64 = 65 * MAX_CHUNK_BYTES as u64;

fn list_keys(indexes: Range<u64>) -> Vec<ChunkKey> {
    indexes.map(|index| ChunkKey { file_id: FileId(0), index }).collect()
}

#[tokio::test]
async fn chunks_that_lookups_have_read_once_are_evicted_before_those_of_a_later_lookup() {
    let (backend, directory) = (Arc::<MemoryBackend>::default(), tempfile::tempdir().unwrap());
    let options = Options { max_inline_bytes: 0, ..Options::default() };
    let writer = Writer::open(&backend.connect_with_options(options.clone())).await.unwrap();
    let mut batch = Batch::default();
    for key in list_keys(0..200) {
        let content = vec![key.index as u8; MAX_CHUNK_BYTES as usize].into();
        batch.chunks.insert(key, writer.stage_chunk(key, content).await.unwrap());
    }
    writer.commit(batch).await.unwrap();
    writer.close().await;

    let owner = CacheOwner { volume: "volume".into(), bucket: None, role: "reader" };
    let disk_cache = DiskCache::open(directory.path(), owner, CACHE_BYTES).await.unwrap();
    // The memory cache holds no chunk.
    let options = Options { memory_limit: 1 << 20, ..options };
    let volume = backend.connect_with_cache(options, Some(disk_cache));
    let snapshot = Snapshot::new_unprotected(&volume, volume.read_manifest().await.unwrap().0);
    for start in (0..200).step_by(40) {
        let keys = list_keys(start..start + 40);
        snapshot.prefetch_chunks(&keys, Priority::Foreground).await.unwrap();
        let miss_count = volume.get_cache_metrics().misses;
        for key in keys {
            snapshot.read_chunks_as(&[key], ReadClass::AFTER_PREFETCH).await.unwrap();
        }
        assert_eq!(volume.get_cache_metrics().misses, miss_count, "start={start}");
    }
    volume.close_cache().await;
}
