//! Delays the wake-ups of DuckDB's worker threads, so that a short statement runs on the thread
//! that submitted it. Its tasks are in DuckDB's queue as usual, and that thread takes them.
//!
//! A delay counts the CPU time of the statement's tasks: a worker cannot help a thread that waits
//! for a core.
//!
//! Invariants:
//!
//! - A wake-up is either delivered within `TIMEOUT_PER_DELAY` times its delay, or its statement has
//!   ended. So a client that runs no task itself, or that is stuck in one, still gets its result.
//! - Once a statement's workers have been woken, none of its wake-ups is deferred.
//!
//! The timer is a `timerfd`, which a short statement arms and disarms without a context switch.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

/// The bound of the elapsed time, as a multiple of the delay.
const TIMEOUT_PER_DELAY: u32 = 3;
/// The timer ignores a remainder below the delay divided by this, which bounds its checks.
const MAX_CHECKS_PER_DELAY: u32 = 4;

/// The worker threads of a DuckDB instance.
pub trait Workers: Send + Sync + 'static {
    /// Wakes a worker for each queued task, and at most `max_count`. Is called only between a
    /// statement's `defer_wakeups` and its `end_statement`.
    fn wake_workers(&self, max_count: u64);

    /// Returns the CPU time that is left of the delay of the statement `id`. Is called only between
    /// its `defer_wakeups` and its `end_statement`.
    fn read_remaining_delay(&self, id: u64) -> Duration;
}

/// The deferred wake-ups of an instance's running statements.
pub struct DeferredWakeups(Arc<Shared>);

struct Shared {
    workers: Box<dyn Workers>,
    timer: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    statements: Vec<Statement>,
    armed_deadline: Option<Instant>,
    is_closed: bool,
}

struct Statement {
    id: u64,
    /// The time of the timer's next check. `None` once the workers have been woken.
    deadline: Option<Instant>,
    started_at: Instant,
    delay: Duration,
    wakeup_count: u64,
}

impl Statement {
    /// Returns the time of the next check, which is at most `now` if the wake-ups are due.
    fn compute_deadline(&self, now: Instant, remaining_delay: Duration) -> Instant {
        if remaining_delay <= self.delay / MAX_CHECKS_PER_DELAY {
            return now;
        }
        (now + remaining_delay).min(self.started_at + TIMEOUT_PER_DELAY * self.delay)
    }
}

impl DeferredWakeups {
    /// Starts the timer's thread, which exits when the result is dropped.
    pub fn start(workers: Box<dyn Workers>) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let shared = Arc::new(Shared { workers, timer, state: Mutex::default() });
        let thread_shared = Arc::clone(&shared);
        let thread = std::thread::Builder::new().name("pailfs-wakeups".into());
        thread.spawn(move || thread_shared.run_timer())?;
        Ok(Self(shared))
    }

    /// Records `count` newly queued tasks of the statement `id`. Returns false if the caller must
    /// wake workers for them itself. `delay` counts from the statement's first call.
    pub fn defer_wakeups(&self, id: u64, count: u64, delay: Duration) -> bool {
        let mut state = self.0.state.lock();
        if let Some(statement) = state.statements.iter_mut().find(|statement| statement.id == id) {
            statement.wakeup_count += count;
            return statement.deadline.is_some();
        }
        let started_at = Instant::now();
        let deadline = (!state.is_closed).then(|| started_at + delay);
        state.statements.push(Statement { id, deadline, started_at, delay, wakeup_count: count });
        self.0.update_timer(&mut state);
        deadline.is_some()
    }

    /// Delivers the wake-ups of the statement `id` now.
    pub fn deliver_wakeups(&self, id: u64) {
        self.0.deliver_wakeups(&mut self.0.state.lock(), |statement| statement.id == id);
    }

    /// Forgets the statement `id`, whose tasks have left the queue. Returns whether its wake-ups
    /// were still deferred.
    pub fn end_statement(&self, id: u64) -> bool {
        let mut state = self.0.state.lock();
        let index = state.statements.iter().position(|statement| statement.id == id);
        let statement = index.map(|index| state.statements.remove(index));
        self.0.update_timer(&mut state);
        statement.is_some_and(|statement| statement.deadline.is_some())
    }
}

impl Drop for DeferredWakeups {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        *state = State { is_closed: true, ..State::default() };
        self.0.set_timer(Some(Instant::now()));
    }
}

impl Shared {
    fn run_timer(&self) {
        loop {
            let outcome = rustix::io::retry_on_intr(|| rustix::io::read(&self.timer, &mut [0; 8]));
            let mut state = self.state.lock();
            if state.is_closed || outcome.is_err() {
                state.is_closed = true;
                return self.deliver_wakeups(&mut state, |_| true);
            }
            state.armed_deadline = None;
            let now = Instant::now();
            for statement in &mut state.statements {
                if statement.deadline.is_some_and(|deadline| deadline <= now) {
                    let remaining_delay = self.workers.read_remaining_delay(statement.id);
                    statement.deadline = Some(statement.compute_deadline(now, remaining_delay));
                }
            }
            self.deliver_wakeups(&mut state, |statement| statement.deadline <= Some(now));
        }
    }

