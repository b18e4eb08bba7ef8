//! The calls between `cpp/reuse/partial_*` and [`pailfs_duckdb::partials`].

mod bridge;

use std::ops::Range;

use bridge::ffi::{self, PartialRequest, PartialSource, UnitRows};
use pailfs_duckdb::partials::{
    self, Admission, Execution, Page, PartialStore, Query, TableSource, WindowMask,
};
use pailfs_duckdb::reuse::Key;

use crate::reuse::bridge::ffi::ReuseKey;
use crate::zones::TableZones;

pub(crate) struct PartialPage(Page);
pub(crate) struct PartialAdmission(Admission);
pub(crate) struct PartialExecution(Execution);

fn get_deletes_column(zones: &TableZones) -> usize {
    zones.0.get_deletes_column()
}

fn record_row_change(zones: &TableZones, row_group: u64, column: usize, description: &[u8]) {
    zones.0.record_change(row_group, column, description);
}

fn digest_row_set(digest: &mut ReuseKey, bytes: &[u8], row_ends: &[usize]) {
    *digest = ReuseKey::from(partials::digest_row_set((*digest).into(), bytes, row_ends));
}

fn create_partial_page() -> Box<PartialPage> {
    Box::new(PartialPage(Page::default()))
}

impl PartialPage {
    fn clone_page(&self) -> Box<Self> {
        Box::new(Self(self.0.clone()))
    }
}

fn create_partial_admission() -> Box<PartialAdmission> {
    Box::new(PartialAdmission(Admission::default()))
}

impl PartialAdmission {
    fn admit_plan(&self) -> bool {
        self.0.admit_plan()
    }
}

fn select_partials(
    query: &PartialRequest,
    columns: &[usize],
    window_keys: &[ReuseKey],
    zones: &TableZones,
    source: &PartialSource,
    store: &ffi::PartialStore,
) -> Box<PartialExecution> {
    let &PartialRequest { key, has_repeated_windows, budget_bytes } = query;
    let window_keys = &window_keys.iter().map(|&key| key.into()).collect::<Vec<_>>();
    let query = Query { key: key.into(), columns, window_keys, has_repeated_windows, budget_bytes };
    Box::new(PartialExecution(partials::select_nodes(&query, &zones.0, source, store)))
}

fn create_unselected_execution(budget_bytes: usize) -> Box<PartialExecution> {
    Box::new(PartialExecution(Execution::create_unselected(budget_bytes)))
}

impl PartialExecution {
    fn count_reused(&self) -> u64 {
        self.0.get_counts().reused
    }

    fn count_scanned(&self) -> u64 {
        self.0.get_counts().scanned
    }

    fn list_row_groups(&self) -> Vec<u64> {
        self.0.list_row_groups()
    }

    fn find_unit(&self, row_id: u64) -> UnitRows {
        let (index, rows) = self.0.find_unit(row_id).unwrap_or_default();
        UnitRows { index, first_row: rows.start, end_row: rows.end }
    }

    fn add_rows(&self, unit: usize, rows: &[u8], input_count: usize, output_count: usize) -> bool {
        self.0.add_rows(unit, rows, input_count, output_count)
    }

    fn finish_scan(&self, store: &ffi::PartialStore, admission: &PartialAdmission) -> Vec<u8> {
        self.0.finish_scan(store, &admission.0)
    }
}

impl TableSource for PartialSource {
    fn check_span(&self, id: usize, mut windows: WindowMask) -> Option<WindowMask> {
        self.CheckSpan(id, &mut windows).then_some(windows)
    }

    fn check_row_group(&self, row_group: u64, mut windows: WindowMask) -> Option<WindowMask> {
        self.CheckRowGroup(row_group, &mut windows).then_some(windows)
    }

    fn list_row_groups(&self, zone: usize, is_edge: bool) -> Vec<u64> {
        self.ListRowGroups(zone, is_edge)
    }

    fn count_row_groups(&self) -> u64 {
        self.CountRowGroups()
    }

    fn get_rows(&self, row_group: u64) -> Range<u64> {
        let mut rows = 0..0;
        self.GetRows(row_group, &mut rows.start, &mut rows.end);
        rows
    }

    fn read_key(&self, row_group: u64, column: usize) -> Option<Key> {
        let mut key = ReuseKey::from(0);
        self.ReadKey(row_group, column, &mut key).then(|| key.into())
    }
}

impl PartialStore for ffi::PartialStore {
    fn find_page(&self, key: Key) -> Page {
        self.FindPage(ReuseKey::from(key)).0
    }

    fn insert_page(&self, key: Key, page: Page) {
        let bytes = page.count_bytes();
        self.InsertPage(ReuseKey::from(key), Box::new(PartialPage(page)), bytes);
    }

    fn merge_rows(&self, rows: &[u8]) -> Option<Vec<u8>> {
        Some(self.MergeRows(rows).as_ref()?.as_bytes().to_vec())
    }
}
