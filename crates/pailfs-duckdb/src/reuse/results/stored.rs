//! A recorded result, and the versions at which it is valid.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::changes::{ChangeLog, Condition, ScanDependency};
use crate::reader::Follower;
use crate::reuse::Key;

/// A larger result is not recorded.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 20;
/// What the allocator needs for each allocation.
const ALLOCATION_OVERHEAD_BYTES: usize = 24;

/// What a result was computed from.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ResultSource {
    /// The attachment's name.
    pub alias: String,
    /// The built-in functions that the query calls.
    pub functions: Vec<String>,
    /// The schemas that the query names.
    pub schemas: Vec<String>,
    /// The version that the query read.
    pub version: u64,
    /// The rows that can affect the result.
    pub scans: Vec<ScanDependency>,
    /// Whether the query reads row ids, which a checkpoint can change.
    pub reads_row_ids: bool,
    /// How long the execution took.
    pub duration: Duration,
}

/// The result of a query, or the fact that it is too large.
pub struct StoredResult {
    source: ResultSource,
    payload: Bytes,
    /// The versions that are known to have this result.
    valid_versions: Mutex<RangeInclusive<u64>>,
}

fn count_vector_bytes<T>(elements: &[T], count_owned_bytes: impl Fn(&T) -> usize) -> usize {
    ALLOCATION_OVERHEAD_BYTES
        + size_of_val(elements)
        + elements.iter().map(count_owned_bytes).sum::<usize>()
}

fn count_plain_bytes<T>(elements: impl AsRef<[T]>) -> usize {
    count_vector_bytes(elements.as_ref(), |_| 0)
}

impl StoredResult {
    /// `payload` is empty for a result that is too large.
    pub fn new(source: ResultSource, payload: Bytes) -> Self {
        let valid_versions = Mutex::new(source.version..=source.version);
        Self { source, payload, valid_versions }
    }

    /// Returns the result that another reader has given the daemon for `key`, unless it was
    /// computed at `known_version`. `follower` is attached as `alias`.
    pub fn fetch_shared(
        follower: &Follower,
        key: Key,
        alias: &str,
        known_version: u64,
    ) -> Option<Self> {
        let bytes = follower.find_shared_result(key, alias, known_version)?;
        let (source, payload): (ResultSource, Bytes) = postcard::from_bytes(&bytes).ok()?;
        Some(Self::new(source, payload))
    }

    /// Gives the result to the daemon.
    pub fn share_result(&self, follower: &Follower, key: Key) {
        if let Ok(bytes) = postcard::to_stdvec(&(&self.source, &self.payload)) {
            follower.share_result(key, &self.source.alias, self.source.version, &bytes);
        }
    }

    /// Returns what the result was computed from.
    pub fn get_source(&self) -> &ResultSource {
        &self.source
    }

    /// Returns the serialized columns and rows.
    pub fn get_payload(&self) -> &[u8] {
        &self.payload
    }

    /// Returns the memory that the result takes.
    pub fn count_bytes(&self) -> usize {
        let count_scan_bytes = |scan: &ScanDependency| {
            let count_range_bytes = |condition: &Condition| count_plain_bytes(&condition.ranges);
            count_plain_bytes(&scan.table)
                + count_plain_bytes(&scan.read_columns)
                + count_vector_bytes(&scan.conditions, count_range_bytes)
        };
        let count_name_bytes =
            |names| count_vector_bytes(names, |name: &String| count_plain_bytes(name));
        size_of::<Self>()
            + count_plain_bytes(&self.source.alias)
            + count_name_bytes(&self.source.functions)
            + count_name_bytes(&self.source.schemas)
            + count_vector_bytes(&self.source.scans, count_scan_bytes)
            + count_plain_bytes(&self.payload)
    }

    /// Whether the query has this result at `version`, by the changes of its attachment in `log`.
    pub fn is_valid_at(&self, log: &ChangeLog, version: u64) -> bool {
        let known_versions = self.valid_versions.lock().clone();
        let nearest_version = version.clamp(*known_versions.start(), *known_versions.end());
        if nearest_version == version {
            return true;
        }
        if self.source.reads_row_ids {
            return false;
        }

        if log.may_have_changed(nearest_version, version, &self.source.scans) {
            return false;
        }
        let mut versions = self.valid_versions.lock();
        *versions = version.min(*versions.start())..=version.max(*versions.end());
        true
    }
}
