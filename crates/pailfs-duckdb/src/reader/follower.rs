//! The requests of a reader's transactions and connections.

use std::sync::Arc;
use std::time::Duration;

use pailfs_client::protocol::Request;
use pailfs_client::{Error, ErrorKind, FreshnessReport, InterruptCheck, Result};
use parking_lot::{Condvar, Mutex, MutexGuard, ReentrantMutex};
use serde::Serialize;

use super::ReplicaHost;
use super::clock::{read_clock, wait_for_notification};
use super::freshness::{FOLLOWER_OUTAGE_CAUSE, FRESHNESS_BOUND, FreshnessLog, Requirements};
use super::replica_set::{HeldVersion, Replica, ReplicaSet, remove_time};
use super::source::Source;
use super::worker::Worker;
use crate::AttachOptions;
use crate::changes::ChangeLog;
use crate::file_names::choose_existing_database;
use crate::version_series::is_foreign_version;

/// How often a waiting request checks for its cancellation.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How often a request that waits for a replica asks the daemon whether an outage has begun.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A waiting request fails after this many failed advances, since one can be a daemon's restart.
pub(super) const MAX_FAILURE_COUNT: u64 = 2;
/// In an outage, the time that a running advance gets to reach a request's `min_version`.
const OUTAGE_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Follows the versions of one database.
pub struct Follower {
    pub(super) options: AttachOptions,
    pub(super) database: String,
    pub(super) source: Arc<Source>,
    pub(super) state: Mutex<State>,
    pub(super) state_changed: Condvar,
    /// Notified only for a new current version, since hundreds of threads can wait for one.
    pub(super) version_changed: Condvar,
    pub(super) change_log: Arc<ChangeLog>,
    /// Held by the background thread while it runs DuckDB's code.
    pub(super) host_lock: ReentrantMutex<()>,
    process_id: u32,
    check_interrupt: InterruptCheck,
}

#[derive(Default)]
pub(super) struct State {
    pub replicas: ReplicaSet,
    pub freshness: FreshnessLog,
    pub status: ReaderStatus,
    pub last_request_at: Duration,
    /// An earlier version was opened without a lease, and serves requests only in an outage.
    pub min_leased_version: u64,
    pub waiter_count: usize,
    /// When the last wait of [`Follower::pin_for_lookup`] failed, until the reader has caught up.
    pub lookup_failed_at: Option<Duration>,
    /// Whether the background thread must poll before its next advance.
    pub is_poll_requested: bool,
    /// The error of the last round of the background thread.
    pub last_error: Option<Error>,
    /// The number of rounds that have failed since the last successful one.
    pub consecutive_failure_count: u64,
    pub is_stopped: bool,
    /// The background thread's state, while the reader is dormant.
    pub dormant_worker: Option<Box<Worker>>,
    /// False once a thread has been started, which then takes `dormant_worker`.
    pub is_dormant: bool,
}

impl State {
    /// Records the daemon's reply to a request for its freshness, and returns it.
    pub fn record_reply(&mut self, reply: Result<FreshnessReport>) -> Result<FreshnessReport> {
        match &reply {
            Ok(report) => self.freshness.record_report(report),
            Err(error) if error.kind == ErrorKind::SeriesReplaced => {
                self.freshness.revoke_reports()
            }
            Err(_) => {}
        }
        reply
    }

    /// Returns the replica that a request gets if an outage keeps the next daemon from opening the volume.
    fn find_replica_for_restart(
        &mut self,
        requirements: Requirements,
        arrived_at: Duration,
    ) -> Option<&mut Replica> {
        let Self { replicas, freshness, .. } = self;
        replicas.current.as_mut().filter(|current| {
            replicas.draining_id != Some(current.id)
                && freshness.accepts_version_in_restart(current.version, requirements, arrived_at)
        })
    }

    /// Returns how long the reader stays active without a request. After a failed wait of
    /// [`Follower::pin_for_lookup`], it stays so until it has caught up, so no later lookup must wait.
    pub fn refresh_idle_timeout(&mut self, options: &AttachOptions) -> Duration {
        let (freshness, version) = (&self.freshness, self.status.version);
        self.lookup_failed_at.take_if(|time| freshness.get_staleness(version, *time).is_zero());
        match self.lookup_failed_at {
            Some(_) => options.idle_timeout.max(options.dormancy_timeout),
            None => options.idle_timeout,
        }
    }
}

