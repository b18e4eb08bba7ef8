//! Which indexes and copies scans have used since the last checkpoint, so that the warm-up of the
//! next one builds their successors. See `journal/opening-a-checkpoint.md`.

use std::cmp::Reverse;

use hashbrown::HashMap;
use parking_lot::Mutex;

use super::scan_policy::MIN_REQUEST_COUNT;
use crate::reuse::Key;

/// Further entries of a table are not counted.
const MAX_ENTRY_COUNT: usize = 1 << 15;

/// The index or a copy of the row group with the row ids `first_row..end_row`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct UsedEntry {
    /// Its key in the cache.
    pub key: Key,
    /// The first row id.
    pub first_row: u64,
    /// The row id after the last one.
    pub end_row: u64,
    /// The storage position of the column by which the index sorts.
    pub key_column: u64,
    /// The storage position of the copied column, or `key_column` for the index.
    pub column: u64,
}

/// The uses of one attachment's entries, on all of its replicas.
#[derive(Default)]
pub struct EntryUsage(Mutex<HashMap<String, HashMap<UsedEntry, u32>>>);

impl EntryUsage {
    /// Counts one use of each of `entries`, in the table with the qualified name `table`.
    pub fn record_uses(&self, table: &str, entries: impl Iterator<Item = UsedEntry>) {
        let mut tables = self.0.lock();
        let use_counts = tables.entry_ref(table).or_default();
        for entry in entries {
            if let Some(use_count) = use_counts.get_mut(&entry) {
                *use_count = use_count.saturating_add(1);
            } else if use_counts.len() < MAX_ENTRY_COUNT {
                use_counts.insert(entry, 1);
            }
        }
    }

    /// Resets all counts. Returns each table's entries that had enough uses for a scan to build
    /// them, with the newest rows first, and each index before its copies.
    pub fn take_used_entries(&self) -> Vec<(String, Vec<UsedEntry>)> {
        let list_entries = |use_counts: HashMap<UsedEntry, u32>| {
            let used = use_counts.into_iter().filter(|&(_, count)| count >= MIN_REQUEST_COUNT);
            let mut entries: Vec<_> = used.map(|(entry, _)| entry).collect();
            entries.sort_by_key(|entry| {
                (Reverse(entry.first_row), entry.column != entry.key_column, entry.column)
            });
            entries
        };
        let tables = std::mem::take(&mut *self.0.lock());
        tables.into_iter().map(|(table, use_counts)| (table, list_entries(use_counts))).collect()
    }
}

#[test]
fn often_used_entries_are_taken_once_in_the_order_of_their_builds() {
    let create_entry = |first_row, column| UsedEntry {
        key: 0,
        first_row,
        end_row: first_row + 10,
        key_column: 3,
        column,
    };
    let usage = EntryUsage::default();
    let expected = [create_entry(10, 3), create_entry(10, 1), create_entry(0, 3)];
    for count in 0..MIN_REQUEST_COUNT {
        let rare_entry = (count > 0).then(|| create_entry(20, 3));
        usage.record_uses("orders", expected.into_iter().rev().chain(rare_entry));
    }
    assert_eq!(usage.take_used_entries(), [("orders".to_owned(), expected.to_vec())]);
    assert_eq!(usage.take_used_entries(), []);
}
