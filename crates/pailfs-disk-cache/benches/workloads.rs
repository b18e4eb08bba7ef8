//! Measures the cache on the workloads of a mount. The files go to `TMPDIR`.
//!
//! `cargo bench -p pailfs-disk-cache [-- checkpoint|eviction|open]`
#![allow(clippy::unwrap_used)]

#[path = "../tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::time::{Duration, Instant};

use common::*;
use futures::{StreamExt, stream};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::tempdir;

const CHECKPOINT_BLOCK_COUNT: u64 = 8700;

#[tokio::main(worker_threads = 8)]
async fn main() {
    let selection = std::env::args().nth(1).filter(|argument| !argument.starts_with('-'));
    let is_selected = |name: &str| selection.as_ref().is_none_or(|selected| selected == name);
    if is_selected("checkpoint") {
        tokio::spawn(measure_checkpoint()).await.unwrap();
    }
    if is_selected("eviction") {
        tokio::spawn(measure_eviction()).await.unwrap();
    }
    if is_selected("open") {
        tokio::spawn(measure_open()).await.unwrap();
    }
}

/// Runs `operation` for each index below `count` in `concurrency` tasks, and returns GB/s.
async fn measure_throughput<F>(count: u64, concurrency: usize, operation: impl Fn(u64) -> F) -> f64
where
    F: Future<Output = ()> + Send + 'static,
{
    let start = Instant::now();
    let tasks = stream::iter(0..count).map(|index| tokio::spawn(operation(index)));
    tasks.buffer_unordered(concurrency).for_each(|result| async { result.unwrap() }).await;
    (count * BLOCK_BYTES as u64) as f64 / start.elapsed().as_secs_f64() / 1e9
}

/// Inserts a checkpoint, reads it one block at a time, then scans it concurrently.
async fn measure_checkpoint() {
    let directory = tempdir().unwrap();
    let cache = Arc::new(open_cache(directory.path(), 20 * GIB).await.unwrap());
    for (first_index, concurrency) in [(0, 1), (CHECKPOINT_BLOCK_COUNT, 16)] {
        let throughput = measure_throughput(CHECKPOINT_BLOCK_COUNT, concurrency, |offset| {
            let (cache, index) = (cache.clone(), first_index + offset);
            async move { insert_values(&cache, index..index + 1, BLOCK_BYTES).await }
        })
        .await;
        println!("insert, concurrency {concurrency}: {throughput:.2} GB/s");
    }

    let mut latencies = Vec::new();
    for index in 0..CHECKPOINT_BLOCK_COUNT {
        let start = Instant::now();
        let value = cache.get(make_key(index)).await;
        latencies.push(start.elapsed());
        assert!(value == Some(make_value(index, BLOCK_BYTES)), "index {index} is missing");
    }
    latencies.sort();
    let [median, p99, maximum] = [50, 99, 100].map(|p| latencies[(latencies.len() - 1) * p / 100]);
    println!("get, concurrency 1: median {median:.0?}, p99 {p99:.0?}, maximum {maximum:.0?}");

    let throughput = measure_throughput(8 * CHECKPOINT_BLOCK_COUNT, 256, |offset| {
        let (cache, index) = (cache.clone(), offset % (2 * CHECKPOINT_BLOCK_COUNT));
        async move { assert_eq!(count_hits(&cache, index..index + 1, BLOCK_BYTES).await, 1) }
    })
    .await;
    println!("get, concurrency 256: {throughput:.2} GB/s");
    let (thread_count, peak_kib) = (read_process_status("Threads"), read_process_status("VmHWM"));
    println!("threads: {thread_count}, peak memory: {} MiB", peak_kib / 1024);
    cache.close().await;
}

/// Alternates a Zipf-distributed read over four times the capacity with an insert that is never read.
async fn measure_eviction() {
    const REQUEST_COUNT: u64 = 20_000;
    const KEY_COUNT: u64 = 4096;
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), 256 * MIB).await.unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut hit_count = 0;
    for unread_index in KEY_COUNT..KEY_COUNT + REQUEST_COUNT {
        let index = (KEY_COUNT as f64).powf(random.random()) as u64;
        match count_hits(&cache, index..index + 1, BLOCK_BYTES).await {
            0 => insert_values(&cache, index..index + 1, BLOCK_BYTES).await,
            _ => hit_count += 1,
        }
        insert_values(&cache, unread_index..unread_index + 1, BLOCK_BYTES).await;
    }
    println!("hit ratio: {:.1}%", 100.0 * f64::from(hit_count) / REQUEST_COUNT as f64);
    cache.close().await;
}

/// Opens an empty 2 TB cache, and a cache with as many entries as 20 GiB of blocks.
async fn measure_open() {
    for (capacity_bytes, entry_count) in [(2_000_000_000_000, 0), (20 * GIB, 81_920)] {
        let directory = tempdir().unwrap();
        let cache = open_cache(directory.path(), capacity_bytes).await.unwrap();
        insert_values(&cache, 0..entry_count, 16 << 10).await;
        cache.close().await;
        drop(cache);
        tokio::time::sleep(Duration::from_millis(100)).await;

        let start = Instant::now();
        let cache = open_cache(directory.path(), capacity_bytes).await.unwrap();
        let elapsed = start.elapsed();
        assert_eq!(count_hits(&cache, 0..entry_count, 16 << 10).await, entry_count);
        println!("open, capacity {capacity_bytes}, {entry_count} entries: {elapsed:.1?}");
        cache.close().await;
    }
}
