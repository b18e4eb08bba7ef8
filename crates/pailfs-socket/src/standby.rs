//! The request of a writer that must not fence a live one.

use std::time::Duration;

use pailfs_client::Result;
use pailfs_engine::format::Manifest;
use pailfs_engine::retry_open;
use pailfs_vfs::Error::Engine;
use pailfs_vfs::{Role, SnapshotSet, wait_as_standby};

use crate::Server;
use crate::error::convert_error;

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
    retry_open(timeout, is_transient, || open_missing_reader(server)).await?;
    let snapshots = server.get_snapshots().ok();
    let version = wait_as_standby(&server.config.volume, snapshots.as_deref()).await?;
    if let Some(snapshots) = snapshots {
        // The client opens the latest snapshot next, which needs that version and a valid lease.
        let is_behind = snapshots.get_latest_snapshot().get_manifest().version < version;
        let max_staleness = if is_behind { Duration::ZERO } else { Duration::MAX };
        retry_open(timeout, is_transient, || snapshots.wait_for_snapshot(max_staleness)).await?;
    }
    Ok(version.0)
}

/// Follows a volume that another writer has created since this daemon started.
async fn open_missing_reader(server: &Server) -> pailfs_vfs::Result<()> {
    let _guard = server.role_change.lock().await;
    if server.get_role().is_none() {
        let snapshots = SnapshotSet::open_if_present(&server.config.volume).await?;
        server.role.send_replace(snapshots.map(Role::Reader));
    }
    Ok(())
}
