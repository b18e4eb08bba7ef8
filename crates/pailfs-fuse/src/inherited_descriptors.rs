//! Tells the close of a file from that of a descriptor which a child process has inherited. The
//! kernel sends a flush for both, and the release only after `close` has returned.
//! See journal/bugs/child-process-publishes-a-partial-file.md.
//!
//! Invariant: a flush is skipped only while the opener has a writable descriptor of the file, whose
//! close sends another one.

use std::collections::HashMap;

use fuser::FileHandle;
use parking_lot::Mutex;

use crate::client_process::{find_process_id, has_writable_descriptor};
use crate::error::FuseResult;
use crate::handles::Handle;
use crate::{Mount, Role};

#[derive(Clone, Copy)]
struct Opener {
    thread_id: u32,
    process_id: u32,
}

/// The opener of each handle that is open for writing.
#[derive(Default)]
pub(crate) struct Openers(Mutex<HashMap<FileHandle, Opener>>);

impl Openers {
    pub fn record_open(&self, number: FileHandle, thread_id: u32) {
        if let Some(process_id) = find_process_id(thread_id) {
            self.0.lock().insert(number, Opener { thread_id, process_id });
        }
    }

    pub fn record_release(&self, number: FileHandle) {
        self.0.lock().remove(&number);
    }

    /// Returns the process that has opened `number`, unless `thread_id` belongs to it.
    fn find_other_process(&self, number: FileHandle, thread_id: u32) -> Option<u32> {
        let opener = *self.0.lock().get(&number)?;
        (opener.thread_id != thread_id && find_process_id(thread_id) != Some(opener.process_id))
            .then_some(opener.process_id)
    }
}

impl Mount {
    /// Handles the close of a descriptor of `number` by `thread_id`.
    pub(crate) async fn close_descriptor(
        &self,
        number: FileHandle,
        thread_id: u32,
    ) -> FuseResult<()> {
        let handle = self.get_handle(number)?;
        if let (Handle::Writable(file), Role::Writer(directory)) = (&handle, self.get_role())
            && let Some(process_id) = self.openers.find_other_process(number, thread_id)
            && let Some(name) = directory.find_name(file.get_record().id)
            && has_writable_descriptor(process_id, &[self.identify_file(&name)])
        {
            let result = directory.get_writer().check_failure();
            return Ok(result.map_err(pailfs_vfs::Error::from)?);
        }
        handle.flush().await
    }
}
