//! The versions in which a writer has last changed its tables, as a database header stores them.
//!
//! DuckDB uses the first 64 of a header's 4,096 bytes, and zeroes the rest in each checkpoint. The
//! summary ends the header: its fields, their length as a `u16`, a hash, and [`MAGIC`]. The hash
//! covers all earlier bytes except DuckDB's checksum, so a summary is valid only in its own header.

use pailfs_client::Result;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::database_file::{
    CHECKSUM_FIELD_BYTES, HEADER_BYTES, compute_checksum, find_database_header,
};
use crate::wal::FileSource;

const MAGIC: &[u8; 8] = b"pailchg1";
const DATABASE_HEADER_BYTES: usize = 4096;
const HASH_OFFSET: usize = DATABASE_HEADER_BYTES - MAGIC.len() - size_of::<u64>();
/// Leaves the first 1,000 bytes of the header to DuckDB.
pub(super) const MAX_TABLE_LIST_BYTES: usize = 3000;

/// Each version is an upper bound, and is `u64::MAX` if it was not yet published.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointSummary {
    pub writer_id: u64,
    /// The summary has every change after this version that the checkpoint includes.
    pub first_covered_version: u64,
    pub definitions_version: u64,
    pub tables: Vec<(String, u64)>,
    /// The checkpoint includes no later commit, not even one that only advances a sequence.
    pub last_commit_version: u64,
}

/// Whether the writer `writer_id` has stored the last checkpoint of the file that starts with
/// `headers`, and that checkpoint includes no commit after `version`.
pub fn is_checkpoint_of_version(headers: &[u8], writer_id: u64, version: u64) -> bool {
    CheckpointSummary::parse(headers).is_some_and(|summary| {
        summary.writer_id == writer_id && summary.last_commit_version <= version
    })
}

/// Returns the three headers of `database`, or as much of them as exists.
pub(crate) fn read_headers(files: &dyn FileSource, database: &str) -> Result<Vec<u8>> {
    let Some(file) = files.find_file(database) else { return Ok(Vec::new()) };
    let mut headers = vec![0; file.size.min(HEADER_BYTES.into()) as usize];
    files.read_at(file, 0, &mut headers).map(|()| headers)
}

/// Returns the hash and the magic that follow `hashed`, the first [`HASH_OFFSET`] bytes of a header.
fn compute_trailer(hashed: &[u8]) -> Vec<u8> {
    [xxh3_64(&hashed[CHECKSUM_FIELD_BYTES..]).to_le_bytes(), *MAGIC].concat()
}

impl CheckpointSummary {
    /// Returns the summary of the last checkpoint of the file that starts with `headers`.
    pub fn parse(headers: &[u8]) -> Option<Self> {
        let header = find_database_header(headers)?.get(..DATABASE_HEADER_BYTES)?;
        let (hashed, trailer) = header.split_at(HASH_OFFSET);
        let (rest, length) =
            hashed.split_last_chunk().filter(|_| trailer == compute_trailer(hashed))?;
        let start = rest.len().checked_sub(u16::from_le_bytes(*length).into())?;
        postcard::from_bytes(&rest[start..]).ok()
    }

    /// Returns the database header `header` with this summary, unless it is encrypted or has no room.
    pub fn add_to_header(&self, header: &[u8]) -> Option<Vec<u8>> {
        let fields = postcard::to_stdvec(self).ok()?;
        let length = u16::try_from(fields.len()).ok()?.to_le_bytes();
        let (prefix, padding) =
            header.split_at_checked(HASH_OFFSET.checked_sub(fields.len() + length.len())?)?;
        if header.len() != DATABASE_HEADER_BYTES
            || !header.starts_with(&compute_checksum(header))
            || padding.iter().any(|&byte| byte != 0)
        {
            return None;
        }
        let mut header = [prefix, &fields, &length].concat();
        header.extend(compute_trailer(&header));
        let checksum = compute_checksum(&header);
        header[..CHECKSUM_FIELD_BYTES].copy_from_slice(&checksum);
        Some(header)
    }
}
