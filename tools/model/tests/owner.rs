//! The owner record fences without a manifest, and each broken variant is caught.

use pailfs_model::owner::{FENCED_COMMIT_FAILS, Mutation, OwnerModel, READER_MISSES_NO_COMMIT};
use pailfs_model::{assert_correct, assert_violated};

#[test]
fn owner_record_is_correct() {
    println!("{} states", assert_correct(OwnerModel { mutation: None }, 2));
}

#[test]
fn each_mutation_is_caught() {
    for (mutation, property) in [
        (Mutation::RecordNotAdvanced, FENCED_COMMIT_FAILS),
        (Mutation::RecordIsUnconditional, FENCED_COMMIT_FAILS),
        (Mutation::AncestryNotChecked, FENCED_COMMIT_FAILS),
        (Mutation::RecordNotAdvanced, READER_MISSES_NO_COMMIT),
        (Mutation::RecordNotRead, READER_MISSES_NO_COMMIT),
    ] {
        assert_violated(OwnerModel { mutation: Some(mutation) }, property);
    }
}
