//! Fails the later commit of two overlapping changes of one row. See journal/column-conflicts.md.
//!
//! Two transactions overlap if neither sees the other's commit. Their changes of a row conflict if
//!
//! - one deletes the row, as the update of an indexed or a list column does, and the other updates it;
//! - both update the same column, whose values, NULLs and fields count as one; or
//! - they update two columns of one generated column, which each has checked with the other's old value.
//!
//! DuckDB itself detects two deletes. It also adds the columns of each `CHECK` that has several to every
//! update of its table.

use std::collections::{BTreeMap, HashMap, HashSet};

use parking_lot::Mutex;

/// DuckDB's `STANDARD_VECTOR_SIZE`.
const VECTOR_ROW_COUNT: usize = 2048;

/// Identifies a table, in all of its versions, while any transaction can reach it.
pub type TableId = u64;

/// The changed rows of one vector.
#[derive(Debug, Default)]
struct RowFlags([u64; VECTOR_ROW_COUNT / 64]);

impl RowFlags {
    fn insert_rows(&mut self, rows: impl IntoIterator<Item = usize>) {
        rows.into_iter().for_each(|row| self.0[row / 64] |= 1 << (row % 64));
    }

    fn has_common_row(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(own_word, other_word)| own_word & other_word != 0)
    }
}

/// The rows of one vector, by the physical index of the updated column. `None` has the deleted rows.
type VectorChanges = BTreeMap<Option<u64>, RowFlags>;

/// What one transaction has changed.
#[derive(Debug, Default)]
pub struct ChangedRows {
    /// The key is the table and the vector's first row id.
    vectors: HashMap<(TableId, u64), VectorChanges>,
    /// Every table with an inserted, updated or deleted row.
    tables: HashSet<TableId>,
    /// For each table, the stored columns of each of its generated columns.
    generated_columns: HashMap<TableId, Vec<Vec<u64>>>,
}

impl ChangedRows {
    /// Adds a change of the `rows` of the vector at `first_row_id`: an update of `column`, or a delete.
    pub fn add_rows(
        &mut self,
        table: TableId,
        first_row_id: u64,
        column: Option<u64>,
        rows: impl IntoIterator<Item = usize>,
    ) {
        let vector = self.vectors.entry((table, first_row_id)).or_default();
        vector.entry(column).or_default().insert_rows(rows);
        self.add_table(table);
    }

    /// Marks `table` as changed, as by an insert.
    pub fn add_table(&mut self, table: TableId) {
        self.tables.insert(table);
    }

    /// Declares that one generated column of `table` uses `stored_columns`.
    pub fn add_generated_column(&mut self, table: TableId, stored_columns: &[u64]) {
        self.generated_columns.entry(table).or_default().push(stored_columns.to_vec());
    }

    fn can_conflict(&self, table: TableId, own: Option<u64>, other: Option<u64>) -> bool {
        let (Some(own), Some(other)) = (own, other) else { return own != other };
        let mut generated_columns = self.generated_columns.get(&table).into_iter().flatten();
        own == other || generated_columns.any(|used| used.contains(&own) && used.contains(&other))
    }

    fn find_conflict(&self, other: &Self) -> Option<TableId> {
        let smaller = if self.vectors.len() < other.vectors.len() { self } else { other };
        smaller.vectors.keys().find_map(|key @ &(table, _)| {
            let (own_vector, other_vector) = (self.vectors.get(key)?, other.vectors.get(key)?);
            let has_conflict = own_vector.iter().any(|(&own_column, own_rows)| {
                other_vector.iter().any(|(&other_column, other_rows)| {
                    self.can_conflict(table, own_column, other_column)
                        && own_rows.has_common_row(other_rows)
                })
            });
            has_conflict.then_some(table)
        })
    }
}

/// A transaction's snapshot sees the commit ids below its bound.
#[derive(Debug, Clone, Copy)]
pub struct VisibilityBounds {
    /// The bound of the committing transaction.
    pub own: u64,
    /// The lowest bound of any transaction that is running, or that can still start.
    pub lowest: u64,
}

/// A commit would lose a change of a row of this table.
#[derive(Debug, PartialEq, Eq)]
pub struct RowConflict(pub TableId);

#[derive(Default)]
struct State {
    /// The commits that have begun, by transaction id.
    running: HashMap<u64, ChangedRows>,
    /// The commits that some transaction cannot see, by commit id and transaction id.
    committed: BTreeMap<(u64, u64), ChangedRows>,
}

