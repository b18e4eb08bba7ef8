//! Reading chunks: from the cache, or by one shared and coalesced request.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use pailfs_disk_cache::{Admission, ReadWait};
use pailfs_store::{Priority, SharedPriority, Store};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use crate::download_buffer::{DownloadBudgets, DownloadBuffer};
use crate::format::{ChunkRef, ContentHash, Location, ObjectId};
use crate::peer_source::RequestedChunk;
use crate::{ChunkKey, Result, Volume};

/// A gap of this size takes under a millisecond to transfer, which is cheaper than a request.
const MAX_GAP_BYTES: u64 = 64 << 10;
/// A request of this size spends about a fifth of its time on the transfer.
pub(crate) const MAX_REQUEST_BYTES: u64 = 2 << 20;
/// How often an unfinished request checks whether any caller still waits for it.
const WAITER_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A download of content that a slow disk has is hedged to that disk after this time.
const DISK_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// How long a failed download's error waits for that disk.
const DISK_FALLBACK_TIMEOUT: Duration = Duration::from_secs(30);

/// How a read competes for the store and for the cache.
#[derive(Debug, Clone, Copy)]
pub struct ReadClass {
    /// The priority of its requests.
    pub priority: Priority,
    /// Whether its chunks are kept.
    pub admission: Admission,
    /// Whether an earlier prefetch has counted this use of its chunks in the disk cache. Counting it
    /// again would rank a chunk that was read once above one that is about to be read.
    pub is_use_counted: bool,
}

impl ReadClass {
    /// The class of a lookup's reads and repeated prefetches, which follow its first prefetch.
    pub const AFTER_PREFETCH: Self =
        Self { priority: Priority::Foreground, admission: Admission::Normal, is_use_counted: true };

    /// Whether the disk cache should count a use of the chunks.
    pub(crate) fn is_new_use(self) -> bool {
        self.admission == Admission::Normal && !self.is_use_counted
    }
}

impl From<Priority> for ReadClass {
    fn from(priority: Priority) -> Self {
        Self { priority, admission: Admission::Normal, is_use_counted: false }
    }
}

/// The download of one chunk. Everyone who needs the same content waits for it.
struct Download {
    key: Option<ChunkKey>,
    chunk: ChunkRef,
    /// The priority of the request that reads the chunk. Set before another caller can join.
    priority: OnceLock<SharedPriority>,
    /// Whether all callers that wait for it have [`Admission::Transient`].
    is_transient: AtomicBool,
    result: SetOnce<Result<Bytes>>,
}

impl Download {
    fn get_admission(&self) -> Admission {
        if self.is_transient.load(Relaxed) { Admission::Transient } else { Admission::Normal }
    }
}

/// The downloads in progress.
pub(crate) struct Downloads {
    in_progress: Mutex<HashMap<ContentHash, Arc<Download>>>,
    /// The table cache lets concurrent loads of a table share one request, which has this priority.
    table_priorities: Mutex<HashMap<ObjectId, SharedPriority>>,
    buffer: DownloadBuffer,
}

impl Downloads {
    pub fn new(budgets: &DownloadBudgets) -> Self {
        Self {
            in_progress: Mutex::default(),
            table_priorities: Mutex::default(),
            buffer: DownloadBuffer::new(budgets),
        }
    }

    /// Returns the priority that all current loads of the table `id` share, at least `priority`.
    pub fn join_table_load(&self, id: ObjectId, priority: Priority) -> SharedPriority {
        let mut priorities = self.table_priorities.lock();
        priorities.retain(|_, shared| shared.is_shared());
        let shared = priorities.entry(id).or_insert_with(|| priority.into());
        shared.add_waiter(priority);
        shared.clone()
    }

    /// Runs `request`, which reads `downloads`. Cancels it, and removes them, once no caller waits
    /// for any of them.
    async fn run_while_awaited<T>(
        &self,
        downloads: &[Arc<Download>],
        mut request: impl Future<Output = T> + Unpin,
    ) -> Option<T> {
        loop {
            if let Ok(output) = timeout(WAITER_CHECK_INTERVAL, &mut request).await {
                return Some(output);
            }
            let mut in_progress = self.in_progress.lock();
            // `downloads` and `in_progress` have one reference each. A caller joins under the lock.
            if downloads.iter().all(|download| Arc::strong_count(download) == 2) {
                for download in downloads {
                    in_progress.remove(&download.chunk.hash);
                }
                return None;
            }
        }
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
        &self,
        chunks: &[ChunkRef],
        priority: impl Into<SharedPriority>,
    ) -> Vec<Result<Bytes>> {
        self.download_chunks_from(&self.get_persistent_store(priority), chunks).await
    }

    /// Like [`Self::download_chunks`], through the handle `store`.
    pub(crate) async fn download_chunks_from(
        &self,
        store: &Store,
        chunks: &[ChunkRef],
    ) -> Vec<Result<Bytes>> {
        let (first, last) = (chunks[0].location, chunks[chunks.len() - 1].location);
        let start = first.get_range().start;
        let reply =
            self.read_object_from(store, first.object_id, start..last.get_range().end).await;
        let decode = |chunk: &ChunkRef| {
            let stored = chunk.location.slice_from(reply.as_ref().map_err(Clone::clone)?, start);
            self.decode_chunk(chunk, stored.as_deref())
        };
        chunks.iter().map(decode).collect()
    }

    /// Returns a message while the disk cache is too slow to be fully used.
    pub fn describe_slow_disk(&self) -> Option<String> {
        self.cache.get_disk()?.describe_slowness()
    }

