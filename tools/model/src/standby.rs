//! Which writer a standby may replace.
//!
//! Each process starts as a standby, on an absent volume. It reads the manifest, reads the
//! heartbeat, decides, and sends its takeover, and may pause between any two of these steps. A
//! writer may commit, close or die at any time, and its record of a close may be applied at any
//! later time. The timeout is abstract: it can expire only for a writer that is dead, unless
//! `has_false_timeouts`. [`crate::commit`] shows that a takeover is safe in either case.

use stateright::{Model, Property};

use crate::require;

/// With accurate timeouts, no race between standbys replaces a live writer.
pub const LIVE_WRITER_IS_KEPT: &str = "no standby replaces a live writer";
/// Even with false timeouts, a commit after the standby's last read cancels its takeover.
pub const TAKEOVER_REPLACES_THE_JUDGED_VERSION: &str = "a takeover replaces the judged version";

const PROCESS_COUNT: usize = 3;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// The takeover replaces whichever manifest is current, as that of `if_active="fence"` does.
    UnconditionalTakeover,
    /// The takeover is conditional on the judged writer, and not on its version.
    ConditionalOnWriter,
    /// A record of a close counts, whichever writer it names.
    CloseOfAnyWriter,
}

/// The bounds and the variant to check.
#[derive(Clone, Copy, Debug)]
pub struct StandbyModel {
    /// The last version that a commit creates.
    pub max_version: u8,
    /// Whether a timeout can expire for a live writer.
    pub has_false_timeouts: bool,
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

/// Version 0, which has no writer, is an absent volume.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    version: u8,
    writer: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Waiting,
    Observing(Manifest),
    /// Has found the writer of this manifest inactive.
    Judged(Manifest),
    Writing,
    Closed,
    Dead,
}

/// The store and the processes.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    manifest: Manifest,
    /// The writer that the heartbeat object reports as closed.
    closed_writer: Option<usize>,
    phases: [Phase; PROCESS_COUNT],
    has_replaced_live_writer: bool,
    has_replaced_other_version: bool,
    has_lost_race: bool,
}

/// One atomic step of a process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// A standby reads the manifest.
    ReadManifest,
    /// A standby finds no volume, or the record of a close.
    FindClosed,
    /// A standby's timeout expires.
    TimeOut,
    /// The store decides a standby's conditional PUT.
    TakeOver,
    /// The writer publishes a version.
    Commit,
    /// The writer ends, and sends the record of its close.
    Close,
    /// The store applies that record.
    ApplyClose,
    /// The writer is killed.
    Die,
}

impl StandbyModel {
    fn take_over(&self, state: &mut State, index: usize, judged: Manifest) {
        let current = state.manifest;
        let is_satisfied = match self.mutation {
            Some(Mutation::UnconditionalTakeover) => true,
            Some(Mutation::ConditionalOnWriter) => current.writer == judged.writer,
            _ => current.version == judged.version,
        };
        if !is_satisfied {
            (state.phases[index], state.has_lost_race) = (Phase::Waiting, true);
            return;
        }
        state.has_replaced_live_writer |=
            current.writer.is_some_and(|writer| state.phases[writer] == Phase::Writing);
        state.has_replaced_other_version |= current != judged;
        state.manifest = Manifest { version: current.version + 1, writer: Some(index) };
        state.phases[index] = Phase::Writing;
    }

    fn apply_action(&self, state: &mut State, index: usize, action: Action) -> Option<()> {
        match (action, state.phases[index]) {
            (Action::ReadManifest, Phase::Waiting | Phase::Observing(_)) => {
                state.phases[index] = Phase::Observing(state.manifest);
            }
            (Action::FindClosed, Phase::Observing(manifest)) => {
                let accepts_any = self.mutation == Some(Mutation::CloseOfAnyWriter);
                let is_closed = state.closed_writer == manifest.writer
                    || accepts_any && state.closed_writer.is_some();
                require(manifest.writer.is_none() || is_closed)?;
                state.phases[index] = Phase::Judged(manifest);
            }
            (Action::TimeOut, Phase::Observing(manifest)) => {
                require(
                    self.has_false_timeouts || state.phases[manifest.writer?] != Phase::Writing,
                )?;
                state.phases[index] = Phase::Judged(manifest);
            }
            (Action::TakeOver, Phase::Judged(judged)) => self.take_over(state, index, judged),
            (Action::Commit, Phase::Writing) => {
                let Manifest { version, writer } = state.manifest;
                require(writer == Some(index) && version < self.max_version)?;
                state.manifest.version += 1;
            }
            (Action::Close, Phase::Writing) => state.phases[index] = Phase::Closed,
            (Action::ApplyClose, Phase::Closed) => state.closed_writer = Some(index),
            (Action::Die, Phase::Writing) => state.phases[index] = Phase::Dead,
            _ => return None,
        }
        Some(())
    }
}

impl Model for StandbyModel {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        for action in [ReadManifest, FindClosed, TimeOut, TakeOver, Commit, Close, ApplyClose, Die]
        {
            actions.extend((0..PROCESS_COUNT).map(|index| (index, action)));
        }
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, index, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LIVE_WRITER_IS_KEPT, |model: &Self, state: &State| {
                model.has_false_timeouts || !state.has_replaced_live_writer
            }),
            Property::always(TAKEOVER_REPLACES_THE_JUDGED_VERSION, |_, state: &State| {
                !state.has_replaced_other_version
            }),
            Property::sometimes("a standby loses a race and writes later", |_, state: &State| {
                state.has_lost_race && state.phases.iter().all(|phase| *phase == Phase::Dead)
            }),
        ]
    }
}
