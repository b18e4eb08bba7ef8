//! The deletion of a volume, and the creation of the next one at its URL.
//!
//! Two `delete` commands check the first volume, and may pause between any two steps. Each request
//! that they have sent may be applied at any later time, any number of times. A standby may take
//! the first volume over, and a process of that volume may store a reference to it at any time.

use stateright::{Model, Property};

use crate::{Mask, has_index, require, to_mask};

/// A volume that has a live writer keeps its manifest, its objects and its named snapshot.
pub const LIVE_VOLUME_IS_INTACT: &str = "a live volume is intact";
/// No reference to the first volume looks like a rollback of the second.
pub const NO_FALSE_ROLLBACK: &str = "a remnant shows no rollback";

const COMMAND_COUNT: usize = 2;
/// The version of the first volume, whose writer has ended.
const INACTIVE_VERSION: u8 = 2;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// The tombstone replaces any manifest, as a DELETE does.
    TombstoneIsUnconditional,
    /// A command deletes what it has listed, without reading the tombstone again.
    ListingNotConfirmed,
    /// A named snapshot is removed by a DELETE.
    SnapshotDeleteIsUnconditional,
    /// The second volume starts at version 1.
    VersionsRestart,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct DeletionModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    volume: u8,
    version: u8,
    is_tombstone: bool,
}

/// The objects other than the manifest.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Objects {
    /// The volumes that have a log object.
    logs: Mask,
    /// The volume whose named snapshot is under the one name.
    snapshot: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Command {
    /// The manifest that the command has checked, which is the condition of its tombstone.
    checked: Option<Manifest>,
    listed: Option<Objects>,
    has_sent_deletes: bool,
}

/// The store and the commands.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    manifest: Manifest,
    objects: Objects,
    /// The version in a lease or a time mark.
    referenced_version: u8,
    /// The volume that has a live writer.
    live_volume: Option<u8>,
    commands: [Command; COMMAND_COUNT],
}

/// One atomic step, of the command with the given index or of another process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The command finds no live writer.
    Check,
    /// The store applies the command's PUT of the tombstone.
    ApplyTombstone,
    /// The command lists the objects, and reads the named snapshot.
    List,
    /// The command reads the tombstone, and sends its deletes.
    Confirm,
    /// The store applies those deletes.
    ApplyDeletes,
    /// A standby takes the first volume over.
    TakeOver,
    /// A writer creates the second volume, commits, and names a snapshot.
    Create,
    /// The store applies a reference to the first volume.
    StoreReference,
}

impl DeletionModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn apply_action(&self, state: &mut State, index: usize, action: Action) -> Option<()> {
        let State { manifest, objects, live_volume, .. } = state;
        let command = &mut state.commands[index];
        match action {
            Action::Check => {
                require(live_volume.is_none() && command.checked.is_none())?;
                command.checked = Some(*manifest);
            }
            Action::ApplyTombstone => {
                let checked = command.checked.filter(|checked| !checked.is_tombstone)?;
                require(
                    checked == *manifest || self.has_mutation(Mutation::TombstoneIsUnconditional),
                )?;
                *manifest =
                    Manifest { version: checked.version + 1, is_tombstone: true, ..checked };
            }
            Action::List => {
                require(command.checked.is_some() && command.listed.is_none())?;
                command.listed = Some(*objects);
            }
            Action::Confirm => {
                require(manifest.is_tombstone || self.has_mutation(Mutation::ListingNotConfirmed))?;
                command.has_sent_deletes = command.listed.is_some();
            }
            Action::ApplyDeletes => {
                let listed = command.listed.filter(|_| command.has_sent_deletes)?;
                objects.logs &= !listed.logs;
                if objects.snapshot == listed.snapshot
                    || self.has_mutation(Mutation::SnapshotDeleteIsUnconditional)
                {
                    objects.snapshot = None;
                }
            }
            Action::TakeOver => {
                require(live_volume.is_none() && !manifest.is_tombstone)?;
                (manifest.version, *live_volume) = (manifest.version + 1, Some(0));
            }
            Action::Create => {
                require(live_volume.is_none() && manifest.is_tombstone)?;
                let restarts = self.has_mutation(Mutation::VersionsRestart);
                let version = if restarts { 1 } else { manifest.version + 1 };
                *manifest = Manifest { volume: 1, version, is_tombstone: false };
                *objects = Objects { logs: objects.logs | to_mask(1), snapshot: Some(1) };
                *live_volume = Some(1);
            }
            Action::StoreReference => state.referenced_version = INACTIVE_VERSION,
        }
        Some(())
    }
}

impl Model for DeletionModel {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let manifest = Manifest { version: INACTIVE_VERSION, ..Manifest::default() };
        let objects = Objects { logs: to_mask(0), snapshot: Some(0) };
        vec![State { manifest, objects, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        for action in [Check, ApplyTombstone, List, Confirm, ApplyDeletes] {
            actions.extend((0..COMMAND_COUNT).map(|index| (index, action)));
        }
        actions.extend([TakeOver, Create, StoreReference].map(|action| (0, action)));
    }

    fn next_state(&self, previous: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, index, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LIVE_VOLUME_IS_INTACT, |_, state: &State| {
                let State { manifest, objects, .. } = state;
                state.live_volume.is_none_or(|volume| {
                    (manifest.volume, manifest.is_tombstone) == (volume, false)
                        && has_index(objects.logs, volume)
                        && objects.snapshot == Some(volume)
                })
            }),
            Property::always(NO_FALSE_ROLLBACK, |_, state: &State| {
                state.referenced_version <= state.manifest.version
            }),
            Property::sometimes("a deletion completes", |_, state: &State| {
                state.objects == Objects::default()
            }),
            Property::sometimes(
                "deletes are in flight in the second volume",
                |_, state: &State| {
                    state.live_volume == Some(1) && state.commands[0].has_sent_deletes
                },
            ),
        ]
    }
}
