//! Whether the minimum age protects a reader that holds no lease.
//!
//! A writer publishes versions, and an operator raises and lowers the minimum age. The reader's
//! poll and its reply can each take any time, and the collector may pause between any two steps.
//! The collector knows when each version was published, which is more than its time marks tell it.

use stateright::{Model, Property};

use crate::require;

/// The reader's promise.
pub const USED_VERSION_IS_KEPT: &str = "a version within its term is not collected";

const VERSION_COUNT: usize = 3;
const MAX_MIN_AGE: u8 = 2;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// A term starts when the reply arrives, and not when the poll was sent.
    TermStartsAtReply,
    /// A poll extends the terms of the older versions too, as the renewal of a lease does.
    PollExtendsOlderTerms,
    /// A lowered minimum age applies to the versions before the change too.
    PreviousMinAgeIgnored,
    /// The collector counts a version's age from its publication, and not from its successor's.
    AgeStartsAtPublication,
    /// The collector reads the settings before the version that bounds its round.
    SettingsReadEarly,
}

/// The bounds and the variant to check.
#[derive(Clone, Copy, Debug)]
pub struct LeaselessModel {
    /// The last tick.
    pub max_time: u8,
    /// How often the operator changes the minimum age.
    pub max_change_count: u8,
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Settings {
    min_age: u8,
    /// For each value of the minimum age that has been lowered, the last version that keeps it.
    last_versions: [Option<u8>; MAX_MIN_AGE as usize + 1],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Poll {
    sent_at: u8,
    /// The version and the minimum age.
    reply: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Round {
    /// The time, and the version that was read after it.
    basis: Option<(u8, u8)>,
    settings: Option<Settings>,
}

/// The store, the reader and the collector.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    now: u8,
    version: u8,
    published_at: [u8; VERSION_COUNT],
    settings: Settings,
    change_count: u8,
    /// The objects of the versions below this are deleted.
    oldest_version: u8,
    poll: Option<Poll>,
    /// The reader uses each version before this tick.
    term_ends: [u8; VERSION_COUNT],
    round: Round,
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Time advances.
    Tick,
    /// The writer publishes a version.
    Publish,
    /// The operator sets the minimum age to this many ticks.
    SetMinAge(u8),
    /// The reader sends a poll.
    SendPoll,
    /// The store answers the poll.
    AnswerPoll,
    /// The reader handles the reply.
    ReceiveReply,
    /// The collector reads the time and the version.
    ReadBasis,
    /// The collector reads the settings.
    ReadSettings,
    /// The collector deletes what its round allows.
    Collect,
}

impl LeaselessModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn receive_reply(&self, state: &mut State) -> Option<()> {
        let Poll { sent_at, reply } = state.poll.take()?;
        let (version, min_age) = reply?;
        let start =
            if self.has_mutation(Mutation::TermStartsAtReply) { state.now } else { sent_at };
        let extends_older = self.has_mutation(Mutation::PollExtendsOlderTerms);
        for (index, end) in (0..).zip(&mut state.term_ends) {
            if index == version || extends_older && index < version && *end > state.now {
                *end = (start + min_age).max(*end);
            }
        }
        Some(())
    }

    fn collect_versions(&self, state: &mut State) -> Option<()> {
        let Round { basis, settings } = std::mem::take(&mut state.round);
        let ((time, basis_version), settings) = (basis?, settings?);
        let offset = u8::from(self.has_mutation(Mutation::AgeStartsAtPublication));
        let find_aged_version = |age: u8| {
            let is_aged = |version: &u8| state.published_at[usize::from(*version)] + age <= time;
            (0..=basis_version).rfind(is_aged).map_or(0, |version| version + offset)
        };
        let mut oldest_version = find_aged_version(settings.min_age).min(basis_version);
        for (age, last_version) in (0..).zip(settings.last_versions) {
            if last_version.is_some_and(|last_version| find_aged_version(age) <= last_version) {
                oldest_version = oldest_version.min(find_aged_version(age));
            }
        }
        state.oldest_version = state.oldest_version.max(oldest_version);
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let reads_settings_early = self.has_mutation(Mutation::SettingsReadEarly);
        match action {
            Action::Tick => {
                require(state.now < self.max_time)?;
                state.now += 1;
            }
            Action::Publish => {
                state.version += 1;
                *state.published_at.get_mut(usize::from(state.version))? = state.now;
            }
            Action::SetMinAge(min_age) => {
                let previous = std::mem::replace(&mut state.settings.min_age, min_age);
                require(min_age != previous && state.change_count < self.max_change_count)?;
                state.change_count += 1;
                if min_age < previous && !self.has_mutation(Mutation::PreviousMinAgeIgnored) {
                    state.settings.last_versions[usize::from(previous)] = Some(state.version);
                }
            }
            Action::SendPoll => state.poll = Some(Poll { sent_at: state.now, reply: None }),
            Action::AnswerPoll => {
                state.poll.as_mut()?.reply.get_or_insert((state.version, state.settings.min_age));
            }
            Action::ReceiveReply => self.receive_reply(state)?,
            Action::ReadBasis => {
                state.round.basis.get_or_insert((state.now, state.version));
            }
            Action::ReadSettings => {
                require(state.round.basis.is_some() != reads_settings_early)?;
                state.round.settings.get_or_insert(state.settings);
            }
            Action::Collect => self.collect_versions(state)?,
        }
        Some(())
    }
}

impl State {
    fn is_used(&self, version: u8) -> bool {
        self.now < self.term_ends[usize::from(version)]
    }
}

impl Model for LeaselessModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, Publish, SendPoll, AnswerPoll, ReceiveReply]);
        actions.extend([ReadBasis, ReadSettings, Collect]);
        actions.extend((0..=MAX_MIN_AGE).map(SetMinAge));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(USED_VERSION_IS_KEPT, |_, state: &State| {
                !(0..state.oldest_version).any(|version| state.is_used(version))
            }),
            Property::sometimes(
                "a superseded version is used beside a collection",
                |_, state: &State| {
                    state.oldest_version == 1 && state.version == 2 && state.is_used(1)
                },
            ),
            Property::sometimes("collection continues after a lowering", |_, state: &State| {
                state.oldest_version == 2 && state.settings.last_versions[2] == Some(1)
            }),
        ]
    }
}
