//! A second source of chunks, which is asked before the store.
//!
//! It is only a cache: whatever it does not deliver intact is downloaded.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use pailfs_store::{SharedPriority, Store};

use crate::fetch::group_into_requests;
use crate::format::{ChunkRef, ContentHash, compress_chunk};
use crate::{ChunkKey, ReadClass, Result, Snapshot, Volume};

/// A chunk to fetch. Without a key, no peer is asked for it.
pub(crate) type RequestedChunk = (Option<ChunkKey>, ChunkRef);

/// The caches of other processes.
pub trait PeerSource: Send + Sync {
    /// Waits while the peers are still downloading any of `keys`, because they are new in `snapshot`.
    /// Must end within a short timeout.
    fn wait_for_owners<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        keys: &'a [ChunkKey],
    ) -> BoxFuture<'a, ()>;

    /// Returns the content of `chunk` after verifying it against `chunk.hash`, or `None`. Must end
    /// within a short timeout.
    fn fetch_chunk<'a>(
        &'a self,
        key: ChunkKey,
        chunk: &'a ChunkRef,
        priority: &'a SharedPriority,
    ) -> BoxFuture<'a, Option<Bytes>>;
}

impl Snapshot {
    /// Like [`Volume::fetch_chunks`], after the owners of `chunks` have had the time to preload them.
    pub(crate) async fn fetch_chunks<T>(
        &self,
        chunks: &[RequestedChunk],
        class: ReadClass,
        convert: fn(Bytes) -> T,
    ) -> Result<Vec<T>> {
        let volume = self.get_volume();
        if let Some(source) = volume.get_peer_source() {
            let keys: Vec<ChunkKey> = chunks.iter().filter_map(|(key, _)| *key).collect();
            // This wait precedes the downloads, because they hold buffers and other reads wait for
            // them.
            if !keys.is_empty() {
                source.wait_for_owners(self, &keys).await;
            }
        }
        volume.fetch_chunks(chunks, class, convert).await
    }
}

impl Volume {
    /// Makes later cache misses ask `source` first, until it is dropped. Only the first call has an effect.
    pub fn set_peer_source(&self, source: &Arc<impl PeerSource + 'static>) {
        self.peer_source.get_or_init(|| Arc::downgrade(source) as Weak<_>);
    }

    fn get_peer_source(&self) -> Option<Arc<dyn PeerSource>> {
        self.peer_source.get()?.upgrade()
    }

    /// Returns the verified content with `hash` if it is cached, for a peer. The read does not count
    /// in the metrics, and does not add the chunk to the memory cache.
    pub async fn read_for_peer(&self, hash: ContentHash) -> Option<Bytes> {
        self.cache.peek(self.get_hash_seed(), hash).await
    }

    /// Like [`Self::read_for_peer`], for the result of [`compress_chunk`]. All members request a new
    /// version's chunks at about the same time, and share one compression.
    pub async fn read_compressed_for_peer(&self, hash: ContentHash) -> Option<Bytes> {
        let compress =
            async { self.read_for_peer(hash).await.as_ref().map(compress_chunk).ok_or(()) };
        let key = self.cache.to_memory_key(hash);
        self.cache.resources.compressed_chunks.get_or_insert_async(&key, compress).await.ok()
    }

    /// Whether the last write to the disk cache has failed.
    pub fn is_disk_cache_failing(&self) -> bool {
        self.cache.get_disk_error().is_some()
    }

    /// Reads `requested`, one group from [`group_into_requests`], from peers or else from the store.
    pub(crate) async fn download_from_peers_or_store(
        &self,
        requested: &[RequestedChunk],
        priority: SharedPriority,
        store: &Store,
    ) -> Vec<Result<Bytes>> {
        let ask_peers = async |(key, chunk): &RequestedChunk| {
            self.get_peer_source()?.fetch_chunk((*key)?, chunk, &priority).await
        };
        let contents = join_all(requested.iter().map(ask_peers)).await;
        let missing = requested.iter().zip(&contents).filter(|(_, content)| content.is_none());
        let missing: Vec<ChunkRef> = missing.map(|((_, chunk), _)| *chunk).collect();
        let requests = group_into_requests(&missing, |chunk| chunk.location).into_iter();
        let replies = join_all(requests.map(|r| self.download_chunks_from(store, r))).await;
        let mut downloaded = replies.into_iter().flatten();
        contents
            .into_iter()
            .filter_map(|content| content.map(Ok).or_else(|| downloaded.next()))
            .collect()
    }
}
