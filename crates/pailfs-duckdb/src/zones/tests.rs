//! Statistics are ranges of integers, of a table with one column.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use super::usage::USAGE_TIMEOUT;
use super::{StatisticsSource, TableShape, TableZones, ZoneCache, ZoneListBuilder};
use crate::wal::CheckpointId;

const ROW_GROUP_ROWS: u64 = 2_048;
/// Gives 65 zones of two row groups, in regions of two zones.
const ROW_GROUP_COUNT: u64 = 131;
const FIRST_REGION: usize = 65;

type Bounds = (u64, u64);

/// Row group `n` has the stored value `n + shift`.
#[derive(Default)]
struct Source {
    shift: u64,
    updated_values: HashMap<u64, u64>,
    failing_row_group: Option<u64>,
    visible_rows: u64,
    read_count: Cell<usize>,
    loaded_row_groups: RefCell<Vec<u64>>,
}

impl StatisticsSource<Bounds> for Source {
    fn read_stored(&self, row_groups: Range<u64>, _: usize) -> Option<Bounds> {
        self.read_count.set(self.read_count.get() + 1);
        let is_failing = self.failing_row_group.is_some_and(|index| row_groups.contains(&index));
        (!is_failing).then(|| (row_groups.start + self.shift, row_groups.end - 1 + self.shift))
    }

    fn read_live(&self, row_group: u64, _: usize) -> Option<Bounds> {
        self.loaded_row_groups.borrow_mut().push(row_group);
        let value = self.updated_values.get(&row_group).copied().unwrap_or(row_group);
        (self.failing_row_group != Some(row_group)).then_some((value, value))
    }

    fn merge_statistics(&self, left: &Bounds, right: &Bounds) -> Option<Bounds> {
        Some((left.0.min(right.0), left.1.max(right.1)))
    }

    fn count_visible_rows(&self, _: Range<u64>) -> Option<u64> {
        Some(self.visible_rows)
    }
}

#[derive(Clone, Copy)]
struct Checkpoint {
    writer_id: u64,
    iteration: u8,
    /// Changes the content of the database header that the iteration before has written.
    history: u8,
    column_type: &'static str,
    first_pointer: u64,
    /// The content of the block in which the first row group's metadata continues, if it is listed.
    further_content: Option<u128>,
}

const FIRST: Checkpoint = Checkpoint {
    writer_id: 1,
    iteration: 5,
    history: 0,
    column_type: "BIGINT",
    first_pointer: 0,
    further_content: None,
};
const FURTHER_BLOCK: u64 = 5_000;
const NEXT: Checkpoint = Checkpoint { iteration: 6, ..FIRST };

fn open_table(cache: &ZoneCache<Bounds>, checkpoint: Checkpoint) -> TableZones<Bounds> {
    let Checkpoint { writer_id, iteration, history, column_type, first_pointer, further_content } =
        checkpoint;
    let mut header = vec![0; 3 * 4_096];
    header[4_096 * usize::from(1 + iteration % 2)] = iteration;
    header[4_096 * usize::from(2 - iteration % 2)] = iteration - 1 + history;
    let row_count = ROW_GROUP_COUNT * ROW_GROUP_ROWS;
    let shape = TableShape { row_group_count: ROW_GROUP_COUNT, row_count };
    let mut builder = ZoneListBuilder::new(shape, vec![column_type.to_owned()]);
    for index in 0..ROW_GROUP_COUNT {
        let pointer = if index == 0 { first_pointer } else { index };
        let rows = index * ROW_GROUP_ROWS..(index + 1) * ROW_GROUP_ROWS;
        let further_pointers = if index == 0 { &[3 << 56 | FURTHER_BLOCK][..] } else { &[] };
        builder.add_row_group(
            rows,
            false,
            &[[pointer, 8]],
            further_content.map(|_| further_pointers),
        );
    }
    let id = CheckpointId::from_parts(writer_id, header);
    let digest_block = |&id: &u64| if id == FURTHER_BLOCK { further_content } else { Some(0) };
    let digest_blocks = |ids: &[u64]| ids.iter().map(digest_block).collect();
    cache.open_checkpoint(id, iteration.into()).add_table(
        "items".to_owned(),
        builder,
        &digest_blocks,
    )
}

fn read_bounds(zones: &TableZones<Bounds>, id: usize, source: &Source) -> Option<Bounds> {
    zones.find_statistics((id, 0), true, source)
}

#[test]
fn zone_size_follows_the_table() {
    let count_zone_rows = |row_group_count: u64, rows: u64| {
        TableShape { row_group_count, row_count: row_group_count * rows - 7 }.count_zone_rows()
    };
    assert_eq!(count_zone_rows(10, 2_048), 4_096);
    assert_eq!(count_zone_rows(2_048, 2_048), 16_384);
    assert_eq!(count_zone_rows(160_000, 122_880), 1 << 23);
    assert_eq!(count_zone_rows(1_600_000, 122_880), 1 << 23);
    assert!(!TableShape { row_group_count: 3, row_count: 368_640 }.needs_zones());
}

#[test]
fn regions_cover_every_row_group_but_the_last() {
    let zones = open_table(&ZoneCache::default(), FIRST);
    assert_eq!(zones.list_regions(), FIRST_REGION..98);
    let spans = zones.list_regions().flat_map(|id| zones.get_span(id).zones);
    let row_groups = spans.flat_map(|id| zones.get_span(id).row_groups);
    assert!(row_groups.eq(0..ROW_GROUP_COUNT - 1));
    zones.record_update(ROW_GROUP_COUNT - 1, 0);
    assert!(!zones.get_span(97).has_updates);
}

