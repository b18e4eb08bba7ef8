//! Reads and writes of one open file.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{try_join, try_join_all};
use pailfs_duckdb::database_file::{is_database_header, read_block_lists};
use pailfs_engine::{ChunkKey, ChunkSlot, FileId, Priority, ReadClass, Snapshot};
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;

use super::WritableDirectory;
use super::changes::{ChunkSource, FileState};
use crate::grid::{Span, slice_spans};
use crate::namespace::MAX_FILE_BYTES;
use crate::{Client, Error, FileRecord, Grid, Result, ScanId};

/// Hints are optional, so a sync does not wait long for the blocks that they are derived from.
const HINT_TIMEOUT: Duration = Duration::from_secs(1);

type EngineResult<T> = pailfs_engine::Result<T>;

/// An open file of a [`WritableDirectory`]. The future of a write must not be dropped before it
/// completes.
#[derive(Clone)]
pub struct WritableFile {
    directory: Arc<WritableDirectory>,
    id: FileId,
    write_lock: Arc<tokio::sync::Mutex<()>>,
}

impl WritableFile {
    pub(super) fn new(
        directory: Arc<WritableDirectory>,
        id: FileId,
        write_lock: Arc<tokio::sync::Mutex<()>>,
    ) -> Self {
        Self { directory, id, write_lock }
    }

    fn with_state<T>(&self, access: impl FnOnce(&mut FileState) -> T) -> T {
        access(
            self.directory.state.lock().files.get_mut(&self.id).expect("an open file has a state"),
        )
    }

    /// Returns the current state of the file.
    pub fn get_record(&self) -> FileRecord {
        self.with_state(|file| file.record)
    }

    /// Like [`WritableFile::read_at`], for a client that does not check the writer's epoch itself.
    /// See [`pailfs_engine::Writer::wait_for_confirmation`].
    pub async fn read_confirmed_at(
        &self,
        offset: u64,
        length: usize,
        client: Client,
    ) -> Result<Vec<Bytes>> {
        self.directory.writer.wait_for_confirmation().await?;
        self.read_for_client(offset, length, client).await
    }

    /// Returns up to `length` bytes at `offset`, in consecutive segments.
    pub async fn read_at(&self, offset: u64, length: usize) -> Result<Vec<Bytes>> {
        self.read_for_client(offset, length, Client::Internal).await
    }

    /// Like [`Self::read_at`], for a `client` whose scans are kept apart from other reads.
    pub async fn read_for_client(
        &self,
        offset: u64,
        length: usize,
        client: Client,
    ) -> Result<Vec<Bytes>> {
        let (record, spans, sources, snapshot) = self.with_state(|file| {
            let spans = file.record.grid.split_range(file.record.clamp_range(offset, length));
            // Index blocks are read one at a time. Larger reads come from scans.
            if let [span] = &spans[..] {
                file.recorder.record_read(span.index);
            }
            let sources =
                spans.iter().map(|span| (span.index, file.locate_chunk(span.index))).collect();
            // Under the lock: a sync drops its changes only after its snapshot is visible.
            (file.record, spans, sources, self.directory.writer.get_snapshot())
        });
        let start_read = |class| self.read_sources(&snapshot, sources, class);
        let prefetcher = &self.directory.prefetcher;
        let contents =
            prefetcher.observe_read(&snapshot, &record, &spans, client, start_read).await?;
        Ok(slice_spans(&spans, &contents))
    }

    /// Starts to download the blocks at `offsets`, which the scan `id` will read.
    pub fn prefetch_scan(&self, id: ScanId, offsets: &[u64]) {
        let (record, indexes) = self.find_published_chunks(offsets);
        let snapshot = self.directory.writer.get_snapshot();
        self.directory.prefetcher.prefetch_scan(&snapshot, record, id, &indexes);
    }

    /// Starts to download the blocks at `offsets`, which an index lookup will read.
    pub fn prefetch_lookup(&self, offsets: &[u64]) {
        let (record, indexes) = self.find_published_chunks(offsets);
        let snapshot = self.directory.writer.get_snapshot();
        self.directory.prefetcher.prefetch_lookup(&snapshot, record, indexes);
    }

    fn find_published_chunks(&self, offsets: &[u64]) -> (FileRecord, Vec<u64>) {
        self.with_state(|file| {
            let indexes = offsets.iter().map(|&offset| file.record.grid.find_index(offset));
            let is_published =
                |&index: &u64| matches!(file.locate_chunk(index), ChunkSource::Published);
            (file.record, indexes.filter(is_published).collect())
        })
    }

