//! Detects sequential reads, for clients that keep few reads in flight, such as `cp`.

use std::collections::VecDeque;
use std::ops::Range;

use pailfs_engine::FileId;

/// How many interleaved sequential streams are followed.
const MAX_STREAM_COUNT: usize = 64;
/// A column's blocks lie in short runs, so a short stream reads little ahead.
const LONG_STREAM_LENGTH: u64 = 32;

struct Stream {
    file_id: FileId,
    /// The chunks read so far.
    indexes: Range<u64>,
    prefetched_end: u64,
}

#[derive(Default)]
pub(super) struct ReadAhead {
    /// The most recently used is first.
    streams: VecDeque<Stream>,
}

impl ReadAhead {
    /// Notes a read of `indexes`, and returns the chunks to prefetch, at most `max_window` ahead.
    pub fn record_read(
        &mut self,
        file_id: FileId,
        indexes: Range<u64>,
        max_window: u64,
    ) -> Range<u64> {
        let is_continued = |stream: &Stream| {
            stream.file_id == file_id
                && (stream.indexes.end - 1..=stream.indexes.end).contains(&indexes.start)
        };
        let stream =
            self.streams.iter().position(is_continued).and_then(|index| self.streams.remove(index));
        let is_new = stream.is_none();
        let mut stream =
            stream.unwrap_or(Stream { file_id, indexes: indexes.clone(), prefetched_end: 0 });
        stream.indexes.end = indexes.end;
        let length = stream.indexes.end - stream.indexes.start;
        let window = match length {
            _ if is_new => 0,
            ..LONG_STREAM_LENGTH => length / 2,
            _ => length * 2,
        }
        .min(max_window);
        // Refilling in large steps lets neighbouring chunks share a request.
        let start = stream.prefetched_end.max(indexes.end);
        let end = if start - indexes.end <= window * 3 / 4 { indexes.end + window } else { start };
        stream.prefetched_end = end;
        self.streams.truncate(MAX_STREAM_COUNT - 1);
        self.streams.push_front(stream);
        start..end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefetches_each_chunk_of_a_long_stream_once() {
        let mut read_ahead = ReadAhead::default();
        let ranges = (0..500).map(|index| read_ahead.record_read(FileId(1), index..index + 1, 100));
        let indexes: Vec<u64> = ranges.flatten().collect();
        assert!(indexes.is_sorted_by(|a, b| a + 1 == *b));
        assert!((575..=600).contains(indexes.last().unwrap()));
    }

    #[test]
    fn ignores_scattered_reads() {
        let mut read_ahead = ReadAhead::default();
        assert!(
            (0..200).all(|step| read_ahead
                .record_read(FileId(1), step * 7..step * 7 + 4, 100)
                .is_empty())
        );
    }
}
