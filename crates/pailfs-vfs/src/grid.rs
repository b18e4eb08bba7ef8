//! How a file's bytes are divided into chunks.
//!
//! The grid follows DuckDB's blocks, so that writing a block replaces exactly one chunk. Only
//! speed depends on that: any grid stores any file correctly.

use std::ops::Range;

use bytes::Bytes;
use pailfs_duckdb::database_file::{HEADER_BYTES, is_database_header, read_block_sizes};
use pailfs_duckdb::file_names::is_wal_name;
use pailfs_engine::format::MAX_CHUNK_BYTES;
use serde::{Deserialize, Serialize};

const MIN_BLOCK_BYTES: u64 = 16 << 10;
/// A commit uploads the last chunk of the write-ahead log again, so its chunks are small.
const WAL_CHUNK_BYTES: u32 = 32 << 10;

static ZEROS: [u8; MAX_CHUNK_BYTES as usize] = [0; MAX_CHUNK_BYTES as usize];

/// Chunk 0 is the header, and the other chunks have equal sizes. A stored chunk can be shorter
/// than its slot, or absent; the rest reads as zeros.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grid {
    /// The size of chunk 0.
    pub header_bytes: u32,
    /// The size of every other chunk.
    pub chunk_bytes: u32,
}

impl Default for Grid {
    fn default() -> Self {
        Self { header_bytes: HEADER_BYTES, chunk_bytes: MAX_CHUNK_BYTES }
    }
}

/// The part of a byte range that lies in one chunk.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Span {
    pub index: u64,
    /// Relative to the start of the chunk.
    pub range: Range<usize>,
}

impl Grid {
    /// Chooses the grid of the file `name`, when it first grows past `header` with a write of
    /// `write_length` bytes.
    pub(crate) fn choose(name: &str, header: &[u8], write_length: u64) -> Self {
        let is_block_size = |size: &u64| {
            size.is_power_of_two() && (MIN_BLOCK_BYTES..=MAX_CHUNK_BYTES.into()).contains(size)
        };
        let chunk_bytes = if is_database_header(header) {
            // In an encrypted file, only the length of a write reveals the block size.
            let mut sizes = read_block_sizes(header).chain([write_length]);
            sizes.find(is_block_size).map_or(MAX_CHUNK_BYTES, |size| size as u32)
        } else if is_wal_name(name) {
            WAL_CHUNK_BYTES
        } else {
            MAX_CHUNK_BYTES
        };
        Self { chunk_bytes, ..Self::default() }
    }

    pub(crate) fn is_valid(&self) -> bool {
        [self.header_bytes, self.chunk_bytes]
            .iter()
            .all(|size| (4096..=MAX_CHUNK_BYTES).contains(size))
    }

    /// Returns the index of the chunk that holds the byte at `offset`.
    pub fn find_index(&self, offset: u64) -> u64 {
        offset
            .checked_sub(self.header_bytes.into())
            .map_or(0, |rest| 1 + rest / u64::from(self.chunk_bytes))
    }

    /// Returns the byte range of the chunk at `index`.
    pub fn get_chunk_range(&self, index: u64) -> Range<u64> {
        let end = u64::from(self.header_bytes)
            .saturating_add(index.saturating_mul(self.chunk_bytes.into()));
        if index == 0 { 0..end } else { end - u64::from(self.chunk_bytes)..end }
    }

    /// Returns the number of chunks of a file of `size` bytes.
    pub fn count_chunks(&self, size: u64) -> u64 {
        size.checked_sub(1).map_or(0, |last_offset| self.find_index(last_offset) + 1)
    }

    pub(crate) fn split_range(&self, range: Range<u64>) -> Vec<Span> {
        let indexes = if range.is_empty() {
            0..0
        } else {
            self.find_index(range.start)..self.count_chunks(range.end)
        };
        let create_span = |index| {
            let chunk = self.get_chunk_range(index);
            let to_relative =
                |offset: u64| (offset.clamp(chunk.start, chunk.end) - chunk.start) as usize;
            Span { index, range: to_relative(range.start)..to_relative(range.end) }
        };
        indexes.map(create_span).collect()
    }
}

/// Returns the bytes of `spans` in order and without copying, given the content of their chunks.
pub(crate) fn slice_spans(spans: &[Span], contents: &[Bytes]) -> Vec<Bytes> {
    let mut segments = Vec::with_capacity(spans.len());
    for (Span { range, .. }, content) in spans.iter().zip(contents) {
        let stored = content.slice(range.start.min(content.len())..range.end.min(content.len()));
        let zeros = Bytes::from_static(&ZEROS[..range.len() - stored.len()]);
        segments.extend([stored, zeros].into_iter().filter(|segment| !segment.is_empty()));
    }
    segments
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_header(block_size: u64) -> Vec<u8> {
        let mut header = vec![0; 12_288];
        header[8..12].copy_from_slice(b"DUCK");
        header[4_136..4_144].copy_from_slice(&block_size.to_le_bytes());
        header
    }

    #[test]
    fn maps_a_duckdb_block_to_one_chunk() {
        let grid = Grid::choose("x.duckdb", &create_header(65_536), 1 << 20);
        let offset = 12_288 + 5 * 65_536;
        assert_eq!(
            grid.split_range(offset..offset + 65_536),
            [Span { index: 6, range: 0..65_536 }]
        );
    }

    #[test]
    fn takes_the_block_size_of_an_encrypted_file_from_its_first_write() {
        assert_eq!(Grid::choose("x", &create_header(0x9e37_79b9_7f4a), 16_384).chunk_bytes, 16_384);
        assert_eq!(Grid::choose("x", &create_header(0x9e37_79b9_7f4a), 1000).chunk_bytes, 262_144);
    }
}
