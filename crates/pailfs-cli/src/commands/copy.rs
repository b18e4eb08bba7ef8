//! `pailfs copy`.

use anyhow::{Context, Result};
use clap::Args;
use pailfs_engine::Snapshot;
use pailfs_vfs::transfer::CopySource;

use super::transfer_arguments::SourceArguments;
use crate::connection::parse_url;
use crate::output::{TransferBar, describe_changes, print_text, summarize_files};
use crate::session::{WriterArguments, run_with_prepared_snapshot, run_with_writer};
use crate::version_arguments::VersionArguments;

#[derive(Args)]
pub struct Arguments {
    /// The volume to read; its writer can keep running
    source_url: String,
    /// A new or empty volume, or an unmodified earlier copy of the source
    target_url: String,
    /// Also replace other files of the target, in one version that its readers follow. Reads the
    /// whole target, to replace its damaged blocks too
    #[arg(long)]
    replace: bool,
    /// Reach the target with the endpoint, region and credentials of this AWS profile, and without
    /// the AWS_* variables
    #[arg(long, value_name = "NAME")]
    target_profile: Option<String>,
    #[command(flatten)]
    version: VersionArguments,
    #[command(flatten)]
    writer: WriterArguments,
    #[command(flatten)]
    transfer: SourceArguments,
}

pub async fn run_copy(arguments: Arguments) -> Result<()> {
    let Arguments { source_url, target_url, replace, target_profile, version, writer, transfer } =
        arguments;
    let volume = transfer.connect_volume(&source_url).await.context("invalid source")?;
    // A URL that does not parse can hold credentials, and must not reach a message.
    let target_url = parse_url(&target_url).context("invalid target")?.to_string();
    let open_target = async |snapshot: &Snapshot| {
        // The target gets the source's hash seed, so that a later copy finds the changes by
        // comparing the two indexes.
        let (profile, hash_seed) = (target_profile.as_deref(), snapshot.get_manifest().hash_seed);
        let target = transfer.connect_target(&target_url, profile, hash_seed).await;
        let target = target.context("invalid target")?;
        let source = CopySource::open(snapshot.clone(), &target, replace).await;
        Ok((source.context("cannot read the target")?, target))
    };
    let selector = version.get_selector();
    let copy = run_with_prepared_snapshot(
        &volume,
        &selector,
        open_target,
        async |(source, target), reader| {
            let check_target = |manifest: &_| source.check_target(manifest);
            run_with_writer(&target, &writer, check_target, async |writer| {
                let report =
                    source.copy_files(reader, writer, &TransferBar::new("copying")).await?;
                Ok(summarize_files(&writer.get_snapshot())? + &describe_changes(&report))
            })
            .await
        },
    );
    let summary =
        copy.await.with_context(|| format!("cannot copy {source_url} to {target_url}"))?;
    print_text(format_args!("copied {source_url} to {target_url}: {summary}\n"))
}
