//! What this daemon does for its peers: it serves its cache, and preloads its share of a new
//! checkpoint as soon as any member has seen it.

use std::collections::BTreeSet;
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
/// At most this much of a checkpoint is downloaded while the members wait to open it. The share's
/// preload, which yields to requests, gets the rest. See journal/large-checkpoints.md.
const MAX_URGENT_BYTES: u64 = 32 << 20;

/// Returns up to `max_count` of the `owned` chunks, which have their stored sizes, in ascending order.
/// Every open reads the metadata, and readers follow the hints of the smallest chunks first.
fn select_urgent_chunks(
    namespace: &Namespace,
    mut owned: Vec<(ChunkKey, u64)>,
    max_count: usize,
) -> Vec<ChunkKey> {
    let metadata = namespace.hints.iter().flat_map(|(&file_id, hints)| {
        hints.metadata.list_indexes().map(move |index| ChunkKey { file_id, index })
    });
    let metadata: BTreeSet<ChunkKey> = metadata.collect();
    owned.sort_by_cached_key(|(key, stored_bytes)| (!metadata.contains(key), *stored_bytes));
    let selected = owned.into_iter().scan(MAX_URGENT_BYTES, |remaining_bytes, (key, bytes)| {
        *remaining_bytes = remaining_bytes.checked_sub(bytes)?;
        Some(key)
    });
    selected.take(max_count).collect::<BTreeSet<ChunkKey>>().into_iter().collect()
}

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

    /// Whether the role shows a named snapshot or an earlier version, and so never advances.
    pub fn has_stored_version(&self) -> bool {
        let Some(Role::Reader(snapshots)) = &*self.role.lock() else { return false };
        snapshots.get_reader().get_head().confirmed_at == Duration::MAX
    }

    /// Whether a local client or a peer has recently used this daemon.
    pub fn has_requests(&self) -> bool {
        let is_idle =
            matches!(&*self.role.lock(), Some(Role::Reader(set)) if set.get_reader().is_idle());
        let is_recent = |time| self.volume.get_time() < time + PEER_ACTIVITY_TIMEOUT;
        !is_idle || self.last_served_at.lock().is_some_and(is_recent)
    }

    /// Downloads the urgent owned chunks of the last checkpoint of `version`, or of a later one.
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
        let namespace = Namespace::decode(snapshot.get_manifest())?;
        let owned_keys: Vec<ChunkKey> = list_checkpoint_keys(&namespace)
            .filter(|&key| ownership.find_own_copy(get_run_id(salt, key)).is_some())
            .collect();
        let chunks = snapshot.find_chunks(&owned_keys, Priority::Background).await?;
        // Cached chunks count too, since members request one checkpoint under several versions.
        let owned = owned_keys.into_iter().zip(chunks);
        let owned = owned.filter_map(|(key, chunk)| Some((key, chunk?.location.length.into())));
        let max_count = self.volume.count_retainable_chunks(CachePriority::PeerShare);
        let keys = select_urgent_chunks(&namespace, owned.collect(), max_count);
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

#[cfg(test)]
mod tests {
    use pailfs_engine::FileId;

    use super::*;
    use crate::prefetch::{ChunkList, PrefetchHints};

    #[test]
    fn only_the_metadata_and_the_smallest_chunks_of_a_large_checkpoint_are_urgent() {
        let (file_id, mut namespace) = (FileId(1), Namespace::default());
        let metadata = ChunkList::new(&[90].into());
        namespace.hints.insert(file_id, PrefetchHints { metadata, ..PrefetchHints::default() });
        let select_indexes = |chunk_count: u64, max_count| -> Vec<u64> {
            let get_bytes = |index| if index == 70 { 1 << 20 } else { 8 << 20 };
            let owned =
                (1..=chunk_count).map(|index| (ChunkKey { file_id, index }, get_bytes(index)));
            let keys = select_urgent_chunks(&namespace, owned.collect(), max_count);
            keys.iter().map(|key| key.index).collect()
        };
        assert_eq!(select_indexes(4, 100), [1, 2, 3, 4]);
        assert_eq!(select_indexes(100, 100), [1, 2, 70, 90]);
        assert_eq!(select_indexes(100, 1), [90]);
    }
}
