//! Predicts a statement's work from earlier statements of its **shape**: its text without literals.
//!
//! A prediction only chooses between ways of running a statement that give the same result. So
//! shapes may collide, and concurrent updates may be lost. See journal/fixed-cost-of-a-request.md.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const SLOT_COUNT: usize = 1024;
const MAX_SHORT_WORK: Duration = Duration::from_millis(5);
const MIN_LONG_WORK: Duration = Duration::from_millis(20);
const SHORT_WAKEUP_DELAY: Duration = Duration::from_millis(8);
const DEFAULT_WAKEUP_DELAY: Duration = Duration::from_millis(2);

/// How to run a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Prediction {
    /// The CPU time for which the statement runs without DuckDB's workers.
    pub wakeup_delay: Duration,
    /// Whether its plan should avoid work that pays only for many rows.
    pub is_short: bool,
}

/// A slot has the upper half of a shape, and its estimated work in microseconds.
pub struct StatementHistory(Box<[AtomicU64]>);

/// Returns the hash of `text` without its digits and string literals.
pub fn compute_shape(text: &[u8]) -> u64 {
    let unquoted = text.split(|&byte| byte == b'\'').step_by(2).flatten();
    let shape: Vec<u8> = unquoted.copied().filter(|byte| !byte.is_ascii_digit()).collect();
    xxhash_rust::xxh3::xxh3_64(&shape)
}

impl Default for StatementHistory {
    fn default() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

impl StatementHistory {
    /// Returns how to run the next statement of `shape`.
    pub fn predict_work(&self, shape: u64) -> Prediction {
        let (wakeup_delay, is_short) = match self.find_estimate(shape) {
            Some(work) if work <= MAX_SHORT_WORK => (SHORT_WAKEUP_DELAY, true),
            Some(work) if work >= MIN_LONG_WORK => (Duration::ZERO, false),
            Some(_) => (DEFAULT_WAKEUP_DELAY, false),
            // A first execution runs as in stock DuckDB.
            None => (Duration::ZERO, false),
        };
        Prediction { wakeup_delay, is_short }
    }

    /// Records the CPU time that all threads have spent in the tasks of a statement.
    pub fn record_work(&self, shape: u64, work: Duration) {
        // Cold blocks and index builds inflate single samples, so one sample at most doubles the
        // estimate, and a lower one soon replaces it.
        let estimate = match self.find_estimate(shape) {
            Some(estimate) if work > estimate => (3 * estimate + work.min(5 * estimate)) / 4,
            Some(estimate) => (estimate.min(4 * work) + work) / 2,
            None => work,
        };
        let microseconds = estimate.as_micros().min(u32::MAX.into()) as u64;
        self.get_slot(shape).store(shape >> 32 << 32 | microseconds, Relaxed);
    }

    fn find_estimate(&self, shape: u64) -> Option<Duration> {
        let slot = self.get_slot(shape).load(Relaxed);
        (slot >> 32 == shape >> 32).then(|| Duration::from_micros(slot & u64::from(u32::MAX)))
    }

    fn get_slot(&self, shape: u64) -> &AtomicU64 {
        &self.0[shape as usize % SLOT_COUNT]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn predict_after(microseconds: &[u64]) -> Duration {
        let (history, shape) = (StatementHistory::default(), compute_shape(b"FROM t"));
        for &work in microseconds {
            history.record_work(shape, Duration::from_micros(work));
        }
        assert!(!history.predict_work(shape ^ 1 << 40).is_short);
        history.predict_work(shape).wakeup_delay
    }

    #[test]
    fn shape_ignores_only_literals() {
        assert_eq!(compute_shape(b"a = 12 AND b = 'x'"), compute_shape(b"a = 7 AND b = 'y''z'"));
        assert_ne!(compute_shape(b"a = 'x' AND b"), compute_shape(b"a = 'x' AND c"));
    }

    #[test]
    fn delay_follows_the_usual_work() {
        assert_eq!(predict_after(&[]), Duration::ZERO);
        assert_eq!(predict_after(&[10_000]), DEFAULT_WAKEUP_DELAY);
        assert_eq!(predict_after(&[900_000, 1_000]), SHORT_WAKEUP_DELAY);
        assert_eq!(predict_after(&[1_000, 900_000]), SHORT_WAKEUP_DELAY);
        assert_eq!(predict_after(&[3_000, 900_000, 900_000, 900_000]), Duration::ZERO);
    }
}
