//! Makes room for a checkpoint among overlapping transactions.
//!
//! DuckDB checkpoints only if no other transaction has updated rows or the catalog, or can still
//! see the state before such a change. Commits that each take a round trip overlap without end, so
//! a [`Pause`] delays new transactions until the running ones have ended.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pailfs_client::{InterruptCheck, Result};
use parking_lot::{Condvar, Mutex};

/// A pause gives up once no transaction has ended for this long. The timeout doubles after each
/// failure, up to the maximum, so that a stream of slower transactions does not prevent checkpoints.
const MIN_PAUSE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PAUSE_TIMEOUT: Duration = Duration::from_secs(32);
/// The timeout of a pause for a commit that fails without a checkpoint.
const REQUIRED_PAUSE_TIMEOUT: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// Counts the transactions of one writer.
pub struct CheckpointGate {
    state: Mutex<State>,
    state_changed: Condvar,
    check_interrupt: InterruptCheck,
}

#[derive(Default)]
struct State {
    next_ticket: u64,
    running_tickets: BTreeSet<u64>,
    last_progress_at: Option<Instant>,
    has_optional_pause: bool,
    has_required_pause: bool,
    /// The transactions that outlasted the last pause. No optional one starts while any runs.
    blocking_tickets: BTreeSet<u64>,
    failed_pause_count: u32,
}

/// Delays new transactions until it is dropped.
pub struct Pause {
    gate: Arc<CheckpointGate>,
    is_required: bool,
    started_at: Instant,
}

impl CheckpointGate {
    /// Creates an open gate.
    pub fn new(check_interrupt: InterruptCheck) -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), state_changed: Condvar::new(), check_interrupt })
    }

    /// Waits for the end of any pause, and returns the ticket of a new transaction.
    pub fn enter_transaction(&self) -> Result<u64> {
        let (started_at, mut state) = (Instant::now(), self.state.lock());
        while state.has_optional_pause || state.has_required_pause {
            (self.check_interrupt)(started_at.elapsed())?;
            self.state_changed.wait_for(&mut state, CHECK_INTERVAL);
        }
        state.next_ticket += 1;
        let ticket = state.next_ticket;
        state.running_tickets.insert(ticket);
        Ok(ticket)
    }

    /// Records the end of the transaction `ticket`.
    pub fn leave_transaction(&self, ticket: u64) {
        let mut state = self.state.lock();
        state.running_tickets.remove(&ticket);
        state.blocking_tickets.remove(&ticket);
        state.last_progress_at = Some(Instant::now());
        self.state_changed.notify_all();
    }

    /// Records a checkpoint, which resets the timeout of the next pause.
    pub fn record_checkpoint(&self) {
        let mut state = self.state.lock();
        state.failed_pause_count = 0;
        state.blocking_tickets.clear();
    }

    /// Starts a pause. Returns `None` if it could not succeed: two required pauses would wait for
    /// each other, and a transaction that outlasted one pause would outlast an optional one.
    pub fn start_pause(self: &Arc<Self>, is_required: bool) -> Option<Pause> {
        let mut state = self.state.lock();
        let is_futile = state.has_optional_pause || !state.blocking_tickets.is_empty();
        if state.has_required_pause || (!is_required && is_futile) {
            return None;
        }
        *state.select_pause_flag(is_required) = true;
        Some(Pause { gate: self.clone(), is_required, started_at: Instant::now() })
    }
}

impl State {
    fn select_pause_flag(&mut self, is_required: bool) -> &mut bool {
        if is_required { &mut self.has_required_pause } else { &mut self.has_optional_pause }
    }
}

impl Pause {
    /// Whether the caller's transaction is the only one. No other can start during the pause.
    pub fn is_alone(&self) -> bool {
        self.gate.state.lock().running_tickets.len() <= 1
    }