    fn deliver_wakeups(&self, state: &mut State, is_due: impl Fn(&Statement) -> bool) {
        for statement in &mut state.statements {
            if is_due(statement) && statement.deadline.take().is_some() {
                self.workers.wake_workers(statement.wakeup_count);
            }
        }
        self.update_timer(state);
    }

    fn update_timer(&self, state: &mut State) {
        let deadline = state.statements.iter().filter_map(|statement| statement.deadline).min();
        if std::mem::replace(&mut state.armed_deadline, deadline) != deadline {
            self.set_timer(deadline);
        }
    }

    fn set_timer(&self, deadline: Option<Instant>) {
        // A duration of zero disarms the timer.
        let remaining = deadline.map_or(Duration::ZERO, |deadline| {
            deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1))
        });
        let it_value = remaining.try_into().expect("the delay fits a timespec");
        let value = Itimerspec { it_interval: Timespec::default(), it_value };
        // This fails only if the host program has closed the descriptor.
        let _ = timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &value);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, Sender, channel};

    use super::*;

    const LONG_DELAY: Duration = Duration::from_secs(3600);
    /// The id of the only statement that uses no CPU time.
    const WAITING_ID: u64 = 100;

    impl Workers for Sender<u64> {
        fn wake_workers(&self, max_count: u64) {
            self.send(max_count).unwrap();
        }

        fn read_remaining_delay(&self, id: u64) -> Duration {
            if id == WAITING_ID { LONG_DELAY } else { Duration::ZERO }
        }
    }

    fn start_wakeups() -> (DeferredWakeups, Receiver<u64>) {
        let (sender, receiver) = channel();
        (DeferredWakeups::start(Box::new(sender)).unwrap(), receiver)
    }

    #[test]
    fn short_statement_wakes_no_worker_and_the_thread_exits() {
        let (wakeups, receiver) = start_wakeups();
        assert!(wakeups.defer_wakeups(1, 4, LONG_DELAY) && wakeups.defer_wakeups(1, 1, LONG_DELAY));
        assert!(wakeups.end_statement(1));
        drop(wakeups);
        assert_eq!(receiver.iter().count(), 0);
    }

    #[test]
    fn timer_wakes_the_workers_of_each_due_statement_once() {
        let (wakeups, receiver) = start_wakeups();
        let delay = Duration::from_millis(1);
        assert!(wakeups.defer_wakeups(0, 9, LONG_DELAY));
        assert!(wakeups.defer_wakeups(1, 4, delay) && wakeups.defer_wakeups(2, 3, delay));
        assert_eq!(receiver.iter().take(2).collect::<Vec<_>>(), [4, 3]);
        assert!(!wakeups.defer_wakeups(1, 1, delay));
        assert!(!wakeups.end_statement(1));
        assert!(wakeups.defer_wakeups(1, 2, delay));
        assert_eq!(receiver.recv(), Ok(2));
    }

    #[test]
    fn statement_without_cpu_time_gets_workers_at_its_timeout() {
        let (wakeups, receiver) = start_wakeups();
        let (started_at, delay) = (Instant::now(), Duration::from_millis(5));
        assert!(wakeups.defer_wakeups(WAITING_ID, 4, delay));
        assert_eq!(receiver.recv(), Ok(4));
        assert!(started_at.elapsed() >= TIMEOUT_PER_DELAY * delay);
    }

    #[test]
    fn deadline_follows_the_remaining_cpu_time_until_the_timeout() {
        let (started_at, delay) = (Instant::now(), Duration::from_millis(8));
        let statement = Statement { id: 1, deadline: None, started_at, delay, wakeup_count: 1 };
        let compute_deadline_ms = |(elapsed_ms, remaining_ms)| {
            let now = started_at + Duration::from_millis(elapsed_ms);
            let deadline = statement.compute_deadline(now, Duration::from_millis(remaining_ms));
            (deadline - started_at).as_millis()
        };
        let checks = [(8, 0), (8, 2), (8, 3), (16, 5), (20, 8), (30, 8)];
        assert_eq!(checks.map(compute_deadline_ms), [8, 8, 11, 21, 24, 24]);
    }

    #[test]
    fn delivery_affects_only_its_statement() {
        let (wakeups, receiver) = start_wakeups();
        let defer_wakeups = |id, count| wakeups.defer_wakeups(id, count, LONG_DELAY);
        assert!(defer_wakeups(1, 4) && defer_wakeups(2, 3) && defer_wakeups(2, 2));
        wakeups.deliver_wakeups(2);
        wakeups.deliver_wakeups(2);
        assert_eq!(receiver.try_iter().collect::<Vec<_>>(), [5]);
        assert!(defer_wakeups(1, 1) && !defer_wakeups(2, 1));
    }
}
