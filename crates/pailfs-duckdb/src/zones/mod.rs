//! Zone maps: merged statistics for runs of row groups, with which a scan skips them unloaded.
//!
//! A **zone** is the checkpointed row groups that start in one range of row ids. A **region** is a
//! run of zones. Both are **spans**. The last checkpointed row group and all later ones are the
//! **tail**, which is in no span, because a replay appends there. Statistics are DuckDB's objects:
//! this module decides which ones are valid, and a [`StatisticsSource`] reads and merges them.
//!
//! Invariants:
//!
//! - A span's statistics are at least as wide as those of each of its row groups, replayed updates
//!   included. A failed read stores nothing.
//! - Replicas share only statistics of stored metadata, under a key that identifies its bytes.
//! - A key is carried to a checkpoint's direct successor. Any other one can reuse a pointer, so it
//!   gets the key only if all metadata blocks of the zone have the same content.

mod cache;
mod content_keys;
mod layout;
mod row_keys;
mod table;
#[cfg(test)]
mod tests;
mod usage;
mod vector_keys;
mod warm_up;

use std::ops::Range;

pub use cache::{CheckpointZones, ZoneCache};
pub use content_keys::{ColumnPointer, ContentKeys};
pub use layout::{Span, TableShape, ZoneListBuilder, count_extremes};
pub use row_keys::combine_keys;
pub use table::TableZones;
pub use vector_keys::{VECTOR_ROWS, VectorKeys, compute_range_key};

/// Given block ids, returns a digest of each block's content, or `None` after an error.
pub type DigestBlocks<'a> = &'a dyn Fn(&[u64]) -> Option<Vec<u128>>;

/// One table of one replica. A method returns `None` after an error, which the source keeps.
pub trait StatisticsSource<S> {
    /// Returns the merged statistics of `column` as the checkpoint has stored them.
    fn read_stored(&self, row_groups: Range<u64>, column: usize) -> Option<S>;

    /// Loads `column` of `row_group` in the replica. Returns its statistics with replayed updates.
    fn read_live(&self, row_group: u64, column: usize) -> Option<S>;

    /// Returns statistics that cover both arguments.
    fn merge_statistics(&self, left: &S, right: &S) -> Option<S>;

    /// Returns the number of rows that are not deleted, or `None` if that needs a read.
    fn count_visible_rows(&self, row_groups: Range<u64>) -> Option<u64>;
}
