//! How far ahead of a table scan its blocks are announced. See journal/scan-prefetch.md.
//!
//! A batch index is the position of a row group in the scan's order, from 1. It also counts the
//! row groups that the scan's filters prune.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::DatabaseFiles;

/// The window must exceed DuckDB's own read-ahead, which only `memory_limit` bounds, so that the
/// daemon attributes those reads to the scan. The daemon downloads a smaller window.
const MAX_WINDOW_BYTES: u64 = 8 << 30;
/// The first window of a scan that can end early. It grows by `GROWTH_FACTOR` times what is read.
const INITIAL_WINDOW_BYTES: u64 = 32 << 20;
const GROWTH_FACTOR: u64 = 4;
/// Bounds the time that a selective scan spends on listing row groups that it then prunes.
const MAX_ROW_GROUP_COUNT: u64 = 1024;
/// Listing an ordered scan's blocks sorts all row groups, and most such scans end before this one.
const MIN_ORDERED_BATCH_INDEX: u64 = 4;
/// The downloads start once blocks of this size have been listed.
const REQUEST_BYTES: u64 = 8 << 20;
/// A scan leaves at least this fraction of DuckDB's buffer pool filled with its blocks.
const KEPT_POOL_DIVISOR: u64 = 8;
const MAX_REQUEST_OFFSET_COUNT: usize = 16 << 10;

static NEXT_SCAN_ID: AtomicU64 = AtomicU64::new(0);

/// How likely a scan is to read its table to the end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ScanKind {
    /// Its consumer, such as an aggregate, reads all rows.
    Drained,
    /// A `LIMIT` or the client can end it at any row.
    Streamed,
    /// It starts with the row groups that are the most likely to satisfy `ORDER BY ... LIMIT`.
    Ordered,
}

/// The blocks of one scan that the daemon has been told of, and the scan has not reached.
pub struct ScanWindow {
    files: Arc<dyn DatabaseFiles>,
    id: u64,
    block_bytes: u64,
    kind: ScanKind,
    /// The highest batch index that the scan has reached.
    position: u64,
    /// The batch index and the bytes of each row group in the window.
    row_groups: VecDeque<(u64, u64)>,
    pending_bytes: u64,
    consumed_bytes: u64,
    unsent_offsets: Vec<u64>,
}

impl ScanWindow {
    /// Returns an empty window on the database file of `files`.
    pub fn new(files: Arc<dyn DatabaseFiles>, block_bytes: u64, kind: ScanKind) -> Self {
        Self {
            files,
            id: NEXT_SCAN_ID.fetch_add(1, Relaxed),
            block_bytes,
            kind,
            position: 0,
            row_groups: VecDeque::new(),
            pending_bytes: 0,
            consumed_bytes: 0,
            unsent_offsets: Vec::new(),
        }
    }

    /// Notes that the scan has reached `batch_index`. Returns whether to add row groups now.
    pub fn record_position(&mut self, batch_index: u64) -> bool {
        if batch_index <= self.position {
            return false;
        }
        self.position = batch_index;
        while let Some(&(index, bytes)) = self.row_groups.front()
            && index < batch_index
        {
            self.row_groups.pop_front();
            self.pending_bytes -= bytes;
            self.consumed_bytes += bytes;
        }
        // Refilling in steps lets adjacent blocks share a download.
        self.pending_bytes <= self.get_limit_bytes() / 8 * 7
            && (self.kind != ScanKind::Ordered || batch_index >= MIN_ORDERED_BATCH_INDEX)
    }

    /// Whether the row group after `batch_index` belongs in the window.
    pub fn has_capacity(&self, batch_index: u64) -> bool {
        self.pending_bytes < self.get_limit_bytes()
            && batch_index < self.position + MAX_ROW_GROUP_COUNT
    }

    /// Whether the scan should unload the blocks that it has read from DuckDB's buffer pool, which
    /// holds `used_bytes` of `max_bytes`. A scan's first blocks stay, so a repeated one ends up cached.
    pub fn should_unload_blocks(&self, used_bytes: u64, max_bytes: u64) -> bool {
        self.consumed_bytes > max_bytes / KEPT_POOL_DIVISOR && used_bytes > max_bytes / 4 * 3
    }

    /// Adds the blocks at the file `offsets`, which the row group at `batch_index` needs.
    pub fn add_row_group(&mut self, batch_index: u64, offsets: &[u64]) {
        let mut offsets = offsets.to_vec();
        // Small segments share a block.
        offsets.sort_unstable();
        offsets.dedup();
        let bytes = offsets.len() as u64 * self.block_bytes;
        self.row_groups.push_back((batch_index, bytes));
        self.pending_bytes += bytes;
        self.unsent_offsets.extend(offsets);
        if self.unsent_offsets.len() as u64 * self.block_bytes >= REQUEST_BYTES {
            self.send_blocks();
        }
    }

    /// Sends the added blocks to the daemon, which answers without waiting for the store.
    pub fn send_blocks(&mut self) {
        let offsets = std::mem::take(&mut self.unsent_offsets);
        for request in offsets.chunks(MAX_REQUEST_OFFSET_COUNT) {
            // The scan's own reads report an error, or recover from it.
            self.files.prefetch_scan(self.id, request).unwrap_or(());
        }
    }

    fn get_limit_bytes(&self) -> u64 {
        match self.kind {
            ScanKind::Drained => MAX_WINDOW_BYTES,
            _ => MAX_WINDOW_BYTES.min(INITIAL_WINDOW_BYTES + GROWTH_FACTOR * self.consumed_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use pailfs_client::Result;
    use parking_lot::Mutex;

    use super::*;
    use crate::File;

    const MIB: u64 = 1 << 20;

    struct Daemon {
        offsets: Mutex<Vec<u64>>,
    }

    impl DatabaseFiles for Daemon {
        fn open_file(self: Arc<Self>, _: &str, _: bool) -> Result<Option<Box<dyn File>>> {
            Ok(None)
        }

        fn prefetch_scan(&self, _: u64, offsets: &[u64]) -> Result<()> {
            self.offsets.lock().extend(offsets);
            Ok(())
        }
    }

    /// Returns how many row groups of one block are announced when the scan is at `position`.
    fn count_announced(kind: ScanKind, block_bytes: u64, position: u64) -> u64 {
        let daemon = Arc::new(Daemon { offsets: Mutex::default() });
        let (mut window, mut last_index) = (ScanWindow::new(daemon.clone(), block_bytes, kind), 0);
        for batch_index in 1..=position {
            if window.record_position(batch_index) {
                while window.has_capacity(last_index) {
                    last_index += 1;
                    window.add_row_group(last_index, &[last_index, last_index]);
                }
                window.send_blocks();
            }
        }
        assert_eq!(*daemon.offsets.lock(), Vec::from_iter(1..=last_index));
        last_index
    }

    #[test]
    fn the_first_window_depends_on_the_kind_of_scan() {
        let kinds = [ScanKind::Drained, ScanKind::Streamed, ScanKind::Ordered];
        assert_eq!(kinds.map(|kind| count_announced(kind, 16 * MIB, 1)), [512, 2, 0]);
    }

    #[test]
    fn the_window_of_a_long_scan_grows_to_the_maximum() {
        for kind in [ScanKind::Streamed, ScanKind::Ordered] {
            assert!((1448..=1512).contains(&count_announced(kind, 16 * MIB, 1000)));
        }
    }

    #[test]
    fn the_window_respects_the_row_group_limit() {
        assert_eq!(count_announced(ScanKind::Drained, 16 << 10, 1), 1025);
    }
}
