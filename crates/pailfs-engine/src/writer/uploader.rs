//! Packs chunks into log objects and uploads them in the background, under a memory limit.
//!
//! Each file fills objects of its own. A small sync of one file then does not wait for the bulk
//! writes of another, and chunks that are deleted together share their objects.

use std::collections::BTreeMap;
use std::convert::identity;
use std::sync::Arc;

use bytes::Bytes;
use pailfs_store::{Priority, Store};
use parking_lot::Mutex;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{SetOnce, oneshot};

use super::log_object::EncodedChunk;
use super::upload_buffer::{UploadBuffer, UploadPermit};
use super::{LogObject, WriterState};
use crate::format::{
    ChunkRef, ContentHash, MAX_CHUNK_BYTES, ObjectKind, ObjectRecord, compress_chunk,
};
use crate::{Admission, ChunkKey, FileId, Result, Volume};

/// An open object holds about 160 bytes for each chunk, beside the buffer. Only chunks that
/// compress to almost nothing reach this count.
const MAX_CHUNKS_PER_OBJECT: usize = 16 << 10;

/// A chunk that is queued for upload or stored, and that a batch can publish.
#[derive(Clone)]
pub struct StagedChunk(Arc<SetOnce<(ChunkRef, Arc<LogObject>)>>);

impl StagedChunk {
    /// Waits until the chunk is compressed and has its location.
    pub(super) async fn wait_for_location(&self) -> &(ChunkRef, Arc<LogObject>) {
        self.0.wait().await
    }

    /// Returns the content.
    pub async fn read_content(&self, volume: &Arc<Volume>) -> Result<Bytes> {
        let (chunk, object) = self.wait_for_location().await;
        if let Some(content) =
            volume.cache.get(volume.get_hash_seed(), chunk.hash, Priority::Foreground.into()).await
        {
            return Ok(content);
        }
        match object.get_stored_chunk(&chunk.location) {
            Some(stored) => volume.decode_chunk(chunk, Some(&stored)),
            None => Ok(volume
                .fetch_chunks(&[(None, *chunk)], Priority::Foreground, identity)
                .await?
                .remove(0)),
        }
    }
}

/// A staged chunk that has its share of the upload buffer, and does not have its content yet.
#[must_use = "reads and commits of the chunk wait until the slot is filled"]
pub struct ChunkSlot {
    uploader: Arc<Uploader>,
    key: ChunkKey,
    staged: StagedChunk,
    buffer_permit: UploadPermit,
    previous_append: Option<oneshot::Receiver<()>>,
    append_guard: oneshot::Sender<()>,
}

impl ChunkSlot {
    /// Returns the chunk, which can be read and committed before the slot is filled.
    pub fn get_chunk(&self) -> StagedChunk {
        self.staged.clone()
    }

    /// Hashes, caches and compresses `content` on another task, so that one caller can use
    /// several cores. `content` must have the reserved length.
    pub fn fill(self, content: Bytes) -> StagedChunk {
        let Self { uploader, key, staged, buffer_permit, previous_append, append_guard } = self;
        assert_eq!(content.len(), buffer_permit.count_bytes(), "content has the reserved length");
        let (platform, location) = (uploader.store.get_platform().clone(), staged.0.clone());
        // Not cancelled when the writer fails, since reads of the chunk wait for it.
        platform.spawn_task(Box::pin(async move {
            let volume = &uploader.state.volume;
            let hash = ContentHash::compute(volume.get_hash_seed(), &content);
            let (length, stored) = (content.len() as u32, compress_chunk(&content));
            volume.cache.protect_staged_chunk(hash, &location);
            volume.cache.insert_in_memory(hash, content.clone());
            volume.cache.insert_on_disk(hash, content, Admission::Normal).await;
            if let Some(previous_append) = previous_append {
                previous_append.await.unwrap_or(());
            }
            drop(location.set(uploader.append_chunk(EncodedChunk {
                key,
                hash,
                length,
                stored,
                buffer_permit,
            })));
            drop(append_guard);
        }));
        staged
    }
}

pub(crate) struct Uploader {
    state: Arc<WriterState>,
    store: Store,
    buffer: UploadBuffer,
    buffer_bytes: u64,
    /// The object that each file is filling, with its size so far.
    open_objects: Mutex<BTreeMap<FileId, (Arc<LogObject>, u64)>>,
    /// For each file, a channel that closes when its last staged chunk has been appended.
    pending_appends: Mutex<BTreeMap<FileId, oneshot::Receiver<()>>>,
}

impl Uploader {
    pub fn new(state: &Arc<WriterState>, priority: Priority, buffer_bytes: u64) -> Arc<Self> {
        let buffer_bytes = buffer_bytes.max(2 * u64::from(MAX_CHUNK_BYTES));
        Arc::new(Self {
            state: state.clone(),
            store: state.get_store(priority),
            buffer: UploadBuffer::new(&state.volume, priority, buffer_bytes),
            buffer_bytes,
            open_objects: Mutex::default(),
            pending_appends: Mutex::default(),
        })
    }

