//! Each race of branches, for a range of seeds.

use std::collections::BTreeSet;

use pailfs_simulation::{BranchRace, run_branch_race};

const SEED_COUNT: u64 = 100;
const BOTH_OUTCOMES: &[&str] = &["intact branch", "absent branch"];

fn run_race(race: BranchRace, required_events: &[&str]) {
    let mut events = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        events.extend(run_branch_race(race, seed).coverage.into_keys());
    }
    for event in required_events {
        assert!(events.contains(*event), "no seed has reached {event:?}");
    }
}

#[test]
fn creation_races_with_collection() {
    run_race(BranchRace::CreationAndCollection, BOTH_OUTCOMES);
}

#[test]
fn creation_races_with_a_paused_collector() {
    run_race(BranchRace::PausedCollector, &["intact branch"]);
}

#[test]
fn creation_races_with_the_recreation_of_its_parent() {
    run_race(BranchRace::CreationAndParentDeletion, BOTH_OUTCOMES);
}

#[test]
fn creation_races_with_a_paused_deletion_of_its_parent() {
    run_race(BranchRace::PausedParentDeletion, BOTH_OUTCOMES);
}

#[test]
fn recreation_races_with_a_paused_deletion_of_the_branch() {
    run_race(BranchRace::PausedBranchDeletion, &["intact branch"]);
}

#[test]
fn lost_manifest_keeps_the_pin() {
    run_race(BranchRace::LostManifest, &["intact branch"]);
}

#[test]
fn publication_races_with_commits() {
    run_race(BranchRace::Publication, &[]);
}

#[test]
fn nested_branches_stay_intact() {
    run_race(BranchRace::NestedBranches, &[]);
}
