//! Decides whether a version may serve a request. All times are [`pailfs_client::read_clock`] values.

use std::collections::BTreeMap;
use std::time::Duration;

use pailfs_client::{Error, ErrorKind, FreshnessReport, Result};
use pailfs_clock::measure_omitted_time;

use crate::version_series::{is_foreign_version, is_own_version};

/// The promise is 15 s. The remainder covers the time before a request reads the clock.
pub(super) const FRESHNESS_BOUND: Duration = Duration::from_secs(14);
/// How long a report that the bucket is unreachable is valid.
const OUTAGE_REPORT_VALIDITY: Duration = Duration::from_secs(1);
/// A request fails for its `max_staleness` or `min_version` only once the store's requests have been
/// failing for this long, so sporadic errors fail none. Only the daemon decides what is an outage.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(3);

/// The staleness of a version without a confirmation, such as a replica's whose follower has stopped
/// before this reader opened. The time since the machine's start could be too low.
const UNKNOWN_STALENESS: Duration = Duration::from_secs(1_000_000_000);

pub(super) const FOLLOWER_OUTAGE_CAUSE: &str =
    "the replica's follower has stopped, or is cut off from its source";

/// How long a request waits for the result of a later poll, before it fails for an outage.
const LATER_POLL_TIMEOUT: Duration = Duration::from_secs(5);

/// What one request demands of its snapshot, besides the promised bound.
#[derive(Debug, Clone, Copy)]
pub struct Requirements {
    /// The lowest acceptable version.
    pub min_version: u64,
    /// The request fails instead of reading older data.
    pub max_staleness: Duration,
}

fn refuse_staleness(
    cause: &str,
    version: u64,
    staleness: Duration,
    requirements: Requirements,
) -> Error {
    let message = format!(
        "{cause}, and the staleness of version {version} is {:.1} s, above max_staleness={}",
        staleness.as_secs_f64(),
        requirements.max_staleness.as_secs_f64()
    );
    Error::new(ErrorKind::StaleSnapshot, message)
}

/// What the daemon has reported.
#[derive(Default)]
pub(super) struct FreshnessLog {
    /// The daemon's latest version.
    pub latest_version: u64,
    /// The series of `latest_version`. `None` before the first report.
    series_id: Option<u64>,
    /// A lower version can belong to an earlier series, and so meets no `min_version`.
    min_series_version: u64,
    /// The volume's first version in the series of `latest_version`, if numbers can be compared with it.
    first_version: Option<u64>,
    /// Each version includes every sync that completed before its time.
    confirmations: BTreeMap<u64, Duration>,
    last_report_at: Duration,
    is_unreachable: bool,
    failure_duration: Duration,
    /// The last report for which [`Self::is_store_failing`] was true.
    failure_reported_at: Option<Duration>,
    /// When the current outage was first reported.
    outage_reported_at: Option<Duration>,
    /// A poll that was sent at this time, or later, has failed.
    failed_poll_sent_at: Option<Duration>,
    /// A poll that was sent at this time has shown that the replica's follower is interrupted.
    follower_outage_at: Option<Duration>,
    lease_ends_at: Duration,
    lease_slack: Duration,
    lease_duration: Duration,
}

impl FreshnessLog {
    pub fn record_report(&mut self, report: &FreshnessReport) {
        let FreshnessReport { freshness, measured_at } = report;
        if self.series_id.is_some_and(|series_id| series_id != freshness.series_id) {
            // The source accepts a new series only at a higher version, so this reply is a late one.
            if freshness.version < self.latest_version {
                return;
            }
            self.min_series_version = freshness.version;
            self.confirmations.clear();
        }
        self.series_id = Some(freshness.series_id);
        if freshness.is_awaiting_first_copy {
            self.confirmations.clear();
        }
        for &(version, staleness) in &freshness.staleness {
            let confirmed_at = self.confirmations.entry(version).or_default();
            *confirmed_at = measured_at.saturating_sub(staleness).max(*confirmed_at);
        }
        // Replies to different threads can arrive in any order.
        if *measured_at >= self.last_report_at || freshness.version > self.latest_version {
            self.last_report_at = *measured_at;
            self.latest_version = freshness.version;
            self.first_version = freshness.first_version;
            self.is_unreachable = !freshness.is_reachable;
            self.failure_duration = freshness.failure_duration;
            if self.is_store_failing(*measured_at) {
                self.failure_reported_at = Some(*measured_at);
            }
            self.outage_reported_at =
                freshness.has_outage.then(|| self.outage_reported_at.unwrap_or(*measured_at));
            self.failed_poll_sent_at =
                freshness.failed_poll_age.map(|age| measured_at.saturating_sub(age));
            self.follower_outage_at =
                freshness.follower_outage_age.map(|age| measured_at.saturating_sub(age));
            self.lease_slack = freshness.lease_slack;
            self.lease_duration = freshness.lease_duration;
            let lease_remaining = freshness.lease_remaining.unwrap_or(Duration::MAX);
            self.lease_ends_at = measured_at.saturating_add(lease_remaining);
        }
    }

