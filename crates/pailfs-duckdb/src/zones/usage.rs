//! What recent queries have needed of a table's zones, so that a new replica loads it in advance.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// A warm-up skips the statistics and columns that no query has needed for this long.
pub(super) const USAGE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub(super) struct ColumnUsage {
    used_at: Duration,
    /// The start of the first span whose statistics have been of use.
    pub first_row: u64,
    /// When a scan last checked the row groups of a zone, by the zone's first row id.
    scanned_at: BTreeMap<u64, Duration>,
    /// When a scan last checked a single row group, by its zone's first row id and its index there.
    extremes: BTreeMap<(u64, u64), Duration>,
}

impl ColumnUsage {
    pub fn is_scanned(&self, rows: Range<u64>) -> bool {
        self.scanned_at.range(rows).next().is_some()
    }

    /// Returns the indexes of the single row groups that scans have checked in the zone at `first_row`.
    pub fn list_extremes(&self, first_row: u64) -> impl Iterator<Item = u64> {
        self.extremes.range((first_row, 0)..(first_row + 1, 0)).map(|(&(_, index), _)| index)
    }
}

#[derive(Default)]
pub(super) struct TableUsage {
    columns: BTreeMap<usize, ColumnUsage>,
    /// For each column, the first row id that recent partial aggregates have needed, and when.
    pub aggregations: BTreeMap<usize, (u64, Duration)>,
    /// Increases when a warm-up would load more than before.
    pub generation: u64,
}

impl TableUsage {
    fn touch_column(&mut self, column: usize, now: Duration) -> &mut ColumnUsage {
        let usage = self.columns.entry(column).or_insert_with(|| ColumnUsage {
            used_at: now,
            first_row: u64::MAX,
            scanned_at: BTreeMap::new(),
            extremes: BTreeMap::new(),
        });
        usage.used_at = now;
        usage
    }

    pub fn record_extreme(&mut self, column: usize, first_row: u64, index: u64, now: Duration) {
        let is_new =
            self.touch_column(column, now).extremes.insert((first_row, index), now).is_none();
        self.generation += u64::from(is_new);
    }

    pub fn record_use(&mut self, column: usize, first_row: u64, is_scanned: bool, now: Duration) {
        let usage = self.touch_column(column, now);
        let is_new = if is_scanned {
            usage.scanned_at.insert(first_row, now).is_none()
        } else {
            let old_first_row = usage.first_row;
            usage.first_row = old_first_row.min(first_row);
            first_row < old_first_row
        };
        self.generation += u64::from(is_new);
    }

    /// Removes the uses that are older than `USAGE_TIMEOUT` at `now`, and returns the remaining
    /// ones by column.
    pub fn list_columns(&mut self, now: Duration) -> BTreeMap<usize, ColumnUsage> {
        self.columns.retain(|_, usage| {
            usage.scanned_at.retain(|_, scanned_at| now < *scanned_at + USAGE_TIMEOUT);
            usage.extremes.retain(|_, scanned_at| now < *scanned_at + USAGE_TIMEOUT);
            now < usage.used_at + USAGE_TIMEOUT
        });
        self.columns.clone()
    }
}
