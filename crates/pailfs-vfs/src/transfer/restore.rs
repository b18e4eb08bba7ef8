//! Making the files of a volume equal to those of an earlier snapshot.
//!
//! The snapshot's objects may be retired, so its chunks are copied and never referenced. A file
//! that changes gets a higher revision, so its id and revision keep identifying its content.

use std::collections::BTreeMap;
use std::future::ready;
use std::pin::pin;

use futures::{Stream, TryStreamExt};
use pailfs_engine::format::ChunkRef;
use pailfs_engine::{ChunkKey, IndexDifference, Result, Snapshot, SortedBatch, Writer};

use super::Progress;
use super::join::join_by_index;
use crate::prefetch::AccessRecorder;
use crate::{FileRecord, Namespace};

/// A snapshot whose files replace those of a writer's version.
pub struct RestoreSource {
    snapshot: Snapshot,
    namespace: Namespace,
}

/// How a file becomes equal to `source`. The changes are scanned again when they are applied.
struct FilePlan {
    source: FileRecord,
    /// The file in the new version.
    target: FileRecord,
    copied_bytes: u64,
}

impl RestoreSource {
    /// Reads no object.
    pub fn new(snapshot: Snapshot) -> Result<Self> {
        Ok(Self { namespace: Namespace::decode(snapshot.get_manifest())?, snapshot })
    }

    /// Fails if an object is missing from which [`Self::restore_files`] would copy into `current`.
    pub async fn check_objects_exist(&self, current: &Snapshot) -> Result<()> {
        let published = Namespace::decode(current.get_manifest())?;
        let mut next_file_id = published.next_file_id;
        for (name, &source) in &self.namespace.files {
            let base = self.find_base(&published, name);
            let base = base.unwrap_or_else(|| FileRecord::allocate(&mut next_file_id));
            let difference = self.compare_file(source, base, current);
            let changes = self.scan_changes(source, base, current, &difference);
            let chunks = changes.try_filter_map(|(_, chunk)| ready(Ok(chunk)));
            self.snapshot.check_objects_exist(chunks).await?;
        }
        Ok(())
    }

    /// Publishes the snapshot's files as one version. Returns the number of bytes copied.
    pub async fn restore_files(&self, writer: &Writer, progress: &impl Progress) -> Result<u64> {
        let current = writer.get_snapshot();
        let published = Namespace::decode(current.get_manifest())?;
        let (mut restored, mut truncations) = published.delete_all_files();
        let mut plans = BTreeMap::new();
        for (name, &source) in &self.namespace.files {
            let base = self.find_base(&published, name);
            let base = base.unwrap_or_else(|| FileRecord::allocate(&mut restored.next_file_id));
            let plan = self.plan_file(source, base, &current).await?;
            truncations.remove(&base.id);
            if source.size < base.size {
                truncations.insert(base.id, source.grid.count_chunks(source.size));
            }
            restored.files.insert(name.clone(), plan.target);
            plans.insert(base.id, plan);
        }
        if restored.has_same_files(&published) {
            return writer.confirm_ownership().await.map(|()| 0);
        }

        let copied_bytes = plans.values().map(|plan| plan.copied_bytes).sum();
        progress.set_total_bytes(copied_bytes);
        let mut batch = SortedBatch::new(writer, truncations);
        for (file_id, plan) in plans {
            let recorder = self.copy_file(&plan, &current, &mut batch, progress).await?;
            let hints = self.namespace.hints.get(&plan.source.id);
            restored
                .hints
                .extend(hints.map(|hints| (file_id, recorder.update_written_hint(hints))));
        }
        batch.commit(restored.encode(current.get_manifest().get_format())).await?;
        Ok(copied_bytes)
    }

    /// Returns the file of `published` whose equal chunks the snapshot's file `name` can keep: the
    /// same file if it now has a name that the snapshot lacks, or else the one called `name`.
    fn find_base(&self, published: &Namespace, name: &str) -> Option<FileRecord> {
        let (files, source) = (&self.namespace.files, self.namespace.files[name]);
        let mut renamed = published.files.iter().filter(|(name, _)| !files.contains_key(*name));
        let renamed = renamed.find_map(|(_, record)| (record.id == source.id).then_some(record));
        renamed.or(published.files.get(name)).filter(|base| base.grid == source.grid).copied()
    }

    async fn plan_file(
        &self,
        source: FileRecord,
        base: FileRecord,
        current: &Snapshot,
    ) -> Result<FilePlan> {
        let target = FileRecord { size: source.size, grid: source.grid, ..base };
        let mut plan = FilePlan { source, target, copied_bytes: 0 };
        let mut is_changed = target != base;
        let difference = self.compare_file(source, target, current);
        let mut changes = pin!(self.scan_changes(source, target, current, &difference));
        while let Some((_, chunk)) = changes.try_next().await? {
            plan.copied_bytes += chunk.map_or(0, |chunk| u64::from(chunk.length));
            is_changed = true;
        }
        if is_changed {
            plan.target.raise_revision();
        }
        Ok(plan)
    }

    fn compare_file(
        &self,
        source: FileRecord,
        target: FileRecord,
        current: &Snapshot,
    ) -> IndexDifference {
        IndexDifference::new((&self.snapshot, source.id), (current, target.id))
    }

    /// Returns the entries that `target`, which `current` holds, needs to equal `source`, in the
    /// order of their keys. `None` stands for a hole.
    fn scan_changes<'a>(
        &'a self,
        source: FileRecord,
        target: FileRecord,
        current: &'a Snapshot,
        difference: &'a IndexDifference,
    ) -> impl Stream<Item = Result<(ChunkKey, Option<ChunkRef>)>> + use<'a> {
        let chunk_count = source.grid.count_chunks(source.size);
        let find_change =
            move |(index, expected, actual): (_, Option<ChunkRef>, Option<ChunkRef>)| {
                let is_equal = expected.map(|chunk| chunk.hash) == actual.map(|chunk| chunk.hash);
                ready(Ok((!is_equal).then_some((target.get_chunk_key(index), expected))))
            };
        let expected = difference.scan_file(&self.snapshot, source.id);
        join_by_index(expected, difference.scan_file(current, target.id))
            .try_take_while(move |(index, ..)| ready(Ok(*index < chunk_count)))
            .try_filter_map(find_change)
    }

    /// Appends the changes of `plan` to `batch`, and returns the record of its writes.
    async fn copy_file(
        &self,
        plan: &FilePlan,
        current: &Snapshot,
        batch: &mut SortedBatch<'_>,
        progress: &impl Progress,
    ) -> Result<AccessRecorder> {
        let difference = self.compare_file(plan.source, plan.target, current);
        let changes = self.scan_changes(plan.source, plan.target, current, &difference);
        let mut changes = pin!(self.snapshot.download_in_order(changes));
        let mut recorder = AccessRecorder::default();
        while let Some((key, content)) = changes.try_next().await? {
            let byte_count = content.as_ref().map_or(0, |content| content.len() as u64);
            batch.append_chunk(key, content).await?;
            recorder.record_write(key.index);
            progress.add_completed_bytes(byte_count);
        }
        Ok(recorder)
    }
}
