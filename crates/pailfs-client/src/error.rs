//! The errors of the daemon and its clients.

use serde::{Deserialize, Serialize};

/// The result of a client operation.
pub type Result<T> = std::result::Result<T, Error>;

/// What a caller can do about an error. The text starts the message, and is a stable interface:
/// DuckDB passes on nothing but text, from which the Python package chooses an exception class.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ErrorKind {
    /// An option or a request is invalid.
    #[error("invalid argument")]
    InvalidArgument,
    /// The daemon cannot start, or has failed permanently.
    #[error("daemon failed")]
    DaemonFailed,
    /// The connection to the daemon has ended. A reader can start another daemon.
    #[error("daemon disconnected")]
    Disconnected,
    /// A newer writer has opened the volume. Permanent.
    #[error("writer fenced")]
    Fenced,
    /// The volume has no database, not the named one, or several and none was named.
    #[error("database not found")]
    DatabaseNotFound,
    /// No available snapshot is as new as the request requires.
    #[error("stale snapshot")]
    StaleSnapshot,
    /// The daemon no longer retains the snapshot.
    #[error("snapshot expired")]
    SnapshotExpired,
    /// The user cancelled the query while it was waiting.
    #[error("interrupted")]
    Interrupted,
    /// A read, a write or a WAL replay failed.
    #[error("storage error")]
    Storage,
    /// An idle transaction prevents the checkpoint that a commit needs. The writer stays usable.
    #[error("commit blocked")]
    CommitBlocked,
    /// The volume has a live writer, which the caller did not ask to fence.
    #[error("writer active")]
    WriterActive,
    /// A follower has given the volume other files, under a version that is not above the client's.
    #[error("daemon failed")]
    SeriesReplaced,
}

/// A failure, with a message for the user.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("pailfs: {kind}: {message}")]
pub struct Error {
    /// The class of the failure.
    pub kind: ErrorKind,
    /// The cause.
    pub message: String,
}

impl Error {
    /// Creates an error of `kind`.
    pub fn new(kind: ErrorKind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string() }
    }

    /// Creates the error of a call in a forked child.
    pub fn create_fork_error() -> Self {
        let message = "the database was attached before a fork, and belongs to the parent process: \
                       attach it to a new DuckDB instance in the child";
        Self::new(ErrorKind::InvalidArgument, message)
    }

    /// Creates the error of a call that outlives its attachment.
    pub fn create_detach_error() -> Self {
        Self::new(ErrorKind::Storage, "the database has been detached")
    }
}
