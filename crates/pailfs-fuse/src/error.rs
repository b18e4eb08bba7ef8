//! Mount errors, and the one place where file layer errors become errnos.

use std::io;
use std::path::PathBuf;

use fuser::Errno;

/// Why a mount cannot start or end.
#[derive(Debug, thiserror::Error)]
pub enum MountError {
    /// The kernel has no FUSE support, a container does not expose it, or the user may not use it.
    #[error(
        "cannot open the FUSE device /dev/fuse: {0}; load the fuse module or give the container the device, and give this user read and write access to it"
    )]
    Device(io::Error),
    /// The mountpoint cannot be used.
    #[error("mountpoint {path:?} is in use: {cause}")]
    InUse {
        /// The mountpoint.
        path: PathBuf,
        /// What occupies it.
        cause: &'static str,
    },
    /// A system call on the mountpoint failed.
    #[error("cannot {action} mountpoint {path:?}: {cause}")]
    Io {
        /// What was attempted.
        action: &'static str,
        /// The mountpoint.
        path: PathBuf,
        /// The system's error.
        cause: io::Error,
    },
}

/// An errno for the kernel.
#[derive(Debug)]
pub(crate) struct FuseError(pub Errno);

pub(crate) type FuseResult<T> = Result<T, FuseError>;

impl From<Errno> for FuseError {
    fn from(errno: Errno) -> Self {
        Self(errno)
    }
}

impl From<io::Error> for FuseError {
    fn from(error: io::Error) -> Self {
        Self(error.into())
    }
}

impl From<pailfs_vfs::Error> for FuseError {
    fn from(error: pailfs_vfs::Error) -> Self {
        use pailfs_vfs::Error;
        Self(match error {
            Error::NotFound => Errno::ENOENT,
            Error::AlreadyExists => Errno::EEXIST,
            Error::InvalidName => Errno::ENAMETOOLONG,
            Error::TooManyFiles => Errno::ENOSPC,
            Error::FileTooLarge => Errno::EFBIG,
            // Not ENOENT, which DuckDB takes for "no WAL". And DuckDB keeps committing after a
            // sync that fails with anything but EIO.
            Error::SnapshotReleased(_) | Error::Engine(_) => Errno::EIO,
        })
    }
}
