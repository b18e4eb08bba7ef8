//! The in-memory index of one slab: lookup, slot allocation and eviction. It does no I/O.
//!
//! Invariants:
//! - A slot is in `table` if and only if its state is not `Unindexed`.
//! - A slot is in either `free_slots` or `released_slots` if and only if it is `Unindexed` and not
//!   pinned. Only a released slot occupies no disk space.
//! - A pinned slot is never allocated, so no read overlaps a write of the same slot.
//!
//! Transient entries are evicted first, oldest first, but one of them displaces another class only
//! while they have less than an eighth of the entries. Retained entries are evicted last. The others
//! use CLOCK with a saturating frequency counter. Their newest quarter is exempt, so a burst of
//! inserts can be read back even if all older entries are read frequently. So are the entries of an
//! open partition that has at most its equal share of half the cache.

use std::collections::{HashMap, VecDeque};

use hashbrown::HashTable;

use crate::key::RetainedKeyMap;
use crate::{Admission, CacheKey, TRANSIENT_SHARE_DIVISOR};

const MAX_FREQUENCY: u8 = 3;

/// A key, and the length of its value.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Entry {
    pub(crate) key: CacheKey,
    pub(crate) length: u32,
}

/// The content of a slot when its slab is opened.
pub(crate) enum StoredSlot {
    Entry(Entry),
    Free,
    Released,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum SlotState {
    #[default]
    Unindexed,
    Recent,
    Evictable,
    Transient,
    Retained,
}

/// The fields of `Entry` are inlined because its padding would add 8 bytes to these 24.
#[derive(Default)]
struct Slot {
    key: CacheKey,
    length: u32,
    pin_count: u16,
    frequency: u8,
    state: SlotState,
}

#[derive(Default)]
pub(crate) struct Index {
    /// Grows on demand.
    slots: Vec<Slot>,
    /// Slot numbers, hashed by `Slot::key`.
    table: HashTable<u32>,
    free_slots: Vec<u32>,
    released_slots: Vec<u32>,
    /// The most recently written slots, oldest first.
    recent_slots: VecDeque<u32>,
    /// Oldest first. Can include slots that are no longer transient.
    transient_slots: VecDeque<u32>,
    transient_count: usize,
    retained_count: usize,
    /// The number of entries of each partition that has any.
    partition_sizes: HashMap<u64, usize>,
    clock_hand: usize,
}

impl Index {
    /// Builds the index from the content of each slot, in slot order.
    pub(crate) fn new(stored_slots: impl Iterator<Item = StoredSlot>) -> Self {
        let mut index = Self::default();
        for (number, stored_slot) in (0..).zip(stored_slots) {
            let mut slot = Slot::default();
            match stored_slot {
                StoredSlot::Entry(entry) => {
                    (slot.key, slot.length) = (entry.key, entry.length);
                    slot.state = SlotState::Evictable;
                }
                StoredSlot::Free => index.free_slots.push(number),
                StoredSlot::Released => index.released_slots.push(number),
            }
            index.slots.push(slot);
        }
        index.table = HashTable::with_capacity(index.count_allocated_slots());
        // With a fixed start, short-lived processes would always evict the same slots.
        index.clock_hand = rand::random_range(0..=index.slots.len());
        for number in 0..index.slots.len() as u32 {
            let slot = &index.slots[number as usize];
            if slot.state == SlotState::Unindexed {
                continue;
            }
            if index.find_slot(slot.key).is_some() {
                index.slots[number as usize].state = SlotState::Unindexed;
                index.free_slots.push(number);
            } else {
                index.link_slot(number);
            }
        }
        index
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.table.len()
    }

    /// Returns the number of slots that occupy disk space.
    pub(crate) fn count_allocated_slots(&self) -> usize {
        self.slots.len() - self.released_slots.len()
    }

    pub(crate) fn list_keys(&self, partition: u64) -> Vec<CacheKey> {
        let indexed_slots = self.slots.iter().filter(|slot| slot.state != SlotState::Unindexed);
        indexed_slots.map(|slot| slot.key).filter(|key| key.partition == partition).collect()
    }

    /// Returns the key of the first entry from a random slot on.
    pub(crate) fn choose_key(&self) -> Option<CacheKey> {
        let (head, tail) = self.slots.split_at(rand::random_range(0..=self.slots.len()));
        let slot = tail.iter().chain(head).find(|slot| slot.state != SlotState::Unindexed)?;
        Some(slot.key)
    }

    pub(crate) fn find_slot(&self, key: CacheKey) -> Option<u32> {
        let has_key = |number: &u32| self.slots[*number as usize].key == key;
        self.table.find(key.hash, has_key).copied()
    }