/// What a reader has done since it was attached.
#[derive(Debug, Clone, Default, Serialize)]
pub struct ReaderStatus {
    /// The file name of the database.
    pub database: String,
    /// The newest version that has been current.
    pub version: u64,
    /// The replicas that transactions can reach.
    pub replica_count: usize,
    /// Opens of a replica.
    pub open_count: u64,
    /// Replays of new commits on an open replica.
    pub replay_count: u64,
    /// Replicas whose transactions were failed at the replica limit.
    pub revocation_count: u64,
    /// The running waits for a change. Each keeps the reader from becoming idle.
    pub change_wait_count: usize,
    /// Failed rounds of the background thread.
    pub failure_count: u64,
    /// The error of the last round, if it failed.
    pub error: Option<String>,
}

/// Keeps a replica from changing, for one transaction.
pub struct Pin {
    follower: Arc<Follower>,
    pub(super) pinned_at: Duration,
    /// The replica.
    pub replica_id: u64,
    /// Its version.
    pub version: u64,
}

/// Retains a version for the transactions of one connection.
pub struct Hold {
    follower: Arc<Follower>,
    /// The version.
    pub version: u64,
}

impl Follower {
    /// Connects to the daemon, and chooses the database. Opens no replica yet.
    pub fn connect(options: AttachOptions, check_interrupt: InterruptCheck) -> Result<Arc<Self>> {
        let arrived_at = read_clock();
        let source = Arc::new(Source::connect(options.command.clone(), check_interrupt)?);
        // Neither needs a round trip if nothing has been committed: a new daemon has just polled.
        let poll = |max_staleness| {
            source.request_freshness(&Request::Poll { min_version: 0, max_staleness })
        };
        let mut report = poll(Duration::MAX)?;
        let version = report.freshness.version;
        if (source.get_session().get_stored_version())
            .is_none_or(|stored| stored > version || is_foreign_version(stored, version))
        {
            report = poll(read_clock() - arrived_at)?;
        }
        let (url, requested) = (&options.command.url, options.database.as_deref());
        let database = choose_existing_database(url, &*source.open_snapshot()?, requested)?;
        let mut state = State { last_request_at: read_clock(), ..State::default() };
        state.status.database.clone_from(&database);
        state.freshness.record_report(&report);
        Ok(Arc::new(Self {
            options,
            database,
            source,
            state: Mutex::new(state),
            state_changed: Condvar::new(),
            version_changed: Condvar::new(),
            change_log: Arc::default(),
            host_lock: ReentrantMutex::new(()),
            process_id: std::process::id(),
            check_interrupt,
        }))
    }

    /// Starts the background thread, and waits for the first replica.
    pub fn start(self: &Arc<Self>, host: Box<dyn ReplicaHost>) -> Result<()> {
        self.state.lock().enter_dormancy(Box::new(Worker::new(self.clone(), host)));
        self.pin_newest(self.get_requirements()).map(drop)
    }

    /// Ends the background thread, and returns once it has left DuckDB's code.
    pub fn stop(&self) {
        if !self.is_inherited() {
            let mut state = self.state.lock();
            state.is_stopped = true;
            // The worker refers to this value, and its thread drops it.
            state.end_dormancy().unwrap_or(());
            drop(state);
            self.state_changed.notify_all();
            self.source.close();
            drop(self.host_lock.lock());
        }
    }

    /// Makes an idle reader poll and advance in the background, for a request that is expected.
    pub fn request_poll(&self) {
        if let Ok(mut state) = self.lock_state()
            && state.replicas.current.is_none()
            && state.end_dormancy().is_ok()
        {
            state.is_poll_requested = true;
            state.last_request_at = read_clock();
            self.state_changed.notify_all();
        }
    }

    /// Whether this process is a forked child, in which another thread can have left any lock held.
    pub fn is_inherited(&self) -> bool {
        self.process_id != std::process::id()
    }

    /// Returns the file name of the database.
    pub fn get_database(&self) -> &str {
        &self.database
    }

    /// Returns the requirements of a request that states none.
    pub fn get_requirements(&self) -> Requirements {
        Requirements { min_version: 0, max_staleness: self.options.max_staleness }
    }

