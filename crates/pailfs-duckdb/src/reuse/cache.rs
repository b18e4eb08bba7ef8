//! The cache of one DuckDB instance, and its budget.
//!
//! The entries never take more than the **reserved** bytes, which DuckDB counts as used memory.
//! The host reserves more as the cache grows, and releases reservations when a query needs them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use serde::Serialize;

use super::Key;
use super::request_counts::RequestCounts;

const MAX_DEFAULT_LIMIT_BYTES: u64 = 128 << 20;
const RESERVATION_STEP_BYTES: u64 = 1 << 20;
/// The cache's own memory for an entry.
const ENTRY_OVERHEAD_BYTES: u64 = 192;
const TYPICAL_ENTRY_BYTES: u64 = 2048;
/// A larger entry would displace too many others.
const MIN_ENTRIES_IN_LIMIT: u64 = 8;
/// A transient entry is removed after one to two such intervals without a use.
const SWEEP_INTERVAL: Duration = Duration::from_secs(300);

/// Returns the budget for an instance with `memory_limit` bytes.
pub fn get_default_limit(memory_limit: u64) -> u64 {
    MAX_DEFAULT_LIMIT_BYTES.min(memory_limit / 8)
}

#[derive(Default)]
struct Counters {
    hit_count: AtomicU64,
    miss_count: AtomicU64,
    entry_count: AtomicU64,
    bytes: AtomicU64,
}

/// One lever's part of [`ReuseStatus`].
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct LeverStatus {
    /// How often the lever has saved work.
    pub hit_count: u64,
    /// How often it applied, and had no valid entry.
    pub miss_count: u64,
    /// The number of its entries.
    pub entry_count: u64,
    /// The memory of its entries.
    pub bytes: u64,
}

/// The `reuse` object of `pailfs_status`.
#[derive(Debug, Serialize)]
pub struct ReuseStatus {
    /// The memory that counts toward `memory_limit`.
    pub reserved_bytes: u64,
    /// The levers, by name.
    #[serde(flatten)]
    pub levers: BTreeMap<String, LeverStatus>,
}

struct Entry<V> {
    value: V,
    bytes: u64,
    is_transient: bool,
    /// Whether it has been inserted or found since the last sweep.
    is_used: AtomicBool,
    counters: Arc<Counters>,
}

