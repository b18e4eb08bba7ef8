//! The background thread of a reader, which opens, advances and closes its replicas.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pailfs_client::protocol::Request;
use pailfs_client::{Error, ErrorKind, Result, Session, Snapshot};

use super::change_recorder::{PendingStep, RecordedVersion};
use super::clock::{read_clock, wait_for_notification, wait_while};
use super::daemon_watch::watch_daemon;
use super::follower::State;
use super::replay_monitor::ReplayMonitor;
use super::replica_limit::ReplicaLimit;
use super::replica_set::Replica;
use super::{Follower, ReplicaFiles, ReplicaHost};
use crate::changes::record_replay;
use crate::wal::CheckpointId;

/// The interval between rounds of an idle reader, and after a failure.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// How long after its last use a busy standby is waited for, at least, before another is opened.
const MIN_STANDBY_TIMEOUT: Duration = Duration::from_millis(500);
/// How long after its last use a busy replica of an old checkpoint is waited for, at most.
const MAX_OUTDATED_TIMEOUT: Duration = Duration::from_millis(250);
/// Closing a replica gives way to other threads until the current version has this staleness. That
/// leaves time for the preload and the warm-up of the next one.
const MAX_CLOSE_STALENESS: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Worker {
    follower: Arc<Follower>,
    host: Box<dyn ReplicaHost>,
    monitor: Arc<ReplayMonitor>,
    next_replica_id: u64,
    last_open_duration: Duration,
    /// The checkpoint of the newest version, if replicas can advance under it.
    checkpoint: Option<CheckpointId>,
    /// Whether commits are arriving through the WAL, so that a second replica pays.
    needs_standby: bool,
    is_last_advance_incremental: bool,
    /// Whether the replica limit has prevented an advance or an open in this round.
    is_blocked: bool,
    is_out_of_memory: Cell<bool>,
    next_warning_at: Duration,
    /// Whether the last round has closed all replicas for dormancy, and has told the daemon.
    is_dormancy_reported: bool,
    /// The newest version in the change log.
    recorded_version: Option<RecordedVersion>,
    /// When the reader was last idle.
    idle_at: Duration,
    /// In an outage, a waking reader next tries a version below this one, whose open has failed.
    end_version: u64,
    /// The last session whose end has woken the idle reader.
    ended_session: Weak<Session>,
}

impl Worker {
    pub fn new(follower: Arc<Follower>, host: Box<dyn ReplicaHost>) -> Self {
        Self {
            monitor: ReplayMonitor::new(follower.source.clone(), follower.database.clone()),
            follower,
            host,
            next_replica_id: 0,
            last_open_duration: Duration::ZERO,
            checkpoint: None,
            needs_standby: false,
            is_last_advance_incremental: false,
            is_blocked: false,
            is_out_of_memory: Cell::new(false),
            next_warning_at: Duration::ZERO,
            is_dormancy_reported: false,
            recorded_version: None,
            idle_at: Duration::ZERO,
            end_version: u64::MAX,
            ended_session: Weak::new(),
        }
    }

    pub fn get_follower(&self) -> Arc<Follower> {
        self.follower.clone()
    }

    /// Runs rounds until the reader stops or becomes dormant.
    pub fn run(mut self: Box<Self>) {
        let follower = self.get_follower();
        self.idle_at = read_clock();
        while let Ok(may_continue) = catch_unwind(AssertUnwindSafe(|| self.run_round())) {
            if !may_continue {
                return;
            }
            let mut state = follower.state.lock();
            if self.is_dormancy_reported && state.is_dormancy_due(&follower.options) {
                state.enter_dormancy(self);
                drop(state);
                return watch_daemon(&follower);
            }
        }
        let error = Error::new(ErrorKind::Storage, "the reader's background thread panicked");
        self.follower.state.lock().last_error = Some(error);
        self.follower.stop();
        self.host.release_instance();
    }

