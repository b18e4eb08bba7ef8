//! A batch of any size, whose index entries are stored as they arrive instead of held in memory.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::batch::EditBuilder;
use super::{StagedChunk, Writer};
use crate::format::SourceCommit;
use crate::{ChunkKey, FileId, Result, Version};

/// How many chunks can be compressed in parallel, while their entries wait for a location.
const MAX_PENDING_ENTRIES: usize = 1024;

/// Like [`super::Batch`], for chunks that arrive in the order of their keys. They cannot be read
/// before the commit. Its memory grows with the number of log objects, and not of chunks.
pub struct SortedBatch<'a> {
    writer: &'a Writer,
    builder: EditBuilder<'a>,
    pending_entries: VecDeque<(ChunkKey, Option<StagedChunk>)>,
}

impl<'a> SortedBatch<'a> {
    /// Starts a batch that first applies `truncations`, as in [`super::Batch::truncations`].
    pub fn new(writer: &'a Writer, truncations: BTreeMap<FileId, u64>) -> Self {
        let builder = EditBuilder::new(writer, truncations);
        Self { writer, builder, pending_entries: VecDeque::new() }
    }

    /// Sets the chunk at `key` to `content`, or deletes it for `None`. Waits while the upload
    /// buffer is full. Panics unless `key` is greater than all keys before it.
    pub async fn append_chunk(&mut self, key: ChunkKey, content: Option<Bytes>) -> Result<()> {
        let last_key = self.pending_entries.back().map(|entry| entry.0);
        assert!(last_key < Some(key), "key {key:?} does not follow {last_key:?}");
        let staged = match content {
            Some(content) => Some(self.writer.stage_chunk(key, content).await?),
            None => None,
        };
        self.pending_entries.push_back((key, staged));
        self.drain_entries(MAX_PENDING_ENTRIES).await
    }

    /// Publishes the batch atomically with `metadata`, and returns its version once it is durable.
    pub async fn commit(self, metadata: Bytes) -> Result<Version> {
        self.commit_copy(metadata, None).await
    }

    /// Like [`SortedBatch::commit`], and records in a replica that it now has `source_commit`.
    pub async fn commit_copy(
        mut self,
        metadata: Bytes,
        source_commit: Option<SourceCommit>,
    ) -> Result<Version> {
        self.drain_entries(0).await?;
        self.writer.publish_edit(self.builder.finish(metadata, source_commit)).await
    }

    /// Moves all but the last `retained_count` pending entries into the index layer.
    async fn drain_entries(&mut self, retained_count: usize) -> Result<()> {
        let drained_count = self.pending_entries.len().saturating_sub(retained_count);
        for (key, staged) in self.pending_entries.drain(..drained_count) {
            self.writer.state.run_request(self.builder.append_entry(key, staged)).await?;
        }
        Ok(())
    }
}
