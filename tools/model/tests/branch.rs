//! A branch loses no object, a publish drops no commit, and each broken variant is caught.

use pailfs_model::branch::{self, BRANCH_IS_INTACT, BranchModel};
use pailfs_model::publication::{self, NO_COMMIT_IS_DROPPED, PARENT_IS_INTACT, PublicationModel};
use pailfs_model::{assert_correct, assert_violated};

#[test]
fn pins_are_correct() {
    println!("{} states", assert_correct(BranchModel { mutation: None }, 2));
}

#[test]
fn each_mutation_of_pins_is_caught() {
    use branch::Mutation::*;
    for mutation in [
        LeaseNotChecked,
        PinsListedBeforeLastLeases,
        DeletionsNotInvalidated,
        ParentIdNotChecked,
        PinsListedBeforeManifest,
        CreationNotCancelled,
        LostManifestReleasesPin,
        ReleaseNotChecked,
    ] {
        assert_violated(BranchModel { mutation: Some(mutation) }, BRANCH_IS_INTACT);
    }
}

#[test]
fn publication_is_correct() {
    println!("{} states", assert_correct(PublicationModel { mutation: None }, 2));
}

#[test]
fn each_mutation_of_publication_is_caught() {
    use publication::Mutation::*;
    for (mutation, property) in [
        (CheckIsNotAtomic, NO_COMMIT_IS_DROPPED),
        (CommitKeepsRecord, NO_COMMIT_IS_DROPPED),
        (OlderVersionAccepted, NO_COMMIT_IS_DROPPED),
        (IndexIsInstalled, PARENT_IS_INTACT),
    ] {
        assert_violated(PublicationModel { mutation: Some(mutation) }, property);
    }
}
