//! Removes from the disk cache the chunks of a volume that this process can no longer read.
//!
//! A chunk is live if a snapshot that the process holds refers to its hash under any key, or if the
//! writer has staged it. A sweep lists the cached keys, subtracts the live ones, and removes the
//! rest. It lists them first, so a chunk that is cached during the sweep stays. A wrong removal
//! would cost one download, and never a wrong answer.
//!
//! A sweep reads the whole chunk index, so its frequency is inversely proportional to that size.

use std::sync::{Arc, Weak};
use std::time::Duration;

use pailfs_disk_cache::{DiskCache, KeySet};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::cache::wait_unless_slow;
use crate::format::ContentHash;
use crate::index::Scan;
use crate::snapshot::WeakSnapshot;
use crate::{Error, Result, Snapshot, Version, Volume};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A sweep is due after one insert for this many entries that it has to visit...
const ENTRIES_PER_INSERT: u64 = 16;
const MIN_INSERT_COUNT: u64 = 64;
/// ...or, after any change, once this much time has passed for each of them.
const INTERVAL_PER_ENTRY: Duration = Duration::from_micros(100);
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// A sweep holds snapshots, and must not keep their objects from being collected during an outage.
const SWEEP_TIMEOUT: Duration = Duration::from_secs(30);
/// A closing writer waits this long for its last sweep.
const FINAL_SWEEP_TIMEOUT: Duration = Duration::from_secs(1);
/// A closing writer sweeps only if it has made at least one insert for this many entries of the
/// chunk index.
const ENTRIES_PER_FINAL_INSERT: u64 = 1024;

/// Weak references to everything that keeps a cached chunk live.
#[derive(Default)]
pub(crate) struct LiveRoots {
    snapshots: Mutex<Vec<WeakSnapshot>>,
    staged_chunks: Mutex<Vec<(ContentHash, Weak<dyn Send + Sync>)>>,
}

impl LiveRoots {
    pub fn add_snapshot(&self, snapshot: WeakSnapshot) {
        self.snapshots.lock().push(snapshot);
    }

    pub fn add_staged_chunk(&self, hash: ContentHash, owner: Weak<dyn Send + Sync>) {
        self.staged_chunks.lock().push((hash, owner));
    }

    /// Returns one held snapshot of each version, oldest first.
    fn list_snapshots(&self) -> Vec<Snapshot> {
        let mut snapshots = Vec::new();
        self.snapshots.lock().retain(|weak| weak.upgrade().map(|s| snapshots.push(s)).is_some());
        snapshots.sort_by_key(|snapshot| snapshot.get_manifest().version);
        snapshots.dedup_by_key(|snapshot| snapshot.get_manifest().version);
        snapshots
    }

    /// Discards the references to dropped chunks, and returns the number of the others.
    fn prune_staged_chunks(&self) -> usize {
        let mut staged_chunks = self.staged_chunks.lock();
        staged_chunks.retain(|(_, owner)| owner.strong_count() > 0);
        staged_chunks.len()
    }
}

/// What the set of dead chunks depends on. While it is unchanged, a sweep finds nothing new.
#[derive(Default, PartialEq)]
struct SweepInputs {
    insert_count: u64,
    staged_count: usize,
    sync_versions: Vec<Version>,
}

impl Volume {
    /// Starts the task that sweeps this volume's partition. It ends with [`Volume::close_cache`].
    pub(crate) fn start_cache_sweeps(self: &Arc<Self>) {
        if self.cache.get_disk().is_some() {
            self.spawn_task(&self.cache.resources.shutdown, self.clone().sweep_periodically());
        }
    }

