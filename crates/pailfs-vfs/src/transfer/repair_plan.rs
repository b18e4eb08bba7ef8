//! Finding intact copies of a version's damaged chunks and index entries in stored versions.
//!
//! A copy is used only if it provably has the same content: a chunk with the same hash, or the
//! index entries of a file with the same id and revision.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures::{TryStreamExt, stream};
use pailfs_engine::format::{ChunkRef, Layer, Manifest, ObjectId};
use pailfs_engine::{ChunkKey, Error, Priority, ResetSource, Result, Snapshot, Verification};

use super::sessions::Sessions;
use crate::{FileRecord, Namespace};

/// The replacements for the damage of one version.
pub(super) struct RepairPlan {
    /// The version, without what its damaged tables hold or may hide.
    manifest: Manifest,
    namespace: Namespace,
    /// The chunks that have no intact copy yet.
    lost_chunks: BTreeMap<ChunkKey, ChunkRef>,
    /// The parts of files whose index entries are not known yet.
    lost_ranges: Vec<(FileRecord, RangeInclusive<ChunkKey>)>,
    /// The keys in `lost_ranges` whose entry is in a layer above the damaged table.
    known_keys: BTreeSet<ChunkKey>,
    replacements: BTreeMap<ChunkKey, ChunkRef>,
    copied_objects: BTreeSet<ObjectId>,
}

/// Returns `None` for an error that reports damage.
pub(super) fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}

impl RepairPlan {
    /// Searches the stored versions, newest first. Those that it uses stay open in `sessions`.
    pub async fn build(
        sessions: &Sessions,
        snapshot: &Snapshot,
        verification: &Verification,
    ) -> Result<Self> {
        let mut manifest = snapshot.get_manifest().clone();
        manifest.chunks.layers = verification.intact_layers.clone();
        let parse_key = |key: &String| manifest.parse_object_key(key);
        let mut plan = Self {
            namespace: Namespace::decode(&manifest)?,
            lost_chunks: verification.damaged_chunks.clone(),
            lost_ranges: Vec::new(),
            known_keys: BTreeSet::new(),
            replacements: BTreeMap::new(),
            copied_objects: verification.damaged_objects.keys().filter_map(parse_key).collect(),
            manifest,
        };
        plan.lost_chunks.retain(|key, _| !plan.namespace.unlinked_files.contains(&key.file_id));
        let intact = Snapshot::new_unprotected(&sessions.volume, plan.manifest.clone());
        for table in &verification.damaged_tables {
            plan.add_lost_ranges(&intact, &table.keys).await?;
        }
        for stored in sessions.volume.list_stored_versions().await?.versions {
            if plan.lost_chunks.is_empty() && plan.lost_ranges.is_empty() {
                break;
            }
            let Some(source) = sessions.open_stored(&stored).await? else { continue };
            let (files, count) =
                (Namespace::decode(source.get_manifest())?.files, plan.replacements.len());
            plan.recover_chunks(&source, &files).await?;
            plan.recover_ranges(&source, &files).await?;
            if plan.replacements.len() == count {
                sessions.close_last_reader().await;
            }
        }
        Ok(plan)
    }

    /// Adds the parts of files in `keys` for which `intact` lacks an entry.
    async fn add_lost_ranges(
        &mut self,
        intact: &Snapshot,
        keys: &RangeInclusive<ChunkKey>,
    ) -> Result<()> {
        for &file in self.namespace.files.values().filter(|file| file.size > 0) {
            let first_key = file.get_chunk_key(0).max(*keys.start());
            let last_key = file.get_chunk_key(file.grid.find_index(file.size - 1)).min(*keys.end());
            if first_key > last_key {
                continue;
            }
            let entries = intact.scan_range(first_key..=last_key);
            let known_keys: Vec<ChunkKey> = entries.map_ok(|(key, _)| key).try_collect().await?;
            if known_keys.len() as u64 <= last_key.index - first_key.index {
                self.lost_ranges.push((file, first_key..=last_key));
                self.known_keys.extend(known_keys);
            }
        }
        Ok(())
    }