    /// Waits for something to do, and does it. Returns false once the reader has stopped.
    pub fn run_round(&mut self) -> bool {
        let follower = self.follower.clone();
        let is_idle = self.wait_while_idle();
        let wait_result = if is_idle { Ok(()) } else { self.wait_for_change() };
        if wait_result.is_ok() {
            follower.refresh_newest_snapshot();
        }
        let host_guard = follower.host_lock.lock();
        if follower.state.lock().is_stopped || !self.host.retain_instance() {
            return false;
        }
        self.host.release_complete_results();
        if wait_result.is_err() {
            self.open_held_version();
        }
        let result =
            wait_result.and_then(|()| if is_idle { Ok(()) } else { self.update_replicas() });
        if !std::mem::take(&mut self.is_blocked) {
            follower.state.lock().replicas.draining_id = None;
        }
        self.release_unneeded(is_idle);
        self.is_dormancy_reported = is_idle && self.close_replicas_if_dormant();
        self.record_result(&result);
        self.host.release_instance();
        drop(host_guard);
        follower.send_report();
        if is_idle {
            self.wake_if_daemon_exited();
        }
        if result.is_err() {
            let mut state = follower.state.lock();
            let should_wait = |state: &mut State| state.waiter_count == 0 && !state.is_stopped;
            wait_while(&follower.state_changed, &mut state, should_wait, ROUND_INTERVAL);
        }
        true
    }

    /// A daemon cannot start in an outage, so the next one must not wait for a request. Wakes once for
    /// each session, since the start can fail permanently.
    fn wake_if_daemon_exited(&mut self) {
        let session = self.follower.source.get_session();
        let has_exited = self.follower.source.has_daemon_exited();
        if has_exited && !self.ended_session.ptr_eq(&Arc::downgrade(&session)) {
            self.ended_session = Arc::downgrade(&session);
            self.follower.request_poll();
        }
    }

    /// Returns whether no request has arrived for `idle_timeout`, nor in a further round interval.
    fn wait_while_idle(&mut self) -> bool {
        let follower = &self.follower;
        let is_idle = |state: &mut State| {
            let idle_duration = read_clock().saturating_sub(state.last_request_at);
            idle_duration > state.refresh_idle_timeout(&follower.options)
                && state.waiter_count == 0
                && state.status.change_wait_count == 0
                && !state.is_stopped
                && !follower.source.is_named_snapshot()
        };
        let mut state = follower.state.lock();
        if is_idle(&mut state) {
            (self.idle_at, self.end_version) = (read_clock(), u64::MAX);
            state.replicas.replace_current(None, read_clock());
        }
        wait_while(&follower.state_changed, &mut state, is_idle, ROUND_INTERVAL)
    }

    fn wait_for_change(&self) -> Result<()> {
        let mut state = self.follower.state.lock();
        let version = match &state.replicas.current {
            // During an outage the reader does not advance, so a newer version is no change.
            Some(_) if state.freshness.is_outage(read_clock()) => state.freshness.latest_version,
            Some(current) => current.version,
            None if state.needs_poll_before_advance(self.idle_at) => state.freshness.latest_version,
            None => 0,
        };
        let request = if std::mem::take(&mut state.is_poll_requested) {
            Request::Poll { min_version: 0, max_staleness: Duration::ZERO }
        } else if state.replicas.find_awaited_version().is_some() {
            // Returns at once, since no version is 0.
            Request::WaitForChange { version: 0 }
        } else {
            Request::WaitForChange { version }
        };
        drop(state);
        let report = self.follower.source.request_freshness(&request);
        self.follower.state.lock().record_reply(report)?;
        self.follower.state_changed.notify_all();
        Ok(())
    }

    fn record_result(&mut self, result: &Result<()>) {
        let mut state = self.follower.state.lock();
        state.status.failure_count += u64::from(result.is_err());
        state.consecutive_failure_count =
            if result.is_ok() { 0 } else { state.consecutive_failure_count + 1 };
        state.last_error = result.clone().err();
        // A stop fails the running round, and an exiting host may have destroyed its log.
        let may_warn = !state.is_stopped;
        drop(state);
        self.follower.state_changed.notify_all();
        if may_warn
            && read_clock() >= self.next_warning_at
            && let Ok(Some(warning)) = self.follower.find_warning()
        {
            self.next_warning_at = read_clock() + WARNING_INTERVAL;
            self.host.log_warning(&warning);
        }
    }

