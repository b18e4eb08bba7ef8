//! The truncation with which `cp` starts to replace a database.
//!
//! Invariants:
//!
//! - A database loses its header only if no other handle has it open, so no client of this mount
//!   reads blocks of two databases.
//! - It then gets a new file id. Extension readers identify a checkpoint by that id and the header,
//!   and two databases can have equal headers.

use std::sync::Arc;

use fuser::{Errno, FileHandle};
use pailfs_duckdb::database_file::{HEADER_BYTES, is_database_header};
use pailfs_vfs::{WritableDirectory, WritableFile};

use crate::Mount;
use crate::error::FuseResult;
use crate::handles::Handle;
use crate::inodes::Node;
use crate::open_databases::read_header;

impl Mount {
    /// Prepares the truncation of `name` to `size`. If that empties a database, returns the new file
    /// for which its inode and its handle then stand.
    pub(crate) async fn replace_database(
        &self,
        directory: &Arc<WritableDirectory>,
        name: &str,
        size: u64,
    ) -> FuseResult<Option<WritableFile>> {
        let old_id = directory.find_file(name)?.id;
        if size >= HEADER_BYTES.into() {
            return Ok(None);
        }
        // A damaged header must not prevent the replacement.
        if read_header(directory, old_id).await.is_ok_and(|header| !is_database_header(&header)) {
            return Ok(None);
        }
        // Each open holds this lock until it has a handle.
        let _guard = self.recovery_locks.lock_database(name).await;
        if !self.wait_for_release(|_| !self.read_handles.has_file(old_id)).await {
            tracing::warn!(name, "refused a truncation, because the database is open for reading");
            return Err(Errno::EBUSY.into());
        }
        if size > 0 || directory.find_file(name)?.id != old_id {
            return Ok(None);
        }
        let (new_file, new_id) = {
            // A concurrent lookup must not give the new file another inode.
            let mut inodes = self.inodes.lock();
            let new_file = directory.replace_file(name)?;
            let new_id = new_file.get_record().id;
            inodes.replace_node(Node::WriterFile(old_id), Node::WriterFile(new_id));
            (new_file, new_id)
        };
        self.read_write_handles.replace_file(old_id, new_id);
        for (&number, handle) in self.handles.lock().iter_mut() {
            if matches!(handle, Handle::Writable(file) if file.get_record().id == old_id) {
                *handle = Handle::Writable(new_file.clone());
                self.guarded_handles.record_replacement(FileHandle(number));
            }
        }
        Ok(Some(new_file))
    }
}
