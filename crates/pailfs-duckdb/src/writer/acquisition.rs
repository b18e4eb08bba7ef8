//! Becoming the volume's writer: the checks that precede the fence, and the wait of a standby.

use std::mem::take;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use pailfs_client::protocol::Request;
use pailfs_client::{ErrorKind, IfActive, Result, Session};

use super::WriterFiles;
use super::registry::Registration;
use crate::AttachOptions;
use crate::file_names::choose_writable_database;
use crate::reader::ReplicaFiles;
use crate::wal::FileSource;

/// The delay after a standby's takeover has met an outage or an expired lease.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Replaces the volume's writer as `options.if_active` allows.
pub(super) fn acquire_volume(
    session: &Arc<Session>,
    registration: &Registration,
    options: &AttachOptions,
    check_name: impl Fn(&str) -> Result<()>,
    open_trial: impl Fn(Arc<ReplicaFiles>) -> Result<u64>,
) -> Result<()> {
    // A standby runs this too, so that a wrong option fails now, and not when it is needed.
    let checked_version = check_database(session, options, None, &check_name, &open_trial)?;
    if options.if_active == IfActive::Fence {
        return registration.fence_writers(None);
    }
    let may_wait = options.if_active == IfActive::Wait;
    let mut may_repeat = true;
    loop {
        let inactive_version = match session.call_daemon(&Request::FindInactiveVersion { may_wait })
        {
            Err(error) if may_wait && error.kind == ErrorKind::SnapshotExpired => {
                sleep(RETRY_INTERVAL);
                continue;
            }
            result => result?,
        };
        check_database(session, options, checked_version, &check_name, &open_trial)?;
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
