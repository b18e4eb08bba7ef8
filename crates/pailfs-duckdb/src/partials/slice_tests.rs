//! A table with row groups of many vectors, whose query sums the values with `time >= start`.

use std::ops::Range;

use super::tests::{Store, open_zones_of_size, sum_rows};
use super::*;
use crate::zones::{TableZones, VECTOR_ROWS, VectorKeys, ZoneCache};

const ROWS: u64 = 16 * VECTOR_ROWS;
const STORED_COUNT: u64 = 8;
const SLICE_ROWS: u64 = 4 * VECTOR_ROWS;

struct Table {
    zones: TableZones<()>,
    /// The time and the value of each row.
    rows: Vec<(u64, u64)>,
    start: u64,
    /// Only one in this many rows reaches the aggregate.
    row_step: u64,
    budget_bytes: usize,
    store: Store,
    admission: Admission,
}

impl TableSource for Table {
    fn check_span(&self, id: usize, windows: WindowMask) -> Option<WindowMask> {
        self.check_rows(self.zones.get_span(id).rows, windows)
    }

    fn check_row_group(&self, row_group: u64, windows: WindowMask) -> Option<WindowMask> {
        self.check_rows(self.get_rows(row_group), windows)
    }

    fn check_vectors(
        &self,
        row_group: u64,
        windows: WindowMask,
        _: &[VectorKeys],
    ) -> Vec<Option<WindowMask>> {
        let rows = self.get_rows(row_group);
        let check_vector =
            |start| self.check_rows(start..rows.end.min(start + VECTOR_ROWS), windows);
        rows.clone().step_by(VECTOR_ROWS as usize).map(check_vector).collect()
    }

    fn list_row_groups(&self, zone: usize, _: bool) -> Vec<u64> {
        self.zones.get_span(zone).row_groups.collect()
    }

    fn count_row_groups(&self) -> u64 {
        (self.rows.len() as u64).div_ceil(ROWS)
    }

    fn get_rows(&self, row_group: u64) -> Range<u64> {
        row_group * ROWS..((row_group + 1) * ROWS).min(self.rows.len() as u64)
    }

    fn read_keys(&self, row_group: u64, _: usize) -> Option<VectorKeys> {
        Some(VectorKeys { base: row_group.into(), ..VectorKeys::default() })
    }
}

impl Table {
    /// The last stored row group has 100 rows.
    fn new() -> Self {
        Self {
            zones: open_zones_of_size(&ZoneCache::default(), 2, STORED_COUNT, ROWS),
            rows: (0..(STORED_COUNT - 1) * ROWS + 100).map(|row| (row, row % 97)).collect(),
            start: 0,
            row_step: 1,
            budget_bytes: 1 << 30,
            store: Store::default(),
            admission: Admission::default(),
        }
    }

    fn check_rows(&self, rows: Range<u64>, windows: WindowMask) -> Option<WindowMask> {
        let rows = &self.rows[rows.start as usize..rows.end as usize];
        let passing_count = rows.iter().filter(|(time, _)| *time >= self.start).count();
        (passing_count > 0).then_some(if passing_count == rows.len() { 0 } else { windows })
    }

    fn list_values(&self, rows: Range<u64>) -> Vec<u64> {
        let rows = rows.filter(|row| row % self.row_step == 0).map(|row| self.rows[row as usize]);
        rows.filter(|(time, _)| *time >= self.start).map(|(_, value)| value).collect()
    }

    fn update_row(&mut self, row: u64, time: u64, value: u64) {
        self.rows[row as usize] = (time, value);
        let description = format!("{row} {time} {value}");
        self.zones.record_change(row / ROWS, row % ROWS / VECTOR_ROWS, 0, description.as_bytes());
    }

    fn append_rows(&mut self, row_count: u64) {
        let first_row = self.rows.len() as u64;
        self.rows.extend((first_row..first_row + row_count).map(|row| (row, row % 89)));
    }

