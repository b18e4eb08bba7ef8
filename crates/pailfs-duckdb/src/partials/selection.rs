//! Descends from the regions to the row groups, and stops at each node that has a partial.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use super::execution::{Execution, Node, ScanRange};
use super::page::{Address, Level, Page, compute_page_key};
use super::slices::{Part, SliceKeys};
use super::{Admission, PartialStore, TableSource, WindowMask};
use crate::reuse::Key;
use crate::zones::{TableZones, VECTOR_ROWS, combine_keys};

/// An execution scans only a part of at most this many row groups, because it requests all their
/// missing blocks at once. DuckDB's scan reads further ones whole, with its read-ahead.
const MAX_RANGED_COUNT: usize = 256;

/// One execution of an aggregate over a table.
pub struct Query<'a> {
    /// Covers the operators, the settings, the joined rows, and all filters but the windows.
    pub key: Key,
    /// The stored columns that the scan reads.
    pub columns: &'a [usize],
    /// The key of each window. There are at most 64.
    pub window_keys: &'a [Key],
    /// Whether the same windows have been requested before. Otherwise no edge would be reused.
    pub has_repeated_windows: bool,
    /// The most bytes of new partials that the execution may hold.
    pub budget_bytes: usize,
}

/// Returns what `query` reuses, and what it must scan.
pub fn select_nodes<S: Clone>(
    query: &Query,
    zones: &TableZones<S>,
    source: &impl TableSource,
    store: &impl PartialStore,
    admission: &Admission,
) -> Execution {
    let execution = Execution::new(query.budget_bytes, *admission.slice_size.lock());
    let pages = HashMap::new();
    let mut selector = Selector { query, zones, source, store, pages, ranged_count: 0, execution };
    let windows = (0..query.window_keys.len()).map(|index| 1 << index).sum();
    let mut nodes: Vec<_> =
        zones.list_regions().filter_map(|id| selector.select_span(id, windows)).collect();
    let first_tail_index = zones.get_span(zones.list_regions().end - 1).row_groups.end;
    let end_index = source.count_row_groups();
    nodes.extend((first_tail_index..end_index).filter_map(|index| {
        // The next commit appends to the last row group.
        selector.select_row_group(index, windows, index + 1 < end_index)
    }));
    selector.execution.nodes = nodes;
    selector.execution
}

struct Selector<'a, S, T, P> {
    query: &'a Query<'a>,
    zones: &'a TableZones<S>,
    source: &'a T,
    store: &'a P,
    pages: HashMap<Key, Page>,
    /// The number of row groups of which the execution scans only a part.
    ranged_count: usize,
    execution: Execution,
}

