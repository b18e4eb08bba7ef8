//! Collects the partials of the scanned units, merges them upward, and records them.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::page::Address;
use super::slices::{SliceKeys, SliceSize};
use super::{Admission, Partial, PartialStore};
use crate::reuse::Key;

/// Two stages of aggregation do not pay off unless the first divides the rows by this.
const MIN_REDUCTION: usize = 8;
/// With fewer rows in partials, the reduction does not matter.
const SMALL_ROW_COUNT: usize = 16_384;
/// The slices of one execution take about this part of its budget, at most.
const SLICE_BUDGET_DIVISOR: u64 = 4;

pub(super) enum Node {
    Reused(Partial),
    Scanned { unit: usize },
    Parent { address: Option<Address>, children: Vec<Node> },
}

struct Unit {
    rows: Range<u64>,
    /// Absent if the unit is one run of rows that is not recorded as a slice.
    keys: Option<Arc<SliceKeys>>,
    /// Consecutive from the start of `rows`. Each gets its size when the scan reaches it.
    slices: Mutex<Vec<SliceOutput>>,
}

struct SliceOutput {
    rows: Range<u64>,
    bytes: Vec<u8>,
    has_overflowed: bool,
}

impl Unit {
    /// Returns the slice of `row_id`, after adding slices of `size` up to it.
    fn reach_slice<'a>(
        &self,
        slices: &'a mut Vec<SliceOutput>,
        row_id: u64,
        size: SliceSize,
    ) -> &'a mut SliceOutput {
        let row_count = if self.keys.is_some() { size.0 } else { u64::MAX };
        let mut start = slices.last().map_or(self.rows.start, |slice| slice.rows.end);
        while start <= row_id {
            let end = self.rows.end.min(start.saturating_add(row_count));
            slices.push(SliceOutput { rows: start..end, bytes: Vec::new(), has_overflowed: false });
            start = end;
        }
        let index = slices.partition_point(|slice| slice.rows.end <= row_id);
        &mut slices[index]
    }
}

/// Whole vectors of one row group that the scan must read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ScanRange {
    /// The index of the row group.
    pub row_group: u64,
    /// The row ids.
    pub rows: Range<u64>,
}

/// The work of one execution.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ExecutionCounts {
    /// The row groups of which partials have all rows that can match.
    pub reused: u64,
    /// The row groups of which the scan gets any row.
    pub scanned: u64,
    /// The rows that the scan gets.
    pub scanned_rows: u64,
}

/// One execution of a query. All threads of its scan add rows to it.
pub struct Execution {
    /// In the order of their rows, as are `units` and `ranges`.
    pub(super) nodes: Vec<Node>,
    units: Vec<Unit>,
    pub(super) ranges: Vec<ScanRange>,
    pub(super) reused_count: u64,
    /// The first row id of the first zone or row group that can match.
    pub(super) first_row: Option<u64>,
    scanned_rows: u64,
    budget_bytes: usize,
    slice_rows: AtomicU64,
    added_bytes: AtomicUsize,
    input_row_count: AtomicUsize,
    output_row_count: AtomicUsize,
    has_selection: bool,
}

/// The result of an execution, and its new partials by their page.
struct Output {
    rows: Vec<u8>,
    /// The number of partials in `rows` that are not empty.
    part_count: usize,
    additions: Option<HashMap<Key, Vec<(Address, Partial)>>>,
}

impl Output {
    fn append_partial(&mut self, partial: &[u8]) {
        self.rows.extend_from_slice(partial);
        self.part_count += usize::from(!partial.is_empty());
    }

    /// Records the rows from the offset `start` as the partial of `address`.
    fn record_partial(&mut self, address: Address, start: usize) {
        if let Some(additions) = &mut self.additions {
            let page = additions.entry(address.page_key).or_default();
            page.push((address, self.rows[start..].into()));
        }
    }
}

impl Execution {
    pub(super) fn new(budget_bytes: usize, slice_size: SliceSize) -> Self {
        Self {
            nodes: Vec::new(),
            units: Vec::new(),
            ranges: Vec::new(),
            reused_count: 0,
            first_row: None,
            scanned_rows: 0,
            budget_bytes,
            slice_rows: AtomicU64::new(slice_size.0),
            added_bytes: AtomicUsize::new(0),
            input_row_count: AtomicUsize::new(0),
            output_row_count: AtomicUsize::new(0),
            has_selection: true,
        }
    }

    /// Returns an execution that takes all rows of a scan, and neither reuses nor records.
    pub fn create_unselected(budget_bytes: usize) -> Self {
        Self {
            nodes: vec![Node::Scanned { unit: 0 }],
            units: vec![Unit { rows: 0..u64::MAX, keys: None, slices: Mutex::default() }],
            has_selection: false,
            ..Self::new(budget_bytes, SliceSize::default())
        }
    }

    /// With `keys`, the unit's slices are recorded.
    pub(super) fn add_unit(&mut self, rows: Range<u64>, keys: Option<Arc<SliceKeys>>) -> Node {
        self.scanned_rows += rows.end - rows.start;
        self.units.push(Unit { rows, keys, slices: Mutex::default() });
        Node::Scanned { unit: self.units.len() - 1 }
    }

    pub(super) fn get_slice_size(&self) -> SliceSize {
        SliceSize(self.slice_rows.load(Relaxed))
    }

    /// Returns the first row id that the query needs, unless it needs too few rows for slices.
    pub fn find_first_sliced_row(&self) -> Option<u64> {
        self.first_row.filter(|_| !self.get_slice_size().is_sparse())
    }

