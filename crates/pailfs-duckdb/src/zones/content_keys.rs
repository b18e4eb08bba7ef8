//! Identifies the checkpointed data of one column in one row group by its content.
//!
//! Invariants:
//!
//! - Equal keys mean equal segments in blocks with equal digests, in the same attachment.
//! - A key is memoized under the column's metadata pointer. Only a checkpoint's direct successor
//!   reads its memo, because any other checkpoint can reuse a pointer.
//! - Only the digest of a block with checkpointed data is requested, because a commit can write a
//!   free block.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use super::DigestBlocks;
use crate::reuse::{Key, compute_key};

/// One request to the daemon returns the digests of this many adjacent blocks.
const BLOCKS_PER_PAGE: u64 = 64;
/// Keeps a request below the limit on a message.
const MAX_REQUEST_BLOCK_COUNT: usize = 16 << 10;

/// The block pointer and the offset of a column's metadata, and its row count.
pub type ColumnPointer = [u64; 3];

type Memo = Arc<Mutex<HashMap<ColumnPointer, Key>>>;

/// The keys and block digests of one checkpoint, which its replicas share.
pub struct ContentKeys {
    attachment_id: u64,
    keys: Memo,
    predecessor_keys: Option<Memo>,
    digest_pages: Mutex<HashMap<u64, Vec<u128>>>,
    /// Whether any checkpoint of the attachment has needed a digest for a key.
    has_needed_digests: Arc<AtomicBool>,
}

impl ContentKeys {
    /// `previous` is the checkpoint that was opened before. With `is_successor`, this one directly
    /// follows it.
    pub(super) fn new(attachment_id: u64, previous: Option<&Self>, is_successor: bool) -> Self {
        let predecessor = previous.filter(|_| is_successor);
        Self {
            attachment_id,
            keys: Memo::default(),
            predecessor_keys: predecessor.map(|checkpoint| checkpoint.keys.clone()),
            digest_pages: Mutex::default(),
            has_needed_digests: previous
                .map(|keys| keys.has_needed_digests.clone())
                .unwrap_or_default(),
        }
    }

    /// Requests the digests of the last of `block_count` blocks, if queries have needed any before.
    /// A query whose blocks are in memory then does not depend on the daemon.
    pub fn preload_digests(&self, block_count: u64, digest_blocks: DigestBlocks) {
        let end_page = block_count.div_ceil(BLOCKS_PER_PAGE);
        let first_page = end_page.saturating_sub(MAX_REQUEST_BLOCK_COUNT as u64 / BLOCKS_PER_PAGE);
        if !self.has_needed_digests.load(Relaxed) || !self.digest_pages.lock().is_empty() {
            return;
        }
        let ids: Vec<u64> = (first_page * BLOCKS_PER_PAGE..end_page * BLOCKS_PER_PAGE).collect();
        let digests = digest_blocks(&ids).unwrap_or_default();
        let pages = digests.chunks(BLOCKS_PER_PAGE as usize).map(<[u128]>::to_vec);
        self.digest_pages.lock().extend((first_page..).zip(pages));
    }

    /// Returns the memoized key of the column at `pointer`.
    pub fn find_key(&self, pointer: ColumnPointer) -> Option<Key> {
        if let Some(&key) = self.keys.lock().get(&pointer) {
            return Some(key);
        }
        let key = *self.predecessor_keys.as_ref()?.lock().get(&pointer)?;
        self.keys.lock().insert(pointer, key);
        Some(key)
    }

    /// Computes and memoizes the key of the column at `pointer`. `segments` describes how its
    /// values are stored in the blocks `block_ids`.
    pub fn add_column(
        &self,
        pointer: ColumnPointer,
        segments: &[u8],
        block_ids: &[u64],
        digest_blocks: DigestBlocks,
    ) -> Option<Key> {
        let mut bytes = [&self.attachment_id.to_le_bytes(), segments].concat();
        for &id in block_ids {
            bytes.extend(id.to_le_bytes());
            bytes.extend(self.find_digest(id, digest_blocks)?.to_le_bytes());
        }
        let key = compute_key(&bytes);
        self.keys.lock().insert(pointer, key);
        Some(key)
    }

