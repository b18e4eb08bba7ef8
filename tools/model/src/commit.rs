//! Opening, committing and fencing over an unreliable network.
//!
//! The store may apply a sent PUT at any later time, any number of times or never, which covers
//! lost, late and duplicated requests and lost replies. An ETag is the manifest body, as with MD5.
//! A takeover counts from the moment that the store applies it, which is the strictest reading.

use stateright::{Model, Property};

use crate::{Mask, require, to_mask};

/// Every sync that returned success is in the stored manifest.
pub const ACKNOWLEDGED_SYNC_IS_DURABLE: &str = "an acknowledged sync is durable";
/// A sync that was reported as definitely not committed is never in the stored manifest.
pub const REJECTED_SYNC_IS_INVISIBLE: &str = "a rejected sync is never visible";
/// A sync that starts after a newer writer has opened fails, even with nothing to write.
pub const STALE_SYNC_FAILS: &str = "a sync that starts after a takeover fails";
/// The store applies no commit of an older writer after a newer writer has opened.
pub const STALE_COMMIT_IS_INVISIBLE: &str = "no commit of a replaced writer is applied";
/// No two writers complete their open with the same epoch.
pub const EPOCH_HAS_ONE_WRITER: &str = "an epoch has one writer";

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// Commits are sent without `If-Match`.
    UnconditionalPut,
    /// Ownership is decided by the epoch instead of the writer id.
    OwnershipByEpoch,
    /// A sync with nothing to write succeeds without a GET.
    EmptySyncSkipsCheck,
    /// A PUT without a reply is reported as not committed.
    LostReplyIsRejection,
    /// A 412 is reported as not committed, without a GET.
    PreconditionFailureIsRejection,
    /// One GET that shows the previous version is reported as not committed.
    UnchangedManifestIsRejection,
    /// A fenced writer reports its last PUT as not committed, without reading the history.
    HistoryIgnored,
    /// A writer that is absent from the bounded history reports its PUT as not committed.
    MissingHistoryIsRejection,
    /// A writer accepts new syncs after a timeout.
    ContinueAfterTimeout,
}

/// The bounds and the variant to check.
#[derive(Clone, Copy, Debug)]
pub struct CommitModel {
    /// Number of writers, each of which opens once.
    pub writer_count: u8,
    /// Number of syncs with data for each writer. `writer_count * sync_count` is at most 8.
    pub sync_count: u8,
    /// Number of replaced writers that the manifest remembers.
    pub history_limit: usize,
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Manifest {
    version: u8,
    epoch: u8,
    owner: Option<u8>,
    /// `(writer id, last version)` of replaced writers, newest first.
    history: Vec<(u8, u8)>,
    syncs: Mask,
}

impl Manifest {
    fn get_last_version(&self, writer_id: u8) -> Option<u8> {
        self.history.iter().find(|entry| entry.0 == writer_id).map(|entry| entry.1)
    }
}

#[derive(Clone, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Put {
    if_match: Manifest,
    body: Manifest,
}

impl Put {
    fn is_open(&self) -> bool {
        self.body.epoch != self.if_match.epoch
    }
}

#[derive(Clone, Debug, Hash, PartialEq)]
enum Phase {
    Opening,
    Idle(Manifest),
    Putting(Put),
    /// The PUT got a 412, and a GET is next.
    Resolving(Put),
    /// A sync with nothing to write is waiting for its GET.
    CheckingOwner(Manifest),
    Failed,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct Writer {
    phase: Phase,
    started_sync_count: u8,
    /// Whether the current sync started after a takeover. Only the properties read it.
    is_sync_stale: bool,
}

/// Facts that only the properties read.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Observations {
    newest_writer: Option<u8>,
    opened_epochs: Mask,
    acknowledged_syncs: Mask,
    rejected_syncs: Mask,
    has_shared_epoch: bool,
    has_stale_success: bool,
    has_stale_commit: bool,
}

/// The store, the network and the writers.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    stored: Manifest,
    /// Sorted, so that the order of sending does not distinguish states.
    in_flight: Vec<Put>,
    writers: Vec<Writer>,
    observed: Observations,
}

/// One atomic step of the network or of the writer with the given id.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The store evaluates the in-flight PUT with this index, and the reply is lost.
    ApplyWithoutReply(usize),
    /// The writer sends its PUT, or resends it, and receives the reply.
    PutWithReply(u8),
    /// The store refuses the PUT because of a concurrent request, whatever the ETag.
    Conflict(u8),
    /// The writer reads the manifest.
    Get(u8),
    /// The writer starts a sync with data.
    StartSync(u8),
    /// The writer starts a sync with nothing to write.
    StartEmptySync(u8),
    /// The writer's PUT times out, or its process crashes.
    Timeout(u8),
}

