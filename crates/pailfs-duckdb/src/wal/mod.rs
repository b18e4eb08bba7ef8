//! Finds the commits that a replica must replay to reach a snapshot.
//!
//! A checkpoint ends `.wal` with a marker, and sends later commits to `.wal.checkpoint`. A snapshot's
//! commits are therefore those of:
//!
//! - `.wal`, if it has no marker;
//! - `.wal.checkpoint`, if the database's header has the marker's root block;
//! - both, otherwise.
//!
//! DuckDB detects neither a gap nor a repeat in what it replays. So a [`Position`] is continued
//! only if the digests of its bytes are unchanged, and only under the same [`CheckpointId`].

mod alter;
mod entry_names;
mod fields;
mod inspector;
mod main_header;
mod moved_rows;
mod omitted_values;
mod parts;
mod placeholders;
mod scan;
#[cfg(test)]
mod tests;

use std::sync::Arc;

pub use entry_names::{EntryName, EntryType};
pub use inspector::{Findings, Hazard, Replayer, WalInspector};
pub use main_header::{has_checkpoint, is_created_before_duckdb_2, keep_database_identifier};
pub use omitted_values::{NestedLoad, Omissions, OmittedValues};
use pailfs_client::protocol::FileInfo;
use pailfs_client::{Error, ErrorKind, Result, Snapshot};
pub use scan::COMMIT_ENTRY;
use scan::{
    CommitRun, Entries, WalHeader, append_run, parse_header, read_wal_header, scan_commits,
};

use crate::changes::read_headers;
use crate::database_file::{has_one_new_header, read_last_checkpoint};
use crate::file_names::{CHECKPOINT_WAL_SUFFIX, WAL_SUFFIX};
use crate::files::File;

/// The files of a volume, which do not change.
pub trait FileSource: Send + Sync {
    /// Returns all files.
    fn list_files(&self) -> &[FileInfo];

    /// Fills `buffer` from `offset` of `file`.
    fn read_at(&self, file: &FileInfo, offset: u64, buffer: &mut [u8]) -> Result<()>;

    /// Returns a digest of the first `length` bytes of `file`.
    fn digest_prefix(&self, file: &FileInfo, length: u64) -> Result<u128>;

    /// Returns the writer that published the files.
    fn get_writer_id(&self) -> u64;

    /// Returns the file `name`.
    fn find_file(&self, name: &str) -> Option<&FileInfo> {
        self.list_files().iter().find(|file| file.name == name)
    }
}

impl FileSource for Snapshot {
    fn list_files(&self) -> &[FileInfo] {
        &self.get_info().files
    }

    fn read_at(&self, file: &FileInfo, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.read_cancellably(file, offset, buffer, &|| Ok(()))
    }

    fn digest_prefix(&self, file: &FileInfo, length: u64) -> Result<u128> {
        Snapshot::digest_prefix(self, file, length)
    }

    fn get_writer_id(&self) -> u64 {
        self.get_info().writer_id
    }
}

/// Identifies the checkpoint that a replica was opened from.
///
/// Two checkpoints that descend from one restored snapshot can have equal headers and different
/// blocks. A restore is a new writer, so the writer is part of the identity.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CheckpointId {
    writer_id: u64,
    file_id: u64,
    header: Arc<[u8]>,
}

impl CheckpointId {
    /// Reads the identity of the last checkpoint of `database`.
    pub fn read(files: &dyn FileSource, database: &str) -> Result<Self> {
        let file = files.find_file(database).ok_or_else(|| {
            let message = format!("the volume no longer has the database '{database}'");
            Error::new(ErrorKind::DatabaseNotFound, message)
        })?;
        let header = read_headers(files, database)?.into();
        Ok(Self { writer_id: files.get_writer_id(), file_id: file.id, header })
    }

    /// Returns the three headers of the database file.
    pub(crate) fn get_headers(&self) -> &[u8] {
        &self.header
    }

    /// Whether the same writer has written both checkpoints, to the same file.
    pub(crate) fn has_writer_of(&self, other: &Self) -> bool {
        (self.writer_id, self.file_id) == (other.writer_id, other.file_id)
    }

