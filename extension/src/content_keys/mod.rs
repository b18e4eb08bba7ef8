//! The calls between the C++ that identifies stored data and [`ContentKeys`].

mod bridge;

use std::sync::Arc;

use bridge::ffi::OptionalKey;
use pailfs_duckdb::database_file::list_block_ids;
use pailfs_duckdb::reuse::Key;
use pailfs_duckdb::zones::{ColumnPointer, ContentKeys};

use crate::files::Directory;
use crate::zones::{CheckpointZones, digest_blocks};

pub(crate) struct CheckpointKeys {
    /// `None` if the replica's WAL is opaque.
    keys: Option<Arc<ContentKeys>>,
    block_bytes: u32,
}

impl From<Option<Key>> for OptionalKey {
    fn from(key: Option<Key>) -> Self {
        let bits = key.unwrap_or_default();
        Self { is_present: key.is_some(), high: (bits >> 64) as u64, low: bits as u64 }
    }
}

fn get_checkpoint_keys(zones: &CheckpointZones, block_bytes: u32) -> Box<CheckpointKeys> {
    let keys = zones.0.as_ref().map(|checkpoint| checkpoint.get_content_keys());
    Box::new(CheckpointKeys { keys, block_bytes })
}

impl CheckpointKeys {
    fn is_available(&self) -> bool {
        self.keys.is_some()
    }

    fn preload_digests(&self, block_count: u64, files: &Directory) {
        if let Some(keys) = &self.keys {
            keys.preload_digests(block_count, &|ids| digest_blocks(files, self.block_bytes, ids));
        }
    }

    fn find_key(&self, pointer: ColumnPointer) -> OptionalKey {
        self.keys.as_ref().and_then(|keys| keys.find_key(pointer)).into()
    }

    fn add_column(
        &self,
        pointer: ColumnPointer,
        segments: &[u8],
        block_ids: &[u64],
        files: &Directory,
    ) -> OptionalKey {
        let digest = |ids: &[u64]| digest_blocks(files, self.block_bytes, ids);
        let add_column =
            |keys: &ContentKeys| keys.add_column(pointer, segments, block_ids, &digest);
        self.keys.as_deref().and_then(add_column).into()
    }

    fn take_read_blocks(&self, files: &Directory) -> Vec<u64> {
        let ranges = files.0.take_read_ranges().into_iter();
        ranges.flat_map(|bytes| list_block_ids(bytes, self.block_bytes.into())).collect()
    }

    fn list_equal_blocks(
        &self,
        files: &Directory,
        other: &Self,
        other_files: &Directory,
        block_ids: &[u64],
    ) -> Vec<usize> {
        let Some((keys, other_keys)) = self.keys.as_deref().zip(other.keys.as_deref()) else {
            return Vec::new();
        };
        let digest = |ids: &[u64]| digest_blocks(files, self.block_bytes, ids);
        let digest_other = |ids: &[u64]| digest_blocks(other_files, other.block_bytes, ids);
        keys.list_equal_blocks(other_keys, block_ids, [&digest, &digest_other])
    }
}
