//! The request of a writer that must not fence a live one.

use std::time::Duration;

use pailfs_client::Result;
use pailfs_engine::format::Manifest;
use pailfs_engine::retry_open;
use pailfs_vfs::Error::Engine;
use pailfs_vfs::{Role, SnapshotSet, wait_as_standby};
use tokio::time::sleep;

use crate::Server;
use crate::error::convert_error;

/// How often a standby checks whether its reader has to be replaced.
const SERIES_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn find_inactive_version(server: &Server, may_wait: bool) -> Result<u64> {
    let volume = &server.config.volume;
    if !may_wait {
        return Ok(volume
            .find_inactive_version(Manifest::refuse_replica)
            .await
            .map_err(convert_error)?
            .0);
    }
    let is_outage = |error: &pailfs_vfs::Error| matches!(error, Engine(cause) if cause.is_outage());
    let wait = retry_open(Duration::MAX, is_outage, || wait_for_inactive_version(server));
    wait.await.map_err(convert_error)
}

async fn wait_for_inactive_version(server: &Server) -> pailfs_vfs::Result<u64> {
    // A refusal can be permanent, so it is waited for only up to the sync timeout.
    let timeout = server.config.volume.get_options().sync_timeout;
    let is_transient =
        |error: &pailfs_vfs::Error| matches!(error, Engine(cause) if cause.is_transient());
    loop {
        retry_open(timeout, is_transient, || open_missing_reader(server)).await?;
        let snapshots = server.get_snapshots().ok();
        let wait_for_replacement = async {
            while !is_series_replaced(server) {
                sleep(SERIES_CHECK_INTERVAL).await;
            }
        };
        let version = tokio::select! {
            biased;
            () = wait_for_replacement => continue,
            version = wait_as_standby(&server.config.volume, snapshots.as_deref()) => version?,
        };
        let Some(snapshots) = snapshots else { return Ok(version.0) };
        // The client opens the latest snapshot next, which needs that version and a valid lease.
        let is_behind = snapshots.get_latest_snapshot().get_manifest().version < version;
        let max_staleness = if is_behind { Duration::ZERO } else { Duration::MAX };
        let result =
            retry_open(timeout, is_transient, || snapshots.wait_for_snapshot(max_staleness)).await;
        if !is_series_replaced(server) {
            return result.map(|_| version.0);
        }
    }
}

fn is_series_replaced(server: &Server) -> bool {
    server.get_snapshots().is_ok_and(|snapshots| snapshots.get_reader().is_series_replaced())
}

/// Follows a volume that another writer has created since this daemon started, or whose versions a
/// follower has replaced. A standby has answered no query from the earlier ones.
async fn open_missing_reader(server: &Server) -> pailfs_vfs::Result<()> {
    let _guard = server.role_change.lock().await;
    if server.get_role().is_none() || is_series_replaced(server) {
        let snapshots = SnapshotSet::open_if_present(&server.config.volume).await?;
        if let Some(Role::Reader(replaced)) = server.role.send_replace(snapshots.map(Role::Reader))
        {
            replaced.close().await;
        }
    }
    Ok(())
}
