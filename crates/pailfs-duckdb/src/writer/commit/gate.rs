//! Makes a writer's threads wait for the transitions of [`Machine`], and runs the syncs of its groups.
//!
//! The syncs have a thread of their own, so that any member can leave a group without ending it.
//! It starts on demand, and ends when it is idle. At the limit on threads, a waiting caller syncs.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use pailfs_client::{Error, ErrorKind, InterruptCheck, Result};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::machine::{Access, Duty, GroupKind, Machine, Membership, Pause, SyncStep};
use super::{DeferredSyncs, Outcome};
use crate::files::DatabaseFiles;

/// An interrupt does not notify a condition variable, so each wait looks for one this often.
const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The sync thread ends after this time without a group.
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_secs(5);
/// Only a sync of this duration can have waited for the store's limit on a key. Faster stores are
/// spared the request for the next delay.
const MIN_PACED_SYNC_DURATION: Duration = Duration::from_millis(300);

/// The commit path of one writer. Each wait fails once the writer has failed.
pub struct CommitGate {
    state: Mutex<State>,
    starts_unblocked: Condvar,
    /// For the checkpoints: a transaction has started or ended, or a duty is free.
    blockers_changed: Condvar,
    group_ended: Condvar,
    sync_step_changed: Condvar,
    files: Arc<DeferredSyncs>,
    check_interrupt: InterruptCheck,
    weak_self: Weak<Self>,
}

struct State {
    machine: Machine,
    /// One for each waiting ticket, so that a release of the permit wakes only its next holder.
    ticket_signals: HashMap<u64, Arc<Condvar>>,
    /// What the sync thread is waiting for.
    sync_step: SyncStep,
    /// `None` while no thread runs, and once the gate is stopped.
    sync_thread: Option<JoinHandle<()>>,
    is_stopped: bool,
}

#[derive(Clone, Copy)]
enum Role {
    Start,
    Pause(Pause),
    Duty(Duty),
    Commit { ticket: u64, requested_at: Instant },
}

/// Holds its part of the gate until it is dropped.
pub struct Permit {
    gate: Arc<CommitGate>,
    role: Role,
}

/// A commit that is applied in memory, and that the sync of its group will save.
pub struct GroupMember {
    gate: Arc<CommitGate>,
    /// `None` once it has left the group.
    membership: Option<Membership>,
}

impl CommitGate {
    /// Creates an open gate. [`Self::stop`] must follow.
    pub fn start(files: Arc<DeferredSyncs>, check_interrupt: InterruptCheck) -> Arc<Self> {
        let state = State {
            machine: Machine::default(),
            ticket_signals: HashMap::new(),
            sync_step: SyncStep::Wait,
            sync_thread: None,
            is_stopped: false,
        };
        Arc::new_cyclic(|weak_self| Self {
            state: Mutex::new(state),
            starts_unblocked: Condvar::new(),
            blockers_changed: Condvar::new(),
            group_ended: Condvar::new(),
            sync_step_changed: Condvar::new(),
            files,
            check_interrupt,
            weak_self: weak_self.clone(),
        })
    }

    /// Waits for the outcome of the last group, and ends the thread. An interrupt ends the writer.
    pub fn stop(&self) {
        if self.files.failure.is_inherited() {
            return;
        }
        if self.wait_for_unsaved_group().is_err() {
            self.end_writer();
        }
        let mut state = self.state.lock();
        state.is_stopped = true;
        let thread = state.sync_thread.take();
        drop(state);
        self.sync_step_changed.notify_one();
        thread.map(JoinHandle::join);
    }

    fn save_groups(&self) {
        let mut state = self.state.lock();
        while !state.is_stopped || state.machine.has_pending_group() {
            state.sync_step = state.machine.poll_sync(Instant::now());
            match state.sync_step {
                SyncStep::Wait => {
                    let wait = self.sync_step_changed.wait_for(&mut state, IDLE_THREAD_TIMEOUT);
                    if wait.timed_out() && !state.machine.has_pending_group() {
                        state.sync_thread = None;
                        return;
                    }
                }
                SyncStep::WaitUntil(deadline) => {
                    self.sync_step_changed.wait_until(&mut state, deadline);
                }
                step => self.run_sync(&mut state, step),
            }
        }
    }

