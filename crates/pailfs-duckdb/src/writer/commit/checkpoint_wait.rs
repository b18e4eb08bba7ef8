//! Decides how long a checkpoint waits for the transactions that block it, and when it delays new ones.
//!
//! Commits that each take a round trip overlap without end, so only a pause of new transactions lets a
//! checkpoint start. A pause is justified only while every blocker is likely to end soon: it is already
//! committing, or is young. Each limit on that age therefore also limits the pause.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pailfs_client::{Error, ErrorKind, Result};

use super::gate::{CommitGate, Permit};
use super::machine::Pause;
use super::wal_limit::LimitedCommit;

/// An optional checkpoint waits this long for a write transaction, for each `checkpoint_threshold`
/// of WAL bytes, so that it also succeeds among slow transactions that always overlap.
const WRITER_AGE_LIMIT_PER_THRESHOLD: Duration = Duration::from_millis(500);
const MAX_WRITER_AGE_LIMIT: Duration = Duration::from_secs(10);
/// An optional checkpoint waits for a query only from this many thresholds of WAL bytes on, and only
/// for a short one. Otherwise a steady stream of small queries would let the WAL grow without limit.
const OVERDUE_THRESHOLD_COUNT: u32 = 2;
const OVERDUE_QUERY_AGE_LIMIT: Duration = Duration::from_millis(250);
/// Any other checkpoint pauses for transactions up to this age, or up to half of its wait so far.
const MIN_AGE_LIMIT: Duration = Duration::from_millis(500);
/// The timeout of a `CHECKPOINT` statement, and of an optional checkpoint that sees no blocker.
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
/// A commit is refused once a blocker has been idle for this long during its wait.
const IDLE_BLOCKER_TIMEOUT: Duration = Duration::from_secs(10);
/// An `ALTER` does not wait for a blocker that has been idle for this long. Its commit then does.
const ALTER_IDLE_LIMIT: Duration = Duration::from_millis(100);
/// A pause lasts this long into the rollback of a cancelled schema change.
const ROLLBACK_PAUSE_TIMEOUT: Duration = Duration::from_secs(5);

/// Why a checkpoint is requested.
#[derive(Debug, Clone, Copy)]
pub enum CheckpointReason {
    /// The WAL has, or with a large commit would have, this many times `checkpoint_threshold` bytes.
    WalSize(u32),
    /// Like `WalSize`, but requested at the end of a query. If long queries run back to back, one
    /// of them blocks every commit's attempt.
    QueryEnd(u32),
    /// A `CHECKPOINT` statement.
    Statement,
    /// A `FORCE CHECKPOINT` statement.
    ForcedStatement,
    /// An `ALTER` is about to execute, and its table takes no other change from then to its commit.
    Alter,
    /// A commit that must not reach the WAL.
    CatalogChange,
    /// A commit that would exceed the WAL's limit.
    WalLimit(LimitedCommit),
}

/// A transaction that has changes which a checkpoint cannot pass, or can read what it would destroy.
#[derive(Debug, Clone, Default)]
pub struct Blocker {
    /// The value of `current_connection_id()` on its connection.
    pub connection_id: u64,
    /// The time since its start.
    pub age: Duration,
    /// The time since its connection was last inside a statement.
    pub idle_duration: Duration,
    /// The time at which the connection became idle, formatted for an error message.
    pub idle_since: String,
    /// Whether it has run no statement that writes.
    pub is_read_only: bool,
    /// Whether it is committing or rolling back.
    pub is_ending: bool,
    /// Whether it began with `BEGIN`, and its connection is outside DuckDB.
    pub is_between_statements: bool,
    /// Whether it belongs to an autocommit query, and its connection is outside DuckDB.
    pub has_open_result: bool,
}

#[derive(Debug, PartialEq)]
enum Decision {
    PauseAndRetry,
    Retry,
    GiveUp,
}

/// Returns the argument of [`CheckpointReason::WalSize`] for a WAL of `wal_bytes`. It is at least 1.
pub fn count_thresholds(wal_bytes: u64, threshold_bytes: u64) -> u32 {
    u32::try_from(wal_bytes / threshold_bytes.max(1)).unwrap_or(u32::MAX).max(1)
}

/// Returns whether the `ALTER` of a table waits for the blockers of a checkpoint before it executes.
///
/// A rename usually commits through the WAL, and needs no checkpoint. If the transaction already
/// `has_catalog_changes`, other transactions conflict with it for as long as it waits.
pub fn should_wait_before_alter(is_rename: bool, has_catalog_changes: bool) -> bool {
    !is_rename && !has_catalog_changes
}

/// One caller's wait for a checkpoint. It ends its pause when it is dropped.
pub struct CheckpointWait {
    gate: Arc<CommitGate>,
    reason: CheckpointReason,
    started_at: Instant,
    seen_end_count: u64,
    pause: Option<Permit>,
}

