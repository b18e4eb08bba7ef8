//! Checks the WAL that a read-only stock DuckDB is about to replay. See journal/mount-safety.md.
//!
//! DuckDB opens a database and then its WAL on one thread, and keeps the first open. A copy closes
//! one file before it opens the next, so it is never refused.
//!
//! Invariants:
//!
//! - A thread that has just opened a database does not find the WAL of another snapshot, or its
//!   absence, as it would through a link that it has not resolved.
//! - Unless the user accepts DuckDB's faults, a thread that has a database open cannot open a WAL
//!   of it whose replay can give other values than the writer has. If the thread may run DuckDB 1.x,
//!   that is every WAL with a commit.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use fuser::{Errno, FileHandle};
use pailfs_duckdb::database_file::{HEADER_BYTES, is_readable_by_duckdb_1};
use pailfs_duckdb::file_names::{CHECKPOINT_WAL_SUFFIX, is_wal_name, is_wal_of, strip_wal_suffix};
use pailfs_duckdb::wal::{Hazard, Replayer, WalInspector};
use pailfs_engine::FileId;
use parking_lot::Mutex;

use crate::Mount;
use crate::error::{FuseError, FuseResult};
use crate::handles::Handle;
use crate::inodes::DataDirectory;

/// The key of the last refusal among the task errors of the status.
pub const REFUSAL_TASK_NAME: &str = "stock_duckdb";
const INSPECTION_READ_BYTES: u64 = 4 << 20;

/// A read-only handle of a file that is not a WAL. All threads outside the PID namespace have the id 0.
struct ReadHandle {
    directory: DataDirectory,
    name: String,
    file_id: FileId,
    thread_id: u32,
    /// Whether the open has followed a link that its next one can resolve to another snapshot.
    is_through_link: bool,
    /// Whether it has had the read with which every DuckDB 1.x starts, and 2.0 with `TYPE duckdb`.
    has_magic_read: bool,
    has_wal: bool,
    has_looked_up_wal: bool,
    /// The WALs of this file that the thread has not opened since.
    unopened_wals: Vec<FileId>,
}

/// Ordered by the time of the open. The flag is set by the mount's first magic read.
#[derive(Default)]
pub(crate) struct ReadHandles(Mutex<BTreeMap<u64, ReadHandle>>, AtomicBool);

impl ReadHandles {
    pub fn record_release(&self, number: FileHandle) {
        self.0.lock().remove(&number.0);
    }

    pub fn record_magic_read(&self, number: FileHandle) {
        self.0.lock().entry(number.0).and_modify(|handle| handle.has_magic_read = true);
        self.1.store(true, Ordering::Relaxed);
    }

