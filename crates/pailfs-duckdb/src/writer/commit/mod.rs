//! The commit path of the extension's writer. See journal/group-commit.md.
//!
//! DuckDB applies a commit or a checkpoint in memory, and writes its bytes. Its sync is deferred
//! (`deferred_syncs`), and one thread runs it for a whole group. `machine` has the state and the
//! decisions, and does no I/O and no waiting. `gate` adds the threads, and `simulation` replaces them.
//!
//! Invariants:
//!
//! - At most one group of commits is unsaved. Nothing is applied during its sync, so it is exactly one
//!   version. That sync follows the sync of an earlier checkpoint.
//! - No transaction starts with a snapshot that has an unsaved commit.
//! - Each member gets the outcome of its group. The first group that is not saved is the last.
//! - An interrupt of a member fails no other connection.

mod checkpoint_wait;
mod deferred_syncs;
mod gate;
mod group_delay;
mod machine;
mod route;
#[cfg(test)]
mod simulation;
mod wal_limit;

use pailfs_client::{Error, ErrorKind, Result};

pub use self::checkpoint_wait::{
    Blocker, CheckpointReason, CheckpointWait, count_thresholds, should_wait_before_alter,
};
pub use self::deferred_syncs::{DeferredSyncs, SyncDeferral};
pub use self::gate::{CommitGate, GroupMember, Permit};
pub use self::machine::{Access, GroupKind};
pub use self::route::{ChangeSummary, Route, WalState, choose_route};
pub use self::wal_limit::{CheckpointStatus, LimitedCommit, get_default_wal_limit};

/// The result of a commit that DuckDB has applied.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// The commit is in the bucket.
    Saved,
    /// The commit is not in the bucket, and never will be.
    NotSaved(Error),
    /// The commit may be in the bucket, now or later.
    Unknown(Error),
}

impl Outcome {
    /// Converts the result of a sync that has been sent. It reports a fence only if it has saved
    /// nothing.
    fn from_sync(result: Result<()>) -> Self {
        match result {
            Ok(()) => Self::Saved,
            Err(error) if error.kind == ErrorKind::Fenced => Self::NotSaved(error),
            Err(error) => Self::Unknown(error),
        }
    }
}

/// The writer's first failure, after which it changes no file.
pub trait FailureState: Send + Sync {
    /// Returns that failure, if there is one.
    fn check_failure(&self) -> Result<()>;

    /// Ends the writer and its blocked calls, unless it has ended. Returns its first failure.
    fn record_failure(&self, error: Error) -> Error;

    /// Whether this process is a forked child, in which another thread can have left any lock held.
    fn is_inherited(&self) -> bool {
        false
    }
}
