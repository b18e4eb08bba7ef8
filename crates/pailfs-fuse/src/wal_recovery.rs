//! Keeps a stock DuckDB that writes from replaying a WAL, since its checkpoint would make a replay
//! fault permanent. See journal/mount-recovery.md.
//!
//! Invariants:
//!
//! - The first open of a database that has a WAL waits for a recovery, which checkpoints that WAL.
//!   A read-only open does too: DuckDB 2.0 reads the header through one, and then reuses it.
//! - So do a listing and a `stat`, since an archiver copies as many bytes as a file had before its
//!   open. They skip files that a restore has changed, whose next step can replace or remove one.
//! - No recovery runs while the database or a WAL is open. The kernel keeps the file locks, so any
//!   handle can belong to a live client. Processes that have only inherited one are killed first,
//!   unless the open is an archiver's, which then gets the database and its WAL as they are.
//! - A process that has opened the database for writing without a recovery cannot open its WAL.
//! - A thread that may have read the header before a recovery cannot open the database after it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, OpenAccMode};
use futures::future::BoxFuture;
use pailfs_duckdb::database_file::{is_database_header, is_encrypted};
use pailfs_duckdb::file_names::{WAL_SUFFIX, is_wal_of, strip_wal_suffix};
use pailfs_duckdb::wal::{Replayer, WalInspector};
use pailfs_engine::FileId;
use pailfs_vfs::WritableDirectory;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;

use crate::error::FuseResult;
use crate::handles::Handle;
use crate::inodes::{DataDirectory, Node};
use crate::open_databases::read_header;
use crate::{Mount, Role};

/// The key of a recovery's error among the task errors of the status.
pub const RECOVERY_TASK_NAME: &str = "recovery";
pub(crate) const SKIPPED_CHECKPOINT_MESSAGE: &str = "DuckDB skipped the checkpoint, as it does if an \
    index needs an extension that is not loaded; mount again with a LOAD in PAILFS_RECOVERY_SQL";
/// A thread's read-only open is taken to reuse the header of its previous one for this long. Later
/// it starts a new attempt, which may recover the WAL. An open for writing never starts one.
const HEADER_REUSE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an open waits for killed processes to release their handles.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a listing that waits for a recovery checks the writer's confirmation.
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The mount does not learn of a thread's exit, so it forgets a header read after this long.
pub(crate) const HEADER_READ_RETENTION: Duration = Duration::from_secs(3600);

/// A database that has a WAL, and that no client has open.
pub struct RecoveryRequest {
    /// The files.
    pub directory: Arc<WritableDirectory>,
    /// The file name of the database.
    pub database: String,
    /// Whether DuckDB needs a key to open it.
    pub is_encrypted: bool,
    /// The name under which its writer had attached it, or empty if that is unknown.
    pub writer_alias: String,
}

/// Replays a WAL safely, and checkpoints it. The error is a message for the user.
pub type RecoverDatabase =
    Box<dyn Fn(RecoveryRequest) -> BoxFuture<'static, Result<(), String>> + Send + Sync>;

/// A read-only open that has left a WAL in place.
struct HeaderRead {
    opened_at: Duration,
    is_outdated: bool,
}

/// The last [`HeaderRead`] of each thread id.
#[derive(Default)]
pub(crate) struct DatabaseState(HashMap<u32, HeaderRead>);

pub(crate) type DatabaseGuard = OwnedMutexGuard<DatabaseState>;

/// A lock for each database name, which a recovery holds.
#[derive(Default)]
pub(crate) struct RecoveryLocks(Mutex<HashMap<String, Arc<tokio::sync::Mutex<DatabaseState>>>>);

impl RecoveryLocks {
    /// Waits for any recovery of the database `file_name`, or of the one whose WAL it is.
    pub async fn lock_database(&self, file_name: &str) -> DatabaseGuard {
        let database = strip_wal_suffix(file_name).unwrap_or(file_name);
        let lock = {
            let mut locks = self.0.lock();
            locks.retain(|_, lock| {
                Arc::strong_count(lock) > 1
                    || lock.try_lock().is_ok_and(|state| !state.0.is_empty())
            });
            locks.entry(database.to_owned()).or_default().clone()
        };
        lock.lock_owned().await
    }
}

/// The databases whose files have been changed since a client last opened their WAL for writing.
/// One whose files were only opened for writing has their revisions at the first such open.
#[derive(Default)]
pub(crate) struct RestoredDatabases(Mutex<HashMap<String, Option<Revisions>>>);

type Revisions = HashMap<FileId, u64>;

impl RestoredDatabases {
    fn has_change(&self, directory: &WritableDirectory, database: &str) -> bool {
        let revisions = Some(list_revisions(directory, database));
        self.0.lock().get(database).is_some_and(|old_revisions| *old_revisions != revisions)
    }
}

