//! What this crate knows about DuckDB's files. It serves speed only: when a file is encrypted or
//! its format has changed, these functions return nothing, and no result is affected.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::{Buf, Bytes};

/// Three headers precede the first block: the main header, and two alternating database headers.
pub(crate) const HEADER_BYTES: u32 = 12_288;
const DATABASE_HEADER_OFFSETS: [usize; 2] = [4_096, 8_192];
const MAGIC_RANGE: Range<usize> = 8..12;
const ITERATION_OFFSET: usize = 8;
const FREE_LIST_OFFSET: usize = 24;
const BLOCK_SIZE_OFFSET: usize = 40;
/// A metadata block is a checksum and this many slots. A slot starts with a pointer to the next.
const SLOTS_PER_BLOCK: u64 = 64;
const CHECKSUM_BYTES: u64 = 8;
const END_OF_CHAIN: u64 = u64::MAX;
/// Bounds the work on a file that only looks like a database. It fits 2 million free blocks.
const MAX_CHAIN_SLOTS: usize = 4096;
/// What DuckDB appends to the name of a database to name its write-ahead logs.
pub(crate) const WAL_SUFFIXES: [&str; 3] = [".wal", ".wal.checkpoint", ".wal.recovery"];

/// Whether `name` is one of DuckDB's write-ahead logs.
pub(crate) fn is_wal_name(name: &str) -> bool {
    WAL_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

/// Whether a file that starts with `header` is a DuckDB database.
pub fn is_database_header(header: &[u8]) -> bool {
    header.get(MAGIC_RANGE) == Some(b"DUCK")
}

/// Returns a field of the newer database header. It is ciphertext in an encrypted file.
fn read_header_field(header: &[u8], field_offset: usize) -> Option<u64> {
    let read = |offset: usize| header.get(offset..)?.try_get_u64_le().ok();
    let newer =
        DATABASE_HEADER_OFFSETS.into_iter().max_by_key(|offset| read(offset + ITERATION_OFFSET));
    read(newer? + field_offset)
}

/// Returns the block size field of each database header.
pub(crate) fn read_block_sizes(header: &[u8]) -> impl Iterator<Item = u64> {
    let read = |offset: usize| header.get(offset + BLOCK_SIZE_OFFSET..)?.try_get_u64_le().ok();
    DATABASE_HEADER_OFFSETS.into_iter().filter_map(read)
}

/// The block numbers that a checkpoint has recorded.
pub(crate) struct BlockLists {
    pub free: BTreeSet<u64>,
    pub metadata: BTreeSet<u64>,
}

/// Follows the free list of the database with `header`, whose blocks have `block_bytes`.
pub(crate) async fn read_block_lists<F: Future<Output = Option<Bytes>>>(
    header: &[u8],
    block_bytes: u64,
    read_block: impl Fn(u64) -> F,
) -> Option<BlockLists> {
    if !is_database_header(header) || read_header_field(header, BLOCK_SIZE_OFFSET)? != block_bytes {
        return None;
    }
    let slot_bytes = (block_bytes - CHECKSUM_BYTES) / SLOTS_PER_BLOCK / 8 * 8;
    let mut pointer = read_header_field(header, FREE_LIST_OFFSET)?;
    let mut content = Vec::new();
    for _ in 0..MAX_CHAIN_SLOTS {
        if pointer == END_OF_CHAIN {
            return parse_block_lists(&content);
        }
        // The slot index is in the highest byte.
        let block = read_block(pointer & (u64::MAX >> 8)).await?;
        let start = (CHECKSUM_BYTES + (pointer >> 56) * slot_bytes) as usize;
        let mut slot = block.get(start..start + slot_bytes as usize)?;
        pointer = slot.try_get_u64_le().ok()?;
        content.extend_from_slice(slot);
    }
    None
}

/// There are three lists: free blocks, shared blocks with a count, and metadata blocks with a mask.
fn parse_block_lists(mut content: &[u8]) -> Option<BlockLists> {
    let mut parse_list = |entry_bytes: usize| {
        let length = (content.try_get_u64_le().ok()? as usize).checked_mul(entry_bytes)?;
        let entries = content.split_off(..length)?.chunks(entry_bytes);
        Some(entries.map(|mut entry| entry.get_u64_le()).collect())
    };
    let (free, _shared, metadata) = (parse_list(8)?, parse_list(12)?, parse_list(16)?);
    Some(BlockLists { free, metadata })
}
