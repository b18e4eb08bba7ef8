//! The calls between the C++ of zone maps and [`pailfs_duckdb::zones`].

use std::ops::Range;

use cxx::SharedPtr;
use pailfs_client::read_clock;
use pailfs_duckdb::database_file::get_block_offset;
use pailfs_duckdb::zones::{self, StatisticsSource, TableShape};

use crate::bridge::ffi;
use crate::files::Directory;
use crate::reader::WarmUp;

type Statistics = SharedPtr<ffi::ZoneStatistics>;

pub(crate) struct ZoneCache(zones::ZoneCache<Statistics>);
pub(crate) struct CheckpointZones(pub Option<zones::CheckpointZones<Statistics>>);
pub(crate) struct ZoneListBuilder(zones::ZoneListBuilder);
pub(crate) struct TableZones(pub zones::TableZones<Statistics>);

pub(crate) fn create_zone_cache() -> Box<ZoneCache> {
    Box::new(ZoneCache(zones::ZoneCache::default()))
}

pub(crate) fn create_zone_list(
    row_group_count: u64,
    row_count: u64,
    column_types: Vec<String>,
) -> Box<ZoneListBuilder> {
    let shape = TableShape { row_group_count, row_count };
    Box::new(ZoneListBuilder(zones::ZoneListBuilder::new(shape, column_types)))
}

pub(crate) fn digest_blocks(files: &Directory, block_bytes: u32, ids: &[u64]) -> Option<Vec<u128>> {
    let locate = |&id| get_block_offset(id, block_bytes.into());
    files.0.digest_blocks(block_bytes, &ids.iter().map(locate).collect::<Vec<_>>())
}

impl ZoneCache {
    pub fn open_checkpoint(&self, files: &Directory, iteration: u64) -> Box<CheckpointZones> {
        let id = files.0.find_checkpoint();
        Box::new(CheckpointZones(id.map(|id| self.0.open_checkpoint(id, iteration))))
    }
}

impl CheckpointZones {
    pub fn needs_zones(&self, row_group_count: u64, row_count: u64) -> bool {
        self.0.is_some() && TableShape { row_group_count, row_count }.needs_zones()
    }

    #[expect(clippy::boxed_local, reason = "cxx passes an owned value in a box")]
    pub fn add_table(
        &self,
        table_name: String,
        builder: Box<ZoneListBuilder>,
        files: &Directory,
        block_bytes: u32,
    ) -> Box<TableZones> {
        let checkpoint = self.0.as_ref().expect("needs_zones has returned true");
        let digest = |ids: &[u64]| digest_blocks(files, block_bytes, ids);
        Box::new(TableZones(checkpoint.add_table(table_name, builder.0, &digest)))
    }
}

impl ZoneListBuilder {
    pub fn add_row_group(
        &mut self,
        first_row: u64,
        row_count: u64,
        has_deletes: bool,
        pointers: &[u64],
        has_further_pointers: bool,
        further_pointers: &[u64],
    ) {
        let (rows, further_pointers) =
            (first_row..first_row + row_count, has_further_pointers.then_some(further_pointers));
        self.0.add_row_group(rows, has_deletes, pointers.as_chunks().0, further_pointers);
    }
}

impl TableZones {
    pub fn get_first_region(&self) -> usize {
        self.0.list_regions().start
    }

    pub fn get_end_region(&self) -> usize {
        self.0.list_regions().end
    }

    pub fn get_span(&self, id: usize) -> ffi::ZoneSpan {
        let span = self.0.get_span(id);
        ffi::ZoneSpan {
            first_row: span.rows.start,
            end_row: span.rows.end,
            first_row_group: span.row_groups.start,
            end_row_group: span.row_groups.end,
            first_zone: span.zones.start,
            end_zone: span.zones.end,
            row_count: span.row_count,
            has_deletes: span.has_deletes,
            has_updates: span.has_updates,
        }
    }

    pub fn find_statistics(
        &self,
        id: usize,
        column: usize,
        may_read: bool,
        source: &ffi::ZoneSource,
    ) -> Statistics {
        self.0.find_statistics((id, column), may_read, source).unwrap_or_else(SharedPtr::null)
    }

    pub fn count_visible_rows(&self, id: usize, source: &ffi::ZoneSource) -> i64 {
        self.0.count_visible_rows(id, source).map_or(-1, u64::cast_signed)
    }

    pub fn record_update(&self, row_group: u64, column: usize) {
        self.0.record_update(row_group, column);
    }

    pub fn record_delete(&self, row_group: u64) {
        self.0.record_delete(row_group);
    }

    pub fn record_use(&self, id: usize, column: usize, is_scanned: bool) {
        self.0.record_use((id, column), is_scanned, read_clock());
    }

    pub fn record_extreme(&self, id: usize, column: usize, index: u64) {
        self.0.record_extreme((id, column), index, read_clock());
    }

    pub fn warm_up(&self, source: &ffi::ZoneSource, warm_up: &WarmUp) {
        self.0.warm_up(source, read_clock(), &|| warm_up.should_stop());
    }
}

fn reject_null(statistics: Statistics) -> Option<Statistics> {
    (!statistics.is_null()).then_some(statistics)
}

impl StatisticsSource<Statistics> for ffi::ZoneSource {
    fn read_stored(&self, row_groups: Range<u64>, column: usize) -> Option<Statistics> {
        reject_null(self.ReadStored(row_groups.start, row_groups.end, column))
    }

    fn read_live(&self, row_group: u64, column: usize) -> Option<Statistics> {
        reject_null(self.ReadLive(row_group, column))
    }

    fn merge_statistics(&self, left: &Statistics, right: &Statistics) -> Option<Statistics> {
        reject_null(self.MergeStatistics(left, right))
    }

    fn count_visible_rows(&self, row_groups: Range<u64>) -> Option<u64> {
        self.CountVisibleRows(row_groups.start, row_groups.end).try_into().ok()
    }
}
