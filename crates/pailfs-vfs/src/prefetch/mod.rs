//! Fetches chunks before they are read.
//!
//! DuckDB opens a database with a chain of dependent reads: metadata blocks, then the index blocks
//! that replaying the WAL touches. With the writer's hints, that chain costs one round trip.

mod client_reads;
mod download;
mod hints;
mod lookup;
mod miss_rate;
mod preloads;
mod read_ahead;
mod read_around;
mod recorder;
mod reread;
mod resident;
mod scan;
mod selection;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use client_reads::Client;
use download::{Downloader, find_candidates};
use futures::future::{try_join, try_join3};
pub use hints::{ChunkList, PrefetchHints};
use lookup::LookupChunks;
use miss_rate::MissRates;
use pailfs_duckdb::file_names::is_wal_name;
use pailfs_engine::format::Manifest;
use pailfs_engine::{FileId, Priority, Result, Snapshot, Version, Volume};
use parking_lot::Mutex;
use preloads::Preloads;
use read_ahead::ReadAhead;
use read_around::ReadAround;
pub(crate) use recorder::AccessRecorder;
use resident::ResidentSet;
pub use resident::{GroupKind, GroupPart};
pub use scan::ScanId;
use scan::Scans;
use selection::{HintSelection, NewHints};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{FileRecord, Namespace};

/// DuckDB checkpoints when its write-ahead log reaches 16 MiB, unless told otherwise.
const MAX_WAL_BYTES: u64 = 64 << 20;

/// The prefetching of one process.
pub(crate) struct Prefetcher {
    volume: Arc<Volume>,
    shared: Arc<Shared>,
    is_writer: bool,
    preloads: Preloads,
    shutdown: DropGuard,
}

/// What the background tasks use.
struct Shared {
    state: Mutex<State>,
    downloader: Downloader,
    /// These have their own permits, so that the hints of a new snapshot never wait behind them.
    read_ahead_downloader: Downloader,
    resident_downloader: Downloader,
    /// For the resident chunks that a checkpoint has rewritten.
    rewritten_downloader: Downloader,
}

#[derive(Default)]
struct State {
    last_version: Version,
    files: BTreeMap<FileId, HintSelection>,
    read_ahead: ReadAhead,
    read_around: ReadAround,
    scans: Scans,
    lookup_chunks: LookupChunks,
    miss_rates: MissRates,
    resident_set: ResidentSet,
}

impl Prefetcher {
    pub fn new(volume: &Arc<Volume>) -> Self {
        let shared = Shared {
            state: Mutex::default(),
            downloader: Downloader::new(volume),
            read_ahead_downloader: Downloader::new(volume),
            resident_downloader: Downloader::new(volume),
            rewritten_downloader: Downloader::new(volume),
        };
        Self {
            volume: volume.clone(),
            shared: Arc::new(shared),
            is_writer: false,
            preloads: Preloads::default(),
            shutdown: CancellationToken::new().drop_guard(),
        }
    }

    pub fn new_for_writer(volume: &Arc<Volume>) -> Self {
        let prefetcher = Self { is_writer: true, ..Self::new(volume) };
        prefetcher.shared.state.lock().read_ahead = ReadAhead::new_for_writer();
        prefetcher
    }

    /// Starts on the first `manifest` of a process, while it is still taking its lease or epoch.
    /// That is safe, since all content is verified and a failure only leaves the cache cold.
    pub fn prefetch_first_manifest(&self, manifest: &Manifest) -> Result<()> {
        let namespace = Namespace::decode(manifest)?;
        self.prefetch_snapshot(
            &Snapshot::new_unprotected(&self.volume, manifest.clone()),
            &namespace,
        );
        Ok(())
    }

    /// Starts to load what a client needs to open `snapshot`, unless that has been done.
    pub fn prefetch_snapshot(&self, snapshot: &Snapshot, namespace: &Namespace) {
        let mut state = self.shared.state.lock();
        let version = snapshot.get_manifest().version;
        if version <= state.last_version {
            return;
        }
        let is_first = std::mem::replace(&mut state.last_version, version) == Version(0);
        state.files.retain(|file_id, _| namespace.hints.contains_key(file_id));
        let (mut required, mut hinted) = (Vec::new(), Vec::new());
        for (name, file) in &namespace.files {
            let size = file.size.min(if is_wal_name(name) { MAX_WAL_BYTES } else { 1 });
            required
                .extend((0..file.grid.count_chunks(size)).map(|index| file.get_chunk_key(index)));
            if let Some(hints) = namespace.hints.get(&file.id) {
                let selection = state.files.entry(file.id).or_default();
                hinted.push((*file, selection.take_new_hints(file, hints), &hints.metadata));
            }
        }
        drop(state);
        // Every client reads these, so they must not queue behind speculative downloads.
        self.start_task(snapshot, |_, snapshot| async move {
            let chunks = snapshot.prefetch_chunks(&required, Priority::Foreground);
            try_join(chunks, snapshot.preload_index()).await.map(drop)
        });
        for (file, hints, metadata) in hinted {
            if !hints.metadata.is_empty() {
                let indexes: Vec<u64> = metadata.list_indexes().collect();
                let (kind, total_count) = (GroupKind::Metadata, indexes.len());
                let (table, name) = Default::default();
                let part = GroupPart { kind, table, name, position: 0, total_count, indexes };
                self.retain_chunks(snapshot, file, part);
            }
            let preload = self.preloads.register_preload();
            self.start_task(snapshot, |shared, snapshot| async move {
                let _preload = preload;
                shared.follow_hints(&snapshot, &file, hints, is_first).await
            });
        }
    }

    fn start_task<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        snapshot: &Snapshot,
        create_task: impl FnOnce(Arc<Shared>, Snapshot) -> F,
    ) {
        let (task, volume) =
            (create_task(self.shared.clone(), snapshot.clone()), self.volume.clone());
        self.volume.spawn_task(self.shutdown.token(), async move {
            volume.record_outcome("prefetch", &task.await);
        });
    }
}

impl Shared {
    async fn follow_hints(
        &self,
        snapshot: &Snapshot,
        file: &FileRecord,
        hints: NewHints,
        is_first_snapshot: bool,
    ) -> Result<()> {
        let (metadata, read, written) = try_join3(
            find_candidates(snapshot, file, &hints.metadata),
            find_candidates(snapshot, file, &hints.read),
            find_candidates(snapshot, file, &hints.written),
        )
        .await?;
        let missing_metadata = metadata.iter().filter(|candidate| !candidate.is_cached);
        let mut indexes: Vec<u64> = missing_metadata.map(|candidate| candidate.index).collect();
        if let Some(selection) = self.state.lock().files.get_mut(&file.id) {
            indexes.extend(selection.select_read(&read, is_first_snapshot));
            let written = selection.select_written(written);
            // An open does not need these, so they can wait while a process starts.
            indexes.extend(written.into_iter().filter(|_| !is_first_snapshot));
        }
        let version = snapshot.get_manifest().version;
        tracing::trace!(%version, file.revision, selected_count = indexes.len(), "HINTS");
        self.downloader.download_chunks(snapshot, file, &indexes).await
    }
}
