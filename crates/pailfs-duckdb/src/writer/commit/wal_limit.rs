//! The WAL size that no client of the writer can exceed, and the report of a postponed checkpoint.
//!
//! Every replica keeps the WAL's index entries and updates in memory. Below the limit, a checkpoint
//! that cannot start is postponed. A commit that would exceed it needs a checkpoint instead, and
//! cancels the transactions that keep blocking one. Their grace period counts from the first commit
//! at the limit since the last checkpoint, so it also ends if each commit is interrupted earlier.

use std::time::Duration;

use pailfs_client::{Error, ErrorKind};
use serde::Serialize;

use super::Blocker;

/// The default limit is this many `checkpoint_threshold`s, and at least `MIN_DEFAULT_LIMIT_BYTES`.
const LIMIT_THRESHOLD_COUNT: u64 = 4;
/// A low threshold asks for frequent checkpoints, and not for cancellations.
const MIN_DEFAULT_LIMIT_BYTES: u64 = 64 << 20;
/// An explicit transaction that has been idle for this long is cancelled without a wait.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(5);
/// A commit waits this long for a running blocker, whatever its age. It exceeds the time that
/// `idle_results` gives a result.
const GRACE_PERIOD: Duration = Duration::from_secs(10);
/// The grace period of a write transaction, which cannot run on a reader instead.
const WRITE_GRACE_PERIOD: Duration = Duration::from_secs(30);
/// The grace period beside a commit above `checkpoint_threshold`, whose latency matters less.
const LARGE_COMMIT_GRACE_PERIOD: Duration = Duration::from_secs(60);
/// A commit is refused if a blocker still runs this long after the grace period.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the limit that applies unless `pailfs_max_wal_size` is set.
pub fn get_default_wal_limit(threshold_bytes: u64) -> u64 {
    threshold_bytes.saturating_mul(LIMIT_THRESHOLD_COUNT).max(MIN_DEFAULT_LIMIT_BYTES)
}

/// A commit that would exceed the limit.
#[derive(Debug, Clone, Copy)]
pub struct LimitedCommit {
    /// The value of the limit.
    pub limit_bytes: u64,
    /// Whether the commit alone exceeds `checkpoint_threshold`.
    pub is_large: bool,
    /// The time from the first commit at the limit to this one.
    pub earlier_wait: Duration,
}

impl LimitedCommit {
    fn get_grace_period(self) -> Duration {
        if self.is_large { LARGE_COMMIT_GRACE_PERIOD } else { GRACE_PERIOD }
    }

    fn get_blocker_timeout(self, blocker: &Blocker) -> Duration {
        let minimum = if blocker.is_read_only { GRACE_PERIOD } else { WRITE_GRACE_PERIOD };
        self.get_grace_period().max(minimum)
    }

    /// Whether commits have waited for `blocker` for its timeout and a further `extra_duration`.
    fn has_timed_out(self, waited: Duration, blocker: &Blocker, extra_duration: Duration) -> bool {
        let blocked_duration = (self.earlier_wait + waited).min(blocker.age).max(waited);
        blocked_duration >= self.get_blocker_timeout(blocker) + extra_duration
    }

    /// Whether new transactions wait whatever the age of the blockers, which they would join.
    pub(super) fn should_pause(self, waited: Duration) -> bool {
        self.earlier_wait + waited + GRACE_PERIOD >= self.get_grace_period()
    }

    /// Returns the error for the transaction of `blocker`, if the commit cancels it after `waited`.
    pub(super) fn find_cancellation(self, waited: Duration, blocker: &Blocker) -> Option<Error> {
        let has_expired =
            blocker.is_between_statements && blocker.idle_duration >= MAX_IDLE_DURATION;
        let is_too_old =
            blocker.age >= GRACE_PERIOD && self.has_timed_out(waited, blocker, Duration::ZERO);
        (!blocker.is_ending && (has_expired || is_too_old)).then(|| {
            let message = format!(
                "{} was cancelled, and none of its changes is saved, because it prevented a checkpoint \
                 until the WAL reached its limit of {}. Run ROLLBACK if it began with BEGIN, and repeat \
                 it. Keep the writer's transactions short, run long queries on a reader, or raise \
                 pailfs_max_wal_size",
                describe_blocker(blocker),
                format_bytes(self.limit_bytes),
            );
            Error::new(ErrorKind::SnapshotExpired, message)
        })
    }

    /// Returns the commit's own error, if `blocker` has not ended although it has been cancelled.
    pub(super) fn find_refusal(self, waited: Duration, blocker: &Blocker) -> Option<Error> {
        let is_timed_out = self.has_timed_out(waited, blocker, CANCELLATION_TIMEOUT);
        // This commit may be the one that has cancelled it.
        (is_timed_out && blocker.age.min(waited) >= CANCELLATION_TIMEOUT).then(|| {
            let message = format!(
                "this commit would exceed the WAL's limit of {}, and {} prevents a checkpoint, and has \
                 not stopped since its cancellation. End it, or raise pailfs_max_wal_size, and repeat \
                 this transaction",
                format_bytes(self.limit_bytes),
                describe_blocker(blocker),
            );
            Error::new(ErrorKind::CommitBlocked, message)
        })
    }
}

/// The writer's part of `pailfs_status`.
#[derive(Debug, Default, Serialize)]
pub struct CheckpointStatus {
    /// Why the checkpoint of a WAL above half of its limit has not run.
    postponed_checkpoint: Option<String>,
    /// The transactions that the limit has cancelled.
    cancelled_transaction_count: u64,
    /// The error of the last of them.
    last_cancellation: Option<String>,
}