impl CheckpointWait {
    /// Starts a wait, without a pause.
    pub fn new(gate: Arc<CommitGate>, reason: CheckpointReason) -> Self {
        Self { gate, reason, started_at: Instant::now(), seen_end_count: 0, pause: None }
    }

    /// Whether to make a first attempt. At the end of a query, only an overdue checkpoint is
    /// attempted.
    pub fn should_attempt(&self) -> bool {
        !matches!(self.reason, CheckpointReason::QueryEnd(..OVERDUE_THRESHOLD_COUNT))
    }

    /// Waits briefly after a failed attempt, and returns whether to make another. `blockers` is empty
    /// if another checkpoint was in the way. Fails on an interrupt, or if the commit is refused.
    pub fn wait_for_retry(&mut self, blockers: &[Blocker]) -> Result<bool> {
        let waited = self.started_at.elapsed();
        match decide_next_step(self.reason, waited, blockers)? {
            Decision::PauseAndRetry => self.start_pause(),
            Decision::Retry => self.end_pause(),
            Decision::GiveUp => return Ok(false),
        }
        self.gate.wait_for_transaction_end(&mut self.seen_end_count, waited).map(|()| true)
    }

    /// Returns the error with which the transaction of `blocker` must now be cancelled, if any.
    pub fn find_cancellation(&self, blocker: &Blocker) -> Option<Error> {
        let CheckpointReason::WalLimit(commit) = self.reason else { return None };
        commit.find_cancellation(self.started_at.elapsed(), blocker)
    }

    /// Delays new transactions until the next retry decides otherwise, or the wait is dropped.
    pub fn start_pause(&mut self) {
        self.pause = Some(self.gate.pause_starts(Pause::All));
    }

    /// Replaces the pause by one for an executing `ALTER`, which DuckDB's tasks pass.
    pub fn pause_clients(&mut self) {
        self.pause = Some(self.gate.pause_starts(Pause::Clients));
    }

    /// Gives the pause, if any, a timeout until the next retry. A gap in it would admit new
    /// blockers, such as the repetition of a cancelled transaction.
    pub fn limit_pause(&mut self) {
        if self.pause.is_some() {
            let deadline = Instant::now() + ROLLBACK_PAUSE_TIMEOUT;
            self.pause = Some(self.gate.pause_starts(Pause::Until(deadline)));
        }
    }

    /// Lets new transactions start, as they can during a checkpoint that contains no unsaved commit.
    pub fn end_pause(&mut self) {
        self.pause = None;
    }
}

fn decide_next_step(
    reason: CheckpointReason,
    waited: Duration,
    blockers: &[Blocker],
) -> Result<Decision> {
    let running = || blockers.iter().filter(|blocker| !blocker.is_ending);
    let is_old = |blocker: &Blocker| blocker.age >= get_age_limit(reason, waited, blocker);
    let has_old_blocker = running().any(is_old);
    let is_timed_out = waited > SHORT_TIMEOUT;
    let should_give_up = match reason {
        CheckpointReason::WalSize(_) => has_old_blocker || (blockers.is_empty() && is_timed_out),
        CheckpointReason::QueryEnd(_) => true,
        CheckpointReason::Statement => is_timed_out && running().next().is_some(),
        CheckpointReason::ForcedStatement => false,
        CheckpointReason::Alter => {
            running().all(|blocker| blocker.idle_duration >= ALTER_IDLE_LIMIT)
        }
        CheckpointReason::CatalogChange => {
            let is_idle =
                |blocker: &&Blocker| blocker.idle_duration.min(waited) > IDLE_BLOCKER_TIMEOUT;
            running().find(is_idle).map_or(Ok(false), |blocker| Err(describe_refusal(blocker)))?
        }
        CheckpointReason::WalLimit(commit) => running()
            .find_map(|blocker| commit.find_refusal(waited, blocker))
            .map_or(Ok(false), Err)?,
    };
    Ok(if should_give_up {
        Decision::GiveUp
    } else if has_old_blocker || blockers.is_empty() {
        Decision::Retry
    } else {
        Decision::PauseAndRetry
    })
}

/// Returns the age from which `blocker` is not worth a pause.
fn get_age_limit(reason: CheckpointReason, waited: Duration, blocker: &Blocker) -> Duration {
    match reason {
        CheckpointReason::WalSize(threshold_count) if !blocker.is_read_only => {
            WRITER_AGE_LIMIT_PER_THRESHOLD.saturating_mul(threshold_count).min(MAX_WRITER_AGE_LIMIT)
        }
        CheckpointReason::WalSize(OVERDUE_THRESHOLD_COUNT..) => OVERDUE_QUERY_AGE_LIMIT,
        CheckpointReason::WalSize(_) => Duration::ZERO,
        CheckpointReason::WalLimit(commit) if commit.should_pause(waited) => Duration::MAX,
        _ => MIN_AGE_LIMIT.max(waited / 2),
    }
}

