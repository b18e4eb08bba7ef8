//! What recent requests say about the store: reachability, latency and counters.

use std::mem::{replace, take};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::outage::OutageDetector;
use crate::{FailureKind, Store, StoreError};

/// One failure proves nothing: a single connection or server can fail.
const FAILURES_UNTIL_UNREACHABLE: u32 = 2;
/// An older failure says nothing about the store now, for example after a pause of this process.
/// This is below the freshness bound of 15 s, and above the 10 s between an idle reader's polls.
const FAILURE_LIFETIME: Duration = Duration::from_secs(12);
/// A shorter outage is not logged. Neither is one before the first answer, which the caller reports.
const MIN_LOGGED_OUTAGE: Duration = Duration::from_secs(1);
const INITIAL_LATENCY: Duration = Duration::from_millis(100);
const LATENCY_SMOOTHING: u32 = 16;

/// Counters of one process since it started. Each attempt counts as a request.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct StoreMetrics {
    /// All requests.
    pub requests: u64,
    /// Duplicates sent because the first request was slow.
    pub hedged_requests: u64,
    /// Requests that the store throttled.
    pub throttled_requests: u64,
    /// Requests that timed out or failed.
    pub failed_requests: u64,
    /// Body bytes of successful GETs.
    pub downloaded_bytes: u64,
    /// Body bytes of successful PUTs.
    pub uploaded_bytes: u64,
}

/// Whether the store has denied this process's access.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct AccessDenials {
    /// Whether it has denied a poll, and has answered no read since.
    pub is_poll_denied: bool,
    /// Whether it has ever denied a read. That can also mean that a key does not exist.
    pub was_read_denied: bool,
}

#[derive(Default)]
pub(crate) struct Health(Mutex<State>);

#[derive(Default)]
struct State {
    metrics: StoreMetrics,
    answer_count: u64,
    answered_at: Option<Instant>,
    outage: OutageDetector,
    consecutive_failures: u32,
    /// The last failure, on the platform's clock, which counts a suspension.
    failed_at: Duration,
    is_outage_logged: bool,
    is_throttling: bool,
    is_read_rejected: bool,
    /// The refusal of a poll, until the store answers a read. Only a denial of access outlasts a read
    /// that fails: a proxy can refuse a request while it shuts down.
    poll_refusal: Option<StoreError>,
    denials: watch::Sender<AccessDenials>,
    last_error: Option<StoreError>,
    /// The moving averages of reads and of writes.
    latencies: [Option<Duration>; 2],
    /// When the store last processed a write.
    written_at: Option<Instant>,
    last_write_error: Option<StoreError>,
    has_lacked_space: bool,
    retrying_writes: Vec<Weak<RetryingWrite>>,
}

impl State {
    fn publish_denials(&self, read_error: Option<&StoreError>) {
        self.denials.send_if_modified(|denials| {
            let previous = *denials;
            denials.is_poll_denied =
                self.poll_refusal.as_ref().is_some_and(StoreError::is_access_denied);
            denials.was_read_denied |= read_error.is_some_and(StoreError::is_access_denied);
            *denials != previous
        });
    }
}

/// A write call that has failed and is still retrying.
pub(crate) struct RetryingWrite {
    started_at: Instant,
    is_control: bool,
    pub last_error: Mutex<Option<StoreError>>,
}

impl Store {
    /// Whether the store has ever refused a write of this process for lack of space.
    pub fn has_lacked_space(&self) -> bool {
        self.executor.health.0.lock().has_lacked_space
    }

    /// Returns a receiver of each change of the denials.
    pub fn subscribe_to_denials(&self) -> watch::Receiver<AccessDenials> {
        self.executor.health.0.lock().denials.subscribe()
    }
}

impl Health {
    pub fn update_metrics(&self, update: impl FnOnce(&mut StoreMetrics)) {
        update(&mut self.0.lock().metrics);
    }

    pub fn get_metrics(&self) -> StoreMetrics {
        self.0.lock().metrics.clone()
    }

    /// Records the result of an attempt that made no progress during `interval`, on the platform's clock.
    pub fn record_outcome(
        &self,
        is_write: bool,
        error: Option<&StoreError>,
        interval: Range<Duration>,
    ) {
        let mut state = self.0.lock();
        state.is_throttling = matches!(error, Some(StoreError::Throttled(_)));
        state.last_error = error.filter(|error| !error.is_definite()).cloned();
        if is_write {
            state.has_lacked_space |= error.is_some_and(StoreError::is_out_of_space);
            state.last_write_error = state.last_error.clone();
            if state.last_write_error.is_none() {
                state.written_at = Some(Instant::now());
            }
        } else {
            state.is_read_rejected = matches!(error, Some(StoreError::Rejected(_)));
            let is_revoked = state.poll_refusal.as_ref().is_some_and(StoreError::is_access_denied);
            let is_unreachable = matches!(error, Some(StoreError::Unreachable(_)));
            if state.last_error.is_none() || is_unreachable && !is_revoked {
                state.poll_refusal = None;
            }
            state.publish_denials(error);
        }
        state.outage.record_outcome(error, interval.clone());
        if error.and_then(StoreError::get_failure_kind) == Some(FailureKind::LocalResources) {
            state.metrics.failed_requests += 1;
            return;
        }
        if let Some(error @ (StoreError::Unreachable(_) | StoreError::Rejected(_))) = error {
            state.metrics.failed_requests += 1;
            if interval.start > replace(&mut state.failed_at, interval.end) + FAILURE_LIFETIME {
                state.consecutive_failures = 0;
            }
            state.consecutive_failures = state.consecutive_failures.saturating_add(1);
            let is_outage = state.consecutive_failures >= FAILURES_UNTIL_UNREACHABLE
                && state.answered_at.is_some_and(|time| time.elapsed() >= MIN_LOGGED_OUTAGE);
            if is_outage && !replace(&mut state.is_outage_logged, true) {
                tracing::warn!(%error, "store requests are failing");
            }
            return;
        }
        state.metrics.throttled_requests += u64::from(state.is_throttling);
        state.answer_count += 1;
        state.answered_at = Some(Instant::now());
        state.consecutive_failures = 0;
        if take(&mut state.is_outage_logged) {
            tracing::info!("the store is reachable again");
        }
    }

