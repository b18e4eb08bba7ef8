//! The reset commit of `restore` and `repair`, against a collector that pauses between any steps.
//!
//! Manifest `i` can add object `i`. A commit replaces the one live object, and retires the old one.
//! A reset installs a named snapshot and rebuilds the liveness records from a listing, with or
//! without a readable manifest. Snapshots can be deleted at any time, also after the reset.

use stateright::{Model, Property};

use crate::{Mask, has_index, require, to_mask};

/// No object of the manifest, of a named snapshot or of a leased version is deleted.
pub const REFERENCED_OBJECTS_EXIST: &str = "referenced objects exist";
/// Each manifest has a higher version than all before it, and each writer a higher epoch.
pub const COUNTERS_INCREASE: &str = "versions and epochs increase";

const MAX_MANIFEST_COUNT: usize = 7;
/// More than twice the number of manifests that can be lost.
const COUNTER_GAP: u8 = 16;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// A reset of a readable manifest refers to a retired object, instead of copying it.
    RetiredObjectReferenced,
    /// A round continues although its last manifest is a reset of a lost one.
    ResetIgnoredByCollector,
    /// A reset of a lost manifest of format 1 copies nothing, as in format 2.
    Format1NotCopied,
    /// A reset of a lost manifest continues with the highest stored version and epoch plus one.
    CountersNotSkipped,
    /// The rebuilt records omit the listed objects that the new version does not refer to.
    OnlyLiveObjectsRecorded,
    /// The reset holds no lease on its snapshot.
    SourceNotLeased,
}

/// The bounds and the variant to check.
#[derive(Clone, Copy, Debug)]
pub struct ResetModel {
    /// Number of manifests that are published. At most 7.
    pub manifest_count: u8,
    /// The collector of format 1 can be of a release that does not know resets.
    pub is_format_1: bool,
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    version: u8,
    epoch: u8,
    live_object: u8,
    /// For each object with a record, the versions at which it was added and retired.
    records: [Option<(u8, Option<u8>)>; MAX_MANIFEST_COUNT],
}

/// A round of collection. `step_count` counts its reads after `basis`.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Round {
    basis: u8,
    step_count: u8,
    /// The manifests that it has found in a snapshot, or in the reset's lease.
    protected_manifests: Mask,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum ResetPhase {
    #[default]
    Idle,
    /// The lease on this manifest is stored.
    Leased(u8),
    /// The snapshot existed after the lease was stored.
    Confirmed(u8),
    Published(u8),
    Released,
}

/// The store, the collector and the reset.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    manifests: [Manifest; MAX_MANIFEST_COUNT],
    head: u8,
    is_manifest_lost: bool,
    /// The manifests that have a named snapshot.
    snapshots: Mask,
    stored_objects: Mask,
    round: Option<Round>,
    reset: ResetPhase,
    has_reused_counter: bool,
    has_deleted_after_reset: bool,
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The writer replaces the live object.
    Commit,
    /// A new writer opens.
    Open,
    /// The head gets a name.
    CreateSnapshot,
    /// The snapshot of this manifest is deleted.
    DeleteSnapshot(u8),
    /// The manifest is deleted or corrupted.
    LoseManifest,
    /// The reset takes a lease on the snapshot of this manifest.
    StartReset(u8),
    /// The reset makes its next step.
    ContinueReset,
    /// The collector makes its next read, or deletes.
    Collect,
}

impl State {
    fn get_manifest(&self, index: u8) -> Manifest {
        self.manifests[usize::from(index)]
    }

    fn list_manifests(&self, mask: Mask) -> impl Iterator<Item = Manifest> {
        (0..=self.head).filter(move |&i| has_index(mask, i)).map(|i| self.get_manifest(i))
    }

    fn list_stored_objects(&self) -> impl Iterator<Item = u8> + use<> {
        let stored_objects = self.stored_objects;
        (0..=self.head).filter(move |&object| has_index(stored_objects, object))
    }
}

