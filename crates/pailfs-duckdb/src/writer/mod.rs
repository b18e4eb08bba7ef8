//! The extension's writer: the order of its open, its files, and when it checkpoints.
//!
//! Invariants:
//!
//! - Nothing is fenced until the database has been chosen, and has opened read-only.
//! - The fenced writer can have committed since that open, so every decision that depends on the
//!   files is made after the fence.
//! - After the fence, the first failure is permanent. An open writer never starts a second daemon,
//!   which would fence.

mod acquisition;
pub mod commit;
mod confirmation;
mod idle_results;
mod merge_plan;
mod parallel_close;
mod registry;
mod rewritten_blocks;
mod verified_files;
mod wal_allowlist;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pailfs_client::protocol::{FileInfo, Request, ScannedFile};
use pailfs_client::{Error, ErrorKind, InterruptCheck, Result, Session, WritableFile};

use self::acquisition::open_writer_session;
use self::commit::FailureState;
use self::confirmation::Confirmation;
pub use self::idle_results::{
    IDLE_RESULT_TIMEOUT, get_max_result_bytes, get_result_completion_timeout_seconds,
    should_cancel_idle_results,
};
pub use self::merge_plan::{MergePlan, RowCounts, plan_merges};
pub use self::parallel_close::close_in_parallel;
use self::registry::Registration;
pub use self::rewritten_blocks::RewrittenBlocks;
pub use self::verified_files::{OpenReplica, VerifiedFiles};
pub use self::wal_allowlist::{EntryDescription, EntryKind, is_allowed_in_wal};
use crate::AttachOptions;
use crate::changes::{CheckpointSummary, CommitTracker, read_headers};
use crate::database_file::HEADER_BYTES;
use crate::file_names::{
    CHECKPOINT_WAL_SUFFIX, RECOVERY_WAL_SUFFIX, WAL_SUFFIX, WAL_SUFFIXES, choose_writable_database,
    is_wal_of,
};
use crate::files::{DatabaseFiles, File};
use crate::reader::ReplicaFiles;
use crate::wal::{CheckpointId, FileSource, Tail};

const COPY_BUFFER_BYTES: usize = 1 << 20;

/// A writer from its first contact with the daemon to its close.
pub struct Writer {
    session: Arc<Session>,
    options: AttachOptions,
    database: String,
    /// Closes the writer when it is dropped.
    registration: Registration,
    commit_tracker: Arc<CommitTracker>,
    confirmation: Arc<Confirmation>,
}

impl Writer {
    /// Starts a daemon, and opens the volume as its writer. Before any writer is fenced,
    /// `open_trial` must open the database's files read-only, and return the replayed WAL bytes,
    /// and `check_name` must accept its file name.
    pub fn open(
        options: AttachOptions,
        instance_id: usize,
        check_interrupt: InterruptCheck,
        check_name: impl Fn(&str) -> Result<()>,
        open_trial: impl Fn(Arc<ReplicaFiles>) -> Result<u64>,
    ) -> Result<Self> {
        let (session, registration) =
            open_writer_session(&options, instance_id, check_interrupt, check_name, open_trial)?;
        let confirmation = Confirmation::new(session.clone());
        let mut writer = Self {
            session,
            options,
            database: String::new(),
            registration,
            commit_tracker: Arc::default(),
            confirmation,
        };
        writer.prepare_recovery()?;
        Ok(writer)
    }

    /// Chooses the database, and prepares its files for DuckDB's recovery.
    fn prepare_recovery(&mut self) -> Result<()> {
        self.confirmation.start_renewals()?;
        let files = self.session.call_daemon(&Request::ListFiles)?;
        let files = Arc::new(WriterFiles { session: self.session.clone(), files });
        let (url, requested) = (&self.options.command.url, self.options.database.as_deref());
        self.database = choose_writable_database(url, &*files, requested)?;
        self.commit_tracker = Arc::new(self.create_commit_tracker(&files)?);
        match files.find_file(&self.database).map(|file| file.size) {
            None => Ok(()),
            // A writer that died while it created the database can leave an empty file.
            Some(0) => self.remove_file("").map(drop),
            Some(_) => self.reorder_wal(files),
        }
    }

    /// Continues the header's summary if the replaced writer has stored it, and no commit since.
    fn create_commit_tracker(&self, files: &WriterFiles) -> Result<CommitTracker> {
        let history = self.registration.get_history();
        let has_wal = files.files.iter().any(|file| is_wal_of(&file.name, &self.database));
        let headers = if has_wal { Vec::new() } else { read_headers(files, &self.database)? };
        let inherited = CheckpointSummary::parse(&headers)
            .filter(|summary| history.previous_ids.last() == Some(&summary.writer_id));
        let version = self.session.call_daemon(&Request::GetVersion)?;
        Ok(CommitTracker::new(history.current.writer_id, version, inherited))
    }

    /// Returns the record of what this writer's commits change.
    pub fn get_commit_tracker(&self) -> &Arc<CommitTracker> {
        &self.commit_tracker
    }

    /// To be called before each statement. Succeeds only if no newer writer had opened 15 s ago,
    /// and waits through an outage, as a commit does, if that is unknown.
    pub fn confirm_epoch(&self) -> Result<()> {
        self.confirmation.wait_until_valid()
    }

    /// Keeps the volume from becoming dormant until [`Writer::record_transaction_end`].
    pub fn record_transaction_start(&self) {
        self.confirmation.transaction_count.fetch_add(1, Relaxed);
    }

    /// To be called once for each [`Writer::record_transaction_start`].
    pub fn record_transaction_end(&self) {
        self.confirmation.transaction_count.fetch_sub(1, Relaxed);
    }

