//! Read-around for a client that reads an index at random, one block at a time, with no hints.
//!
//! The first batch on a random key reads thousands of blocks, which takes minutes at one round trip
//! each. An index's blocks lie together, and a region of them costs about one round trip too.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use pailfs_engine::FileId;

use super::read_ahead::Read;

const REGION_CHUNK_COUNT: u64 = 256;
/// A region is fetched on this many recent misses in it. Lookups in a large file rarely get there.
const MISSES_PER_REGION: usize = 4;
const MISS_LIFETIME: Duration = Duration::from_secs(30);
const MAX_MISS_COUNT: usize = 512;
/// A miss that starts this soon after the previous one has ended continues a chain of them.
const MAX_CHAIN_GAP: Duration = Duration::from_millis(50);
/// A point lookup is a chain of up to 9 reads, and needs no more than those.
const MIN_CHAIN_LENGTH: usize = 16;

#[derive(Default)]
pub(super) struct ReadAround {
    /// The file, region and time of recent serial misses, oldest first.
    misses: VecDeque<(FileId, u64, Duration)>,
    last_miss_ended_at: Duration,
    chain_length: usize,
}

impl ReadAround {
    pub fn record_miss_end(&mut self, time: Duration) {
        self.last_miss_ended_at = time;
    }

    /// Notes `read`, and returns the chunks to prefetch.
    pub fn record_read(&mut self, read: &Read) -> Range<u64> {
        if !read.is_miss || read.waiting_count > 1 {
            return 0..0;
        }
        let is_chained = read.time.saturating_sub(self.last_miss_ended_at) < MAX_CHAIN_GAP;
        self.chain_length = if is_chained { self.chain_length + 1 } else { 1 };
        let region = read.indexes.start / REGION_CHUNK_COUNT;
        self.misses.retain(|miss| read.time.saturating_sub(miss.2) < MISS_LIFETIME);
        self.misses.drain(..self.misses.len().saturating_sub(MAX_MISS_COUNT));
        self.misses.push_back((read.file_id, region, read.time));
        let is_in_region =
            |miss: &(FileId, u64, Duration)| (miss.0, miss.1) == (read.file_id, region);
        let region_miss_count = self.misses.iter().filter(|miss| is_in_region(miss)).count();
        if self.chain_length < MIN_CHAIN_LENGTH || region_miss_count < MISSES_PER_REGION {
            return 0..0;
        }
        self.misses.retain(|miss| !is_in_region(miss));
        region * REGION_CHUNK_COUNT..(region + 1) * REGION_CHUNK_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes 18 misses of 100 ms each, with `gap` between them.
    fn list_regions(stride: u64, waiting_count: usize, gap: Duration) -> Vec<Range<u64>> {
        let mut read_around = ReadAround::default();
        let latency = Duration::from_millis(100);
        let run_read = |step: u32| {
            let (index, time) = (256 + u64::from(step) * stride, (latency + gap) * step);
            let read = Read {
                file_id: FileId(1),
                indexes: index..index + 1,
                is_miss: true,
                waiting_count,
                time,
            };
            let region = read_around.record_read(&read);
            read_around.record_miss_end(time + latency);
            region
        };
        (0..18).map(run_read).filter(|range| !range.is_empty()).collect()
    }

    #[test]
    fn fetches_a_region_only_after_a_chain_of_dense_misses() {
        let gap = Duration::from_millis(1);
        assert_eq!(list_regions(10, 1, gap), [Range { start: 256, end: 512 }]);
        assert!(list_regions(300, 1, gap).is_empty());
        assert!(list_regions(10, 20, gap).is_empty());
        assert!(list_regions(10, 1, Duration::from_millis(200)).is_empty());
    }
}