    /// Returns what is reused, and what is scanned.
    pub fn get_counts(&self) -> ExecutionCounts {
        let row_groups = self.ranges.chunk_by(|left, right| left.row_group == right.row_group);
        let (reused, scanned_rows) = (self.reused_count, self.scanned_rows);
        ExecutionCounts { reused, scanned: row_groups.count() as u64, scanned_rows }
    }

    /// Returns the ascending ranges that the scan must read. No two of a row group are adjacent.
    pub fn get_ranges(&self) -> &[ScanRange] {
        &self.ranges
    }

    /// Returns the index of the unit that has `row_id`, and the row ids of its slice.
    pub fn find_slice(&self, row_id: u64) -> Option<(usize, Range<u64>)> {
        let index = self.units.partition_point(|unit| unit.rows.end <= row_id);
        let unit = self.units.get(index).filter(|unit| unit.rows.contains(&row_id))?;
        let slices = &mut unit.slices.lock();
        Some((index, unit.reach_slice(slices, row_id, self.get_slice_size()).rows.clone()))
    }

    /// Adds `rows`, the `output_count` groups of `input_count` rows of the slice of `unit` that has
    /// `row_id`. Returns false if they exceed the budget, and the caller must keep them.
    pub fn add_rows(
        &self,
        (unit, row_id): (usize, u64),
        rows: &[u8],
        input_count: usize,
        output_count: usize,
    ) -> bool {
        self.input_row_count.fetch_add(input_count, Relaxed);
        self.output_row_count.fetch_add(output_count, Relaxed);
        let fits =
            self.added_bytes.fetch_add(rows.len(), Relaxed) + rows.len() <= self.budget_bytes;
        let unit = &self.units[unit];
        let slices = &mut unit.slices.lock();
        let slice = unit.reach_slice(slices, row_id, self.get_slice_size());
        if fits {
            slice.bytes.extend_from_slice(rows);
        } else {
            slice.has_overflowed = true;
        }
        if unit.keys.is_some() {
            let size = SliceSize::estimate_size(
                slice.rows.end - slice.rows.start,
                input_count as u64,
                rows.len() as u64,
                self.scanned_rows * SLICE_BUDGET_DIVISOR / self.budget_bytes.max(1) as u64,
            );
            self.slice_rows.store(size.0, Relaxed);
        }
        fits
    }

    /// To be called once the scan has ended without an error. Returns the reused and the added rows,
    /// in the order of the table. Without `may_record`, as after an early end of the scan, it
    /// records no partial.
    pub fn finish_scan(
        &self,
        store: &impl PartialStore,
        admission: &Admission,
        may_record: bool,
    ) -> Vec<u8> {
        let limit = SMALL_ROW_COUNT.max(self.input_row_count.load(Relaxed) / MIN_REDUCTION);
        let is_useful = self.has_selection && self.output_row_count.load(Relaxed) <= limit;
        // The rows above the budget cost more than in DuckDB's plan, in every execution.
        let has_overflowed = self.added_bytes.load(Relaxed) > self.budget_bytes;
        let min_reused_count = if has_overflowed { self.get_counts().scanned.max(1) } else { 1 };
        if may_record {
            admission.record_outcome(is_useful, self.reused_count >= min_reused_count);
            *admission.slice_size.lock() = self.get_slice_size();
        } else if has_overflowed {
            // A LIMIT has stopped at the first rows above the budget. DuckDB's plan stops sooner.
            admission.record_outcome(false, false);
        }
        let additions = (is_useful && may_record).then(HashMap::new);
        let mut output = Output { rows: Vec::new(), part_count: 0, additions };
        for node in &self.nodes {
            self.collect_rows(node, store, &mut output);
        }
        for (page_key, partials) in output.additions.unwrap_or_default() {
            store.insert_page(page_key, store.find_page(page_key).add_partials(&partials));
        }
        output.rows
    }

    /// Appends the rows of `node` to `output`, and returns whether those are all of its rows.
    fn collect_rows(&self, node: &Node, store: &impl PartialStore, output: &mut Output) -> bool {
        let (address, children) = match node {
            Node::Reused(partial) => {
                output.append_partial(partial);
                return true;
            }
            Node::Scanned { unit } => return Self::collect_slices(&self.units[*unit], output),
            Node::Parent { address, children } => (address, children),
        };
        let (start, first_part) = (output.rows.len(), output.part_count);
        let collect = |child| self.collect_rows(child, store, output);
        let is_complete = children.iter().map(collect).filter(|&flag| !flag).count() == 0;
        if let Some(address) = address.as_ref().filter(|_| is_complete) {
            let needs_merge = output.additions.is_some() && output.part_count > first_part + 1;
            let merged = needs_merge.then(|| store.merge_rows(&output.rows[start..])).flatten();
            if let Some(merged) = merged {
                output.rows.splice(start.., merged);
                output.part_count = first_part + 1;
            }
            output.record_partial(address.clone(), start);
        }
        is_complete
    }

    /// As [`Self::collect_rows`].
    fn collect_slices(unit: &Unit, output: &mut Output) -> bool {
        let mut slices = std::mem::take(&mut *unit.slices.lock());
        // No later row has reached the aggregate.
        unit.reach_slice(&mut slices, unit.rows.end - 1, SliceSize::WHOLE);
        for slice in &slices {
            let start = output.rows.len();
            output.append_partial(&slice.bytes);
            // The row group's own partial replaces a slice that has all of its rows.
            let keys = unit.keys.as_ref().filter(|keys| keys.rows != slice.rows);
            if let Some(keys) = keys.filter(|_| !slice.has_overflowed) {
                output.record_partial(keys.compute_address(slice.rows.clone()), start);
            }
        }
        slices.iter().all(|slice| !slice.has_overflowed)
    }
}