    async fn sweep_periodically(self: Arc<Self>) {
        let Some(disk) = self.cache.get_disk() else { return };
        let (mut swept_inputs, mut swept_at) = (SweepInputs::default(), self.get_time());
        loop {
            self.sleep_interval(CHECK_INTERVAL, MIN_SWEEP_INTERVAL).await;
            let Some((inputs, index_entry_count)) = self.get_sweep_inputs() else { continue };
            let entry_count = index_entry_count + (disk.count_keys() + inputs.staged_count) as u64;
            let insert_threshold = MIN_INSERT_COUNT.max(entry_count / ENTRIES_PER_INSERT);
            let interval = MIN_SWEEP_INTERVAL.max(INTERVAL_PER_ENTRY.mul_f64(entry_count as f64));
            let is_due = inputs.insert_count - swept_inputs.insert_count >= insert_threshold
                || (inputs != swept_inputs && self.get_time() - swept_at >= interval);
            if !is_due || disk.count_keys() == 0 {
                continue;
            }
            let outcome = timeout(SWEEP_TIMEOUT, self.remove_dead_chunks(disk)).await;
            (swept_inputs, swept_at) = (inputs, self.get_time());
            if !matches!(outcome, Ok(Ok(()))) {
                tracing::debug!(
                    ?outcome,
                    "the sweep of the disk cache failed, and will be repeated"
                );
                swept_inputs.sync_versions.clear();
            }
        }
    }

    /// Sweeps for a writer that is closing, which may have lived for less than [`CHECK_INTERVAL`].
    pub(crate) async fn run_final_sweep(&self) {
        let Some(disk) = self.cache.get_disk() else { return };
        let Some((inputs, index_entry_count)) = self.get_sweep_inputs() else { return };
        if inputs.insert_count > index_entry_count / ENTRIES_PER_FINAL_INSERT {
            // The next sweep of the directory removes what this one leaves.
            drop(timeout(FINAL_SWEEP_TIMEOUT, self.remove_dead_chunks(disk)).await);
            wait_unless_slow(disk, disk.run_maintenance()).await;
        }
    }

    /// Returns the inputs of a sweep, and the number of entries in the newest chunk index. Returns
    /// `None` if no snapshot is open, or if reading that index would displace the table cache.
    fn get_sweep_inputs(&self) -> Option<(SweepInputs, u64)> {
        let staged_count = self.cache.roots.prune_staged_chunks();
        let snapshots = self.cache.roots.list_snapshots();
        let index = &snapshots.last()?.get_manifest().chunks;
        let table_bytes: u64 = index.list_tables().map(|table| u64::from(table.size)).sum();
        if table_bytes > self.options.get_table_cache_bytes() / 2 {
            return None;
        }
        let inputs = SweepInputs {
            insert_count: self.cache.count_disk_inserts(),
            staged_count,
            sync_versions: snapshots.iter().map(|s| s.get_manifest().sync_version).collect(),
        };
        Some((inputs, index.layers.iter().map(|layer| layer.count_entries()).sum()))
    }

    async fn remove_dead_chunks(&self, disk: &DiskCache) -> Result<()> {
        let mut dead_keys = disk.list_keys(self.cache.partition);
        let mut scanned_version = Version(0);
        // The second pass finds cached content that was written again during the first one.
        for _ in 0..2 {
            // Staged chunks come first: one is dropped only after a snapshot refers to it.
            for (hash, _) in self.cache.roots.staged_chunks.lock().iter() {
                dead_keys.remove_key(self.cache.to_disk_key(*hash));
            }
            for snapshot in self.cache.roots.list_snapshots() {
                match self.subtract_live_keys(&mut dead_keys, &snapshot, scanned_version).await {
                    // Its index has been collected, so no read can find the remaining chunks.
                    Err(Error::Corrupt { .. }) if snapshot.check_lease().is_err() => continue,
                    result => result?,
                }
                scanned_version = scanned_version.max(snapshot.get_manifest().version);
            }
        }
        disk.remove_keys(&dead_keys);
        Ok(())
    }

    /// Removes the chunks of `snapshot` from `keys`, apart from those in the layers that it shares
    /// with the snapshot of `scanned_version`.
    async fn subtract_live_keys(
        &self,
        keys: &mut KeySet,
        snapshot: &Snapshot,
        scanned_version: Version,
    ) -> Result<()> {
        let layers = &snapshot.get_manifest().chunks.layers;
        let shared_count = layers.iter().take_while(|l| l.version <= scanned_version).count();
        let mut scan = Scan::new(self, &layers[shared_count..], None);
        while let Some((_, chunk)) = scan.read_next().await? {
            if let Some(chunk) = chunk {
                keys.remove_key(self.cache.to_disk_key(chunk.hash));
            }
        }
        Ok(())
    }
}
