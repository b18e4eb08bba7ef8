//! Ordered iteration over several layers, in bounded memory.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::try_join_all;
use pailfs_store::Priority;

use super::Layers;
use crate::format::{Entry, Key, Layer, Table, TableRef, Value};
use crate::{Result, Volume};

/// How many tables of one layer are read in one round trip.
const TABLE_BATCH_SIZE: usize = 8;

/// Yields the newest entry of each key, in key order, including entries that delete their key.
pub(crate) struct Scan<'a, K, V> {
    range: Option<RangeInclusive<K>>,
    /// Oldest layer first.
    cursors: Vec<Cursor<'a, K, V>>,
}

struct Cursor<'a, K, V> {
    volume: &'a Volume,
    layer: &'a Layer<K, V>,
    entries: VecDeque<Entry<K, V>>,
    loaded_tables: VecDeque<(String, Arc<Table>)>,
    remaining_tables: &'a [TableRef<K>],
}

impl<'a, K: Key, V: Value> Scan<'a, K, V> {
    /// Starts a scan of `range`, or of all keys.
    pub fn new(
        volume: &'a Volume,
        layers: &'a Layers<K, V>,
        range: Option<RangeInclusive<K>>,
    ) -> Self {
        let create_cursor = |layer: &'a Arc<Layer<K, V>>| {
            let (entries, tables) = match &range {
                Some(range) => (layer.find_inline_entries(range), layer.find_tables(range)),
                None => (&layer.entries[..], &layer.tables[..]),
            };
            let entries = entries.iter().copied().collect();
            Cursor {
                volume,
                layer,
                entries,
                loaded_tables: VecDeque::new(),
                remaining_tables: tables,
            }
        };
        let cursors = layers.iter().map(create_cursor).collect();
        Self { range, cursors }
    }

    /// Adds the layers of `newer`, which has the same range, and can belong to another volume.
    pub fn append_scan(mut self, newer: Self) -> Self {
        self.cursors.extend(newer.cursors);
        self
    }

    pub async fn read_next(&mut self) -> Result<Option<Entry<K, V>>> {
        loop {
            // A scan of cached tables never waits, and must not monopolize its thread.
            tokio::task::coop::consume_budget().await;
            if self.cursors.iter().any(Cursor::needs_refill) {
                let range = self.range.as_ref();
                try_join_all(self.cursors.iter_mut().map(|c| c.refill(range))).await?;
            }
            let first_keys = self.cursors.iter().filter_map(|cursor| cursor.entries.front());
            let Some(key) = first_keys.map(|entry| entry.0).min() else { return Ok(None) };
            let mut newest = None;
            for cursor in &mut self.cursors {
                if let Some((_, value)) = cursor.entries.pop_front_if(|entry| entry.0 == key) {
                    newest = Some(value.map(|value| value.resolve(cursor.layer.version)));
                } else if cursor.layer.deletes_key(&key) {
                    newest = None;
                }
            }
            if let Some(value) = newest {
                return Ok(Some((key, value)));
            }
        }
    }
}

impl<K: Key, V: Value> Cursor<'_, K, V> {
    fn needs_refill(&self) -> bool {
        self.entries.is_empty()
            && !(self.loaded_tables.is_empty() && self.remaining_tables.is_empty())
    }

    async fn refill(&mut self, range: Option<&RangeInclusive<K>>) -> Result<()> {
        let volume = self.volume;
        while self.needs_refill() {
            if let Some((table_key, table)) = self.loaded_tables.pop_front() {
                self.entries = table.decode_entries(&table_key)?.into();
                self.entries.retain(|entry| range.is_none_or(|range| range.contains(&entry.0)));
                continue;
            }
            let batch_size = self.remaining_tables.len().min(TABLE_BATCH_SIZE);
            let (batch, remaining_tables) = self.remaining_tables.split_at(batch_size);
            let loads = batch.iter().map(|table| volume.load_table(table, Priority::Background));
            let table_keys = batch.iter().map(|table| volume.format_object_key(table.object_id));
            self.loaded_tables = table_keys.zip(try_join_all(loads).await?).collect();
            self.remaining_tables = remaining_tables;
        }
        Ok(())
    }
}
