//! The calls between `writer/row_conflicts.cpp` and [`pailfs_duckdb::row_conflicts`].

mod bridge;

use pailfs_duckdb::row_conflicts::{self, RowConflict, VisibilityBounds};

use self::bridge::ffi::OverlappingChanges;

pub(crate) struct ChangedRows(row_conflicts::ChangedRows);
pub(crate) struct RecentCommits(row_conflicts::RecentCommits);

pub(crate) fn create_changed_rows() -> Box<ChangedRows> {
    Box::new(ChangedRows(row_conflicts::ChangedRows::default()))
}

pub(crate) fn create_recent_commits() -> Box<RecentCommits> {
    Box::new(RecentCommits(row_conflicts::RecentCommits::default()))
}

impl ChangedRows {
    pub fn add_update(&mut self, table: u64, first_row_id: u64, column: u64, rows: &[u32]) {
        self.0.add_rows(table, first_row_id, Some(column), rows.iter().map(|&row| row as usize));
    }

    pub fn add_delete(&mut self, table: u64, first_row_id: u64, rows: &[u16]) {
        self.0.add_rows(table, first_row_id, None, rows.iter().map(|&row| row.into()));
    }

    pub fn add_prefix_delete(&mut self, table: u64, first_row_id: u64, row_count: usize) {
        self.0.add_rows(table, first_row_id, None, 0..row_count);
    }

    pub fn add_table(&mut self, table: u64) {
        self.0.add_table(table);
    }

    pub fn add_generated_column(&mut self, table: u64, stored_columns: &[u64]) {
        self.0.add_generated_column(table, stored_columns);
    }
}

impl RecentCommits {
    #[expect(clippy::boxed_local, reason = "cxx passes an owned value in a box")]
    pub fn begin_commit(
        &self,
        transaction_id: u64,
        rows: Box<ChangedRows>,
        own_bound: u64,
        lowest_bound: u64,
    ) -> OverlappingChanges {
        let bounds = VisibilityBounds { own: own_bound, lowest: lowest_bound };
        let (conflicting_table, changed_tables) =
            match self.0.begin_commit(transaction_id, rows.0, bounds) {
                Ok(tables) => (0, Vec::from_iter(tables)),
                Err(RowConflict(table)) => (table, Vec::new()),
            };
        OverlappingChanges { conflicting_table, changed_tables }
    }

    pub fn end_commit(&self, transaction_id: u64, commit_id: u64) {
        self.0.end_commit(transaction_id, (commit_id != 0).then_some(commit_id));
    }
}
