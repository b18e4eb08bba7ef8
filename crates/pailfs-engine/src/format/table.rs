//! Sorted tables: index entries in key order, in pages that are decoded only when needed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::envelope::impl_positional_envelope;
use super::{Entry, Key, Value, decode_value, encode_value};
use crate::{Error, Result};

/// A lookup decodes one page, so pages are small.
const PAGE_ENTRY_COUNT: usize = 32;

/// A table in memory. Its pages stay encoded, which takes about half the memory.
#[derive(Debug, Serialize, Deserialize)]
pub struct Table {
    pages: Vec<Bytes>,
}

impl_positional_envelope!(Table, b"pailfsTB");

/// Decodes the entries of a page as far as a lookup needs them.
struct PageCursor<'a, K, V> {
    current: Option<Entry<K, V>>,
    remaining_count: usize,
    remaining_bytes: &'a [u8],
}

impl<'a, K: Key, V: Value> PageCursor<'a, K, V> {
    fn new(page: &'a [u8]) -> postcard::Result<Self> {
        let (remaining_count, remaining_bytes) = postcard::take_from_bytes(page)?;
        Ok(Self { current: None, remaining_count, remaining_bytes })
    }

    /// Returns the entry for `key`, which is not less than the key of an earlier call.
    fn seek_entry(&mut self, key: K) -> postcard::Result<Option<Entry<K, V>>> {
        while self.remaining_count > 0 && self.current.is_none_or(|entry| entry.0 < key) {
            let (entry, rest) = postcard::take_from_bytes(self.remaining_bytes)?;
            (self.current, self.remaining_bytes) = (Some(entry), rest);
            self.remaining_count -= 1;
        }
        Ok(self.current.filter(|entry| entry.0 == key))
    }
}

impl Table {
    /// Builds a table from `entries`, which are sorted by key.
    pub fn build<K: Key, V: Value>(entries: &[Entry<K, V>]) -> Self {
        let pages = entries.chunks(PAGE_ENTRY_COUNT).map(|page| encode_value(&page).into());
        Self { pages: pages.collect() }
    }

    /// Returns the approximate memory use.
    pub fn get_memory_bytes(&self) -> u64 {
        self.pages.iter().map(|page| (page.len() + size_of::<Bytes>()) as u64).sum()
    }

    /// Returns the entry for each of `keys`, which are sorted. Decodes each entry at most once. Errors
    /// name the table as `table_key`.
    pub fn find_entries<K: Key, V: Value>(
        &self,
        table_key: &str,
        keys: impl IntoIterator<Item = K>,
    ) -> Result<Vec<Option<Entry<K, V>>>> {
        // `end_key` is the first key after the current page, or `None` after the last page.
        let (mut cursor, mut end_key) = (None::<PageCursor<K, V>>, None);
        let find_entry = |key: K| {
            if cursor.is_none() || end_key.is_some_and(|end_key| key >= end_key) {
                let page;
                (page, end_key) = self.find_page(&key)?;
                cursor = page.map(|page| PageCursor::new(page)).transpose()?;
            }
            cursor.as_mut().map_or(Ok(None), |cursor| cursor.seek_entry(key))
        };
        let entries: postcard::Result<_> = keys.into_iter().map(find_entry).collect();
        entries.map_err(|error| Error::corrupt(table_key, error))
    }

    /// Returns the only page that can have `key`, and the first key of the next page.
    fn find_page<K: Key>(&self, key: &K) -> postcard::Result<(Option<&Bytes>, Option<K>)> {
        let (mut low, mut high, mut end_key) = (0, self.pages.len(), None);
        while high - low > 1 {
            let middle = low.midpoint(high);
            // A page starts with its entry count and its first key.
            let ((_, first_key), _) = postcard::take_from_bytes::<(usize, K)>(&self.pages[middle])?;
            if first_key <= *key {
                low = middle
            } else {
                (high, end_key) = (middle, Some(first_key))
            }
        }
        Ok((self.pages.get(low), end_key))
    }

    /// Returns all entries. Errors name the table as `table_key`.
    pub fn decode_entries<K: Key, V: Value>(&self, table_key: &str) -> Result<Vec<Entry<K, V>>> {
        let mut entries = Vec::new();
        for page in &self.pages {
            let page_entries: Vec<Entry<K, V>> = decode_value(table_key, page)?;
            if page_entries.is_empty() {
                return Err(Error::corrupt(table_key, "it has an empty page"));
            }
            entries.extend(page_entries);
        }
        if !entries.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Error::corrupt(table_key, "its keys are not in ascending order"));
        }
        Ok(entries)
    }
}
