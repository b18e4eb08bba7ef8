//! Atomic, conditional and durable changes of one file, without a lock.
//!
//! A lock would let a stopped process block every takeover. Instead, a change:
//!
//! 1. creates a directory of its own under [`STAGING_NAME`], with the new body;
//! 2. removes the directories of all other changes of its key;
//! 3. checks its condition;
//! 4. renames the body to the key, or for a delete the key into its directory.
//!
//! Of two changes that overlap, at least one finds the other in step 2. Step 4 of that other change
//! has then either completed, or fails and restarts. So no change lands between steps 3 and 4.

use std::fs::{self, DirEntry, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Mode, OFlags, fchmod, open};
use rustix::process::geteuid;
use xxhash_rust::xxh3::xxh3_64;

/// The subdirectory of a volume that holds changes in progress, and no key.
pub(super) const STAGING_NAME: &str = ".pailfs-staging";
/// A change of any key is removed at this age, since its process has probably died.
const MAX_CHANGE_AGE: Duration = Duration::from_secs(600);

/// Writes `body` to `key` if `is_permitted` returns true for its path, and returns that result.
pub(super) fn write_file(
    root: &Path,
    key: &str,
    body: &[u8],
    is_permitted: impl Fn(&Path) -> io::Result<bool>,
) -> io::Result<bool> {
    let path = root.join(key);
    let directory = path.parent().unwrap_or(root);
    create_durable_directory(root, directory)?;
    let is_written = run_change(root, key, |change| {
        let mut file = File::create(change.get_body_path())?;
        assign_volume_owner(root, &change.get_body_path())?;
        file.write_all(body)?;
        file.sync_all()?;
        // A change that has been removed, or whose condition is false, must not restart the others.
        // On a slow disk, they would otherwise restart each other without end.
        fs::metadata(change.get_body_path())?;
        if !is_permitted(&path)? {
            return Ok(false);
        }
        change.remove_other_changes()?;
        if !is_permitted(&path)? {
            return Ok(false);
        }
        fs::rename(change.get_body_path(), &path).map(|()| true)
    })?;
    // After a false condition, the caller may find the body of its own duplicate request, and
    // report it as saved.
    File::open(directory)?.sync_all()?;
    Ok(is_written)
}

/// Deletes `key`. A missing key counts as deleted.
pub(super) fn delete_file(root: &Path, key: &str) -> io::Result<()> {
    let path = root.join(key);
    if !path.is_file() {
        return Ok(());
    }
    let result = run_change(root, key, |change| {
        change.remove_other_changes()?;
        if path.is_file() { fs::rename(&path, change.get_body_path()) } else { Ok(()) }
    });
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            // Without room for a directory, no other change can start either.
            super::ignore_missing(Change::new(root, key).remove_other_changes())?;
            super::ignore_missing(fs::remove_file(&path))?;
        }
        result => result?,
    }
    File::open(path.parent().unwrap_or(root))?.sync_all()
}

/// Gives `path` to the owner of `root`, and a directory also its mode, if this process is root. The
/// volume's users must be able to use or remove what a `sudo` command has created.
fn assign_volume_owner(root: &Path, path: &Path) -> io::Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    let owner = fs::metadata(root)?;
    // Some file systems and user namespaces refuse these calls.
    lchown(path, Some(owner.uid()), Some(owner.gid())).ok();
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mode = Mode::from_raw_mode(owner.mode());
    open(path, flags, Mode::empty()).and_then(|directory| fchmod(directory, mode)).ok();
    Ok(())
}

/// Creates `path` and its missing ancestors, and returns their count. Existing ones keep their mode.
fn create_owned_directory(root: &Path, path: &Path) -> io::Result<usize> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(path)?;
    for created in path.ancestors().take(missing_count) {
        assign_volume_owner(root, created)?;
    }
    Ok(missing_count)
}

