//! What collectors know about the history beyond its listing.

use super::TaggedRecord;

/// Replaced by conditional PUT only. Without it, ages start again at zero.
#[derive(Clone, PartialEq, prost::Message)]
pub struct HistorySummary {
    /// The volume.
    #[prost(fixed64, tag = "1")]
    pub volume_id: u64,
    /// Gives each summary its own ETag.
    #[prost(fixed64, tag = "2")]
    pub nonce: u64,
    /// One entry for each complete object of the history.
    #[prost(message, repeated, tag = "3")]
    pub first_listings: Vec<FirstListing>,
    /// The restore points of these versions are deleted, even if their objects exist.
    #[prost(message, repeated, tag = "4")]
    pub deleted_ranges: Vec<VersionRange>,
    /// The earlier versions of the commit journal have expired. It only rises.
    #[prost(uint64, tag = "5")]
    pub journal_start: u64,
    /// Whether a writer's round has stored it. Other collectors do not compact.
    #[prost(bool, tag = "6")]
    pub is_from_writer: bool,
}

/// The clocks of the first collector that listed `key`, after that listing.
#[derive(Clone, PartialEq, prost::Message)]
pub struct FirstListing {
    /// The object's key.
    #[prost(string, tag = "1")]
    pub key: String,
    /// Identifies the monotonic clock.
    #[prost(string, tag = "2")]
    pub boot_id: String,
    /// The time on the monotonic clock.
    #[prost(uint64, tag = "3")]
    pub monotonic_nanoseconds: u64,
    /// The time since 1970 on the wall clock.
    #[prost(uint64, tag = "4")]
    pub wall_nanoseconds: u64,
}

/// An inclusive range of versions.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct VersionRange {
    /// The lowest version.
    #[prost(uint64, tag = "1")]
    pub first: u64,
    /// The highest version.
    #[prost(uint64, tag = "2")]
    pub last: u64,
}

impl HistorySummary {
    /// Whether the restore point of `version` is deleted.
    pub fn is_point_deleted(&self, version: crate::Version) -> bool {
        self.deleted_ranges.iter().any(|range| (range.first..=range.last).contains(&version.0))
    }
}

impl TaggedRecord for HistorySummary {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsHS";
}