    async fn reserve_buffer(&self, byte_count: usize) -> Result<UploadPermit> {
        // An open object keeps its share until it is uploaded, so none stays open during a wait.
        let seal_open_objects = || {
            let open_objects = std::mem::take(&mut *self.open_objects.lock());
            for (object, _) in open_objects.into_values() {
                if Arc::strong_count(&object) > 1 {
                    self.start_sealing(object);
                }
            }
        };
        self.buffer.reserve_bytes(byte_count as u32, seal_open_objects).await
    }

    /// Returns the channel of the file's previous append, and the sender for the next one.
    fn enqueue_append(
        &self,
        file_id: FileId,
    ) -> (Option<oneshot::Receiver<()>>, oneshot::Sender<()>) {
        let (sender, receiver) = oneshot::channel();
        let mut pending_appends = self.pending_appends.lock();
        pending_appends.retain(|_, receiver| receiver.try_recv() == Err(TryRecvError::Empty));
        (pending_appends.insert(file_id, receiver), sender)
    }

    /// A file's chunks are appended in the order of their slots, so that reads of consecutive
    /// chunks coalesce.
    fn create_slot(self: &Arc<Self>, key: ChunkKey, buffer_permit: UploadPermit) -> ChunkSlot {
        let (previous_append, append_guard) = self.enqueue_append(key.file_id);
        let (uploader, staged) = (self.clone(), StagedChunk(Arc::default()));
        ChunkSlot { uploader, key, staged, buffer_permit, previous_append, append_guard }
    }

    /// Returns a slot for `length` bytes, unless the buffer is full.
    pub fn try_reserve_chunk(self: &Arc<Self>, key: ChunkKey, length: u32) -> Option<ChunkSlot> {
        Some(self.create_slot(key, self.buffer.try_reserve_bytes(length)?))
    }

    /// Waits for free space in the buffer, and fills a slot with `content`.
    pub async fn stage_chunk(
        self: &Arc<Self>,
        key: ChunkKey,
        content: Bytes,
    ) -> Result<StagedChunk> {
        Ok(self.create_slot(key, self.reserve_buffer(content.len()).await?).fill(content))
    }

    /// Appends a copy of `chunk`, whose stored form is `stored`.
    pub async fn copy_chunk(
        &self,
        key: ChunkKey,
        chunk: &ChunkRef,
        stored: Bytes,
    ) -> Result<(ChunkRef, Arc<LogObject>)> {
        let buffer_permit = self.reserve_buffer(stored.len()).await?;
        Ok(self.append_chunk(EncodedChunk {
            key,
            hash: chunk.hash,
            length: chunk.length,
            stored,
            buffer_permit,
        }))
    }

    fn append_chunk(&self, mut chunk: EncodedChunk) -> (ChunkRef, Arc<LogObject>) {
        // Compression returns a part of the reserved buffer.
        chunk.buffer_permit.shrink_to(chunk.stored.len());
        let file_id = chunk.key.file_id;
        let mut open_objects = self.open_objects.lock();
        // An object that no staged chunk refers to will never be needed.
        open_objects.retain(|_, (object, _)| Arc::strong_count(object) > 1);
        let create_object = || (LogObject::new(self.state.allocator.allocate(ObjectKind::Log)), 0);
        let (object, size) = open_objects.entry(file_id).or_insert_with(create_object);
        let ((chunk, chunk_count), object) = (object.append_chunk(chunk), object.clone());
        *size += u64::from(chunk.location.length);
        let is_full = *size >= self.state.volume.options.log_object_bytes
            || chunk_count >= MAX_CHUNKS_PER_OBJECT;
        // Open objects must leave room for the next chunk, since only uploads free the buffer.
        let open_bytes: u64 = open_objects.values().map(|(_, size)| size).sum();
        if is_full || open_bytes > self.buffer_bytes / 2 || self.buffer.is_waiting_for_share() {
            open_objects.remove(&file_id);
            self.start_sealing(object.clone());
        }
        (chunk, object)
    }

    /// Sealing copies the whole object, and the file's next append must not wait for that.
    fn start_sealing(&self, object: Arc<LogObject>) {
        let (state, store) = (self.state.clone(), self.store.clone());
        let seal = async move { drop(object.seal(&state, &store)) };
        self.store.get_platform().spawn_task(Box::pin(seal));
    }

    /// Closes `object` for further chunks. See [`LogObject::seal`].
    pub fn seal_object(&self, object: &Arc<LogObject>) -> (ObjectRecord, Option<Bytes>) {
        self.open_objects.lock().retain(|_, (open_object, _)| !Arc::ptr_eq(open_object, object));
        object.seal(&self.state, &self.store)
    }
}
