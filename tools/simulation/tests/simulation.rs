//! The quick set of seeds, and the seeds that have failed in the past.

mod branch_races;

use pailfs_simulation::{
    FIRST_DORMANCY_SEED, JournalRace, run_journal_race, run_journal_space, run_late_restore_point,
    run_replication, run_seeds, run_simulation,
};

const QUICK_SEED_COUNT: u64 = 600;

/// A change to the product or to the scenario changes the run of a seed, so each bug also has a
/// mutation in `scripts/test-mutations`.
const REGRESSION_SEEDS: &[u64] =
    &[0, 1, 2, 4, 7, 99, 204, 248, 469, 2321, 19179, 19408, 21612, 21622, 39584, 57786, 65739];

/// The quick set must reach each of these, or its checks would prove nothing about them.
const REQUIRED_EVENTS: &[&str] = &[
    "chunk table",
    "object table",
    "full merge",
    "partial merge",
    "flush below a newer layer",
    "flush shared with a sync",
    "inline object",
    "inherited inline object",
    "compaction",
    "compaction of an inherited object",
    "delete of a retired object",
    "delete of an older orphan",
    "delete of an orphan of the current epoch",
    "standalone delete",
    "segment",
    "segment that lands after its expiry",
    "delete of a segment",
    "expiry of a commit",
    "commit read",
    "expired commit read under a lease",
    "repair of tables",
    "repair that names a loss",
    "restore of a damaged volume",
    "reset of a lost manifest",
    "interrupted recovery",
    "reader that follows a recovery",
    "named snapshot",
    "named snapshot read",
    "restore point",
    "restore point read",
    "pinned restore point",
    "restore point completed by a fenced writer",
    "delete of a restore point",
    "takeover",
    "takeover that skips versions",
    "takeover from a busy writer",
    "failover after a death",
    "failover after a close",
    "lost takeover",
    "no takeover after Outage",
    "no takeover after WriteOutage",
    "no takeover after Throttling",
    "idle publish",
    "idle publish without an empty file",
    "version shared by several syncs",
    "fenced sync",
    "sync overlapping a takeover",
    "sync with an unknown outcome",
    "failed read of an expired snapshot",
    "stale snapshot during an outage",
    "step of the store's clock",
    "backward step of the store's clock",
    "release of a lease with a request in flight",
    "read refused after a takeover",
    "upgrade",
    "change of the settings",
    "reader refused without a minimum age",
    "superseded snapshot read without a lease",
    "failed read beyond the minimum age",
];

#[test]
fn quick_seeds_pass_and_reach_every_code_path() {
    let thread_count = std::thread::available_parallelism().unwrap().get().min(8);
    let summary = run_seeds(0..QUICK_SEED_COUNT, thread_count, 1);
    assert!(summary.failures.is_empty(), "failures by seed: {:#?}", summary.failures);
    for event in REQUIRED_EVENTS {
        assert!(summary.coverage.contains_key(*event), "no seed reached {event:?}");
    }
}

#[test]
fn seeds_with_dormancy_pass() {
    let summary = run_seeds(FIRST_DORMANCY_SEED..FIRST_DORMANCY_SEED + 200, 4, 1);
    assert!(summary.failures.is_empty(), "failures by seed: {:#?}", summary.failures);
    for event in ["wake with a lease", "wake without a lease", "failover after a death"] {
        assert!(summary.coverage.contains_key(event), "no seed reached {event:?}");
    }
}

#[test]
fn wait_that_outlasts_the_dormancy_timeout_keeps_its_lease() {
    let summary = run_seeds(FIRST_DORMANCY_SEED + 1150..FIRST_DORMANCY_SEED + 1260, 4, 1);
    assert!(summary.failures.is_empty(), "failures by seed: {:#?}", summary.failures);
}

#[test]
fn regression_seeds_pass() {
    for &seed in REGRESSION_SEEDS {
        println!("seed {seed}");
        run_simulation(seed, false);
    }
}

#[test]
fn fenced_writer_completes_no_restore_point_that_lacks_objects() {
    let reports: Vec<_> = (0..40).map(run_late_restore_point).collect();
    let event = "restore point refused to a fenced writer";
    assert!(reports.iter().any(|report| report.coverage.contains_key(event)));
}

#[test]
fn a_seed_determines_its_run() {
    let reports: Vec<_> = (0..20).map(|seed| run_simulation(seed, false)).collect();
    for (seed, report) in (0..).zip(&reports) {
        assert_eq!(run_simulation(seed, false), *report, "seed {seed}");
    }
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
}

#[test]
fn replica_equals_its_source_through_faults() {
    let seed_count = std::env::var("PAILFS_REPLICATION_SEEDS").map_or(Ok(60), |text| text.parse());
    let mut events = std::collections::BTreeSet::new();
    for index in 0..seed_count.expect("PAILFS_REPLICATION_SEEDS is a number") {
        let seed = index + if index % 4 == 3 { FIRST_DORMANCY_SEED } else { 0 };
        println!("seed {seed}");
        events.extend(run_replication(seed).coverage.into_keys());
    }
    for name in ["fresh replica", "stale replica during an outage", "Promotion", "SourceRollback"] {
        assert!(events.contains(name), "no seed has reached {name:?}");
    }
}

/// Runs `race` with many seeds, which must reach each of `expected_events`.
fn check_journal_race(race: JournalRace, expected_events: &[&str]) {
    let reports: Vec<_> = (0..100).map(|seed| run_journal_race(seed, race)).collect();
    for event in expected_events {
        assert!(reports.iter().any(|report| report.coverage.contains_key(*event)), "{event}");
    }
}

#[test]
fn commit_that_expires_during_its_open_is_refused_or_intact() {
    let events = ["expired commit refused", "expired commit read under a lease"];
    check_journal_race(JournalRace::ExpiryDuringOpen, &events);
}

#[test]
fn paused_collector_keeps_a_commit_that_is_opened_meanwhile() {
    let events = ["expired commit refused", "expired commit read under a lease"];
    check_journal_race(JournalRace::OpenDuringCollection, &events);
}

#[test]
fn late_segment_is_refused_and_swept() {
    check_journal_race(JournalRace::LateSegment, &["expired commit refused"]);
}

#[test]
fn journal_of_a_deleted_volume_does_not_affect_the_next() {
    let events = ["commits read beside the segments of a deleted volume"];
    check_journal_race(JournalRace::Recreation, &events);
}

#[test]
fn journal_keeps_its_window_within_the_space_bound() {
    for seed in 0..3 {
        run_journal_space(seed);
    }
}
