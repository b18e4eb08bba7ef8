//! Making the files of a volume equal to those of an earlier snapshot.
//!
//! The snapshot's objects may be retired, so its chunks are copied and never referenced. All
//! changes are ordinary writes, which raise the revision of a file: its id and revision keep
//! identifying its content.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use pailfs_engine::format::{ChunkRef, ObjectId};
use pailfs_engine::{ChunkEntry, Snapshot};

use super::Progress;
use crate::{FileRecord, Namespace, Result, WritableDirectory, WritableFile};

/// A snapshot whose log objects all existed when this value was created.
pub struct RestoreSource {
    snapshot: Snapshot,
    namespace: Namespace,
    stored_logs: BTreeSet<ObjectId>,
}

/// The changes that make `target` equal to `source`.
struct FilePlan {
    source: FileRecord,
    target: WritableFile,
    /// The size to which `target` is truncated first.
    retained_size: u64,
    copied_chunks: Vec<ChunkEntry>,
    /// Chunks that `target` has where `source` has a hole.
    zeroed_indexes: Vec<u64>,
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
                    Err(pailfs_engine::Error::report_missing_object(&key))?;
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
    pub async fn restore_files(
        &self,
        directory: &Arc<WritableDirectory>,
        progress: &impl Progress,
    ) -> Result<u64> {
        self.restore_names(directory)?;
        let current = directory.get_writer().get_snapshot();
        let mut plans = Vec::new();
        for (name, &source) in &self.namespace.files {
            let target = match directory.find_file(name) {
                Ok(record) => directory.open_file(record.id)?,
                Err(_) => directory.create_file(name)?,
            };
            plans.push(self.plan_file(source, target, &current).await?);
        }
        let copied_chunks = plans.iter().flat_map(|plan| &plan.copied_chunks);
        let copied_bytes = copied_chunks.map(|(_, chunk)| u64::from(chunk.length)).sum();
        progress.set_total_bytes(copied_bytes);
        for plan in plans {
            plan.apply(&self.snapshot, progress).await?;
        }
        directory.sync_all_files().await?;
        Ok(copied_bytes)
    }

    /// Leaves only files whose chunks are comparable with those of the snapshot's file of the same
    /// name. A file that has been renamed since gets its old name back.
    fn restore_names(&self, directory: &WritableDirectory) -> Result<()> {
        let files = &self.namespace.files;
        for (name, record) in directory.list_files() {
            if !files.contains_key(&name)
                && let Some((old_name, _)) = files.iter().find(|(_, old)| old.id == record.id)
            {
                directory.rename_file(&name, old_name)?;
            }
        }
        for (name, record) in directory.list_files() {
            if files.get(&name).is_none_or(|source| source.grid != record.grid) {
                directory.unlink_file(&name)?;
            }
        }
        Ok(())
    }

    /// Merges the chunk indexes of both files. `current` is the snapshot that holds `target`.
    async fn plan_file(
        &self,
        source: FileRecord,
        target: WritableFile,
        current: &Snapshot,
    ) -> Result<FilePlan> {
        let record = target.get_record();
        // A change of size rewrites the last common chunk, so everything from there on is copied.
        let (retained_count, retained_size) = if record.size == source.size {
            (u64::MAX, record.size)
        } else {
            let index = source.grid.find_index(record.size.min(source.size));
            (index, source.grid.get_chunk_range(index).start)
        };
        let (mut copied_chunks, mut zeroed_indexes) = (Vec::new(), Vec::new());
        let mut source_entries = pin!(self.snapshot.scan_file(source.id));
        let mut current_entries = pin!(current.scan_file(record.id));
        let mut current_entry = current_entries.try_next().await?;
        loop {
            let source_entry = source_entries.try_next().await?;
            let source_index = source_entry.map_or(u64::MAX, |(key, _)| key.index);
            let mut is_equal = false;
            while let Some((key, chunk)) = current_entry
                && key.index <= source_index
                && key.index < retained_count
            {
                match source_entry.filter(|_| key.index == source_index) {
                    Some((_, expected)) => {
                        is_equal = chunk.hash == expected.hash && self.is_stored(current, &chunk);
                    }
                    None => zeroed_indexes.push(key.index),
                }
                current_entry = current_entries.try_next().await?;
            }
            let Some(entry) = source_entry else { break };
            if !is_equal {
                copied_chunks.push(entry);
            }
        }
        Ok(FilePlan { source, target, retained_size, copied_chunks, zeroed_indexes })
    }
}

impl FilePlan {
    async fn apply(self, snapshot: &Snapshot, progress: &impl Progress) -> Result<()> {
        self.resize_target(self.retained_size).await?;
        for &index in &self.zeroed_indexes {
            self.write_chunk(index, Bytes::new()).await?;
        }
        // The header comes first, because it determines the grid of a new file.
        let header_count = self.copied_chunks.partition_point(|(key, _)| key.index == 0);
        for entries in <[_; 2]>::from(self.copied_chunks.split_at(header_count)) {
            let entries = stream::iter(entries.iter().copied().map(Ok));
            let mut batches = pin!(snapshot.download_entries(entries));
            while let Some(batch) = batches.try_next().await? {
                for ((key, chunk), content) in batch {
                    self.write_chunk(key.index, content?).await?;
                    progress.add_completed_bytes(chunk.length.into());
                }
            }
        }
        self.resize_target(self.source.size).await
    }

    async fn resize_target(&self, size: u64) -> Result<()> {
        if self.target.get_record().size != size {
            self.target.set_size(size).await?;
        }
        Ok(())
    }

    /// Overwrites the whole chunk at `index` with `content`, followed by zeros.
    async fn write_chunk(&self, index: u64, content: Bytes) -> Result<()> {
        let range = self.source.get_chunk_range(index);
        let mut content = Vec::from(content);
        content.resize((range.end - range.start) as usize, 0);
        self.target.write_at(range.start, content.into()).await
    }
}
