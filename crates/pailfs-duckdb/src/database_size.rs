//! Detects a DuckDB database that is shorter than its header requires.

use std::ops::Range;

use crate::database_file::{
    BLOCK_SIZE_OFFSET, HEADER_BYTES, find_database_header, get_block_offset, is_database_header,
    read_block_lists, read_field,
};
use bytes::Bytes;
use parking_lot::Mutex;

/// In the main header.
const FLAGS_OFFSET: usize = 20;
const ENCRYPTED_FLAGS: u64 = 1;
/// In a database header.
const BLOCK_COUNT_OFFSET: usize = 32;
const VECTOR_SIZE_OFFSET: usize = 48;
const MIN_BLOCK_BYTES: u64 = 16 << 10;
const MAX_BLOCK_BYTES: u64 = 256 << 10;

/// Whether the file of `size` bytes is a database that lacks a block which its last checkpoint
/// uses. A file in an unknown format is not truncated.
pub async fn is_truncated_database<E, F: Future<Output = Result<Bytes, E>>>(
    size: u64,
    read_range: impl Fn(Range<u64>) -> F,
) -> Result<bool, E> {
    let header = read_range(0..size.min(HEADER_BYTES.into())).await?;
    let Some(block_area_bytes) = size.checked_sub(HEADER_BYTES.into()) else {
        return Ok(is_database_header(&header));
    };
    let Some((block_count, block_bytes)) = parse_block_fields(&header) else {
        // Encryption hides both fields, which leaves a partial block as the only evidence.
        return Ok(is_database_header(&header)
            && read_field(&header, FLAGS_OFFSET) == Some(ENCRYPTED_FLAGS)
            && !block_area_bytes.is_multiple_of(MIN_BLOCK_BYTES));
    };
    let stored_count = block_area_bytes / block_bytes;
    if stored_count >= block_count {
        return Ok(false);
    }

    // DuckDB removes the free blocks at the end of the file after it has written the header.
    let outcome = Mutex::new(Ok(false));
    let read_block = async |block: u64| {
        if block >= stored_count {
            *outcome.lock() = Ok(true);
            return None;
        }
        let start = get_block_offset(block, block_bytes);
        let content = read_range(start..start + block_bytes).await;
        content.map_err(|error| *outcome.lock() = Err(error)).ok()
    };
    match read_block_lists(&header, block_bytes, read_block).await {
        Some(lists) => Ok((stored_count..block_count).any(|block| !lists.free.contains(&block))),
        None => outcome.into_inner(),
    }
}

/// Returns the block count and the block size of the newer database header.
fn parse_block_fields(header: &[u8]) -> Option<(u64, u64)> {
    let header = find_database_header(header)?;
    let block_bytes = read_field(header, BLOCK_SIZE_OFFSET)?;
    let is_plaintext = read_field(header, VECTOR_SIZE_OFFSET)?.is_power_of_two()
        && block_bytes.is_power_of_two()
        && (MIN_BLOCK_BYTES..=MAX_BLOCK_BYTES).contains(&block_bytes);
    is_plaintext.then_some((read_field(header, BLOCK_COUNT_OFFSET)?, block_bytes))
}
