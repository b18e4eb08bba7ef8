//! The bounded history of one reader's changes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use pailfs_client::read_clock;
use parking_lot::{Mutex, RwLock};

use super::{ChangedRows, ScanDependency};
use crate::version_series::is_foreign_version;

/// Older steps are merged into one, which keeps the last version of each table.
pub(super) const MAX_STEP_COUNT: usize = 512;
/// The merged step becomes an unknown change above this number of tables.
const MAX_MERGED_TABLE_COUNT: usize = 10_000;
/// The keys take 8 MiB. Older steps keep only their ranges.
pub(super) const MAX_KEY_COUNT: usize = 1 << 20;
/// How long after the last [`ChangeLog::watch_scans`] of a column its keys are recorded.
const WATCH_DURATION: Duration = Duration::from_secs(600);

/// What has changed after a version.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Change {
    /// The reader's newest version, which includes the change.
    pub version: u64,
    /// The tables whose rows have changed, and the tables and views whose definitions have.
    pub tables: BTreeSet<String>,
    /// Whether a catalog entry of any type was created, altered or dropped.
    pub has_definition_change: bool,
}

/// The changes of one table in one step.
#[derive(Debug)]
pub(crate) struct TableChange {
    /// The last of them is in this version or an earlier one.
    pub version: u64,
    /// `None` if any row can have changed.
    pub rows: Option<Vec<ChangedRows>>,
}

/// One advance of the reader.
#[derive(Debug, Default)]
pub(crate) struct Step {
    pub start_version: u64,
    pub end_version: u64,
    /// Whether the step has every difference between those two versions.
    pub is_continuous: bool,
    /// The step also has every change after any version from this one on.
    pub first_covered_version: u64,
    /// Like [`TableChange::version`], for definitions. 0 if none has changed.
    pub definitions_version: u64,
    pub tables: BTreeMap<String, TableChange>,
}

/// The changes up to a reader's newest version.
#[derive(Default)]
pub struct ChangeLog {
    history: RwLock<History>,
    /// When each column of a table was last watched.
    watched_columns: Mutex<BTreeMap<String, BTreeMap<u64, Duration>>>,
}

#[derive(Default)]
struct History {
    version: u64,
    /// Omits the steps without a change.
    steps: VecDeque<Step>,
    /// The tables and views of the last replica that was opened, and those that have changed since.
    names: BTreeSet<String>,
}

impl Step {
    /// Whether the step can lack a change after `version`.
    fn is_incomplete_after(&self, version: u64) -> bool {
        version < self.first_covered_version
            && (version > self.start_version || !self.is_continuous)
    }

    fn may_affect_scans(&self, version: u64, scans: &[ScanDependency]) -> bool {
        let is_affected = |scan: &ScanDependency| {
            let change = self.tables.get(&scan.table).filter(|change| change.version > version);
            change.is_some_and(|change| {
                let groups = change.rows.as_ref();
                groups.is_none_or(|groups| groups.iter().any(|rows| rows.may_affect_scan(scan)))
            })
        };
        self.definitions_version > version || scans.iter().any(is_affected)
    }

    fn merge_next_step(&mut self, next: Self) {
        let remove_rows =
            |(name, change): (String, TableChange)| (name, TableChange { rows: None, ..change });
        self.tables.extend(next.tables.into_iter().map(remove_rows));
        self.end_version = next.end_version;
        self.is_continuous &= next.is_continuous;
        if next.first_covered_version > next.start_version {
            self.first_covered_version = next.first_covered_version;
        }
        self.definitions_version = self.definitions_version.max(next.definitions_version);
        if self.tables.len() > MAX_MERGED_TABLE_COUNT {
            self.tables.clear();
            (self.is_continuous, self.first_covered_version) = (false, self.end_version);
        }
    }
}

impl History {
    fn list_steps_after(&self, version: u64) -> impl Iterator<Item = &Step> {
        self.steps.range(self.steps.partition_point(|step| step.end_version <= version)..)
    }

