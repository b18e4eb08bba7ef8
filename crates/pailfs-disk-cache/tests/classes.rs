//! Transient and retained entries.

mod common;

use std::ops::Range;

use common::*;
use pailfs_disk_cache::{Admission, DiskCache};
use tempfile::tempdir;

/// Has 119 slots for blocks.
const CAPACITY_BYTES: u64 = 32 * MIB;

/// Inserts one block at a time, so that the order of the writes is that of `indexes`.
async fn write_blocks(cache: &DiskCache, indexes: Range<u64>, admission: Admission) {
    for index in indexes {
        let value = make_value(index, BLOCK_BYTES);
        cache.insert_with_admission(make_key(index), value.clone(), admission).await;
        wait_until(async || value.is_unique()).await;
    }
}

fn count_present(cache: &DiskCache, indexes: Range<u64>) -> usize {
    indexes.filter(|&index| cache.contains(make_key(index))).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn transient_entries_take_the_free_space_and_an_eighth_of_a_full_cache() {
    for (normal_count, expected_counts) in [(40, (40, 79)), (119, (105, 14))] {
        let directory = tempdir().unwrap();
        let cache = open_cache(directory.path(), CAPACITY_BYTES).await.unwrap();
        write_blocks(&cache, 0..normal_count, Admission::Normal).await;
        write_blocks(&cache, 1000..1300, Admission::Transient).await;
        let newest_indexes = 1300 - expected_counts.1 as u64..1300;
        let counts = (count_present(&cache, 0..119), count_present(&cache, newest_indexes));
        assert_eq!(counts, expected_counts);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transient_entry_is_evicted_first_unless_it_has_been_read() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), CAPACITY_BYTES).await.unwrap();
    write_blocks(&cache, 0..109, Admission::Normal).await;
    write_blocks(&cache, 1000..1010, Admission::Transient).await;
    assert!(cache.get(make_key(1000)).await.is_some());
    assert!(cache.peek(make_key(1001)).await.is_some());
    write_blocks(&cache, 109..118, Admission::Normal).await;
    assert_eq!(count_present(&cache, 0..1001), 119);
}

#[tokio::test(flavor = "multi_thread")]
async fn retained_keys_survive_until_they_are_released() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), CAPACITY_BYTES).await.unwrap();
    write_blocks(&cache, 0..40, Admission::Normal).await;
    cache.set_retained_keys(0, (0..80).map(make_key));
    write_blocks(&cache, 40..80, Admission::Transient).await;
    write_blocks(&cache, 1000..1300, Admission::Normal).await;
    assert_eq!(count_present(&cache, 0..80), 80);
    cache.set_retained_keys(0, (0..10).map(make_key));
    write_blocks(&cache, 2000..2300, Admission::Normal).await;
    assert_eq!((count_present(&cache, 0..10), count_present(&cache, 10..80)), (10, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_is_full_of_retained_entries_still_admits_new_ones() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), CAPACITY_BYTES).await.unwrap();
    cache.set_retained_keys(0, (0..200).map(make_key));
    write_blocks(&cache, 0..200, Admission::Normal).await;
    write_blocks(&cache, 1000..1001, Admission::Normal).await;
    assert_eq!(count_present(&cache, 1000..1001), 1);
}
