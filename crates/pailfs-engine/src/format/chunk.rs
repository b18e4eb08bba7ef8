//! Chunks as they are stored, and the references that locate and verify them.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;
use zstd::bulk::{Compressor, Decompressor};

use super::{HashSeed, ObjectId, Value, VolumeId};
use crate::{Error, Result};

/// The largest chunk, which is also DuckDB's largest block.
pub const MAX_CHUNK_BYTES: u32 = 256 << 10;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The checksum of some content, and its key in the caches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ContentHash(pub [u8; 16]);

impl ContentHash {
    /// Hashes `content`. The seed is random, so that colliding rows cannot be prepared without
    /// access to the bucket.
    pub fn compute(seed: HashSeed, content: &[u8]) -> Self {
        Self(xxh3_128_with_seed(content, seed.0).to_le_bytes())
    }
}

/// A byte range of a log object.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Location {
    /// The log object.
    pub object_id: ObjectId,
    /// The first byte.
    pub offset: u32,
    /// The number of bytes.
    pub length: u32,
}

impl Location {
    /// Returns the byte range in the object.
    pub fn get_range(&self) -> Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.length)
    }

    /// Returns the located bytes of `bytes`, a part of the object that starts at `start_offset`.
    pub fn slice_from(&self, bytes: &Bytes, start_offset: u64) -> Option<Bytes> {
        let start = self.get_range().start.checked_sub(start_offset)? as usize;
        let end = start + self.length as usize;
        (end <= bytes.len()).then(|| bytes.slice(start..end))
    }
}

/// The value of an entry in the chunk index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkRef {
    /// The hash of the uncompressed content.
    pub hash: ContentHash,
    /// The uncompressed length. The stored bytes are a Zstandard frame if they are fewer.
    pub length: u32,
    /// Where the stored bytes are.
    pub location: Location,
}

impl Value for ChunkRef {}

/// Returns the bytes to store for `content`: compressed if that saves an eighth or more.
pub fn compress_chunk(content: &Bytes) -> Bytes {
    match COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(content)) {
        Ok(frame) if frame.len() < content.len() * 7 / 8 => Bytes::copy_from_slice(&frame),
        _ => content.clone(),
    }
}

/// Returns the verified content of `chunk` in an allocation of its own. `stored` is `None` if the
/// object ends before the chunk does.
pub fn decode_chunk(
    volume_id: VolumeId,
    seed: HashSeed,
    chunk: &ChunkRef,
    stored: Option<&[u8]>,
) -> Result<Bytes> {
    let corrupt = |cause: &str| {
        let Location { object_id, offset, .. } = chunk.location;
        Error::corrupt(
            &object_id.format_key(volume_id),
            format!("the chunk at byte {offset} {cause}"),
        )
    };
    let stored = stored.ok_or_else(|| corrupt("is truncated"))?;
    let length = chunk.length.min(MAX_CHUNK_BYTES) as usize;
    let content = if stored.len() < length {
        DECOMPRESSOR
            .with_borrow_mut(|decompressor| decompressor.decompress(stored, length))
            .map_err(|_| corrupt("does not decompress"))?
    } else {
        stored.to_vec()
    };
    if content.len() != length || ContentHash::compute(seed, &content) != chunk.hash {
        return Err(corrupt("does not match its checksum"));
    }
    Ok(content.into())
}
