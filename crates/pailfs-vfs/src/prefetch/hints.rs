//! Prefetch hints, which the writer publishes with its files. A wrong hint costs time only.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Bounds a list in the manifest. That fits 8,000 scattered chunks, or 150,000 dense ones.
const MAX_LIST_BYTES: u32 = 24 << 10;

/// Ascending chunk indexes, in groups. A group is the distance of its first index from that of the
/// previous group, and a bit mask of the 63 indexes after it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkList(Vec<(u64, u64)>);

impl ChunkList {
    /// Lists as many of `indexes` as fit.
    pub(crate) fn new(indexes: &BTreeSet<u64>) -> Self {
        let count_bytes = |number: u64| number.checked_ilog2().unwrap_or(0) / 7 + 1;
        let mut indexes = indexes.iter().copied().peekable();
        let (mut groups, mut previous, mut byte_count) = (Vec::new(), 0, 0);
        while let Some(first) = indexes.next().filter(|_| byte_count < MAX_LIST_BYTES) {
            let mut mask = 0;
            while let Some(index) = indexes.next_if(|index| index - first < 64) {
                mask |= 1 << (index - first - 1);
            }
            groups.push((first - previous, mask));
            byte_count += count_bytes(first - previous) + count_bytes(mask);
            previous = first;
        }
        Self(groups)
    }

    pub(crate) fn list_indexes(&self) -> impl Iterator<Item = u64> {
        let groups = self.0.iter().scan(0_u64, |first, &(distance, mask)| {
            *first = first.checked_add(distance)?;
            Some((*first, mask << 1 | 1))
        });
        groups.flat_map(|(first, mask)| {
            (0..64)
                .filter(move |bit| mask >> bit & 1 == 1)
                .filter_map(move |bit| first.checked_add(bit))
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

#[cfg(test)]
mod tests {
    use pailfs_engine::format::encode_value;

    use super::*;

    #[test]
    fn keeps_dense_and_scattered_indexes() {
        let indexes: BTreeSet<u64> =
            (5..60_000).step_by(2).chain([0, 63, 64, 1 << 40, u64::MAX]).collect();
        assert_eq!(ChunkList::new(&indexes).list_indexes().collect::<BTreeSet<_>>(), indexes);
    }

    #[test]
    fn drops_what_exceeds_the_size_limit() {
        let list = ChunkList::new(&(0..8_000_000).step_by(200).collect());
        assert!(list.list_indexes().count() > 8_000);
        assert!(encode_value(&list).len() < 25 << 10);
    }
}
