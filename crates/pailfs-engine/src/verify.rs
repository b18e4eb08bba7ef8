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
use crate::format::{ChunkRef, Envelope, Index, Key, Layer, LogIndex, ObjectId, ObjectRecord};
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

    /// Checks the tables of `index`, and returns its layers without the damaged ones. The key range
    /// of a damaged table is hidden in older layers, whose entries may be obsolete.
    async fn check_tables<K: Key, V: Clone>(
        &mut self,
        volume: &Volume,
        index: &Index<K, V>,
        to_chunk_keys: impl Fn(RangeInclusive<K>) -> Option<RangeInclusive<ChunkKey>>,
    ) -> Result<Vec<Arc<Layer<K, V>>>> {
        let mut readable_layers = Vec::new();
        for layer in &index.layers {
            let mut readable = Layer { tables: Vec::new(), ..Layer::clone(layer) };
            let mut downloads = stream::iter(&layer.tables)
                .map(async |table| {
                    (table, volume.download_table(table, Priority::Foreground).await)
                })
                .buffered(CONCURRENT_TABLE_READS);
            while let Some((table, result)) = downloads.next().await {
                self.object_count += 1;
                match result {
                    Ok(_) => readable.tables.push(table.clone()),
                    Err(error) => {
                        self.record_error(error, to_chunk_keys(table.keys.clone()))?;
                        readable.deleted_ranges.push(table.keys.clone());
                    }
                }
            }
            readable_layers.push(Arc::new(readable));
        }
        Ok(readable_layers)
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
                }
            }
        }
        self.object_count += object_ids.len();
        Ok(object_ids)
    }
}

/// Returns how many of the largest trailing index of a log object fit in a quarter of the memory
/// limit. An object of very compressible chunks has an index of about 700 KB.
fn count_concurrent_index_reads(volume: &Volume, catalog: &Catalog) -> usize {
    // A table's record has no data. An object that is not flushed yet has no live bytes.
    let logs = catalog.records.values().filter(|record| record.data_bytes > 0);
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
        let mut verification = Verification::default();
        verification.check_tables(volume, &manifest.objects, |_| None).await?;
        let is_object_index_intact = verification.damaged_objects.is_empty();
        let layers = verification.check_tables(volume, &manifest.chunks, Some).await?;
        let object_ids = verification.check_chunks(self, &layers, report_progress).await?;
        if is_object_index_intact {
            let mut catalog = Catalog::default();
            catalog.update(volume, manifest).await?;
            let mut checks = stream::iter(object_ids)
                .map(|object_id| self.check_log_object(object_id, catalog.records.get(&object_id)))
                .buffer_unordered(count_concurrent_index_reads(volume, &catalog));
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
        let key = id.format_key(self.get_manifest().volume_id);
        let record = record.filter(|record| record.retired.is_none()).ok_or_else(|| {
            Error::corrupt(&key, "it has live chunks, but its liveness record is retired or absent")
        })?;
        if self.get_manifest().inline_objects.contains_key(&id) {
            return Ok(());
        }
        let range = record.data_bytes.into()..record.size.into();
        let frame = self.get_volume().read_object(id, range, Priority::Foreground).await?;
        // The manifest has the supported format version, so any other one here is damage too.
        LogIndex::decode(&key, &frame)
            .map(drop)
            .map_err(|_| Error::corrupt(&key, "its trailing index does not match its checksum"))
    }
}
