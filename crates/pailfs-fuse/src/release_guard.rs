//! Refuses the uses of DuckDB 1.x whose faults no byte shows. A client does not announce its
//! release, so this module recognizes the requests with which each one opens a database.
//! See journal/bugs/duckdb-1-commits-to-another-table.md and duckdb-1-4-reader-never-advances.md.
//!
//! Invariants, unless the user accepts DuckDB's faults:
//!
//! - DuckDB 1.x neither creates a database nor reads the header of one that it has opened for writing.
//! - DuckDB reads no header in a snapshot that it has opened through an unresolved link, as 1.4 does.

use std::collections::HashMap;
use std::time::Duration;

use fuser::{FileHandle, OpenAccMode};
use parking_lot::Mutex;

use crate::error::{FuseError, FuseResult};
use crate::{Mount, Role};

/// The offset and length of DuckDB's first read, unless it has prefetched the header.
const MAGIC_READ: (u64, u32) = (8, 4);
/// One path to a file looks up its directory and the file. The kernel caches the names in the root.
const LOOKUPS_PER_PATH: u32 = 2;
/// The mount does not learn of a thread's exit, so it forgets its requests after this long.
const HISTORY_RETENTION: Duration = Duration::from_secs(600);

/// A request that can precede an open.
#[derive(Clone, Copy)]
pub(crate) enum PathRequest {
    /// DuckDB 1.x calls `access`, `stat` and `open`. DuckDB 2.0 never calls `access`.
    Access,
    /// A link to a snapshot is read by the `open` itself, or by a `realpath`, which makes more lookups.
    ReadLink,
}

/// A thread's last [`PathRequest`].
struct History {
    request: PathRequest,
    requested_at: Duration,
    lookup_count: u32,
    /// Whether the thread's last open has directly followed a [`PathRequest`].
    was_last_open_direct: bool,
}

#[derive(Default)]
pub(crate) struct ReleaseGuard {
    /// By thread id.
    histories: Mutex<HashMap<u32, History>>,
    /// The handles whose open has directly followed a request.
    direct_opens: Mutex<HashMap<FileHandle, PathRequest>>,
}

impl ReleaseGuard {
    /// Records a lookup of `thread_id` outside the root.
    pub fn record_lookup(&self, thread_id: u32) {
        if let Some(history) = self.histories.lock().get_mut(&thread_id) {
            history.lookup_count = history.lookup_count.saturating_add(1);
        }
    }

    pub fn record_open(&self, number: FileHandle, access_mode: OpenAccMode, thread_id: u32) {
        let mut histories = self.histories.lock();
        let Some(history) = histories.get_mut(&thread_id) else { return };
        let is_direct = match history.request {
            PathRequest::Access => {
                access_mode == OpenAccMode::O_RDWR && history.lookup_count <= 2 * LOOKUPS_PER_PATH
            }
            PathRequest::ReadLink => history.lookup_count == LOOKUPS_PER_PATH,
        };
        let was_direct = std::mem::replace(&mut history.was_last_open_direct, is_direct);
        // All threads outside the PID namespace have the id 0, so one match can be an accident of
        // their interleaving. DuckDB opens a database twice.
        if is_direct && (was_direct || thread_id != 0) {
            self.direct_opens.lock().insert(number, history.request);
        }
    }

    pub fn record_release(&self, number: FileHandle) {
        self.direct_opens.lock().remove(&number);
    }
}

impl Mount {
    pub(crate) fn record_path_request(&self, request: PathRequest, thread_id: u32) {
        if let (PathRequest::Access, Role::Writer(_)) | (PathRequest::ReadLink, Role::Reader(_)) =
            (request, self.get_role())
            && !self.config.accepts_duckdb_faults
        {
            let requested_at = self.get_volume().get_time();
            let mut histories = self.release_guard.histories.lock();
            let previous = histories.remove(&thread_id);
            if previous.is_none() {
                histories.retain(|_, own| requested_at < own.requested_at + HISTORY_RETENTION);
            }
            let was_last_open_direct = previous.is_some_and(|own| own.was_last_open_direct);
            let history = History { request, requested_at, lookup_count: 0, was_last_open_direct };
            histories.insert(thread_id, history);
        }
    }

    /// Fails if the read of `length` bytes at `offset` of `number` belongs to a refused use.
    pub(crate) fn check_release(
        &self,
        number: FileHandle,
        offset: u64,
        length: u32,
    ) -> FuseResult<()> {
        if (offset, length) != MAGIC_READ {
            return Ok(());
        }
        let request = self.release_guard.direct_opens.lock().get(&number).copied();
        match request {
            Some(PathRequest::Access) => Err(self.refuse_old_writer()),
            Some(PathRequest::ReadLink) => Err(self.refuse_use(
                "1.4 or older to read through a link, because it would never advance and could mix \
                 snapshots; use a later release, or attach the `realpath` of the database",
            )),
            None => Ok(()),
        }
    }

    pub(crate) fn refuse_old_writer(&self) -> FuseError {
        self.refuse_use(
            "1.x as a writer, because it can log a commit under another table's name; write with \
             DuckDB 2.0, which keeps the database's storage format",
        )
    }
}
