//! `pailfs export`.

use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result};
use clap::Args;
use pailfs_duckdb::file_names::is_wal_name;
use pailfs_vfs::Namespace;
use pailfs_vfs::transfer::{check_name_unused, export_files};
use tempfile::TempDir;

use super::transfer_arguments::SourceArguments;
use crate::local_path::create_path_parser;
use crate::output::{TransferBar, print_text, summarize_files};
use crate::session::run_with_snapshot;
use crate::single_file::merge_into_file;
use crate::version_arguments::VersionArguments;

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// A directory, which is created if it does not exist. A path that ends in .duckdb, .ddb or
    /// .db receives the database as one file, without a WAL
    #[arg(value_parser = create_path_parser())]
    destination: PathBuf,
    #[command(flatten)]
    version: VersionArguments,
    #[command(flatten)]
    transfer: SourceArguments,
}

pub async fn run_export(
    Arguments { url, destination, version, transfer }: Arguments,
) -> Result<()> {
    let work_directory = create_work_directory(&destination)?;
    let directory = work_directory.as_ref().map_or(destination.as_path(), TempDir::path);
    let (selector, volume) = (version.get_selector(), transfer.connect_volume(&url).await?);
    let export = async {
        let summary = run_with_snapshot(&volume, &selector, async |snapshot| {
            export_files(snapshot, directory, &TransferBar::new("exporting")).await?;
            let names = Namespace::decode(snapshot.get_manifest())?.files.into_keys();
            Ok((summarize_files(snapshot)?, names.into_iter().find(|name| is_wal_name(name))))
        });
        let (summary, wal_name) = summary.await?;
        if work_directory.is_some() {
            merge_into_file(directory, &destination).await?;
        } else if let Some(name) = wal_name {
            eprintln!("note: {name} has the newest commits; export to FILE.duckdb for one file");
        }
        anyhow::Ok(summary)
    };
    let summary = export.await.with_context(|| format!("cannot export {url}"))?;
    let preposition = if work_directory.is_some() { "into the single file" } else { "to" };
    print_text(format_args!("exported {summary} {preposition} {destination:?}\n"))
}

/// Returns a temporary directory beside `destination`, if that names a database file.
fn create_work_directory(destination: &Path) -> Result<Option<TempDir>> {
    let extension = destination.extension().and_then(|extension| extension.to_str());
    if destination.is_dir() || !matches!(extension, Some("duckdb" | "ddb" | "db")) {
        return Ok(None);
    }
    let destination = absolute(destination)?;
    let parent = destination.parent().unwrap_or(&destination);
    check_name_unused(parent, &destination.file_name().unwrap_or_default().to_string_lossy())?;
    let create = |()| tempfile::Builder::new().prefix(".pailfs-export-").tempdir_in(parent);
    let directory = std::fs::create_dir_all(parent).and_then(create);
    Ok(Some(directory.with_context(|| format!("cannot create a file in {parent:?}"))?))
}
