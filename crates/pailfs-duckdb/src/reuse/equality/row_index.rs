//! The rows of one row group, sorted by one column.

use std::ops::Range;

use super::packed_integers::{PackedIntegers, find_range};
use super::{ColumnValues, Dictionary};

/// A counting sort is used while it needs at most this many counters for each row.
const MAX_COUNTERS_PER_ROW: u64 = 2;

/// A row whose base value is one of a scan's keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Match {
    /// The row's offset in its row group.
    pub row: u32,
    /// The row's position in the index.
    pub position: u32,
    /// The key, as an integer or as a code of the index's dictionary.
    pub value: i64,
}

/// The order depends only on the column's values, so copies stay valid if the index is rebuilt.
pub struct RowIndex {
    /// The distinct values, ascending.
    values: PackedIntegers,
    /// The first position of each value, and then the number of positions.
    starts: PackedIntegers,
    /// The row at each position. The rows of one value ascend. A NULL has no position.
    pub(super) rows: PackedIntegers,
    dictionary: Dictionary,
}

#[derive(Default)]
struct SortedRows {
    values: Vec<i64>,
    starts: Vec<i64>,
    rows: Vec<i64>,
}

fn sort_by_counting(
    pairs: impl Iterator<Item = (i64, u32)> + Clone,
    (minimum, distance): (i64, u64),
) -> SortedRows {
    let mut sorted = SortedRows::default();
    let mut positions = vec![0_u32; distance as usize + 1];
    pairs.clone().for_each(|(value, _)| positions[(value - minimum) as usize] += 1);
    let mut position_count = 0;
    for (offset, position) in positions.iter_mut().enumerate().filter(|(_, count)| **count > 0) {
        sorted.values.push(minimum + offset as i64);
        sorted.starts.push(position_count.into());
        position_count += std::mem::replace(position, position_count);
    }
    sorted.rows = vec![0; position_count as usize];
    for (value, row) in pairs {
        let position = &mut positions[(value - minimum) as usize];
        sorted.rows[*position as usize] = row.into();
        *position += 1;
    }
    sorted
}

fn sort_by_comparison(pairs: impl Iterator<Item = (i64, u32)>) -> SortedRows {
    let mut pairs: Vec<_> = pairs.collect();
    pairs.sort_by_key(|&(value, _)| value);
    let mut sorted = SortedRows::default();
    for group in pairs.chunk_by(|left, right| left.0 == right.0) {
        sorted.values.push(group[0].0);
        sorted.starts.push(sorted.rows.len() as i64);
        sorted.rows.extend(group.iter().map(|&(_, row)| i64::from(row)));
    }
    sorted
}

impl RowIndex {
    /// Sorts the rows of `column`.
    pub fn new(mut column: ColumnValues) -> Self {
        let is_null = column.fill_nulls();
        let row_count = column.integers.len() as u64;
        let range = find_range(column.integers.iter().copied());
        let pairs = column.integers.iter().copied().zip(0_u32..);
        let pairs = pairs.filter(|&(_, row)| !is_null[row as usize]);
        let SortedRows { values, mut starts, rows } = if range.1 < row_count * MAX_COUNTERS_PER_ROW
        {
            sort_by_counting(pairs, range)
        } else {
            sort_by_comparison(pairs)
        };
        starts.push(rows.len() as i64);
        Self {
            values: PackedIntegers::new(&values),
            starts: PackedIntegers::new(&starts),
            rows: PackedIntegers::new(&rows),
            dictionary: column.dictionary.shrink(true),
        }
    }

    /// Returns the number of rows that have one of `keys`. A repeated key counts repeatedly.
    pub fn count_matches(&self, keys: &ColumnValues) -> usize {
        self.find_groups(keys).map(|(_, positions)| positions.len()).sum()
    }

    /// Returns the rows that have one of `keys`, ascending.
    pub fn list_matches(&self, keys: &ColumnValues) -> Vec<Match> {
        let mut matches = Vec::new();
        for (value, positions) in self.find_groups(keys) {
            matches.extend(positions.map(|position| Match {
                row: self.rows.get_value(position) as u32,
                position: position as u32,
                value,
            }));
        }
        // This sort merges the ascending runs.
        matches.sort_by_key(|entry| entry.row);
        matches.dedup();
        matches
    }

    /// Returns the strings of the codes in a [`Match`].
    pub fn get_dictionary(&self) -> &Dictionary {
        &self.dictionary
    }

    /// Returns the memory of the index.
    pub fn count_bytes(&self) -> usize {
        let arrays = [&self.values, &self.starts, &self.rows];
        arrays.map(PackedIntegers::count_bytes).iter().sum::<usize>()
            + self.dictionary.count_bytes()
    }

    fn find_groups(&self, keys: &ColumnValues) -> impl Iterator<Item = (i64, Range<usize>)> {
        keys.integers.iter().filter_map(|&key| {
            let value = if keys.dictionary.is_empty() {
                key
            } else {
                self.dictionary.find_code(keys.dictionary.get_string(key))?
            };
            let group = self.values.find_sorted(value)?;
            let [start, end] =
                [group, group + 1].map(|index| self.starts.get_value(index) as usize);
            Some((value, start..end))
        })
    }
}

/// Returns the rows of the row group `row_ids` whose ids are among `keys`, ascending. They have no
/// positions.
pub fn list_row_id_matches(keys: &ColumnValues, row_ids: Range<i64>) -> Vec<Match> {
    let create_match =
        |&value: &i64| Match { row: (value - row_ids.start) as u32, position: 0, value };
    let mut matches: Vec<_> =
        keys.integers.iter().filter(|key| row_ids.contains(key)).map(create_match).collect();
    matches.sort_by_key(|entry| entry.row);
    matches.dedup();
    matches
}
