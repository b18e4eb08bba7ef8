//! The state of the commit path, and its transitions. No method waits or reads a clock.
//!
//! A commit gets the *commit permit*, is applied in memory, joins the unsaved group, and releases
//! the permit. The group is then *open*, *closing* and *syncing*, in that order. A checkpoint of
//! saved commits has no member, so the next group opens during its sync.
//!
//! Invariants:
//!
//! - At most one ticket has the permit. No ticket passes an earlier exclusive one, except a rollback,
//!   and row commits during an index build.
//! - An index build begins under the exclusive permit. Until its end, only row commits get the permit.
//! - Only an open group accepts commits, and its sync starts only while no one has the permit.
//! - An exclusive holder finds every earlier commit and checkpoint saved, or the writer failed.
//! - No transaction starts while a group is in memory without a snapshot that precedes it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::Outcome;
use super::group_delay::GroupDelay;

/// What the holder of the commit permit does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// It commits row changes, beside the unsaved ones of the open group.
    Rows,
    /// It changes the catalog, commits such a change, or checkpoints.
    Exclusive,
    /// It rolls a catalog change back, which only needs that no commit is being applied.
    Rollback,
}

/// What the unsaved group consists of.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum GroupKind {
    /// Commits to the WAL. New transactions get a snapshot that precedes them.
    SharedCommits,
    /// One commit to the WAL, which every new snapshot would have.
    SingleCommit,
    /// A checkpoint with commits that are in no WAL, and that every new snapshot would have.
    CommitsByCheckpoint,
    /// A checkpoint of saved commits.
    Checkpoint,
}

/// What delays new transactions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pause {
    All,
    /// DuckDB's tasks pass it, since its owner may be waiting for them.
    Clients,
    Until(Instant),
}

/// A duty that one thread has at a time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Duty {
    /// Attempts a checkpoint, for all commits that wait for one.
    CheckpointLeader,
    /// Waits for an automatic checkpoint, or runs it.
    AutomaticCheckpoint,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Phase {
    #[default]
    Open,
    Closing,
    Syncing(Instant),
}

/// A transaction that waits for its start.
pub(super) struct StartRequest {
    connection_id: u64,
    is_inside_task: bool,
    arrival_group_id: u64,
    /// Whether it waits for that group, with which it would only conflict.
    awaits_group: bool,
}

/// A commit that waits for the outcome of its group.
pub(super) struct Membership {
    pub group_id: u64,
    is_shared: bool,
}

/// What the thread that saves groups does next.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum SyncStep {
    Wait,
    WaitUntil(Instant),
    Sync,
    /// The group is a [`GroupKind::Checkpoint`].
    SyncCheckpoint,
}

#[derive(Default)]
pub(super) struct Machine {
    pauses: Vec<Pause>,
    waiting_start_count: usize,
    /// The admitted transactions that do not have their snapshots yet.
    start_count: usize,
    ended_transaction_count: u64,

    /// The tickets that wait for the permit, in the order of their requests.
    queue: BTreeMap<u64, Access>,
    holder: Option<(u64, Access)>,
    /// The ticket of the running index build. The caller keeps row commits out of its table.
    index_build: Option<u64>,
    last_ticket: u64,
    duties: Vec<Duty>,

    /// The unsaved group. Those with lower ids are saved.
    group_id: u64,
    /// `None` while it is empty.
    group_kind: Option<GroupKind>,
    phase: Phase,
    /// Its members that have not left.
    member_count: usize,
    /// The members of earlier shared groups that have not returned. One of them ends their snapshot.
    live_member_count: usize,
    /// Its outcome, once that is not `Saved`.
    failure: Option<Outcome>,
    delay: GroupDelay,
    /// Whether the sync of a checkpoint that precedes it is running.
    is_syncing_checkpoint: bool,
    finished_sync_count: u64,

    /// The WAL's limit, and when a commit has first reached it since the last checkpoint.
    reached_limit: Option<(u64, Instant)>,
}

/// The starts and ends of transactions.
impl Machine {
    pub fn add_pause(&mut self, pause: Pause) {
        self.pauses.push(pause);
    }

    pub fn remove_pause(&mut self, pause: Pause) {
        let index = self.pauses.iter().position(|other| *other == pause);
        index.map(|index| self.pauses.swap_remove(index));
    }