    /// Runs `step`, which [`Machine::poll_sync`] has returned, if it is a sync. A panic ends the
    /// writer, since the group's members would otherwise wait for ever.
    fn run_sync(&self, state: &mut MutexGuard<State>, step: SyncStep) {
        let save = match step {
            SyncStep::Wait | SyncStep::WaitUntil(_) => return,
            SyncStep::Sync => Self::save_group,
            SyncStep::SyncCheckpoint => Self::save_checkpoint,
        };
        if catch_unwind(AssertUnwindSafe(|| save(self, state))).is_err() {
            let message = "a sync panicked, so the writer must be opened again";
            let failure =
                self.files.failure.record_failure(Error::new(ErrorKind::Storage, message));
            state.machine.record_outcome(Outcome::Unknown(failure), Instant::now());
        }
        self.announce_sync(state);
    }

    fn save_group(&self, state: &mut MutexGuard<State>) {
        let (started_at, is_paced) = (Instant::now(), state.machine.is_paced());
        let (outcome, delay) = MutexGuard::unlocked(state, || {
            let outcome = self.files.save_changes();
            let may_be_paced = is_paced || started_at.elapsed() >= MIN_PACED_SYNC_DURATION;
            let needs_delay = may_be_paced && outcome == Outcome::Saved;
            (outcome, if needs_delay { self.files.get_sync_delay() } else { Duration::ZERO })
        });
        state.machine.record_outcome(outcome, Instant::now());
        state.machine.record_sync_delay(delay, Instant::now());
    }

    /// Starts the sync thread if a group needs it. Returns false if it cannot start.
    fn start_sync_thread(&self, state: &mut State) -> bool {
        if state.sync_thread.is_some() || state.is_stopped || !state.machine.has_pending_group() {
            return true;
        }
        let gate = self.weak_self.upgrade().expect("the caller has a reference");
        let thread = std::thread::Builder::new().name("pailfs-commit".into());
        state.sync_thread = thread.spawn(move || gate.save_groups()).ok();
        state.sync_thread.is_some()
    }

    /// Waits briefly for `signal`. If the sync thread cannot start, runs the sync that is due instead.
    fn wait_for_signal(&self, state: &mut MutexGuard<State>, signal: &Condvar) {
        let has_thread = self.start_sync_thread(state);
        match if has_thread { SyncStep::Wait } else { state.machine.poll_sync(Instant::now()) } {
            SyncStep::Wait | SyncStep::WaitUntil(_) => {
                signal.wait_for(state, INTERRUPT_CHECK_INTERVAL);
            }
            step => self.run_sync(state, step),
        }
    }

    /// Row commits are applied during the checkpoint's upload.
    fn save_checkpoint(&self, state: &mut MutexGuard<State>) {
        match MutexGuard::unlocked(state, || self.files.flush_checkpoint()) {
            Ok(checkpoint) => {
                state.machine.begin_checkpoint_sync(Instant::now());
                self.wake_next_threads(state);
                MutexGuard::unlocked(state, || self.files.sync_checkpoint(checkpoint));
                state.machine.finish_checkpoint_sync();
            }
            Err(error) => state.machine.record_outcome(Outcome::NotSaved(error), Instant::now()),
        }
    }

    fn announce_sync(&self, state: &mut State) {
        self.wake_next_threads(state);
        self.starts_unblocked.notify_all();
        self.group_ended.notify_all();
    }