/// The revisions that the failed recovery of each database has left.
#[derive(Default)]
pub(crate) struct FailedRecoveries(Mutex<HashMap<String, Revisions>>);

impl FailedRecoveries {
    fn record_failure(&self, directory: &WritableDirectory, database: &str) {
        let mut databases = self.0.lock();
        databases.retain(|name, _| has_wal(directory, name));
        databases.insert(database.to_owned(), list_revisions(directory, database));
    }

    /// Whether a recovery of `database` has failed, and its files have not changed since.
    fn has_failure(&self, directory: &WritableDirectory, database: &str) -> bool {
        let revisions = list_revisions(directory, database);
        self.0.lock().get(database) == Some(&revisions)
    }
}

/// Returns the revisions of `database` and its WALs.
fn list_revisions(directory: &WritableDirectory, database: &str) -> Revisions {
    let mut files = directory.list_files();
    files.retain(|(name, _)| name == database || is_wal_of(name, database));
    files.iter().map(|(_, record)| (record.id, record.revision)).collect()
}

/// DuckDB reads its other WAL files only if this one refers to them.
pub(crate) fn has_wal(directory: &WritableDirectory, database: &str) -> bool {
    directory.find_file(&format!("{database}{WAL_SUFFIX}")).is_ok_and(|file| file.size > 0)
}

/// Who opens which file, and how.
pub(crate) struct OpenRequest<'a> {
    pub directory: &'a Arc<WritableDirectory>,
    pub file_name: String,
    pub access_mode: OpenAccMode,
    pub thread_id: u32,
}

impl Mount {
    /// Recovers the file of `request`, if it is a database with a WAL. The caller must register its
    /// handle before it drops the guard. Also returns whether a WAL remains.
    pub(crate) async fn prepare_open(
        &self,
        request: &OpenRequest<'_>,
    ) -> FuseResult<(DatabaseGuard, bool)> {
        let OpenRequest { directory, file_name, access_mode, thread_id, .. } = request;
        let arrived_at = self.get_volume().get_time();
        let mut state = self.recovery_locks.lock_database(file_name).await;
        if *access_mode != OpenAccMode::O_RDONLY {
            let database = strip_wal_suffix(file_name).unwrap_or(file_name);
            self.record_file_change(
                directory,
                file_name,
                Some(list_revisions(directory, database)),
            );
        }
        if let Some(database) = strip_wal_suffix(file_name) {
            self.check_wal_open(request, database)?;
            // A copy that starts with the WAL must not pair it with the recovered database.
            let request = OpenRequest { file_name: database.to_owned(), ..*request };
            if *access_mode == OpenAccMode::O_RDONLY
                && directory.find_file(database).is_ok()
                && has_wal(directory, database)
                && !self.is_database_open(&request)
            {
                self.recover_database(&request, &mut state).await?;
            }
            return Ok((state, false));
        }
        if *access_mode == OpenAccMode::O_WRONLY {
            return Ok((state, false));
        }
        let is_reused = |read: &HeaderRead| {
            *access_mode == OpenAccMode::O_RDWR
                || arrived_at < read.opened_at + HEADER_REUSE_TIMEOUT
        };
        // The client gets DuckDB's lock error, instead of the lock and an outdated header.
        let has_prefetched_header = *access_mode == OpenAccMode::O_RDWR
            && self.header_guard.has_prefetched_header(
                *thread_id,
                file_name,
                arrived_at.saturating_sub(HEADER_REUSE_TIMEOUT),
            );
        let is_archiver = self.take_size_report(request);
        match state.0.remove(thread_id).filter(is_reused) {
            Some(HeaderRead { is_outdated: true, .. }) => {
                tracing::warn!(file_name, "refused an open that has overlapped a recovery");
                return Err(Errno::EBUSY.into());
            }
            Some(_) => {}
            None if has_wal(directory, file_name) && !has_prefetched_header => {
                // The lock would delay a live client, which creates and unlinks its WAL.
                drop(state);
                let is_busy = || has_wal(directory, file_name) && self.is_database_open(request);
                self.wait_for_release(|_| !is_busy()).await;
                state = self.recovery_locks.lock_database(file_name).await;
                if is_busy() && !is_archiver && self.kill_idle_forks(directory, file_name) {
                    drop(timeout(EXIT_TIMEOUT, self.wait_for_usage(|_| !is_busy())).await);
                }
                if has_wal(directory, file_name) && !self.is_database_open(request) {
                    self.recover_database(request, &mut state).await?;
                }
            }
            None => {}
        }
        let is_unrecovered = has_wal(directory, file_name)
            && is_database_header(
                &read_header(directory, directory.find_file(file_name)?.id).await?,
            );
        if is_unrecovered && *access_mode == OpenAccMode::O_RDONLY && !is_archiver {
            let now = self.get_volume().get_time();
            state.0.retain(|_, read| now < read.opened_at + HEADER_READ_RETENTION);
            state.0.insert(*thread_id, HeaderRead { opened_at: now, is_outdated: false });
        }
        Ok((state, is_unrecovered))
    }

