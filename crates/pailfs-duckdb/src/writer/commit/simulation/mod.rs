//! Drives [`Machine`] and [`DeferredSyncs`] in seeded orders, with crashes, fences, lost requests,
//! lost replies and interrupts. Its clients make the calls of extension/cpp/writer/.

mod store;
mod threads;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pailfs_client::{Error, ErrorKind, Result};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub use self::store::Store;
use self::store::{
    BULK_ENTRY, HEADER_OFFSET, MARKER_ENTRY, ROWS_ENTRY, SyncFault, get_bulk_offset,
    get_checkpoint_offset,
};
use super::deferred_syncs::FlushedCheckpoint;
use super::machine::{Machine, Membership, Pause, StartRequest, SyncStep};
use super::{Access, DeferredSyncs, FailureState, GroupKind, Outcome};
use crate::file_names::WAL_SUFFIX;
use crate::files::{DatabaseFiles, File};

const SEED_COUNT: u64 = 2000;
const STEP_COUNT: usize = 600;
/// Every client must be idle after this many further steps without new transactions.
const MAX_DRAIN_STEP_COUNT: usize = 5000;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Work {
    Rows,
    BulkRows,
    CatalogChange,
    CommitByCheckpoint,
    AutomaticCheckpoint,
    CatalogRollback,
}

enum Client {
    Idle,
    /// With the number of commits that the snapshot must have.
    Starting(StartRequest, usize),
    Admitted(usize),
    Running,
    Queued(u64, Work),
    BlockingStarts(u64, Work),
    /// The changes are in memory, and the machine does not know them yet.
    Applied(u64, GroupKind, Option<u8>),
    Member(Membership, u8),
}

enum SyncThread {
    Waiting,
    Sending,
    Receiving(Outcome),
    FlushingCheckpoint,
    SendingCheckpoint(FlushedCheckpoint),
    ReceivingCheckpoint,
}

