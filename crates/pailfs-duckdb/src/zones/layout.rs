//! Divides a table's row groups into zones and regions, and computes the keys of the zones.

use std::ops::Range;

use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::DigestBlocks;

/// A table with fewer row groups has no zones.
const MIN_ROW_GROUP_COUNT: u64 = 4;
/// The limits of the row groups that a zone should have. A scan loads all of a zone that matches.
const ZONE_SIZE_RANGE: (f64, f64) = (2.0, 64.0);
/// Between those limits, a table has this many times as many zones as a zone has row groups.
const ZONE_COUNT_FACTOR: f64 = 32.0;
/// Every query checks each region.
const MAX_REGION_COUNT: usize = 64;
/// A zone still prunes well if one in this many of its row groups has an outlier.
const ROW_GROUPS_PER_EXTREME: usize = 24;
/// The other bits of a metadata pointer select a slot of the block.
const BLOCK_ID_MASK: u64 = u64::MAX >> 8;
/// The type of the pseudo column, which follows the stored ones. It has no statistics.
const DELETES_TYPE: &str = "deletes";

/// Returns for how many row groups at each end of a zone's range a scan has separate statistics.
/// At least one row group remains for the others.
pub fn count_extremes(row_group_count: usize) -> usize {
    row_group_count.div_ceil(ROW_GROUPS_PER_EXTREME).min(row_group_count.saturating_sub(1) / 2)
}

/// What a checkpoint says about a table before its row groups are read.
#[derive(Debug, Clone, Copy)]
pub struct TableShape {
    /// The number of stored row groups.
    pub row_group_count: u64,
    /// The number of stored rows, deleted ones included.
    pub row_count: u64,
}

impl TableShape {
    /// Whether the table is large enough for zones.
    pub fn needs_zones(&self) -> bool {
        self.row_group_count >= MIN_ROW_GROUP_COUNT
    }

    /// Returns the number of row ids in a zone: a power of two, so that few checkpoints change it.
    pub(super) fn count_zone_rows(&self) -> u64 {
        let row_group_count = self.row_group_count as f64;
        let (min_size, max_size) = ZONE_SIZE_RANGE;
        let size = (row_group_count / ZONE_COUNT_FACTOR).sqrt().clamp(min_size, max_size);
        1 << (size * self.row_count as f64 / row_group_count).log2().round() as u32
    }
}

/// A zone or a region.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Span {
    /// The row ids, which can have gaps.
    pub rows: Range<u64>,
    /// The indexes of the row groups.
    pub row_groups: Range<u64>,
    /// The span ids of a region's zones. Empty for a zone.
    pub zones: Range<usize>,
    /// The number of stored rows, deleted ones included.
    pub row_count: u64,
    /// Whether the checkpoint or a replay has deleted a row.
    pub has_deletes: bool,
    /// Whether a replay has updated a row.
    pub has_updates: bool,
}

impl Span {
    fn append_span(&mut self, next: &Self) {
        (self.rows.end, self.row_groups.end) = (next.rows.end, next.row_groups.end);
        self.row_count += next.row_count;
        self.has_deletes |= next.has_deletes;
    }
}

/// Receives the stored row groups of a table, in order.
pub struct ZoneListBuilder {
    zone_rows: u64,
    tail_index: u64,
    next_index: u64,
    column_types: Vec<String>,
    /// For each column, its metadata pointers in the last zone.
    pointer_bytes: Vec<Vec<u8>>,
    zones: Vec<Span>,
    keys: Vec<u128>,
    metadata_blocks: Vec<Option<Vec<u64>>>,
}

impl ZoneListBuilder {
    /// `column_types` has the name of each stored column's type.
    pub fn new(shape: TableShape, mut column_types: Vec<String>) -> Self {
        column_types.push(DELETES_TYPE.into());
        Self {
            zone_rows: shape.count_zone_rows(),
            tail_index: shape.row_group_count.saturating_sub(1),
            next_index: 0,
            pointer_bytes: vec![Vec::new(); column_types.len()],
            column_types,
            zones: Vec::new(),
            keys: Vec::new(),
            metadata_blocks: Vec::new(),
        }
    }

