//! Turns an exported database and its WAL into one file.
//!
//! Stock DuckDB's replay can change values, so the extension does the checkpoint, in a temporary
//! local volume.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, absolute};

use anyhow::{Context, Result, bail, ensure};
use pailfs_duckdb::file_names::is_wal_of;
use pailfs_engine::VersionSelector;
use pailfs_vfs::transfer::{ImportSource, export_files};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use tempfile::TempPath;

use crate::connection::connect_for_command;
use crate::output::TransferBar;
use crate::recovery::checkpoint_database;
use crate::session::{WriterArguments, run_with_snapshot, run_with_writer};

/// Moves the only database in `directory` to `path`, with the commits of its WAL.
pub async fn merge_into_file(directory: &Path, path: &Path) -> Result<()> {
    let names = fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().display().to_string()));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.sort();
    let [database, wal_names @ ..] = &names[..] else { bail!("the volume has no files") };
    ensure!(
        wal_names.iter().all(|name| is_wal_of(name, database)),
        "the volume has the files {names:?}, and not one database; export it to a directory"
    );
    if !wal_names.is_empty() {
        apply_wal(directory, database, &names).await?;
    }
    let persisted = TempPath::try_from_path(directory.join(database))?.persist_noclobber(path);
    persisted.with_context(|| format!("cannot create {path:?}"))?;
    Ok(File::open(absolute(path)?.parent().unwrap_or(directory))?.sync_all()?)
}

/// Replaces the files `names` in `directory` by the checkpointed `database`.
async fn apply_wal(directory: &Path, database: &str, names: &[String]) -> Result<()> {
    let work_directory = tempfile::tempdir_in(absolute(directory)?.canonicalize()?)?;
    let volume_path = work_directory.path().join("volume");
    let segments = volume_path.iter().skip(1);
    let segments = segments.map(|name| percent_encode(name.as_bytes(), NON_ALPHANUMERIC));
    let url = segments.fold("file://".to_owned(), |url, segment| format!("{url}/{segment}"));
    let (source, volume) =
        (ImportSource::open(&[directory.join(database)])?, connect_for_command(&url).await?);
    run_with_writer(
        &volume,
        &WriterArguments::default(),
        ImportSource::check_target,
        async |writer| {
            source.import_files(writer, &TransferBar::new("applying the WAL")).await?;
            Ok(())
        },
    )
    .await?;
    drop(source);
    names.iter().try_for_each(|name| fs::remove_file(directory.join(name)))?;
    checkpoint_database(&url, database, work_directory.path()).await?;
    run_with_snapshot(&volume, &VersionSelector::Latest, async |snapshot| {
        Ok(export_files(snapshot, directory, &TransferBar::new("applying the WAL")).await?)
    })
    .await?;
    let has_wal = names[1..].iter().any(|name| directory.join(name).exists());
    ensure!(
        !has_wal,
        "the checkpoint of {database} has left a WAL; export the volume to a directory"
    );
    Ok(())
}
