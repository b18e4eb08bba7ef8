//! Liveness records, pins and relocation in one writer.
//!
//! Two files have one chunk each, and one log object can hold both, so an object can be
//! unreferenced now and referenced by a later commit. A background flush takes the pins, then the
//! manifest, and later publishes relocations and retirements. Commits interleave with each step.

use stateright::{Model, Property};

use crate::{Mask, collect_mask, has_index, require};

/// Every version that references an object lies in the `[added, retired)` of its record.
pub const RECORD_COVERS_REFERENCES: &str = "a record covers every referencing version";
/// Every key resolves to the content of its last sync.
pub const FLUSH_PRESERVES_CONTENT: &str = "a flush changes no file";

const KEY_COUNT: usize = 2;
const MAX_OBJECT_COUNT: usize = 6;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// The flush retires every unreferenced object, pinned or not.
    PinsIgnored,
    /// The flush takes the manifest before the pins.
    ManifestBeforePins,
    /// Objects that are created after the flush took the pins count as unpinned.
    LaterObjectsUnpinned,
    /// A commit drops its pin when its PUT is sent.
    PinDroppedBeforePublish,
    /// Objects are retired at the version after the flush's manifest, not the publishing version.
    RetiredAtBaseVersion,
    /// Each commit that references an object overwrites the record's `added` version.
    AddedVersionOverwritten,
    /// A relocation applies even if the key no longer has the copied location.
    UnconditionalRelocation,
    /// A relocation shadows the commits made after the flush's manifest.
    RelocationShadowsCommit,
}

/// The bounds and the variant to check.
#[derive(Clone, Copy, Debug)]
pub struct FlushModel {
    /// Number of objects, the initial one included. At most 6.
    pub object_count: u8,
    /// Number of flushes.
    pub flush_count: u8,
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Object {
    /// The object into which the user wrote this content. It differs for a relocated copy.
    origin: u8,
    added: Option<u8>,
    retired: Option<u8>,
    /// The first and last version that referenced the object. Only the properties read it.
    referenced: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Relocation {
    key: usize,
    source: u8,
    target: u8,
}

/// What a flush derives from its manifest.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Plan {
    base_version: u8,
    base_locations: [u8; KEY_COUNT],
    /// Whether the flush includes the pending relocation, applied or not.
    includes_relocation: bool,
    applied_relocation: Option<Relocation>,
    unreferenced: Mask,
}

/// The writer's manifest, write buffer and flush.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    version: u8,
    /// The object that each key resolves to.
    locations: [u8; KEY_COUNT],
    objects: [Object; MAX_OBJECT_COUNT],
    created_count: u8,
    unsynced: [Option<u8>; KEY_COUNT],
    /// The key and object of the commit whose PUT is in flight.
    commit: Option<(usize, u8)>,
    relocation: Option<Relocation>,
    flush_pins: Option<Mask>,
    flush_plan: Option<Plan>,
    published_flush_count: u8,
    /// The origin of each key's last synced content. Only the properties read it.
    synced_origins: [u8; KEY_COUNT],
}

/// One atomic step of the writer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Packs new content for the selected keys into one log object.
    Write([bool; KEY_COUNT]),
    /// Sends the manifest that commits this key.
    SendCommit(usize),
    /// Publishes the sent commit and drops its pin.
    PublishCommit,
    /// Copies this key's chunk into a new object.
    CopyChunk(usize),
    /// The flush takes the pin set.
    TakePins,
    /// The flush takes the manifest and counts references.
    TakeManifest,
    /// The flush publishes its relocation and records.
    PublishFlush,
}

impl State {
    fn get_object(&mut self, object: u8) -> &mut Object {
        &mut self.objects[usize::from(object)]
    }

    fn advance_version(&mut self) {
        self.version += 1;
        let version = self.version;
        for location in self.locations {
            self.get_object(location).referenced.get_or_insert((version, version)).1 = version;
        }
    }

    fn select_objects(&self, predicate: impl Fn(&Object) -> bool) -> Mask {
        collect_mask(
            (0..).zip(&self.objects).filter(|entry| predicate(entry.1)).map(|entry| entry.0),
        )
    }
}

