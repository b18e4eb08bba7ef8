//! A reader without its lease returns the right bytes or an error, and each broken variant is caught.

use pailfs_model::outage::{
    CACHED_VERSION_ANSWERS, Mutation, OutageModel, REACHABLE_STORE_REQUIRES_LEASE,
    READ_HAS_CONTENT_OF_ITS_VERSION, VERSION_NEVER_DECREASES,
};
use pailfs_model::{assert_correct, assert_violated};

#[test]
fn outage_is_correct() {
    println!("{} states", assert_correct(OutageModel { mutation: None }, 2));
}

#[test]
fn each_mutation_is_caught() {
    for (mutation, property) in [
        (Mutation::CacheIgnoresHash, READ_HAS_CONTENT_OF_ITS_VERSION),
        (Mutation::MissingObjectIsHole, READ_HAS_CONTENT_OF_ITS_VERSION),
        (Mutation::LeaseNeverRequired, REACHABLE_STORE_REQUIRES_LEASE),
        (Mutation::LeaseAlwaysRequired, CACHED_VERSION_ANSWERS),
        (Mutation::NoFallback, CACHED_VERSION_ANSWERS),
        (Mutation::FallbackNotReplaced, VERSION_NEVER_DECREASES),
    ] {
        assert_violated(OutageModel { mutation: Some(mutation) }, property);
    }
}