impl State {
    fn get_writer(&mut self, id: u8) -> &mut Writer {
        &mut self.writers[usize::from(id)]
    }

    fn send_put(&mut self, put: Put) -> Phase {
        if let Err(index) = self.in_flight.binary_search(&put) {
            self.in_flight.insert(index, put.clone());
        }
        Phase::Putting(put)
    }

    fn acknowledge_sync(&mut self, id: u8, syncs: Mask) {
        self.observed.acknowledged_syncs |= syncs;
        self.observed.has_stale_success |= self.get_writer(id).is_sync_stale;
    }

    /// Reports `put` as won, and continues from `manifest`.
    fn complete_put(&mut self, id: u8, put: &Put, manifest: Manifest) -> Phase {
        if put.is_open() {
            let epoch = to_mask(put.body.epoch);
            self.observed.has_shared_epoch |= self.observed.opened_epochs & epoch != 0;
            self.observed.opened_epochs |= epoch;
        } else {
            self.acknowledge_sync(id, put.body.syncs);
        }
        Phase::Idle(manifest)
    }

    /// Reports `put` as definitely not committed.
    fn reject_put(&mut self, put: &Put) -> Phase {
        self.observed.rejected_syncs |= put.body.syncs & !put.if_match.syncs;
        Phase::Failed
    }
}

impl CommitModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_owner(&self, stored: &Manifest, own: &Manifest) -> bool {
        if self.has_mutation(Mutation::OwnershipByEpoch) {
            stored.epoch == own.epoch
        } else {
            stored.owner == own.owner
        }
    }

    /// Evaluates `put` in the store, and returns whether it was applied.
    fn apply_put(&self, state: &mut State, put: &Put) -> bool {
        let is_unconditional = self.has_mutation(Mutation::UnconditionalPut) && !put.is_open();
        if state.stored != put.if_match && !is_unconditional {
            return false;
        }
        if put.is_open() {
            state.observed.newest_writer = put.body.owner;
        }
        state.observed.has_stale_commit |= state.observed.newest_writer != put.body.owner;
        state.stored = put.body.clone();
        true
    }

    fn start_open(&self, state: &mut State, id: u8) -> Phase {
        let if_match = state.stored.clone();
        let replaced = if_match.owner.map(|owner| (owner, if_match.version));
        let history = replaced.into_iter().chain(if_match.history.iter().copied());
        let body = Manifest {
            version: if_match.version + 1,
            epoch: if_match.epoch + 1,
            owner: Some(id),
            history: history.take(self.history_limit).collect(),
            syncs: if_match.syncs,
        };
        state.send_put(Put { if_match, body })
    }

    fn start_sync(&self, state: &mut State, id: u8, if_match: Manifest) -> Option<Phase> {
        let writer = state.get_writer(id);
        require(writer.started_sync_count < self.sync_count)?;
        let syncs = if_match.syncs | to_mask(id * self.sync_count + writer.started_sync_count);
        writer.started_sync_count += 1;
        let body = Manifest { version: if_match.version + 1, syncs, ..if_match.clone() };
        Some(state.send_put(Put { if_match, body }))
    }

    /// Decides the outcome of `put` from the GET that follows a 412.
    fn resolve_put(&self, state: &mut State, id: u8, put: Put) -> Phase {
        let stored = state.stored.clone();
        if self.is_owner(&stored, &put.body) && stored.version == put.body.version {
            return state.complete_put(id, &put, stored);
        }
        let last_version = stored.get_last_version(id);
        if put.is_open() {
            return if last_version.is_some() { Phase::Failed } else { self.start_open(state, id) };
        }
        if self.is_owner(&stored, &put.body) {
            if self.has_mutation(Mutation::UnchangedManifestIsRejection) {
                return state.reject_put(&put);
            }
            return Phase::Putting(put);
        }
        match last_version {
            _ if self.has_mutation(Mutation::HistoryIgnored) => state.reject_put(&put),
            Some(version) if version >= put.body.version => {
                state.acknowledge_sync(id, put.body.syncs);
                Phase::Failed
            }
            Some(_) => state.reject_put(&put),
            None if self.has_mutation(Mutation::MissingHistoryIsRejection) => {
                state.reject_put(&put)
            }
            None => Phase::Failed,
        }
    }

    fn step_writer(&self, state: &mut State, id: u8, action: Action) -> Option<Phase> {
        if matches!(action, Action::StartSync(_) | Action::StartEmptySync(_)) {
            state.get_writer(id).is_sync_stale = state.observed.newest_writer != Some(id);
        }
        Some(match (action, state.get_writer(id).phase.clone()) {
            (Action::Get(_), Phase::Opening) => self.start_open(state, id),
            (Action::Get(_), Phase::Resolving(put)) => self.resolve_put(state, id, put),
            (Action::Get(_), Phase::CheckingOwner(own)) => {
                let is_unchecked = self.has_mutation(Mutation::EmptySyncSkipsCheck);
                if !is_unchecked && !self.is_owner(&state.stored, &own) {
                    return Some(Phase::Failed);
                }
                state.acknowledge_sync(id, own.syncs);
                Phase::Idle(own)
            }
            (Action::StartSync(_), Phase::Idle(own)) => self.start_sync(state, id, own)?,
            (Action::StartEmptySync(_), Phase::Idle(own)) => Phase::CheckingOwner(own),
            (Action::PutWithReply(_), Phase::Putting(put)) => {
                if self.apply_put(state, &put) {
                    state.complete_put(id, &put, put.body.clone())
                } else if self.has_mutation(Mutation::PreconditionFailureIsRejection) {
                    state.reject_put(&put)
                } else {
                    Phase::Resolving(put)
                }
            }
            (Action::Conflict(_), Phase::Putting(put)) => Phase::Resolving(put),
            (Action::Timeout(_), Phase::Putting(put) | Phase::Resolving(put)) => {
                match self.mutation {
                    Some(Mutation::LostReplyIsRejection) => state.reject_put(&put),
                    Some(Mutation::ContinueAfterTimeout) if !put.is_open() => {
                        Phase::Idle(put.if_match)
                    }
                    _ => Phase::Failed,
                }
            }
            _ => return None,
        })
    }
}

