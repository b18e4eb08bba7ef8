//! Recognizes the open with which an archiver reads a database that only idle forks have open.
//! See journal/bugs/archive-after-a-crash-is-truncated.md.
//!
//! An archiver copies as many bytes as its `stat` has reported, so its open must not start a
//! recovery. It looks the file up once between those calls. DuckDB 2.0 also calls `realpath`, which
//! makes more lookups, and DuckDB 1.x calls `access` first.

use std::collections::HashMap;

use fuser::OpenAccMode;
use pailfs_engine::FileId;
use parking_lot::Mutex;

use crate::inodes::Node;
use crate::wal_recovery::{OpenRequest, has_wal};
use crate::{Mount, Role};

/// The number of lookups of a database since a thread's last `stat` of it.
#[derive(Default)]
pub(crate) struct SizeReports(Mutex<HashMap<(u32, FileId), u32>>);

impl SizeReports {
    pub fn record_lookup(&self, node: Node, thread_id: u32) {
        if let Node::WriterFile(file_id) = node {
            let mut reports = self.0.lock();
            reports
                .entry((thread_id, file_id))
                .and_modify(|count| *count = count.saturating_add(1));
        }
    }
}

impl Mount {
    /// Returns the id of `node`, if it is a database with a WAL, and only idle forks have it open.
    pub(crate) fn find_abandoned_database(&self, node: Node) -> Option<FileId> {
        let (Node::WriterFile(file_id), Role::Writer(directory)) = (node, self.get_role()) else {
            return None;
        };
        let is_abandoned = self.guarded_handles.list_databases().get(&file_id) == Some(&false);
        (is_abandoned && has_wal(directory, &directory.find_name(file_id)?)).then_some(file_id)
    }

    pub(crate) fn record_stat(&self, node: Node, thread_id: u32) {
        if let Some(file_id) = self.find_abandoned_database(node) {
            self.size_reports.0.lock().insert((thread_id, file_id), 0);
        }
    }

    /// Whether `request` is an archiver's open. Forgets its thread's `stat`.
    pub(crate) fn take_size_report(&self, request: &OpenRequest) -> bool {
        let thread_id = request.thread_id;
        let Ok(file) = request.directory.find_file(&request.file_name) else { return false };
        let lookup_count = self.size_reports.0.lock().remove(&(thread_id, file.id));
        // All threads outside the PID namespace have the id 0.
        thread_id != 0
            && request.access_mode == OpenAccMode::O_RDONLY
            && lookup_count.is_some_and(|count| count <= 1)
            && !self.release_guard.follows_access(thread_id)
    }
}
