//! The changes of one file, as a source of [`super::replace`] writes them.

use std::pin::pin;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use pailfs_engine::format::ContentHash;
use pailfs_engine::{ChunkKey, Error, SortedBatch};

use super::Progress;
use super::join::join_by_index;
use super::replace::ReplacedVersion;
use crate::FileRecord;
use crate::prefetch::AccessRecorder;

pub(super) struct ChunkOutput<'a, 'b, P> {
    batch: &'a mut SortedBatch<'b>,
    target: FileRecord,
    progress: &'a P,
    pub recorder: AccessRecorder,
    pub changed_bytes: u64,
    pub is_changed: bool,
}

impl<'a, 'b, P: Progress> ChunkOutput<'a, 'b, P> {
    pub fn new(batch: &'a mut SortedBatch<'b>, target: FileRecord, progress: &'a P) -> Self {
        let recorder = AccessRecorder::default();
        Self { batch, target, progress, recorder, changed_bytes: 0, is_changed: false }
    }

    /// Sets the chunk at `index`, which follows all earlier ones. `None` stands for a hole.
    pub async fn write_change(&mut self, index: u64, content: Option<Bytes>) -> Result<(), Error> {
        let byte_count = content.as_ref().map_or(0, |content| content.len() as u64);
        self.batch.append_chunk(self.target.get_chunk_key(index), content).await?;
        self.recorder.record_write(index);
        self.progress.add_completed_bytes(byte_count);
        self.changed_bytes += byte_count;
        self.is_changed = true;
        Ok(())
    }

    /// Takes all `chunks` of the file, in the order of their indexes, and writes those that differ
    /// from `current`. For a source that has no hashes with the volume's seed.
    pub async fn write_differences<E: From<Error>>(
        &mut self,
        chunks: impl Stream<Item = Result<(ChunkKey, Bytes), E>>,
        current: &ReplacedVersion,
    ) -> Result<(), E> {
        let seed = current.snapshot.get_manifest().hash_seed;
        let chunk_count = self.target.grid.count_chunks(self.target.size);
        let stored_chunks = current.snapshot.scan_file(self.target.id).err_into();
        let mut pairs = pin!(join_by_index(chunks, stored_chunks));
        while let Some((index, content, stored)) = pairs.try_next().await?
            && index < chunk_count
        {
            match (content, stored) {
                (Some(content), Some(stored))
                    if ContentHash::compute(seed, &content) == stored.hash
                        && !current.is_damaged(&stored) =>
                {
                    self.progress.add_completed_bytes(content.len() as u64);
                }
                (content, _) => self.write_change(index, content).await?,
            }
        }
        Ok(())
    }
}