    /// Wakes the next holder of the permit, and the sync thread, if either can continue earlier.
    fn wake_next_threads(&self, state: &mut State) {
        let ticket = state.machine.find_next_holder();
        if let Some(signal) = ticket.and_then(|ticket| state.ticket_signals.get(&ticket)) {
            signal.notify_one();
        }
        let is_earlier = match (state.machine.get_sync_step(Instant::now()), state.sync_step) {
            (SyncStep::Wait, _) => false,
            (SyncStep::WaitUntil(new), SyncStep::WaitUntil(old)) => new < old,
            _ => true,
        };
        if is_earlier {
            self.start_sync_thread(state);
            self.sync_step_changed.notify_one();
        }
    }

    /// Has no effect in a forked child.
    fn update_machine(&self, update: impl FnOnce(&mut State)) {
        if !self.files.failure.is_inherited() {
            let mut state = self.state.lock();
            update(&mut state);
            self.wake_next_threads(&mut state);
        }
    }

    fn check_failure(&self) -> Result<()> {
        self.files.failure.check_failure()
    }

    fn end_writer(&self) -> Error {
        let message = "a write was interrupted, so the writer must be opened again";
        self.files.failure.record_failure(Error::new(ErrorKind::Storage, message))
    }

    /// Returns the first result of `poll`, which is called after each notification of `signal`.
    fn wait_until<T>(
        &self,
        state: &mut MutexGuard<State>,
        signal: &Condvar,
        check_interrupt: InterruptCheck,
        mut poll: impl FnMut(&mut Machine) -> Option<T>,
    ) -> Result<T> {
        let started_at = Instant::now();
        loop {
            if let Some(result) = poll(&mut state.machine) {
                return Ok(result);
            }
            self.wait_for_signal(state, signal);
            if let Some(result) = poll(&mut state.machine) {
                return Ok(result);
            }
            MutexGuard::unlocked(state, || check_interrupt(started_at.elapsed()))?;
        }
    }

    fn create_permit(self: &Arc<Self>, role: Role) -> Permit {
        Permit { gate: self.clone(), role }
    }

    /// Waits for the end of every pause that applies to the caller. The permit must last until the
    /// transaction has its snapshot.
    pub fn enter_transaction(
        self: &Arc<Self>,
        connection_id: u64,
        is_inside_task: bool,
    ) -> Result<Permit> {
        self.check_failure()?;
        let mut state = self.state.lock();
        let request = state.machine.request_start(connection_id, is_inside_task);
        let try_start =
            |machine: &mut Machine| machine.try_start(&request, Instant::now()).then_some(());
        self.wait_until(&mut state, &self.starts_unblocked, self.check_interrupt, try_start)
            .inspect_err(|_| state.machine.cancel_start())?;
        drop(state);
        let permit = self.create_permit(Role::Start);
        // A commit can have failed during the wait, and is still in memory.
        self.check_failure().map(|()| permit)
    }

    /// `is_refused` if the transaction was a writing one, and has saved nothing.
    pub fn record_transaction_end(&self, connection_id: u64, is_refused: bool) {
        self.update_machine(|state| {
            state.machine.end_transaction(connection_id, is_refused);
            self.blockers_changed.notify_all();
        });
    }

    /// Waits briefly unless a transaction has ended since the call that set `seen_count`.
    /// `waited` is the duration of the caller's whole wait.
    pub(super) fn wait_for_transaction_end(
        &self,
        seen_count: &mut u64,
        waited: Duration,
    ) -> Result<()> {
        let mut state = self.state.lock();
        let is_unchanged =
            |state: &mut State| state.machine.count_ended_transactions() == *seen_count;
        self.blockers_changed.wait_while_for(&mut state, is_unchanged, INTERRUPT_CHECK_INTERVAL);
        *seen_count = state.machine.count_ended_transactions();
        drop(state);
        (self.check_interrupt)(waited)
    }

    pub(super) fn pause_starts(self: &Arc<Self>, pause: Pause) -> Permit {
        self.update_machine(|state| state.machine.add_pause(pause));
        self.create_permit(Role::Pause(pause))
    }

