//! Makes stock DuckDB a safe writer, unless the user accepts its faults. See journal/mount-safety.md.
//!
//! Invariants:
//!
//! - A process that has a database open for writing is killed before it sees an I/O error, and when
//!   the mount fails or ends. After such an error, DuckDB can report a commit that it has not
//!   written. A process that the mount cannot kill cannot open a database for writing.
//! - The write that completes a commit or a checkpoint returns once that is published, so
//!   `fsync_mode` has no effect. The sync that follows it makes no request.
//! - A commit whose replay can give other values fails, and is not published.
//!
//! Reproduction: journal/duckdb-faults/commit_is_lost_after_failed_sync.py

use std::cell::LazyCell;
use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle, OpenAccMode};
use pailfs_duckdb::database_file::{HEADER_BYTES, is_database_header, is_encrypted};
use pailfs_duckdb::file_names::strip_wal_suffix;
use pailfs_duckdb::wal::{
    Findings, Hazard, Omissions, Replayer, WalInspector, keep_database_identifier,
};
use pailfs_engine::FileId;
use pailfs_vfs::{FileRecord, WritableDirectory, WritableFile};
use parking_lot::Mutex;

use crate::client_process::{ClientProcess, find_process_id};
use crate::client_release::runs_duckdb_2_0_1;
use crate::error::{FuseError, FuseResult};
use crate::handles::Handle;
use crate::open_databases::read_header;
use crate::verification::{CompletedChange, PendingWrite};
use crate::wal_recovery::OpenRequest;
use crate::{Mount, Role};

/// DuckDB writes each of its three headers separately. A copy uses larger writes.
const HEADER_WRITE_BYTES: usize = HEADER_BYTES as usize / 3;

/// The handles through which DuckDB may write.
#[derive(Default)]
pub(crate) struct GuardedHandles(Mutex<HashMap<FileHandle, GuardedHandle>>);

struct GuardedHandle {
    content: Content,
    /// The file's revision, if the last write has been published and no sync has followed.
    published_revision: Option<u64>,
    /// Whether the mount has refused a commit to the handle's database.
    has_refused_commit: bool,
}

enum Content {
    /// A read-write handle of an empty file, which can become a database.
    Empty,
    /// A write-only handle of an existing database, which had this size at the open.
    Overwrite(u64),
    /// A process is removed once it has closed the handle, or has been killed.
    Database(FileId, Vec<ClientProcess>),
    /// A WAL's handle, with the id of its database, and its inspector with the offset that it has
    /// reached.
    Wal(FileId, Option<(u64, Box<WalInspector>)>),
}

impl GuardedHandles {
    fn add_handle(&self, number: FileHandle, content: Content) {
        self.0.lock().insert(
            number,
            GuardedHandle { content, published_revision: None, has_refused_commit: false },
        );
    }

    fn with_content<T>(
        &self,
        number: FileHandle,
        access: impl FnOnce(&mut Content) -> Option<T>,
    ) -> Option<T> {
        access(&mut self.0.lock().get_mut(&number)?.content)
    }

    fn list_database_handles(&self, file_id: FileId) -> Vec<FileHandle> {
        let handles = self.0.lock();
        let own_handles = handles
            .iter()
            .filter(|(_, own)| matches!(own.content, Content::Database(id, _) if id == file_id));
        own_handles.map(|(&number, _)| number).collect()
    }

    fn record_refused_commit(&self, database_id: FileId) {
        for number in self.list_database_handles(database_id) {
            self.0.lock().entry(number).and_modify(|own| own.has_refused_commit = true);
        }
    }

    /// Whether the mount has refused a commit of the client that has `database_id` open.
    pub fn has_refused_commit(&self, database_id: FileId) -> bool {
        let numbers = self.list_database_handles(database_id);
        self.0.lock().iter().any(|(number, own)| own.has_refused_commit && numbers.contains(number))
    }

    /// Whether a client of `database_id` is not known to run a later release than DuckDB 2.0.0.
    pub async fn can_be_duckdb_2_0_0(&self, database_id: FileId) -> bool {
        let mut clients = Vec::new();
        for handle in self.0.lock().values() {
            if let Content::Database(file_id, processes) = &handle.content
                && *file_id == database_id
            {
                clients.extend(processes.iter().map(|own| (own.id, own.runs_duckdb_2_0_1.clone())));
            }
        }
        let task = tokio::task::spawn_blocking(move || {
            clients.is_empty()
                || !clients.iter().all(|(process_id, cache)| {
                    *cache.get_or_init(|| runs_duckdb_2_0_1(*process_id).unwrap_or(false))
                })
        });
        task.await.unwrap_or(true)
    }

