//! Deleted, truncated and overwritten files, while the cache is open and while it is closed.
#![allow(clippy::unwrap_used)]

mod common;

use std::fs;
use std::path::Path;

use common::*;
use tempfile::tempdir;

const BLOCK_COUNT: u64 = 20;

/// Applies `damage` to the files whose extension starts with `prefix`, then checks that a caller
/// that verifies and replaces values restores the whole cache.
async fn check_recovery(damage: fn(&Path, usize), allows_incorrect_bytes: bool) {
    for prefix in ["index", "data", ""] {
        for reopens_after_damage in [false, true] {
            let directory = tempdir().unwrap();
            fill_directory(directory.path(), 16 * MIB, BLOCK_COUNT).await;
            let mut cache = open_cache(directory.path(), 16 * MIB).await.unwrap();
            for path in list_files(directory.path()) {
                if path.extension().unwrap().to_str().unwrap().starts_with(prefix) {
                    damage(&path, path.metadata().unwrap().len() as usize);
                }
            }
            if reopens_after_damage {
                cache.close().await;
                cache = open_cache(directory.path(), 16 * MIB).await.unwrap();
            }
            for index in 0..BLOCK_COUNT {
                let expected = make_value(index, BLOCK_BYTES);
                if cache.get(make_key(index)).await.is_some_and(|value| value != expected) {
                    assert!(allows_incorrect_bytes && prefix != "index", "prefix {prefix:?}");
                    cache.remove(make_key(index));
                }
            }
            insert_values(&cache, 0..BLOCK_COUNT, BLOCK_BYTES).await;
            assert_eq!(count_hits(&cache, 0..BLOCK_COUNT, BLOCK_BYTES).await, BLOCK_COUNT);
            cache.close().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_files_cause_only_misses() {
    check_recovery(|path, _| fs::remove_file(path).unwrap(), false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn truncated_files_cause_only_misses() {
    let truncate_file = |path: &Path, length| {
        let file = fs::OpenOptions::new().write(true).open(path).unwrap();
        file.set_len(length as u64 / 3).unwrap();
    };
    check_recovery(truncate_file, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn overwritten_files_are_repaired_by_remove_and_insert() {
    check_recovery(|path, length| fs::write(path, vec![0; length]).unwrap(), true).await;
    check_recovery(|path, length| fs::write(path, vec![0xff; length + 99]).unwrap(), true).await;
    let randomize_file = |path: &Path, length| {
        let mut bytes = vec![0; length];
        rand::fill(&mut bytes[..]);
        fs::write(path, bytes).unwrap();
    };
    check_recovery(randomize_file, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_cache_in_a_recreated_directory_is_independent() {
    let directory = tempdir().unwrap();
    fill_directory(directory.path(), 16 * MIB, BLOCK_COUNT).await;
    let cache = open_cache(directory.path(), 16 * MIB).await.unwrap();
    fs::remove_dir_all(directory.path()).unwrap();
    let second_cache = open_cache(directory.path(), 16 * MIB).await.unwrap();
    insert_values(&second_cache, 100..200, BLOCK_BYTES).await;
    second_cache.close().await;
    assert_eq!(count_hits(&cache, 0..BLOCK_COUNT, BLOCK_BYTES).await, BLOCK_COUNT);
}