impl ResetModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_leased_manifests(&self, state: &State) -> Mask {
        use ResetPhase::*;
        match state.reset {
            _ if self.has_mutation(Mutation::SourceNotLeased) => 0,
            Leased(index) | Confirmed(index) | Published(index) => to_mask(index),
            Idle | Released => 0,
        }
    }

    /// Publishes `manifest`. If its live object is new, that is stored first.
    fn publish_manifest(&self, state: &mut State, mut manifest: Manifest) -> Option<()> {
        let (previous, index) = (state.get_manifest(state.head), state.head + 1);
        require(index < self.manifest_count)?;
        if manifest.live_object == index {
            state.stored_objects |= to_mask(index);
            manifest.records[usize::from(index)] = Some((manifest.version, None));
        }
        state.has_reused_counter |= manifest.version <= previous.version
            || (state.is_manifest_lost && manifest.epoch <= previous.epoch);
        state.manifests[usize::from(index)] = manifest;
        (state.head, state.is_manifest_lost) = (index, false);
        Some(())
    }

    fn publish_successor(&self, state: &mut State, is_takeover: bool) -> Option<()> {
        require(!state.is_manifest_lost)?;
        let mut manifest = state.get_manifest(state.head);
        manifest.version += 1;
        if is_takeover {
            manifest.epoch += 1;
        } else {
            manifest.records[usize::from(manifest.live_object)].as_mut()?.1 =
                Some(manifest.version);
            manifest.live_object = state.head + 1;
        }
        self.publish_manifest(state, manifest)
    }

    fn publish_reset(&self, state: &mut State, source: Manifest) -> Option<()> {
        let head = state.get_manifest(state.head);
        let (mut manifest, is_referable) = if state.is_manifest_lost {
            let versions = state.list_manifests(state.snapshots).map(|stored| stored.version);
            let epochs = state.list_stored_objects().map(|i| state.get_manifest(i).epoch);
            let gap = if self.has_mutation(Mutation::CountersNotSkipped) { 1 } else { COUNTER_GAP };
            let counter = versions.chain(epochs).fold(source.version, u8::max) + gap;
            let is_referable = !self.is_format_1 || self.has_mutation(Mutation::Format1NotCopied);
            (Manifest { version: counter, epoch: counter, ..Manifest::default() }, is_referable)
        } else {
            let is_referable = head.live_object == source.live_object
                || self.has_mutation(Mutation::RetiredObjectReferenced);
            let (version, epoch) = (head.version + 1, head.epoch + 1);
            (Manifest { version, epoch, ..Manifest::default() }, is_referable)
        };
        // A copy fails if its object is gone.
        require(is_referable || has_index(state.stored_objects, source.live_object))?;
        manifest.live_object = if is_referable { source.live_object } else { state.head + 1 };
        for object in state.list_stored_objects() {
            let retired = (object != manifest.live_object).then_some(manifest.version);
            if retired.is_none() || !self.has_mutation(Mutation::OnlyLiveObjectsRecorded) {
                manifest.records[usize::from(object)] = Some((0, retired));
            }
        }
        self.publish_manifest(state, manifest)
    }

    fn continue_reset(&self, state: &mut State) -> Option<()> {
        state.reset = match state.reset {
            ResetPhase::Leased(index) => {
                require(has_index(state.snapshots, index))?;
                ResetPhase::Confirmed(index)
            }
            ResetPhase::Confirmed(index) => {
                self.publish_reset(state, state.get_manifest(index))?;
                ResetPhase::Published(index)
            }
            ResetPhase::Published(_) => ResetPhase::Released,
            ResetPhase::Idle | ResetPhase::Released => return None,
        };
        Some(())
    }

    /// Reads the manifest, the leases, the snapshots, the leases and the manifest, and deletes.
    fn continue_round(&self, state: &mut State) -> Option<()> {
        let Some(mut round) = state.round else {
            require(!state.is_manifest_lost)?;
            state.round = Some(Round { basis: state.head, step_count: 0, protected_manifests: 0 });
            return Some(());
        };
        let (basis, head) = (state.get_manifest(round.basis), state.get_manifest(state.head));
        let detects_reset =
            !self.is_format_1 && !self.has_mutation(Mutation::ResetIgnoredByCollector);
        let is_reset = detects_reset && head.epoch >= basis.epoch + COUNTER_GAP / 2;
        let is_finished = match round.step_count {
            0 | 2 => {
                round.protected_manifests |= self.get_leased_manifests(state);
                false
            }
            1 => {
                round.protected_manifests |= state.snapshots;
                false
            }
            3 => state.is_manifest_lost || is_reset,
            _ => {
                delete_garbage(state, basis, round.protected_manifests);
                true
            }
        };
        round.step_count += 1;
        state.round = (!is_finished).then_some(round);
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Commit => self.publish_successor(state, false)?,
            Action::Open => self.publish_successor(state, true)?,
            Action::CreateSnapshot => {
                require(!state.is_manifest_lost && state.snapshots.count_ones() < 2)?;
                state.snapshots |= to_mask(state.head);
            }
            Action::DeleteSnapshot(index) => state.snapshots &= !to_mask(index),
            Action::LoseManifest => {
                require(state.reset == ResetPhase::Idle)?;
                state.is_manifest_lost = true;
            }
            Action::StartReset(index) => {
                require(state.reset == ResetPhase::Idle && has_index(state.snapshots, index))?;
                state.reset = ResetPhase::Leased(index);
            }
            Action::ContinueReset => self.continue_reset(state)?,
            Action::Collect => self.continue_round(state)?,
        }
        Some(())
    }
}

/// Deletes the objects that `basis` has retired and nothing protects, and those of older epochs
/// that it does not know. The listing is made now.
fn delete_garbage(state: &mut State, basis: Manifest, protected_manifests: Mask) {
    for object in state.list_stored_objects() {
        let is_garbage = match basis.records[usize::from(object)] {
            Some((added, retired)) => retired.is_some_and(|retired| {
                let mut protected = state.list_manifests(protected_manifests);
                !protected.any(|manifest| (added..retired).contains(&manifest.version))
            }),
            None => state.get_manifest(object).epoch < basis.epoch,
        };
        if is_garbage {
            state.stored_objects &= !to_mask(object);
            state.has_deleted_after_reset |= state.reset == ResetPhase::Released;
        }
    }
}

impl Model for ResetModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { stored_objects: to_mask(0), ..State::default() };
        state.manifests[0].records[0] = Some((0, None));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, Open, CreateSnapshot, LoseManifest, ContinueReset, Collect]);
        actions.extend((0..=state.head).flat_map(|i| [DeleteSnapshot(i), StartReset(i)]));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(REFERENCED_OBJECTS_EXIST, |_, state: &State| {
                let mut required = state.snapshots | to_mask(state.head);
                if let ResetPhase::Confirmed(index) = state.reset {
                    required |= to_mask(index);
                }
                let mut manifests = state.list_manifests(required);
                manifests.all(|manifest| has_index(state.stored_objects, manifest.live_object))
            }),
            Property::always(COUNTERS_INCREASE, |_, state: &State| !state.has_reused_counter),
            Property::sometimes("a lost manifest is replaced", |_, state: &State| {
                state.get_manifest(state.head).version >= COUNTER_GAP
            }),
            Property::sometimes("an object is deleted after a reset", |_, state: &State| {
                state.has_deleted_after_reset
            }),
        ]
    }
}
