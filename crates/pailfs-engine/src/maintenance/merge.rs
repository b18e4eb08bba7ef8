//! Merging the newest layers of an index into one. Only index entries move, never chunks.

use std::ops::Range;
use std::sync::Arc;

use pailfs_store::Priority;

use crate::format::{Entry, Index, Key, Layer, ObjectId, ObjectRecord, Value};
use crate::index::{LayerBuilder, Scan, StoredLayer};
use crate::writer::WriterState;
use crate::{Result, Version};

/// A flushed layer is merged once the layers above it have this fraction of its entries. Sizes
/// then fall geometrically: 8 million chunks need at most 9 layers.
const SIZE_RATIO: u64 = 4;
/// Deleting the tables of a merge needs a flush, which adds a layer. A merge of this many layers
/// removes more than that, so such merges cannot continue forever.
const MIN_IDLE_MERGE_LAYER_COUNT: usize = 4;

/// The positions of the layers that a flush replaces. Syncs only append layers, so the positions
/// still hold when the flush is published.
#[derive(Clone)]
pub(super) struct MergePlan(Range<usize>);

impl MergePlan {
    /// Plans to merge the recent layers, `change_count` further entries, and the flushed layers
    /// of a similar size. All layers are merged if most entries are not among the `live_count`.
    pub fn new<K: Key, V>(index: &Index<K, V>, change_count: usize, live_count: u64) -> Self {
        let count_entries =
            |layers: &[Arc<Layer<K, V>>]| layers.iter().map(|l| l.count_entries()).sum::<u64>();
        let end = index.layers.len();
        if count_entries(index.get_flushed_layers()) > live_count.saturating_mul(2) {
            return Self(0..end);
        }
        let mut start = index.flushed_count;
        // A layer that only deletes ranges counts as one entry, so that such layers are merged too.
        let mut merged_count = count_entries(index.get_recent_layers()) + change_count as u64 + 1;
        while start > 0 && merged_count * SIZE_RATIO >= index.layers[start - 1].count_entries() {
            start -= 1;
            merged_count += index.layers[start].count_entries();
        }
        Self(start..end)
    }

    /// Narrows the plan to the newest flushed layers that have no table, and the recent layers,
    /// unless it merges at least [`MIN_IDLE_MERGE_LAYER_COUNT`] layers.
    pub fn exclude_tables<K: Key, V>(&mut self, index: &Index<K, V>) {
        if self.0.len() >= MIN_IDLE_MERGE_LAYER_COUNT {
            return;
        }
        let last_with_tables =
            index.get_flushed_layers().iter().rposition(|l| !l.tables.is_empty());
        self.0.start = self.0.start.max(last_with_tables.map_or(0, |position| position + 1));
    }

    /// Returns the liveness records that retire the tables of the replaced layers.
    pub fn retire_tables<K, V>(&self, index: &Index<K, V>) -> Vec<(ObjectId, ObjectRecord)> {
        let mut records = Vec::new();
        for layer in &index.layers[self.0.clone()] {
            let (added, retired) = (layer.version, Some(ObjectRecord::LAYER_VERSION));
            records.extend(layer.tables.iter().map(|table| {
                (
                    table.object_id,
                    ObjectRecord { size: table.size, data_bytes: 0, live_bytes: 0, added, retired },
                )
            }));
        }
        records
    }

    /// Writes the merged layer. `changes` are sorted, and override the layers.
    pub async fn write_layer<K: Key, V: Value>(
        &self,
        state: &WriterState,
        index: &Index<K, V>,
        changes: Vec<Entry<K, V>>,
    ) -> Result<StoredLayer<K, V>> {
        let older_layers = &index.layers[..self.0.start];
        let mut layers = index.layers[self.0.clone()].to_vec();
        // A deleted range is needed only while an older layer can have a key in it.
        let mut deleted_ranges: Vec<_> =
            layers.iter().flat_map(|l| l.deleted_ranges.clone()).collect();
        deleted_ranges.retain(|range| {
            older_layers.iter().any(|l| {
                !l.find_tables(range).is_empty() || !l.find_inline_entries(range).is_empty()
            })
        });
        deleted_ranges.sort_by_key(|range| *range.start());
        deleted_ranges.dedup_by(|next, previous| next.end() <= previous.end());

        // Version 0 leaves the placeholders in `changes` to the version that publishes the result.
        let version = ObjectRecord::LAYER_VERSION;
        layers.push(Arc::new(Layer {
            version,
            deleted_ranges: Vec::new(),
            entries: changes,
            tables: Vec::new(),
        }));
        let mut builder = LayerBuilder::new(state, Priority::Background, deleted_ranges);
        let mut scan = Scan::new(&state.volume, &layers, None);
        while let Some(entry) = scan.read_next().await? {
            if entry.1.is_some() || !older_layers.is_empty() {
                builder.append_entry(entry).await?;
            }
        }
        builder.finish(Vec::new()).await
    }

    /// Replaces the planned layers of `index` with `layer`, as published by `version`.
    pub fn apply<K: Key, V>(&self, index: &mut Index<K, V>, layer: Layer<K, V>, version: Version) {
        index.layers.drain(self.0.clone());
        index.flushed_count =
            self.0.start + usize::from(index.insert_layer(self.0.start, layer, version));
    }
}
