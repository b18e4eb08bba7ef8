//! Detects the pauses that the monotonic clock omits, as when a virtual machine is restored from a snapshot.
//!
//! Such a pause shows only as a forward step of the wall clock against `CLOCK_BOOTTIME`. The wall clock can
//! also have been set, so the result may only revoke a confirmation. It must never end a wait on which
//! safety depends. The module has no lock, so it stays valid after a fork.

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// Both clocks are slewed alike, so a smaller difference is the time between their readings.
const MIN_STEP_MILLISECONDS: i64 = 100;
const UNKNOWN_OFFSET: i64 = i64::MIN;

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

/// All values are milliseconds.
struct PauseDetector {
    /// The wall clock minus the monotonic one.
    offset: AtomicI64,
    /// The sum of the forward steps.
    total_duration: AtomicI64,
    /// When the last forward step was detected. It can have occurred at any earlier time.
    detected_at: AtomicI64,
}

impl PauseDetector {
    const fn new() -> Self {
        Self {
            offset: AtomicI64::new(UNKNOWN_OFFSET),
            total_duration: AtomicI64::new(0),
            detected_at: AtomicI64::new(-1),
        }
    }

    fn detect_step(&self, read_time: impl Fn() -> Duration, read_wall: impl Fn() -> Duration) {
        let known_offset = self.offset.load(SeqCst);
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
        // The offset comes last, so no thread skips a step that is not recorded yet. Threads that detect
        // one step at the same time count it more than once, which only revokes more.
        if known_offset != UNKNOWN_OFFSET && offset > known_offset {
            self.total_duration.fetch_add(offset - known_offset, SeqCst);
            self.detected_at.fetch_max(time, SeqCst);
        }
        self.offset.store(offset, SeqCst);
    }

    fn get_omitted_time(&self, start: Duration) -> Duration {
        match count_milliseconds(start) <= self.detected_at.load(SeqCst) {
            true => Duration::from_millis(self.total_duration.load(SeqCst).unsigned_abs()),
            false => Duration::ZERO,
        }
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
