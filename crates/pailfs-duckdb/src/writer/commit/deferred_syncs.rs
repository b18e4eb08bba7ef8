//! Replaces DuckDB's syncs of a commit or a checkpoint by one, which the whole group shares.
//!
//! A version is atomic, so a sync that only orders writes becomes a flush. The sync of a commit
//! point, which is a WAL's end or a header, is left to [`DeferredSyncs::save_changes`].
//!
//! Invariants:
//!
//! - No commit point is flushed or closed before that call. So nothing else can publish it, and a
//!   writer that fails earlier has certainly not saved it. The header of a checkpoint without unsaved
//!   commits needs no outcome, and is left to [`DeferredSyncs::flush_checkpoint`].
//! - The WAL that precedes a header is removed after the header's flush. So each version has either
//!   that WAL or the header, and the next WAL is in no version without the header.
//! - No version has a block that was overwritten after a header, without that header.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use pailfs_client::{Error, Result};
use parking_lot::Mutex;

use super::{FailureState, Outcome};
use crate::file_names::WAL_SUFFIX;
use crate::files::{DatabaseFiles, File};
use crate::writer::verified_files::HEADER_OFFSETS;

/// A writer's files.
pub struct DeferredSyncs {
    files: Arc<dyn DatabaseFiles>,
    pub(super) failure: Arc<dyn FailureState>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_deferring: bool,
    /// The file whose sync has been deferred. This reference also delays its close.
    unsynced_file: Option<Arc<dyn File>>,
    /// Whether that is the database file, with a new header.
    has_unsynced_header: bool,
    has_obsolete_wal: bool,
    /// The database file, if it has blocks that the deferred commit point names.
    unflushed_database: Option<Arc<dyn File>>,
}

/// While it exists, the syncs of commit points are deferred.
pub struct SyncDeferral(Arc<DeferredSyncs>);

/// A checkpoint that the next version will have.
#[must_use = "only an idle publish would save it"]
pub struct FlushedCheckpoint(Option<Arc<dyn File>>);

struct DeferringFile {
    files: Arc<DeferredSyncs>,
    file: Arc<dyn File>,
    is_database: bool,
    has_new_header: AtomicBool,
}

impl DeferredSyncs {
    /// Wraps `files`, whose failed changes end the writer of `failure`.
    pub fn new(files: Arc<dyn DatabaseFiles>, failure: Arc<dyn FailureState>) -> Arc<Self> {
        Arc::new(Self { files, failure, state: Mutex::default() })
    }

    /// Requires the commit permit, whose holder must add its changes to the group, or end the writer.
    pub fn defer_syncs(self: &Arc<Self>) -> SyncDeferral {
        self.state.lock().is_deferring = true;
        SyncDeferral(self.clone())
    }

    /// Whether a checkpoint has been written, and waits for [`Self::save_changes`].
    pub fn has_unsynced_header(&self) -> bool {
        self.state.lock().has_unsynced_header
    }

    /// Runs the deferred sync. Any outcome other than `Saved` has ended the writer.
    pub fn save_changes(&self) -> Outcome {
        let database = self.state.lock().unflushed_database.take();
        let result = database.map_or(Ok(()), |file| file.flush());
        if let Err(error) = result.and_then(|()| self.failure.check_failure()) {
            return Outcome::NotSaved(self.failure.record_failure(error));
        }
        let file = self.state.lock().unsynced_file.take();
        let result = file.as_ref().map_or(Ok(()), |file| file.sync());
        // The failure precedes the close of `file`, which would leave its writes to the daemon.
        let result = result.inspect_err(|error| drop(self.failure.record_failure(error.clone())));
        if result.is_ok() {
            self.files.record_saved_commits();
            let mut state = self.state.lock();
            state.has_unsynced_header = false;
            // The checkpoint is saved, so only the next commit reports this error.
            self.remove_obsolete_wal(&mut state).unwrap_or(());
        }
        Outcome::from_sync(result)
    }

    /// Replaces [`Self::save_changes`] for a checkpoint without unsaved commits. Afterwards the next
    /// commits can be written. An error has ended the writer.
    pub fn flush_checkpoint(&self) -> Result<FlushedCheckpoint> {
        let database = self.state.lock().unsynced_file.take();
        let result = database.as_ref().map_or(Ok(()), |file| file.flush());
        result.map_err(|error| self.failure.record_failure(error))?;
        let mut state = self.state.lock();
        state.has_unsynced_header = false;
        self.remove_obsolete_wal(&mut state).map(|()| FlushedCheckpoint(database))
    }

