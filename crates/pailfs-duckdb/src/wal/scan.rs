//! Parses one WAL file of version 2.
//!
//! The header is a bare object. Each later entry is a `u64` size, a `u64` checksum, and an object.
//! DuckDB verifies the checksums when it replays the entries.

use std::ops::Range;

use bytes::Buf;
use pailfs_client::Result;
use pailfs_client::protocol::FileInfo;

use super::FileSource;
use super::fields::{parse_field, parse_integer, skip_end_marker, skip_field_id};
use super::placeholders::{create_placeholder, parse_ambiguous_value_size};
use crate::files::FileCursor;

const PLAIN_WAL_VERSION: u64 = 2;
pub(super) const MAX_HEADER_BYTES: u64 = 128;
pub(super) const ENTRY_PREFIX_BYTES: u64 = 16;
/// Covers an entry's type, a checkpoint marker's root block, and an update's column path and type.
const PARSED_ENTRY_BYTES: usize = 128;

pub(super) const DROP_SEQUENCE: u64 = 9;
/// Drops of tables, views, macros, types, table macros, indexes and triggers.
pub(super) const OTHER_DROPS: [u64; 7] = [2, 6, 12, 14, 22, 24, 31];
pub(super) const SEQUENCE_VALUE: u64 = 10;
pub(super) const USE_TABLE: u64 = 25;
pub(super) const INSERT: u64 = 26;
pub(super) const DELETE: u64 = 27;
pub(super) const UPDATE: u64 = 28;
const WAL_VERSION: u64 = 98;
pub(super) const CHECKPOINT: u64 = 99;
pub(super) const COMMIT: u64 = 100;
/// The entry that ends a commit, with its size and its checksum.
pub const COMMIT_ENTRY: &[u8] =
    b"\x05\x00\x00\x00\x00\x00\x00\x00\xe7\xfe\x7d\x72\x2f\xed\x3d\x5e\x64\x00\x64\xff\xff";

pub(super) struct WalHeader {
    pub bytes: Vec<u8>,
    /// The checkpoint that the WAL follows. Storage formats before 1.3 do not record it.
    pub iteration: Option<u64>,
}

impl WalHeader {
    /// Whether the checkpoint `iteration` is the one that has ended this WAL.
    pub fn precedes_checkpoint(&self, iteration: u64) -> bool {
        self.iteration.is_some_and(|number| Some(number) == iteration.checked_sub(1))
    }
}

/// Consecutive entries of a replay.
pub(super) enum Entries {
    /// A range of the file.
    Stored(Range<u64>),
    /// See [`create_placeholder`].
    Placeholder(Vec<u8>),
}

impl Entries {
    pub fn count_bytes(&self) -> u64 {
        match self {
            Self::Stored(range) => range.end - range.start,
            Self::Placeholder(entry) => entry.len() as u64,
        }
    }
}

/// Consecutive commits of one kind.
pub(super) struct CommitRun {
    /// Whether they have only inserts, updates, deletes and sequence values.
    pub has_only_rows: bool,
    pub byte_count: u64,
}

pub(super) fn append_run(runs: &mut Vec<CommitRun>, run: CommitRun) {
    match runs.last_mut() {
        Some(last) if last.has_only_rows == run.has_only_rows => last.byte_count += run.byte_count,
        _ => runs.push(run),
    }
}

#[derive(Default)]
pub(super) struct Commits {
    /// The entries of whole commits, in the order in which to replay them.
    pub ranges: Vec<Entries>,
    /// The offset at which the last of those commits ends.
    pub end_offset: Option<u64>,
    pub is_reordered: bool,
    pub runs: Vec<CommitRun>,
    /// The root block of the checkpoint whose marker ends the file.
    pub marker_root_block: Option<u64>,
}

