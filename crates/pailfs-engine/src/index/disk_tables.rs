//! Keeps the tables of a chunk index that exceeds the table cache in the disk cache, so that a
//! lookup in it costs no round trip. See journal/resident-set.md.

use bytes::Bytes;
use futures::future::try_join_all;
use pailfs_disk_cache::ReadWait;
use pailfs_store::Priority;

use crate::format::{ContentHash, MAX_CHUNK_BYTES, TableRef};
use crate::{Admission, CachePriority, ChunkKey, Result, Volume};

/// How many tables a preload reads at once.
pub(crate) const PRELOAD_BATCH_SIZE: usize = 16;

impl Volume {
    /// Returns the cache key of each part of `table`, since an entry holds at most a chunk.
    fn list_part_keys<K>(&self, table: &TableRef<K>) -> Vec<ContentHash> {
        let compute_key = |index: u32| {
            ContentHash::compute(
                self.get_hash_seed(),
                &[&table.hash.0[..], &index.to_le_bytes()].concat(),
            )
        };
        (0..table.size.div_ceil(MAX_CHUNK_BYTES)).map(compute_key).collect()
    }

    fn is_table_on_disk<K>(&self, table: &TableRef<K>) -> bool {
        self.list_part_keys(table).iter().all(|&key| self.is_cached(key))
    }

    /// Whether the table cache or the disk cache has `table`.
    pub(crate) fn is_table_cached<K>(&self, table: &TableRef<K>) -> bool {
        self.cache.has_table(table.object_id) || self.is_table_on_disk(table)
    }

    /// Returns the verified body of `table`, if the disk cache has it.
    pub(super) async fn read_table_from_disk<K>(
        &self,
        table: &TableRef<K>,
        wait: ReadWait,
    ) -> Option<Bytes> {
        let (disk, keys) = (self.cache.get_disk()?, self.list_part_keys(table));
        let mut body = Vec::new();
        for &key in &keys {
            body.extend_from_slice(&disk.read_value(self.cache.select_disk_key(key), wait).await?);
        }
        if ContentHash::compute(self.get_hash_seed(), &body) != table.hash {
            tracing::warn!("discarding a damaged table of the disk cache");
            keys.into_iter().for_each(|key| disk.remove(self.cache.select_disk_key(key)));
            return None;
        }
        Some(body.into())
    }

    /// Makes `tables` the ones that the disk cache retains, if they fit, and downloads the missing.
    pub(crate) async fn preload_tables_to_disk(
        &self,
        tables: &[&TableRef<ChunkKey>],
    ) -> Result<()> {
        let keys: Vec<_> = tables.iter().flat_map(|table| self.list_part_keys(table)).collect();
        if keys.len() > self.count_retainable_chunks(CachePriority::IndexTables) {
            return Ok(());
        }
        // The preload of the previous snapshot can be downloading the same tables.
        let _guard = self.table_preload.lock().await;
        self.set_retained_chunks(CachePriority::IndexTables, keys);
        let store_table = async |table: &TableRef<ChunkKey>| {
            let body = self.download_table_body(table, Priority::Background).await?;
            let parts = body.chunks(MAX_CHUNK_BYTES as usize).map(|part| body.slice_ref(part));
            for (key, part) in self.list_part_keys(table).into_iter().zip(parts.collect::<Vec<_>>())
            {
                self.cache.insert_on_disk(key, part, Admission::Normal).await;
            }
            Result::Ok(())
        };
        let mut missing_tables = tables.to_vec();
        missing_tables.retain(|table| !self.is_table_on_disk(table));
        for batch in missing_tables.chunks(PRELOAD_BATCH_SIZE) {
            try_join_all(batch.iter().copied().map(&store_table).collect::<Vec<_>>()).await?;
        }
        Ok(())
    }
}
