//! Opening a writer that must not fence a live one.

use std::mem::take;
use std::sync::Arc;

use anyhow::Result;
use pailfs_client::{ErrorKind, IfActive};
use pailfs_engine::format::Manifest;
use pailfs_engine::{Error, Volume};
use pailfs_fuse::PendingMount;
use pailfs_vfs::{Role, SnapshotSet, wait_as_standby};

use crate::commands::daemon_arguments::DaemonArguments;
use crate::daemon;
use crate::start_mode::StartMode;
use crate::startup::open_writer;

/// Returns the kind of a standby's failed takeover, if a later one can succeed.
pub fn classify_failed_takeover(error: &anyhow::Error) -> Option<ErrorKind> {
    let pailfs_vfs::Error::Engine(cause) = error.downcast_ref()? else { return None };
    match cause {
        Error::WriterRunning(_) | Error::Fenced(_) => Some(ErrorKind::WriterActive),
        _ => cause.is_outage().then_some(ErrorKind::Storage),
    }
}

/// Opens the writer of a mount once no other is active. `attach_mount` precedes each takeover.
/// The caller must close the reader in `snapshots`, also if it has cancelled this call.
pub async fn open_as_standby(
    volume: &Arc<Volume>,
    arguments: &DaemonArguments,
    if_active: IfActive,
    attach_mount: impl Fn() -> Result<PendingMount>,
    snapshots: &mut Option<Arc<SnapshotSet>>,
) -> Result<(PendingMount, Role)> {
    let may_wait = if_active == IfActive::Wait;
    let mode = if may_wait { StartMode::Standby } else { StartMode::First };
    // A refused takeover does not show that the writer is still active.
    let mut may_repeat = true;
    let mut should_repeat =
        |kind| may_wait || kind == ErrorKind::WriterActive && take(&mut may_repeat);
    daemon::set_exit_with_command(true)?;
    loop {
        if may_wait && snapshots.is_none() {
            let open = || async { Ok(SnapshotSet::open_if_present(volume).await?) };
            *snapshots = mode.retry_open(volume, open).await?;
        }
        let version = match may_wait {
            true => wait_as_standby(volume, snapshots.as_deref()).await?,
            false => volume.find_inactive_version(Manifest::refuse_replica).await?,
        };
        let pending_mount = attach_mount()?;
        let open = || open_writer(volume, arguments, Some(version), |_| Ok(()));
        match mode.retry_open(volume, open).await {
            Err(error) if classify_failed_takeover(&error).is_some_and(&mut should_repeat) => {}
            directory => {
                daemon::set_exit_with_command(false)?;
                return Ok((pending_mount, Role::Writer(directory?)));
            }
        }
    }
}