pub(super) fn parse_header(content: &[u8]) -> Option<WalHeader> {
    let rest = &mut &*content;
    if (parse_field(rest, 100)?, parse_field(rest, 101)?) != (WAL_VERSION, PLAIN_WAL_VERSION) {
        return None;
    }
    for _ in 0..parse_field(rest, 102).unwrap_or(0) {
        parse_integer(rest)?; // A byte of the database's identifier.
    }
    let iteration = parse_field(rest, 103);
    skip_end_marker(rest)?;
    Some(WalHeader { bytes: content[..content.len() - rest.len()].to_vec(), iteration })
}

/// Returns `None` if the file is encrypted, or of an unknown format.
pub(super) fn read_wal_header(
    files: &dyn FileSource,
    file: &FileInfo,
) -> Result<Option<WalHeader>> {
    let mut content = vec![0; file.size.min(MAX_HEADER_BYTES) as usize];
    files.read_at(file, 0, &mut content)?;
    Ok(parse_header(&content))
}

fn append_range(ranges: &mut Vec<Entries>, entries: Entries) {
    match (ranges.last_mut(), entries) {
        (Some(Entries::Stored(last)), Entries::Stored(range)) if last.end == range.start => {
            last.end = range.end;
        }
        (_, entries) => ranges.push(entries),
    }
}

/// Returns the whole commits that start at or after `offset`, which is the start of a commit.
///
/// DuckDB logs the drop of a sequence before the drop of the table that owns it, and cannot replay
/// that if the table also uses the sequence. So such a drop moves behind the drops that follow it.
pub(super) fn scan_commits(
    files: &dyn FileSource,
    file: &FileInfo,
    mut offset: u64,
) -> Result<Commits> {
    let (mut commits, mut cursor) = (Commits::default(), FileCursor::default());
    let (mut pending_ranges, mut sequence_drops) = (Vec::new(), Vec::new());
    let mut is_row_commit = true;
    loop {
        let mut content = [0; PARSED_ENTRY_BYTES];
        cursor.offset = offset;
        let read_at = |offset, buffer: &mut [u8]| files.read_at(file, offset, buffer);
        let length = cursor.read_bytes(file.size, read_at, &mut content)?;
        let rest = &mut &content[..length];
        let (Ok(size), Ok(_checksum)) = (rest.try_get_u64_le(), rest.try_get_u64_le()) else {
            break;
        };
        let end = (offset + ENTRY_PREFIX_BYTES).saturating_add(size);
        let Some(entry_type) = parse_field(rest, 100).filter(|_| end <= file.size) else { break };
        if entry_type == CHECKPOINT {
            // The block number is omitted if it is 0.
            commits.marker_root_block =
                skip_field_id(rest, 101).map(|()| parse_field(rest, 100).unwrap_or(0));
            break;
        } else if entry_type == DROP_SEQUENCE {
            sequence_drops.push(Entries::Stored(offset..end));
        } else {
            if OTHER_DROPS.contains(&entry_type) {
                commits.is_reordered |= !sequence_drops.is_empty();
            } else {
                sequence_drops.drain(..).for_each(|range| append_range(&mut pending_ranges, range));
            }
            if entry_type == UPDATE && parse_ambiguous_value_size(rest).is_some() {
                let mut entry = vec![0; (end - offset) as usize];
                cursor.offset = offset;
                cursor.read_bytes(file.size, read_at, &mut entry)?;
                let placeholder = create_placeholder(&entry);
                commits.is_reordered |= placeholder.is_some();
                pending_ranges.extend(placeholder.map(Entries::Placeholder));
            }
            append_range(&mut pending_ranges, Entries::Stored(offset..end));
        }
        is_row_commit &=
            matches!(entry_type, SEQUENCE_VALUE | USE_TABLE | INSERT | DELETE | UPDATE | COMMIT);
        if entry_type == COMMIT {
            commits.end_offset = Some(end);
            let has_only_rows = std::mem::replace(&mut is_row_commit, true);
            let byte_count = pending_ranges.iter().map(Entries::count_bytes).sum();
            append_run(&mut commits.runs, CommitRun { has_only_rows, byte_count });
            pending_ranges.drain(..).for_each(|range| append_range(&mut commits.ranges, range));
        }
        offset = end;
    }
    Ok(commits)
}
