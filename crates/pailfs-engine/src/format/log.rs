//! Log objects: stored chunks back to back, followed by an index of them.
//!
//! Reads use the chunk index and never this one. Compaction uses it to find the keys that may
//! still refer to an object, without scanning the chunk index.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::envelope::impl_positional_envelope;
use super::{ChunkRef, ContentHash, Envelope, Location, ObjectId};
use crate::ChunkKey;

/// The chunks of one log object, in the order of their offsets.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LogIndex(pub Vec<(ChunkKey, ChunkRef)>);

impl_positional_envelope!(LogIndex, b"pailfsLG");

/// A log object that still accepts chunks.
pub struct LogBuilder {
    object_id: ObjectId,
    index: LogIndex,
    parts: Vec<Bytes>,
    data_bytes: u32,
}

impl LogBuilder {
    /// Starts an empty object.
    pub fn new(object_id: ObjectId) -> Self {
        Self { object_id, index: LogIndex::default(), parts: Vec::new(), data_bytes: 0 }
    }

    /// Returns the stored size of the chunks so far, which is the offset of the index.
    pub fn get_data_bytes(&self) -> u32 {
        self.data_bytes
    }

    /// Appends `stored`, the stored form of `length` bytes of content with `hash`.
    pub fn append_chunk(
        &mut self,
        key: ChunkKey,
        hash: ContentHash,
        length: u32,
        stored: Bytes,
    ) -> ChunkRef {
        let location = Location {
            object_id: self.object_id,
            offset: self.data_bytes,
            length: stored.len() as u32,
        };
        let chunk = ChunkRef { hash, length, location };
        self.data_bytes += location.length;
        self.index.0.push((key, chunk));
        self.parts.push(stored);
        chunk
    }

    /// Returns the stored bytes of a chunk that was appended at `location`.
    pub fn get_stored_chunk(&self, location: &Location) -> Option<Bytes> {
        let position = self.index.0.binary_search_by_key(location, |(_, chunk)| chunk.location);
        self.parts.get(position.ok()?).cloned()
    }

    /// Returns the whole object.
    pub fn encode(&mut self) -> Bytes {
        self.parts.push(self.index.encode());
        std::mem::take(&mut self.parts).concat().into()
    }
}