    /// Returns the indexes of those `block_ids` that have the same content in `other`. Each must
    /// hold data of both checkpoints. `digest_blocks` reads this checkpoint and the other one.
    pub fn list_equal_blocks(
        &self,
        other: &Self,
        block_ids: &[u64],
        digest_blocks: [DigestBlocks; 2],
    ) -> Vec<usize> {
        if std::ptr::eq(self, other) {
            return (0..block_ids.len()).collect();
        }
        let digest_both =
            |ids| Some(digest_blocks[0](ids)?.into_iter().zip(digest_blocks[1](ids)?));
        let digests = block_ids.chunks(MAX_REQUEST_BLOCK_COUNT).map_while(digest_both).flatten();
        digests
            .enumerate()
            .filter(|(_, (own, other))| own == other)
            .map(|(index, _)| index)
            .collect()
    }

    /// Returns the digest of `block_id`, which must hold data of this checkpoint.
    fn find_digest(&self, block_id: u64, digest_blocks: DigestBlocks) -> Option<u128> {
        self.has_needed_digests.store(true, Relaxed);
        let (page, index) = (block_id / BLOCKS_PER_PAGE, (block_id % BLOCKS_PER_PAGE) as usize);
        if let Some(digests) = self.digest_pages.lock().get(&page) {
            return digests.get(index).copied();
        }
        let ids: Vec<u64> = (page * BLOCKS_PER_PAGE..(page + 1) * BLOCKS_PER_PAGE).collect();
        let digests = digest_blocks(&ids)?;
        self.digest_pages.lock().entry(page).or_insert(digests).get(index).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wal::CheckpointId;
    use crate::zones::ZoneCache;

    const POINTER: ColumnPointer = [7, 8, 2048];

    fn add_column(keys: &ContentKeys, segments: &[u8], content: u128) -> Option<Key> {
        keys.add_column(POINTER, segments, &[70], &|ids| Some(vec![content; ids.len()]))
    }

    #[test]
    fn key_depends_on_attachment_segments_and_block_content() {
        let compute = |id, segments, content| {
            add_column(&ContentKeys::new(id, None, false), segments, content)
        };
        let key = compute(1, b"first", 5);
        assert_eq!(compute(1, b"first", 5), key);
        for other_key in [compute(2, b"first", 5), compute(1, b"other", 5), compute(1, b"first", 6)]
        {
            assert!(other_key.is_some() && other_key != key);
        }
    }

    #[test]
    fn failed_digest_gives_no_key() {
        let keys = ContentKeys::new(1, None, false);
        assert_eq!(keys.add_column(POINTER, b"", &[70], &|_| None), None);
        assert_eq!(keys.find_key(POINTER), None);
    }

    #[test]
    fn only_a_direct_successor_reads_the_memo() {
        let cache = ZoneCache::<()>::default();
        let open_checkpoint = |writer_id, iteration: u8| {
            let mut header = vec![0; 3 * 4096];
            header[4096 * usize::from(1 + iteration % 2)] = iteration;
            header[4096 * usize::from(2 - iteration % 2)] = iteration - 1;
            let id = CheckpointId::from_parts(writer_id, header);
            cache.open_checkpoint(id, iteration.into()).get_content_keys()
        };
        let key = add_column(&open_checkpoint(1, 2), b"", 5);
        assert_eq!(open_checkpoint(1, 3).find_key(POINTER), key);
        assert_eq!(open_checkpoint(1, 4).find_key(POINTER), key);
        let after_gap = open_checkpoint(1, 6);
        assert_eq!(after_gap.find_key(POINTER), None);
        assert_eq!(add_column(&after_gap, b"", 5), key);
        assert_eq!(open_checkpoint(2, 7).find_key(POINTER), None);
    }
}
