//! Reads chunks from their owners.
//!
//! The first miss under a new checkpoint asks all owners to preload it, and reads of its chunks wait
//! for them. Opening a checkpoint reads its new metadata, so a reader switches to it only once the
//! owners have its blocks, and each block is downloaded by its owners alone.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use pailfs_engine::format::{ChunkRef, HashSeed, Manifest, VolumeId, decode_chunk};
use pailfs_engine::{ChunkKey, FileId, PeerSource, Priority, SharedPriority, Snapshot, Version};
use pailfs_peer::PeerGroup;
use pailfs_peer::protocol::Request;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::{get_run_id, get_run_salt, list_checkpoint_keys, list_shared_files};
use crate::Namespace;

/// A chunk is requested in compressed form if the bucket has it in at most this fraction of its size.
const MIN_COMPRESSION_RATIO: u32 = 2;

pub(super) struct Source {
    group: Mutex<Arc<PeerGroup>>,
    volume_id: VolumeId,
    hash_seed: HashSeed,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The newest version that has had a miss.
    version: Version,
    /// Its files that have owners.
    file_ids: BTreeSet<FileId>,
    run_salt: u64,
    /// The chunks that its last checkpoint wrote, and the first version that had that checkpoint.
    checkpoint_keys: BTreeSet<ChunkKey>,
    checkpoint_version: Version,
    /// Cancelled when the wait for the owners of `checkpoint_keys` has ended.
    preload_end: CancellationToken,
}

impl Source {
    pub fn new(group: Arc<PeerGroup>, manifest: &Manifest) -> Self {
        let Manifest { volume_id, hash_seed, .. } = *manifest;
        Self { group: Mutex::new(group), volume_id, hash_seed, state: Mutex::default() }
    }

    pub fn get_group(&self) -> Arc<PeerGroup> {
        self.group.lock().clone()
    }

    pub fn set_group(&self, group: Arc<PeerGroup>) {
        *self.group.lock() = group;
    }

    /// Whether a peer delivers the chunk `key` of `snapshot`. The chunk is not cached.
    pub async fn is_chunk_delivered(&self, snapshot: &Snapshot, key: ChunkKey) -> bool {
        // This records which files have owners.
        self.find_preload(snapshot, &[]);
        let chunks = snapshot.find_chunks(&[key], Priority::Background).await;
        let Ok(&[Some(chunk)]) = chunks.as_deref() else { return false };
        self.fetch_chunk(key, &chunk, &Priority::Background.into()).await.is_some()
    }

    /// Starts the preload of the checkpoint of `snapshot`, if it is new. Returns the end of the
    /// preload if it has any of `keys`.
    fn find_preload(&self, snapshot: &Snapshot, keys: &[ChunkKey]) -> Option<CancellationToken> {
        let (mut state, version) = (self.state.lock(), snapshot.get_manifest().sync_version);
        // An upgrade changes the salt, and not the sync version.
        state.run_salt = state.run_salt.max(get_run_salt(snapshot.get_manifest()));
        if version > state.version {
            let namespace = Namespace::decode(snapshot.get_manifest()).ok()?;
            state.version = version;
            state.file_ids = list_shared_files(&namespace).iter().map(|file| file.id).collect();
            let checkpoint_keys = list_checkpoint_keys(&namespace).collect();
            if checkpoint_keys != state.checkpoint_keys {
                (state.checkpoint_keys, state.checkpoint_version) = (checkpoint_keys, version);
                state.preload_end = CancellationToken::new();
                let (group, end_guard) = (self.get_group(), state.preload_end.clone().drop_guard());
                drop(self.get_group().spawn_task(async move {
                    tracing::debug!(%version, "asking the owners to preload a checkpoint");
                    group.preload_version(version.0).await;
                    tracing::debug!(%version, "the wait for the owners has ended");
                    drop(end_guard);
                }));
            }
        }
        let has_new_key = version >= state.checkpoint_version
            && keys.iter().any(|key| state.checkpoint_keys.contains(key));
        has_new_key.then(|| state.preload_end.clone())
    }
}

impl PeerSource for Source {
    fn wait_for_owners<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        keys: &'a [ChunkKey],
    ) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            if let Some(preload_end) = self.find_preload(snapshot, keys) {
                preload_end.cancelled().await;
            }
        })
    }

    fn fetch_chunk<'a>(
        &'a self,
        key: ChunkKey,
        &chunk: &'a ChunkRef,
        priority: &'a SharedPriority,
    ) -> BoxFuture<'a, Option<Bytes>> {
        let Self { volume_id, hash_seed, .. } = *self;
        let decode = move |body: &[u8]| decode_chunk(volume_id, hash_seed, &chunk, Some(body)).ok();
        let request = if chunk.location.length <= chunk.length / MIN_COMPRESSION_RATIO {
            Request::GetCompressedValue(chunk.hash.0)
        } else {
            Request::GetValue(chunk.hash.0)
        };
        Box::pin(async move {
            let run_id = {
                let state = self.state.lock();
                let is_shared = key.index > 0 && state.file_ids.contains(&key.file_id);
                is_shared.then(|| get_run_id(state.run_salt, key))?
            };
            let request = (request, chunk.length as usize);
            self.get_group().fetch_value(run_id, request, priority, decode).await
        })
    }
}
