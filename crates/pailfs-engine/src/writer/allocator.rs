//! Object ids, and the pins on objects that a future manifest may still start to refer to.
//!
//! A pin is dropped only after the manifest that uses it is published, or after the writer has
//! failed. So whoever takes a [`PinSet`] *first* and the writer's manifest *second* sees every
//! reference that an unpinned object will ever get.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Epoch;
use crate::format::{ObjectId, ObjectKind, WriterId};

pub(crate) struct ObjectAllocator {
    pub epoch: Epoch,
    pub writer_id: WriterId,
    pins: Mutex<PinSet>,
}

/// The pinned objects at one instant.
#[derive(Clone, Default)]
pub(crate) struct PinSet {
    epoch: Epoch,
    counters: BTreeSet<u64>,
    next_counter: u64,
    /// The number of pins on each object that holds the base of an unpublished delta.
    bases: BTreeMap<ObjectId, usize>,
    /// Objects that are being compacted, and accept no further base pins.
    compacting: BTreeSet<ObjectId>,
}

pub(crate) struct BasePin(ObjectId, Arc<ObjectAllocator>);

pub(crate) struct ObjectPin {
    pub object_id: ObjectId,
    allocator: Arc<ObjectAllocator>,
}

impl ObjectAllocator {
    pub fn new(epoch: Epoch, writer_id: WriterId) -> Arc<Self> {
        let pins = Mutex::new(PinSet { epoch, ..PinSet::default() });
        Arc::new(Self { epoch, writer_id, pins })
    }

    pub fn allocate(self: &Arc<Self>, kind: ObjectKind) -> ObjectPin {
        let mut pins = self.pins.lock();
        let counter = pins.next_counter;
        pins.next_counter += 1;
        pins.counters.insert(counter);
        let object_id = ObjectId { epoch: self.epoch, writer_id: self.writer_id, counter, kind };
        ObjectPin { object_id, allocator: self.clone() }
    }

    /// The pin protects `object_id` only if a manifest that is taken afterwards refers to it.
    pub fn pin_base(self: &Arc<Self>, object_id: ObjectId) -> Option<BasePin> {
        let mut pins = self.pins.lock();
        if pins.compacting.contains(&object_id) {
            return None;
        }
        *pins.bases.entry(object_id).or_default() += 1;
        Some(BasePin(object_id, self.clone()))
    }

    pub fn set_compacting(&self, object_ids: BTreeSet<ObjectId>) {
        self.pins.lock().compacting = object_ids;
    }

    /// Adds the current base pins to `earlier`. They can rely on a manifest that is older than the
    /// one taken after `earlier`.
    pub fn add_base_pins(&self, earlier: &mut PinSet) {
        earlier.bases.extend(&self.pins.lock().bases);
    }

    pub fn get_pins(&self) -> PinSet {
        self.pins.lock().clone()
    }
}

impl PinSet {
    /// Whether `id` was pinned at that instant, or was created later by this or a newer writer.
    pub fn contains(&self, id: &ObjectId) -> bool {
        id.epoch > self.epoch
            || self.bases.contains_key(id)
            || (id.epoch == self.epoch
                && (id.counter >= self.next_counter || self.counters.contains(&id.counter)))
    }
}

impl Drop for BasePin {
    fn drop(&mut self) {
        let bases = &mut self.1.pins.lock().bases;
        match bases.get_mut(&self.0) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(bases.remove(&self.0)),
        }
    }
}

impl Drop for ObjectPin {
    fn drop(&mut self) {
        self.allocator.pins.lock().counters.remove(&self.object_id.counter);
    }
}
