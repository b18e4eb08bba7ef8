//! `pailfs snapshot`.

use anyhow::{Context, Result};
use clap::Subcommand;
use humantime::format_rfc3339_seconds;
use pailfs_engine::{NamedSnapshotInfo, SnapshotName};
use serde_json::json;

use crate::connection::{connect_for_command, connect_for_listing};
use crate::output::{format_json, print_text};

#[derive(Subcommand)]
pub enum Command {
    /// Keep the newest version under NAME until it is deleted
    Create {
        /// The volume: s3://bucket/prefix
        url: String,
        /// A name that no other snapshot has
        name: SnapshotName,
    },
    /// List the named snapshots
    List {
        /// The volume: s3://bucket/prefix
        url: String,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Delete a named snapshot; collection then frees its objects
    Delete {
        /// The volume: s3://bucket/prefix
        url: String,
        /// The snapshot
        name: SnapshotName,
    },
}

pub async fn run_snapshot(command: Command) -> Result<()> {
    match command {
        Command::Create { url, name } => {
            let version = connect_for_command(&url).await?.create_named_snapshot(&name).await;
            let version = version.with_context(|| format!("cannot create a snapshot of {url}"))?;
            print_text(format_args!("created snapshot {name} at version {version}\n"))
        }
        Command::Delete { url, name } => {
            let result = connect_for_command(&url).await?.delete_named_snapshot(&name).await;
            result.with_context(|| format!("cannot delete a snapshot of {url}"))?;
            print_text(format_args!("deleted snapshot {name}\n"))
        }
        Command::List { url, json } => {
            let snapshots = connect_for_listing(&url).await?.list_restorable_snapshots().await;
            let snapshots = snapshots.with_context(|| format!("cannot read {url}"))?;
            print_snapshots(&snapshots, json)
        }
    }
}

fn print_snapshots(snapshots: &[NamedSnapshotInfo], as_json: bool) -> Result<()> {
    let mut rows = Vec::new();
    for NamedSnapshotInfo { name, created_at, sync_version, is_confirmed, .. } in snapshots {
        let created_at = format_rfc3339_seconds(*created_at).to_string();
        if as_json {
            rows.push(json!({"name": name.to_string(), "version": sync_version, "created_at": created_at, "complete": is_confirmed}));
        } else {
            let suffix = if *is_confirmed { "" } else { "\tincomplete" };
            print_text(format_args!("{name}\tversion {sync_version}\t{created_at}{suffix}\n"))?;
        }
    }
    if as_json {
        print_text(format_json(&rows))?;
    }
    Ok(())
}