struct Simulation {
    random: StdRng,
    now: Instant,
    machine: Machine,
    store: Store,
    files: Arc<DeferredSyncs>,
    database: Box<dyn File>,
    wal: Option<Box<dyn File>>,
    iteration: u8,
    /// The commits that DuckDB has applied are `0..applied_count`.
    applied_count: u8,
    /// The group and the commit count of the idle transaction.
    retained_snapshot: Option<(u64, usize)>,
    sync_thread: SyncThread,
    outcomes: BTreeMap<u8, Outcome>,
    acknowledged_count: usize,
    /// For each client, the commits that its next snapshot must have: it has left their group.
    awaited_counts: Vec<usize>,
    shared_commit_count: usize,
    /// The commits that were applied before the sync of the preceding checkpoint was sent.
    overlapping_commit_count: usize,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let (mut random, store) = (StdRng::seed_from_u64(seed), Store::default());
        let files = store.open_files();
        Self {
            awaited_counts: vec![0; random.random_range(1..=8)],
            random,
            now: Instant::now(),
            machine: Machine::default(),
            store,
            database: files.clone().open_file("", true).unwrap().unwrap(),
            files,
            wal: None,
            iteration: 0,
            applied_count: 0,
            retained_snapshot: None,
            sync_thread: SyncThread::Waiting,
            outcomes: BTreeMap::new(),
            acknowledged_count: 0,
            shared_commit_count: 0,
            overlapping_commit_count: 0,
        }
    }

    fn has_failed(&self) -> bool {
        self.store.check_failure().is_err()
    }

    fn end_writer(&self) -> Error {
        self.store.record_failure(Error::new(ErrorKind::Storage, "the writer has ended"))
    }

    fn count_saved_commits(&self) -> usize {
        let commits = self.store.0.lock().recover_commits();
        assert!(commits.iter().copied().eq(0..commits.len() as u8), "a gap: {commits:?}");
        commits.len()
    }

    fn inject_fault(&mut self) {
        let fault = [SyncFault::LostRequest, SyncFault::LostReply, SyncFault::Fence];
        match self.random.random_range(0..2000) {
            index @ 0..3 => self.store.0.lock().sync_fault = Some(fault[index]),
            3 => {
                self.end_writer();
                self.store.0.lock().has_ended = true;
            }
            // A commit has failed half-way. The daemon can still publish.
            4 => drop(self.end_writer()),
            5..100 => self.store.0.lock().publish_version(),
            // A bulk load writes to the block that the last checkpoint has freed.
            100..200 => {
                drop(self.database.write_at(get_checkpoint_offset(self.iteration + 1), &[255]))
            }
            _ => {}
        }
    }

    fn step_sync_thread(&mut self) {
        self.sync_thread = match std::mem::replace(&mut self.sync_thread, SyncThread::Waiting) {
            SyncThread::Waiting => match self.machine.poll_sync(self.now) {
                SyncStep::Sync => SyncThread::Sending,
                SyncStep::SyncCheckpoint => SyncThread::FlushingCheckpoint,
                SyncStep::Wait | SyncStep::WaitUntil(_) => SyncThread::Waiting,
            },
            SyncThread::FlushingCheckpoint => match self.files.flush_checkpoint() {
                Ok(checkpoint) => {
                    self.machine.begin_checkpoint_sync(self.now);
                    SyncThread::SendingCheckpoint(checkpoint)
                }
                Err(error) => SyncThread::Receiving(Outcome::NotSaved(error)),
            },
            step @ (SyncThread::SendingCheckpoint(_) | SyncThread::ReceivingCheckpoint)
                if self.random.random_ratio(3, 4) =>
            {
                step
            }
            SyncThread::SendingCheckpoint(checkpoint) => {
                self.files.sync_checkpoint(checkpoint);
                SyncThread::ReceivingCheckpoint
            }
            SyncThread::ReceivingCheckpoint => {
                self.machine.finish_checkpoint_sync();
                SyncThread::Waiting
            }
            SyncThread::Sending => SyncThread::Receiving(self.files.save_changes()),
            SyncThread::Receiving(outcome) if self.random.random_ratio(2, 3) => {
                SyncThread::Receiving(outcome)
            }
            SyncThread::Receiving(outcome) => {
                self.machine.record_outcome(outcome, self.now);
                SyncThread::Waiting
            }
        };
    }

    fn append_entry(&mut self, entry: [u8; 2]) -> Result<()> {
        if self.wal.is_none() {
            self.wal = self.files.clone().open_file(WAL_SUFFIX, true)?;
        }
        let wal = self.wal.as_ref().unwrap();
        wal.append(&entry).and_then(|()| wal.sync())
    }

    /// Makes DuckDB's calls of the file system.
    fn write_changes(&mut self, work: Work) -> Result<()> {
        let _deferral = self.files.defer_syncs();
        let commit = self.applied_count;
        self.applied_count += u8::from(work != Work::AutomaticCheckpoint);
        match work {
            Work::Rows | Work::CatalogChange => self.append_entry([ROWS_ENTRY, commit]),
            Work::BulkRows => {
                self.database.write_at(get_bulk_offset(commit), &[commit])?;
                self.database.sync()?;
                self.append_entry([BULK_ENTRY, commit])
            }
            _ => {
                self.iteration += 1;
                self.append_entry([MARKER_ENTRY, self.iteration])?;
                self.wal = None;
                let block: Vec<u8> =
                    [self.iteration].into_iter().chain(0..self.applied_count).collect();
                self.database.write_at(get_checkpoint_offset(self.iteration), &block)?;
                self.database.sync()?;
                self.database.write_at(HEADER_OFFSET, &[self.iteration])?;
                self.database.sync()?;
                self.files.remove_file(WAL_SUFFIX).map(drop)
            }
        }
    }

    fn apply_work(&mut self, ticket: u64, work: Work, kind: GroupKind) -> Client {
        let commit = (work != Work::AutomaticCheckpoint).then_some(self.applied_count);
        if matches!(self.sync_thread, SyncThread::SendingCheckpoint(_)) {
            assert_eq!(kind, GroupKind::SharedCommits, "new transactions wait for a checkpoint");
            self.overlapping_commit_count += 1;
        }
        if let Err(error) = self.write_changes(work) {
            self.outcomes.extend(commit.map(|commit| (commit, Outcome::NotSaved(error))));
            return Client::Applied(ticket, kind, None);
        }
        Client::Applied(ticket, kind, commit)
    }

    fn use_permit(&mut self, ticket: u64, work: Work) -> Client {
        let (group_id, applied_count) = (self.machine.get_group_id(), self.applied_count.into());
        if matches!(work, Work::Rows | Work::BulkRows) && self.machine.should_share_group(self.now)
        {
            self.retained_snapshot.take_if(|(id, _)| *id < group_id);
            self.retained_snapshot.get_or_insert((group_id, applied_count));
            self.shared_commit_count += usize::from(self.machine.has_pending_group());
            return self.apply_work(ticket, work, GroupKind::SharedCommits);
        }
        assert_eq!(self.count_saved_commits(), applied_count, "{work:?} follows an unsaved commit");
        self.machine.add_pause(Pause::All);
        Client::BlockingStarts(ticket, work)
    }

    fn check_snapshot(&self, min_count: usize) {
        let retained = self.retained_snapshot.filter(|(id, _)| *id == self.machine.get_group_id());
        let count = retained.map_or(self.applied_count.into(), |(_, count)| count);
        assert!(count <= self.count_saved_commits(), "a snapshot has an unsaved commit");
        assert!(count >= min_count, "a snapshot lacks a commit");
    }

    fn end_transaction(&mut self, id: u64, ticket: Option<u64>, is_refused: bool) -> Client {
        ticket.inspect(|&ticket| self.machine.release_ticket(ticket));
        self.machine.end_transaction(id, is_refused);
        Client::Idle
    }

    fn choose_work(&mut self) -> Client {
        let (work, access) = match self.random.random_range(0..20) {
            0 => (Work::CatalogChange, Access::Exclusive),
            1 => (Work::CommitByCheckpoint, Access::Exclusive),
            2 => (Work::AutomaticCheckpoint, Access::Exclusive),
            3 => (Work::CatalogRollback, Access::Rollback),
            4..7 => (Work::BulkRows, Access::Rows),
            _ => (Work::Rows, Access::Rows),
        };
        Client::Queued(self.machine.request_permit(access), work)
    }

    fn step_start(
        &mut self,
        request: StartRequest,
        min_count: usize,
        is_interrupted: bool,
    ) -> Client {
        if self.machine.try_start(&request, self.now) {
            if !self.has_failed() {
                return Client::Admitted(min_count);
            }
            self.machine.finish_start();
        } else if is_interrupted {
            self.machine.cancel_start();
        } else {
            return Client::Starting(request, min_count);
        }
        Client::Idle
    }

    fn step_member(
        &mut self,
        id: u64,
        membership: Membership,
        commit: u8,
        is_interrupted: bool,
    ) -> Client {
        let outcome = self.machine.find_outcome(membership.group_id);
        if outcome.is_none() && !is_interrupted {
            return Client::Member(membership, commit);
        }
        self.machine.remove_member(&membership, self.now);
        self.awaited_counts[id as usize] = usize::from(commit) + 1;
        if outcome == Some(Outcome::Saved) {
            self.acknowledged_count = self.acknowledged_count.max(usize::from(commit) + 1);
            assert!(
                self.count_saved_commits() >= self.acknowledged_count,
                "commit {commit} is not saved"
            );
        } else if outcome.is_none() && !self.machine.has_waiters() {
            self.end_writer();
        }
        self.outcomes.extend(outcome.map(|outcome| (commit, outcome)));
        self.end_transaction(id, None, false)
    }

    fn step_client(&mut self, id: u64, client: Client, may_start: bool) -> Client {
        let is_interrupted = may_start && self.random.random_ratio(1, 100);
        match client {
            Client::Idle if may_start => {
                let min_count = self.acknowledged_count.max(self.awaited_counts[id as usize]);
                Client::Starting(self.machine.request_start(id, false), min_count)
            }
            Client::Starting(request, min_count) => {
                self.step_start(request, min_count, is_interrupted)
            }
            Client::Admitted(min_count) => {
                self.check_snapshot(min_count);
                self.machine.finish_start();
                Client::Running
            }
            Client::Running if self.random.random_ratio(1, 8) => {
                let is_refused = self.random.random();
                self.end_transaction(id, None, is_refused)
            }
            Client::Running => self.choose_work(),
            Client::Queued(ticket, _) if is_interrupted => {
                self.end_transaction(id, Some(ticket), true)
            }
            Client::Queued(ticket, work) if self.machine.try_grant(ticket) => {
                if self.has_failed() || work == Work::CatalogRollback {
                    return self.end_transaction(id, Some(ticket), true);
                }
                self.use_permit(ticket, work)
            }
            Client::BlockingStarts(ticket, work) if !self.machine.has_unfinished_start() => {
                let kind = match work {
                    Work::CommitByCheckpoint => GroupKind::CommitsByCheckpoint,
                    Work::AutomaticCheckpoint => GroupKind::Checkpoint,
                    _ => GroupKind::SingleCommit,
                };
                self.apply_work(ticket, work, kind)
            }
            Client::Applied(ticket, kind, commit) => {
                if commit.is_some() || !self.has_failed() {
                    self.machine.record_changes(kind);
                }
                let member = commit
                    .map(|commit| Client::Member(self.machine.add_member(id, self.now), commit));
                if kind != GroupKind::SharedCommits {
                    self.machine.remove_pause(Pause::All);
                }
                self.machine.release_ticket(ticket);
                member.unwrap_or_else(|| self.end_transaction(id, None, false))
            }
            Client::Member(membership, commit) => {
                self.step_member(id, membership, commit, is_interrupted)
            }
            client => client,
        }
    }

    fn run_steps(&mut self) {
        let mut clients: Vec<_> = self.awaited_counts.iter().map(|_| Client::Idle).collect();
        for step in 0.. {
            let is_idle = clients.iter().all(|client| matches!(client, Client::Idle));
            if step >= STEP_COUNT
                && is_idle
                && self.machine.has_finished_syncs(self.machine.count_required_syncs())
            {
                break;
            }
            assert!(step < STEP_COUNT + MAX_DRAIN_STEP_COUNT, "the clients are deadlocked");
            self.now += Duration::from_micros(self.random.random_range(0..2000));
            self.inject_fault();
            match self.random.random_range(0..=clients.len()) {
                index if index == clients.len() => self.step_sync_thread(),
                index => {
                    let client = std::mem::replace(&mut clients[index], Client::Idle);
                    clients[index] = self.step_client(index as u64, client, step < STEP_COUNT);
                }
            }
        }
        // The writer closes its files, and the daemon publishes what it may.
        self.wal = None;
        self.store.0.lock().publish_version();
        let saved_count = self.count_saved_commits();
        for (&commit, outcome) in &self.outcomes {
            let is_saved = usize::from(commit) < saved_count;
            let is_true =
                matches!(outcome, Outcome::Unknown(_)) || is_saved == (*outcome == Outcome::Saved);
            assert!(is_true, "commit {commit} is {outcome:?}, and {saved_count} are saved");
        }
    }
}

#[test]
fn every_commit_gets_its_true_outcome_and_no_snapshot_has_an_unsaved_one() {
    let (mut outcome_counts, mut shared_commit_count, mut overlapping_commit_count) =
        ([0; 3], 0, 0);
    for seed in 0..SEED_COUNT {
        let mut simulation = Simulation::new(seed);
        let result = catch_unwind(AssertUnwindSafe(|| simulation.run_steps()));
        assert!(result.is_ok(), "seed {seed} has failed");
        shared_commit_count += simulation.shared_commit_count;
        overlapping_commit_count += simulation.overlapping_commit_count;
        for outcome in simulation.outcomes.values() {
            outcome_counts[match outcome {
                Outcome::Saved => 0,
                Outcome::NotSaved(_) => 1,
                Outcome::Unknown(_) => 2,
            }] += 1;
        }
    }
    println!(
        "saved, not saved, unknown: {outcome_counts:?}; joined a group: {shared_commit_count}"
    );
    assert!(outcome_counts.iter().all(|count| *count > 100) && shared_commit_count > 1000);
    assert!(
        overlapping_commit_count > 500,
        "{overlapping_commit_count} commits overlap a checkpoint"
    );
}
