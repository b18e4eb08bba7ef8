//! Making the files of a volume equal to those of an earlier snapshot.
//!
//! The snapshot's objects may be retired, so its chunks are copied and never referenced. A file
//! that changes gets a higher revision, so its id and revision keep identifying its content.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::pin::pin;

use futures::{Stream, TryStreamExt};
use pailfs_engine::format::{ChunkRef, ObjectId};
use pailfs_engine::{ChunkKey, Error, Result, Snapshot, SortedBatch, Writer};

use super::Progress;
use super::join::join_by_index;
use crate::prefetch::AccessRecorder;
use crate::{FileRecord, Namespace};

/// A snapshot whose log objects all existed when this value was created.
pub struct RestoreSource {
    snapshot: Snapshot,
    namespace: Namespace,
    stored_logs: BTreeSet<ObjectId>,
}

/// How a file becomes equal to `source`. The changes are scanned again when they are applied.
struct FilePlan {
    source: FileRecord,
    /// The file in the new version.
    target: FileRecord,
    copied_bytes: u64,
}

impl RestoreSource {
    /// Fails if an object of `snapshot` is missing. Fences no one.
    pub async fn open(snapshot: Snapshot) -> Result<Self> {
        let namespace = Namespace::decode(snapshot.get_manifest())?;
        let stored_logs = snapshot.list_stored_logs().await?.into_iter().collect();
        let source = Self { snapshot, namespace, stored_logs };
        for record in source.namespace.files.values() {
            let mut entries = pin!(source.snapshot.scan_file(record.id));
            while let Some((_, chunk)) = entries.try_next().await? {
                if !source.is_stored(&source.snapshot, &chunk) {
                    let volume_id = source.snapshot.get_manifest().volume_id;
                    let key = chunk.location.object_id.format_key(volume_id);
                    return Err(Error::report_missing_object(&key));
                }
            }
        }
        Ok(source)
    }

    fn is_stored(&self, snapshot: &Snapshot, chunk: &ChunkRef) -> bool {
        let object_id = &chunk.location.object_id;
        self.stored_logs.contains(object_id)
            || snapshot.get_manifest().inline_objects.contains_key(object_id)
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
        let mut changes = pin!(self.scan_changes(source, target, current));
        while let Some((_, chunk)) = changes.try_next().await? {
            plan.copied_bytes += chunk.map_or(0, |chunk| u64::from(chunk.length));
            is_changed = true;
        }
        if is_changed {
            plan.target.raise_revision();
        }
        Ok(plan)
    }

    /// Returns the entries that `target`, which `current` holds, needs to equal `source`, in the
    /// order of their keys. `None` stands for a hole.
    fn scan_changes(
        &self,
        source: FileRecord,
        target: FileRecord,
        current: &Snapshot,
    ) -> impl Stream<Item = Result<(ChunkKey, Option<ChunkRef>)>> {
        let chunk_count = source.grid.count_chunks(source.size);
        let find_change = move |(index, expected, actual): (_, Option<ChunkRef>, _)| {
            let is_equal = expected.zip(actual).is_some_and(|(expected, actual): (_, ChunkRef)| {
                expected.hash == actual.hash && self.is_stored(current, &actual)
            });
            ready(Ok((!is_equal).then_some((target.get_chunk_key(index), expected))))
        };
        join_by_index(self.snapshot.scan_file(source.id), current.scan_file(target.id))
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
        let changes = self.scan_changes(plan.source, plan.target, current);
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
