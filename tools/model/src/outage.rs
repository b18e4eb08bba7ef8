//! A reader in an outage that outlasts its lease.
//!
//! The file has one chunk, and version `v` stores content `v` for it in object `v`. The reader adopts
//! versions without downloading them. Its lease can lapse at any step, after which the collector
//! may delete every superseded object. The cache can evict at any step.

use stateright::{Model, Property};

use crate::{Mask, has_index, require, to_mask};

/// A read returns the content of its version, or an error.
pub const READ_HAS_CONTENT_OF_ITS_VERSION: &str = "a read has the content of its version";
/// While the store is reachable, a request gets a version that a lease protects.
pub const REACHABLE_STORE_REQUIRES_LEASE: &str = "a reachable store requires a lease";
/// No request gets an older version than an earlier request did.
pub const VERSION_NEVER_DECREASES: &str = "the version never decreases";
/// In an outage, a request and its read succeed if the last version that was handed out is cached.
pub const CACHED_VERSION_ANSWERS: &str = "a cached version answers in an outage";

const VERSION_COUNT: u8 = 3;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// The cache is searched by the chunk's position, and not by its hash.
    CacheIgnoresHash,
    /// An object that is missing is read as a hole.
    MissingObjectIsHole,
    /// A request needs no lease, even if the store is reachable.
    LeaseNeverRequired,
    /// A request needs a lease, even in an outage.
    LeaseAlwaysRequired,
    /// A request in an outage gets the newest adopted version.
    NoFallback,
    /// The fallback stays after a later version has been handed out.
    FallbackNotReplaced,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct OutageModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

/// The store, the reader and its client.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    store_version: u8,
    deleted_objects: Mask,
    is_outage: bool,
    /// The oldest version that the reader's lease protects.
    lease: Option<u8>,
    /// The newest version that the reader has adopted.
    latest: u8,
    fallback: u8,
    cached_contents: Mask,
    /// The version of the client's last request.
    client_version: u8,
    has_wrong_read: bool,
    has_unleased_request: bool,
    has_decreased: bool,
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The writer, which the outage need not affect, publishes a version.
    Commit,
    /// The outage begins or ends.
    ToggleOutage,
    /// The lease ends, by expiry or for dormancy.
    EndLease,
    /// The collector deletes what no lease protects.
    Collect,
    /// The reader takes a lease if it has none, and adopts the newest version.
    Poll,
    /// The cache evicts this content.
    Evict(u8),
    /// The client gets a version.
    Request,
    /// The client reads the chunk of its version.
    Read,
}

impl OutageModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns the version that a request gets, or `None` if it waits or fails.
    fn choose_version(&self, state: &State) -> Option<u8> {
        let needs_lease = !state.is_outage && !self.has_mutation(Mutation::LeaseNeverRequired)
            || self.has_mutation(Mutation::LeaseAlwaysRequired);
        require(state.lease.is_some() || !needs_lease)?;
        let uses_fallback = state.is_outage && !self.has_mutation(Mutation::NoFallback);
        Some(if uses_fallback { state.fallback } else { state.latest })
    }

    /// Returns the content that a read of `version` gets, or `None` for an error.
    fn read_content(&self, state: &State, version: u8) -> Option<u8> {
        let is_match = |&content: &u8| {
            has_index(state.cached_contents, content)
                && (content == version || self.has_mutation(Mutation::CacheIgnoresHash))
        };
        (0..VERSION_COUNT).find(is_match).or_else(|| {
            require(!state.is_outage)?;
            if has_index(state.deleted_objects, version) {
                return self.has_mutation(Mutation::MissingObjectIsHole).then_some(VERSION_COUNT);
            }
            Some(version)
        })
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Commit => {
                require(state.store_version + 1 < VERSION_COUNT)?;
                state.store_version += 1;
            }
            Action::ToggleOutage => state.is_outage = !state.is_outage,
            Action::EndLease => state.lease = None,
            Action::Collect => {
                state.deleted_objects |= to_mask(state.lease.unwrap_or(state.store_version)) - 1;
            }
            Action::Poll => {
                require(!state.is_outage)?;
                state.lease.get_or_insert(state.store_version);
                state.latest = state.store_version;
            }
            Action::Evict(content) => state.cached_contents &= !to_mask(content),
            Action::Request => {
                let version = self.choose_version(state)?;
                let is_leased = state.lease.is_some_and(|oldest| oldest <= version);
                state.has_unleased_request |= !state.is_outage && !is_leased;
                state.has_decreased |= version < state.client_version;
                state.client_version = version;
                if !self.has_mutation(Mutation::FallbackNotReplaced) {
                    state.fallback = version;
                }
            }
            Action::Read => {
                let content = self.read_content(state, state.client_version)?;
                state.has_wrong_read |= content != state.client_version;
                state.cached_contents |= to_mask(content);
            }
        }
        Some(())
    }
}

impl Model for OutageModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { lease: Some(0), ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, ToggleOutage, EndLease, Collect, Poll, Request, Read]);
        actions.extend((0..VERSION_COUNT).map(Evict));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(READ_HAS_CONTENT_OF_ITS_VERSION, |_, state: &State| {
                !state.has_wrong_read
            }),
            Property::always(REACHABLE_STORE_REQUIRES_LEASE, |_, state: &State| {
                !state.has_unleased_request
            }),
            Property::always(VERSION_NEVER_DECREASES, |_, state: &State| !state.has_decreased),
            Property::always(CACHED_VERSION_ANSWERS, |model: &Self, state: &State| {
                let version = model.choose_version(state);
                !(state.is_outage && has_index(state.cached_contents, state.client_version))
                    || version.and_then(|version| model.read_content(state, version)).is_some()
            }),
            Property::sometimes("a collected version is read", |model: &Self, state: &State| {
                has_index(state.deleted_objects, state.client_version)
                    && model.read_content(state, state.client_version).is_some()
            }),
        ]
    }
}
