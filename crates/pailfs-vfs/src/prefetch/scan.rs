//! Table scans: which reads belong to one, and what to download ahead of them.
//!
//! The extension announces a scan's blocks far ahead, and the daemon downloads a window of them
//! beyond the scan's reads. See journal/scan-prefetch.md and journal/scan-isolation.md.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use futures::future::try_join_all;
use pailfs_engine::format::MAX_CHUNK_BYTES;
use pailfs_engine::{
    Admission, FileId, Priority, ReadClass, Snapshot, TRANSIENT_SHARE_DIVISOR, Volume,
};
use tokio_util::sync::CancellationToken;

use super::Prefetcher;
use super::download::{BATCH_CHUNK_COUNT, list_keys};
use super::reread::Rereads;
use crate::FileRecord;

/// The window is at most 256 MiB, which fills a link of 10 Gbit/s at a latency of 200 ms.
const MAX_WINDOW_CHUNK_COUNT: u64 = 1024;
/// A scan of more chunks yields to other reads.
const MAX_FOREGROUND_CHUNK_COUNT: u64 = 128;
/// Announced chunks can stay unread, so a read moves the window past some. It is limited, since
/// another query of the client can read a chunk that the scan will reach much later.
const MAX_ADVANCE_PER_READ: u64 = 64;
/// A scan with no read for this long has no share of the window.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(2);
/// A scan without a read for this long is removed, because one that ends early never reads its
/// remaining chunks.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_SCAN_COUNT: usize = 1024;
const MAX_UNREAD_COUNT: usize = 64 << 10;

/// Identifies a scan: its session, and the client's number for it.
pub type ScanId = (u64, u64);

/// Returns how many chunks can wait in the cache for all scans without being evicted.
pub(super) fn count_window_chunks(volume: &Volume) -> u64 {
    volume.get_cache_capacity() / TRANSIENT_SHARE_DIVISOR / 2 / u64::from(MAX_CHUNK_BYTES)
}

/// Returns the class of the reads of a scan that has needed `chunk_count` chunks.
pub(super) fn classify_scan(volume: &Volume, chunk_count: u64) -> ReadClass {
    let is_transient = chunk_count > count_window_chunks(volume);
    let is_long = is_transient || chunk_count > MAX_FOREGROUND_CHUNK_COUNT;
    ReadClass {
        is_use_counted: false,
        priority: if is_long { Priority::Scan } else { Priority::Foreground },
        admission: if is_transient { Admission::Transient } else { Admission::Normal },
    }
}

/// The state of one scan. A chunk's position is the number of chunks that were announced before it.
struct Scan {
    file_id: FileId,
    /// The position of each chunk that has not been read.
    unread: HashMap<u64, u64>,
    /// The last announced chunks, whose downloads have not started.
    queue: VecDeque<u64>,
    announced_count: u64,
    /// Where the window starts.
    read_position: u64,
    rereads: Rereads,
    /// The position of the last read, if it was the chunk's second, until the window moves.
    reread_position: Option<u64>,
    used_at: Duration,
    /// Ends the downloads that have started. It is replaced after a cancellation.
    cancellation: CancellationToken,
}

impl Scan {
    /// Whether the scan is running, and has announced more than `chunk_count` chunks.
    fn is_long(&self, chunk_count: u64, now: Duration) -> bool {
        self.announced_count > chunk_count && now.saturating_sub(self.used_at) < ACTIVITY_TIMEOUT
    }

    /// Returns the chunks to download now, for a window of `window_count` chunks. The cache can hold
    /// `capacity_count` of them until they are read.
    fn advance_window(&mut self, window_count: u64, capacity_count: u64) -> Vec<u64> {
        if let Some(position) = self.reread_position.take() {
            // Each of DuckDB's threads has such a window.
            return self.rereads.advance_window(position, window_count / 2);
        }
        let started_count = self.announced_count - self.queue.len() as u64;
        let free_count = (self.read_position + window_count).saturating_sub(started_count);
        // Refilling in steps lets adjacent blocks share a request.
        if free_count < (window_count / 4).min(BATCH_CHUNK_COUNT as u64) {
            return Vec::new();
        }
        let indexes = self.queue.drain(..self.queue.len().min(free_count as usize));
        let mut indexes: Vec<_> = indexes.filter(|index| self.unread.contains_key(index)).collect();
        // A read that arrives before those of earlier chunks moves the window past them. Any beyond
        // `capacity_count` would be evicted before their reads, and downloaded twice.
        indexes.split_off(indexes.len().saturating_sub(capacity_count as usize))
    }
}

/// What a scan needs now.
pub(super) struct ScanProgress {
    pub announced_count: u64,
    pub download_indexes: Vec<u64>,
    pub cancellation: CancellationToken,
}

