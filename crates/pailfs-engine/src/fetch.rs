//! Reading chunks: from the cache, or by one shared and coalesced request.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, join, join_all, try_join_all};
use pailfs_store::Priority;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce};

use crate::format::{ChunkRef, ContentHash, Location, decode_chunk, decode_delta};
use crate::{Result, Volume};

/// A gap of this size takes under a millisecond to transfer, which is cheaper than a request.
const MAX_GAP_BYTES: u64 = 64 << 10;
/// A request of this size spends about a fifth of its time on the transfer.
const MAX_REQUEST_BYTES: u64 = 2 << 20;

/// The download of one chunk. Everyone who needs the same content waits for it.
struct Download {
    chunk: ChunkRef,
    result: SetOnce<Result<Bytes>>,
}

/// The content, and whether it comes as a delta. A delta waits for its base, so the download of a
/// base must never wait for a delta, not even one of the same content.
type DownloadKey = (ContentHash, bool);

fn get_download_key(chunk: &ChunkRef) -> DownloadKey {
    (chunk.hash, chunk.base.is_some())
}

/// The downloads in progress.
pub(crate) struct Downloads {
    in_progress: Mutex<HashMap<DownloadKey, Arc<Download>>>,
    /// Bounds the bytes of content between the request and the disk cache.
    buffer: Semaphore,
}

impl Downloads {
    pub fn new(buffer_bytes: u64) -> Self {
        let buffer = Semaphore::new(buffer_bytes.max(MAX_REQUEST_BYTES) as usize);
        Self { in_progress: Mutex::default(), buffer }
    }
}

/// Splits `items`, which are sorted by location, into runs that one request each should read.
pub(crate) fn group_into_requests<T>(items: &[T], locate: impl Fn(&T) -> Location) -> Vec<&[T]> {
    let mut requests = Vec::new();
    let mut start = 0;
    for end in 1..=items.len() {
        let (first, last) = (locate(&items[start]), locate(&items[end - 1]));
        let continues = items.get(end).map(&locate).is_some_and(|next| {
            next.object_id == first.object_id
                && next.get_range().start <= last.get_range().end + MAX_GAP_BYTES
                && next.get_range().end <= first.get_range().start + MAX_REQUEST_BYTES
        });
        if !continues {
            requests.push(&items[start..end]);
            start = end;
        }
    }
    requests
}

impl Volume {
    /// Reads and verifies `chunks`, one group from [`group_into_requests`], bypassing the cache.
    pub(crate) async fn download_chunks(
        self: &Arc<Self>,
        chunks: &[ChunkRef],
        priority: Priority,
    ) -> Vec<Result<Bytes>> {
        let (first, last) = (chunks[0].location, chunks[chunks.len() - 1].location);
        let start = first.get_range().start;
        let read = self.read_object(first.object_id, start..last.get_range().end, priority);
        let (reply, bases) = join(read, self.load_bases(chunks, priority)).await;
        let decode = |chunk: &ChunkRef| {
            let stored = chunk.location.slice_from(reply.as_ref().map_err(Clone::clone)?, start);
            self.decode_with_bases(chunk, stored.as_deref(), bases.as_ref().map_err(Clone::clone)?)
        };
        chunks.iter().map(decode).collect()
    }

