//! Each object of a small volume with history is deleted, and corrupted. `repair` or `restore` then
//! gives a volume that verifies and takes further syncs, or names what is lost.

use std::collections::BTreeSet;
use std::ops::Range;

use pailfs_simulation::DamageKind::{Corrupt, Delete};
use pailfs_simulation::RecoveryMethod::{Repair, Restore};
use pailfs_simulation::{Report, run_damage_case};

const OBJECT_COUNTS: Range<usize> = 25..36;
/// More than the 1,024 syncs that a writer can make without a flush.
const SYNC_COUNT: u64 = 2000;
/// One volume can lack a kind of object, such as a log object that has no other copy.
const MAX_VOLUME_COUNT: usize = 5;
const REQUIRED_EVENTS: [&str; 4] = [
    "repair of manifest",
    "repair of tables",
    "repair that names a loss",
    "restore of a damaged volume",
];

/// Whether the volume of `seed` has `OBJECT_COUNTS` objects, and tables in both indexes.
fn has_suitable_volume(&seed: &u64) -> bool {
    let run_case = |index| run_damage_case(seed, index, Delete, Repair, 1);
    let has_tables = |report: Report| {
        ["chunk table", "object table"].iter().all(|name| report.coverage.contains_key(*name))
    };
    run_case(OBJECT_COUNTS.end).is_none() && run_case(OBJECT_COUNTS.start).is_some_and(has_tables)
}

/// Runs both kinds of damage and both methods on each object of the volume of `seed`.
fn run_all_cases(seed: u64) -> Vec<Report> {
    let variants = [(Delete, Repair), (Delete, Restore), (Corrupt, Repair), (Corrupt, Restore)];
    std::thread::scope(|scope| {
        let threads = variants.map(|(kind, method)| {
            let run_case = move |index| run_damage_case(seed, index, kind, method, SYNC_COUNT);
            scope.spawn(move || Vec::from_iter((0..).map_while(run_case)))
        });
        threads.into_iter().flat_map(|thread| thread.join().expect("each case passes")).collect()
    })
}

#[test]
fn each_damaged_object_is_repaired_or_named() {
    let mut missing_events = BTreeSet::from(REQUIRED_EVENTS);
    for seed in (0..).filter(has_suitable_volume).take(MAX_VOLUME_COUNT) {
        println!("seed {seed}");
        for report in run_all_cases(seed) {
            missing_events.retain(|event| !report.coverage.contains_key(*event));
        }
        if missing_events.is_empty() {
            return;
        }
    }
    panic!("no case reached {missing_events:?}");
}