impl<V> Drop for Entry<V> {
    fn drop(&mut self) {
        self.counters.entry_count.fetch_sub(1, Relaxed);
        self.counters.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[derive(Clone)]
struct EntryWeighter;

impl<V> Weighter<(usize, Key), Arc<Entry<V>>> for EntryWeighter {
    fn weight(&self, _: &(usize, Key), entry: &Arc<Entry<V>>) -> u64 {
        entry.bytes
    }
}

#[derive(Default)]
struct Budget {
    reserved_bytes: u64,
    limit_bytes: u64,
}

/// The values of all levers. A lever is an index into the names given to [`ReuseCache::new`].
pub struct ReuseCache<V> {
    entries: Cache<(usize, Key), Arc<Entry<V>>, EntryWeighter>,
    budget: Mutex<Budget>,
    levers: Vec<(String, Arc<Counters>)>,
    request_counts: OnceLock<RequestCounts>,
    swept_at: Mutex<Instant>,
}

impl<V: Clone> ReuseCache<V> {
    /// Returns a cache without reserved memory.
    pub fn new(lever_names: Vec<String>) -> Self {
        let options = OptionsBuilder::new()
            // Each shard would have its own part of the capacity.
            .shards(1)
            .weight_capacity(MAX_DEFAULT_LIMIT_BYTES)
            .estimated_items_capacity((MAX_DEFAULT_LIMIT_BYTES / TYPICAL_ENTRY_BYTES) as usize)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self {
            entries: Cache::with_options(options, EntryWeighter, hasher, lifecycle),
            budget: Mutex::default(),
            levers: lever_names.into_iter().map(|name| (name, Arc::default())).collect(),
            request_counts: OnceLock::new(),
            swept_at: Mutex::new(Instant::now()),
        }
    }

    /// Returns the value of `key`, and marks it as used.
    pub fn find_value(&self, lever: usize, key: Key) -> Option<V> {
        let entry = self.entries.get(&(lever, key))?;
        entry.is_used.store(true, Relaxed);
        Some(entry.value.clone())
    }

    /// Sets the value of `key`, unless its `bytes` are too large a part of `limit_bytes`.
    /// A transient value is so cheap that it should not stay unused, even if the budget has room.
    /// `reserve_memory` must reserve the bytes that it is given, and call
    /// [`ReuseCache::add_reservation`].
    pub fn insert_value(
        &self,
        (lever, key): (usize, Key),
        value: V,
        bytes: u64,
        is_transient: bool,
        limit_bytes: u64,
        reserve_memory: impl FnOnce(u64),
    ) {
        self.sweep_if_due(Instant::now());
        let bytes = bytes + ENTRY_OVERHEAD_BYTES;
        let reserved_bytes = self.change_budget(|budget| budget.limit_bytes = limit_bytes);
        if bytes > limit_bytes / MIN_ENTRIES_IN_LIMIT {
            return self.remove_value(lever, key);
        }
        // The cache starts to evict shortly before it is full.
        let needed_bytes = (self.entries.weight() + bytes) * 9 / 8;
        let target_bytes = needed_bytes.next_multiple_of(RESERVATION_STEP_BYTES).min(limit_bytes);
        if target_bytes > reserved_bytes {
            reserve_memory(target_bytes - reserved_bytes);
        }
        let counters = self.levers[lever].1.clone();
        counters.entry_count.fetch_add(1, Relaxed);
        counters.bytes.fetch_add(bytes, Relaxed);
        let entry = Entry { value, bytes, is_transient, is_used: AtomicBool::new(true), counters };
        self.entries.insert((lever, key), Arc::new(entry));
    }

    fn sweep_if_due(&self, now: Instant) {
        if let Some(mut swept_at) = self.swept_at.try_lock()
            && now >= *swept_at + SWEEP_INTERVAL
        {
            *swept_at = now;
            self.entries
                .retain(|_, entry| !entry.is_transient || entry.is_used.swap(false, Relaxed));
        }
    }

    /// Removes the value of `key`, if it is present.
    pub fn remove_value(&self, lever: usize, key: Key) {
        self.entries.remove(&(lever, key));
    }

    /// Lets the entries take `bytes` more.
    pub fn add_reservation(&self, bytes: u64) {
        self.change_budget(|budget| budget.reserved_bytes += bytes);
    }

    /// Reverses [`ReuseCache::add_reservation`], and evicts the entries that no longer fit.
    pub fn release_reservation(&self, bytes: u64) {
        self.change_budget(|budget| budget.reserved_bytes -= bytes);
    }

    /// Counts a request for `key`, and returns its approximate number of recent requests.
    pub fn count_request(&self, key: Key) -> u32 {
        self.request_counts.get_or_init(RequestCounts::new).count_request(key)
    }

    /// Adds to the lever's counters in the status.
    pub fn record_lookups(&self, lever: usize, hit_count: u64, miss_count: u64) {
        self.levers[lever].1.hit_count.fetch_add(hit_count, Relaxed);
        self.levers[lever].1.miss_count.fetch_add(miss_count, Relaxed);
    }

    /// Returns the counters.
    pub fn get_status(&self) -> ReuseStatus {
        let read_counters = |(name, counters): &(String, Arc<Counters>)| {
            let status = LeverStatus {
                hit_count: counters.hit_count.load(Relaxed),
                miss_count: counters.miss_count.load(Relaxed),
                entry_count: counters.entry_count.load(Relaxed),
                bytes: counters.bytes.load(Relaxed),
            };
            (name.clone(), status)
        };
        let levers = self.levers.iter().map(read_counters).collect();
        ReuseStatus { reserved_bytes: self.budget.lock().reserved_bytes, levers }
    }

    /// Returns the reserved bytes after `change`.
    fn change_budget(&self, change: impl FnOnce(&mut Budget)) -> u64 {
        let mut budget = self.budget.lock();
        change(&mut budget);
        let capacity = budget.reserved_bytes.min(budget.limit_bytes);
        if capacity != self.entries.capacity() {
            self.entries.set_capacity(capacity);
        }
        budget.reserved_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT_BYTES: u64 = 8 << 20;

    fn create_cache() -> ReuseCache<u128> {
        ReuseCache::new(vec!["first".into(), "second".into()])
    }

    fn insert_key(cache: &ReuseCache<u128>, lever: usize, key: Key, bytes: u64, limit_bytes: u64) {
        let reserve_memory = |bytes| cache.add_reservation(bytes);
        cache.insert_value((lever, key), key, bytes, lever == 1, limit_bytes, reserve_memory);
    }

    fn count_bytes(cache: &ReuseCache<u128>) -> u64 {
        cache.get_status().levers.values().map(|lever| lever.bytes).sum()
    }

    #[test]
    fn reservations_cover_the_entries_and_stay_within_the_limit() {
        let cache = create_cache();
        for key in 0..2000 {
            insert_key(&cache, key as usize % 2, key, 10_000, LIMIT_BYTES);
            let reserved_bytes = cache.get_status().reserved_bytes;
            assert!(count_bytes(&cache) <= reserved_bytes && reserved_bytes <= LIMIT_BYTES);
            if key < 700 {
                assert_eq!(cache.entries.len(), key as usize + 1);
            }
        }
    }

    #[test]
    fn busy_entry_survives_keys_that_never_repeat() {
        let cache = create_cache();
        for key in 0..20_000 {
            insert_key(&cache, 0, key, 10_000, LIMIT_BYTES);
            if key % 100 == 0 {
                assert_eq!(cache.find_value(0, 0), Some(0));
            }
        }
    }

    #[test]
    fn released_reservations_evict_entries_and_the_cache_grows_again() {
        let cache = create_cache();
        (0..500).for_each(|key| insert_key(&cache, 0, key, 10_000, LIMIT_BYTES));
        cache.release_reservation(cache.get_status().reserved_bytes);
        assert_eq!(count_bytes(&cache), 0);
        (0..500).for_each(|key| insert_key(&cache, 0, key, 10_000, LIMIT_BYTES));
        assert_eq!(cache.get_status().levers["first"].entry_count, 500);
    }

    #[test]
    fn only_unused_transient_entries_expire() {
        let (cache, keys) = (create_cache(), [(0, 0), (1, 1), (1, 2)]);
        keys.iter().for_each(|&(lever, key)| insert_key(&cache, lever, key, 10, LIMIT_BYTES));
        cache.sweep_if_due(Instant::now() + SWEEP_INTERVAL);
        assert_eq!(cache.find_value(1, 1), Some(1));
        cache.sweep_if_due(Instant::now() + 2 * SWEEP_INTERVAL);
        assert_eq!(keys.map(|(lever, key)| cache.find_value(lever, key)), [Some(0), Some(1), None]);
    }

    #[test]
    fn lower_limit_evicts_entries() {
        let cache = create_cache();
        (0..500).for_each(|key| insert_key(&cache, 0, key, 10_000, LIMIT_BYTES));
        insert_key(&cache, 0, 0, 10_000, 100_000);
        assert!(count_bytes(&cache) <= 100_000);
    }

    #[test]
    fn oversized_value_removes_the_previous_one_of_its_lever() {
        let cache = create_cache();
        (0..2).for_each(|lever| insert_key(&cache, lever, 1, 10, LIMIT_BYTES));
        insert_key(&cache, 0, 1, LIMIT_BYTES / 4, LIMIT_BYTES);
        assert_eq!((cache.find_value(0, 1), cache.find_value(1, 1)), (None, Some(1)));
    }
}
