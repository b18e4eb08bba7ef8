//! Seeded tests of the follower, with a simulated clock, daemon and host.
//!
//! One thread runs everything. A request that waits runs a round of the background thread. Further
//! requests arrive during each open, and are cancelled if they would have to wait.

mod daemon;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use pailfs_client::{DaemonCommand, DaemonRole, Error, ErrorKind, Result};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::daemon::{DATABASE, Daemon};
use super::replica_limit::LONG_TRANSACTION_DURATION;
use super::warm_up::MAX_PRELOAD_STALENESS;
use super::worker::Worker;
use super::{Follower, Hold, Pin, ReplicaFiles, ReplicaHost};
use crate::AttachOptions;

const SEED_COUNT: u64 = 30;
const RUN_DURATION: Duration = Duration::from_secs(300);
const PROMISED_STALENESS: Duration = Duration::from_secs(15);
const MAX_REPLICAS: usize = 4;

thread_local! {
    static SIMULATION: RefCell<Option<Rc<Simulation>>> = const { RefCell::new(None) };
}

struct Simulation {
    daemon: Arc<Mutex<Daemon>>,
    max_open_seconds: u64,
    random: RefCell<StdRng>,
    follower: RefCell<Option<Arc<Follower>>>,
    /// `None` during a round.
    worker: RefCell<Option<Worker>>,
    is_request_in_open: Cell<bool>,
    is_request_cancelled: Cell<bool>,
    replicas: RefCell<BTreeMap<u64, Arc<ReplicaFiles>>>,
    revoked_ids: RefCell<BTreeSet<u64>>,
    transactions: RefCell<Vec<Pin>>,
    highest_version: Cell<u64>,
    cancelled_count: Cell<u64>,
}

fn get_simulation() -> Rc<Simulation> {
    SIMULATION.with_borrow(Clone::clone).unwrap()
}

pub(super) fn read_clock() -> Duration {
    get_simulation().daemon.lock().now
}

pub(super) fn wait_for_notification<T>(_: &Condvar, guard: &mut MutexGuard<T>, timeout: Duration) {
    let simulation = get_simulation();
    if simulation.is_request_in_open.get() {
        simulation.is_request_cancelled.set(true);
    } else if !MutexGuard::unlocked(guard, || simulation.run_round()) {
        simulation.daemon.lock().now += timeout;
    }
}

fn check_interrupt(waited: Duration) -> Result<()> {
    assert!(waited < Duration::from_secs(120), "a request has waited for {waited:?}");
    let is_cancelled = SIMULATION.with_borrow(|simulation| {
        simulation.as_ref().is_some_and(|it| it.is_request_cancelled.take())
    });
    if is_cancelled { Err(Error::new(ErrorKind::Interrupted, "cancelled")) } else { Ok(()) }
}

impl Simulation {
    fn start(seed: u64, max_open_seconds: u64) -> (Rc<Self>, Arc<Follower>) {
        let (daemon, socket) = Daemon::start(seed, Duration::from_secs(1000), RUN_DURATION);
        let simulation = Rc::new(Self {
            daemon,
            max_open_seconds,
            random: RefCell::new(StdRng::seed_from_u64(!seed)),
            follower: RefCell::default(),
            worker: RefCell::default(),
            is_request_in_open: Cell::default(),
            is_request_cancelled: Cell::default(),
            replicas: RefCell::default(),
            revoked_ids: RefCell::default(),
            transactions: RefCell::default(),
            highest_version: Cell::default(),
            cancelled_count: Cell::default(),
        });
        SIMULATION.set(Some(simulation.clone()));
        let follower = Follower::connect(create_options(socket), check_interrupt).unwrap();
        simulation.follower.replace(Some(follower.clone()));
        simulation.worker.replace(Some(Worker::new(follower.clone(), Box::new(Host))));
        (simulation, follower)
    }

    /// Returns false if the caller is itself in a round.
    fn run_round(&self) -> bool {
        let Some(mut worker) = self.worker.take() else { return false };
        assert!(worker.run_round());
        self.worker.replace(Some(worker));
        true
    }

    fn draw_number(&self, limit: u64) -> u64 {
        self.random.borrow_mut().random_range(0..limit)
    }

    fn check_replica(&self, pin: &Pin) {
        let snapshot = self.replicas.borrow()[&pin.replica_id].get_exact_snapshot().unwrap();
        assert_eq!(snapshot.get_info().version, pin.version);
    }

