//! The calls from a writer's C++.

use std::sync::Arc;

use pailfs_client::protocol::Request;
use pailfs_client::{Error, ErrorKind, Result};
use pailfs_duckdb::writer::{self, CheckpointGate};

use crate::bridge::{Options, ffi};
use crate::files::Directory;
use crate::interrupts::check_interrupt;
use crate::{contain_panic, run_replay};

const TRIAL_REPLICA_ID: u64 = 1;

pub(crate) struct Writer {
    writer: Arc<writer::Writer>,
    gate: Arc<CheckpointGate>,
}

/// `None` if no pause could start.
pub(crate) struct Pause(Option<writer::Pause>);

pub(crate) fn connect_writer(
    options: &Options,
    trial_host: &ffi::ReplicaHost,
) -> Result<Box<Writer>> {
    contain_panic(|| {
        let (mut writer, trial_files) =
            writer::Writer::connect(options.0.clone(), check_interrupt)?;
        if let Some(files) = trial_files.map(Arc::new) {
            let result = run_replay(|| {
                trial_host.OpenReplica(TRIAL_REPLICA_ID, Box::new(Directory(files.clone())))
            });
            trial_host.CloseReplica(TRIAL_REPLICA_ID);
            files.finish_replay(result?)?;
        }
        writer.fence_writers()?;
        Ok(Box::new(Writer {
            writer: Arc::new(writer),
            gate: CheckpointGate::new(check_interrupt),
        }))
    })
}

impl Writer {
    pub fn get_database(&self) -> &str {
        self.writer.get_database()
    }

    pub fn get_directory(&self) -> Box<Directory> {
        Box::new(Directory(self.writer.clone()))
    }

    pub fn get_version(&self) -> Result<u64> {
        contain_panic(|| self.writer.get_session().call(&Request::GetVersion))
    }

    pub fn render_status(&self) -> Result<String> {
        let daemon: String = contain_panic(|| self.writer.get_session().call(&Request::GetStatus))?;
        Ok(format!(r#"{{"reader": null, "daemon": {daemon}}}"#))
    }

    pub fn check_failure(&self) -> Result<()> {
        contain_panic(|| self.writer.get_session().check_failure())
    }

    pub fn confirm_epoch(&self) -> Result<()> {
        contain_panic(|| self.writer.confirm_epoch())
    }

    pub fn fail(&self, cause: &str) {
        self.writer.get_session().record_failure(Error::new(ErrorKind::Storage, cause));
    }

    pub fn enter_transaction(&self) -> Result<u64> {
        self.check_failure()?;
        contain_panic(|| self.gate.enter_transaction())
    }

    pub fn leave_transaction(&self, ticket: u64) {
        if !self.writer.get_session().is_inherited() {
            self.gate.leave_transaction(ticket);
        }
    }

    pub fn start_pause(&self, is_required: bool) -> Box<Pause> {
        Box::new(Pause(self.gate.start_pause(is_required)))
    }

    pub fn record_checkpoint(&self) {
        self.gate.record_checkpoint();
    }
}

impl Pause {
    pub fn is_alone(&self) -> bool {
        self.0.as_ref().is_some_and(writer::Pause::is_alone)
    }

    pub fn wait_for_progress(&self) -> bool {
        self.0.as_ref().is_some_and(writer::Pause::wait_for_progress)
    }
}
