//! `pailfs export`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pailfs_engine::SnapshotName;
use pailfs_vfs::transfer::export_files;

use super::transfer_arguments::TransferArguments;
use crate::local_path::create_path_parser;
use crate::output::{TransferBar, print_text, summarize_files};
use crate::session::run_with_snapshot;

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// Receives the files; it is created if it does not exist
    #[arg(value_parser = create_path_parser())]
    directory: PathBuf,
    /// Export this named snapshot instead of the newest version
    #[arg(long, value_name = "NAME")]
    snapshot: Option<SnapshotName>,
    #[command(flatten)]
    transfer: TransferArguments,
}

pub async fn run_export(Arguments { url, directory, snapshot, transfer }: Arguments) -> Result<()> {
    let extension = directory.extension().and_then(|extension| extension.to_str());
    ensure!(
        directory.is_dir() || !matches!(extension, Some("duckdb" | "ddb" | "db")),
        "{directory:?} is the name of a database file, but export takes a directory, in which \
         the files keep their names"
    );
    let volume = transfer.connect_volume(&url).await?;
    let summary = run_with_snapshot(&volume, snapshot.as_ref(), async |snapshot| {
        export_files(snapshot, &directory, &TransferBar::new("exporting")).await?;
        summarize_files(snapshot)
    });
    let summary = summary.await.with_context(|| format!("cannot export {url}"))?;
    print_text(format_args!("exported {summary} to {directory:?}\n"))
}
