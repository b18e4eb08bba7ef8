//! Counting the live bytes of each object, in proportion to what has changed.

use std::collections::BTreeMap;

use pailfs_store::Priority;

use crate::format::{ChunkRef, Index, ObjectId};
use crate::index::Scan;
use crate::{ChunkKey, Result, Volume};

/// How many keys are looked up at once, so that their tables load in parallel.
pub(super) const LOOKUP_BATCH_SIZE: usize = 256;

/// The change in references from the flushed layers to the whole index.
#[derive(Default)]
pub(crate) struct ReferenceChanges {
    pub live_bytes: BTreeMap<ObjectId, i64>,
    pub chunk_count: i64,
}

impl ReferenceChanges {
    pub fn add_reference(&mut self, chunk: &ChunkRef) {
        self.count_reference(chunk, 1);
    }

    pub fn remove_reference(&mut self, chunk: &ChunkRef) {
        self.count_reference(chunk, -1);
    }

    fn count_reference(&mut self, chunk: &ChunkRef, sign: i64) {
        *self.live_bytes.entry(chunk.location.object_id).or_default() +=
            sign * i64::from(chunk.location.length);
        self.chunk_count += sign;
    }

    /// Counts what the recent layers of `index` add to its flushed layers, and hide in them.
    pub async fn count_recent_layers(
        volume: &Volume,
        index: &Index<ChunkKey, ChunkRef>,
    ) -> Result<Self> {
        let (flushed, recent) = (index.get_flushed_layers(), index.get_recent_layers());
        let mut changes = Self::default();

        // Each range ends with its file, so the one that starts first covers the others.
        let mut deleted_ranges: Vec<_> =
            recent.iter().flat_map(|layer| layer.deleted_ranges.clone()).collect();
        deleted_ranges.sort_by_key(|range| *range.start());
        deleted_ranges.dedup_by_key(|range| *range.end());
        for range in &deleted_ranges {
            let mut scan = Scan::new(volume, flushed, Some(range.clone()));
            while let Some((_, chunk)) = scan.read_next().await? {
                chunk.inspect(|chunk| changes.remove_reference(chunk));
            }
        }

        let mut scan = Scan::new(volume, recent, None);
        let mut written_keys = Vec::new();
        loop {
            let entry = scan.read_next().await?;
            if let Some((key, chunk)) = entry {
                chunk.inspect(|chunk| changes.add_reference(chunk));
                if !deleted_ranges.iter().any(|range| range.contains(&key)) {
                    written_keys.push(key);
                }
            }
            if entry.is_none() || written_keys.len() == LOOKUP_BATCH_SIZE {
                let hidden =
                    volume.find_chunks(flushed, &written_keys, Priority::Background).await?;
                hidden.iter().flatten().for_each(|chunk| changes.remove_reference(chunk));
                written_keys.clear();
            }
            if entry.is_none() {
                return Ok(changes);
            }
        }
    }
}
