//! Comparing a file of two versions without scanning the index layers that they share.

use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use pailfs_store::Priority;

use crate::bulk::ChunkEntry;
use crate::format::{ChunkRef, Layer, encode_value};
use crate::index::{Scan, find_appended_layers};
use crate::{ChunkKey, FileId, Result, Snapshot, Volume};

/// A lookup costs as much as a scan of about this many entries.
const LOOKUP_COST_IN_ENTRIES: u64 = 32;
/// How many keys are looked up at once, so that their tables load in parallel.
const LOOKUP_BATCH_SIZE: usize = 64;

type ChunkLayers = Vec<Arc<Layer<ChunkKey, ChunkRef>>>;

/// The keys at which two files can differ.
pub struct IndexDifference {
    /// The layers that only the left version has, and those that only the right one has. Below
    /// `first_scanned_index`, only their keys can differ.
    unshared_layers: [ChunkLayers; 2],
    /// The volumes of the two versions. Neither can read a table that only the other has.
    volumes: [Arc<Volume>; 2],
    /// Any key from this index on can differ. `None` if no unshared layer truncates the file.
    first_scanned_index: Option<u64>,
}

impl IndexDifference {
    /// Compares two files. Only one file in two versions of a volume or of its branches can have
    /// shared layers.
    pub fn new(left: (&Snapshot, FileId), right: (&Snapshot, FileId)) -> Self {
        let [left_manifest, right_manifest] = [left.0, right.0].map(Snapshot::get_manifest);
        let volumes = [left.0, right.0].map(|snapshot| snapshot.get_volume().clone());
        if left.1 == right.1
            && let Some(layers) = find_appended_layers(left_manifest, right_manifest)
        {
            return Self::from_unshared_layers([layers, Vec::new()], volumes, left.1);
        }
        let (left_layers, right_layers) =
            (&left_manifest.chunks.layers, &right_manifest.chunks.layers);
        let pairs = left_layers.iter().zip(right_layers);
        // A branch has other versions for the layers of its parent.
        let encode_layer = |layer: &Layer<_, _>| {
            encode_value(&(&layer.deleted_ranges, &layer.entries, &layer.tables))
        };
        let shared_count = pairs.take_while(|(a, b)| encode_layer(a) == encode_layer(b)).count();
        let unshared_layers =
            [left_layers, right_layers].map(|layers| layers[shared_count..].to_vec());
        let count_entries = |layers: &[Arc<Layer<_, _>>]| -> u64 {
            layers.iter().map(|layer| layer.count_entries()).sum()
        };
        if (left_manifest.hash_seed, left.1) != (right_manifest.hash_seed, right.1)
            || count_entries(&unshared_layers.concat()) * LOOKUP_COST_IN_ENTRIES
                > count_entries(&left_layers[..shared_count])
        {
            return Self {
                unshared_layers: Default::default(),
                volumes,
                first_scanned_index: Some(0),
            };
        }
        Self::from_unshared_layers(unshared_layers, volumes, left.1)
    }

    fn from_unshared_layers(
        unshared_layers: [ChunkLayers; 2],
        volumes: [Arc<Volume>; 2],
        file_id: FileId,
    ) -> Self {
        let first_key = ChunkKey { file_id, index: 0 };
        let deleted_ranges =
            unshared_layers.iter().flatten().flat_map(|layer| &layer.deleted_ranges);
        let first_deleted_key = deleted_ranges
            .filter(|range| *range.end() >= first_key && range.start().file_id <= file_id)
            .map(|range| first_key.max(*range.start()))
            .min();
        Self {
            unshared_layers,
            volumes,
            first_scanned_index: first_deleted_key.map(|key| key.index),
        }
    }

    /// Returns the chunks of one of the two files at the keys that can differ, in key order.
    pub fn scan_file<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        file_id: FileId,
    ) -> impl Stream<Item = Result<ChunkEntry>> + use<'a> {
        let get_key = move |index| ChunkKey { file_id, index };
        let file_range = get_key(0).get_range_to_file_end();
        let [left_scan, right_scan] = [0, 1].map(|side| {
            Scan::new(&self.volumes[side], &self.unshared_layers[side], Some(file_range.clone()))
        });
        let scan = left_scan.append_scan(right_scan);
        let is_looked_up = |key: &ChunkKey| self.first_scanned_index.is_none_or(|i| key.index < i);
        // A batch is complete before it is returned, so no load of a table stays suspended.
        let batches = stream::try_unfold(scan, move |mut scan| async move {
            let mut keys = Vec::new();
            while keys.len() < LOOKUP_BATCH_SIZE
                && let Some((key, _)) = scan.read_next().await?.filter(|e| is_looked_up(&e.0))
            {
                keys.push(key);
            }
            let chunks = snapshot.find_chunks(&keys, Priority::Foreground).await?;
            let has_keys = !keys.is_empty();
            let entries =
                keys.into_iter().zip(chunks).filter_map(|(key, chunk)| Some((key, chunk?)));
            Result::Ok(has_keys.then(|| (stream::iter(entries.map(Ok)), scan)))
        });
        let scanned = stream::iter(self.first_scanned_index)
            .flat_map(move |index| snapshot.scan_range(get_key(index).get_range_to_file_end()));
        batches.try_flatten().chain(scanned)
    }
}
