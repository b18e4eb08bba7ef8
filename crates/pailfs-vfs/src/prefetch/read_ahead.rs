//! Read-ahead for clients that keep few reads in flight: `cp`, or DuckDB without its prefetch.
//!
//! Such a client is limited to about 2.5 MB/s for each thread, so fetching the blocks of other
//! columns along with its own is still many times faster. Only reads that would have missed
//! count toward a stream, or queries on cached columns would download the columns between them.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use pailfs_engine::FileId;

/// How many interleaved streams are followed.
const MAX_STREAM_COUNT: usize = 64;
const STREAM_TIMEOUT: Duration = Duration::from_secs(2);
/// A read this many chunks from the end of a stream continues it. Scans skip other columns.
const READER_MAX_GAP: u64 = 32;
/// A checkpoint reads the row groups that it merges serially, and a load on N threads leaves a row
/// group's blocks about N apart. Read-around would fetch the blocks between them too, but late.
const WRITER_MAX_GAP: u64 = 128;
/// A few reads near each other are common in an index, so shorter streams get no read-ahead.
const MIN_STREAM_LENGTH: u64 = 8;
/// A run this long without a gap is no column, and gets read-ahead beside parallel clients too.
const MIN_SEQUENTIAL_LENGTH: u64 = 64;
/// A client with this many reads in flight does its own read-ahead, which is more accurate.
const MIN_PARALLEL_READ_COUNT: usize = 12;
/// Bounds what a stream that ends has wasted, as a multiple of what all current streams have read.
/// The threads of one scan keep starting new streams, whose windows would each start small.
const MAX_WINDOW_PER_READ: u64 = 4;
const MAX_UNREAD_COUNT: usize = 16 << 10;

/// One read by a client.
#[derive(Debug)]
pub(super) struct Read {
    pub file_id: FileId,
    pub indexes: Range<u64>,
    pub is_miss: bool,
    /// How many reads of all clients are waiting for the store.
    pub waiting_count: usize,
    pub time: Duration,
}

struct Stream {
    file_id: FileId,
    /// The end of the furthest read.
    end: u64,
    /// How many uncached chunks were read, and how many were skipped.
    length: u64,
    skipped_count: u64,
    prefetched_end: u64,
    last_read_at: Duration,
}

#[derive(Default)]
pub(super) struct ReadAhead {
    is_writer: bool,
    /// The most recently used is first.
    streams: VecDeque<Stream>,
    parallel_until: Duration,
    /// The chunks that read-ahead has downloaded and no client has read.
    unread: BTreeSet<(FileId, u64)>,
}

impl ReadAhead {
    pub fn new_for_writer() -> Self {
        Self { is_writer: true, ..Self::default() }
    }

    /// Notes that `indexes`, from a range that [`Self::record_read`] returned, were not cached.
    pub fn record_downloads(&mut self, file_id: FileId, indexes: &[u64]) {
        if self.unread.len() > MAX_UNREAD_COUNT {
            self.unread.clear();
        }
        self.unread.extend(indexes.iter().map(|&index| (file_id, index)));
    }

