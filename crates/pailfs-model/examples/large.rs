//! Checks the correct protocols with larger bounds than the tests, and prints the state counts.

use std::time::Instant;

use pailfs_model::assert_correct;
use pailfs_model::commit::CommitModel;
use pailfs_model::flush::FlushModel;
use pailfs_model::lease::{CORRECT_ORDER, LeaseModel, Role};
use pailfs_model::sweep::SweepModel;

const THREAD_COUNT: usize = 8;

macro_rules! check_model {
    ($model:expr) => {
        let (model, started_at) = ($model, Instant::now());
        let state_count = assert_correct(model, THREAD_COUNT);
        println!("{model:?}: {state_count} states in {:.1?}", started_at.elapsed());
    };
}

fn main() {
    check_model!(CommitModel { writer_count: 4, sync_count: 1, history_limit: 2, mutation: None });
    check_model!(FlushModel { object_count: 5, flush_count: 3, mutation: None });
    check_model!(SweepModel { object_counts: [2, 2], mutation: None });
    for role in [Role::Reader, Role::Writer, Role::SnapshotCreator] {
        check_model!(LeaseModel {
            role,
            version_count: 3,
            max_time: 4,
            collector_order: CORRECT_ORDER,
            checks_unacknowledged_snapshots: false,
            mutation: None,
        });
    }
}
