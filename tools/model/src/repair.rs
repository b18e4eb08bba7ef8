//! When `repair` may replace a lost manifest with the newest restore point.
//!
//! Writers commit without storing any object, store restore points, and close or die at any time.
//! A collector decides on a lease, and deletes it at any later time. The manifest is then lost, and
//! `repair` reads the leases and the history. A writer's lease is stored before its first commit,
//! and expires only after that writer has ended or has been replaced.

use stateright::{Model, Property};

use crate::{Mask, has_index, require, to_mask};

/// A rebuilt manifest has the last commit.
pub const NO_COMMIT_IS_DISCARDED: &str = "a repair discards no commit";

const WRITER_COUNT: u8 = 3;
const MAX_COMMIT_COUNT: u8 = 3;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// A closing writer deletes its lease even if no restore point has its last commit.
    LeaseAlwaysReleased,
    /// A collector deletes every expired lease.
    ExpiredLeaseAlwaysDeleted,
    /// A collector keeps only the lease of the manifest's epoch.
    ReplacedLeaseAlwaysDeleted,
    /// A commit does not wait for its writer's lease.
    CommitPrecedesLease,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct RepairModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

/// The store and the processes. A writer's epoch is its index, and writer 0 is open at first.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    epoch: u8,
    commit_count: u8,
    /// The epoch and the number of commits of the newest restore point.
    point: (u8, u8),
    leases: Mask,
    ended_writers: Mask,
    /// The writers that have made a commit since their last restore point.
    uncovered_writers: Mask,
    /// The leases that a collector has decided to delete.
    pending_deletes: Mask,
    is_manifest_lost: bool,
    /// The number of commits in the rebuilt manifest.
    rebuilt_count: Option<u8>,
}

/// One atomic step, of the writer with the given epoch or concerning its lease.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The writer opens.
    Open,
    /// The store applies the PUT of the lease.
    StoreLease,
    /// The writer publishes a commit.
    Commit,
    /// The writer stores a restore point of its last version.
    StorePoint,
    /// The writer ends, and may release its lease.
    Close,
    /// The writer is killed.
    Die,
    /// A collector decides to delete the lease.
    Collect,
    /// The store applies that delete.
    DeleteLease,
    /// The manifest is deleted.
    LoseManifest,
    /// `repair` finds no evidence of a later commit, and rebuilds the manifest.
    Repair,
}

impl RepairModel {
    fn may_delete_lease(&self, state: &State, epoch: u8) -> bool {
        let is_evidence = state.point.1 < state.commit_count && epoch >= state.point.0;
        match self.mutation {
            Some(Mutation::ExpiredLeaseAlwaysDeleted) => true,
            Some(Mutation::ReplacedLeaseAlwaysDeleted) => !is_evidence || epoch < state.epoch,
            _ => !is_evidence,
        }
    }

    fn apply_action(&self, state: &mut State, epoch: u8, action: Action) -> Option<()> {
        let writer = to_mask(epoch);
        let is_running = epoch <= state.epoch && !has_index(state.ended_writers, epoch);
        let is_current = is_running && epoch == state.epoch;
        match action {
            Action::Open => {
                require(epoch == state.epoch + 1 && !state.is_manifest_lost)?;
                state.epoch = epoch;
            }
            Action::StoreLease => {
                require(is_running)?;
                state.leases |= writer;
            }
            Action::Commit => {
                require(is_current && !state.is_manifest_lost)?;
                require(state.commit_count < MAX_COMMIT_COUNT)?;
                let skips_wait = self.mutation == Some(Mutation::CommitPrecedesLease);
                require(has_index(state.leases, epoch) || skips_wait)?;
                state.commit_count += 1;
                state.uncovered_writers |= writer;
            }
            Action::StorePoint => {
                require(is_current)?;
                state.point = (epoch, state.commit_count);
                state.uncovered_writers &= !writer;
            }
            Action::Close | Action::Die => {
                require(is_running)?;
                state.ended_writers |= writer;
                let may_release = !has_index(state.uncovered_writers, epoch)
                    || self.mutation == Some(Mutation::LeaseAlwaysReleased);
                if action == Action::Close && may_release {
                    state.leases &= !writer;
                }
            }
            Action::Collect => {
                require(has_index(state.leases, epoch) && !is_current && !state.is_manifest_lost)?;
                require(self.may_delete_lease(state, epoch))?;
                state.pending_deletes |= writer;
            }
            Action::DeleteLease => {
                require(has_index(state.pending_deletes, epoch))?;
                state.leases &= !writer;
            }
            Action::LoseManifest => state.is_manifest_lost = true,
            Action::Repair => {
                require(state.is_manifest_lost && state.leases >> state.point.0 == 0)?;
                state.rebuilt_count = Some(state.point.1);
            }
        }
        Some(())
    }
}

impl Model for RepairModel {
    type State = State;
    type Action = (u8, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State { leases: to_mask(0), ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        for action in [Open, StoreLease, Commit, StorePoint, Close, Die, Collect, DeleteLease] {
            actions.extend((0..WRITER_COUNT).map(|epoch| (epoch, action)));
        }
        actions.extend([(0, LoseManifest), (0, Repair)]);
    }

    fn next_state(&self, previous: &State, (epoch, action): Self::Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, epoch, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_COMMIT_IS_DISCARDED, |_, state: &State| {
                state.rebuilt_count.is_none_or(|count| count == state.commit_count)
            }),
            Property::sometimes("a repair follows a killed writer", |_, state: &State| {
                state.rebuilt_count == Some(MAX_COMMIT_COUNT) && state.uncovered_writers != 0
            }),
        ]
    }
}
