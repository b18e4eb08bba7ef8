//! Predicts which row groups DuckDB's checkpoint merges, as `ScheduleVacuumTasks` decides it, and
//! limits the size of a merge. A wrong prediction changes only the time of a checkpoint. See
//! journal/merge-limit.md.

use std::ops::Range;

/// DuckDB merges into at most this many row groups at a time.
const MAX_TARGET_COUNT: u64 = 3;
/// The last row groups are always merged while they have fewer rows than this.
const VECTOR_SIZE: u64 = 2048;

/// The limit of a merge's stored bytes. One thread reads and compresses them, and inserts wait.
const MAX_MERGE_BYTES: u64 = 20 << 20;
/// No limit applies once one in this many of the rows that DuckDB would merge is deleted.
const DELETED_ROW_DIVISOR: u64 = 4;

/// The rows of one row group.
#[derive(Debug, Clone, Copy)]
pub struct RowCounts {
    /// Those that are not deleted, or `None` if the row group cannot be merged.
    pub live_count: Option<u64>,
    /// Including the deleted ones.
    pub total_count: u64,
}

/// How one checkpoint treats one table.
#[derive(Debug, PartialEq)]
pub struct MergePlan {
    /// The `ROW_GROUP_SIZE` that the table must have during the checkpoint.
    pub row_group_size: u64,
    /// The row groups of each merge at that size.
    pub merges: Vec<Range<usize>>,
}

/// Halves `row_group_size` until no merge exceeds `MAX_MERGE_BYTES`. `count_stored_bytes` gets a
/// merge's row groups. `max_merged_count` is `max_vacuum_tasks`, which DuckDB compares with the
/// number of row groups, not of merges.
pub fn plan_merges(
    row_groups: &[RowCounts],
    mut row_group_size: u64,
    max_merged_count: u64,
    mut count_stored_bytes: impl FnMut(Range<usize>) -> u64,
) -> MergePlan {
    let live_counts: Vec<_> = row_groups.iter().map(|counts| counts.live_count).collect();
    let all_merges = find_merges(&live_counts, row_group_size, u64::MAX);
    // Row groups above a reduced size are never merged, so their deleted rows would stay.
    let is_exempt =
        has_many_deleted_rows(all_merges.into_iter().flat_map(|merge| &row_groups[merge]));
    loop {
        let merges = find_merges(&live_counts, row_group_size, max_merged_count);
        let half_size = row_group_size / 2 / VECTOR_SIZE * VECTOR_SIZE;
        let is_within_limit =
            |merge: &Range<usize>| count_stored_bytes(merge.clone()) <= MAX_MERGE_BYTES;
        if is_exempt || half_size == 0 || merges.iter().all(is_within_limit) {
            return MergePlan { row_group_size, merges };
        }
        row_group_size = half_size;
    }
}

fn has_many_deleted_rows<'a>(row_groups: impl Iterator<Item = &'a RowCounts>) -> bool {
    let (live_count, total_count) = row_groups.fold((0, 0), |(live, total), counts| {
        (live + counts.live_count.unwrap_or(0), total + counts.total_count)
    });
    total_count.saturating_sub(live_count) * DELETED_ROW_DIVISOR >= total_count
}

fn find_merges(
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

    const FULL_SIZE: u64 = 122_880;

    fn create_counts(live_count: u64, total_count: u64) -> RowCounts {
        RowCounts { live_count: Some(live_count), total_count }
    }

    fn plan_with_row_bytes(row_groups: &[RowCounts], row_bytes: u64) -> MergePlan {
        let count_bytes = |merge: Range<usize>| {
            row_groups[merge].iter().map(|counts| counts.total_count * row_bytes).sum()
        };
        plan_merges(row_groups, FULL_SIZE, 100, count_bytes)
    }

    /// Returns the rows of each row group, and those of the largest merge, after 500 checkpoints.
    fn simulate_ingest(batch_size: u64, row_bytes: u64) -> (Vec<u64>, u64) {
        let (mut counts, mut max_merged_count) = (Vec::new(), 0);
        for _ in 0..500 {
            counts.push(batch_size);
            let row_groups: Vec<_> =
                counts.iter().map(|&count| create_counts(count, count)).collect();
            let MergePlan { row_group_size, merges } = plan_with_row_bytes(&row_groups, row_bytes);
            for merge in merges.into_iter().rev() {
                let row_count: u64 = counts[merge.clone()].iter().sum();
                max_merged_count = max_merged_count.max(row_count);
                let starts = (0..row_count).step_by(row_group_size as usize);
                counts.splice(merge, starts.map(|start| row_group_size.min(row_count - start)));
            }
        }
        (counts, max_merged_count)
    }

    #[test]
    fn ingest_has_bounded_merges_and_leaves_no_tiny_row_groups() {
        for row_bytes in [10, 100, 300, 1000, 5000] {
            for batch_bytes in [100_000, 1_000_000, 5_000_000, 11_000_000, 16_000_000] {
                let batch_size = (batch_bytes / row_bytes).min(FULL_SIZE);
                let (counts, max_merged_count) = simulate_ingest(batch_size, row_bytes);
                assert!(max_merged_count * row_bytes <= MAX_MERGE_BYTES);
                let mean_count = 500 * batch_size / counts.len() as u64;
                let min_count = (FULL_SIZE / 2).min(MAX_MERGE_BYTES / 8 / row_bytes);
                assert!(mean_count >= min_count, "{row_bytes}, {batch_bytes}: {mean_count}");
            }
        }
    }

    #[test]
    fn only_wide_rows_reduce_the_size() {
        let row_groups = [create_counts(30_000, 30_000); 5];
        let sizes =
            [100, 250, 500].map(|bytes| plan_with_row_bytes(&row_groups, bytes).row_group_size);
        assert_eq!(sizes, [FULL_SIZE, FULL_SIZE / 2, FULL_SIZE / 4]);
    }

    #[test]
    fn many_deleted_rows_lift_the_limit() {
        let mut row_groups = vec![create_counts(30_000, 30_000); 200];
        row_groups.extend([create_counts(10_000, FULL_SIZE); 4]);
        assert!(plan_with_row_bytes(&row_groups, 1000).row_group_size < FULL_SIZE);
        row_groups.extend([create_counts(10_000, FULL_SIZE); 20]);
        assert_eq!(plan_with_row_bytes(&row_groups, 1000).row_group_size, FULL_SIZE);
    }

    #[test]
    fn a_merge_stops_at_a_fixed_row_group_and_at_the_limit() {
        let counts = [Some(10), None, Some(10), Some(10), None, Some(10), Some(10)];
        assert_eq!(find_merges(&counts, 120_000, 100), [2..4, 5..7]);
        assert_eq!(find_merges(&counts, 120_000, 2), [Range { start: 2, end: 4 }]);
    }
}
