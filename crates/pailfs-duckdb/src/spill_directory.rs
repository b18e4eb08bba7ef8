//! The `temp_directory` of one DuckDB instance.
//!
//! Invariants:
//!
//! - The directory has mode 0700, and no other instance uses it.
//! - Its owner holds a `flock` on it while it has files. Only a holder of that lock removes a
//!   directory, so those of killed processes are removed, and those of live ones never are.

use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{env, process};

use parking_lot::Mutex;
use rustix::fs::{Access, access};
use rustix::process::geteuid;

use crate::file_names::SPILL_SUFFIX;

const NAME_PREFIX: &str = "pailfs-spill-";

/// A directory that is created at its first use, and removed when this value is dropped.
pub struct SpillDirectory {
    path: PathBuf,
    owner_pid: u32,
    locked_directory: Mutex<Option<File>>,
}

impl SpillDirectory {
    /// Chooses a path in `cache_directory`, or in the temporary directory if that is not writable,
    /// and removes the abandoned spill directories beside it.
    pub fn new(cache_directory: &Path) -> Self {
        let parent = choose_parent(cache_directory);
        for entry in fs::read_dir(&parent).into_iter().flatten().flatten() {
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(NAME_PREFIX) && name.ends_with(SPILL_SUFFIX) {
                drop(remove_if_unlocked(&entry.path()));
            }
        }
        let name = format!("{NAME_PREFIX}{:016x}{SPILL_SUFFIX}", generate_id());
        Self { path: parent.join(name), owner_pid: process::id(), locked_directory: None.into() }
    }

    /// Returns the directory's path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Creates and locks the directory, and does so again if it has been deleted.
    pub fn create_if_absent(&self) -> io::Result<()> {
        let mut locked_directory = self.locked_directory.lock();
        // Another process can remove the directory until it is locked.
        while !locked_directory.as_ref().is_some_and(|file| is_at_path(file, &self.path)) {
            *locked_directory = None;
            create_private_directories(&self.path)?;
            if is_foreign(&self.path) {
                return Err(io::Error::other("it is a link, or belongs to another user"));
            }
            match File::open(&self.path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                // On a file system without locks, no other process can remove the directory.
                result => drop(locked_directory.insert(result?).lock()),
            }
        }
        Ok(())
    }
}

impl Drop for SpillDirectory {
    fn drop(&mut self) {
        // A forked child inherits this value.
        if process::id() == self.owner_pid && self.locked_directory.get_mut().is_some() {
            drop(fs::remove_dir_all(&self.path));
        }
    }
}

/// A forked child inherits the keys of `RandomState`, so the process and the time are hashed.
fn generate_id() -> u64 {
    RandomState::new().hash_one((process::id(), pailfs_client::read_clock()))
}

/// If no candidate is writable, as on a full disk, only a query that spills fails.
fn choose_parent(cache_directory: &Path) -> PathBuf {
    let cache_directory = match (cache_directory.strip_prefix("~"), env::home_dir()) {
        (Ok(relative_path), Some(home)) => home.join(relative_path),
        _ => cache_directory.to_owned(),
    };
    let is_writable = |path: &Path| {
        create_private_directories(path).is_ok()
            && access(path, Access::WRITE_OK | Access::EXEC_OK).is_ok()
    };
    let fallback = env::temp_dir().join(format!("pailfs-{}", geteuid().as_raw()));
    if !is_writable(&cache_directory) && is_writable(&fallback) && !is_foreign(&fallback) {
        return fallback;
    }
    cache_directory
}

fn create_private_directories(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn is_foreign(path: &Path) -> bool {
    fs::symlink_metadata(path)
        .is_ok_and(|status| !status.is_dir() || status.uid() != geteuid().as_raw())
}

fn is_at_path(file: &File, path: &Path) -> bool {
    let get_id = |status: fs::Metadata| (status.dev(), status.ino());
    matches!((file.metadata().map(get_id), fs::metadata(path).map(get_id)), (Ok(a), Ok(b)) if a == b)
}

fn remove_if_unlocked(path: &Path) -> io::Result<()> {
    if is_foreign(path) {
        return Ok(());
    }
    let directory = File::open(path)?;
    directory.try_lock()?;
    let result = if is_at_path(&directory, path) { fs::remove_dir_all(path) } else { Ok(()) };
    // A child that was forked meanwhile would otherwise keep the lock.
    directory.unlock().and(result)
}
