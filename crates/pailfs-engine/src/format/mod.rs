//! The stored formats, as `docs/internals/format.md` specifies them.
//!
//! Decoders return an error for any damaged input, and allocate in proportion to its size.

mod chunk;
mod envelope;
mod layer;
mod log;
mod manifest;
mod named_snapshot;
mod notices;
mod table;

pub use chunk::{ChunkRef, ContentHash, Location, MAX_CHUNK_BYTES, compress_chunk, decode_chunk};
pub use envelope::{Envelope, FORMAT_VERSION, decode_value, encode_value};
pub use layer::{Entry, Index, Key, Layer, TableRef, Value};
pub use log::{LogBuilder, LogIndex};
pub use manifest::{Manifest, ObjectRecord, Usage, WriterRecord};
pub use named_snapshot::{NamedSnapshotRecord, NamedSnapshotState};
pub use notices::{LeaseRecord, TakeoverNotice};
pub use table::Table;

pub use crate::ids::{ObjectId, ObjectKind, VolumeId, WriterId};
