//! The pin of a branch, against collection and against the deletion of either volume.
//!
//! The parent has one object, which its first version and a named snapshot refer to. A creator branches
//! from either. The parent's writer can retire the object, and the snapshot can be deleted. Every
//! process may pause between any two steps, and each request that it has sent may be applied at any
//! later time, any number of times. Another volume can be created at either URL once that is free.

use stateright::{Model, Property};

use crate::require;

/// While the branch exists, or can be repaired, its parent and the shared object exist.
pub const BRANCH_IS_INTACT: &str = "a branch is intact";

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// The creator does not check its lease after it has stored the pin.
    LeaseNotChecked,
    /// The collector lists the pins together with the named snapshots.
    PinsListedBeforeLastLeases,
    /// The creator reads the parent's manifest after the pin, and does not replace it.
    DeletionsNotInvalidated,
    /// The creator accepts the next volume at the parent's URL.
    ParentIdNotChecked,
    /// A deletion lists the pins before it reads the manifest.
    PinsListedBeforeManifest,
    /// A pin without a branch is released without a tombstone at the branch's URL.
    CreationNotCancelled,
    /// A lost manifest of the branch counts as an incomplete creation.
    LostManifestReleasesPin,
    /// The deletion of a branch releases the pin without reading the branch's URL.
    ReleaseNotChecked,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct BranchModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct ParentManifest {
    /// 0 for the parent, 1 for its tombstone, and 2 for the next volume.
    generation: u8,
    has_retired_object: bool,
    revision: u8,
}

/// The object under the key of the branch's manifest.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum BranchManifest {
    #[default]
    Absent,
    Branch,
    /// Missing, beside other objects of the branch.
    Lost,
    Tombstone,
    OtherVolume,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum CreatorStep {
    #[default]
    Idle,
    HasLease,
    HasSource,
    HasSentPin,
    HasCheckedLease,
    HasReadParent,
    HasSentManifest,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Collector {
    /// The number of reads: the manifest, the leases, the snapshots, the leases, and the pins.
    read_count: u8,
    is_object_protected: bool,
}

/// A `delete` of the parent.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Deletion {
    checked: Option<ParentManifest>,
    has_found_no_pin: bool,
}

/// The store and the processes.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    parent: ParentManifest,
    branch: BranchManifest,
    is_object_deleted: bool,
    is_snapshot_deleted: bool,
    has_lease: bool,
    has_pin: bool,
    creator: CreatorStep,
    /// Whether the store has applied the creator's PUT of the pin.
    was_pin_stored: bool,
    /// The condition of the creator's PUT of the parent's manifest.
    read_parent: Option<ParentManifest>,
    collector: Collector,
    deletion: Deletion,
    /// A process has found the creation incomplete, and has sent a tombstone for the branch's URL.
    has_sent_cancellation: bool,
    has_sent_pin_delete: bool,
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The creator takes its next step.
    AdvanceCreator,
    /// The store applies the PUT of the pin.
    ApplyPin,
    /// The store applies the PUT of the branch's first manifest.
    ApplyBranchManifest,
    /// The creator's lease expires, or is released.
    EndLease,
    /// The parent's writer retires the object.
    RetireObject,
    /// The named snapshot is deleted.
    DeleteSnapshot,
    /// The collector makes its next read.
    AdvanceCollector,
    /// The store applies the collector's DELETE.
    ApplyCollection,
    /// A deletion reads the parent's manifest.
    ReadParent,
    /// That deletion lists the pins.
    ListPins,
    /// The store applies its tombstone, and its deletes.
    ApplyParentTombstone,
    /// A writer creates the next volume at the parent's URL.
    RecreateParent,
    /// A process reads the branch's URL, in order to release the pin.
    InspectBranch,
    /// The store applies the tombstone that cancels the creation.
    ApplyCancellation,
    /// The store applies the DELETE of the pin.
    ApplyPinDelete,
    /// A `delete` replaces the branch's manifest.
    DeleteBranch,
    /// A `delete` of a byte copy of the branch ends.
    DeleteByteCopy,
    /// A writer creates another volume at the branch's URL.
    RecreateBranch,
    /// The branch's manifest is lost.
    LoseBranchManifest,
}

