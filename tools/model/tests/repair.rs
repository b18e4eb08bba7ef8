//! A repair of a lost manifest discards no commit, and each broken variant is caught.

use pailfs_model::repair::{Mutation, NO_COMMIT_IS_DISCARDED, RepairModel};
use pailfs_model::{assert_correct, assert_violated};

#[test]
fn repair_is_correct() {
    println!("{} states", assert_correct(RepairModel { mutation: None }, 2));
}

#[test]
fn each_mutation_is_caught() {
    for mutation in [
        Mutation::CommitPrecedesLease,
        Mutation::LeaseAlwaysReleased,
        Mutation::ExpiredLeaseAlwaysDeleted,
        Mutation::ReplacedLeaseAlwaysDeleted,
    ] {
        assert_violated(RepairModel { mutation: Some(mutation) }, NO_COMMIT_IS_DISCARDED);
    }
}
