//! The request of a writer that must not fence a live one.

use std::time::Duration;

use pailfs_client::Result;
use pailfs_vfs::{Role, SnapshotSet, wait_as_standby};

use crate::Server;
use crate::error::convert_error;

pub(crate) async fn find_inactive_version(server: &Server, may_wait: bool) -> Result<u64> {
    let volume = &server.config.volume;
    if !may_wait {
        return Ok(volume.find_inactive_version(|_| Ok(())).await.map_err(convert_error)?.0);
    }
    open_missing_reader(server).await?;
    let snapshots = server.get_snapshots().ok();
    let version = wait_as_standby(volume, snapshots.as_deref()).await.map_err(convert_error)?;
    if let Some(snapshots) = snapshots {
        // The client opens the latest snapshot next, which needs that version and a valid lease.
        let is_behind = snapshots.get_latest_snapshot().get_manifest().version < version;
        let max_staleness = if is_behind { Duration::ZERO } else { Duration::MAX };
        snapshots.wait_for_snapshot(max_staleness).await.map_err(convert_error)?;
    }
    Ok(version.0)
}

/// Follows a volume that another writer has created since this daemon started.
async fn open_missing_reader(server: &Server) -> Result<()> {
    let _guard = server.role_change.lock().await;
    if server.get_role().is_none() {
        let snapshots = SnapshotSet::open_if_present(&server.config.volume).await;
        server.role.send_replace(snapshots.map_err(convert_error)?.map(Role::Reader));
    }
    Ok(())
}
