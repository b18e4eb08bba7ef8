//! Decides how a scan reads each row group, what it builds, and how it is divided into tasks.
//!
//! Costs are estimates in nanoseconds. See `journal/equality-index.md`.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

const VECTOR_ROW_COUNT: u64 = 2048;
const SCANNED_VALUE_COST: u64 = 1;
const COPIED_VALUE_COST: u64 = 4;
/// A row group costs this much besides its values.
const ROW_GROUP_COST: u64 = 4_000;
/// A smaller task does not repay the wake-up of a thread and its operator states.
const TASK_COST: u64 = 450_000;

/// A smaller table is scanned in about the time that planning takes.
const MIN_TABLE_ROW_COUNT: u64 = 32_768;
/// The keys of a scan are at most this part of a column's distinct values.
const MAX_SELECTIVITY: f64 = 1.0 / 8.0;
/// A row group with a larger part of matching rows is scanned.
const MIN_ROWS_PER_MATCH: u64 = 8;
/// Fewer rows are fetched, so that a nearly unique key causes no copies.
const MIN_COPIED_MATCH_COUNT: u64 = 4;
pub(super) const MIN_REQUEST_COUNT: u32 = 3;
/// For a column with blocks that DuckDB's scan skips, which the build would have to wait for.
const MIN_REQUEST_COUNT_WITH_READS: u32 = 16;
/// The further requests before an evicted entry is built again.
const MIN_REQUEST_COUNT_AFTER_EVICTION: u32 = 200;
/// The history of requests is cleared at this size.
const MAX_HISTORY_KEY_COUNT: usize = 1 << 15;

/// With its builds, a scan costs at most this percentage of DuckDB's scan, plus one build.
const MAX_SCAN_COST_PERCENT: i64 = 130;
/// Once the initial credit is spent, builds take this percentage of the scans' cost in DuckDB...
const CREDITED_SCAN_PERCENT: i64 = 2;
/// ...and this percentage of what indexes have saved.
const CREDITED_SAVINGS_PERCENT: i64 = 25;
const MAX_CREDIT: i64 = 1_000_000_000;

/// How a column is stored, as far as that determines its costs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ColumnKind {
    /// Whether it is in blocks of the file, unlike rows that were replayed one by one.
    pub is_compressed: bool,
    /// Whether it has strings or values of 16 bytes.
    pub has_dictionary: bool,
    /// Whether it is a key column with at least as many distinct values as a row group has rows.
    pub has_many_values: bool,
}

impl ColumnKind {
    /// Whether `match_count` rows in `vector_count` vectors are cheaper to read by decoding those
    /// vectors than by fetching each row.
    pub fn should_decode_vectors(self, match_count: u64, vector_count: u64) -> bool {
        let (fetch_cost, decode_cost) = self.estimate_read_costs(match_count, vector_count);
        decode_cost < fetch_cost
    }

    fn estimate_read_costs(self, match_count: u64, vector_count: u64) -> (u64, u64) {
        let (row_cost, vector_cost) = match (self.is_compressed, self.has_dictionary) {
            // The rows are gathered, with one pin for each block.
            (false, _) => return (match_count * 40, u64::MAX),
            (true, false) => (700, 2_000),
            // DuckDB decodes the lengths of a segment's whole dictionary for each fetched row.
            (true, true) => (12_000, 2_500),
        };
        (match_count * row_cost, vector_count.min(match_count) * vector_cost)
    }

    /// `entry_bytes` is the size of the result, once that is known.
    fn estimate_build_cost(self, row_count: u64, entry_bytes: Option<u64>) -> i64 {
        let row_cost = if self.has_dictionary { 12 } else { 6 };
        let planned_row_bytes = match (self.has_many_values, self.has_dictionary) {
            (false, _) => 2,
            (true, false) => 6,
            (true, true) => 38,
        };
        (row_count * row_cost + entry_bytes.unwrap_or(row_count * planned_row_bytes) * 3) as i64
    }
}

/// Returns the part of a column's distinct values that a scan selects, unless no index pays.
pub fn estimate_selectivity(row_count: u64, distinct_count: u64, key_count: u64) -> Option<f64> {
    let selectivity = key_count as f64 / distinct_count.max(1) as f64;
    (row_count >= MIN_TABLE_ROW_COUNT && selectivity <= MAX_SELECTIVITY).then_some(selectivity)
}

/// Returns how many rows of a row group that still grows are indexed. The index is built three
/// times until the row group has `full_row_count` rows.
pub fn count_indexable_rows(row_count: u64, full_row_count: u64) -> u64 {
    let step = (full_row_count / 4).max(1).next_multiple_of(VECTOR_ROW_COUNT);
    row_count / step * step
}

/// Limits the builds of one instance, so that entries that are evicted or invalidated before they
/// are used cost little.
#[derive(Default)]
pub struct BuildCredit(Mutex<BuildHistory>);

#[derive(Default)]
struct BuildHistory {
    /// The cost of builds that scans have not yet repaid.
    debt: i64,
    /// For each key, its requests while it was absent, and whether it had been built before them.
    requests: HashMap<u64, (u32, bool)>,
}

impl BuildHistory {
    fn get_requests(&mut self, key: u64) -> &mut (u32, bool) {
        if self.requests.len() >= MAX_HISTORY_KEY_COUNT {
            self.requests.clear();
        }
        self.requests.entry(key).or_default()
    }
}

