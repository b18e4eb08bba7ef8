//! Detects the pauses that the monotonic clock omits, as when a virtual machine is restored from a snapshot.
//!
//! Such a pause shows only as a forward step of the wall clock against `CLOCK_BOOTTIME`. The wall clock can
//! also have been set, so the result may only revoke a confirmation. It must never end a wait on which
//! safety depends. The module has no lock, so it stays valid after a fork.

use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// Both clocks are slewed alike, so a smaller difference is the time between their readings.
const MIN_STEP_MILLISECONDS: i64 = 100;
const UNKNOWN_OFFSET: i64 = i64::MIN;
/// A time that precedes all retained steps gets the sum of all steps of the process.
const STEP_CAPACITY: usize = 256;

static PAUSES: PauseDetector = PauseDetector::new();

/// Returns the time on a monotonic clock that includes system suspension.
pub fn read_clock() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is positive")
}

/// Returns how much time [`read_clock`] can have omitted since it returned `start`. The process's first
/// call finds no earlier pause.
pub fn measure_omitted_time(start: Duration) -> Duration {
    let read_wall_clock = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    PAUSES.detect_step(read_clock, read_wall_clock);
    PAUSES.get_omitted_time(start)
}

fn count_milliseconds(time: Duration) -> i64 {
    time.as_millis().try_into().unwrap_or(i64::MAX)
}

/// The state after a step in either direction. All values are milliseconds.
struct Step {
    /// The wall clock minus the monotonic one.
    offset: AtomicI64,
    /// The sum of the forward steps up to this one.
    total_duration: AtomicI64,
    /// The step can have occurred at any earlier time.
    detected_at: AtomicI64,
}

struct PauseDetector {
    /// A ring buffer. Step 0 is the initial state.
    steps: [Step; STEP_CAPACITY],
    last_index: AtomicUsize,
}

impl PauseDetector {
    const fn new() -> Self {
        let steps = [const {
            Step {
                offset: AtomicI64::new(UNKNOWN_OFFSET),
                total_duration: AtomicI64::new(0),
                detected_at: AtomicI64::new(-1),
            }
        }; STEP_CAPACITY];
        Self { steps, last_index: AtomicUsize::new(0) }
    }

    fn get_step(&self, index: usize) -> &Step {
        &self.steps[index % STEP_CAPACITY]
    }

    fn detect_step(&self, read_time: impl Fn() -> Duration, read_wall: impl Fn() -> Duration) {
        let last_index = self.last_index.load(SeqCst);
        let known_offset = self.get_step(last_index).offset.load(SeqCst);
        let read_offset = || {
            let (wall_time, time) = (read_wall(), count_milliseconds(read_time()));
            (count_milliseconds(wall_time) - time, time)
        };
        let is_step = |offset: i64| offset.abs_diff(known_offset) >= MIN_STEP_MILLISECONDS as u64;
        let (mut offset, mut time) = read_offset();
        // A preemption between the two readings is no step, so this repeats them until they are close.
        while is_step(offset) {
            let started_at = time;
            (offset, time) = read_offset();
            if time - started_at < MIN_STEP_MILLISECONDS / 10 {
                break;
            }
        }
        if !is_step(offset) {
            return;
        }
        // Threads that detect one step at the same time write the same element, so it counts once.
        let duration = if last_index == 0 { 0 } else { (offset - known_offset).max(0) };
        let total_duration = self.get_step(last_index).total_duration.load(SeqCst) + duration;
        let step = self.get_step(last_index + 1);
        step.total_duration.fetch_max(total_duration, SeqCst);
        step.detected_at.fetch_max(time, SeqCst);
        step.offset.store(offset, SeqCst);
        self.last_index.fetch_max(last_index + 1, SeqCst);
    }

    /// Returns the sum of the forward steps that were detected at `start` or later.
    fn get_omitted_time(&self, start: Duration) -> Duration {
        let (start, last_index) = (count_milliseconds(start), self.last_index.load(SeqCst));
        // The oldest element is skipped, because another thread can be overwriting it.
        let earlier_duration = (last_index.saturating_sub(STEP_CAPACITY - 2)..=last_index)
            .rev()
            .map(|index| self.get_step(index))
            .find(|step| step.detected_at.load(SeqCst) < start)
            .map_or(0, |step| step.total_duration.load(SeqCst));
        let total_duration = self.get_step(last_index).total_duration.load(SeqCst);
        Duration::from_millis((total_duration - earlier_duration).try_into().unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Returns the omitted seconds since `start`, after reading each pair of monotonic and wall seconds.
    fn measure_after(readings: &[(u64, u64)], start: u64) -> u64 {
        let pauses = PauseDetector::new();
        for &(time, wall_time) in readings {
            pauses.detect_step(|| Duration::from_secs(time), || Duration::from_secs(wall_time));
        }
        pauses.get_omitted_time(Duration::from_secs(start)).as_secs()
    }

    #[test]
    fn forward_step_counts_until_its_detection() {
        let readings = [(10, 1010), (20, 1080), (30, 1090)];
        assert_eq!([10, 20, 21].map(|start| measure_after(&readings, start)), [60, 60, 0]);
    }

    #[test]
    fn step_before_the_start_does_not_count_again() {
        let readings = [(10, 1010), (20, 4620), (30, 4631)];
        assert_eq!([10, 25, 31].map(|start| measure_after(&readings, start)), [3601, 1, 0]);
    }

    #[test]
    fn overwritten_steps_still_count() {
        let readings: Vec<_> = (0..=1000).map(|time| (time, time * 2)).collect();
        assert_eq!([0, 991].map(|start| measure_after(&readings, start)), [1000, 10]);
    }

    #[test]
    fn step_that_two_threads_detect_counts_once() {
        let (pauses, read_time) = (PauseDetector::new(), || Duration::from_secs(10));
        pauses.detect_step(read_time, || Duration::from_secs(1000));
        let read_wall = || Duration::from_secs(1060);
        pauses.detect_step(read_time, || {
            pauses.detect_step(read_time, read_wall);
            read_wall()
        });
        assert_eq!(pauses.get_omitted_time(Duration::ZERO), Duration::from_secs(60));
    }

    #[test]
    fn suspension_and_backward_step_omit_no_time() {
        assert_eq!(measure_after(&[(10, 1010), (500, 1500), (510, 600)], 10), 0);
    }

    #[test]
    fn backward_step_hides_no_later_pause() {
        assert_eq!(measure_after(&[(10, 9010), (20, 1020), (30, 1090)], 20), 60);
    }

    #[test]
    fn preemption_between_the_readings_is_no_step() {
        let (pauses, now, read_count) = (PauseDetector::new(), Cell::new(10), Cell::new(0));
        let read_wall = || {
            let wall_time = Duration::from_secs(now.get() + 1000);
            read_count.update(|count| count + 1);
            now.update(|time| time + u64::from(read_count.get() % 3 == 0));
            wall_time
        };
        (0..10).for_each(|_| pauses.detect_step(|| Duration::from_secs(now.get()), read_wall));
        assert_eq!(pauses.get_omitted_time(Duration::ZERO), Duration::ZERO);
    }
}
