//! Classifies each read of a client, and starts the downloads that it suggests.

use std::ops::Range;
use std::pin::pin;
use std::task::Poll;

use futures::poll;
use pailfs_engine::{Admission, Priority, ReadClass, Result, Snapshot};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::download::find_candidates;
use super::read_ahead::Read;
use super::scan::{classify_scan, count_window_chunks};
use super::{Prefetcher, Shared};
use crate::FileRecord;
use crate::grid::Span;

/// The origin of a read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Client {
    /// The extension's session with this id, which announces its scans and lookups.
    Session(u64),
    /// The mount's file handle with this number.
    MountHandle(u64),
    /// The daemon itself.
    Internal,
}

impl Prefetcher {
    /// Runs a read of `spans` of `file` by `client`, and prefetches what may follow it.
    pub async fn observe_read<F: Future>(
        &self,
        snapshot: &Snapshot,
        file: &FileRecord,
        spans: &[Span],
        client: Client,
        start_read: impl FnOnce(ReadClass) -> F,
    ) -> F::Output {
        let (Some(first), Some(last)) = (spans.first(), spans.last()) else {
            return start_read(Priority::Foreground.into()).await;
        };
        let indexes = first.index..last.index + 1;
        let lookup = matches!(client, Client::Session(_))
            .then(|| self.shared.state.lock().lookup_chunks.record_read(file.id, indexes.clone()))
            .flatten();
        let (class, scan_cancellation) = match lookup {
            Some(_) => (ReadClass::AFTER_PREFETCH, None),
            None => self.classify_read(snapshot, file, indexes.clone(), client),
        };
        let is_announced = lookup.is_some() || scan_cancellation.is_some();
        let mut read = pin!(start_read(class));
        let first_poll = poll!(&mut read);
        let (waiting_count, time) = (self.volume.count_waiting_reads(), self.volume.get_time());
        let is_miss = first_poll.is_pending() && waiting_count > 0;
        let access = Read { file_id: file.id, indexes, is_miss, waiting_count, time };
        tracing::trace!(?access, ?client, ?class, is_announced, "READ");
        self.confirm_hints(snapshot, *file, &access, class);
        if let Some(announcement) = lookup.filter(|_| is_miss) {
            self.repeat_lookup(snapshot, *file, &announcement);
        }
        // A scan or a lookup names its own blocks, and a guess would add those of other columns.
        if !is_announced {
            self.guess_next_reads(snapshot, *file, &access, client, class.admission);
        }
        match first_poll {
            Poll::Ready(result) => result,
            Poll::Pending => {
                // A client that cancels its query disconnects, which drops this future.
                let guard = scan_cancellation.map(CancellationToken::drop_guard);
                let result = read.await;
                guard.map(DropGuard::disarm);
                result
            }
        }
    }

    /// Also returns the token that ends the downloads of the scan that has announced the read.
    fn classify_read(
        &self,
        snapshot: &Snapshot,
        file: &FileRecord,
        indexes: Range<u64>,
        client: Client,
    ) -> (ReadClass, Option<CancellationToken>) {
        let default_class = Priority::Foreground.into();
        match client {
            Client::Session(id) => {
                let scan = self.update_scan(snapshot, *file, |scans, now| {
                    let (chunk, min_count) =
                        ((file.id, indexes.start), count_window_chunks(&self.volume));
                    (scans.record_read(id, file.id, indexes, now))
                        .or_else(|| scans.record_reread(id, chunk, min_count, now))
                });
                scan.map_or((default_class, None), |(class, token)| (class, Some(token)))
            }
            Client::MountHandle(handle) => {
                let now = self.volume.get_time();
                let count = self.shared.state.lock().miss_rates.count_scanned_chunks(handle, now);
                (classify_scan(&self.volume, count), None)
            }
            Client::Internal => (default_class, None),
        }
    }

    /// A long scan reads every hinted chunk, which says nothing about what dashboards need.
    fn confirm_hints(&self, snapshot: &Snapshot, file: FileRecord, read: &Read, class: ReadClass) {
        let mut indexes = Vec::new();
        if class.admission == Admission::Normal
            && let Some(selection) = self.shared.state.lock().files.get_mut(&file.id)
        {
            for index in read.indexes.clone() {
                indexes.extend(selection.record_read(&file, index, read.is_miss));
            }
        }
        self.start_downloads(snapshot, file, indexes);
    }

    fn guess_next_reads(
        &self,
        snapshot: &Snapshot,
        file: FileRecord,
        read: &Read,
        client: Client,
        admission: Admission,
    ) {
        let mut state = self.shared.state.lock();
        if let (Client::MountHandle(handle), true) = (client, read.is_miss) {
            let chunk_count = read.indexes.end - read.indexes.start;
            state.miss_rates.record_downloads(handle, chunk_count, read.time);
        }
        let mut max_window = self.shared.read_ahead_downloader.max_chunks_in_flight;
        if admission == Admission::Transient {
            max_window = max_window.min(count_window_chunks(&self.volume));
        }
        let ahead = state.read_ahead.record_read(read, max_window);
        // Regions would evict a reader's working set. A writer's misses stall everyone.
        let may_read_around = self.is_writer || file.size <= self.volume.get_cache_capacity();
        let around = if may_read_around { state.read_around.record_read(read) } else { 0..0 };
        drop(state);
        let chunk_count = file.grid.count_chunks(file.size);
        self.start_downloads(snapshot, file, (around.start..around.end.min(chunk_count)).collect());
        let ahead: Vec<u64> = (ahead.start..ahead.end.min(chunk_count)).collect();
        if !ahead.is_empty() {
            self.start_task(snapshot, |shared, snapshot| async move {
                shared.read_ahead(&snapshot, &file, &ahead, client, admission).await
            });
        }
    }

    fn start_downloads(&self, snapshot: &Snapshot, file: FileRecord, indexes: Vec<u64>) {
        if !indexes.is_empty() {
            self.start_task(snapshot, |shared, snapshot| async move {
                shared.downloader.download_chunks(&snapshot, &file, &indexes).await
            });
        }
    }
}

impl Shared {
    async fn read_ahead(
        &self,
        snapshot: &Snapshot,
        file: &FileRecord,
        indexes: &[u64],
        client: Client,
        admission: Admission,
    ) -> Result<()> {
        let candidates = find_candidates(snapshot, file, indexes).await?;
        let missing = candidates.iter().filter(|candidate| !candidate.is_cached);
        let indexes: Vec<u64> = missing.map(|candidate| candidate.index).collect();
        self.state.lock().read_ahead.record_downloads(file.id, &indexes);
        if let (Client::MountHandle(handle), false) = (client, indexes.is_empty()) {
            let now = snapshot.get_volume().get_time();
            self.state.lock().miss_rates.record_downloads(handle, indexes.len() as u64, now);
        }
        self.read_ahead_downloader
            .download_with_admission(snapshot, file, &indexes, admission)
            .await
    }
}
