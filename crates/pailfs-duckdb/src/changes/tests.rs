use std::collections::BTreeSet;

use super::log::MAX_STEP_COUNT;
use super::*;
use crate::database_file::compute_checksum;
use crate::version_series::SERIES_LENGTH;

fn create_names(names: &[&str]) -> BTreeSet<String> {
    names.iter().map(|&name| name.to_owned()).collect()
}

/// Returns the log of a reader that has opened version 10, with the tables `a` and `b`.
fn create_log() -> ChangeLog {
    let log = ChangeLog::default();
    let step = Step { end_version: 10, first_covered_version: 10, ..Step::default() };
    log.add_step(step, Some(create_names(&["a", "b"])));
    log
}

fn add_change(log: &ChangeLog, version: u64, table: &str) {
    let step = Step {
        start_version: version - 1,
        end_version: version,
        is_continuous: true,
        tables: [(table.to_owned(), version)].into(),
        ..Step::default()
    };
    log.add_step(step, None);
}

fn find_tables(log: &ChangeLog, after_version: u64) -> Option<BTreeSet<String>> {
    log.find_change(after_version).map(|change| change.tables.expect("the names are known"))
}

fn has_unknown_tables(log: &ChangeLog, after_version: u64) -> bool {
    log.find_change(after_version).is_some_and(|change| change.tables.is_none())
}

#[test]
fn reports_the_tables_that_changed_after_a_version() {
    let log = create_log();
    add_change(&log, 11, "a");
    add_change(&log, 12, "c");
    assert_eq!(find_tables(&log, 12), None);
    assert_eq!(find_tables(&log, 11), Some(create_names(&["c"])));
    assert_eq!(find_tables(&log, 10), Some(create_names(&["a", "c"])));
    assert_eq!(find_tables(&log, 0), Some(create_names(&["a", "b", "c"])));
    assert!(has_unknown_tables(&log, 9) && has_unknown_tables(&log, SERIES_LENGTH + 11));
}

#[test]
fn a_gap_names_the_tables_that_it_has_dropped() {
    let log = create_log();
    let step =
        Step { start_version: 10, end_version: 20, first_covered_version: 20, ..Step::default() };
    log.add_step(step, Some(create_names(&["a"])));
    assert_eq!(find_tables(&log, 10), Some(create_names(&["a", "b"])));
    assert!(has_unknown_tables(&log, 15));
    assert_eq!(find_tables(&log, 20), None);
}

#[test]
fn a_gap_names_no_table_unless_both_of_its_ends_were_listed() {
    let log = create_log();
    for (start_version, names) in [(10, None), (20, Some(["a"])), (30, Some(["c"]))] {
        let end_version = start_version + 10;
        let step = Step {
            start_version,
            end_version,
            first_covered_version: end_version,
            ..Step::default()
        };
        log.add_step(step, names.map(|names| create_names(&names)));
    }
    assert!(has_unknown_tables(&log, 10) && has_unknown_tables(&log, 20));
    assert_eq!(find_tables(&log, 30), Some(create_names(&["a", "b", "c"])));
}

#[test]
fn a_step_across_writers_covers_only_its_ends() {
    let log = create_log();
    let step = Step { start_version: 10, end_version: 20, is_continuous: true, ..Step::default() };
    log.add_step(Step { first_covered_version: 20, ..step }, None);
    assert_eq!(find_tables(&log, 10), None);
    assert!(has_unknown_tables(&log, 15));
}

#[test]
fn merged_steps_keep_the_last_version_of_each_table() {
    let log = create_log();
    add_change(&log, 11, "a");
    (12..12 + 2 * MAX_STEP_COUNT as u64).for_each(|version| add_change(&log, version, "b"));
    assert_eq!(find_tables(&log, 10), Some(create_names(&["a", "b"])));
    assert_eq!(find_tables(&log, 11), Some(create_names(&["b"])));
}

/// Returns the three headers of a file whose newest one has the summary of `tracker`.
fn create_headers(tracker: &CommitTracker) -> Vec<u8> {
    let mut header = vec![0; 4096];
    header[8] = 1;
    assert_eq!(tracker.add_summary(&header), None, "the checksum is invalid, as in ciphertext");
    let checksum = compute_checksum(&header);
    header[..8].copy_from_slice(&checksum);
    let mut headers = vec![0; 8192];
    headers[8..12].copy_from_slice(b"DUCK");
    headers.extend(tracker.add_summary(&header).unwrap());
    headers
}

fn read_summary(tracker: &CommitTracker) -> CheckpointSummary {
    CheckpointSummary::parse(&create_headers(tracker)).unwrap()
}

fn record_commit(tracker: &CommitTracker, table: &str) {
    tracker.record_commit(CommitChanges { tables: create_names(&[table]), ..Default::default() });
}

#[test]
fn a_summary_has_unsaved_commits_and_covers_only_the_tables_that_fit() {
    let tracker = CommitTracker::new(7, 10, None);
    record_commit(&tracker, "a");
    let summary = read_summary(&tracker);
    assert_eq!((summary.first_covered_version, summary.tables), (10, vec![("a".into(), u64::MAX)]));
    tracker.record_sync(|| Some(11));
    for version in 12..1000 {
        record_commit(&tracker, &format!("table_{version}"));
        tracker.record_sync(|| Some(version));
    }
    for _ in 0..2 {
        let CheckpointSummary { first_covered_version, tables, .. } = read_summary(&tracker);
        let versions: Vec<u64> = tables.iter().rev().map(|&(_, version)| version).collect();
        assert!(versions.len() > 100);
        assert_eq!(versions, Vec::from_iter(first_covered_version + 1..1000));
    }
}

#[test]
fn the_next_writer_dates_inherited_commits_by_its_open() {
    let first = CommitTracker::new(7, 10, None);
    record_commit(&first, "a");
    let summary = read_summary(&CommitTracker::new(8, 12, Some(read_summary(&first))));
    assert_eq!((summary.writer_id, summary.first_covered_version), (8, 10));
    assert_eq!(summary.tables, vec![("a".into(), 12)]);
}

#[test]
fn a_summary_dates_a_commit_that_changes_no_table() {
    let tracker = CommitTracker::new(7, 10, None);
    let has_no_commit_after =
        |version| super::is_checkpoint_of_version(&create_headers(&tracker), 7, version);
    assert!(has_no_commit_after(10) && !has_no_commit_after(9));
    tracker.record_commit(CommitChanges::default());
    assert!(!has_no_commit_after(1000));
    tracker.record_sync(|| Some(11));
    assert!(has_no_commit_after(11) && !has_no_commit_after(10));
    assert!(!super::is_checkpoint_of_version(&create_headers(&tracker), 8, 11));
}

#[test]
fn a_summary_is_ignored_in_any_other_header() {
    let headers = create_headers(&CommitTracker::new(7, 10, None));
    for offset in 8192 + 8..headers.len() {
        let mut changed = headers.clone();
        changed[offset] ^= 2;
        assert_eq!(CheckpointSummary::parse(&changed), None, "offset {offset}");
    }
    let mut with_newer_header = headers;
    with_newer_header[4096 + 8] = 2;
    assert_eq!(CheckpointSummary::parse(&with_newer_header), None);
}
