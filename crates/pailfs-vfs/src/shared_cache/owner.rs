//! What this daemon does for its peers: it serves its cache, and preloads its share of a new
//! checkpoint as soon as any member has seen it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use pailfs_engine::format::ContentHash;
use pailfs_engine::{CachePriority, ChunkKey, Priority, Result, Version, Volume};
use pailfs_peer::protocol::ValueHash;
use pailfs_peer::{LocalCache, Ownership};
use parking_lot::Mutex;

use super::preload::count_batch_chunks;
use super::{find_current_snapshot, get_run_id, get_run_salt, list_checkpoint_keys};
use crate::{Namespace, Role};

/// A daemon that has served a peer within this time has requests.
const PEER_ACTIVITY_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Owner {
    volume: Arc<Volume>,
    role: Mutex<Option<Role>>,
    last_served_at: Mutex<Option<Duration>>,
    /// Locked during a preload, so that the requests of all members share one poll.
    preloaded_version: tokio::sync::Mutex<Version>,
}

impl Owner {
    pub fn new(volume: &Arc<Volume>) -> Self {
        Self {
            volume: volume.clone(),
            role: Mutex::default(),
            last_served_at: Mutex::default(),
            preloaded_version: Default::default(),
        }
    }

    pub fn set_role(&self, role: Option<Role>) {
        *self.role.lock() = role;
    }

    /// Whether a local client or a peer has recently used this daemon.
    pub fn has_requests(&self) -> bool {
        let is_idle =
            matches!(&*self.role.lock(), Some(Role::Reader(set)) if set.get_reader().is_idle());
        let is_recent = |time| self.volume.get_time() < time + PEER_ACTIVITY_TIMEOUT;
        !is_idle || self.last_served_at.lock().is_some_and(is_recent)
    }

    /// Downloads the owned chunks of the last checkpoint of `version`, or of a later one.
    async fn preload_checkpoint(&self, version: Version, ownership: &Ownership) -> Result<()> {
        let mut preloaded_version = self.preloaded_version.lock().await;
        let role = self.role.lock().clone().filter(|_| *preloaded_version < version);
        let Some(mut snapshot) = role.as_ref().and_then(find_current_snapshot) else {
            return Ok(());
        };
        if let Some(Role::Reader(snapshots)) = &role {
            let reader = snapshots.get_reader();
            // The head can be newer than the latest snapshot.
            snapshot = reader.get_head().snapshot;
            if snapshot.get_manifest().sync_version < version {
                snapshot = reader.wait_for_head(Duration::ZERO).await?.snapshot;
            }
        }
        let salt = get_run_salt(snapshot.get_manifest());
        let keys: Vec<ChunkKey> =
            list_checkpoint_keys(&Namespace::decode(snapshot.get_manifest())?)
                .filter(|&key| ownership.find_own_copy(get_run_id(salt, key)).is_some())
                .take(self.volume.count_retainable_chunks(CachePriority::PeerShare))
                .collect();
        for batch in keys.chunks(count_batch_chunks(&self.volume)) {
            snapshot.prefetch_from_store(batch, Priority::Background).await?;
        }
        *preloaded_version = version;
        Ok(())
    }
}

impl LocalCache for Owner {
    fn read_value(&self, hash: ValueHash, may_compress: bool) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            let value = if may_compress {
                self.volume.read_compressed_for_peer(ContentHash(hash)).await
            } else {
                self.volume.read_for_peer(ContentHash(hash)).await
            };
            value.inspect(|_| *self.last_served_at.lock() = Some(self.volume.get_time()))
        })
    }

    fn preload_version(&self, version: u64, ownership: Arc<Ownership>) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let outcome = self.preload_checkpoint(Version(version), &ownership).await;
            self.volume.record_outcome("peer_preload", &outcome);
        })
    }
}
