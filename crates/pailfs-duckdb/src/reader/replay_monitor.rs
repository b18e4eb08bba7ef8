//! Cancels the slow replay of a large WAL once a later checkpoint has its commits.
//!
//! Invariant: of two consecutive replays, at most one is cancelled. So a reader advances, however
//! often the writer checkpoints.

use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pailfs_client::protocol::FileInfo;
use pailfs_client::{Error, ErrorKind, Result, Snapshot};
use parking_lot::Mutex;

use super::clock::read_clock;
use super::source::Source;
use crate::wal::{CheckpointId, FileSource};

/// How often a running replay checks for a later checkpoint.
const CHECKPOINT_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A smaller WAL is cheaper to replay than a checkpoint is to open.
const MIN_CANCELLED_WAL_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Unmonitored,
    Monitored { next_check_at: Duration },
    Cancelled,
}

/// Monitors the replays of one reader's background thread.
pub(super) struct ReplayMonitor {
    pub source: Arc<Source>,
    pub database: String,
    /// Unmonitored outside [`Self::run_replay`]: no checkpoint can replace a held version.
    phase: Mutex<Phase>,
    was_cancelled: AtomicBool,
}

/// A snapshot whose WAL cannot be read once its replay is cancelled.
struct MonitoredSnapshot {
    snapshot: Arc<Snapshot>,
    monitor: Arc<ReplayMonitor>,
}

impl ReplayMonitor {
    pub fn new(source: Arc<Source>, database: String) -> Arc<Self> {
        Arc::new(Self {
            source,
            database,
            phase: Mutex::new(Phase::Unmonitored),
            was_cancelled: AtomicBool::new(false),
        })
    }

    /// Runs `replay`. Returns false if it has been cancelled.
    pub fn run_replay(&self, replay: impl FnOnce() -> Result<()>) -> Result<bool> {
        if !self.was_cancelled.load(Relaxed) {
            let next_check_at = read_clock() + CHECKPOINT_CHECK_INTERVAL;
            *self.phase.lock() = Phase::Monitored { next_check_at };
        }
        let result = replay();
        let is_cancelled = replace(&mut *self.phase.lock(), Phase::Unmonitored) == Phase::Cancelled;
        self.was_cancelled.store(is_cancelled, Relaxed);
        match result {
            Err(_) if is_cancelled => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Returns the files of `snapshot`, for a replay.
    pub fn monitor_snapshot(self: &Arc<Self>, snapshot: Arc<Snapshot>) -> Arc<dyn FileSource> {
        Arc::new(MonitoredSnapshot { snapshot, monitor: self.clone() })
    }

    fn check_cancellation(&self, snapshot: &Snapshot) -> Result<()> {
        let mut phase = *self.phase.lock();
        if matches!(phase, Phase::Monitored { next_check_at } if read_clock() >= next_check_at) {
            phase = match self.has_later_checkpoint(snapshot) {
                Ok(true) => Phase::Cancelled,
                _ => Phase::Monitored { next_check_at: read_clock() + CHECKPOINT_CHECK_INTERVAL },
            };
            *self.phase.lock() = phase;
        }
        if phase == Phase::Cancelled {
            return Err(Error::new(ErrorKind::Storage, "a checkpoint has superseded the WAL"));
        }
        Ok(())
    }

    fn has_later_checkpoint(&self, snapshot: &Snapshot) -> Result<bool> {
        let latest = CheckpointId::read(&*self.source.open_snapshot()?, &self.database)?;
        Ok(latest != CheckpointId::read(snapshot, &self.database)?)
    }
}

impl FileSource for MonitoredSnapshot {
    fn list_files(&self) -> &[FileInfo] {
        self.snapshot.list_files()
    }

    fn read_at(&self, file: &FileInfo, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let Self { snapshot, monitor } = self;
        if file.name == monitor.database || file.size < MIN_CANCELLED_WAL_BYTES {
            return FileSource::read_at(&**snapshot, file, offset, buffer);
        }
        monitor.check_cancellation(snapshot)?;
        snapshot.read_cancellably(file, offset, buffer, &|| monitor.check_cancellation(snapshot))
    }

    fn digest_prefix(&self, file: &FileInfo, length: u64) -> Result<u128> {
        // The digest needs the last chunk's bytes, and only a read can be cancelled.
        if file.size >= MIN_CANCELLED_WAL_BYTES && (1..=file.size).contains(&length) {
            self.read_at(file, length - 1, &mut [0])?;
        }
        self.snapshot.digest_prefix(file, length)
    }

    fn get_writer_id(&self) -> u64 {
        self.snapshot.get_writer_id()
    }
}
