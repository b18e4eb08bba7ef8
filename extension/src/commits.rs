//! The calls that order a writer's commits and checkpoints.

use std::time::Duration;

use pailfs_client::Result;
use pailfs_client::protocol::Request;
use pailfs_duckdb::writer::{
    self, Blocker, CheckpointReason, EntryDescription, EntryKind, LimitedCommit,
};

use crate::bridge::ffi;
use crate::contain_panic;
use crate::timeouts::{check_writer_wait, run_with_timeout};
use crate::writer::Writer;

pub(crate) struct Permit {
    /// `None` in a forked child, where a thread that does not exist there can hold the gate.
    permit: Option<writer::Permit>,
}

pub(crate) struct CheckpointWait(writer::CheckpointWait);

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

fn convert_blocker(blocker: &ffi::Blocker) -> Blocker {
    Blocker {
        connection_id: blocker.connection_id,
        age: Duration::from_micros(blocker.age_microseconds),
        idle_duration: Duration::from_micros(blocker.idle_microseconds),
        idle_since: blocker.idle_since.clone(),
        is_read_only: blocker.is_read_only,
        is_ending: blocker.is_ending,
        is_between_statements: blocker.is_between_statements,
        has_open_result: blocker.has_open_result,
    }
}

impl Writer {
    pub fn enter_transaction(&self, is_inside_task: bool) -> Result<Box<Permit>> {
        run_with_timeout(|| self.acquire_permit(|| self.gate.enter_transaction(is_inside_task)))
    }

    pub fn block_starts(&self) -> Result<Box<Permit>> {
        self.acquire_permit(|| self.gate.block_starts())
    }

    pub fn lock_commits(&self) -> Result<Box<Permit>> {
        self.acquire_permit(|| self.gate.lock_commits())
    }

    pub fn request_commit_permit(&self) -> Result<Box<Permit>> {
        self.acquire_permit(|| Ok(self.gate.request_commit_permit()))
    }

    pub fn poll_grant(&self, permit: &Permit) -> Result<bool> {
        let poll = |permit: &writer::Permit| permit.poll_grant(check_writer_wait);
        let is_granted = contain_panic(|| permit.permit.as_ref().map_or(Ok(true), poll))?;
        self.check_failure().map(|()| is_granted)
    }

    /// The second check covers a commit that failed during the wait, and is still in memory.
    fn acquire_permit(&self, wait: impl FnOnce() -> Result<writer::Permit>) -> Result<Box<Permit>> {
        self.check_failure()?;
        let permit = contain_panic(wait)?;
        self.check_failure().map(|()| Box::new(Permit { permit: Some(permit) }))
    }

    pub fn lock_commits_for_rollback(&self) -> Box<Permit> {
        let is_inherited = self.writer.get_session().is_inherited();
        let permit = (!is_inherited).then(|| self.gate.lock_commits_for_rollback());
        Box::new(Permit { permit: permit.and_then(Result::ok) })
    }

    pub fn begin_sync(&self) -> Box<Permit> {
        Box::new(Permit { permit: Some(self.gate.begin_sync()) })
    }

    pub fn record_transaction_end(&self) {
        if !self.writer.get_session().is_inherited() {
            self.gate.record_transaction_end();
        }
    }

    pub fn start_wait(
        &self,
        reason: ffi::CheckpointReason,
        threshold_count: u32,
    ) -> Box<CheckpointWait> {
        let reason = match reason {
            ffi::CheckpointReason::WalSize => CheckpointReason::WalSize(threshold_count),
            ffi::CheckpointReason::QueryEnd => CheckpointReason::QueryEnd(threshold_count),
            ffi::CheckpointReason::Statement => CheckpointReason::Statement,
            ffi::CheckpointReason::ForcedStatement => CheckpointReason::ForcedStatement,
            ffi::CheckpointReason::Alter => CheckpointReason::Alter,
            _ => CheckpointReason::CatalogChange,
        };
        Box::new(CheckpointWait(writer::CheckpointWait::new(self.gate.clone(), reason)))
    }

    pub fn start_limit_wait(&self, limit_bytes: u64, is_large: bool) -> Box<CheckpointWait> {
        let reason = CheckpointReason::WalLimit(LimitedCommit { limit_bytes, is_large });
        Box::new(CheckpointWait(writer::CheckpointWait::new(self.gate.clone(), reason)))
    }

    pub fn record_cancellation(&self, message: &str) {
        self.checkpoint_status.lock().record_cancellation(message);
        self.report_blocker(Some(message.to_owned()));
    }

    /// The writer's next call reports a failure of the daemon.
    fn report_blocker(&self, message: Option<String>) {
        let request = Request::ReportCheckpointBlocker(message);
        contain_panic(|| self.writer.get_session().call_daemon(&request)).unwrap_or(());
    }

    pub fn record_checkpoint_attempt(
        &self,
        wal_bytes: u64,
        limit_bytes: u64,
        blockers: Vec<ffi::Blocker>,
    ) -> String {
        // In a forked child, a thread that does not exist there can hold the lock.
        if self.writer.get_session().is_inherited() {
            return String::new();
        }
        let blockers: Vec<_> = blockers.iter().map(convert_blocker).collect();
        let change =
            self.checkpoint_status.lock().record_attempt(wal_bytes, limit_bytes, &blockers);
        let Some(warning) = change else { return String::new() };
        self.report_blocker(warning.clone());
        warning.unwrap_or_default()
    }
}

impl CheckpointWait {
    pub fn find_cancellation(&self, blocker: &ffi::Blocker) -> String {
        let error = self.0.find_cancellation(&convert_blocker(blocker));
        error.map(|error| error.to_string()).unwrap_or_default()
    }

    pub fn should_attempt(&self) -> bool {
        self.0.should_attempt()
    }

    pub fn wait_for_retry(&mut self, blockers: Vec<ffi::Blocker>) -> Result<bool> {
        let blockers: Vec<_> = blockers.iter().map(convert_blocker).collect();
        contain_panic(|| self.0.wait_for_retry(&blockers))
    }

    pub fn start_pause(&mut self) {
        self.0.start_pause();
    }

    pub fn pause_clients(&mut self) {
        self.0.pause_clients();
    }

    pub fn limit_pause(&mut self) {
        self.0.limit_pause();
    }

    pub fn end_pause(&mut self) {
        self.0.end_pause();
    }
}