    /// Returns the counters, and the daemon's status as JSON.
    pub fn get_status(&self) -> Result<(ReaderStatus, String)> {
        let state = self.lock_state()?;
        let replica_count = state.replicas.count_replicas();
        let error = state.last_error.as_ref().map(Error::to_string);
        let status = ReaderStatus { replica_count, error, ..state.status.clone() };
        drop(state);
        // Starts a daemon if the last one has exited.
        self.source
            .request_freshness(&Request::Poll { min_version: 0, max_staleness: Duration::MAX })?;
        Ok((status, self.source.call_daemon(|session| session.call_daemon(&Request::GetStatus))?))
    }

    /// `version` includes every commit that completed more than this long ago.
    pub fn get_staleness(&self, version: u64) -> Result<Duration> {
        let staleness = self.lock_state()?.freshness.get_staleness(version, read_clock());
        Ok(if self.source.is_named_snapshot() { Duration::ZERO } else { staleness })
    }

    /// Returns why the reader does not keep up with the writer, if it does not.
    pub fn find_warning(&self) -> Result<Option<String>> {
        let (state, now) = (self.lock_state()?, read_clock());
        let (url, version) = (&self.options.command.url, state.status.version);
        let staleness = state.freshness.get_staleness(version, now);
        Ok(match &state.last_error {
            Some(error) => Some(format!("advancing the reader of {url} failed: {error}")),
            None if staleness > FRESHNESS_BOUND && state.freshness.is_outage(now) => Some(format!(
                "the reader of {url} is {:.0} s behind at version {version}: the bucket is \
                 unreachable",
                staleness.as_secs_f64()
            )),
            None if staleness > FRESHNESS_BOUND
                && state.freshness.has_follower_outage_since(Duration::ZERO) =>
            {
                Some(format!(
                    "the reader of {url} is {:.0} s behind at version {version}: {FOLLOWER_OUTAGE_CAUSE}",
                    staleness.as_secs_f64()
                ))
            }
            None => None,
        })
    }

