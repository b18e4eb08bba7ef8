//! Exclusive ownership of one numbered subdirectory of a shared cache directory.

use std::fs::{DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

const MAX_SUBDIRECTORY_COUNT: u32 = 4096;

/// A subdirectory that no other cache uses until this value is dropped or the process exits.
pub(crate) struct LockedDirectory {
    path: PathBuf,
    _lock: File,
}

impl LockedDirectory {
    /// Locks the lowest-numbered free subdirectory of `parent`, and creates it if necessary.
    pub(crate) fn lock_first_free(parent: &Path) -> io::Result<Self> {
        for number in 0..MAX_SUBDIRECTORY_COUNT {
            let path = parent.join(number.to_string());
            DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
            let lock = File::open(&path)?;
            match lock.try_lock() {
                Ok(()) => return Ok(Self { path, _lock: lock }),
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
        Err(io::Error::other(format!("all {MAX_SUBDIRECTORY_COUNT} subdirectories are locked")))
    }

    /// Creates the file `name` with mode 0600 if it is absent, and returns its path.
    pub(crate) fn create_file(&self, name: &str) -> io::Result<PathBuf> {
        let path = self.path.join(name);
        OpenOptions::new().append(true).create(true).mode(0o600).open(&path)?;
        Ok(path)
    }
}
