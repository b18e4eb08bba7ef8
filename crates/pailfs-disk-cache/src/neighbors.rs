//! The other caches in a shared directory: their disk usage, and the removal of idle ones.
//!
//! Only files with the names that a cache creates are counted, truncated or removed.

use std::fs::{self, Metadata, OpenOptions};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::claim::{CLAIM_FILE_NAME, Claim, get_file_age};
use crate::directory::{LockedDirectory, MARKER_SUFFIX, is_cache_name, list_subdirectories};
use crate::files::{STRIPE_COUNT, is_data_file, is_index_file};
use crate::{LARGE_SLOT_BYTES, MIN_CAPACITY_BYTES};

/// A cache that no process has opened for this long is removed.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(7 * 24 * 60 * 60);

pub(crate) struct Neighbor {
    path: PathBuf,
    /// 0 if it is unknown.
    pub(crate) limit_bytes: u64,
    /// The claim of a running cache, or the measured disk usage of an idle one.
    pub(crate) used_bytes: u64,
    /// `None` if the cache is running.
    pub(crate) idle_duration: Option<Duration>,
}

/// Returns the caches beside `own_path`, the longest idle first. Removes the expired ones.
pub(crate) fn scan_neighbors(own_path: &Path) -> io::Result<Vec<Neighbor>> {
    let parent = own_path.parent().unwrap_or(own_path);
    let mut neighbors = Vec::new();
    // A subdirectory that cannot be read is being removed, or belongs to another user.
    for name in list_subdirectories(parent)? {
        let path = parent.join(&name);
        if is_cache_name(&name)
            && path != own_path
            && let Ok(neighbor) = inspect_neighbor(path)
        {
            if neighbor.idle_duration > Some(MAX_IDLE_DURATION) {
                drop(truncate_idle_cache(&neighbor.path, 0));
            } else {
                neighbors.push(neighbor);
            }
        }
    }
    neighbors.sort_by_key(|neighbor| std::cmp::Reverse(neighbor.idle_duration));
    Ok(neighbors)
}

/// Truncates the idle caches among `neighbors`, in order, to a total of at most `max_bytes`.
pub(crate) fn truncate_idle_caches(neighbors: &[Neighbor], max_bytes: u64) -> io::Result<()> {
    let idle_caches = neighbors.iter().filter(|neighbor| neighbor.idle_duration.is_some());
    let total_bytes: u64 = idle_caches.clone().map(|neighbor| neighbor.used_bytes).sum();
    let mut excess_bytes = total_bytes.saturating_sub(max_bytes);
    for neighbor in idle_caches {
        let freed_bytes = excess_bytes.min(neighbor.used_bytes);
        if freed_bytes > 0 {
            match truncate_idle_cache(&neighbor.path, neighbor.used_bytes - freed_bytes) {
                // Another process has removed it concurrently.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        excess_bytes -= freed_bytes;
    }
    Ok(())
}

fn inspect_neighbor(path: PathBuf) -> io::Result<Neighbor> {
    let is_running = LockedDirectory::lock_shared(path.clone())?.is_none();
    let claim = Claim::read_from(&path);
    let used_bytes = match claim {
        Some(claim) if is_running => claim.claimed_bytes,
        _ => sum_disk_usage(&list_cache_files(&path)?),
    };
    let last_use = fs::metadata(path.join(CLAIM_FILE_NAME)).or_else(|_| fs::metadata(&path))?;
    let idle_duration = (!is_running).then(|| get_file_age(&last_use));
    let limit_bytes = claim.map_or(0, |claim| claim.limit_bytes);
    Ok(Neighbor { path, limit_bytes, used_bytes, idle_duration })
}

/// Shortens the data files in `path` until the cache occupies at most `max_bytes`, or removes it if
/// too little would remain. Has no effect on a running cache.
fn truncate_idle_cache(path: &Path, max_bytes: u64) -> io::Result<()> {
    let Some(_lock) = LockedDirectory::lock_shared(path.to_owned())? else { return Ok(()) };
    loop {
        let files = list_cache_files(path)?;
        let used_bytes = sum_disk_usage(&files);
        let data_files = files.iter().filter(|(name, _)| is_data_file(name));
        let longest_file = data_files.max_by_key(|(_, metadata)| metadata.len());
        match longest_file.filter(|(_, metadata)| metadata.len() > 0) {
            _ if max_bytes > 0 && used_bytes <= max_bytes => return Ok(()),
            Some((name, metadata)) if max_bytes >= MIN_CAPACITY_BYTES => {
                let stripe_excess_bytes = (used_bytes - max_bytes) / u64::from(STRIPE_COUNT);
                let removed_bytes = stripe_excess_bytes.max(LARGE_SLOT_BYTES.into());
                let file = OpenOptions::new().write(true).open(path.join(name))?;
                file.set_len(metadata.len().saturating_sub(removed_bytes))?;
            }
            _ => {
                files.iter().try_for_each(|(name, _)| fs::remove_file(path.join(name)))?;
                // This fails if the subdirectory also holds files that no cache has created.
                drop(fs::remove_dir(path));
                return Ok(());
            }
        }
    }
}

fn list_cache_files(path: &Path) -> io::Result<Vec<(String, Metadata)>> {
    let describe_file = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        let is_cache_file = name == CLAIM_FILE_NAME
            || is_data_file(&name)
            || is_index_file(&name)
            || name.ends_with(MARKER_SUFFIX);
        let metadata = entry.metadata().ok()?;
        (is_cache_file && metadata.is_file()).then_some((name, metadata))
    };
    Ok(fs::read_dir(path)?.flatten().filter_map(describe_file).collect())
}

fn sum_disk_usage(files: &[(String, Metadata)]) -> u64 {
    files.iter().map(|(_, metadata)| metadata.blocks() * 512).sum()
}
