//! Replication: followers, a promotion, and the loss of the source or the target.
//!
//! Two followers, which supervisors can have started with `--replace`, may pause between any two
//! steps. Each PUT that they have sent may be applied at any later time, any number of times. The
//! source commits, is collected, and can be rolled back or recreated. The target can be promoted,
//! or deleted and recreated.

use stateright::{Model, Property};

use crate::require;

/// A replica has one sync of the source, which continues from its previous one.
pub const REPLICA_ONLY_ADVANCES: &str = "a replica only advances";
/// A replica has no sync whose objects were collected before they were read.
pub const REPLICA_IS_INTACT: &str = "a replica is intact";
/// A replica is written only by followers.
pub const REPLICA_HAS_NO_WRITER: &str = "a replica has no writer";
/// No follower changes a promoted volume, or the next volume at the target's URL.
pub const SUCCESSOR_IS_INTACT: &str = "the replica's successor is intact";
/// A promoted volume accepts a version of the source as `min_version` only if it has that sync.
pub const NO_FOREIGN_VERSION: &str = "no lost version is accepted";

const FOLLOWER_COUNT: usize = 2;
const MAX_VERSION: u8 = 2;
const MAX_EPOCH: u8 = 3;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// A follower's commit replaces any manifest.
    CommitIsUnconditional,
    /// A follower may copy a version that it has read before its takeover.
    SourceReadBeforeTakeover,
    /// A follower compares only the numbers of the versions.
    HistoryNotChecked,
    /// A follower publishes what it has read, although the source's collector has deleted it.
    ExpiryIgnored,
    /// An ordinary writer may open a replica.
    WriterNotRefused,
    /// `--replace` is enough to follow into a promoted volume.
    PromotionNotChecked,
    /// A running follower opens the target again like a new process, with `--replace`.
    RetryIsNewProcess,
    /// A promoted volume continues the source's numbers.
    PromotionKeepsSeries,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct ReplicationModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

/// A sync of the source. A rollback or a recreation starts another history.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Sync {
    history: u8,
    version: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Kind {
    #[default]
    Replica,
    Promoted,
    /// The volume that was created after the replica's deletion.
    Recreated,
}

/// The target's manifest.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    kind: Kind,
    epoch: u8,
    sync: Sync,
    is_damaged: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Follower {
    /// The last manifest that it has published, which is the condition of its next PUT.
    head: Option<Manifest>,
    /// Whether it has ever opened the target, which binds it to that volume.
    is_bound: bool,
    /// The sync that it has leased.
    leased: Option<Sync>,
    /// The condition and the body of its last commit.
    sent: Option<(Manifest, Manifest)>,
}

/// Both stores, and the followers.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    source: Sync,
    /// The source's versions below this one have lost their objects.
    collected_version: u8,
    target: Manifest,
    followers: [Follower; FOLLOWER_COUNT],
    /// The manifest of the promotion or the recreation.
    successor: Option<Manifest>,
    /// The highest number of the source's series that the promoted volume accepts.
    accepted_version: u8,
    has_regressed: bool,
    has_foreign_writer: bool,
}

/// One atomic step, of the follower with the given index or of another process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The follower checks the target, and takes it over.
    Open,
    /// The follower leases the source's newest sync.
    Poll,
    /// The follower reads that sync, and sends its commit.
    Send,
    /// The store applies that PUT, and the follower learns of it.
    Apply,
    /// An outage ends the follower's session.
    Fail,
    /// The source's writer commits.
    Commit,
    /// The source's collector deletes the old versions, whose leases have expired.
    Collect,
    /// The source is rolled back, or deleted and recreated.
    ReplaceSource,
    /// `pailfs promote` takes the target over.
    Promote,
    /// An ordinary writer opens the target, and commits.
    Write,
    /// The target is deleted, and an ordinary volume is created at its URL.
    RecreateTarget,
}