impl<S: Clone, T: TableSource, P: PartialStore> Selector<'_, S, T, P> {
    fn select_span(&mut self, id: usize, windows: WindowMask) -> Option<Node> {
        let span = self.zones.get_span(id);
        if span.zones.len() == 1 {
            return self.select_span(span.zones.start, windows);
        }
        let windows = self.source.check_span(id, windows)?;
        let level = if span.zones.is_empty() { Level::Zone } else { Level::Region };
        let address = self.is_worth_recording(windows).then(|| {
            let keys = self.list_columns().map(|column| self.zones.get_span_key(id, column));
            self.compute_address(level, &span.rows, windows, combine_keys(keys))
        });
        let row_group_count = span.row_groups.end - span.row_groups.start;
        if let Some(node) = self.reuse_node(address.as_ref(), row_group_count) {
            return Some(node);
        }
        let children = if level == Level::Region {
            span.zones.filter_map(|zone| self.select_span(zone, windows)).collect()
        } else {
            let row_groups = self.source.list_row_groups(id, windows != 0).into_iter();
            row_groups.filter_map(|index| self.select_row_group(index, windows, true)).collect()
        };
        Some(Node::Parent { address, children })
    }

    fn select_row_group(
        &mut self,
        index: u64,
        windows: WindowMask,
        is_closed: bool,
    ) -> Option<Node> {
        let rows = self.source.get_rows(index);
        if rows.is_empty() {
            return None;
        }
        let windows = if windows == 0 { 0 } else { self.source.check_row_group(index, windows)? };
        self.execution.first_row.get_or_insert(rows.start);
        let has_address = is_closed && self.is_worth_recording(windows);
        let may_slice = !self.execution.get_slice_size().is_sparse();
        let keys = (has_address || may_slice).then(|| self.find_keys(index, &rows)).flatten();
        let address = (keys.as_ref().filter(|_| has_address)).map(|keys| {
            self.compute_address(Level::RowGroup, &rows, windows, keys.compute_key(&rows))
        });
        if let Some(node) = self.reuse_node(address.as_ref(), 1) {
            return Some(node);
        }
        let parts = match &keys {
            Some(keys) if may_slice && self.ranged_count < MAX_RANGED_COUNT => {
                self.divide_row_group(index, keys, windows)
            }
            _ => vec![Part::Scanned { rows: rows.clone(), is_edge: windows != 0 }],
        };
        let children = self.add_parts(index, &rows, keys, parts);
        Some(Node::Parent { address, children })
    }

    fn find_keys(&self, index: u64, rows: &Range<u64>) -> Option<Arc<SliceKeys>> {
        let find_column = |column| {
            self.zones.find_vector_keys(index, column, || self.source.read_keys(index, column))
        };
        let columns = self.list_columns().map(find_column).collect::<Option<_>>()?;
        Some(Arc::new(SliceKeys { query_key: self.query.key, rows: rows.clone(), columns }))
    }

    fn divide_row_group(&self, index: u64, keys: &SliceKeys, windows: WindowMask) -> Vec<Part> {
        let vector_count = (keys.rows.end - keys.rows.start).div_ceil(VECTOR_ROWS) as usize;
        let verdicts = if windows == 0 || vector_count == 1 {
            vec![Some(windows); vector_count]
        } else {
            self.source.check_vectors(index, windows, &keys.columns)
        };
        keys.divide_rows(&verdicts, &self.store.find_page(keys.compute_page_key()))
    }

    /// Adds the scanned ones of `parts` to the execution, and returns the nodes of all.
    fn add_parts(
        &mut self,
        row_group: u64,
        all_rows: &Range<u64>,
        keys: Option<Arc<SliceKeys>>,
        parts: Vec<Part>,
    ) -> Vec<Node> {
        let execution = &mut self.execution;
        let first_range = execution.ranges.len();
        let convert_part = |part| match part {
            Part::Reused(partial) => Node::Reused(partial),
            Part::Scanned { rows, is_edge } => {
                match execution.ranges[first_range..].last_mut() {
                    Some(last) if last.rows.end == rows.start => last.rows.end = rows.end,
                    _ => execution.ranges.push(ScanRange { row_group, rows: rows.clone() }),
                }
                execution.add_unit(rows, keys.clone().filter(|_| !is_edge))
            }
        };
        let nodes: Vec<_> = parts.into_iter().map(convert_part).collect();
        match execution.ranges.get(first_range) {
            Some(range) => self.ranged_count += usize::from(range.rows != *all_rows),
            None => execution.reused_count += u64::from(!nodes.is_empty()),
        }
        nodes
    }

    /// Returns the query's columns, and then the pseudo column of the deletes.
    fn list_columns(&self) -> impl Iterator<Item = usize> {
        self.query.columns.iter().copied().chain([self.zones.get_deletes_column()])
    }

    fn is_worth_recording(&self, windows: WindowMask) -> bool {
        windows == 0 || self.query.has_repeated_windows
    }

    /// `rows_key` identifies the node's values in the columns of [`Self::list_columns`].
    fn compute_address(
        &self,
        level: Level,
        rows: &Range<u64>,
        windows: WindowMask,
        rows_key: Key,
    ) -> Address {
        let query = self.query;
        let window_keys = query.window_keys.iter().enumerate();
        let undecided_keys =
            window_keys.filter(|(index, _)| windows >> index & 1 == 1).map(|(_, &key)| key);
        Address {
            page_key: compute_page_key(query.key, level, windows != 0, rows.start),
            rows: rows.clone(),
            key: combine_keys([query.key, rows_key].into_iter().chain(undecided_keys)),
        }
    }

    fn reuse_node(&mut self, address: Option<&Address>, row_group_count: u64) -> Option<Node> {
        let &Address { page_key, key, ref rows } = address?;
        let page = self.pages.entry(page_key).or_insert_with(|| self.store.find_page(page_key));
        let partial = page.find_partial(key)?;
        self.execution.first_row.get_or_insert(rows.start);
        self.execution.reused_count += row_group_count;
        Some(Node::Reused(partial))
    }
}
