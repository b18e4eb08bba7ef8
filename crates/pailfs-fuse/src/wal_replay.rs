//! Recognizes the open with which DuckDB replays the WAL of a database that it writes to.
//!
//! DuckDB opens the database for writing, and then its WAL for reading, on one thread.

use std::collections::HashMap;
use std::sync::Arc;

use fuser::FileHandle;
use pailfs_duckdb::file_names::is_wal_of;
use pailfs_engine::FileId;
use pailfs_vfs::FileRecord;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// Who opens a file, and how.
#[derive(Clone, Copy)]
pub(crate) struct Opener {
    /// 0 for a client outside the mount's PID namespace.
    pub thread_id: u32,
    pub is_writing: bool,
}

/// A handle that is open for writing.
#[derive(Clone)]
pub(crate) struct WriteHandle {
    pub file_id: FileId,
    pub file_name: String,
    opener_thread_id: u32,
    /// The WALs that the opener has read since [`ReplayTracker::clear_replay`], with their sizes at
    /// that time.
    pub replayed_wals: Vec<FileRecord>,
    /// Set once the client may write after the replay of `replayed_wals`.
    pub release_check: Arc<OnceCell<()>>,
}

#[derive(Default)]
pub(crate) struct ReplayTracker(Mutex<HashMap<FileHandle, WriteHandle>>);

impl ReplayTracker {
    /// Returns whether this open is a replay, of a WAL that no handle can write to.
    pub fn record_open(
        &self,
        handle_id: FileHandle,
        file_name: String,
        record: FileRecord,
        opener: Opener,
    ) -> bool {
        let (mut handles, mut is_replay) = (self.0.lock(), false);
        if opener.is_writing {
            let handle = WriteHandle {
                file_id: record.id,
                file_name,
                opener_thread_id: opener.thread_id,
                replayed_wals: Vec::new(),
                release_check: Arc::default(),
            };
            handles.insert(handle_id, handle);
        } else if record.size > 0 {
            for handle in handles.values_mut() {
                if handle.opener_thread_id == opener.thread_id
                    && is_wal_of(&file_name, &handle.file_name)
                {
                    handle.replayed_wals.push(record);
                    handle.release_check = Arc::default();
                    is_replay = true;
                }
            }
        }
        is_replay && handles.values().all(|handle| handle.file_id != record.id)
    }

    pub fn record_release(&self, handle_id: FileHandle) {
        self.0.lock().remove(&handle_id);
    }

    /// Returns the handle of the database that `handle_id` writes to, if it has replayed a WAL.
    pub fn find_replay(&self, handle_id: FileHandle) -> Option<(FileHandle, WriteHandle)> {
        let handles = self.0.lock();
        let written_name = &handles.get(&handle_id)?.file_name;
        let (&handle_id, database) = handles.iter().find(|&(&other_handle_id, other)| {
            !other.replayed_wals.is_empty()
                && (other_handle_id == handle_id || is_wal_of(written_name, &other.file_name))
        })?;
        Some((handle_id, database.clone()))
    }

    /// Whether a write to `handle_id` follows a replay whose client has not been accepted yet.
    pub fn is_release_unchecked(&self, handle_id: FileHandle) -> bool {
        self.find_replay(handle_id)
            .is_some_and(|(_, database)| !database.release_check.initialized())
    }

    pub fn clear_replay(&self, database_handle_id: FileHandle) {
        self.0.lock().entry(database_handle_id).and_modify(|handle| handle.replayed_wals.clear());
    }
}
