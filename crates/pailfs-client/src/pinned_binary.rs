//! Keeps the `pailfs` binary that has worked for this process, after an upgrade replaces its file.
//!
//! A loaded extension cannot be replaced, and another release's binary may not speak its protocol.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::os::fd::{IntoRawFd, RawFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{Access, access};
use rustix::io::fcntl_dupfd_cloexec;

use crate::DaemonCommand;
use crate::embedded_binary::find_embedded_binary;

/// A lower descriptor would be replaced by a child's standard stream.
pub(crate) const MIN_DESCRIPTOR: RawFd = 3;
/// A forked child can inherit a lock that no thread will release.
pub(crate) const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// A device and an inode.
type FileId = (u64, u64);

/// The descriptors are never closed, since the host may have closed and reused their numbers.
static PINNED_BINARIES: Mutex<BTreeMap<PathBuf, (RawFd, FileId)>> = Mutex::new(BTreeMap::new());

/// The binary of one start of a daemon.
pub(crate) enum Binary {
    /// The content of the binary inside a released extension.
    Embedded(&'static [u8]),
    /// The path under `/proc` of a pinned file that has been replaced.
    Replaced(PathBuf),
    /// The file at this path, which is not pinned yet.
    Unpinned(PathBuf, File),
    /// The pinned file is still at its path, or there is no file that can be pinned.
    Unchanged,
}

fn get_file_id(metadata: Metadata) -> FileId {
    (metadata.dev(), metadata.ino())
}

fn has_id(path: &Path, id: FileId) -> bool {
    fs::metadata(path).is_ok_and(|metadata| get_file_id(metadata) == id)
}

/// Returns the path of `descriptor`, unless the host has closed it.
fn find_pinned_path((descriptor, id): (RawFd, FileId)) -> Option<PathBuf> {
    Some(PathBuf::from(format!("/proc/self/fd/{descriptor}"))).filter(|path| has_id(path, id))
}

/// Returns the paths at which the system looks for the binary of `command`, in order.
fn list_candidates(command: &DaemonCommand) -> Vec<PathBuf> {
    let base = command.working_directory.clone().unwrap_or_default();
    if command.binary.components().count() > 1 {
        return vec![base.join(&command.binary)];
    }
    let search_path = command.environment.get(OsStr::new("PATH")).cloned().unwrap_or_default();
    let directories = std::env::split_paths(&search_path);
    directories.map(|directory| base.join(directory).join(&command.binary)).collect()
}

/// Opens `path`, unless it is a script, whose interpreter could not open a close-on-exec descriptor.
fn open_executable(path: &Path) -> Option<File> {
    let (file, mut magic) = (File::open(path).ok()?, [0; 4]);
    file.read_exact_at(&mut magic, 0).ok()?;
    (magic == *b"\x7fELF").then_some(file)
}

impl Binary {
    pub(crate) fn find(command: &DaemonCommand) -> Self {
        if let Some(content) = find_embedded_binary(&command.binary) {
            return Self::Embedded(content);
        }
        for path in list_candidates(command) {
            let pins = PINNED_BINARIES.try_lock_for(LOCK_TIMEOUT);
            if let Some(pin @ (_, id)) = pins.and_then(|pins| pins.get(&path).copied())
                && let Some(pinned_path) = find_pinned_path(pin)
            {
                return if has_id(&path, id) {
                    Self::Unchanged
                } else {
                    Self::Replaced(pinned_path)
                };
            }
            if path.is_file() && access(&path, Access::EXEC_OK).is_ok() {
                let file = open_executable(&path);
                return file.map_or(Self::Unchanged, |file| Self::Unpinned(path, file));
            }
        }
        Self::Unchanged
    }

    /// Makes later starts run this file. Call it once its daemon has accepted a session, so that a
    /// wrong binary can still be replaced.
    pub(crate) fn pin_file(self) {
        if let Self::Unpinned(path, file) = self
            && let Ok(id) = file.metadata().map(get_file_id)
            && let Ok(descriptor) = fcntl_dupfd_cloexec(&file, MIN_DESCRIPTOR)
            && let Some(mut pins) = PINNED_BINARIES.try_lock_for(LOCK_TIMEOUT)
            && pins.get(&path).copied().and_then(find_pinned_path).is_none()
        {
            pins.insert(path, (descriptor.into_raw_fd(), id));
        }
    }
}