    /// Returns each database that has a handle, and whether an admitted process still has it open.
    pub fn list_databases(&self) -> HashMap<FileId, bool> {
        let mut databases = HashMap::new();
        for handle in self.0.lock().values() {
            if let Content::Database(file_id, processes) = &handle.content {
                *databases.entry(*file_id).or_default() |= !processes.is_empty();
            }
        }
        databases
    }

    /// Whether a write at `offset` of `number` must go through [`Mount::write_file`].
    pub fn is_inspected(&self, number: FileHandle, offset: u64) -> bool {
        let is_inspected = |content: &mut Content| match content {
            Content::Wal(..) | Content::Overwrite(_) => Some(true),
            _ => Some(offset < HEADER_BYTES.into()),
        };
        self.with_content(number, is_inspected) == Some(true)
    }

    /// Records that the file of `number` has been replaced with an empty one.
    pub fn record_replacement(&self, number: FileHandle) {
        let handle = self.0.lock().remove(&number);
        if handle.is_some_and(|handle| !matches!(handle.content, Content::Overwrite(_))) {
            self.add_handle(number, Content::Empty);
        }
    }

    /// The kernel reports a `close` at once, and the release later, or never if a child has
    /// inherited the descriptor.
    pub fn record_close(&self, number: FileHandle, thread_id: u32) {
        let is_wal = |content: &mut Content| Some(matches!(content, Content::Wal(..)));
        if self.with_content(number, is_wal) != Some(false) {
            return;
        }
        let process_id = find_process_id(thread_id);
        for (&own_number, handle) in self.0.lock().iter_mut() {
            if let Content::Database(_, processes) = &mut handle.content {
                processes.retain(|own| {
                    Some(own.id) != process_id || own_number != number && !own.is_forked
                });
            }
        }
    }

    /// Returns the oldest handle of each database for which the process of `thread_id` is not admitted.
    pub fn list_databases_of_others(&self, thread_id: u32) -> HashMap<FileId, FileHandle> {
        let process_id = LazyCell::new(|| find_process_id(thread_id));
        let (mut databases, mut own_ids) = (HashMap::<FileId, FileHandle>::new(), Vec::new());
        for (&number, handle) in self.0.lock().iter() {
            if let Content::Database(file_id, processes) = &handle.content {
                let oldest = databases.entry(*file_id).or_insert(number);
                oldest.0 = oldest.0.min(number.0);
                own_ids.extend(
                    processes.iter().any(|own| Some(own.id) == *process_id).then_some(*file_id),
                );
            }
        }
        databases.retain(|file_id, _| !own_ids.contains(file_id));
        databases
    }

    pub fn add_client(&self, number: FileHandle, process: ClientProcess) {
        if let Some(GuardedHandle { content: Content::Database(_, processes), .. }) =
            self.0.lock().get_mut(&number)
        {
            processes.push(process);
        }
    }

    pub fn visit_clients(&self, mut visit: impl FnMut(&mut ClientProcess)) {
        for handle in self.0.lock().values_mut() {
            if let Content::Database(_, processes) = &mut handle.content {
                processes.iter_mut().for_each(&mut visit);
            }
        }
    }

    pub fn record_release(&self, number: FileHandle) {
        self.0.lock().remove(&number);
    }

    /// Kills the process that has a database open through `number`, or with `None` all of them.
    pub fn kill_clients(&self, number: Option<FileHandle>, cause: &str) {
        for (_, handle) in
            self.0.lock().iter_mut().filter(|(id, _)| number.is_none_or(|n| n == **id))
        {
            let Content::Database(_, processes) = &mut handle.content else { continue };
            for process in processes.drain(..) {
                let result = process.kill_process();
                tracing::error!(
                    process_id = process.id,
                    cause,
                    ?result,
                    "killed a process that has a database open for writing, because stock DuckDB \
                     could now report a commit that is not saved; a writer with the pailfs \
                     extension gets an error instead"
                );
            }
        }
    }
}

impl Mount {
    /// Starts to guard the new handle `number`, if DuckDB can write through it.
    pub(crate) async fn guard_handle(
        &self,
        number: FileHandle,
        request: &OpenRequest<'_>,
    ) -> FuseResult<()> {
        let OpenRequest { directory, file_name, access_mode, thread_id, .. } = request;
        if self.config.accepts_duckdb_faults || *access_mode == OpenAccMode::O_RDONLY {
            return Ok(());
        }
        let handles = &self.guarded_handles;
        if let Some(Ok(database)) =
            strip_wal_suffix(file_name).map(|name| directory.find_file(name))
            && !handles.list_database_handles(database.id).is_empty()
        {
            handles.add_handle(number, Content::Wal(database.id, None));
        } else {
            let record = directory.find_file(file_name)?;
            let header = read_header(directory, record.id).await?;
            match (*access_mode == OpenAccMode::O_RDWR, is_database_header(&header)) {
                (true, true) => {
                    self.admit_client(directory, number, record.id, &header, *thread_id)?;
                }
                (true, false) if header.is_empty() => handles.add_handle(number, Content::Empty),
                (false, true) => handles.add_handle(number, Content::Overwrite(record.size)),
                _ => {}
            }
        }
        Ok(())
    }

