//! Exclusive ownership of one subdirectory of a shared cache directory.
//!
//! A subdirectory is named `<hash of its first volume>-<role>-<number>`. Its owner holds an exclusive
//! `flock` on it. Other processes take a shared one while they inspect or truncate it, so an owner
//! that is starting can tell them from a running owner.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, RenameFlags, fchmod, openat, renameat_with, statat, unlinkat,
};
use rustix::io::Errno;
use rustix::process::geteuid;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const MARKER_SUFFIX: &str = ".bucket";
const MAX_SUBDIRECTORY_COUNT: u32 = 4096;
/// A starting owner waits 2 s for the shared locks of other processes.
const MAX_LOCK_ATTEMPT_COUNT: u32 = 200;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Selects the subdirectory of a cache, so that a restarted process finds its previous contents.
#[derive(Clone)]
pub struct CacheOwner {
    /// Identifies the first volume whose data is cached.
    pub volume: String,
    /// Identifies the further volumes that the cache can get. `None` if it gets no other.
    pub bucket: Option<String>,
    /// Distinguishes processes of one volume that read different parts of it.
    pub role: &'static str,
}

impl CacheOwner {
    /// Returns the name of the empty file that marks a subdirectory with several volumes.
    fn format_marker_name(&self) -> Option<String> {
        let hash = xxh3_64(format!("{} {}", self.bucket.as_ref()?, self.role).as_bytes());
        Some(format!("{hash:016x}{MARKER_SUFFIX}"))
    }
}

/// A `flock` on a subdirectory, held until this value is dropped or the process exits.
pub(crate) struct LockedDirectory {
    pub(crate) path: PathBuf,
    pub(crate) lock: File,
}

impl LockedDirectory {
    /// Locks a free subdirectory of `owner` in `parent`, preferably one with several volumes. If there
    /// is none, adopts a free one of another role of the same volume, or creates one.
    pub(crate) fn lock_for_owner(parent: &Path, owner: &CacheOwner) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(parent)?;
        let volume_prefix = format!("{:016x}-", xxh3_64(owner.volume.as_bytes()));
        let role_prefix = format!("{volume_prefix}{}-", owner.role);
        let mut role_paths =
            (0..MAX_SUBDIRECTORY_COUNT).map(|number| parent.join(format!("{role_prefix}{number}")));

        let mut names = list_subdirectories(parent)?;
        let marker_name = owner.format_marker_name();
        let has_marker = |name: &String| {
            marker_name.as_ref().is_some_and(|marker| parent.join(name).join(marker).exists())
        };
        names.retain(|name| name.starts_with(&volume_prefix) || has_marker(name));
        names.sort_by_cached_key(|name| {
            (!has_marker(name), !name.starts_with(&role_prefix), name.clone())
        });
        for name in names {
            let Some(mut directory) = Self::lock_exclusive(parent.join(&name))? else { continue };
            // If the rename fails, the subdirectory is equally usable under its current name.
            if !name.starts_with(&role_prefix)
                && let Some(path) = role_paths.find(|path| !path.exists())
                && renameat_with(CWD, &directory.path, CWD, &path, RenameFlags::NOREPLACE).is_ok()
            {
                directory.path = path;
            }
            return Ok(directory);
        }
        for path in role_paths {
            match DirBuilder::new().mode(0o700).create(&path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => continue,
                result => result?,
            }
            if fs::metadata(&path).is_ok_and(|metadata| metadata.uid() != geteuid().as_raw()) {
                fs::remove_dir(&path)?;
                return Err(io::Error::other("its file system gives new files to another user"));
            }
            if let Some(directory) = Self::lock_exclusive(path)? {
                return Ok(directory);
            }
        }
        Err(io::Error::other(format!("all {MAX_SUBDIRECTORY_COUNT} subdirectories are locked")))
    }

    /// Prevents an owner from starting in `path`. Returns `None` if one is running, or if `path`
    /// belongs to another user.
    pub(crate) fn lock_shared(path: PathBuf) -> io::Result<Option<Self>> {
        let Some(lock) = open_own_directory(&path)? else { return Ok(None) };
        Ok(is_acquired(lock.try_lock_shared())?.then(|| Self { path, lock }))
    }

    /// Returns `None` if `path` has a running owner, belongs to another user, or was removed.
    fn lock_exclusive(path: PathBuf) -> io::Result<Option<Self>> {
        let lock = match open_own_directory(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => result?,
        };
        let Some(directory) = lock.map(|lock| Self { lock, path }) else { return Ok(None) };
        for _ in 0..MAX_LOCK_ATTEMPT_COUNT {
            if is_acquired(directory.lock.try_lock())? {
                return Ok(directory.is_linked().then_some(directory));
            }
            if !is_acquired(directory.lock.try_lock_shared())? {
                break;
            }
            directory.lock.unlock()?;
            std::thread::sleep(LOCK_RETRY_INTERVAL);
        }
        Ok(None)
    }

    pub(crate) fn create_bucket_marker(&self, owner: &CacheOwner) -> io::Result<()> {
        owner.format_marker_name().map_or(Ok(()), |name| self.open_file(&name, 0).map(drop))
    }

    /// Returns whether `path` still refers to the locked directory.
    pub(crate) fn is_linked(&self) -> bool {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        let identities = [fs::metadata(&self.path), self.lock.metadata()];
        matches!(identities.map(|result| result.map(get_identity)), [Ok(a), Ok(b)] if a == b)
    }

    /// Opens the file `name`, creates it if it is absent, and truncates it to `max_bytes`.
    /// Returns the file and its length.
    pub(crate) fn open_file(&self, name: &str, max_bytes: u64) -> io::Result<(File, u64)> {
        // Relative to the descriptor: after a recursive delete, `path` can have another owner.
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::CLOEXEC;
        let status = statat(&self.lock, name, AtFlags::SYMLINK_NOFOLLOW);
        // A file that another user owns is replaced, because that user can still have it open.
        if status.is_ok_and(|status| status.st_uid != geteuid().as_raw()) {
            unlinkat(&self.lock, name, AtFlags::empty())?;
        }
        let file = File::from(openat(&self.lock, name, flags, Mode::RUSR | Mode::WUSR)?);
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

/// Opens the directory `path` and makes it private. Returns `None` if it belongs to another user.
fn open_own_directory(path: &Path) -> io::Result<Option<File>> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let directory = match openat(CWD, path, flags, Mode::empty()) {
        Err(Errno::ACCESS) => return Ok(None),
        result => File::from(result?),
    };
    let metadata = directory.metadata()?;
    if metadata.uid() != geteuid().as_raw() {
        return Ok(None);
    }
    if metadata.mode() & 0o077 != 0 {
        fchmod(&directory, Mode::RWXU)?;
    }
    Ok(Some(directory))
}

/// Returns the names of the directories in `parent`, without following symbolic links.
pub(crate) fn list_subdirectories(parent: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(parent)?.flatten();
    let directories = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
    Ok(directories.filter_map(|entry| entry.file_name().into_string().ok()).collect())
}

/// Returns whether `name` has the form that `lock_for_owner` creates.
pub(crate) fn is_cache_name(name: &str) -> bool {
    matches!(name.split('-').collect::<Vec<_>>()[..], [hash, _, number]
        if hash.len() == 16 && u64::from_str_radix(hash, 16).is_ok() && is_number(number))
}

pub(crate) fn is_number(text: &str) -> bool {
    text.parse::<u32>().is_ok()
}

fn is_acquired(result: Result<(), TryLockError>) -> io::Result<bool> {
    match result {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
