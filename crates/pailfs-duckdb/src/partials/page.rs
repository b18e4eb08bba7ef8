//! Groups the partials of one query and one range of row ids into one entry of the cache.

use std::ops::Range;
use std::sync::Arc;

use super::Partial;
use crate::reuse::Key;
use crate::zones::combine_keys;

/// About 68 row groups of the default size.
const ROWS_PER_PAGE: u64 = 1 << 23;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Level {
    Slice,
    RowGroup,
    Zone,
    Region,
}

/// Where the partial of a node is stored, and under which key.
#[derive(Debug, Clone)]
pub(super) struct Address {
    pub page_key: Key,
    pub rows: Range<u64>,
    pub key: Key,
}

/// Each level has its own pages, so the cache can evict row groups and keep the zones above them.
pub(super) fn compute_page_key(query_key: Key, level: Level, is_edge: bool, first_row: u64) -> Key {
    // `first_row` is that of a slice's row group, which has a page of its own.
    let index = if level == Level::Slice { first_row } else { first_row / ROWS_PER_PAGE };
    combine_keys([query_key, level as Key, is_edge.into(), index.into()])
}

#[derive(Clone)]
struct Entry {
    rows: Range<u64>,
    key: Key,
    partial: Partial,
    is_superseded: bool,
}

/// An immutable set of partials, ordered by their keys.
#[derive(Clone, Default)]
pub struct Page(Arc<[Entry]>);

impl Page {
    /// Returns the memory that the page owns.
    pub fn count_bytes(&self) -> usize {
        let overhead = size_of::<Entry>() + 4 * size_of::<usize>();
        self.0.iter().map(|entry| entry.partial.len() + overhead).sum()
    }

    pub(super) fn find_partial(&self, key: Key) -> Option<Partial> {
        let index = self.0.binary_search_by_key(&key, |entry| entry.key).ok()?;
        Some(self.0[index].partial.clone())
    }

    /// Returns the rows, the key and the partial of each entry.
    pub(super) fn list_entries(&self) -> impl Iterator<Item = (&Range<u64>, Key, &Partial)> {
        self.0.iter().map(|entry| (&entry.rows, entry.key, &entry.partial))
    }

    /// Returns a copy with `additions`, whose rows are ascending and disjoint. Of the entries that
    /// they overlap, one generation stays, because a replica can still be at the previous version.
    pub(super) fn add_partials(&self, additions: &[(Address, Partial)]) -> Self {
        let is_overlapped = |rows: &Range<u64>| {
            let index = additions.partition_point(|(address, _)| address.rows.end <= rows.start);
            additions.get(index).is_some_and(|(address, _)| address.rows.start < rows.end)
        };
        let new_entries = additions.iter().map(|(address, partial)| Entry {
            rows: address.rows.clone(),
            key: address.key,
            partial: partial.clone(),
            is_superseded: false,
        });
        let old_entries = self.0.iter().filter_map(|entry| {
            if !is_overlapped(&entry.rows) {
                return Some(entry.clone());
            }
            (!entry.is_superseded).then(|| Entry { is_superseded: true, ..entry.clone() })
        });
        let mut entries: Vec<_> = new_entries.chain(old_entries).collect();
        entries.sort_by_key(|entry| entry.key);
        entries.dedup_by(|old, new| old.key == new.key && old.rows == new.rows);
        Self(entries.into())
    }
}
