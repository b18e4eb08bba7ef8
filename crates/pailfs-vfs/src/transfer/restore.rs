//! A snapshot as the source of a [`Replacement`], in its own volume or in another one.
//!
//! The snapshot's objects may be retired, so its chunks are copied and never referenced.

use std::future::ready;
use std::pin::pin;

use futures::{Stream, TryStreamExt};
use pailfs_engine::format::{ChunkRef, Manifest};
use pailfs_engine::{ChunkKey, Error, IndexDifference, Result, Snapshot, Writer};

use super::Progress;
use super::chunk_output::ChunkOutput;
use super::join::join_by_index;
use super::repair_plan::ignore_damage;
use super::replace::{ChunkSource, FilePlan, ReplacedVersion, Replacement, plan_files};
use crate::Namespace;

/// A snapshot whose files replace those of a writer's version.
pub struct RestoreSource {
    snapshot: Snapshot,
    namespace: Namespace,
}

impl RestoreSource {
    /// Creates the source without reading any object.
    pub fn new(snapshot: Snapshot) -> Result<Self> {
        Ok(Self { namespace: Namespace::decode(snapshot.get_manifest())?, snapshot })
    }

    /// Fails if an object is missing from which [`Self::restore_files`] would copy into `current`.
    pub async fn check_objects_exist(&self, current: &Snapshot) -> Result<()> {
        let replaced = ReplacedVersion::assume_intact(current.clone());
        for plan in plan_files(self, &self.namespace, current)?.0.into_values() {
            let difference = self.compare_file(plan, &replaced);
            let changes = self.scan_changes(plan, &replaced, &difference);
            let chunks = changes.try_filter_map(|(_, chunk)| ready(Ok(chunk)));
            self.snapshot.check_objects_exist(chunks).await?;
        }
        Ok(())
    }

    /// Downloads the chunks that the snapshot has and `other` lacks. Returns false if one is damaged.
    async fn read_differences(&self, other: &Snapshot) -> Result<bool> {
        let (volume, replaced) =
            (other.get_volume(), ReplacedVersion::assume_intact(other.clone()));
        for plan in plan_files(self, &self.namespace, other)?.0.into_values() {
            let difference = self.compare_file(plan, &replaced);
            let changes = self.scan_changes(plan, &replaced, &difference);
            let mut chunks = pin!(self.snapshot.download_in_order(changes));
            loop {
                match volume.isolate_object_failure("of a chunk", chunks.try_next()).await? {
                    Ok(Some(_)) => {}
                    Ok(None) => break,
                    Err(_) => return Ok(false),
                }
            }
        }
        Ok(true)
    }

    /// Precedes a restore of `restored`. If the later version `replaced` is damaged, records that its
    /// commits are lost, so that a repeated copy keeps them in its target.
    pub(super) async fn record_lost_commits(restored: &Snapshot, replaced: Snapshot) -> Result<()> {
        let [restored_version, replaced_version] =
            [restored, &replaced].map(|snapshot| snapshot.get_manifest().sync_version);
        let read_dropped_chunks = async { Self::new(replaced)?.read_differences(restored).await };
        if replaced_version <= restored_version
            || ignore_damage(read_dropped_chunks.await)? == Some(true)
        {
            return Ok(());
        }
        restored.get_volume().record_lost_versions(restored_version, replaced_version).await
    }

    /// Publishes the snapshot's files as one version. Returns the number of bytes copied.
    pub async fn restore_files(&self, writer: &Writer, progress: &impl Progress) -> Result<u64> {
        let current = ReplacedVersion::assume_intact(writer.get_snapshot());
        let upload = Replacement::upload_changes(self, &self.namespace, writer, &current, progress);
        upload.await?.commit().await
    }

    /// Whether `current` has the snapshot's hash seed. If not, only a download shows which chunks
    /// differ.
    fn has_hash_seed_of(&self, current: &ReplacedVersion) -> bool {
        self.snapshot.get_manifest().hash_seed == current.snapshot.get_manifest().hash_seed
    }

    fn compare_file(&self, plan: FilePlan, current: &ReplacedVersion) -> IndexDifference {
        IndexDifference::new((&self.snapshot, plan.source.id), (&current.snapshot, plan.target.id))
    }

    /// Returns the entries that the target of `plan`, which `current` holds, needs to equal its
    /// source, in the order of their keys. `None` stands for a hole.
    fn scan_changes<'a>(
        &'a self,
        FilePlan { source, target, .. }: FilePlan,
        current: &'a ReplacedVersion,
        difference: &'a IndexDifference,
    ) -> impl Stream<Item = Result<(ChunkKey, Option<ChunkRef>)>> + use<'a> {
        let chunk_count = source.grid.count_chunks(source.size);
        let find_change =
            move |(index, expected, actual): (_, Option<ChunkRef>, Option<ChunkRef>)| {
                let is_equal = expected.map(|chunk| chunk.hash) == actual.map(|chunk| chunk.hash)
                    && !actual.is_some_and(|chunk| current.is_damaged(&chunk));
                ready(Ok((!is_equal).then_some((target.get_chunk_key(index), expected))))
            };
        let expected = difference.scan_file(&self.snapshot, source.id);
        join_by_index(expected, difference.scan_file(&current.snapshot, target.id))
            .try_take_while(move |(index, ..)| ready(Ok(*index < chunk_count)))
            .try_filter_map(find_change)
    }
}

impl ChunkSource for RestoreSource {
    type Error = Error;

    fn has_file_ids_of(&self, manifest: &Manifest) -> bool {
        let source = self.snapshot.get_manifest();
        source.volume_id == manifest.volume_id
            || source.bases.iter().any(|base| base.volume_id == manifest.volume_id.0)
    }

    async fn count_bytes(&self, plan: FilePlan, current: &ReplacedVersion) -> Result<u64> {
        if !self.has_hash_seed_of(current) {
            return Ok(plan.source.size);
        }
        let difference = self.compare_file(plan, current);
        let add_length = |sum, (_, chunk): (_, Option<ChunkRef>)| {
            ready(Ok(sum + chunk.map_or(0, |chunk| u64::from(chunk.length))))
        };
        self.scan_changes(plan, current, &difference).try_fold(0, add_length).await
    }

    async fn write_file(
        &self,
        plan: FilePlan,
        current: &ReplacedVersion,
        output: &mut ChunkOutput<'_, '_, impl Progress>,
    ) -> Result<()> {
        if !self.has_hash_seed_of(current) {
            let entries = self.snapshot.scan_file(plan.source.id);
            let chunks = self.snapshot.download_in_order(entries.map_ok(|(k, c)| (k, Some(c))));
            let chunks =
                chunks.try_filter_map(|(key, content)| ready(Ok(content.map(|c| (key, c)))));
            return output.write_differences(chunks, current).await;
        }
        let difference = self.compare_file(plan, current);
        let changes = self.scan_changes(plan, current, &difference);
        let mut changes = pin!(self.snapshot.download_in_order(changes));
        while let Some((key, content)) = changes.try_next().await? {
            output.write_change(key.index, content).await?;
        }
        Ok(())
    }
}
