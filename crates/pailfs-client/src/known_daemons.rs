//! The daemons that this process has found, so that a further volume needs no process start.
//!
//! That is allowed only where `pailfs serve` would find the same daemon again: for static keys, and
//! the same bucket, arguments, environment, working directory and configuration files.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::connection::{CHECK_INTERVAL, Connection};
use crate::opening::{Access, ElectedDaemon};
use crate::pinned_binary::LOCK_TIMEOUT;
use crate::protocol::{RESTART_ARGUMENT, STANDBY_ARGUMENT};
use crate::{DaemonCommand, Result, check_daemon};

const MAX_CONFIGURATION_COUNT: usize = 64;
/// Another thread's election can be waiting for its own volume, which must not block this one.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Configuration {
    /// A forked child can inherit a lock that no thread will release.
    process_id: u32,
    binary: PathBuf,
    scheme_and_bucket: Vec<String>,
    arguments: Vec<OsString>,
    environment: BTreeMap<OsString, OsString>,
    working_directory: Option<PathBuf>,
}

/// The result of the last election. Locked while the next one runs.
type LastElection = Arc<Mutex<Option<ElectedDaemon>>>;

static ELECTIONS: Mutex<BTreeMap<Configuration, LastElection>> = Mutex::new(BTreeMap::new());

fn find_last_election(command: &DaemonCommand) -> LastElection {
    let mut arguments = command.arguments.clone();
    arguments.retain(|argument| argument != RESTART_ARGUMENT && argument != STANDBY_ARGUMENT);
    let configuration = Configuration {
        process_id: std::process::id(),
        binary: command.binary.clone(),
        scheme_and_bucket: command.url.split('/').take(3).map(str::to_owned).collect(),
        arguments,
        environment: command.environment.clone(),
        working_directory: command.working_directory.clone(),
    };
    let Some(mut elections) = ELECTIONS.try_lock_for(LOCK_TIMEOUT) else { return Arc::default() };
    if elections.len() >= MAX_CONFIGURATION_COUNT && !elections.contains_key(&configuration) {
        elections.clear();
    }
    elections.entry(configuration).or_default().clone()
}

/// Returns a connection to the known daemon of `command`, if it has one from `first_name_index` on.
/// Otherwise calls `elect_daemon`, while the other threads with this configuration wait. Only an
/// election waits for a daemon that is starting or exiting, so with `is_retry` that is checked first.
pub(crate) fn connect_or_elect(
    command: &DaemonCommand,
    first_name_index: u8,
    is_retry: bool,
    check_wait: &dyn Fn(Duration) -> Result<()>,
    elect_daemon: impl FnOnce() -> Result<ElectedDaemon>,
) -> Result<(ElectedDaemon, Connection)> {
    let (last_election, started_at) = (find_last_election(command), Instant::now());
    let mut guard = loop {
        match last_election.try_lock_for(CHECK_INTERVAL) {
            None if started_at.elapsed() < ELECTION_TIMEOUT => check_wait(started_at.elapsed())?,
            guard => break guard,
        }
    };
    if let Some(Some(daemon)) = guard.as_deref() {
        let Some(files) = &daemon.configuration_files else {
            // Each open needs an election of its own, so none waits for another.
            drop(guard);
            return elect_daemon().and_then(connect_to_elected);
        };
        if daemon.name_index >= first_name_index
            && files.is_current()
            && (!is_retry || check_daemon(&daemon.address) == Ok(true))
            && let Ok(connection) = Connection::connect_to_daemon(&daemon.address.name)
        {
            return Ok((ElectedDaemon { access: Access::SameKeys, ..daemon.clone() }, connection));
        }
    }
    let daemon = elect_daemon()?;
    guard.iter_mut().for_each(|last_daemon| **last_daemon = Some(daemon.clone()));
    connect_to_elected(daemon)
}

fn connect_to_elected(daemon: ElectedDaemon) -> Result<(ElectedDaemon, Connection)> {
    Connection::connect_to_daemon(&daemon.address.name).map(|connection| (daemon, connection))
}