    /// Records that `file_name` is opened for writing at `revisions`, or with `None` that its name
    /// or its size changes.
    pub(crate) fn record_file_change(
        &self,
        directory: &WritableDirectory,
        file_name: &str,
        revisions: Option<Revisions>,
    ) {
        let database = strip_wal_suffix(file_name).unwrap_or(file_name);
        let has_client = directory
            .find_file(database)
            .is_ok_and(|own| self.read_write_handles.has_handle(own.id));
        // This is that client's truncation, or the open of one that will not get the lock.
        if has_client && database == file_name {
            return;
        }
        let mut databases = self.restored_databases.0.lock();
        let revisions = revisions.and_then(|own| databases.remove(database).unwrap_or(Some(own)));
        databases.retain(|name, _| {
            name != database && (directory.find_file(name).is_ok() || has_wal(directory, name))
        });
        if !has_client {
            databases.insert(database.to_owned(), revisions);
        }
    }

    /// Recovers each closed database that has a WAL, if `node` is the writer's directory. The
    /// recoveries continue if the caller is killed, or if an outage of the store ends its wait.
    pub(crate) async fn prepare_listing(self: &Arc<Self>, node: Node, thread_id: u32) {
        let (Node::Directory(DataDirectory::Writer), Role::Writer(directory)) =
            (node, self.get_role())
        else {
            return;
        };
        let (mount, own_directory) = (self.clone(), directory.clone());
        let mut task = tokio::spawn(async move {
            for (file_name, _) in own_directory.list_files() {
                if let Some(database) = file_name.strip_suffix(WAL_SUFFIX) {
                    mount.recover_closed_database(&own_directory, database, thread_id).await;
                }
            }
        });
        while timeout(OUTAGE_POLL_INTERVAL, &mut task).await.is_err()
            && !directory.get_writer().get_confirmation_validity().is_zero()
        {}
    }

    /// Returns the name of `node`, if it is a database whose size a recovery can change.
    pub(crate) fn find_unrecovered_name(&self, node: Node) -> Option<String> {
        let (Node::WriterFile(file_id), Role::Writer(directory)) = (node, self.get_role()) else {
            return None;
        };
        let name = directory.find_name(file_id)?;
        (has_wal(directory, &name) && !self.read_write_handles.has_handle(file_id)).then_some(name)
    }

    /// Recovers `node` like a listing, but also waits in an outage. It cannot fail instead, because
    /// DuckDB unlinks the WAL of a database whose `stat` fails.
    pub(crate) async fn prepare_stat(self: &Arc<Self>, node: Node, thread_id: u32) {
        if let (Some(database), Role::Writer(directory)) =
            (self.find_unrecovered_name(node), self.get_role().clone())
        {
            let mount = self.clone();
            let task = tokio::spawn(async move {
                mount.recover_closed_database(&directory, &database, thread_id).await;
            });
            drop(task.await);
        }
    }

    /// Recovers `database`, unless it is open, a restore has changed it, or its recovery has failed.
    async fn recover_closed_database(
        &self,
        directory: &Arc<WritableDirectory>,
        database: &str,
        thread_id: u32,
    ) {
        // A running recovery has the database open.
        drop(self.recovery_locks.lock_database(database).await);
        if !self.failed_recoveries.has_failure(directory, database)
            && directory.find_file(database).is_ok_and(|own| !self.is_file_open(own.id))
            && !self.restored_databases.has_change(directory, database)
        {
            let (file_name, access_mode) =
                (format!("{database}{WAL_SUFFIX}"), OpenAccMode::O_RDONLY);
            let request = OpenRequest { directory, file_name, access_mode, thread_id };
            // A database that cannot be read must still be listed.
            drop(self.prepare_open(&request).await);
        }
    }

    /// Whether the database of `request`, or one of its WALs, has a handle.
    fn is_database_open(&self, OpenRequest { directory, file_name, .. }: &OpenRequest) -> bool {
        let mut files = directory.list_files();
        files.retain(|(name, _)| name == file_name || is_wal_of(name, file_name));
        files.iter().any(|(_, record)| self.is_file_open(record.id))
    }