    fn admit_client(
        &self,
        directory: &WritableDirectory,
        number: FileHandle,
        file_id: FileId,
        header: &[u8],
        thread_id: u32,
    ) -> FuseResult<()> {
        let name = directory.find_name(file_id).unwrap_or_default();
        let refuse = |cause: &str| {
            self.refuse_use(&format!("to open {name:?} for writing, because {cause}"))
        };
        if is_encrypted(header) {
            return Err(refuse("the mount cannot check the WAL of an encrypted database"));
        }
        if name.contains('?') {
            return Err(refuse(
                "DuckDB would give its WAL a name that no reader finds; omit the '?'",
            ));
        }
        let process = self.open_client_process(&name, thread_id)?;
        self.guarded_handles.add_handle(number, Content::Database(file_id, vec![process]));
        if let Err(error) = self.send_heartbeat(directory) {
            self.guarded_handles.record_release(number);
            return Err(refuse(&format!(
                "the mount cannot reach its supervising process: {error}"
            )));
        }
        self.record_accepted_use();
        // This check follows the insert, so that either it or `kill_clients` sees a concurrent
        // failure.
        directory.get_writer().check_failure().map_err(|_| {
            self.guarded_handles.record_release(number);
            Errno::EIO.into()
        })
    }

    pub(crate) fn open_client_process(
        &self,
        name: &str,
        thread_id: u32,
    ) -> FuseResult<ClientProcess> {
        ClientProcess::open(thread_id).map_err(|cause| {
            self.refuse_use(&format!(
                "to open {name:?} for writing, because the mount must be able to kill the client \
                 after a failed sync, and {cause}"
            ))
        })
    }

    /// Kills the clients before they see `result`, if it is the error of a failed writer.
    pub(crate) fn guard_result<T>(&self, result: FuseResult<T>) -> FuseResult<T> {
        if let (Err(FuseError(Errno::EIO)), Role::Writer(directory)) = (&result, self.get_role())
            && let Err(failure) = directory.get_writer().check_failure()
        {
            self.guarded_handles.kill_clients(None, &failure.to_string());
        }
        result
    }

    /// Refuses a write that would replace a database, and admits the client that creates one.
    fn admit_write(
        &self,
        directory: &WritableDirectory,
        number: FileHandle,
        file: &WritableFile,
        offset: u64,
        data: &[u8],
        thread_id: u32,
    ) -> FuseResult<()> {
        let handles = &self.guarded_handles;
        let is_empty = |content: &mut Content| Some(matches!(content, Content::Empty));
        let is_header = offset == 0 && data.len() == HEADER_WRITE_BYTES;
        let is_overwrite = |content: &mut Content| match content {
            Content::Overwrite(size) => Some(offset < file.get_record().size.min(*size)),
            Content::Database(..) => Some(offset == 0 && data.len() > HEADER_WRITE_BYTES),
            _ => None,
        };
        if handles.with_content(number, is_overwrite) == Some(true) {
            let name = directory.find_name(file.get_record().id).unwrap_or_default();
            return Err(self.report_refusal(format!(
                "refused to overwrite the database {name:?} in place, because its readers could mix \
                 old and new blocks; write another file and rename it, or truncate this one first"
            )));
        }
        let is_guarded = handles.with_content(number, is_empty).is_some();
        if is_guarded {
            self.admit_forked_client(thread_id)?;
        }
        if is_header && is_guarded && is_database_header(data) {
            self.check_header_write(number, file)?;
        }
        if is_header
            && is_database_header(data)
            && handles.with_content(number, is_empty) == Some(true)
        {
            let file_id = file.get_record().id;
            self.admit_client(directory, number, file_id, data, thread_id).inspect_err(|_| {
                // DuckDB cannot open the empty file that it would leave.
                directory.find_name(file_id).map(|name| directory.unlink_file(&name));
            })?;
        }
        Ok(())
    }