/// What a scan would do in one row group with its index.
#[derive(Debug, Default)]
pub struct RowGroupWork {
    /// All rows.
    pub row_count: u64,
    /// The rows that the index does not cover.
    pub scanned_row_count: u64,
    /// The rows that the index returns.
    pub match_count: u64,
    /// The cost of the columns that have no copy.
    uncopied_cost: u64,
}

impl RowGroupWork {
    /// Returns the work for a row group without an index.
    pub fn new(row_count: u64) -> Self {
        Self { row_count, scanned_row_count: row_count, ..Self::default() }
    }

    /// Records a column that has no copy.
    pub fn add_uncopied_column(&mut self, kind: ColumnKind) {
        let vector_count = self.row_count.div_ceil(VECTOR_ROW_COUNT);
        let (fetch_cost, decode_cost) = kind.estimate_read_costs(self.match_count, vector_count);
        self.uncopied_cost += fetch_cost.min(decode_cost);
    }

    /// Whether a copy of a column of `kind` would make this work cheaper.
    pub fn needs_copy(&self, kind: ColumnKind) -> bool {
        kind.is_compressed && self.match_count >= MIN_COPIED_MATCH_COUNT && self.is_selective()
    }

    fn is_selective(&self) -> bool {
        self.match_count * MIN_ROWS_PER_MATCH <= self.row_count
    }
}

/// The budget and the tasks of one scan.
pub struct ScanPolicy {
    credit: Arc<BuildCredit>,
    column_count: u64,
    /// What builds may still cost.
    allowance: i64,
    /// By how much the finished builds have exceeded their planned costs.
    overrun: i64,
    task_cost: u64,
}

impl ScanPolicy {
    /// `column_count` is the number of columns that the scan reads.
    pub fn new(credit: Arc<BuildCredit>, column_count: u64) -> Self {
        Self { credit, column_count, allowance: 0, overrun: 0, task_cost: 0 }
    }

    /// Whether `work` is cheaper than a scan of its row group.
    pub fn should_use_index(&self, work: &RowGroupWork) -> bool {
        work.is_selective() && self.estimate_cost(work) < self.estimate_scan_cost(work.row_count)
    }

    /// Counts a request for the absent index or copy `key`, of `row_count` rows. Returns whether
    /// the scan plans to build it. `is_loaded` says whether the column's blocks are in memory.
    pub fn admit_build(
        &mut self,
        key: u64,
        kind: ColumnKind,
        row_count: u64,
        is_loaded: bool,
    ) -> bool {
        let mut history = self.credit.0.lock();
        let has_credit = history.debt < MAX_CREDIT;
        let (request_count, was_built) = history.get_requests(key);
        *request_count = request_count.saturating_add(1);
        let min_request_count = match (was_built, is_loaded) {
            (true, _) => MIN_REQUEST_COUNT_AFTER_EVICTION,
            (false, true) => MIN_REQUEST_COUNT,
            (false, false) => MIN_REQUEST_COUNT_WITH_READS,
        };
        let is_admitted = *request_count >= min_request_count && has_credit && self.allowance >= 0;
        if is_admitted {
            let cost = kind.estimate_build_cost(row_count, None);
            self.allowance -= cost;
            self.task_cost += cost as u64;
        }
        is_admitted
    }

    /// Returns false if a planned build is skipped, because earlier ones have used its budget.
    pub fn start_build(&mut self, kind: ColumnKind, row_count: u64) -> bool {
        let cost = kind.estimate_build_cost(row_count, None);
        let is_skipped = self.overrun >= cost;
        if is_skipped {
            self.overrun -= cost;
        }
        !is_skipped
    }

    /// Charges for the build of `key`, whose result has `entry_bytes`.
    pub fn finish_build(&mut self, key: u64, kind: ColumnKind, row_count: u64, entry_bytes: u64) {
        let cost = kind.estimate_build_cost(row_count, Some(entry_bytes));
        self.overrun += cost - kind.estimate_build_cost(row_count, None);
        let mut history = self.credit.0.lock();
        history.debt += cost;
        *history.get_requests(key) = (0, true);
    }

    /// Records how a row group is read. Returns whether the current task ends with it.
    pub fn finish_row_group(&mut self, work: &RowGroupWork) -> bool {
        let cost = self.estimate_cost(work) as i64;
        let scan_cost = self.estimate_scan_cost(work.row_count) as i64;
        self.allowance += scan_cost * MAX_SCAN_COST_PERCENT / 100 - cost;
        let income =
            scan_cost * CREDITED_SCAN_PERCENT + (scan_cost - cost) * CREDITED_SAVINGS_PERCENT;
        let mut history = self.credit.0.lock();
        history.debt = (history.debt - income / 100).max(0);
        self.task_cost += cost as u64 + ROW_GROUP_COST;
        let is_task_full = self.task_cost >= TASK_COST;
        if is_task_full {
            self.task_cost = 0;
        }
        is_task_full
    }

    fn estimate_scan_cost(&self, row_count: u64) -> u64 {
        row_count * self.column_count * SCANNED_VALUE_COST
    }

    fn estimate_cost(&self, work: &RowGroupWork) -> u64 {
        let match_cost = work.match_count * self.column_count * COPIED_VALUE_COST;
        self.estimate_scan_cost(work.scanned_row_count) + match_cost + work.uncopied_cost
    }
}
