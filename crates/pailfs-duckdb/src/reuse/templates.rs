//! Decides which statements look for a plan template. See journal/plan-templates.md.
//!
//! A template lasts for one commit, so it pays only for a **shape**, a text without its literals,
//! that is requested several times in each. Every shape has a **balance** of the planning that its
//! hits have saved, minus what its misses have cost. When that is exhausted, the shape is skipped
//! for a number of requests that doubles each time.
//!
//! A template uses no partial aggregates. So after a long execution, DuckDB plans the statements
//! that have its **keys**, the values of its equality filters.
//!
//! No decision changes a result, so hashes may collide.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// Balances are in tenths of the time that planning a statement takes.
const INITIAL_BALANCE: i32 = 24;
const MAX_BALANCE: i32 = 96;
/// The first requests of a shape run as in stock DuckDB.
const INITIAL_SKIP_COUNT: u32 = 4;
const MIN_BACKOFF_COUNT: u32 = 32;
const MAX_BACKOFF_COUNT: u32 = 1024;
/// An execution is long if it takes more than this time, and more than this multiple of its
/// planning. With the time alone, a slow machine would plan most statements with a join.
const MAX_SHORT_WORK: Duration = Duration::from_millis(5);
const MAX_SHORT_WORK_PER_PLANNING: u32 = 4;
/// After a long execution, its keys are skipped for one request for each such part of its work.
const WORK_PER_SKIP: Duration = Duration::from_micros(250);
/// Each history is cleared at this size.
const MAX_HISTORY_SIZE: usize = 4096;

/// What a request for a template has led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The statement was not planned.
    Hit,
    /// DuckDB has planned the statement, after a lookup.
    Miss,
    /// The statement was planned as a template.
    Created,
    /// The same, and DuckDB has planned it too.
    CreatedAndCompared,
    /// The attempt to create a template has failed.
    Unusable,
}

/// The admission state of one instance.
#[derive(Default)]
pub struct Admission {
    shapes: Mutex<HashMap<u64, Shape>>,
    /// The requests that are still skipped, by their keys.
    long_keys: Mutex<HashMap<u64, u32>>,
}

struct Shape {
    balance: i32,
    skip_count: u32,
    backoff_count: u32,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            balance: INITIAL_BALANCE,
            skip_count: INITIAL_SKIP_COUNT,
            backoff_count: MIN_BACKOFF_COUNT,
        }
    }
}

fn get_entry<T: Default>(history: &mut HashMap<u64, T>, key: u64) -> &mut T {
    if history.len() >= MAX_HISTORY_SIZE && !history.contains_key(&key) {
        history.clear();
    }
    history.entry(key).or_default()
}

/// Counts a request against `skip_count`, and returns whether it was already zero.
fn count_request(skip_count: &mut u32) -> bool {
    std::mem::replace(skip_count, skip_count.saturating_sub(1)) == 0
}

impl Admission {
    /// Whether a statement of `shape` should look for a template.
    pub fn admit_request(&self, shape: u64) -> bool {
        count_request(&mut get_entry(&mut self.shapes.lock(), shape).skip_count)
    }

    /// Whether a statement with `keys` should run as a template.
    pub fn admit_keys(&self, keys: u64) -> bool {
        self.long_keys.lock().get_mut(&keys).is_none_or(count_request)
    }

    /// Records the `outcome` of an admitted request.
    pub fn record_outcome(&self, shape: u64, outcome: Outcome) {
        let gain = match outcome {
            Outcome::Hit => 8,
            Outcome::Miss => -1,
            Outcome::Created => -3,
            Outcome::CreatedAndCompared => -12,
            Outcome::Unusable => -INITIAL_BALANCE - 1,
        };
        self.change_balance(shape, gain);
    }

    fn record_work(&self, shape: u64, keys: u64, work: Duration, planning: Duration) {
        if work > MAX_SHORT_WORK.max(MAX_SHORT_WORK_PER_PLANNING * planning) {
            *get_entry(&mut self.long_keys.lock(), keys) =
                work.div_duration_f64(WORK_PER_SKIP) as u32;
            self.change_balance(shape, -12);
        }
    }

