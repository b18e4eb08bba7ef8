//! Orders the starts and the commits of a writer's transactions around its checkpoints.
//!
//! Invariants:
//!
//! - While a [`CheckpointGate::block_starts`] permit exists, no transaction takes its snapshot. So
//!   none can read a commit that skipped the WAL before the checkpoint has saved it.
//! - An exclusive commit permit excludes all other commit permits, and later ones wait behind it.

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
    /// The number of permits of each [`Role`].
    permit_counts: [u64; 5],
    ended_transaction_count: u64,
}

#[derive(Clone, Copy)]
enum Role {
    Start,
    Pause,
    SharedCommit,
    ExclusiveCommit,
    ExclusiveCommitWaiter,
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

    /// Waits for the end of every pause. The permit must last until the transaction has its snapshot.
    pub fn enter_transaction(self: &Arc<Self>) -> Result<Permit> {
        let state = self.wait_until_free(&[Role::Pause], self.check_interrupt)?;
        Ok(self.create_permit(state, Role::Start))
    }

    /// Delays new transactions, so that the running ones can end before a checkpoint.
    pub fn pause_starts(self: &Arc<Self>) -> Permit {
        self.create_permit(self.state.lock(), Role::Pause)
    }

    /// Delays new transactions, and waits until those that have entered have their snapshots.
    pub fn block_starts(self: &Arc<Self>) -> Result<Permit> {
        let pause = self.pause_starts();
        drop(self.wait_until_free(&[Role::Start], self.check_interrupt)?);
        Ok(pause)
    }

    /// Returns the permit for a commit. An exclusive one waits for all commits in progress.
    pub fn lock_commits(self: &Arc<Self>, is_exclusive: bool) -> Result<Permit> {
        if is_exclusive {
            return self.lock_commits_exclusively(self.check_interrupt);
        }
        let roles = [Role::ExclusiveCommit, Role::ExclusiveCommitWaiter];
        let state = self.wait_until_free(&roles, self.check_interrupt)?;
        Ok(self.create_permit(state, Role::SharedCommit))
    }

    /// Returns an exclusive commit permit. It ignores interrupts, because an interrupted query must
    /// still roll back.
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

    fn lock_commits_exclusively(self: &Arc<Self>, check: InterruptCheck) -> Result<Permit> {
        let _waiter = self.create_permit(self.state.lock(), Role::ExclusiveCommitWaiter);
        let state = self.wait_until_free(&[Role::ExclusiveCommit, Role::SharedCommit], check)?;
        Ok(self.create_permit(state, Role::ExclusiveCommit))
    }

    /// Waits until no permit has one of `roles`.
    fn wait_until_free(
        &self,
        roles: &[Role],
        check_interrupt: InterruptCheck,
    ) -> Result<MutexGuard<'_, State>> {
        let (started_at, mut state) = (Instant::now(), self.state.lock());
        while roles.iter().any(|&role| *state.select_count(role) > 0) {
            self.state_changed.wait_for(&mut state, INTERRUPT_CHECK_INTERVAL);
            MutexGuard::unlocked(&mut state, || check_interrupt(started_at.elapsed()))?;
        }
        Ok(state)
    }

    fn create_permit(self: &Arc<Self>, mut state: MutexGuard<'_, State>, role: Role) -> Permit {
        *state.select_count(role) += 1;
        Permit { gate: self.clone(), role }
    }
}

impl State {
    fn select_count(&mut self, role: Role) -> &mut u64 {
        &mut self.permit_counts[role as usize]
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *self.gate.state.lock().select_count(self.role) -= 1;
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
            assert!(gate.enter_transaction().is_err());
            drop(pause);
        }
        assert!(gate.enter_transaction().is_ok());
    }

    #[test]
    fn blocks_starts_only_once_each_entered_transaction_has_its_snapshot() {
        let gate = create_interrupted_gate();
        let start = gate.enter_transaction().unwrap();
        assert!(gate.block_starts().is_err());
        drop((start, gate.enter_transaction().unwrap()));
        assert!(gate.block_starts().is_ok());
    }

    #[test]
    fn shares_only_shared_commit_permits() {
        let gate = create_interrupted_gate();
        for (first, second) in [(false, false), (false, true), (true, false), (true, true)] {
            let _permit = gate.lock_commits(first).unwrap();
            assert_eq!(gate.lock_commits(second).is_ok(), !first && !second);
        }
    }

    #[test]
    fn queues_commits_behind_a_rollback_that_ignores_interrupts() {
        let gate = create_interrupted_gate();
        let commit = gate.lock_commits(false).unwrap();
        thread::scope(|scope| {
            let rollback = scope.spawn(|| gate.lock_commits_for_rollback().map(drop));
            while gate.lock_commits(false).is_ok() {
                thread::yield_now();
            }
            assert!(!rollback.is_finished());
            drop(commit);
            assert_eq!(rollback.join().unwrap(), Ok(()));
        });
    }

    #[test]
    fn reports_ended_transactions_and_interrupts() {
        let (gate, mut seen_count) = (create_interrupted_gate(), 0);
        gate.record_transaction_end();
        assert!(gate.wait_for_transaction_end(&mut seen_count, Duration::ZERO).is_err());
        assert_eq!(seen_count, 1);
    }
}
