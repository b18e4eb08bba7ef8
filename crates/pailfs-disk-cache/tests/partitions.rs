//! The entries of several volumes in one cache.
#![allow(clippy::unwrap_used)]

mod common;

use common::*;
use pailfs_disk_cache::CacheKey;
use tempfile::tempdir;

#[tokio::test(flavor = "multi_thread")]
async fn a_partition_has_only_its_own_entries_after_a_restart() {
    let directory = tempdir().unwrap();
    let cache = open_cache(directory.path(), 16 * MIB).await.unwrap();
    for partition in [1, 2] {
        cache.insert(CacheKey::new(partition, 7), make_value(partition, 100)).await;
    }
    cache.close().await;
    let cache = open_cache(directory.path(), 16 * MIB).await.unwrap();
    cache.remove_keys(&cache.list_keys(1));
    for (partition, expected) in [(1, None), (2, Some(make_value(2, 100))), (3, None)] {
        assert_eq!(cache.get(CacheKey::new(partition, 7)).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_partition_leaves_an_open_one_its_share() {
    for (is_open, expected_count) in [(true, 8), (false, 0)] {
        let directory = tempdir().unwrap();
        let cache = open_cache(directory.path(), 16 * MIB).await.unwrap();
        let keys = Vec::from_iter((0..8).map(|index| CacheKey::new(1, index)));
        for &key in &keys {
            cache.insert(key, make_value(0, BLOCK_BYTES)).await;
        }
        cache.close().await;
        let cache = open_cache(directory.path(), 16 * MIB).await.unwrap();
        [0, 1].into_iter().for_each(|partition| cache.set_retained_keys(partition, []));
        if !is_open {
            cache.close_partition(1);
        }
        insert_values(&cache, 0..600, BLOCK_BYTES).await;
        assert_eq!(keys.iter().filter(|&&key| cache.contains(key)).count(), expected_count);
    }
}
