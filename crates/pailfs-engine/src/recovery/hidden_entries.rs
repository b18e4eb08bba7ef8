//! Deriving the entries that damaged tables hold or hide, from the liveness records.
//!
//! A table cannot be [rebuilt](super::table) once an object that it names has been collected. But a record
//! has the exact size of the chunks in its object that the flushed layers refer to, and the object's
//! trailing index has their keys. Those entries whose key is still unknown include the missing ones. So if
//! their size equals the missing size, they are the missing ones, and no other object has their keys.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};

use crate::bulk::ChunkEntry;
use crate::catalog::Catalog;
use crate::format::{ChunkRef, Layer, ObjectId};
use crate::index::Scan;
use crate::verify::count_concurrent_index_reads;
use crate::{ChunkKey, Result, Snapshot, Verification};

/// A log object that has live chunks to which no readable entry refers.
struct UnresolvedObject {
    /// The stored size of those chunks.
    missing_bytes: u64,
    /// The entries of its trailing index that can be theirs.
    candidates: Vec<ChunkEntry>,
}

/// Returns the only candidates that give each of `objects` its missing bytes, unless that is not evident.
fn resolve_objects(mut objects: Vec<UnresolvedObject>) -> Option<BTreeMap<ChunkKey, ChunkRef>> {
    let mut entries = BTreeMap::new();
    while !objects.is_empty() {
        let object_count = objects.len();
        objects.retain_mut(|UnresolvedObject { missing_bytes, candidates }| {
            candidates.retain(|(key, _)| !entries.contains_key(key));
            let lengths = candidates.iter().map(|(_, chunk)| u64::from(chunk.location.length));
            let is_resolved = lengths.sum::<u64>() == *missing_bytes;
            if is_resolved {
                entries.extend(candidates.drain(..));
            }
            !is_resolved
        });
        if objects.len() == object_count {
            return None;
        }
    }
    Some(entries)
}

impl Snapshot {
    /// Returns the live entries that the damaged tables of `verification` hold or hide, or `None` unless
    /// they follow from the liveness records. `is_in_file` must accept each key that has a chunk in this
    /// snapshot.
    pub async fn derive_hidden_entries(
        &self,
        verification: &Verification,
        is_in_file: impl Fn(&ChunkKey) -> bool,
    ) -> Result<Option<BTreeMap<ChunkKey, ChunkRef>>> {
        let (volume, manifest) = (self.get_volume(), self.get_manifest());
        let (flushed, recent) =
            (manifest.chunks.get_flushed_layers(), manifest.chunks.get_recent_layers());
        let damaged_ids: BTreeSet<ObjectId> =
            verification.damaged_tables.iter().map(|table| table.object_id).collect();
        let mut recent_tables = recent.iter().flat_map(|layer| &layer.tables);
        if recent_tables.any(|table| damaged_ids.contains(&table.object_id)) {
            return Ok(None);
        }
        let has_damaged_table = |layer: &Layer<_, _>, key: &ChunkKey| {
            layer.find_tables(&(*key..=*key)).iter().any(|t| damaged_ids.contains(&t.object_id))
        };
        let is_hidden = |key: &ChunkKey| {
            let mut layers = flushed.iter().rev();
            let newest = layers.find(|l| has_damaged_table(l, key) || l.deletes_key(key));
            newest.is_some_and(|layer| has_damaged_table(layer, key))
        };

        let mut catalog = Catalog::default();
        catalog.update(volume, manifest).await?;
        let mut missing_bytes: BTreeMap<ObjectId, i64> =
            catalog.records.iter().map(|(&id, record)| (id, record.live_bytes.into())).collect();
        let (mut known_keys, mut known_count) = (BTreeSet::new(), 0);
        let mut scan = Scan::new(volume, &verification.intact_layers[..flushed.len()], None);
        while let Some((key, chunk)) = scan.read_next().await? {
            known_keys.extend(is_hidden(&key).then_some(key));
            if let Some(ChunkRef { location, .. }) = chunk {
                *missing_bytes.entry(location.object_id).or_default() -= i64::from(location.length);
                known_count += 1;
            }
        }
        if missing_bytes.values().any(|byte_count| *byte_count < 0) {
            return Ok(None);
        }
        missing_bytes.retain(|_, byte_count| *byte_count > 0);

        let (mut rewritten_keys, mut scan) = (BTreeSet::new(), Scan::new(volume, recent, None));
        while let Some((key, _)) = scan.read_next().await? {
            rewritten_keys.insert(key);
        }
        let is_superseded = |key: &ChunkKey| {
            rewritten_keys.contains(key) || recent.iter().any(|layer| layer.deletes_key(key))
        };
        let is_candidate = |key: &ChunkKey| {
            is_hidden(key) && !known_keys.contains(key) && (is_in_file(key) || is_superseded(key))
        };
        let read_count = count_concurrent_index_reads(volume, &catalog.records);
        // Newer objects resolve older ones, so this order usually needs one pass.
        let objects = stream::iter(missing_bytes.into_iter().rev())
            .map(async |(id, byte_count)| {
                let mut candidates = self.read_log_index(id, catalog.records[&id]).await?.0;
                candidates.retain(|(key, _)| is_candidate(key));
                Result::Ok(UnresolvedObject { missing_bytes: byte_count as u64, candidates })
            })
            .buffered(read_count);
        let mut entries = resolve_objects(objects.try_collect().await?)
            .filter(|entries| known_count + entries.len() as u64 == manifest.usage.chunk_count);
        entries.iter_mut().for_each(|entries| entries.retain(|key, _| !is_superseded(key)));
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{ContentHash, HashSeed, Location, ObjectKind, WriterId};
    use crate::{Epoch, FileId};

    /// Each object is the number of its live chunks, and the indexes of its candidates. All chunks have one
    /// length. Returns the position of the object of each resolved chunk.
    fn resolve_equal_chunks(objects: &[(u64, &[u64])]) -> Option<Vec<u64>> {
        let build_object = |(counter, &(missing_bytes, indexes)): (u64, &(u64, &[u64]))| {
            let (epoch, writer_id, kind) = (Epoch(1), WriterId(1), ObjectKind::Log);
            let object_id = ObjectId { epoch, writer_id, counter, kind };
            let location = Location { object_id, offset: 0, length: 1 };
            let chunk =
                ChunkRef { hash: ContentHash::compute(HashSeed(0), &[]), length: 1, location };
            let entries =
                indexes.iter().map(|&index| (ChunkKey { file_id: FileId(0), index }, chunk));
            UnresolvedObject { missing_bytes, candidates: entries.collect() }
        };
        let entries = resolve_objects((0..).zip(objects).map(build_object).collect())?;
        Some(entries.values().map(|chunk| chunk.location.object_id.counter).collect())
    }

    #[test]
    fn resolves_overwritten_chunks_in_any_order() {
        assert_eq!(
            resolve_equal_chunks(&[(1, &[1, 2, 3]), (1, &[2, 3]), (1, &[3])]),
            Some(vec![0, 1, 2])
        );
    }

    #[test]
    fn refuses_candidates_that_have_two_solutions() {
        // One chunk has become a hole, one key is twice in an object, and two objects share two keys.
        assert_eq!(resolve_equal_chunks(&[(1, &[1, 2])]), None);
        assert_eq!(resolve_equal_chunks(&[(1, &[1, 1])]), None);
        assert_eq!(resolve_equal_chunks(&[(1, &[1, 2]), (1, &[1, 2])]), None);
    }
}
