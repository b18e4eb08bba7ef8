//! What the volumes of one process share: the caches and the memory of their transfers.
//!
//! The chunk hash is not cryptographic, so every cache key includes its volume: the number of the
//! [`Volume`](crate::Volume) in memory, and its partition on disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pailfs_store::{Platform, Store};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::cache::wait_unless_slow;
use crate::download_buffer::DownloadBudgets;
use crate::fair_budget::FairBudget;
use crate::fair_cache::FairCache;
use crate::format::{ContentHash, MAX_CHUNK_BYTES, ObjectId, Table};
use crate::{DiskCache, Options};

const COMPRESSED_CACHE_BYTES: u64 = 4 << 20;
const DISK_MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// The caches and budgets of a process.
pub struct SharedResources {
    pub(crate) chunks: FairCache<ContentHash, Bytes>,
    /// The compressed form of the chunks that peers have recently requested in that form.
    pub(crate) compressed_chunks: FairCache<ContentHash, Bytes>,
    pub(crate) tables: FairCache<ObjectId, Arc<Table>>,
    pub(crate) disk: Option<DiskCache>,
    pub(crate) downloads: DownloadBudgets,
    pub(crate) uploads: Arc<FairBudget>,
    pub(crate) compaction_uploads: Arc<FairBudget>,
    pub(crate) volumes: Mutex<VolumeRegistry>,
    /// Ends the maintenance of the disk cache.
    pub(crate) shutdown: CancellationToken,
}

#[derive(Default)]
pub(crate) struct VolumeRegistry {
    next_number: u64,
    /// The store of each volume, by its number.
    stores: BTreeMap<u64, Store>,
    /// The number of volumes that use each partition of the disk cache.
    partition_users: BTreeMap<u64, usize>,
    /// The newest volume of each partition.
    partition_numbers: BTreeMap<u64, u64>,
    /// The number of chunks that all volumes retain.
    pub retained_count: usize,
}

impl VolumeRegistry {
    pub fn count_partitions(&self) -> usize {
        self.partition_users.len()
    }
}

impl SharedResources {
    /// Divides `options.memory_limit`. Maintains `disk` on `platform`, until [`Self::close_cache`].
    pub fn new(options: &Options, disk: Option<DiskCache>, platform: &dyn Platform) -> Arc<Self> {
        let has_disk = disk.as_ref().is_some_and(|disk| disk.get_capacity() > options.memory_limit);
        let create_budget = |bytes: u64| FairBudget::new(bytes.max(2 * u64::from(MAX_CHUNK_BYTES)));
        let resources = Arc::new(Self {
            chunks: FairCache::new(options.get_chunk_cache_bytes(has_disk)),
            compressed_chunks: FairCache::new(COMPRESSED_CACHE_BYTES),
            tables: FairCache::new(options.get_table_cache_bytes()),
            disk: disk.filter(DiskCache::is_enabled),
            downloads: DownloadBudgets::new(options.get_download_buffer_bytes()),
            uploads: create_budget(options.get_upload_buffer_bytes()),
            compaction_uploads: create_budget(options.get_compaction_buffer_bytes()),
            volumes: Mutex::default(),
            shutdown: CancellationToken::new(),
        });
        if resources.disk.is_some() {
            let task = resources.clone().maintain_disk(options.get_chunk_cache_bytes(false));
            let task = resources.shutdown.clone().run_until_cancelled_owned(task);
            platform.spawn_task(Box::pin(async move { task.await.unwrap_or(()) }));
        }
        resources
    }

    /// Saves the state of the disk cache for the next process. No volume uses it afterwards.
    pub async fn close_cache(&self) {
        self.shutdown.cancel();
        if let Some(disk) = &self.disk {
            wait_unless_slow(disk, disk.close()).await;
        }
    }

    fn set_volume_state(&self, number: u64, is_open: bool) {
        self.chunks.set_volume_state(number, is_open);
        self.tables.set_volume_state(number, is_open);
    }

    /// Returns the number of a new volume, which is never used again.
    pub(crate) fn register_volume(&self, store: &Store, partition: u64) -> u64 {
        let mut volumes = self.volumes.lock();
        let number = volumes.next_number;
        volumes.next_number += 1;
        volumes.stores.insert(number, store.clone());
        volumes.partition_numbers.insert(partition, number);
        self.set_volume_state(number, true);
        let user_count = volumes.partition_users.entry(partition).or_default();
        *user_count += 1;
        if let (Some(disk), 1) = (&self.disk, *user_count) {
            disk.set_retained_keys(partition, []);
            if volumes.count_partitions() == 2 {
                disk.mark_as_shared();
            }
        }
        number
    }

    pub(crate) fn unregister_volume(&self, number: u64, partition: u64, retained_count: usize) {
        let mut volumes = self.volumes.lock();
        volumes.stores.remove(&number);
        self.set_volume_state(number, false);
        volumes.retained_count -= retained_count;
        match volumes.partition_users.get_mut(&partition) {
            Some(user_count) if *user_count > 1 => *user_count -= 1,
            _ => {
                volumes.partition_users.remove(&partition);
                volumes.partition_numbers.remove(&partition);
                self.disk.iter().for_each(|disk| disk.close_partition(partition));
            }
        }
    }

    /// Returns the number of the newest volume that uses `partition`, if one does.
    pub(crate) fn find_volume_number(&self, partition: u64) -> Option<u64> {
        self.volumes.lock().partition_numbers.get(&partition).copied()
    }

    /// Returns the latency of the oldest volume's store. All volumes are in one bucket.
    fn get_store_latency(&self) -> Duration {
        self.volumes.lock().stores.values().next().map(Store::get_latency).unwrap_or_default()
    }

    /// Returns the disk's space and watches its latency. While the disk is bypassed, the memory cache
    /// has `bypass_capacity_bytes`. Never returns.
    async fn maintain_disk(self: Arc<Self>, bypass_capacity_bytes: u64) {
        let Some(disk) = &self.disk else { return };
        let adapt_to_bypass = async {
            let capacity_bytes = self.chunks.get_capacity();
            loop {
                disk.wait_for_bypass(true).await;
                tracing::warn!("the reads of the disk cache are too slow, so it is bypassed");
                self.chunks.set_capacity(bypass_capacity_bytes);
                disk.wait_for_bypass(false).await;
                tracing::info!("the disk cache is in use again");
                self.chunks.set_capacity(capacity_bytes);
            }
        };
        let reclaim_space = async {
            loop {
                sleep(DISK_MAINTENANCE_INTERVAL).await;
                disk.run_maintenance().await;
            }
        };
        let monitor_latency = disk.monitor_latency(|| self.get_store_latency());
        tokio::join!(monitor_latency, adapt_to_bypass, reclaim_space);
    }
}