    /// Publishes `checkpoint`, or ends the writer. No header may be written meanwhile.
    pub fn sync_checkpoint(&self, checkpoint: FlushedCheckpoint) {
        if let Some(Err(error)) = checkpoint.0.as_ref().map(|file| file.sync()) {
            self.failure.record_failure(error);
        }
    }

    /// DuckDB would append to a WAL that is left, behind its marker.
    fn remove_obsolete_wal(&self, state: &mut State) -> Result<()> {
        if std::mem::take(&mut state.has_obsolete_wal) {
            let end_writer = |error: Error| self.failure.record_failure(error);
            self.files.remove_file(WAL_SUFFIX).map_err(end_writer)?;
        }
        Ok(())
    }
}

impl Drop for SyncDeferral {
    fn drop(&mut self) {
        self.0.state.lock().is_deferring = false;
    }
}

impl DatabaseFiles for DeferredSyncs {
    fn open_file(self: Arc<Self>, suffix: &str, may_create: bool) -> Result<Option<Box<dyn File>>> {
        if suffix == WAL_SUFFIX {
            let mut state = self.state.lock();
            if state.has_obsolete_wal {
                if !may_create {
                    return Ok(None);
                }
                // Only the checkpoint of a close, which has no permit, can overlap the sync.
                self.files.clone().open_file("", false)?.map_or(Ok(()), |file| file.flush())?;
                self.remove_obsolete_wal(&mut state)?;
            }
        }
        let file = self.files.clone().open_file(suffix, may_create)?;
        let (is_database, has_new_header) = (suffix.is_empty(), AtomicBool::new(false));
        Ok(file.map(|file| {
            Box::new(DeferringFile { files: self, file: file.into(), is_database, has_new_header })
                as _
        }))
    }

    fn get_sync_delay(&self) -> Duration {
        self.files.get_sync_delay()
    }

    fn prefetch_scan(&self, scan_id: u64, offsets: &[u64]) -> Result<()> {
        self.files.prefetch_scan(scan_id, offsets)
    }

    fn prefetch_lookup(&self, offsets: &[u64]) -> Result<()> {
        self.files.prefetch_lookup(offsets)
    }

    fn remove_file(&self, suffix: &str) -> Result<bool> {
        let mut state = self.state.lock();
        if suffix == WAL_SUFFIX && state.is_deferring && state.has_unsynced_header {
            state.has_obsolete_wal = true;
            return Ok(true);
        }
        drop(state);
        self.files.remove_file(suffix)
    }

    fn rename_file(&self, suffix: &str, new_suffix: &str) -> Result<()> {
        self.files.rename_file(suffix, new_suffix)
    }
}

impl File for DeferringFile {
    fn get_size(&self) -> Result<u64> {
        self.file.get_size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.has_new_header.fetch_or(self.is_database && HEADER_OFFSETS.contains(&offset), SeqCst);
        self.file.write_at(offset, data)
    }

    fn append(&self, data: &[u8]) -> Result<()> {
        self.file.append(data)
    }

    fn set_size(&self, size: u64) -> Result<()> {
        self.file.set_size(size)
    }

    fn sync(&self) -> Result<()> {
        let is_commit_point = !self.is_database || self.has_new_header.swap(false, SeqCst);
        let mut state = self.files.state.lock();
        if !state.is_deferring {
            drop(state);
            return if is_commit_point { self.file.sync() } else { self.file.flush() };
        }
        if self.is_database {
            // A header is published with its blocks. A flush of it would precede its sync.
            let needs_flush = !is_commit_point && !state.has_unsynced_header;
            state.unflushed_database = needs_flush.then(|| self.file.clone());
        }
        if !is_commit_point {
            return Ok(());
        }
        state.has_unsynced_header = self.is_database;
        let previous_file = state.unsynced_file.replace(self.file.clone());
        drop(state);
        // A checkpoint follows no unsaved commit, so the WAL has only its marker to flush.
        previous_file.filter(|_| self.is_database).map_or(Ok(()), |wal| wal.flush())
    }
}
