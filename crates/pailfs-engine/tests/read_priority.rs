//! A read that needs a queued prefetch takes one round trip, and sends no second request.

mod common;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use common::MemoryBackend;
use futures::future::try_join_all;
use pailfs_engine::{Batch, ChunkKey, FileId, Options, Priority, Snapshot, Writer};
use tokio::time::{Instant, sleep, timeout};

const ROUND_TRIP: Duration = Duration::from_millis(100);
/// As many as the prefetcher has in flight with the default memory limit.
const CHUNK_COUNT: u64 = 512;
const NO_FAULT: &str = "the backend has no fault";

fn create_key(index: u64) -> ChunkKey {
    ChunkKey { file_id: FileId(0), index }
}

fn create_content(index: u64, chunk_bytes: usize) -> Bytes {
    index.to_le_bytes().repeat(chunk_bytes / 8).into()
}

/// Writes the chunks, and returns their snapshot on a connection with empty caches.
async fn open_snapshot(options: Options, chunk_bytes: usize) -> (Arc<MemoryBackend>, Snapshot) {
    let backend = Arc::<MemoryBackend>::default();
    let options = Options { max_inline_bytes: 0, ..options };
    let writer =
        Writer::open(&backend.connect_with_options(options.clone())).await.expect(NO_FAULT);
    let mut batch = Batch::default();
    for key in (0..CHUNK_COUNT).map(create_key) {
        let content = create_content(key.index, chunk_bytes);
        batch.chunks.insert(key, writer.stage_chunk(key, content).await.expect(NO_FAULT));
    }
    writer.commit(batch).await.expect(NO_FAULT);
    writer.close().await;
    let volume = backend.connect_with_options(options);
    let (manifest, _) = volume.read_manifest().await.expect(NO_FAULT);
    *backend.get_delay.lock() = ROUND_TRIP;
    (backend, Snapshot::new_unprotected(&volume, manifest))
}

/// Lowers the limit of reads to one request in flight.
async fn throttle_reads(backend: &MemoryBackend, snapshot: &Snapshot) {
    let store = snapshot.get_volume().get_store().with_priority(Priority::Foreground);
    backend.is_throttling_gets.store(true, Relaxed);
    let reads = try_join_all((0..32).map(|_| store.get("manifest")));
    timeout(ROUND_TRIP * 3 / 2, reads).await.expect_err("every attempt is throttled");
    backend.is_throttling_gets.store(false, Relaxed);
}

/// Prefetches each chunk by itself, and meanwhile reads the chunk at `index`. Returns the duration
/// of that read, and the number of all requests.
async fn read_during_prefetch(
    snapshot: &Snapshot,
    index: u64,
    chunk_bytes: usize,
) -> (Duration, u64) {
    read_beside(Priority::Background, snapshot, index, chunk_bytes).await
}

/// Like [`read_during_prefetch`], for prefetches with `priority`.
async fn read_beside(
    priority: Priority,
    snapshot: &Snapshot,
    index: u64,
    chunk_bytes: usize,
) -> (Duration, u64) {
    let count_requests = || snapshot.get_volume().get_store().get_metrics().requests;
    let initial_request_count = count_requests();
    let prefetch_chunk = |index| {
        let snapshot = snapshot.clone();
        tokio::spawn(async move {
            snapshot.prefetch_chunks(&[create_key(index)], priority).await.expect(NO_FAULT);
        })
    };
    let prefetches: Vec<_> = (0..CHUNK_COUNT).map(prefetch_chunk).collect();
    sleep(ROUND_TRIP / 10).await;
    let started_at = Instant::now();
    let contents = snapshot.read_chunks(&[create_key(index)]).await.expect(NO_FAULT);
    let duration = started_at.elapsed();
    assert_eq!(contents, [create_content(index, chunk_bytes)]);
    try_join_all(prefetches).await.expect("no prefetch panics");
    (duration, count_requests() - initial_request_count)
}

#[tokio::test(start_paused = true)]
async fn read_overtakes_prefetches_that_wait_for_the_request_limit() {
    let (backend, snapshot) = open_snapshot(Options::default(), 8).await;
    snapshot.preload_index().await.unwrap();
    throttle_reads(&backend, &snapshot).await;
    let result = read_during_prefetch(&snapshot, CHUNK_COUNT - 1, 8).await;
    assert_eq!(result, (ROUND_TRIP, CHUNK_COUNT));
}

#[tokio::test(start_paused = true)]
async fn read_overtakes_prefetches_that_wait_for_the_download_buffer() {
    let options = Options { memory_limit: 64 << 20, ..Options::default() };
    let (_, snapshot) = open_snapshot(options, 256 << 10).await;
    snapshot.preload_index().await.unwrap();
    let result = read_during_prefetch(&snapshot, CHUNK_COUNT - 1, 256 << 10).await;
    assert_eq!(result, (ROUND_TRIP, CHUNK_COUNT));
}

#[tokio::test(start_paused = true)]
async fn read_overtakes_a_scan_that_waits_for_the_download_buffer() {
    let options = Options { memory_limit: 32 << 20, ..Options::default() };
    let (_, snapshot) = open_snapshot(options, 256 << 10).await;
    snapshot.preload_index().await.unwrap();
    let result = read_beside(Priority::Scan, &snapshot, CHUNK_COUNT - 1, 256 << 10).await;
    assert_eq!(result, (ROUND_TRIP, CHUNK_COUNT));
}

#[tokio::test(start_paused = true)]
async fn read_overtakes_prefetches_that_wait_for_tables() {
    let options = Options { table_entry_count: 1, ..Options::default() };
    let (backend, snapshot) = open_snapshot(options, 8).await;
    throttle_reads(&backend, &snapshot).await;
    let result = read_during_prefetch(&snapshot, CHUNK_COUNT - 1, 8).await;
    assert_eq!(result, (ROUND_TRIP * 2, CHUNK_COUNT * 2));
}

#[tokio::test(start_paused = true)]
async fn read_shares_a_prefetch_that_is_in_flight() {
    let (_, snapshot) = open_snapshot(Options::default(), 8).await;
    snapshot.preload_index().await.unwrap();
    let result = read_during_prefetch(&snapshot, 0, 8).await;
    assert_eq!(result, (ROUND_TRIP * 9 / 10, CHUNK_COUNT));
}