    async fn read_sources(
        &self,
        snapshot: &Snapshot,
        sources: Vec<(u64, ChunkSource)>,
        class: ReadClass,
    ) -> EngineResult<Vec<Bytes>> {
        let published =
            sources.iter().filter(|(_, source)| matches!(source, ChunkSource::Published));
        let keys: Vec<ChunkKey> =
            published.map(|&(index, _)| ChunkKey { file_id: self.id, index }).collect();
        let read_unpublished = async |(_, source): (u64, ChunkSource)| match source {
            ChunkSource::Memory(content) => Ok(Some(content)),
            ChunkSource::Staged(chunk) => chunk.read_content(snapshot.get_volume()).await.map(Some),
            ChunkSource::Published => Ok(None),
        };
        let unpublished = try_join_all(sources.into_iter().map(read_unpublished));
        let (published, contents) =
            try_join(snapshot.read_chunks_as(&keys, class), unpublished).await?;
        let mut published = published.into_iter();
        Ok(contents
            .into_iter()
            .filter_map(|content| content.or_else(|| published.next()))
            .collect())
    }

    async fn read_chunk(&self, index: u64) -> EngineResult<Bytes> {
        let (source, snapshot) = self.with_state(|file| {
            let is_in_file = file.record.grid.get_chunk_range(index).start < file.record.size;
            let source = if is_in_file {
                file.locate_chunk(index)
            } else {
                ChunkSource::Memory(Bytes::new())
            };
            (source, self.directory.writer.get_snapshot())
        });
        Ok(self
            .read_sources(&snapshot, vec![(index, source)], Priority::Foreground.into())
            .await?
            .remove(0))
    }

    /// Runs `change` under the write lock. A change that fails half-way fails the writer, so that
    /// no sync publishes a part of it.
    async fn apply_change(
        &self,
        new_end: u64,
        change: impl Future<Output = EngineResult<()>>,
    ) -> Result<()> {
        if new_end > MAX_FILE_BYTES {
            return Err(Error::FileTooLarge);
        }
        let _guard = self.write_lock.lock().await;
        let writer = &self.directory.writer;
        writer.begin_change()?;
        change.await.map_err(|error| writer.fail(error))?;
        self.with_state(|file| file.record.raise_revision(writer.get_volume()));
        Ok(())
    }

    /// Applies a write of `length` bytes at `offset` without its data, if it replaces exactly one
    /// chunk and needs no wait. The write cannot fail afterwards, so the caller can acknowledge it
    /// first and fill the slot then. Reads and syncs of the chunk wait for that.
    pub fn try_reserve_write(&self, offset: u64, length: usize) -> Option<ChunkSlot> {
        let _guard = self.write_lock.try_lock().ok()?;
        let FileRecord { size, grid, .. } = self.get_record();
        let end = offset.checked_add(length as u64).filter(|&end| end <= MAX_FILE_BYTES)?;
        let index = grid.find_index(offset);
        // The first write past the header chooses the grid.
        if size <= grid.header_bytes.into() || grid.get_chunk_range(index) != (offset..end) {
            return None;
        }
        let key = ChunkKey { file_id: self.id, index };
        let slot = self.directory.writer.try_reserve_chunk(key, length)?;
        self.with_state(|file| {
            file.insert_chunk(index, slot.get_chunk());
            file.record.size = size.max(end);
            file.record.raise_revision(self.directory.writer.get_volume());
        });
        Some(slot)
    }

    /// Writes `data` at `offset`. Waits while the upload buffer is full, and for the current
    /// content of a chunk that `data` covers only in part.
    pub async fn write_at(&self, offset: u64, mut data: Bytes) -> Result<()> {
        let end = offset.saturating_add(data.len() as u64);
        let write = async {
            // The header comes first, because it determines the grid of the rest.
            let header_end = u64::from(self.get_record().grid.header_bytes).clamp(offset, end);
            // Copied, since a cached slice would keep all of `data` allocated.
            let header = Bytes::copy_from_slice(&data.split_to((header_end - offset) as usize));
            self.write_range(offset, header).await?;
            if !data.is_empty() {
                self.prepare_growth(data.len() as u64).await?;
            }
            self.write_range(header_end, data).await
        };
        self.apply_change(end, write).await
    }

    /// Chooses the grid if the file has nothing but a header, so that no chunk depends on it yet.
    async fn prepare_growth(&self, write_length: u64) -> EngineResult<()> {
        let record = self.get_record();
        if record.size <= record.grid.header_bytes.into() {
            let header = self.read_chunk(0).await?;
            let name = self.directory.find_name(self.id).unwrap_or_default();
            let chunk_bytes = Grid::choose(&name, &header, write_length).chunk_bytes;
            self.with_state(|file| file.record.grid.chunk_bytes = chunk_bytes);
        }
        Ok(())
    }