    /// Returns the pinned slot of `key` and the length of its value.
    pub(crate) fn pin_entry(&mut self, key: CacheKey) -> Option<(u32, u32)> {
        let number = self.find_slot(key)?;
        let slot = &mut self.slots[number as usize];
        slot.pin_count = slot.pin_count.checked_add(1)?;
        Some((number, slot.length))
    }

    /// Counts a read of slot `number`, which makes a transient entry an ordinary one.
    pub(crate) fn record_access(&mut self, number: u32) {
        let slot = &mut self.slots[number as usize];
        slot.frequency = MAX_FREQUENCY.min(slot.frequency + 1);
        if slot.state == SlotState::Transient {
            self.set_state(number, SlotState::Evictable);
        }
    }

    /// Exempts the indexed slot `number` from eviction, or ends that exemption.
    pub(crate) fn set_retained(&mut self, number: u32, is_retained: bool) {
        if is_retained {
            self.set_state(number, SlotState::Retained);
        } else if self.slots[number as usize].state == SlotState::Retained {
            self.set_state(number, SlotState::Evictable);
        }
    }

    /// Returns a pinned, unindexed slot that already occupies disk space.
    pub(crate) fn pin_free_slot(&mut self) -> Option<u32> {
        let number = self.free_slots.pop()?;
        self.slots[number as usize].pin_count = 1;
        Some(number)
    }

    /// Returns a pinned, unindexed slot that occupied no disk space, unless `max_slot_count` slots
    /// are allocated.
    pub(crate) fn allocate_slot(&mut self, max_slot_count: usize) -> Option<u32> {
        if self.count_allocated_slots() >= max_slot_count {
            return None;
        }
        let number = self.released_slots.pop().unwrap_or_else(|| {
            self.slots.push(Slot::default());
            self.slots.len() as u32 - 1
        });
        self.slots[number as usize].pin_count = 1;
        Some(number)
    }

    /// Unpins the unindexed slot `number`, which no longer occupies disk space.
    pub(crate) fn release_slot(&mut self, number: u32) {
        self.slots[number as usize].pin_count = 0;
        self.released_slots.push(number);
    }

    /// Evicts an entry for a new one with `admission`, and returns its slot, pinned. Returns `None`
    /// if no entry is evictable.
    pub(crate) fn evict_entry(
        &mut self,
        admission: Admission,
        open_partitions: &RetainedKeyMap,
    ) -> Option<u32> {
        let may_grow = admission == Admission::Transient
            && self.transient_count < self.table.len() / TRANSIENT_SHARE_DIVISOR as usize;
        let transient_slot = if may_grow { None } else { self.take_oldest_transient_slot() };
        let number = transient_slot.or_else(|| self.advance_clock(open_partitions))?;
        self.remove_entry(number);
        self.pin_free_slot()
    }

    fn take_oldest_transient_slot(&mut self) -> Option<u32> {
        let is_transient = |number: u32| self.slots[number as usize].state == SlotState::Transient;
        while self.transient_slots.pop_front_if(|number| !is_transient(*number)).is_some() {}
        let is_unpinned = |number: u32| self.slots[number as usize].pin_count == 0;
        let mut numbers = self.transient_slots.iter().copied();
        let position = numbers.position(|number| is_transient(number) && is_unpinned(number))?;
        self.transient_slots.remove(position)
    }

    /// Returns the next slot to evict. Retained entries are candidates only if they fill the slab,
    /// as they can after it has shrunk.
    fn advance_clock(&mut self, open_partitions: &RetainedKeyMap) -> Option<u32> {
        if self.table.is_empty() {
            return None;
        }
        self.expire_recent_slots();
        let is_mostly_retained = self.retained_count * 8 > self.table.len() * 7;
        let ordinary_count = self.table.len() - self.transient_count - self.retained_count;
        let protected_count = ordinary_count / 2 / open_partitions.len().max(1);
        let is_protected = |partition| {
            open_partitions.contains_key(&partition)
                && self.partition_sizes[&partition] <= protected_count
        };
        for _ in 0..self.slots.len() * usize::from(MAX_FREQUENCY + 1) {
            self.clock_hand = (self.clock_hand + 1) % self.slots.len();
            let slot = &mut self.slots[self.clock_hand];
            let is_candidate = slot.state == SlotState::Evictable
                || (slot.state == SlotState::Retained && is_mostly_retained);
            if !is_candidate || slot.pin_count > 0 || is_protected(slot.key.partition) {
                continue;
            }
            if slot.frequency == 0 {
                return Some(self.clock_hand as u32);
            }
            slot.frequency -= 1;
        }
        None
    }

