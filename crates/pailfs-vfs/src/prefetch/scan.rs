//! Downloads the chunks that a client's table scan has announced. See journal/scan-prefetch.md.

use std::collections::BTreeSet;

use pailfs_engine::{FileId, Snapshot};

use super::Prefetcher;
use super::read_ahead::Read;
use crate::FileRecord;

/// One scan's unread chunks fill at most this fraction of the cache, so that they are not evicted.
const CACHE_CAPACITY_DIVISOR: u64 = 8;
/// A scan that ends early leaves unread chunks behind.
const MAX_UNREAD_COUNT: usize = 64 << 10;

/// The chunks that scans have announced and not yet read.
#[derive(Default)]
pub(super) struct ScanChunks(BTreeSet<(FileId, u64)>);

impl ScanChunks {
    /// Notes `read`, and returns whether it is a scan's.
    pub fn record_read(&mut self, read: &Read) -> bool {
        read.indexes.clone().filter(|&index| self.0.remove(&(read.file_id, index))).count() > 0
    }

    fn insert_chunks(&mut self, file_id: FileId, indexes: &[u64]) {
        if self.0.len() > MAX_UNREAD_COUNT {
            self.0.clear();
        }
        self.0.extend(indexes.iter().map(|&index| (file_id, index)));
    }
}

impl Prefetcher {
    /// Starts to download the chunks of `file` at `indexes`, in that order. Returns how many bytes
    /// a scan may request ahead of its reads.
    pub fn prefetch_scan(&self, snapshot: &Snapshot, file: FileRecord, indexes: Vec<u64>) -> u64 {
        self.shared.state.lock().scan_chunks.insert_chunks(file.id, &indexes);
        self.start_task(snapshot, |shared, snapshot| async move {
            shared.scan_downloader.download_chunks(&snapshot, &file, &indexes).await
        });
        self.volume.get_cache_capacity() / CACHE_CAPACITY_DIVISOR
    }
}
