//! A replica and its successor lose nothing, its staleness is true, and each broken variant is caught.

use pailfs_model::lag::{self, CONFIRMATION_IS_TRUE, LagModel};
use pailfs_model::replication::{
    Mutation, NO_FOREIGN_VERSION, REPLICA_HAS_NO_WRITER, REPLICA_IS_INTACT, REPLICA_ONLY_ADVANCES,
    ReplicationModel, SUCCESSOR_IS_INTACT,
};
use pailfs_model::series::{self, NO_REPLACED_ANSWER, SeriesModel};
use pailfs_model::{assert_correct, assert_violated};

#[test]
fn replication_is_correct() {
    println!("{} states", assert_correct(ReplicationModel { mutation: None }, 2));
}

#[test]
fn each_mutation_of_the_replication_is_caught() {
    for (mutation, property) in [
        (Mutation::CommitIsUnconditional, SUCCESSOR_IS_INTACT),
        (Mutation::SourceReadBeforeTakeover, REPLICA_ONLY_ADVANCES),
        (Mutation::HistoryNotChecked, REPLICA_ONLY_ADVANCES),
        (Mutation::ExpiryIgnored, REPLICA_IS_INTACT),
        (Mutation::WriterNotRefused, REPLICA_HAS_NO_WRITER),
        (Mutation::PromotionNotChecked, SUCCESSOR_IS_INTACT),
        (Mutation::RetryIsNewProcess, SUCCESSOR_IS_INTACT),
        (Mutation::PromotionKeepsSeries, NO_FOREIGN_VERSION),
    ] {
        assert_violated(ReplicationModel { mutation: Some(mutation) }, property);
    }
}

#[test]
fn lag_is_correct() {
    println!("{} states", assert_correct(LagModel { mutation: None }, 2));
}

#[test]
fn each_mutation_of_the_lag_is_caught() {
    use lag::Mutation::*;
    for mutation in
        [RecordIsUnconditional, PutIsAssumedPrompt, VersionNotCompared, RecordConfirmsItself]
    {
        assert_violated(LagModel { mutation: Some(mutation) }, CONFIRMATION_IS_TRUE);
    }
}

#[test]
fn series_is_correct() {
    println!("{} states", assert_correct(SeriesModel { mutation: None }, 2));
}

#[test]
fn each_mutation_of_the_series_is_caught() {
    use series::Mutation::*;
    for mutation in [MarkIgnored, FollowerDoesNotWait, SeriesNotCompared] {
        assert_violated(SeriesModel { mutation: Some(mutation) }, NO_REPLACED_ANSWER);
    }
}
