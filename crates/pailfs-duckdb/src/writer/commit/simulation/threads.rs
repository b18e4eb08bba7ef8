//! Tests the waits of [`CommitGate`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use pailfs_client::{Error, ErrorKind};

use super::Store;
use super::store::{ROWS_ENTRY, SyncFault};
use crate::file_names::WAL_SUFFIX;
use crate::files::DatabaseFiles;
use crate::writer::commit::machine::Pause;
use crate::writer::commit::{Access, CommitGate, FailureState, GroupKind, Outcome};

/// Runs `test` with a gate on which every call that has to wait fails.
fn run_with_interrupted_gate(test: impl FnOnce(&Arc<CommitGate>, &Store)) {
    let store = Store::default();
    let interrupt = |_| Err(Error::new(ErrorKind::Interrupted, "interrupted"));
    let gate = CommitGate::start(store.open_files(), interrupt);
    test(&gate, &store);
    gate.stop();
}

#[test]
fn delays_a_transaction_until_every_pause_has_ended() {
    run_with_interrupted_gate(|gate, _| {
        let _expired_pause = gate.pause_starts(Pause::Until(Instant::now()));
        let deadline = Instant::now() + Duration::from_secs(3600);
        for pause in [gate.pause_starts(Pause::Until(deadline)), gate.block_starts().unwrap()] {
            assert!(gate.enter_transaction(1, false).is_err());
            assert!(gate.enter_transaction(1, true).is_err());
            drop(pause);
        }
        assert!(gate.enter_transaction(1, false).is_ok());
    });
}

#[test]
fn exempts_only_tasks_from_a_pause_of_clients() {
    run_with_interrupted_gate(|gate, _| {
        let pause = gate.pause_starts(Pause::Clients);
        assert!(gate.enter_transaction(1, true).is_ok());
        assert!(gate.enter_transaction(1, false).is_err());
        drop(pause);
        assert!(gate.enter_transaction(1, false).is_ok());
    });
}

#[test]
fn blocks_starts_only_once_each_entered_transaction_has_its_snapshot() {
    run_with_interrupted_gate(|gate, _| {
        for is_inside_task in [false, true] {
            let start = gate.enter_transaction(1, is_inside_task).unwrap();
            assert!(gate.block_starts().is_err());
            drop((start, gate.enter_transaction(2, is_inside_task).unwrap()));
            assert!(gate.block_starts().is_ok());
        }
    });
}

#[test]
fn grants_one_commit_permit_and_forgets_an_interrupted_waiter() {
    run_with_interrupted_gate(|gate, _| {
        let permit = gate.lock_commits(Access::Rows).unwrap();
        assert!(gate.lock_commits(Access::Rows).is_err());
        assert!(gate.lock_commits(Access::Exclusive).is_err());
        drop(permit);
        assert!(gate.lock_commits(Access::Rows).is_ok());
    });
}

#[test]
fn admits_only_row_commits_during_an_index_build() {
    run_with_interrupted_gate(|gate, _| {
        let build = gate.lock_commits(Access::Exclusive).unwrap();
        let waiters = [Access::Rollback, Access::Exclusive]
            .map(|access| gate.request_permit(access).unwrap());
        assert!(gate.lock_commits(Access::Rows).is_err());
        build.begin_index_build();
        assert!(waiters.iter().all(|waiter| waiter.poll_grant().is_err()));
        let rows = gate.lock_commits(Access::Rows).unwrap();
        drop(build);
        assert!(!gate.has_index_build() && waiters[0].poll_grant().is_err());
        drop(rows);
        assert!(gate.lock_commits(Access::Rows).is_err());
        for waiter in waiters {
            assert_eq!(waiter.poll_grant(), Ok(true));
        }
    });
}

#[test]
fn only_a_rollback_passes_an_exclusive_request() {
    run_with_interrupted_gate(|gate, store| {
        let exclusive_permit = gate.request_permit(Access::Exclusive).unwrap();
        assert!(gate.lock_commits(Access::Rows).is_err());
        assert!(gate.lock_commits_for_rollback().is_some());
        assert_eq!(exclusive_permit.poll_grant(), Ok(true));
        store.record_failure(Error::new(ErrorKind::Storage, "failed"));
        std::thread::scope(|scope| {
            let rollback = scope.spawn(|| gate.lock_commits_for_rollback().is_some());
            assert!(!rollback.is_finished());
            drop(exclusive_permit);
            assert!(rollback.join().unwrap());
        });
    });
}

#[test]
fn reports_ended_transactions_and_interrupts() {
    run_with_interrupted_gate(|gate, _| {
        let mut seen_count = 0;
        gate.record_transaction_end(1, false);
        assert!(gate.wait_for_transaction_end(&mut seen_count, Duration::ZERO).is_err());
        assert_eq!(seen_count, 1);
    });
}

#[test]
fn interrupted_member_leaves_the_writer_to_the_others() {
    run_with_interrupted_gate(|gate, store| {
        // The sync cannot start before this is released.
        let permit = gate.lock_commits(Access::Rows).unwrap();
        gate.record_changes(GroupKind::SharedCommits);
        let mut member = gate.join_group(1);
        assert!(matches!(member.wait_for_outcome(), Outcome::Unknown(_)));
        assert_eq!(store.check_failure(), Ok(()));
        drop(permit);
        while gate.wait_for_unsaved_group().is_err() {}
        assert_eq!(gate.get_unsaved_group_id(), 1);
    });
}

#[test]
fn panic_of_a_sync_ends_the_writer_and_the_wait_of_its_members() {
    let store = Store::default();
    let files = store.open_files();
    let gate = CommitGate::start(files.clone(), |_| Ok(()));
    store.0.lock().sync_fault = Some(SyncFault::Panic);
    let permit = gate.lock_commits(Access::Rows).unwrap();
    let wal = files.clone().open_file(WAL_SUFFIX, true).unwrap().unwrap();
    let deferral = files.defer_syncs();
    wal.append(&[ROWS_ENTRY, 1]).and_then(|()| wal.sync()).unwrap();
    gate.record_changes(GroupKind::SingleCommit);
    let mut member = gate.join_group(1);
    drop((deferral, permit));
    assert!(matches!(member.wait_for_outcome(), Outcome::Unknown(_)));
    assert!(store.check_failure().unwrap_err().message.contains("panicked"));
    gate.stop();
}
