//! `pailfs status`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use pailfs_engine::Options;
use pailfs_fuse::{MountpointState, STATUS_FILE_NAME, inspect_mountpoint};
use serde_json::json;

use crate::connection::{connect_volume, parse_url};
use crate::local_path::resolve_path;
use crate::mount_table::list_own_mountpoints;
use crate::output::{format_json, print_text};
use crate::status::{BucketStatus, MountStatus, write_row};

/// A mount answers from memory, so one that takes longer is paused.
const MOUNT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Arguments {
    /// A volume (s3://bucket/prefix) or a mountpoint [default: all mounts of this user]
    #[arg(value_name = "URL|MOUNTPOINT")]
    target: Option<String>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn run_status(Arguments { target, json }: Arguments) -> Result<()> {
    let Some(target) = target else { return print_all_mounts(json).await };
    let text = if target.contains("://") || target.starts_with("s3:") {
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

/// Includes the mounts of the Python package, whose mountpoints have random names.
async fn print_all_mounts(as_json: bool) -> Result<()> {
    let (mut text, mut entries) = (String::new(), BTreeMap::new());
    for mountpoint in list_own_mountpoints()? {
        let name = mountpoint.to_string_lossy().into_owned();
        write_row(&mut text, "mountpoint", name.escape_debug())?;
        let entry = match read_mount_status(&mountpoint).await {
            Ok(status) => {
                text += &status.to_string();
                json!(status)
            }
            Err(error) => {
                write_row(&mut text, "state", format_args!("unknown: {error:#}"))?;
                json!({"state": "unknown", "error": format!("{error:#}")})
            }
        };
        entries.insert(name, entry);
        text.push('\n');
    }
    if as_json {
        return print_text(format_json(&entries));
    }
    print_text(text.strip_suffix('\n').unwrap_or("this user has no pailfs mount\n"))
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
