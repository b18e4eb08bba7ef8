//! Refuses the changes of names and sizes that would damage a database that is open for writing.
//!
//! | While a database has a read-write handle | Allowed for |
//! |---|---|
//! | Unlinking, renaming or replacing it | No one |
//! | Truncating it | Its only handle, or one that has written a header, as a checkpoint does first |
//! | Creating, unlinking, renaming or truncating one of its WALs | A process that has such a handle |
//!
//! DuckDB must never be refused, because it can take a failed unlink for a missing file. So a
//! process that cannot be identified is allowed, and so is a second one that has opened the
//! database: the kernel keeps the file locks, which would show the one that owns it.

use std::collections::HashMap;
use std::sync::Arc;

use fuser::{Errno, FileHandle};
use pailfs_duckdb::database_file::is_database_header;
use pailfs_duckdb::file_names::is_wal_of;
use pailfs_engine::FileId;
use pailfs_vfs::{Grid, WritableDirectory};
use parking_lot::Mutex;

use crate::client_process::find_process_id;
use crate::error::FuseResult;
use crate::inodes::Node;
use crate::{Mount, Role};

struct ReadWriteHandle {
    file_id: FileId,
    process_id: Option<u32>,
    has_written_header: bool,
    /// Whether it has written a block since its last header, and since `take_block_write`.
    has_block_write: bool,
    /// Whether the database had a WAL at the open, or another process has written one since.
    is_unrecovered: bool,
}

/// The handles that are open for both reading and writing, which is how DuckDB opens a database.
#[derive(Default)]
pub(crate) struct ReadWriteHandles(Mutex<HashMap<FileHandle, ReadWriteHandle>>);

impl ReadWriteHandles {
    pub fn record_open(
        &self,
        handle_id: FileHandle,
        file_id: FileId,
        thread_id: u32,
        is_unrecovered: bool,
    ) {
        let process_id = find_process_id(thread_id);
        let handle = ReadWriteHandle {
            file_id,
            process_id,
            has_written_header: false,
            has_block_write: false,
            is_unrecovered,
        };
        self.0.lock().insert(handle_id, handle);
    }

    pub fn record_write(&self, handle_id: FileHandle, offset: u64) {
        if let Some(handle) = self.0.lock().get_mut(&handle_id) {
            handle.has_block_write = Grid::default().find_index(offset) > 0;
            handle.has_written_header |= !handle.has_block_write;
        }
    }

    /// Returns whether a block of `file_id` has been written since its last header and the last call.
    pub fn take_block_write(&self, file_id: FileId) -> bool {
        let mut handles = self.0.lock();
        let own_handles = handles.values_mut().filter(|handle| handle.file_id == file_id);
        own_handles.fold(false, |has_any, own| has_any | std::mem::take(&mut own.has_block_write))
    }

    /// Records that the process of `thread_id` writes the WAL of `file_id`. Any other process with a
    /// handle has yet to get the lock.
    pub fn record_wal_writer(&self, file_id: FileId, thread_id: u32) {
        let process_id = find_process_id(thread_id);
        let mut handles = self.0.lock();
        if handles.values().any(|own| own.file_id == file_id && own.process_id == process_id) {
            for handle in handles.values_mut().filter(|handle| handle.file_id == file_id) {
                handle.is_unrecovered = handle.process_id != process_id;
            }
        }
    }

    /// Moves the handles of `old_id` to the empty file `new_id`.
    pub fn replace_file(&self, old_id: FileId, new_id: FileId) {
        for handle in self.0.lock().values_mut().filter(|handle| handle.file_id == old_id) {
            handle.file_id = new_id;
        }
    }

    pub fn record_release(&self, handle_id: FileHandle) {
        self.0.lock().remove(&handle_id);
    }

    /// Whether the process of `thread_id` has handles of `file_id`, and a WAL preceded them all.
    pub fn is_unrecovered(&self, file_id: FileId, thread_id: u32) -> bool {
        let (process_id, handles) = (find_process_id(thread_id), self.0.lock());
        let is_own = |handle: &&ReadWriteHandle| {
            handle.file_id == file_id && handle.process_id == process_id
        };
        let mut own_handles = handles.values().filter(is_own).peekable();
        own_handles.peek().is_some() && own_handles.all(|handle| handle.is_unrecovered)
    }

    pub fn has_handle(&self, file_id: FileId) -> bool {
        self.0.lock().values().any(|handle| handle.file_id == file_id)
    }

    /// Whether a handle of `file_id` forbids `change` of that file.
    fn forbids_file_change(&self, file_id: FileId, change: Change) -> bool {
        let Change::Truncation(Some(own_id)) = change else { return self.has_handle(file_id) };
        let handles = self.0.lock();
        !handles.get(&own_id).is_some_and(|handle| handle.has_written_header)
            && handles.iter().any(|(&id, handle)| id != own_id && handle.file_id == file_id)
    }

    /// Whether `file_id` has handles, and all are known to belong to other processes.
    fn is_held_by_others(&self, file_id: FileId, process_id: Option<u32>) -> bool {
        let handles = self.0.lock();
        let mut holders = handles.values().filter(|handle| handle.file_id == file_id).peekable();
        holders.peek().is_some()
            && holders.all(|handle| handle.process_id.zip(process_id).is_some_and(|(a, b)| a != b))
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Change {
    /// The name is created, unlinked, or the source or target of a rename.
    Name,
    /// The size is set through this handle, or by path.
    Truncation(Option<FileHandle>),
}

pub(crate) async fn read_header(
    directory: &Arc<WritableDirectory>,
    file_id: FileId,
) -> FuseResult<Vec<u8>> {
    let file = directory.open_file(file_id)?;
    Ok(file.read_at(0, Grid::default().header_bytes as usize).await?.concat())
}

impl Mount {
    /// Fails with `EBUSY` if `thread_id` may not apply `change` to the file `name` in `parent`.
    pub(crate) async fn check_change(
        &self,
        parent: Node,
        name: &str,
        change: Change,
        thread_id: u32,
    ) -> FuseResult<()> {
        let (Node::Directory(_), Role::Writer(directory)) = (parent, self.get_role()) else {
            return Ok(());
        };
        drop(self.recovery_locks.lock_database(name).await);
        self.record_file_change(directory, name, None);
        let (handles, process_id) = (&self.read_write_handles, find_process_id(thread_id));
        for (database, record) in directory.list_files() {
            let is_forbidden = || match database == name {
                true => handles.forbids_file_change(record.id, change),
                false => {
                    is_wal_of(name, &database) && handles.is_held_by_others(record.id, process_id)
                }
            };
            if is_forbidden()
                && is_database_header(&read_header(directory, record.id).await?)
                && !self.wait_for_release(|_| !is_forbidden()).await
            {
                tracing::warn!(
                    name,
                    ?change,
                    process_id,
                    database,
                    "refused a change, because the database is open for writing"
                );
                return Err(Errno::EBUSY.into());
            }
        }
        Ok(())
    }
}
