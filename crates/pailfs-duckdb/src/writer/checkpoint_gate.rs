//! Orders the starts and the commits of a writer's transactions around its checkpoints.
//!
//! Invariants:
//!
//! - While a [`CheckpointGate::block_starts`] permit exists, no transaction takes its snapshot. So
//!   none can read a commit that skipped the WAL before the checkpoint has saved it.
//! - At most one commit permit exists. Waiters get it in the order of their requests.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pailfs_client::{InterruptCheck, Result};
use parking_lot::{Condvar, Mutex, MutexGuard};

/// An interrupt does not notify the condition variable, so each wait looks for one this often.
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// The locks of one writer.
pub struct CheckpointGate {
    state: Mutex<State>,
    state_changed: Condvar,
    check_interrupt: InterruptCheck,
}

#[derive(Default)]
struct State {
    start_count: u64,
    pause_count: u64,
    client_pause_count: u64,
    /// Each of these pauses ends at its time, or with its permit.
    pause_deadlines: Vec<Instant>,
    /// Counts the starts and the ends of the WAL's syncs, so it is odd during one.
    sync_event_count: u64,
    /// The lowest ticket has the commit permit, and the others wait for it.
    commit_tickets: BTreeSet<u64>,
    ended_transaction_count: u64,
}

#[derive(Clone, Copy)]
enum Role {
    Start,
    Pause,
    ClientPause,
    TimedPause { deadline: Instant },
    Sync,
    Commit { ticket: u64, requested_at: Instant },
}

/// Holds its part of the gate until it is dropped.
pub struct Permit {
    gate: Arc<CheckpointGate>,
    role: Role,
}

impl CheckpointGate {
    /// Creates an open gate.
    pub fn new(check_interrupt: InterruptCheck) -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), state_changed: Condvar::new(), check_interrupt })
    }

    /// Waits for the end of every pause that applies to the caller. The permit must last until the
    /// transaction has its snapshot.
    pub fn enter_transaction(self: &Arc<Self>, is_inside_task: bool) -> Result<Permit> {
        let sync_end_count = self.state.lock().sync_event_count.next_multiple_of(2);
        let may_start = |state: &State| {
            state.pause_count == 0
                && state.pause_deadlines.iter().all(|deadline| *deadline <= Instant::now())
                && state.sync_event_count >= sync_end_count
                && (state.client_pause_count == 0 || is_inside_task)
        };
        self.wait_until(may_start, self.check_interrupt)?.start_count += 1;
        Ok(Permit { gate: self.clone(), role: Role::Start })
    }

    /// Delays new transactions, so that the running ones can end before a checkpoint.
    pub fn pause_starts(self: &Arc<Self>) -> Permit {
        self.state.lock().pause_count += 1;
        Permit { gate: self.clone(), role: Role::Pause }
    }

    /// Delays new transactions, except inside DuckDB's tasks, for which the caller may be waiting.
    pub(super) fn pause_clients(self: &Arc<Self>) -> Permit {
        self.state.lock().client_pause_count += 1;
        Permit { gate: self.clone(), role: Role::ClientPause }
    }

    /// Delays new transactions for at most `timeout`, since the caller may come to wait for one.
    pub(super) fn pause_starts_for(self: &Arc<Self>, timeout: Duration) -> Permit {
        let deadline = Instant::now() + timeout;
        self.state.lock().pause_deadlines.push(deadline);
        Permit { gate: self.clone(), role: Role::TimedPause { deadline } }
    }

    /// Makes new transactions wait here for the caller's sync, instead of at DuckDB's transaction
    /// lock, where no interrupt reaches them. Requires the commit permit.
    pub fn begin_sync(self: &Arc<Self>) -> Permit {
        self.state.lock().sync_event_count += 1;
        Permit { gate: self.clone(), role: Role::Sync }
    }

    /// Delays new transactions, and waits until those that have entered have their snapshots.
    pub fn block_starts(self: &Arc<Self>) -> Result<Permit> {
        let pause = self.pause_starts();
        drop(self.wait_until(|state| state.start_count == 0, self.check_interrupt)?);
        Ok(pause)
    }

    /// Returns the commit permit, which each commit, checkpoint and schema change holds.
    pub fn lock_commits(self: &Arc<Self>) -> Result<Permit> {
        self.lock_commits_exclusively(self.check_interrupt)
    }

    /// Returns the commit permit. It ignores interrupts, because an interrupted query must still
    /// roll back.
    pub fn lock_commits_for_rollback(self: &Arc<Self>) -> Result<Permit> {
        self.lock_commits_exclusively(|_| Ok(()))
    }

    /// Wakes the callers of [`Self::wait_for_transaction_end`].
    pub fn record_transaction_end(&self) {
        self.state.lock().ended_transaction_count += 1;
        self.state_changed.notify_all();
    }

    /// Waits briefly unless a transaction has ended since the call that set `seen_count`.
    /// `waited` is the duration of the caller's whole wait.
    pub fn wait_for_transaction_end(&self, seen_count: &mut u64, waited: Duration) -> Result<()> {
        let mut state = self.state.lock();
        let is_unchanged = |state: &mut State| state.ended_transaction_count == *seen_count;
        self.state_changed.wait_while_for(&mut state, is_unchanged, INTERRUPT_CHECK_INTERVAL);
        *seen_count = state.ended_transaction_count;
        drop(state);
        (self.check_interrupt)(waited)
    }

    /// Joins the queue for the commit permit. [`Permit::poll_grant`] tells when it is granted.
    pub fn request_commit_permit(self: &Arc<Self>) -> Permit {
        let mut state = self.state.lock();
        let ticket = state.commit_tickets.last().map_or(0, |last| last + 1);
        state.commit_tickets.insert(ticket);
        Permit { gate: self.clone(), role: Role::Commit { ticket, requested_at: Instant::now() } }
    }

    fn lock_commits_exclusively(self: &Arc<Self>, check: InterruptCheck) -> Result<Permit> {
        let permit = self.request_commit_permit();
        while !permit.poll_grant(check)? {}
        Ok(permit)
    }

    fn wait_until(
        &self,
        condition: impl Fn(&State) -> bool,
        check_interrupt: InterruptCheck,
    ) -> Result<MutexGuard<'_, State>> {
        let (started_at, mut state) = (Instant::now(), self.state.lock());
        while !condition(&state) {
            self.state_changed.wait_for(&mut state, INTERRUPT_CHECK_INTERVAL);
            MutexGuard::unlocked(&mut state, || check_interrupt(started_at.elapsed()))?;
        }
        Ok(state)
    }
}