    /// Must be followed by [`Self::cancel_start`], or a successful [`Self::try_start`].
    pub fn request_start(&mut self, connection_id: u64, is_inside_task: bool) -> StartRequest {
        self.waiting_start_count += 1;
        let awaits_group = self.group_kind == Some(GroupKind::SharedCommits)
            && (self.phase != Phase::Open || self.delay.is_refused(connection_id));
        StartRequest {
            connection_id,
            is_inside_task,
            arrival_group_id: self.group_id,
            awaits_group,
        }
    }

    pub fn cancel_start(&mut self) {
        self.waiting_start_count -= 1;
    }

    /// Admits the transaction, unless it must wait. [`Self::finish_start`] must follow its snapshot.
    /// After a failure, the caller must refuse it.
    pub fn try_start(&mut self, request: &StartRequest, now: Instant) -> bool {
        use GroupKind::{CommitsByCheckpoint, SingleCommit};
        let is_paused = self.pauses.iter().any(|pause| match *pause {
            Pause::All => true,
            Pause::Clients => !request.is_inside_task,
            Pause::Until(deadline) => now < deadline,
        });
        let has_returned = request.arrival_group_id == self.group_id;
        let awaits_sync = matches!(self.group_kind, Some(SingleCommit | CommitsByCheckpoint))
            || (request.awaits_group && has_returned);
        if is_paused || (awaits_sync && self.failure.is_none()) {
            return false;
        }
        self.waiting_start_count -= 1;
        self.start_count += 1;
        self.delay.record_start(request.connection_id, has_returned);
        true
    }

    pub fn finish_start(&mut self) {
        self.start_count -= 1;
    }

    pub fn has_unfinished_start(&self) -> bool {
        self.start_count > 0
    }

    /// `is_refused` if the transaction was a writing one, and has saved nothing.
    pub fn end_transaction(&mut self, connection_id: u64, is_refused: bool) {
        self.ended_transaction_count += 1;
        self.delay.record_end(connection_id, is_refused);
    }

    pub fn count_ended_transactions(&self) -> u64 {
        self.ended_transaction_count
    }
}

/// The commit permit, and the duties around checkpoints.
impl Machine {
    /// Returns a ticket, which [`Self::release_ticket`] must follow.
    pub fn request_permit(&mut self, access: Access) -> u64 {
        self.last_ticket += 1;
        self.queue.insert(self.last_ticket, access);
        self.last_ticket
    }

    fn is_blocked_by_build(&self, access: Access) -> bool {
        self.index_build.is_some() && access != Access::Rows
    }

    /// Returns the waiting tickets, without those that wait for the end of an index build.
    fn list_candidates(&self) -> impl Iterator<Item = (&u64, &Access)> {
        self.queue.iter().filter(|(_, access)| !self.is_blocked_by_build(**access))
    }

    fn admits(&self, access: Access) -> bool {
        match access {
            _ if self.holder.is_some() || self.is_blocked_by_build(access) => false,
            _ if self.failure.is_some() => true,
            Access::Rows => self.phase == Phase::Open,
            Access::Exclusive => self.count_pending_syncs() == 0 && self.live_member_count == 0,
            Access::Rollback => true,
        }
    }

    /// Returns the ticket that should call [`Self::try_grant`] now.
    pub fn find_next_holder(&self) -> Option<u64> {
        let first = self.list_candidates().next().filter(|(_, access)| self.admits(**access));
        let find_rollback =
            || self.list_candidates().find(|(_, access)| **access == Access::Rollback);
        let next = first.or_else(|| self.holder.is_none().then(find_rollback).flatten());
        next.map(|(ticket, _)| *ticket)
    }

    /// Returns whether `ticket` has the permit. A running thread passes the row commits that are
    /// asleep, so that the permit is not idle while they wake up.
    pub fn try_grant(&mut self, ticket: u64) -> bool {
        let Some(&access) = self.queue.get(&ticket) else {
            return self.holder.is_some_and(|(holder, _)| holder == ticket);
        };
        let may_pass = |(_, earlier): (&u64, &Access)| {
            access == Access::Rollback || (access == Access::Rows && *earlier == Access::Rows)
        };
        let is_granted = self.admits(access)
            && self.list_candidates().take_while(|(other, _)| **other < ticket).all(may_pass);
        if is_granted {
            self.holder = self.queue.remove_entry(&ticket);
        }
        is_granted
    }

