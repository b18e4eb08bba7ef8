//! The directory of `--cache-dir`, and the disk cache in it. A full or failed disk fails neither.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result, ensure};
use pailfs_duckdb::MemoryBudget;
use pailfs_engine::{CacheOwner, DiskCache, Options, VersionSelector, is_disk_fault};
use pailfs_store::VolumeUrl;
use rustix::fs::{Access, access};
use rustix::process::geteuid;
use rustix::system::sysinfo;
use sha2::{Digest, Sha256};

use crate::commands::daemon_arguments::{DaemonArguments, MIN_MEMORY_LIMIT};

const DEFAULT_CACHE_BYTES: u64 = 20 << 30;
/// By default, a cache on tmpfs gets this fraction of the machine's or the container's memory.
const TMPFS_MEMORY_DIVISOR: u64 = 16;
const CHUNKS_NAME: &str = "chunks";
/// The entries that a daemon or a mount creates in a cache directory.
const ENTRY_NAMES: [&str; 3] = [CHUNKS_NAME, "logs", "pailfs.log"];

/// Returns an absolute path. If the disk is full, the disk cache creates the directory later.
///
/// The default directory is replaced by a temporary one if it is unusable, as in a read-only home.
/// Returns `None` if that is unusable too.
pub fn create_cache_directory(arguments: &DaemonArguments) -> Result<Option<PathBuf>> {
    let default = dirs::cache_dir().map(|directory| directory.join("pailfs"));
    // The extension passes the default directory as an argument.
    if let Some(directory) = &arguments.cache_dir
        && arguments.cache_dir != default
    {
        return claim_directory(directory).map(Some);
    }
    let temporary = std::env::temp_dir().join(format!("pailfs-{}", geteuid().as_raw()));
    let temporary = Some(temporary).filter(|directory| !is_foreign(directory));
    Ok(default.into_iter().chain(temporary).find_map(|directory| claim_directory(&directory).ok()))
}

/// Returns `directory`, or this user's subdirectory of it if another user's entries are there.
fn claim_directory(directory: &Path) -> Result<PathBuf> {
    let has_foreign_entry =
        |directory: &Path| ENTRY_NAMES.iter().any(|name| is_foreign(&directory.join(name)));
    let mut directory = absolute(directory)?;
    if has_foreign_entry(&directory) {
        directory.push(format!("user-{}", geteuid().as_raw()));
        ensure!(
            !is_foreign(&directory) && !has_foreign_entry(&directory),
            "cache directory {directory:?} belongs to another user"
        );
    }
    let check_access = |()| Ok(access(&directory, Access::WRITE_OK | Access::EXEC_OK)?);
    match create_private_directories(&directory).and_then(check_access) {
        Err(error) if is_disk_fault(&error, &directory.join(CHUNKS_NAME)) => {}
        result => result.with_context(|| format!("cannot create cache directory {directory:?}"))?,
    }
    Ok(directory)
}

fn is_foreign(path: &Path) -> bool {
    fs::symlink_metadata(path).is_ok_and(|metadata| metadata.uid() != geteuid().as_raw())
}

pub fn create_private_directories(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Returns the size limit of the disk cache in `cache_directory`.
///
/// On tmpfs the cache is memory, so the default follows the memory's size. In a container it is also
/// taken from `options.memory_limit`, which the container's limit has been divided into.
fn choose_cache_size(
    cache_directory: &Path,
    arguments: &DaemonArguments,
    options: &mut Options,
) -> u64 {
    if arguments.cache_size.is_some() || !DiskCache::is_in_memory(cache_directory) {
        return arguments.cache_size.map_or(DEFAULT_CACHE_BYTES, |size| size.as_u64());
    }
    let (system, budget) = (sysinfo(), MemoryBudget::find());
    let machine_bytes = system.totalram * u64::from(system.mem_unit);
    let memory_bytes = budget.map_or(machine_bytes, |budget| budget.limit_bytes.min(machine_bytes));
    let cache_bytes = DEFAULT_CACHE_BYTES.min(memory_bytes / TMPFS_MEMORY_DIVISOR);
    if budget.is_some() {
        let remaining_bytes = options.memory_limit - cache_bytes.min(options.memory_limit / 2);
        options.memory_limit = remaining_bytes.max(MIN_MEMORY_LIMIT.as_u64());
    }
    cache_bytes
}

/// Identifies the cached data. It includes the selected version, whose sweep would otherwise remove
/// the chunks of all other versions.
pub fn format_cache_name(url: &VolumeUrl, arguments: &DaemonArguments) -> String {
    match arguments.version.get_selector() {
        VersionSelector::Named(name) => format!("{url}\n{name}"),
        VersionSelector::At(_) | VersionSelector::Version(_) => format!("{url}\n/history"),
        VersionSelector::Latest => url.to_string(),
    }
}

/// Returns the disk cache's partition for a process's open volume `index` with `cache_name`. The hash
/// is cryptographic, so that no one can choose a URL that has another volume's partition.
pub fn compute_partition(cache_name: &str, index: u32) -> u64 {
    let hash = Sha256::new_with_prefix(index.to_le_bytes()).chain_update(cache_name).finalize();
    u64::from_le_bytes(*hash.first_chunk().expect("SHA-256 has 32 bytes"))
}

/// Opens the disk cache, and reduces `options.memory_limit` if the cache counts toward it.
pub async fn open_disk_cache(
    cache_directory: &Path,
    url: &VolumeUrl,
    bucket: Option<String>,
    arguments: &DaemonArguments,
    options: &mut Options,
) -> Result<DiskCache> {
    let owner = CacheOwner {
        volume: format_cache_name(url, arguments),
        bucket,
        role: if arguments.writer { "writer" } else { "reader" },
    };
    let capacity_bytes = choose_cache_size(cache_directory, arguments, options);
    DiskCache::open(&cache_directory.join(CHUNKS_NAME), owner, capacity_bytes)
        .await
        .with_context(|| format!("cannot open the cache in {cache_directory:?}"))
}