    /// Checks the sum of the window, and returns the number of scanned rows.
    fn run_query(&self) -> u64 {
        let query = Query {
            key: 1,
            columns: &[0],
            window_keys: &[self.start.into()],
            has_repeated_windows: false,
            budget_bytes: self.budget_bytes,
        };
        let execution = select_nodes(&query, &self.zones, self, &self.store, &self.admission);
        let mut total = 0;
        for range in execution.get_ranges() {
            let mut start = range.rows.start;
            assert_eq!(start % VECTOR_ROWS, 0);
            while start < range.rows.end {
                let (unit, rows) = execution.find_slice(start).unwrap();
                let values = self.list_values(rows.clone());
                let sum: u64 = values.iter().sum();
                if !values.is_empty()
                    && !execution.add_rows((unit, start), &sum.to_le_bytes(), values.len(), 1)
                {
                    total += sum;
                }
                start = rows.end;
            }
        }
        total += sum_rows(&execution.finish_scan(&self.store, &self.admission, true));
        assert_eq!(total, self.list_values(0..self.rows.len() as u64).iter().sum::<u64>());
        execution.get_counts().scanned_rows
    }
}

#[test]
fn late_change_costs_its_slice() {
    let mut table = Table::new();
    table.run_query();
    for value in [1_000, 2_000] {
        table.update_row(40_000, 40_000, value);
        assert_eq!(table.run_query(), SLICE_ROWS + 100);
    }
    assert_eq!(table.run_query(), 100);
}

#[test]
fn sliding_edge_costs_its_vector_and_the_rest_of_its_slice() {
    let mut table = Table::new();
    table.run_query();
    for (start, row_count) in [(100, SLICE_ROWS), (200, VECTOR_ROWS), (ROWS + 7_000, VECTOR_ROWS)] {
        table.start = start;
        assert_eq!(table.run_query(), row_count + 100);
    }
}

#[test]
fn row_before_the_window_makes_only_its_vector_an_edge() {
    let mut table = Table::new();
    table.start = ROWS;
    table.update_row(3 * ROWS + 5_000, 7, 1_000);
    table.run_query();
    table.start += SLICE_ROWS;
    assert_eq!(table.run_query(), VECTOR_ROWS + 100);
    table.start = 0;
    table.run_query();
}

#[test]
fn growing_row_group_costs_its_new_rows_and_its_last_slice() {
    let mut table = Table::new();
    table.run_query();
    for _ in 0..30 {
        table.append_rows(3_000);
        assert!(table.run_query() <= 3_000 + SLICE_ROWS);
    }
}

#[test]
fn sparse_query_scans_whole_row_groups() {
    let mut table = Table::new();
    table.row_step = 500;
    table.run_query();
    table.update_row(40_000, 40_000, 1_000);
    assert_eq!(table.run_query(), ROWS + 100);
}

#[test]
fn slice_above_the_budget_is_not_recorded() {
    let mut table = Table::new();
    table.run_query();
    table.update_row(40_000, 40_000, 1_000);
    table.budget_bytes = 0;
    table.run_query();
    table.run_query();
}

#[test]
fn query_whose_partials_mostly_exceed_the_budget_backs_off() {
    let mut table = Table::new();
    table.budget_bytes = 8;
    let run_plan = |_: &u32| table.admission.admit_plan() && table.run_query() > 0;
    assert_eq!((0..6).filter(run_plan).collect::<Vec<_>>(), [0, 1, 2, 3]);
}

#[test]
fn keys_of_the_tail_are_not_memoized() {
    let zones = Table::new().zones;
    let find_base = |row_group, base| {
        let read_keys = || Some(VectorKeys { base, ..VectorKeys::default() });
        zones.find_vector_keys(row_group, 0, read_keys).unwrap().base
    };
    assert_eq!([1, 2].map(|base| find_base(0, base)), [1, 1]);
    assert_eq!([1, 2].map(|base| find_base(STORED_COUNT - 1, base)), [1, 2]);
}

#[test]
fn random_changes_and_windows_keep_the_sum() {
    let mut table = Table::new();
    for step in 0..150 {
        let random =
            |stream: Key, limit: u64| crate::zones::combine_keys([step, stream]) as u64 % limit;
        let row_count = table.rows.len() as u64;
        match random(0, 5) {
            0 => table.append_rows(random(1, 5_000)),
            1 => table.update_row(random(1, row_count), random(2, row_count), random(3, 1_000)),
            2 => table.update_row(row_count - 1 - random(1, 9_000), row_count, random(3, 1_000)),
            3 => table.start = random(1, row_count),
            _ => table.budget_bytes = [40, 2_000, 1 << 30][random(1, 3) as usize],
        }
        table.run_query();
    }
}