    pub fn release_ticket(&mut self, ticket: u64) {
        self.queue.remove(&ticket);
        self.holder.take_if(|(holder, _)| *holder == ticket);
        self.index_build.take_if(|builder| *builder == ticket);
    }

    /// Frees the permit for row commits, if `ticket` holds it exclusively.
    pub fn begin_index_build(&mut self, ticket: u64) {
        if self.holder.take_if(|holder| *holder == (ticket, Access::Exclusive)).is_some() {
            self.index_build = Some(ticket);
        }
    }

    pub fn has_index_build(&self) -> bool {
        self.index_build.is_some()
    }

    pub fn count_queued_tickets(&self) -> usize {
        self.queue.len()
    }

    pub fn try_take_duty(&mut self, duty: Duty) -> bool {
        let is_free = !self.duties.contains(&duty);
        self.duties.extend(is_free.then_some(duty));
        is_free
    }

    pub fn release_duty(&mut self, duty: Duty) {
        self.duties.retain(|other| *other != duty);
    }

    /// Returns when a commit has first reached `limit_bytes` since the last checkpoint.
    pub fn record_reached_limit(&mut self, limit_bytes: u64, now: Instant) -> Instant {
        self.reached_limit.take_if(|(other_bytes, _)| *other_bytes != limit_bytes);
        self.reached_limit.get_or_insert((limit_bytes, now)).1
    }
}

/// The unsaved group.
impl Machine {
    /// Whether the holder of [`Access::Rows`] commits in a shared group. That needs a snapshot
    /// before the group, which makes DuckDB copy each key that the commit deletes.
    pub fn should_share_group(&self, now: Instant) -> bool {
        // A single commit would delay every new transaction until the checkpoint is uploaded.
        self.count_pending_syncs() > 0
            || self.list_candidates().next().is_some()
            || self.waiting_start_count > 0
            || self.delay.expects_others(now)
    }

    /// Adds what the holder of the permit has applied. For a `kind` that every new snapshot would
    /// have, the holder must have blocked the starts before that.
    pub fn record_changes(&mut self, kind: GroupKind) {
        debug_assert!(self.holder.is_some() && self.group_kind.is_none_or(|other| other == kind));
        self.group_kind = Some(kind);
        if kind != GroupKind::SharedCommits {
            self.phase = Phase::Closing;
        }
        if matches!(kind, GroupKind::Checkpoint | GroupKind::CommitsByCheckpoint) {
            self.reached_limit = None;
        }
    }

    /// Follows [`Self::record_changes`] under the same permit. [`Self::remove_member`] must follow.
    pub fn add_member(&mut self, connection_id: u64, now: Instant) -> Membership {
        self.member_count += 1;
        self.delay.record_member(connection_id, now);
        let is_shared = self.group_kind == Some(GroupKind::SharedCommits);
        Membership { group_id: self.group_id, is_shared }
    }

    /// A member that leaves before its outcome closes its group. So its client's next transaction
    /// waits for that outcome, and then shows it.
    pub fn remove_member(&mut self, member: &Membership, now: Instant) {
        if member.group_id == self.group_id {
            self.member_count -= 1;
            if self.phase == Phase::Open {
                self.phase = Phase::Closing;
            }
        } else if member.is_shared {
            self.live_member_count -= 1;
            self.delay.record_progress(now);
        }
    }

    /// Whether any connection waits for the unsaved group, in one way or another. A checkpoint's sync
    /// counts as one, since it delays the group for seconds on a healthy store.
    pub fn has_waiters(&self) -> bool {
        self.member_count + self.waiting_start_count + self.queue.len() > 0
            || self.holder.is_some()
            || self.is_syncing_checkpoint
    }

    /// Returns the id of the unsaved group, which can be empty.
    pub fn get_group_id(&self) -> u64 {
        self.group_id
    }

    /// Whether a group has changes and no outcome.
    pub fn has_pending_group(&self) -> bool {
        self.group_kind.is_some() && self.failure.is_none()
    }

    fn count_pending_syncs(&self) -> u64 {
        u64::from(self.is_syncing_checkpoint) + u64::from(self.group_kind.is_some())
    }

