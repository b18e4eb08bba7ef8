//! A batch whose index entries are stored before its commit.

mod common;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use common::MemoryBackend;
use pailfs_engine::{ChunkKey, FileId, Options, SortedBatch, Writer};

const CHUNK_COUNT: u64 = 3000;

fn list_keys() -> Vec<ChunkKey> {
    (0..CHUNK_COUNT).map(|index| ChunkKey { file_id: FileId(0), index }).collect()
}

fn generate_content(key: ChunkKey) -> Bytes {
    key.index.to_string().into()
}

#[tokio::test(start_paused = true)]
async fn stores_tables_early_and_publishes_writes_and_deletes_at_once() {
    let backend = Arc::<MemoryBackend>::default();
    let options = Options { table_entry_count: 64, log_object_bytes: 1000, ..Options::default() };
    let writer = Writer::open(&backend.connect_with_options(options)).await.unwrap();
    let first_version = writer.get_snapshot().get_manifest().version;

    let mut batch = SortedBatch::new(&writer, BTreeMap::new());
    for key in list_keys() {
        batch.append_chunk(key, Some(generate_content(key))).await.unwrap();
    }
    assert!(backend.objects.lock().keys().any(|key| key.starts_with("tables/")));
    assert_eq!(writer.get_snapshot().get_manifest().version, first_version);
    batch.commit(Bytes::new()).await.unwrap();
    assert_eq!(writer.get_snapshot().get_manifest().usage.chunk_count, CHUNK_COUNT);

    let is_kept = |key: &ChunkKey| key.index.is_multiple_of(3) && key.index < 2400;
    let mut batch = SortedBatch::new(&writer, BTreeMap::from([(FileId(0), 2400)]));
    for key in list_keys().into_iter().filter(|key| !is_kept(key) && key.index < 2400) {
        batch.append_chunk(key, None).await.unwrap();
    }
    batch.commit(Bytes::new()).await.unwrap();
    let get_content = |key| if is_kept(&key) { generate_content(key) } else { Bytes::new() };
    let expected: Vec<Bytes> = list_keys().into_iter().map(get_content).collect();
    assert_eq!(writer.get_snapshot().read_chunks(&list_keys()).await.unwrap(), expected);

    // Collection fails on this backend, after the flush and the compaction.
    drop(writer.run_maintenance().await);
    let snapshot = writer.get_snapshot();
    assert_eq!(snapshot.read_chunks(&list_keys()).await.unwrap(), expected);
    let live_bytes = expected.iter().map(|content| content.len() as u64).sum();
    let usage = snapshot.get_manifest().usage;
    assert_eq!((usage.chunk_count, usage.live_bytes), (800, live_bytes));
}

#[tokio::test(start_paused = true)]
async fn tiny_chunks_fill_a_log_object_by_their_count() {
    let backend = Arc::<MemoryBackend>::default();
    let options = Options { max_inline_bytes: 0, ..Options::default() };
    let writer = Writer::open(&backend.connect_with_options(options)).await.unwrap();
    let mut batch = SortedBatch::new(&writer, BTreeMap::new());
    for index in 0..=16_384 {
        let key = ChunkKey { file_id: FileId(0), index };
        batch.append_chunk(key, Some("x".into())).await.unwrap();
    }
    batch.commit(Bytes::new()).await.unwrap();
    assert_eq!(backend.objects.lock().keys().filter(|key| key.starts_with("logs/")).count(), 2);
}
