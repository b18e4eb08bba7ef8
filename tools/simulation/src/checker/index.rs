//! A second, naive reader of the two indexes, which works on the bucket's objects directly.

use std::collections::BTreeMap;
use std::sync::Arc;

use pailfs_engine::format::{Envelope, Key, Layer, Manifest, Table, Value};

use crate::bucket::Bucket;

/// Applies `layers` to `entries`, oldest first. Panics if a table is missing or damaged.
pub(crate) fn apply_layers<K: Key, V: Value>(
    bucket: &Bucket,
    manifest: &Manifest,
    layers: &[Arc<Layer<K, V>>],
    mut entries: BTreeMap<K, V>,
) -> BTreeMap<K, V> {
    for layer in layers {
        for range in &layer.deleted_ranges {
            entries.retain(|key, _| !range.contains(key));
        }
        let mut layer_entries = layer.entries.clone();
        for table in &layer.tables {
            let key = table.object_id.format_key(manifest.volume_id);
            let Some(object) = bucket.objects.get(&key) else {
                panic!("missing object: version {} refers to {key}", manifest.version)
            };
            let decoded = Table::decode(&key, &object.body).and_then(|t| t.decode_entries(&key));
            layer_entries.extend(decoded.expect("a stored table decodes"));
        }
        for (key, value) in layer_entries {
            match value {
                Some(value) => entries.insert(key, value.resolve(layer.version)),
                None => entries.remove(&key),
            };
        }
    }
    entries
}
