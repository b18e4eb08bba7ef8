//! Several caches in one directory, and the return of disk space.
#![allow(clippy::unwrap_used)]

mod common;

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};

use common::*;
use futures::future::join_all;
use pailfs_disk_cache::DiskCache;
use tempfile::tempdir;

async fn open_volume(directory: &Path, volume: &str, capacity_bytes: u64) -> DiskCache {
    DiskCache::open(directory, make_owner(volume, "reader"), capacity_bytes).await.unwrap()
}

async fn open_role(directory: &Path, role: &'static str) -> DiskCache {
    DiskCache::open(directory, make_owner("volume", role), GIB).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_entries_return_their_space_and_stay_removed() {
    let directory = tempdir().unwrap();
    fill_directory(directory.path(), GIB, 100).await;
    let cache = open_cache(directory.path(), GIB).await.unwrap();
    let mut dead_keys = cache.list_keys(0);
    (90..100).for_each(|index| dead_keys.remove_key(make_key(index)));
    cache.remove_keys(&dead_keys);
    cache.run_maintenance().await;
    assert!(get_allocated_bytes(directory.path()) < 3 * MIB);
    cache.close().await;

    let cache = open_cache(directory.path(), GIB).await.unwrap();
    assert_eq!(count_hits(&cache, 0..90, BLOCK_BYTES).await, 0);
    insert_values(&cache, 100..190, BLOCK_BYTES).await;
    assert_eq!(count_hits(&cache, 90..190, BLOCK_BYTES).await, 100);
    cache.close().await;
    let files = list_files(directory.path());
    let total_length: u64 = files.iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(total_length < 26 * MIB, "the holes were not reused: {total_length}");
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_growth_never_exceeds_the_largest_capacity() {
    for _ in 0..10 {
        let directory = tempdir().unwrap();
        let caches = ["a", "b", "c", "d"].map(|name| open_volume(directory.path(), name, 32 * MIB));
        let caches = join_all(caches).await;
        join_all(caches.iter().map(|cache| insert_values(cache, 0..200, BLOCK_BYTES))).await;
        join_all(caches.iter().map(DiskCache::close)).await;
        let allocated_bytes = get_allocated_bytes(directory.path());
        assert!((16 * MIB..=32 * MIB).contains(&allocated_bytes), "{allocated_bytes}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_cache_yields_an_equal_share_to_a_new_one() {
    let directory = tempdir().unwrap();
    let first_cache = open_volume(directory.path(), "a", 32 * MIB).await;
    insert_values(&first_cache, 0..500, BLOCK_BYTES).await;
    let second_cache = open_volume(directory.path(), "b", 32 * MIB).await;
    // An equal share is 59 large slots.
    wait_until(async || {
        first_cache.run_maintenance().await;
        second_cache.run_maintenance().await;
        insert_values(&second_cache, 0..200, BLOCK_BYTES).await;
        second_cache.count_keys() >= 56
    })
    .await;
    assert!(first_cache.count_keys() >= 50, "{}", first_cache.count_keys());
    join_all([first_cache.close(), second_cache.close()]).await;
    assert!(get_allocated_bytes(directory.path()) <= 32 * MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_cache_loses_only_the_space_that_another_one_needs() {
    let directory = tempdir().unwrap();
    fill_directory(directory.path(), 64 * MIB, 239).await;
    let small_cache = open_volume(directory.path(), "small", 8 * MIB).await;
    insert_values(&small_cache, 0..100, BLOCK_BYTES).await;
    small_cache.close().await;
    assert!(get_allocated_bytes(directory.path()) <= 64 * MIB);
    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    assert!(count_hits(&cache, 0..239, BLOCK_BYTES).await >= 239 - 32);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_prefers_its_own_cache_and_otherwise_adopts_an_idle_one() {
    let directory = tempdir().unwrap();
    let writer = open_role(directory.path(), "writer").await;
    insert_values(&writer, 0..10, 100).await;
    writer.close().await;
    let reader = open_role(directory.path(), "reader").await;
    let writer = open_role(directory.path(), "writer").await;
    insert_values(&writer, 10..30, 100).await;
    join_all([reader.close(), writer.close()]).await;

    for (role, expected_count) in [("writer", 20), ("reader", 10)] {
        let cache = open_role(directory.path(), role).await;
        assert_eq!(count_hits(&cache, 0..30, 100).await, expected_count, "{role}");
        cache.close().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expired_cache_is_removed_and_foreign_files_stay() {
    let directory = tempdir().unwrap();
    fill_directory(directory.path(), GIB, 10).await;
    for path in list_files(directory.path()) {
        let last_use = SystemTime::now() - Duration::from_secs(8 * 24 * 60 * 60);
        File::open(path).unwrap().set_modified(last_use).unwrap();
    }
    let foreign_files = ["2027/notes.txt", "backup/262144.data0"].map(|n| directory.path().join(n));
    for path in &foreign_files {
        fs::create_dir(path.parent().unwrap()).unwrap();
        fs::write(path, "content").unwrap();
    }
    let _cache = open_volume(directory.path(), "other", GIB).await;
    assert!(foreign_files.iter().all(|path| path.exists()));
    assert_eq!(directory.path().read_dir().unwrap().count(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn maintenance_recreates_a_deleted_directory_unless_the_cache_is_closed() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("cache");
    let cache = open_cache(&directory, GIB).await.unwrap();
    fs::remove_dir_all(&directory).unwrap();
    cache.run_maintenance().await;
    insert_values(&cache, 0..10, BLOCK_BYTES).await;
    cache.close().await;
    assert_eq!(cache.get_last_error(), None);
    let reopened_cache = open_cache(&directory, GIB).await.unwrap();
    assert_eq!(count_hits(&reopened_cache, 0..10, BLOCK_BYTES).await, 10);

    fs::remove_dir_all(&directory).unwrap();
    cache.run_maintenance().await;
    assert!(!directory.exists());
}