    fn update_replicas(&mut self) -> Result<()> {
        let state = self.follower.state.lock();
        // During an outage, the blocks of a newer snapshot may be unavailable.
        let is_outage = state.freshness.is_outage(read_clock());
        let should_advance =
            state.replicas.current.as_ref().is_none_or(|current| {
                current.version != state.freshness.latest_version && !is_outage
            }) && !state.needs_poll_before_advance(self.idle_at);
        drop(state);
        // A transaction's version can be cached although no newer one is.
        if is_outage {
            self.open_held_version();
        }
        let result = if should_advance { self.run_replay(Self::advance_current) } else { Ok(true) };
        self.open_held_version();
        if !result? || is_outage || !self.run_replay(Self::prepare_standby)? {
            return Ok(());
        }
        let current_id =
            self.follower.state.lock().replicas.current.as_ref().map(|current| current.id);
        if let Some(id) = current_id {
            self.host.send_resident_blocks(id);
        }
        Ok(())
    }

    /// Runs `replay`. Returns false if it has been cancelled.
    fn run_replay(&mut self, replay: fn(&mut Self) -> Result<()>) -> Result<bool> {
        let (follower, monitor) = (self.get_follower(), self.monitor.clone());
        follower.run_until_outage(|| monitor.run_replay(|| replay(self)))
    }

    /// Returns the latest snapshot. A reader that wakes in an outage first tries the used ones.
    fn open_next_snapshot(&mut self) -> Result<Arc<Snapshot>> {
        let state = self.follower.state.lock();
        let may_fall_back = state.is_waking() && state.freshness.is_outage(read_clock());
        let latest_version = state.freshness.latest_version;
        drop(state);
        let end_version = std::mem::replace(&mut self.end_version, u64::MAX);
        if may_fall_back && let Some(snapshot) = self.follower.open_used_snapshot(end_version)? {
            self.end_version = snapshot.get_info().version;
            self.follower.state.lock().min_leased_version = latest_version;
            return Ok(snapshot);
        }
        self.follower.source.open_snapshot()
    }

    fn advance_current(&mut self) -> Result<()> {
        let snapshot = self.open_next_snapshot()?;
        let version = snapshot.get_info().version;
        let state = self.follower.state.lock();
        if version < state.status.version {
            let (url, highest_version) = (&self.follower.options.command.url, state.status.version);
            let message = format!(
                "{url} went back from version {highest_version} to {version}: the volume was \
                 replaced, so open it again"
            );
            return Err(Error::new(ErrorKind::DaemonFailed, message));
        }
        if state.replicas.current.as_ref().is_some_and(|current| current.version == version) {
            return Ok(());
        }
        drop(state);
        let checkpoint = CheckpointId::read(&*snapshot, &self.follower.database)?;
        let is_incremental =
            self.checkpoint.replace(checkpoint.clone()).as_ref() == Some(&checkpoint);
        let (previous, database) = (self.recorded_version.as_ref(), &self.follower.database);
        let (info, files) = (snapshot.get_info(), self.monitor.monitor_snapshot(snapshot.clone()));
        let step = PendingStep::prepare(previous, info, &*files, database, &checkpoint)?;
        // Frees the old checkpoint's standby before the new replica takes its memory.
        self.wait_for_outdated_standbys(&checkpoint);
        self.release_unneeded(false);
        let standby = self.wait_for_standby(&checkpoint);
        let last_replica_id = self.next_replica_id;
        let (result, report) =
            record_replay(step.get_known_position(), || self.advance_replica(standby, &snapshot));
        let Some(replica) = result? else { return Ok(()) };
        if !is_incremental {
            self.follower.prepare_checkpoint(&*self.host, replica.id);
        } else if replica.id > last_replica_id {
            self.follower.warm_up_replica(&*self.host, replica.id);
        }
        self.recorded_version = Some(step.finish(&self.follower.change_log, report));
        self.checkpoint = replica.checkpoint.clone();
        self.needs_standby = is_incremental || self.is_last_advance_incremental;
        self.is_last_advance_incremental = is_incremental;
        let mut state = self.follower.state.lock();
        state.status.version = version;
        state.replicas.replace_current(Some(replica), read_clock());
        drop(state);
        self.follower.version_changed.notify_all();
        self.follower.state_changed.notify_all();
        Ok(())
    }

    /// A commit that arrives during an open finds the previous replica still busy with its last
    /// requests. Waiting for those, for a quarter of an open, saves the memory of a third replica.
    fn wait_for_outdated_standbys(&self, checkpoint: &CheckpointId) {
        let mut state = self.follower.state.lock();
        let timeout = (self.last_open_duration / 4).min(MAX_OUTDATED_TIMEOUT);
        while let Some(last_used_at) = state.replicas.find_last_outdated_use(checkpoint) {
            let remaining = (last_used_at + timeout).saturating_sub(read_clock());
            if remaining.is_zero() || state.waiter_count > 0 || state.is_stopped {
                return;
            }
            wait_for_notification(&self.follower.state_changed, &mut state, remaining);
        }
    }