impl BranchModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn advance_creator(&self, state: &mut State) -> Option<()> {
        use CreatorStep::*;
        let parent = state.parent;
        state.creator = match state.creator {
            Idle => {
                state.has_lease = true;
                HasLease
            }
            HasLease => {
                let has_source = !parent.has_retired_object || !state.is_snapshot_deleted;
                require(has_source && parent.generation == 0).map(|()| HasSource)?
            }
            HasSource => HasSentPin,
            HasSentPin => {
                let is_protected = state.has_lease || self.has_mutation(Mutation::LeaseNotChecked);
                require(state.was_pin_stored && is_protected).map(|()| HasCheckedLease)?
            }
            HasCheckedLease => {
                require(self.accepts_parent(parent))?;
                state.read_parent = Some(parent);
                HasReadParent
            }
            HasReadParent => {
                if !self.has_mutation(Mutation::DeletionsNotInvalidated) {
                    require(self.accepts_parent(parent))?;
                    state.parent.revision += u8::from(state.read_parent == Some(parent));
                }
                HasSentManifest
            }
            HasSentManifest => return None,
        };
        Some(())
    }

    fn accepts_parent(&self, parent: ParentManifest) -> bool {
        parent.generation == 0
            || (parent.generation == 2 && self.has_mutation(Mutation::ParentIdNotChecked))
    }

    fn advance_collector(&self, state: &mut State) -> Option<()> {
        let lists_pins_early = self.has_mutation(Mutation::PinsListedBeforeLastLeases);
        state.collector.is_object_protected |= match state.collector.read_count {
            0 => !state.parent.has_retired_object,
            1 | 3 => state.has_lease,
            2 => !state.is_snapshot_deleted || (state.has_pin && lists_pins_early),
            4 => state.has_pin && !lists_pins_early,
            _ => return None,
        };
        state.collector.read_count += 1;
        Some(())
    }

    fn inspect_branch(&self, state: &mut State) -> Option<()> {
        require(state.has_pin)?;
        match state.branch {
            BranchManifest::Absent if self.has_mutation(Mutation::CreationNotCancelled) => {
                state.has_sent_pin_delete = true
            }
            BranchManifest::Absent => state.has_sent_cancellation = true,
            BranchManifest::Lost => {
                state.has_sent_pin_delete |= self.has_mutation(Mutation::LostManifestReleasesPin)
            }
            BranchManifest::Tombstone | BranchManifest::OtherVolume => {
                state.has_sent_pin_delete = true
            }
            BranchManifest::Branch => {}
        }
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        use BranchManifest::*;
        let State { parent, branch, deletion, collector, .. } = state;
        match action {
            Action::AdvanceCreator => self.advance_creator(state)?,
            Action::ApplyPin => {
                require(state.creator >= CreatorStep::HasSentPin)?;
                (state.has_pin, state.was_pin_stored) = (true, true);
            }
            Action::ApplyBranchManifest => {
                require(state.creator == CreatorStep::HasSentManifest && *branch == Absent)?;
                *branch = Branch;
            }
            Action::EndLease => state.has_lease = false,
            Action::RetireObject => parent.has_retired_object |= parent.generation == 0,
            Action::DeleteSnapshot => state.is_snapshot_deleted = true,
            Action::AdvanceCollector => self.advance_collector(state)?,
            Action::ApplyCollection => {
                state.is_object_deleted |=
                    collector.read_count == 5 && !collector.is_object_protected
            }
            Action::ReadParent => {
                require(parent.generation == 0 && deletion.checked.is_none())?;
                deletion.checked = Some(*parent);
            }
            Action::ListPins => {
                let lists_first = self.has_mutation(Mutation::PinsListedBeforeManifest);
                require(deletion.checked.is_some() != lists_first && !state.has_pin)?;
                deletion.has_found_no_pin = true;
            }
            Action::ApplyParentTombstone => {
                require(deletion.has_found_no_pin && deletion.checked == Some(*parent))?;
                (parent.generation, state.is_object_deleted) = (1, true);
            }
            Action::RecreateParent => parent.generation += u8::from(parent.generation == 1),
            Action::InspectBranch => self.inspect_branch(state)?,
            Action::ApplyCancellation => {
                require(state.has_sent_cancellation && *branch == Absent)?;
                *branch = Tombstone;
            }
            Action::ApplyPinDelete => state.has_pin &= !state.has_sent_pin_delete,
            Action::DeleteBranch => {
                *branch = require(matches!(branch, Branch | Lost)).map(|()| Tombstone)?
            }
            Action::DeleteByteCopy => {
                require(*branch == Branch)?;
                state.has_sent_pin_delete |= self.has_mutation(Mutation::ReleaseNotChecked);
            }
            Action::RecreateBranch => {
                *branch = require(matches!(branch, Absent | Tombstone)).map(|()| OtherVolume)?
            }
            Action::LoseBranchManifest => *branch = require(*branch == Branch).map(|()| Lost)?,
        }
        Some(())
    }
}

impl Model for BranchModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([AdvanceCreator, ApplyPin, ApplyBranchManifest, EndLease]);
        actions.extend([RetireObject, DeleteSnapshot, AdvanceCollector, ApplyCollection]);
        actions.extend([ReadParent, ListPins, ApplyParentTombstone, RecreateParent]);
        actions.extend([InspectBranch, ApplyCancellation, ApplyPinDelete]);
        actions.extend([DeleteBranch, DeleteByteCopy, RecreateBranch, LoseBranchManifest]);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(BRANCH_IS_INTACT, |_, state: &State| {
                !matches!(state.branch, BranchManifest::Branch | BranchManifest::Lost)
                    || (state.parent.generation == 0 && !state.is_object_deleted)
            }),
            Property::sometimes("only the pin protects the object", |_, state: &State| {
                state.branch == BranchManifest::Branch
                    && state.parent.has_retired_object
                    && state.is_snapshot_deleted
                    && !state.has_lease
            }),
            Property::sometimes("the parent is deleted after its branch", |_, state: &State| {
                state.creator == CreatorStep::HasSentManifest
                    && !state.has_sent_cancellation
                    && state.parent.generation == 1
            }),
            Property::sometimes("a creation is cancelled", |_, state: &State| {
                state.has_sent_cancellation && state.has_sent_pin_delete
            }),
        ]
    }
}
