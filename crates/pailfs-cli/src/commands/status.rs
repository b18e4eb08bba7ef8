//! `pailfs status`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use clap::Args;
use futures::future::{join, join_all, try_join_all};
use pailfs_client::{ErrorKind, request_status};
use pailfs_engine::Options;
use pailfs_fuse::{MountpointState, STATUS_FILE_NAME, inspect_mountpoint};
use serde_json::json;
use tokio::task::spawn_blocking;

use crate::connection::{connect_backend, create_volume, parse_url};
use crate::local_path::resolve_path;
use crate::mount_table::list_own_mountpoints;
use crate::output::{format_json, print_text};
use crate::recovery::RECOVERY_SOCKET_STATUS;
use crate::socket_table::{DAEMON_ID_SEPARATOR, list_own_sockets};
use crate::status::{BucketStatus, MountStatus, write_row};

/// A mount answers from memory, so one that takes longer is paused.
const MOUNT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Arguments {
    /// A volume (s3://bucket/prefix) or a mountpoint [default: all mounts and daemons of this user]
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
        let volume = create_volume(connect_backend(&url).await?, Options::default(), None);
        let status = BucketStatus::collect(&volume, &url.to_string()).await;
        let status = status.with_context(|| format!("cannot read {url}"))?;
        if json { format_json(&status) } else { status.to_string() }
    } else {
        let status = match target.strip_prefix('@') {
            Some(name) => parse_daemon_status(request_status(name, MOUNT_TIMEOUT))?,
            None => read_mount_status(&resolve_path(target.into())?).await?,
        };
        if json { format_json(&status) } else { status.to_string() }
    };
    print_text(text)
}

/// The kind of a target, its name, and its status.
type ListingEntry = (&'static str, String, Result<MountStatus>);

/// Asks all mounts and daemons concurrently, so that the timeouts of paused ones overlap.
async fn collect_all_statuses() -> Result<Vec<ListingEntry>> {
    let mut sockets_by_daemon = BTreeMap::<_, Vec<_>>::new();
    for name in list_own_sockets()? {
        let daemon_id = name.rsplit(DAEMON_ID_SEPARATOR).next().unwrap_or_default().to_owned();
        sockets_by_daemon.entry(daemon_id).or_default().push(name);
    }
    let read_mount = async |mountpoint: PathBuf| {
        let result = read_mount_status(&mountpoint).await;
        ("mountpoint", mountpoint.to_string_lossy().into_owned(), result)
    };
    let read_daemon = |names| spawn_blocking(move || request_daemon_statuses(names));
    let (mut entries, daemon_entries) = join(
        join_all(list_own_mountpoints()?.into_iter().map(read_mount)),
        try_join_all(sockets_by_daemon.into_values().map(read_daemon)),
    )
    .await;
    entries.extend(daemon_entries?.into_iter().flatten());
    Ok(entries)
}

/// Asks the sockets of one daemon. A paused daemon costs one timeout, however many volumes it has.
fn request_daemon_statuses(socket_names: Vec<String>) -> Vec<ListingEntry> {
    let (mut entries, mut failure) = (Vec::new(), None);
    for name in socket_names {
        let result = failure.clone().map_or_else(|| request_status(&name, MOUNT_TIMEOUT), Err);
        match &result {
            // A mount serves its recovery's child process on this socket, and is listed itself.
            Ok(status) if status == RECOVERY_SOCKET_STATUS => continue,
            // The daemon has exited since the listing.
            Err(error) if error.kind == ErrorKind::Disconnected => continue,
            Err(error) if error.kind == ErrorKind::DaemonFailed => failure = Some(error.clone()),
            _ => {}
        }
        entries.push(("socket", format!("@{name}"), parse_daemon_status(result)));
    }
    entries
}

/// Includes the daemons of the extension and the Python package, named `@` and their socket.
async fn print_all_mounts(as_json: bool) -> Result<()> {
    let (mut text, mut entries) = (String::new(), BTreeMap::new());
    for (label, name, result) in collect_all_statuses().await? {
        write_row(&mut text, label, name.escape_debug())?;
        let entry = match result {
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

fn parse_daemon_status(reply: pailfs_client::Result<String>) -> Result<MountStatus> {
    Ok(serde_json::from_str(&reply.map_err(|error| anyhow!(error.message))?)?)
}

async fn read_mount_status(mountpoint: &Path) -> Result<MountStatus> {
    let not_a_mount = || format!("{mountpoint:?} is neither a pailfs mount nor an s3:// URL");
    let path = mountpoint.to_owned();
    match spawn_blocking(move || inspect_mountpoint(&path)).await?.with_context(not_a_mount)? {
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
