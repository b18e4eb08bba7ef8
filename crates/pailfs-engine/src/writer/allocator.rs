//! Object ids, and the pins on objects that a future manifest may still start to refer to.
//!
//! A pin is dropped only after the manifest that uses it is published, or after the writer has
//! failed. So whoever takes a [`PinSet`] *first* and the writer's manifest *second* sees every
//! reference that an unpinned object will ever get.

use std::collections::BTreeSet;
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
#[derive(Clone)]
pub(crate) struct PinSet {
    epoch: Epoch,
    counters: BTreeSet<u64>,
    next_counter: u64,
}

pub(crate) struct ObjectPin {
    pub object_id: ObjectId,
    allocator: Arc<ObjectAllocator>,
}

impl ObjectAllocator {
    pub fn new(epoch: Epoch, writer_id: WriterId) -> Arc<Self> {
        let pins = Mutex::new(PinSet { epoch, counters: BTreeSet::new(), next_counter: 0 });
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

    /// Makes `counter` the lowest one of later objects.
    pub fn advance_counter(&self, counter: u64) {
        let mut pins = self.pins.lock();
        pins.next_counter = pins.next_counter.max(counter);
    }

    pub fn get_pins(&self) -> PinSet {
        self.pins.lock().clone()
    }
}

impl PinSet {
    /// Whether `id` was pinned at that instant, or was created later by this or a newer writer.
    pub fn contains(&self, id: &ObjectId) -> bool {
        id.epoch > self.epoch
            || (id.epoch == self.epoch
                && (id.counter >= self.next_counter || self.counters.contains(&id.counter)))
    }
}

impl Drop for ObjectPin {
    fn drop(&mut self) {
        self.allocator.pins.lock().counters.remove(&self.object_id.counter);
    }
}