    /// Checks that the answer is within the promised staleness, and does not go backward.
    fn pin_newest(&self) -> Result<Pin> {
        let follower = self.follower.borrow().clone().unwrap();
        let arrived_at = read_clock();
        let pin = follower.pin_newest(follower.get_requirements())?;
        let min_version = self.daemon.lock().find_version(arrived_at - PROMISED_STALENESS);
        assert!(pin.version >= min_version, "version {} is below {min_version}", pin.version);
        assert!(pin.version >= self.highest_version.replace(pin.version));
        self.check_replica(&pin);
        Ok(pin)
    }

    fn check_unpinned(&self, id: u64) {
        let is_pinned = self.transactions.borrow().iter().any(|pin| pin.replica_id == id);
        assert!(!is_pinned || self.revoked_ids.borrow().contains(&id), "replica {id} is pinned");
    }

    fn run_request(
        &self,
        follower: &Arc<Follower>,
        holds: &mut Vec<Hold>,
        max_transaction_count: usize,
    ) {
        let (pin, index) = (self.pin_newest().unwrap(), self.draw_number(8) as usize);
        let transaction_count = self.transactions.borrow().len();
        match self.draw_number(20) {
            0..=2 if transaction_count < max_transaction_count => {
                self.transactions.borrow_mut().push(pin);
            }
            3 if index < transaction_count => drop(self.transactions.borrow_mut().remove(index)),
            4 if holds.len() < 8 => holds.push(follower.hold_version(pin.version).unwrap()),
            5 if index < holds.len() => drop(holds.remove(index)),
            6..=8 if index < holds.len() => {
                drop(pin);
                let held_pin = holds[index].pin_replica().unwrap();
                assert_eq!(held_pin.version, holds[index].version);
                self.check_replica(&held_pin);
            }
            _ => {}
        }
    }

    /// Runs requests, long transactions and held versions in a random order. None of them may fail.
    fn run_workload(&self, follower: &Arc<Follower>, max_transaction_count: usize) {
        let (ends_at, mut holds) = (read_clock() + RUN_DURATION, Vec::<Hold>::new());
        while read_clock() < ends_at {
            self.run_request(follower, &mut holds, max_transaction_count);
            (0..self.draw_number(4)).for_each(|_| assert!(self.run_round()));
            let transactions = self.transactions.borrow();
            let is_valid = |pin: &&Pin| !self.revoked_ids.borrow().contains(&pin.replica_id);
            transactions.iter().filter(is_valid).for_each(|pin| self.check_replica(pin));
        }
    }
}

fn create_options(socket: String) -> AttachOptions {
    let command = DaemonCommand {
        binary: "unused".into(),
        url: "s3://bucket/volume".into(),
        role: DaemonRole::Reader,
        sharing_key: None,
        arguments: Vec::new(),
        environment: BTreeMap::new(),
        working_directory: None,
        socket: Some(socket),
    };
    AttachOptions {
        command,
        database: Some(DATABASE.into()),
        cache_directory: "unused".into(),
        max_staleness: Duration::MAX,
        idle_timeout: Duration::MAX,
        dormancy_timeout: Duration::MAX,
        max_replicas: Some(MAX_REPLICAS),
        is_main_database: false,
        is_takeover: false,
        if_active: Default::default(),
        local_option: None,
    }
}

struct Host;

impl ReplicaHost for Host {
    fn retain_instance(&self) -> bool {
        true
    }

    fn release_instance(&self) {}

    fn release_complete_results(&self) {}

    fn fail_stalled_results(&self, _: u64, _: usize, _: &str) {}

    fn revoke_replica(&self, id: u64, _: &Error) {
        let simulation = get_simulation();
        assert_eq!(simulation.replicas.borrow().len(), MAX_REPLICAS);
        for pin in simulation.transactions.borrow().iter().filter(|pin| pin.replica_id == id) {
            let age = read_clock() - pin.pinned_at;
            assert!(age >= LONG_TRANSACTION_DURATION, "a transaction was revoked after {age:?}");
        }
        simulation.revoked_ids.borrow_mut().insert(id);
    }

    fn open_replica(&self, id: u64, files: Arc<ReplicaFiles>) -> Result<u64> {
        let simulation = get_simulation();
        assert!(simulation.replicas.borrow().len() < MAX_REPLICAS);
        simulation.replicas.borrow_mut().insert(id, files);
        simulation.is_request_in_open.set(true);
        for _ in 0..simulation.draw_number(simulation.max_open_seconds + 1) {
            simulation.daemon.lock().now += Duration::from_secs(1);
            if let Err(error) = simulation.pin_newest() {
                assert_eq!(error.kind, ErrorKind::Interrupted);
                simulation.cancelled_count.update(|count| count + 1);
            }
            simulation.is_request_cancelled.set(false);
        }
        simulation.is_request_in_open.set(false);
        Ok(0)
    }

