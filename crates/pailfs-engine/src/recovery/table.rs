//! Rebuilding tables of the chunk index from the trailing indexes of the log objects.
//!
//! The entries are a guess, which is accepted only if the table has its recorded hash. The same
//! bytes under the same key need no commit, and repair every snapshot that shares the table.

use std::collections::BTreeMap;
use std::pin::pin;

use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::Priority;

use crate::bulk::stream_live_entries;
use crate::format::{ChunkRef, ContentHash, Envelope, Table, TableRef};
use crate::index::Scan;
use crate::verify::count_concurrent_index_reads;
use crate::{ChunkKey, Error, Result, Snapshot, Version};

/// A damaged table, and the entries that it probably had.
struct TableGuess<'a> {
    table: &'a TableRef<ChunkKey>,
    layer_position: usize,
    chunks: BTreeMap<ChunkKey, ChunkRef>,
}

impl Snapshot {
    /// Stores those of the damaged `tables` again whose bytes can be derived, and returns whether
    /// there was one. `is_in_file` tells which keys lie inside a file of this snapshot.
    pub async fn rebuild_tables(
        &self,
        tables: &[TableRef<ChunkKey>],
        is_in_file: impl Fn(&ChunkKey) -> bool,
    ) -> Result<bool> {
        let (volume, manifest) = (self.get_volume(), self.get_manifest());
        let mut guesses = Vec::new();
        for (layer_position, layer) in manifest.chunks.layers.iter().enumerate() {
            for table in &layer.tables {
                if tables.iter().any(|damaged| damaged.object_id == table.object_id) {
                    guesses.push(TableGuess { table, layer_position, chunks: BTreeMap::new() });
                }
            }
        }
        if guesses.is_empty() {
            return Ok(false);
        }
        self.add_newest_chunks(&mut guesses).await?;
        let mut has_rebuilt = false;
        for mut guess in guesses {
            self.remove_older_entries(&mut guess).await?;
            // A chunk outside the files was deleted either before or after the table was written.
            for includes_deleted in [true, false] {
                let entries =
                    guess.chunks.iter().filter(|(key, _)| includes_deleted || is_in_file(key));
                let entries: Vec<_> = entries.map(|(&key, &chunk)| (key, Some(chunk))).collect();
                let body = Table::build(&entries).encode();
                if ContentHash::compute(manifest.hash_seed, &body) == guess.table.hash {
                    let key = manifest.format_object_key(guess.table.object_id);
                    let store = volume.get_persistent_store(Priority::Foreground);
                    volume.select_store(&store, guess.table.object_id)?.put(&key, body).await?;
                    has_rebuilt = true;
                    break;
                }
            }
        }
        Ok(has_rebuilt)
    }

    /// Adds the last chunk of each key, among the objects in use when the table was published.
    async fn add_newest_chunks(&self, guesses: &mut [TableGuess<'_>]) -> Result<()> {
        let (volume, manifest) = (self.get_volume(), self.get_manifest());
        let records = volume.read_intact_records(manifest).await?;
        let read_count = count_concurrent_index_reads(volume, &records);
        let mut logs =
            Vec::from_iter(records.into_iter().filter(|(_, record)| record.data_bytes > 0));
        for (_, record) in logs.iter_mut().filter(|(id, _)| manifest.is_base_object(*id)) {
            // A base counts its versions in another series.
            record.added = Version(0);
        }
        logs.sort_by_key(|(object_id, record)| (record.added, *object_id));
        let mut indexes = stream::iter(logs)
            .map(|(id, record)| async move { (id, record, self.read_log_index(id, record).await) })
            .buffered(read_count);
        while let Some((log_id, record, index)) = indexes.next().await {
            let entries = match index {
                Err(Error::Corrupt { .. }) => continue,
                index => index?.0,
            };
            for TableGuess { table, layer_position, chunks } in &mut *guesses {
                let version = manifest.chunks.layers[*layer_position].version;
                let is_in_use = match manifest.is_base_object(table.object_id) {
                    // Every inherited layer has the branch's first version, so only the ids have an order.
                    true => log_id < table.object_id,
                    false => {
                        record.added <= version
                            && record.retired.is_none_or(|retired| retired > version)
                    }
                };
                if is_in_use {
                    chunks.extend(
                        entries.iter().copied().filter(|(key, _)| table.keys.contains(key)),
                    );
                }
            }
        }
        Ok(())
    }

    /// Removes the entries that an older layer has.
    async fn remove_older_entries(&self, guess: &mut TableGuess<'_>) -> Result<()> {
        let older_layers = &self.get_manifest().chunks.layers[..guess.layer_position];
        let scan = Scan::new(self.get_volume(), older_layers, Some(guess.table.keys.clone()));
        let mut entries = pin!(stream_live_entries(scan));
        loop {
            match entries.try_next().await {
                Ok(Some((key, chunk))) if guess.chunks.get(&key) == Some(&chunk) => {
                    guess.chunks.remove(&key);
                }
                Ok(Some(_)) => {}
                Ok(None) | Err(Error::Corrupt { .. }) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }
}
