//! `pailfs export`.

use std::collections::BTreeSet;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result, ensure};
use clap::Args;
use pailfs_duckdb::file_names::{EXPORT_TEMPORARY_PREFIX, SPILL_SUFFIX, strip_wal_suffix};
use pailfs_vfs::Namespace;
use pailfs_vfs::transfer::{check_name_unused, export_files, move_files};
use tempfile::TempDir;

use super::transfer_arguments::SourceArguments;
use crate::exported_wals::apply_wal;
use crate::local_path::create_path_parser;
use crate::mount_table::list_own_mountpoints;
use crate::output::{TransferBar, print_text, summarize_files};
use crate::session::run_with_snapshot;
use crate::single_file::{check_single_database, move_database};
use crate::version_arguments::VersionArguments;

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// A directory, which is created if it does not exist. A path that ends in .duckdb, .ddb or
    /// .db receives the database as one file
    #[arg(value_parser = create_path_parser())]
    destination: PathBuf,
    /// Copy each WAL instead of applying it, which needs neither Python nor a key. Open such files
    /// only after `pailfs import`: stock DuckDB can replay a WAL with other values
    #[arg(long)]
    keep_wal: bool,
    #[command(flatten)]
    version: VersionArguments,
    #[command(flatten)]
    transfer: SourceArguments,
}

pub async fn run_export(arguments: Arguments) -> Result<()> {
    let Arguments { url, destination, keep_wal, version, transfer } = arguments;
    let is_single_file = is_database_path(&destination);
    ensure!(!(is_single_file && keep_wal), "--keep-wal needs a directory, not {destination:?}");
    let parent = is_single_file.then(|| prepare_single_file(&destination)).transpose()?;
    reject_spill_directory(parent.as_ref().unwrap_or(&destination))?;
    // It is created only once signals are handled, so that they cannot leave it behind.
    let mut work_directory = None;
    let (selector, volume) = (version.get_selector(), transfer.connect_volume(&url).await?);
    let export = async {
        let download = run_with_snapshot(&volume, &selector, async |snapshot| {
            let names =
                Vec::from_iter(Namespace::decode(snapshot.get_manifest())?.files.into_keys());
            if let Some(parent) = &parent {
                check_single_database(&names)?;
                work_directory = Some(create_work_directory(parent)?);
            } else if !keep_wal && !list_files_with_wal(&names).is_empty() {
                names.iter().try_for_each(|name| check_name_unused(&destination, name))?;
                work_directory = Some(create_work_directory(&destination)?);
            }
            let directory = work_directory.as_ref().map_or(destination.as_path(), TempDir::path);
            export_files(snapshot, directory, &TransferBar::new("exporting")).await?;
            Ok((summarize_files(snapshot)?, names))
        });
        let (summary, names) = download.await?;
        let Some(directory) = work_directory.as_ref().map(TempDir::path) else {
            return Ok(summary);
        };
        for database in list_files_with_wal(&names) {
            apply_wal(directory, database, &transfer.transfer).await?;
        }
        match is_single_file {
            true => move_database(directory, &names[0], &destination)?,
            false => move_files(directory, &destination)?,
        }
        anyhow::Ok(summary)
    };
    let summary = export.await.with_context(|| format!("cannot export {url}"))?;
    let preposition = if is_single_file { "into the single file" } else { "to" };
    print_text(format_args!("exported {summary} {preposition} {destination:?}\n"))
}

/// Returns those of `names` that have a WAL among `names`.
fn list_files_with_wal(names: &[String]) -> BTreeSet<&str> {
    let databases = names.iter().filter_map(|name| strip_wal_suffix(name));
    databases.filter(|database| names.iter().any(|name| name == database)).collect()
}

fn is_database_path(destination: &Path) -> bool {
    let extension = destination.extension().and_then(|extension| extension.to_str());
    !destination.is_dir() && matches!(extension, Some("duckdb" | "ddb" | "db"))
}

/// Returns the directory of the file `destination`, which must not exist.
fn prepare_single_file(destination: &Path) -> Result<PathBuf> {
    let destination = absolute(destination)?;
    let parent = destination.parent().unwrap_or(&destination);
    check_name_unused(parent, &destination.file_name().unwrap_or_default().to_string_lossy())?;
    Ok(parent.to_owned())
}

/// Returns `directory`, which need not exist, relative to the pailfs mount that contains it.
fn find_path_in_mount(directory: &Path) -> Option<PathBuf> {
    let directory = absolute(directory).ok()?;
    let resolved_directory = directory.ancestors().find_map(|ancestor| {
        Some(ancestor.canonicalize().ok()?.join(directory.strip_prefix(ancestor).ok()?))
    })?;
    let mountpoints = list_own_mountpoints().ok()?;
    mountpoints.iter().find_map(|path| Some(resolved_directory.strip_prefix(path).ok()?.to_owned()))
}

fn reject_spill_directory(directory: &Path) -> Result<()> {
    let path_in_mount = find_path_in_mount(directory).unwrap_or_default();
    ensure!(
        !path_in_mount.iter().any(|name| name.to_string_lossy().ends_with(SPILL_SUFFIX)),
        "cannot export to {directory:?}: a mount never stores the files of a *{SPILL_SUFFIX} directory"
    );
    Ok(())
}

/// A pailfs mount has no subdirectories, so an export into one works in the temporary directory.
fn create_work_directory(parent: &Path) -> Result<TempDir> {
    // An absent `parent` in a mount cannot be created, which must fail before the download.
    let parent = match parent.exists() && find_path_in_mount(parent).is_some() {
        true => &std::env::temp_dir(),
        false => parent,
    };
    let mut builder = tempfile::Builder::new();
    builder.prefix(EXPORT_TEMPORARY_PREFIX).permissions(Permissions::from_mode(0o700));
    let directory = std::fs::create_dir_all(parent).and_then(|()| builder.tempdir_in(parent));
    directory.with_context(|| format!("cannot create a file in {parent:?}"))
}