    /// Returns the content of the base of each delta in `chunks`, from the cache or the store.
    pub(crate) fn load_bases<'a>(
        self: &'a Arc<Self>,
        chunks: &'a [ChunkRef],
        priority: Priority,
    ) -> BoxFuture<'a, Result<HashMap<ContentHash, Bytes>>> {
        Box::pin(async move {
            let bases: Vec<ChunkRef> = chunks.iter().filter_map(ChunkRef::get_base).collect();
            let lookups: Vec<_> =
                bases.iter().map(|base| self.cache.get(self.get_id(), base.hash)).collect();
            let (mut contents, mut missing) = (HashMap::new(), Vec::new());
            for (base, cached) in bases.iter().zip(join_all(lookups).await) {
                match cached {
                    Some(content) => drop(contents.insert(base.hash, content)),
                    None => missing.push(*base),
                }
            }
            if !missing.is_empty() {
                let fetched = self.fetch_chunks(&missing, priority).await?;
                contents.extend(missing.iter().map(|base| base.hash).zip(fetched));
            }
            Ok(contents)
        })
    }

    /// Returns the verified content of `chunk`. `bases` is a result of [`Self::load_bases`].
    pub(crate) fn decode_with_bases(
        &self,
        chunk: &ChunkRef,
        stored: Option<&[u8]>,
        bases: &HashMap<ContentHash, Bytes>,
    ) -> Result<Bytes> {
        match chunk.base {
            Some(base) => decode_delta(self.get_id(), chunk, stored, &bases[&base.hash]),
            None => decode_chunk(self.get_id(), chunk, stored),
        }
    }

    /// Returns the content of `chunks`, which the caller has not found in the cache.
    pub(crate) async fn fetch_chunks(
        self: &Arc<Self>,
        chunks: &[ChunkRef],
        priority: Priority,
    ) -> Result<Vec<Bytes>> {
        let downloads = self.start_downloads(chunks, priority);
        let wait_for_chunk = async |(chunk, download): (&ChunkRef, Arc<Download>)| {
            match download.result.wait().await {
                // The shared download used another copy, for example one that has been collected.
                Err(_) if download.chunk != *chunk => {
                    self.download_chunks(&[*chunk], priority).await.remove(0)
                }
                result => result.clone(),
            }
        };
        try_join_all(chunks.iter().zip(downloads).map(wait_for_chunk)).await
    }

    /// Returns a download for each of `chunks`, starting those that are not in progress.
    fn start_downloads(
        self: &Arc<Self>,
        chunks: &[ChunkRef],
        priority: Priority,
    ) -> Vec<Arc<Download>> {
        let mut started = Vec::new();
        let mut in_progress = self.downloads.in_progress.lock();
        let join_or_start = |&chunk: &ChunkRef| {
            if let Some(download) = in_progress.get(&get_download_key(&chunk)) {
                return download.clone();
            }
            // A download can have ended since the caller looked in the cache.
            let cached = self.cache.get_from_memory(chunk.hash).map(Ok);
            let download = Arc::new(Download { chunk, result: SetOnce::new_with(cached) });
            if !download.result.initialized() {
                in_progress.insert(get_download_key(&chunk), download.clone());
                started.push(download.clone());
            }
            download
        };
        let downloads = chunks.iter().map(join_or_start).collect();
        drop(in_progress);
        started.sort_by_key(|download| download.chunk.location);
        let (deltas, full): (Vec<_>, Vec<_>) =
            started.into_iter().partition(|download| download.chunk.base.is_some());
        let locate = |download: &Arc<Download>| download.chunk.location;
        for request in [&deltas, &full].into_iter().flat_map(|d| group_into_requests(d, locate)) {
            // A task of its own, so that cancelling the first caller does not strand the others.
            let task = self.clone().run_request(request.to_vec(), priority);
            self.store.get_platform().spawn_task(Box::pin(task));
        }
        downloads
    }

    async fn run_request(self: Arc<Self>, downloads: Vec<Arc<Download>>, priority: Priority) {
        let chunks: Vec<ChunkRef> = downloads.iter().map(|download| download.chunk).collect();
        // A delta takes no permit, since its base may need one.
        let full = chunks.iter().filter(|chunk| chunk.base.is_none());
        let length: u64 = full.map(|chunk| u64::from(chunk.length)).sum();
        let _permit = match length.min(MAX_REQUEST_BYTES) as u32 {
            0 => None,
            byte_count => Some(self.downloads.buffer.acquire_many(byte_count).await),
        };
        let results = self.download_chunks(&chunks, priority).await;
        for (download, result) in downloads.iter().zip(&results) {
            match result {
                Ok(content) => self.cache.insert_in_memory(download.chunk.hash, content.clone()),
                Err(_) => drop(
                    self.downloads.in_progress.lock().remove(&get_download_key(&download.chunk)),
                ),
            }
            download.result.set(result.clone()).expect("only this task completes the download");
        }
        for (chunk, result) in chunks.iter().zip(results) {
            if let Ok(content) = result {
                self.cache.insert_on_disk(chunk.hash, content).await;
                self.downloads.in_progress.lock().remove(&get_download_key(chunk));
            }
        }
    }
}
