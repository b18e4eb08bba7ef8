//! Deltas: a Zstandard frame of the XOR of a chunk with its base, then the frame's XXH3-64.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::chunk::{COMPRESSOR, DECOMPRESSOR};
use super::{ChunkRef, ContentHash, Location, VolumeId};
use crate::{Error, Result};

/// The chunk that a delta applies to. It is never a delta itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseRef {
    /// The hash of the uncompressed content.
    pub hash: ContentHash,
    /// Where the stored bytes are.
    pub location: Location,
}

/// Returns the delta from `base` to `content`, which have the same length.
pub fn encode_delta(base: &[u8], content: &[u8]) -> Option<Bytes> {
    let difference: Vec<u8> = base.iter().zip(content).map(|(a, b)| a ^ b).collect();
    let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&difference)).ok()?;
    Some([&frame[..], &xxh3_64(&frame).to_le_bytes()].concat().into())
}

fn report_corruption(volume_id: VolumeId, chunk: &ChunkRef) -> Error {
    let Location { object_id, offset, .. } = chunk.location;
    let cause = format!("the delta at byte {offset} does not match its checksum");
    Error::corrupt(&object_id.format_key(volume_id), cause)
}

/// Returns the verified frame of a delta. This does not need the base.
pub fn verify_delta<'a>(
    volume_id: VolumeId,
    chunk: &ChunkRef,
    stored: Option<&'a [u8]>,
) -> Result<&'a [u8]> {
    match stored.and_then(<[u8]>::split_last_chunk) {
        Some((frame, checksum)) if xxh3_64(frame).to_le_bytes() == *checksum => Ok(frame),
        _ => Err(report_corruption(volume_id, chunk)),
    }
}

/// Returns the verified content of the delta `chunk`, given the content of its `base`.
pub fn decode_delta(
    volume_id: VolumeId,
    chunk: &ChunkRef,
    stored: Option<&[u8]>,
    base: &[u8],
) -> Result<Bytes> {
    let frame = verify_delta(volume_id, chunk, stored)?;
    let mut content = DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(frame, base.len()))
        .map_err(|_| report_corruption(volume_id, chunk))?;
    content.iter_mut().zip(base).for_each(|(byte, base_byte)| *byte ^= base_byte);
    if ContentHash::compute(volume_id, &content) != chunk.hash {
        return Err(report_corruption(volume_id, chunk));
    }
    Ok(content.into())
}
