//! `pailfs import`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use pailfs_vfs::transfer::ImportSource;

use super::transfer_arguments::TransferArguments;
use crate::local_path::create_path_parser;
use crate::output::{TransferBar, print_text, summarize_files};
use crate::session::{WriterArguments, run_with_writer};

#[derive(Args)]
pub struct Arguments {
    /// A DuckDB database that no process has open for writing
    #[arg(value_parser = create_path_parser())]
    file: PathBuf,
    /// A new or empty volume: s3://bucket/prefix
    url: String,
    #[command(flatten)]
    writer: WriterArguments,
    #[command(flatten)]
    transfer: TransferArguments,
}

pub async fn run_import(Arguments { file, url, writer, transfer }: Arguments) -> Result<()> {
    let source = ImportSource::open(&file)?;
    let volume = transfer.connect_volume(&url).await?;
    let summary = run_with_writer(&volume, &writer, ImportSource::check_target, async |writer| {
        source.import_files(writer, &TransferBar::new("importing")).await?;
        summarize_files(&writer.get_snapshot())
    });
    let summary = summary.await.with_context(|| format!("cannot import into {url}"))?;
    print_text(format_args!("imported {summary} into {url}\n"))
}
