//! Applies the WALs of exported databases, so that stock DuckDB has none to replay.
//!
//! Stock DuckDB's replay can change values, so the extension does the checkpoint, in a temporary
//! local volume.

use std::fs::{self, File};
use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use pailfs_duckdb::database_file::{HEADER_BYTES, is_database_header, is_encrypted};
use pailfs_duckdb::file_names::{WAL_SUFFIX, WAL_SUFFIXES};
use pailfs_duckdb::wal::{Replayer, WalInspector};
use pailfs_engine::VersionSelector;
use pailfs_vfs::transfer::{ImportSource, export_and_delete_logs};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rustix::process::{Pid, WaitOptions, getpid, set_child_subreaper, waitpid};
use tokio::time::{sleep, timeout};

use crate::commands::transfer_arguments::TransferArguments;
use crate::connection::parse_url;
use crate::output::TransferBar;
use crate::recovery::checkpoint_database;
use crate::session::{WriterArguments, run_with_snapshot, run_with_writer};
use crate::termination::TerminationSignals;

const DAEMON_EXIT_TIMEOUT: Duration = Duration::from_secs(20);
const DAEMON_POLL_INTERVAL: Duration = Duration::from_millis(20);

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

fn format_volume_url(work_path: &Path) -> String {
    let volume_path = work_path.join("volume");
    let segments = volume_path.iter().skip(1);
    let segments = segments.map(|name| percent_encode(name.as_bytes(), NON_ALPHANUMERIC));
    segments.fold("file://".to_owned(), |url, segment| format!("{url}/{segment}"))
}

/// Returns `path` if DuckDB and a new volume accept it. Otherwise, returns a short path of the same
/// directory that has none of its ancestors, and is valid while `parent` is open.
fn select_work_path(path: &Path, parent: &File) -> PathBuf {
    let is_accepted = path.to_str().is_some()
        && parse_url(&format_volume_url(path)).is_ok()
        && !path.ancestors().any(|ancestor| ancestor.join("manifest").exists());
    match fs::canonicalize("/proc/self/fd") {
        Ok(descriptors) if !is_accepted => descriptors
            .join(parent.as_raw_fd().to_string())
            .join(path.file_name().unwrap_or_default()),
        _ => path.to_owned(),
    }
}

async fn checkpoint_in_volume(
    directory: &Path,
    database: &str,
    is_encrypted: bool,
    transfer: &TransferArguments,
) -> Result<()> {
    let mut signals = TerminationSignals::new()?;
    let work_directory = tempfile::tempdir_in(directory.canonicalize()?)?;
    let parent = File::open(directory)?;
    let work_path = select_work_path(work_directory.path(), &parent);
    let url = format_volume_url(&work_path);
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
    set_child_subreaper(Some(getpid()))?;
    let inherited_children = list_children();
    let result = tokio::select! {
        result = checkpoint_database(&url, database, is_encrypted, &work_path) => result,
        () = signals.wait_for_signal() => Err(anyhow!("interrupted by a signal")),
    };
    if result.is_err() {
        // The daemon of a killed Python would create the work directory again while it closes.
        drop(timeout(DAEMON_EXIT_TIMEOUT, wait_for_new_children(&inherited_children)).await);
        return result;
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

/// Returns the children of all threads of this process, or none without `/proc`.
fn list_children() -> Vec<Pid> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let text: String =
        threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))).collect();
    text.split_whitespace().flat_map(str::parse).filter_map(Pid::from_raw).collect()
}

/// Reaps all children except `known_children`, including those that are adopted meanwhile.
async fn wait_for_new_children(known_children: &[Pid]) {
    while let Some(pid) = list_children().into_iter().find(|pid| !known_children.contains(pid)) {
        waitpid(Some(pid), WaitOptions::NOHANG).ok();
        sleep(DAEMON_POLL_INTERVAL).await;
    }
}