impl ReplicationModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn apply_follower_action(&self, state: &mut State, index: usize, action: Action) -> Option<()> {
        let (target, follower) = (&mut state.target, &mut state.followers[index]);
        match action {
            Action::Open => {
                require(follower.head.is_none() && target.epoch < MAX_EPOCH)?;
                require(match target.kind {
                    Kind::Replica => true,
                    Kind::Promoted => self.has_mutation(Mutation::PromotionNotChecked),
                    // A new process rightly replaces that volume, which is another model's start.
                    Kind::Recreated => {
                        follower.is_bound && self.has_mutation(Mutation::RetryIsNewProcess)
                    }
                })?;
                *target = Manifest { kind: Kind::Replica, epoch: target.epoch + 1, ..*target };
                (follower.head, follower.is_bound) = (Some(*target), true);
                follower.leased.take_if(|_| !self.has_mutation(Mutation::SourceReadBeforeTakeover));
            }
            Action::Poll => follower.leased = Some(state.source),
            Action::Send => {
                let (head, sync) = follower.head.zip(follower.leased)?;
                let is_collected = sync.version < state.collected_version;
                require(!is_collected || self.has_mutation(Mutation::ExpiryIgnored))?;
                require(sync.version != head.sync.version)?;
                // The check reads the source's newest manifest, and not the leased one.
                let is_continued =
                    [sync, state.source].iter().all(|source| source.history == head.sync.history);
                let has_higher_number = sync.version > head.sync.version;
                require(
                    is_continued
                        || has_higher_number && self.has_mutation(Mutation::HistoryNotChecked),
                )?;
                follower.sent = Some((head, Manifest { sync, is_damaged: is_collected, ..head }));
            }
            Action::Apply => {
                let (condition, body) = follower.sent?;
                require(
                    condition == *target || self.has_mutation(Mutation::CommitIsUnconditional),
                )?;
                state.has_regressed |= body.sync.history != target.sync.history
                    || body.sync.version < target.sync.version;
                *target = body;
                follower.head =
                    follower.head.map(|head| if head == condition { body } else { head });
            }
            _ => follower.head = None,
        }
        Some(())
    }

    fn apply_action(&self, state: &mut State, index: usize, action: Action) -> Option<()> {
        let State { source, target, .. } = state;
        match action {
            Action::Commit => {
                require(source.version < MAX_VERSION)?;
                source.version += 1;
            }
            Action::Collect => state.collected_version = source.version,
            Action::ReplaceSource => {
                require(source.history == 0)?;
                (*source, state.collected_version) = (Sync { history: 1, version: 0 }, 0);
            }
            Action::Promote | Action::RecreateTarget => {
                require(state.successor.is_none())?;
                let kind = if action == Action::Promote { Kind::Promoted } else { Kind::Recreated };
                *target = Manifest { kind, epoch: target.epoch + 1, ..*target };
                (state.successor, state.accepted_version) = (Some(*target), target.sync.version);
            }
            Action::Write if target.kind == Kind::Replica => {
                state.has_foreign_writer |= self.has_mutation(Mutation::WriterNotRefused);
            }
            Action::Write => {
                require(self.has_mutation(Mutation::PromotionKeepsSeries))?;
                state.accepted_version = target.sync.version + 1;
            }
            _ => self.apply_follower_action(state, index, action)?,
        }
        Some(())
    }
}

impl Model for ReplicationModel {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        for action in [Open, Poll, Send, Apply, Fail] {
            actions.extend((0..FOLLOWER_COUNT).map(|index| (index, action)));
        }
        let others = [Commit, Collect, ReplaceSource, Promote, Write, RecreateTarget];
        actions.extend(others.map(|action| (0, action)));
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, index, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(REPLICA_ONLY_ADVANCES, |_, state: &State| !state.has_regressed),
            Property::always(REPLICA_IS_INTACT, |_, state: &State| !state.target.is_damaged),
            Property::always(REPLICA_HAS_NO_WRITER, |_, state: &State| !state.has_foreign_writer),
            Property::always(SUCCESSOR_IS_INTACT, |_, state: &State| {
                state.successor.is_none_or(|successor| successor == state.target)
            }),
            Property::always(NO_FOREIGN_VERSION, |_, state: &State| {
                state.successor.is_none_or(|kept| state.accepted_version <= kept.sync.version)
            }),
            Property::sometimes("a commit is in flight after the promotion", |_, state: &State| {
                let is_later =
                    |(_, body): (_, Manifest)| body.sync.version > state.target.sync.version;
                state.target.kind == Kind::Promoted && state.followers[0].sent.is_some_and(is_later)
            }),
            Property::sometimes("the replica has the last version", |_, state: &State| {
                state.target.sync.version == MAX_VERSION
            }),
        ]
    }
}
