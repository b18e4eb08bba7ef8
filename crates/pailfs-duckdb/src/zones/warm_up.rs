//! Loads in a replica what recent queries have needed in any replica.

use std::collections::HashSet;
use std::time::Duration;

use super::table::Cell;
use super::{StatisticsSource, TableZones};

/// The limit of (row group, column) pairs in one warm-up, which delays an advance by about 0.1 s.
const MAX_LOAD_COUNT: u64 = 8_192;

#[derive(Default)]
pub(super) struct WarmUpProgress {
    /// The `TableUsage::generation` whose statistics and columns have all been loaded.
    generation: u64,
    /// The zones that have the column loaded in each row group.
    loaded_cells: HashSet<Cell>,
}

impl<S: Clone> TableZones<S> {
    /// Records that a query has needed the statistics of `column` in the span `id`. With
    /// `is_scanned`, they did not exclude the zone, so it needed that column of each row group.
    pub fn record_use(&self, (id, column): Cell, is_scanned: bool, now: Duration) {
        let first_row = self.get_span(id).rows.start;
        self.usage.lock().record_use(column, first_row, is_scanned, now);
    }

    /// Returns `None` if it has not finished. The next call then continues.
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
        let mut scanned_cells = Vec::new();
        for region in self.list_regions() {
            for (&column, usage) in &columns {
                for zone in self.get_span(region).zones {
                    let rows = self.get_span(zone).rows;
                    let is_scanned = usage.is_scanned(rows.clone());
                    if is_scanned || rows.end > usage.first_row {
                        (!should_stop()).then_some(())?;
                        self.find_statistics((zone, column), true, source)?;
                    }
                    if is_scanned && !progress.loaded_cells.contains(&(zone, column)) {
                        scanned_cells.push((zone, column));
                    }
                }
                self.find_statistics((region, column), false, source);
            }
        }
        let mut load_count = 0;
        for &(zone, column) in scanned_cells.iter().rev() {
            if load_count >= MAX_LOAD_COUNT || should_stop() {
                return None;
            }
            for row_group in self.get_span(zone).row_groups {
                source.read_live(row_group, column)?;
                load_count += 1;
            }
            progress.loaded_cells.insert((zone, column));
        }
        progress.generation = generation;
        Some(())
    }
}
