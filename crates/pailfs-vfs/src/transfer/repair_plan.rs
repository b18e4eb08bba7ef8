//! Finding intact copies of a version's damaged chunks and index entries in stored versions, and in the
//! commit window.
//!
//! A copy is used only if it provably has the same content: a chunk with the same hash, or the
//! index entries of a file with the same id and revision. Without such a file, index entries are taken only if
//! the liveness records prove them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use futures::{TryStreamExt, stream};
use pailfs_engine::format::{ChunkRef, Layer, Manifest, ObjectId};
use pailfs_engine::{
    ChunkKey, Error, Priority, ResetSource, Result, Snapshot, StoredVersion, Verification,
};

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
    /// The key of each lost chunk with each object in which its copy is damaged too.
    damaged_copies: BTreeSet<(ChunkKey, ObjectId)>,
    copied_objects: BTreeSet<ObjectId>,
}

/// Returns `None` for an error that reports damage.
pub(super) fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Whether one of `files` has the content of `file`.
fn has_file(files: &BTreeMap<String, FileRecord>, file: &FileRecord) -> bool {
    files.values().any(|other| (other.id, other.revision) == (file.id, file.revision))
}

/// Whether `key` lies inside one of `files`.
pub(super) fn is_in_named_file(files: &BTreeMap<String, FileRecord>, key: &ChunkKey) -> bool {
    files
        .values()
        .any(|file| file.id == key.file_id && key.index < file.grid.count_chunks(file.size))
}

/// Whether the key of a table of the chunk index is among `damaged_keys`.
pub(super) fn has_damaged_table(manifest: &Manifest, damaged_keys: &BTreeSet<String>) -> bool {
    let mut tables = manifest.chunks.list_tables();
    tables.any(|table| damaged_keys.contains(&manifest.format_object_key(table.object_id)))
}

