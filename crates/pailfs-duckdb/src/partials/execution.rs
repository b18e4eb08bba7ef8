//! Collects the partials of the scanned row groups, merges them upward, and records them.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::page::Address;
use super::{Admission, Partial, PartialStore};
use crate::reuse::Key;

/// Two stages of aggregation do not pay off unless the first divides the rows by this.
const MIN_REDUCTION: usize = 8;
/// With fewer rows in partials, the reduction does not matter.
const SMALL_ROW_COUNT: usize = 16_384;

pub(super) enum Node {
    Reused(Partial),
    Scanned { address: Option<Address>, unit: usize },
    Parent { address: Option<Address>, children: Vec<Node> },
}

/// A row group that the execution scans.
pub(super) struct Unit {
    row_group: u64,
    rows: Range<u64>,
    output: Mutex<UnitOutput>,
}

#[derive(Default)]
struct UnitOutput {
    bytes: Vec<u8>,
    has_overflowed: bool,
}

impl Unit {
    pub fn new(row_group: u64, rows: Range<u64>) -> Self {
        Self { row_group, rows, output: Mutex::default() }
    }
}

/// The row groups of one execution.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ExecutionCounts {
    /// Those in reused nodes.
    pub reused: u64,
    /// Those that the scan gets.
    pub scanned: u64,
}

/// One execution of a query. All threads of its scan add rows to it.
pub struct Execution {
    /// In the order of their rows, as are `units`.
    pub(super) nodes: Vec<Node>,
    pub(super) units: Vec<Unit>,
    pub(super) reused_count: u64,
    budget_bytes: usize,
    added_bytes: AtomicUsize,
    input_row_count: AtomicUsize,
    output_row_count: AtomicUsize,
    has_selection: bool,
}

type Additions = HashMap<Key, Vec<(Address, Partial)>>;

impl Execution {
    pub(super) fn new(budget_bytes: usize) -> Self {
        Self {
            nodes: Vec::new(),
            units: Vec::new(),
            reused_count: 0,
            budget_bytes,
            added_bytes: AtomicUsize::new(0),
            input_row_count: AtomicUsize::new(0),
            output_row_count: AtomicUsize::new(0),
            has_selection: true,
        }
    }

    /// Returns an execution that takes all rows of a scan, and neither reuses nor records.
    pub fn create_unselected(budget_bytes: usize) -> Self {
        Self {
            nodes: vec![Node::Scanned { address: None, unit: 0 }],
            units: vec![Unit::new(0, 0..u64::MAX)],
            has_selection: false,
            ..Self::new(budget_bytes)
        }
    }

    /// Returns the numbers of reused and scanned row groups.
    pub fn get_counts(&self) -> ExecutionCounts {
        let scanned = if self.has_selection { self.units.len() as u64 } else { 0 };
        ExecutionCounts { reused: self.reused_count, scanned }
    }

    /// Returns the ascending row groups that the scan must read.
    pub fn list_row_groups(&self) -> Vec<u64> {
        self.units.iter().map(|unit| unit.row_group).collect()
    }

    /// Returns the index and the row ids of the unit that has `row_id`.
    pub fn find_unit(&self, row_id: u64) -> Option<(usize, Range<u64>)> {
        let index = self.units.partition_point(|unit| unit.rows.end <= row_id);
        let rows = &self.units.get(index)?.rows;
        rows.contains(&row_id).then(|| (index, rows.clone()))
    }

    /// Adds `rows`, the `output_count` groups of `input_count` rows of `unit`. Returns false if they
    /// exceed the budget, and the caller must keep them.
    pub fn add_rows(
        &self,
        unit: usize,
        rows: &[u8],
        input_count: usize,
        output_count: usize,
    ) -> bool {
        self.input_row_count.fetch_add(input_count, Relaxed);
        self.output_row_count.fetch_add(output_count, Relaxed);
        let fits =
            self.added_bytes.fetch_add(rows.len(), Relaxed) + rows.len() <= self.budget_bytes;
        let mut output = self.units[unit].output.lock();
        if fits {
            output.bytes.extend_from_slice(rows);
        } else {
            output.has_overflowed = true;
        }
        fits
    }

    /// To be called once the scan has ended without an error. Returns the reused and the added rows,
    /// in the order of the table.
    pub fn finish_scan(&self, store: &impl PartialStore, admission: &Admission) -> Vec<u8> {
        let limit = SMALL_ROW_COUNT.max(self.input_row_count.load(Relaxed) / MIN_REDUCTION);
        let is_useful = self.has_selection && self.output_row_count.load(Relaxed) <= limit;
        admission.record_outcome(is_useful, self.reused_count > 0);
        let mut additions = is_useful.then(Additions::new);
        let mut rows = Vec::new();
        for node in &self.nodes {
            self.collect_rows(node, &mut rows, store, &mut additions);
        }
        for (page_key, partials) in additions.unwrap_or_default() {
            store.insert_page(page_key, store.find_page(page_key).add_partials(&partials));
        }
        rows
    }

    /// Appends the rows of `node` to `rows`, and returns whether those are all of its rows.
    fn collect_rows(
        &self,
        node: &Node,
        rows: &mut Vec<u8>,
        store: &impl PartialStore,
        additions: &mut Option<Additions>,
    ) -> bool {
        let start = rows.len();
        let (address, is_complete, part_count) = match node {
            Node::Reused(partial) => {
                rows.extend_from_slice(partial);
                return true;
            }
            Node::Scanned { address, unit } => {
                let output = std::mem::take(&mut *self.units[*unit].output.lock());
                rows.extend(output.bytes);
                (address, !output.has_overflowed, 1)
            }
            Node::Parent { address, children } => {
                let collect = |child| self.collect_rows(child, rows, store, additions);
                let complete_count = children.iter().map(collect).filter(|&flag| flag).count();
                (address, complete_count == children.len(), children.len())
            }
        };
        if let (true, Some(address), Some(additions)) = (is_complete, address, additions) {
            let needs_merge = part_count > 1 && rows.len() > start;
            if let Some(merged) = needs_merge.then(|| store.merge_rows(&rows[start..])).flatten() {
                rows.splice(start.., merged);
            }
            let addition = (address.clone(), rows[start..].into());
            additions.entry(address.page_key).or_default().push(addition);
        }
        is_complete
    }
}
