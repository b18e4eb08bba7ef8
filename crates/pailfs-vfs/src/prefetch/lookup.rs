//! Downloads the chunks that a client's index lookup has announced. See journal/lookup-prefetch.md.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use pailfs_engine::format::MAX_CHUNK_BYTES;
use pailfs_engine::{ChunkKey, FileId, Priority, ReadClass, Snapshot};

use super::Prefetcher;
use crate::FileRecord;

/// One request fills at most this fraction of the cache, so that its chunks are not evicted unread.
const CACHE_CAPACITY_DIVISOR: u64 = 4;
/// The limit of announced chunks that have not been read. A cancelled lookup never reads its own.
const MAX_UNREAD_COUNT: usize = 16 << 10;
/// How many further chunks of its announcement a read that misses requests again.
const MAX_REPEATED_COUNT: usize = 64;

/// The chunks that lookups have announced and not yet read, each with its whole announcement.
#[derive(Default)]
pub(super) struct LookupChunks(HashMap<(FileId, u64), Arc<[u64]>>);

impl LookupChunks {
    /// Notes a read of `indexes`, and returns its announcement if it is a lookup's.
    pub fn record_read(&mut self, file_id: FileId, indexes: Range<u64>) -> Option<Arc<[u64]>> {
        indexes.filter_map(|index| self.0.remove(&(file_id, index))).last()
    }

    /// Returns the first chunks of `announcement` that have not been read.
    fn list_unread(&self, file_id: FileId, announcement: &[u64]) -> Vec<u64> {
        let unread = announcement.iter().filter(|&&index| self.0.contains_key(&(file_id, index)));
        unread.take(MAX_REPEATED_COUNT).copied().collect()
    }

    fn insert_chunks(&mut self, file_id: FileId, indexes: &[u64]) {
        if self.0.len() > MAX_UNREAD_COUNT {
            self.0.clear();
        }
        let announcement = Arc::<[u64]>::from(indexes);
        self.0.extend(indexes.iter().map(|&index| ((file_id, index), announcement.clone())));
    }
}

impl Prefetcher {
    /// Starts to download the chunks of `file` at `indexes`, at the priority of a read.
    pub fn prefetch_lookup(&self, snapshot: &Snapshot, file: FileRecord, indexes: Vec<u64>) {
        self.shared.state.lock().lookup_chunks.insert_chunks(file.id, &indexes);
        self.download_lookup_chunks(snapshot, file, indexes, Priority::Foreground.into());
    }

    /// Requests the unread chunks of `announcement` again, after one of its reads has missed. Those
    /// that were cached at the time can have been evicted since, and would be read one at a time.
    pub(super) fn repeat_lookup(
        &self,
        snapshot: &Snapshot,
        file: FileRecord,
        announcement: &[u64],
    ) {
        let indexes = self.shared.state.lock().lookup_chunks.list_unread(file.id, announcement);
        if !indexes.is_empty() {
            self.download_lookup_chunks(snapshot, file, indexes, ReadClass::AFTER_PREFETCH);
        }
    }

    fn download_lookup_chunks(
        &self,
        snapshot: &Snapshot,
        file: FileRecord,
        indexes: Vec<u64>,
        class: ReadClass,
    ) {
        let max_bytes = self.volume.get_cache_capacity() / CACHE_CAPACITY_DIVISOR;
        let indexes = indexes.into_iter().take((max_bytes / u64::from(MAX_CHUNK_BYTES)) as usize);
        let keys: Vec<ChunkKey> = indexes.map(|index| file.get_chunk_key(index)).collect();
        self.start_task(snapshot, |_, snapshot| async move {
            snapshot.prefetch_chunks(&keys, class).await
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_finds_the_unread_chunks_of_its_own_announcement() {
        let (mut chunks, file_id) = (LookupChunks::default(), FileId(1));
        chunks.insert_chunks(file_id, &[9, 3, 5, 7]);
        chunks.insert_chunks(file_id, &[4, 6]);
        chunks.record_read(file_id, 3..4);
        let announcement = chunks.record_read(file_id, 9..10).unwrap();
        assert_eq!(chunks.list_unread(file_id, &announcement), [5, 7]);
        assert_eq!(chunks.record_read(file_id, 9..10), None);
    }
}
