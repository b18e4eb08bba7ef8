//! The file records, which the manifest stores as its metadata.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use pailfs_duckdb::version_series::is_same_series;
use pailfs_engine::format::{Envelope, Format, Manifest, decode_value, encode_value};
use pailfs_engine::{ChunkKey, FileId, Volume};
use serde::{Deserialize, Serialize};

use crate::namespace_fields::NamespaceFields;
use crate::{Error, Grid, PrefetchHints, Result};

/// Every manifest lists every file, so their number is limited.
pub const MAX_FILE_COUNT: usize = 1000;
/// The limit of Linux.
pub const MAX_NAME_BYTES: usize = 255;
pub(crate) const MAX_FILE_BYTES: u64 = 1 << 50;
/// A stored counter below this cannot wrap.
const MAX_COUNTER: u64 = u64::MAX / 2;
const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;
const MANIFEST_KEY: &str = "manifest";
/// Starts a namespace of format 2. In format 1, which has no frame, these bytes would start a file
/// name that contains a NUL.
const FRAME_PREFIX: &[u8] = b"pailfsNS\x02\0";

/// One state of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Format1FileRecord", into = "Format1FileRecord")]
pub struct FileRecord {
    /// Stays the same across renames. No other published file ever has it.
    pub id: FileId,
    /// Increases with each change, so that the id and the revision identify the content.
    pub revision: u64,
    /// The size in bytes.
    pub size: u64,
    /// How the bytes are divided into chunks.
    pub grid: Grid,
    /// The writer's wall clock at the last change, in nanoseconds since 1970. Clients' caches
    /// compare it, and pailfs does not.
    pub modified_at: u64,
}

/// A [`FileRecord`] in format 1, where the time is in whole seconds.
#[derive(Serialize, Deserialize)]
struct Format1FileRecord(FileId, u64, u64, Grid, u32);

impl From<FileRecord> for Format1FileRecord {
    fn from(FileRecord { id, revision, size, grid, modified_at }: FileRecord) -> Self {
        Self(id, revision, size, grid, (modified_at / NANOSECONDS_PER_SECOND) as u32)
    }
}

impl From<Format1FileRecord> for FileRecord {
    /// Uses the revision as the microseconds, so that changes within one second have distinct times.
    fn from(Format1FileRecord(id, revision, size, grid, seconds): Format1FileRecord) -> Self {
        let modified_at = u64::from(seconds) * NANOSECONDS_PER_SECOND + revision % 1_000_000 * 1000;
        Self { id, revision, size, grid, modified_at }
    }
}

/// The time affects the size of a journal entry, so a simulation repeats only with the platform's clock.
fn read_wall_clock(volume: &Volume) -> u64 {
    volume.get_store().get_platform().read_wall_clock().as_nanos() as u64
}

impl FileRecord {
    /// Returns an empty file that has the id `next_file_id`, which is incremented.
    pub(crate) fn allocate(next_file_id: &mut u64, volume: &Volume) -> Self {
        let id = FileId(*next_file_id);
        *next_file_id += 1;
        Self {
            id,
            revision: 0,
            size: 0,
            grid: Grid::default(),
            modified_at: read_wall_clock(volume),
        }
    }

    /// Marks the file as modified now.
    pub(crate) fn raise_revision(&mut self, volume: &Volume) {
        self.revision += 1;
        self.modified_at = read_wall_clock(volume);
    }

    /// Returns the key of the chunk at `index`.
    pub fn get_chunk_key(&self, index: u64) -> ChunkKey {
        ChunkKey { file_id: self.id, index }
    }

    /// Returns the part of the chunk at `index` that lies inside the file.
    pub(crate) fn get_chunk_range(&self, index: u64) -> Range<u64> {
        let range = self.grid.get_chunk_range(index);
        range.start.min(self.size)..range.end.min(self.size)
    }

    /// Returns the part of `length` bytes at `offset` that lies inside the file.
    pub(crate) fn clamp_range(&self, offset: u64, length: usize) -> Range<u64> {
        offset.min(self.size)..offset.saturating_add(length as u64).min(self.size)
    }
}