fn create_durable_directory(root: &Path, path: &Path) -> io::Result<()> {
    let missing_count = create_owned_directory(root, path)?;
    let mut parents = path.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Repeats `apply` in a new change until no other change has removed it.
fn run_change<T>(
    root: &Path,
    key: &str,
    apply: impl Fn(&Change) -> io::Result<T>,
) -> io::Result<T> {
    loop {
        let change = Change::create(root, key)?;
        match apply(&change) {
            Err(error) if error.kind() == ErrorKind::NotFound && change.has_target_directory() => {}
            result => return result,
        }
    }
}

struct Change {
    staging_directory: PathBuf,
    /// The start of the directory name of every change of this key.
    key_prefix: String,
    directory: PathBuf,
    target: PathBuf,
}

impl Change {
    fn new(root: &Path, key: &str) -> Self {
        let staging_directory = root.join(STAGING_NAME);
        let key_prefix = format!("{:016x}-", xxh3_64(key.as_bytes()));
        let directory =
            staging_directory.join(format!("{key_prefix}{:016x}", rand::random::<u64>()));
        Self { staging_directory, key_prefix, directory, target: root.join(key) }
    }

    fn create(root: &Path, key: &str) -> io::Result<Self> {
        let change = Self::new(root, key);
        create_owned_directory(root, &change.directory)?;
        Ok(change)
    }

    fn get_body_path(&self) -> PathBuf {
        self.directory.join("body")
    }

    /// Returns false if the volume's directory has been deleted, in which case a restart cannot
    /// succeed.
    fn has_target_directory(&self) -> bool {
        self.target.parent().is_some_and(Path::is_dir)
    }

    fn remove_other_changes(&self) -> io::Result<()> {
        remove_changes(&self.staging_directory, |entry| {
            let has_same_key = entry.file_name().to_string_lossy().starts_with(&self.key_prefix);
            let modified_at = entry.metadata().and_then(|metadata| metadata.modified());
            let age = modified_at.ok().and_then(|time| time.elapsed().ok());
            entry.path() != self.directory && (has_same_key || age > Some(MAX_CHANGE_AGE))
        })
    }
}

/// Removes the changes in `staging_directory` that `is_selected` accepts.
pub(super) fn remove_changes(
    staging_directory: &Path,
    is_selected: impl Fn(&DirEntry) -> bool,
) -> io::Result<()> {
    for entry in fs::read_dir(staging_directory)? {
        let entry = entry?;
        // A file is no change. Another program has created it, such as a file manager.
        if !is_selected(&entry) || entry.file_type().is_ok_and(|kind| !kind.is_dir()) {
            continue;
        }
        match fs::remove_dir_all(entry.path()) {
            // A directory that has been refilled is in step 1, or has completed a delete.
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty) => {}
            result => result?,
        }
    }
    Ok(())
}

impl Drop for Change {
    fn drop(&mut self) {
        // A later change removes what remains.
        fs::remove_dir_all(&self.directory).ok();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    fn replace_body(root: &Path, expected: &str, body: &str) -> bool {
        write_file(root, "key", body.as_bytes(), |path| Ok(fs::read_to_string(path)? == expected))
            .unwrap()
    }

    #[test]
    fn concurrent_increments_are_all_counted() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        fs::write(root.join("key"), "0").unwrap();
        let read_count = || fs::read_to_string(root.join("key")).unwrap().parse::<u32>().unwrap();
        let try_increment = || {
            let count = read_count();
            replace_body(root, &count.to_string(), &(count + 1).to_string())
        };
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| (0..25).for_each(|_| while !try_increment() {}));
            }
        });
        assert_eq!(read_count(), 200);
        assert_eq!(fs::read_dir(root.join(STAGING_NAME)).unwrap().count(), 0);
    }

    #[test]
    fn a_change_whose_condition_is_false_restarts_no_other() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        fs::write(root.join("key"), "new").unwrap();
        let running_change = Change::create(root, "key").unwrap();
        assert!(!replace_body(root, "old", "new"));
        assert!(running_change.directory.exists());
    }

    #[test]
    fn foreign_file_among_the_changes_fails_no_write_and_hides_no_change() {
        let directory = tempfile::tempdir().unwrap();
        let (root, staging_directory) = (directory.path(), directory.path().join(STAGING_NAME));
        fs::write(root.join("key"), "old").unwrap();
        let other_change = Change::create(root, "other").unwrap();
        let foreign_file = File::create(staging_directory.join(".DS_Store")).unwrap();
        foreign_file.set_modified(std::time::UNIX_EPOCH).unwrap();
        assert!(replace_body(root, "old", "new"));
        delete_file(root, "key").unwrap();
        remove_changes(&staging_directory, |_| true).unwrap();
        assert!(!other_change.directory.exists());
        assert_eq!(fs::read_dir(staging_directory).unwrap().count(), 1);
    }

    /// Runs `interfere` between the check and the rename of a write that expects the body `old`.
    fn write_with_pause(interfere: impl Fn(&Path)) -> (bool, Option<String>) {
        let directory = tempfile::tempdir().unwrap();
        let (root, check_count) = (directory.path(), Cell::new(0));
        fs::write(root.join("key"), "old").unwrap();
        let check_then_pause = |path: &Path| {
            let is_permitted = fs::read(path).is_ok_and(|body| body == b"old");
            // The second check is that of step 3.
            if check_count.replace(check_count.get() + 1) == 1 {
                interfere(root);
            }
            Ok(is_permitted)
        };
        let is_written = write_file(root, "key", b"paused", check_then_pause).unwrap();
        (is_written, fs::read_to_string(root.join("key")).ok())
    }

    #[test]
    fn a_write_that_pauses_after_its_check_neither_blocks_nor_overwrites_a_later_change() {
        let outcome = write_with_pause(|root| assert!(replace_body(root, "old", "new")));
        assert_eq!(outcome, (false, Some("new".into())));
        assert_eq!(write_with_pause(|root| delete_file(root, "key").unwrap()), (false, None));
        let outcome = write_with_pause(|root| assert!(!replace_body(root, "other", "new")));
        assert_eq!(outcome, (true, Some("paused".into())));
    }
}
