//! Seeds whose last reader is cut off for six lease durations, or for less than an outage.

use pailfs_simulation::{FIRST_DORMANCY_SEED, run_seeds};

#[test]
fn seeds_reach_reads_after_the_lease() {
    let summary = run_seeds(600..720, 4, 1);
    assert!(summary.failures.is_empty(), "failures by seed: {:#?}", summary.failures);
    for event in [
        "cached read after the lease",
        "uncached read after the lease",
        "fallback during an outage",
        "short failure of an idle reader",
    ] {
        assert!(summary.coverage.contains_key(event), "no seed reached {event:?}");
    }
}

#[test]
fn a_short_failure_gives_a_dormant_reader_no_old_version() {
    let summary = run_seeds(FIRST_DORMANCY_SEED + 600..FIRST_DORMANCY_SEED + 640, 4, 1);
    assert!(summary.failures.is_empty(), "failures by seed: {:#?}", summary.failures);
    assert!(summary.coverage.contains_key("short failure of a dormant reader"));
}