#[derive(Default)]
pub(super) struct Scans(BTreeMap<ScanId, Scan>);

impl Scans {
    fn announce_chunks(&mut self, id: ScanId, file_id: FileId, indexes: &[u64], now: Duration) {
        self.0.retain(|_, scan| {
            let timeout = if scan.unread.is_empty() { ACTIVITY_TIMEOUT } else { IDLE_TIMEOUT };
            now.saturating_sub(scan.used_at) < timeout
        });
        if self.0.len() >= MAX_SCAN_COUNT && !self.0.contains_key(&id) {
            let oldest_id = self.0.iter().min_by_key(|(_, scan)| scan.used_at).map(|(&id, _)| id);
            oldest_id.map(|id| self.0.remove(&id));
        }
        let scan = self.0.entry(id).or_insert_with(|| Scan {
            file_id,
            unread: HashMap::new(),
            queue: VecDeque::new(),
            announced_count: 0,
            read_position: 0,
            rereads: Rereads::default(),
            reread_position: None,
            used_at: now,
            cancellation: CancellationToken::new(),
        });
        if scan.unread.len().max(scan.queue.len()) > MAX_UNREAD_COUNT {
            scan.unread.clear();
            scan.queue.clear();
            scan.read_position = scan.announced_count;
        }
        for &index in indexes {
            scan.unread.entry(index).or_insert_with(|| {
                scan.queue.push_back(index);
                scan.announced_count += 1;
                scan.announced_count - 1
            });
        }
        scan.used_at = now;
    }

    /// Notes a read of `indexes` by `session_id`. Returns the scan that it belongs to, if any.
    pub fn record_read(
        &mut self,
        session_id: u64,
        file_id: FileId,
        indexes: std::ops::Range<u64>,
        now: Duration,
    ) -> Option<ScanId> {
        // The newest comes first: it can be a short query on blocks that an older one will read.
        let scans = self.0.range_mut((session_id, 0)..=(session_id, u64::MAX)).rev();
        let mut owner_id = None;
        for (&id, scan) in scans.filter(|(_, scan)| scan.file_id == file_id) {
            for index in indexes.clone() {
                let Some(position) = scan.unread.remove(&index) else { continue };
                scan.rereads.record_first_read(index, position);
                let max_position = scan.read_position + MAX_ADVANCE_PER_READ;
                scan.read_position = (position + 1).clamp(scan.read_position, max_position);
                (scan.used_at, owner_id) = (now, Some(id));
            }
            if owner_id.is_some() {
                break;
            }
        }
        owner_id
    }

    /// Notes a read of the chunk `index` that no scan has announced. Returns the running scan of
    /// `session_id` that has read it before, if that has more than `min_count` chunks.
    pub fn record_reread(
        &mut self,
        session_id: u64,
        (file_id, index): (FileId, u64),
        min_count: u64,
        now: Duration,
    ) -> Option<ScanId> {
        let scans = self.0.range_mut((session_id, 0)..=(session_id, u64::MAX)).rev();
        let mut scans =
            scans.filter(|(_, scan)| scan.file_id == file_id && scan.is_long(min_count, now));
        scans.find_map(|(&id, scan)| {
            (scan.reread_position, scan.used_at) = (Some(scan.rereads.find_position(index)?), now);
            Some(id)
        })
    }

    /// Moves the window of the scan `id`. The scans that exceed `total_count` chunks share that many.
    pub fn advance_scan(&mut self, id: ScanId, total_count: u64, now: Duration) -> ScanProgress {
        let is_sharing = |scan: &&Scan| scan.is_long(total_count, now);
        let is_long = self.0.get(&id).iter().any(is_sharing);
        let sharing_count = if is_long { self.0.values().filter(is_sharing).count() } else { 1 };
        let capacity_count = total_count / sharing_count as u64;
        let window_count = capacity_count.min(MAX_WINDOW_CHUNK_COUNT);
        let scan = self.0.get_mut(&id).expect("the caller has just used the scan");
        let download_indexes = scan.advance_window(window_count, capacity_count);
        if scan.cancellation.is_cancelled() {
            scan.cancellation = CancellationToken::new();
        }
        let cancellation = scan.cancellation.clone();
        ScanProgress { announced_count: scan.announced_count, download_indexes, cancellation }
    }
}

impl Prefetcher {
    /// Notes that the scan `id` will read the chunks of `file` at `indexes`, in that order.
    pub fn prefetch_scan(
        &self,
        snapshot: &Snapshot,
        file: FileRecord,
        id: ScanId,
        indexes: &[u64],
    ) {
        self.update_scan(snapshot, file, |scans, now| {
            scans.announce_chunks(id, file.id, indexes, now);
            Some(id)
        });
    }

