//! The capacity limit and the eviction policy.

mod common;

use common::*;
use tempfile::tempdir;

#[tokio::test(flavor = "multi_thread")]
async fn disk_usage_approaches_but_never_exceeds_the_capacity() {
    for capacity_bytes in [MIB, 3 * MIB + 1, 32 * MIB] {
        let directory = tempdir().unwrap();
        let cache = open_cache(directory.path(), capacity_bytes).await.unwrap();
        for index in 0..600 {
            let length = [BLOCK_BYTES, 32 << 10][index as usize % 2];
            insert_values(&cache, index..index + 1, length).await;
            assert!(get_allocated_bytes(directory.path()) <= capacity_bytes);
        }
        cache.close().await;
        let allocated_bytes = get_allocated_bytes(directory.path());
        assert!((capacity_bytes * 3 / 4..=capacity_bytes).contains(&allocated_bytes));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_capacity_is_not_preallocated() {
    for capacity_bytes in [2048 * GIB, u64::MAX] {
        let directory = tempdir().unwrap();
        fill_directory(directory.path(), capacity_bytes, 2).await;
        let files = list_files(directory.path());
        let total_length: u64 = files.iter().map(|path| path.metadata().unwrap().len()).sum();
        assert!((MIB / 2..MIB).contains(&total_length), "{total_length}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_smaller_capacity_truncates_the_cache() {
    let directory = tempdir().unwrap();
    fill_directory(directory.path(), 64 * MIB, 200).await;
    let cache = open_cache(directory.path(), 8 * MIB).await.unwrap();
    assert!(get_allocated_bytes(directory.path()) <= 8 * MIB);
    assert!(count_hits(&cache, 0..200, BLOCK_BYTES).await >= 24);
}

#[tokio::test(flavor = "multi_thread")]
async fn small_values_use_unused_large_slots() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    insert_values(&cache, 0..300, 100).await;
    cache.close().await;
    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    assert_eq!(count_hits(&cache, 0..300, 100).await, 300);
}

#[tokio::test(flavor = "multi_thread")]
async fn frequently_read_entries_survive_a_stream_of_inserts() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), 128 * MIB).await.unwrap();
    insert_values(&cache, 0..50, BLOCK_BYTES).await;
    for first_index in (50..3000).step_by(50) {
        insert_values(&cache, first_index..first_index + 50, BLOCK_BYTES).await;
        assert_eq!(count_hits(&cache, 0..50, BLOCK_BYTES).await, 50);
    }
    assert!(!cache.contains(make_key(50)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_burst_survives_in_a_cache_full_of_frequently_read_entries() {
    let directory = tempdir().unwrap();
    fill_directory(directory.path(), 64 * MIB, 240).await;
    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    for _ in 0..3 {
        assert!(count_hits(&cache, 0..230, BLOCK_BYTES).await > 220);
    }
    insert_values(&cache, 1000..1050, BLOCK_BYTES).await;
    cache.close().await;
    let cache = open_cache(directory.path(), 64 * MIB).await.unwrap();
    assert_eq!(count_hits(&cache, 1000..1050, BLOCK_BYTES).await, 50);
}