fn describe_refusal(blocker: &Blocker) -> Error {
    let message = format!(
        "this schema change commits by a checkpoint, which the {} transaction of connection {} blocks; \
         it has been idle since {} UTC ({} s). End it, or fetch the rest of its result, and repeat this \
         transaction",
        if blocker.is_read_only { "read" } else { "write" },
        blocker.connection_id,
        blocker.idle_since,
        blocker.idle_duration.as_secs(),
    );
    Error::new(ErrorKind::CommitBlocked, message)
}

#[cfg(test)]
mod tests {
    use CheckpointReason::{Alter, CatalogChange, ForcedStatement, QueryEnd, Statement, WalSize};
    use Decision::{GiveUp, PauseAndRetry, Retry};

    use super::*;
    use crate::writer::commit::simulation::Store;

    fn create_writer(age_seconds: f64) -> Blocker {
        Blocker { age: Duration::from_secs_f64(age_seconds), ..Blocker::default() }
    }

    fn create_query(age_seconds: f64) -> Blocker {
        Blocker { is_read_only: true, ..create_writer(age_seconds) }
    }

    #[test]
    fn pauses_only_for_blockers_that_should_end_soon() {
        let commit = || Blocker { is_ending: true, ..create_writer(60.0) };
        let idle_query = || Blocker { idle_duration: ALTER_IDLE_LIMIT, ..create_query(60.0) };
        let cases = [
            (WalSize(1), 30, vec![commit(), create_writer(0.4)], PauseAndRetry),
            (WalSize(1), 0, vec![commit(), create_query(0.0)], GiveUp),
            (WalSize(1), 0, vec![create_writer(0.6)], GiveUp),
            (WalSize(2), 0, vec![create_writer(0.6), create_query(0.2)], PauseAndRetry),
            (WalSize(u32::MAX), 0, vec![create_query(0.3)], GiveUp),
            (WalSize(u32::MAX), 0, vec![create_writer(11.0)], GiveUp),
            (WalSize(1), 0, vec![], Retry),
            (WalSize(1), 3, vec![], GiveUp),
            (QueryEnd(9), 0, vec![commit()], GiveUp),
            (Statement, 1, vec![create_writer(60.0)], Retry),
            (Statement, 3, vec![create_writer(0.1)], GiveUp),
            (Statement, 3, vec![commit()], PauseAndRetry),
            (Statement, 60, vec![], Retry),
            (ForcedStatement, 60, vec![create_writer(60.0)], Retry),
            (CatalogChange, 0, vec![create_query(0.4)], PauseAndRetry),
            (CatalogChange, 0, vec![create_query(0.4), create_writer(5.0)], Retry),
            (CatalogChange, 12, vec![create_writer(5.0)], PauseAndRetry),
            (CatalogChange, 600, vec![create_writer(601.0)], Retry),
            (Alter, 0, vec![commit(), create_query(0.4)], PauseAndRetry),
            (Alter, 60, vec![create_query(61.0)], Retry),
            (Alter, 0, vec![commit(), idle_query()], GiveUp),
        ];
        for (reason, seconds, blockers, expected) in cases {
            let decision = decide_next_step(reason, Duration::from_secs(seconds), &blockers);
            assert_eq!(decision, Ok(expected), "{reason:?} after {seconds} s: {blockers:?}");
        }
    }

    #[test]
    fn refuses_only_a_catalog_change_whose_blocker_stays_idle() {
        let blockers = [Blocker {
            connection_id: 7,
            idle_duration: Duration::from_secs(40),
            idle_since: "2030-01-02 03:04:05".into(),
            ..create_query(50.0)
        }];
        let decide =
            |reason, seconds| decide_next_step(reason, Duration::from_secs(seconds), &blockers);
        assert_eq!([decide(CatalogChange, 9), decide(ForcedStatement, 11)], [Ok(Retry), Ok(Retry)]);
        let expected = "read transaction of connection 7 blocks; it has been idle since 2030-01-02 \
                        03:04:05 UTC (40 s)";
        assert!(decide(CatalogChange, 11).unwrap_err().message.contains(expected));
    }

    #[test]
    fn pauses_until_the_blocker_is_old() {
        let gate = CommitGate::start(Store::default().open_files(), |_| Ok(()));
        let mut wait = CheckpointWait::new(gate.clone(), CatalogChange);
        for (age_seconds, expected) in [(0.0, true), (600.0, false)] {
            assert_eq!(wait.wait_for_retry(&[create_writer(age_seconds)]), Ok(true));
            assert_eq!(wait.pause.is_some(), expected);
        }
        gate.stop();
    }
}
