//! The calls between `cpp/reuse` and [`pailfs_duckdb::reuse`].

pub(crate) mod bridge;

use bridge::ffi::{MemoryHost, ReuseKey, ReusedValue};
use cxx::SharedPtr;
use pailfs_duckdb::reuse::{self, Key, ReuseCache};

pub(crate) struct ReuseEntries(ReuseCache<SharedPtr<ReusedValue>>);

impl From<ReuseKey> for Key {
    fn from(key: ReuseKey) -> Self {
        Self::from(key.high) << 64 | Self::from(key.low)
    }
}

impl From<Key> for ReuseKey {
    fn from(key: Key) -> Self {
        Self { high: (key >> 64) as u64, low: key as u64 }
    }
}

fn compute_reuse_key(bytes: &[u8]) -> ReuseKey {
    reuse::compute_key(bytes).into()
}

fn create_reuse_entries(lever_names: Vec<String>) -> Box<ReuseEntries> {
    Box::new(ReuseEntries(ReuseCache::new(lever_names)))
}

impl ReuseEntries {
    fn find_value(&self, lever: usize, key: ReuseKey) -> SharedPtr<ReusedValue> {
        self.0.find_value(lever, key.into()).unwrap_or_else(SharedPtr::null)
    }

    fn insert_value(
        &self,
        lever: usize,
        key: ReuseKey,
        value: SharedPtr<ReusedValue>,
        bytes: u64,
        is_transient: bool,
        host: &MemoryHost,
    ) {
        // Without the reservation, the value displaces others.
        let reserve_memory = |bytes| host.ReserveMemory(bytes).unwrap_or(());
        let limit_bytes = host.GetLimit();
        self.0.insert_value(
            (lever, key.into()),
            value,
            bytes,
            is_transient,
            limit_bytes,
            reserve_memory,
        );
    }

    fn remove_value(&self, lever: usize, key: ReuseKey) {
        self.0.remove_value(lever, key.into());
    }

    fn add_reservation(&self, bytes: u64) {
        self.0.add_reservation(bytes);
    }

    fn release_reservation(&self, bytes: u64) {
        self.0.release_reservation(bytes);
    }

    fn count_request(&self, key: ReuseKey) -> u32 {
        self.0.count_request(key.into())
    }

    fn record_lookups(&self, lever: usize, hit_count: u64, miss_count: u64) {
        self.0.record_lookups(lever, hit_count, miss_count);
    }

    fn render_status(&self) -> String {
        serde_json::json!(self.0.get_status()).to_string()
    }
}
