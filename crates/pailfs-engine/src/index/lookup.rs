//! Point lookups. A batch of them visits each layer, each table and each page once.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::join_all;
use pailfs_store::Priority;

use super::Layers;
use crate::format::{ChunkRef, Layer, ObjectId, Table, TableRef};
use crate::{ChunkKey, Result, Volume};

/// A key that no newer layer has, and its position in the caller's list.
type Lookup = (ChunkKey, usize);

/// The state of a batch.
struct Lookups {
    /// Sorted by key.
    pending: Vec<Lookup>,
    /// By position. `None` until a layer has the key or deletes it.
    values: Vec<Option<Option<ChunkRef>>>,
}

/// Returns the part of the sorted `lookups` with keys in `range`.
fn select_range<'a>(lookups: &'a [Lookup], range: &RangeInclusive<ChunkKey>) -> &'a [Lookup] {
    let lookups = &lookups[lookups.partition_point(|lookup| lookup.0 < *range.start())..];
    &lookups[..lookups.partition_point(|lookup| lookup.0 <= *range.end())]
}

impl Lookups {
    fn new(keys: &[ChunkKey]) -> Self {
        let mut pending: Vec<Lookup> = keys.iter().copied().zip(0..).collect();
        pending.sort_unstable();
        Self { pending, values: vec![None; keys.len()] }
    }

    /// Returns the first and the last pending key.
    fn get_range(&self) -> Option<RangeInclusive<ChunkKey>> {
        Some(self.pending.first()?.0..=self.pending.last()?.0)
    }

    /// Sets the result of the pending lookups in `range` that have none.
    fn resolve_range(&mut self, range: &RangeInclusive<ChunkKey>, value: Option<ChunkRef>) {
        for &(_, position) in select_range(&self.pending, range) {
            self.values[position].get_or_insert(value);
        }
    }

    fn remove_resolved(&mut self) {
        self.pending.retain(|&(_, position)| self.values[position].is_none());
    }
}

impl Volume {
    /// Returns the value of each of `keys` in `layers`, in at most one round trip.
    pub(crate) async fn find_chunks(
        &self,
        layers: &Layers<ChunkKey, ChunkRef>,
        keys: &[ChunkKey],
        priority: Priority,
    ) -> Result<Vec<Option<ChunkRef>>> {
        let (mut lookups, mut loaded) = (Lookups::new(keys), BTreeMap::new());
        for (depth, layer) in layers.iter().enumerate().rev() {
            let Some(range) = lookups.get_range() else { break };
            let (entries, tables) = (layer.find_inline_entries(&range), layer.find_tables(&range));
            for &(key, value) in entries {
                lookups.resolve_range(&(key..=key), value);
            }
            for table_ref in tables {
                let (table_id, covered) =
                    (table_ref.object_id, select_range(&lookups.pending, &table_ref.keys));
                if covered.is_empty() {
                    continue;
                }
                let cached = || self.cache.get_table(table_id).map(Ok);
                let table = match loaded.get(&table_id).cloned().or_else(cached) {
                    Some(table) => table?,
                    None => {
                        // Any older table may be needed next, so all of them are loaded at once.
                        let mut candidates = list_candidates(&layers[..=depth], &lookups.pending);
                        candidates.insert(table_id, table_ref);
                        loaded = Box::pin(self.load_tables(candidates, priority)).await;
                        loaded[&table_id].clone()?
                    }
                };
                let covered_keys = covered.iter().map(|lookup| lookup.0);
                let found = table.find_entries(&self.format_object_key(table_id), covered_keys)?;
                for (&(_, position), entry) in covered.iter().zip(found) {
                    let value = &mut lookups.values[position];
                    *value = value.or(entry.map(|(_, value)| value));
                }
            }
            layer.deleted_ranges.iter().for_each(|range| lookups.resolve_range(range, None));
            if !(entries.is_empty() && tables.is_empty() && layer.deleted_ranges.is_empty()) {
                lookups.remove_resolved();
            }
        }
        Ok(lookups.values.into_iter().map(Option::flatten).collect())
    }

    async fn load_tables(
        &self,
        tables: BTreeMap<ObjectId, &TableRef<ChunkKey>>,
        priority: Priority,
    ) -> BTreeMap<ObjectId, Result<Arc<Table>>> {
        let results = join_all(tables.values().map(|table| self.load_table(table, priority))).await;
        tables.into_keys().zip(results).collect()
    }
}

/// Returns the tables of `layers` that may have the value of any of `lookups`.
fn list_candidates<'a>(
    layers: &'a [Arc<Layer<ChunkKey, ChunkRef>>],
    lookups: &[Lookup],
) -> BTreeMap<ObjectId, &'a TableRef<ChunkKey>> {
    let mut candidates = BTreeMap::new();
    for &(key, _) in lookups {
        let range = key..=key;
        for layer in layers.iter().rev().take_while(|l| l.find_inline_entries(&range).is_empty()) {
            candidates.extend(layer.find_tables(&range).iter().map(|t| (t.object_id, t)));
            if layer.deletes_key(&key) {
                break;
            }
        }
    }
    candidates
}
