//! When a collector may ignore a lease, if the store's clock steps forward any number of times.
//!
//! One lease is renewed at any time or never. A collector may pause between any two steps, and may
//! be replaced by a process that remembers nothing. A PUT of the marker that was sent may be
//! applied at any later time, any number of times, and the marker may be swept at any time.

use stateright::{Model, Property};

use crate::require;

/// What the lease model assumes: a lease expires only after its lifetime has really passed.
pub const EXPIRY_FOLLOWS_THE_LIFETIME: &str = "a lease expires only after its lifetime";

const LIFETIME_TICKS: u8 = 2;
/// The sum of all steps. Long enough to cover the intervals before and after a marker.
const MAX_STEP_TICKS: u8 = 2 * LIFETIME_TICKS + 1;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// A lease expires as soon as it is overdue on the store's clock.
    StoreClockTrusted,
    /// Any marker confirms the expiry, however young it is.
    MarkerAgeIgnored,
    /// A marker counts although it belongs to an earlier renewal.
    EarlierMarkerAccepted,
    /// The age of a marker is measured only on the store's clock.
    MarkerHasNoOwnTime,
    /// The time at which a lease was first seen is kept across its renewals.
    ObservationKeptAfterRenewal,
    /// The collector reads its own clock after the lease.
    OwnClockReadLate,
}

/// The bounds and the variant to check.
#[derive(Clone, Copy, Debug)]
pub struct ExpiryModel {
    /// The last tick of real time.
    pub max_time: u8,
    /// Whether the store's clock steps at most once.
    pub has_single_step: bool,
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

/// A real time, which a process's monotonic clock shows too, and the store's time then.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Time {
    real: u8,
    store: u8,
}

/// The store's time of a renewal, and a real time at which a collector had read it.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Marker {
    renewed_at: u8,
    read_at: u8,
}

/// How the lease has expired.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Outcome {
    Observed,
    Marked,
    Premature,
}

/// The store and the collector.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    now: Time,
    renewed_at: Time,
    /// The marker, and the store's time of its PUT.
    marker: Option<(Marker, u8)>,
    sent_marker: Option<Marker>,
    round_started_at: Option<Time>,
    /// The renewal that this round has read.
    read_renewal: Option<Time>,
    /// The store's time of a renewal, and the real time at which it was first read.
    observation: Option<(u8, u8)>,
    outcome: Option<Outcome>,
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Both clocks advance.
    Tick,
    /// The store's clock alone advances by this many ticks.
    StepClock(u8),
    /// The store applies a renewal.
    Renew,
    /// The store applies a PUT of the marker.
    ApplyMarkerPut,
    /// The marker is deleted.
    SweepMarker,
    /// Another process becomes the collector.
    ReplaceCollector,
    /// The collector reads both clocks.
    StartRound,
    /// The collector reads the lease.
    ReadLease,
    /// The collector reads the marker, decides, and ends its round.
    Decide,
}

impl ExpiryModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn decide_expiry(&self, state: &mut State) -> Option<()> {
        let (started_at, renewal) = (state.round_started_at.take()?, state.read_renewal.take()?);
        let exceeds_lifetime = |start: u8, end: u8| end >= start + LIFETIME_TICKS;
        let is_late = self.has_mutation(Mutation::OwnClockReadLate);
        let own_time = if is_late { state.now.real } else { started_at.real };
        let is_observed = exceeds_lifetime(state.observation?.1, own_time)
            || self.has_mutation(Mutation::StoreClockTrusted);
        // The collectors share one clock here, so an early marker counts too.
        let marker = state.marker.filter(|(marker, _)| {
            marker.renewed_at == renewal.store || self.has_mutation(Mutation::EarlierMarkerAccepted)
        });
        let is_marked = marker.is_some_and(|(marker, stored_at)| {
            let is_old = exceeds_lifetime(marker.read_at, own_time)
                || self.has_mutation(Mutation::MarkerHasNoOwnTime);
            is_old && exceeds_lifetime(stored_at, started_at.store)
                || self.has_mutation(Mutation::MarkerAgeIgnored)
        });
        if marker.is_none() {
            state.sent_marker = Some(Marker { renewed_at: renewal.store, read_at: state.now.real });
        }
        state.outcome = match (is_observed, is_marked) {
            _ if !exceeds_lifetime(renewal.store, started_at.store) => None,
            (false, false) => None,
            _ if !exceeds_lifetime(renewal.real, started_at.real) => Some(Outcome::Premature),
            (true, _) => Some(Outcome::Observed),
            (false, true) => Some(Outcome::Marked),
        };
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        require(state.outcome.is_none())?;
        let now = state.now;
        match action {
            Action::Tick => {
                require(now.real < self.max_time)?;
                state.now = Time { real: now.real + 1, store: now.store + 1 };
            }
            Action::StepClock(tick_count) => {
                require(now.store + tick_count <= now.real + MAX_STEP_TICKS)?;
                require(!self.has_single_step || now.store == now.real)?;
                state.now.store += tick_count;
            }
            Action::Renew => state.renewed_at = now,
            Action::ApplyMarkerPut => state.marker = Some((state.sent_marker?, now.store)),
            Action::SweepMarker => state.marker = None,
            Action::ReplaceCollector => {
                (state.round_started_at, state.read_renewal, state.observation) =
                    (None, None, None);
            }
            Action::StartRound => state.round_started_at = state.round_started_at.or(Some(now)),
            Action::ReadLease => {
                require(state.round_started_at.is_some() && state.read_renewal.is_none())?;
                let renewal = *state.read_renewal.insert(state.renewed_at);
                let is_kept = self.has_mutation(Mutation::ObservationKeptAfterRenewal);
                let known = state.observation.filter(|known| known.0 == renewal.store || is_kept);
                state.observation = known.or(Some((renewal.store, now.real)));
            }
            Action::Decide => self.decide_expiry(state)?,
        }
        Some(())
    }
}

impl Model for ExpiryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Tick, Renew, ApplyMarkerPut, SweepMarker, ReplaceCollector]);
        actions.extend([StartRound, ReadLease, Decide]);
        actions.extend((1..=MAX_STEP_TICKS).map(StepClock));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(EXPIRY_FOLLOWS_THE_LIFETIME, |_, state: &State| {
                state.outcome != Some(Outcome::Premature)
            }),
            Property::sometimes("a running collector expires a lease", |_, state: &State| {
                state.outcome == Some(Outcome::Observed)
            }),
            Property::sometimes("a new collector expires a lease", |_, state: &State| {
                state.outcome == Some(Outcome::Marked)
            }),
        ]
    }
}
