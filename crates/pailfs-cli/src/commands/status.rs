//! `pailfs status`.

use std::path::Path;

use anyhow::{Context, Result, bail};
use clap::Args;
use pailfs_fuse::{MountpointState, STATUS_FILE_NAME, inspect_mountpoint};

use crate::connection::{connect_for_command, parse_url};
use crate::status::{BucketStatus, MountStatus};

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
        let status =
            BucketStatus::collect(&*connect_for_command(&target).await?, &url.to_string()).await;
        let status = status.with_context(|| format!("cannot read {url}"))?;
        if json { serde_json::to_string_pretty(&status)? + "\n" } else { status.to_string() }
    } else {
        let status = read_mount_status(Path::new(&target))?;
        if json { status.to_json() } else { status.to_string() }
    };
    print!("{text}");
    Ok(())
}

fn read_mount_status(mountpoint: &Path) -> Result<MountStatus> {
    let not_a_mount = || format!("{mountpoint:?} is neither a pailfs mount nor an s3:// URL");
    match inspect_mountpoint(mountpoint).with_context(not_a_mount)? {
        MountpointState::Unmounted => bail!(not_a_mount()),
        MountpointState::Dead => {
            bail!("the process of the mount at {mountpoint:?} has died; mount it again")
        }
        MountpointState::Mounted(_) => {}
    }
    let content = std::fs::read(mountpoint.join(STATUS_FILE_NAME)).with_context(not_a_mount)?;
    serde_json::from_slice(&content).with_context(not_a_mount)
}
