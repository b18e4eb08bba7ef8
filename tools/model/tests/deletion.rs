//! A deletion harms no live volume, and each broken variant is caught.

use pailfs_model::deletion::{DeletionModel, LIVE_VOLUME_IS_INTACT, Mutation, NO_FALSE_ROLLBACK};
use pailfs_model::{assert_correct, assert_violated};

#[test]
fn deletion_is_correct() {
    println!("{} states", assert_correct(DeletionModel { mutation: None }, 2));
}

#[test]
fn each_mutation_is_caught() {
    for (mutation, property) in [
        (Mutation::TombstoneIsUnconditional, LIVE_VOLUME_IS_INTACT),
        (Mutation::ListingNotConfirmed, LIVE_VOLUME_IS_INTACT),
        (Mutation::SnapshotDeleteIsUnconditional, LIVE_VOLUME_IS_INTACT),
        (Mutation::VersionsRestart, NO_FALSE_ROLLBACK),
    ] {
        assert_violated(DeletionModel { mutation: Some(mutation) }, property);
    }
}
