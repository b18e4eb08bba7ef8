//! A chunk index that exceeds the table cache is read from the disk cache.

mod common;

use std::path::Path;
use std::sync::Arc;

use common::MemoryBackend;
use pailfs_engine::{
    Batch, CacheOwner, ChunkKey, DiskCache, FileId, Options, Priority, Snapshot, Writer,
};

const CHUNK_COUNT: u64 = 2048;
const TABLE_COUNT: u64 = 32;
const NO_FAULT: &str = "neither the backend nor the disk has a fault";

fn create_options() -> Options {
    let table_entry_count = (CHUNK_COUNT / TABLE_COUNT) as usize;
    Options { table_entry_count, max_inline_bytes: 0, ..Options::default() }
}

fn list_keys() -> Vec<ChunkKey> {
    (0..CHUNK_COUNT).map(|index| ChunkKey { file_id: FileId(0), index }).collect()
}

/// Returns the number of requests of a preload, and of the lookups of all chunks after it.
async fn count_requests(backend: &Arc<MemoryBackend>, directory: &Path) -> (u64, u64) {
    let owner = CacheOwner { volume: "volume".into(), bucket: None, role: "reader" };
    let disk_cache = DiskCache::open(directory, owner, 64 << 20).await.expect(NO_FAULT);
    // The table cache holds about three tables.
    let options = Options { memory_limit: 24 << 10, ..create_options() };
    let volume = backend.connect_with_cache(options, Some(disk_cache));
    let (manifest, _) = volume.read_manifest().await.expect(NO_FAULT);
    let snapshot = Snapshot::new_unprotected(&volume, manifest);
    let get_request_count = || volume.get_store().get_metrics().requests;
    let initial_count = get_request_count();
    snapshot.preload_index().await.expect(NO_FAULT);
    let preloaded_count = get_request_count();
    for key in list_keys() {
        let chunks = snapshot.find_chunks(&[key], Priority::Foreground).await.expect(NO_FAULT);
        assert_eq!(chunks[0].map(|chunk| u64::from(chunk.length)), Some(key.index % 7 + 1));
    }
    volume.close_cache().await;
    (preloaded_count - initial_count, get_request_count() - preloaded_count)
}

#[tokio::test]
async fn lookups_send_no_request_unless_the_disk_cache_is_damaged() {
    let (backend, directory) = (Arc::<MemoryBackend>::default(), tempfile::tempdir().unwrap());
    let writer = Writer::open(&backend.connect_with_options(create_options())).await.unwrap();
    let mut batch = Batch::default();
    for key in list_keys() {
        let content = vec![1; key.index as usize % 7 + 1].into();
        batch.chunks.insert(key, writer.stage_chunk(key, content).await.unwrap());
    }
    writer.commit(batch).await.unwrap();
    writer.close().await;

    assert_eq!(count_requests(&backend, directory.path()).await, (TABLE_COUNT, 0));
    assert_eq!(count_requests(&backend, directory.path()).await, (0, 0));

    let list_paths = |path: &Path| path.read_dir().unwrap().map(|entry| entry.unwrap().path());
    for path in list_paths(directory.path()).flat_map(|subdirectory| list_paths(&subdirectory)) {
        if path.extension().is_some_and(|extension| extension.to_string_lossy().starts_with("data"))
        {
            std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
        }
    }
    let (preload_count, lookup_count) = count_requests(&backend, directory.path()).await;
    assert!(preload_count + lookup_count >= TABLE_COUNT);
}
