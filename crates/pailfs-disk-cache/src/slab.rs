//! A cache of equally sized slots: its files, its index and its queued values.
//!
//! The state mutex is never held during I/O. A key is queued or indexed, never both.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::directory::LockedDirectory;
use crate::files::{ReadMode, SlabFiles};
use crate::index::{Entry, Index};

pub(crate) struct Slab {
    files: SlabFiles,
    state: Mutex<SlabState>,
    /// Keeps the directory locked until the last I/O operation on this slab has finished.
    _directory: Arc<LockedDirectory>,
}

struct SlabState {
    index: Index,
    /// Values that are not written yet. The `Arc` identifies the insert, because a key can be
    /// removed and queued again while its previous value is being written.
    queued_values: HashMap<u64, Arc<Bytes>>,
}

impl SlabState {
    fn contains_key(&self, key_hash: u64) -> bool {
        self.queued_values.contains_key(&key_hash) || self.index.find_slot(key_hash).is_some()
    }

    /// Dequeues `value`. Returns false if it was removed after it was queued.
    fn dequeue_value(&mut self, key_hash: u64, value: &Arc<Bytes>) -> bool {
        self.queued_values.get(&key_hash).is_some_and(|queued| Arc::ptr_eq(queued, value))
            && self.queued_values.remove(&key_hash).is_some()
    }
}

impl Slab {
    pub(crate) fn open(
        directory: Arc<LockedDirectory>,
        slot_bytes: u32,
        slot_count: u32,
    ) -> io::Result<Self> {
        let (files, index) = SlabFiles::open(&directory, slot_bytes, slot_count)?;
        let state = Mutex::new(SlabState { index, queued_values: HashMap::new() });
        Ok(Self { files, state, _directory: directory })
    }

    pub(crate) fn accepts_length(&self, length: usize) -> bool {
        length <= self.files.slot_bytes as usize
    }

    pub(crate) fn has_unused_slot(&self) -> bool {
        let state = self.state.lock();
        state.index.count_unused_slots() > state.queued_values.len()
    }

    pub(crate) fn contains_key(&self, key_hash: u64) -> bool {
        self.state.lock().contains_key(key_hash)
    }

    pub(crate) fn remove_key(&self, key_hash: u64) {
        let mut state = self.state.lock();
        state.queued_values.remove(&key_hash);
        if let Some(number) = state.index.find_slot(key_hash) {
            state.index.remove_entry(number);
        }
    }

    /// Reads the value of `key_hash`. A failed blocking read removes the entry.
    pub(crate) fn read_value(&self, key_hash: u64, mode: ReadMode) -> io::Result<Option<Bytes>> {
        let mut state = self.state.lock();
        if let Some(value) = state.queued_values.get(&key_hash) {
            return Ok(Some(Bytes::clone(value)));
        }
        let Some((number, length)) = state.index.pin_entry(key_hash) else { return Ok(None) };
        drop(state);

        let result = self.files.read_slot(number, length, mode);
        let index = &mut self.state.lock().index;
        match (&result, mode) {
            (Ok(_), _) => index.record_access(number),
            (Err(_), ReadMode::Blocking) => index.remove_entry(number),
            (Err(_), ReadMode::NonBlocking) => {}
        }
        index.unpin_slot(number);
        result.map(|value| Some(value.into()))
    }

    /// Makes `value` readable, and returns the argument for `write_queued_value`.
    /// Returns `None` if the key is present.
    pub(crate) fn queue_value(&self, key_hash: u64, value: Bytes) -> Option<Arc<Bytes>> {
        let mut state = self.state.lock();
        if state.contains_key(key_hash) {
            return None;
        }
        let value = Arc::new(value);
        state.queued_values.insert(key_hash, value.clone());
        Some(value)
    }

    /// Writes and dequeues `value`. If the write fails, the value replaces an existing entry, whose
    /// disk space is already allocated, so that the contents stay current on a full disk. The
    /// result is that of the first write.
    pub(crate) fn write_queued_value(&self, key_hash: u64, value: &Arc<Bytes>) -> io::Result<()> {
        let result = self.write_to_slot(key_hash, value, Index::allocate_slot);
        if result.is_err() {
            let _ = self.write_to_slot(key_hash, value, Index::evict_entry);
        }
        self.state.lock().dequeue_value(key_hash, value);
        result
    }

    fn write_to_slot(
        &self,
        key_hash: u64,
        value: &Arc<Bytes>,
        select_slot: fn(&mut Index) -> Option<u32>,
    ) -> io::Result<()> {
        let Some(number) = select_slot(&mut self.state.lock().index) else { return Ok(()) };
        let entry = Entry { key_hash, length: value.len() as u32 };
        let result = self.files.write_slot(number, entry, value);
        let mut state = self.state.lock();
        if result.is_ok() && state.dequeue_value(key_hash, value) {
            state.index.add_entry(number, entry);
        }
        state.index.unpin_slot(number);
        result
    }
}
