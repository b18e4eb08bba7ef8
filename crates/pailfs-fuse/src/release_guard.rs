//! Refuses the uses of DuckDB 1.x whose faults no byte shows. A client does not announce its
//! release, so this module recognizes the requests with which each one opens a database.
//! See journal/bugs/duckdb-1-commits-to-another-table.md and duckdb-1-4-reader-never-advances.md.
//!
//! Invariants, unless the user accepts DuckDB's faults:
//!
//! - DuckDB 1.x neither creates a database nor reads the header of one that it has opened for writing.
//! - DuckDB reads no header of a file that it has opened read-only through an unresolved link, as 1.4 does.
//! - Outside the PID namespace, that takes two opens. After only one, and after the header's prefetch
//!   by a DuckDB 2.0 that has preceded the mount, the lookup of a WAL through the link fails.

use std::collections::HashMap;
use std::time::Duration;

use fuser::{FileHandle, OpenAccMode};
use pailfs_duckdb::database_file::HEADER_BYTES;
use parking_lot::Mutex;

use crate::error::{FuseError, FuseResult};
use crate::{Mount, Role};

/// The offset and length of DuckDB's first read, unless it has prefetched the header.
const MAGIC_READ: (u64, u32) = (8, 4);
const HEADER_PREFETCH: (u64, u32) = (0, HEADER_BYTES);
/// One path to a file looks up its directory and the file. The kernel caches the names in the root.
const LOOKUPS_PER_PATH: u32 = 2;
/// The mount does not learn of a thread's exit, so it forgets its requests after this long.
const HISTORY_RETENTION: Duration = Duration::from_secs(600);

/// A request that can precede an open.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum PathRequest {
    /// DuckDB 1.x calls `access`, `stat` and `open`. DuckDB 2.0 never calls `access`.
    Access,
    /// A link to the files is read by the `open` itself, or by a `realpath`, which makes more lookups.
    ReadLink,
}

const PATH_REQUESTS: [PathRequest; 2] = [PathRequest::Access, PathRequest::ReadLink];

/// A thread's last [`PathRequest`] of one kind.
struct History {
    requested_at: Duration,
    lookup_count: u32,
    /// The thread's last open, if that has directly followed a [`PathRequest`].
    direct_open: Option<DirectOpen>,
}

impl History {
    fn has_at_most_two_paths(&self) -> bool {
        self.lookup_count <= 2 * LOOKUPS_PER_PATH
    }
}

struct DirectOpen {
    number: FileHandle,
    /// Whether DuckDB has read the header through this handle, or through its predecessor.
    has_header_read: bool,
    /// Whether the open before it was direct too.
    has_predecessor: bool,
    /// The lookups and the [`PathRequest`]s since.
    request_count: u32,
}

impl DirectOpen {
    fn count_request(&mut self) {
        self.request_count = self.request_count.saturating_add(1);
    }

    /// Whether a direct lookup of a WAL shows an unresolved link. Concurrent clients can give two
    /// matches by accident, but then make further requests.
    fn is_unresolved_attach(&self) -> bool {
        self.has_header_read && (self.has_predecessor || self.request_count == 1 + LOOKUPS_PER_PATH)
    }
}

#[derive(Default)]
pub(crate) struct ReleaseGuard {
    /// By thread id and kind.
    histories: Mutex<HashMap<(u32, PathRequest), History>>,
    /// The handles whose open has directly followed a request.
    direct_opens: Mutex<HashMap<FileHandle, PathRequest>>,
}

impl ReleaseGuard {
    /// Records a lookup of `thread_id` outside the root.
    pub fn record_lookup(&self, thread_id: u32) {
        for request in PATH_REQUESTS {
            if let Some(history) = self.histories.lock().get_mut(&(thread_id, request)) {
                history.lookup_count = history.lookup_count.saturating_add(1);
                history.direct_open.iter_mut().for_each(DirectOpen::count_request);
            }
        }
    }

