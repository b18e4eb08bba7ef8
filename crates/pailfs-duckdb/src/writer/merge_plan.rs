//! Predicts which row groups DuckDB's checkpoint merges, as `ScheduleVacuumTasks` decides it. A wrong
//! prediction only changes what is prefetched.

use std::ops::Range;

/// DuckDB merges into at most this many row groups at a time.
const MAX_TARGET_COUNT: u64 = 3;
/// The last row groups are always merged while they have fewer rows than this.
const VECTOR_SIZE: u64 = 2048;

/// Returns the row groups of each merge. `live_counts` has the rows of each row group that are not
/// deleted, or `None` if it cannot be merged. `max_merged_count` is `max_vacuum_tasks`, which DuckDB
/// compares with the number of row groups, not of merges.
pub fn find_merges(
    live_counts: &[Option<u64>],
    row_group_size: u64,
    max_merged_count: u64,
) -> Vec<Range<usize>> {
    let (mut merges, mut merged_count, mut index) = (Vec::new(), 0, 0);
    while index < live_counts.len() && merged_count < max_merged_count {
        let find_length =
            |target_count| find_merge_length(&live_counts[index..], row_group_size, target_count);
        let length = (1..=MAX_TARGET_COUNT).find_map(find_length);
        if let Some(length) = length {
            merges.push(index..index + length);
            merged_count += length as u64;
        }
        index += length.unwrap_or(1);
    }
    merges
}

/// Returns how many of the first row groups are merged into `target_count`, if any are.
fn find_merge_length(
    live_counts: &[Option<u64>],
    row_group_size: u64,
    target_count: u64,
) -> Option<usize> {
    let first_count = live_counts[0].filter(|&count| count > 0)?;
    let (mut row_count, mut source_count, mut length) = (0, 0, 0);
    for count in live_counts.iter().map_while(|&count| count) {
        if row_count + count > target_count * row_group_size {
            break;
        }
        row_count += count;
        source_count += u64::from(count > 0);
        length += 1;
    }
    // The last row groups are merged only once that doubles the first of them, or fills it.
    let min_row_count = (2 * first_count).min(row_group_size) * target_count;
    let is_postponed =
        length == live_counts.len() && (VECTOR_SIZE..min_row_count).contains(&row_count);
    (!is_postponed && source_count > target_count).then_some(length)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_merged(thousands: &[u64]) -> Vec<usize> {
        let counts: Vec<_> = thousands.iter().map(|count| Some(count * 1000)).collect();
        find_merges(&counts, 120_000, 100).into_iter().flatten().collect()
    }

    #[test]
    fn the_last_row_groups_are_merged_once_they_double_the_first() {
        assert_eq!(find_merged(&[120, 40, 20, 10]), [0; 0]);
        assert_eq!(find_merged(&[120, 40, 20, 10, 10]), [1, 2, 3, 4]);
        assert_eq!(find_merged(&[120, 50, 20, 5, 5]), [3, 4]);
    }

    #[test]
    fn row_groups_with_deletes_are_merged_if_that_saves_one() {
        assert_eq!(find_merged(&[100, 100, 100, 120]), [0; 0]);
        assert_eq!(find_merged(&[80, 0, 80, 80, 120]), [0, 1, 2, 3]);
    }

    #[test]
    fn a_merge_stops_at_a_fixed_row_group_and_at_the_limit() {
        let counts = [Some(10), None, Some(10), Some(10), None, Some(10), Some(10)];
        assert_eq!(find_merges(&counts, 120_000, 100), [2..4, 5..7]);
        assert_eq!(find_merges(&counts, 120_000, 2), [Range { start: 2, end: 4 }]);
    }
}
