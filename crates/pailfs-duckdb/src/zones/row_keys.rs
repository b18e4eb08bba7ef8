//! Identifies the rows that a replica has in a span or a row group, with its replayed changes.
//!
//! A table's last column here is a pseudo column: its row counts and deletes.
//!
//! Invariants:
//!
//! - Equal keys of a column mean equal values, in any replica of the process.
//! - A replayed change alters the keys of its column in its vector, zone and region.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_128;

use super::table::Cell;
use super::usage::USAGE_TIMEOUT;
use super::{TableZones, VectorKeys};
use crate::reuse::{Key, compute_key};

#[derive(Default)]
pub(super) struct RowKeys {
    /// Digests of the replayed changes. They depend only on those, so replicas agree on them.
    zone_changes: HashMap<Cell, Key>,
    vector_changes: HashMap<(u64, usize), BTreeMap<u64, Key>>,
    region_keys: HashMap<Cell, Key>,
    /// What [`TableZones::find_vector_keys`] has read for the row groups of zones.
    read_keys: HashMap<(u64, usize), VectorKeys>,
}

/// Returns a key for a sequence of keys, which no user can choose.
pub fn combine_keys(keys: impl IntoIterator<Item = Key>) -> Key {
    xxh3_128(&keys.into_iter().flat_map(Key::to_le_bytes).collect::<Vec<_>>())
}

impl<S: Clone> TableZones<S> {
    /// Returns the index of the pseudo column.
    pub fn get_deletes_column(&self) -> usize {
        self.column_count - 1
    }

    /// Records a replayed change of `column` in `vector` of `row_group`. `description` has its new
    /// values, and its rows relative to `row_group`.
    pub fn record_change(&self, row_group: u64, vector: u64, column: usize, description: &[u8]) {
        let spans = self.locate_row_group(row_group);
        let change = compute_key(description);
        let append_change = |digest: &mut Key, offset: u64| {
            *digest = combine_keys([*digest, change, offset.into()])
        };
        let first_row_group = spans.map_or(0, |[zone, _]| self.get_span(zone).row_groups.start);
        let mut keys = self.row_keys.lock();
        if column == self.get_deletes_column() {
            keys.read_keys.remove(&(row_group, column));
        } else {
            let changes = keys.vector_changes.entry((row_group, column)).or_default();
            append_change(changes.entry(vector).or_default(), 0);
        }
        if let Some([zone, region]) = spans {
            let digest = keys.zone_changes.entry((zone, column)).or_default();
            append_change(digest, row_group - first_row_group);
            keys.region_keys.remove(&(region, column));
        }
    }

    /// Returns the key of `column` in the span `id`. It visits no row group.
    pub fn get_span_key(&self, id: usize, column: usize) -> Key {
        let zones = self.get_span(id).zones;
        let RowKeys { zone_changes, region_keys, .. } = &mut *self.row_keys.lock();
        let get_zone_key = |zone| {
            let changes = zone_changes.get(&(zone, column)).copied().unwrap_or_default();
            combine_keys([self.get_content_id((zone, column)).into(), changes])
        };
        if zones.is_empty() {
            return get_zone_key(id);
        }
        *region_keys.entry((id, column)).or_insert_with(|| combine_keys(zones.map(get_zone_key)))
    }

    /// Returns the keys of `column` in `row_group`. `read_keys` identifies the column's values without
    /// replayed updates. For the pseudo column, it identifies all deletes.
    pub fn find_vector_keys(
        &self,
        row_group: u64,
        column: usize,
        read_keys: impl FnOnce() -> Option<VectorKeys>,
    ) -> Option<VectorKeys> {
        let cell = (row_group, column);
        let known_keys = self.row_keys.lock().read_keys.get(&cell).cloned();
        // A replay appends to the tail, and records no change for that.
        let is_memoized = known_keys.is_none() && self.locate_row_group(row_group).is_some();
        let mut vector_keys = known_keys.or_else(read_keys)?;
        let mut keys = self.row_keys.lock();
        if is_memoized {
            keys.read_keys.insert(cell, vector_keys.clone());
        }
        if let Some(changes) = keys.vector_changes.get(&cell) {
            vector_keys.apply_changes(changes);
        }
        Some(vector_keys)
    }

    /// Records that a partial aggregate has needed `columns` from the row id `first_row` on.
    pub fn record_aggregation(&self, columns: &[usize], first_row: u64, now: Duration) {
        let aggregations = &mut self.usage.lock().aggregations;
        for &column in columns {
            let entry = aggregations.entry(column).or_insert((first_row, now));
            // A window that slides must replace its earlier start before that expires.
            if first_row <= entry.0 || now > entry.1 + USAGE_TIMEOUT / 2 {
                *entry = (first_row, now);
            }
        }
    }

    /// Returns each column that recent partial aggregates have needed in any replica, with the first
    /// row id.
    pub fn list_aggregated_columns(&self, now: Duration) -> Vec<(usize, u64)> {
        let aggregations = &mut self.usage.lock().aggregations;
        aggregations.retain(|_, (_, used_at)| now < *used_at + USAGE_TIMEOUT);
        aggregations.iter().map(|(&column, &(first_row, _))| (column, first_row)).collect()
    }
}
