//! Keeps DuckDB from deleting a WAL because it has looked for the database in the empty mountpoint.
//! See journal/bugs/attach-during-mount-start-deletes-the-wal.md.
//!
//! Invariant, for [`GUARD_DURATION`] and unless the user accepts DuckDB's faults: a thread whose
//! process precedes the mount cannot unlink a closed database's WAL as its first use of the files.

use std::collections::HashSet;
use std::time::Duration;

use pailfs_duckdb::file_names::WAL_SUFFIX;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::client_process::find_process_id;
use crate::error::FuseResult;
use crate::inodes::{DataDirectory, Node};
use crate::{Mount, Role};

/// DuckDB unlinks the WAL a few system calls after it has missed the database.
const GUARD_DURATION: Duration = Duration::from_secs(300);

/// Returns the clock ticks from the boot until the start of /proc/`task`.
fn read_start_time(task: &str) -> Option<u64> {
    let status = std::fs::read(format!("/proc/{task}/stat")).ok()?;
    String::from_utf8_lossy(&status).rsplit_once(") ")?.1.split(' ').nth(19)?.parse().ok()
}

pub(crate) struct StartupGuard {
    deadline: Instant,
    /// The [`read_start_time`] of a thread that has started just before the first request.
    start_time: Option<u64>,
    /// The threads that have shown that they can see the databases.
    thread_ids: Mutex<HashSet<u32>>,
}

impl StartupGuard {
    pub fn new() -> Self {
        let thread = std::thread::spawn(|| read_start_time("thread-self"));
        Self {
            deadline: Instant::now() + GUARD_DURATION,
            start_time: thread.join().unwrap_or_default(),
            thread_ids: Mutex::default(),
        }
    }

    pub fn is_active(&self) -> bool {
        Instant::now() < self.deadline
    }

    /// Records a listing of `parent`, or the lookup of a name that is not a WAL's. Returns whether
    /// it is the first one of `thread_id` in the writer's directory, and precedes the deadline.
    pub fn record_access(&self, parent: Node, thread_id: u32) -> bool {
        parent == Node::Directory(DataDirectory::Writer)
            && self.is_active()
            && self.thread_ids.lock().insert(thread_id)
    }

    fn has_older_process(&self, thread_id: u32) -> bool {
        let start_time = find_process_id(thread_id).and_then(|id| read_start_time(&id.to_string()));
        start_time.zip(self.start_time).is_some_and(|(process, mount)| process < mount)
    }
}

impl Mount {
    /// Fails once if `thread_id` can unlink the WAL `name` because it has missed its database.
    pub(crate) fn check_wal_unlink(
        &self,
        parent: Node,
        name: &str,
        thread_id: u32,
    ) -> FuseResult<()> {
        if let (Some(database), Role::Writer(directory)) =
            (name.strip_suffix(WAL_SUFFIX), self.get_role())
            && !self.config.accepts_duckdb_faults
            && directory.find_file(name).is_ok_and(|wal| wal.size > 0)
            && directory
                .find_file(database)
                .is_ok_and(|own| !self.read_write_handles.has_handle(own.id))
            && self.startup_guard.record_access(parent, thread_id)
            && self.startup_guard.has_older_process(thread_id)
        {
            return Err(self.report_refusal(format!(
                "refused to unlink {name:?}, as DuckDB does if it has looked for {database:?} \
                 before the mount had started; repeat the ATTACH or the unlink"
            )));
        }
        Ok(())
    }
}