    /// Whether one checkpoint of that writer leads from one of the two to the other.
    pub(crate) fn is_adjacent_to(&self, other: &Self) -> bool {
        self.has_writer_of(other) && has_one_new_header(&other.header, &self.header)
    }

    #[cfg(test)]
    pub(crate) fn from_parts(writer_id: u64, header: Vec<u8>) -> Self {
        Self { writer_id, file_id: 1, header: header.into() }
    }
}

/// The part of one WAL file that has been replayed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Prefix {
    length: u64,
    digest: u128,
}

/// The state of a replica: a checkpoint, and the commits that it has replayed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Position {
    /// The checkpoint.
    pub checkpoint: CheckpointId,
    /// For the first and the second file that has commits to replay; `None` before its first.
    prefixes: [Option<Prefix>; 2],
}

impl From<CheckpointId> for Position {
    fn from(checkpoint: CheckpointId) -> Self {
        Self { checkpoint, prefixes: [None; 2] }
    }
}

/// A WAL that consists of a header and the whole commits that follow a [`Position`].
pub struct Tail {
    files: Arc<dyn FileSource>,
    header: Vec<u8>,
    ranges: Vec<(FileInfo, Entries)>,
    /// Divides `ranges`. The two kinds of runs alternate.
    runs: Vec<CommitRun>,
    /// Whether entries have been moved or added, because DuckDB cannot replay the stored ones exactly.
    pub is_reordered: bool,
    /// The position after a replay.
    pub end: Position,
}

/// The commits of one file that follow a prefix.
struct FileTail {
    file: FileInfo,
    header: WalHeader,
    /// `None` if the file was scanned from its first commit.
    start: Option<Prefix>,
    commits: scan::Commits,
}

/// The result of reading one WAL file.
enum FileScan {
    Absent,
    /// Encrypted, or of an unknown format.
    Opaque,
    /// The database's header is newer.
    Checkpointed,
    Commits(Box<FileTail>),
}

fn scan_file(
    files: &dyn FileSource,
    name: &str,
    prefix: Option<Prefix>,
    iteration: u64,
) -> Result<FileScan> {
    let Some(file) = files.find_file(name).filter(|file| file.size > 0) else {
        return Ok(FileScan::Absent);
    };
    let Some(header) = read_wal_header(files, file)? else { return Ok(FileScan::Opaque) };
    // Spares the download of a WAL of any size, only to find its marker.
    if header.precedes_checkpoint(iteration) {
        return Ok(FileScan::Checkpointed);
    }
    let mut start = prefix.filter(|prefix| prefix.length <= file.size);
    if let Some(Prefix { length, digest }) = start
        && files.digest_prefix(file, length)? != digest
    {
        start = None;
    }
    let offset = start.map_or(header.bytes.len() as u64, |prefix| prefix.length);
    let commits = scan_commits(files, file, offset)?;
    Ok(FileScan::Commits(Box::new(FileTail { file: file.clone(), header, start, commits })))
}

/// Returns the files whose commits belong to the snapshot, or `None` if one is opaque.
fn scan_files(
    files: &dyn FileSource,
    database: &str,
    start: &Position,
) -> Result<Option<Vec<FileTail>>> {
    let (iteration, root_block) =
        read_last_checkpoint(&start.checkpoint.header).unwrap_or_default();
    let scan = |suffix, index: usize| {
        scan_file(files, &format!("{database}{suffix}"), start.prefixes[index], iteration)
    };
    let mut tails = Vec::new();
    match scan(WAL_SUFFIX, 0)? {
        FileScan::Absent => return Ok(Some(tails)),
        FileScan::Opaque => return Ok(None),
        FileScan::Checkpointed => {}
        FileScan::Commits(tail) => match tail.commits.marker_root_block {
            None => return Ok(Some(vec![*tail])),
            Some(block) => tails.extend((block != root_block).then_some(*tail)),
        },
    }
    match scan(CHECKPOINT_WAL_SUFFIX, tails.len())? {
        FileScan::Absent => {}
        FileScan::Opaque | FileScan::Checkpointed => return Ok(None),
        FileScan::Commits(tail) => tails.push(*tail),
    }
    Ok(Some(tails))
}