    fn replay_wal(&self, id: u64) -> Result<u64> {
        panic!("replica {id} has no WAL")
    }

    fn warm_up_replica(&self, _: u64, _: &dyn Fn() -> bool) {}

    fn send_resident_blocks(&self, _: u64) -> bool {
        true
    }

    fn close_replica(&self, id: u64) {
        let simulation = get_simulation();
        simulation.check_unpinned(id);
        simulation.replicas.borrow_mut().remove(&id);
    }

    fn get_metadata_bytes(&self, _: u64) -> u64 {
        0
    }

    fn get_memory_limit(&self) -> u64 {
        u64::MAX
    }

    fn log_warning(&self, message: &str) {
        panic!("unexpected warning: {message}")
    }
}

/// Returns the numbers of requests that had to wait during an open, and of revoked replicas.
fn run_seeds(max_open_seconds: u64, max_transaction_count: usize) -> (u64, usize) {
    (0..SEED_COUNT).fold((0, 0), |(cancelled_count, revoked_count), seed| {
        println!("seed {seed}");
        let (simulation, follower) = Simulation::start(seed, max_open_seconds);
        simulation.run_workload(&follower, max_transaction_count);
        follower.stop();
        SIMULATION.set(None);
        let revoked_count = revoked_count + simulation.revoked_ids.borrow().len();
        (cancelled_count + simulation.cancelled_count.get(), revoked_count)
    })
}

#[test]
fn slow_opens_give_no_stale_answer_and_none_goes_backward() {
    let (cancelled_count, revoked_count) = run_seeds(18, 0);
    assert!(cancelled_count > 0, "no open has exceeded the staleness bound");
    assert_eq!(revoked_count, 0);
}

#[test]
fn long_transactions_at_the_replica_limit_fail_no_new_request() {
    let (_, revoked_count) = run_seeds(2, 8);
    assert!(revoked_count > 0, "no run has reached the replica limit");
}

#[test]
fn transactions_below_the_replica_limit_are_never_revoked() {
    assert_eq!(run_seeds(2, MAX_REPLICAS - 1).1, 0);
}

#[test]
fn overlapping_short_transactions_at_the_replica_limit_are_not_revoked() {
    let (simulation, follower) = Simulation::start(0, 0);
    let (ends_at, mut holds) = (read_clock() + RUN_DURATION, Vec::<Hold>::new());
    // A wait is cancelled, so that the transactions on the other versions continue to overlap.
    let pin_without_waiting = |hold: &Hold| {
        simulation.is_request_in_open.set(true);
        let pin = hold.pin_replica().ok();
        simulation.is_request_in_open.set(false);
        pin
    };
    while read_clock() < ends_at {
        let newest = simulation.pin_newest().unwrap();
        if holds.len() < MAX_REPLICAS && holds.iter().all(|hold| hold.version != newest.version) {
            holds.push(follower.hold_version(newest.version).unwrap());
        }
        drop(newest);
        let pins = holds.iter().filter_map(pin_without_waiting).collect();
        simulation.transactions.replace(pins);
        assert!(simulation.run_round());
    }
    assert_eq!(holds.len(), MAX_REPLICAS);
    assert!(simulation.revoked_ids.borrow().is_empty());
    follower.stop();
    SIMULATION.set(None);
}

#[test]
fn endless_preloads_delay_a_checkpoint_only_up_to_their_staleness_limit() {
    let (simulation, follower) = Simulation::start(0, 0);
    simulation.daemon.lock().preload_duration = RUN_DURATION;
    let ends_at = read_clock() + RUN_DURATION;
    while read_clock() < ends_at {
        let (version, old_wait) =
            (simulation.pin_newest().unwrap().version, simulation.daemon.lock().preload_wait);
        let confirmed_at = read_clock() - follower.get_staleness(version).unwrap();
        assert!(simulation.run_round());
        if simulation.daemon.lock().preload_wait > old_wait {
            assert_eq!(read_clock(), confirmed_at + MAX_PRELOAD_STALENESS);
            assert!(simulation.pin_newest().unwrap().version > version);
        }
    }
    assert!(!simulation.daemon.lock().preload_wait.is_zero());
    follower.stop();
    SIMULATION.set(None);
}
