//! Makes the background thread give its core to other threads, between the steps of a long task.
//!
//! A low scheduling priority would do that too, but the thread could then be preempted while it
//! holds a lock that requests need, and it could not raise its priority again. See
//! `journal/opening-a-checkpoint.md`.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

/// Shorter steps are combined, so that the system calls cost little.
const MIN_STEP_DURATION: Duration = Duration::from_micros(300);
/// A yield that takes this long has run another thread.
const MIN_CONTENDED_YIELD_DURATION: Duration = Duration::from_micros(100);
const MAX_PAUSE: Duration = Duration::from_millis(15);
/// A pause takes at most the remaining time divided by this. So on a saturated machine the task's
/// share of a core rises gradually, and the processes do not all resume at the deadline.
const MIN_REMAINING_PAUSE_COUNT: u32 = 100;

pub(super) struct Pacer {
    step_started_at: Cell<Instant>,
}

impl Pacer {
    pub fn new() -> Self {
        Self { step_started_at: Cell::new(Instant::now()) }
    }

    /// Yields the core, and sleeps if another thread has needed it. `find_remaining_time` returns
    /// how much longer the task may be delayed. The caller must hold no lock that a request takes.
    pub fn finish_step(&self, find_remaining_time: impl FnOnce() -> Duration) {
        if self.step_started_at.get().elapsed() < MIN_STEP_DURATION {
            return;
        }
        let pause = MAX_PAUSE.min(find_remaining_time() / MIN_REMAINING_PAUSE_COUNT);
        if !pause.is_zero() {
            let yielded_at = Instant::now();
            thread::yield_now();
            if yielded_at.elapsed() >= MIN_CONTENDED_YIELD_DURATION {
                thread::sleep(pause);
            }
        }
        self.step_started_at.set(Instant::now());
    }
}