    pub(super) fn lock_state(&self) -> Result<MutexGuard<'_, State>> {
        if self.is_inherited() {
            return Err(Error::create_fork_error());
        }
        Ok(self.state.lock())
    }

    /// Pins the current replica, after waiting for one that meets `requirements`.
    pub fn pin_newest(self: &Arc<Self>, mut requirements: Requirements) -> Result<Pin> {
        let (arrived_at, mut state) = (read_clock(), self.lock_state()?);
        // After an idle period, the daemon may be polling at a tenth of its rate.
        let mut must_poll = state.is_waking();
        state.last_request_at = arrived_at;
        state.end_dormancy()?;
        let (failure_count, mut next_poll_at) = (state.status.failure_count, arrived_at);
        let mut polled_version = 0;
        loop {
            let newest_version = state.freshness.latest_version.max(state.status.version);
            if state.freshness.needs_version_check(requirements.min_version, newest_version) {
                let bound = state.freshness.get_staleness_bound();
                requirements.min_version =
                    self.poll_daemon(&mut state, requirements, bound, arrived_at)?;
            }
            let required_version = polled_version.max(state.min_leased_version);
            let State { replicas, freshness, .. } = &mut *state;
            if let Some(current) = replicas.current.as_mut().filter(|_| !must_poll)
                && replicas.draining_id != Some(current.id)
                && (current.version >= required_version || freshness.is_outage(arrived_at))
                // The outage can have ended since its report, so a request polls before it fails.
                && (freshness.accepts_version(current.version, requirements, arrived_at))
                    .or_else(|error| if next_poll_at > arrived_at { Err(error) } else { Ok(false) })?
            {
                return Ok(self.pin_replica(current));
            }
            self.check_wait(&state, arrived_at, failure_count + MAX_FAILURE_COUNT)?;
            check_outage_wait(&state, requirements.min_version, arrived_at)?;
            check_idle_reader_wait(&state, requirements, arrived_at)?;
            if read_clock() >= next_poll_at {
                let bound =
                    if must_poll { Duration::ZERO } else { state.freshness.get_staleness_bound() };
                requirements.min_version =
                    match self.poll_daemon(&mut state, requirements, bound, arrived_at) {
                        Err(error)
                            if error.kind == ErrorKind::StaleSnapshot
                                && self.source.has_restart_outage_since(arrived_at)
                                && !self.source.is_refused() =>
                        {
                            let replica = state.find_replica_for_restart(requirements, arrived_at);
                            return replica.map(|replica| self.pin_replica(replica)).ok_or(error);
                        }
                        result => result?,
                    };
                if std::mem::take(&mut must_poll) {
                    polled_version = state.freshness.latest_version;
                }
                next_poll_at = read_clock() + POLL_INTERVAL;
            } else {
                self.wait_for_worker(&mut state);
            }
        }
    }

    /// Like [`Self::pin_newest`], for a statement that only checks which names this database has. The
    /// caller limits the wait. Returns `None` if that fails. While the background thread then tries to
    /// catch up, and while the store fails, it returns `None` at once.
    pub fn pin_for_lookup(self: &Arc<Self>) -> Option<Pin> {
        let (now, mut state) = (read_clock(), self.lock_state().ok()?);
        let idle_timeout = state.refresh_idle_timeout(&self.options);
        let is_active = now.saturating_sub(state.last_request_at) <= idle_timeout;
        if is_active && (state.lookup_failed_at.is_some() || state.freshness.is_store_failing(now))
        {
            state.last_request_at = now;
            return None;
        }
        drop(state);
        let pin = self.pin_newest(self.get_requirements()).ok();
        self.state.lock().lookup_failed_at = pin.is_none().then(read_clock);
        pin
    }

    /// Whether a recent poll has found a later version than this reader's, and the store has not failed since.
    pub fn is_catching_up(&self) -> bool {
        self.lock_state().is_ok_and(|state| {
            let (State { freshness, status, .. }, now) = (&*state, read_clock());
            freshness.latest_version > status.version
                && freshness.get_staleness(freshness.latest_version, now) <= FRESHNESS_BOUND
                && !freshness.is_store_failing(now)
        })
    }

    /// Makes the daemon confirm a version that meets `requirements` and `staleness_bound` as of
    /// `arrived_at`. Returns the `min_version` of `requirements`, as a version of this volume.
    fn poll_daemon(
        &self,
        state: &mut MutexGuard<'_, State>,
        requirements: Requirements,
        staleness_bound: Duration,
        arrived_at: Duration,
    ) -> Result<u64> {
        let Requirements { min_version, max_staleness } = requirements;
        // The background thread stays active, and advances while the poll is in flight.
        state.waiter_count += 1;
        self.state_changed.notify_all();
        let outage_since =
            state.find_replica_for_restart(requirements, arrived_at).map(|_| arrived_at);
        // A `max_staleness` that the current replica meets is no reason to fail early.
        let has_max_staleness = max_staleness < Duration::MAX && outage_since.is_none();
        let max_staleness =
            max_staleness.min(staleness_bound).saturating_add(read_clock() - arrived_at);
        let request = Request::Poll { min_version, max_staleness };
        let was_store_failing = state.freshness.was_store_failing();
        let report = MutexGuard::unlocked(state, || {
            self.source.request_freshness_across_restart(
                &request,
                has_max_staleness,
                was_store_failing,
                outage_since,
            )
        });
        state.waiter_count -= 1;
        state.last_request_at = read_clock();
        let report = state.record_reply(report)?;
        let version = report.freshness.version;
        if is_foreign_version(min_version, version) {
            // The daemon fails the poll unless `version` has the commit of `min_version`.
            return Ok(version);
        }
        state.freshness.check_min_version(min_version, arrived_at).map(|()| min_version)
    }

    fn wait_for_worker(&self, state: &mut MutexGuard<'_, State>) {
        state.waiter_count += 1;
        wait_for_notification(&self.state_changed, state, CHECK_INTERVAL);
        state.waiter_count -= 1;
        state.last_request_at = read_clock();
    }

    /// Fails a request that is cancelled, or once `failure_limit` rounds have failed in total.
    pub(super) fn check_wait(
        &self,
        state: &State,
        arrived_at: Duration,
        failure_limit: u64,
    ) -> Result<()> {
        match &state.last_error {
            _ if state.is_stopped => {
                Err(state.last_error.clone().unwrap_or_else(Error::create_detach_error))
            }
            Some(error) if state.status.failure_count >= failure_limit => Err(error.clone()),
            _ => (self.check_interrupt)(read_clock() - arrived_at),
        }
    }

    fn pin_replica(self: &Arc<Self>, replica: &mut Replica) -> Pin {
        let pinned_at = read_clock();
        replica.pin_times.push(pinned_at);
        Pin { follower: self.clone(), pinned_at, replica_id: replica.id, version: replica.version }
    }

    /// Retains `version`, which must be pinned or held already.
    pub fn hold_version(self: &Arc<Self>, version: u64) -> Result<Hold> {
        let mut state = self.lock_state()?;
        let replica = state
            .replicas
            .find_replica(|replica| replica.version == version && !replica.pin_times.is_empty());
        if let Some(files) = replica.map(|replica| replica.files.clone()) {
            let create =
                || HeldVersion { snapshot: files.get_exact_snapshot(), ..HeldVersion::default() };
            state.replicas.held_versions.entry(version).or_insert_with(create).hold_count += 1;
        } else {
            let held =
                state.replicas.held_versions.get_mut(&version).filter(|held| held.hold_count > 0);
            let message = format!("no connection holds version {version}");
            held.ok_or(Error::new(ErrorKind::InvalidArgument, message))?.hold_count += 1;
        }
        Ok(Hold { follower: self.clone(), version })
    }
}

