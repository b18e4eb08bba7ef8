//! Behavior of the cache on an undamaged disk.

mod common;

use std::os::unix::fs::PermissionsExt;

use common::*;
use pailfs_disk_cache::DiskCache;
use tempfile::tempdir;

#[tokio::test(flavor = "multi_thread")]
async fn values_of_every_size_survive_a_restart() {
    let directory = tempdir().unwrap();
    let lengths = [1, 4095, 4096, 4097, 20_000, BLOCK_BYTES - 1, BLOCK_BYTES];
    let cache = DiskCache::open(directory.path(), 64 * MIB).await.unwrap();
    for (index, length) in (0..).zip(lengths) {
        insert_values(&cache, index..index + 1, length).await;
        assert_eq!(count_hits(&cache, index..index + 1, length).await, 1);
    }
    cache.close().await;

    let cache = DiskCache::open(directory.path(), 64 * MIB).await.unwrap();
    for (index, length) in (0..).zip(lengths) {
        assert_eq!(count_hits(&cache, index..index + 1, length).await, 1, "length {length}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn remove_affects_only_its_key() {
    let directory = tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), 64 * MIB).await.unwrap();
    insert_values(&cache, 0..2, 100).await;
    cache.close().await;

    let cache = DiskCache::open(directory.path(), 64 * MIB).await.unwrap();
    cache.remove(make_key(0));
    assert!(!cache.contains(make_key(0)));
    assert_eq!(cache.get(make_key(0)).await, None);
    assert!(cache.contains(make_key(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn zero_capacity_disables_the_cache() {
    let directory = tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), 0).await.unwrap();
    insert_values(&cache, 0..1, 100).await;
    assert_eq!(count_hits(&cache, 0..1, 100).await, 0);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_burst_of_inserts_loses_nothing() {
    let directory = tempdir().unwrap();
    let cache = DiskCache::open(directory.path(), GIB).await.unwrap();
    let inserts =
        (0..1000).map(|index| cache.insert(make_key(index), make_value(index, BLOCK_BYTES)));
    futures::future::join_all(inserts).await;
    assert_eq!(count_hits(&cache, 0..1000, BLOCK_BYTES).await, 1000);
}

#[tokio::test(flavor = "multi_thread")]
async fn files_and_directories_are_private() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("cache");
    let cache = DiskCache::open(&directory, 64 * MIB).await.unwrap();
    insert_values(&cache, 0..1, 100).await;
    cache.close().await;

    let get_mode = |path: &std::path::Path| path.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(get_mode(&directory), 0o700);
    let files = list_files(&directory);
    assert!(!files.is_empty());
    for file in files {
        assert_eq!((get_mode(&file), get_mode(file.parent().unwrap())), (0o600, 0o700));
    }
}
