//! Counts recent requests by key in constant memory, so that a lever can ignore keys that never
//! repeat.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::Key;

const SLOT_COUNT: usize = 1 << 16;
const COUNT_MASK: u32 = 0xff;

/// Each slot has 24 bits of its last key, and that key's count.
pub(super) struct RequestCounts(Box<[AtomicU32]>);

impl RequestCounts {
    pub fn new() -> Self {
        Self((0..SLOT_COUNT).map(|_| AtomicU32::new(0)).collect())
    }

    /// Counts a request, and returns the count of `key`, at most 255. A key has two slots, because
    /// two busy keys that shared their only slot would reset each other's count forever.
    pub fn count_request(&self, key: Key) -> u32 {
        let slots = [key, key / SLOT_COUNT as Key].map(|bits| &self.0[bits as usize % SLOT_COUNT]);
        let tag = (key >> 64) as u32 & !COUNT_MASK;
        let values = slots.iter().map(|slot| slot.load(Relaxed));
        let previous = values.filter(|value| value & !COUNT_MASK == tag).max().unwrap_or(0);
        let count = COUNT_MASK.min((previous & COUNT_MASK) + 1);
        for slot in slots {
            slot.store(tag | count, Relaxed);
        }
        count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_saturates_and_another_key_of_the_slot_resets_it() {
        let counts = RequestCounts::new();
        let (key, other_key) = (7 | 1 << 80, 7 | 2 << 80);
        let observed: Vec<_> = (0..300).map(|_| counts.count_request(key)).collect();
        assert_eq!((observed[0], observed[1], observed[299]), (1, 2, 255));
        assert_eq!(counts.count_request(other_key), 1);
        assert_eq!(counts.count_request(key), 1);
    }

    #[test]
    fn keys_that_share_one_slot_keep_their_counts() {
        let counts = RequestCounts::new();
        let (key, other_key) = (7 | 1 << 16 | 1 << 80, 7 | 2 << 16 | 2 << 80);
        let observed = [key, other_key, key, other_key].map(|key| counts.count_request(key));
        assert_eq!(observed, [1, 1, 2, 2]);
    }
}
