//! Rebuilding the liveness records from the chunk index and a listing of the bucket.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::Priority;

use crate::format::{
    ChunkRef, Entry, Envelope, Index, Key, LogIndex, Manifest, ObjectId, ObjectKind, ObjectRecord,
    Usage,
};
use crate::index::Scan;
use crate::{Error, Result, Version, Volume};

/// An object without a known record can belong to any earlier version.
const FIRST_VERSION: Version = Version(1);

/// The references of the new chunk index to one log object.
#[derive(Default, Clone, Copy)]
struct References {
    live_bytes: u32,
    /// The offset after the last referenced chunk.
    end_offset: u32,
}

/// Collects what is known about each object, and then builds all records.
pub(crate) struct LivenessBuilder {
    listed_sizes: BTreeMap<ObjectId, u32>,
    /// `retired` is set only if the current manifest has it.
    known_records: BTreeMap<ObjectId, ObjectRecord>,
    references: BTreeMap<ObjectId, References>,
    chunk_count: u64,
}

fn create_record(size: u32, added: Version) -> ObjectRecord {
    ObjectRecord { size, data_bytes: 0, live_bytes: 0, added, retired: None }
}

fn list_table_records<K: Key, V>(
    index: &Index<K, V>,
) -> impl Iterator<Item = (ObjectId, ObjectRecord)> {
    index.layers.iter().flat_map(|layer| {
        layer.tables.iter().map(|table| (table.object_id, create_record(table.size, layer.version)))
    })
}

impl Volume {
    /// Returns the liveness records of `manifest` that no damaged table hides, and a record for
    /// each of its tables.
    pub(crate) async fn read_intact_records(
        &self,
        manifest: &Manifest,
    ) -> Result<BTreeMap<ObjectId, ObjectRecord>> {
        let layers = self.check_tables(&manifest.objects).await?.intact_layers;
        let tables =
            list_table_records(&manifest.chunks).chain(list_table_records(&manifest.objects));
        let (mut records, mut scan) = (BTreeMap::from_iter(tables), Scan::new(self, &layers, None));
        while let Some((object_id, record)) = scan.read_next().await? {
            records.extend(record.map(|record| (object_id, record)));
        }
        Ok(records)
    }

    /// Returns the offset of the trailing index of the log object `id`, which is at least
    /// `min_offset`. For a damaged object it returns `min_offset`, and `verify` names the object.
    async fn find_index_offset(&self, id: ObjectId, min_offset: u32, size: u32) -> Result<u32> {
        let range = min_offset.into()..size.max(min_offset + 1).into();
        let tail = match self.read_object(id, range, Priority::Foreground).await {
            Err(Error::Corrupt { .. }) => return Ok(min_offset),
            result => result?,
        };
        let is_index = |&offset: &usize| {
            tail[offset..].starts_with(LogIndex::MAGIC)
                && LogIndex::decode("", &tail[offset..]).is_ok()
        };
        Ok(min_offset + (0..tail.len()).find(is_index).unwrap_or(0) as u32)
    }
}

impl LivenessBuilder {
    /// `objects` were listed before the reset stored any, and after the last other commit.
    pub fn new(objects: Vec<(ObjectId, u32)>) -> Self {
        Self {
            listed_sizes: objects.into_iter().collect(),
            known_records: BTreeMap::new(),
            references: BTreeMap::new(),
            chunk_count: 0,
        }
    }

    pub fn is_listed(&self, object_id: &ObjectId) -> bool {
        self.listed_sizes.contains_key(object_id)
    }

    /// Adds records of the current manifest, or of new objects. They replace earlier ones.
    pub fn add_current_records(
        &mut self,
        records: impl IntoIterator<Item = (ObjectId, ObjectRecord)>,
    ) {
        self.known_records.extend(records);
    }

    /// Adds records of an older manifest. A reset may have ended their retirement since.
    pub fn add_older_records(&mut self, records: BTreeMap<ObjectId, ObjectRecord>) {
        for (object_id, record) in records {
            self.known_records.entry(object_id).or_insert(ObjectRecord { retired: None, ..record });
        }
    }

    pub fn add_reference(&mut self, chunk: &ChunkRef) {
        let references = self.references.entry(chunk.location.object_id).or_default();
        references.live_bytes += chunk.location.length;
        references.end_offset = references.end_offset.max(chunk.location.get_range().end as u32);
        self.chunk_count += 1;
    }

    async fn build_live_record(
        &self,
        volume: &Volume,
        object_id: ObjectId,
        References { live_bytes, end_offset }: References,
    ) -> Result<(ObjectId, ObjectRecord)> {
        let known = self.known_records.get(&object_id).copied();
        let listed_size = self.listed_sizes.get(&object_id).copied().unwrap_or_default();
        let mut record =
            known.unwrap_or(create_record(listed_size.max(end_offset + 1), FIRST_VERSION));
        // A retired record of an earlier reset can lack the offset.
        if record.data_bytes < end_offset {
            record.data_bytes =
                volume.find_index_offset(object_id, end_offset, record.size).await?;
        }
        Ok((object_id, ObjectRecord { live_bytes, retired: None, ..record }))
    }

    /// Returns the records of the referenced objects, and retires every other object. `head` is a manifest
    /// of the writer that publishes them.
    pub async fn build_records(
        &self,
        volume: &Volume,
        head: &Manifest,
    ) -> Result<(Vec<Entry<ObjectId, ObjectRecord>>, Usage)> {
        let mut records = BTreeMap::new();
        let wildcard_id = ObjectId {
            epoch: head.epoch,
            writer_id: head.writer_id,
            counter: ObjectId::WILDCARD_COUNTER,
            kind: ObjectKind::Log,
        };
        for (&object_id, &size) in self.listed_sizes.iter().chain([(&wildcard_id, &0)]) {
            let known = self.known_records.get(&object_id).copied();
            let record = known.unwrap_or(create_record(size, FIRST_VERSION));
            let retired = record.retired.or(Some(ObjectRecord::LAYER_VERSION));
            records.insert(object_id, ObjectRecord { live_bytes: 0, retired, ..record });
        }
        let read_count = (volume.options.memory_limit / 2 / volume.options.log_object_bytes).max(1);
        let live_records: Vec<_> = stream::iter(self.references.clone())
            .map(|(object_id, references)| self.build_live_record(volume, object_id, references))
            .buffer_unordered(read_count as usize)
            .try_collect()
            .await?;
        records.extend(live_records);
        let mut usage = Usage { chunk_count: self.chunk_count, ..Usage::default() };
        records.values().for_each(|record| usage.add_record(record));
        Ok((records.into_iter().map(|(id, record)| (id, Some(record))).collect(), usage))
    }
}
