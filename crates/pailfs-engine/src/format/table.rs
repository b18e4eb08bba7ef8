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

    /// Returns the entry for `key`. Errors name the table as `table_key`.
    pub fn find_entry<K: Key, V: Value>(
        &self,
        table_key: &str,
        key: &K,
    ) -> Result<Option<Entry<K, V>>> {
        Ok(self.decode_page(table_key, key)?.into_iter().find(|entry| entry.0 == *key))
    }

    /// Returns the entries of the only page that can have `key`.
    pub(crate) fn decode_page<K: Key, V: Value>(
        &self,
        table_key: &str,
        key: &K,
    ) -> Result<Vec<Entry<K, V>>> {
        let (mut low, mut high) = (0, self.pages.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            // A page starts with its entry count and its first key.
            let ((_, first_key), _) = postcard::take_from_bytes::<(usize, K)>(&self.pages[middle])
                .map_err(|error| Error::corrupt(table_key, error))?;
            if first_key <= *key { low = middle } else { high = middle }
        }
        self.pages.get(low).map_or(Ok(Vec::new()), |page| decode_value(table_key, page))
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
