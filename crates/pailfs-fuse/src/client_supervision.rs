//! Extends `write_guard` to forked clients, and to the time in which a takeover could go unnoticed.
//!
//! Invariants:
//!
//! - A process that has inherited a database's descriptor is admitted like its opener, before it
//!   writes to the database or a WAL, or sees a read fail.
//! - While the writer's epoch is not confirmed, its clients are stopped. They would answer from
//!   DuckDB's buffer pool, with no request that the mount could delay.

use std::io;
use std::time::Duration;

use pailfs_vfs::WritableDirectory;
use tokio::time::sleep;

use crate::client_process::{MountedFile, find_writing_processes, has_writable_descriptor};
use crate::error::FuseResult;
use crate::inodes::Node;
use crate::supervisor::HEARTBEAT_INTERVAL;
use crate::{Mount, Role};

/// The writer's periodic polls keep its confirmation above this, unless the wall clock steps.
const MIN_VALIDITY: Duration = Duration::from_secs(2);
const RENEWAL_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Mount {
    pub(crate) fn identify_file(&self, name: &str) -> MountedFile {
        MountedFile { device: self.device, name: name.to_owned() }
    }

    /// Admits or refuses the process of `thread_id`, if it has inherited a database's descriptor.
    pub(crate) fn admit_forked_client(&self, thread_id: u32) -> FuseResult<()> {
        let Role::Writer(directory) = self.get_role() else { return Ok(()) };
        for (file_id, number) in self.guarded_handles.list_databases_of_others(thread_id) {
            let Some(name) = directory.find_name(file_id) else { continue };
            if has_writable_descriptor(thread_id, &[self.identify_file(&name)]) {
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

    /// Kills the processes that have inherited the database `name`, if none of them has used it
    /// and its opener is gone. Returns whether there were any.
    pub(crate) fn kill_idle_forks(&self, directory: &WritableDirectory, name: &str) -> bool {
        let file_id = directory.find_file(name).ok().map(|file| file.id);
        if file_id.and_then(|id| self.find_abandoned_database(Node::WriterFile(id))).is_none() {
            return false;
        }
        let forks = find_writing_processes(&[self.identify_file(name)]);
        for fork in &forks {
            let result = fork.kill_process();
            tracing::warn!(
                process_id = fork.id,
                name,
                ?result,
                "killed a process that has inherited a database, because its WAL needs a recovery"
            );
        }
        !forks.is_empty()
    }

    pub(crate) fn send_heartbeat(&self, directory: &WritableDirectory) -> io::Result<()> {
        let Some(supervisor) = &mut *self.supervisor.lock() else { return Ok(()) };
        let file_ids = self.guarded_handles.list_databases().into_keys();
        let names = file_ids.filter_map(|file_id| directory.find_name(file_id));
        let databases = names.map(|name| self.identify_file(&name)).collect();
        let mut process_ids = Vec::new();
        self.guarded_handles.visit_clients(|process| process_ids.push(process.id));
        let mut result = supervisor.send_heartbeat(directory.get_writer(), databases, process_ids);
        self.guarded_handles.visit_clients(|process| {
            if let Err(error) = process.renew_stop_pipe(|| supervisor.open_stop_pipe()) {
                result = Err(error);
            }
        });
        result
    }

    /// Renews a confirmation that is about to expire, which stopped clients cannot request.
    pub(crate) async fn renew_confirmations(&self, directory: &WritableDirectory) -> ! {
        loop {
            let has_clients = !self.guarded_handles.list_databases().is_empty();
            // The poll records its own errors.
            let has_failed = has_clients
                && directory.get_writer().renew_confirmation(MIN_VALIDITY).await.is_err();
            sleep(if has_failed { RENEWAL_RETRY_INTERVAL } else { HEARTBEAT_INTERVAL }).await;
        }
    }

    /// Stops and continues the clients as the writer's confirmation expires and is renewed.
    pub(crate) async fn hold_unconfirmed_clients(&self, directory: &WritableDirectory) -> ! {
        loop {
            self.get_volume().record_outcome("supervisor", &self.send_heartbeat(directory));
            let is_expired =
                directory.get_writer().get_confirmation_validity() <= HEARTBEAT_INTERVAL;
            self.guarded_handles.visit_clients(|process| process.set_stopped(is_expired));
            // A timer for the whole validity would not count a suspension of the machine.
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}