impl Model for CommitModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let writer = Writer { phase: Phase::Opening, started_sync_count: 0, is_sync_stale: false };
        vec![State {
            stored: Manifest::default(),
            in_flight: Vec::new(),
            writers: vec![writer; self.writer_count.into()],
            observed: Observations::default(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::{Conflict, Get, PutWithReply, StartEmptySync, StartSync, Timeout};
        actions.extend((0..state.in_flight.len()).map(Action::ApplyWithoutReply));
        for (id, writer) in (0..).zip(&state.writers) {
            match writer.phase {
                Phase::Opening | Phase::CheckingOwner(_) => actions.push(Get(id)),
                Phase::Idle(_) => actions.extend([StartSync(id), StartEmptySync(id)]),
                Phase::Putting(_) => actions.extend([PutWithReply(id), Conflict(id), Timeout(id)]),
                Phase::Resolving(_) => actions.extend([Get(id), Timeout(id)]),
                Phase::Failed => {}
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::ApplyWithoutReply(index) => {
                require(self.apply_put(&mut state, &previous.in_flight[index]))?;
            }
            Action::PutWithReply(id)
            | Action::Conflict(id)
            | Action::Get(id)
            | Action::StartSync(id)
            | Action::StartEmptySync(id)
            | Action::Timeout(id) => {
                state.get_writer(id).phase = self.step_writer(&mut state, id, action)?;
            }
        }
        // Versions only grow, so a PUT whose ETag does not match now can never be applied.
        if !self.has_mutation(Mutation::UnconditionalPut) {
            state.in_flight.retain(|put| put.if_match == state.stored);
        }
        Some(state)
    }

    /// An opener that the bounded history has forgotten retries, so epochs need a bound.
    fn within_boundary(&self, state: &State) -> bool {
        state.stored.epoch <= self.writer_count + 1
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ACKNOWLEDGED_SYNC_IS_DURABLE, |_, state: &State| {
                state.observed.acknowledged_syncs & !state.stored.syncs == 0
            }),
            Property::always(REJECTED_SYNC_IS_INVISIBLE, |_, state: &State| {
                state.observed.rejected_syncs & state.stored.syncs == 0
            }),
            Property::always(STALE_SYNC_FAILS, |_, state: &State| {
                !state.observed.has_stale_success
            }),
            Property::always(STALE_COMMIT_IS_INVISIBLE, |_, state: &State| {
                !state.observed.has_stale_commit
            }),
            Property::always(EPOCH_HAS_ONE_WRITER, |_, state: &State| {
                !state.observed.has_shared_epoch
            }),
            Property::sometimes("every sync is acknowledged", |model: &Self, state: &State| {
                let sync_total = model.writer_count * model.sync_count;
                state.observed.acknowledged_syncs.count_ones() == u32::from(sync_total)
            }),
            Property::sometimes("a sync is rejected", |_, state: &State| {
                state.observed.rejected_syncs != 0
            }),
            Property::sometimes("a sync with an unknown outcome is applied", |_, state: &State| {
                state.writers.iter().all(|writer| writer.phase == Phase::Failed)
                    && state.stored.syncs & !state.observed.acknowledged_syncs != 0
            }),
            Property::sometimes("an opener takes a second epoch", |model: &Self, state: &State| {
                state.stored.epoch > model.writer_count
            }),
        ]
    }
}