    /// Waits briefly for a transaction to end. Returns false if the caller should give up.
    pub fn wait_for_progress(&self) -> bool {
        let mut state = self.gate.state.lock();
        let timeout = if self.is_required {
            REQUIRED_PAUSE_TIMEOUT
        } else if state.has_required_pause {
            return false;
        } else {
            let factor = 2_u32.saturating_pow(state.failed_pause_count);
            MIN_PAUSE_TIMEOUT.saturating_mul(factor).min(MAX_PAUSE_TIMEOUT)
        };
        let progress_at =
            state.last_progress_at.map_or(self.started_at, |time| time.max(self.started_at));
        if progress_at.elapsed() > timeout {
            state.failed_pause_count += u32::from(!self.is_required);
            state.blocking_tickets = state.running_tickets.clone();
            return false;
        }
        self.gate.state_changed.wait_for(&mut state, CHECK_INTERVAL);
        (self.gate.check_interrupt)(self.started_at.elapsed()).is_ok()
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        *self.gate.state.lock().select_pause_flag(self.is_required) = false;
        self.gate.state_changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use pailfs_client::{Error, ErrorKind};

    use super::*;

    fn create_gate() -> Arc<CheckpointGate> {
        CheckpointGate::new(|_| Ok(()))
    }

    /// Returns a pause that started `age` ago, and has seen no transaction end.
    fn start_old_pause(gate: &Arc<CheckpointGate>, is_required: bool, age: Duration) -> Pause {
        let mut pause = gate.start_pause(is_required).unwrap();
        pause.started_at -= age;
        gate.state.lock().last_progress_at = None;
        pause
    }

    #[test]
    fn delays_a_transaction_until_every_pause_has_ended() {
        let gate = create_gate();
        let pauses = [false, true].map(|is_required| gate.start_pause(is_required).unwrap());
        thread::scope(|scope| {
            let transaction = scope.spawn(|| gate.enter_transaction());
            for pause in pauses {
                thread::sleep(3 * CHECK_INTERVAL);
                assert!(!transaction.is_finished());
                drop(pause);
            }
            assert_eq!(transaction.join().unwrap().unwrap(), 1);
        });
    }

    #[test]
    fn is_alone_once_the_other_transactions_have_ended() {
        let gate = create_gate();
        let [_own_ticket, other_ticket] = [(); 2].map(|()| gate.enter_transaction().unwrap());
        let pause = gate.start_pause(true).unwrap();
        assert!(!pause.is_alone());
        gate.leave_transaction(other_ticket);
        assert!(pause.is_alone());
    }

    #[test]
    fn lets_only_a_required_pause_replace_an_optional_one() {
        let gate = create_gate();
        let optional_pause = gate.start_pause(false).unwrap();
        assert!(gate.start_pause(false).is_none());
        let _required_pause = gate.start_pause(true).unwrap();
        assert!(!optional_pause.wait_for_progress());
        drop(optional_pause);
        assert!(gate.start_pause(false).is_none() && gate.start_pause(true).is_none());
    }

    #[test]
    fn starts_no_optional_pause_while_a_transaction_outlasts_one() {
        let gate = create_gate();
        let ticket = gate.enter_transaction().unwrap();
        assert!(!start_old_pause(&gate, false, 2 * MIN_PAUSE_TIMEOUT).wait_for_progress());
        assert!(gate.start_pause(false).is_none());
        assert!(gate.start_pause(true).is_some());
        gate.leave_transaction(ticket);
        assert!(gate.start_pause(false).is_some());
    }

    #[test]
    fn extends_the_timeout_when_a_transaction_ends() {
        let gate = create_gate();
        let ticket = gate.enter_transaction().unwrap();
        let pause = start_old_pause(&gate, true, 2 * REQUIRED_PAUSE_TIMEOUT);
        assert!(!pause.wait_for_progress());
        gate.leave_transaction(ticket);
        assert!(pause.wait_for_progress());
    }

    #[test]
    fn doubles_the_timeout_up_to_the_maximum_until_a_checkpoint() {
        let gate = create_gate();
        let keeps_waiting = |age| start_old_pause(&gate, false, age).wait_for_progress();
        let age = MIN_PAUSE_TIMEOUT + CHECK_INTERVAL;
        assert!(!keeps_waiting(age));
        assert!(keeps_waiting(age));
        assert!((0..40).all(|_| !keeps_waiting(MAX_PAUSE_TIMEOUT + CHECK_INTERVAL)));
        gate.record_checkpoint();
        assert!(!keeps_waiting(age));
    }

    #[test]
    fn ends_both_waits_on_an_interrupt() {
        let gate = CheckpointGate::new(|_| Err(Error::new(ErrorKind::Storage, "interrupted")));
        let pause = gate.start_pause(true).unwrap();
        assert!(!pause.wait_for_progress());
        assert_eq!(gate.enter_transaction().unwrap_err().message, "interrupted");
    }
}
