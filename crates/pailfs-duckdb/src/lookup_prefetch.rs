//! The limits of an index lookup's prefetch. See journal/lookup-prefetch.md.

use std::collections::HashSet;

use crate::DatabaseFiles;

/// How many nodes one round of a descent visits below the keys that have several rows. DuckDB
/// scans the table instead for a key with many rows, so the rest of its nodes may never be read.
pub const MAX_LEAF_NODE_COUNT: u64 = 4096;
/// Bounds the download that one lookup puts ahead of all others.
const MAX_BLOCK_COUNT: usize = 1024;

/// Tells the daemon of `files` that a lookup reads the blocks at `offsets` next, in that order.
pub fn announce_blocks(files: &dyn DatabaseFiles, offsets: &[u64]) {
    let mut seen_offsets = HashSet::new();
    let distinct_offsets = offsets.iter().copied().filter(|&offset| seen_offsets.insert(offset));
    let offsets: Vec<u64> = distinct_offsets.take(MAX_BLOCK_COUNT).collect();
    // The lookup's own reads report an error, or recover from it.
    files.prefetch_lookup(&offsets).unwrap_or(());
}
