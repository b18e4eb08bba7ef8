//! Checking a snapshot, with the damage expressed as byte ranges of files.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pailfs_engine::{ChunkKey, Snapshot, Verification, Version};
use serde::Serialize;

use super::Progress;
use crate::grid::slice_spans;
use crate::{FileRecord, Namespace, Result};
use pailfs_duckdb::database_size::is_truncated_database;

const CONCURRENT_FILE_CHECKS: usize = 32;

/// What a check of a snapshot found.
#[derive(Debug, Serialize)]
pub struct VerifyReport {
    /// The version of the snapshot's last sync.
    pub version: Version,
    /// The number of log objects and tables that were checked.
    pub object_count: usize,
    /// The number of chunks that were checked.
    pub chunk_count: u64,
    /// Sorted by key. Empty if the snapshot is intact.
    pub damaged_objects: Vec<DamagedObject>,
    /// The databases that are shorter than their headers require. Only checked if no object is
    /// damaged.
    pub truncated_files: Vec<String>,
}

impl VerifyReport {
    /// Whether no object is damaged, and no database is truncated.
    pub fn is_intact(&self) -> bool {
        self.damaged_objects.is_empty() && self.truncated_files.is_empty()
    }

    /// Whether the files can be read in full, although derived data may be damaged.
    pub fn has_intact_files(&self) -> bool {
        self.truncated_files.is_empty()
            && self.damaged_objects.iter().all(|object| object.affected_ranges.is_empty())
    }
}

/// An object that is missing, or whose bytes are not those that were written.
#[derive(Debug, Serialize)]
pub struct DamagedObject {
    /// The object's key inside the volume.
    pub key: String,
    /// The first check that failed.
    pub cause: String,
    /// Sorted and disjoint. Empty if only compaction or garbage collection is affected.
    pub affected_ranges: Vec<AffectedRange>,
}

/// Bytes of a file that depend on a damaged object.
#[derive(Debug, Serialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct AffectedRange {
    /// The name of the file.
    pub file: String,
    /// The offset of the first byte.
    pub start: u64,
    /// The offset after the last byte.
    pub end: u64,
}

/// Checks every object that `snapshot` refers to, and the size of each database.
pub async fn verify_files(snapshot: &Snapshot, progress: &impl Progress) -> Result<VerifyReport> {
    Ok(verify_snapshot(snapshot, progress).await?.0)
}

/// Like [`verify_files`], and also returns the engine's findings.
pub(super) async fn verify_snapshot(
    snapshot: &Snapshot,
    progress: &impl Progress,
) -> Result<(VerifyReport, Verification)> {
    let namespace = Namespace::decode(snapshot.get_manifest())?;
    progress.set_total_bytes(namespace.files.values().map(|record| record.size).sum());
    let verification = snapshot.verify_objects(|size| progress.add_completed_bytes(size)).await?;
    let truncated_files = match verification.damaged_objects.is_empty() {
        true => list_truncated_files(snapshot, &namespace).await?,
        false => Vec::new(),
    };
    let damaged_objects = verification.damaged_objects.iter().map(|(key, damage)| {
        let affected_ranges = find_affected_ranges(&namespace, &damage.chunks);
        DamagedObject { key: key.clone(), cause: damage.cause.clone(), affected_ranges }
    });
    let report = VerifyReport {
        version: snapshot.get_manifest().get_visible_version(),
        object_count: verification.object_count,
        chunk_count: verification.chunk_count,
        damaged_objects: damaged_objects.collect(),
        truncated_files,
    };
    Ok((report, verification))
}

pub(super) async fn list_truncated_files(
    snapshot: &Snapshot,
    namespace: &Namespace,
) -> Result<Vec<String>> {
    let check_file = async |(name, record): (&String, &FileRecord)| {
        let read_range = async |range: Range<u64>| -> Result<Bytes> {
            let spans = record.grid.split_range(range);
            let keys: Vec<_> = spans.iter().map(|span| record.get_chunk_key(span.index)).collect();
            Ok(slice_spans(&spans, &snapshot.read_chunks(&keys).await?).concat().into())
        };
        Ok(is_truncated_database(record.size, read_range).await?.then(|| name.clone()))
    };
    let checks = stream::iter(&namespace.files).map(check_file).buffered(CONCURRENT_FILE_CHECKS);
    checks.try_filter_map(async |name| Ok(name)).try_collect().await
}

fn find_affected_ranges(
    namespace: &Namespace,
    key_ranges: &[RangeInclusive<ChunkKey>],
) -> Vec<AffectedRange> {
    let mut ranges = Vec::new();
    for (name, record) in &namespace.files {
        for keys in key_ranges {
            let first_key = record.get_chunk_key(0).max(*keys.start());
            let last_key = record.get_chunk_key(u64::MAX).min(*keys.end());
            let start = record.get_chunk_range(first_key.index).start;
            let end = record.get_chunk_range(last_key.index).end;
            if first_key <= last_key && start < end {
                ranges.push(AffectedRange { file: name.clone(), start, end });
            }
        }
    }
    ranges.sort();
    ranges.dedup_by(|next, previous| {
        let is_adjacent = next.file == previous.file && next.start <= previous.end;
        if is_adjacent {
            previous.end = previous.end.max(next.end);
        }
        is_adjacent
    });
    ranges
}
