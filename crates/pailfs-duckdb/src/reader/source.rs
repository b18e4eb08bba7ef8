//! A reader's connection to its daemon, which is started again if it has exited.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use pailfs_client::protocol::{Freshness, Request, SnapshotInfo};
use pailfs_client::{
    DaemonCommand, DaemonRole, Error, ErrorKind, FreshnessReport, InterruptCheck, Result, Session,
    Snapshot,
};
use parking_lot::Mutex;

use super::clock::read_clock;
use super::follower::CHECK_INTERVAL;
use super::restart_log::RestartLog;

/// For a call whose daemon exits before it answers.
const MAX_ATTEMPT_COUNT: usize = 3;
/// How long the status waits for the next daemon. Requests wait as for the store.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);
/// A request with `max_staleness` fails once the next daemon has been starting for this long. A
/// running one detects a silent outage no sooner.
const STRICT_RESTART_TIMEOUT: Duration = Duration::from_secs(10);
/// Such a request waits at least this long, since the outage can have just ended.
const MIN_RESTART_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SeriesVersion {
    version: u64,
    series_id: u64,
}

pub(super) struct Source {
    command: DaemonCommand,
    check_interrupt: InterruptCheck,
    session: Mutex<Arc<Session>>,
    /// Held while a daemon starts, which can take as long as an outage.
    /// It has the time and the error of the last start that failed.
    reconnection: Mutex<Option<(Duration, Error)>>,
    /// When the running start of a daemon has begun.
    restart_began_at: Mutex<Option<Duration>>,
    restart_log: Mutex<RestartLog>,
    /// The first volume id and version that a daemon reported.
    first_state: OnceLock<(u64, u64)>,
    /// The highest version that a daemon has reported, and its series.
    newest_version: Mutex<Option<SeriesVersion>>,
    snapshots: Mutex<Vec<Weak<Snapshot>>>,
    is_closed: AtomicBool,
}

impl Source {
    pub fn connect(command: DaemonCommand, check_interrupt: InterruptCheck) -> Result<Self> {
        Ok(Self {
            session: Mutex::new(command.open_session(check_interrupt)?),
            command,
            check_interrupt,
            reconnection: Mutex::default(),
            restart_began_at: Mutex::default(),
            restart_log: Mutex::default(),
            first_state: OnceLock::new(),
            newest_version: Mutex::default(),
            snapshots: Mutex::default(),
            is_closed: AtomicBool::new(false),
        })
    }

    /// Whether the source shows one version forever.
    pub fn is_named_snapshot(&self) -> bool {
        !matches!(self.command.role, DaemonRole::Reader | DaemonRole::Writer)
    }

    /// Returns the last session, which may have ended.
    pub fn get_session(&self) -> Arc<Session> {
        self.session.lock().clone()
    }

    /// Whether the daemon of the last session has exited.
    pub fn has_daemon_exited(&self) -> bool {
        self.get_session().check_failure().is_err_and(|error| error.kind == ErrorKind::Disconnected)
    }

    /// Runs `call`, and repeats it on a new daemon if necessary.
    pub fn call_daemon<T>(&self, call: impl Fn(&Session) -> Result<T>) -> Result<T> {
        self.call_with_timeout(RESTART_TIMEOUT, None, call)
    }

    fn call_with_timeout<T>(
        &self,
        restart_timeout: Duration,
        arrived_at: Option<Duration>,
        call: impl Fn(&Session) -> Result<T>,
    ) -> Result<T> {
        let mut result = call(&self.get_session());
        for _ in 1..MAX_ATTEMPT_COUNT {
            if !result.as_ref().is_err_and(|error| error.kind == ErrorKind::Disconnected) {
                break;
            }
            result = self.reconnect(restart_timeout, arrived_at).and_then(|session| call(&session));
        }
        result
    }

    /// Sends [`Request::Poll`] or [`Request::WaitForChange`], to a new daemon if necessary.
    pub fn request_freshness(&self, request: &Request) -> Result<FreshnessReport> {
        // The background thread's request lets a slow start complete.
        let is_background = matches!(request, Request::WaitForChange { .. });
        let timeout = if is_background { Duration::MAX } else { RESTART_TIMEOUT };
        self.request_freshness_with_timeout(request, timeout, None)
    }

