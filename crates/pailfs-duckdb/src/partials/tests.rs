//! A table whose row group `n` has the times `1000 n..1000 (n + 1)`, and a sum of one value each.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use super::page::Address;
use super::*;
use crate::wal::CheckpointId;
use crate::zones::{TableShape, TableZones, VectorKeys, ZoneCache, ZoneListBuilder};

const ROWS: u64 = 1_000;
const ROW_GROUP_COUNT: u64 = 160_000;

struct Table {
    zones: TableZones<()>,
    values: Vec<u64>,
    start: u64,
    visit_count: Cell<u64>,
}

#[derive(Default)]
pub(super) struct Store(RefCell<HashMap<Key, Page>>);

pub(super) fn sum_rows(rows: &[u8]) -> u64 {
    rows.as_chunks().0.iter().map(|&row| u64::from_le_bytes(row)).sum()
}

impl PartialStore for Store {
    fn find_page(&self, key: Key) -> Page {
        self.0.borrow().get(&key).cloned().unwrap_or_default()
    }

    fn insert_page(&self, key: Key, page: Page) {
        self.0.borrow_mut().insert(key, page);
    }

    fn merge_rows(&self, rows: &[u8]) -> Option<Vec<u8>> {
        Some(sum_rows(rows).to_le_bytes().to_vec())
    }
}

impl TableSource for Table {
    fn check_span(&self, id: usize, windows: WindowMask) -> Option<WindowMask> {
        self.check_rows(self.zones.get_span(id).rows, windows)
    }

    fn check_row_group(&self, row_group: u64, windows: WindowMask) -> Option<WindowMask> {
        self.check_rows(self.get_rows(row_group), windows)
    }

    fn check_vectors(&self, _: u64, _: WindowMask, _: &[VectorKeys]) -> Vec<Option<WindowMask>> {
        unreachable!("each row group has one vector")
    }

    fn list_row_groups(&self, zone: usize, _: bool) -> Vec<u64> {
        self.zones.get_span(zone).row_groups.collect()
    }

    fn count_row_groups(&self) -> u64 {
        ROW_GROUP_COUNT
    }

    fn get_rows(&self, row_group: u64) -> Range<u64> {
        self.visit_count.set(self.visit_count.get() + 1);
        row_group * ROWS..(row_group + 1) * ROWS
    }

    fn read_keys(&self, row_group: u64, _: usize) -> Option<VectorKeys> {
        Some(VectorKeys { base: row_group.into(), ..VectorKeys::default() })
    }
}

/// Returns the zones of the checkpoint `iteration`. All checkpoints have equal pointers.
fn open_zones(cache: &ZoneCache<()>, iteration: u8) -> TableZones<()> {
    open_zones_of_size(cache, iteration, ROW_GROUP_COUNT, ROWS)
}

pub(super) fn open_zones_of_size(
    cache: &ZoneCache<()>,
    iteration: u8,
    row_group_count: u64,
    rows: u64,
) -> TableZones<()> {
    let shape = TableShape { row_group_count, row_count: row_group_count * rows };
    let mut builder = ZoneListBuilder::new(shape, vec!["BIGINT".to_owned()]);
    for index in 0..row_group_count {
        let pointers = [[index % 100, index], [u64::MAX, rows]];
        builder.add_row_group(index * rows..(index + 1) * rows, false, &pointers, Some(&[]));
    }
    let mut header = vec![0; 3 * 4096];
    header[4096 * usize::from(1 + iteration % 2)] = iteration;
    header[4096 * usize::from(2 - iteration % 2)] = iteration - 1;
    let checkpoint = cache.open_checkpoint(CheckpointId::from_parts(1, header), iteration.into());
    checkpoint.add_table("items".to_owned(), builder, &|ids| Some(vec![0; ids.len()]))
}

impl Table {
    fn new() -> Self {
        let zones = open_zones(&ZoneCache::default(), 2);
        Self { zones, values: (0..ROW_GROUP_COUNT).collect(), start: 0, visit_count: Cell::new(0) }
    }

    fn check_rows(&self, rows: Range<u64>, windows: WindowMask) -> Option<WindowMask> {
        (rows.end > self.start).then_some(if rows.start >= self.start { 0 } else { windows })
    }

