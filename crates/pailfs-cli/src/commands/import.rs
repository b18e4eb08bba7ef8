//! `pailfs import`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pailfs_vfs::Namespace;
use pailfs_vfs::transfer::ImportSource;

use super::transfer_arguments::TransferArguments;
use crate::local_path::resolve_path;
use crate::output::{TransferBar, describe_changes, print_text, summarize_files};
use crate::session::{WriterArguments, run_with_writer};

#[derive(Args)]
#[command(override_usage = "pailfs import [OPTIONS] <FILE>... <URL>")]
pub struct Arguments {
    /// DuckDB databases that no process has open for writing, and then a new or empty volume:
    /// s3://bucket/prefix
    // With two arguments, an option between the files and the URL would be a syntax error.
    #[arg(value_name = "FILE... URL", required = true)]
    operands: Vec<PathBuf>,
    /// Also replace all files that the volume has, in one version that its readers follow
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    writer: WriterArguments,
    #[command(flatten)]
    transfer: TransferArguments,
}

pub async fn run_import(arguments: Arguments) -> Result<()> {
    let Arguments { mut operands, replace, writer, transfer } = arguments;
    let url = operands.pop().unwrap_or_default();
    ensure!(!operands.is_empty(), "expected at least one FILE, and then the volume's URL");
    let url = url.to_str().context("the volume's URL is not UTF-8")?;
    let paths = operands.into_iter().map(resolve_path).collect::<Result<Vec<_>>>()?;
    let source = ImportSource::open(&paths)?;
    source.check_names()?;
    let volume = transfer.connect_volume(url).await?;
    let check_target = |manifest: &_| match replace {
        true => Namespace::decode(manifest).map(drop),
        false => ImportSource::check_target(manifest),
    };
    let import = run_with_writer(&volume, &writer, check_target, async |writer| {
        let report = source.import_files(writer, &TransferBar::new("importing")).await?;
        Ok((summarize_files(&writer.get_snapshot())?, report))
    });
    let (summary, report) = import.await.with_context(|| format!("cannot import into {url}"))?;
    let changes = if replace { describe_changes(&report) } else { String::new() };
    print_text(format_args!("imported {summary} into {url}{changes}\n"))
}
