//! Finds the changes whose values can be in no published byte.
//!
//! If a transaction updates a row of its own bulk load to NULL, DuckDB logs a NULL, and keeps the
//! loaded value under it. An update back to that value then logs only that the row is not NULL.
//! See journal/bugs/restored-value-is-missing-on-a-mount.md.
//!
//! If it appends a struct to a row group of that load in which all are NULL, DuckDB logs NULL fields.
//! See journal/bugs/struct-fields-are-missing-on-a-mount.md.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::Serialize;

use super::entry_names::EntryName;
use super::fields::{parse_blob, parse_field, parse_integer, parse_type, skip_field_id};
use super::moved_rows::MovedRows;

/// A bulk load has at least `ROW_GROUP_SIZE` rows, and this is the smallest one.
const MIN_BULK_ROW_COUNT: u64 = 2048;
const DEFAULT_ROW_GROUP_SIZE: u64 = 122_880;
/// The last index in the path of a column's NULL mask.
const VALIDITY_INDEX: u64 = 0;
/// The markers that end the vector of row ids, the chunk and the entry.
const END_MARKERS: [u8; 6] = [u8::MAX; 6];

/// A table, the physical index of a column, and the 1-based indexes of nested struct fields.
type ColumnPath = (EntryName, Vec<u64>);

/// Rows that a commit makes non-NULL without a value. It is exact unless one was loaded as NULL.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct OmittedValues(ColumnPath, Vec<i64>);

/// A table with a nested column, the number of rows that a commit logs for it, and the number of NULL
/// structs that must precede one whose fields count as lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct NestedLoad(EntryName, u64, u64);

/// The rows for which commits may lack a value.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Omissions {
    /// By the length of a prefix of the WAL in which the rows still have their loaded NULLs. A
    /// prefix can end inside a commit.
    pub updates: BTreeMap<u64, Vec<OmittedValues>>,
    /// The bulk loads that are logged as rows.
    pub loads: Vec<NestedLoad>,
    /// Whether an update has reached only the old version of a moved row.
    pub has_lost_update: bool,
}

/// The row ids that one commit updates in one column.
#[derive(Default)]
struct ColumnUpdates {
    with_value: Vec<i64>,
    non_null: Vec<i64>,
}

#[derive(Default)]
pub(super) struct OmissionTracker {
    /// The table of the next entries.
    pub table: Option<EntryName>,
    inserted_row_count: u64,
    nested_row_counts: HashMap<EntryName, u64>,
    /// The tables for which this commit logs row groups.
    loaded_tables: HashSet<EntryName>,
    /// See [`WalInspector::record_block_write`](super::WalInspector::record_block_write).
    pub has_block_write: bool,
    pub moved_rows: MovedRows,
    pub has_alter: bool,
    updates: HashMap<ColumnPath, ColumnUpdates>,
    /// The part of [`Omissions::updates`] that this commit has so far.
    omitted_updates: BTreeMap<u64, Vec<OmittedValues>>,
    /// The end of the last commit with a bulk load, or of a later `ALTER`.
    load_end: Option<u64>,
    /// The names whose table at `load_end` has been dropped.
    dropped_tables: HashSet<EntryName>,
    /// What `load_end` was at each row's first update to NULL.
    null_rows: HashMap<ColumnPath, HashMap<i64, Option<u64>>>,
}

/// Parses the start of the chunk in `field_id`, and returns the row ids in its last vector.
fn parse_row_ids(entry: &mut &[u8], field_id: u16) -> Option<Vec<i64>> {
    skip_field_id(entry, field_id)?;
    let row_count = parse_field(entry, 100)? as usize;
    let words = entry.strip_suffix(&END_MARKERS)?.as_rchunks().1;
    let row_ids = words.get(words.len().checked_sub(row_count)?..)?;
    Some(row_ids.iter().map(|word| i64::from_le_bytes(*word)).collect())
}

impl OmissionTracker {
    /// Parses a `DELETE` entry from after its type.
    pub fn record_delete(&mut self, mut entry: &[u8]) -> Option<()> {
        let changes = self.moved_rows.changes.entry(self.table.clone()?).or_default();
        changes.deleted_row_ids.extend(parse_row_ids(&mut entry, 101)?);
        Some(())
    }

    /// Parses an `INSERT` entry from after its type.
    pub fn record_insert(&mut self, mut entry: &[u8], is_nested: bool) -> Option<()> {
        skip_field_id(&mut entry, 101)?;
        let row_count = u64::from(u16::try_from(parse_field(&mut entry, 100)?).ok()?);
        self.inserted_row_count += row_count;
        self.moved_rows.changes.entry(self.table.clone()?).or_default().has_insert = true;
        if is_nested {
            *self.nested_row_counts.entry(self.table.clone()?).or_default() += row_count;
        }
        Some(())
    }

