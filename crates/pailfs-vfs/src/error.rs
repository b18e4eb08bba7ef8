//! File layer errors.

use pailfs_engine::Version;

use crate::namespace::{MAX_FILE_BYTES, MAX_FILE_COUNT, MAX_NAME_BYTES};

/// The result of a file operation.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a file operation failed.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// No file has that name or id.
    #[error("the file does not exist")]
    NotFound,
    /// A file has that name.
    #[error("the file already exists")]
    AlreadyExists,
    /// The name cannot be an entry of a directory.
    #[error(
        "a file name must have 1 to {MAX_NAME_BYTES} bytes, no '/' or NUL, and must not be '.' or '..'"
    )]
    InvalidName,
    /// The volume has its maximum number of files.
    #[error("a volume holds at most {MAX_FILE_COUNT} files")]
    TooManyFiles,
    /// The file would exceed the maximum size.
    #[error("a file holds at most {MAX_FILE_BYTES} bytes")]
    FileTooLarge,
    /// The snapshot is no longer retained.
    #[error(
        "snapshot {0} has expired and has been released: it was unused, or superseded for longer than the lease duration, or its lease has ended"
    )]
    SnapshotReleased(Version),
    /// The chunk store failed.
    #[error(transparent)]
    Engine(#[from] pailfs_engine::Error),
}
