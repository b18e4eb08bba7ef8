//! Fencing and reading on a store that accepts `If-Match` for a missing key.
//!
//! Writers open in the order of their epochs, commit once, and may pause between any two steps. The
//! manifest may be lost at any time. A copy of each PUT may be applied at any later time.

use stateright::{Model, Property};

use crate::{Mask, require, to_mask};

/// No commit that was stored after a later writer had opened is acknowledged.
pub const FENCED_COMMIT_FAILS: &str = "a fenced writer's commit fails";
/// A manifest that a reader accepts has every acknowledged commit.
pub const READER_MISSES_NO_COMMIT: &str = "a reader misses no commit";

const WRITER_COUNT: usize = 3;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// A commit does not replace the owner record.
    RecordNotAdvanced,
    /// The PUT of the owner record has no condition.
    RecordIsUnconditional,
    /// A writer replaces a record from which its manifest does not continue.
    AncestryNotChecked,
    /// A reader does not read the owner record.
    RecordNotRead,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct OwnerModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

/// A manifest is the set of its changes: bit `2 * index` is a writer's open, and the next its commit.
type Manifest = Mask;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    New,
    /// Has read the record, and is about to read the manifest.
    Prepared,
    /// Is about to publish its next change.
    Publishing,
    /// Has published it, and is about to replace the record.
    Recording,
    Acknowledged,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Put {
    condition: Manifest,
    content: Manifest,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Writer {
    phase: Phase,
    is_open: bool,
    was_fenced: bool,
    manifest: Manifest,
    record: Manifest,
    /// The PUTs of its open and of its commit.
    sent_manifests: [Option<Put>; 2],
    sent_records: [Option<Put>; 2],
}

/// The store and the writers, each of which is identified by its index.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    manifest: Option<Manifest>,
    owner: Manifest,
    writers: [Writer; WRITER_COUNT],
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The writer makes its next request.
    Advance(usize),
    /// The store applies a late copy of the writer's first or second PUT of the manifest.
    ApplyManifest(usize, usize),
    /// The same, for the record.
    ApplyRecord(usize, usize),
    /// The manifest is deleted.
    LoseManifest,
}

fn is_descendant(manifest: Manifest, ancestor: Manifest) -> bool {
    manifest & ancestor == ancestor
}

fn apply_manifest(state: &mut State, put: Put) -> Option<()> {
    require(state.manifest.is_none_or(|manifest| manifest == put.condition))?;
    state.manifest = Some(put.content);
    Some(())
}

impl OwnerModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn apply_record(&self, state: &mut State, put: Put) -> Option<()> {
        require(
            put.condition == state.owner || self.has_mutation(Mutation::RecordIsUnconditional),
        )?;
        state.owner = put.content;
        Some(())
    }

    fn advance_writer(&self, state: &mut State, index: usize) -> Option<Writer> {
        let mut writer = state.writers[index];
        let step = usize::from(writer.is_open);
        writer.phase = match writer.phase {
            Phase::New => {
                writer.record = state.owner;
                Phase::Prepared
            }
            Phase::Prepared => {
                require(state.writers[index - 1].sent_manifests[0].is_some() || index == 1)?;
                writer.manifest = state.manifest?;
                Phase::Publishing
            }
            Phase::Publishing => {
                let content = writer.manifest | to_mask((2 * index + step) as u8);
                let put = Put { condition: writer.manifest, content };
                apply_manifest(state, put)?;
                (writer.manifest, writer.sent_manifests[step]) = (content, Some(put));
                writer.was_fenced = state.writers[index + 1..].iter().any(|later| later.is_open);
                match writer.is_open && self.has_mutation(Mutation::RecordNotAdvanced) {
                    true => Phase::Acknowledged,
                    false => Phase::Recording,
                }
            }
            Phase::Recording => {
                let is_checked = !self.has_mutation(Mutation::AncestryNotChecked);
                require(!is_checked || is_descendant(writer.manifest, writer.record))?;
                let put = Put { condition: writer.record, content: writer.manifest };
                writer.sent_records[step] = Some(put);
                let is_applied = self.apply_record(state, put).is_some();
                (writer.record, writer.is_open) = (state.owner, writer.is_open || is_applied);
                match (is_applied, step) {
                    (false, _) => Phase::Recording,
                    (true, 0) => Phase::Publishing,
                    (true, _) => Phase::Acknowledged,
                }
            }
            Phase::Acknowledged => return None,
        };
        Some(writer)
    }
}

impl Model for OwnerModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { manifest: Some(0), ..State::default() };
        state.writers[0] = Writer { phase: Phase::Publishing, is_open: true, ..Writer::default() };
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for index in 0..WRITER_COUNT {
            actions.push(Advance(index));
            actions.extend(
                (0..2).flat_map(|step| [ApplyManifest(index, step), ApplyRecord(index, step)]),
            );
        }
        actions.push(LoseManifest);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::Advance(index) => {
                state.writers[index] = self.advance_writer(&mut state, index)?
            }
            Action::ApplyManifest(index, step) => {
                apply_manifest(&mut state, previous.writers[index].sent_manifests[step]?)?
            }
            Action::ApplyRecord(index, step) => {
                self.apply_record(&mut state, previous.writers[index].sent_records[step]?)?
            }
            Action::LoseManifest => state.manifest = None,
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FENCED_COMMIT_FAILS, |_, state: &State| {
                !state.writers.iter().any(|w| w.phase == Phase::Acknowledged && w.was_fenced)
            }),
            Property::always(READER_MISSES_NO_COMMIT, |model: &Self, state: &State| {
                let accepted = state.manifest.filter(|&manifest| {
                    is_descendant(manifest, state.owner)
                        || model.has_mutation(Mutation::RecordNotRead)
                });
                let mut acknowledged =
                    state.writers.iter().filter(|w| w.phase == Phase::Acknowledged);
                accepted.is_none_or(|manifest| {
                    acknowledged.all(|w| is_descendant(manifest, w.manifest))
                })
            }),
            Property::sometimes("a fenced writer recreates the manifest", |_, state: &State| {
                state.writers.iter().any(|writer| writer.is_open && writer.was_fenced)
            }),
            Property::sometimes("every writer commits", |_, state: &State| {
                state.writers.iter().all(|writer| writer.phase == Phase::Acknowledged)
            }),
        ]
    }
}