    async fn write_range(&self, offset: u64, mut data: Bytes) -> EngineResult<()> {
        let grid = self.get_record().grid;
        let is_single_chunk =
            grid.find_index(offset) + 1 == grid.count_chunks(offset + data.len() as u64);
        for Span { index, range } in grid.split_range(offset..offset + data.len() as u64) {
            let (piece, chunk) = (data.split_to(range.len()), grid.get_chunk_range(index));
            let end = chunk.start + range.end as u64;
            if range.start == 0 && end == chunk.end {
                // A cached slice would keep the rest of the caller's buffer allocated.
                let content = if is_single_chunk { piece } else { Bytes::copy_from_slice(&piece) };
                self.stage_chunk(index, content).await?;
            } else {
                self.modify_chunk(index, |content| {
                    content.resize(content.len().max(range.end), 0);
                    content[range].copy_from_slice(&piece);
                })
                .await?;
            }
            self.with_state(|file| file.record.size = file.record.size.max(end));
        }
        Ok(())
    }

    /// Makes the chunk at `index` the partial chunk, and applies `modify` to it.
    async fn modify_chunk(
        &self,
        index: u64,
        modify: impl FnOnce(&mut Vec<u8>),
    ) -> EngineResult<()> {
        if self.with_state(|file| file.partial_chunk.as_ref().map(|partial| partial.0))
            != Some(index)
        {
            self.stage_partial_chunk().await?;
            let content = self.read_chunk(index).await?.to_vec();
            self.with_state(|file| file.partial_chunk = Some((index, content)));
        }
        self.with_state(|file| file.partial_chunk.as_mut().map(|(_, content)| modify(content)));
        Ok(())
    }

    async fn stage_partial_chunk(&self) -> EngineResult<()> {
        let copy = |(index, content): &(u64, Vec<u8>)| (*index, Bytes::copy_from_slice(content));
        match self.with_state(|file| file.partial_chunk.as_ref().map(copy)) {
            Some((index, content)) if !content.is_empty() => self.stage_chunk(index, content).await,
            _ => Ok(()),
        }
    }

    async fn stage_chunk(&self, index: u64, content: Bytes) -> EngineResult<()> {
        let chunk = self
            .directory
            .writer
            .stage_chunk(ChunkKey { file_id: self.id, index }, content)
            .await?;
        self.with_state(|file| file.insert_chunk(index, chunk));
        Ok(())
    }

    /// Truncates the file, or extends it with zeros.
    pub async fn set_size(&self, size: u64) -> Result<()> {
        let resize = async {
            let FileRecord { size: old_size, grid, .. } = self.get_record();
            if size >= old_size {
                self.prepare_growth(0).await?;
                self.with_state(|file| file.record.size = size);
                return Ok(());
            }
            let (index, chunk_count) = (grid.find_index(size), grid.count_chunks(size));
            self.with_state(|file| {
                file.record.size = size;
                file.partial_chunk.take_if(|partial| partial.0 >= chunk_count);
                file.open_changes.truncate(chunk_count);
            });
            if index < chunk_count {
                // Bytes past the end must not reappear when the file grows again.
                let length = (size - grid.get_chunk_range(index).start) as usize;
                self.modify_chunk(index, |content| content.truncate(length)).await?;
            }
            Ok(())
        };
        self.apply_change(size, resize).await
    }

    /// To be called on close: the writes so far are published by the next sync of any file, or
    /// after about a second.
    pub async fn flush(&self) -> Result<()> {
        let _guard = self.prepare_close().await?;
        self.with_state(FileState::close_changes);
        Ok(())
    }

    /// Stages all writes, and returns the write lock, under which the caller closes the changes.
    pub(super) async fn prepare_close(&self) -> Result<OwnedMutexGuard<()>> {
        let guard = self.write_lock.clone().lock_owned().await;
        self.stage_partial_chunk().await?;
        if self.with_state(|file| file.recorder.is_header_changed()) {
            // The blocks of a new header are normally still cached.
            timeout(HINT_TIMEOUT, self.record_checkpoint()).await.unwrap_or(());
        }
        Ok(guard)
    }

    /// Updates the prefetch hints from a new header.
    async fn record_checkpoint(&self) {
        let read_chunk = |index| self.read_chunk(index).map(|content| content.ok());
        let Some(header) = read_chunk(0).await else { return };
        let block_bytes = self.get_record().grid.chunk_bytes.into();
        let lists = read_block_lists(&header, block_bytes, |block| read_chunk(block + 1)).await;
        self.with_state(|file| file.recorder.record_checkpoint(is_database_header(&header), lists));
    }

    /// Returns once the writes so far are durable in the bucket.
    pub async fn sync(&self) -> Result<()> {
        let volume = self.directory.writer.get_snapshot().get_volume().clone();
        let started_at = volume.get_time();
        let request = {
            let _guard = self.prepare_close().await?;
            // Under one lock, so that the publish that takes these changes completes this sync.
            let mut state = self.directory.state.lock();
            state.files.get_mut(&self.id).expect("an open file has a state").close_changes();
            state.request_sync()
        };
        let result = self.directory.complete_sync(request).await;
        volume.get_sync_latency().record_duration(volume.get_time() - started_at);
        result
    }
}
