//! Reuses the partial aggregates of unchanged rows. See journal/partial-aggregates.md.
//!
//! A **partial** is the groups and aggregate states of one **node**: a row group, a zone or a
//! region. A **window** is a range filter that whole zones pass or fail, such as the start of the
//! last 30 days. A node is an **edge** if its statistics leave a window undecided. A **slice** is a
//! run of vectors of one row group that pass all windows. It has a partial too, so a late change
//! costs only its slice. A **unit** is a run of vectors that an execution scans.
//!
//! Invariants:
//!
//! - A partial's key covers the query, the node's rows, and each window that it leaves undecided.
//!   So an entry is never invalid, and a window can slide.
//! - Each row that can match is in exactly one reused partial or one unit.
//! - A partial is recorded only after an execution that has read its whole input with the
//!   settings of its key, and only if it has all of its rows.

mod admission;
mod execution;
mod page;
mod selection;
#[cfg(test)]
mod slice_tests;
mod slices;
#[cfg(test)]
mod tests;

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

pub use admission::Admission;
pub use execution::{Execution, ExecutionCounts, ScanRange};
pub use page::Page;
pub use selection::{Query, select_nodes};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::reuse::Key;
use crate::zones::VectorKeys;

/// One bit for each window.
pub type WindowMask = u64;

/// Encoded rows, which only the host interprets. A concatenation of two is also valid.
type Partial = Arc<[u8]>;

/// One table of one replica. After an error, which it keeps, its results are not used.
pub trait TableSource {
    /// Returns those of `windows` that a row of the span `id` can fail, or `None` if no row matches.
    fn check_span(&self, id: usize, windows: WindowMask) -> Option<WindowMask>;
    /// As [`Self::check_span`].
    fn check_row_group(&self, row_group: u64, windows: WindowMask) -> Option<WindowMask>;
    /// As [`Self::check_span`], for each vector of `row_group`. `keys` has those of the query's columns.
    fn check_vectors(
        &self,
        row_group: u64,
        windows: WindowMask,
        keys: &[VectorKeys],
    ) -> Vec<Option<WindowMask>>;
    /// Returns the ascending row groups of `zone` that can match. `is_edge` is only for a warm-up.
    fn list_row_groups(&self, zone: usize, is_edge: bool) -> Vec<u64>;
    /// Returns the number of row groups, with those of the tail.
    fn count_row_groups(&self) -> u64;
    /// Returns the row ids of `row_group`.
    fn get_rows(&self, row_group: u64) -> Range<u64>;
    /// See [`crate::zones::TableZones::find_vector_keys`].
    fn read_keys(&self, row_group: u64, column: usize) -> Option<VectorKeys>;
}

/// The cache, and the aggregate functions.
pub trait PartialStore {
    /// Returns an empty page if `key` is absent.
    fn find_page(&self, key: Key) -> Page;
    /// Replaces the page of `key`.
    fn insert_page(&self, key: Key, page: Page);
    /// Combines the rows of each group. Returns `None` after an error, which the store keeps.
    fn merge_rows(&self, rows: &[u8]) -> Option<Vec<u8>>;
}

/// Adds the rows that end at the offsets `row_ends` of `bytes` to the `digest` of a join's input.
/// The result depends on how often each row occurs, and not on their order.
pub fn digest_row_set(digest: Key, bytes: &[u8], row_ends: &[usize]) -> Key {
    // Rows with a given sum can be computed only if the seed is known.
    static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));
    let rows = [0].iter().chain(row_ends).zip(row_ends).map(|(&start, &end)| &bytes[start..end]);
    rows.map(|row| xxh3_128_with_seed(row, *SEED)).fold(digest, Key::wrapping_add)
}
