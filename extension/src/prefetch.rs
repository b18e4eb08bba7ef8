//! The calls of a checkpoint's prefetch, and of the resident set.

use pailfs_client::Result;
use pailfs_duckdb::{reader, writer};

use crate::bridge::ffi;
use crate::contain_panic;
use crate::files::Directory;

pub(crate) struct RewrittenBlocks(writer::RewrittenBlocks);

pub(crate) struct LookupUsage(reader::LookupUsage);

pub(crate) struct ResidentBlocks(reader::ResidentBlocks);

pub(crate) fn plan_merges(
    row_groups: &[ffi::RowCounts],
    row_group_size: u64,
    can_move_rows: bool,
    max_merged_count: u64,
    source: &ffi::MergeSource,
) -> ffi::MergePlan {
    let convert_counts = |&ffi::RowCounts { live_count, total_count }| writer::RowCounts {
        live_count: (can_move_rows || live_count == total_count).then_some(live_count),
        total_count,
    };
    let row_groups: Vec<_> = row_groups.iter().map(convert_counts).collect();
    let plan = writer::plan_merges(&row_groups, row_group_size, max_merged_count, |merge| {
        source.CountStoredBytes(merge.start, merge.end)
    });
    let merges = plan.merges.iter().map(|range| ffi::Merge { start: range.start, end: range.end });
    ffi::MergePlan { row_group_size: plan.row_group_size, merges: merges.collect() }
}

pub(crate) fn create_lookup_usage() -> Box<LookupUsage> {
    Box::new(LookupUsage(reader::LookupUsage::default()))
}

pub(crate) fn create_resident_blocks() -> Box<ResidentBlocks> {
    Box::new(ResidentBlocks(reader::ResidentBlocks::default()))
}

pub(crate) fn create_rewritten_blocks(
    directory: &Directory,
    block_bytes: u64,
) -> Box<RewrittenBlocks> {
    Box::new(RewrittenBlocks(writer::RewrittenBlocks::new(directory.0.clone(), block_bytes)))
}

impl RewrittenBlocks {
    pub fn add_column(&mut self, offsets: &[u64]) {
        self.0.add_column(offsets);
    }

    pub fn finish_row_group(&mut self) {
        self.0.finish_row_group();
    }
}

impl LookupUsage {
    pub fn record_lookup(&self, table: &str, index: &str, columns: &[u64]) {
        self.0.record_lookup(table, index, columns);
    }

    pub fn postpone_table(&self, table: &str) {
        self.0.postpone_table(table);
    }
}

impl ResidentBlocks {
    pub fn start_round(&mut self, usage: &LookupUsage, checkpoint: u64) -> Vec<ffi::UsedTable> {
        let convert = |reader::UsedTable { name, indexes, columns }| ffi::UsedTable {
            name,
            indexes,
            columns,
        };
        self.0.start_round(&usage.0, checkpoint).into_iter().map(convert).collect()
    }

    pub fn is_round_over(&mut self) -> bool {
        self.0.is_round_over()
    }

    pub fn start_table(&mut self, table: &ffi::UsedTable, row_group_count: u64) -> bool {
        self.0.start_table(&table.name, table.columns.len(), row_group_count)
    }

    pub fn add_index(&mut self, name: &str, blocks: &[u32]) {
        self.0.add_index(name, blocks.to_vec());
    }

    pub fn start_column(&mut self, position: u64) {
        self.0.start_column(position);
    }

    pub fn reuse_row_group(&mut self, first_row: u64, pointer: u64) -> bool {
        self.0.get_column().reuse_row_group((first_row, pointer))
    }

    pub fn add_row_group(&mut self, first_row: u64, pointer: u64, rows: &[u32], elements: &[u32]) {
        self.0.get_column().add_row_group((first_row, pointer), [rows, elements]);
    }

    pub fn finish_column(&mut self) {
        self.0.finish_column();
    }

    pub fn send_table(&mut self, directory: &Directory, block_bytes: u64) -> Result<()> {
        contain_panic(|| self.0.send_table(&*directory.0, block_bytes))
    }
}
