//! The definition of an outage, which alone suspends the freshness bound. See journal/outage-definition.md.
//!
//! An outage is [`MIN_OUTAGE_DURATION`] of requests that were sent and failed, without any reply.
//!
//! - Time without requests is no evidence: idleness, dormancy or a pause of this process.
//! - Throttling, a refusal and a full store are replies.
//! - An error of this machine is neither a failure nor a reply.

use std::ops::Range;
use std::time::Duration;

use crate::{FailureKind, StoreError};

/// How long requests must have been failing.
pub const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(12);
/// The store can have been up in a longer interval without requests. This is the freshness bound of
/// 15 s, less [`MIN_OUTAGE_DURATION`].
pub const MAX_EVIDENCE_GAP: Duration = Duration::from_secs(3);

/// All times are on the platform's clock.
#[derive(Default)]
pub(crate) struct OutageDetector {
    replied_at: Duration,
    /// The interval that the failed requests since `replied_at` cover.
    failures: Option<Range<Duration>>,
}

impl OutageDetector {
    /// Records a request that has made no progress during `interval`, at whose end it got `error`.
    pub fn record_outcome(&mut self, error: Option<&StoreError>, interval: Range<Duration>) {
        match error {
            Some(error) if error.get_failure_kind() == Some(FailureKind::LocalResources) => {}
            Some(error) if error.is_outage_evidence() => {
                let started_at = interval.start.max(self.replied_at);
                let continued = self.failures.take();
                let continued = continued.filter(|last| started_at <= last.end + MAX_EVIDENCE_GAP);
                let start = continued.map_or(started_at, |last| last.start.min(started_at));
                self.failures = Some(start..interval.end);
            }
            _ => *self = Self { replied_at: interval.end, failures: None },
        }
    }

    pub fn get_last_reply_time(&self) -> Duration {
        self.replied_at
    }

    /// Returns for how long requests have been failing, or zero if none has failed shortly before `now`.
    pub fn get_failure_duration(&self, now: Duration) -> Duration {
        let failures = self.failures.as_ref().filter(|last| now <= last.end + MAX_EVIDENCE_GAP);
        failures.map_or(Duration::ZERO, |last| last.end.saturating_sub(last.start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Failure;

    /// Returns the failure duration after `requests`: the start, the end and the error of each.
    fn measure_failures(requests: impl IntoIterator<Item = (u64, u64, StoreError)>) -> u64 {
        let (mut detector, mut now) = (OutageDetector::default(), Duration::ZERO);
        for (start, end, error) in requests {
            now = Duration::from_secs(end);
            detector.record_outcome(Some(&error), Duration::from_secs(start)..now);
        }
        assert!(detector.get_failure_duration(now + MAX_EVIDENCE_GAP * 2).is_zero());
        detector.get_failure_duration(now).as_secs()
    }

    fn create_reset(second: u64) -> (u64, u64, StoreError) {
        (second, second, StoreError::Unreachable("reset".into()))
    }

    #[test]
    fn time_without_requests_is_no_evidence() {
        assert_eq!(measure_failures((100..=112).map(create_reset)), 12);
        assert_eq!(measure_failures([100, 110, 120, 121].map(create_reset)), 1);
    }

    #[test]
    fn a_silent_request_counts_from_the_last_reply() {
        let timeout = (100, 112, StoreError::Unreachable("timeout".into()));
        assert_eq!(measure_failures([timeout.clone()]), 12);
        assert_eq!(measure_failures([(0, 107, StoreError::Throttled("503".into())), timeout]), 5);
    }

    #[test]
    fn each_reply_ends_the_failures() {
        for reply in [
            StoreError::Throttled("503".into()),
            StoreError::Rejected("403".into()),
            StoreError::Unreachable(Failure::new(FailureKind::OutOfSpace, "507")),
        ] {
            let requests = (100..110).map(create_reset).chain([(110, 110, reply)]);
            assert_eq!(measure_failures(requests.chain((111..=115).map(create_reset))), 4);
        }
    }

    #[test]
    fn local_errors_are_no_evidence() {
        let error = StoreError::Unreachable(Failure::new(FailureKind::LocalResources, "EMFILE"));
        assert_eq!(measure_failures((100..130).map(|second| (second, second, error.clone()))), 0);
    }
}