    /// Takes a free standby of `checkpoint`. Waits for a busy one as long as an open would take.
    fn wait_for_standby(&self, checkpoint: &CheckpointId) -> Option<Replica> {
        let mut state = self.follower.state.lock();
        let timeout = self.last_open_duration.max(MIN_STANDBY_TIMEOUT);
        let deadline = state.replicas.find_last_use(checkpoint)? + timeout;
        loop {
            let standby = state.replicas.take_free_standby(checkpoint);
            let remaining = deadline.saturating_sub(read_clock());
            // A request that waits for this version is served sooner by a fast open.
            let is_open_faster = state.waiter_count > 0 && self.last_open_duration < remaining;
            if standby.is_some() || remaining.is_zero() || is_open_faster || state.is_stopped {
                return standby;
            }
            wait_for_notification(&self.follower.state_changed, &mut state, remaining);
        }
    }

    /// Returns a replica of `snapshot`: `standby` if it can advance, or else a new one. Returns
    /// `None` if all replicas are in use, and no transaction is long enough to be revoked yet.
    fn advance_replica(
        &mut self,
        standby: Option<Replica>,
        snapshot: &Arc<Snapshot>,
    ) -> Result<Option<Replica>> {
        let was_out_of_memory = self.is_out_of_memory.get();
        let result = self.replay_or_open(standby, snapshot);
        // DuckDB passes on nothing but text. Only a shortage that blocks a request now counts.
        let is_out_of_memory = |error: &Error| error.message.contains("Out of Memory");
        let has_waiter = self.follower.state.lock().waiter_count > 0;
        self.is_out_of_memory.set(has_waiter && result.as_ref().is_err_and(is_out_of_memory));
        let limit = ReplicaLimit::compute(&self.follower, &*self.host, &self.is_out_of_memory);
        // The next round frees a replica. If that does not help, requests must fail: one that kept
        // waiting would end every transaction.
        if self.is_out_of_memory.get() && !was_out_of_memory && limit.is_reached() {
            Ok(None)
        } else {
            result
        }
    }

    fn replay_or_open(
        &mut self,
        standby: Option<Replica>,
        snapshot: &Arc<Snapshot>,
    ) -> Result<Option<Replica>> {
        let limit = ReplicaLimit::compute(&self.follower, &*self.host, &self.is_out_of_memory);
        let is_other_version =
            snapshot.get_info().version != self.follower.state.lock().status.version;
        let standby = standby.or_else(|| limit.reclaim_standby());
        if let Some(mut replica) =
            standby.or_else(|| is_other_version.then(|| limit.reclaim_current())?)
        {
            let result = self.replay_commits(&mut replica, snapshot);
            if result == Ok(true) {
                return Ok(Some(replica));
            }
            self.host.close_replica(replica.id);
            result?;
        }
        if !limit.free_slot() {
            self.is_blocked = true;
            return Ok(None);
        }
        self.open_replica(snapshot).map(Some)
    }

    /// Returns false if `snapshot` does not continue `replica`.
    fn replay_commits(&self, replica: &mut Replica, snapshot: &Arc<Snapshot>) -> Result<bool> {
        if !replica.files.stage_advance(snapshot)? {
            return Ok(false);
        }
        let has_commits = replica.files.count_staged_bytes() != Some(0);
        let replayed_bytes = if has_commits { self.host.replay_wal(replica.id)? } else { 0 };
        replica.files.finish_replay(replayed_bytes)?;
        replica.version = snapshot.get_info().version;
        replica.wal_bytes += replayed_bytes;
        self.follower.state.lock().status.replay_count += u64::from(has_commits);
        Ok(true)
    }

