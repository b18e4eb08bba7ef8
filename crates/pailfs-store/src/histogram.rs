//! Counts of durations, for the metrics.

use std::time::Duration;

use parking_lot::Mutex;

/// The upper bounds of the buckets. They are closest around one round trip to the store.
pub const LATENCY_BOUNDS_SECONDS: [f64; 18] = [
    0.0001, 0.00025, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0,
    2.5, 10.0, 60.0,
];

/// The durations that a [`LatencyHistogram`] has recorded.
#[derive(Debug, Clone, Default)]
pub struct LatencyCounts {
    /// How many were at most each of [`LATENCY_BOUNDS_SECONDS`].
    pub cumulative_counts: [u64; LATENCY_BOUNDS_SECONDS.len()],
    /// How many there were in all.
    pub count: u64,
    /// Their sum.
    pub total: Duration,
}

/// Records durations from any thread.
#[derive(Default)]
pub struct LatencyHistogram(Mutex<LatencyCounts>);

impl LatencyHistogram {
    /// Adds one `duration`.
    pub fn record_duration(&self, duration: Duration) {
        let first = LATENCY_BOUNDS_SECONDS.partition_point(|&bound| bound < duration.as_secs_f64());
        let mut counts = self.0.lock();
        counts.cumulative_counts[first..].iter_mut().for_each(|count| *count += 1);
        counts.count += 1;
        counts.total += duration;
    }

    /// Returns a consistent copy of the counts.
    pub fn get_counts(&self) -> LatencyCounts {
        self.0.lock().clone()
    }
}
