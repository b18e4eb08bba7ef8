//! Descends from the regions to the row groups, and stops at each node that has a partial.

use std::collections::HashMap;
use std::ops::Range;

use super::execution::{Execution, Node, Unit};
use super::page::{Address, Level, Page, compute_page_key};
use super::{PartialStore, TableSource, WindowMask};
use crate::reuse::Key;
use crate::zones::{TableZones, combine_keys};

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
) -> Execution {
    let execution = Execution::new(query.budget_bytes);
    let mut selector = Selector { query, zones, source, store, pages: HashMap::new(), execution };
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
        let get_key = |column| Some(self.zones.get_span_key(id, column));
        let address = self.compute_address(level, span.rows, windows, get_key);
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
        let read_key = |column| self.source.read_key(index, column);
        let find_key = |column| self.zones.find_row_group_key(index, column, || read_key(column));
        let compute_address =
            || self.compute_address(Level::RowGroup, rows.clone(), windows, find_key);
        let address = is_closed.then(compute_address).flatten();
        self.reuse_node(address.as_ref(), 1).or_else(|| {
            self.execution.units.push(Unit::new(index, rows));
            Some(Node::Scanned { address, unit: self.execution.units.len() - 1 })
        })
    }

    /// Returns `None` if the node is not worth recording, or if `find_key` fails for a column.
    fn compute_address(
        &self,
        level: Level,
        rows: Range<u64>,
        windows: WindowMask,
        find_key: impl Fn(usize) -> Option<Key>,
    ) -> Option<Address> {
        let query = self.query;
        let is_edge = windows != 0;
        if is_edge && !query.has_repeated_windows {
            return None;
        }
        let mut keys = vec![query.key];
        for &column in query.columns.iter().chain([&self.zones.get_deletes_column()]) {
            keys.push(find_key(column)?);
        }
        let window_keys = query.window_keys.iter().enumerate();
        keys.extend(window_keys.filter(|(index, _)| windows >> index & 1 == 1).map(|(_, key)| key));
        let page_key = compute_page_key(query.key, level, is_edge, rows.start);
        Some(Address { page_key, rows, key: combine_keys(keys) })
    }

    fn reuse_node(&mut self, address: Option<&Address>, row_group_count: u64) -> Option<Node> {
        let &Address { page_key, key, .. } = address?;
        let page = self.pages.entry(page_key).or_insert_with(|| self.store.find_page(page_key));
        let partial = page.find_partial(key)?;
        self.execution.reused_count += row_group_count;
        Some(Node::Reused(partial))
    }
}