    /// A failed recovery does not fail the open, so that the files can still be read and copied.
    async fn recover_database(
        &self,
        OpenRequest { directory, file_name, access_mode, .. }: &OpenRequest<'_>,
        state: &mut DatabaseState,
    ) -> FuseResult<()> {
        let file_id = directory.find_file(file_name)?.id;
        let header = read_header(directory, file_id).await?;
        if !is_database_header(&header) || directory.get_writer().check_failure().is_err() {
            return Ok(());
        }
        let mut old_files = directory.list_files();
        old_files.retain(|(name, _)| name == file_name || is_wal_of(name, file_name));
        let writer_alias = self.find_writer_alias(directory, file_name).await;
        // An unmount must not publish the middle of a checkpoint.
        let handle = self.insert_handle(Handle::Writable(directory.open_file(file_id)?))?;
        let started_at = self.get_volume().get_time();
        let request = RecoveryRequest {
            directory: Arc::clone(directory),
            database: file_name.clone(),
            is_encrypted: is_encrypted(&header),
            writer_alias,
        };
        let mut result = (self.config.recover_database)(request).await;
        self.release_handle(handle);
        if !read_header(directory, file_id).await.is_ok_and(|new_header| new_header == header) {
            state.0.values_mut().for_each(|read| read.is_outdated = true);
        }
        // DuckDB neither checkpoints nor removes a WAL whose first commit is incomplete.
        if result.is_ok()
            && self
                .inspect_main_wal(directory, file_name)
                .await
                .is_some_and(|wal| wal.is_uncommitted)
        {
            directory.unlink_file(&format!("{file_name}{WAL_SUFFIX}"))?;
        }
        if result.is_ok() && has_wal(directory, file_name) {
            result = Err(SKIPPED_CHECKPOINT_MESSAGE.to_owned());
        }
        if result.is_ok() {
            let duration = self.get_volume().get_time() - started_at;
            tracing::info!(file_name, ?duration, "recovered a WAL");
        } else {
            self.failed_recoveries.record_failure(directory, file_name);
        }
        self.record_recovery(file_name, result);
        for (name, old_file) in old_files {
            let mut inodes = self.inodes.lock();
            let inode = inodes.find_number(&Node::WriterFile(old_file.id));
            // `cp` has listed the WAL already. DuckDB ignores an empty one, and its writer removes it.
            if *access_mode == OpenAccMode::O_RDONLY
                && let Ok(file) = directory.create_file(&name)
            {
                let new_node = Node::WriterFile(file.get_record().id);
                inodes.replace_node(Node::WriterFile(old_file.id), new_node);
            }
            drop(inodes);
            // The kernel has cached the size, unless it has forgotten the inode meanwhile. A
            // negative offset invalidates only the attributes.
            inode.map(|inode| self.notifier.inval_inode(inode, -1, 0));
        }
        Ok(())
    }

    /// Inspects the main WAL of `database`, unless it is absent or cannot be read.
    pub(crate) async fn inspect_main_wal(
        &self,
        directory: &Arc<WritableDirectory>,
        database: &str,
    ) -> Option<WalInspector> {
        let record = directory.find_file(&format!("{database}{WAL_SUFFIX}")).ok()?;
        let file = Handle::Writable(directory.open_file(record.id).ok()?);
        Some(self.inspect_wal(&file, record.size, Replayer::Extension).await.ok()?.0)
    }

    /// Returns the alias in the WAL of `database`, or an empty one.
    pub(crate) async fn find_writer_alias(
        &self,
        directory: &Arc<WritableDirectory>,
        database: &str,
    ) -> String {
        let inspector = self.inspect_main_wal(directory, database).await;
        inspector.map(|inspector| inspector.writer_alias).unwrap_or_default()
    }

    fn record_recovery(&self, database: &str, result: Result<(), String>) {
        let result = result.map_err(|cause| {
            format!("{database:?} cannot be opened for writing until its WAL is recovered: {cause}")
        });
        self.get_volume().record_outcome(RECOVERY_TASK_NAME, &result);
    }

    /// Refuses the open with which DuckDB would start to replay a WAL of `database`.
    fn check_wal_open(&self, request: &OpenRequest, database: &str) -> FuseResult<()> {
        let Ok(record) = request.directory.find_file(database) else { return Ok(()) };
        if !has_wal(request.directory, database)
            || !self.read_write_handles.is_unrecovered(record.id, request.thread_id)
        {
            if request.access_mode != OpenAccMode::O_RDONLY {
                self.read_write_handles.record_wal_writer(record.id, request.thread_id);
            }
            return Ok(());
        }
        let errors = self.get_volume().get_task_errors();
        // Otherwise the status has the cause already.
        if errors.get(RECOVERY_TASK_NAME).is_none_or(|error| error.recovered)
            && request.directory.get_writer().check_failure().is_ok()
        {
            let cause = "another descriptor had it or its WAL open; close that, and open it again";
            self.record_recovery(database, Err(cause.to_owned()));
        }
        Err(Errno::EIO.into())
    }
}
