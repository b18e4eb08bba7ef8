//! Applies the WALs of exported databases, so that stock DuckDB has none to replay.
//!
//! Stock DuckDB's replay can change values, so the extension does the checkpoint, in a temporary
//! local volume.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pailfs_duckdb::database_file::{HEADER_BYTES, is_database_header, is_encrypted};
use pailfs_duckdb::file_names::{WAL_SUFFIX, WAL_SUFFIXES};
use pailfs_duckdb::wal::{Replayer, WalInspector};
use pailfs_engine::VersionSelector;
use pailfs_vfs::transfer::{ImportSource, export_and_delete_logs};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};

use crate::commands::transfer_arguments::TransferArguments;
use crate::output::TransferBar;
use crate::recovery::checkpoint_database;
use crate::session::{WriterArguments, run_with_snapshot, run_with_writer};
use crate::termination::TerminationSignals;

/// Replaces the file `database` in `directory` and its WALs by one file that has their commits. A
/// file that is no DuckDB database stays as it is.
pub async fn apply_wal(
    directory: &Path,
    database: &str,
    transfer: &TransferArguments,
) -> Result<()> {
    let mut header = Vec::new();
    File::open(directory.join(database))?.take(HEADER_BYTES.into()).read_to_end(&mut header)?;
    if !is_database_header(&header) {
        return Ok(());
    }
    if has_wal(directory, database) {
        let is_encrypted = is_encrypted(&header);
        let key_remedy = match is_encrypted {
            true => {
                "it is encrypted, so that needs PAILFS_ENCRYPTION_KEY, and a LOAD of httpfs in PAILFS_RECOVERY_SQL; "
            }
            false => "",
        };
        checkpoint_in_volume(directory, database, is_encrypted, transfer).await.with_context(|| {
            format!(
                "cannot apply the WAL of {database:?} ({key_remedy}--keep-wal exports the unchanged \
                 files to a directory, for `pailfs import`)"
            )
        })?;
    }
    remove_wals(directory, database)
}

fn get_wal_path(directory: &Path, database: &str) -> PathBuf {
    directory.join(format!("{database}{WAL_SUFFIX}"))
}

/// DuckDB reads its other WAL files only if this one refers to them.
fn has_wal(directory: &Path, database: &str) -> bool {
    get_wal_path(directory, database).metadata().is_ok_and(|metadata| metadata.len() > 0)
}

/// DuckDB neither checkpoints nor removes a WAL that has no whole commit.
fn may_have_commit(wal_path: &Path) -> Result<bool> {
    let findings = WalInspector::new(Replayer::Extension).inspect_bytes(&fs::read(wal_path)?);
    Ok(findings.has_commit || findings.hazard.is_some())
}

fn remove_wals(directory: &Path, database: &str) -> Result<()> {
    let paths = WAL_SUFFIXES.map(|suffix| directory.join(format!("{database}{suffix}")));
    Ok(paths.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)?)
}

async fn checkpoint_in_volume(
    directory: &Path,
    database: &str,
    is_encrypted: bool,
    transfer: &TransferArguments,
) -> Result<()> {
    let mut signals = TerminationSignals::new()?;
    let work_directory = tempfile::tempdir_in(directory.canonicalize()?)?;
    let volume_path = work_directory.path().join("volume");
    let segments = volume_path.iter().skip(1);
    let segments = segments.map(|name| percent_encode(name.as_bytes(), NON_ALPHANUMERIC));
    let url = segments.fold("file://".to_owned(), |url, segment| format!("{url}/{segment}"));
    let (source, volume) = (
        ImportSource::open(&[directory.join(database)])?,
        transfer.connect_temporary_volume(&url).await?,
    );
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
    fs::remove_file(directory.join(database))?;
    remove_wals(directory, database)?;
    tokio::select! {
        result = checkpoint_database(&url, database, is_encrypted, work_directory.path()) => result?,
        () = signals.wait_for_signal() => bail!("interrupted by a signal"),
    }
    run_with_snapshot(&volume, &VersionSelector::Latest, async |snapshot| {
        Ok(export_and_delete_logs(snapshot, directory, &TransferBar::new("applying the WAL"))
            .await?)
    })
    .await?;
    ensure!(
        !has_wal(directory, database) || !may_have_commit(&get_wal_path(directory, database))?,
        "DuckDB skipped the checkpoint, as it does if an index needs an extension that \
         PAILFS_RECOVERY_SQL does not load"
    );
    Ok(())
}
