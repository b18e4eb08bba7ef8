//! The blocks of a column over all of its row groups. Reading every row group's metadata takes a
//! second for 160,000 of them, so a checkpoint's unchanged row groups keep their entries.

use std::collections::HashMap;

/// A part with more blocks, 256 GiB of the default size, is too large for a resident set.
const MAX_BLOCK_COUNT: usize = 1 << 20;

/// Two values for one column: one for its row-level blocks, and one for the blocks of its list
/// elements and overflow strings. A cache often fits only the former.
pub type Parts<T> = [T; 2];

/// The first row of a row group, and the metadata pointer of its column. DuckDB can reuse a pointer
/// for other content, which makes the daemon keep a few wrong blocks.
pub type RowGroupKey = (u64, u64);

/// The block numbers of one column.
#[derive(Default)]
pub struct ColumnBlocks {
    row_groups: HashMap<RowGroupKey, Entry>,
    /// The blocks of the row groups that the current pass has visited.
    block_counts: Parts<usize>,
}

struct Entry {
    /// The block numbers of each part. `None` if the part had already exceeded `MAX_BLOCK_COUNT`.
    blocks: Parts<Option<Box<[u32]>>>,
    is_visited: bool,
}

impl ColumnBlocks {
    /// Starts a pass over the row groups of a checkpoint. Earlier passes can be incomplete.
    pub fn start_pass(&mut self) {
        self.row_groups.values_mut().for_each(|entry| entry.is_visited = false);
        self.block_counts = [0; 2];
    }

    /// Adds the row group `key` to the pass, if its blocks are known. Returns whether they are.
    pub fn reuse_row_group(&mut self, key: RowGroupKey) -> bool {
        let Some(entry) = self.row_groups.get_mut(&key) else { return false };
        entry.is_visited = true;
        for (count, blocks) in self.block_counts.iter_mut().zip(&entry.blocks) {
            *count += blocks.as_ref().map_or(0, |blocks| blocks.len());
        }
        true
    }

    /// Adds the row group `key` to the pass.
    pub fn add_row_group(&mut self, key: RowGroupKey, parts: Parts<&[u32]>) {
        let blocks = [0, 1].map(|index| {
            (self.block_counts[index] <= MAX_BLOCK_COUNT).then(|| parts[index].into())
        });
        self.row_groups.insert(key, Entry { blocks, is_visited: false });
        self.reuse_row_group(key);
    }

    /// Ends the pass, and returns the blocks of each part. A part that is too large has none.
    pub fn finish_pass(&mut self) -> Parts<Vec<u32>> {
        self.row_groups.retain(|_, entry| entry.is_visited);
        [0, 1].map(|index| {
            let lists = self.row_groups.values().map(|entry| entry.blocks[index].as_deref());
            lists.collect::<Option<Vec<_>>>().unwrap_or_default().concat()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_keeps_only_the_row_groups_that_it_has_visited() {
        let mut column = ColumnBlocks::default();
        column.add_row_group((0, 7), [&[1], &[2, 3]]);
        column.add_row_group((100, 8), [&[4], &[]]);
        column.start_pass();
        assert!(column.reuse_row_group((0, 7)));
        assert!(!column.reuse_row_group((100, 9)));
        assert_eq!(column.finish_pass(), [vec![1], vec![2, 3]]);
        assert!(!column.reuse_row_group((100, 8)));
    }

    #[test]
    fn a_part_over_the_limit_has_no_blocks() {
        let mut column = ColumnBlocks::default();
        column.add_row_group((0, 7), [&[1], &vec![2; MAX_BLOCK_COUNT + 1]]);
        column.add_row_group((100, 8), [&[1], &[3]]);
        assert_eq!(column.finish_pass(), [vec![1, 1], vec![]]);
    }
}
