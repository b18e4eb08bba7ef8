//! The key of an entry, and the partitions that keep the entries of volumes apart.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Identifies an entry. Keys of different partitions never match, whatever their hashes are.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct CacheKey {
    pub(crate) partition: u64,
    pub(crate) hash: u64,
}

impl CacheKey {
    /// Returns the key of `content_hash` in `partition`.
    pub fn new(partition: u64, content_hash: u128) -> Self {
        Self { partition, hash: xxh3_64_with_seed(&content_hash.to_le_bytes(), partition) }
    }
}

/// The key in partition 0.
impl From<u128> for CacheKey {
    fn from(content_hash: u128) -> Self {
        Self::new(0, content_hash)
    }
}

/// For each partition that is in use, the keys that are exempt from eviction.
pub(crate) type RetainedKeyMap = HashMap<u64, Arc<HashSet<CacheKey>>>;

/// The partitions that are in use. Locked after a slab's state, never before.
#[derive(Default)]
pub(crate) struct OpenPartitions(pub(crate) RwLock<RetainedKeyMap>);

impl OpenPartitions {
    pub(crate) fn is_retained(&self, key: CacheKey) -> bool {
        self.0.read().get(&key.partition).is_some_and(|keys| keys.contains(&key))
    }
}
