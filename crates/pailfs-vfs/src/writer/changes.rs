//! The unpublished changes of one file, in the stages through which they reach the manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use pailfs_engine::{FileId, StagedChunk};

use crate::FileRecord;
use crate::prefetch::AccessRecorder;

/// A truncation, followed by chunk writes.
#[derive(Default)]
pub(super) struct Changes {
    /// All earlier chunks from this index on are deleted.
    pub truncated_from: Option<u64>,
    pub chunks: BTreeMap<u64, StagedChunk>,
}

impl Changes {
    pub fn truncate(&mut self, first_index: u64) {
        self.truncated_from =
            Some(self.truncated_from.map_or(first_index, |index| index.min(first_index)));
        self.chunks.split_off(&first_index);
    }

    fn append(&mut self, newer: Self) {
        newer.truncated_from.inspect(|&first_index| self.truncate(first_index));
        self.chunks.extend(newer.chunks);
    }
}

/// Where the current content of a chunk is.
pub(super) enum ChunkSource {
    Memory(Bytes),
    Staged(StagedChunk),
    Published,
}

pub(super) struct FileState {
    /// The file as its writer sees it.
    pub record: FileRecord,
    /// The file as the next sync of any file publishes it.
    pub closed_record: FileRecord,
    /// The unlinked file that versions have under this file's name, until one has this file.
    pub replaced_id: Option<FileId>,
    /// The one chunk that is partly written. It is staged when a write moves on to another.
    pub partial_chunk: Option<(u64, Vec<u8>)>,
    /// Made since the last close or sync of this file.
    pub open_changes: Changes,
    /// Published by the next sync of any file.
    pub closed_changes: Changes,
    /// Part of the sync in progress.
    pub committing_changes: Changes,
    pub recorder: AccessRecorder,
    /// Held for a whole write, so that no sync publishes a part of it. Each open handle has a
    /// reference.
    pub write_lock: Arc<tokio::sync::Mutex<()>>,
}

impl FileState {
    pub fn new(record: FileRecord) -> Self {
        Self {
            record,
            closed_record: record,
            replaced_id: None,
            partial_chunk: None,
            open_changes: Changes::default(),
            closed_changes: Changes::default(),
            committing_changes: Changes::default(),
            recorder: AccessRecorder::default(),
            write_lock: Arc::default(),
        }
    }

    pub fn is_open(&self) -> bool {
        Arc::strong_count(&self.write_lock) > 1
    }

    pub fn insert_chunk(&mut self, index: u64, chunk: StagedChunk) {
        self.partial_chunk.take_if(|partial| partial.0 == index);
        self.open_changes.chunks.insert(index, chunk);
        self.recorder.record_write(index);
    }

    /// Hands the changes so far to the next sync. The partial chunk must be staged.
    pub fn close_changes(&mut self) {
        self.closed_changes.append(std::mem::take(&mut self.open_changes));
        self.closed_record = self.record;
    }

    /// Returns the size of the chunks that are written and not published, each counted once.
    pub fn count_unsynced_bytes(&self) -> u64 {
        let stages = [&self.open_changes, &self.closed_changes, &self.committing_changes];
        let staged = stages.into_iter().flat_map(|changes| changes.chunks.keys());
        let indexes: BTreeSet<&u64> =
            staged.chain(self.partial_chunk.as_ref().map(|(index, _)| index)).collect();
        let ranges = indexes.into_iter().map(|&index| self.record.get_chunk_range(index));
        ranges.map(|range| range.end - range.start).sum()
    }

    pub fn locate_chunk(&self, index: u64) -> ChunkSource {
        if let Some((_, content)) = self.partial_chunk.as_ref().filter(|partial| partial.0 == index)
        {
            return ChunkSource::Memory(Bytes::copy_from_slice(content));
        }
        for changes in [&self.open_changes, &self.closed_changes, &self.committing_changes] {
            if let Some(staged) = changes.chunks.get(&index) {
                return ChunkSource::Staged(staged.clone());
            }
            if changes.truncated_from.is_some_and(|first_index| index >= first_index) {
                return ChunkSource::Memory(Bytes::new());
            }
        }
        ChunkSource::Published
    }
}
