//! Which downloads of the resident set a reader awaits before it serves a checkpoint.

#[path = "../../pailfs-engine/tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::time::Duration;

use common::MemoryBackend;
use pailfs_engine::{CacheOwner, DiskCache, Options, Priority};
use pailfs_vfs::{GroupKind, GroupPart, SnapshotSet, WritableDirectory, WritableFile};
use tokio::time::sleep;

const NO_FAULT: &str = "neither the backend nor the disk has a fault";
/// Sixteen batches. The reader has one of them in flight.
const CHUNK_COUNT: u64 = 512;
const MEMORY_LIMIT: u64 = 64 << 20;

async fn write_chunk(file: &WritableFile, index: u64, generation: u64) {
    let content = [index, generation].map(u64::to_le_bytes).concat();
    let offset = file.get_record().grid.get_chunk_range(index).start;
    file.write_at(offset, content.into()).await.expect(NO_FAULT);
}

/// Sends all chunks as one group, and waits for the preloads. Returns which chunks are cached then.
async fn open_checkpoint(snapshots: &SnapshotSet) -> Vec<bool> {
    let directory = snapshots.wait_for_snapshot(Duration::ZERO).await.expect(NO_FAULT);
    let (file, indexes) = (directory.namespace.files["data"], Vec::from_iter(1..=CHUNK_COUNT));
    let keys: Vec<_> = indexes.iter().map(|&index| file.get_chunk_key(index)).collect();
    let snapshot = directory.get_snapshot().expect(NO_FAULT);
    let chunks = snapshot.find_chunks(&keys, Priority::Foreground).await.expect(NO_FAULT);
    let ((table, name), total_count) = (Default::default(), indexes.len());
    let part = GroupPart { kind: GroupKind::Index, table, name, position: 0, total_count, indexes };
    directory.retain_chunks(&file, part).expect(NO_FAULT);
    snapshots.wait_for_preloads().await;
    chunks.iter().flatten().map(|chunk| snapshot.get_volume().is_cached(chunk.hash)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_awaits_its_rewritten_chunks_and_not_the_first_download() {
    let (backend, directory) = (Arc::<MemoryBackend>::default(), tempfile::tempdir().unwrap());
    let options = Options { max_inline_bytes: 0, ..Options::default() };
    let writer = WritableDirectory::open(&backend.connect_with_options(options)).await.unwrap();
    let file = writer.create_file("data").unwrap();
    for index in 1..=CHUNK_COUNT {
        write_chunk(&file, index, 0).await;
    }
    file.sync().await.unwrap();

    let owner = CacheOwner { volume: "volume".into(), bucket: None, role: "reader" };
    let disk_cache = DiskCache::open(directory.path(), owner, 512 << 20).await.unwrap();
    let options = Options { memory_limit: MEMORY_LIMIT, ..Options::default() };
    let volume = backend.connect_with_cache(options, Some(disk_cache));
    let snapshots = SnapshotSet::open(&volume).await.unwrap();
    *backend.get_delay.lock() = Duration::from_millis(100);
    assert!(open_checkpoint(&snapshots).await.contains(&false));

    write_chunk(&file, CHUNK_COUNT, 1).await;
    file.sync().await.unwrap();
    let is_cached = open_checkpoint(&snapshots).await;
    assert!(is_cached.contains(&false));
    assert_eq!(is_cached.last(), Some(&true));

    sleep(Duration::from_secs(5)).await;
    assert_eq!(open_checkpoint(&snapshots).await, [true; CHUNK_COUNT as usize]);
    volume.close_cache().await;
}
