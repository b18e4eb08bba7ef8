//! What the collector needs from each named snapshot, so that it need not download them.

use super::TaggedRecord;

/// A cache of the records of named snapshots. Any process may replace or delete it.
#[derive(Clone, PartialEq, prost::Message)]
pub struct SnapshotSummary {
    /// One entry for each record that the summary's writer had read.
    #[prost(message, repeated, tag = "1")]
    pub entries: Vec<SnapshotSummaryEntry>,
}

/// Describes the record that has `etag`. No two records have the same body.
#[derive(Clone, PartialEq, prost::Message)]
pub struct SnapshotSummaryEntry {
    /// The record's ETag, without quotes.
    #[prost(string, tag = "1")]
    pub etag: String,
    /// The record's key.
    #[prost(string, tag = "2")]
    pub key: String,
    /// The version of its manifest, or 0 for a tombstone.
    #[prost(uint64, tag = "3")]
    pub version: u64,
    /// The version of that manifest's last sync.
    #[prost(uint64, tag = "4")]
    pub sync_version: u64,
    /// The epoch of that manifest.
    #[prost(uint64, tag = "5")]
    pub epoch: u64,
    /// The writer of that manifest.
    #[prost(fixed64, tag = "6")]
    pub writer_id: u64,
    /// False if the record is pending.
    #[prost(bool, tag = "7")]
    pub is_confirmed: bool,
}

impl TaggedRecord for SnapshotSummary {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsSS";
}
