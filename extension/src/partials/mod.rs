//! The calls between `cpp/reuse/partial_*` and [`pailfs_duckdb::partials`].

mod bridge;

use std::ops::Range;

use bridge::ffi::{
    self, AggregatedColumn, ColumnKeys, IndexedRows, PartialRequest, PartialSource, VectorKey,
    VectorVerdict,
};
use pailfs_client::read_clock;
use pailfs_duckdb::partials::{
    self, Admission, Execution, Page, PartialStore, Query, TableSource, WindowMask,
};
use pailfs_duckdb::reuse::Key;
use pailfs_duckdb::zones::{VECTOR_ROWS, VectorKeys, compute_range_key};

use crate::reuse::bridge::ffi::ReuseKey;
use crate::zones::TableZones;

pub(crate) struct PartialPage(Page);
pub(crate) struct PartialAdmission(Admission);
pub(crate) struct PartialExecution(Execution);

fn get_deletes_column(zones: &TableZones) -> usize {
    zones.0.get_deletes_column()
}

fn record_row_change(
    zones: &TableZones,
    row_group: u64,
    vector: u64,
    column: usize,
    description: &[u8],
) {
    zones.0.record_change(row_group, vector, column, description);
}

fn list_aggregated_columns(zones: &TableZones) -> Vec<AggregatedColumn> {
    let columns = zones.0.list_aggregated_columns(read_clock()).into_iter();
    columns.map(|(column, first_row)| AggregatedColumn { column, first_row }).collect()
}

fn find_vector_keys(
    zones: &TableZones,
    row_group: u64,
    column: usize,
    stored_keys: &ColumnKeys,
) -> ColumnKeys {
    let keys = zones.0.find_vector_keys(row_group, column, || Some(stored_keys.into()));
    let VectorKeys { base, exceptions } = keys.expect("the stored keys are given");
    let convert_key = |(vector, key)| VectorKey { vector, key: ReuseKey::from(key) };
    ColumnKeys {
        base: ReuseKey::from(base),
        exceptions: exceptions.into_iter().map(convert_key).collect(),
    }
}

impl From<&ColumnKeys> for VectorKeys {
    fn from(keys: &ColumnKeys) -> Self {
        let exceptions = keys.exceptions.iter().map(|entry| (entry.vector, entry.key.into()));
        Self { base: keys.base.into(), exceptions: exceptions.collect() }
    }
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
    admission: &PartialAdmission,
) -> Box<PartialExecution> {
    let &PartialRequest { key, has_repeated_windows, budget_bytes } = query;
    let window_keys = &window_keys.iter().map(|&key| key.into()).collect::<Vec<_>>();
    let query = Query { key: key.into(), columns, window_keys, has_repeated_windows, budget_bytes };
    let execution = partials::select_nodes(&query, &zones.0, source, store, &admission.0);
    if let Some(first_row) = execution.find_first_sliced_row() {
        zones.0.record_aggregation(columns, first_row, read_clock());
    }
    Box::new(PartialExecution(execution))
}

fn create_unselected_execution(budget_bytes: usize) -> Box<PartialExecution> {
    Box::new(PartialExecution(Execution::create_unselected(budget_bytes)))
}

fn convert_rows(index: usize, rows: &Range<u64>) -> IndexedRows {
    IndexedRows { index, first_row: rows.start, end_row: rows.end }
}

impl PartialExecution {
    fn count_reused(&self) -> u64 {
        self.0.get_counts().reused
    }

    fn count_scanned(&self) -> u64 {
        self.0.get_counts().scanned
    }

    fn count_scanned_rows(&self) -> u64 {
        self.0.get_counts().scanned_rows
    }

    fn list_ranges(&self) -> Vec<IndexedRows> {
        let ranges = self.0.get_ranges().iter();
        ranges.map(|range| convert_rows(range.row_group as usize, &range.rows)).collect()
    }

    fn find_slice(&self, row_id: u64) -> IndexedRows {
        let (unit, rows) = self.0.find_slice(row_id).unwrap_or_default();
        convert_rows(unit, &rows)
    }

    fn add_rows(
        &self,
        slice: &IndexedRows,
        rows: &[u8],
        input_count: usize,
        output_count: usize,
    ) -> bool {
        self.0.add_rows((slice.index, slice.first_row), rows, input_count, output_count)
    }

    fn finish_scan(
        &self,
        store: &ffi::PartialStore,
        admission: &PartialAdmission,
        may_record: bool,
    ) -> Vec<u8> {
        self.0.finish_scan(store, &admission.0, may_record)
    }
}

impl TableSource for PartialSource {
    fn check_span(&self, id: usize, mut windows: WindowMask) -> Option<WindowMask> {
        self.CheckSpan(id, &mut windows).then_some(windows)
    }

    fn check_row_group(&self, row_group: u64, mut windows: WindowMask) -> Option<WindowMask> {
        self.CheckRowGroup(row_group, &mut windows).then_some(windows)
    }

    fn check_vectors(
        &self,
        row_group: u64,
        windows: WindowMask,
        keys: &[VectorKeys],
    ) -> Vec<Option<WindowMask>> {
        let rows = self.get_rows(row_group);
        let row_count = rows.end - rows.start;
        let compute_key = |column| ReuseKey::from(compute_range_key(0, column, 0..row_count));
        let keys: Vec<_> = keys.chunks(1).map(compute_key).collect();
        let mut verdicts: Vec<_> = (0..row_count.div_ceil(VECTOR_ROWS))
            .map(|_| VectorVerdict { can_match: true, windows })
            .collect();
        self.CheckVectors(row_group, &keys, &mut verdicts);
        verdicts.iter().map(|verdict| verdict.can_match.then_some(verdict.windows)).collect()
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

    fn read_keys(&self, row_group: u64, column: usize) -> Option<VectorKeys> {
        let mut keys = ColumnKeys { base: ReuseKey::from(0), exceptions: Vec::new() };
        self.ReadKeys(row_group, column, &mut keys).then(|| (&keys).into())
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
