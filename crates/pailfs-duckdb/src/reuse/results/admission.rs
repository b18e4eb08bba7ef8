//! Decides which executions record their result.
//!
//! A recording costs time, and pays only if a request repeats before a commit changes its rows. So
//! an instance keeps a **balance**: the time that its hits have saved, minus that of its recordings.
//! While that is exhausted, the instance is **selective**: it records only a repeated request that
//! has no earlier result or an expensive one, and its readers collect no keys of changed rows.
//! See journal/result-cache.md.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// A recording takes about 1.3 ms of CPU, with the daemon's work and a share of the changed rows'
/// keys. This is higher, because a hit's credit can include the time of concurrent queries.
const RECORDING_COST: Duration = Duration::from_millis(2);
/// The balance at the start, and at which an instance stops being selective.
const MAX_BALANCE: Duration = Duration::from_millis(256);
/// A selective instance gets a new balance after this many misses, since its traffic can change.
const RETRY_MISS_COUNT: u32 = 8192;
const MIN_EXPENSIVE_DURATION: Duration = Duration::from_millis(50);

/// The admission state of one instance.
#[derive(Default)]
pub struct Admission(Mutex<State>);

struct State {
    balance: Duration,
    /// The misses since the instance has become selective, if it is.
    selective_miss_count: Option<u32>,
}

impl Default for State {
    fn default() -> Self {
        Self { balance: MAX_BALANCE, selective_miss_count: None }
    }
}

/// Measures the work of an execution.
pub struct ExecutionTimer {
    started_at: Instant,
    initial_cpu_time: Duration,
}

fn read_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

impl ExecutionTimer {
    /// Starts the measurement.
    pub fn start_timer() -> Self {
        Self { started_at: Instant::now(), initial_cpu_time: read_process_cpu_time() }
    }

    /// Returns the elapsed time, at most the process's CPU time in it: a wait for a core is no work.
    pub fn read_duration(&self) -> Duration {
        self.started_at.elapsed().min(read_process_cpu_time().saturating_sub(self.initial_cpu_time))
    }
}

/// Whether a result whose execution took `duration` is worth keeping only while it is used.
pub fn is_cheap_execution(duration: Duration) -> bool {
    duration < MIN_EXPENSIVE_DURATION
}

impl Admission {
    /// Whether the balance is exhausted.
    pub fn is_selective(&self) -> bool {
        self.0.lock().selective_miss_count.is_some()
    }

    /// Whether a miss should ask the daemon, and record its result. `request_count` includes it.
    /// `outdated_duration` is the execution time of its earlier result, if it has one.
    pub fn admit_miss(&self, request_count: u32, outdated_duration: Option<Duration>) -> bool {
        let mut state = self.0.lock();
        match &mut state.selective_miss_count {
            None => {}
            Some(RETRY_MISS_COUNT) => *state = State::default(),
            Some(miss_count) => {
                *miss_count += 1;
                return outdated_duration
                    .map_or(request_count > 1, |duration| !is_cheap_execution(duration));
            }
        }
        true
    }

    /// Charges a recording.
    pub fn record_miss(&self) {
        let mut state = self.0.lock();
        state.balance = state.balance.saturating_sub(RECORDING_COST);
        if state.balance.is_zero() {
            state.selective_miss_count.get_or_insert(0);
        }
    }

    /// Credits the `duration` of the execution that a hit has saved.
    pub fn record_hit(&self, duration: Duration) {
        let mut state = self.0.lock();
        state.balance = MAX_BALANCE.min(state.balance + duration);
        if state.balance == MAX_BALANCE {
            state.selective_miss_count = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_recordings(admission: &Admission, request_count: usize) -> usize {
        let admitted = (0..request_count).filter(|_| admission.admit_miss(1, None));
        admitted.map(|_| admission.record_miss()).count()
    }

    #[test]
    fn few_requests_that_never_repeat_are_recorded() {
        assert!((1000..2000).contains(&count_recordings(&Admission::default(), 100_000)));
    }

    #[test]
    fn selective_instance_records_new_repeats_and_expensive_results_until_hits_pay() {
        let admission = Admission::default();
        assert_eq!(count_recordings(&admission, 200), 128);
        assert!(admission.admit_miss(2, None));
        assert!(admission.admit_miss(2, Some(MIN_EXPENSIVE_DURATION)));
        assert!(!admission.admit_miss(2, Some(RECORDING_COST)));
        admission.record_hit(MAX_BALANCE / 2);
        assert!(admission.is_selective());
        admission.record_hit(MAX_BALANCE / 2);
        assert_eq!(count_recordings(&admission, 200), 128);
    }
}
