//! A reader of a volume whose unrelated files a follower replaces, under any overlapping version numbers.
//!
//! The reader answers `min_version` from its last poll for [`FRESHNESS_BOUND`] ticks. A poll's reply
//! can be late, and the reader can keep its old files open after it has learned of the new ones.

use stateright::{Model, Property};

use crate::require;

/// Once the first copy is published, the replaced files meet no `min_version`.
pub const NO_REPLACED_ANSWER: &str = "replaced files meet no version of the source";

const FRESHNESS_BOUND: u8 = 2;
const MAX_TIME: u8 = 6;
const REPLACED_VERSION: u8 = 2;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// Readers ignore the mark of the takeover.
    MarkIgnored,
    /// The follower publishes before each reader must have seen the mark.
    FollowerDoesNotWait,
    /// A reader compares only the numbers of its open and of the reported version.
    SeriesNotCompared,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct SeriesModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

/// The target's manifest.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Manifest {
    #[default]
    Ordinary,
    /// Has the time of the takeover.
    Marked(u8),
    /// Has the source's version.
    Copied(u8),
}

/// The manifest that a poll has read, and when it was sent.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Poll {
    manifest: Manifest,
    sent_at: u8,
}

/// The target, and its reader.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    time: u8,
    manifest: Manifest,
    pending_poll: Option<Poll>,
    last_poll: Poll,
    has_source_files: bool,
    has_failed: bool,
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Time passes.
    Tick,
    /// The follower takes the target over, and marks its files.
    TakeOver,
    /// The follower publishes this version of the source.
    Publish(u8),
    /// The store answers a poll of the reader.
    SendPoll,
    /// The reader gets that answer.
    ReceivePoll,
    /// The reader opens the version of its last poll.
    Advance,
}

impl SeriesModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Whether the reader answers a request with a `min_version` of 1 without a further poll.
    fn accepts_request(&self, state: &State) -> bool {
        let is_comparable = match state.last_poll.manifest {
            Manifest::Ordinary => true,
            Manifest::Marked(_) => self.has_mutation(Mutation::MarkIgnored),
            Manifest::Copied(_) => {
                state.has_source_files || self.has_mutation(Mutation::SeriesNotCompared)
            }
        };
        is_comparable && !state.has_failed && state.time < state.last_poll.sent_at + FRESHNESS_BOUND
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match (action, state.manifest) {
            (Action::Tick, _) if state.time < MAX_TIME => state.time += 1,
            (Action::TakeOver, Manifest::Ordinary) => state.manifest = Manifest::Marked(state.time),
            (Action::Publish(version), Manifest::Marked(marked_at)) => {
                let has_waited = state.time >= marked_at + FRESHNESS_BOUND;
                require(has_waited || self.has_mutation(Mutation::FollowerDoesNotWait))?;
                state.manifest = Manifest::Copied(version);
            }
            (Action::SendPoll, manifest) => {
                state.pending_poll = Some(Poll { manifest, sent_at: state.time });
            }
            (Action::ReceivePoll, _) => {
                state.last_poll = state.pending_poll.take()?;
                state.has_failed |= !self.has_mutation(Mutation::SeriesNotCompared)
                    && matches!(state.last_poll.manifest, Manifest::Copied(..=REPLACED_VERSION));
            }
            (Action::Advance, _) => {
                let Manifest::Copied(version) = state.last_poll.manifest else { return None };
                state.has_source_files = version > REPLACED_VERSION;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for SeriesModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, TakeOver, SendPoll, ReceivePoll, Advance]);
        actions.extend((REPLACED_VERSION - 1..=REPLACED_VERSION + 1).map(Publish));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_REPLACED_ANSWER, |model: &Self, state: &State| {
                let is_copied = matches!(state.manifest, Manifest::Copied(_));
                !(is_copied && model.accepts_request(state)) || state.has_source_files
            }),
            Property::sometimes(
                "a running reader answers from the source",
                |model: &Self, state| model.accepts_request(state) && state.has_source_files,
            ),
        ]
    }
}
