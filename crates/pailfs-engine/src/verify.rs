//! Checking every object that a snapshot refers to, without the caches.
//!
//! Damage does not end the check, so one run names every damaged object. An error that says
//! nothing about an object, such as an outage, does end it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::Priority;

use crate::bulk::stream_live_entries;
use crate::catalog::Catalog;
use crate::format::{
    ChunkRef, Envelope, Index, Key, Layer, LogIndex, ObjectId, ObjectRecord, TableRef,
};
use crate::index::Scan;
use crate::{ChunkKey, Error, Result, Snapshot, Volume};

const CONCURRENT_TABLE_READS: usize = 32;
const MAX_CONCURRENT_LOG_INDEX_READS: u64 = 256;

/// What is wrong with one object.
#[derive(Debug)]
pub struct Damage {
    /// The first check that failed.
    pub cause: String,
    /// The chunks that cannot be read. For a table, these are all the keys that it may hold.
    pub chunks: Vec<RangeInclusive<ChunkKey>>,
}

/// The result of checking a snapshot.
#[derive(Debug, Default)]
pub struct Verification {
    /// The number of log objects and tables that were checked.
    pub object_count: usize,
    /// The number of chunks that were checked.
    pub chunk_count: u64,
    /// The damaged objects, by key.
    pub damaged_objects: BTreeMap<String, Damage>,
    /// The index entries whose content cannot be read.
    pub damaged_chunks: BTreeMap<ChunkKey, ChunkRef>,
    /// The damaged tables of the chunk index.
    pub damaged_tables: Vec<TableRef<ChunkKey>>,
    /// The chunk index without any entry that a damaged table holds or may hide.
    pub intact_layers: Vec<Arc<Layer<ChunkKey, ChunkRef>>>,
}

/// The result of checking the tables of an index.
pub(crate) struct CheckedTables<K, V> {
    /// The layers without the damaged tables. The key range of such a table is deleted in older
    /// layers, whose entries may be obsolete.
    pub intact_layers: Vec<Arc<Layer<K, V>>>,
    damaged_tables: Vec<(TableRef<K>, Error)>,
}

impl Volume {
    /// Downloads every table of `index`.
    pub(crate) async fn check_tables<K: Key, V: Clone>(
        &self,
        index: &Index<K, V>,
    ) -> Result<CheckedTables<K, V>> {
        let mut checked = CheckedTables { intact_layers: Vec::new(), damaged_tables: Vec::new() };
        for layer in &index.layers {
            let mut intact = Layer { tables: Vec::new(), ..Layer::clone(layer) };
            let mut downloads = stream::iter(layer.tables.clone())
                .map(|table| async {
                    (self.download_table(&table, Priority::Foreground).await, table)
                })
                .buffered(CONCURRENT_TABLE_READS);
            while let Some((result, table)) = downloads.next().await {
                match result {
                    Ok(entries) => {
                        self.cache.insert_table(table.object_id, entries);
                        intact.tables.push(table);
                    }
                    Err(error @ Error::Corrupt { .. }) => {
                        intact.deleted_ranges.push(table.keys.clone());
                        checked.damaged_tables.push((table, error));
                    }
                    Err(error) => return Err(error),
                }
            }
            checked.intact_layers.push(Arc::new(intact));
        }
        Ok(checked)
    }
}

impl Verification {
    /// Records `error` if it reports damage, and returns it otherwise.
    fn record_error(&mut self, error: Error, keys: Option<RangeInclusive<ChunkKey>>) -> Result<()> {
        let Error::Corrupt { key, cause } = error else { return Err(error) };
        let damage =
            self.damaged_objects.entry(key).or_insert(Damage { cause, chunks: Vec::new() });
        damage.chunks.extend(keys);
        Ok(())
    }

    /// Checks the live chunks of `layers`, and returns the log objects that hold them.
    async fn check_chunks(
        &mut self,
        snapshot: &Snapshot,
        layers: &[Arc<Layer<ChunkKey, ChunkRef>>],
        report_progress: impl Fn(u64),
    ) -> Result<BTreeSet<ObjectId>> {
        let entries = stream_live_entries(Scan::new(snapshot.get_volume(), layers, None));
        let mut batches = pin!(snapshot.download_entries(entries));
        let mut object_ids = BTreeSet::new();
        while let Some(batch) = batches.try_next().await? {
            for ((key, chunk), content) in batch {
                self.chunk_count += 1;
                object_ids.insert(chunk.location.object_id);
                report_progress(chunk.length.into());
                if let Err(error) = content {
                    self.record_error(error, Some(key..=key))?;
                    self.damaged_chunks.insert(key, chunk);
                }
            }
        }
        self.object_count += object_ids.len();
        Ok(object_ids)
    }
}

