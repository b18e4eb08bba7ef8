//! Recognizes a scan on a mount, whose clients announce nothing, by its sustained misses.

use std::collections::BTreeMap;
use std::time::Duration;

/// A handle that misses more often is scanning. Three threads of serial lookups miss at this rate.
const MAX_LOOKUP_CHUNKS_PER_SECOND: f64 = 32.0;
/// A scan has ended once its handle has needed no download for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// For each file handle: its downloads beyond the rate of lookups, and the time of the last.
#[derive(Default)]
pub(super) struct MissRates(BTreeMap<u64, (f64, Duration)>);

impl MissRates {
    /// Returns how many chunks the scan that `handle` is running has needed, or 0.
    pub fn count_scanned_chunks(&self, handle: u64, now: Duration) -> u64 {
        self.get_excess(handle, now) as u64
    }

    /// Notes that `chunk_count` chunks are downloaded for `handle`.
    pub fn record_downloads(&mut self, handle: u64, chunk_count: u64, now: Duration) {
        let excess = self.get_excess(handle, now) + chunk_count as f64;
        self.0.retain(|_, (_, time)| now.saturating_sub(*time) < IDLE_TIMEOUT);
        self.0.insert(handle, (excess, now));
    }

    fn get_excess(&self, handle: u64, now: Duration) -> f64 {
        let (excess, time) = self.0.get(&handle).copied().unwrap_or_default();
        let elapsed = now.saturating_sub(time);
        let remainder = excess - elapsed.as_secs_f64() * MAX_LOOKUP_CHUNKS_PER_SECOND;
        if elapsed < IDLE_TIMEOUT { remainder.max(0.0) } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_only_sustained_misses_of_one_handle() {
        let mut rates = MissRates::default();
        for step in 0..=80 {
            rates.record_downloads(1, 1, Duration::from_millis(125) * step);
            rates.record_downloads(2, 14, Duration::from_millis(125) * step);
        }
        let count =
            |handle, seconds| rates.count_scanned_chunks(handle, Duration::from_secs(seconds));
        assert_eq!([count(1, 10), count(2, 10), count(2, 12), count(3, 10)], [1, 814, 0, 0]);
    }
}
