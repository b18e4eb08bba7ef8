//! Read-around for a client that reads an index at random, one block at a time, with no hints.
//!
//! The first batch on a random key reads thousands of blocks, which takes minutes at one round trip
//! each. An index's blocks lie together, and a region of them costs about one round trip too.
//! On a reader, this fills the cache with the parts of the file that lookups keep missing.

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
/// More reads than this at once come from a scan, which does its own read-ahead.
const MAX_SERIAL_READ_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct ReadAround {
    /// The file, region and time of recent serial misses, oldest first.
    misses: VecDeque<(FileId, u64, Duration)>,
}

impl ReadAround {
    /// Notes `read`, and returns the chunks to prefetch.
    pub fn record_read(&mut self, read: &Read) -> Range<u64> {
        if !read.is_miss || read.waiting_count > MAX_SERIAL_READ_COUNT {
            return 0..0;
        }
        let region = read.indexes.start / REGION_CHUNK_COUNT;
        self.misses.retain(|miss| read.time.saturating_sub(miss.2) < MISS_LIFETIME);
        self.misses.drain(..self.misses.len().saturating_sub(MAX_MISS_COUNT));
        self.misses.push_back((read.file_id, region, read.time));
        let is_in_region =
            |miss: &(FileId, u64, Duration)| (miss.0, miss.1) == (read.file_id, region);
        if self.misses.iter().filter(|miss| is_in_region(miss)).count() < MISSES_PER_REGION {
            return 0..0;
        }
        self.misses.retain(|miss| !is_in_region(miss));
        region * REGION_CHUNK_COUNT..(region + 1) * REGION_CHUNK_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_regions(stride: u64, waiting_count: usize, interval: Duration) -> Vec<Range<u64>> {
        let mut read_around = ReadAround::default();
        let create_read = |step: u32| {
            let index = 256 + u64::from(step) * stride;
            Read {
                file_id: FileId(1),
                indexes: index..index + 1,
                is_miss: true,
                waiting_count,
                time: interval * step,
            }
        };
        (0..6)
            .map(|step| read_around.record_read(&create_read(step)))
            .filter(|range| !range.is_empty())
            .collect()
    }

    #[test]
    fn fetches_a_region_only_after_dense_serial_misses() {
        let interval = Duration::from_millis(100);
        assert_eq!(list_regions(40, 1, interval), [Range { start: 256, end: 512 }]);
        assert!(list_regions(300, 1, interval).is_empty());
        assert!(list_regions(40, 20, interval).is_empty());
        assert!(list_regions(40, 1, Duration::from_secs(20)).is_empty());
    }
}
