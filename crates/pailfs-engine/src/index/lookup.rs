//! Point lookups.

use std::collections::BTreeMap;

use futures::future::join_all;
use pailfs_store::Priority;
use parking_lot::Mutex;

use super::Layers;
use crate::format::{ChunkRef, Entry, ObjectId, TableRef};
use crate::{ChunkKey, Result, Volume};

type ChunkEntry = Entry<ChunkKey, ChunkRef>;

/// The page of each table that a series of lookups has decoded last. Adjacent keys share it.
#[derive(Default)]
pub(crate) struct DecodedPages(Mutex<BTreeMap<ObjectId, Vec<ChunkEntry>>>);

impl DecodedPages {
    /// Returns the entry for `key` in the table `table_id`. Calls `decode_page` unless `key` is
    /// within the keys of that table's last page.
    fn find_entry(
        &self,
        table_id: ObjectId,
        key: ChunkKey,
        decode_page: impl FnOnce() -> Result<Vec<ChunkEntry>>,
    ) -> Result<Option<ChunkEntry>> {
        let mut pages = self.0.lock();
        let page = pages.entry(table_id).or_default();
        let bounds = page.first().zip(page.last());
        if !bounds.is_some_and(|(first, last)| (first.0..=last.0).contains(&key)) {
            *page = decode_page()?;
        }
        Ok(page.iter().find(|entry| entry.0 == key).copied())
    }
}

impl Volume {
    /// Returns the value of `key` in `layers`, in at most one round trip.
    pub(crate) async fn find_chunk(
        &self,
        layers: &Layers<ChunkKey, ChunkRef>,
        key: ChunkKey,
        priority: Priority,
        pages: &DecodedPages,
    ) -> Result<Option<ChunkRef>> {
        let (candidates, fallback) = list_candidates(layers, key);
        let mut loaded = Vec::new().into_iter();
        for (position, candidate) in candidates.iter().enumerate() {
            let cached = || self.cache.get_table(candidate.object_id).map(Ok);
            let table = match loaded.next().or_else(cached) {
                Some(table) => table?,
                None => {
                    // Any older table may be needed next, so all of them are loaded at once.
                    let loads = candidates[position..].iter().map(|t| self.load_table(t, priority));
                    loaded = Box::pin(join_all(loads)).await.into_iter();
                    loaded.next().expect("the current candidate is among the loads")?
                }
            };
            let table_id = candidate.object_id;
            let decode_page = || table.decode_page(&self.format_object_key(table_id), &key);
            if let Some((_, value)) = pages.find_entry(table_id, key, decode_page)? {
                return Ok(value);
            }
        }
        Ok(fallback)
    }
}

/// Returns the tables that may hold `key`, newest first, and the value if none of them does.
fn list_candidates(
    layers: &Layers<ChunkKey, ChunkRef>,
    key: ChunkKey,
) -> (Vec<&TableRef<ChunkKey>>, Option<ChunkRef>) {
    let mut candidates = Vec::new();
    for layer in layers.iter().rev() {
        if let [(_, value)] = layer.find_inline_entries(&(key..=key)) {
            return (candidates, *value);
        }
        candidates.extend(layer.find_tables(&(key..=key)));
        if layer.deletes_key(&key) {
            break;
        }
    }
    (candidates, None)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::format::{ObjectKind, Table};
    use crate::ids::{Epoch, FileId, WriterId};

    #[test]
    fn adjacent_lookups_share_the_decoded_page_of_each_table() {
        let create_key = |index| ChunkKey { file_id: FileId(1), index };
        // The tables overlap. The first has the even keys, and the second the odd ones.
        let tables = [0, 1].map(|counter| {
            let keys = (counter..256).step_by(2).map(create_key);
            let (kind, epoch, writer_id) = (ObjectKind::Table, Epoch(1), WriterId(1));
            let entries: Vec<ChunkEntry> = keys.map(|key| (key, None)).collect();
            (ObjectId { kind, epoch, writer_id, counter }, Table::build(&entries))
        });
        let (pages, decode_count) = (DecodedPages::default(), Cell::new(0));
        let check_lookups = |index| {
            let key = create_key(index);
            for (table_id, table) in &tables {
                let decode_page = || {
                    decode_count.set(decode_count.get() + 1);
                    table.decode_page("table", &key)
                };
                let expected =
                    (index < 256 && index % 2 == table_id.counter).then_some((key, None));
                assert_eq!(pages.find_entry(*table_id, key, decode_page).unwrap(), expected);
            }
        };
        (0..256).for_each(check_lookups);
        // Each table has four pages. Seven lookups are for the key after the end of one.
        assert_eq!(decode_count.get(), 2 * 4 + 7);
        (0..260).rev().for_each(check_lookups);
    }
}