#[test]
fn update_widens_its_spans_in_its_own_replica() {
    let (cache, mut source) = (ZoneCache::default(), Source::default());
    let (zones, other_zones) = (open_table(&cache, FIRST), open_table(&cache, FIRST));
    assert_eq!(read_bounds(&zones, FIRST_REGION + 1, &source), Some((4, 7)));
    for value in [500, 900] {
        source.updated_values.insert(6, value);
        zones.record_update(6, 0);
        assert_eq!(read_bounds(&zones, FIRST_REGION + 1, &source), Some((4, value)));
        assert_eq!(read_bounds(&zones, 3, &source), Some((6, value)));
    }
    assert_eq!(read_bounds(&other_zones, FIRST_REGION + 1, &source), Some((4, 7)));
    assert_eq!(source.read_count.get(), 2);
}

#[test]
fn failed_read_stores_nothing() {
    let zones = open_table(&ZoneCache::default(), FIRST);
    let failing = Source { failing_row_group: Some(3), ..Source::default() };
    let source = Source { updated_values: [(3, 500)].into(), ..Source::default() };
    assert_eq!(read_bounds(&zones, FIRST_REGION, &failing), None);
    assert_eq!(zones.find_statistics((FIRST_REGION, 0), false, &source), None);
    assert_eq!(read_bounds(&zones, FIRST_REGION, &source), Some((0, 3)));
    zones.record_update(3, 0);
    assert_eq!(read_bounds(&zones, FIRST_REGION, &failing), None);
    assert_eq!(read_bounds(&zones, FIRST_REGION, &source), Some((0, 500)));
}

#[test]
fn only_the_same_bytes_of_a_direct_successor_are_carried() {
    let cases = [
        (NEXT, true),
        (Checkpoint { first_pointer: 999, ..NEXT }, false),
        (Checkpoint { column_type: "DOUBLE", ..NEXT }, false),
        (Checkpoint { writer_id: 2, ..NEXT }, false),
        (Checkpoint { writer_id: 2, ..FIRST }, false),
        (Checkpoint { history: 50, ..NEXT }, false),
        (Checkpoint { iteration: 7, ..FIRST }, false),
    ];
    for (index, (checkpoint, is_carried)) in cases.into_iter().enumerate() {
        let cache = ZoneCache::default();
        read_bounds(&open_table(&cache, FIRST), 0, &Source::default());
        let source = Source { shift: 100, ..Source::default() };
        let expected = if is_carried { (0, 1) } else { (100, 101) };
        assert_eq!(
            read_bounds(&open_table(&cache, checkpoint), 0, &source),
            Some(expected),
            "{index}"
        );
    }
}

#[test]
fn any_checkpoint_gets_the_zones_whose_blocks_are_unchanged() {
    let first = Checkpoint { further_content: Some(1), ..FIRST };
    for later in [Checkpoint { iteration: 9, ..first }, Checkpoint { writer_id: 2, ..first }] {
        for (further_content, expected) in [
            (Some(1), [(0, 1), (2, 3)]),
            (Some(2), [(100, 101), (2, 3)]),
            (None, [(100, 101), (102, 103)]),
        ] {
            let cache = ZoneCache::default();
            read_bounds(&open_table(&cache, first), FIRST_REGION, &Source::default());
            let zones = open_table(&cache, Checkpoint { further_content, ..later });
            let source = Source { shift: 100, ..Source::default() };
            assert_eq!([0, 1].map(|id| read_bounds(&zones, id, &source).unwrap()), expected);
        }
    }
}

#[test]
fn key_is_evicted_by_a_checkpoint_without_it_but_not_by_an_older_one() {
    let cache = ZoneCache::default();
    read_bounds(&open_table(&cache, FIRST), FIRST_REGION, &Source::default());
    open_table(&cache, Checkpoint { first_pointer: 999, ..NEXT });
    open_table(&cache, Checkpoint { iteration: 2, ..FIRST });
    let zones = open_table(&cache, Checkpoint { iteration: 7, ..FIRST });
    let source = Source { shift: 100, ..Source::default() };
    assert_eq!([0, 1].map(|id| read_bounds(&zones, id, &source)), [Some((100, 101)), Some((2, 3))]);
}

#[test]
fn each_delete_changes_the_count() {
    let zones = open_table(&ZoneCache::default(), FIRST);
    assert_eq!(zones.count_visible_rows(FIRST_REGION, &Source::default()), Some(8_192));
    for visible_rows in [4_000, 3_000] {
        zones.record_delete(3);
        let source = Source { visible_rows, ..Source::default() };
        assert_eq!(zones.count_visible_rows(FIRST_REGION, &source), Some(4_096 + visible_rows));
    }
}

#[test]
fn warm_up_loads_only_what_recent_queries_have_needed() {
    for (now, read_count, loaded) in
        [(Duration::ZERO, 5, vec![126, 127, 123]), (USAGE_TIMEOUT, 0, vec![])]
    {
        let (cache, source) = (ZoneCache::default(), Source::default());
        let old_zones = open_table(&cache, FIRST);
        old_zones.record_use((60, 0), false, Duration::ZERO);
        old_zones.record_extreme((61, 0), 1, Duration::ZERO);
        old_zones.record_use((63, 0), true, Duration::ZERO);
        let zones = open_table(&cache, Checkpoint { iteration: 9, ..FIRST });
        for _ in 0..2 {
            assert_eq!(zones.warm_up(&source, now, &|| false), Some(()));
        }
        assert_eq!(
            (source.read_count.get(), source.loaded_row_groups.take()),
            (read_count, loaded)
        );
    }
}
