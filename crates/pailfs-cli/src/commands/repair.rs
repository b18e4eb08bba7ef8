//! `pailfs repair`.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use pailfs_engine::{StoredVersion, Volume, format_time};
use pailfs_vfs::transfer::{RepairOutcome, RepairReport};

use super::transfer_arguments::TransferArguments;
use super::verify::{check_report, format_report};
use crate::output::{TransferBar, print_text};
use crate::session::{WriterArguments, run_with_recovery};

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    #[command(flatten)]
    writer: WriterArguments,
    #[command(flatten)]
    transfer: TransferArguments,
}

pub async fn run_repair(Arguments { url, writer, transfer }: Arguments) -> Result<()> {
    let volume = transfer.connect_volume(&url).await?;
    let report = repair_volume(&volume, &url, writer.fence_writer).await;
    let damaged_count =
        report.with_context(|| format!("cannot repair {url}"))?.damaged_snapshots.len();
    ensure!(
        damaged_count == 0,
        "{damaged_count} named snapshots cannot be repaired, and stop garbage collection; the \
         newest version is intact, so give each up with `pailfs snapshot delete URL NAME`"
    );
    Ok(())
}

/// Repairs what it can, and prints the result. Fails unless the newest version is then intact.
pub(super) async fn repair_volume(
    volume: &Arc<Volume>,
    url: &str,
    fences_writer: bool,
) -> Result<RepairReport> {
    let report = run_with_recovery(volume, async |recovery| {
        recovery.repair_volume(fences_writer, &TransferBar::new("verifying")).await
    })
    .await?;
    for key in &report.repaired_keys {
        print_text(format_args!("repaired the damage of {key}\n"))?;
    }
    for error in &report.damaged_snapshots {
        print_text(format_args!("{error}\n"))?;
    }
    let checked = match &report.outcome {
        RepairOutcome::Verified(verified) => {
            print_text(format_report(verified))?;
            check_report(verified)
        }
        RepairOutcome::ManifestLost { cause, reason } => {
            Err(anyhow!("{cause}\nthe manifest was not rebuilt, because {reason}"))
        }
    };
    let Err(error) = checked else { return Ok(report) };
    Err(match &report.intact_version {
        Some(stored) => anyhow!(
            "{error}\nthe newest intact version is {stored}; to go on from there, without the later commits, run:\n  {}",
            format_restore_command(url, stored)
        ),
        None => anyhow!(
            "{error}\nno restore point or named snapshot is intact, and no commit of the commit window; \
             put the damaged objects back from the bucket's versioning, or use a copy of the volume"
        ),
    })
}

/// Returns the shell command that restores `stored`.
pub(super) fn format_restore_command(url: &str, stored: &StoredVersion) -> String {
    let source = match stored {
        StoredVersion::Point(point) => vec!["--at".into(), format_time(point.time)],
        StoredVersion::Commit(manifest) => {
            vec!["--at-version".into(), manifest.sync_version.to_string()]
        }
        StoredVersion::Named(named) => {
            let name = named.name.to_string();
            name.starts_with('-').then(|| "--".into()).into_iter().chain([name]).collect()
        }
    };
    join_restore_command(url, &source)
}

/// Returns the shell command that restores what the arguments `source` select.
pub(super) fn join_restore_command(url: &str, source: &[String]) -> String {
    let words = ["pailfs", "restore", url].into_iter().chain(source.iter().map(String::as_str));
    shlex::try_join(words).expect("a URL and a snapshot name have no NUL")
}