/// The recent commits of one writer.
#[derive(Default)]
pub struct RecentCommits(Mutex<State>);

impl RecentCommits {
    /// Registers `rows`, unless they conflict with a commit that has begun or that `bounds.own` hides.
    ///
    /// Returns the tables that the hidden commits have changed. A commit that has only begun is not
    /// among those: it fails itself if its table has been dropped or altered.
    pub fn begin_commit(
        &self,
        transaction_id: u64,
        rows: ChangedRows,
        bounds: VisibilityBounds,
    ) -> Result<HashSet<TableId>, RowConflict> {
        let mut state = self.0.lock();
        state.committed = state.committed.split_off(&(bounds.lowest, 0));
        let hidden_commits = state.committed.range((bounds.own, 0)..).map(|(_, other)| other);
        let mut other_commits = hidden_commits.clone().chain(state.running.values());
        if let Some(table) = other_commits.find_map(|other| rows.find_conflict(other)) {
            return Err(RowConflict(table));
        }
        let changed_tables = hidden_commits.flat_map(|other| &other.tables).copied().collect();
        state.running.insert(transaction_id, rows);
        Ok(changed_tables)
    }

    /// Ends a commit, which has failed if it has no `commit_id`. Only the first call has an effect.
    pub fn end_commit(&self, transaction_id: u64, commit_id: Option<u64>) {
        let mut state = self.0.lock();
        if let Some((rows, commit_id)) = state.running.remove(&transaction_id).zip(commit_id) {
            state.committed.insert((commit_id, transaction_id), rows);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: TableId = 7;
    const OLD_SNAPSHOT: VisibilityBounds = VisibilityBounds { own: 10, lowest: 10 };

    /// Returns a change of a table whose two generated columns use the columns 1 and 2, and 2 and 3.
    fn change_row(row_id: usize, column: Option<u64>) -> ChangedRows {
        let (mut rows, offset) = (ChangedRows::default(), row_id % VECTOR_ROW_COUNT);
        rows.add_rows(TABLE, (row_id - offset) as u64, column, [offset]);
        rows.add_generated_column(TABLE, &[1, 2]);
        rows.add_generated_column(TABLE, &[2, 3]);
        rows
    }

    #[test]
    fn conflicts_depend_on_the_row_and_the_columns() {
        let cases = [
            ((70, Some(0)), (70, Some(0)), true),
            ((70, Some(0)), (70, Some(1)), false),
            ((70, Some(1)), (70, Some(2)), true),
            ((70, Some(1)), (70, Some(3)), false),
            ((70, Some(0)), (70, None), true),
            ((70, Some(0)), (6, Some(0)), false),
            ((70, Some(0)), (70 + VECTOR_ROW_COUNT, None), false),
        ];
        for (left, right, expected) in cases {
            for (first, second) in [(left, right), (right, left)] {
                let commits = RecentCommits::default();
                commits.begin_commit(1, change_row(first.0, first.1), OLD_SNAPSHOT).unwrap();
                let result = commits.begin_commit(2, change_row(second.0, second.1), OLD_SNAPSHOT);
                assert_eq!(result.is_err(), expected, "{first:?} and {second:?}");
            }
        }
    }

    #[test]
    fn only_saved_and_hidden_commits_count() {
        let commits = RecentCommits::default();
        for (row_id, commit_id) in [(0, None), (1, Some(10))] {
            commits.begin_commit(1, change_row(row_id, Some(0)), OLD_SNAPSHOT).unwrap();
            commits.end_commit(1, commit_id);
        }
        let begin_delete = |id, row_id, own| {
            commits.begin_commit(id, change_row(row_id, None), VisibilityBounds { own, lowest: 10 })
        };
        assert_eq!(begin_delete(2, 0, 10), Ok(HashSet::from([TABLE])));
        assert_eq!(begin_delete(3, 1, 10), Err(RowConflict(TABLE)));
        assert_eq!(begin_delete(4, 1, 11), Ok(HashSet::new()));
    }

    #[test]
    fn commits_that_every_snapshot_sees_are_removed() {
        let commits = RecentCommits::default();
        for id in 10..20 {
            let bounds = VisibilityBounds { own: id, lowest: id };
            commits.begin_commit(id, change_row(0, Some(0)), bounds).unwrap();
            commits.end_commit(id, Some(id));
        }
        assert_eq!(commits.0.lock().committed.len(), 1);
    }
}
