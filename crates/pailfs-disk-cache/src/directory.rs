//! Exclusive ownership of one numbered subdirectory of a shared cache directory.

use std::fs::{DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

const MAX_SUBDIRECTORY_COUNT: u32 = 4096;

/// A subdirectory that no other cache uses until this value is dropped or the process exits.
pub(crate) struct LockedDirectory {
    path: PathBuf,
    lock: File,
}

impl LockedDirectory {
    /// Locks the lowest-numbered free subdirectory of `parent`, and creates it if necessary.
    pub(crate) fn lock_first_free(parent: &Path) -> io::Result<Self> {
        for number in 0..MAX_SUBDIRECTORY_COUNT {
            let path = parent.join(number.to_string());
            DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
            let lock = File::open(&path)?;
            match lock.try_lock() {
                Ok(()) => return Ok(Self { path, lock }),
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
        Err(io::Error::other(format!("all {MAX_SUBDIRECTORY_COUNT} subdirectories are locked")))
    }

    /// Opens the file `name`, creates it if it is absent, and truncates it to `max_bytes`.
    /// Returns the file and its length.
    pub(crate) fn open_file(&self, name: &str, max_bytes: u64) -> io::Result<(File, u64)> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).mode(0o600);
        let file = options.open(self.path.join(name))?;
        let length = file.metadata()?.len();
        if length > max_bytes {
            file.set_len(max_bytes)?;
        }
        Ok((file, length.min(max_bytes)))
    }
}

impl Drop for LockedDirectory {
    fn drop(&mut self) {
        // Closing is not sufficient: a child process shares the lock between `fork` and `exec`.
        let _ = self.lock.unlock();
    }
}