    fn apply_limits(&mut self) {
        if self.steps.len() > MAX_STEP_COUNT
            && let Some(second) = self.steps.remove(1)
        {
            self.steps[0].merge_next_step(second);
        }
        let mut key_count = 0;
        let changes = self.steps.iter_mut().rev().flat_map(|step| step.tables.values_mut());
        for rows in changes.flat_map(|change| change.rows.iter_mut().flatten()) {
            key_count += rows.count_keys();
            if key_count > MAX_KEY_COUNT {
                rows.discard_keys();
            }
        }
    }
}

impl ChangeLog {
    /// Adds the step to a new version. `names` are all of its tables and views, if they were listed.
    pub(crate) fn add_step(&self, mut step: Step, names: Option<BTreeSet<String>>) {
        let history = &mut *self.history.write();
        if let Some(names) = names {
            let previous_names = std::mem::replace(&mut history.names, names);
            let version = step.first_covered_version;
            for name in previous_names.difference(&history.names).filter(|_| !step.is_continuous) {
                step.tables.entry(name.clone()).or_insert(TableChange { version, rows: None });
            }
        }
        history.names.extend(step.tables.keys().cloned());
        history.version = step.end_version;
        if !step.tables.is_empty()
            || step.definitions_version > 0
            || step.first_covered_version > step.start_version
        {
            history.steps.push_back(step);
            history.apply_limits();
        }
    }

    /// Returns what has changed after `after_version`, if anything has.
    pub fn find_change(&self, after_version: u64) -> Option<Change> {
        let history = self.history.read();
        let is_foreign = is_foreign_version(after_version, history.version);
        let after_version = if is_foreign { 0 } else { after_version };
        let mut change = Change { version: history.version, ..Change::default() };
        let mut is_unknown = is_foreign;
        for step in history.list_steps_after(after_version) {
            is_unknown |= step.is_incomplete_after(after_version);
            change.has_definition_change |= is_unknown || step.definitions_version > after_version;
            let is_changed = |table: &TableChange| is_unknown || table.version > after_version;
            let tables = step.tables.iter().filter(|(_, table)| is_changed(table));
            change.tables.extend(tables.map(|(name, _)| name.clone()));
        }
        if is_unknown {
            change.tables.extend(history.names.iter().cloned());
        }
        (change.has_definition_change || !change.tables.is_empty()).then_some(change)
    }

    /// Returns false only if all definitions, and the rows of `scans`, are equal in both versions.
    /// A checkpoint is no change, although it can change row ids.
    pub fn may_have_changed(&self, first: u64, second: u64, scans: &[ScanDependency]) -> bool {
        let (older, newer, history) = (first.min(second), first.max(second), self.history.read());
        let is_relevant = |step: &Step| {
            step.is_incomplete_after(older)
                || (newer > step.start_version && newer < step.first_covered_version)
                || step.may_affect_scans(older, scans)
        };
        let mut steps =
            history.list_steps_after(older).take_while(|step| step.start_version < newer);
        older != newer
            && (newer > history.version
                || is_foreign_version(older, history.version)
                || steps.any(is_relevant))
    }

    /// Makes later replays record the keys of the columns in the conditions of `scans`.
    pub fn watch_scans(&self, scans: &[ScanDependency]) {
        let (mut watched_columns, now) = (self.watched_columns.lock(), read_clock());
        for scan in scans.iter().filter(|scan| !scan.conditions.is_empty()) {
            let columns = watched_columns.entry(scan.table.clone()).or_default();
            columns.extend(scan.conditions.iter().map(|condition| (condition.column, now)));
        }
    }

    /// Reverses every [`Self::watch_scans`].
    pub fn clear_watches(&self) {
        self.watched_columns.lock().clear();
    }

    pub(super) fn list_watched_columns(&self, table: &str) -> Vec<u64> {
        let (mut watched_columns, now) = (self.watched_columns.lock(), read_clock());
        watched_columns.retain(|_, columns| {
            columns.retain(|_, watched_at| now < *watched_at + WATCH_DURATION);
            !columns.is_empty()
        });
        watched_columns.get(table).into_iter().flat_map(BTreeMap::keys).copied().collect()
    }
}
