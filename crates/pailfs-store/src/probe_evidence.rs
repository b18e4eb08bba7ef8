//! What the races of a probe have shown. See journal/bugs/inconclusive-probe-accepts-a-store.md.
//!
//! A race shows that a condition is atomic only if one write has succeeded, and the store has refused
//! an overlapping one for its condition. A racer that was throttled or has failed shows nothing.

use parking_lot::Mutex;

use crate::{Condition, ETag, FailureKind, Result, StoreError};

/// With the value `true`, the user vouches for a store whose probe is inconclusive.
pub(crate) const ASSUME_ATOMIC_VARIABLE: &str = "PAILFS_ASSUME_ATOMIC_CONDITIONS";
/// After this many rounds in which it has hidden the spaced races of both conditions, throttling is
/// a property of the store.
const MAX_HIDDEN_ROUND_COUNT: u32 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum RaceKind {
    /// All racers start together.
    Simultaneous,
    /// Two racers send their headers a second apart, and their bodies together.
    Spaced,
    /// The second racer starts and ends between the headers and the body of the first. It finds a
    /// store that checks the condition at the headers, and counts the request later.
    Nested,
}

#[derive(Default)]
struct ConditionEvidence {
    conclusive_races: Vec<RaceKind>,
    /// The consecutive spaced races in which one racer has won, and the other was throttled.
    hidden_count: u32,
}

#[derive(Default)]
pub(crate) struct ProbeEvidence {
    /// That of `If-None-Match`, and that of `If-Match`.
    conditions: Mutex<[ConditionEvidence; 2]>,
    last_error: Mutex<Option<StoreError>>,
}

/// Whether the store has refused a write because of another write of its key.
pub(crate) fn is_lost_race(error: &StoreError) -> bool {
    matches!(error, StoreError::PreconditionFailed(_))
        || error.get_failure_kind() == Some(FailureKind::Conflict)
}

fn get_index(condition: &Condition) -> usize {
    usize::from(*condition != Condition::IfAbsent)
}

impl ProbeEvidence {
    pub fn record_conclusive_race(&self, condition: &Condition, kind: RaceKind) {
        self.conditions.lock()[get_index(condition)].conclusive_races.push(kind);
    }

    pub fn record_error(&self, error: &StoreError) {
        if !error.is_definite() {
            *self.last_error.lock() = Some(error.clone());
        }
    }

    /// Records the `results` of a race of two writes, of which at most one has succeeded.
    pub fn record_pair(&self, condition: &Condition, kind: RaceKind, results: &[Result<ETag>; 2]) {
        let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
        errors.iter().for_each(|error| self.record_error(error));
        if matches!(errors[..], [error] if is_lost_race(error)) {
            self.record_conclusive_race(condition, kind);
        }
        if kind == RaceKind::Spaced {
            let is_hidden =
                matches!(errors[..], [error @ StoreError::Throttled(_)] if !is_lost_race(error));
            let hidden_count = &mut self.conditions.lock()[get_index(condition)].hidden_count;
            *hidden_count = if is_hidden { *hidden_count + 1 } else { 0 };
        }
    }

    pub fn has_conclusive_race(&self, condition: &Condition, kind: RaceKind) -> bool {
        self.conditions.lock()[get_index(condition)].conclusive_races.contains(&kind)
    }

    pub fn count_conclusive_races(&self) -> usize {
        self.conditions.lock().iter().map(|evidence| evidence.conclusive_races.len()).sum()
    }

    pub fn is_conclusive(&self) -> bool {
        self.conditions.lock().iter().all(|evidence| {
            let has_race = |kind| evidence.conclusive_races.contains(&kind);
            has_race(RaceKind::Simultaneous)
                || has_race(RaceKind::Spaced) && has_race(RaceKind::Nested)
        })
    }

    /// Fails if the store's write limit lets no two writes of a key overlap.
    pub fn check_testability(&self) -> Result<()> {
        let is_hidden = |evidence: &ConditionEvidence| {
            evidence.hidden_count >= MAX_HIDDEN_ROUND_COUNT
                && !evidence.conclusive_races.contains(&RaceKind::Simultaneous)
        };
        if !self.conditions.lock().iter().all(is_hidden) {
            return Ok(());
        }
        Err(StoreError::Unsupported(format!(
            "it throttles one of any two overlapping writes of a key, so the atomicity of its \
             conditions cannot be tested; if the store guarantees atomic conditional writes, set \
             {ASSUME_ATOMIC_VARIABLE}=true"
        )))
    }

    /// Returns the transient error of a probe that faults have kept inconclusive.
    pub fn describe_timeout(&self) -> StoreError {
        let error = self.last_error.lock().clone();
        let mut error = error.unwrap_or(StoreError::Unreachable("a reply was lost".into()));
        if let StoreError::Throttled(failure)
        | StoreError::Unreachable(failure)
        | StoreError::Rejected(failure) = &mut error
        {
            failure.message.insert_str(0, "no race of conditional writes was conclusive: ");
        }
        error
    }
}