/// All files of one version. Its Serde encoding is format 1, so it must skip every later field.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Namespace {
    /// The id of the next file that is created.
    pub next_file_id: u64,
    /// The files by name.
    pub files: BTreeMap<String, FileRecord>,
    /// Files that were unlinked while open. They still have chunks, which a later sync deletes.
    pub unlinked_files: Vec<FileId>,
    /// What to prefetch from each database file.
    pub hints: BTreeMap<FileId, PrefetchHints>,
    /// The version of the source that `pailfs copy` has read, and then those of that one's sources.
    /// Each has another [series](pailfs_duckdb::version_series). Format 1 stores none.
    #[serde(skip)]
    pub source_versions: Vec<u64>,
    /// The [`Manifest::first_version`] of each volume in `source_versions` that has one.
    #[serde(skip)]
    pub source_first_versions: Vec<u64>,
    /// The branch whose version `source_versions[0]` these files are. Any later sync clears it.
    #[serde(skip)]
    pub published_branch_id: Option<u64>,
}

pub(crate) fn validate_name(name: &str) -> Result<()> {
    let is_invalid = matches!(name, "" | "." | "..")
        || name.len() > MAX_NAME_BYTES
        || name.contains(['/', '\0']);
    if is_invalid { Err(Error::InvalidName) } else { Ok(()) }
}

impl Namespace {
    /// Returns the files of `manifest`. A new volume has no metadata, and no files. An upgraded
    /// volume has metadata of format 1 until its next sync.
    pub fn decode(manifest: &Manifest) -> pailfs_engine::Result<Self> {
        if manifest.metadata.is_empty() {
            return Ok(Self::default());
        }
        let namespace: Self = if manifest.metadata.starts_with(FRAME_PREFIX) {
            NamespaceFields::decode(MANIFEST_KEY, &manifest.metadata)?
                .into_namespace(MANIFEST_KEY)?
        } else {
            decode_value(MANIFEST_KEY, &manifest.metadata)?
        };
        let mut used_ids: BTreeSet<FileId> = namespace.unlinked_files.iter().copied().collect();
        let is_valid = |(name, file): (&String, &FileRecord)| {
            validate_name(name).is_ok()
                && file.grid.is_valid()
                && file.size <= MAX_FILE_BYTES
                && file.id.0 < namespace.next_file_id
                && file.revision < MAX_COUNTER
                && used_ids.insert(file.id)
        };
        if namespace.next_file_id >= MAX_COUNTER || !namespace.files.iter().all(is_valid) {
            return Err(pailfs_engine::Error::corrupt(
                MANIFEST_KEY,
                "it has an invalid file record",
            ));
        }
        if let Some(version) = namespace.source_versions.iter().find(|&&v| v >= MAX_COUNTER) {
            let cause = format!("it has the invalid source version {version}");
            return Err(pailfs_engine::Error::corrupt(MANIFEST_KEY, cause));
        }
        Ok(namespace)
    }

    /// Returns a namespace without files, and the truncations that delete all chunks of this one.
    pub(crate) fn delete_all_files(&self) -> (Self, BTreeMap<FileId, u64>) {
        let truncations = self.list_file_ids().map(|file_id| (file_id, 0)).collect();
        (Self { next_file_id: self.next_file_id, ..Self::default() }, truncations)
    }

    /// Removes the source that has the series of `version`.
    pub(crate) fn remove_source_series(&mut self, version: u64) {
        self.source_versions.retain(|&other| !is_same_series(other, version));
        self.remove_unused_first_versions();
    }

    /// Keeps only the `source_first_versions` whose series is in `source_versions`.
    pub(crate) fn remove_unused_first_versions(&mut self) {
        let is_used = |&first: &u64| self.source_versions.iter().any(|&v| is_same_series(first, v));
        self.source_first_versions.retain(is_used);
    }

    /// Returns the files that can have chunks, including the unlinked ones.
    pub(crate) fn list_file_ids(&self) -> impl Iterator<Item = FileId> {
        self.files.values().map(|record| record.id).chain(self.unlinked_files.iter().copied())
    }

    /// Whether all files and their contents are equal, since each change raises a revision.
    pub(crate) fn has_same_files(&self, other: &Self) -> bool {
        self.files == other.files && self.unlinked_files == other.unlinked_files
    }

    /// Returns the metadata for a manifest of `format`, or of a later one.
    pub fn encode(&self, format: Format) -> Bytes {
        match format {
            Format::V1 => encode_value(self).into(),
            Format::V2 | Format::V3 => NamespaceFields::new(self).encode(),
        }
    }
}
