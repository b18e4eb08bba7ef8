//! The files of one attached database, as DuckDB's file system sees them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pailfs_client::protocol::BlockGroup;
use pailfs_client::{Error, ErrorKind, Result};

use crate::wal::CheckpointId;

/// DuckDB replays a WAL in reads of 4 KiB, each of which would cost a round trip to the daemon.
const READ_BUFFER_BYTES: u64 = 1 << 20;

fn report_read_only<T>() -> Result<T> {
    Err(Error::new(ErrorKind::InvalidArgument, "a reader's files cannot be changed"))
}

/// A database file and its WALs. Each is named by the suffix that follows the database's name.
pub trait DatabaseFiles: Send + Sync {
    /// Returns `None` if the file does not exist and `may_create` is false.
    fn open_file(self: Arc<Self>, suffix: &str, may_create: bool) -> Result<Option<Box<dyn File>>>;

    /// Announces the database file's blocks at `_offsets`, which the scan `_scan_id` will read in
    /// that order. The daemon downloads them ahead of its reads. The default prefetches nothing.
    fn prefetch_scan(&self, _scan_id: u64, _offsets: &[u64]) -> Result<()> {
        Ok(())
    }

    /// Asks the daemon to preload and keep `_offsets`, all blocks of `_group` without duplicates.
    /// The default, which a writer has, does nothing.
    fn retain_blocks(&self, _group: &BlockGroup, _offsets: &[u64]) -> Result<()> {
        Ok(())
    }

    /// Returns a digest of each of the database file's blocks at `_offsets`, if it is a reader's.
    fn digest_blocks(&self, _block_bytes: u32, _offsets: &[u64]) -> Option<Vec<u128>> {
        None
    }

    /// Returns the byte ranges of a reader's database file that have been read since the last call.
    fn take_read_ranges(&self) -> Vec<Range<u64>> {
        Vec::new()
    }

    /// Returns the checkpoint of a reader's replica, unless its WAL is opaque.
    fn find_checkpoint(&self) -> Option<CheckpointId> {
        None
    }

    /// Starts to download the database file's blocks at `_offsets`, which an index lookup is about
    /// to read. The default prefetches nothing.
    fn prefetch_lookup(&self, _offsets: &[u64]) -> Result<()> {
        Ok(())
    }

    /// Called once a writer's applied commits are all saved, and before it applies another.
    fn record_saved_commits(&self) {}

    /// Returns how long a sync would wait for a store that limits the writes of a key.
    fn get_sync_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns whether the file existed.
    fn remove_file(&self, _suffix: &str) -> Result<bool> {
        report_read_only()
    }

    /// Replaces the file `_new_suffix`, if it exists.
    fn rename_file(&self, _suffix: &str, _new_suffix: &str) -> Result<()> {
        report_read_only()
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Returns the size in bytes.
    fn get_size(&self) -> Result<u64>;

    /// Fills `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()>;

    /// Whether DuckDB should load blocks before it needs them.
    fn should_prefetch(&self) -> bool {
        true
    }

    /// Writes all of `_data`.
    fn write_at(&self, _offset: u64, _data: &[u8]) -> Result<()> {
        report_read_only()
    }

    /// Writes all of `_data` at the end of the file.
    fn append(&self, _data: &[u8]) -> Result<()> {
        report_read_only()
    }

    /// Truncates or extends the file.
    fn set_size(&self, _size: u64) -> Result<()> {
        report_read_only()
    }

    /// Returns once the writes so far are durable.
    fn sync(&self) -> Result<()> {
        report_read_only()
    }

    /// Makes the next sync of any file publish the writes so far, in the same version as its own.
    fn flush(&self) -> Result<()> {
        report_read_only()
    }
}

/// A position for buffered sequential reads of a file that does not change meanwhile.
#[derive(Default)]
pub struct FileCursor {
    /// The offset of the next read.
    pub offset: u64,
    buffer_offset: u64,
    buffer: Vec<u8>,
}

impl FileCursor {
    /// Fills `output` as far as the file's `size` allows, and returns the number of bytes.
    pub fn read_bytes(
        &mut self,
        size: u64,
        read_at: impl Fn(u64, &mut [u8]) -> Result<()>,
        output: &mut [u8],
    ) -> Result<usize> {
        let length = size.saturating_sub(self.offset).min(output.len() as u64);
        let buffer_end = self.buffer_offset + self.buffer.len() as u64;
        if length > 0 {
            if self.offset < self.buffer_offset || self.offset + length > buffer_end {
                let mut buffer = std::mem::take(&mut self.buffer);
                buffer.resize((size - self.offset).min(READ_BUFFER_BYTES).max(length) as usize, 0);
                read_at(self.offset, &mut buffer)?;
                (self.buffer_offset, self.buffer) = (self.offset, buffer);
            }
            let available = &self.buffer[(self.offset - self.buffer_offset) as usize..];
            output[..length as usize].copy_from_slice(&available[..length as usize]);
        }
        self.offset += length;
        Ok(length as usize)
    }
}