    /// Like [`Self::request_freshness`]. Without `has_max_staleness`, waits until the next daemon
    /// has opened the volume or failed. `was_store_failing` is the last daemon's report. With `arrived_at`, also
    /// fails once [`Self::has_restart_outage_since`] is true for that time.
    pub fn request_freshness_across_restart(
        &self,
        request: &Request,
        has_max_staleness: bool,
        was_store_failing: bool,
        arrived_at: Option<Duration>,
    ) -> Result<FreshnessReport> {
        let began_at = *self.restart_began_at.lock();
        let elapsed = began_at.map_or(Duration::ZERO, |time| read_clock() - time);
        let strict_timeout = STRICT_RESTART_TIMEOUT.saturating_sub(elapsed).max(MIN_RESTART_WAIT);
        let timeout = match has_max_staleness {
            true if was_store_failing => MIN_RESTART_WAIT,
            true => strict_timeout,
            false => Duration::MAX,
        };
        self.request_freshness_with_timeout(request, timeout, arrived_at)
    }

    /// Whether a starting daemon has reported an outage, in which a request that it sent after `time` has failed.
    pub fn has_restart_outage_since(&self, time: Duration) -> bool {
        self.restart_log.lock().has_outage_since(time)
    }

    /// Whether the last session's daemon or a later one was refused.
    pub fn is_refused(&self) -> bool {
        self.get_session().get_store_state().is_refused || self.restart_log.lock().is_refused
    }

    fn request_freshness_with_timeout(
        &self,
        request: &Request,
        timeout: Duration,
        arrived_at: Option<Duration>,
    ) -> Result<FreshnessReport> {
        let known = *self.newest_version.lock();
        let report = self.call_with_timeout(timeout, arrived_at, |session| {
            session.request_freshness(request, read_clock())
        })?;
        let Freshness { volume_id, version, series_id, .. } = report.freshness;
        self.check_identity(volume_id, version)?;
        self.check_series(SeriesVersion { version, series_id }, known)?;
        Ok(report)
    }

    fn reconnect(&self, timeout: Duration, arrived_at: Option<Duration>) -> Result<Arc<Session>> {
        let started_at = read_clock();
        let check_wait = |_| {
            let waited = read_clock() - started_at;
            if self.is_closed.load(SeqCst) {
                return Err(Error::create_detach_error());
            }
            if arrived_at.is_some_and(|time| self.has_restart_outage_since(time)) {
                let message = match self.is_refused() {
                    true => {
                        "the daemon has exited, and the bucket is unreachable after a refusal (access denied, or an unusable manifest)"
                    }
                    false => "the daemon has exited, and the bucket is unreachable",
                };
                return Err(Error::new(ErrorKind::StaleSnapshot, message));
            }
            if waited > timeout {
                let message = format!(
                    "the daemon has exited, and the next one has not opened the volume within {timeout:.0?}"
                );
                return Err(Error::new(ErrorKind::StaleSnapshot, message));
            }
            (self.check_interrupt)(waited)
        };
        let mut last_failure = loop {
            match self.reconnection.try_lock_for(CHECK_INTERVAL) {
                Some(guard) => break guard,
                None => check_wait(CHECK_INTERVAL)?,
            }
        };
        if self.get_session().check_failure().is_err() && !self.is_closed.load(SeqCst) {
            // The callers that have waited for one start share its failure, and do not each repeat it.
            if let Some((_, error)) =
                last_failure.as_ref().filter(|(time, _)| *time > started_at + RESTART_TIMEOUT)
            {
                return Err(error.clone());
            }
            *self.restart_began_at.lock() = Some(read_clock());
            let unreachable_until = self.get_session().get_store_state().unreachable_until;
            let unreachable_at = unreachable_until.min(Some(read_clock()));
            self.restart_log.lock().record_unreachable_store(unreachable_at);
            let result = self.open_next_session(&check_wait);
            *self.restart_began_at.lock() = None;
            let session = result.inspect_err(|error| {
                if check_wait(Duration::ZERO).is_ok() && error.kind != ErrorKind::Interrupted {
                    *last_failure = Some((read_clock(), error.clone()));
                }
            })?;
            // The snapshots that an outage has extended are reopened in this session. Its next call repeats any error.
            let unreachable_at = self.restart_log.lock().unreachable_at;
            if let Some(time) = unreachable_at {
                session.call_daemon(&Request::RecordOutage(time)).unwrap_or(());
            }
            *self.session.lock() = session;
            self.restart_log.lock().is_refused = false;
            if self.is_closed.load(SeqCst) {
                self.close();
            }
        }
        Ok(self.get_session())
    }

