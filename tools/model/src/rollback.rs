//! A rollback of the manifest, and the check that precedes a takeover or an orphan sweep.
//!
//! Manifest `i` adds object `i`, and refers to the objects of its ancestors. An operator puts an
//! older manifest back once. Writers that make no check may continue from it, so that its
//! versions catch up. The checking process may pause for any time between two steps.

use stateright::{Model, Property};

use crate::{Mask, collect_mask, has_index, require, to_mask};

/// No object of a named snapshot is swept.
pub const NAMED_SNAPSHOT_IS_INTACT: &str = "a named snapshot is intact";
/// No checking writer opens on a manifest that a lease or a named snapshot shows as rolled back.
pub const ROLLED_BACK_MANIFEST_IS_NOT_EXTENDED: &str = "a rolled-back manifest is not extended";
/// The check fails only after a rollback.
pub const REFUSAL_FOLLOWS_A_ROLLBACK: &str = "a refusal follows a rollback";

const MAX_MANIFEST_COUNT: usize = 7;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// The sweep does not wait for the check.
    SweepNotChecked,
    /// A named snapshot is compared by its version, and not by its writer.
    OnlyVersionsCompared,
    /// Only named snapshots are compared.
    LeasesIgnored,
    /// The lease and the snapshot are compared with the manifest that was read before them.
    SecondReadSkipped,
    /// A writer does not repeat the check after its PUT.
    CheckNotRepeated,
}

/// The bounds and the variant to check.
#[derive(Clone, Copy, Debug)]
pub struct RollbackModel {
    /// Number of manifests that are published. At most 7.
    pub manifest_count: u8,
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    version: u8,
    epoch: u8,
    /// The id and the last version of the writer of each epoch up to `epoch`.
    writers: [(u8, u8); MAX_MANIFEST_COUNT],
    objects: Mask,
}

/// The manifests that the lease and the named snapshot refer to.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct References {
    lease: Option<u8>,
    snapshot: Option<u8>,
}

/// The progress of the checking process. `basis` is the manifest that it read first.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Idle,
    Started {
        basis: u8,
    },
    Listed {
        basis: u8,
        references: References,
    },
    Accepted {
        basis: u8,
    },
    Refused,
}

/// The store and the checking process.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    manifests: [Manifest; MAX_MANIFEST_COUNT],
    last_index: u8,
    head: u8,
    references: References,
    deleted_objects: Mask,
    is_rolled_back: bool,
    /// Whether the checking process has published a manifest, and has not opened yet.
    is_opening: bool,
    has_extended_rollback: bool,
    phase: Phase,
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The current writer publishes a version.
    Commit,
    /// A writer opens without a check.
    OpenUnchecked,
    /// A reader stores a lease on the head.
    StoreLease,
    /// The head gets a name.
    StoreSnapshot,
    /// The operator puts this manifest back.
    RollBack(u8),
    /// The checking process makes its next read.
    Read,
    /// The checking process deletes the objects of older epochs that its manifest does not know.
    Sweep,
    /// The checking process sends its conditional PUT, or opens after repeating the check.
    Open,
}

impl State {
    fn get_manifest(&self, index: u8) -> Manifest {
        self.manifests[usize::from(index)]
    }
}

