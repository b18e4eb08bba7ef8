//! `pailfs export`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pailfs_vfs::transfer::export_files;

use super::transfer_arguments::SourceArguments;
use crate::local_path::create_path_parser;
use crate::output::{TransferBar, print_text, summarize_files};
use crate::session::run_with_snapshot;
use crate::version_arguments::VersionArguments;

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// Receives the files; it is created if it does not exist
    #[arg(value_parser = create_path_parser())]
    directory: PathBuf,
    #[command(flatten)]
    version: VersionArguments,
    #[command(flatten)]
    transfer: SourceArguments,
}

pub async fn run_export(Arguments { url, directory, version, transfer }: Arguments) -> Result<()> {
    let extension = directory.extension().and_then(|extension| extension.to_str());
    ensure!(
        directory.is_dir() || !matches!(extension, Some("duckdb" | "ddb" | "db")),
        "{directory:?} is the name of a database file, but export takes a directory, in which \
         the files keep their names"
    );
    let selector = version.get_selector();
    let volume = transfer.connect_volume(&url).await?;
    let summary = run_with_snapshot(&volume, &selector, async |snapshot| {
        export_files(snapshot, &directory, &TransferBar::new("exporting")).await?;
        summarize_files(snapshot)
    });
    let summary = summary.await.with_context(|| format!("cannot export {url}"))?;
    print_text(format_args!("exported {summary} to {directory:?}\n"))
}