/// Returns how many of the largest trailing index of a log object fit in a quarter of the memory
/// limit. An object of very compressible chunks has an index of about 700 KB.
pub(crate) fn count_concurrent_index_reads(
    volume: &Volume,
    records: &BTreeMap<ObjectId, ObjectRecord>,
) -> usize {
    // A table's record has no data. An object that is not flushed yet has no live bytes.
    let logs = records.values().filter(|record| record.data_bytes > 0);
    let index_bytes = logs.map(|record| record.size.saturating_sub(record.data_bytes));
    let max_index_bytes = u64::from(index_bytes.fold(1, u32::max));
    (volume.options.memory_limit / 4 / max_index_bytes).clamp(1, MAX_CONCURRENT_LOG_INDEX_READS)
        as usize
}

impl Snapshot {
    /// Checks all tables, all live chunks, and the liveness record and the index of each log object
    /// that has one. `report_progress` gets the content size of each checked chunk.
    pub async fn verify_objects(&self, report_progress: impl Fn(u64)) -> Result<Verification> {
        let (volume, manifest) = (self.get_volume(), self.get_manifest());
        let object_count = manifest.list_tables().count();
        let mut verification = Verification { object_count, ..Verification::default() };
        for (_, error) in volume.check_tables(&manifest.objects).await?.damaged_tables {
            verification.record_error(error, None)?;
        }
        let is_object_index_intact = verification.damaged_objects.is_empty();
        let CheckedTables { intact_layers, damaged_tables } =
            volume.check_tables(&manifest.chunks).await?;
        for (table, error) in damaged_tables {
            verification.record_error(error, Some(table.keys.clone()))?;
            verification.damaged_tables.push(table);
        }
        let object_ids = verification.check_chunks(self, &intact_layers, report_progress).await?;
        verification.intact_layers = intact_layers;
        if is_object_index_intact {
            let mut catalog = Catalog::default();
            catalog.update(volume, manifest).await?;
            let mut checks = stream::iter(object_ids)
                .map(|object_id| self.check_log_object(object_id, catalog.records.get(&object_id)))
                .buffer_unordered(count_concurrent_index_reads(volume, &catalog.records));
            while let Some(result) = checks.next().await {
                result.or_else(|error| verification.record_error(error, None))?;
            }
        }
        if !verification.damaged_objects.is_empty() {
            // The objects of an expired snapshot may have been collected.
            self.check_lease()?;
        }
        Ok(verification)
    }

    /// Checks what garbage collection and compaction rely on in an object with live chunks.
    async fn check_log_object(&self, id: ObjectId, record: Option<&ObjectRecord>) -> Result<()> {
        let key = self.get_manifest().format_object_key(id);
        let record = record.filter(|record| record.retired.is_none()).ok_or_else(|| {
            Error::corrupt(&key, "it has live chunks, but its liveness record is retired or absent")
        })?;
        self.read_log_index(id, *record).await.map(drop)
    }

    /// Reads the trailing index of the log object `id`.
    pub(crate) async fn read_log_index(
        &self,
        id: ObjectId,
        record: ObjectRecord,
    ) -> Result<LogIndex> {
        let range = record.data_bytes.into()..record.size.into();
        let frame = match self.get_manifest().inline_objects.get(&id) {
            Some(body) => body.slice(body.len().min(record.data_bytes as usize)..),
            None => self.get_volume().read_object(id, range, Priority::Foreground).await?,
        };
        let key = self.get_manifest().format_object_key(id);
        // The manifest has the supported format version, so any other one here is damage too.
        LogIndex::decode(&key, &frame)
            .map_err(|_| Error::corrupt(&key, "its trailing index does not match its checksum"))
    }

    /// Fails if a table of the liveness index is damaged.
    pub async fn check_liveness_tables(&self) -> Result<()> {
        let checked = self.get_volume().check_tables(&self.get_manifest().objects).await?;
        checked.damaged_tables.into_iter().next().map_or(Ok(()), |(_, error)| Err(error))
    }
}
