//! A cache of equally sized slots: its files, its index and its queued values.
//!
//! The state mutex is never held during I/O. A key is queued or indexed, never both.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::files::{ReadMode, SlabFiles};
use crate::index::{Entry, Index};
use crate::key::OpenPartitions;
use crate::quota::Quota;
use crate::{Admission, CacheKey, FIXED_OVERHEAD_BYTES, SMALL_SLOT_BYTES};

const MAX_SMALL_SLAB_BYTES: u64 = 16 << 30;
/// Capacity reserved for the record and the file system's extents of each slot.
const SLOT_OVERHEAD_BYTES: u64 = 128;

pub(crate) struct Slab {
    files: SlabFiles,
    state: Mutex<SlabState>,
    quota: Arc<Quota>,
    partitions: Arc<OpenPartitions>,
}

struct SlabState {
    index: Index,
    /// Values that are not written yet. The `Arc` identifies the insert, because a key can be
    /// removed and queued again while its previous value is being written.
    queued_values: HashMap<CacheKey, Arc<Bytes>>,
}

impl SlabState {
    fn contains_key(&self, key: CacheKey) -> bool {
        self.queued_values.contains_key(&key) || self.index.find_slot(key).is_some()
    }

    /// Dequeues `value`. Returns false if it was removed after it was queued.
    fn dequeue_value(&mut self, key: CacheKey, value: &Arc<Bytes>) -> bool {
        self.queued_values.get(&key).is_some_and(|queued| Arc::ptr_eq(queued, value))
            && self.queued_values.remove(&key).is_some()
    }
}

impl Slab {
    /// Opens the slab, and truncates it to its part of `capacity_bytes`.
    pub(crate) fn open(
        quota: Arc<Quota>,
        partitions: Arc<OpenPartitions>,
        slot_bytes: u32,
        capacity_bytes: u64,
    ) -> io::Result<Self> {
        let slot_count = count_slots(slot_bytes, capacity_bytes) as u32;
        let (files, index) = SlabFiles::open(&quota.directory, slot_bytes, slot_count)?;
        quota.add_existing_bytes(index.count_allocated_slots() as u64 * get_slot_cost(slot_bytes));
        let state = Mutex::new(SlabState { index, queued_values: HashMap::new() });
        Ok(Self { files, state, quota, partitions })
    }

    pub(crate) fn has_deleted_file(&self) -> bool {
        self.files.has_deleted_file()
    }

    pub(crate) fn count_keys(&self) -> usize {
        self.state.lock().index.count_entries()
    }

    pub(crate) fn list_keys(&self, partition: u64) -> Vec<CacheKey> {
        self.state.lock().index.list_keys(partition)
    }

    /// Reads a random entry from the disk. Returns false if there is none.
    pub(crate) fn read_random_value(&self) -> bool {
        let key = self.state.lock().index.choose_key();
        key.map(|key| self.read_value(key, ReadMode::Uncached)).is_some()
    }

    pub(crate) fn accepts_length(&self, length: usize) -> bool {
        length <= self.files.slot_bytes as usize
    }

    pub(crate) fn has_unused_slot(&self) -> bool {
        let state = self.state.lock();
        state.index.count_entries() + state.queued_values.len() < self.get_slot_limit()
    }

    pub(crate) fn contains_key(&self, key: CacheKey) -> bool {
        self.state.lock().contains_key(key)
    }

    pub(crate) fn remove_key(&self, key: CacheKey) {
        let mut state = self.state.lock();
        state.queued_values.remove(&key);
        if let Some(number) = state.index.find_slot(key) {
            state.index.remove_entry(number);
        }
    }

    pub(crate) fn record_access(&self, key: CacheKey) {
        let index = &mut self.state.lock().index;
        if let Some(number) = index.find_slot(key) {
            index.record_access(number);
        }
    }

    /// Applies a change of the retained keys to the entry of `key`, if there is one.
    pub(crate) fn refresh_retention(&self, key: CacheKey) {
        let index = &mut self.state.lock().index;
        if let Some(number) = index.find_slot(key) {
            index.set_retained(number, self.partitions.is_retained(key));
        }
    }

    /// Reads the value of `key`. A failed blocking read removes the entry.
    pub(crate) fn read_value(&self, key: CacheKey, mode: ReadMode) -> io::Result<Option<Bytes>> {
        let mut state = self.state.lock();
        if let Some(value) = state.queued_values.get(&key) {
            return Ok(Some(Bytes::clone(value)));
        }
        let Some((number, length)) = state.index.pin_entry(key) else { return Ok(None) };
        drop(state);

        let result = self.files.read_slot(number, length, mode);
        let index = &mut self.state.lock().index;
        if result.is_err() && mode == ReadMode::Blocking {
            index.remove_entry(number);
        }
        index.unpin_slot(number);
        result.map(|value| Some(value.into()))
    }

    /// Makes `value` readable, and returns the argument for `write_queued_value`.
    /// Returns `None` if the key is present.
    pub(crate) fn queue_value(&self, key: CacheKey, value: Bytes) -> Option<Arc<Bytes>> {
        let mut state = self.state.lock();
        if state.contains_key(key) {
            return None;
        }
        let value = Arc::new(value);
        state.queued_values.insert(key, value.clone());
        Some(value)
    }

