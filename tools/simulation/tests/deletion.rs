//! Volumes at one URL are deleted and created again, while earlier requests are still in flight.

use pailfs_simulation::run_deletions;

const SEED_COUNT: u64 = 300;

#[test]
fn next_volume_loses_nothing() {
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        assert!(run_deletions(seed).coverage.contains_key("deletion of a volume"));
    }
}
