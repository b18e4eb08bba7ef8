//! Writing a layer: inline if it is small, otherwise as tables.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use pailfs_store::{Priority, Store};

use crate::format::{ContentHash, Entry, Envelope, Key, Layer, ObjectKind, Table, TableRef, Value};
use crate::writer::{ObjectAllocator, ObjectPin, WriterState};
use crate::{Result, Version, Volume};

/// How many tables are uploaded in one round trip.
const UPLOAD_BATCH_SIZE: usize = 16;

/// A layer whose tables are stored, and which is not published yet.
pub(crate) struct StoredLayer<K, V> {
    pub layer: Layer<K, V>,
    /// Keeps the tables from being swept as orphans.
    pub pins: Vec<ObjectPin>,
}

pub(crate) struct LayerBuilder<'a, K, V> {
    volume: &'a Volume,
    store: Store,
    allocator: &'a Arc<ObjectAllocator>,
    result: StoredLayer<K, V>,
    pending_uploads: Vec<(String, Bytes)>,
}

impl<'a, K: Key, V: Value> LayerBuilder<'a, K, V> {
    pub fn new(
        state: &'a WriterState,
        priority: Priority,
        deleted_ranges: Vec<RangeInclusive<K>>,
    ) -> Self {
        let layer =
            Layer { version: Version(0), deleted_ranges, entries: Vec::new(), tables: Vec::new() };
        let result = StoredLayer { layer, pins: Vec::new() };
        let WriterState { volume, allocator, .. } = state;
        Self {
            volume,
            store: state.get_store(priority),
            allocator,
            result,
            pending_uploads: Vec::new(),
        }
    }

    /// Appends `entry`, whose key is greater than all before it.
    pub async fn append_entry(&mut self, entry: Entry<K, V>) -> Result<()> {
        self.result.layer.entries.push(entry);
        if self.result.layer.entries.len() >= self.volume.options.table_entry_count {
            self.seal_table();
        }
        if self.pending_uploads.len() >= UPLOAD_BATCH_SIZE {
            self.upload_tables().await?;
        }
        Ok(())
    }

    /// Appends the last `entries`, and returns once all tables are stored.
    pub async fn finish(mut self, entries: Vec<Entry<K, V>>) -> Result<StoredLayer<K, V>> {
        for entry in entries {
            self.append_entry(entry).await?;
        }
        let layer = &self.result.layer;
        if !layer.tables.is_empty() || layer.entries.len() > self.volume.options.max_inline_entries
        {
            self.seal_table();
        }
        self.upload_tables().await?;
        Ok(self.result)
    }

    fn seal_table(&mut self) {
        let entries = std::mem::take(&mut self.result.layer.entries);
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return };
        let table = Table::build(&entries);
        let body = table.encode();
        let pin = self.allocator.allocate(ObjectKind::Table);
        self.result.layer.tables.push(TableRef {
            object_id: pin.object_id,
            size: body.len() as u32,
            hash: ContentHash::compute(self.volume.get_hash_seed(), &body),
            entry_count: entries.len() as u32,
            keys: first.0..=last.0,
        });
        self.volume.cache.insert_table(pin.object_id, Arc::new(table));
        self.pending_uploads.push((pin.object_id.format_key(self.volume.get_id()), body));
        self.result.pins.push(pin);
    }

    async fn upload_tables(&mut self) -> Result<()> {
        let uploads = std::mem::take(&mut self.pending_uploads);
        try_join_all(uploads.iter().map(|(key, body)| self.store.put(key, body.clone()))).await?;
        Ok(())
    }
}