impl CheckpointStatus {
    /// Counts a transaction that has been cancelled with `message`.
    pub fn record_cancellation(&mut self, message: &str) {
        self.cancelled_transaction_count += 1;
        self.last_cancellation = Some(message.to_owned());
        self.postponed_checkpoint.get_or_insert_with(|| message.to_owned());
    }

    /// Records the WAL's size after an attempt to checkpoint. Returns the new cause if a
    /// postponement has begun or ended.
    pub fn record_attempt(
        &mut self,
        wal_bytes: u64,
        limit_bytes: u64,
        blockers: &[Blocker],
    ) -> Option<Option<String>> {
        let message = (wal_bytes > limit_bytes / 2).then(|| {
            let cause = blockers.iter().max_by_key(|blocker| blocker.age).map_or_else(
                || "a transaction that has ended since, or an unbound index".to_owned(),
                describe_blocker,
            );
            format!(
                "the checkpoint of a WAL of {} is postponed by {cause}; at {}, the transactions that \
                 block it are cancelled",
                format_bytes(wal_bytes),
                format_bytes(limit_bytes),
            )
        });
        let previous = std::mem::replace(&mut self.postponed_checkpoint, message.clone());
        (message.is_some() != previous.is_some()).then_some(message)
    }
}

fn describe_blocker(blocker: &Blocker) -> String {
    format!(
        "the {} transaction of connection {} (open for {} s)",
        if blocker.is_read_only { "read" } else { "write" },
        blocker.connection_id,
        blocker.age.as_secs(),
    )
}

fn format_bytes(bytes: u64) -> String {
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALL_COMMIT: LimitedCommit =
        LimitedCommit { limit_bytes: 64 << 20, is_large: false, earlier_wait: Duration::ZERO };
    const LARGE_COMMIT: LimitedCommit = LimitedCommit { is_large: true, ..SMALL_COMMIT };

    fn create_statement(age_seconds: u64) -> Blocker {
        Blocker { is_read_only: true, ..create_change(age_seconds) }
    }

    fn create_change(age_seconds: u64) -> Blocker {
        Blocker { age: Duration::from_secs(age_seconds), ..Blocker::default() }
    }

    #[test]
    fn default_limit_follows_only_a_high_threshold() {
        let limits = [0, 16 << 20, 64 << 20].map(get_default_wal_limit);
        assert_eq!(limits, [64 << 20, 64 << 20, 256 << 20]);
    }

    #[test]
    fn cancels_only_a_blocker_that_is_idle_or_has_had_its_grace_period() {
        let idle = |seconds| Blocker {
            is_between_statements: true,
            idle_duration: Duration::from_secs(seconds),
            ..create_statement(seconds)
        };
        let result = || Blocker { has_open_result: true, ..create_statement(600) };
        let cases = [
            (SMALL_COMMIT, 0, idle(4), false),
            (SMALL_COMMIT, 0, idle(5), true),
            (LARGE_COMMIT, 0, idle(5), true),
            (SMALL_COMMIT, 0, Blocker { is_read_only: false, ..idle(5) }, true),
            (SMALL_COMMIT, 9, create_statement(600), false),
            (SMALL_COMMIT, 10, create_statement(10), true),
            (SMALL_COMMIT, 29, create_change(600), false),
            (SMALL_COMMIT, 30, create_change(30), true),
            (LARGE_COMMIT, 59, create_change(600), false),
            (SMALL_COMMIT, 10, create_statement(9), false),
            (SMALL_COMMIT, 9, result(), false),
            (SMALL_COMMIT, 10, result(), true),
            (LARGE_COMMIT, 59, create_statement(600), false),
            (LARGE_COMMIT, 60, create_statement(600), true),
            (SMALL_COMMIT, 60, Blocker { is_ending: true, ..create_statement(600) }, false),
        ];
        for (commit, seconds, blocker, expected) in cases {
            let error = commit.find_cancellation(Duration::from_secs(seconds), &blocker);
            assert_eq!(error.is_some(), expected, "{commit:?} after {seconds} s: {blocker:?}");
        }
    }

    #[test]
    fn counts_the_waits_of_earlier_commits_since_the_start_of_the_blocker() {
        let commit = LimitedCommit { earlier_wait: Duration::from_secs(100), ..SMALL_COMMIT };
        let is_cancelled = |age| commit.find_cancellation(Duration::ZERO, &create_change(age));
        assert_eq!([29, 30].map(|age| is_cancelled(age).is_some()), [false, true]);
        let is_refused =
            |seconds| commit.find_refusal(Duration::from_secs(seconds), &create_change(600));
        assert_eq!([9, 10].map(|seconds| is_refused(seconds).is_some()), [false, true]);
    }

    #[test]
    fn refuses_a_commit_whose_blocker_ignores_its_cancellation() {
        let is_refused = |(commit, seconds): (LimitedCommit, u64)| {
            commit.find_refusal(Duration::from_secs(seconds), &create_statement(600)).is_some()
        };
        let cases =
            [(SMALL_COMMIT, 19), (SMALL_COMMIT, 20), (LARGE_COMMIT, 69), (LARGE_COMMIT, 70)];
        assert_eq!(cases.map(is_refused), [false, true, false, true]);
        let refusals = [39, 40].map(|seconds| {
            SMALL_COMMIT.find_refusal(Duration::from_secs(seconds), &create_change(600)).is_some()
        });
        assert_eq!(refusals, [false, true]);
    }

    #[test]
    fn reports_only_the_start_and_the_end_of_a_postponement() {
        let mut status = CheckpointStatus::default();
        let states = [50, 51, 60, 0, 70].map(|wal_bytes| {
            let change = status.record_attempt(wal_bytes, 100, &[create_statement(1)]);
            change.map(|cause| cause.is_some())
        });
        assert_eq!(states, [None, Some(true), None, Some(false), Some(true)]);
    }
}
