//! Turns a batch into a manifest edit, once everything that the edit refers to is durable.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use pailfs_store::Priority;

use super::{Edit, StagedChunk, Uploader, WriterState};
use crate::index::LayerBuilder;
use crate::{ChunkKey, FileId, Result};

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

/// Log objects that fit the inline limit are copied into the manifest while their upload runs, so a
/// small sync takes one round trip. For others, this waits for the upload.
pub(super) async fn prepare_edit(
    state: &Arc<WriterState>,
    uploader: &Uploader,
    batch: Batch,
) -> Result<Edit> {
    let mut entries = Vec::with_capacity(batch.chunks.len());
    let mut objects = BTreeMap::new();
    for (key, staged) in batch.chunks {
        let (chunk, object) = staged.wait_for_location().await;
        entries.push((key, Some(*chunk)));
        objects.entry(object.get_id()).or_insert_with(|| object.clone());
    }
    let (mut records, mut unstored) = (Vec::new(), Vec::new());
    for object in objects.values() {
        let (record, body) = uploader.seal_object(object);
        // An object that already has a record is stored, or inline in the manifest.
        if object.claim_record() {
            records.push((object.get_id(), Some(record)));
            unstored.extend(body.map(|body| (object.clone(), body)));
        }
    }

    let (volume, store) = (&*state.volume, state.get_store(Priority::Foreground));
    let to_range = |(file_id, index)| ChunkKey { file_id, index }.get_range_to_file_end();
    let deleted_ranges = batch.truncations.into_iter().map(to_range).collect();
    let (chunk_layer, object_layer) = try_join(
        LayerBuilder::new(volume, &store, &state.allocator, deleted_ranges).finish(entries),
        LayerBuilder::new(volume, &store, &state.allocator, Vec::new()).finish(records),
    )
    .await?;

    unstored.retain(|(object, _)| !object.stored.initialized());
    let snapshot = state.get_snapshot();
    let carried = snapshot.get_manifest().inline_objects.values();
    let inline_bytes: usize =
        carried.chain(unstored.iter().map(|(_, body)| body)).map(Bytes::len).sum();
    if inline_bytes as u64 > volume.options.max_inline_bytes {
        for (object, _) in std::mem::take(&mut unstored) {
            object.stored.wait().await;
        }
    }

    let mut edit = Edit::new(move |manifest| {
        let (chunks, objects) = (&mut manifest.chunks, &mut manifest.objects);
        chunks.insert_layer(chunks.layers.len(), chunk_layer.layer, manifest.version);
        objects.insert_layer(objects.layers.len(), object_layer.layer, manifest.version);
        manifest.metadata = batch.metadata;
        manifest.sync_version = manifest.version;
    });
    edit.inline_objects = unstored;
    edit.log_objects = objects.into_values().collect();
    edit.table_pins = chunk_layer.pins.into_iter().chain(object_layer.pins).collect();
    Ok(edit)
}
