//! Point lookups.

use futures::future::join_all;
use pailfs_store::Priority;

use super::Layers;
use crate::format::{ChunkRef, TableRef};
use crate::{ChunkKey, Result, Volume};

impl Volume {
    /// Returns the value of `key` in `layers`, in at most one round trip.
    pub(crate) async fn find_chunk(
        &self,
        layers: &Layers<ChunkKey, ChunkRef>,
        key: ChunkKey,
        priority: Priority,
    ) -> Result<Option<ChunkRef>> {
        let (candidates, fallback) = list_candidates(layers, key);
        let mut loaded = Vec::new().into_iter();
        for (position, candidate) in candidates.iter().enumerate() {
            let cached = || self.cache.get_table(candidate.object_id).map(Ok);
            let table = match loaded.next().or_else(cached) {
                Some(table) => table?,
                None => {
                    // Any older table may be needed next, so all of them are loaded at once.
                    let loads = candidates[position..].iter().map(|t| self.load_table(t, priority));
                    loaded = Box::pin(join_all(loads)).await.into_iter();
                    loaded.next().expect("the current candidate is among the loads")?
                }
            };
            let table_key = self.format_object_key(candidate.object_id);
            if let Some((_, value)) = table.find_entry(&table_key, &key)? {
                return Ok(value);
            }
        }
        Ok(fallback)
    }
}

/// Returns the tables that may hold `key`, newest first, and the value if none of them does.
fn list_candidates(
    layers: &Layers<ChunkKey, ChunkRef>,
    key: ChunkKey,
) -> (Vec<&TableRef<ChunkKey>>, Option<ChunkRef>) {
    let mut candidates = Vec::new();
    for layer in layers.iter().rev() {
        if let [(_, value)] = layer.find_inline_entries(&(key..=key)) {
            return (candidates, *value);
        }
        candidates.extend(layer.find_tables(&(key..=key)));
        if layer.deletes_key(&key) {
            break;
        }
    }
    (candidates, None)
}