/// Fails a request for `min_version` that has waited while the store fails, so that no replica advances.
fn check_outage_wait(state: &State, min_version: u64, arrived_at: Duration) -> Result<()> {
    let (version, now) = (state.status.version, read_clock());
    if version >= state.freshness.find_required_version(min_version)
        || !state.freshness.is_store_failing(now)
        || !state.freshness.has_failure_continued(arrived_at)
        || now < arrived_at + OUTAGE_WAIT_TIMEOUT
    {
        return Ok(());
    }
    let message = format!(
        "version {version} is below min_version={min_version}, and the bucket is unreachable"
    );
    Err(Error::new(ErrorKind::StaleSnapshot, message))
}

/// Fails a request in an outage, if the reader has released its snapshot and can open no version from
/// the cache, or if the daemon's latest version is too stale.
fn check_idle_reader_wait(
    state: &State,
    requirements: Requirements,
    arrived_at: Duration,
) -> Result<()> {
    let (State { freshness, status, .. }, now) = (state, read_clock());
    if !state.is_waking() || !freshness.is_store_failing(now) {
        return Ok(());
    }
    let version = freshness.latest_version;
    freshness.accepts_version(version, requirements, arrived_at)?;
    let outage_wait = freshness.get_known_outage_duration(now).min(now - arrived_at);
    if outage_wait <= FRESHNESS_BOUND || !freshness.has_failure_continued(arrived_at) {
        return Ok(());
    }
    let message = format!(
        "the bucket is unreachable, and the reader cannot open version {} or a later one from its \
         cache",
        status.version
    );
    Err(Error::new(ErrorKind::StaleSnapshot, message))
}

impl Hold {
    /// Pins a replica of the held version, after waiting for its open if it has none.
    pub fn pin_replica(&self) -> Result<Pin> {
        let follower = &self.follower;
        let (arrived_at, mut state) = (read_clock(), follower.lock_state()?);
        if state.status.version != self.version {
            self.update_held_version(&mut state, |held| held.last_queried_at = Some(arrived_at));
        }
        loop {
            if let Some(replica) = state.replicas.find_pinnable_replica(self.version) {
                replica.last_used_at = arrived_at;
                return Ok(follower.pin_replica(replica));
            }
            let held = state.replicas.held_versions.get(&self.version);
            if let Some((failed_at, error)) = held.and_then(|held| held.open_failure.as_ref())
                && *failed_at > arrived_at
            {
                return Err(error.clone());
            }
            // A failed poll or advance does not concern a held version.
            follower.check_wait(&state, arrived_at, u64::MAX)?;
            self.update_held_version(&mut state, |held| {
                let index = held.waiter_times.partition_point(|&time| time < arrived_at);
                held.waiter_times.insert(index, arrived_at);
            });
            follower.wait_for_worker(&mut state);
            self.update_held_version(&mut state, |held| {
                remove_time(&mut held.waiter_times, arrived_at);
            });
        }
    }

    fn update_held_version(&self, state: &mut State, update: impl FnOnce(&mut HeldVersion)) {
        state.replicas.held_versions.entry(self.version).and_modify(update);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        // The background thread releases the snapshot, so that a paused daemon blocks no close.
        if let Ok(mut state) = self.follower.lock_state() {
            self.update_held_version(&mut state, |held| held.hold_count -= 1);
            self.follower.state_changed.notify_all();
        }
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        if let Ok(mut state) = self.follower.lock_state()
            && let Some(replica) =
                state.replicas.find_replica(|replica| replica.id == self.replica_id)
        {
            remove_time(&mut replica.pin_times, self.pinned_at);
            self.follower.state_changed.notify_all();
        }
    }
}
