//! The objects that show who the writer is, and whether it is alive. They have tagged fields in
//! volumes of every format, since a release without heartbeats never reads them.

use super::{TaggedRecord, WriterId};

/// The low 24 bits of the id of a writer that answers a [`HeartbeatRequest`]. The id carries this
/// so that it is published atomically with the epoch, in every format.
const HEARTBEAT_MARKER: u64 = 0x48_42_31;
const MARKER_MASK: u64 = 0xff_ff_ff;

impl WriterId {
    /// Returns the id, made of the bits of `random`, of a writer that sends heartbeats.
    pub(crate) fn with_heartbeats(random: u64) -> Self {
        Self(random & !MARKER_MASK | HEARTBEAT_MARKER)
    }

    /// False for a writer of a release without heartbeats.
    pub(crate) fn sends_heartbeats(self) -> bool {
        self.0 & MARKER_MASK == HEARTBEAT_MARKER
    }
}

/// Asks a writer to send heartbeats.
#[derive(Clone, prost::Message)]
pub struct HeartbeatRequest {
    /// The writer that is asked. A fenced one must not answer for its successor.
    #[prost(fixed64, tag = "1")]
    pub writer_id: u64,
    /// Gives each request its own ETag.
    #[prost(fixed64, tag = "2")]
    pub nonce: u64,
}

impl TaggedRecord for HeartbeatRequest {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsSB";
}

/// Names the newest acknowledged manifest, on a store that accepts `If-Match` for a missing key.
#[derive(Clone, prost::Message)]
pub struct OwnerRecord {
    /// The writer.
    #[prost(fixed64, tag = "1")]
    pub writer_id: u64,
    /// Its epoch.
    #[prost(uint64, tag = "2")]
    pub epoch: u64,
    /// The manifest's version.
    #[prost(uint64, tag = "3")]
    pub version: u64,
    /// Its volume.
    #[prost(fixed64, tag = "4")]
    pub volume_id: u64,
}

impl TaggedRecord for OwnerRecord {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsOW";
}

/// Shows that a writer is alive, or that it has closed.
#[derive(Clone, prost::Message)]
pub struct Heartbeat {
    /// The sender.
    #[prost(fixed64, tag = "1")]
    pub writer_id: u64,
    /// Gives each heartbeat its own ETag.
    #[prost(fixed64, tag = "2")]
    pub nonce: u64,
    /// Whether the sender will publish nothing more.
    #[prost(bool, tag = "3")]
    pub is_closed: bool,
    /// For how long the sender's process has been paused in total, while it sent heartbeats.
    #[prost(uint64, tag = "4")]
    pub paused_milliseconds: u64,
    /// The last manifest of a sender that has closed. Earlier releases store none.
    #[prost(message, optional, tag = "5")]
    pub last_manifest: Option<OwnerRecord>,
}

impl TaggedRecord for Heartbeat {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsHB";
}

/// Shows whether one writer is dormant.
#[derive(Clone, prost::Message)]
pub struct DormancyRecord {
    /// The interval at which the writer looks for a [`HeartbeatRequest`], or 0 if it has woken.
    #[prost(uint64, tag = "1")]
    pub poll_milliseconds: u64,
    /// Gives each record its own ETag.
    #[prost(fixed64, tag = "2")]
    pub nonce: u64,
}

impl TaggedRecord for DormancyRecord {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsDR";
}