    /// Records a timeout that is attributed to an overload. It is no answer: each such timeout would
    /// otherwise excuse the next, and a silent outage would never be detected.
    pub fn record_overload_timeout(&self, is_write: bool, error: &StoreError) {
        let mut state = self.0.lock();
        state.metrics.throttled_requests += 1;
        (state.is_throttling, state.last_error) = (true, Some(error.clone()));
        if is_write {
            state.last_write_error = state.last_error.clone();
        }
    }

    pub fn is_read_rejected(&self) -> bool {
        self.0.lock().is_read_rejected
    }

    pub fn record_poll_refusal(&self, error: &StoreError) {
        let mut state = self.0.lock();
        let refusal = &mut state.poll_refusal;
        if error.is_access_denied() || !refusal.as_ref().is_some_and(StoreError::is_access_denied) {
            *refusal = Some(error.clone());
        }
        state.publish_denials(Some(error));
    }

    pub fn find_poll_refusal(&self) -> Option<StoreError> {
        self.0.lock().poll_refusal.clone()
    }

    pub fn get_failure_duration(&self, now: Duration) -> Duration {
        self.0.lock().outage.get_failure_duration(now)
    }

    pub fn get_last_reply_time(&self) -> Duration {
        self.0.lock().outage.get_last_reply_time()
    }

    pub fn count_answers(&self) -> u64 {
        self.0.lock().answer_count
    }

    pub fn find_outage(&self, min_duration: Duration) -> Option<StoreError> {
        let state = self.0.lock();
        if state.consecutive_failures > 0 && state.answered_at?.elapsed() > min_duration {
            return state.last_error.clone();
        }
        // Reads can succeed meanwhile. A write that is no longer retried proves nothing.
        state.retrying_writes.iter().filter_map(Weak::upgrade).find_map(|write| {
            // Other uploads advance a sync, but nothing replaces the PUT of its manifest.
            let progressed_at = state.written_at.filter(|_| !write.is_control);
            let failing_since =
                progressed_at.map_or(write.started_at, |time| time.max(write.started_at));
            (failing_since.elapsed() > min_duration).then(|| write.last_error.lock().clone())?
        })
    }

    /// Counts a write call as retrying since `started_at`, until the result is dropped.
    pub fn register_retrying_write(
        &self,
        started_at: Instant,
        is_control: bool,
    ) -> Arc<RetryingWrite> {
        let write = RetryingWrite { started_at, is_control, last_error: Mutex::default() };
        let (registration, mut state) = (Arc::new(write), self.0.lock());
        state.retrying_writes.retain(|write| write.strong_count() > 0);
        state.retrying_writes.push(Arc::downgrade(&registration));
        registration
    }

    pub fn is_throttling(&self) -> bool {
        self.0.lock().is_throttling
    }

    pub fn get_last_error(&self) -> Option<String> {
        self.0.lock().last_error.as_ref().map(ToString::to_string)
    }

    pub fn get_last_write_error(&self) -> Option<String> {
        self.0.lock().last_write_error.as_ref().map(ToString::to_string)
    }

    /// Adds a sample to the moving average. Outliers are clamped, so that a stall does not
    /// postpone hedging for the requests that follow it.
    pub fn record_latency(&self, is_write: bool, sample: Duration) {
        let latency = &mut self.0.lock().latencies[usize::from(is_write)];
        let average = latency.unwrap_or(INITIAL_LATENCY);
        let sample = sample.min(average * 4 + Duration::from_millis(1));
        *latency = Some((average * (LATENCY_SMOOTHING - 1) + sample) / LATENCY_SMOOTHING);
    }

    /// A process that rarely writes has few samples of writes, which are no faster than its reads.
    pub fn get_latency(&self, is_write: bool) -> Duration {
        let [read, write] = self.0.lock().latencies.map(|value| value.unwrap_or(INITIAL_LATENCY));
        if is_write { write.max(read) } else { read }
    }

    pub fn is_reachable(&self, now: Duration) -> bool {
        let state = self.0.lock();
        state.consecutive_failures < FAILURES_UNTIL_UNREACHABLE
            || now > state.failed_at + FAILURE_LIFETIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::remote::classify_status;

    #[test]
    fn only_a_denial_of_access_outlasts_a_failed_read() {
        let (url, interval) = ("s3://b/v".parse().unwrap(), Duration::ZERO..Duration::ZERO);
        for (statuses, expected) in [(&[400][..], false), (&[403], true), (&[403, 400], true)] {
            let health = Health::default();
            for status in statuses {
                let error = classify_status(&url, "manifest", *status, "");
                health.record_outcome(false, Some(&error), interval.clone());
                health.record_poll_refusal(&error);
            }
            assert!(health.find_poll_refusal().is_some());
            let error = StoreError::Unreachable("reset".into());
            health.record_outcome(false, Some(&error), interval.clone());
            assert_eq!(health.find_poll_refusal().is_some(), expected, "{statuses:?}");
            health.record_outcome(false, None, interval.clone());
            assert!(health.find_poll_refusal().is_none());
        }
    }
}
