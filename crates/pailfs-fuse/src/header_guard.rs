//! Keeps DuckDB from using what it has learned about a database before it had the file's lock.
//!
//! DuckDB 2.0 reads the header through one descriptor, and reuses it after it has opened and locked
//! another. Every release decides before that lock whether it creates the database. The kernel keeps
//! the locks, so the checks are made at the first requests that follow one.
//!
//! Invariants, on a writer mount:
//!
//! - A thread that reuses a header can neither read a block nor look up the WAL, unless that header
//!   is the current one.
//! - A handle that knows no header cannot replace one.
//! - A thread creates a database only after it has looked up that database's WAL. Before 2.0.1,
//!   DuckDB keeps the WAL beside a symbolic link through which it creates one.
//!
//! The first also holds on a default reader mount that has just started. A client that could not yet
//! resolve `latest` follows that link again at its second open.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle};
use pailfs_duckdb::database_file::{HEADER_BYTES, is_database_header};
use pailfs_duckdb::file_names::strip_wal_suffix;
use pailfs_duckdb::wal::{has_checkpoint, is_created_before_duckdb_2};
use pailfs_engine::FileId;
use pailfs_vfs::{Client, WritableDirectory, WritableFile};
use parking_lot::Mutex;

use crate::error::FuseResult;
use crate::handles::Handle;
use crate::open_databases::read_header;
use crate::wal_recovery::HEADER_READ_RETENTION;
use crate::{Mount, Role};

/// The header of the database `name`, as one thread has read it.
struct PrefetchedHeader {
    name: String,
    content: Bytes,
    read_at: Duration,
    /// The thread's next open of `name`.
    handle: Option<FileHandle>,
}

#[derive(Default)]
struct HeaderState {
    /// By thread id.
    prefetched_headers: HashMap<u32, PrefetchedHeader>,
    /// The absent database whose WAL each thread has last looked up, and when.
    wal_lookups: HashMap<u32, (String, Duration)>,
    /// The handles that have read or written the header, or whose prefetched one was current.
    validated_handles: HashSet<FileHandle>,
}

#[derive(Default)]
pub(crate) struct HeaderGuard(Mutex<HeaderState>);

impl HeaderGuard {
    /// Whether `thread_id` has read the header of `name` after `time`, and has not opened it since.
    pub fn has_prefetched_header(&self, thread_id: u32, name: &str, time: Duration) -> bool {
        let state = self.0.lock();
        let header = state.prefetched_headers.get(&thread_id);
        header.is_some_and(|own| own.name == name && own.handle.is_none() && own.read_at > time)
    }

    pub fn record_open(&self, number: FileHandle, name: &str, thread_id: u32) {
        let mut state = self.0.lock();
        let header = state.prefetched_headers.get_mut(&thread_id);
        if let Some(header) = header.filter(|header| header.name == name)
            && header.handle.replace(number).is_some()
        {
            state.prefetched_headers.remove(&thread_id);
        }
    }

    pub fn record_release(&self, number: FileHandle) {
        let mut state = self.0.lock();
        state.validated_handles.remove(&number);
        state.prefetched_headers.retain(|_, header| header.handle != Some(number));
    }

    fn mark_validated(&self, number: FileHandle) {
        let mut state = self.0.lock();
        state.validated_handles.insert(number);
        state.prefetched_headers.retain(|_, header| header.handle != Some(number));
    }

    fn find_header(&self, number: FileHandle) -> Option<Bytes> {
        let state = self.0.lock();
        let mut headers = state.prefetched_headers.values();
        headers.find(|header| header.handle == Some(number)).map(|header| header.content.clone())
    }
}

fn refuse_outdated_header() -> FuseResult<()> {
    tracing::warn!("refused an open, because another process has changed the database during it");
    Err(Errno::EBUSY.into())
}

impl Mount {
    /// Returns the file name of `handle`, if it is a snapshot's and `thread_id` has its header checked.
    /// All threads outside the PID namespace have the id 0.
    pub(crate) fn find_guarded_snapshot_name(
        &self,
        handle: &Handle,
        thread_id: u32,
    ) -> Option<String> {
        let Handle::Snapshot(record, snapshot) = handle else { return None };
        if thread_id == 0 || self.config.accepts_duckdb_faults || !self.startup_guard.is_active() {
            return None;
        }
        let mut files = snapshot.namespace.files.iter();
        files.find(|(_, own)| own.id == record.id).map(|(name, _)| name.clone())
    }