    /// Replaces the WAL files with one that DuckDB can replay, if it cannot replay their order.
    fn reorder_wal(&self, files: Arc<WriterFiles>) -> Result<()> {
        let start = CheckpointId::read(&*files, &self.database)?.into();
        let tail = Tail::find(files, &self.database, &start)?;
        let Some(tail) = tail.filter(|tail| tail.is_reordered).map(Arc::new) else { return Ok(()) };
        self.remove_file(RECOVERY_WAL_SUFFIX)?;
        let name = self.format_name(RECOVERY_WAL_SUFFIX)?;
        let Some(file) = self.session.open_file(&name, true)? else { return Ok(()) };
        let size = tail.count_bytes();
        for offset in (0..size).step_by(COPY_BUFFER_BYTES) {
            let mut buffer = vec![0; COPY_BUFFER_BYTES.min((size - offset) as usize)];
            tail.read_at(offset, &mut buffer)?;
            file.append(&buffer)?;
        }
        file.sync()?;
        // The new WAL has no checkpoint marker, so the other file is ignored from this rename on.
        self.rename_file(RECOVERY_WAL_SUFFIX, WAL_SUFFIX)?;
        self.remove_file(CHECKPOINT_WAL_SUFFIX).map(drop)
    }

    /// Closes the writer before it is dropped. Every later call fails.
    pub fn close_session(&self) {
        self.registration.close_writer();
    }

    /// Returns the file name of the database.
    pub fn get_database(&self) -> &str {
        &self.database
    }

    /// Returns the session, whose failure is the writer's.
    pub fn get_session(&self) -> &Session {
        &self.session
    }

    fn format_name(&self, suffix: &str) -> Result<String> {
        if !suffix.is_empty() && !WAL_SUFFIXES.contains(&suffix) {
            let message = format!("'{}{suffix}' is not a file of the database", self.database);
            return Err(Error::new(ErrorKind::InvalidArgument, message));
        }
        Ok(format!("{}{suffix}", self.database))
    }
}

impl FailureState for Writer {
    fn check_failure(&self) -> Result<()> {
        self.session.check_failure()
    }

    fn record_failure(&self, error: Error) -> Error {
        self.session.record_failure(error)
    }

    fn is_inherited(&self) -> bool {
        self.session.is_inherited()
    }
}

impl DatabaseFiles for Writer {
    fn open_file(self: Arc<Self>, suffix: &str, may_create: bool) -> Result<Option<Box<dyn File>>> {
        let file = self.session.open_file(&self.format_name(suffix)?, may_create)?;
        Ok(file.map(|file| Box::new(file) as _))
    }

    fn prefetch_scan(&self, scan_id: u64, offsets: &[u64]) -> Result<()> {
        let file = ScannedFile::Writable { name: self.format_name("")? };
        self.session.call_daemon(&Request::PrefetchScan {
            file,
            scan_id,
            offsets: offsets.to_vec(),
        })
    }

    fn prefetch_lookup(&self, offsets: &[u64]) -> Result<()> {
        let file = ScannedFile::Writable { name: self.format_name("")? };
        self.session.call_daemon(&Request::PrefetchLookup { file, offsets: offsets.to_vec() })
    }

    fn record_saved_commits(&self) {
        self.commit_tracker.record_sync(|| self.session.call_daemon(&Request::GetVersion).ok());
    }

    fn get_sync_delay(&self) -> Duration {
        self.session.call_daemon(&Request::GetSyncDelay).unwrap_or_default()
    }

    fn remove_file(&self, suffix: &str) -> Result<bool> {
        self.session.call_daemon(&Request::RemoveFile { name: self.format_name(suffix)? })
    }

    fn rename_file(&self, suffix: &str, new_suffix: &str) -> Result<()> {
        let (name, new_name) = (self.format_name(suffix)?, self.format_name(new_suffix)?);
        self.session.call_daemon(&Request::RenameFile { name, new_name })
    }
}

impl File for WritableFile {
    fn get_size(&self) -> Result<u64> {
        Ok(WritableFile::get_size(self))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        WritableFile::read_at(self, offset, buffer)
    }

    /// A header is a commit point. Its error, and those of its blocks, must precede the sync, after
    /// which the outcome would be unknown.
    fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        if offset < HEADER_BYTES.into() {
            WritableFile::write_at(self, offset, data)
        } else {
            self.start_write(offset, data)
        }
    }

    fn append(&self, data: &[u8]) -> Result<()> {
        WritableFile::append(self, data)
    }

    /// DuckDB truncates its WAL to revert a failed commit, and invalidates the whole instance if
    /// that fails too. The failure has ended the session, so no sync can publish the stale bytes.
    fn set_size(&self, size: u64) -> Result<()> {
        WritableFile::set_size(self, size).or(Ok(()))
    }

    fn sync(&self) -> Result<()> {
        WritableFile::sync(self)
    }

    fn flush(&self) -> Result<()> {
        WritableFile::flush(self)
    }
}

/// The writer's files before DuckDB opens them. No position is ever compared with them.
struct WriterFiles {
    session: Arc<Session>,
    files: Vec<FileInfo>,
}

impl FileSource for WriterFiles {
    fn list_files(&self) -> &[FileInfo] {
        &self.files
    }

    fn read_at(&self, file: &FileInfo, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let describe_absence =
            || Error::new(ErrorKind::Storage, format!("'{}' is missing", file.name));
        self.session
            .open_file(&file.name, false)?
            .ok_or_else(describe_absence)?
            .read_at(offset, buffer)
    }

    fn digest_prefix(&self, _: &FileInfo, _: u64) -> Result<u128> {
        Ok(0)
    }

    fn get_writer_id(&self) -> u64 {
        0
    }
}
