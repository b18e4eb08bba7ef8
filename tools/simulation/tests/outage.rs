//! Seeds whose last reader is cut off for six lease durations.

use pailfs_simulation::run_seeds;

#[test]
fn seeds_reach_reads_after_the_lease() {
    let summary = run_seeds(600..720, 4, 1);
    assert!(summary.failures.is_empty(), "failures by seed: {:#?}", summary.failures);
    for event in [
        "cached read after the lease",
        "uncached read after the lease",
        "fallback during an outage",
    ] {
        assert!(summary.coverage.contains_key(event), "no seed reached {event:?}");
    }
}
