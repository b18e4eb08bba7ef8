//! The owner record fences without a manifest, and each broken variant is caught.

use pailfs_model::owner::{FENCED_COMMIT_FAILS, Mutation, OwnerModel};
use pailfs_model::{assert_correct, assert_violated};

#[test]
fn owner_record_is_correct() {
    println!("{} states", assert_correct(OwnerModel { mutation: None }, 2));
}

#[test]
fn each_mutation_is_caught() {
    for mutation in
        [Mutation::RecordNotRead, Mutation::RecordIsUnconditional, Mutation::EpochNotConfirmed]
    {
        assert_violated(OwnerModel { mutation: Some(mutation) }, FENCED_COMMIT_FAILS);
    }
}