    fn open_next_session(
        &self,
        check_wait: &dyn Fn(Duration) -> Result<()>,
    ) -> Result<Arc<Session>> {
        match self.is_named_snapshot().then(|| self.list_snapshots().pop()) {
            // The attach has not chosen its version yet.
            Some(None) => self.command.open_session(self.check_interrupt),
            stored => {
                let stored = stored.flatten();
                let record_progress = |progress| self.restart_log.lock().record_progress(progress);
                self.command.reopen_session(
                    stored.as_deref(),
                    self.check_interrupt,
                    &check_wait,
                    &record_progress,
                )
            }
        }
    }

    /// Returns the snapshots that are in use. Several can have one version.
    pub fn list_snapshots(&self) -> Vec<Arc<Snapshot>> {
        let mut snapshots = self.snapshots.lock();
        snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        snapshots.iter().filter_map(Weak::upgrade).collect()
    }

    /// Retains the latest snapshot of the last session's daemon. Later daemons reopen it.
    pub fn open_snapshot(self: &Arc<Self>) -> Result<Arc<Snapshot>> {
        let known = *self.newest_version.lock();
        let snapshot = self.get_session().open_snapshot()?;
        let snapshot = snapshot
            .ok_or_else(|| Error::new(ErrorKind::DaemonFailed, "the daemon is not a reader's"))?;
        let SnapshotInfo { version, series_id, .. } = *snapshot.get_info();
        self.check_series(SeriesVersion { version, series_id }, known)?;
        self.register_snapshot(snapshot)
    }

    /// Like [`Self::open_snapshot`], for [`Request::OpenUsedSnapshot`].
    pub fn open_used_snapshot(self: &Arc<Self>, end_version: u64) -> Result<Option<Arc<Snapshot>>> {
        let request = Request::OpenUsedSnapshot(end_version);
        let snapshot = self.get_session().request_snapshot(&request)?;
        snapshot.map(|snapshot| self.register_snapshot(snapshot)).transpose()
    }

    fn register_snapshot(self: &Arc<Self>, snapshot: Arc<Snapshot>) -> Result<Arc<Snapshot>> {
        self.check_identity(snapshot.get_info().volume_id, snapshot.get_info().version)?;
        let source = self.clone();
        snapshot.enable_reopening(Box::new(move || source.reconnect(Duration::MAX, None)));
        self.snapshots.lock().push(Arc::downgrade(&snapshot));
        Ok(snapshot)
    }

    /// A new daemon resolves the URL again. One that a forked child has started also resolves the
    /// snapshot's name or the time again.
    fn check_identity(&self, volume_id: u64, version: u64) -> Result<()> {
        let &(first_volume_id, first_version) =
            self.first_state.get_or_init(|| (volume_id, version));
        let message = match &self.command.role {
            _ if volume_id != first_volume_id => {
                format!("{} was deleted and replaced, so open it again", self.command.url)
            }
            DaemonRole::NamedSnapshot(name) if version != first_version => {
                format!("the snapshot '{name}' had version {first_version}, and now has {version}")
            }
            DaemonRole::RestorePoint(time) if version != first_version => {
                format!("at='{time}' selected version {first_version}, and now selects {version}")
            }
            _ => return Ok(()),
        };
        Err(Error::new(ErrorKind::DaemonFailed, message))
    }

    /// Fails if `reported` has another series than `known`, which preceded its request, and no higher number.
    /// The reader's versions thus increase across series, also with a daemon that has not seen the earlier one.
    fn check_series(&self, reported: SeriesVersion, known: Option<SeriesVersion>) -> Result<()> {
        if let Some(known) = known
            && known.series_id != reported.series_id
            && known.version >= reported.version
        {
            let message = format!(
                "{} now has version {} of another history, which is not above its earlier version {}, so \
                 open it again",
                self.command.url, reported.version, known.version
            );
            return Err(Error::new(ErrorKind::SeriesReplaced, message));
        }
        let mut newest_version = self.newest_version.lock();
        *newest_version = newest_version.max(Some(reported));
        Ok(())
    }

    /// Ends the session and its blocked calls, permanently.
    pub fn close(&self) {
        self.is_closed.store(true, SeqCst);
        self.get_session().close();
    }
}