    /// Records that `thread_id` has read `segments` at offset 0 of the handle `number`.
    pub(crate) fn record_header_read(
        &self,
        number: FileHandle,
        segments: &[Bytes],
        thread_id: u32,
    ) {
        let name = match (self.get_handle(number), self.get_role()) {
            (Ok(Handle::Writable(file)), Role::Writer(directory)) => {
                directory.find_name(file.get_record().id)
            }
            (Ok(handle @ Handle::Snapshot(..)), _) => {
                self.find_guarded_snapshot_name(&handle, thread_id)
            }
            _ => return,
        };
        self.header_guard.mark_validated(number);
        if segments.iter().map(Bytes::len).sum::<usize>() == HEADER_BYTES as usize
            && let content = Bytes::from(segments.concat())
            && is_database_header(&content)
            && let Some(name) = name
        {
            let read_at = self.get_volume().get_time();
            let headers = &mut self.header_guard.0.lock().prefetched_headers;
            headers.retain(|_, header| read_at < header.read_at + HEADER_READ_RETENTION);
            headers.insert(thread_id, PrefetchedHeader { name, content, read_at, handle: None });
        }
    }

    /// Fails if the handle `number` relies on a prefetched header that is no longer current.
    pub(crate) async fn check_prefetched_header(&self, number: FileHandle) -> FuseResult<()> {
        let Some(header) = self.header_guard.find_header(number) else { return Ok(()) };
        let segments = match self.get_handle(number)? {
            Handle::Writable(file) => file.read_at(0, header.len()).await?,
            handle => self.read_file(handle, 0, header.len(), Client::Internal).await?,
        };
        if segments.concat() != header {
            return refuse_outdated_header();
        }
        self.header_guard.mark_validated(number);
        Ok(())
    }

    /// Like [`Self::check_prefetched_header`], if `name` is the WAL of the database that `thread_id`
    /// is opening. DuckDB reads no block if the header has no checkpoint.
    pub(crate) async fn check_header_at_lookup(
        &self,
        name: &str,
        thread_id: u32,
    ) -> FuseResult<()> {
        if let (Some(database), Role::Writer(directory)) = (strip_wal_suffix(name), self.get_role())
            && directory.find_file(database).ok().is_none_or(|file| file.size == 0)
        {
            let now = self.get_volume().get_time();
            let lookups = &mut self.header_guard.0.lock().wal_lookups;
            lookups.retain(|_, (_, time)| now < *time + HEADER_READ_RETENTION);
            lookups.insert(thread_id, (database.to_owned(), now));
        }
        let number = {
            let state = self.header_guard.0.lock();
            let header = state.prefetched_headers.get(&thread_id);
            header
                .filter(|own| strip_wal_suffix(name) == Some(&own.name))
                .and_then(|own| own.handle)
        };
        match number {
            Some(number) => self.check_prefetched_header(number).await,
            None => Ok(()),
        }
    }

    /// Fails if `last_header` completes a new database of DuckDB 1.x, or one whose WAL is elsewhere.
    pub(crate) async fn check_new_database(
        &self,
        directory: &Arc<WritableDirectory>,
        file_id: FileId,
        last_header: &[u8],
        thread_id: u32,
    ) -> FuseResult<()> {
        let Some(name) = directory.find_name(file_id) else { return Ok(()) };
        let lookup = self.header_guard.0.lock().wal_lookups.remove(&thread_id);
        let header = [&read_header(directory, file_id).await?, last_header].concat();
        let is_old_release = is_created_before_duckdb_2(&header);
        // A file that has a checkpoint already is a copy.
        if lookup.is_some_and(|(database, _)| database == name) && !is_old_release
            || has_checkpoint(&header)
        {
            return Ok(());
        }
        directory.unlink_file(&name)?;
        if is_old_release {
            return Err(self.refuse_old_writer());
        }
        Err(self.refuse_use(&format!(
            "to create {name:?} through a symbolic link, because its WAL would not be in the mount"
        )))
    }

    /// Fails if the write of a header through `number` would create a database over another.
    pub(crate) fn check_header_write(
        &self,
        number: FileHandle,
        file: &WritableFile,
    ) -> FuseResult<()> {
        if file.get_record().size == 0 {
            self.header_guard.mark_validated(number);
        }
        match self.header_guard.0.lock().validated_handles.contains(&number) {
            true => Ok(()),
            false => refuse_outdated_header(),
        }
    }
}
