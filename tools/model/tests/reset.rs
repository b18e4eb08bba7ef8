//! The reset commit is correct in both formats, and each broken variant is caught.

use pailfs_model::reset::{COUNTERS_INCREASE, Mutation, REFERENCED_OBJECTS_EXIST, ResetModel};
use pailfs_model::{assert_correct, assert_violated};

const MODEL: ResetModel = ResetModel { manifest_count: 4, is_format_1: false, mutation: None };

#[test]
fn reset_is_correct_in_both_formats() {
    for is_format_1 in [false, true] {
        println!("{} states", assert_correct(ResetModel { is_format_1, ..MODEL }, 2));
    }
}

#[test]
fn each_mutation_is_caught() {
    for (mutation, is_format_1, property) in [
        (Mutation::RetiredObjectReferenced, false, REFERENCED_OBJECTS_EXIST),
        (Mutation::ResetIgnoredByCollector, false, REFERENCED_OBJECTS_EXIST),
        (Mutation::Format1NotCopied, true, REFERENCED_OBJECTS_EXIST),
        (Mutation::CountersNotSkipped, false, COUNTERS_INCREASE),
        (Mutation::CountersNotSkipped, true, REFERENCED_OBJECTS_EXIST),
        (Mutation::OnlyLiveObjectsRecorded, false, REFERENCED_OBJECTS_EXIST),
        (Mutation::SourceNotLeased, false, REFERENCED_OBJECTS_EXIST),
    ] {
        println!("{mutation:?}");
        assert_violated(ResetModel { is_format_1, mutation: Some(mutation), ..MODEL }, property);
    }
}
