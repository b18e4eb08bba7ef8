//! A writer that must not fence a live one. While it waits, it follows the volume as a reader.

use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use pailfs_engine::{Version, Volume};
use tokio::time::sleep;

use crate::{Error, Result, SnapshotSet};

const PREFETCH_INTERVAL: Duration = Duration::from_secs(1);

impl SnapshotSet {
    /// Like [`SnapshotSet::open`], for a future writer, which creates an absent volume.
    pub async fn open_if_present(volume: &Arc<Volume>) -> Result<Option<Arc<Self>>> {
        match Self::open(volume).await {
            Err(Error::Engine(pailfs_engine::Error::VolumeNotFound)) => Ok(None),
            result => result.map(Some),
        }
    }
}

/// Runs [`Volume::wait_for_inactive_version`]. Meanwhile `snapshots` loads what a DuckDB that opens
/// the newest version reads: the WAL, the metadata and the recently used blocks.
pub async fn wait_as_standby(volume: &Volume, snapshots: Option<&SnapshotSet>) -> Result<Version> {
    let Either::Left((inactive_version, _)) =
        select(pin!(volume.wait_for_inactive_version()), pin!(keep_cache_warm(snapshots))).await;
    Ok(inactive_version?)
}

async fn keep_cache_warm(snapshots: Option<&SnapshotSet>) -> Infallible {
    let Some(snapshots) = snapshots else { return pending().await };
    loop {
        // The poller records its own errors, which only leave the cache cold.
        drop(snapshots.wait_for_latest().await);
        sleep(PREFETCH_INTERVAL).await;
    }
}