    /// Makes each later request ask the daemon, which has reported that the series was replaced.
    pub fn revoke_reports(&mut self) {
        self.confirmations.clear();
        (self.first_version, self.outage_reported_at, self.follower_outage_at) = (None, None, None);
    }

    /// Returns the lowest version that is known to have the commit `min_version` of the current series.
    pub fn find_required_version(&self, min_version: u64) -> u64 {
        if min_version == 0 { 0 } else { min_version.max(self.min_series_version) }
    }

    /// Whether only the daemon can decide if `newest_version` has the commit `min_version`.
    pub fn needs_version_check(&self, min_version: u64, newest_version: u64) -> bool {
        is_foreign_version(min_version, newest_version)
            || (min_version != 0
                && !self.first_version.is_some_and(|first| is_own_version(min_version, first)))
    }

    /// Forgets the versions before `current_version`, except those that `is_used` selects.
    pub fn remove_old_versions(&mut self, current_version: u64, is_used: impl Fn(u64) -> bool) {
        self.confirmations.retain(|&version, _| version >= current_version || is_used(version));
    }

    /// `version` includes every sync that completed more than this long before `time`.
    pub fn get_staleness(&self, version: u64, time: Duration) -> Duration {
        // A later version includes whatever an earlier one does.
        let confirmed_at = self.confirmations.range(..=version).next_back();
        let confirmed_at = confirmed_at.map(|(_, &time)| time).filter(|time| !time.is_zero());
        confirmed_at.map_or(UNKNOWN_STALENESS, |confirmed_at| {
            (time + measure_omitted_time(confirmed_at)).saturating_sub(confirmed_at)
        })
    }

    /// Returns the highest staleness that a request accepts outside an outage. The daemon retains a
    /// version for the lease duration and its slack from when it was superseded, not from when a
    /// transaction gets it.
    pub fn get_staleness_bound(&self) -> Duration {
        FRESHNESS_BOUND.min(self.lease_slack)
    }

    /// Whether the store's requests were failing shortly before `time`, or since. That need be no outage.
    pub fn is_store_failing(&self, time: Duration) -> bool {
        self.failure_duration >= MIN_FAILURE_DURATION
            && time.saturating_sub(self.last_report_at) < OUTAGE_REPORT_VALIDITY
    }

    /// Whether the store's requests were reported as failing, and no later poll is known to have succeeded.
    pub fn was_store_failing(&self) -> bool {
        self.failure_reported_at
            .is_some_and(|time| self.confirmations.values().all(|&at| at < time))
    }

    /// Whether `version` may serve a request that arrived at `arrived_at`, if a starting daemon reports an outage.
    /// No version may after [`Self::revoke_reports`].
    pub fn accepts_version_in_restart(
        &self,
        version: u64,
        requirements: Requirements,
        arrived_at: Duration,
    ) -> bool {
        !self.confirmations.is_empty()
            && version >= self.find_required_version(requirements.min_version)
            && !self.needs_version_check(requirements.min_version, version)
            && self.get_staleness(version, arrived_at) <= requirements.max_staleness
    }

    /// Whether the store is unreachable, and a poll that was sent after `time` has failed.
    pub fn has_poll_failed_since(&self, time: Duration) -> bool {
        self.is_unreachable && self.failed_poll_sent_at >= Some(time)
    }

    /// Whether the store had an outage shortly before `time`, or since.
    pub fn is_outage(&self, time: Duration) -> bool {
        self.outage_reported_at.is_some()
            && time.saturating_sub(self.last_report_at) < OUTAGE_REPORT_VALIDITY
    }

    /// Whether a poll that was sent after `time` has shown that the volume is a replica whose
    /// follower is interrupted.
    pub fn has_follower_outage_since(&self, time: Duration) -> bool {
        self.follower_outage_at >= Some(time)
            && self.get_staleness(self.latest_version, self.last_report_at) > MIN_FAILURE_DURATION
    }

    /// Whether the lease of the latest version had ended at the last report.
    pub fn has_lease_ended(&self) -> bool {
        self.lease_ends_at <= self.last_report_at
    }

