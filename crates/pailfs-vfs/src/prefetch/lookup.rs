//! Downloads the chunks that a client's index lookup has announced. See journal/lookup-prefetch.md.

use std::collections::HashSet;
use std::ops::Range;

use pailfs_engine::format::MAX_CHUNK_BYTES;
use pailfs_engine::{ChunkKey, FileId, Priority, Snapshot};

use super::Prefetcher;
use crate::FileRecord;

/// One request fills at most this fraction of the cache, so that its chunks are not evicted unread.
const CACHE_CAPACITY_DIVISOR: u64 = 4;
/// A lookup that is cancelled leaves unread chunks behind.
const MAX_UNREAD_COUNT: usize = 16 << 10;

/// The chunks that lookups have announced and not yet read.
#[derive(Default)]
pub(super) struct LookupChunks(HashSet<(FileId, u64)>);

impl LookupChunks {
    /// Notes a read of `indexes`, and returns whether it is a lookup's.
    pub fn record_read(&mut self, file_id: FileId, indexes: Range<u64>) -> bool {
        indexes.filter(|&index| self.0.remove(&(file_id, index))).count() > 0
    }

    fn insert_chunks(&mut self, file_id: FileId, indexes: &[u64]) {
        if self.0.len() > MAX_UNREAD_COUNT {
            self.0.clear();
        }
        self.0.extend(indexes.iter().map(|&index| (file_id, index)));
    }
}

impl Prefetcher {
    /// Starts to download the chunks of `file` at `indexes`, at the priority of a read.
    pub fn prefetch_lookup(&self, snapshot: &Snapshot, file: FileRecord, indexes: Vec<u64>) {
        self.shared.state.lock().lookup_chunks.insert_chunks(file.id, &indexes);
        let max_bytes = self.volume.get_cache_capacity() / CACHE_CAPACITY_DIVISOR;
        let indexes = indexes.into_iter().take((max_bytes / u64::from(MAX_CHUNK_BYTES)) as usize);
        let keys: Vec<ChunkKey> = indexes.map(|index| file.get_chunk_key(index)).collect();
        self.start_task(snapshot, |_, snapshot| async move {
            snapshot.prefetch_chunks(&keys, Priority::Foreground).await
        });
    }
}
