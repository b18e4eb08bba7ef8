//! Prefetch hints, which the writer publishes with its files. A wrong hint costs time only.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Bounds the size of a list in the manifest, at one or two bytes for each chunk.
pub(crate) const MAX_HINT_COUNT: usize = 12_288;

/// Ascending chunk indexes, each stored as its distance from the previous one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkList(Vec<u64>);

impl ChunkList {
    pub(crate) fn new(indexes: &BTreeSet<u64>) -> Self {
        let mut previous = 0;
        let distances =
            indexes.iter().map(|&index| index - std::mem::replace(&mut previous, index));
        Self(distances.take(MAX_HINT_COUNT).collect())
    }

    pub(crate) fn list_indexes(&self) -> impl Iterator<Item = u64> {
        self.0.iter().scan(0_u64, |index, &distance| {
            *index = index.checked_add(distance)?;
            Some(*index)
        })
    }
}

/// The chunks of one database file that its next client will probably read.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefetchHints {
    /// DuckDB's metadata blocks. Each new instance reads them, one at a time.
    pub metadata: ChunkList,
    /// What the writer has read and not freed. Replaying the WAL reads the same index blocks.
    pub read: ChunkList,
    /// What the last checkpoint wrote, unless that was a lot. It holds the newest rows.
    pub written: ChunkList,
}
