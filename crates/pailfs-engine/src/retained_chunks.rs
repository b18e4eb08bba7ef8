//! The chunks that the disk cache evicts last. See journal/resident-set.md.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::Volume;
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

impl RetainedChunks {
    pub fn count_chunks(&self) -> usize {
        self.0.lock().values().map(Vec::len).sum()
    }
}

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
            let chunk_count = hashes.len();
            let previous_count = sets.insert(priority, hashes).map_or(0, |hashes| hashes.len());
            let keys = sets.values().flatten().map(|hash| u128::from_le_bytes(hash.0));
            disk.set_retained_keys(self.cache.partition, keys);
            let mut volumes = self.cache.resources.volumes.lock();
            volumes.retained_count = volumes.retained_count + chunk_count - previous_count;
        }
    }

    /// Returns how many chunks `priority` may have: what the earlier reasons leave of this volume's
    /// share. All volumes divide three quarters of the disk cache: each gets an equal part, or
    /// what the others leave.
    pub fn count_retainable_chunks(&self, priority: CachePriority) -> usize {
        let capacity_bytes = self.cache.get_disk().map_or(0, |disk| disk.get_capacity());
        let sets = self.cache.retained.0.lock();
        let claimed_count = sets.range(..priority).map(|(_, hashes)| hashes.len()).sum();
        let limit = (capacity_bytes / u64::from(MAX_CHUNK_BYTES) * 3 / 4) as usize;
        let own_count: usize = sets.values().map(Vec::len).sum();
        let volumes = self.cache.resources.volumes.lock();
        let unclaimed_count = limit.saturating_sub(volumes.retained_count - own_count);
        unclaimed_count.max(limit / volumes.count_partitions()).saturating_sub(claimed_count)
    }
}
