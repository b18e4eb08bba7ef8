//! Inline objects, orphan sweeps and record removal across a takeover.
//!
//! The volume has one chunk. Writer 0 owns epoch 0, and writer 1 may take over with epoch 1 at any
//! step. Each commit retires the previous object, so relocating an inherited inline object is an
//! ordinary commit. An object counts as missing from the moment that its DELETE is sent, which
//! covers every delay of that request and every duplicate of the upload. No step reads what a sweep
//! deleted, so one sweep that starts at any step stands for any number of them.

use stateright::{Model, Property};

use crate::{Mask, collect_mask, has_index, require, to_mask};

/// The object that the stored manifest references is inline or stored.
pub const CURRENT_VERSION_IS_READABLE: &str = "the current version is readable";
/// The object of the version that a reader leases is inline in that version or stored.
pub const LEASED_VERSION_IS_READABLE: &str = "a leased version is readable";

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// Any collector sweeps unrecorded objects of its manifest's epoch.
    CurrentEpochSwept,
    /// A collector sweeps unrecorded objects of every other epoch, newer ones included.
    NewerEpochSwept,
    /// The owner's sweep takes the manifest before the pins.
    ManifestBeforePins,
    /// Objects that are created after the sweep took the pins count as unpinned.
    LaterObjectsUnpinned,
    /// The owner's sweep checks for failure before it takes the pins instead of last.
    FailureCheckedFirst,
    /// A failing commit drops its pin before the writer is marked failed.
    PinDroppedBeforeFailure,
    /// A commit without an inline copy does not wait for its upload.
    CommitBeforeUpload,
    /// The first manifest that references an object has no record for it.
    RecordDeferred,
    /// A retired object's record is removed before its delete is confirmed.
    RecordRemovedBeforeDelete,
    /// A writer drops its own inline copy before the upload is confirmed.
    InlineDroppedBeforeUpload,
    /// A writer assumes that an inherited inline object was uploaded.
    InheritedInlineDropped,
}

/// The bounds and the variant to check.
#[derive(Clone, Copy, Debug)]
pub struct SweepModel {
    /// Number of objects that each of the two writers creates. At most 7 in total.
    pub object_counts: [u8; 2],
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    epoch: usize,
    referenced: Mask,
    inline: Mask,
    /// Objects with a record. Those that are not referenced are retired.
    recorded: Mask,
}

impl Manifest {
    /// Returns the objects that a reader of this manifest fetches from the store.
    fn get_fetched(&self) -> Mask {
        self.referenced & !self.inline
    }
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Put {
    body: Manifest,
    is_applied: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Writer {
    /// The last published manifest, in memory.
    published: Manifest,
    put: Option<Put>,
    pins: Mask,
    is_failed: bool,
}

/// One sweep, by a writer or, with no `writer`, by `pailfs gc`.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Sweep {
    writer: Option<usize>,
    has_taken_pins: bool,
    has_taken_manifest: bool,
    /// The objects that the completed steps have not excluded.
    candidates: Mask,
}

/// The store, two writers, one reader and one sweep.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    stored: Manifest,
    writers: [Writer; 2],
    created: Mask,
    uploaded: Mask,
    /// Retired objects whose delete is confirmed.
    collected: Mask,
    swept: Mask,
    /// What the reader fetches from the store, once it has leased a version.
    leased: Mask,
    sweep: Option<Sweep>,
}

/// One atomic step. A `usize` is a writer, which is also its epoch, and a `u8` is an object.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The writer creates and pins its next object, and starts the upload.
    CreateObject(usize),
    /// The store applies the upload, possibly long after its writer failed.
    ApplyUpload(u8),
    /// The writer sends a manifest that references the uploaded object.
    SendCommit(usize, u8),
    /// The writer sends a manifest that carries the object inline.
    SendInlineCommit(usize, u8),
    /// The writer sends a manifest that only drops inline copies and records.
    SendCleanup(usize),
    /// The store applies the writer's manifest, possibly after the writer failed.
    ApplyPut(usize),
    /// The writer learns that its manifest was applied.
    Publish(usize),
    /// The writer drops a pin: its object is published, overwritten before a sync, or abandoned.
    DropPin(usize, u8),
    /// The writer is marked failed after a timeout, a crash or a fence.
    Fail(usize),
    /// Writer 1 opens.
    TakeOver,
    /// The reader leases the current version, and never releases it.
    LeaseVersion,
    /// A collector deletes the retired object, which no lease protects.
    Collect(u8),
    /// The writer, or `pailfs gc`, starts a sweep.
    StartSweep(Option<usize>),
    /// The sweep takes its writer's pins.
    TakePins,
    /// The sweep takes its manifest.
    TakeManifest,
    /// The sweep checks that its writer has not failed, lists objects and deletes the orphans.
    DeleteOrphans,
}