    /// Delays new transactions, and waits until those that have entered have their snapshots.
    pub fn block_starts(self: &Arc<Self>) -> Result<Permit> {
        self.check_failure()?;
        let pause = self.pause_starts(Pause::All);
        let poll = |machine: &mut Machine| (!machine.has_unfinished_start()).then_some(());
        self.wait_until(
            &mut self.state.lock(),
            &self.blockers_changed,
            self.check_interrupt,
            poll,
        )?;
        Ok(pause)
    }

    /// Joins the queue for the commit permit. [`Permit::poll_grant`] tells when it is granted.
    pub fn request_permit(self: &Arc<Self>, access: Access) -> Result<Permit> {
        self.check_failure().map(|()| self.create_ticket(access))
    }

    fn create_ticket(self: &Arc<Self>, access: Access) -> Permit {
        let ticket = self.state.lock().machine.request_permit(access);
        self.create_permit(Role::Commit { ticket, requested_at: Instant::now() })
    }

    /// Returns the commit permit.
    pub fn lock_commits(self: &Arc<Self>, access: Access) -> Result<Permit> {
        let permit = self.request_permit(access)?;
        while !permit.poll_grant()? {}
        Ok(permit)
    }

    /// Returns the commit permit, except in a forked child. It ignores interrupts and failures,
    /// after which a transaction must still roll back.
    pub fn lock_commits_for_rollback(self: &Arc<Self>) -> Option<Permit> {
        let permit =
            (!self.files.failure.is_inherited()).then(|| self.create_ticket(Access::Rollback))?;
        while !permit.wait_for_grant() {}
        Some(permit)
    }

    /// Makes the caller the one thread that attempts a checkpoint. Unless it `must_wait`, it gives
    /// up after a short time.
    pub fn lead_checkpoint(self: &Arc<Self>, must_wait: bool) -> Option<Permit> {
        let (mut state, deadline) = (self.state.lock(), Instant::now() + INTERRUPT_CHECK_INTERVAL);
        while !state.machine.try_take_duty(Duty::CheckpointLeader) {
            if !must_wait && Instant::now() >= deadline {
                return None;
            }
            self.blockers_changed.wait_for(&mut state, INTERRUPT_CHECK_INTERVAL);
        }
        Some(self.create_permit(Role::Duty(Duty::CheckpointLeader)))
    }

    /// Returns `None` while another thread waits for an automatic checkpoint, or runs it.
    pub fn claim_automatic_checkpoint(self: &Arc<Self>) -> Option<Permit> {
        self.check_failure().ok()?;
        let is_claimed = self.state.lock().machine.try_take_duty(Duty::AutomaticCheckpoint);
        is_claimed.then(|| self.create_permit(Role::Duty(Duty::AutomaticCheckpoint)))
    }

    /// Returns how long ago a commit has first reached `limit_bytes` since the last checkpoint.
    pub fn record_reached_limit(&self, limit_bytes: u64) -> Duration {
        self.state.lock().machine.record_reached_limit(limit_bytes, Instant::now()).elapsed()
    }

    /// Whether the holder of [`Access::Rows`] applies its commit as [`GroupKind::SharedCommits`].
    pub fn should_share_group(&self) -> bool {
        self.state.lock().machine.should_share_group(Instant::now())
    }

    /// Adds what the holder of the commit permit has applied to the unsaved group.
    pub fn record_changes(&self, kind: GroupKind) {
        self.state.lock().machine.record_changes(kind);
    }

    /// Follows [`Self::record_changes`] under the same permit.
    pub fn join_group(self: &Arc<Self>, connection_id: u64) -> GroupMember {
        let membership = self.state.lock().machine.add_member(connection_id, Instant::now());
        GroupMember { gate: self.clone(), membership: Some(membership) }
    }

    /// Whether a permit has had [`Permit::begin_index_build`], and has not been dropped.
    pub fn has_index_build(&self) -> bool {
        self.state.lock().machine.has_index_build()
    }