    /// Writes `data` at `offset` of the handle `number`.
    pub(crate) async fn write_file(
        &self,
        number: FileHandle,
        offset: u64,
        mut data: Bytes,
        thread_id: u32,
    ) -> FuseResult<()> {
        let handle = self.get_handle(number)?;
        let (Handle::Writable(file), Role::Writer(directory)) = (&handle, self.get_role()) else {
            return handle.write_at(offset, data).await;
        };
        let handles = &self.guarded_handles;
        self.admit_write(directory, number, file, offset, &data, thread_id)?;
        let is_header = offset < HEADER_BYTES.into() && data.len() == HEADER_WRITE_BYTES;
        let mut change = self.inspect_wal_write(directory, number, file, offset, &data).await?;
        let is_database = |content: &mut Content| Some(matches!(content, Content::Database(..)));
        let is_header = is_header && handles.with_content(number, is_database) == Some(true);
        let FileRecord { id: file_id, size, .. } = file.get_record();
        // The first headers of a new database extend the file, and describe no checkpoint.
        if is_header && offset < size {
            if offset > 0 {
                change = Some((file_id, CompletedChange::Checkpoint, Default::default()));
            } else {
                let header = read_header(directory, file_id).await?;
                data = keep_database_identifier(&header, &data).map_or(data, Bytes::from);
            }
        }
        if is_header && offset == size && offset as usize == 2 * HEADER_WRITE_BYTES {
            self.check_new_database(directory, file_id, &data, thread_id).await?;
        }
        let (has_change, mut guard) = (change.is_some(), None);
        if let Some((database_id, change, omitted_values)) = change {
            let write = PendingWrite {
                directory,
                database_id,
                file_id,
                offset,
                data: &data,
                change,
                omitted_values,
            };
            let result = self.verify_write(&write).await;
            if result.is_err() && write.change == CompletedChange::Checkpoint {
                handles.kill_clients(Some(number), "its checkpoint was refused");
            } else if result.is_err() {
                handles.record_refused_commit(database_id);
            }
            guard = result?;
        }
        file.write_at(offset, data).await?;
        drop(guard);
        let record = file.get_record();
        if has_change || is_header && record.size >= HEADER_BYTES.into() {
            file.sync().await?;
            let mut handles = handles.0.lock();
            handles.entry(number).and_modify(|own| own.published_revision = Some(record.revision));
            self.record_accepted_use();
        }
        Ok(())
    }

    /// Returns the commit that `data` completes in a guarded WAL, with the id of its database. Fails
    /// if `data` has a hazard.
    async fn inspect_wal_write(
        &self,
        directory: &Arc<WritableDirectory>,
        number: FileHandle,
        file: &WritableFile,
        offset: u64,
        data: &[u8],
    ) -> FuseResult<Option<(FileId, CompletedChange, Omissions)>> {
        let take_state = |content: &mut Content| match content {
            Content::Wal(database_id, state) => Some((*database_id, state.take())),
            _ => None,
        };
        let Some((database_id, state)) = self.guarded_handles.with_content(number, take_state)
        else {
            return Ok(None);
        };
        let mut inspector = match state {
            Some((inspected_offset, inspector)) if inspected_offset == offset => inspector,
            // DuckDB has reopened the file, or has truncated it to revert a commit.
            _ => {
                let handle = Handle::Writable(file.clone());
                Box::new(self.inspect_wal(&handle, offset, Replayer::Extension).await?.0)
            }
        };
        if self.read_write_handles.take_block_write(database_id) {
            inspector.record_block_write();
        }
        let Findings {
            hazard,
            has_commit,
            has_blocks,
            has_catalog_change,
            has_fractional_cast,
            has_lost_index,
            dropped_tables,
            used_names,
            omitted_values,
        } = inspector.inspect_bytes(data);
        let hazard = hazard.or(has_lost_index.then_some(Hazard::LostIndex));
        if let Some(hazard) =
            hazard.or(omitted_values.has_lost_update.then_some(Hazard::LostUpdate))
        {
            self.guarded_handles.record_refused_commit(database_id);
            let name = directory.find_name(database_id).unwrap_or_default();
            return Err(self.refuse_use(&format!("a commit to {name:?}, because it has {hazard}")));
        }
        let change = match has_catalog_change {
            true => CompletedChange::CatalogCommit {
                alias: inspector.writer_alias.clone(),
                has_fractional_cast,
                dropped_tables,
            },
            false => CompletedChange::RowCommit(used_names),
        };
        if has_blocks {
            // The next sync of any file then publishes the blocks.
            directory.open_file(database_id)?.flush().await?;
        }
        self.guarded_handles.with_content(number, |content| {
            *content = Content::Wal(database_id, Some((offset + data.len() as u64, inspector)));
            Some(())
        });
        Ok(has_commit.then_some((database_id, change, omitted_values)))
    }

    /// Publishes the writes of the handle `number`, unless its last write has done that.
    pub(crate) async fn sync_file(&self, number: FileHandle) -> FuseResult<()> {
        let Handle::Writable(file) = self.get_handle(number)? else { return Ok(()) };
        let take_revision = |own: &mut GuardedHandle| own.published_revision.take();
        let revision = self.guarded_handles.0.lock().get_mut(&number).and_then(take_revision);
        let Role::Writer(directory) = self.get_role() else { return Ok(()) };
        if revision != Some(file.get_record().revision) || directory.has_closed_changes().await {
            file.sync().await?;
        }
        Ok(())
    }
}
