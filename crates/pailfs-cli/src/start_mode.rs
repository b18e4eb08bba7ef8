//! Which faults a daemon or a mount waits through while it opens its volume.

use std::time::Duration;

use anyhow::Result;
use pailfs_engine::{Error, Volume, retry_open};
use pailfs_store::{StoreConnection, StoreError, VolumeUrl};

use crate::connection::connect_backend;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StartMode {
    /// A wrong setting must be reported quickly, so a store that has not answered is not waited for.
    First,
    /// A writer that waits by design.
    Standby,
    /// The settings have worked in the daemon that this one replaces.
    Restart,
}

/// Returns the engine's error that has caused `error`, if one has.
pub fn find_engine_error(error: &anyhow::Error) -> Option<&Error> {
    match error.downcast_ref() {
        Some(pailfs_vfs::Error::Engine(engine_error)) => Some(engine_error),
        _ => error.downcast_ref(),
    }
}

impl StartMode {
    /// Repeats `open` through passing faults of the store, for up to the sync timeout.
    pub async fn retry_open<T, F: Future<Output = Result<T>>>(
        self,
        volume: &Volume,
        open: impl Fn() -> F,
    ) -> Result<T> {
        let is_transient = |error: &anyhow::Error| {
            find_engine_error(error).is_some_and(|error| {
                match (self, volume.get_store().has_answered()) {
                    (Self::First, false) => false,
                    (Self::First, true) | (Self::Standby, false) => error.is_outage(),
                    (Self::Standby, true) | (Self::Restart, _) => error.is_transient(),
                }
            })
        };
        retry_open(volume.get_options().sync_timeout, is_transient, open).await
    }

    /// Like [`connect_backend`]. A restart waits up to `timeout` for a provider of credentials, which
    /// an outage of the network can include.
    pub async fn connect_backend(
        self,
        url: &VolumeUrl,
        timeout: Duration,
    ) -> Result<StoreConnection> {
        let is_transient = |error: &anyhow::Error| {
            self == Self::Restart && matches!(error.downcast_ref(), Some(StoreError::Rejected(_)))
        };
        retry_open(timeout, is_transient, || connect_backend(url)).await
    }
}