impl Permit {
    /// Waits briefly unless this permit is granted, and returns whether it was.
    pub fn poll_grant(&self, check_interrupt: InterruptCheck) -> Result<bool> {
        let Role::Commit { ticket, requested_at } = self.role else { return Ok(true) };
        let mut state = self.gate.state.lock();
        if state.commit_tickets.first() == Some(&ticket) {
            return Ok(true);
        }
        self.gate.state_changed.wait_for(&mut state, INTERRUPT_CHECK_INTERVAL);
        drop(state);
        check_interrupt(requested_at.elapsed()).map(|()| false)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.gate.state.lock();
        match self.role {
            Role::Start => state.start_count -= 1,
            Role::Pause => state.pause_count -= 1,
            Role::ClientPause => state.client_pause_count -= 1,
            Role::TimedPause { deadline } => {
                let index = state.pause_deadlines.iter().position(|other| *other == deadline);
                index.map(|index| state.pause_deadlines.swap_remove(index));
            }
            Role::Sync => state.sync_event_count += 1,
            Role::Commit { ticket, .. } => drop(state.commit_tickets.remove(&ticket)),
        }
        drop(state);
        self.gate.state_changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use pailfs_client::{Error, ErrorKind};

    use super::*;

    /// Returns a gate on which every call that has to wait fails.
    fn create_interrupted_gate() -> Arc<CheckpointGate> {
        CheckpointGate::new(|_| Err(Error::new(ErrorKind::Interrupted, "interrupted")))
    }

    #[test]
    fn delays_a_transaction_until_every_pause_has_ended() {
        let gate = create_interrupted_gate();
        for pause in [gate.pause_starts(), gate.block_starts().unwrap()] {
            assert!(gate.enter_transaction(false).is_err());
            assert!(gate.enter_transaction(true).is_err());
            drop(pause);
        }
        assert!(gate.enter_transaction(false).is_ok());
    }

    #[test]
    fn ends_a_timed_pause_at_its_timeout_or_with_its_permit() {
        let gate = create_interrupted_gate();
        let _expired_pause = gate.pause_starts_for(Duration::ZERO);
        let pause = gate.pause_starts_for(Duration::from_secs(3600));
        assert!(gate.enter_transaction(true).is_err());
        drop(pause);
        assert!(gate.enter_transaction(false).is_ok());
    }

    #[test]
    fn exempts_only_tasks_from_a_pause_of_clients() {
        let gate = create_interrupted_gate();
        let pause = gate.pause_clients();
        assert!(gate.enter_transaction(true).is_ok() && gate.enter_transaction(false).is_err());
        drop(pause);
        assert!(gate.enter_transaction(false).is_ok());
    }

    #[test]
    fn blocks_starts_only_once_each_entered_transaction_has_its_snapshot() {
        let gate = create_interrupted_gate();
        for is_inside_task in [false, true] {
            let start = gate.enter_transaction(is_inside_task).unwrap();
            assert!(gate.block_starts().is_err());
            drop((start, gate.enter_transaction(is_inside_task).unwrap()));
            assert!(gate.block_starts().is_ok());
        }
    }

    #[test]
    fn grants_one_commit_permit_and_forgets_an_interrupted_waiter() {
        let gate = create_interrupted_gate();
        let permit = gate.lock_commits().unwrap();
        assert!(gate.lock_commits().is_err());
        drop(permit);
        assert!(gate.lock_commits().is_ok());
    }

    #[test]
    fn grants_the_commit_permit_to_rollbacks_in_order_despite_interrupts() {
        let (gate, order) = (&create_interrupted_gate(), &Mutex::new(Vec::new()));
        let commit = gate.lock_commits().unwrap();
        thread::scope(|scope| {
            for index in 1..=4 {
                scope.spawn(move || {
                    let _permit = gate.lock_commits_for_rollback().unwrap();
                    order.lock().push(index);
                });
                while gate.state.lock().commit_tickets.len() == index {
                    thread::yield_now();
                }
            }
            assert!(order.lock().is_empty());
            drop(commit);
        });
        assert_eq!(*order.lock(), [1, 2, 3, 4]);
    }

    #[test]
    fn reports_ended_transactions_and_interrupts() {
        let (gate, mut seen_count) = (create_interrupted_gate(), 0);
        gate.record_transaction_end();
        assert!(gate.wait_for_transaction_end(&mut seen_count, Duration::ZERO).is_err());
        assert_eq!(seen_count, 1);
    }
}