    fn open_replica(&mut self, snapshot: &Arc<Snapshot>) -> Result<Replica> {
        let started_at = read_clock();
        let (database, monitor) = (&self.follower.database, Some(self.monitor.clone()));
        let files =
            Arc::new(ReplicaFiles::stage_monitored_open(snapshot.clone(), database, monitor)?);
        self.next_replica_id += 1;
        let id = self.next_replica_id;
        let wal_bytes = (self.host.open_replica(id, files.clone()))
            .and_then(|wal_bytes| files.finish_replay(wal_bytes).map(|()| wal_bytes))
            .inspect_err(|_| self.host.close_replica(id))?;
        self.follower.state.lock().status.open_count += 1;
        let (version, checkpoint) = (snapshot.get_info().version, files.get_checkpoint());
        let last_used_at = read_clock();
        self.last_open_duration = last_used_at - started_at;
        Ok(Replica {
            id,
            files,
            version,
            checkpoint,
            wal_bytes,
            pin_times: Vec::new(),
            last_used_at,
        })
    }

    /// Opens a replica for the held version whose transaction has waited longest. A failure concerns
    /// only the transactions of that version.
    fn open_held_version(&mut self) {
        let state = self.follower.state.lock();
        let Some((version, held)) = state.replicas.find_awaited_version() else { return };
        let snapshot = held.snapshot.clone().ok_or_else(|| {
            Error::new(ErrorKind::SnapshotExpired, format!("version {version} has been released"))
        });
        drop(state);
        match snapshot.and_then(|snapshot| self.advance_replica(None, &snapshot)) {
            Ok(Some(replica)) => {
                self.add_standby(Replica { last_used_at: read_clock(), ..replica })
            }
            Ok(None) => {}
            Err(error) => {
                let mut state = self.follower.state.lock();
                let entry = state.replicas.held_versions.entry(version);
                entry.and_modify(|held| held.open_failure = Some((read_clock(), error)));
            }
        }
    }

    fn add_standby(&self, replica: Replica) {
        self.follower.state.lock().replicas.standbys.push(replica);
        self.follower.state_changed.notify_all();
    }

    /// Brings a standby to the current version, so that the next advance has one commit to replay.
    fn prepare_standby(&mut self) -> Result<()> {
        let mut state = self.follower.state.lock();
        let replicas = &mut state.replicas;
        let snapshot =
            replicas.current.as_ref().and_then(|current| current.files.get_exact_snapshot());
        let (Some(checkpoint), Some(snapshot)) = (&self.checkpoint, snapshot) else {
            return Ok(());
        };
        // While an older replica is in use, a further one would raise the peak of memory.
        let may_open =
            self.needs_standby && replicas.standbys.iter().all(|replica| replicas.is_free(replica));
        let standby = replicas.take_free_standby(checkpoint);
        drop(state);
        let replica = match standby {
            Some(replica)
                if replica
                    .files
                    .get_exact_snapshot()
                    .is_some_and(|own| Arc::ptr_eq(&own, &snapshot)) =>
            {
                replica
            }
            None if !may_open => return Ok(()),
            standby => {
                self.release_unneeded(false);
                let Some(replica) = self.advance_replica(standby, &snapshot)? else {
                    return Ok(());
                };
                replica
            }
        };
        self.follower.warm_up_replica(&*self.host, replica.id);
        self.add_standby(replica);
        Ok(())
    }

    /// Returns whether dormancy is due.
    fn close_replicas_if_dormant(&self) -> bool {
        let mut state = self.follower.state.lock();
        if !state.is_dormancy_due(&self.follower.options) {
            return false;
        }
        let replicas = std::mem::take(&mut state.replicas.standbys);
        drop(state);
        replicas.iter().for_each(|replica| self.host.close_replica(replica.id));
        true
    }

    /// Closes replicas and releases snapshots. An idle reader keeps one replica, and no snapshot.
    fn release_unneeded(&self, is_idle: bool) {
        let mut state = self.follower.state.lock();
        let State { replicas, freshness, status, .. } = &mut *state;
        let released_holds: Vec<_> =
            replicas.held_versions.extract_if(.., |_, held| held.hold_count == 0).collect();
        let unneeded =
            replicas.take_unneeded_standbys(self.checkpoint.as_ref(), !is_idle, read_clock());
        freshness.remove_old_versions(status.version, |version| replicas.is_version_used(version));
        let free_standbys =
            replicas.standbys.iter().filter(|replica| is_idle && replicas.is_free(replica));
        let idle_files: Vec<_> = free_standbys.map(|replica| replica.files.clone()).collect();
        drop(state);
        drop(released_holds);
        self.follower.run_paced(MAX_CLOSE_STALENESS, || {
            unneeded.iter().for_each(|replica| self.host.close_replica(replica.id));
        });
        idle_files.iter().for_each(|files| files.release_snapshot());
    }
}