impl State {
    /// Forgets each PUT that can be neither applied nor published any more, to merge equivalent states.
    fn discard_dead_puts(&mut self) {
        for (id, writer) in self.writers.iter_mut().enumerate() {
            let is_fenced = id != self.stored.epoch;
            writer.put.take_if(|put| if put.is_applied { writer.is_failed } else { is_fenced });
        }
    }

    fn are_stored(&self, objects: Mask) -> bool {
        objects & (!self.uploaded | self.collected | self.swept) == 0
    }
}

impl SweepModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn list_objects(&self, epoch: usize) -> std::ops::Range<u8> {
        let first = self.object_counts[..epoch].iter().sum();
        first..first + self.object_counts[epoch]
    }

    fn get_epoch_objects(&self, epoch: usize) -> Mask {
        collect_mask(self.list_objects(epoch))
    }

    /// Sends `body`, without the inline copies and records that are no longer needed.
    fn send_manifest(&self, state: &mut State, id: usize, mut body: Manifest) -> Option<()> {
        let writer = &mut state.writers[id];
        require(writer.put.is_none() && !writer.is_failed)?;
        let own = self.get_epoch_objects(id);
        let (confirmed, relocated) = (own & state.uploaded, !own & !body.referenced);
        let droppable = match self.mutation {
            Some(Mutation::InlineDroppedBeforeUpload) => own | relocated,
            Some(Mutation::InheritedInlineDropped) => confirmed | !own,
            _ => confirmed | relocated,
        };
        body.inline &= !(droppable & writer.published.inline);
        let is_early = self.has_mutation(Mutation::RecordRemovedBeforeDelete);
        body.recorded &= if is_early { body.referenced } else { !state.collected };
        require(body != writer.published)?;
        writer.put = Some(Put { body, is_applied: false });
        Some(())
    }

    fn send_commit(&self, state: &mut State, id: usize, object: u8, is_inline: bool) -> Option<()> {
        let Writer { published: mut body, pins, .. } = state.writers[id];
        let is_ready = is_inline || has_index(state.uploaded, object);
        require(is_ready || self.has_mutation(Mutation::CommitBeforeUpload))?;
        // Objects are committed in creation order, and at most once.
        require(has_index(pins, object) && to_mask(object) > body.referenced)?;
        body.referenced = to_mask(object);
        if is_inline {
            body.inline |= body.referenced;
        }
        if !self.has_mutation(Mutation::RecordDeferred) {
            body.recorded |= body.referenced;
        }
        self.send_manifest(state, id, body)
    }

    fn drop_pin(&self, writer: &mut Writer, object: u8) -> Option<()> {
        let is_committing = writer.put.is_some_and(|put| has_index(put.body.referenced, object));
        let is_published = has_index(writer.published.referenced, object);
        let is_early = self.has_mutation(Mutation::PinDroppedBeforeFailure);
        require(!is_committing || is_published || writer.is_failed || is_early)?;
        writer.pins &= !to_mask(object);
        Some(())
    }

    fn get_next_sweep_action(&self, sweep: Sweep) -> Action {
        let needs_pins = sweep.writer.is_some() && !sweep.has_taken_pins;
        if needs_pins
            && (sweep.has_taken_manifest || !self.has_mutation(Mutation::ManifestBeforePins))
        {
            Action::TakePins
        } else if sweep.has_taken_manifest {
            Action::DeleteOrphans
        } else {
            Action::TakeManifest
        }
    }

    /// Returns the objects that any collector with a manifest of `epoch` sweeps if unrecorded.
    fn get_sweepable_objects(&self, epoch: usize) -> Mask {
        let current = self.get_epoch_objects(epoch);
        let older = collect_mask(0..self.list_objects(epoch).start);
        match self.mutation {
            Some(Mutation::CurrentEpochSwept) => older | current,
            Some(Mutation::NewerEpochSwept) => !current,
            _ => older,
        }
    }

    fn step_sweep(&self, state: &mut State, action: Action) -> Option<()> {
        let sweep = state.sweep.as_mut()?;
        let writer = sweep.writer.map(|id| state.writers[id]);
        let own = sweep.writer.map_or(0, |id| self.get_epoch_objects(id));
        match action {
            Action::TakePins => {
                let is_unpinned = self.has_mutation(Mutation::LaterObjectsUnpinned);
                let created_later = if is_unpinned { 0 } else { own & !state.created };
                sweep.candidates &= !(writer?.pins | created_later);
                sweep.has_taken_pins = true;
            }
            Action::TakeManifest => {
                let manifest = writer.map_or(state.stored, |writer| writer.published);
                let sweepable = own | self.get_sweepable_objects(manifest.epoch);
                sweep.candidates &= sweepable & !manifest.recorded;
                sweep.has_taken_manifest = true;
            }
            _ => {
                let is_unchecked = self.has_mutation(Mutation::FailureCheckedFirst);
                if writer.is_some_and(|writer| writer.is_failed) && !is_unchecked {
                    sweep.candidates &= !own;
                }
                sweep.candidates &= state.uploaded;
                state.swept = sweep.candidates;
            }
        }
        // A sweep without candidates is equivalent to one that never started.
        require(sweep.candidates != 0)?;
        state.sweep.take_if(|_| action == Action::DeleteOrphans);
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::CreateObject(id) => {
                let object = self.list_objects(id).find(|&id| !has_index(state.created, id))?;
                state.created |= to_mask(object);
                state.writers[id].pins |= to_mask(object);
            }
            Action::ApplyUpload(object) => state.uploaded |= to_mask(object) & state.created,
            Action::SendCommit(id, object) => self.send_commit(state, id, object, false)?,
            Action::SendInlineCommit(id, object) => self.send_commit(state, id, object, true)?,
            Action::SendCleanup(id) => {
                self.send_manifest(state, id, state.writers[id].published)?
            }
            Action::ApplyPut(id) => {
                let put = state.writers[id].put.as_mut()?;
                require(state.stored.epoch == id)?;
                put.is_applied = true;
                state.stored = put.body;
            }
            Action::Publish(id) => {
                let writer = &mut state.writers[id];
                require(!writer.is_failed)?;
                writer.published = writer.put.take().filter(|put| put.is_applied)?.body;
            }
            Action::DropPin(id, object) => self.drop_pin(&mut state.writers[id], object)?,
            Action::Fail(id) => state.writers[id].is_failed = true,
            Action::TakeOver => {
                require(state.stored.epoch == 0)?;
                state.stored.epoch = 1;
                state.writers[1].published = state.stored;
            }
            Action::LeaseVersion => {
                require(state.leased == 0)?;
                state.leased = state.stored.get_fetched();
            }
            Action::Collect(object) => {
                let retired = state.stored.recorded & !state.stored.referenced;
                state.collected |= to_mask(object) & retired & !state.leased;
            }
            Action::StartSweep(writer) => {
                require(writer.is_none_or(|id| !state.writers[id].is_failed))?;
                state.sweep = Some(Sweep { writer, candidates: Mask::MAX, ..Sweep::default() });
            }
            Action::TakePins | Action::TakeManifest | Action::DeleteOrphans => {
                self.step_sweep(state, action)?;
            }
        }
        Some(())
    }
}

