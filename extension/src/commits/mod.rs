//! The calls that order a writer's commits and checkpoints.

mod bridge;

use std::sync::Arc;
use std::time::Duration;

use pailfs_client::Result;
use pailfs_client::protocol::Request;
use pailfs_duckdb::writer::commit::{
    self, Access, Blocker, ChangeSummary, CheckpointReason, CheckpointStatus, DeferredSyncs,
    GroupKind, LimitedCommit, Outcome, Route, WalState,
};
use parking_lot::Mutex;

use self::bridge::ffi;
use crate::contain_panic;
use crate::timeouts::{check_writer_wait, run_with_timeout};
use crate::writer::Writer;

pub(crate) struct CommitGate {
    gate: Arc<commit::CommitGate>,
    files: Arc<DeferredSyncs>,
    writer: Arc<pailfs_duckdb::writer::Writer>,
    checkpoint_status: Arc<Mutex<CheckpointStatus>>,
}

pub(crate) struct Permit(Option<commit::Permit>);

pub(crate) struct SyncDeferral {
    _deferral: commit::SyncDeferral,
}

pub(crate) struct GroupMember(commit::GroupMember);

pub(crate) struct CheckpointWait(commit::CheckpointWait);

fn start_commit_gate(writer: &Writer) -> Box<CommitGate> {
    let gate = commit::CommitGate::start(writer.files.clone(), check_writer_wait);
    writer.gate.get_or_init(|| gate.clone());
    Box::new(CommitGate {
        gate,
        files: writer.files.clone(),
        writer: writer.writer.clone(),
        checkpoint_status: writer.checkpoint_status.clone(),
    })
}

impl Drop for CommitGate {
    fn drop(&mut self) {
        self.gate.stop();
    }
}

fn choose_route(changes: &ffi::ChangeSummary, wal: &ffi::WalState) -> ffi::Route {
    let changes = ChangeSummary {
        has_catalog_changes: changes.has_catalog_changes,
        has_unlisted_changes: changes.has_unlisted_changes,
        has_ambiguous_updates: changes.has_ambiguous_updates,
        wal_bytes: changes.wal_bytes,
        index_bytes: changes.index_bytes,
    };
    let &ffi::WalState { is_unreliable, replayed_bytes, threshold_bytes, limit_bytes } = wal;
    let wal = WalState { is_unreliable, replayed_bytes, threshold_bytes, limit_bytes };
    match commit::choose_route(changes, wal) {
        Route::Wal => ffi::Route::Wal,
        Route::PreferredCheckpoint => ffi::Route::PreferredCheckpoint,
        Route::RequiredCheckpoint => ffi::Route::RequiredCheckpoint,
        Route::CheckpointAtLimit => ffi::Route::CheckpointAtLimit,
    }
}

fn is_wait_interrupted(blocked_milliseconds: u64) -> bool {
    check_writer_wait(Duration::from_millis(blocked_milliseconds)).is_err()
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

fn acquire_permit(wait: impl FnOnce() -> Result<commit::Permit>) -> Result<Box<Permit>> {
    contain_panic(wait).map(|permit| Box::new(Permit(Some(permit))))
}

impl Permit {
    pub fn is_held(&self) -> bool {
        self.0.is_some()
    }

    pub fn poll_grant(&self) -> Result<bool> {
        contain_panic(|| self.0.as_ref().map_or(Ok(false), commit::Permit::poll_grant))
    }

    pub fn begin_index_build(&self) {
        self.0.iter().for_each(commit::Permit::begin_index_build);
    }
}

impl GroupMember {
    pub fn wait_for_outcome(&mut self) -> ffi::Outcome {
        let outcome = contain_panic(|| Ok(self.0.wait_for_outcome()));
        let (kind, cause) = match outcome.unwrap_or_else(Outcome::Unknown) {
            Outcome::Saved => (ffi::OutcomeKind::Saved, String::new()),
            Outcome::NotSaved(error) => (ffi::OutcomeKind::NotSaved, error.to_string()),
            Outcome::Unknown(error) => (ffi::OutcomeKind::Unknown, error.to_string()),
        };
        ffi::Outcome { kind, cause }
    }
}

impl CommitGate {
    pub fn enter_transaction(
        &self,
        connection_id: u64,
        is_inside_task: bool,
    ) -> Result<Box<Permit>> {
        run_with_timeout(|| {
            acquire_permit(|| self.gate.enter_transaction(connection_id, is_inside_task))
        })
    }

    pub fn record_transaction_start(&self) {
        self.writer.record_transaction_start();
    }

    pub fn record_transaction_end(&self, connection_id: u64, is_refused: bool) {
        self.writer.record_transaction_end();
        self.gate.record_transaction_end(connection_id, is_refused);
    }

    pub fn block_starts(&self) -> Result<Box<Permit>> {
        acquire_permit(|| self.gate.block_starts())
    }

    pub fn lock_commits(&self) -> Result<Box<Permit>> {
        acquire_permit(|| self.gate.lock_commits(Access::Exclusive))
    }

    pub fn lock_row_commits(&self) -> Result<Box<Permit>> {
        acquire_permit(|| self.gate.lock_commits(Access::Rows))
    }

    pub fn lock_commits_for_rollback(&self) -> Box<Permit> {
        Box::new(Permit(self.gate.lock_commits_for_rollback()))
    }

    pub fn request_commit_permit(&self) -> Result<Box<Permit>> {
        acquire_permit(|| self.gate.request_permit(Access::Exclusive))
    }

    pub fn lead_checkpoint(&self, must_wait: bool) -> Box<Permit> {
        Box::new(Permit(self.gate.lead_checkpoint(must_wait)))
    }

    pub fn claim_automatic_checkpoint(&self) -> Box<Permit> {
        Box::new(Permit(self.gate.claim_automatic_checkpoint()))
    }

    pub fn has_index_build(&self) -> bool {
        self.gate.has_index_build()
    }

    pub fn should_share_group(&self) -> bool {
        self.gate.should_share_group()
    }

    pub fn defer_syncs(&self) -> Box<SyncDeferral> {
        Box::new(SyncDeferral { _deferral: self.files.defer_syncs() })
    }

    pub fn has_unsynced_header(&self) -> bool {
        self.files.has_unsynced_header()
    }

    pub fn record_changes(&self, kind: ffi::GroupKind) {
        self.gate.record_changes(match kind {
            ffi::GroupKind::SharedCommits => GroupKind::SharedCommits,
            ffi::GroupKind::SingleCommit => GroupKind::SingleCommit,
            ffi::GroupKind::Checkpoint => GroupKind::Checkpoint,
            _ => GroupKind::CommitsByCheckpoint,
        });
    }

    pub fn join_group(&self, connection_id: u64) -> Box<GroupMember> {
        Box::new(GroupMember(self.gate.join_group(connection_id)))
    }

    pub fn get_unsaved_group_id(&self) -> u64 {
        self.gate.get_unsaved_group_id()
    }

    pub fn wait_for_unsaved_group(&self) -> Result<()> {
        contain_panic(|| self.gate.wait_for_unsaved_group())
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
        Box::new(CheckpointWait(commit::CheckpointWait::new(self.gate.clone(), reason)))
    }

    pub fn start_limit_wait(&self, limit_bytes: u64, is_large: bool) -> Box<CheckpointWait> {
        let earlier_wait = self.gate.record_reached_limit(limit_bytes);
        let reason =
            CheckpointReason::WalLimit(LimitedCommit { limit_bytes, is_large, earlier_wait });
        Box::new(CheckpointWait(commit::CheckpointWait::new(self.gate.clone(), reason)))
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
