//! A cache in memory that several volumes share.
//!
//! Half of the capacity is reserved equally for the open volumes: no entry of a volume within its
//! reservation is evicted. The rest follows use. See journal/many-volumes.md.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{Lifecycle, OptionsBuilder, Weighter};

use crate::cache::SizeWeighter;
use crate::format::MAX_CHUNK_BYTES;

/// The rest holds entries that have not been reused yet, such as prefetched chunks.
const HOT_FRACTION: f64 = 0.7;

/// The bytes of one volume's entries.
#[derive(Default)]
struct Usage(AtomicU64);

/// Exceeds every reservation. It is added to the usage of a volume that has closed.
const CLOSED_USAGE_BYTES: u64 = 1 << 62;

/// Counts an entry toward a [`Usage`] until it is dropped.
struct Charge {
    usage: Arc<Usage>,
    bytes: u64,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.usage.0.fetch_sub(self.bytes, Relaxed);
    }
}

type Entry<V> = (V, Arc<Charge>);

/// Has the bytes that are reserved for each volume.
#[derive(Clone, Default)]
struct Policy(Arc<AtomicU64>);

impl Policy {
    fn is_reserved(&self, charge: &Charge) -> bool {
        charge.usage.0.load(Relaxed) <= self.0.load(Relaxed)
    }
}

impl<K, V> Weighter<K, Entry<V>> for Policy {
    fn weight(&self, _: &K, (_, charge): &Entry<V>) -> u64 {
        charge.bytes
    }
}

impl<K, V> Lifecycle<K, Entry<V>> for Policy {
    type RequestState = ();

    fn is_pinned(&self, _: &K, (_, charge): &Entry<V>) -> bool {
        self.is_reserved(charge)
    }
}

/// Each key starts with the number of its volume.
pub(crate) struct FairCache<K, V> {
    /// The hasher has a fixed seed, so that eviction is repeatable in a simulation.
    entries: Cache<(u64, K), Entry<V>, Policy, BuildHasherDefault<DefaultHasher>, Policy>,
    policy: Policy,
    open_volumes: Mutex<HashMap<u64, Arc<Usage>>>,
}

impl<K: Eq + Hash + Copy, V: Clone> FairCache<K, V>
where
    SizeWeighter: Weighter<K, V>,
{
    pub fn new(capacity_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(1)
            .hot_allocation(HOT_FRACTION)
            .weight_capacity(capacity_bytes)
            .estimated_items_capacity((capacity_bytes / u64::from(MAX_CHUNK_BYTES)) as usize + 1)
            .build()
            .expect("both capacities are set");
        let policy = Policy::default();
        let entries =
            Cache::with_options(options, policy.clone(), Default::default(), policy.clone());
        Self { entries, policy, open_volumes: Mutex::default() }
    }

    /// Gives the volume `number` a reservation, or ends it.
    pub fn set_volume_state(&self, number: u64, is_open: bool) {
        let mut volumes = self.open_volumes.lock();
        if is_open {
            volumes.insert(number, Arc::default());
        } else if let Some(usage) = volumes.remove(&number) {
            usage.0.fetch_add(CLOSED_USAGE_BYTES, Relaxed);
        }
        self.update_reservation(volumes.len(), self.get_capacity());
    }

    fn update_reservation(&self, volume_count: usize, capacity_bytes: u64) {
        let bytes = if volume_count > 1 { capacity_bytes / 2 / volume_count as u64 } else { 0 };
        self.policy.0.store(bytes, Relaxed);
    }

    pub fn get_capacity(&self) -> u64 {
        self.entries.capacity()
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.update_reservation(self.open_volumes.lock().len(), capacity_bytes);
        self.entries.set_capacity(capacity_bytes);
    }

    pub fn contains_key(&self, key: &(u64, K)) -> bool {
        self.entries.contains_key(key)
    }

    pub fn get(&self, key: &(u64, K)) -> Option<V> {
        Some(self.entries.get(key)?.0)
    }

    /// Like [`Self::get`], but has no effect on eviction.
    pub fn peek(&self, key: &(u64, K)) -> Option<V> {
        Some(self.entries.peek(key)?.0)
    }

    fn create_entry(&self, (number, id): &(u64, K), value: V) -> Entry<V> {
        let usage = self.open_volumes.lock().get(number).cloned();
        let usage = usage.unwrap_or_else(|| Arc::new(Usage(CLOSED_USAGE_BYTES.into())));
        let bytes = SizeWeighter.weight(id, &value);
        usage.0.fetch_add(bytes, Relaxed);
        (value, Arc::new(Charge { usage, bytes }))
    }

    pub fn insert(&self, key: (u64, K), value: V) {
        let entry = self.create_entry(&key, value);
        let is_reserved = self.policy.is_reserved(&entry.1);
        self.entries.insert(key, entry);
        if is_reserved {
            // Counts as a reuse. The entry would otherwise take the space of the prefetched ones.
            self.entries.get(&key);
        }
    }

    /// Returns the value of `key`. Of the concurrent calls that miss it, one runs `load`.
    pub async fn get_or_insert_async<E>(
        &self,
        key: &(u64, K),
        load: impl Future<Output = Result<V, E>>,
    ) -> Result<V, E> {
        let load_entry = async { Ok(self.create_entry(key, load.await?)) };
        Ok(self.entries.get_or_insert_async(key, load_entry).await?.0)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use bytes::Bytes;

    use super::*;

    /// Holds 100 entries of [`insert_entries`], and has the open volumes 0 and 1.
    fn create_cache() -> FairCache<u32, Bytes> {
        let cache = FairCache::new(100 * SizeWeighter.weight(&0, &Bytes::from_static(&[0; 1000])));
        (0..2).for_each(|number| cache.set_volume_state(number, true));
        cache
    }

    fn insert_entries(cache: &FairCache<u32, Bytes>, number: u64, ids: Range<u32>, reads: usize) {
        for id in ids {
            cache.insert((number, id), Bytes::from_static(&[0; 1000]));
            (0..reads).for_each(|_| drop(cache.get(&(number, id))));
        }
    }

    fn count_entries(cache: &FairCache<u32, Bytes>, number: u64, ids: Range<u32>) -> usize {
        ids.filter(|&id| cache.contains_key(&(number, id))).count()
    }

    #[test]
    fn a_scan_leaves_another_volume_its_reservation_until_that_closes() {
        let cache = create_cache();
        insert_entries(&cache, 0, 0..60, 1);
        insert_entries(&cache, 1, 0..5000, 2);
        assert_eq!([count_entries(&cache, 0, 0..60), count_entries(&cache, 1, 0..5000)], [25, 75]);
        cache.set_volume_state(0, false);
        insert_entries(&cache, 1, 5000..10_000, 2);
        assert_eq!(count_entries(&cache, 1, 0..10_000), 100);
    }

    #[test]
    fn reservations_leave_space_for_prefetched_entries() {
        let cache = create_cache();
        insert_entries(&cache, 1, 0..1000, 2);
        insert_entries(&cache, 0, 0..25, 0);
        insert_entries(&cache, 1, 1000..2000, 0);
        assert_eq!(count_entries(&cache, 0, 0..25), 25);
        assert_eq!(count_entries(&cache, 1, 1975..2000), 25);
    }
}
