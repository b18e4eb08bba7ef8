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

struct Pacer {
    step_started_at: Instant,
    find_remaining_time: Box<dyn Fn() -> Duration>,
}

thread_local! {
    static PACER: Cell<Option<Pacer>> = const { Cell::new(None) };
}

/// Runs `task`, in which [`finish_paced_step`] can pause. `find_remaining_time` returns how much
/// longer the task may be delayed.
pub(super) fn run_paced<T>(
    find_remaining_time: Box<dyn Fn() -> Duration>,
    task: impl FnOnce() -> T,
) -> T {
    let pacer = Pacer { step_started_at: Instant::now(), find_remaining_time };
    let outer_pacer = PACER.replace(Some(pacer));
    let result = task();
    PACER.set(outer_pacer);
    result
}

/// In a paced task, yields the core, and sleeps if another thread has needed it. The caller must
/// hold no lock that a request takes.
pub fn finish_paced_step() {
    // An exit handler runs after the thread's variables have been destroyed.
    let Ok(Some(mut pacer)) = PACER.try_with(Cell::take) else { return };
    if pacer.step_started_at.elapsed() >= MIN_STEP_DURATION {
        let pause = MAX_PAUSE.min((pacer.find_remaining_time)() / MIN_REMAINING_PAUSE_COUNT);
        if !pause.is_zero() && is_yield_contended() {
            thread::sleep(pause);
        }
        pacer.step_started_at = Instant::now();
    }
    PACER.set(Some(pacer));
}

fn is_yield_contended() -> bool {
    let yielded_at = Instant::now();
    thread::yield_now();
    yielded_at.elapsed() >= MIN_CONTENDED_YIELD_DURATION
}

#[test]
fn only_steps_of_a_paced_task_ask_for_the_remaining_time() {
    let call_count = std::rc::Rc::new(Cell::new(0));
    let run_step = || {
        thread::sleep(MIN_STEP_DURATION);
        finish_paced_step();
    };
    let counter = call_count.clone();
    let find_remaining_time = move || {
        counter.update(|count| count + 1);
        Duration::from_secs(1)
    };
    run_paced(Box::new(find_remaining_time), || {
        run_paced(Box::new(|| Duration::ZERO), run_step);
        (0..2).for_each(|_| run_step());
    });
    run_step();
    assert_eq!(call_count.get(), 2);
}
