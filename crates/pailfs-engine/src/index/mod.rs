//! Reading and writing the layers of an index. The chunk index and the object index share it.

mod appended;
mod build;
mod disk_tables;
mod lookup;
mod scan;

use std::sync::Arc;

pub(crate) use appended::find_appended_layers;
pub(crate) use build::{LayerBuilder, StoredLayer};
use bytes::Bytes;
pub(crate) use disk_tables::PRELOAD_BATCH_SIZE;
use pailfs_disk_cache::ReadWait;
use pailfs_store::{Priority, SharedPriority};
pub(crate) use scan::Scan;

use crate::format::{ContentHash, Envelope, Layer, Table, TableRef};
use crate::{Error, Result, Volume};

/// Adjacent layers of an index, oldest first.
pub(crate) type Layers<K, V> = [Arc<Layer<K, V>>];

impl Volume {
    /// Reads and verifies a table, bypassing the cache.
    pub(crate) async fn download_table<K>(
        &self,
        table: &TableRef<K>,
        priority: impl Into<SharedPriority>,
    ) -> Result<Arc<Table>> {
        self.decode_table(table, &self.download_table_body(table, priority).await?)
    }

    async fn download_table_body<K>(
        &self,
        table: &TableRef<K>,
        priority: impl Into<SharedPriority>,
    ) -> Result<Bytes> {
        let key = self.format_object_key(table.object_id);
        let body = self.read_object(table.object_id, 0..u64::from(table.size), priority).await?;
        if ContentHash::compute(self.get_hash_seed(), &body) != table.hash {
            return Err(Error::corrupt(&key, "its checksum does not match"));
        }
        Ok(body)
    }

    fn decode_table<K>(&self, table: &TableRef<K>, body: &Bytes) -> Result<Arc<Table>> {
        Table::decode(&self.format_object_key(table.object_id), body).map(Arc::new)
    }

    /// Returns a table through the cache. A table is read whole: at about 1.4 MB it takes one
    /// round trip, where a directory and a page would take two.
    pub(crate) async fn load_table<K>(
        &self,
        table: &TableRef<K>,
        priority: Priority,
    ) -> Result<Arc<Table>> {
        let shared =
            self.is_base_object(table.object_id).then(|| self.cache.get_table(table.object_id));
        if let Some(shared) = shared.flatten() {
            return Ok(shared);
        }
        let priority = self.downloads.join_table_load(table.object_id, priority);
        let read_table = async {
            let body = match self.read_table_from_disk(table, ReadWait::UntilHedge).await {
                Some(body) => body,
                None => {
                    let read = self.read_table_from_disk(table, ReadWait::Unlimited);
                    self.hedge_to_disk(self.download_table_body(table, priority), read).await?
                }
            };
            self.decode_table(table, &body)
        };
        let key = self.cache.to_memory_key(table.object_id);
        self.cache.resources.tables.get_or_insert_async(&key, read_table).await
    }
}
