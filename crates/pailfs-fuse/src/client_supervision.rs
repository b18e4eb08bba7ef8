//! Extends `write_guard` to forked clients, and to the time in which a takeover could go unnoticed.
//!
//! Invariants:
//!
//! - A process that has inherited a database's descriptor is admitted like its opener, before it
//!   writes to the database or a WAL, or sees a read fail.
//! - While the writer's epoch is not confirmed, its clients are stopped. They would answer from
//!   DuckDB's buffer pool, with no request that the mount could delay.

use std::path::Path;
use std::time::Duration;

use pailfs_engine::Writer;
use tokio::time::sleep;

use crate::client_process::has_writable_descriptor;
use crate::error::FuseResult;
use crate::names::format_writer_name;
use crate::{Mount, Role};

const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Mount {
    /// Admits or refuses the process of `thread_id`, if it has inherited a database's descriptor.
    pub(crate) fn admit_forked_client(&self, thread_id: u32) -> FuseResult<()> {
        let Role::Writer(directory) = self.get_role() else { return Ok(()) };
        for (file_id, number) in self.guarded_handles.list_databases_of_others(thread_id) {
            let Some(name) = directory.find_name(file_id) else { continue };
            if has_writable_descriptor(
                thread_id,
                &Path::new(&format_writer_name(directory)).join(&name),
            ) {
                let mut process = self.open_client_process(&name, thread_id)?;
                process.is_forked = true;
                self.guarded_handles.add_client(number, process);
                let result =
                    directory.get_writer().check_failure().map_err(pailfs_vfs::Error::from);
                self.guard_result(result.map_err(Into::into))?;
            }
        }
        Ok(())
    }

    /// Stops and continues the clients as the confirmation of `writer` expires and is renewed.
    pub(crate) async fn hold_unconfirmed_clients(&self, writer: &Writer) -> ! {
        loop {
            let is_expired = writer.get_confirmation_validity() <= CONFIRMATION_POLL_INTERVAL;
            self.guarded_handles.visit_clients(|process| process.set_stopped(is_expired));
            // A timer for the whole validity would not count a suspension of the machine.
            sleep(CONFIRMATION_POLL_INTERVAL).await;
        }
    }
}
