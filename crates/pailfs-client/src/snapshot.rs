//! A reader's calls: freshness, and the files of a retained snapshot.

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::protocol::{BlockGroup, FileInfo, Freshness, Request, ScannedFile, SnapshotInfo};
use crate::{Result, Session};

/// Keeps a [`Request::RetainBlocks`] below the limit on a message.
const MAX_RETAINED_OFFSET_COUNT: usize = 64 << 10;

/// Returns the time on a monotonic clock that includes system suspension.
pub fn read_clock() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is positive")
}

/// A [`Freshness`], placed on this process's clock.
pub struct FreshnessReport {
    /// The daemon's reply.
    pub freshness: Freshness,
    /// A [`read_clock`] time at or before the measurement, so that a reply that was delayed, or
    /// that a paused process handles late, never makes old data look fresh.
    pub measured_at: Duration,
}

/// A snapshot that the daemon retains until this value is dropped.
pub struct Snapshot {
    session: Arc<Session>,
    info: SnapshotInfo,
}

impl Session {
    /// Sends [`Request::Poll`] or [`Request::WaitForChange`].
    pub fn request_freshness(&self, request: &Request) -> Result<FreshnessReport> {
        let sent_at = read_clock();
        let freshness: Freshness = self.call_daemon(request)?;
        Ok(FreshnessReport { measured_at: sent_at + freshness.elapsed, freshness })
    }

    /// Retains the daemon's latest snapshot, if it has one.
    pub fn open_snapshot(self: &Arc<Self>) -> Result<Option<Arc<Snapshot>>> {
        let info: Option<SnapshotInfo> = self.call_daemon(&Request::OpenSnapshot)?;
        Ok(info.map(|info| Arc::new(Snapshot { session: self.clone(), info })))
    }
}

impl Snapshot {
    /// Returns the version and the files.
    pub fn get_info(&self) -> &SnapshotInfo {
        &self.info
    }

    /// Fills `buffer` from `offset` of `file`.
    pub fn read_at(&self, file: &FileInfo, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.session.read_at(self.info.handle, file.id, offset, buffer)
    }

    /// Sends [`Request::PrefetchScan`] for `file`.
    pub fn prefetch_scan(&self, file: &FileInfo, scan_id: u64, offsets: &[u64]) -> Result<()> {
        let file = ScannedFile::Snapshot { handle: self.info.handle, file_id: file.id };
        self.session.call_daemon(&Request::PrefetchScan {
            file,
            scan_id,
            offsets: offsets.to_vec(),
        })
    }

    /// Sends as many [`Request::RetainBlocks`] for `offsets` as the daemon needs.
    pub fn retain_blocks(
        &self,
        file: &FileInfo,
        group: &BlockGroup,
        offsets: &[u64],
    ) -> Result<()> {
        for (part_index, part) in offsets.chunks(MAX_RETAINED_OFFSET_COUNT).enumerate() {
            let is_next_needed: bool = self.session.call_daemon(&Request::RetainBlocks {
                handle: self.info.handle,
                file_id: file.id,
                group: group.clone(),
                position: (part_index * MAX_RETAINED_OFFSET_COUNT) as u32,
                total_count: offsets.len() as u32,
                offsets: part.to_vec(),
            })?;
            if !is_next_needed {
                break;
            }
        }
        Ok(())
    }

    /// Returns a digest of the first `length` bytes of `file`. Equal digests prove equal bytes.
    pub fn digest_prefix(&self, file: &FileInfo, length: u64) -> Result<u128> {
        let (handle, file_id) = (self.info.handle, file.id);
        self.session.call_daemon(&Request::DigestPrefix { handle, file_id, length })
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        // After an error, the daemon releases the snapshot with the session.
        self.session.call_daemon(&Request::Close { handle: self.info.handle }).unwrap_or(());
    }
}
