//! Reading many chunks once: in parallel, in bounded memory, and without the caches.

use std::collections::BTreeSet;
use std::future::ready;
use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::future::{RemoteHandle, join_all};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use pailfs_store::Priority;

use crate::fetch::group_into_requests;
use crate::format::{ChunkRef, Entry, ObjectId};
use crate::index::Scan;
use crate::{ChunkKey, FileId, Result, Snapshot};

/// The content size of the chunks that one task downloads.
const BATCH_BYTES: u64 = 4 << 20;
/// A hole counts as this size, which bounds the number of entries in a batch.
const HOLE_BYTES: u32 = 1 << 10;
const CONCURRENT_EXISTENCE_CHECKS: usize = 128;

/// A live entry of the chunk index.
pub type ChunkEntry = (ChunkKey, ChunkRef);
/// An entry with its verified content, or with the cause of its failure.
pub type DownloadedChunk = (ChunkEntry, Result<Bytes>);

/// Returns the entries of `scan` that do not delete their key.
pub(crate) fn stream_live_entries(
    scan: Scan<'_, ChunkKey, ChunkRef>,
) -> impl Stream<Item = Result<ChunkEntry>> {
    stream::try_unfold(scan, |mut scan| async move {
        while let Some((key, chunk)) = scan.read_next().await? {
            if let Some(chunk) = chunk {
                return Ok(Some(((key, chunk), scan)));
            }
        }
        Ok(None)
    })
}

/// Groups `entries` into batches of [`BATCH_BYTES`], given the size of each by `count_bytes`.
fn split_into_batches<T>(
    entries: impl Stream<Item = Result<T>>,
    count_bytes: fn(&T) -> u32,
) -> impl Stream<Item = Result<Vec<T>>> {
    stream::try_unfold(Box::pin(entries.fuse()), move |mut entries| async move {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < BATCH_BYTES
            && let Some(entry) = entries.try_next().await?
        {
            batch_bytes += u64::from(count_bytes(&entry));
            batch.push(entry);
        }
        Ok((!batch.is_empty()).then_some((batch, entries)))
    })
}

impl Snapshot {
    /// Returns the chunks of `file_id`, in the order of their indexes.
    pub fn scan_file(&self, file_id: FileId) -> impl Stream<Item = Result<ChunkEntry>> {
        self.scan_range(ChunkKey { file_id, index: 0 }.get_range_to_file_end())
    }

    /// Returns the chunks in `range`, in the order of their keys.
    pub fn scan_range(
        &self,
        range: RangeInclusive<ChunkKey>,
    ) -> impl Stream<Item = Result<ChunkEntry>> {
        let layers = &self.get_manifest().chunks.layers;
        stream_live_entries(Scan::new(self.get_volume(), layers, Some(range)))
    }

    /// Downloads and verifies `entries`, with half of the memory limit in flight. Batches are
    /// returned in the order in which they complete.
    ///
    /// `entries` is polled only with the result, so a scan in it can be suspended while it loads
    /// tables. The caller must not wait for another read of those tables.
    pub fn download_entries(
        &self,
        entries: impl Stream<Item = Result<ChunkEntry>>,
    ) -> impl Stream<Item = Result<Vec<DownloadedChunk>>> {
        split_into_batches(entries, |(_, chunk)| chunk.length)
            .map_ok(|batch| self.spawn_download(self.clone().download_batch(batch)).map(Ok))
            .try_buffer_unordered(self.count_batches_in(2))
    }

    /// Like [`Snapshot::download_entries`], but in the order of `entries`, which are sorted by key
    /// and can be holes. It has a quarter of the memory limit in flight, to leave room for uploads.
    pub fn download_in_order(
        &self,
        entries: impl Stream<Item = Result<Entry<ChunkKey, ChunkRef>>>,
    ) -> impl Stream<Item = Result<Entry<ChunkKey, Bytes>>> {
        split_into_batches(entries, |(_, chunk)| chunk.map_or(HOLE_BYTES, |chunk| chunk.length))
            .map_ok(|batch| self.spawn_download(self.clone().download_sparse_batch(batch)))
            .try_buffered(self.count_batches_in(4))
            .map_ok(|batch| stream::iter(batch).map(Ok))
            .try_flatten()
    }

    /// Returns how many batches fit in the memory limit divided by `divisor`.
    fn count_batches_in(&self, divisor: u64) -> usize {
        (self.get_volume().options.memory_limit / divisor / BATCH_BYTES).max(1) as usize
    }

    /// Runs `download` on a task of its own, so that decompression and hashing use all cores.
    fn spawn_download<T: Send + 'static>(
        &self,
        download: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (task, handle) = download.remote_handle();
        self.get_volume().store.get_platform().spawn_task(Box::pin(task));
        handle
    }

    async fn download_sparse_batch(
        self,
        entries: Vec<Entry<ChunkKey, ChunkRef>>,
    ) -> Result<Vec<Entry<ChunkKey, Bytes>>> {
        let chunks = entries.iter().filter_map(|&(key, chunk)| Some((key, chunk?))).collect();
        let mut contents = self.download_batch(chunks).await.into_iter().map(|chunk| chunk.1);
        let attach_content = |(key, chunk): (_, Option<_>)| {
            Ok((key, chunk.and_then(|_| contents.next()).transpose()?))
        };
        entries.into_iter().map(attach_content).collect()
    }

    /// Returns `entries` with their contents, sorted by key.
    async fn download_batch(self, mut entries: Vec<ChunkEntry>) -> Vec<DownloadedChunk> {
        entries.sort_by_key(|(_, chunk)| chunk.location);
        let chunks: Vec<ChunkRef> = entries.iter().map(|(_, chunk)| *chunk).collect();
        let requests = group_into_requests(&chunks, |chunk| chunk.location);
        let replies =
            join_all(requests.into_iter().map(|request| self.read_request(request))).await;
        let mut downloaded: Vec<DownloadedChunk> =
            entries.into_iter().zip(replies.into_iter().flatten()).collect();
        downloaded.sort_by_key(|((key, _), _)| *key);
        downloaded
    }

    async fn read_request(&self, chunks: &[ChunkRef]) -> Vec<Result<Bytes>> {
        match chunks.iter().map(|chunk| self.read_inline_chunk(chunk)).collect() {
            Some(inline_contents) => inline_contents,
            None => self.get_volume().download_chunks(chunks, Priority::Foreground).await,
        }
    }

    /// Fails if the bucket lacks an object of `chunks`. Reads one byte of each object.
    pub async fn check_objects_exist(
        &self,
        chunks: impl Stream<Item = Result<ChunkRef>>,
    ) -> Result<()> {
        let add_object = |mut object_ids: BTreeSet<ObjectId>, chunk: ChunkRef| {
            object_ids.insert(chunk.location.object_id);
            ready(Ok(object_ids))
        };
        let mut object_ids = chunks.try_fold(BTreeSet::new(), add_object).await?;
        object_ids.retain(|id| !self.get_manifest().inline_objects.contains_key(id));
        let reads = object_ids.into_iter().map(Ok);
        stream::iter(reads)
            .try_for_each_concurrent(CONCURRENT_EXISTENCE_CHECKS, |object_id| {
                self.get_volume().read_object(object_id, 0..1, Priority::Foreground).map_ok(drop)
            })
            .await
    }
}