impl FlushModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Creates an object with new content, or with a copy of the content of `source`.
    fn create_object(&self, state: &mut State, source: Option<u8>) -> Option<u8> {
        let object = state.created_count;
        require(object < self.object_count)?;
        state.created_count += 1;
        state.get_object(object).origin =
            source.map_or(object, |source| state.get_object(source).origin);
        Some(object)
    }

    fn get_pins(&self, state: &State) -> Mask {
        let unsynced = collect_mask(state.unsynced.into_iter().flatten());
        let committing = collect_mask(state.commit.map(|commit| commit.1));
        let copied = collect_mask(state.relocation.map(|relocation| relocation.target));
        let created_later = Mask::MAX << state.created_count;
        match self.mutation {
            Some(Mutation::PinsIgnored) => 0,
            Some(Mutation::LaterObjectsUnpinned) => unsynced | committing | copied,
            Some(Mutation::PinDroppedBeforePublish) => unsynced | copied | created_later,
            _ => unsynced | committing | copied | created_later,
        }
    }

    fn plan_flush(&self, state: &State) -> Plan {
        let applied_relocation = state.relocation.filter(|relocation| {
            state.locations[relocation.key] == relocation.source
                || self.has_mutation(Mutation::UnconditionalRelocation)
        });
        let mut locations = state.locations;
        if let Some(relocation) = applied_relocation {
            locations[relocation.key] = relocation.target;
        }
        let live =
            state.select_objects(|object| object.added.is_some() && object.retired.is_none());
        Plan {
            base_version: state.version,
            base_locations: state.locations,
            includes_relocation: state.relocation.is_some(),
            applied_relocation,
            unreferenced: live & !collect_mask(locations),
        }
    }

    fn publish_commit(&self, state: &mut State) -> Option<()> {
        let (key, object) = state.commit.take()?;
        state.locations[key] = object;
        state.synced_origins[key] = object;
        state.advance_version();
        if state.get_object(object).added.is_none()
            || self.has_mutation(Mutation::AddedVersionOverwritten)
        {
            state.get_object(object).added = Some(state.version);
        }
        Some(())
    }

    fn publish_flush(&self, state: &mut State) -> Option<()> {
        // One task makes all manifest changes, so a flush waits for the commit in flight.
        require(state.commit.is_none())?;
        let (pins, plan) = (state.flush_pins.take()?, state.flush_plan.take()?);
        let version = state.version + 1;
        if let Some(Relocation { key, target, .. }) = plan.applied_relocation {
            state.get_object(target).added = Some(version);
            let is_shadowed = state.locations[key] != plan.base_locations[key];
            if !is_shadowed || self.has_mutation(Mutation::RelocationShadowsCommit) {
                state.locations[key] = target;
            }
        }
        if plan.includes_relocation {
            state.relocation = None;
        }
        let is_early = self.has_mutation(Mutation::RetiredAtBaseVersion);
        let retired = if is_early { plan.base_version + 1 } else { version };
        for object in (0..self.object_count).filter(|&id| has_index(plan.unreferenced & !pins, id))
        {
            state.get_object(object).retired = Some(retired);
        }
        state.published_flush_count += 1;
        state.advance_version();
        Some(())
    }
}

impl Model for FlushModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { created_count: 1, ..State::default() };
        state.advance_version();
        state.get_object(0).added = Some(state.version);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([[true, false], [false, true], [true, true]].map(Action::Write));
        actions.extend(
            (0..KEY_COUNT).flat_map(|key| [Action::SendCommit(key), Action::CopyChunk(key)]),
        );
        actions.push(Action::PublishCommit);
        if state.published_flush_count < self.flush_count {
            actions.push(match (state.flush_pins, state.flush_plan) {
                (None, None) if self.has_mutation(Mutation::ManifestBeforePins) => {
                    Action::TakeManifest
                }
                (None, _) => Action::TakePins,
                (Some(_), None) => Action::TakeManifest,
                (Some(_), Some(_)) => Action::PublishFlush,
            });
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::Write(is_written) => {
                let object = self.create_object(&mut state, None)?;
                for key in (0..KEY_COUNT).filter(|&key| is_written[key]) {
                    state.unsynced[key] = Some(object);
                }
            }
            Action::SendCommit(key) => {
                require(state.commit.is_none())?;
                state.commit = Some((key, state.unsynced[key].take()?));
            }
            Action::PublishCommit => self.publish_commit(&mut state)?,
            Action::CopyChunk(key) => {
                require(state.relocation.is_none())?;
                let source = state.locations[key];
                let target = self.create_object(&mut state, Some(source))?;
                state.relocation = Some(Relocation { key, source, target });
            }
            Action::TakePins => state.flush_pins = Some(self.get_pins(&state)),
            Action::TakeManifest => state.flush_plan = Some(self.plan_flush(&state)),
            Action::PublishFlush => self.publish_flush(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RECORD_COVERS_REFERENCES, |_, state: &State| {
                state.objects.iter().all(|object| {
                    object.referenced.is_none_or(|(first, last)| {
                        object.added.is_some_and(|added| added <= first)
                            && object.retired.is_none_or(|retired| last < retired)
                    })
                })
            }),
            Property::always(FLUSH_PRESERVES_CONTENT, |_, state: &State| {
                let origins = state.locations.map(|id| state.objects[usize::from(id)].origin);
                origins == state.synced_origins
            }),
            Property::sometimes("an object is retired", |_, state: &State| {
                state.select_objects(|object| object.retired.is_some()) != 0
            }),
            Property::sometimes("a relocation applies", |_, state: &State| {
                state.locations != state.synced_origins
            }),
            Property::sometimes("a commit shadows a relocation", |_, state: &State| {
                state.select_objects(|object| object.added.is_some() && object.referenced.is_none())
                    != 0
            }),
            Property::sometimes("a flush discards a relocation", |_, state: &State| {
                state.flush_plan.is_some_and(|plan| {
                    plan.includes_relocation && plan.applied_relocation.is_none()
                })
            }),
            Property::sometimes("only a pin keeps a needed object", |_, state: &State| {
                let planned = state.flush_plan.zip(state.commit);
                planned.is_some_and(|(plan, (_, object))| has_index(plan.unreferenced, object))
            }),
        ]
    }
}
