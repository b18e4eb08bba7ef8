//! Collects the blocks of the indexes and columns that lookups use, and sends them to the daemon's
//! resident set. Only a reader's background thread uses it. See journal/lookup-prefetch.md.

use std::collections::HashMap;
use std::time::Duration;

use pailfs_client::protocol::BlockGroup;
use pailfs_client::{Result, read_clock};

use super::column_blocks::ColumnBlocks;
use super::lookup_usage::{LookupUsage, UsedTable};
use crate::DatabaseFiles;
use crate::database_file::get_block_offset;

/// How long one round of the background thread lists blocks, which delays its next advance.
const ROUND_TIMEOUT: Duration = Duration::from_millis(50);
/// Bounds the memory of one table's lists to about 100 MB. Beyond it, only its indexes are sent.
const MAX_ENTRY_COUNT: u64 = 1 << 20;

/// What is known of the blocks of one attachment's tables.
#[derive(Default)]
pub struct ResidentBlocks {
    /// The block list of each column, by table name and column position.
    columns: HashMap<(String, u64), ColumnBlocks>,
    /// The table and column that are being listed.
    current_key: (String, u64),
    /// The groups of the current table. The daemon selects among all, so they are sent together.
    groups: Vec<(BlockGroup, Vec<u32>)>,
    /// The end of the round. It is set at the first read of metadata, so that every round makes
    /// progress.
    deadline: Option<Duration>,
}

impl ResidentBlocks {
    /// Starts a round, and returns the tables to send for `checkpoint`.
    pub fn start_round(&mut self, usage: &LookupUsage, checkpoint: u64) -> Vec<UsedTable> {
        self.deadline = None;
        self.columns.retain(|(table, _), _| usage.has_table(table));
        usage.take_due_tables(checkpoint, read_clock())
    }

    /// Whether the metadata of further row groups must wait for the next round.
    pub fn is_round_over(&mut self) -> bool {
        let now = read_clock();
        now > *self.deadline.get_or_insert(now + ROUND_TIMEOUT)
    }

    /// Starts `table`. Returns whether to list its `column_count` columns.
    pub fn start_table(&mut self, table: &str, column_count: usize, row_group_count: u64) -> bool {
        self.current_key.0 = table.to_owned();
        self.groups.clear();
        column_count as u64 * row_group_count <= MAX_ENTRY_COUNT
    }

    /// Adds the `blocks` of an index's nodes of one type to the current table, as the group `name`.
    pub fn add_index(&mut self, name: &str, blocks: Vec<u32>) {
        let (table, name) = (self.current_key.0.clone(), name.to_owned());
        self.groups.push((BlockGroup { table, name, is_index: true }, blocks));
    }

    /// Starts a pass over the current table's column at `position`.
    pub fn start_column(&mut self, position: u64) {
        self.current_key.1 = position;
        self.columns.entry(self.current_key.clone()).or_default().start_pass();
    }

    /// Returns the list of the column that was last started.
    pub fn get_column(&mut self) -> &mut ColumnBlocks {
        self.columns.get_mut(&self.current_key).expect("start_column has inserted it")
    }

    /// Adds that column, whose pass is complete, to the current table.
    pub fn finish_column(&mut self) {
        for (suffix, blocks) in ["", " elements"].into_iter().zip(self.get_column().finish_pass()) {
            let (table, name) =
                (self.current_key.0.clone(), format!("{}{suffix}", self.current_key.1));
            self.groups.push((BlockGroup { table, name, is_index: false }, blocks));
        }
    }

    /// Sends the current table to the daemon of `files`, whose blocks have `block_bytes`.
    pub fn send_table(&mut self, files: &dyn DatabaseFiles, block_bytes: u64) -> Result<()> {
        for (group, mut blocks) in self.groups.drain(..) {
            // Small segments share a block.
            blocks.sort_unstable();
            blocks.dedup();
            let locate = |&block| get_block_offset(u64::from(block), block_bytes);
            files.retain_blocks(&group, &blocks.iter().map(locate).collect::<Vec<_>>())?;
        }
        Ok(())
    }
}
