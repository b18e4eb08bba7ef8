//! The compact record of the writers that [`Manifest::previous_writers`] no longer has. It shows
//! whether the manifest continues from one of their commits.

use super::{Manifest, WriterId, WriterRecord};
use crate::rollback::ManifestOrigin;

/// With the previous writers, a manifest records 256. Each of these takes about 5 bytes.
const MAX_OLDER_WRITERS: usize = 240;
/// The epochs between two updates of the [`WriterLog`](super::WriterLog).
const WRITER_LOG_INTERVAL: u64 = 64;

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

/// A writer that another has replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ReplacedWriter {
    pub epoch: u64,
    pub short_id: u32,
    pub last_version: u64,
}

impl ReplacedWriter {
    /// Whether this writer has published `commit`, which has its epoch.
    pub fn has_commit(self, commit: ManifestOrigin) -> bool {
        self.short_id == shorten_id(commit.writer_id) && commit.version.0 <= self.last_version
    }
}

impl Manifest {
    /// Returns the previous and the older writers, newest first.
    pub(super) fn list_replaced_writers(&self) -> impl Iterator<Item = ReplacedWriter> {
        let previous = self.previous_writers.iter().rev();
        let previous = previous.map(|writer| (shorten_id(writer.writer_id), writer.last_version.0));
        let older = self.older_writers.iter().zip(self.previous_writers.first());
        let older = older.flat_map(|(writers, successor)| {
            let entries = writers.short_ids.iter().zip(&writers.version_distances).rev();
            entries.scan(successor.last_version.0, |version, (short_id, distance)| {
                *version = version.saturating_sub(*distance);
                Some((*short_id, *version))
            })
        });
        let writers = (0..self.epoch.0).rev().zip(previous.chain(older));
        writers.map(|(epoch, (short_id, last_version))| ReplacedWriter {
            epoch,
            short_id,
            last_version,
        })
    }

    /// Returns the epoch of the oldest writer that this manifest records.
    pub(crate) fn get_first_recorded_epoch(&self) -> u64 {
        self.list_replaced_writers().last().map_or(self.epoch.0, |writer| writer.epoch)
    }

    /// Whether this manifest is `commit` or one of its successors. Returns `None` if it no longer
    /// records the writer of that epoch.
    pub(crate) fn has_recorded_commit(&self, commit: ManifestOrigin) -> Option<bool> {
        let Some(epoch_distance) = self.epoch.0.checked_sub(commit.epoch.0) else {
            return Some(false);
        };
        let current = WriterRecord { writer_id: self.writer_id, last_version: self.version };
        let mut recent = [&current].into_iter().chain(self.previous_writers.iter().rev());
        match recent.nth(epoch_distance as usize) {
            Some(writer) => {
                Some(writer.writer_id == commit.writer_id && commit.version <= writer.last_version)
            }
            None => {
                let writer = self.list_replaced_writers().nth(epoch_distance as usize - 1)?;
                Some(writer.has_commit(commit))
            }
        }
    }

    /// Whether the writer of this manifest updates the [`WriterLog`](super::WriterLog).
    pub(crate) fn should_log_writers(&self) -> bool {
        self.epoch.0.is_multiple_of(WRITER_LOG_INTERVAL) && self.older_writers.is_some()
    }

    /// Whether it records as many writers as format 3 can.
    pub(crate) fn has_max_writer_count(&self) -> bool {
        (self.older_writers.iter()).any(|writers| writers.short_ids.len() >= MAX_OLDER_WRITERS)
    }
}
