//! Identifies the rows that a replica has in a span or a row group, with its replayed changes.
//!
//! A table's last column here is a pseudo column: its row counts and deletes.
//!
//! Invariants:
//!
//! - Equal keys of a column mean equal values, in any replica of the process.
//! - A replayed change alters the keys of its column in its row group, zone and region.

use std::collections::HashMap;

use xxhash_rust::xxh3::xxh3_128;

use super::TableZones;
use super::table::Cell;
use crate::reuse::{Key, compute_key};

#[derive(Default)]
pub(super) struct RowKeys {
    /// Digests of the replayed changes. They depend only on those, so replicas agree on them.
    zone_changes: HashMap<Cell, Key>,
    row_group_changes: HashMap<(u64, usize), Key>,
    region_keys: HashMap<Cell, Key>,
    /// What [`TableZones::find_row_group_key`] has read for the row groups of zones.
    read_keys: HashMap<(u64, usize), Key>,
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

    /// Records a replayed change of `column`. `description` has its new values, and its rows
    /// relative to `row_group`.
    pub fn record_change(&self, row_group: u64, column: usize, description: &[u8]) {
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
            append_change(keys.row_group_changes.entry((row_group, column)).or_default(), 0);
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

    /// Returns the key of `column` in `row_group`. `read_key` identifies the column's values without
    /// replayed updates. For the pseudo column, it identifies the row count and all deletes.
    pub fn find_row_group_key(
        &self,
        row_group: u64,
        column: usize,
        read_key: impl FnOnce() -> Option<Key>,
    ) -> Option<Key> {
        let cell = (row_group, column);
        let known_key = self.row_keys.lock().read_keys.get(&cell).copied();
        let key = known_key.or_else(read_key)?;
        // A replay appends to the tail, and records no change for that.
        let is_memoized = known_key.is_none() && self.locate_row_group(row_group).is_some();
        let mut keys = self.row_keys.lock();
        if is_memoized {
            keys.read_keys.insert(cell, key);
        }
        Some(keys.row_group_changes.get(&cell).map_or(key, |&changes| combine_keys([key, changes])))
    }
}
