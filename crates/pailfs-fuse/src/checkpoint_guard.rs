//! Refuses the checkpoint with which DuckDB 1.4 to 2.0.0 would lose index entries.
//!
//! Those releases buffer a replayed WAL's changes to a `CREATE INDEX` index, and can write the
//! next checkpoint without them. A checkpoint takes effect with its database header, so failing
//! that write leaves the previous checkpoint and the WAL intact. See journal/duckdb-versions.md.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use fuser::{Errno, FileHandle};
use memchr::memmem::Finder;
use pailfs_vfs::WritableFile;
use pailfs_vfs::duckdb::{is_database_header_write, is_wal_of};
use parking_lot::Mutex;

use crate::error::FuseResult;
use crate::handles::Handle;
use crate::{Mount, Role};

/// The key of a refusal in `task_errors`.
const TASK_NAME: &str = "checkpoint";
/// The value of `source_id` in `PRAGMA version`, which every build of that release contains.
const DUCKDB_2_0_0_SOURCE_ID: &[u8] = b"d54cbbe3df\0";
const SEARCH_BUFFER_BYTES: u64 = 1 << 20;

/// The state of each handle that is open for writing.
#[derive(Default)]
pub(crate) struct CheckpointGuard(Mutex<HashMap<FileHandle, WriteHandle>>);

#[derive(Clone)]
struct WriteHandle {
    file_name: String,
    /// DuckDB opens a database and then its WAL on one thread.
    opener_thread_id: u32,
    /// Whether the opener has read a WAL that no checkpoint has covered since.
    has_replayed_wal: bool,
    /// DuckDB 1.x calls `fsync` before it writes a header, and 2.0 calls only `fdatasync`.
    has_called_fsync: bool,
}

impl CheckpointGuard {
    pub fn record_sync(&self, number: FileHandle, is_data_only: bool) {
        self.0.lock().entry(number).and_modify(|handle| handle.has_called_fsync |= !is_data_only);
    }

    pub fn record_release(&self, number: FileHandle) {
        self.0.lock().remove(&number);
    }
}

impl Mount {
    /// Tracks a database that is opened for writing, and the open that replays its WAL.
    pub(crate) fn record_open(&self, number: FileHandle, is_writing: bool, thread_id: u32) {
        let (Role::Writer(directory), Ok(Handle::Writable(file))) =
            (self.get_role(), self.get_handle(number))
        else {
            return;
        };
        let record = file.get_record();
        let Some((file_name, _)) =
            directory.list_files().into_iter().find(|(_, other)| other.id == record.id)
        else {
            return;
        };
        let mut handles = self.checkpoint_guard.0.lock();
        if is_writing {
            let handle = WriteHandle {
                file_name,
                opener_thread_id: thread_id,
                has_replayed_wal: false,
                has_called_fsync: false,
            };
            handles.insert(number, handle);
        } else if record.size > 0 {
            for handle in handles.values_mut() {
                handle.has_replayed_wal |= handle.opener_thread_id == thread_id
                    && is_wal_of(&file_name, &handle.file_name);
            }
        }
    }

    /// Fails with `EPERM` if writing `data` at `offset` completes a checkpoint that is unsafe.
    pub(crate) async fn check_checkpoint(
        &self,
        number: FileHandle,
        thread_id: u32,
        offset: u64,
        data: &[u8],
    ) -> FuseResult<()> {
        if !is_database_header_write(offset, data.len()) {
            return Ok(());
        }
        let handles = &self.checkpoint_guard.0;
        let handle = handles.lock().get(&number).cloned();
        let (Some(handle), Handle::Writable(file)) = (handle, self.get_handle(number)?) else {
            return Ok(());
        };
        let outcome = check_header(&handle, &file, thread_id, data).await;
        self.get_volume().record_outcome(TASK_NAME, &outcome);
        outcome.map_err(|_| Errno::EPERM)?;
        handles.lock().entry(number).and_modify(|handle| handle.has_replayed_wal = false);
        Ok(())
    }
}

async fn check_header(
    handle: &WriteHandle,
    file: &WritableFile,
    thread_id: u32,
    database_header: &[u8],
) -> Result<(), String> {
    if !handle.has_replayed_wal {
        return Ok(());
    }
    let release = if handle.has_called_fsync {
        "1.x"
    } else if matches!(
        tokio::task::spawn_blocking(move || is_duckdb_2_0_0(thread_id)).await,
        Ok(Ok(true))
    ) {
        "2.0.0"
    } else {
        return Ok(());
    };
    let cause = match file.has_secondary_index(database_header).await {
        Some(false) => return Ok(()),
        Some(true) => "the database has a CREATE INDEX index",
        None => "the catalog is encrypted or unreadable, and may have a CREATE INDEX index",
    };
    Err(format!(
        "refused a checkpoint of {:?} by DuckDB {release}, which can lose index entries after it \
         has replayed a WAL: {cause}; committed data is intact; open the database with DuckDB \
         2.0.1 or later and run CHECKPOINT",
        handle.file_name
    ))
}

/// 2.0.0 and 2.0.1 send the same requests, so only the code that the client has loaded differs.
/// Fails if the client is in another PID namespace.
fn is_duckdb_2_0_0(thread_id: u32) -> io::Result<bool> {
    let process = Path::new("/proc").join(thread_id.to_string());
    let mappings = fs::read(process.join("maps"))?;
    let mappings = String::from_utf8_lossy(&mappings);
    let libraries = mappings
        .lines()
        .filter_map(|line| line.split_once(" r-xp ")?.1.split_once('/'))
        .filter(|(_, path)| path.contains("duckdb"))
        .map(|(_, path)| process.join("root").join(path));
    let paths: BTreeSet<_> = libraries.chain([process.join("exe")]).collect();
    Ok(paths.iter().any(|path| contains_bytes(path, DUCKDB_2_0_0_SOURCE_ID).unwrap_or(false)))
}

fn contains_bytes(path: &Path, pattern: &[u8]) -> io::Result<bool> {
    let (file, finder, mut buffer) = (File::open(path)?, Finder::new(pattern), Vec::new());
    while (&file).take(SEARCH_BUFFER_BYTES).read_to_end(&mut buffer)? > 0 {
        if finder.find(&buffer).is_some() {
            return Ok(true);
        }
        // A match can span two reads.
        buffer.drain(..buffer.len().saturating_sub(pattern.len()));
    }
    Ok(false)
}