    /// Indexes the allocated slot `number`. The key of `entry` must not be in the index.
    pub(crate) fn add_entry(&mut self, number: u32, entry: Entry, admission: Admission) {
        let slot = &mut self.slots[number as usize];
        (slot.key, slot.length) = (entry.key, entry.length);
        slot.frequency = 0;
        self.link_slot(number);
        if admission == Admission::Normal {
            self.set_state(number, SlotState::Recent);
            self.recent_slots.push_back(number);
            return self.expire_recent_slots();
        }
        // Without evictions, nothing else discards the slots of removed entries.
        if self.transient_slots.len() > 2 * self.slots.len() {
            let is_transient = |&n: &u32| self.slots[n as usize].state == SlotState::Transient;
            self.transient_slots = (0..self.slots.len() as u32).filter(is_transient).collect();
        }
        self.set_state(number, SlotState::Transient);
        self.transient_slots.push_back(number);
    }

    fn set_state(&mut self, number: u32, state: SlotState) {
        let previous_state = std::mem::replace(&mut self.slots[number as usize].state, state);
        for (count, counted_state) in [
            (&mut self.transient_count, SlotState::Transient),
            (&mut self.retained_count, SlotState::Retained),
        ] {
            *count += usize::from(state == counted_state);
            *count -= usize::from(previous_state == counted_state);
        }
    }

    /// Makes all but the newest quarter of the ordinary entries evictable.
    fn expire_recent_slots(&mut self) {
        let ordinary_count = self.table.len() - self.transient_count - self.retained_count;
        let excess_count = self.recent_slots.len().saturating_sub(ordinary_count / 4);
        for number in self.recent_slots.drain(..excess_count) {
            let slot = &mut self.slots[number as usize];
            if slot.state == SlotState::Recent {
                slot.state = SlotState::Evictable;
            }
        }
    }

    /// Removes the entry in slot `number`, if there is one.
    pub(crate) fn remove_entry(&mut self, number: u32) {
        let key = self.slots[number as usize].key;
        if let Ok(entry) = self.table.find_entry(key.hash, |other| *other == number) {
            entry.remove();
            match self.partition_sizes.get_mut(&key.partition) {
                Some(size) if *size > 1 => *size -= 1,
                _ => drop(self.partition_sizes.remove(&key.partition)),
            }
            self.set_state(number, SlotState::Unindexed);
            self.free_slot_if_unused(number);
        }
    }

    pub(crate) fn unpin_slot(&mut self, number: u32) {
        self.slots[number as usize].pin_count -= 1;
        self.free_slot_if_unused(number);
    }

    fn link_slot(&mut self, number: u32) {
        *self.partition_sizes.entry(self.slots[number as usize].key.partition).or_default() += 1;
        let get_hash = |number: &u32| self.slots[*number as usize].key.hash;
        self.table.insert_unique(get_hash(&number), number, get_hash);
    }

    fn free_slot_if_unused(&mut self, number: u32) {
        let slot = &self.slots[number as usize];
        if slot.state == SlotState::Unindexed && slot.pin_count == 0 {
            self.free_slots.push(number);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_index(keys: &[u128]) -> Index {
        let to_stored_slot =
            |&key| StoredSlot::Entry(Entry { key: CacheKey::new(0, key), length: 1 });
        Index::new(keys.iter().map(to_stored_slot))
    }

    fn pin_only_slot(index: &mut Index) -> Option<u32> {
        let unused_slot = index.pin_free_slot().or_else(|| index.allocate_slot(1));
        unused_slot.or_else(|| index.evict_entry(Admission::Normal, &RetainedKeyMap::new()))
    }

    #[test]
    fn a_pinned_slot_is_not_allocated_even_after_its_entry_is_removed() {
        let mut index = make_index(&[7]);
        let (number, _) = index.pin_entry(7.into()).unwrap();
        assert_eq!(pin_only_slot(&mut index), None);
        index.remove_entry(number);
        assert_eq!(pin_only_slot(&mut index), None);
        index.unpin_slot(number);
        assert_eq!(pin_only_slot(&mut index), Some(number));
        assert_eq!(pin_only_slot(&mut index), None);
    }

    #[test]
    fn a_duplicate_key_is_indexed_once() {
        let mut index = make_index(&[7, 7]);
        assert_eq!(index.count_entries(), 1);
        index.remove_entry(index.find_slot(7.into()).unwrap());
        assert_eq!(index.find_slot(7.into()), None);
    }
}
