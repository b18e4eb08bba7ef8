//! Stops DuckDB 1.4 to 2.0.0 before it can write a checkpoint that loses index entries.
//!
//! Those releases buffer a replayed WAL's changes to a `CREATE INDEX` index, and can write the
//! next checkpoint without them. Every checkpoint syncs before it writes its header, so the first
//! sync after a replay decides. A refusal fails the writer, because the WAL may already end in a
//! checkpoint marker that must not be published. See journal/duckdb-versions.md.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use fuser::FileHandle;
use memchr::memmem;
use pailfs_engine::{Error, FileId};
use pailfs_vfs::duckdb::{
    WAL_INDEX_ENTRY_PREFIX, has_secondary_index, is_database_header, is_wal_of,
};
use pailfs_vfs::{FileRecord, WritableDirectory};
use parking_lot::Mutex;

use crate::duckdb_release::identify_affected_release;
use crate::error::FuseResult;
use crate::handles::Handle;
use crate::{Mount, Role};

const WAL_SEARCH_BYTES: usize = 1 << 20;

/// The state of each handle that is open for writing.
#[derive(Default)]
pub(crate) struct CheckpointGuard(Mutex<HashMap<FileHandle, WriteHandle>>);

#[derive(Clone)]
struct WriteHandle {
    file_id: FileId,
    file_name: String,
    /// DuckDB opens a database and then its WAL on one thread.
    opener_thread_id: u32,
    /// The WALs that the opener has read since the last check, with their sizes at that time.
    replayed_wals: Vec<FileRecord>,
}

impl CheckpointGuard {
    pub fn record_release(&self, number: FileHandle) {
        self.0.lock().remove(&number);
    }

    /// Returns the handle of the database that `number` writes to, if it has an unchecked replay.
    fn find_replay(&self, number: FileHandle) -> Option<(FileHandle, WriteHandle)> {
        let handles = self.0.lock();
        let synced_name = &handles.get(&number)?.file_name;
        let (&number, database) = handles.iter().find(|&(&other_number, other)| {
            !other.replayed_wals.is_empty()
                && (other_number == number || is_wal_of(synced_name, &other.file_name))
        })?;
        Some((number, database.clone()))
    }
}

fn find_name(directory: &WritableDirectory, file_id: FileId) -> Option<String> {
    directory.list_files().into_iter().find(|(_, file)| file.id == file_id).map(|(name, _)| name)
}

impl Mount {
    /// Tracks a file that is opened for writing, and the open that replays a database's WAL.
    /// Returns whether this is such a replay, of a WAL that no handle can write to.
    pub(crate) fn record_open(&self, number: FileHandle, is_writing: bool, thread_id: u32) -> bool {
        let (Role::Writer(directory), Ok(Handle::Writable(file))) =
            (self.get_role(), self.get_handle(number))
        else {
            return false;
        };
        let record = file.get_record();
        let Some(file_name) = find_name(directory, record.id) else { return false };
        let (mut handles, mut is_replay) = (self.checkpoint_guard.0.lock(), false);
        if is_writing {
            let handle = WriteHandle {
                file_id: record.id,
                file_name,
                opener_thread_id: thread_id,
                replayed_wals: Vec::new(),
            };
            handles.insert(number, handle);
        } else if record.size > 0 {
            for handle in handles.values_mut() {
                if handle.opener_thread_id == thread_id && is_wal_of(&file_name, &handle.file_name)
                {
                    handle.replayed_wals.push(record);
                    is_replay = true;
                }
            }
        }
        is_replay && handles.values().all(|handle| handle.file_id != record.id)
    }

    /// Fails the writer if an affected DuckDB syncs after a replay that can involve an index.
    pub(crate) async fn check_sync(
        &self,
        number: FileHandle,
        is_data_only: bool,
        thread_id: u32,
    ) -> FuseResult<()> {
        let (Role::Writer(directory), Some((database_number, mut database))) =
            (self.get_role(), self.checkpoint_guard.find_replay(number))
        else {
            return Ok(());
        };
        // DuckDB unlinks a WAL that the last checkpoint covers, and does not replay it.
        database.replayed_wals.retain(|wal| find_name(directory, wal.id).is_some());
        if !database.replayed_wals.is_empty()
            && let Some(release) = identify_affected_release(is_data_only, thread_id).await
            && find_secondary_index(directory, &database).await != Some(false)
        {
            let error = Error::InvalidArgument(format!(
                "refused a write to {:?} by DuckDB {release}, which can lose index entries after \
                 it replays a WAL, because the database has a CREATE INDEX index or is encrypted; \
                 committed data is intact; mount again, and run CHECKPOINT with DuckDB 2.0.1 or later",
                database.file_name
            ));
            return Err(pailfs_vfs::Error::from(directory.get_writer().fail(error)).into());
        }
        let mut handles = self.checkpoint_guard.0.lock();
        handles.entry(database_number).and_modify(|handle| handle.replayed_wals.clear());
        Ok(())
    }
}

/// Whether the catalog or a replayed WAL has a `CREATE INDEX` index, or `None` if that is unknown.
async fn find_secondary_index(
    directory: &Arc<WritableDirectory>,
    database: &WriteHandle,
) -> Option<bool> {
    let read_range = async |file_id, offset, length| {
        let file = directory.open_file(file_id).ok()?;
        Some(Bytes::from(file.read_at(offset, length).await.ok()?.concat()))
    };
    let grid = directory.get_record(database.file_id).ok()?.grid;
    let header = read_range(database.file_id, 0, grid.header_bytes as usize).await?;
    if !is_database_header(&header) {
        return Some(false);
    }
    let read_block = |block: u64| {
        let offset = grid.get_chunk_range(block + 1).start;
        read_range(database.file_id, offset, grid.chunk_bytes as usize)
    };
    if has_secondary_index(&header, grid.chunk_bytes.into(), read_block).await? {
        return Some(true);
    }
    for wal in &database.replayed_wals {
        for offset in (0..wal.size).step_by(WAL_SEARCH_BYTES) {
            let window_bytes = WAL_SEARCH_BYTES + WAL_INDEX_ENTRY_PREFIX.len();
            let length = window_bytes.min((wal.size - offset) as usize);
            let content = read_range(wal.id, offset, length).await?;
            if memmem::find(&content, &WAL_INDEX_ENTRY_PREFIX).is_some() {
                return Some(true);
            }
        }
    }
    Some(false)
}
