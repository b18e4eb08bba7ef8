//! Chooses between a delta and a full chunk, and logs the outcome for each checkpoint.

use std::collections::HashMap;

use bytes::Bytes;
use pailfs_store::Priority;

use super::{BasePin, WriterState};
use crate::format::{BaseRef, ChunkRef, ContentHash, Entry, encode_delta};
use crate::index::Scan;
use crate::similarity::{FORCES_DELTAS, MIN_SAMPLED_BYTES};
use crate::{ChunkKey, Result};

/// A chunk is stored in full, and becomes the next base, when its delta exceeds this percentage of
/// the stored base.
const REBASE_PERCENT: usize = 12;

pub(super) struct Delta {
    pub base: BaseRef,
    pub pin: BasePin,
    pub stored: Bytes,
}

impl WriterState {
    /// Returns a small delta from a published and cached base to `content`, if there is one.
    pub(super) async fn build_delta(&self, content: &[u8], samples: &[u64]) -> Option<Delta> {
        for (key, hash) in self.volume.similarity.get()?.find_candidates(samples) {
            let Some((base, pin)) = self.pin_base(key, hash).await else { continue };
            let cached = self.volume.cache.get(self.volume.get_id(), base.hash).await;
            let Some(cached) = cached.filter(|cached| cached.len() == content.len()) else {
                continue;
            };
            let stored = encode_delta(&cached, content)?;
            let is_small = stored.len() * 100 <= base.location.length as usize * REBASE_PERCENT;
            let base = BaseRef { hash: base.hash, location: base.location };
            return (is_small || *FORCES_DELTAS).then_some(Delta { base, pin, stored });
        }
        None
    }

    /// Pins the chunk of `key`, or its base if it is a delta, provided that it still has `hash`.
    async fn pin_base(&self, key: ChunkKey, hash: ContentHash) -> Option<(ChunkRef, BasePin)> {
        let find_base = async || {
            let snapshot = self.get_snapshot();
            let manifest = snapshot.get_manifest();
            let found = self.volume.find_chunk(&manifest.chunks.layers, key, Priority::Foreground);
            let chunk = found.await.ok()?.filter(|chunk| chunk.hash == hash)?;
            let base = chunk.get_base().unwrap_or(chunk);
            (!manifest.inline_objects.contains_key(&base.location.object_id)).then_some(base)
        };
        let base = find_base().await?;
        let pin = self.allocator.pin_base(base.location.object_id)?;
        (find_base().await? == base).then_some((base, pin))
    }

    /// Logs how the blocks in `entries` are stored, and how many equal a published chunk.
    pub(super) async fn log_blocks(&self, entries: &[Entry<ChunkKey, ChunkRef>]) -> Result<()> {
        let chunks = entries.iter().filter_map(|(_, chunk)| *chunk);
        let blocks: Vec<ChunkRef> =
            chunks.filter(|chunk| chunk.length as usize >= MIN_SAMPLED_BYTES).collect();
        if blocks.is_empty() {
            return Ok(());
        }
        let snapshot = self.get_snapshot();
        let mut scan = Scan::new(&self.volume, &snapshot.get_manifest().chunks.layers, None);
        let mut full_lengths = HashMap::new();
        while let Some((_, chunk)) = scan.read_next().await? {
            full_lengths.extend(chunk.map(|c| (c.hash, c.get_base().unwrap_or(c).location.length)));
        }
        let sum_lengths =
            |lengths: Vec<u32>| (lengths.len(), lengths.into_iter().map(u64::from).sum::<u64>());
        let list_lengths = |is_delta: bool| {
            let selected = blocks.iter().filter(|chunk| chunk.base.is_some() == is_delta);
            selected.map(|chunk| chunk.location.length).collect()
        };
        let duplicates = blocks.iter().filter_map(|chunk| full_lengths.get(&chunk.hash).copied());
        tracing::info!(
            full = ?sum_lengths(list_lengths(false)),
            delta = ?sum_lengths(list_lengths(true)),
            duplicate = ?sum_lengths(duplicates.collect()),
            "committing blocks"
        );
        Ok(())
    }
}