impl RollbackModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn publish_manifest(&self, state: &mut State, is_takeover: bool) -> Option<()> {
        let (index, mut manifest) = (state.last_index + 1, state.get_manifest(state.head));
        require(index < self.manifest_count)?;
        manifest.version += 1;
        manifest.epoch += u8::from(is_takeover);
        manifest.objects |= to_mask(index);
        let writer = &mut manifest.writers[usize::from(manifest.epoch)];
        *writer = (if is_takeover { index } else { writer.0 }, manifest.version);
        state.manifests[usize::from(index)] = manifest;
        (state.last_index, state.head) = (index, index);
        Some(())
    }

    /// Whether the fields of `manifest` show that it continues from `ancestor`.
    fn is_descendant(&self, manifest: Manifest, ancestor: Manifest) -> bool {
        if self.has_mutation(Mutation::OnlyVersionsCompared) {
            return ancestor.version <= manifest.version;
        }
        let epoch = usize::from(ancestor.epoch);
        let (writer_id, last_version) = manifest.writers[epoch];
        ancestor.epoch <= manifest.epoch
            && writer_id == ancestor.writers[epoch].0
            && ancestor.version <= last_version
    }

    fn accepts_references(&self, state: &State, basis: u8, references: References) -> bool {
        let skips_read = self.has_mutation(Mutation::SecondReadSkipped);
        let manifest = state.get_manifest(if skips_read { basis } else { state.head });
        let lease = references.lease.filter(|_| !self.has_mutation(Mutation::LeasesIgnored));
        let mut ancestors = references.snapshot.into_iter().chain([basis]);
        lease.is_none_or(|index| state.get_manifest(index).version <= manifest.version)
            && ancestors.all(|index| self.is_descendant(manifest, state.get_manifest(index)))
    }

    fn sweep_orphans(&self, state: &mut State) -> Option<()> {
        require(!state.is_opening)?;
        let basis = match state.phase {
            Phase::Accepted { basis } => basis,
            Phase::Started { basis } if self.has_mutation(Mutation::SweepNotChecked) => basis,
            _ => return None,
        };
        let basis = state.get_manifest(basis);
        let older = (1..=state.last_index).filter(|&i| state.get_manifest(i).epoch < basis.epoch);
        state.deleted_objects |= collect_mask(older) & !basis.objects;
        state.phase = Phase::Idle;
        Some(())
    }

    fn open_writer(&self, state: &mut State) -> Option<()> {
        let Phase::Accepted { basis } = state.phase else { return None };
        require(basis == state.head)?;
        if !state.is_opening {
            self.publish_manifest(state, true)?;
            (state.is_opening, state.phase) = (true, Phase::Started { basis: state.head });
            if !self.has_mutation(Mutation::CheckNotRepeated) {
                return Some(());
            }
        }
        let (Phase::Started { basis: own } | Phase::Accepted { basis: own }) = state.phase else {
            return None;
        };
        let (manifest, References { lease, snapshot }) =
            (state.get_manifest(own), state.references);
        let is_newer = |i| i < own && state.get_manifest(i).version > manifest.version;
        let is_abandoned = |i| (1..own).contains(&i) && !has_index(manifest.objects, i);
        state.has_extended_rollback |=
            lease.is_some_and(is_newer) || snapshot.is_some_and(is_abandoned);
        (state.is_opening, state.phase) = (false, Phase::Idle);
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            // The ETag of a manifest that was put back ends its writer.
            Action::Commit => {
                require(state.head == state.last_index)?;
                self.publish_manifest(state, false)?;
            }
            Action::OpenUnchecked => self.publish_manifest(state, true)?,
            Action::StoreLease => {
                require(!state.is_rolled_back && state.references.lease.is_none())?;
                state.references.lease = Some(state.head);
            }
            Action::StoreSnapshot => {
                require(!state.is_rolled_back && state.references.snapshot.is_none())?;
                state.references.snapshot = Some(state.head);
            }
            Action::RollBack(index) => {
                require(!state.is_rolled_back)?;
                (state.head, state.is_rolled_back) = (index, true);
            }
            Action::Read => {
                state.phase = match state.phase {
                    Phase::Idle => Phase::Started { basis: state.head },
                    Phase::Started { basis } => {
                        Phase::Listed { basis, references: state.references }
                    }
                    Phase::Listed { basis, references } => {
                        match self.accepts_references(state, basis, references) {
                            true => Phase::Accepted { basis },
                            false => Phase::Refused,
                        }
                    }
                    Phase::Accepted { .. } | Phase::Refused => return None,
                }
            }
            Action::Sweep => self.sweep_orphans(state)?,
            Action::Open => self.open_writer(state)?,
        }
        Some(())
    }
}

impl Model for RollbackModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, OpenUnchecked, StoreLease, StoreSnapshot, Read, Sweep, Open]);
        actions.extend((0..state.head).map(RollBack));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NAMED_SNAPSHOT_IS_INTACT, |_, state: &State| {
                let named = state.references.snapshot.map(|index| state.get_manifest(index));
                named.is_none_or(|manifest| manifest.objects & state.deleted_objects == 0)
            }),
            Property::always(ROLLED_BACK_MANIFEST_IS_NOT_EXTENDED, |_, state: &State| {
                !state.has_extended_rollback
            }),
            Property::always(REFUSAL_FOLLOWS_A_ROLLBACK, |_, state: &State| {
                state.phase != Phase::Refused || state.is_rolled_back
            }),
            Property::sometimes("the check fails", |_, state: &State| {
                state.phase == Phase::Refused
            }),
            Property::sometimes("an object is swept", |_, state: &State| {
                state.deleted_objects != 0
            }),
        ]
    }
}
