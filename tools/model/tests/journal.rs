//! The commit journal is correct, and each broken variant is caught.

use pailfs_model::journal::{JournalModel, Mutation, OPENED_VERSION_IS_INTACT, WINDOW_HAS_NO_GAP};
use pailfs_model::{assert_correct, assert_violated};

#[test]
fn journal_is_correct() {
    println!("{} states", assert_correct(JournalModel { mutation: None }, 2));
}

#[test]
fn each_mutation_is_caught() {
    for (mutation, property) in [
        (Mutation::EntriesOmittedEarly, WINDOW_HAS_NO_GAP),
        (Mutation::EntriesLostInTakeover, WINDOW_HAS_NO_GAP),
        (Mutation::PlannedStartUsed, OPENED_VERSION_IS_INTACT),
        (Mutation::LeasesBeforeSummary, OPENED_VERSION_IS_INTACT),
        (Mutation::LeasesBeforeManifest, OPENED_VERSION_IS_INTACT),
        (Mutation::StartLowered, WINDOW_HAS_NO_GAP),
        (Mutation::ReaderCheckSkipped, OPENED_VERSION_IS_INTACT),
        (Mutation::LateSegmentTrusted, OPENED_VERSION_IS_INTACT),
        (Mutation::OtherVolumeRead, OPENED_VERSION_IS_INTACT),
        (Mutation::OtherVolumeSwept, WINDOW_HAS_NO_GAP),
    ] {
        println!("{mutation:?}");
        assert_violated(JournalModel { mutation: Some(mutation) }, property);
    }
}