impl RepairPlan {
    /// Searches the stored versions and then the commit window, newest first.
    /// Those that it uses stay open in `sessions`.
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
            damaged_copies: BTreeSet::new(),
            copied_objects: verification.damaged_objects.keys().filter_map(parse_key).collect(),
            manifest,
        };
        plan.lost_chunks.retain(|key, _| !plan.namespace.unlinked_files.contains(&key.file_id));
        let intact = Snapshot::new_unprotected(&sessions.volume, plan.manifest.clone());
        for table in &verification.damaged_tables {
            plan.add_lost_ranges(&intact, &table.keys).await?;
        }
        for stored in sessions.volume.list_stored_versions().await?.versions {
            if plan.has_loss() {
                plan.recover_from(sessions, &stored).await?;
            }
        }
        plan.search_commit_window(sessions, verification).await?;
        if !plan.lost_ranges.is_empty() {
            plan.derive_ranges(snapshot, verification).await?;
        }
        Ok(plan)
    }

    /// Takes the entries of all lost ranges from the log objects of `snapshot`, if they can be derived.
    async fn derive_ranges(
        &mut self,
        snapshot: &Snapshot,
        verification: &Verification,
    ) -> Result<()> {
        let namespace = &self.namespace;
        let is_in_file = |key: &ChunkKey| {
            is_in_named_file(&namespace.files, key)
                || namespace.unlinked_files.contains(&key.file_id)
        };
        let entries = Box::pin(snapshot.derive_hidden_entries(verification, is_in_file)).await;
        if let Some(entries) = ignore_damage(entries)?.flatten() {
            for (key, chunk) in entries {
                self.replacements.entry(key).or_insert(chunk);
            }
            self.lost_ranges.clear();
        }
        Ok(())
    }

    fn has_loss(&self) -> bool {
        !(self.lost_chunks.is_empty() && self.lost_ranges.is_empty())
    }

    async fn recover_from(&mut self, sessions: &Sessions, stored: &StoredVersion) -> Result<()> {
        let Some(source) = sessions.open_stored(stored).await? else { return Ok(()) };
        let (files, count) =
            (Namespace::decode(source.get_manifest())?.files, self.replacements.len());
        self.recover_chunks(&source, &files).await?;
        self.recover_ranges(&source, &files).await?;
        if self.replacements.len() == count {
            sessions.close_last_reader().await;
        }
        Ok(())
    }

    /// The window can have 100,000 versions, so only one that has a copy gets a lease.
    async fn search_commit_window(
        &mut self,
        sessions: &Sessions,
        verification: &Verification,
    ) -> Result<()> {
        let mut damaged_keys = BTreeSet::from_iter(verification.damaged_objects.keys().cloned());
        let mut manifests = pin!(sessions.volume.stream_commit_window());
        while self.has_loss()
            && let Some(manifest) = manifests.try_next().await?
        {
            if has_damaged_table(&manifest, &damaged_keys) {
                continue;
            }
            let files = Namespace::decode(&manifest)?.files;
            let source = Snapshot::new_unprotected(&sessions.volume, manifest.clone());
            let copies = match self.find_copies(&source, &files).await {
                Err(Error::Corrupt { key, .. }) => {
                    damaged_keys.insert(key);
                    continue;
                }
                copies => copies?,
            };
            if !copies.is_empty() || self.lost_ranges.iter().any(|lost| has_file(&files, &lost.0)) {
                self.recover_from(sessions, &StoredVersion::Commit(Arc::new(manifest))).await?;
            }
        }
        Ok(())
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

    /// Returns the lost chunks that `source`, which has `files`, stores elsewhere, at the same index of the
    /// same file.
    async fn find_copies(
        &self,
        source: &Snapshot,
        files: &BTreeMap<String, FileRecord>,
    ) -> Result<Vec<(ChunkKey, ChunkRef)>> {
        let mut file_pairs = BTreeSet::new();
        for (name, file) in &self.namespace.files {
            file_pairs.insert((file.id, file.id));
            file_pairs.extend(files.get(name).map(|source_file| (file.id, source_file.id)));
        }

        let (mut copies, mut damage) = (Vec::new(), None);
        for (file_id, source_file_id) in file_pairs {
            let lost_chunks = self.lost_chunks.iter().filter(|(key, _)| key.file_id == file_id);
            let source_keys: Vec<_> = lost_chunks
                .clone()
                .map(|(key, _)| ChunkKey { file_id: source_file_id, ..*key })
                .collect();
            let found = match source.find_chunks(&source_keys, Priority::Foreground).await {
                Err(error @ Error::Corrupt { .. }) => {
                    damage = Some(error);
                    continue;
                }
                found => found?,
            };
            for ((&key, lost), chunk) in lost_chunks.zip(found) {
                let is_copy = |chunk: &ChunkRef| {
                    let object_id = chunk.location.object_id;
                    let is_inline = source.get_manifest().inline_objects.contains_key(&object_id);
                    let is_damaged =
                        chunk == lost || self.damaged_copies.contains(&(key, object_id));
                    chunk.hash == lost.hash && (is_inline || !is_damaged)
                };
                copies.extend(chunk.filter(is_copy).map(|chunk| (key, chunk)));
            }
        }
        damage.filter(|_| copies.is_empty()).map_or(Ok(copies), Err)
    }

    /// Replaces the lost chunks whose copies in `source` are intact.
    async fn recover_chunks(
        &mut self,
        source: &Snapshot,
        files: &BTreeMap<String, FileRecord>,
    ) -> Result<()> {
        let copies = ignore_damage(self.find_copies(source, files).await)?.unwrap_or_default();
        let mut batches = pin!(source.download_entries(stream::iter(copies.into_iter().map(Ok))));
        while let Some(batch) = batches.try_next().await? {
            for ((key, chunk), content) in batch {
                if ignore_damage(content)?.is_none() {
                    self.damaged_copies.insert((key, chunk.location.object_id));
                } else if self.lost_chunks.remove(&key).is_some() {
                    // The object's trailing index can have another key for the chunk.
                    self.copied_objects.insert(chunk.location.object_id);
                    self.add_replacement(source, key, chunk);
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
            let entries: Option<Vec<_>> = match has_file(files, &file) {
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
