//! `pailfs gc`.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;

use crate::connection::connect_for_command;
use crate::output::{format_json, print_text};

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// Report what would be deleted, and delete nothing
    #[arg(long)]
    dry_run: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn run_gc(arguments: Arguments) -> Result<()> {
    let volume = connect_for_command(&arguments.url).await?;
    let report = volume.collect_garbage(arguments.dry_run).await;
    let report = report.with_context(|| format!("cannot collect garbage in {}", arguments.url))?;
    if arguments.json {
        return print_text(format_json(&report));
    }
    print_text(format_args!(
        "{} {} retired objects, {} orphaned objects and {} expired leases ({})\n\
         leases and named snapshots protect {} of retired objects\n",
        if arguments.dry_run { "would delete" } else { "deleted" },
        report.retired_objects,
        report.orphaned_objects,
        report.expired_leases,
        ByteSize(report.deleted_bytes),
        ByteSize(report.protected_bytes),
    ))
}
