//! The states of a log object in the writer: open, sealed, stored.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use pailfs_store::Store;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::upload_buffer::UploadPermit;
use super::{ObjectPin, WriterState};
use crate::ChunkKey;
use crate::format::{ChunkRef, ContentHash, Location, LogBuilder, ObjectId, ObjectRecord};

/// A chunk in its stored form, with the share of the upload buffer that it occupies.
pub(crate) struct EncodedChunk {
    pub key: ChunkKey,
    pub hash: ContentHash,
    pub length: u32,
    pub stored: Bytes,
    pub buffer_permit: UploadPermit,
}

/// The object is pinned for as long as this value exists.
pub(crate) struct LogObject {
    pin: ObjectPin,
    content: Mutex<Content>,
    /// Set once the upload is confirmed. It can be held without pinning the object.
    pub stored: Arc<SetOnce<()>>,
    has_record: AtomicBool,
}

enum Content {
    Open(LogBuilder, Vec<UploadPermit>),
    /// The body is dropped once it is stored.
    Sealed(ObjectRecord, Option<Bytes>),
}

impl LogObject {
    pub fn new(pin: ObjectPin) -> Arc<Self> {
        let content = Mutex::new(Content::Open(LogBuilder::new(pin.object_id), Vec::new()));
        Arc::new(Self { pin, content, stored: Arc::default(), has_record: AtomicBool::new(false) })
    }

    pub fn get_id(&self) -> ObjectId {
        self.pin.object_id
    }

    /// Returns the reference to `chunk`, and the number of chunks in the object.
    pub fn append_chunk(&self, chunk: EncodedChunk) -> (ChunkRef, usize) {
        let Content::Open(builder, permits) = &mut *self.content.lock() else {
            unreachable!("an object leaves the uploader before it is sealed")
        };
        permits.push(chunk.buffer_permit);
        (builder.append_chunk(chunk.key, chunk.hash, chunk.length, chunk.stored), permits.len())
    }

    /// Starts the upload, if it has not started. Returns the object's initial liveness record,
    /// and its body unless it is stored.
    pub fn seal(
        self: &Arc<Self>,
        state: &Arc<WriterState>,
        store: &Store,
    ) -> (ObjectRecord, Option<Bytes>) {
        let mut content = self.content.lock();
        let (builder, permits) = match &mut *content {
            Content::Sealed(record, body) => return (*record, body.clone()),
            Content::Open(builder, permits) => (builder, std::mem::take(permits)),
        };
        let body = builder.encode();
        let record = ObjectRecord {
            size: body.len() as u32,
            data_bytes: builder.get_data_bytes(),
            live_bytes: 0,
            added: ObjectRecord::LAYER_VERSION,
            retired: None,
        };
        *content = Content::Sealed(record, Some(body.clone()));
        let (object, writer, store, upload) =
            (self.clone(), state.clone(), store.clone(), body.clone());
        state.volume.spawn_task(&state.shutdown, async move {
            match store.put(&object.get_id().format_key(writer.volume.get_id()), upload).await {
                Ok(_) => {
                    *object.content.lock() = Content::Sealed(record, None);
                    object.stored.set(()).expect("an object is uploaded once");
                }
                Err(error) => drop(writer.fail(error.into())),
            }
            drop(permits);
        });
        (record, Some(body))
    }

    /// Returns true to the first caller only, who must publish the object's liveness record.
    pub fn claim_record(&self) -> bool {
        !self.has_record.swap(true, SeqCst)
    }

    /// Returns the stored form of a chunk, unless the object has left memory for the store.
    pub fn get_stored_chunk(&self, location: &Location) -> Option<Bytes> {
        match &*self.content.lock() {
            Content::Open(builder, _) => builder.get_stored_chunk(location),
            Content::Sealed(_, body) => location.slice_from(body.as_ref()?, 0),
        }
    }
}