    /// Notes `read`, and returns the chunks to prefetch, at most `max_window` ahead of it.
    pub fn record_read(&mut self, read: &Read, max_window: u64) -> Range<u64> {
        let Read { file_id, indexes, time, .. } = read;
        if read.waiting_count >= MIN_PARALLEL_READ_COUNT {
            self.parallel_until = *time + STREAM_TIMEOUT;
        }
        self.streams.retain(|stream| time.saturating_sub(stream.last_read_at) < STREAM_TIMEOUT);
        if self.streams.is_empty() {
            self.unread.clear();
        }
        let prefetched_count =
            indexes.clone().filter(|&index| self.unread.remove(&(*file_id, index))).count();
        let is_uncached = read.is_miss || prefetched_count > 0;
        let max_gap = if self.is_writer { WRITER_MAX_GAP } else { READER_MAX_GAP };
        let is_near = |stream: &Stream| {
            stream.file_id == *file_id && stream.end.abs_diff(indexes.start) <= max_gap
        };
        let mut stream = match self
            .streams
            .iter()
            .position(is_near)
            .and_then(|index| self.streams.remove(index))
        {
            Some(stream) => stream,
            None if read.is_miss => Stream {
                file_id: *file_id,
                end: indexes.start,
                length: 0,
                skipped_count: 0,
                prefetched_end: 0,
                last_read_at: *time,
            },
            None => return 0..0,
        };
        stream.skipped_count += indexes.start.saturating_sub(stream.end);
        if is_uncached {
            stream.length += indexes.end.saturating_sub(stream.end.max(indexes.start));
        }
        if is_uncached || indexes.end > stream.end {
            stream.last_read_at = *time;
        }
        stream.end = stream.end.max(indexes.end);

        let is_sequential =
            stream.length >= MIN_SEQUENTIAL_LENGTH && stream.skipped_count < stream.length / 4;
        let is_enabled =
            is_sequential || (stream.length >= MIN_STREAM_LENGTH && *time >= self.parallel_until);
        let window = if is_enabled && is_uncached {
            let span = stream.length + stream.skipped_count;
            let other_length: u64 = self.streams.iter().map(|other| other.length).sum();
            (span * 2).min((stream.length + other_length) * MAX_WINDOW_PER_READ).min(max_window)
        } else {
            0
        };
        // Refilling in large steps lets neighbouring chunks share a request.
        let start = stream.prefetched_end.max(stream.end);
        let end = if start - stream.end <= window * 3 / 4 { stream.end + window } else { start };
        stream.prefetched_end = end;
        self.streams.truncate(MAX_STREAM_COUNT - 1);
        self.streams.push_front(stream);
        start..end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads every `stride`-th chunk, of which the first `uncached_count` start uncached.
    fn list_prefetched(stride: u64, uncached_count: u64, waiting_count: usize) -> Vec<u64> {
        let (mut read_ahead, mut prefetched) = (ReadAhead::default(), Vec::new());
        let is_uncached = |&index: &u64| index % stride != 0 || index / stride < uncached_count;
        for step in 0..500 {
            let index = step * stride;
            let read = Read {
                file_id: FileId(1),
                indexes: index..index + 1,
                is_miss: is_uncached(&index) && !prefetched.contains(&index),
                waiting_count,
                time: Duration::from_millis(step),
            };
            let downloads: Vec<u64> =
                read_ahead.record_read(&read, 100).filter(is_uncached).collect();
            read_ahead.record_downloads(FileId(1), &downloads);
            prefetched.extend(downloads);
        }
        prefetched
    }

    #[test]
    fn prefetches_each_chunk_of_a_stream_once() {
        for (stride, waiting_count) in [(1, 1), (1, 100), (5, 4)] {
            let indexes = list_prefetched(stride, u64::MAX, waiting_count);
            assert!(indexes.is_sorted_by(|a, b| a + 1 == *b));
            assert!((70..=100).contains(&(indexes.last().unwrap() - 499 * stride)));
        }
    }

    #[test]
    fn ignores_scattered_reads_cached_reads_and_parallel_scans() {
        assert!(list_prefetched(100, u64::MAX, 1).is_empty());
        assert!(list_prefetched(1, 0, 0).is_empty());
        assert!(list_prefetched(5, u64::MAX, 100).is_empty());
    }

    #[test]
    fn a_new_stream_of_a_running_scan_gets_a_larger_window() {
        let mut read_ahead = ReadAhead::default();
        let mut read_stream = |start: u64| {
            let create_read = |step: u64| Read {
                file_id: FileId(1),
                indexes: start + step * 10..start + step * 10 + 1,
                is_miss: true,
                waiting_count: 1,
                time: Duration::ZERO,
            };
            (0..8).flat_map(|step| read_ahead.record_read(&create_read(step), 1000)).count()
        };
        assert_eq!([0, 1000, 2000].map(&mut read_stream), [32, 64, 96]);
    }

    #[test]
    fn stops_when_a_stream_reaches_cached_chunks() {
        assert!(list_prefetched(10, 1, 1).is_empty());
        assert!((1..=4 * 8).contains(&list_prefetched(10, 8, 1).len()));
    }
}