    /// Returns for how long before `time` the current outage has been known.
    pub fn get_known_outage_duration(&self, time: Duration) -> Duration {
        self.outage_reported_at.map_or(Duration::ZERO, |start| time.saturating_sub(start))
    }

    /// Whether a request that arrived at `arrived_at` should stop waiting for the store to recover.
    pub fn has_failure_continued(&self, arrived_at: Duration) -> bool {
        self.is_store_failing(arrived_at)
            && (self.failed_poll_sent_at >= Some(arrived_at)
                || self.last_report_at > arrived_at + LATER_POLL_TIMEOUT)
    }

    /// Returns whether `version` may serve a request that arrived at `arrived_at`. Fails if it may
    /// not, and waiting cannot help because the bucket is unreachable.
    pub fn accepts_version(
        &self,
        version: u64,
        requirements: Requirements,
        arrived_at: Duration,
    ) -> Result<bool> {
        if version < self.find_required_version(requirements.min_version) {
            return Ok(false);
        }
        let staleness = self.get_staleness(version, arrived_at);
        if staleness > requirements.max_staleness && self.has_failure_continued(arrived_at) {
            let cause = "the bucket is unreachable";
            return Err(refuse_staleness(cause, version, staleness, requirements));
        }
        if self.is_outage(arrived_at) {
            let is_exempt = self.failed_poll_sent_at >= Some(arrived_at);
            return Ok(staleness <= requirements.max_staleness
                && (staleness <= FRESHNESS_BOUND || is_exempt));
        }
        // A named snapshot never becomes stale, so only the daemon's report shows its outage.
        let is_lease_sufficient = arrived_at + self.lease_duration <= self.lease_ends_at
            || self.is_unreachable && arrived_at < self.last_report_at + OUTAGE_REPORT_VALIDITY;
        // The replica's bucket answers, so only its latest version is exempt from the bound.
        let is_exempt =
            version >= self.latest_version && self.has_follower_outage_since(arrived_at);
        if is_exempt && staleness > requirements.max_staleness {
            return Err(refuse_staleness(FOLLOWER_OUTAGE_CAUSE, version, staleness, requirements));
        }
        Ok(is_lease_sufficient
            && (is_exempt
                || staleness <= requirements.max_staleness.min(self.get_staleness_bound())))
    }

    /// Fails if a poll that was sent after `arrived_at` has shown that `min_version` is unavailable.
    pub fn check_min_version(&self, min_version: u64, arrived_at: Duration) -> Result<()> {
        let version = self.latest_version;
        let cause = match version < min_version {
            true if self.get_staleness(version, arrived_at).is_zero() => "no later version exists",
            true if self.has_failure_continued(arrived_at) => "the bucket is unreachable",
            true if self.has_follower_outage_since(arrived_at) => FOLLOWER_OUTAGE_CAUSE,
            _ => return Ok(()),
        };
        let message = format!("version {version} is below min_version={min_version}, and {cause}");
        Err(Error::new(ErrorKind::StaleSnapshot, message))
    }
}

#[cfg(test)]
mod tests {
    use pailfs_client::protocol::Freshness;

    use super::*;

    const ANY: Requirements = Requirements { min_version: 0, max_staleness: Duration::MAX };

    fn create_log(measured_at: u64, staleness: u64, is_reachable: bool) -> FreshnessLog {
        let freshness = Freshness {
            volume_id: 1,
            version: 7,
            is_reachable,
            failure_duration: Duration::from_secs(if is_reachable { 0 } else { staleness }),
            has_outage: !is_reachable && staleness >= 12,
            series_id: 1,
            first_version: Some(0),
            is_awaiting_first_copy: false,
            follower_outage_age: None,
            failed_poll_age: (!is_reachable).then_some(Duration::ZERO),
            staleness: vec![(7, Duration::from_secs(staleness))],
            lease_remaining: Some(Duration::from_secs(100)),
            lease_slack: Duration::from_secs(300),
            lease_duration: Duration::from_secs(60),
            elapsed: Duration::ZERO,
        };
        let mut log = FreshnessLog::default();
        log.record_report(&FreshnessReport {
            freshness,
            measured_at: Duration::from_secs(measured_at),
        });
        log
    }

    #[test]
    fn refuses_a_version_that_is_older_than_the_bound() {
        let log = create_log(1000, 1, true);
        assert_eq!(log.accepts_version(7, ANY, Duration::from_secs(1013)), Ok(true));
        assert_eq!(log.accepts_version(7, ANY, Duration::from_secs(1014)), Ok(false));
        assert_eq!(log.accepts_version(6, ANY, Duration::from_secs(1000)), Ok(false));
    }