    fn sum_row_group(&self, index: u64) -> u64 {
        self.values[index as usize] * ((index + 1) * ROWS).saturating_sub(self.start).min(ROWS)
    }

    /// Checks the sum of the window, and returns the number of scanned row groups.
    fn run_query(&self, store: &Store, has_repeated_windows: bool, budget_bytes: usize) -> u64 {
        self.visit_count.set(0);
        let window_keys = &[self.start.into()];
        let query =
            Query { key: 1, columns: &[0], window_keys, has_repeated_windows, budget_bytes };
        let execution = select_nodes(&query, &self.zones, self, store, &Admission::default());
        let mut total = 0;
        for ScanRange { row_group, rows } in execution.get_ranges() {
            let (unit, _) = execution.find_slice(rows.start).unwrap();
            let sum = self.sum_row_group(*row_group);
            if !execution.add_rows((unit, rows.start), &sum.to_le_bytes(), ROWS as usize, 1) {
                total += sum;
            }
        }
        total += sum_rows(&execution.finish_scan(store, &Admission::default(), true));
        assert_eq!(total, (0..ROW_GROUP_COUNT).map(|index| self.sum_row_group(index)).sum::<u64>());
        execution.get_counts().scanned
    }
}

#[test]
fn late_change_visits_one_zone_of_a_large_table() {
    let (mut table, store) = (Table::new(), Store::default());
    assert_eq!(table.run_query(&store, false, usize::MAX), ROW_GROUP_COUNT);
    table.start = 5_000_500;
    table.values[77_777] += 1;
    table.zones.record_change(77_777, 0, 0, b"change");
    // The edge, the changed row group and the last one.
    assert_eq!(table.run_query(&store, false, usize::MAX), 3);
    assert!(table.visit_count.get() < 300);
}

#[test]
fn edge_is_reused_only_for_the_same_window() {
    let (mut table, store) = (Table::new(), Store::default());
    table.start = 159_000_500;
    table.run_query(&store, true, usize::MAX);
    assert_eq!(table.run_query(&store, true, usize::MAX), 1);
    table.start += 1;
    assert_eq!(table.run_query(&store, true, usize::MAX), 2);
}

#[test]
fn nodes_above_the_budget_are_recorded_by_later_executions() {
    let (mut table, store) = (Table::new(), Store::default());
    table.start = 159_000_000;
    let counts = [(); 4].map(|()| table.run_query(&store, false, 400 * 8));
    assert_eq!(counts, [1_000, 600, 200, 1]);
}

#[test]
fn only_a_direct_successor_has_the_keys_of_zones() {
    let cache = ZoneCache::default();
    let [first, successor, after_gap] =
        [2, 3, 5].map(|iteration| open_zones(&cache, iteration).get_span_key(0, 0));
    assert_eq!(first, successor);
    assert_ne!(first, after_gap);
}

#[test]
fn page_keeps_two_generations_of_a_node() {
    let add_partial = |page: Page, key| {
        page.add_partials(&[(Address { page_key: 0, rows: 0..10, key }, Partial::default())])
    };
    let page = [1, 2, 3].into_iter().fold(Page::default(), add_partial);
    assert_eq!([1, 2, 3].map(|key| page.find_partial(key).is_some()), [false, true, true]);
}

#[test]
fn query_that_never_reuses_backs_off_further_each_time() {
    let admission = Admission::default();
    let run_plan = |_: &u32| {
        let is_admitted = admission.admit_plan();
        if is_admitted {
            admission.record_outcome(true, false);
        }
        is_admitted
    };
    assert_eq!((0..50).filter(run_plan).collect::<Vec<_>>(), [0, 1, 2, 3, 12, 13, 46, 47]);
}

#[test]
fn digest_of_joined_rows_depends_on_their_counts_and_not_their_order() {
    assert_eq!(digest_row_set(0, b"abc", &[1, 3]), digest_row_set(0, b"bca", &[2, 3]));
    assert_ne!(digest_row_set(0, b"abc", &[1, 3]), digest_row_set(0, b"abc", &[2, 3]));
    assert_ne!(digest_row_set(0, b"aaa", &[1, 2, 3]), digest_row_set(0, b"a", &[1]));
}
