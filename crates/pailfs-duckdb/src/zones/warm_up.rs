//! Loads in a replica what recent queries have needed in any replica.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use super::table::Cell;
use super::{Span, StatisticsSource, TableZones};

/// The limit of (row group, column) pairs in one warm-up, which delays an advance by about 0.1 s.
const MAX_LOAD_COUNT: u64 = 8_192;

#[derive(Default)]
pub(super) struct WarmUpProgress {
    /// The `TableUsage::generation` whose statistics and columns have all been loaded.
    generation: u64,
    /// The row groups that have a column loaded, with that column.
    loaded_columns: HashSet<(Range<u64>, usize)>,
}

impl<S: Clone> TableZones<S> {
    /// Records that a query has needed the statistics of `column` in the span `id`. With
    /// `is_scanned`, they did not exclude the zone, so it needed that column of each row group.
    pub fn record_use(&self, (id, column): Cell, is_scanned: bool, now: Duration) {
        let first_row = self.get_span(id).rows.start;
        self.usage.lock().record_use(column, first_row, is_scanned, now);
    }

    /// Records that a query has needed `column` of the row group at `index` in the zone `id`.
    pub fn record_extreme(&self, (id, column): Cell, index: u64, now: Duration) {
        let first_row = self.get_span(id).rows.start;
        self.usage.lock().record_extreme(column, first_row, index, now);
    }

    /// Loads what recent queries have used. Returns `None` if it stops early; the next call then
    /// continues.
    pub fn warm_up(
        &self,
        source: &impl StatisticsSource<S>,
        now: Duration,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<()> {
        let mut progress = self.progress.lock();
        let generation = self.usage.lock().generation;
        if progress.generation == generation {
            return Some(());
        }
        let columns = self.usage.lock().list_columns(now);
        let mut scanned_columns = Vec::new();
        for region in self.list_regions() {
            for (&column, usage) in &columns {
                for zone in self.get_span(region).zones {
                    let Span { rows, row_groups, .. } = self.get_span(zone);
                    let is_scanned = usage.is_scanned(rows.clone());
                    if is_scanned || rows.end > usage.first_row {
                        (!should_stop()).then_some(())?;
                        self.find_statistics((zone, column), true, source)?;
                    }
                    let extremes = (usage.list_extremes(rows.start))
                        .map(|index| row_groups.start + index)
                        .filter(|row_group| row_groups.contains(row_group));
                    scanned_columns.extend(extremes.map(|index| (index..index + 1, column)));
                    scanned_columns.extend(is_scanned.then_some((row_groups, column)));
                }
                self.find_statistics((region, column), false, source);
            }
        }
        let mut load_count = 0;
        scanned_columns.retain(|entry| !progress.loaded_columns.contains(entry));
        for (row_groups, column) in scanned_columns.into_iter().rev() {
            if load_count >= MAX_LOAD_COUNT || should_stop() {
                return None;
            }
            for row_group in row_groups.clone() {
                source.read_live(row_group, column)?;
                load_count += 1;
            }
            progress.loaded_columns.insert((row_groups, column));
        }
        progress.generation = generation;
        Some(())
    }
}
