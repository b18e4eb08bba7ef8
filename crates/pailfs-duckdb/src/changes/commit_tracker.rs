//! Collects what a writer's commits change, for the summaries of its checkpoints.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;

use super::CheckpointSummary;
use super::checkpoint_summary::MAX_TABLE_LIST_BYTES;

/// The encoded length of a name's length and of its version, at most.
const TABLE_OVERHEAD_BYTES: usize = 12;
/// The version of a change that is not saved yet.
const UNKNOWN_VERSION: u64 = u64::MAX;

/// What commits change.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct CommitChanges {
    /// The tables and views.
    pub tables: BTreeSet<String>,
    /// Whether they create, alter or drop a catalog entry.
    pub has_definition_change: bool,
    /// Whether a change can be missing.
    pub is_incomplete: bool,
}

/// The changes of one writer.
#[derive(Default)]
pub struct CommitTracker(Mutex<State>);

#[derive(Default)]
struct State {
    /// Has no tables.
    summary: CheckpointSummary,
    /// The version of each table's last saved change.
    table_versions: BTreeMap<String, u64>,
    unsaved: CommitChanges,
    /// A commit that only advances a sequence leaves `unsaved` empty.
    has_unsaved_commit: bool,
}

impl CheckpointSummary {
    fn add_flags(&mut self, changes: &CommitChanges, version: u64) {
        if changes.is_incomplete {
            self.first_covered_version = version;
        }
        if changes.has_definition_change {
            self.definitions_version = version;
        }
    }

    /// Drops the least recently changed tables that do not fit into a header.
    fn truncate_tables(&mut self) {
        self.tables.sort_by_key(|&(_, version)| Reverse(version));
        let mut byte_count = 0;
        self.tables.retain(|(name, version)| {
            byte_count += name.len() + TABLE_OVERHEAD_BYTES;
            if byte_count > MAX_TABLE_LIST_BYTES {
                self.first_covered_version = self.first_covered_version.max(*version);
            }
            byte_count <= MAX_TABLE_LIST_BYTES
        });
    }
}

impl CommitTracker {
    /// `version` is the volume's when the writer `writer_id` has opened it. `inherited` must have
    /// every change up to that version.
    pub(crate) fn new(writer_id: u64, version: u64, inherited: Option<CheckpointSummary>) -> Self {
        let inherited = inherited.unwrap_or(CheckpointSummary {
            first_covered_version: version,
            last_commit_version: version,
            ..Default::default()
        });
        let summary = CheckpointSummary {
            writer_id,
            first_covered_version: inherited.first_covered_version.min(version),
            definitions_version: inherited.definitions_version.min(version),
            tables: Vec::new(),
            last_commit_version: inherited.last_commit_version.min(version),
        };
        let tables = inherited.tables.into_iter().map(|(name, last)| (name, last.min(version)));
        Self(Mutex::new(State { summary, table_versions: tables.collect(), ..State::default() }))
    }

    /// To be called under the commit permit, once a commit is applied in memory.
    pub fn record_commit(&self, changes: CommitChanges) {
        let State { unsaved, has_unsaved_commit, .. } = &mut *self.0.lock();
        *has_unsaved_commit = true;
        unsaved.tables.extend(changes.tables);
        unsaved.has_definition_change |= changes.has_definition_change;
        unsaved.is_incomplete |= changes.is_incomplete;
    }

    /// To be called once all recorded commits are saved, and before another is applied. If
    /// `find_version` fails, the commits get the version of the next call.
    pub(crate) fn record_sync(&self, find_version: impl FnOnce() -> Option<u64>) {
        if !self.0.lock().has_unsaved_commit {
            return;
        }
        let Some(version) = find_version() else { return };
        let state = &mut *self.0.lock();
        let changes = std::mem::take(&mut state.unsaved);
        (state.has_unsaved_commit, state.summary.last_commit_version) = (false, version);
        state.summary.add_flags(&changes, version);
        state.table_versions.extend(changes.tables.into_iter().map(|name| (name, version)));
    }

    /// Returns a checkpoint's database header `header` with its summary, if it can have one.
    pub fn add_summary(&self, header: &[u8]) -> Option<Vec<u8>> {
        let State { summary: saved, table_versions, unsaved, has_unsaved_commit } =
            &mut *self.0.lock();
        let mut versions = table_versions.clone();
        versions.extend(unsaved.tables.iter().map(|name| (name.clone(), UNKNOWN_VERSION)));
        let mut summary = CheckpointSummary { tables: Vec::from_iter(versions), ..saved.clone() };
        summary.add_flags(unsaved, UNKNOWN_VERSION);
        if *has_unsaved_commit {
            summary.last_commit_version = UNKNOWN_VERSION;
        }
        summary.truncate_tables();
        if summary.first_covered_version != UNKNOWN_VERSION {
            saved.first_covered_version = summary.first_covered_version;
        }
        table_versions.retain(|_, version| *version > saved.first_covered_version);
        summary.add_to_header(header)
    }
}
