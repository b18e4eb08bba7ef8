use std::ops::Range;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;

use super::*;

const ROW_COUNT: u64 = 122_880;
const INTEGERS: ColumnKind =
    ColumnKind { is_compressed: true, has_dictionary: false, has_many_values: false };

fn create_column<T>(
    values: &[Option<T>],
    encode: impl Fn(&mut ColumnValues, &T) -> i64,
) -> ColumnValues {
    let mut column = ColumnValues::new(values.len(), u32::MAX);
    for (value, row) in values.iter().zip(0..) {
        let integer = value.as_ref().map_or(i64::MIN, |value| encode(&mut column, value));
        column.add_integers(&[integer]);
        if value.is_none() {
            column.mark_null(row);
        }
    }
    column
}

fn create_integers(values: &[Option<i64>]) -> ColumnValues {
    create_column(values, |_, &value| value)
}

fn create_strings(values: &[Option<Vec<u8>>]) -> ColumnValues {
    create_column(values, |column, value| column.encode_string(value).expect("there is no limit"))
}

fn list_expected_rows<T: PartialEq>(values: &[Option<T>], keys: &[Option<T>]) -> Vec<u32> {
    (0..).zip(values).filter(|(_, value)| keys.contains(value)).map(|(row, _)| row).collect()
}

/// Gives narrow ranges, which use the counting sort, and every bit width up to 64.
fn generate_integers(length: usize) -> impl Strategy<Value = Vec<Option<i64>>> {
    (0..64_u32, any::<i64>(), -3..3_i64).prop_flat_map(move |(shift, base, slope)| {
        let add_line = move |(value, row): (Option<i64>, i64)| {
            value.map(|value| base.wrapping_add(value >> shift).wrapping_add(slope * row))
        };
        vec(option::weighted(0.9, any::<i64>()), length)
            .prop_map(move |values| values.into_iter().zip(0..).map(add_line).collect())
    })
}

proptest! {
    #[test]
    fn integer_index_and_copy_return_the_matching_rows(
        (key_column, other_column) in
            (1..300_usize).prop_flat_map(|length| (generate_integers(length), generate_integers(length))),
        key_rows in vec(any::<prop::sample::Index>(), 1..6),
        other_key in any::<i64>(),
    ) {
        let keys: Vec<_> = key_rows.iter().map(|row| row.get(&key_column).or(Some(other_key))).collect();
        let index = RowIndex::new(create_integers(&key_column));
        let copy = ColumnCopy::new(create_integers(&other_column), &index);
        let matches = index.list_matches(&create_integers(&keys));
        let rows: Vec<_> = matches.iter().map(|entry| entry.row).collect();
        prop_assert_eq!(rows, list_expected_rows(&key_column, &keys));
        for entry in matches {
            prop_assert_eq!(Some(entry.value), key_column[entry.row as usize]);
            let value = (!copy.is_null(entry)).then(|| copy.get_value(entry));
            prop_assert_eq!(value, other_column[entry.row as usize]);
        }
    }

    #[test]
    fn string_index_and_copy_return_the_matching_rows(
        values in vec(option::of(vec(0..2_u8, 0..4)), 1..200),
        keys in vec(vec(0..2_u8, 0..4).prop_map(Some), 1..4),
    ) {
        let index = RowIndex::new(create_strings(&values));
        let copy = ColumnCopy::new(create_strings(&values), &index);
        let matches = index.list_matches(&create_strings(&keys));
        let rows: Vec<_> = matches.iter().map(|entry| entry.row).collect();
        prop_assert_eq!(rows, list_expected_rows(&values, &keys));
        for entry in matches {
            let expected = values[entry.row as usize].as_deref();
            prop_assert_eq!(Some(index.get_dictionary().get_string(entry.value)), expected);
            prop_assert_eq!(Some(copy.get_dictionary().get_string(copy.get_value(entry))), expected);
        }
    }
}

#[test]
fn copy_of_ascending_ids_takes_no_bits() {
    let keys: Vec<_> = (0..10_000).map(|row| Some(row * 7 % 100)).collect();
    let ids: Vec<_> = (0..10_000).map(|row| Some(5_000_000_000 + row * 1000)).collect();
    let index = RowIndex::new(create_integers(&keys));
    assert!(index.count_bytes() < 2 * keys.len());
    assert!(ColumnCopy::new(create_integers(&ids), &index).count_bytes() <= 16);
}

#[test]
fn dictionary_refuses_strings_above_its_limit() {
    let mut column = ColumnValues::new(2, 5);
    assert_eq!((column.encode_string(b"abc"), column.encode_string(b"def")), (Some(0), None));
}

#[test]
fn index_of_a_sorted_unique_column_takes_no_bits() {
    let ids: Vec<_> = (0..10_000).map(Some).collect();
    assert!(RowIndex::new(create_integers(&ids)).count_bytes() <= 32);
}

/// Returns the number of builds in a scan of row groups that have no indexes.
fn count_builds(credit: &Arc<BuildCredit>, keys: Range<u64>, bytes_per_row: u64) -> usize {
    let mut policy = ScanPolicy::new(credit.clone(), 4);
    let read_row_group = |&key: &u64| {
        let is_built = policy.admit_build(key, INTEGERS, ROW_COUNT, true)
            && policy.start_build(INTEGERS, ROW_COUNT);
        if is_built {
            policy.finish_build(key, INTEGERS, ROW_COUNT, ROW_COUNT * bytes_per_row);
        }
        policy.finish_row_group(&RowGroupWork::new(ROW_COUNT));
        is_built
    };
    keys.filter(read_row_group).count()
}

#[test]
fn third_scan_builds_as_many_entries_as_its_allowance_covers() {
    let list_counts = |bytes_per_row| {
        let credit = Arc::default();
        [(); 3].map(|()| count_builds(&credit, 0..100, bytes_per_row))
    };
    assert_eq!(list_counts(2), [0, 0, 10]);
    assert_eq!(list_counts(38), [0, 0, 1]);
}

#[test]
fn builds_that_never_save_anything_fall_to_two_percent() {
    let credit = Arc::default();
    let counts = [(); 5].map(|()| count_builds(&credit, 0..12_000, 2));
    // A build costs as much as three scans of its row group.
    assert!(counts[2] > 600 && (75..=85).contains(&counts[4]), "{counts:?}");
}

#[test]
fn evicted_entry_is_rebuilt_only_after_many_requests() {
    let credit = Arc::default();
    let scans: Vec<_> = (1..500).filter(|_| count_builds(&credit, 0..1, 2) == 1).collect();
    assert_eq!(scans, [3, 203, 403]);
}

#[test]
fn build_waits_for_blocks_only_after_many_requests() {
    let mut policy = ScanPolicy::new(Arc::default(), 4);
    assert_eq!((1..).find(|_| policy.admit_build(0, INTEGERS, ROW_COUNT, false)), Some(16));
}
