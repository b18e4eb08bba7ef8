//! Operations on all files of a volume: import, export, copy, restore, repair and verify.
//!
//! Each can be cancelled by dropping its future. Import and restore publish with one commit at their
//! end, so a reader sees all of their changes or none.

mod branch;
mod chunk_output;
mod copy;
mod database_name;
mod export;
mod follow;
mod import;
mod intact_version;
mod join;
mod output_file;
mod promotion;
mod recovery;
mod repair;
mod repair_plan;
mod replace;
mod restore;
mod sessions;
mod source_file;
mod verify;

use std::io;
use std::path::{Path, PathBuf};

pub use branch::{BranchPublication, create_branch};
pub use copy::{CopyRecord, CopySource};
pub use database_name::KeptName;
pub use export::{check_name_unused, export_and_delete_logs, export_files, move_files, stage_file};
pub use follow::{FollowOptions, Follower, FollowerState, FollowerStatus};
pub use import::ImportSource;
pub use promotion::{PromotionReport, build_promotion_options, promote_replica};
pub use recovery::{Recovery, RestoreReport};
pub use repair::{RepairOutcome, RepairReport};
pub use restore::RestoreSource;
pub use verify::{AffectedRange, DamagedObject, VerifyReport, verify_files};

/// Receives the progress of an operation.
pub trait Progress {
    /// Announces the number of bytes that the operation will process.
    fn set_total_bytes(&self, byte_count: u64);
    /// Reports that `byte_count` further bytes have been processed.
    fn add_completed_bytes(&self, byte_count: u64);
}

/// What a copy or an import has changed.
#[derive(Debug)]
pub struct ReplacementReport {
    /// The content size of the chunks that differed.
    pub copied_bytes: u64,
    /// Set if the database has another name in the volume than in the source.
    pub kept_name: Option<KeptName>,
}

/// Why an import or an export failed.
#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    /// An operation on a local file failed.
    #[error("cannot {action} {path:?}: {cause}")]
    Io {
        /// The operation.
        action: &'static str,
        /// The local file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A local file is not what the operation requires.
    #[error("{path:?} {reason}")]
    Refused {
        /// The local file.
        path: PathBuf,
        /// A sentence whose subject is `path`.
        reason: &'static str,
    },
    /// The file layer failed.
    #[error(transparent)]
    File(#[from] crate::Error),
    /// The chunk store failed.
    #[error(transparent)]
    Engine(#[from] pailfs_engine::Error),
}

type TransferResult<T> = Result<T, TransferError>;

fn describe_io_error(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> TransferError {
    move |cause| TransferError::Io { action, path: path.to_owned(), cause }
}

fn refuse_path<T>(path: &Path, reason: &'static str) -> TransferResult<T> {
    Err(TransferError::Refused { path: path.to_owned(), reason })
}

/// Starts `operation` on a thread that may block, and returns a future of its result.
fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> impl Future<Output = io::Result<T>> {
    let task = tokio::task::spawn_blocking(operation);
    async { task.await? }
}
