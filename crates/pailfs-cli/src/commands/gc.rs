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
    let collect = async {
        volume.wait_for_overdue_leases().await?;
        if !arguments.dry_run {
            volume.release_unused_pins().await?;
        }
        volume.collect_garbage(arguments.dry_run).await
    };
    let report =
        collect.await.with_context(|| format!("cannot collect garbage in {}", arguments.url))?;
    if arguments.json {
        return print_text(format_json(&report));
    }
    let history_notice = match report.restore_points {
        0 => String::new(),
        count => format!(", and {count} restore points"),
    };
    let overdue_notice = match report.overdue_leases {
        0 => String::new(),
        count => format!(
            "{count} leases are overdue: they expire in a run at least one lease lifetime (40 \
             minutes by default) after the first run that found them\n"
        ),
    };
    print_text(format_args!(
        "{} {} retired objects, {} orphaned objects and {} expired leases ({}){history_notice}\n\
         history, leases and named snapshots protect {} of retired objects\n{overdue_notice}",
        if arguments.dry_run { "would delete" } else { "deleted" },
        report.retired_objects,
        report.orphaned_objects,
        report.expired_leases,
        ByteSize(report.deleted_bytes),
        ByteSize(report.protected_bytes),
    ))
}
