//! The compact record of the writers that [`Manifest::previous_writers`] no longer has. It lets a
//! follower prove that its source continues from the last copied commit.

use super::{Manifest, WriterId, WriterRecord};
use crate::Version;
use crate::rollback::ManifestOrigin;

/// With the previous writers, a manifest records 256. Each of these takes about 5 bytes.
const MAX_OLDER_WRITERS: usize = 240;

/// The writers of the consecutive epochs before the first of [`Manifest::previous_writers`], oldest first.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct OlderWriters {
    /// The high half of each writer's id, which is random.
    #[prost(fixed32, repeated, tag = "1")]
    pub short_ids: Vec<u32>,
    /// For each writer, by how much its successor's last version exceeds its own.
    #[prost(uint64, repeated, tag = "2")]
    pub version_distances: Vec<u64>,
}

fn shorten_id(writer_id: WriterId) -> u32 {
    (writer_id.0 >> 32) as u32
}

impl OlderWriters {
    pub(super) fn add_writer(&mut self, writer: WriterRecord, successor: WriterRecord) {
        self.short_ids.push(shorten_id(writer.writer_id));
        self.version_distances.push(successor.last_version.0.saturating_sub(writer.last_version.0));
        let excess_count = self.short_ids.len().saturating_sub(MAX_OLDER_WRITERS);
        self.short_ids.drain(..excess_count);
        self.version_distances.drain(..excess_count);
    }
}

impl Manifest {
    /// Whether this manifest continues from the commit `origin`, a result of [`Self::format_origin`].
    /// Returns `None` unless that commit's epoch is one of its older writers.
    pub fn has_older_commit(&self, origin: &str) -> Option<bool> {
        let (commit, writers) = (ManifestOrigin::parse_name(origin)?, self.older_writers.as_ref()?);
        let end_epoch = self.epoch.0.checked_sub(self.previous_writers.len() as u64)?;
        let epoch_distance = end_epoch.checked_sub(commit.epoch.0)?;
        let index = writers.short_ids.len().checked_sub(epoch_distance as usize)?;
        let is_same_writer = *writers.short_ids.get(index)? == shorten_id(commit.writer_id);
        let distances = writers.version_distances[index..].iter().copied();
        let last_version =
            distances.fold(self.previous_writers.first()?.last_version.0, u64::saturating_sub);
        Some(is_same_writer && commit.version <= Version(last_version))
    }

    /// Whether it records as many writers as format 3 can.
    pub fn has_max_writer_count(&self) -> bool {
        (self.older_writers.iter()).any(|writers| writers.short_ids.len() >= MAX_OLDER_WRITERS)
    }
}