    fn change_balance(&self, shape: u64, gain: i32) {
        let mut shapes = self.shapes.lock();
        let shape = get_entry(&mut shapes, shape);
        shape.balance = (shape.balance + gain).min(MAX_BALANCE);
        if shape.balance == MAX_BALANCE {
            shape.backoff_count = MIN_BACKOFF_COUNT;
        } else if shape.balance < 0 {
            *shape = Shape {
                balance: INITIAL_BALANCE,
                skip_count: shape.backoff_count,
                backoff_count: (2 * shape.backoff_count).min(MAX_BACKOFF_COUNT),
            };
        }
    }
}

/// Reports the work of a template's execution when it is dropped. That is the CPU time of the
/// calling thread, which concurrent statements and preemption do not inflate.
pub struct Execution {
    admission: Arc<Admission>,
    shape: u64,
    keys: u64,
    thread: ThreadId,
    initial_cpu_time: Duration,
    planning: Duration,
}

/// Returns the time for which the calling thread has run.
pub fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl Execution {
    /// Starts the measurement of a statement of `shape` with `keys`. `planning` is the CPU time
    /// that its template has taken.
    pub fn start_timer(
        admission: Arc<Admission>,
        shape: u64,
        keys: u64,
        planning: Duration,
    ) -> Self {
        let thread = thread::current().id();
        Self { admission, shape, keys, thread, initial_cpu_time: read_thread_cpu_time(), planning }
    }
}

impl Drop for Execution {
    fn drop(&mut self) {
        if thread::current().id() == self.thread {
            let work = read_thread_cpu_time().saturating_sub(self.initial_cpu_time);
            self.admission.record_work(self.shape, self.keys, work, self.planning);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of `request_count` requests are admitted, if they have `outcomes` in turn.
    fn count_admitted(admission: &Admission, outcomes: &[Outcome], request_count: usize) -> usize {
        let admitted = (0..request_count).filter(|_| admission.admit_request(1));
        let outcomes = admitted.zip(outcomes.iter().cycle());
        outcomes.map(|(_, &outcome)| admission.record_outcome(1, outcome)).count()
    }

    #[test]
    fn shape_with_a_hit_in_each_commit_is_always_admitted_after_its_first_requests() {
        let outcomes = [Outcome::Created, Outcome::Hit];
        assert_eq!(count_admitted(&Admission::default(), &outcomes, 1000), 996);
    }

    #[test]
    fn shape_without_hits_is_admitted_rarely_and_recovers() {
        for outcome in [Outcome::Miss, Outcome::Created, Outcome::Unusable] {
            let admission = Admission::default();
            assert!((100..3000).contains(&count_admitted(&admission, &[outcome], 100_000)));
            assert!(count_admitted(&admission, &[Outcome::Hit], 2048) >= 1024);
        }
    }

    #[test]
    fn long_execution_excludes_its_keys_in_proportion_to_its_work() {
        let admission = Admission::default();
        admission.record_work(1, 7, MAX_SHORT_WORK, Duration::ZERO);
        admission.record_work(1, 8, Duration::from_millis(250), Duration::ZERO);
        assert!(admission.admit_keys(7));
        assert_eq!((0..2000).position(|_| admission.admit_keys(8)), Some(1000));
    }

    #[test]
    fn execution_is_long_only_in_relation_to_its_planning() {
        let admission = Admission::default();
        let planning = Duration::from_millis(3);
        admission.record_work(1, 7, Duration::from_millis(12), planning);
        admission.record_work(1, 8, Duration::from_millis(13), planning);
        assert!(admission.admit_keys(7));
        assert!(!admission.admit_keys(8));
    }

    #[test]
    fn histories_are_bounded() {
        let admission = Admission::default();
        for key in 0..3 * MAX_HISTORY_SIZE as u64 {
            admission.record_work(key, key, 2 * MAX_SHORT_WORK, Duration::ZERO);
        }
        assert!(admission.shapes.lock().len() <= MAX_HISTORY_SIZE);
        assert!(admission.long_keys.lock().len() <= MAX_HISTORY_SIZE);
    }
}
