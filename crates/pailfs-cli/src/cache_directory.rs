//! The directory of `--cache-dir`, and the disk cache in it. A full disk fails neither.

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result};
use pailfs_engine::{CacheOwner, DiskCache, is_disk_full};
use pailfs_store::VolumeUrl;

use crate::commands::daemon_arguments::DaemonArguments;

/// Returns the absolute path. If the disk is full, the disk cache creates the directory later.
pub fn create_cache_directory(arguments: &DaemonArguments) -> Result<PathBuf> {
    let directory = arguments.cache_dir.clone().or_else(|| Some(dirs::cache_dir()?.join("pailfs")));
    let directory =
        absolute(directory.context("this user has no home directory; set --cache-dir")?)?;
    match create_private_directories(&directory) {
        Err(error) if is_disk_full(&error) => {}
        result => result.with_context(|| format!("cannot create cache directory {directory:?}"))?,
    }
    Ok(directory)
}

pub fn create_private_directories(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

pub async fn open_disk_cache(
    cache_directory: &Path,
    url: &VolumeUrl,
    arguments: &DaemonArguments,
) -> Result<DiskCache> {
    let owner = CacheOwner {
        // A mount of a named snapshot would sweep the chunks of all other versions from a cache.
        volume: match &arguments.snapshot {
            Some(name) => format!("{url}\n{name}"),
            None => url.to_string(),
        },
        role: if arguments.writer { "writer" } else { "reader" },
    };
    DiskCache::open(&cache_directory.join("chunks"), owner, arguments.cache_size.as_u64())
        .await
        .with_context(|| format!("cannot open the cache in {cache_directory:?}"))
}
