//! The shape of an index in the manifest: a stack of sorted layers, where newer ones win.

use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{ContentHash, ObjectId};
use crate::Version;

/// The key type of an index.
pub trait Key: Copy + Ord + Debug + Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<K: Copy + Ord + Debug + Serialize + DeserializeOwned + Send + Sync + 'static> Key for K {}

/// The value type of an index.
pub trait Value: Copy + Debug + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Fills in what was unknown when the value was written: the version of its layer.
    fn resolve(self, _layer_version: Version) -> Self {
        self
    }
}

/// A key with its value, or with `None` if the key is deleted.
pub type Entry<K, V> = (K, Option<V>);

/// A table of a layer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TableRef<K> {
    /// The table object.
    pub object_id: ObjectId,
    /// The size of the object.
    pub size: u32,
    /// The hash of the whole object.
    pub hash: ContentHash,
    /// The number of entries.
    pub entry_count: u32,
    /// The first and the last key.
    pub keys: RangeInclusive<K>,
}

/// One sorted run. Its entries are either inline or in tables.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Layer<K, V> {
    /// The version that published the layer.
    pub version: Version,
    /// Key ranges that are deleted in all older layers.
    pub deleted_ranges: Vec<RangeInclusive<K>>,
    /// The entries of a small layer, sorted by key.
    pub entries: Vec<Entry<K, V>>,
    /// The tables of a large layer, sorted and disjoint.
    pub tables: Vec<TableRef<K>>,
}

impl<K: Key, V> Layer<K, V> {
    /// Returns the number of entries.
    pub fn count_entries(&self) -> u64 {
        let table_entry_count: u64 = self.tables.iter().map(|t| u64::from(t.entry_count)).sum();
        self.entries.len() as u64 + table_entry_count
    }

    /// Whether the layer hides `key` in older layers by a deleted range.
    pub fn deletes_key(&self, key: &K) -> bool {
        self.deleted_ranges.iter().any(|range| range.contains(key))
    }

    /// Returns the tables whose keys overlap `range`.
    pub fn find_tables(&self, range: &RangeInclusive<K>) -> &[TableRef<K>] {
        let tables = &self.tables[self.tables.partition_point(|t| t.keys.end() < range.start())..];
        &tables[..tables.partition_point(|table| table.keys.start() <= range.end())]
    }

    /// Returns the inline entries in `range`.
    pub fn find_inline_entries(&self, range: &RangeInclusive<K>) -> &[Entry<K, V>] {
        let entries = &self.entries[self.entries.partition_point(|e| e.0 < *range.start())..];
        &entries[..entries.partition_point(|entry| entry.0 <= *range.end())]
    }
}

/// A map from `K` to `V`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Index<K, V> {
    /// The layers, oldest first. A sync appends one; only a flush replaces any.
    pub layers: Vec<Arc<Layer<K, V>>>,
    /// How many of the oldest layers are flushed: the liveness records count their references.
    pub flushed_count: usize,
}

impl<K, V> Default for Index<K, V> {
    fn default() -> Self {
        Self { layers: Vec::new(), flushed_count: 0 }
    }
}

impl<K: Key, V> Index<K, V> {
    /// Returns the layers whose references the liveness records count.
    pub fn get_flushed_layers(&self) -> &[Arc<Layer<K, V>>] {
        &self.layers[..self.flushed_count]
    }

    /// Returns the layers that syncs have appended since the last flush.
    pub fn get_recent_layers(&self) -> &[Arc<Layer<K, V>>] {
        &self.layers[self.flushed_count..]
    }

    /// Returns the tables of all layers, newest first.
    pub fn list_tables(&self) -> impl Iterator<Item = &TableRef<K>> {
        self.layers.iter().rev().flat_map(|layer| &layer.tables)
    }

    /// Inserts `layer` at `position` as published by `version`, unless it has no effect.
    pub fn insert_layer(&mut self, position: usize, layer: Layer<K, V>, version: Version) -> bool {
        let has_effect = layer.count_entries() > 0 || !layer.deleted_ranges.is_empty();
        if has_effect {
            self.layers.insert(position, Arc::new(Layer { version, ..layer }));
        }
        has_effect
    }

    pub(super) fn is_well_formed(&self) -> bool {
        self.flushed_count <= self.layers.len()
            && self.layers.iter().all(|layer| {
                layer.entries.is_sorted_by(|a, b| a.0 < b.0)
                    && layer.tables.iter().all(|table| !table.keys.is_empty())
                    && layer.tables.is_sorted_by(|a, b| a.keys.end() < b.keys.start())
            })
    }
}