    /// Starts the downloads of the scan that `update` returns. Returns the class of its reads, and
    /// the token that ends its downloads.
    pub(super) fn update_scan(
        &self,
        snapshot: &Snapshot,
        file: FileRecord,
        update: impl FnOnce(&mut Scans, Duration) -> Option<ScanId>,
    ) -> Option<(ReadClass, CancellationToken)> {
        let (mut state, now) = (self.shared.state.lock(), self.volume.get_time());
        let id = update(&mut state.scans, now)?;
        let progress = state.scans.advance_scan(id, count_window_chunks(&self.volume), now);
        drop(state);
        let class = classify_scan(&self.volume, progress.announced_count);
        let keys = list_keys(&file, &progress.download_indexes);
        if !keys.is_empty() {
            let cancellation = progress.cancellation.clone();
            self.start_task(snapshot, |_, snapshot| async move {
                let batches = keys.chunks(BATCH_CHUNK_COUNT);
                let downloads =
                    try_join_all(batches.map(|keys| snapshot.prefetch_chunks(keys, class)));
                cancellation.run_until_cancelled(downloads).await.transpose()?;
                Ok(())
            });
        }
        Some((class, progress.cancellation))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const FILE_ID: FileId = FileId(1);
    const WINDOW_COUNT: u64 = 100;

    fn announce_range(scans: &mut Scans, id: ScanId, indexes: Range<u64>) -> Vec<u64> {
        scans.announce_chunks(id, FILE_ID, &Vec::from_iter(indexes), Duration::ZERO);
        scans.advance_scan(id, WINDOW_COUNT, Duration::ZERO).download_indexes
    }

    fn read_chunk(scans: &mut Scans, session_id: u64, index: u64) -> Option<Vec<u64>> {
        let id = scans.record_read(session_id, FILE_ID, index..index + 1, Duration::ZERO)?;
        Some(scans.advance_scan(id, WINDOW_COUNT, Duration::ZERO).download_indexes)
    }

    #[test]
    fn downloads_each_chunk_once_and_within_the_window() {
        let mut scans = Scans::default();
        let mut downloads = announce_range(&mut scans, (1, 1), 0..1000);
        // A filter lets the scan skip most of its blocks.
        for index in (0..1000).step_by(5) {
            downloads.extend(read_chunk(&mut scans, 1, index).unwrap());
            assert!(((index + 75).min(1000)..=index + 101).contains(&(downloads.len() as u64)));
        }
        assert_eq!(downloads, Vec::from_iter(0..1000));
    }

    #[test]
    fn read_far_beyond_the_window_starts_no_more_downloads_than_the_cache_holds() {
        let mut scans = Scans::default();
        announce_range(&mut scans, (1, 1), 0..1000);
        let id = scans.record_read(1, FILE_ID, 400..408, Duration::ZERO).unwrap();
        let downloads = scans.advance_scan(id, WINDOW_COUNT, Duration::ZERO).download_indexes;
        assert_eq!(downloads, Vec::from_iter(408..508));
    }

    #[test]
    fn second_reads_belong_to_a_long_scan_and_have_a_window_of_their_own() {
        let mut scans = Scans::default();
        announce_range(&mut scans, (1, 1), 0..1000);
        (0..400).for_each(|index| drop(read_chunk(&mut scans, 1, index)));
        let mut reread_chunk = |session_id, index, now| {
            let id = scans.record_reread(session_id, (FILE_ID, index), WINDOW_COUNT, now)?;
            Some(scans.advance_scan(id, WINDOW_COUNT, now).download_indexes)
        };
        let mut downloads = Vec::new();
        for index in 100..400 {
            downloads.extend(reread_chunk(1, index, Duration::ZERO).unwrap());
            assert!(((index + 37).min(399)..=index + 50).contains(downloads.last().unwrap()));
        }
        assert_eq!(downloads, Vec::from_iter(101..400));
        assert_eq!(reread_chunk(1, 5000, Duration::ZERO), None);
        assert_eq!(reread_chunk(2, 50, Duration::ZERO), None);
        assert_eq!(reread_chunk(1, 50, ACTIVITY_TIMEOUT), None);
    }

    #[test]
    fn other_queries_neither_join_a_scan_nor_wait_for_it() {
        let mut scans = Scans::default();
        announce_range(&mut scans, (1, 1), 0..1000);
        assert_eq!(read_chunk(&mut scans, 2, 900), None);
        assert_eq!(announce_range(&mut scans, (1, 2), 910..1000).len(), 90);
        assert_eq!(scans.record_read(1, FILE_ID, 950..951, Duration::ZERO), Some((1, 2)));
        assert_eq!(announce_range(&mut scans, (2, 1), 2000..3000).len(), 50);
    }
}