    /// Whether any client since the mount's start may have run DuckDB 1.x.
    pub fn has_seen_duckdb_1(&self) -> bool {
        self.1.load(Ordering::Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Whether `file_id` is open read-only.
    pub fn has_file(&self, file_id: FileId) -> bool {
        self.0.lock().values().any(|handle| handle.file_id == file_id)
    }

    /// Whether an `ATTACH` can be between the opens of a database and of its last WAL.
    pub fn has_unopened_wal(&self) -> bool {
        self.0.lock().values().any(|handle| !handle.unopened_wals.is_empty())
    }

    /// Like [`Self::has_unopened_wal`], but counts each handle of thread 0 until its release, since
    /// any client outside the PID namespace can have opened the WAL.
    pub fn can_open_wal(&self) -> bool {
        let handles = self.0.lock();
        handles
            .values()
            .any(|own| !own.unopened_wals.is_empty() || own.has_wal && own.thread_id == 0)
    }

    fn record_wal_open(&self, wal_id: FileId, thread_id: u32) {
        for handle in self.0.lock().values_mut().filter(|own| own.thread_id == thread_id) {
            handle.unopened_wals.retain(|&id| id != wal_id);
        }
    }

    /// Fails if `name` is a WAL, and `thread_id` has just opened its database in another directory.
    /// If `is_starting`, that lasts until it has looked for its own WALs and opened them, and after an
    /// open through a link until the release: DuckDB 2.0.1 looks up a WAL twice, ignores the error of
    /// the first lookup, and keeps a link that it could not resolve before the mount's start.
    pub fn check_lookup(
        &self,
        directory: DataDirectory,
        name: &str,
        thread_id: u32,
        is_starting: bool,
    ) -> FuseResult<()> {
        let Some(database) = strip_wal_suffix(name).filter(|_| thread_id != 0) else {
            return Ok(());
        };
        let mut handles = self.0.lock();
        let is_own = |own: &&mut ReadHandle| own.thread_id == thread_id && own.name == database;
        let Some(handle) = handles.values_mut().rfind(is_own) else { return Ok(()) };
        let is_opening = !handle.has_looked_up_wal
            || is_starting && (handle.is_through_link || !handle.unopened_wals.is_empty());
        handle.has_looked_up_wal |= !is_starting || handle.directory == directory;
        if is_opening && handle.directory != directory {
            tracing::warn!(name, "refused a WAL of another snapshot than its open database has");
            return Err(Errno::EIO.into());
        }
        Ok(())
    }

    fn has_handle(&self, directory: DataDirectory, name: &str, thread_id: u32) -> bool {
        let handles = self.0.lock();
        handles
            .values()
            .any(|own| (own.directory, &*own.name, own.thread_id) == (directory, name, thread_id))
    }

    /// Returns a handle through which `thread_id` may have opened the database `name` with DuckDB 1.x.
    fn find_duckdb_1_handle(
        &self,
        directory: DataDirectory,
        name: &str,
        thread_id: u32,
    ) -> Option<FileHandle> {
        let is_match = |own: &ReadHandle| {
            own.has_magic_read
                && (own.directory, &*own.name, own.thread_id) == (directory, name, thread_id)
        };
        self.0.lock().iter().find(|(_, own)| is_match(own)).map(|(&number, _)| FileHandle(number))
    }
}

impl Mount {
    /// Records the new handle `number`, which is not open for writing, or refuses it.
    pub(crate) async fn guard_replay(
        &self,
        number: FileHandle,
        handle: &Handle,
        thread_id: u32,
    ) -> FuseResult<()> {
        let (directory, files, record) = match handle {
            Handle::Writable(file) => {
                (DataDirectory::Writer, self.get_role().list_files(), file.get_record())
            }
            Handle::Snapshot(record, snapshot) => {
                let files = self.recovered_snapshots.list_files(snapshot);
                (DataDirectory::Snapshot(snapshot.version), files, *record)
            }
            _ => return Ok(()),
        };
        let Some((name, _)) = files.iter().find(|(_, other)| other.id == record.id) else {
            return Ok(());
        };
        let Some(database) = strip_wal_suffix(name) else {
            let name = name.clone();
            if !files.iter().any(|(other, _)| is_wal_name(other)) {
                self.record_accepted_use();
            }
            let wals = files.iter().filter(|(other, _)| is_wal_of(other, &name));
            let unopened_wals: Vec<_> = wals.map(|(_, wal)| wal.id).collect();
            let handle = ReadHandle {
                directory,
                name,
                file_id: record.id,
                thread_id,
                is_through_link: self.release_guard.is_opened_through_link(number),
                has_magic_read: false,
                has_wal: !unopened_wals.is_empty(),
                has_looked_up_wal: false,
                unopened_wals,
            };
            self.read_handles.0.lock().insert(number.0, handle);
            return Ok(());
        };
        self.read_handles.record_wal_open(record.id, thread_id);
        let is_replay = || self.read_handles.has_handle(directory, database, thread_id);
        if self.config.accepts_duckdb_faults || !is_replay() {
            return Ok(());
        }
        let replayer = Replayer::Stock { is_checkpoint_wal: name.ends_with(CHECKPOINT_WAL_SUFFIX) };
        let (inspector, hazard) = self.inspect_wal(handle, record.size, replayer).await?;
        if hazard.is_none() && !inspector.is_uncommitted {
            self.check_replaying_release(directory, database, thread_id).await?;
        }
        match hazard {
            Some(hazard) if !self.wait_for_release(|_| !is_replay()).await => {
                // This one is why the mount has not applied the WAL itself.
                let own_hazard =
                    self.inspect_wal(handle, record.size, Replayer::Extension).await?.1;
                let hazard = own_hazard.unwrap_or(hazard);
                Err(self.refuse_use(&format!(
                    "to replay {name:?} until the writer's next checkpoint, because it has {hazard}"
                )))
            }
            Some(_) => Ok(()),
            None => {
                self.record_accepted_use();
                Ok(())
            }
        }
    }

    /// Fails if `thread_id` may have opened `database`, whose WAL has a commit, with DuckDB 1.x.
    async fn check_replaying_release(
        &self,
        directory: DataDirectory,
        database: &str,
        thread_id: u32,
    ) -> FuseResult<()> {
        let find_client = || self.read_handles.find_duckdb_1_handle(directory, database, thread_id);
        if let Some(file) = find_client().and_then(|number| self.get_handle(number).ok())
            && self.is_readable_by_duckdb_1(&file).await?
            && !self.wait_for_release(|_| find_client().is_none()).await
        {
            return Err(self.refuse_use(&format!(
                "to replay the WAL of {database:?} until the writer's next checkpoint, because \
                 DuckDB 1.x can ignore its commits, and the mount could not apply it (the log has \
                 the cause); DuckDB 2.0 can attach it without `TYPE duckdb`"
            )));
        }
        Ok(())
    }

    /// Whether `file` is a database in a storage format of DuckDB 1.x.
    pub(crate) async fn is_readable_by_duckdb_1(&self, file: &Handle) -> FuseResult<bool> {
        let (length, client) = (HEADER_BYTES as usize, pailfs_vfs::Client::Internal);
        let segments = self.read_file(file.clone(), 0, length, client).await?;
        Ok(is_readable_by_duckdb_1(&segments.concat()))
    }

    /// Inspects the first `length` bytes of the WAL `file`. Also returns their first hazard.
    pub(crate) async fn inspect_wal(
        &self,
        file: &Handle,
        length: u64,
        replayer: Replayer,
    ) -> FuseResult<(WalInspector, Option<Hazard>)> {
        let (mut inspector, mut hazard) = (WalInspector::new(replayer), None);
        for offset in (0..length).step_by(INSPECTION_READ_BYTES as usize) {
            let read_length = INSPECTION_READ_BYTES.min(length - offset) as usize;
            for segment in self
                .read_file(file.clone(), offset, read_length, pailfs_vfs::Client::Internal)
                .await?
            {
                hazard = hazard.or(inspector.inspect_bytes(&segment).hazard);
            }
            // Another program's log can have any size.
            if hazard == Some(Hazard::UnknownFormat) {
                inspector.is_uncommitted = false;
                break;
            }
        }
        Ok((inspector, hazard))
    }

    /// Reports in the log and the status that stock DuckDB is refused `action`.
    pub(crate) fn refuse_use(&self, action: &str) -> FuseError {
        self.report_refusal(format!(
            "refused stock DuckDB {action}; attach the volume with the pailfs extension, or mount \
             with --accept-duckdb-faults to accept wrong results and lost commits"
        ))
    }

    /// Puts `message` into the log and the status, and returns the errno of a refusal.
    pub(crate) fn report_refusal(&self, message: String) -> FuseError {
        // The volume logs only the first error that follows a success.
        self.record_accepted_use();
        self.get_volume().record_outcome(REFUSAL_TASK_NAME, &Err::<(), _>(message));
        Errno::EPERM.into()
    }

    pub(crate) fn record_accepted_use(&self) {
        self.get_volume().record_outcome(REFUSAL_TASK_NAME, &Ok::<_, String>(()));
    }
}
