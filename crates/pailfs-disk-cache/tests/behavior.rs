//! Behavior of the cache on an undamaged disk.

mod common;

use std::fs::File;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use bytes::Bytes;
use common::*;
use pailfs_disk_cache::DiskCache;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::fs::{Advice, fadvise};
use tempfile::tempdir;

#[tokio::test(flavor = "multi_thread")]
async fn values_of_every_size_survive_a_restart() {
    let directory = tempdir().unwrap();
    let lengths = [1, 4095, 4096, 4097, 20_000, BLOCK_BYTES - 1, BLOCK_BYTES];
    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    for (index, length) in (0..).zip(lengths) {
        insert_values(&cache, index..index + 1, length).await;
        assert_eq!(count_hits(&cache, index..index + 1, length).await, 1);
    }
    cache.close().await;

    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    for (index, length) in (0..).zip(lengths) {
        assert_eq!(count_hits(&cache, index..index + 1, length).await, 1, "length {length}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn remove_affects_only_its_key() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    insert_values(&cache, 0..2, 100).await;
    cache.close().await;

    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    cache.remove(make_key(0));
    assert!(!cache.contains(make_key(0)));
    assert_eq!(cache.get(make_key(0)).await, None);
    assert!(cache.contains(make_key(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn zero_capacity_disables_the_cache() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), 0).await.unwrap();
    insert_values(&cache, 0..1, 100).await;
    assert_eq!(count_hits(&cache, 0..1, 100).await, 0);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_burst_of_inserts_loses_nothing() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), GIB).await.unwrap();
    let inserts =
        (0..1000).map(|index| cache.insert(make_key(index), make_value(index, BLOCK_BYTES)));
    futures::future::join_all(inserts).await;
    assert_eq!(count_hits(&cache, 0..1000, BLOCK_BYTES).await, 1000);
}

#[tokio::test(flavor = "multi_thread")]
async fn files_and_directories_are_private() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("cache");
    let cache = open_cache(&directory, 64 * MIB).await.unwrap();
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

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_key_accepts_a_new_value() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), GIB).await.unwrap();
    for index in 0..500 {
        cache.insert(make_key(index), Bytes::from_static(b"incorrect")).await;
        cache.remove(make_key(index));
        insert_values(&cache, index..index + 1, 100).await;
    }
    assert_eq!(count_hits(&cache, 0..500, 100).await, 500);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_oversized_value_is_ignored() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    insert_values(&cache, 0..1, BLOCK_BYTES + 1).await;
    assert!(!cache.contains(make_key(0)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_cache_is_disabled() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    insert_values(&cache, 0..1, 100).await;
    cache.close().await;
    cache.close().await;
    insert_values(&cache, 1..2, 100).await;
    assert_eq!(count_hits(&cache, 0..2, 100).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_error_for_an_unusable_directory_names_it() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let error = open_cache(file.path(), 64 * MIB).await.err().unwrap();
    assert!(error.to_string().contains(file.path().to_str().unwrap()), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn values_outside_the_page_cache_are_readable() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fill_directory(directory.path(), 64 * MIB, 40).await;
    for path in list_files(directory.path()) {
        let file = File::open(path).unwrap();
        file.sync_all().unwrap();
        // The first 64 KiB stay cached, so the non-blocking read of the first slot is partial.
        fadvise(&file, 64 << 10, None, Advice::DontNeed).unwrap();
    }
    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    assert_eq!(count_hits(&cache, 0..40, BLOCK_BYTES).await, 40);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_eviction_never_returns_incorrect_bytes() {
    let directory = tempdir().unwrap();
    let cache = Arc::new(open_cache(directory.path(), 4 * MIB).await.unwrap());
    let run_client = |cache: Arc<DiskCache>, seed| async move {
        let (mut generator, mut hit_count) = (StdRng::seed_from_u64(seed), 0);
        for _ in 0..2000 {
            let index = generator.random_range(0..64);
            let length = if index % 4 == 0 { 20_000 } else { BLOCK_BYTES };
            hit_count += count_hits(&cache, index..index + 1, length).await;
            insert_values(&cache, index..index + 1, length).await;
            if generator.random_bool(0.1) {
                cache.remove(make_key(generator.random_range(0..64)));
            }
        }
        hit_count
    };
    let clients = (0..16).map(|seed| tokio::spawn(run_client(cache.clone(), seed)));
    let hit_counts = futures::future::try_join_all(clients).await.unwrap();
    assert!(hit_counts.iter().sum::<u64>() > 1000, "{hit_counts:?}");
}
