//! The chunks that a long scan can read a second time. See journal/scan-isolation.md.
//!
//! DuckDB's read-ahead loads a row group's blocks without pinning them. A full buffer pool evicts
//! many before they are decoded, and the decoding thread then reads them again, one at a time.

use std::collections::{BTreeMap, HashMap, VecDeque};

/// The number of read chunks that a scan remembers: 4 GiB, which exceeds DuckDB's read-ahead with
/// 32 threads.
const MAX_CHUNK_COUNT: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Rereads {
    /// The position in the scan of each chunk that has been read.
    positions: HashMap<u64, u64>,
    /// The keys of `positions`, in the order of their reads.
    indexes: VecDeque<u64>,
    /// By position, those chunks that have not been requested a second time.
    candidates: BTreeMap<u64, u64>,
}

impl Rereads {
    /// Notes the first read of the chunk `index`, which the scan has announced at `position`.
    pub fn record_first_read(&mut self, index: u64, position: u64) {
        if self.positions.contains_key(&index) {
            return;
        }
        if self.indexes.len() >= MAX_CHUNK_COUNT
            && let Some(oldest) = self.indexes.pop_front()
            && let Some(position) = self.positions.remove(&oldest)
        {
            self.candidates.remove(&position);
        }
        self.positions.insert(index, position);
        self.indexes.push_back(index);
        self.candidates.insert(position, index);
    }

    /// Returns the position of the chunk `index`, if it has been read.
    pub fn find_position(&self, index: u64) -> Option<u64> {
        self.positions.get(&index).copied()
    }

    /// Returns the chunks to download after a second read at `position`: those of the next
    /// `window_count` positions that no earlier call has returned.
    pub fn advance_window(&mut self, position: u64, window_count: u64) -> Vec<u64> {
        self.candidates.remove(&position);
        // Refilling in steps lets adjacent blocks share a request.
        if self.candidates.range(position..=position + window_count * 3 / 4).next().is_none() {
            return Vec::new();
        }
        let window = self.candidates.extract_if(position..=position + window_count, |_, _| true);
        window.map(|(_, index)| index).collect()
    }
}
