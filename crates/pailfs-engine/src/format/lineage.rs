//! What a volume stores for the repeated copies that read it. It has tagged fields in volumes of every
//! format, since an earlier release never reads it.

use super::{TaggedRecord, VersionRange};

/// Shows which commits a volume has had, or has lost, after its manifest no longer does.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Lineage {
    /// The volume.
    #[prost(fixed64, tag = "1")]
    pub volume_id: u64,
    /// Gives each record its own ETag.
    #[prost(fixed64, tag = "2")]
    pub nonce: u64,
    /// The versions that a restore has replaced while they were damaged. A range from version 0 has those
    /// that an earlier record, which was damaged itself, can have named.
    #[prost(message, repeated, tag = "3")]
    pub lost_versions: Vec<VersionRange>,
    /// The last two copies into each target, oldest first.
    #[prost(message, repeated, tag = "4")]
    pub receipts: Vec<CopyReceipt>,
}

/// Records that a copy has read a commit. A byte copy of the volume from before that commit lacks it.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct CopyReceipt {
    /// The volume that has received the commit.
    #[prost(fixed64, tag = "1")]
    pub target_id: u64,
    /// [`Manifest::format_origin`](super::Manifest::format_origin) of the commit.
    #[prost(string, tag = "2")]
    pub origin: String,
}

impl TaggedRecord for Lineage {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsLN";
}
