//! Becoming the volume's writer: the checks that precede the fence, and the wait of a standby.

use std::mem::take;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use pailfs_client::protocol::Request;
use pailfs_client::{ErrorKind, IfActive, InterruptCheck, Result, Session};

use super::WriterFiles;
use super::registry::Registration;
use crate::AttachOptions;
use crate::file_names::choose_writable_database;
use crate::reader::ReplicaFiles;
use crate::wal::FileSource;

/// The delay after a standby's takeover has met an outage or an expired lease.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// An open fails if its daemon exits again after this many restarts within [`RESTART_WINDOW`].
const MAX_RESTART_COUNT: usize = 20;
const RESTART_WINDOW: Duration = Duration::from_secs(60);

/// Returns a session with a daemon that has become the volume's writer. Replaces a daemon that exits
/// meanwhile, unless the next one could fence a writer that has opened after this one's fence.
pub(super) fn open_writer_session(
    options: &AttachOptions,
    instance_id: usize,
    check_interrupt: InterruptCheck,
    check_name: impl Fn(&str) -> Result<()>,
    open_trial: impl Fn(Arc<ReplicaFiles>) -> Result<u64>,
) -> Result<(Arc<Session>, Registration)> {
    let mut session = options.command.open_session(check_interrupt)?;
    let mut restart_times = Vec::new();
    loop {
        let registration = Registration::register_writer(options, instance_id, session.clone())?;
        // A standby runs this too, so that a wrong option fails now, and not when it is needed.
        let checked_version = retry_after_expiry(options, || {
            check_database(&session, options, None, &check_name, &open_trial)
        });
        let may_restart = checked_version.is_err() || options.if_active == IfActive::Wait;
        let result = checked_version.and_then(|version| {
            acquire_volume(&session, &registration, options, version, &check_name, &open_trial)
        });
        let Err(error) = result else { return Ok((session, registration)) };
        let has_exited =
            session.check_failure().is_err_and(|failure| failure.kind == ErrorKind::Disconnected);
        restart_times.retain(|time: &Instant| time.elapsed() < RESTART_WINDOW);
        if !may_restart
            || !has_exited
            || error.kind == ErrorKind::Interrupted
            || restart_times.len() >= MAX_RESTART_COUNT
        {
            return Err(error);
        }
        restart_times.push(Instant::now());
        drop(registration);
        session = options.command.reopen_session(None, check_interrupt, &check_interrupt, &drop)?;
    }
}

/// Repeats a standby's `attempt` while it fails for an expired lease, as after a pause of the process.
fn retry_after_expiry<T>(options: &AttachOptions, attempt: impl Fn() -> Result<T>) -> Result<T> {
    let may_wait = options.if_active == IfActive::Wait;
    loop {
        match attempt() {
            Err(error) if may_wait && error.kind == ErrorKind::SnapshotExpired => {
                sleep(RETRY_INTERVAL);
            }
            result => return result,
        }
    }
}

/// Replaces the volume's writer as `options.if_active` allows.
fn acquire_volume(
    session: &Arc<Session>,
    registration: &Registration,
    options: &AttachOptions,
    checked_version: Option<u64>,
    check_name: impl Fn(&str) -> Result<()>,
    open_trial: impl Fn(Arc<ReplicaFiles>) -> Result<u64>,
) -> Result<()> {
    if options.if_active == IfActive::Fence {
        return registration.fence_writers(None);
    }
    let may_wait = options.if_active == IfActive::Wait;
    let mut may_repeat = true;
    loop {
        let inactive_version = retry_after_expiry(options, || {
            let version = session.call_daemon(&Request::FindInactiveVersion { may_wait })?;
            check_database(session, options, checked_version, &check_name, &open_trial)?;
            Ok(version)
        })?;
        match registration.fence_writers(Some(inactive_version)) {
            // The newer version can be the last one of a writer that has closed since.
            Err(error)
                if error.kind == ErrorKind::WriterActive && (may_wait || take(&mut may_repeat)) => {
            }
            Err(error) if may_wait && error.kind == ErrorKind::Storage => sleep(RETRY_INTERVAL),
            result => return result,
        }
    }
}

/// Fails unless the latest snapshot has a database for `options` that opens, or none. Returns the
/// snapshot's version, and skips the open if that is `checked_version`.
fn check_database(
    session: &Arc<Session>,
    options: &AttachOptions,
    checked_version: Option<u64>,
    check_name: impl Fn(&str) -> Result<()>,
    open_trial: impl Fn(Arc<ReplicaFiles>) -> Result<u64>,
) -> Result<Option<u64>> {
    let snapshot = session.open_snapshot()?;
    let version = snapshot.as_ref().map(|snapshot| snapshot.get_info().version);
    let no_files = WriterFiles { session: session.clone(), files: Vec::new() };
    let files = snapshot.as_deref().map_or(&no_files as &dyn FileSource, |snapshot| snapshot);
    let database =
        choose_writable_database(&options.command.url, files, options.database.as_deref())?;
    check_name(&database)?;
    if let Some(snapshot) = snapshot
        && version != checked_version
        && snapshot.find_file(&database).is_some_and(|file| file.size > 0)
    {
        let files = Arc::new(ReplicaFiles::stage_open(snapshot, &database)?);
        files.finish_replay(open_trial(files.clone())?)?;
    }
    Ok(version)
}