impl Tail {
    /// Returns the commits of `database` after `start`. Returns `None` if `files` does not
    /// continue `start`, or if its WAL is encrypted or of an unknown format.
    pub fn find(
        files: Arc<dyn FileSource>,
        database: &str,
        start: &Position,
    ) -> Result<Option<Self>> {
        if CheckpointId::read(&*files, database)? != start.checkpoint {
            return Ok(None);
        }
        let Some(tails) = scan_files(&*files, database, start)? else { return Ok(None) };
        let get_start = |index: usize| tails.get(index).and_then(|tail| tail.start);
        let has_first_file_grown =
            tails.first().is_some_and(|tail| !tail.commits.ranges.is_empty());
        if [get_start(0), get_start(1)] != start.prefixes
            || (start.prefixes[1].is_some() && has_first_file_grown)
        {
            return Ok(None);
        }
        let (mut ranges, mut end, mut runs) = (Vec::new(), start.clone(), Vec::new());
        // The first file's header has the iteration of the database's header.
        let has_commits = tails.iter().any(|tail| tail.commits.end_offset.is_some());
        let first = tails.first().filter(|_| has_commits);
        let header = first.map(|tail| tail.header.bytes.clone()).unwrap_or_default();
        let is_reordered = has_commits && tails.iter().any(|tail| tail.commits.is_reordered);
        for (FileTail { file, commits, .. }, prefix) in tails.into_iter().zip(&mut end.prefixes) {
            if let Some(length) = commits.end_offset {
                *prefix = Some(Prefix { length, digest: files.digest_prefix(&file, length)? });
            }
            commits.runs.into_iter().for_each(|run| append_run(&mut runs, run));
            ranges.extend(commits.ranges.into_iter().map(|entries| (file.clone(), entries)));
        }
        Ok(Some(Self { files, header, ranges, runs, is_reordered, end }))
    }

    /// Returns the size in bytes, which is 0 if there is no commit.
    pub fn count_bytes(&self) -> u64 {
        let commit_bytes: u64 = self.ranges.iter().map(|(_, range)| range.count_bytes()).sum();
        self.header.len() as u64 + commit_bytes
    }
}

impl File for Arc<Tail> {
    fn get_size(&self) -> Result<u64> {
        Ok(self.count_bytes())
    }

    fn read_at(&self, mut offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        let header = self.header.get(offset as usize..).unwrap_or_default();
        let (output, rest) = buffer.split_at_mut(header.len().min(buffer.len()));
        output.copy_from_slice(&header[..output.len()]);
        (offset, buffer) = (offset.saturating_sub(self.header.len() as u64), rest);
        for (file, range) in &self.ranges {
            let available_length = range.count_bytes().saturating_sub(offset);
            let (output, rest) = buffer.split_at_mut(buffer.len().min(available_length as usize));
            match range {
                _ if output.is_empty() => {}
                Entries::Stored(range) => self.files.read_at(file, range.start + offset, output)?,
                Entries::Placeholder(entry) => {
                    output.copy_from_slice(&entry[offset as usize..][..output.len()]);
                }
            }
            (offset, buffer) = (offset.saturating_sub(range.count_bytes()), rest);
        }
        if !buffer.is_empty() {
            let message = format!("a read ends {} bytes after the end of the WAL", buffer.len());
            return Err(Error::new(ErrorKind::Storage, message));
        }
        Ok(())
    }
}

/// Whether the WAL that starts with `wal_prefix` precedes the last checkpoint of the file that starts with
/// `headers`, so that a recovery only removes it. False before storage format 1.3.
pub fn is_wal_checkpointed(headers: &[u8], wal_prefix: &[u8]) -> bool {
    let (iteration, _) = read_last_checkpoint(headers).unwrap_or_default();
    parse_header(wal_prefix).is_some_and(|header| header.precedes_checkpoint(iteration))
}