    #[test]
    fn refuses_a_version_whose_age_exceeds_the_slack_of_a_short_lease() {
        let log = FreshnessLog { lease_slack: Duration::from_secs(3), ..create_log(1000, 1, true) };
        assert_eq!(log.accepts_version(7, ANY, Duration::from_secs(1002)), Ok(true));
        assert_eq!(log.accepts_version(7, ANY, Duration::from_secs(1003)), Ok(false));
    }

    #[test]
    fn refuses_a_version_whose_lease_lacks_its_whole_duration() {
        let log =
            FreshnessLog { lease_duration: Duration::from_secs(95), ..create_log(1000, 1, true) };
        assert_eq!(log.accepts_version(7, ANY, Duration::from_secs(1005)), Ok(true));
        assert_eq!(log.accepts_version(7, ANY, Duration::from_secs(1006)), Ok(false));
    }

    #[test]
    fn a_short_outage_does_not_exempt_a_replica_that_trails_the_daemon() {
        for (outage_seconds, expected) in [(11, false), (12, true)] {
            let mut log = create_log(1000, outage_seconds, false);
            log.confirmations.insert(6, Duration::from_secs(980));
            assert_eq!(log.accepts_version(6, ANY, Duration::from_secs(1000)), Ok(expected));
            assert_eq!(log.accepts_version(7, ANY, Duration::from_secs(1000)), Ok(true));
        }
    }

    #[test]
    fn the_age_of_a_version_is_no_evidence_of_an_outage() {
        let (now, strict) =
            (Duration::from_secs(1000), Requirements { max_staleness: Duration::ZERO, ..ANY });
        let log = FreshnessLog {
            failure_duration: Duration::from_secs(1),
            outage_reported_at: None,
            ..create_log(1000, 600, false)
        };
        assert_eq!(log.accepts_version(7, ANY, now), Ok(false));
        assert_eq!(log.accepts_version(7, strict, now), Ok(false));
        let log = FreshnessLog { failure_duration: MIN_FAILURE_DURATION, ..log };
        assert_eq!(log.accepts_version(7, ANY, now), Ok(false));
        assert!(log.accepts_version(7, strict, now).is_err());
    }

    #[test]
    fn refuses_an_old_version_until_a_poll_after_the_arrival_has_failed() {
        let log = create_log(1000, 60, false);
        assert_eq!(log.accepts_version(7, ANY, Duration::from_millis(999_999)), Ok(true));
        assert_eq!(log.accepts_version(7, ANY, Duration::from_millis(1_000_001)), Ok(false));
    }

    #[test]
    fn outage_of_a_follower_exempts_only_the_latest_version_after_a_later_poll() {
        let at = Duration::from_secs;
        let mut log =
            FreshnessLog { follower_outage_at: Some(at(999)), ..create_log(1000, 60, true) };
        log.confirmations.insert(6, at(930));
        assert_eq!(log.accepts_version(7, ANY, at(999)), Ok(true));
        assert_eq!(log.accepts_version(7, ANY, at(1000)), Ok(false));
        assert_eq!(log.accepts_version(6, ANY, at(999)), Ok(false));
        assert!(
            log.accepts_version(7, Requirements { max_staleness: at(30), ..ANY }, at(999)).is_err()
        );
        assert!(log.check_min_version(8, at(999)).is_err() && !log.is_outage(at(999)));
    }

    #[test]
    fn max_staleness_waits_for_a_slow_poll_before_it_fails() {
        let strict = Requirements { max_staleness: Duration::from_secs(2), ..ANY };
        let failed_poll_sent_at = Some(Duration::from_secs(990));
        let log = FreshnessLog { failed_poll_sent_at, ..create_log(1000, 60, false) };
        assert_eq!(log.accepts_version(7, strict, Duration::from_secs(996)), Ok(false));
        assert!(log.accepts_version(7, strict, Duration::from_secs(994)).is_err());
    }

    #[test]
    fn accepts_an_old_version_only_while_an_outage_is_being_reported() {
        let log = create_log(1000, 60, false);
        assert_eq!(log.accepts_version(7, ANY, Duration::from_secs(1000)), Ok(true));
        assert_eq!(log.accepts_version(7, ANY, Duration::from_secs(1002)), Ok(false));
        let strict = Requirements { max_staleness: Duration::from_secs(30), ..ANY };
        let error = log.accepts_version(7, strict, Duration::from_secs(1000)).unwrap_err();
        assert_eq!(error.kind, ErrorKind::StaleSnapshot);
    }
}