    /// `pointers` has the block pointer and the offset of each column's metadata, and then two
    /// numbers that identify the stored deletes and the row count.
    /// `further_pointers` has the slots in which that continues, if the checkpoint lists them.
    pub fn add_row_group(
        &mut self,
        rows: Range<u64>,
        has_deletes: bool,
        pointers: &[[u64; 2]],
        further_pointers: Option<&[u64]>,
    ) {
        let index = self.next_index;
        self.next_index += 1;
        if index >= self.tail_index {
            return;
        }
        let row_group = Span {
            row_count: rows.end - rows.start,
            rows,
            row_groups: index..index + 1,
            zones: 0..0,
            has_deletes,
            has_updates: false,
        };
        match self.zones.last_mut() {
            Some(zone)
                if zone.rows.start / self.zone_rows == row_group.rows.start / self.zone_rows =>
            {
                zone.append_span(&row_group);
            }
            _ => {
                self.finish_zone();
                self.zones.push(row_group);
                self.metadata_blocks.push(Some(Vec::new()));
            }
        }
        let zone_blocks = self.metadata_blocks.last_mut().expect("the row group is in a zone");
        *zone_blocks = zone_blocks.take().zip(further_pointers).map(|(mut blocks, further)| {
            let stored_columns = pointers.iter().take(self.column_types.len() - 1);
            for pointer in stored_columns.map(|[pointer, _]| pointer).chain(further) {
                if let Err(index) = blocks.binary_search(&(pointer & BLOCK_ID_MASK)) {
                    blocks.insert(index, pointer & BLOCK_ID_MASK);
                }
            }
            blocks
        });
        for (bytes, [block_pointer, offset]) in self.pointer_bytes.iter_mut().zip(pointers) {
            bytes.extend_from_slice(&block_pointer.to_le_bytes());
            bytes.extend_from_slice(&offset.to_le_bytes());
        }
    }

    fn finish_zone(&mut self) {
        if self.zones.is_empty() {
            return;
        }
        for (bytes, type_name) in self.pointer_bytes.iter_mut().zip(&self.column_types) {
            bytes.extend_from_slice(&xxh3_128(type_name.as_bytes()).to_le_bytes());
            self.keys.push(xxh3_128(bytes));
            bytes.clear();
        }
    }

    pub(super) fn build_layout(mut self) -> Layout {
        self.finish_zone();
        let zone_count = self.zones.len();
        let region_size = zone_count.div_ceil(MAX_REGION_COUNT).max(1);
        let regions = self.zones.chunks(region_size).enumerate().map(|(index, zones)| {
            let first_zone = index * region_size;
            let mut region =
                Span { zones: first_zone..first_zone + zones.len(), ..zones[0].clone() };
            zones[1..].iter().for_each(|zone| region.append_span(zone));
            region
        });
        let spans = self.zones.iter().cloned().chain(regions).collect();
        let Self { column_types, keys, metadata_blocks, .. } = self;
        Layout { spans, zone_count, region_size, column_types, keys, metadata_blocks }
    }
}

pub(super) struct Layout {
    /// The zones, and then the regions. A span's id is its index.
    pub spans: Vec<Span>,
    pub zone_count: usize,
    /// The number of zones in each region but the last.
    pub region_size: usize,
    pub column_types: Vec<String>,
    /// The cache keys of the statistics, ordered by zone and then by column.
    pub keys: Vec<u128>,
    /// For each zone, the ascending ids of all blocks with metadata of its columns, if they are known.
    metadata_blocks: Vec<Option<Vec<u64>>>,
}

impl Layout {
    /// Returns a digest of each zone's metadata blocks. `digest_blocks` returns one for each block id.
    pub fn digest_zones(&self, digest_blocks: DigestBlocks) -> Vec<Option<u128>> {
        let mut ids: Vec<u64> = self.metadata_blocks.iter().flatten().flatten().copied().collect();
        ids.sort_unstable();
        ids.dedup();
        let digests = digest_blocks(&ids).unwrap_or_default();
        let digest_zone = |blocks: &Option<Vec<u64>>| {
            let mut hasher = Xxh3::new();
            for id in blocks.as_ref()? {
                hasher.update(&id.to_le_bytes());
                hasher.update(&digests.get(ids.binary_search(id).ok()?)?.to_le_bytes());
            }
            Some(hasher.digest128())
        };
        self.metadata_blocks.iter().map(digest_zone).collect()
    }
}
