//! The file in which a cache publishes its disk usage to the other caches of the directory.
//!
//! It holds three little-endian 64-bit numbers: `limit_bytes`, `claimed_bytes` and the XXH3 of
//! both. Its modification time is the time of the cache's last use.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::directory::LockedDirectory;

pub(crate) const CLAIM_FILE_NAME: &str = "space.claim";
const CLAIM_BYTES: usize = 24;
/// An unchanged claim is written again at this interval, to update its modification time.
const REWRITE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Claim {
    /// The capacity that the cache was opened with.
    pub(crate) limit_bytes: u64,
    /// The cache occupies at most this much until it has written a larger claim.
    pub(crate) claimed_bytes: u64,
}

impl Claim {
    /// Returns the claim in the subdirectory `path`, or `None` if it is absent or damaged.
    pub(crate) fn read_from(path: &Path) -> Option<Self> {
        Self::decode_file(&File::open(path.join(CLAIM_FILE_NAME)).ok()?)
    }

    pub(crate) fn write_to(self, directory: &LockedDirectory) -> io::Result<()> {
        let (file, _) = directory.open_file(CLAIM_FILE_NAME, CLAIM_BYTES as u64)?;
        let is_recent = get_file_age(&file.metadata()?) < REWRITE_INTERVAL;
        if is_recent && Self::decode_file(&file) == Some(self) {
            return Ok(());
        }
        file.write_all_at(&self.encode(), 0)
    }

    fn encode(self) -> Vec<u8> {
        let fields = [self.limit_bytes, self.claimed_bytes].map(u64::to_le_bytes).concat();
        [&fields[..], &xxh3_64(&fields).to_le_bytes()].concat()
    }

    fn decode_file(file: &File) -> Option<Self> {
        let mut bytes = [0; CLAIM_BYTES];
        file.read_exact_at(&mut bytes, 0).ok()?;
        let fields = u128::from_le_bytes(*bytes.first_chunk()?);
        let claim = Self { limit_bytes: fields as u64, claimed_bytes: (fields >> 64) as u64 };
        (claim.encode() == bytes).then_some(claim)
    }
}

/// Returns the time since the last modification, or zero if that is in the future.
pub(crate) fn get_file_age(metadata: &std::fs::Metadata) -> Duration {
    metadata.modified().ok().and_then(|time| time.elapsed().ok()).unwrap_or_default()
}
