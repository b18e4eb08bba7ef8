//! The stored formats, as `docs/internals/format.md` specifies them.
//!
//! Decoders return an error for any damaged input, and allocate in proportion to its size.

mod branch;
mod chunk;
mod envelope;
mod heartbeat;
mod history_summary;
mod journal;
mod layer;
mod lease;
mod lineage;
mod log;
mod manifest;
mod manifest_fields;
mod named_snapshot;
mod notices;
mod older_writers;
mod replication;
mod settings;
mod snapshot_summary;
mod table;
mod writer_log;

pub(crate) use branch::find_base;
pub use branch::{Base, PinRecord};
pub use chunk::{ChunkRef, ContentHash, Location, MAX_CHUNK_BYTES, compress_chunk, decode_chunk};
pub use envelope::{Envelope, Format, TaggedRecord, decode_fields, decode_value, encode_value};
pub use heartbeat::{DormancyRecord, Heartbeat, HeartbeatRequest, OwnerRecord};
pub use history_summary::{FirstListing, HistorySummary, VersionRange};
pub(crate) use journal::convert_commit_time;
pub use journal::{CommitJournal, HostClocks, JournalEntry};
pub use layer::{Entry, Index, Key, Layer, TableRef, Value};
pub use lease::LeaseRecord;
pub use lineage::{CopyReceipt, Lineage};
pub use log::{LogBuilder, LogIndex};
pub use manifest::{Manifest, ObjectRecord, Usage, WriterRecord};
pub use named_snapshot::{NamedSnapshotRecord, NamedSnapshotState};
pub use notices::TakeoverNotice;
pub use older_writers::OlderWriters;
pub use replication::{FollowerRecord, Replication, SERIES_LENGTH, SourceCommit};
pub(crate) use settings::BRANCH_FEATURE;
pub use settings::{FeatureRole, Features, PreviousMinAge, Settings};
pub use snapshot_summary::{SnapshotSummary, SnapshotSummaryEntry};
pub use table::Table;
pub use writer_log::WriterLog;

pub use crate::ids::{HashSeed, ObjectId, ObjectKind, VolumeId, WriterId};
