//! Deterministic values and file inspection, shared by the tests and the benchmark.
#![allow(dead_code, clippy::unwrap_used)]

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use pailfs_disk_cache::{CacheOwner, DiskCache};

pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;
pub const BLOCK_BYTES: usize = 256 << 10;

/// Returns a distinct, uniformly distributed key for each `index`.
pub fn make_key(index: u64) -> u128 {
    u128::from(index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
}

/// Returns the key of `index`, repeated up to `length` bytes.
pub fn make_value(index: u64, length: usize) -> Bytes {
    Bytes::from(make_key(index).to_le_bytes().repeat(length.div_ceil(16))).slice(..length)
}

pub fn make_owner(volume: &str, role: &'static str) -> CacheOwner {
    CacheOwner { volume: volume.into(), bucket: None, role }
}

pub async fn open_cache(directory: &Path, capacity_bytes: u64) -> std::io::Result<DiskCache> {
    DiskCache::open(directory, make_owner("volume", "reader"), capacity_bytes).await
}

pub async fn insert_values(cache: &DiskCache, indexes: Range<u64>, length: usize) {
    for index in indexes {
        cache.insert(make_key(index), make_value(index, length)).await;
    }
}

/// Opens a cache, inserts the blocks `0..block_count` and closes it.
pub async fn fill_directory(directory: &Path, capacity_bytes: u64, block_count: u64) {
    let cache = open_cache(directory, capacity_bytes).await.unwrap();
    insert_values(&cache, 0..block_count, BLOCK_BYTES).await;
    cache.close().await;
}

/// Polls `condition` until it is true. Panics after 60 s.
pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition().await {
        assert!(Instant::now() < deadline, "condition is still false after 60 s");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Reads `indexes` one at a time and counts the hits. Panics if a hit has incorrect bytes.
pub async fn count_hits(cache: &DiskCache, indexes: Range<u64>, length: usize) -> u64 {
    let mut hit_count = 0;
    for index in indexes {
        if let Some(value) = cache.get(make_key(index)).await {
            assert!(value == make_value(index, length), "incorrect value for index {index}");
            hit_count += 1;
        }
    }
    hit_count
}

/// Lists the files in the subdirectories of `directory`.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let list = |path: &Path| path.read_dir().unwrap().map(|entry| entry.unwrap().path());
    list(directory).flat_map(|subdirectory| list(&subdirectory)).collect()
}

/// Returns the disk space that the files in `directory` occupy.
pub fn get_allocated_bytes(directory: &Path) -> u64 {
    list_files(directory).iter().map(|path| path.metadata().unwrap().blocks() * 512).sum()
}

/// Returns a numeric field of `/proc/self/status`, such as `Threads` or `VmHWM` (in KiB).
pub fn read_process_status(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}