    /// Dequeues `value` without writing it.
    pub(crate) fn discard_queued_value(&self, key: CacheKey, value: &Arc<Bytes>) {
        self.state.lock().dequeue_value(key, value);
    }

    /// Writes and dequeues `value`. If the slab cannot grow or the write fails, the value replaces
    /// an existing entry, whose disk space is already allocated, so that the contents stay current
    /// on a full disk. The result is that of the first attempt.
    pub(crate) fn write_queued_value(
        &self,
        key: CacheKey,
        value: &Arc<Bytes>,
        admission: Admission,
    ) -> io::Result<()> {
        let is_written = self.pin_unused_slot().and_then(|slot| match slot {
            Some(number) => self.write_to_slot(number, key, value, admission).map(|()| true),
            None => self.quota.check_free_space().map(|()| false),
        });
        let mut replacement = Ok(());
        if !matches!(is_written, Ok(true)) {
            let evicted_slot = self.evict_entry(&mut self.state.lock().index, admission);
            if let Some(number) = evicted_slot {
                replacement = self.write_to_slot(number, key, value, admission);
            }
        }
        self.state.lock().dequeue_value(key, value);
        is_written.and(replacement).and_then(|()| self.quota.check_displacement())
    }

    /// Returns the disk space of the free slots to the file system, and evicts entries until the
    /// slab is within its part of the quota's target.
    pub(crate) fn release_excess_slots(&self) -> io::Result<()> {
        // Bounded, since concurrent removals can free slots as fast as they are released.
        let allocated_count = self.state.lock().index.count_allocated_slots();
        for _ in 0..allocated_count {
            let Some(number) = self.pin_excess_slot() else { break };
            if let Err(error) = self.files.release_slot(number) {
                self.state.lock().index.unpin_slot(number);
                // On a file system without holes, later inserts reuse the slot.
                return if error.kind() == io::ErrorKind::Unsupported {
                    Ok(())
                } else {
                    Err(error)
                };
            }
            self.state.lock().index.release_slot(number);
            self.quota.release_bytes(get_slot_cost(self.files.slot_bytes));
        }
        Ok(())
    }

    fn evict_entry(&self, index: &mut Index, admission: Admission) -> Option<u32> {
        index.evict_entry(admission, &self.partitions.0.read())
    }

    fn get_slot_limit(&self) -> usize {
        count_slots(self.files.slot_bytes, self.quota.get_target_bytes())
    }

    fn pin_excess_slot(&self) -> Option<u32> {
        let index = &mut self.state.lock().index;
        let is_too_large = index.count_allocated_slots() > self.get_slot_limit();
        index
            .pin_free_slot()
            .or_else(|| is_too_large.then(|| self.evict_entry(index, Admission::Normal))?)
    }

    /// Returns a free slot, or a newly allocated one if the quota allows it.
    fn pin_unused_slot(&self) -> io::Result<Option<u32>> {
        let mut state = self.state.lock();
        let free_slot = state.index.pin_free_slot();
        if free_slot.is_some() || state.index.count_allocated_slots() >= self.get_slot_limit() {
            return Ok(free_slot);
        }
        drop(state);
        let slot_cost = get_slot_cost(self.files.slot_bytes);
        if !self.quota.try_allocate_bytes(slot_cost)? {
            return Ok(None);
        }
        let new_slot = self.state.lock().index.allocate_slot(self.get_slot_limit());
        if new_slot.is_none() {
            self.quota.release_bytes(slot_cost);
        }
        Ok(new_slot)
    }

    /// Writes `value` to the pinned slot `number`, and unpins it.
    fn write_to_slot(
        &self,
        number: u32,
        key: CacheKey,
        value: &Arc<Bytes>,
        admission: Admission,
    ) -> io::Result<()> {
        let entry = Entry { key, length: value.len() as u32 };
        let result = self.files.write_slot(number, entry, value);
        let mut state = self.state.lock();
        if result.is_ok() && state.dequeue_value(key, value) {
            state.index.add_entry(number, entry, admission);
            state.index.set_retained(number, self.partitions.is_retained(key));
        }
        state.index.unpin_slot(number);
        result
    }
}

/// Returns the bytes of the quota that one slot takes.
fn get_slot_cost(slot_bytes: u32) -> u64 {
    u64::from(slot_bytes) + SLOT_OVERHEAD_BYTES
}

/// Returns the number of slots of `slot_bytes` in a cache of `capacity_bytes`. The small slab gets
/// a sixteenth.
fn count_slots(slot_bytes: u32, capacity_bytes: u64) -> usize {
    let total_bytes = capacity_bytes.saturating_sub(FIXED_OVERHEAD_BYTES);
    let small_bytes = (total_bytes / 16).min(MAX_SMALL_SLAB_BYTES);
    let is_small = slot_bytes == SMALL_SLOT_BYTES;
    let slab_bytes = if is_small { small_bytes } else { total_bytes - small_bytes };
    (slab_bytes / get_slot_cost(slot_bytes)) as usize
}