    /// Returns the number of syncs after which everything that has been applied is saved.
    pub fn count_required_syncs(&self) -> u64 {
        self.finished_sync_count + self.count_pending_syncs()
    }

    /// Whether `sync_count` syncs have ended, or no further one will.
    pub fn has_finished_syncs(&self, sync_count: u64) -> bool {
        self.finished_sync_count >= sync_count || self.failure.is_some()
    }

    pub fn find_outcome(&self, group_id: u64) -> Option<Outcome> {
        if group_id < self.group_id { Some(Outcome::Saved) } else { self.failure.clone() }
    }

    /// Returns the result of [`Self::poll_sync`], and changes nothing.
    pub fn get_sync_step(&self, now: Instant) -> SyncStep {
        match self.phase {
            _ if !self.has_pending_group() || self.is_syncing_checkpoint => SyncStep::Wait,
            Phase::Open => match self.find_closing_time().filter(|deadline| *deadline > now) {
                Some(deadline) => SyncStep::WaitUntil(deadline),
                None => SyncStep::Sync,
            },
            Phase::Closing if self.holder.is_none() => SyncStep::Sync,
            Phase::Closing | Phase::Syncing(_) => SyncStep::Wait,
        }
    }

    fn find_closing_time(&self) -> Option<Instant> {
        let next_access = self
            .holder
            .map(|(_, access)| access)
            .or(self.list_candidates().next().map(|(_, access)| *access));
        match next_access {
            // No commit can pass it, and it waits for this group.
            Some(Access::Exclusive) => None,
            _ => self.delay.get_deadline(next_access.is_some(), self.live_member_count > 0),
        }
    }

    /// Closes the group if it is due. After [`SyncStep::Sync`], the caller must sync it, and call
    /// [`Self::record_outcome`]. After [`SyncStep::SyncCheckpoint`], it can call
    /// [`Self::begin_checkpoint_sync`] instead.
    pub fn poll_sync(&mut self, now: Instant) -> SyncStep {
        if self.get_sync_step(now) == SyncStep::Sync {
            self.phase = Phase::Closing;
        }
        let step = self.get_sync_step(now);
        if step != SyncStep::Sync {
            return step;
        }
        self.phase = Phase::Syncing(now);
        if self.group_kind == Some(GroupKind::Checkpoint) { SyncStep::SyncCheckpoint } else { step }
    }

    /// Opens the next group, which is synced only after [`Self::finish_checkpoint_sync`].
    pub fn begin_checkpoint_sync(&mut self, now: Instant) {
        debug_assert!(self.group_kind == Some(GroupKind::Checkpoint) && self.member_count == 0);
        (self.group_kind, self.phase, self.is_syncing_checkpoint) = (None, Phase::Open, true);
        self.delay.record_sync(0, None, now);
    }

    /// If that sync has failed, so has the writer, and the next group will not be saved.
    pub fn finish_checkpoint_sync(&mut self) {
        self.is_syncing_checkpoint = false;
        self.finished_sync_count += 1;
    }

    /// Keeps the next group open for most of `delay`, in which the store would admit no sync.
    pub fn record_sync_delay(&mut self, delay: Duration, now: Instant) {
        self.delay.record_sync_delay(delay, now);
    }

    /// Whether the last recorded delay was not zero.
    pub fn is_paced(&self) -> bool {
        self.delay.is_paced()
    }

    /// Unless `outcome` is `Saved`, the writer must have failed.
    pub fn record_outcome(&mut self, outcome: Outcome, now: Instant) {
        if outcome != Outcome::Saved {
            self.failure = Some(outcome);
            return;
        }
        let sync_duration = match (std::mem::take(&mut self.phase), self.group_kind) {
            (Phase::Syncing(at), Some(GroupKind::SharedCommits | GroupKind::SingleCommit)) => {
                Some(now - at)
            }
            _ => None,
        };
        let member_count = std::mem::take(&mut self.member_count);
        if self.group_kind.take() == Some(GroupKind::SharedCommits) {
            self.live_member_count += member_count;
        }
        self.delay.record_sync(member_count, sync_duration, now);
        self.group_id += 1;
        self.finished_sync_count += 1;
    }
}