impl Model for SweepModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([TakeOver, LeaseVersion]);
        for id in 0..=state.stored.epoch {
            actions.extend([
                CreateObject(id),
                SendCleanup(id),
                ApplyPut(id),
                Publish(id),
                Fail(id),
            ]);
            for object in self.list_objects(id).filter(|&object| has_index(state.created, object)) {
                actions.extend([ApplyUpload(object), Collect(object), DropPin(id, object)]);
                actions.extend([SendCommit(id, object), SendInlineCommit(id, object)]);
            }
        }
        match state.sweep {
            Some(sweep) => actions.push(self.get_next_sweep_action(sweep)),
            None if state.swept != 0 => {}
            None => {
                actions.extend((0..=state.stored.epoch).map(Some).chain([None]).map(StartSweep))
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        state.discard_dead_puts();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CURRENT_VERSION_IS_READABLE, |_, state: &State| {
                state.are_stored(state.stored.get_fetched())
            }),
            Property::always(LEASED_VERSION_IS_READABLE, |_, state: &State| {
                state.are_stored(state.leased)
            }),
            Property::sometimes("the owner sweeps its own epoch", |_, state: &State| {
                state.stored.epoch == 0 && state.swept != 0
            }),
            Property::sometimes("a fenced writer's pinned object is swept", |_, state: &State| {
                state.swept & state.writers[0].pins != 0
            }),
            Property::sometimes("a collected object's record is removed", |_, state: &State| {
                state.collected & !state.stored.recorded != 0
            }),
            Property::sometimes(
                "an object that was never uploaded is relocated",
                |_, state: &State| {
                    let Manifest { epoch, recorded, inline, .. } = state.stored;
                    epoch == 1 && recorded & !inline & !state.uploaded != 0
                },
            ),
        ]
    }
}
