//! Checks one correct protocol with larger bounds than the tests, and prints the state counts.

use std::time::Instant;

use pailfs_model::assert_correct;
use pailfs_model::commit::CommitModel;
use pailfs_model::flush::FlushModel;
use pailfs_model::lease::{CORRECT_ORDER, LeaseModel, Role};
use pailfs_model::reset::ResetModel;
use pailfs_model::sweep::SweepModel;

const THREAD_COUNT: usize = 8;

const COMMIT: CommitModel =
    CommitModel { writer_count: 4, sync_count: 1, history_limit: 2, mutation: None };
const FLUSH: FlushModel = FlushModel { object_count: 5, flush_count: 3, mutation: None };
const SWEEP: SweepModel = SweepModel { object_counts: [2, 2], mutation: None };
const LEASE: LeaseModel = LeaseModel {
    role: Role::Reader,
    version_count: 3,
    max_time: 3,
    collector_order: CORRECT_ORDER,
    mutation: None,
};

macro_rules! check_model {
    ($model:expr) => {{
        let (model, started_at) = ($model, Instant::now());
        let state_count = assert_correct(model, THREAD_COUNT);
        println!("{model:?}: {state_count} states in {:.1?}", started_at.elapsed());
    }};
}

fn main() -> Result<(), &'static str> {
    match std::env::args().nth(1).as_deref() {
        Some("commit") => check_model!(COMMIT),
        Some("flush") => check_model!(FLUSH),
        Some("sweep") => check_model!(SWEEP),
        Some("reset") => {
            for is_format_1 in [false, true] {
                check_model!(ResetModel { manifest_count: 5, is_format_1, mutation: None });
            }
        }
        Some("lease") => {
            check_model!(LEASE);
            check_model!(LeaseModel { role: Role::SnapshotCreator, ..LEASE });
            check_model!(LeaseModel { version_count: 2, max_time: 5, ..LEASE });
            check_model!(LeaseModel { role: Role::Writer, ..LEASE });
        }
        Some("snapshot") => {
            let role = Role::RetryingSnapshotCreator;
            check_model!(LeaseModel { role, version_count: 2, ..LEASE });
        }
        _ => return Err("expected one argument: commit, flush, sweep, reset, lease or snapshot"),
    }
    Ok(())
}
