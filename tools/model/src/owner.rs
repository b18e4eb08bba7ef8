//! Fencing on a store that accepts `If-Match` for a missing key.
//!
//! Writers open in the order of their epochs, and may pause between any two steps. The manifest may
//! be lost at any time. A PUT of the owner record may be applied at any later time.

use stateright::{Model, Property};

use crate::require;

/// No commit that was stored after a later writer had opened is acknowledged.
pub const FENCED_COMMIT_FAILS: &str = "a fenced writer's commit fails";

const WRITER_COUNT: usize = 3;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// A commit does not read the owner record.
    RecordNotRead,
    /// The PUT of the owner record has no condition.
    RecordIsUnconditional,
    /// A writer whose condition was false repeats the PUT without confirming its epoch.
    EpochNotConfirmed,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct OwnerModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    New,
    /// Has read this owner record.
    Prepared(usize),
    /// Has published its epoch, and sent a PUT that replaces this record.
    Recording(usize),
    /// That PUT has found this other record.
    Superseded(usize),
    Open,
    /// The store has applied a commit.
    Applied {
        was_fenced: bool,
    },
    Acknowledged {
        was_fenced: bool,
    },
}

/// The store and the writers, each of which is identified by its index.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct State {
    manifest_writer: Option<usize>,
    owner: usize,
    phases: [Phase; WRITER_COUNT],
    /// The condition of each writer's last PUT of the record.
    sent_records: [Option<usize>; WRITER_COUNT],
    last_published: usize,
    last_opened: usize,
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The writer makes its next request.
    Advance(usize),
    /// The store applies a late copy of the writer's PUT of the record.
    ApplyRecord(usize),
    /// The manifest is deleted.
    LoseManifest,
}

impl OwnerModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn apply_record(&self, state: &mut State, index: usize) -> Option<()> {
        let is_satisfied = state.sent_records[index]? == state.owner;
        require(is_satisfied || self.has_mutation(Mutation::RecordIsUnconditional))?;
        state.owner = index;
        Some(())
    }

    fn advance_writer(&self, state: &mut State, index: usize) -> Option<Phase> {
        Some(match state.phases[index] {
            Phase::New => Phase::Prepared(state.owner),
            Phase::Prepared(record) => {
                require(state.manifest_writer.is_some() && index == state.last_published + 1)?;
                (state.manifest_writer, state.last_published) = (Some(index), index);
                Phase::Recording(record)
            }
            Phase::Recording(record) => {
                state.sent_records[index] = Some(record);
                if self.apply_record(state, index).is_none() {
                    return Some(Phase::Superseded(state.owner));
                }
                state.last_opened = state.last_opened.max(index);
                Phase::Open
            }
            Phase::Superseded(record) => {
                let is_confirmed = state.manifest_writer == Some(index);
                require(is_confirmed || self.has_mutation(Mutation::EpochNotConfirmed))?;
                Phase::Recording(record)
            }
            Phase::Open => {
                require(*state.manifest_writer.get_or_insert(index) == index)?;
                Phase::Applied { was_fenced: state.last_opened > index }
            }
            Phase::Applied { was_fenced } => {
                require(state.owner == index || self.has_mutation(Mutation::RecordNotRead))?;
                Phase::Acknowledged { was_fenced }
            }
            Phase::Acknowledged { .. } => return None,
        })
    }
}

impl Model for OwnerModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            manifest_writer: Some(0),
            owner: 0,
            phases: [Phase::Open, Phase::New, Phase::New],
            sent_records: [None; WRITER_COUNT],
            last_published: 0,
            last_opened: 0,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..WRITER_COUNT).flat_map(|index| [Advance(index), ApplyRecord(index)]));
        actions.push(LoseManifest);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::Advance(index) => {
                state.phases[index] = self.advance_writer(&mut state, index)?
            }
            Action::ApplyRecord(index) => self.apply_record(&mut state, index)?,
            Action::LoseManifest => state.manifest_writer = None,
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FENCED_COMMIT_FAILS, |_, state: &State| {
                !state.phases.contains(&Phase::Acknowledged { was_fenced: true })
            }),
            Property::sometimes("a fenced writer recreates the manifest", |_, state: &State| {
                state.phases.contains(&Phase::Applied { was_fenced: true })
            }),
            Property::sometimes("every writer commits", |_, state: &State| {
                state.phases == [Phase::Acknowledged { was_fenced: false }; WRITER_COUNT]
            }),
        ]
    }
}
