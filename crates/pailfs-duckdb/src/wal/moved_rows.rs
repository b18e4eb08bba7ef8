//! Finds an update of a row that a concurrent commit has moved, by a delete and an insert. DuckDB
//! detects no conflict, so the update is lost. See journal/bugs/update-of-a-moved-row-on-a-mount.md.

use std::collections::{HashMap, HashSet};

use super::entry_names::EntryName;

/// One commit's changes of one table.
#[derive(Default)]
pub(super) struct TableChanges {
    pub has_insert: bool,
    pub deleted_row_ids: Vec<i64>,
}

#[derive(Default)]
pub(super) struct MovedRows {
    /// The changes since the last commit.
    pub changes: HashMap<EntryName, TableChanges>,
    row_ids: HashMap<EntryName, HashSet<i64>>,
}

impl MovedRows {
    /// Whether an earlier commit has moved one of the `row_ids` of `table`.
    pub fn contains_any(&self, table: &EntryName, row_ids: &[i64]) -> bool {
        self.row_ids.get(table).is_some_and(|moved| row_ids.iter().any(|id| moved.contains(id)))
    }

    pub fn finish_commit(&mut self, has_catalog_change: bool) {
        for (table, changes) in self.changes.drain().filter(|(_, changes)| changes.has_insert) {
            self.row_ids.entry(table).or_default().extend(changes.deleted_row_ids);
        }
        // A name can now belong to another table.
        if has_catalog_change {
            self.row_ids.clear();
        }
    }
}
