//! `pailfs status`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use pailfs_engine::Options;
use pailfs_fuse::{MountpointState, STATUS_FILE_NAME, inspect_mountpoint};

use crate::connection::{connect_volume, parse_url};
use crate::local_path::resolve_path;
use crate::output::{format_json, print_text};
use crate::status::{BucketStatus, MountStatus};

/// A mount answers from memory, so one that takes longer is paused.
const MOUNT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Arguments {
    /// A volume (s3://bucket/prefix) or a mountpoint
    #[arg(value_name = "URL|MOUNTPOINT")]
    target: String,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn run_status(Arguments { target, json }: Arguments) -> Result<()> {
    let text = if target.contains("://") {
        let url = parse_url(&target)?;
        let volume = connect_volume(&url, Options::default(), None).await?;
        let status = BucketStatus::collect(&volume, &url.to_string()).await;
        let status = status.with_context(|| format!("cannot read {url}"))?;
        if json { format_json(&status) } else { status.to_string() }
    } else {
        let status = read_mount_status(&resolve_path(target.into())?).await?;
        if json { format_json(&status) } else { status.to_string() }
    };
    print_text(text)
}

async fn read_mount_status(mountpoint: &Path) -> Result<MountStatus> {
    let not_a_mount = || format!("{mountpoint:?} is neither a pailfs mount nor an s3:// URL");
    match inspect_mountpoint(mountpoint).with_context(not_a_mount)? {
        MountpointState::Unmounted => bail!(not_a_mount()),
        MountpointState::Dead => {
            bail!("the process of the mount at {mountpoint:?} has died; mount it again")
        }
        MountpointState::Mounted(_) => {}
    }
    let read = tokio::fs::read(mountpoint.join(STATUS_FILE_NAME));
    let Ok(content) = tokio::time::timeout(MOUNT_TIMEOUT, read).await else {
        bail!("the mount at {mountpoint:?} did not answer within {MOUNT_TIMEOUT:?}");
    };
    let content = content.with_context(not_a_mount)?;
    serde_json::from_slice(&content).with_context(not_a_mount)
}