    /// Records a `ROW_GROUP_DATA` entry.
    pub fn record_row_groups(&mut self) -> Option<()> {
        self.moved_rows.changes.entry(self.table.clone()?).or_default().has_insert = true;
        self.loaded_tables.insert(self.table.clone()?);
        Some(())
    }

    fn find_load_end(&self, table: &EntryName) -> Option<u64> {
        self.load_end.filter(|_| !self.dropped_tables.contains(table))
    }

    /// Parses a whole `UPDATE` entry from after its type.
    pub fn record_update(&mut self, mut entry: &[u8], output: &mut Omissions) -> Option<()> {
        let rest = &mut entry;
        let mut path: Vec<u64> =
            (0..parse_field(rest, 101)?).map(|_| parse_integer(rest)).collect::<Option<_>>()?;
        let row_ids = parse_row_ids(rest, 102)?;
        output.has_lost_update |= self.moved_rows.contains_any(self.table.as_ref()?, &row_ids);
        let is_validity = path.len() > 1 && path.pop_if(|last| *last == VALIDITY_INDEX).is_some();
        let column = (self.table.clone()?, path);
        let load_end = self.find_load_end(&column.0);
        let updates = self.updates.entry(column.clone()).or_default();
        if !is_validity {
            updates.with_value.extend(row_ids);
            return Some(());
        }
        (0..parse_field(rest, 101)?).try_for_each(|_| parse_type(rest).map(drop))?;
        parse_field(rest, 102)?; // The number of vectors.
        parse_field(rest, 100)?; // Whether a mask follows.
        let mask = skip_field_id(rest, 101).map_or(Some(&[][..]), |()| parse_blob(rest))?;
        let null_rows = self.null_rows.entry(column).or_default();
        for (index, row_id) in row_ids.into_iter().enumerate() {
            if mask.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 0) {
                null_rows.entry(row_id).or_insert(load_end);
            } else {
                updates.non_null.push(row_id);
            }
        }
        Some(())
    }

    /// Forgets the NULLs of `table`, whose name a new table can take.
    pub fn record_drop(&mut self, table: &EntryName) {
        self.finish_updates();
        self.null_rows.retain(|(own_table, _), _| own_table != table);
        self.dropped_tables.insert(table.clone());
    }

    /// Records that any `ColumnPath` can have changed at `end_offset`, so every NULL so far counts as
    /// loaded.
    pub fn record_path_change(&mut self, end_offset: u64) {
        self.finish_updates();
        self.null_rows.clear();
        self.dropped_tables.clear();
        self.load_end = self.load_end.and(Some(end_offset));
    }

    /// Moves the rows that `updates` make non-NULL without a value to `omitted_updates`.
    fn finish_updates(&mut self) {
        let updates = std::mem::take(&mut self.updates).into_iter();
        for (column, updates) in updates.filter(|(_, own)| !own.non_null.is_empty()) {
            let load_end = self.find_load_end(&column.0);
            let with_value: HashSet<i64> = updates.with_value.into_iter().collect();
            let (null_rows, mut groups) = (&self.null_rows[&column], BTreeMap::<_, Vec<_>>::new());
            for row_id in updates.non_null.into_iter().filter(|id| !with_value.contains(id)) {
                if let Some(length) = *null_rows.get(&row_id).unwrap_or(&load_end) {
                    groups.entry(length).or_default().push(row_id);
                }
            }
            for (length, row_ids) in groups {
                self.omitted_updates
                    .entry(length)
                    .or_default()
                    .push(OmittedValues(column.clone(), row_ids));
            }
        }
    }

    /// Adds the omitted values of the commit that ends at `end_offset` to `output`.
    pub fn finish_commit(&mut self, end_offset: u64, output: &mut Omissions) {
        self.finish_updates();
        for (length, columns) in std::mem::take(&mut self.omitted_updates) {
            output.updates.entry(length).or_default().extend(columns);
        }
        let loaded_tables = std::mem::take(&mut self.loaded_tables);
        for (table, row_count) in self.nested_row_counts.drain() {
            if loaded_tables.contains(&table) || row_count >= DEFAULT_ROW_GROUP_SIZE {
                output.loads.push(NestedLoad(table, row_count, 0));
            } else if self.has_block_write && row_count > MIN_BULK_ROW_COUNT {
                // The blocks can belong to another table or transaction.
                output.loads.push(NestedLoad(table, row_count, MIN_BULK_ROW_COUNT));
            }
        }
        let has_load = std::mem::take(&mut self.inserted_row_count) >= MIN_BULK_ROW_COUNT;
        if std::mem::take(&mut self.has_alter) {
            self.record_path_change(end_offset);
        }
        if has_load || !loaded_tables.is_empty() {
            // A smaller commit can come from another connection, during the load.
            self.has_block_write = false;
            self.load_end = Some(end_offset);
            self.dropped_tables.clear();
        }
    }
}
