//! `pailfs copy`.

use std::cell::Cell;

use anyhow::{Context, Result, bail};
use clap::Args;
use pailfs_engine::Snapshot;
use pailfs_vfs::transfer::{CopySource, FollowOptions};

use super::follow::{Endpoints, FollowArguments, run_follower};
use super::transfer_arguments::SourceArguments;
use crate::connection::parse_url;
use crate::output::{TransferBar, describe_changes, print_text, summarize_files};
use crate::session::{WriterArguments, run_with_prepared_snapshot, run_with_writer};
use crate::termination::TerminationSignals;
use crate::version_arguments::VersionArguments;

#[derive(Args)]
pub struct Arguments {
    /// The volume to read; its writer can keep running
    source_url: String,
    /// A new or empty volume, or an unmodified earlier copy of the source
    target_url: String,
    /// Also replace other files of the target, in one version that its readers follow
    #[arg(long)]
    replace: bool,
    /// Do not read the whole target to find and replace its corrupt blocks; missing and truncated
    /// objects are still replaced
    #[arg(long)]
    no_verify: bool,
    /// Reach the target with the endpoint, region and credentials of this AWS profile, and without
    /// the AWS_* variables
    #[arg(long, value_name = "NAME")]
    target_profile: Option<String>,
    #[command(flatten)]
    following: FollowArguments,
    #[command(flatten)]
    version: VersionArguments,
    #[command(flatten)]
    writer: WriterArguments,
    #[command(flatten)]
    transfer: SourceArguments,
}

pub async fn run_copy(arguments: Arguments) -> Result<()> {
    let Arguments {
        source_url,
        target_url,
        replace,
        no_verify,
        target_profile,
        following,
        version,
        writer,
        transfer,
    } = arguments;
    let volume = transfer.connect_volume(&source_url).await.context("invalid source")?;
    // A URL that does not parse can hold credentials, and must not reach a message.
    let target_url = parse_url(&target_url).context("invalid target")?.to_string();
    if following.follow {
        let options = FollowOptions {
            may_replace: replace,
            undone_promotion: following.undo_promotion,
            discarded_version: following.discard_version,
            verifies_target: !no_verify,
            fences_writer: writer.fence_writer,
        };
        let endpoints = Endpoints {
            source: volume,
            source_url: &source_url,
            target_url: &target_url,
            target_profile: target_profile.as_deref(),
            transfer: &transfer,
        };
        let result = run_follower(endpoints, &following, options).await;
        return result.with_context(|| format!("cannot replicate {source_url} to {target_url}"));
    }
    let selector = version.get_selector();
    let open_target = async |snapshot: &Snapshot| {
        let target =
            transfer.connect_target(&target_url, target_profile.as_deref(), snapshot).await;
        let target = target.context("invalid target")?;
        let source = CopySource::open(snapshot.clone(), &target, replace).await;
        Ok((source.context("cannot compare the target with the source")?, target))
    };
    let copy = run_with_prepared_snapshot(
        &volume,
        &selector,
        open_target,
        async |(mut source, target), reader| loop {
            let is_refused = Cell::new(false);
            let check_target =
                |manifest: &_| source.check_target(manifest).inspect_err(|_| is_refused.set(true));
            let result = run_with_writer(&target, &writer, check_target, async |writer| {
                let report = source
                    .copy_files(reader, writer, !no_verify, &TransferBar::new("copying"))
                    .await?;
                Ok(summarize_files(&writer.get_snapshot())? + &describe_changes(&report))
            })
            .await;
            if result.is_ok() || !is_refused.get() {
                return result;
            }
            let mut signals = TerminationSignals::new()?;
            // The refused manifest can be that of a copy which has ended since the record was read.
            tokio::select! {
                has_changed = source.refresh_record(&target) => if !has_changed? { return result },
                () = signals.wait_for_signal() => bail!("interrupted by a signal"),
            }
        },
    );
    let summary =
        copy.await.with_context(|| format!("cannot copy {source_url} to {target_url}"))?;
    print_text(format_args!("copied {source_url} to {target_url}: {summary}\n"))
}
