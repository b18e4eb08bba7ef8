//! The staleness of a replica's reader, from the records of its follower.
//!
//! Time is the order of the steps. The follower's clock has an unknown offset, so the reader can use
//! only differences of its times. A PUT may be applied late and repeatedly, and its reply may be late.

use stateright::{Model, Property};

use crate::require;

/// The reader's version has every commit that completed before the time that it has confirmed.
pub const CONFIRMATION_IS_TRUE: &str = "a confirmation is true";

const RECORD_COUNT: usize = 3;
const MAX_TIME: i8 = 2;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// A late copy of a record can replace a later one.
    RecordIsUnconditional,
    /// The reader takes a new record for one that was created after its previous poll.
    PutIsAssumedPrompt,
    /// The reader applies a record to a manifest that is older than the one that it names.
    VersionNotCompared,
    /// A record confirms the replica as of its creation, and not as of the poll of the source.
    RecordConfirmsItself,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct LagModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Record {
    created_at: i8,
    /// When the PUT of the previous record was acknowledged.
    stored_at: i8,
    has_commit: bool,
    confirmed_at: i8,
}

/// The follower, the replica's store and one reader. The source has one commit.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    time: i8,
    committed_at: Option<i8>,
    /// Whether the replica has the commit, and when the follower last polled the source.
    replica: (bool, i8),
    /// The record with sequence number *n* has index *n* - 1.
    sent_records: [Option<Record>; RECORD_COUNT],
    /// The last acknowledged sequence number, and the time of that.
    acknowledgement: (usize, i8),
    stored_sequence: usize,
    /// The time of the last poll that has returned each sequence number.
    observations: [Option<i8>; RECORD_COUNT + 1],
    reader_has_commit: bool,
    /// Whether the reader has ever confirmed a time, and whether that was wrong.
    outcome: (bool, bool),
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Time passes.
    Tick,
    /// The source's commit completes.
    Commit,
    /// The follower polls the source, and publishes what it has found.
    Copy,
    /// The follower sends its next record.
    Send,
    /// The store applies the PUT of the record with this sequence number.
    Apply(usize),
    /// The follower gets the reply.
    Acknowledge,
    /// The reader polls the manifest.
    PollManifest,
    /// The reader polls the record.
    PollRecord,
}

impl LagModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns the time as of which the stored record confirms the reader's version.
    fn find_confirmation(&self, state: &State) -> Option<i8> {
        let sequence = state.stored_sequence;
        let record = state.sent_records[sequence.checked_sub(1)?]?;
        let is_applicable = state.reader_has_commit || !record.has_commit;
        require(is_applicable || self.has_mutation(Mutation::VersionNotCompared))?;
        let (earlier_count, follower_time) = match self.has_mutation(Mutation::PutIsAssumedPrompt) {
            true => (sequence, record.created_at),
            false => (sequence - 1, record.stored_at),
        };
        let reader_time = state.observations[..earlier_count].iter().flatten().max()?;
        Some(reader_time + (record.confirmed_at - follower_time))
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let (now, (last_sequence, stored_at)) = (state.time, state.acknowledgement);
        match action {
            Action::Tick => state.time = (now + 1).min(MAX_TIME),
            Action::Commit => state.committed_at = state.committed_at.or(Some(now)),
            Action::Copy => state.replica = (state.committed_at.is_some(), now),
            Action::Send => {
                let (has_commit, polled_at) = state.replica;
                let confirms_itself = self.has_mutation(Mutation::RecordConfirmsItself);
                let confirmed_at = if confirms_itself { now } else { polled_at };
                let record = Record { created_at: now, stored_at, has_commit, confirmed_at };
                state.sent_records.get_mut(last_sequence)?.get_or_insert(record);
            }
            Action::Apply(sequence) => {
                state.sent_records[sequence - 1]?;
                let is_next = sequence == state.stored_sequence + 1;
                require(is_next || self.has_mutation(Mutation::RecordIsUnconditional))?;
                state.stored_sequence = sequence;
            }
            Action::Acknowledge => {
                require(state.stored_sequence > last_sequence)?;
                state.acknowledgement = (state.stored_sequence, now);
            }
            Action::PollManifest => state.reader_has_commit = state.replica.0,
            Action::PollRecord => {
                if let Some(confirmed_at) = self.find_confirmation(state) {
                    let is_required = state.committed_at.is_some_and(|time| time < confirmed_at);
                    state.outcome =
                        (true, state.outcome.1 || is_required && !state.reader_has_commit);
                }
                state.observations[state.stored_sequence] = Some(now);
            }
        }
        Some(())
    }
}

impl Model for LagModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, Commit, Copy, Send, Acknowledge, PollManifest, PollRecord]);
        actions.extend((1..=RECORD_COUNT).map(Apply));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CONFIRMATION_IS_TRUE, |_, state: &State| !state.outcome.1),
            Property::sometimes("the reader confirms a time", |_, state: &State| state.outcome.0),
        ]
    }
}
