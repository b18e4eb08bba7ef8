//! Turns a batch into a manifest edit, once everything that the edit refers to is durable.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use pailfs_store::Priority;

use super::{Edit, LogObject, StagedChunk, Writer};
use crate::format::{ChunkRef, ObjectId, SourceCommit, Usage};
use crate::index::LayerBuilder;
use crate::maintenance::ReferenceChanges;
use crate::{ChunkKey, FileId, Result};

/// With at most this much inline, the manifest fits a server's default send buffer of 208 KiB. Its
/// download then releases the key's lock even if the reader is cut off.
const MAX_BUFFERED_INLINE_BYTES: usize = 128 << 10;

/// Changes that are published together or not at all. Batches must be committed one at a time.
#[derive(Default)]
pub struct Batch {
    /// For each file, the first index from which its existing chunks are deleted. This is applied
    /// before `chunks`.
    pub truncations: BTreeMap<FileId, u64>,
    /// The new chunks.
    pub chunks: BTreeMap<ChunkKey, StagedChunk>,
    /// Replaces the manifest's metadata.
    pub metadata: Bytes,
}

impl Batch {
    pub(super) async fn prepare_edit(self, writer: &Writer) -> Result<Edit> {
        let mut builder = EditBuilder::new(writer, self.truncations);
        for (key, staged) in self.chunks {
            builder.append_entry(key, Some(staged)).await?;
        }
        builder.finish(self.metadata, None).await
    }
}

/// Builds the two layers of one commit. Full tables of the chunk layer are stored as it grows.
pub(super) struct EditBuilder<'a> {
    writer: &'a Writer,
    chunk_layer: LayerBuilder<'a, ChunkKey, ChunkRef>,
    /// The objects that `chunk_layer` refers to, which stay pinned until it is published.
    objects: BTreeMap<ObjectId, Arc<LogObject>>,
    references: ReferenceChanges,
}

impl<'a> EditBuilder<'a> {
    pub fn new(writer: &'a Writer, truncations: BTreeMap<FileId, u64>) -> Self {
        let to_range = |(file_id, index)| ChunkKey { file_id, index }.get_range_to_file_end();
        let deleted_ranges = truncations.into_iter().map(to_range).collect();
        let chunk_layer = LayerBuilder::new(&writer.state, Priority::Foreground, deleted_ranges);
        Self {
            writer,
            chunk_layer,
            objects: BTreeMap::new(),
            references: ReferenceChanges::default(),
        }
    }

    /// Sets `key`, which is greater than all keys before it, to `staged`. `None` deletes the key.
    pub async fn append_entry(&mut self, key: ChunkKey, staged: Option<StagedChunk>) -> Result<()> {
        let Some(staged) = staged else { return self.chunk_layer.append_entry((key, None)).await };
        let (chunk, object) = staged.wait_for_location().await;
        self.objects.entry(object.get_id()).or_insert_with(|| object.clone());
        self.references.add_reference(chunk);
        self.chunk_layer.append_entry((key, Some(*chunk))).await
    }

    /// Log objects that fit the inline limit are copied into the manifest while their upload runs,
    /// so a small sync takes one round trip. For others, this waits for the upload.
    ///
    /// A commit into empty indexes hides no entry, so it is published as flushed, and the tables of
    /// an import are not written twice. A flush of empty indexes publishes nothing meanwhile.
    ///
    /// `source_commit` is the sync of a replica's source that this one copies.
    pub async fn finish(
        self,
        metadata: Bytes,
        source_commit: Option<SourceCommit>,
    ) -> Result<Edit> {
        let Self { writer: Writer { state, uploader, .. }, chunk_layer, objects, references } =
            self;
        let mut flushed_usage = state
            .get_snapshot()
            .get_manifest()
            .has_empty_indexes()
            .then(|| Usage { chunk_count: references.chunk_count as u64, ..Usage::default() });
        let (mut records, mut unstored) = (Vec::new(), Vec::new());
        for object in objects.values() {
            let (mut record, body) = uploader.seal_object(object);
            // An object that already has a record is stored, or inline in the manifest.
            if object.claim_record() {
                if let Some(usage) = &mut flushed_usage {
                    record.live_bytes = references.live_bytes[&object.get_id()] as u32;
                    usage.add_record(&record);
                }
                records.push((object.get_id(), Some(record)));
                unstored.extend(body.map(|body| (object.clone(), body)));
            }
        }

        let object_layer = LayerBuilder::new(state, Priority::Foreground, Vec::new());
        let (chunk_layer, object_layer) =
            try_join(chunk_layer.finish(Vec::new()), object_layer.finish(records)).await?;

        unstored.retain(|(object, _)| !object.stored.initialized());
        let snapshot = state.get_snapshot();
        let carried = snapshot.get_manifest().inline_objects.values();
        let inline_bytes: usize =
            carried.chain(unstored.iter().map(|(_, body)| body)).map(Bytes::len).sum();
        let could_block_commits = inline_bytes > MAX_BUFFERED_INLINE_BYTES
            && state.volume.store.do_downloads_block_writes();
        if inline_bytes as u64 > state.volume.options.max_inline_bytes || could_block_commits {
            for (object, _) in std::mem::take(&mut unstored) {
                object.stored.wait().await;
            }
        }

        let mut edit = Edit::new(move |manifest| {
            let (chunks, objects) = (&mut manifest.chunks, &mut manifest.objects);
            chunks.insert_layer(chunks.layers.len(), chunk_layer.layer, manifest.version);
            objects.insert_layer(objects.layers.len(), object_layer.layer, manifest.version);
            if let Some(usage) = flushed_usage {
                (chunks.flushed_count, objects.flushed_count) =
                    (chunks.layers.len(), objects.layers.len());
                manifest.usage = usage;
            }
            manifest.metadata = metadata;
            if let Some(replication) =
                manifest.replication.as_mut().filter(|_| source_commit.is_some())
            {
                (replication.commit, replication.is_replacing_series) = (source_commit, false);
            }
            manifest.sync_version = manifest.version;
        });
        edit.inline_objects = unstored;
        edit.log_objects = objects.into_values().collect();
        edit.table_pins = chunk_layer.pins.into_iter().chain(object_layer.pins).collect();
        Ok(edit)
    }
}