    /// Returns how many commits, schema changes and checkpoints wait for the commit permit.
    pub fn count_queued_commits(&self) -> usize {
        self.state.lock().machine.count_queued_tickets()
    }

    /// Returns the id of the first group that is not saved.
    pub fn get_unsaved_group_id(&self) -> u64 {
        self.state.lock().machine.get_group_id()
    }

    /// Waits until the commits that have joined a group, and the last checkpoint, are saved.
    pub fn wait_for_unsaved_group(&self) -> Result<()> {
        self.check_failure()?;
        let mut state = self.state.lock();
        let sync_count = state.machine.count_required_syncs();
        let poll = |machine: &mut Machine| machine.has_finished_syncs(sync_count).then_some(());
        self.wait_until(&mut state, &self.group_ended, self.check_interrupt, poll)?;
        drop(state);
        self.check_failure()
    }
}

impl Permit {
    /// Waits briefly unless this permit is granted, and returns whether it was.
    pub fn poll_grant(&self) -> Result<bool> {
        let is_granted = self.wait_for_grant();
        if let (Role::Commit { requested_at, .. }, false) = (self.role, is_granted) {
            (self.gate.check_interrupt)(requested_at.elapsed())?;
        }
        self.gate.check_failure().map(|()| is_granted)
    }

    /// Makes this exclusive permit admit row commits, and nothing else, until it is dropped.
    pub fn begin_index_build(&self) {
        if let Role::Commit { ticket, .. } = self.role {
            self.gate.update_machine(|state| state.machine.begin_index_build(ticket));
        }
    }

    fn wait_for_grant(&self) -> bool {
        let Role::Commit { ticket, .. } = self.role else { return true };
        let mut state = self.gate.state.lock();
        if !state.machine.try_grant(ticket) {
            self.gate.wake_next_threads(&mut state);
            let signal = state.ticket_signals.entry(ticket).or_default().clone();
            self.gate.wait_for_signal(&mut state, &signal);
        }
        state.machine.try_grant(ticket)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let gate = &self.gate;
        gate.update_machine(|state| match self.role {
            Role::Start => {
                state.machine.finish_start();
                gate.blockers_changed.notify_all();
            }
            Role::Pause(pause) => {
                state.machine.remove_pause(pause);
                gate.starts_unblocked.notify_all();
            }
            Role::Duty(duty) => {
                state.machine.release_duty(duty);
                gate.blockers_changed.notify_all();
            }
            Role::Commit { ticket, .. } => {
                state.machine.release_ticket(ticket);
                state.ticket_signals.remove(&ticket);
            }
        });
    }
}

impl GroupMember {
    /// Waits for the outcome, once. After an interrupt, the member leaves its group. That ends the
    /// writer only if no other connection waits for it, and no checkpoint is being uploaded.
    pub fn wait_for_outcome(&mut self) -> Outcome {
        let (gate, membership) = (&self.gate, self.membership.as_ref().expect("it has not left"));
        let mut state = gate.state.lock();
        let poll = |machine: &mut Machine| machine.find_outcome(membership.group_id);
        let result = gate.wait_until(&mut state, &gate.group_ended, gate.check_interrupt, poll);
        if let Some(outcome) = result.ok().or_else(|| poll(&mut state.machine)) {
            return outcome;
        }
        state.machine.remove_member(membership, Instant::now());
        gate.wake_next_threads(&mut state);
        let has_waiters = state.machine.has_waiters();
        drop(state);
        self.membership = None;
        let message = "the commit was interrupted while it waited for the store";
        Outcome::Unknown(if has_waiters {
            Error::new(ErrorKind::Storage, message)
        } else {
            gate.end_writer()
        })
    }
}

impl Drop for GroupMember {
    fn drop(&mut self) {
        if let Some(membership) = &self.membership {
            self.gate
                .update_machine(|state| state.machine.remove_member(membership, Instant::now()));
        }
    }
}