    pub fn record_open(&self, number: FileHandle, access_mode: OpenAccMode, thread_id: u32) {
        let request = match access_mode {
            OpenAccMode::O_RDONLY => PathRequest::ReadLink,
            OpenAccMode::O_RDWR => PathRequest::Access,
            OpenAccMode::O_WRONLY => return,
        };
        let mut histories = self.histories.lock();
        let Some(history) = histories.get_mut(&(thread_id, request)) else { return };
        let is_direct = match request {
            PathRequest::Access => history.has_at_most_two_paths(),
            PathRequest::ReadLink => history.lookup_count == LOOKUPS_PER_PATH,
        };
        let previous_open = history.direct_open.take();
        let has_header_read = previous_open.as_ref().is_some_and(|own| own.has_header_read);
        let has_predecessor = previous_open.is_some();
        history.direct_open = is_direct.then_some(DirectOpen {
            number,
            has_header_read,
            has_predecessor,
            request_count: 0,
        });
        // All threads outside the PID namespace have the id 0, so one match can be an accident of
        // their interleaving. DuckDB opens a database twice.
        if is_direct && (has_predecessor || thread_id != 0) {
            self.direct_opens.lock().insert(number, request);
        }
    }

    /// Whether `thread_id` has called `access`, and has resolved at most two paths since.
    pub fn follows_access(&self, thread_id: u32) -> bool {
        let histories = self.histories.lock();
        histories.get(&(thread_id, PathRequest::Access)).is_some_and(History::has_at_most_two_paths)
    }

    /// Whether the open of `number` has read a link to the files itself.
    pub fn is_opened_through_link(&self, number: FileHandle) -> bool {
        matches!(self.direct_opens.lock().get(&number), Some(PathRequest::ReadLink))
    }

    pub fn record_release(&self, number: FileHandle) {
        self.direct_opens.lock().remove(&number);
    }
}

impl Mount {
    pub(crate) fn record_path_request(&self, request: PathRequest, thread_id: u32) {
        if let (PathRequest::Access, Role::Writer(_)) | (PathRequest::ReadLink, _) =
            (request, self.get_role())
            && !self.config.accepts_duckdb_faults
        {
            let requested_at = self.get_volume().get_time();
            let mut histories = self.release_guard.histories.lock();
            let previous = histories.remove(&(thread_id, request));
            if previous.is_none() {
                histories.retain(|_, own| requested_at < own.requested_at + HISTORY_RETENTION);
            }
            let mut direct_open = previous.and_then(|own| own.direct_open);
            direct_open.iter_mut().for_each(DirectOpen::count_request);
            let history = History { requested_at, lookup_count: 0, direct_open };
            histories.insert((thread_id, request), history);
        }
    }

    /// Fails if the read of `length` bytes at `offset` of `number` belongs to a refused use.
    pub(crate) fn check_release(
        &self,
        number: FileHandle,
        offset: u64,
        length: u32,
    ) -> FuseResult<()> {
        if ![MAGIC_READ, HEADER_PREFETCH].contains(&(offset, length)) {
            return Ok(());
        }
        if (offset, length) == MAGIC_READ {
            self.read_handles.record_magic_read(number);
        }
        let request = self.release_guard.direct_opens.lock().get(&number).copied();
        let request = request.filter(|_| (offset, length) == MAGIC_READ);
        if let Some(History { direct_open: Some(open), .. }) =
            self.release_guard.histories.lock().get_mut(&(0, PathRequest::ReadLink))
            && open.number == number
        {
            // A refused ATTACH looks up no WAL.
            open.has_header_read = request.is_none();
        }
        match request {
            Some(PathRequest::Access) => Err(self.refuse_old_writer()),
            Some(PathRequest::ReadLink) => Err(self.refuse_unresolved_link()),
            None => Ok(()),
        }
    }

    /// Fails if a DuckDB outside the PID namespace looks up a WAL through an unresolved link.
    pub(crate) fn check_wal_link(&self, thread_id: u32) -> FuseResult<()> {
        let key = (thread_id, PathRequest::ReadLink);
        let open = match self.release_guard.histories.lock().get_mut(&key) {
            Some(History { lookup_count: LOOKUPS_PER_PATH, direct_open, .. }) => {
                direct_open.take_if(|open| open.is_unresolved_attach())
            }
            _ => None,
        };
        match open.is_some_and(|open| self.get_handle(open.number).is_ok()) {
            true => Err(self.refuse_unresolved_link()),
            false => Ok(()),
        }
    }

    fn refuse_unresolved_link(&self) -> FuseError {
        self.refuse_use(
            "to read through a link that it has not resolved, because it could miss commits; with \
             DuckDB 1.4 or older, attach the `realpath` of the database, and otherwise repeat the ATTACH",
        )
    }

    pub(crate) fn refuse_old_writer(&self) -> FuseError {
        self.refuse_use(
            "1.x as a writer, because it can log a commit under another table's name; write with \
             DuckDB 2.0, which keeps the database's storage format",
        )
    }
}
