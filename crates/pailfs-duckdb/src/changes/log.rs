//! The bounded history of one reader's changes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parking_lot::RwLock;

use crate::version_series::is_foreign_version;

/// Older steps are merged into one, which keeps the last version of each table.
pub(super) const MAX_STEP_COUNT: usize = 512;
/// The merged step becomes an unknown change above this number of tables.
const MAX_MERGED_TABLE_COUNT: usize = 10_000;

/// What has changed after a version.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Change {
    /// The reader's newest version, which includes the change.
    pub version: u64,
    /// The tables whose rows have changed, and the tables and views whose definitions have.
    /// `None` if the change is unknown, and can include a name that the reader has never seen.
    pub tables: Option<BTreeSet<String>>,
    /// Whether a catalog entry of any type was created, altered or dropped.
    pub has_definition_change: bool,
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
    /// The last change of a definition is in this version or an earlier one. 0 if there is none.
    pub definitions_version: u64,
    /// The same for each changed table.
    pub tables: BTreeMap<String, u64>,
    /// Whether the log can lack the name of a table at either end of a step that is not continuous.
    pub has_unlisted_names: bool,
}

/// The changes up to a reader's newest version.
#[derive(Default)]
pub struct ChangeLog {
    history: RwLock<History>,
}

#[derive(Default)]
struct History {
    version: u64,
    /// Omits the steps without a change.
    steps: VecDeque<Step>,
    /// The tables and views of the last replica that was opened, and those that have changed since.
    names: BTreeSet<String>,
    /// Whether `names` can lack a table of `version`.
    has_unlisted_names: bool,
}

impl Step {
    /// Whether the step can lack a change after `version`.
    fn is_incomplete_after(&self, version: u64) -> bool {
        version < self.first_covered_version
            && (version > self.start_version || !self.is_continuous)
    }

    /// Whether the step can have dropped a table of `version`, or created one, whose name the log lacks.
    fn lacks_names_after(&self, version: u64) -> bool {
        self.is_incomplete_after(version)
            && (version > self.start_version || self.has_unlisted_names)
    }

    fn merge_next_step(&mut self, next: Self) {
        self.tables.extend(next.tables);
        self.end_version = next.end_version;
        self.is_continuous &= next.is_continuous;
        self.has_unlisted_names |= next.has_unlisted_names;
        if next.first_covered_version > next.start_version {
            self.first_covered_version = next.first_covered_version;
        }
        self.definitions_version = self.definitions_version.max(next.definitions_version);
        if self.tables.len() > MAX_MERGED_TABLE_COUNT {
            self.tables.clear();
            self.has_unlisted_names = true;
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
    }
}

impl ChangeLog {
    /// Adds the step to a new version. `names` are all of its tables and views, if they were listed.
    pub(crate) fn add_step(&self, mut step: Step, names: Option<BTreeSet<String>>) {
        let history = &mut *self.history.write();
        step.has_unlisted_names =
            !step.is_continuous && (history.has_unlisted_names || names.is_none());
        history.has_unlisted_names =
            names.is_none() && (history.has_unlisted_names || !step.is_continuous);
        if let Some(names) = names {
            let previous_names = std::mem::replace(&mut history.names, names);
            let version = step.first_covered_version;
            for name in previous_names.difference(&history.names).filter(|_| !step.is_continuous) {
                step.tables.entry(name.clone()).or_insert(version);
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
        let (mut tables, mut has_definition_change) = (BTreeSet::new(), false);
        let (mut is_unknown, mut lacks_names) = (is_foreign, is_foreign);
        for step in history.list_steps_after(after_version) {
            is_unknown |= step.is_incomplete_after(after_version);
            lacks_names |= step.lacks_names_after(after_version);
            has_definition_change |= is_unknown || step.definitions_version > after_version;
            let is_changed = |version: u64| is_unknown || version > after_version;
            let changed = step.tables.iter().filter(|(_, version)| is_changed(**version));
            tables.extend(changed.map(|(name, _)| name.clone()));
        }
        if is_unknown {
            tables.extend(history.names.iter().cloned());
        }
        (has_definition_change || !tables.is_empty()).then(|| Change {
            version: history.version,
            tables: (!lacks_names).then_some(tables),
            has_definition_change,
        })
    }
}
