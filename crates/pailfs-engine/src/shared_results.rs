//! The query results that the readers of a volume leave for each other. They are opaque here.

use bytes::Bytes;
use quick_cache::Weighter;

use crate::Volume;
use crate::cache::SizeWeighter;

/// The version that a result was computed at, and its bytes.
pub(crate) type SharedResult = (u64, Bytes);

/// The cache's slot and the allocation's header.
const ENTRY_OVERHEAD_BYTES: u64 = 192;

impl<K> Weighter<K, SharedResult> for SizeWeighter {
    fn weight(&self, _: &K, (_, result): &SharedResult) -> u64 {
        result.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

impl Volume {
    /// Returns the result of `key`, unless it was computed at `known_version`.
    pub fn find_result(&self, key: u128, known_version: u64) -> Option<Bytes> {
        let (version, result) = self.cache.resources.results.get(&self.cache.to_memory_key(key))?;
        (version != known_version).then_some(result)
    }

    /// Sets the result of `key`, unless it has one of a later version.
    pub fn store_result(&self, key: u128, version: u64, result: Bytes) {
        let (results, key) = (&self.cache.resources.results, self.cache.to_memory_key(key));
        if results.peek(&key).is_none_or(|(stored_version, _)| stored_version <= version) {
            results.insert(key, (version, result));
        }
    }
}