    fn add_replacement(&mut self, source: &Snapshot, key: ChunkKey, chunk: ChunkRef) {
        let inline_object =
            source.get_manifest().inline_objects.get_key_value(&chunk.location.object_id);
        self.manifest.inline_objects.extend(inline_object.map(|(id, body)| (*id, body.clone())));
        self.replacements.insert(key, chunk);
    }

    /// Replaces the lost chunks that `source` has at the same index of the same file.
    async fn recover_chunks(
        &mut self,
        source: &Snapshot,
        files: &BTreeMap<String, FileRecord>,
    ) -> Result<()> {
        let mut file_pairs = BTreeSet::new();
        for (name, file) in &self.namespace.files {
            file_pairs.insert((file.id, file.id));
            file_pairs.extend(files.get(name).map(|source_file| (file.id, source_file.id)));
        }

        for (file_id, source_file_id) in file_pairs {
            let lost_chunks = self.lost_chunks.iter().filter(|(key, _)| key.file_id == file_id);
            let source_keys: Vec<_> = lost_chunks
                .clone()
                .map(|(key, _)| ChunkKey { file_id: source_file_id, ..*key })
                .collect();
            let found =
                ignore_damage(source.find_chunks(&source_keys, Priority::Foreground).await)?;
            let mut candidates = Vec::new();
            for ((&key, lost), chunk) in lost_chunks.zip(found.into_iter().flatten()) {
                let is_inline =
                    source.get_manifest().inline_objects.contains_key(&lost.location.object_id);
                let copy =
                    chunk.filter(|chunk| chunk.hash == lost.hash && (chunk != lost || is_inline));
                candidates.extend(copy.map(|chunk| Ok((key, chunk))));
            }
            let mut batches = pin!(source.download_entries(stream::iter(candidates)));
            while let Some(batch) = batches.try_next().await? {
                for ((key, chunk), content) in batch {
                    if ignore_damage(content)?.is_some() {
                        self.lost_chunks.remove(&key);
                        // The object's trailing index can have another key for the chunk.
                        self.copied_objects.insert(chunk.location.object_id);
                        self.add_replacement(source, key, chunk);
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes the entries of each lost range whose file is unchanged since `source`.
    async fn recover_ranges(
        &mut self,
        source: &Snapshot,
        files: &BTreeMap<String, FileRecord>,
    ) -> Result<()> {
        for (file, keys) in std::mem::take(&mut self.lost_ranges) {
            let is_same_file =
                |other: &FileRecord| (other.id, other.revision) == (file.id, file.revision);
            let entries: Option<Vec<_>> = match files.values().any(is_same_file) {
                true => ignore_damage(source.scan_range(keys.clone()).try_collect().await)?,
                false => None,
            };
            let Some(entries) = entries else {
                self.lost_ranges.push((file, keys));
                continue;
            };
            for (key, chunk) in entries {
                if !self.known_keys.contains(&key) {
                    self.add_replacement(source, key, chunk);
                }
            }
        }
        Ok(())
    }

    /// Returns the source of the reset commit, or `None` if it would repair nothing. While an index
    /// entry is unknown there is none: its chunk would become a hole, and its object garbage.
    pub fn into_source(
        mut self,
        sessions: &Sessions,
        verification: &Verification,
    ) -> Option<ResetSource> {
        let lost_objects: BTreeSet<_> =
            self.lost_chunks.values().map(|chunk| chunk.location.object_id).collect();
        let has_effect = verification.damaged_objects.len() > lost_objects.len()
            || !self.replacements.is_empty();
        if !has_effect || !self.lost_ranges.is_empty() {
            return None;
        }
        self.manifest.chunks.layers.push(Arc::new(Layer {
            version: self.manifest.version,
            deleted_ranges: Vec::new(),
            entries: self.replacements.into_iter().map(|(key, chunk)| (key, Some(chunk))).collect(),
            tables: Vec::new(),
        }));
        Some(ResetSource {
            snapshot: Snapshot::new_unprotected(&sessions.volume, self.manifest),
            metadata: None,
            copied_objects: &self.copied_objects - &lost_objects,
            omitted_files: self.namespace.unlinked_files,
        })
    }
}
