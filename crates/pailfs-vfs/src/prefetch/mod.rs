//! Fetches chunks before they are read.
//!
//! DuckDB opens a database with a chain of dependent reads: metadata blocks, then the index blocks
//! that replaying the WAL touches. With the writer's hints, that chain costs one round trip.

mod hints;
mod read_ahead;
mod read_around;
mod recorder;
mod selection;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures::future::{join, try_join_all};
use futures::poll;
pub use hints::{ChunkList, PrefetchHints};
use pailfs_engine::format::{MAX_CHUNK_BYTES, Manifest};
use pailfs_engine::{ChunkKey, FileId, Snapshot, Version, Volume};
use parking_lot::Mutex;
use read_ahead::{Read, ReadAhead};
use read_around::ReadAround;
pub(crate) use recorder::AccessRecorder;
use selection::HintSelection;
use tokio::sync::Semaphore;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::duckdb::is_wal_name;
use crate::grid::Span;
use crate::{FileRecord, Namespace};

/// DuckDB checkpoints when its write-ahead log reaches 16 MiB, unless told otherwise.
const MAX_WAL_BYTES: u64 = 64 << 20;
const BATCH_CHUNK_COUNT: usize = 32;

/// The prefetching of one process.
pub(crate) struct Prefetcher {
    volume: Arc<Volume>,
    state: Mutex<State>,
    /// Bounds the memory of the downloads in flight.
    batch_permits: Arc<Semaphore>,
    max_chunks_in_flight: u64,
    is_writer: bool,
    shutdown: DropGuard,
}

#[derive(Default)]
struct State {
    last_version: Version,
    files: BTreeMap<FileId, HintSelection>,
    read_ahead: ReadAhead,
    read_around: ReadAround,
}

impl Prefetcher {
    pub fn new(volume: &Arc<Volume>) -> Self {
        // A cache in memory alone keeps only about a quarter of itself for unused entries.
        let bytes_in_flight =
            (volume.get_options().memory_limit / 8).min(volume.get_cache_capacity() / 4);
        let max_chunks_in_flight = bytes_in_flight / u64::from(MAX_CHUNK_BYTES);
        Self {
            volume: volume.clone(),
            state: Mutex::default(),
            batch_permits: Arc::new(Semaphore::new(
                (max_chunks_in_flight as usize).div_ceil(BATCH_CHUNK_COUNT).max(1),
            )),
            max_chunks_in_flight,
            is_writer: false,
            shutdown: CancellationToken::new().drop_guard(),
        }
    }

    pub fn new_for_writer(volume: &Arc<Volume>) -> Self {
        Self { is_writer: true, ..Self::new(volume) }
    }

    /// Starts on the first `manifest` of a process, while it is still taking its lease or epoch.
    /// That is safe, since all content is verified and a failure only leaves the cache cold.
    pub fn prefetch_first_manifest(&self, manifest: &Manifest) -> pailfs_engine::Result<()> {
        let namespace = Namespace::decode(manifest)?;
        self.prefetch_snapshot(
            &Snapshot::new_unprotected(&self.volume, manifest.clone()),
            &namespace,
        );
        Ok(())
    }

    /// Starts to load what a client needs to open `snapshot`, unless that has been done.
    pub fn prefetch_snapshot(&self, snapshot: &Snapshot, namespace: &Namespace) {
        let mut state = self.state.lock();
        let version = snapshot.get_manifest().version;
        let previous_version = state.last_version;
        if version <= previous_version {
            return;
        }
        state.last_version = version;
        state.files.retain(|file_id, _| namespace.hints.contains_key(file_id));
        let (mut required, mut hinted) = (Vec::new(), Vec::new());
        for (name, file) in &namespace.files {
            let size = file.size.min(if is_wal_name(name) { MAX_WAL_BYTES } else { 1 });
            required
                .extend((0..file.grid.count_chunks(size)).map(|index| file.get_chunk_key(index)));
            if let Some(hints) = namespace.hints.get(&file.id) {
                let selection = state.files.entry(file.id).or_default();
                // The written chunks can wait while a process starts.
                let indexes = selection.select_hints(file, hints, previous_version != Version(0));
                hinted.extend(indexes.into_iter().map(|index| file.get_chunk_key(index)));
            }
        }
        drop(state);
        self.start_download(snapshot, hinted);
        let snapshot = snapshot.clone();
        self.volume.spawn_task(self.shutdown.token(), async move {
            let (chunks, index) =
                join(snapshot.prefetch_chunks(&required), snapshot.preload_index()).await;
            snapshot.get_volume().record_outcome("prefetch", &chunks.and(index));
        });
    }

    /// Runs `read`, a client's read of `spans` of `file`, and prefetches what may follow it.
    pub async fn observe_read<T>(
        &self,
        snapshot: &Snapshot,
        file: &FileRecord,
        spans: &[Span],
        read: impl Future<Output = T>,
    ) -> T {
        let mut read = pin!(read);
        let first_poll = poll!(&mut read);
        if let (Some(first), Some(last)) = (spans.first(), spans.last()) {
            let waiting_count = self.volume.count_waiting_reads();
            let (indexes, time) = (first.index..last.index + 1, self.volume.get_time());
            let is_miss = first_poll.is_pending() && waiting_count > 0;
            let mut state = self.state.lock();
            let confirmed = state
                .files
                .get_mut(&file.id)
                .map(|selection| selection.record_read(file, first.index));
            let access = Read { file_id: file.id, indexes, is_miss, waiting_count, time };
            let ahead = state.read_ahead.record_read(&access, self.max_chunks_in_flight);
            // Regions would evict a reader's working set. A writer's misses stall everyone.
            let may_read_around = self.is_writer || file.size <= self.volume.get_cache_capacity();
            let around =
                if may_read_around { state.read_around.record_read(&access) } else { 0..0 };
            drop(state);
            let chunk_count = file.grid.count_chunks(file.size);
            let indexes = confirmed.into_iter().flatten().chain(ahead).chain(around);
            let indexes = indexes.filter(|&index| index < chunk_count);
            self.start_download(snapshot, indexes.map(|index| file.get_chunk_key(index)).collect());
        }
        match first_poll {
            Poll::Ready(result) => result,
            Poll::Pending => read.await,
        }
    }

    fn start_download(&self, snapshot: &Snapshot, mut keys: Vec<ChunkKey>) {
        // More would evict itself before it is read.
        keys.truncate((self.volume.get_cache_capacity() / 2 / u64::from(MAX_CHUNK_BYTES)) as usize);
        if keys.is_empty() {
            return;
        }
        let (snapshot, permits) = (snapshot.clone(), self.batch_permits.clone());
        self.volume.spawn_task(self.shutdown.token(), async move {
            let download = async |batch: &[ChunkKey]| {
                let _permit = permits.acquire().await;
                snapshot.prefetch_chunks(batch).await
            };
            let outcome = try_join_all(keys.chunks(BATCH_CHUNK_COUNT).map(download)).await;
            snapshot.get_volume().record_outcome("prefetch", &outcome);
        });
    }
}
