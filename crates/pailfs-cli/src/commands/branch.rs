//! `pailfs branch`.

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::Subcommand;
use futures::future::join;
use humantime::format_rfc3339_seconds;
use pailfs_engine::{BranchInfo, BranchState, Error, Reader, Snapshot, VersionSelector, Writer};
use pailfs_vfs::transfer::{BranchPublication, create_branch};
use serde_json::json;

use super::transfer_arguments::TransferArguments;
use crate::connection::{connect_for_command, connect_for_listing, parse_url};
use crate::output::{TransferBar, format_json, print_text, summarize_files};
use crate::session::{run_session, run_with_opened_writer, run_with_prepared_snapshot};
use crate::version_arguments::VersionArguments;

#[derive(Subcommand)]
pub enum Command {
    /// Create a volume that starts with the files of another, and shares its objects
    Create {
        /// The parent; its writer can keep running
        url: String,
        /// The new volume, in the same bucket and outside the parent's prefix
        branch_url: String,
        #[command(flatten)]
        version: VersionArguments,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// List the branches of a volume
    List {
        /// The volume: s3://bucket/prefix
        url: String,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Make a branch's files the newest version of its parent, if that has no later commit
    Publish {
        /// The branch; its parent must have no running writer
        branch_url: String,
        #[command(flatten)]
        version: VersionArguments,
        #[command(flatten)]
        transfer: TransferArguments,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

pub async fn run_branch(command: Command) -> Result<()> {
    match command {
        Command::Create { url, branch_url, version, json } => {
            run_create(&url, &branch_url, &version.get_selector(), json).await
        }
        Command::List { url, json } => {
            let branches = connect_for_listing(&url).await?.list_branches().await;
            print_branches(&branches.with_context(|| format!("cannot read {url}"))?, json)
        }
        Command::Publish { branch_url, version, transfer, json } => {
            run_publish(&branch_url, &version.get_selector(), &transfer, json).await
        }
    }
}

async fn run_create(
    url: &str,
    branch_url: &str,
    selector: &VersionSelector,
    as_json: bool,
) -> Result<()> {
    let url = parse_url(url).context("invalid parent")?;
    let branch_url = parse_url(branch_url).context("invalid branch")?;
    ensure!(
        (url.scheme, &url.bucket) == (branch_url.scheme, &branch_url.bucket),
        "a branch must be in the bucket of its parent {url}, whose objects it shares; `pailfs copy` \
         reaches another bucket"
    );
    let volume = connect_for_command(&url.to_string()).await?;
    let open = async {
        let (reader, plan) =
            join(Reader::open_version(&volume, selector), volume.plan_branch(&branch_url.prefix))
                .await;
        Ok((reader?, plan))
    };
    let creation = run_session(
        open,
        async |(reader, plan)| {
            let head = reader.get_head();
            let manifest = create_branch(&head, plan.as_ref().map_err(Error::clone)?).await?;
            Ok((manifest, head.snapshot.get_manifest().get_visible_version()))
        },
        async |(reader, _), _| reader.close().await,
    );
    let result = creation.await;
    // A later sweep deletes any probe object that remains.
    drop(volume.get_store().wait_for_probe_deletes().await);
    let (manifest, start_version) =
        result.with_context(|| format!("cannot create the branch {branch_url} of {url}"))?;
    if as_json {
        let report = json!({"url": branch_url.to_string(), "version": manifest.sync_version, "parent_version": start_version});
        return print_text(format_json(&report));
    }
    print_text(format_args!(
        "created the branch {branch_url} of {url} at version {start_version}; its first version is {}\n",
        manifest.sync_version
    ))
}

async fn open_parent(publication: &BranchPublication) -> Result<Writer> {
    let check_parent = |manifest: &_| publication.check_parent(manifest);
    Writer::open_if_idle(publication.get_parent(), check_parent).await.map_err(
        |error| match error {
            Error::WriterRunning(writer) => {
                anyhow!("the parent has a running writer: {writer}; close that writer first")
            }
            _ => error.into(),
        },
    )
}

async fn run_publish(
    url: &str,
    selector: &VersionSelector,
    transfer: &TransferArguments,
    as_json: bool,
) -> Result<()> {
    let volume = transfer.connect_volume(url).await?;
    let prepare = async |snapshot: &Snapshot| Ok(BranchPublication::open(snapshot.clone()).await?);
    let publish = run_with_prepared_snapshot(&volume, selector, prepare, async |publication, _| {
        run_with_opened_writer(
            publication.get_parent(),
            Box::pin(open_parent(&publication)),
            async |writer| {
                let copied_bytes =
                    publication.publish_files(writer, &TransferBar::new("publishing")).await?;
                let snapshot = writer.get_snapshot();
                let url = snapshot.get_volume().get_store().get_url()?.to_string();
                Ok((
                    url,
                    snapshot.get_manifest().sync_version,
                    summarize_files(&snapshot)?,
                    copied_bytes,
                ))
            },
        )
        .await
    });
    let (parent_url, version, summary, copied_bytes) =
        publish.await.with_context(|| format!("cannot publish {url}"))?;
    if as_json {
        return print_text(format_json(
            &json!({"url": parent_url, "version": version, "copied_bytes": copied_bytes}),
        ));
    }
    let copied_size = ByteSize(copied_bytes);
    print_text(format_args!("published {url} into {parent_url}: {summary}, {copied_size} copied\n"))
}

fn print_branches(branches: &[BranchInfo], as_json: bool) -> Result<()> {
    let mut rows = Vec::new();
    for BranchInfo { url, sync_version, created_at, state, .. } in branches {
        let created_at = format_rfc3339_seconds(*created_at).to_string();
        let (state_name, suffix) = match state {
            BranchState::Active => ("active", String::new()),
            BranchState::Incomplete => ("incomplete", "\tincomplete".into()),
            BranchState::Deleted => continue,
            BranchState::Unknown(error) => ("unreadable", format!("\tunreadable: {error}")),
        };
        if as_json {
            rows.push(json!({"url": url, "version": sync_version, "created_at": created_at, "state": state_name}));
        } else {
            print_text(format_args!("{url}\tversion {sync_version}\t{created_at}{suffix}\n"))?;
        }
    }
    if as_json {
        print_text(format_json(&rows))?;
    }
    Ok(())
}
