//! The zones of one table in one replica: the shared statistics, widened by the replica's replays.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::cache::Slot;
use super::layout::Layout;
use super::row_keys::RowKeys;
use super::usage::TableUsage;
use super::warm_up::WarmUpProgress;
use super::{Span, StatisticsSource};

/// A span's id and a column.
pub(super) type Cell = (usize, usize);

/// Changes are recorded only during a replay, when no query uses the replica.
pub struct TableZones<S> {
    zone_count: usize,
    region_size: usize,
    /// With the pseudo column of the deletes.
    pub(super) column_count: usize,
    /// The stored statistics, ordered by zone and then by column.
    slots: Vec<Slot<S>>,
    /// In the order of `slots`.
    content_ids: Vec<u64>,
    pub(super) usage: Arc<Mutex<TableUsage>>,
    pub(super) progress: Mutex<WarmUpProgress>,
    pub(super) row_keys: Mutex<RowKeys>,
    state: Mutex<State<S>>,
}

struct State<S> {
    spans: Vec<Span>,
    /// For a zone, the row groups that a replay has updated.
    updated_row_groups: HashMap<Cell, BTreeSet<u64>>,
    /// The statistics of regions, and of updated zones.
    merged_statistics: HashMap<Cell, S>,
    /// The number of rows that are not deleted, for each span that has deletes.
    visible_counts: HashMap<usize, u64>,
}

impl<S: Clone> TableZones<S> {
    pub(super) fn new(
        layout: Layout,
        (slots, content_ids): (Vec<Slot<S>>, Vec<u64>),
        usage: Arc<Mutex<TableUsage>>,
    ) -> Self {
        let Layout { spans, zone_count, region_size, column_types, .. } = layout;
        let column_count = column_types.len();
        let state = Mutex::new(State {
            spans,
            updated_row_groups: HashMap::new(),
            merged_statistics: HashMap::new(),
            visible_counts: HashMap::new(),
        });
        Self {
            zone_count,
            region_size,
            column_count,
            slots,
            content_ids,
            usage,
            progress: Mutex::default(),
            row_keys: Mutex::default(),
            state,
        }
    }

    /// Returns the span ids of the regions, in the order of their rows.
    pub fn list_regions(&self) -> Range<usize> {
        self.zone_count..self.zone_count + self.zone_count.div_ceil(self.region_size)
    }

    /// Returns the span `id`.
    pub fn get_span(&self, id: usize) -> Span {
        self.state.lock().spans[id].clone()
    }

    /// Returns statistics that cover `column` in the span `id`. Returns `None` if `source` fails,
    /// or if a zone's stored statistics have not been read and `may_read` is false.
    pub fn find_statistics(
        &self,
        (id, column): Cell,
        may_read: bool,
        source: &impl StatisticsSource<S>,
    ) -> Option<S> {
        let state = self.state.lock();
        if let Some(statistics) = state.merged_statistics.get(&(id, column)) {
            return Some(statistics.clone());
        }
        let span = state.spans[id].clone();
        let updated_row_groups = state.updated_row_groups.get(&(id, column)).cloned();
        drop(state);
        let parts: Vec<S> = if id < self.zone_count {
            let slot = &self.slots[id * self.column_count..][..self.column_count][column];
            if slot.get().is_none() && may_read {
                let statistics = source.read_stored(span.row_groups, column)?;
                slot.get_or_init(|| statistics);
            }
            let stored = slot.get()?.clone();
            let Some(row_groups) = updated_row_groups else { return Some(stored) };
            let live = row_groups.into_iter().map(|index| source.read_live(index, column));
            live.chain([Some(stored)]).collect::<Option<_>>()?
        } else {
            let find_zone = |zone| self.find_statistics((zone, column), may_read, source);
            span.zones.map(find_zone).collect::<Option<_>>()?
        };
        let mut parts = parts.into_iter();
        let first = parts.next()?;
        let merged = parts.try_fold(first, |left, right| source.merge_statistics(&left, &right))?;
        self.state.lock().merged_statistics.insert((id, column), merged.clone());
        Some(merged)
    }

    /// Returns the number of rows of the span `id` that are not deleted, if `source` knows it.
    pub fn count_visible_rows(&self, id: usize, source: &impl StatisticsSource<S>) -> Option<u64> {
        let span = self.get_span(id);
        if !span.has_deletes {
            return Some(span.row_count);
        }
        if let Some(&count) = self.state.lock().visible_counts.get(&id) {
            return Some(count);
        }
        let count = if id < self.zone_count {
            source.count_visible_rows(span.row_groups)?
        } else {
            span.zones.map(|zone| self.count_visible_rows(zone, source)).sum::<Option<_>>()?
        };
        self.state.lock().visible_counts.insert(id, count);
        Some(count)
    }

    /// Records a replayed update of `column` in `row_group`.
    pub fn record_update(&self, row_group: u64, column: usize) {
        let mut state = self.state.lock();
        let Some([zone, region]) = self.find_spans(&state, row_group) else { return };
        state.updated_row_groups.entry((zone, column)).or_default().insert(row_group);
        for id in [zone, region] {
            state.spans[id].has_updates = true;
            state.merged_statistics.remove(&(id, column));
        }
    }

    /// Records a replayed delete in `row_group`.
    pub fn record_delete(&self, row_group: u64) {
        let mut state = self.state.lock();
        for id in self.find_spans(&state, row_group).into_iter().flatten() {
            state.spans[id].has_deletes = true;
            state.visible_counts.remove(&id);
        }
    }

    /// Returns the id of the stored content of a zone's column.
    pub(super) fn get_content_id(&self, (zone, column): Cell) -> u64 {
        self.content_ids[zone * self.column_count..][..self.column_count][column]
    }

    pub(super) fn locate_row_group(&self, row_group: u64) -> Option<[usize; 2]> {
        self.find_spans(&self.state.lock(), row_group)
    }

    /// Returns the zone and the region of `row_group`, unless it is in the tail.
    fn find_spans(&self, state: &State<S>, row_group: u64) -> Option<[usize; 2]> {
        let zones = &state.spans[..self.zone_count];
        let zone = zones.partition_point(|zone| zone.row_groups.end <= row_group);
        (zone < self.zone_count).then(|| [zone, self.zone_count + zone / self.region_size])
    }
}
