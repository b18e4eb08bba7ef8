//! Publishing a branch into its parent.
//!
//! The branch has two versions, and a command publishes each. Another writer can open the parent and
//! commit at any time, even if a command has found it idle. The parent can retire the object that the
//! branch shares, and collect it once the branch is deleted.

use stateright::{Model, Property};

use crate::{Mask, require, to_mask};

/// The parent has every commit that it has ever had.
pub const NO_COMMIT_IS_DROPPED: &str = "no commit is dropped";
/// The parent refers to no deleted object.
pub const PARENT_IS_INTACT: &str = "the parent is intact";

const COMMAND_COUNT: usize = 2;
/// The commits 0 and 1 are the branch's.
const PARENT_COMMIT: u8 = 2;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// The takeover replaces any manifest, and not only the one that was checked.
    CheckIsNotAtomic,
    /// A commit of another writer keeps the record of the published branch.
    CommitKeepsRecord,
    /// A version of the branch can replace a later one.
    OlderVersionAccepted,
    /// The parent gets the branch's index instead of copies of its chunks.
    IndexIsInstalled,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct PublicationModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    epoch: u8,
    /// The commits since the start of the branch.
    commits: Mask,
    /// The version of the branch that the last commit has published.
    published_version: Option<u8>,
    has_relocated_chunks: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Command {
    checked: Option<Manifest>,
    epoch: Option<u8>,
    has_committed: bool,
}

/// The parent and the processes.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    manifest: Manifest,
    acknowledged_commits: Mask,
    writer_epoch: Option<u8>,
    is_object_retired: bool,
    is_object_deleted: bool,
    commands: [Command; COMMAND_COUNT],
}

/// One atomic step, of the command that publishes the version with the given index, or of another
/// process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The command reads and accepts the parent's manifest.
    Check,
    /// The store applies the command's takeover.
    TakeOver,
    /// The store applies the command's commit.
    Publish,
    /// Another writer opens the parent.
    OpenWriter,
    /// That writer commits.
    Commit,
    /// That writer copies the chunks of the shared object, and retires it.
    Compact,
    /// The branch is deleted, and the retired object is collected.
    Collect,
}

impl PublicationModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn apply_action(&self, state: &mut State, version: u8, action: Action) -> Option<()> {
        let (manifest, command) = (&mut state.manifest, &mut state.commands[usize::from(version)]);
        match action {
            Action::Check => {
                let accepts_older = self.has_mutation(Mutation::OlderVersionAccepted);
                let is_fast_forward = match manifest.published_version {
                    Some(published_version) => published_version <= version || accepts_older,
                    None => manifest.commits == 0,
                };
                require(is_fast_forward && command.epoch.is_none())?;
                command.checked = Some(*manifest);
            }
            Action::TakeOver => {
                let checked = command.checked.take()?;
                require(checked == *manifest || self.has_mutation(Mutation::CheckIsNotAtomic))?;
                manifest.epoch += 1;
                command.epoch = Some(manifest.epoch);
            }
            Action::Publish => {
                require(command.epoch == Some(manifest.epoch) && !command.has_committed)?;
                (manifest.commits, manifest.published_version) =
                    (to_mask(0) | to_mask(version), Some(version));
                manifest.has_relocated_chunks &= !self.has_mutation(Mutation::IndexIsInstalled);
                command.has_committed = true;
            }
            Action::OpenWriter => {
                require(state.writer_epoch.is_none())?;
                manifest.epoch += 1;
                state.writer_epoch = Some(manifest.epoch);
            }
            Action::Commit => {
                require(state.writer_epoch == Some(manifest.epoch))?;
                manifest.commits |= to_mask(PARENT_COMMIT);
                manifest
                    .published_version
                    .take_if(|_| !self.has_mutation(Mutation::CommitKeepsRecord));
            }
            Action::Compact => {
                require(state.writer_epoch == Some(manifest.epoch))?;
                (manifest.has_relocated_chunks, state.is_object_retired) = (true, true);
            }
            Action::Collect => state.is_object_deleted = state.is_object_retired,
        }
        state.acknowledged_commits |= manifest.commits;
        Some(())
    }
}

impl Model for PublicationModel {
    type State = State;
    type Action = (u8, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        use Action::*;
        for action in [Check, TakeOver, Publish] {
            actions.extend((0..COMMAND_COUNT as u8).map(|version| (version, action)));
        }
        actions.extend([OpenWriter, Commit, Compact, Collect].map(|action| (0, action)));
    }

    fn next_state(&self, previous: &State, (version, action): Self::Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, version, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_COMMIT_IS_DROPPED, |_, state: &State| {
                state.manifest.commits == state.acknowledged_commits
            }),
            Property::always(PARENT_IS_INTACT, |_, state: &State| {
                state.manifest.has_relocated_chunks || !state.is_object_deleted
            }),
            Property::sometimes("both versions are published", |_, state: &State| {
                state.commands.iter().all(|command| command.has_committed)
            }),
            Property::sometimes("a publish follows a compaction", |_, state: &State| {
                state.is_object_deleted && state.manifest.published_version.is_some()
            }),
        ]
    }
}
