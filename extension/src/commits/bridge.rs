//! The functions of [`pailfs_duckdb::writer::commit`] that C++ calls.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use pailfs_duckdb::writer::commit::count_thresholds;

use super::{
    CheckpointWait, CommitGate, GroupMember, Permit, SyncDeferral, choose_route,
    is_wait_interrupted, start_commit_gate,
};
use crate::interrupts::{ResultDeferral, defer_sigints_for_result};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// See [`pailfs_duckdb::writer::commit::ChangeSummary`].
    struct ChangeSummary {
        has_catalog_changes: bool,
        has_unlisted_changes: bool,
        has_ambiguous_updates: bool,
        wal_bytes: u64,
        index_bytes: u64,
    }

    /// See [`pailfs_duckdb::writer::commit::WalState`].
    struct WalState {
        is_unreliable: bool,
        replayed_bytes: u64,
        threshold_bytes: u64,
        limit_bytes: u64,
    }

    /// See [`pailfs_duckdb::writer::commit::Route`].
    enum Route {
        Wal,
        PreferredCheckpoint,
        RequiredCheckpoint,
        CheckpointAtLimit,
    }

    /// See [`pailfs_duckdb::writer::commit::GroupKind`].
    enum GroupKind {
        SharedCommits,
        SingleCommit,
        CommitsByCheckpoint,
        Checkpoint,
    }

    /// See [`pailfs_duckdb::writer::commit::Outcome`].
    enum OutcomeKind {
        Saved,
        NotSaved,
        Unknown,
    }

    /// `cause` is only shown to the user.
    struct Outcome {
        kind: OutcomeKind,
        cause: String,
    }

    /// See [`pailfs_duckdb::writer::commit::CheckpointReason`].
    enum CheckpointReason {
        WalSize,
        QueryEnd,
        Statement,
        ForcedStatement,
        Alter,
        CatalogChange,
    }

    /// See [`pailfs_duckdb::writer::commit::Blocker`].
    struct Blocker {
        transaction_id: u64,
        connection_id: u64,
        age_microseconds: u64,
        idle_microseconds: u64,
        idle_since: String,
        is_read_only: bool,
        is_ending: bool,
        is_between_statements: bool,
        has_open_result: bool,
    }

    extern "C++" {
        include!("pailfs-extension/src/bridge.rs.h");
        type Writer = crate::writer::Writer;
    }

    extern "Rust" {
        type ResultDeferral;
        fn defer_sigints_for_result() -> Box<ResultDeferral>;
        fn has_earlier_sigint(self: &ResultDeferral) -> bool;

        fn choose_route(changes: &ChangeSummary, wal: &WalState) -> Route;
        fn count_thresholds(wal_bytes: u64, threshold_bytes: u64) -> u32;
        fn is_wait_interrupted(blocked_milliseconds: u64) -> bool;

        type Permit;
        /// False if a duty was refused.
        fn is_held(self: &Permit) -> bool;
        fn poll_grant(self: &Permit) -> Result<bool>;
        fn begin_index_build(self: &Permit);

        type SyncDeferral;

        type GroupMember;
        fn wait_for_outcome(self: &mut GroupMember) -> Outcome;

        /// See [`pailfs_duckdb::writer::commit::CommitGate`].
        type CommitGate;
        fn start_commit_gate(writer: &Writer) -> Box<CommitGate>;
        fn enter_transaction(
            self: &CommitGate,
            connection_id: u64,
            is_inside_task: bool,
        ) -> Result<Box<Permit>>;
        fn record_transaction_start(self: &CommitGate);
        fn record_transaction_end(self: &CommitGate, connection_id: u64, is_refused: bool);
        fn block_starts(self: &CommitGate) -> Result<Box<Permit>>;
        fn lock_commits(self: &CommitGate) -> Result<Box<Permit>>;
        fn lock_row_commits(self: &CommitGate) -> Result<Box<Permit>>;
        fn lock_commits_for_rollback(self: &CommitGate) -> Box<Permit>;
        fn request_commit_permit(self: &CommitGate) -> Result<Box<Permit>>;
        fn lead_checkpoint(self: &CommitGate, must_wait: bool) -> Box<Permit>;
        fn claim_automatic_checkpoint(self: &CommitGate) -> Box<Permit>;
        fn has_index_build(self: &CommitGate) -> bool;
        fn should_share_group(self: &CommitGate) -> bool;
        fn defer_syncs(self: &CommitGate) -> Box<SyncDeferral>;
        fn has_unsynced_header(self: &CommitGate) -> bool;
        fn record_changes(self: &CommitGate, kind: GroupKind);
        fn join_group(self: &CommitGate, connection_id: u64) -> Box<GroupMember>;
        fn get_unsaved_group_id(self: &CommitGate) -> u64;
        fn wait_for_unsaved_group(self: &CommitGate) -> Result<()>;
        fn record_cancellation(self: &CommitGate, message: &str);
        /// Returns a warning for the log, or an empty string.
        fn record_checkpoint_attempt(
            self: &CommitGate,
            wal_bytes: u64,
            limit_bytes: u64,
            blockers: Vec<Blocker>,
        ) -> String;

        type CheckpointWait;
        fn start_wait(
            self: &CommitGate,
            reason: CheckpointReason,
            threshold_count: u32,
        ) -> Box<CheckpointWait>;
        fn start_limit_wait(
            self: &CommitGate,
            limit_bytes: u64,
            is_large: bool,
        ) -> Box<CheckpointWait>;
        /// Returns the error message for the transaction of `blocker`, or an empty one to spare it.
        fn find_cancellation(self: &CheckpointWait, blocker: &Blocker) -> String;
        fn should_attempt(self: &CheckpointWait) -> bool;
        fn wait_for_retry(self: &mut CheckpointWait, blockers: Vec<Blocker>) -> Result<bool>;
        fn start_pause(self: &mut CheckpointWait);
        fn limit_pause(self: &mut CheckpointWait);
        fn pause_clients(self: &mut CheckpointWait);
        fn end_pause(self: &mut CheckpointWait);
    }
}

// SAFETY: The main bridge declares this type under that name, and C++ uses it only by reference.
unsafe impl cxx::ExternType for crate::writer::Writer {
    type Id = cxx::type_id!("pailfs::Writer");
    type Kind = cxx::kind::Opaque;
}
