//! The chunks that the disk cache evicts last. See journal/resident-set.md.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::Volume;
use crate::cache::to_disk_key;
use crate::format::{ContentHash, MAX_CHUNK_BYTES};

/// Why chunks are retained. An earlier reason has the first claim on the cache.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum CachePriority {
    /// They are the parts of the chunk index's tables.
    IndexTables,
    /// Other daemons read them from this one.
    PeerShare,
    /// Every open or every lookup can need them.
    ResidentSet,
}

#[derive(Default)]
pub(crate) struct RetainedChunks(Mutex<BTreeMap<CachePriority, Vec<ContentHash>>>);

impl Volume {
    /// Replaces the chunks that are retained for `priority`, whether they are cached now or later.
    /// Has no effect without a disk cache.
    pub fn set_retained_chunks(
        &self,
        priority: CachePriority,
        hashes: impl IntoIterator<Item = ContentHash>,
    ) {
        let Some(disk) = self.cache.get_disk() else { return };
        let (hashes, mut sets) = (Vec::from_iter(hashes), self.cache.retained.0.lock());
        if sets.get(&priority) != Some(&hashes) {
            sets.insert(priority, hashes);
            disk.set_retained_keys(sets.values().flatten().copied().map(to_disk_key));
        }
    }

    /// Returns how many chunks `priority` may have: what the earlier reasons leave of three
    /// quarters of the disk cache.
    pub fn count_retainable_chunks(&self, priority: CachePriority) -> usize {
        let capacity_bytes = self.cache.get_disk().map_or(0, |disk| disk.get_capacity());
        let sets = self.cache.retained.0.lock();
        let claimed_count = sets.range(..priority).map(|(_, hashes)| hashes.len()).sum();
        let limit = capacity_bytes / u64::from(MAX_CHUNK_BYTES) * 3 / 4;
        (limit as usize).saturating_sub(claimed_count)
    }
}
