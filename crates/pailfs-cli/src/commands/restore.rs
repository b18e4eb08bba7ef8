//! `pailfs restore`.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::{ArgGroup, Args};
use pailfs_engine::{
    Error, HistoryGap, SnapshotName, StoredVersion, TimeSelector, Version, VersionSelector,
};
use pailfs_vfs::transfer::RestoreReport;

use super::repair::{format_restore_command, join_restore_command, repair_volume};
use super::transfer_arguments::TransferArguments;
use crate::output::{TransferBar, print_text, summarize_files};
use crate::session::{WriterArguments, run_with_recovery};

#[derive(Args)]
#[command(group(ArgGroup::new("source").required(true).args(["name", "at", "at_version"])))]
#[command(
    override_usage = "pailfs restore [OPTIONS] <URL> <NAME|--at <TIME>|--at-version <VERSION>>"
)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// The named snapshot whose files replace the current ones
    name: Option<SnapshotName>,
    /// Restore the newest commit or restore point at or before TIME: 2027-01-08T09:30:00Z, or an age such as 20m
    #[arg(long, value_name = "TIME")]
    at: Option<TimeSelector>,
    /// Restore the files as of VERSION, which `pailfs history URL --commits` lists
    #[arg(long, value_name = "VERSION")]
    at_version: Option<Version>,
    /// Accept a version that can lack commits from before TIME, instead of refusing
    #[arg(long)]
    allow_earlier: bool,
    /// End once the files are published, without reading all of them to find and repair damage,
    /// unless an object is missing or truncated
    #[arg(long)]
    no_verify: bool,
    #[command(flatten)]
    writer: WriterArguments,
    #[command(flatten)]
    transfer: TransferArguments,
}

fn create_gap_error(url: &str, gap: HistoryGap) -> Error {
    let format_command = |point| format_restore_command(url, &StoredVersion::Point(point));
    let format_commit_command =
        || join_restore_command(url, &["--at-version".into(), gap.sync_version.to_string()]);
    // A gap that ends before the point's time is that of a slow upload, for which that time is refused too.
    let point = gap.point.clone().filter(|point| gap.end_time >= Some(point.get_earliest_time()));
    let mut message = format!(
        "{gap}\nnothing was changed; to drop such commits, pass --allow-earlier (in Python, \
         allow_earlier=True), or run:\n  {}",
        point.map_or_else(format_commit_command, format_command)
    );
    if let Some(point) = gap.next_point {
        message +=
            "\nthe next restore point can also have commits after that time; to restore it, run:";
        message += &format!("\n  {}", format_command(point));
    }
    Error::InvalidArgument(message)
}

pub async fn run_restore(arguments: Arguments) -> Result<()> {
    let Arguments { url, name, at, at_version, allow_earlier, no_verify, writer, transfer } =
        arguments;
    let selector = name.map(VersionSelector::Named).or(at.map(VersionSelector::At));
    let selector = selector.or(at_version.map(VersionSelector::Version));
    let selector = selector.expect("the argument group is required");
    let volume = transfer.connect_volume(&url).await?;
    let check_gap = |gap: HistoryGap| {
        // Without a valid manifest, `now` names the newest version that remains.
        if !allow_earlier && gap.end_time.is_some() {
            return Err(create_gap_error(&url, gap));
        }
        tracing::warn!("{gap}");
        Ok(())
    };
    let restore = run_with_recovery(&volume, async |recovery| {
        let progress = TransferBar::new("restoring");
        Ok(recovery.restore_version(&selector, writer.fence_writer, check_gap, &progress).await?)
    });
    let RestoreReport { snapshot, source_version, copied_bytes, previous_point } =
        restore.await.with_context(|| format!("cannot restore {url}"))?;
    let (summary, copied_size) = (summarize_files(&snapshot)?, ByteSize(copied_bytes));
    print_text(format_args!(
        "restored {selector}, which is version {source_version}: {summary}, {copied_size} copied\n"
    ))?;
    if let Some(point) = previous_point {
        let command = format_restore_command(&url, &StoredVersion::Point(point));
        print_text(format_args!("to undo it: {command}\n"))?;
        print_text("that restore point is kept for the volume's whole retention\n")?;
    }
    if no_verify && snapshot.find_incomplete_logs().await.is_ok_and(|logs| logs.is_empty()) {
        return Ok(());
    }
    // A writer that runs now has opened the restored version, and must not be fenced.
    let verified = repair_volume(&volume, &url, false).await;
    verified.map(drop).with_context(|| format!("{url} is restored, but is not verified as intact"))
}
