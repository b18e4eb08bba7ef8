//! The headers and block lists of a database file. When a file is encrypted or its format has changed,
//! the parsers return `None`. No file's content depends on them.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::{Buf, Bytes};

/// Three headers precede the first block: the main header, and two alternating database headers.
pub const HEADER_BYTES: u32 = 12_288;
const DATABASE_HEADER_OFFSETS: [usize; 2] = [4_096, 8_192];
const MAGIC_RANGE: Range<usize> = 8..12;
const FILE_VERSION_OFFSET: usize = 12;
/// The only file version that DuckDB 1.0 and 1.1 open. They ignore the storage version.
const FIRST_FILE_VERSION: u64 = 64;
const FLAGS_OFFSET: usize = 20;
const ENCRYPTED_FLAG: u64 = 1;
const ITERATION_OFFSET: usize = 8;
const CATALOG_OFFSET: usize = 16;
const FREE_LIST_OFFSET: usize = 24;
pub(crate) const BLOCK_SIZE_OFFSET: usize = 40;
const STORAGE_VERSION_OFFSET: usize = 56;
/// DuckDB 1.2 to 1.5 refuse a database header with this storage version or a later one.
const STORAGE_VERSION_2_0: u64 = 69;
/// A metadata block is a checksum and this many slots. A slot starts with a pointer to the next.
const SLOTS_PER_BLOCK: u64 = 64;
const CHECKSUM_BYTES: u64 = 8;
const END_OF_CHAIN: u64 = u64::MAX;
/// Bounds the work on a file that only looks like a database. It fits 2 million free blocks.
const MAX_CHAIN_SLOTS: usize = 4096;
pub(crate) const CHECKSUM_FIELD_BYTES: usize = CHECKSUM_BYTES as usize;
const CHECKSUM_SEED: u64 = 5381;
const CHECKSUM_FACTOR: u64 = 0xbf58_476d_1ce4_e5b9;

/// Returns the term that the whole 8-byte words of `bytes` add to DuckDB's checksum, by XOR.
pub(crate) fn hash_words(bytes: &[u8]) -> u64 {
    let words = bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
    words.fold(0, |sum, word| sum ^ word.wrapping_mul(CHECKSUM_FACTOR))
}

/// Returns the checksum that starts the unencrypted header `header`.
pub(crate) fn compute_checksum(header: &[u8]) -> [u8; CHECKSUM_FIELD_BYTES] {
    (CHECKSUM_SEED ^ hash_words(&header[CHECKSUM_FIELD_BYTES..])).to_le_bytes()
}

/// Returns the file offset of the block `block_id`.
pub fn get_block_offset(block_id: u64, block_bytes: u64) -> u64 {
    u64::from(HEADER_BYTES) + block_id * block_bytes
}

/// Returns the ids of the blocks that lie completely within `bytes` of the file.
pub fn list_block_ids(bytes: Range<u64>, block_bytes: u64) -> Range<u64> {
    let [start, end] =
        [bytes.start, bytes.end].map(|offset| offset.saturating_sub(HEADER_BYTES.into()));
    start.div_ceil(block_bytes)..end / block_bytes
}

/// Whether a file that starts with `header` is a DuckDB database.
pub fn is_database_header(header: &[u8]) -> bool {
    header.get(MAGIC_RANGE) == Some(b"DUCK")
}

/// Whether the database that starts with `header` is encrypted.
pub fn is_encrypted(header: &[u8]) -> bool {
    read_field(header, FLAGS_OFFSET).is_some_and(|flags| flags & ENCRYPTED_FLAG != 0)
}

/// Whether a release of DuckDB 1.x can open the unencrypted database that starts with `header`.
pub fn is_readable_by_duckdb_1(header: &[u8]) -> bool {
    let storage_version =
        find_database_header(header).and_then(|own| read_field(own, STORAGE_VERSION_OFFSET));
    storage_version.is_some_and(|version| {
        version < STORAGE_VERSION_2_0
            || read_field(header, FILE_VERSION_OFFSET) == Some(FIRST_FILE_VERSION)
    })
}

pub(crate) fn read_field(bytes: &[u8], offset: usize) -> Option<u64> {
    bytes.get(offset..)?.try_get_u64_le().ok()
}

/// Returns the newer database header. It is ciphertext in an encrypted file.
pub(crate) fn find_database_header(header: &[u8]) -> Option<&[u8]> {
    let read_iteration = |offset: &usize| read_field(header, offset + ITERATION_OFFSET);
    let offset = DATABASE_HEADER_OFFSETS.into_iter().max_by_key(read_iteration)?;
    header.get(offset..).filter(|_| is_database_header(header))
}

/// Returns the number and the root metadata block of the last checkpoint.
pub(crate) fn read_last_checkpoint(header: &[u8]) -> Option<(u64, u64)> {
    let database_header = find_database_header(header)?;
    let iteration = read_field(database_header, ITERATION_OFFSET)?;
    Some((iteration, read_field(database_header, CATALOG_OFFSET)?))
}

/// Whether the headers `next` are `previous` with one database header replaced, as by one checkpoint.
pub(crate) fn has_one_new_header(previous: &[u8], next: &[u8]) -> bool {
    let [previous, next] = [previous, next].map(|bytes| bytes.chunks(DATABASE_HEADER_OFFSETS[0]));
    let is_changed: Vec<bool> = previous.zip(next).map(|(old, new)| old != new).collect();
    matches!(is_changed[..], [false, true, false] | [false, false, true])
}

/// Returns the block size field of each database header.
pub fn read_block_sizes(header: &[u8]) -> impl Iterator<Item = u64> {
    let read = |offset: usize| read_field(header, offset + BLOCK_SIZE_OFFSET);
    DATABASE_HEADER_OFFSETS.into_iter().filter_map(read)
}

/// The block numbers that a checkpoint has recorded.
pub struct BlockLists {
    /// The blocks that the next checkpoint may overwrite.
    pub free: BTreeSet<u64>,
    /// The blocks that hold metadata slots.
    pub metadata: BTreeSet<u64>,
}

/// Follows the free list of the database with `header`, whose blocks have `block_bytes`.
pub async fn read_block_lists<F: Future<Output = Option<Bytes>>>(
    header: &[u8],
    block_bytes: u64,
    read_block: impl Fn(u64) -> F,
) -> Option<BlockLists> {
    parse_block_lists(&read_free_list(header, block_bytes, read_block).await?)
}

/// Returns the content of the free list, which is a chain of slots.
async fn read_free_list<F: Future<Output = Option<Bytes>>>(
    header: &[u8],
    block_bytes: u64,
    read_block: impl Fn(u64) -> F,
) -> Option<Vec<u8>> {
    let database_header = find_database_header(header)?;
    if read_field(database_header, BLOCK_SIZE_OFFSET)? != block_bytes {
        return None;
    }
    let slot_bytes = (block_bytes - CHECKSUM_BYTES) / SLOTS_PER_BLOCK / 8 * 8;
    let mut pointer = read_field(database_header, FREE_LIST_OFFSET)?;
    let mut content = Vec::new();
    for _ in 0..MAX_CHAIN_SLOTS {
        if pointer == END_OF_CHAIN {
            return Some(content);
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