    /// Returns the result of `download`. If that is late or fails, `read_from_disk` competes with
    /// it, so that a slow disk still serves its content while the store does not.
    pub(crate) async fn hedge_to_disk<T>(
        &self,
        download: impl Future<Output = Result<T>>,
        read_from_disk: impl Future<Output = Option<T>>,
    ) -> Result<T> {
        if self.cache.get_disk().is_none() {
            return download.await;
        }
        let mut read_from_disk = pin!(read_from_disk);
        let mut is_disk_missing = false;
        let hedge = async {
            if self.store.is_reachable() {
                sleep(DISK_HEDGE_DELAY).await;
            }
            read_from_disk.as_mut().await.or_else(|| {
                is_disk_missing = true;
                None
            })
        };
        let result = tokio::select! {
            biased;
            result = download => result,
            Some(content) = hedge => return Ok(content),
        };
        match result {
            Err(error) if !is_disk_missing => {
                let content = timeout(DISK_FALLBACK_TIMEOUT, read_from_disk).await;
                content.ok().flatten().ok_or(error)
            }
            result => result,
        }
    }

    /// Returns the result of `convert` for the content of each of `chunks`, which the caller has not
    /// found in the cache. No budget counts the results that wait for the last chunk.
    pub(crate) async fn fetch_chunks<T>(
        self: &Arc<Self>,
        chunks: &[RequestedChunk],
        class: impl Into<ReadClass>,
        convert: fn(Bytes) -> T,
    ) -> Result<Vec<T>> {
        let class @ ReadClass { priority, .. } = class.into();
        let downloads = self.start_downloads(chunks, class);
        let wait_for_chunk = async |((_, chunk), download): (&RequestedChunk, Arc<Download>)| {
            let download = async {
                match download.result.wait().await {
                    // The shared download used another copy, for example one that has been collected.
                    Err(_) if download.chunk.location != chunk.location => {
                        Box::pin(self.download_chunks(&[*chunk], priority)).await.remove(0)
                    }
                    result => result.clone(),
                }
            };
            let read =
                self.cache.get_from_disk(self.get_hash_seed(), chunk.hash, ReadWait::Unlimited);
            self.hedge_to_disk(download, read).await.map(convert)
        };
        try_join_all(chunks.iter().zip(downloads).map(wait_for_chunk)).await
    }

    /// Returns a download for each of `chunks`, starting those that are not in progress and raising
    /// the others to this class.
    fn start_downloads(
        self: &Arc<Self>,
        chunks: &[RequestedChunk],
        ReadClass { priority, admission, .. }: ReadClass,
    ) -> Vec<Arc<Download>> {
        let is_transient = admission == Admission::Transient;
        let mut started = Vec::new();
        let mut in_progress = self.downloads.in_progress.lock();
        let join_or_start = |&(key, chunk): &RequestedChunk| {
            if let Some(download) = in_progress.get(&chunk.hash) {
                download.priority.get().inspect(|shared| shared.add_waiter(priority));
                download.is_transient.fetch_and(is_transient, Relaxed);
                return download.clone();
            }
            // A download can have ended since the caller looked in the cache.
            let cached = self.cache.get_from_memory(chunk.hash).map(Ok);
            let result = SetOnce::new_with(cached);
            let download = Arc::new(Download {
                key,
                chunk,
                priority: OnceLock::new(),
                is_transient: is_transient.into(),
                result,
            });
            if !download.result.initialized() {
                in_progress.insert(chunk.hash, download.clone());
                started.push(download.clone());
            }
            download
        };
        let downloads = chunks.iter().map(join_or_start).collect();
        started.sort_by_key(|download| download.chunk.location);
        for request in group_into_requests(&started, |download| download.chunk.location) {
            let priority = SharedPriority::from(priority);
            for download in request {
                download.priority.get_or_init(|| priority.clone());
            }
            // A task of its own, so that cancelling the first caller does not affect the others.
            let task = self.clone().run_request(request.to_vec(), priority);
            self.store.get_platform().spawn_task(Box::pin(task));
        }
        downloads
    }

    async fn run_request(self: Arc<Self>, downloads: Vec<Arc<Download>>, priority: SharedPriority) {
        let chunks: Vec<_> =
            downloads.iter().map(|download| (download.key, download.chunk)).collect();
        let length: u64 = chunks.iter().map(|(_, chunk)| u64::from(chunk.length)).sum();
        let length = length.min(MAX_REQUEST_BYTES) as u32;
        let request = async {
            let reservation =
                Arc::new(self.downloads.buffer.reserve_bytes(priority.clone(), length).await);
            let store =
                self.get_persistent_store(priority.clone()).with_reservation(reservation.clone());
            (self.download_from_peers_or_store(&chunks, priority, &store).await, reservation)
        };
        let Some((results, _reservation)) =
            self.downloads.run_while_awaited(&downloads, Box::pin(request)).await
        else {
            return;
        };
        for (download, result) in downloads.iter().zip(&results) {
            match result {
                // A transient chunk skips the memory cache. Its readers find it in this download,
                // and later on disk.
                Ok(_) if download.is_transient.load(Relaxed) && self.cache.has_large_disk() => {}
                Ok(content) => self.cache.insert_in_memory(download.chunk.hash, content.clone()),
                Err(_) => drop(self.downloads.in_progress.lock().remove(&download.chunk.hash)),
            }
            download.result.set(result.clone()).expect("only this task completes the download");
        }
        for (download, result) in downloads.iter().zip(results) {
            if let Ok(content) = result {
                let hash = download.chunk.hash;
                self.cache.insert_on_disk(hash, content, download.get_admission()).await;
                self.downloads.in_progress.lock().remove(&hash);
            }
        }
    }
}
