//! `pailfs verify`.

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use pailfs_engine::VersionSelector;
use pailfs_vfs::transfer::{AffectedRange, VerifyReport, verify_files};

use super::transfer_arguments::SourceArguments;
use crate::output::{TransferBar, format_json, print_text};
use crate::session::run_with_snapshot;
use crate::version_arguments::VersionArguments;

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    #[command(flatten)]
    version: VersionArguments,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    transfer: SourceArguments,
}

pub async fn run_verify(Arguments { url, version, json, transfer }: Arguments) -> Result<()> {
    let selector = version.get_selector();
    let volume = transfer.connect_volume(&url).await?;
    let report = run_with_snapshot(&volume, &selector, async |snapshot| {
        Ok(verify_files(snapshot, &TransferBar::new("verifying")).await?)
    });
    let report = report.await.with_context(|| format!("cannot verify {url}"))?;
    print_text(if json { format_json(&report) } else { format_report(&report) })?;
    check_report(&report).map_err(|error| match selector {
        VersionSelector::Latest => anyhow!("{error}; run `pailfs repair URL`"),
        _ => error,
    })
}

/// Fails unless `report` is that of an intact version.
pub(super) fn check_report(report: &VerifyReport) -> Result<()> {
    let damaged_count = report.damaged_objects.len();
    ensure!(damaged_count == 0, "{damaged_count} of {} objects are damaged", report.object_count);
    ensure!(report.truncated_files.is_empty(), "{:?} is truncated", report.truncated_files[0]);
    Ok(())
}

pub(super) fn format_report(report: &VerifyReport) -> String {
    let VerifyReport { version, object_count, chunk_count, damaged_objects, truncated_files } =
        report;
    let mut text = String::new();
    for object in damaged_objects {
        text += &format!("object {} is damaged: {}\n", object.key, object.cause);
        for AffectedRange { file, start, end } in &object.affected_ranges {
            text += &format!("  affects {file:?}, bytes {start}..{end}\n");
        }
    }
    for file in truncated_files {
        text += &format!("file {file:?} is truncated: it lacks blocks that its header refers to\n");
    }
    let state = if report.is_intact() { "intact" } else { "damaged" };
    text + &format!("version {version} is {state}: {chunk_count} chunks, {object_count} objects\n")
}
