//! Finding the changes between two versions in the layers that their syncs have appended.

use std::sync::Arc;

use crate::ChunkKey;
use crate::format::{ChunkRef, Layer, Manifest};

/// Returns the layers that have every change from `older` to its descendant `newer`, unless a flush
/// can have merged one of them. Their size does not depend on what other layers a flush has merged.
pub(crate) fn find_appended_layers(
    newer: &Manifest,
    older: &Manifest,
) -> Option<Vec<Arc<Layer<ChunkKey, ChunkRef>>>> {
    if newer.volume_id != older.volume_id || !newer.is_descendant_of(older.get_origin()) {
        return None;
    }
    let recent_layers = newer.chunks.get_recent_layers();
    let known_count = recent_layers.partition_point(|layer| layer.version <= older.version);
    let appended_layers = &recent_layers[known_count..];
    // A flush merges the oldest recent layers first, and no version after the last sync has one.
    let has_every_version = (older.version.0 + 1..=newer.sync_version.0)
        .all(|version| appended_layers.iter().any(|layer| layer.version.0 == version));
    (known_count > 0 || has_every_version).then(|| appended_layers.to_vec())
}
