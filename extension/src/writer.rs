//! The calls from a writer's C++.

use std::sync::{Arc, OnceLock};

use cxx::SharedPtr;
use pailfs_client::protocol::Request;
use pailfs_client::{Error, ErrorKind, Result};
use pailfs_duckdb::DatabaseFiles;
use pailfs_duckdb::writer::commit::{CheckpointStatus, CommitGate, DeferredSyncs};
use pailfs_duckdb::writer::{self, EntryDescription, EntryKind, VerifiedFiles};
use parking_lot::Mutex;

use crate::bridge::ffi;
use crate::files::Directory;
use crate::options::Options;
use crate::timeouts::{check_writer_wait, run_with_timeout};
use crate::{contain_panic, run_replay};

const TRIAL_REPLICA_ID: u64 = 1;

pub(crate) struct Writer {
    pub writer: Arc<writer::Writer>,
    pub files: Arc<DeferredSyncs>,
    /// Set once the database has its transaction manager.
    pub gate: OnceLock<Arc<CommitGate>>,
    pub checkpoint_status: Arc<Mutex<CheckpointStatus>>,
}

pub(crate) fn is_allowed_in_wal(old: &ffi::EntryDescription, new: &ffi::EntryDescription) -> bool {
    writer::is_allowed_in_wal(convert_entry(old), convert_entry(new))
}

pub(crate) fn get_idle_result_timeout_seconds() -> u64 {
    writer::IDLE_RESULT_TIMEOUT.as_secs()
}

fn convert_entry(entry: &ffi::EntryDescription) -> EntryDescription {
    let kind = match entry.kind {
        ffi::EntryKind::Absent => EntryKind::Absent,
        ffi::EntryKind::RenameMarker => EntryKind::RenameMarker,
        ffi::EntryKind::Schema => EntryKind::Schema,
        ffi::EntryKind::SchemaMembership => EntryKind::SchemaMembership,
        ffi::EntryKind::Table => EntryKind::Table,
        ffi::EntryKind::View => EntryKind::View,
        _ => EntryKind::Other,
    };
    let &ffi::EntryDescription { has_dependencies, has_expressions, has_other_constraints, .. } =
        entry;
    EntryDescription { kind, has_dependencies, has_expressions, has_other_constraints }
}

pub(crate) fn connect_writer(
    options: &Options,
    instance_id: usize,
    trial_host: &ffi::ReplicaHost,
    name_check: &ffi::DatabaseNameCheck,
) -> Result<Box<Writer>> {
    let check_name = |file_name: &str| {
        check_cancellation()?;
        name_check
            .CheckDatabaseName(file_name)
            .map_err(|exception| Error::new(ErrorKind::InvalidArgument, exception.what()))
    };
    contain_panic(|| {
        let writer = writer::Writer::open(
            options.0.clone(),
            instance_id,
            check_writer_wait,
            check_name,
            |files| {
                let result = open_trial_replica(trial_host, files);
                check_cancellation().and(result)
            },
        )?;
        let writer = Arc::new(writer);
        let files = DeferredSyncs::new(writer.clone(), writer.clone());
        Ok(Box::new(Writer {
            writer,
            files,
            gate: OnceLock::new(),
            checkpoint_status: Arc::default(),
        }))
    })
}

/// Keeps a cancelled ATTACH from fencing, even if none of its calls has been blocked for long.
fn check_cancellation() -> Result<()> {
    if ffi::IsQueryInterrupted() {
        return Err(Error::new(ErrorKind::Interrupted, "the query was cancelled"));
    }
    Ok(())
}

/// Opens `files` read-only, closes them again, and returns the number of replayed WAL bytes.
fn open_trial_replica(host: &ffi::ReplicaHost, files: Arc<dyn DatabaseFiles>) -> Result<u64> {
    let result = run_replay(|| host.OpenReplica(TRIAL_REPLICA_ID, Box::new(Directory(files))));
    host.CloseReplica(TRIAL_REPLICA_ID);
    result
}

impl Writer {
    pub fn get_database(&self) -> &str {
        self.writer.get_database()
    }

    pub fn get_directory(&self, verifier: SharedPtr<ffi::ReplicaHost>) -> Box<Directory> {
        let open_replica = Box::new(move |files| open_trial_replica(&verifier, files).map(drop));
        let (files, commit_tracker) =
            (self.files.clone(), self.writer.get_commit_tracker().clone());
        Box::new(Directory(Arc::new(VerifiedFiles { files, open_replica, commit_tracker })))
    }

    pub fn get_version(&self) -> Result<u64> {
        contain_panic(|| self.writer.get_session().call_daemon(&Request::GetVersion))
    }

    pub fn render_status(&self) -> Result<String> {
        let daemon: String =
            contain_panic(|| self.writer.get_session().call_daemon(&Request::GetStatus))?;
        let mut writer = serde_json::json!(*self.checkpoint_status.lock());
        writer["queued_commit_count"] =
            self.gate.get().map_or(0, |gate| gate.count_queued_commits()).into();
        Ok(format!(r#"{{"reader": null, "writer": {writer}, "daemon": {daemon}}}"#))
    }

    pub fn check_failure(&self) -> Result<()> {
        contain_panic(|| self.writer.get_session().check_failure())
    }

    pub fn confirm_epoch(&self) -> Result<()> {
        run_with_timeout(|| contain_panic(|| self.writer.confirm_epoch()))
    }

    pub fn record_failure(&self, cause: &str) {
        self.writer.get_session().record_failure(Error::new(ErrorKind::Storage, cause));
    }
}
