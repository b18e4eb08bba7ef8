//! Finds or starts a daemon by running `pailfs serve`, and opens a volume in it.
//!
//! That command resolves the store's configuration as this process would, and decides whether a
//! running daemon may be shared. Its standard input is a socket, on which it sends one frame: a
//! `Result<ElectedDaemon>`. In a restart, progress messages precede it. A new daemon keeps running for
//! this client until that socket is closed.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

use crate::connection::Connection;
use crate::daemon_requests::{open_volume, receive_open_reply};
use crate::embedded_binary::MemoryExecutable;
use crate::known_daemons::connect_or_elect;
use crate::opening::{
    ElectedDaemon, FIRST_NAME_ARGUMENT, OpenProgress, VolumeRequest, WRITER_GROUP_ARGUMENT,
};
use crate::pinned_binary::Binary;
use crate::protocol::{RESTART_ARGUMENT, SnapshotSource, TOKEN_VARIABLE, get_socket_name_prefix};
use crate::reaper::reap_if_adopted;
use crate::writer_group::GroupMembership;
use crate::{Error, ErrorKind, InterruptCheck, Result, Session, Snapshot};

/// An attempt fails if its daemon is killed, refuses it, or loses its last other client before the
/// session starts.
const MAX_START_ATTEMPTS: usize = 10;

/// Where a daemon or one of its volumes listens, and what it accepts.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DaemonAddress {
    /// The abstract socket name, which every process can list.
    pub name: String,
    /// The secret of [`crate::protocol::Request::Hello`].
    pub token: String,
    /// The version of the files that was read from the store for this client, if the volume was
    /// open already. It includes every commit that completed before the client asked.
    pub stored_version: Option<u64>,
}

impl DaemonAddress {
    /// Returns the address with the public `name` and the secret `token`.
    pub fn new(name: &[u8], token: &[u8]) -> Self {
        Self {
            name: get_socket_name_prefix() + &hex::encode(name),
            token: hex::encode(token),
            stored_version: None,
        }
    }

    /// Returns an address that no other process can predict.
    pub fn generate() -> Result<Self> {
        let mut secret = [0; 32];
        rustix::rand::getrandom(&mut secret, rustix::rand::GetRandomFlags::empty())
            .map_err(|error| Error::new(ErrorKind::DaemonFailed, format!("getrandom: {error}")))?;
        Ok(Self::new(&secret[..16], &secret[16..]))
    }
}

/// Reports an argument that `pailfs serve` has rejected as the option of `ATTACH` that it came from.
fn convert_usage_error(error: Error) -> Error {
    let message = error.message.trim_start_matches("error: ");
    let is_usage_error = [
        "a value is required ",
        "invalid value ",
        "the following required arguments ",
        "unexpected argument ",
        "unexpected value ",
    ];
    if error.kind != ErrorKind::DaemonFailed
        || !is_usage_error.iter().any(|prefix| message.starts_with(prefix))
    {
        return error;
    }
    let options = [
        ("'--at <TIME>': ", "at"),
        ("'--at-version <VERSION>': ", "at_version"),
        ("'--snapshot <NAME>': ", "snapshot"),
    ];
    let (option, cause) = options
        .into_iter()
        .find_map(|(flag, option)| Some((option, message.split_once(flag)?.1)))
        .unwrap_or(("mount_options", message));
    Error::new(ErrorKind::InvalidArgument, format!("{option}: {cause}"))
}

/// How a daemon opens a volume.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DaemonRole {
    /// Follows the newest version. Clients with the same store and rights share the volume.
    Reader,
    /// Shows one named snapshot. Not shared by default, since the name can move to another version.
    NamedSnapshot(String),
    /// Shows the restore point at this time or age. Clients share it only if they have the
    /// same `sharing_key`.
    RestorePoint(String),
    /// Shows this version, which is shared in the same way.
    Version(String),
    /// Writes, for one client.
    Writer,
}

/// Everything that starts a daemon, now or after the first one has died.
#[derive(Debug, Clone)]
pub struct DaemonCommand {
    /// The `pailfs` binary.
    pub binary: PathBuf,
    /// The volume.
    pub url: String,
    /// What the daemon serves.
    pub role: DaemonRole,
    /// Lets the clients of a named snapshot or a restore point share its version,
    /// if they have one key.
    pub sharing_key: Option<String>,
    /// Further arguments of `pailfs serve`.
    pub arguments: Vec<OsString>,
    /// The daemon's environment, which has the store's endpoint and credentials.
    pub environment: BTreeMap<OsString, OsString>,
    /// The base of the relative paths in `arguments`, `environment` and the AWS profiles.
    pub working_directory: Option<PathBuf>,
    /// The socket of a mount that recovers a WAL, to use instead of starting a daemon. Its token is
    /// in `environment`.
    pub socket: Option<String>,
}

impl DaemonCommand {
    /// Returns a session with a daemon for this command, and starts one if there is none.
    pub fn open_session(&self, check_interrupt: InterruptCheck) -> Result<Arc<Session>> {
        self.clone().connect_session(None, check_interrupt, &check_interrupt, &drop)
    }

    /// Like [`Self::open_session`], after the daemon has exited. The next one waits through faults
    /// of the store, until `check_wait` fails. A named snapshot's or a restore point's daemon needs
    /// `stored_snapshot`, and shows that instead of resolving the name or the time again.
    pub fn reopen_session(
        &self,
        stored_snapshot: Option<&Snapshot>,
        check_interrupt: InterruptCheck,
        check_wait: &dyn Fn(Duration) -> Result<()>,
        record_progress: &dyn Fn(OpenProgress),
    ) -> Result<Arc<Session>> {
        let stored_source = stored_snapshot.map(Snapshot::get_source).transpose()?;
        let mut command = self.clone();
        command.arguments.push(RESTART_ARGUMENT.into());
        command.connect_session(stored_source, check_interrupt, check_wait, record_progress)
    }

    fn connect_session(
        mut self,
        stored_source: Option<SnapshotSource>,
        check_interrupt: InterruptCheck,
        check_wait: &dyn Fn(Duration) -> Result<()>,
        record_progress: &dyn Fn(OpenProgress),
    ) -> Result<Arc<Session>> {
        if let Some(name) = self.socket.clone() {
            let token = self.environment.get(&OsString::from(TOKEN_VARIABLE));
            let token = token.map(|token| token.to_string_lossy().into_owned()).unwrap_or_default();
            return Session::connect(
                &DaemonAddress { name, token, stored_version: None },
                check_interrupt,
            );
        }
        let is_writer = self.role == DaemonRole::Writer;
        let membership = is_writer.then(|| GroupMembership::join_group(&self.url)).transpose()?;
        self.arguments.extend(
            membership.iter().map(|membership| {
                format!("{WRITER_GROUP_ARGUMENT}={}", membership.group_name).into()
            }),
        );
        let (mut first_name_index, mut attempt_count) = (0, 1);
        let session = loop {
            let (source, is_retry) = (stored_source.clone(), attempt_count > 1);
            match self.attempt_session(
                &mut first_name_index,
                is_retry,
                source,
                check_interrupt,
                check_wait,
                record_progress,
            ) {
                Err(Error { kind: ErrorKind::Disconnected, .. })
                    if attempt_count < MAX_START_ATTEMPTS =>
                {
                    attempt_count += 1
                }
                result => break result.map_err(convert_usage_error)?,
            }
        };
        *session.membership.lock() = membership;
        session.url.get_or_init(|| self.url.clone());
        Ok(session)
    }

    /// Raises `first_name_index` past a daemon that refuses.
    fn attempt_session(
        &self,
        first_name_index: &mut u8,
        is_retry: bool,
        stored_source: Option<SnapshotSource>,
        check_interrupt: InterruptCheck,
        check_wait: &dyn Fn(Duration) -> Result<()>,
        record_progress: &dyn Fn(OpenProgress),
    ) -> Result<Arc<Session>> {
        let mut launch = None;
        let (daemon, connection) =
            connect_or_elect(self, *first_name_index, is_retry, check_wait, || {
                let binary = Binary::find(self);
                let (daemon, connection) =
                    self.elect_daemon(&binary, *first_name_index, check_wait, record_progress)?;
                launch = Some((binary, connection));
                Ok(daemon)
            })?;
        let arguments = self.list_arguments();
        let request = VolumeRequest { arguments, access: daemon.access, stored_source };
        let address =
            open_volume(&connection, daemon.address.token, request, check_wait, record_progress);
        let session = address.and_then(|address| {
            let address = address.ok_or_else(|| {
                *first_name_index = daemon.name_index.saturating_add(1);
                Error::new(ErrorKind::Disconnected, "the daemon has refused this client")
            })?;
            Session::connect(&address, check_interrupt)
        });
        connection.shut_down();
        if let Some((binary, _)) = launch.filter(|_| session.is_ok()) {
            binary.pin_file();
        }
        session
    }

    /// Returns the arguments of `pailfs serve`.
    fn list_arguments(&self) -> Vec<OsString> {
        let role = match &self.role {
            DaemonRole::Reader => None,
            DaemonRole::NamedSnapshot(name) => Some(format!("--snapshot={name}")),
            DaemonRole::RestorePoint(time) => Some(format!("--at={time}")),
            DaemonRole::Version(version) => Some(format!("--at-version={version}")),
            DaemonRole::Writer => Some("--writer".into()),
        };
        let sharing_key = self.sharing_key.iter().map(|key| format!("--sharing-key={key}"));
        let volume = sharing_key.chain(role).chain(["--".into(), self.url.clone()]);
        self.arguments.iter().cloned().chain(volume.map(Into::into)).collect()
    }

    /// Returns a daemon that is ready, and the connection that keeps a new one running.
    fn elect_daemon(
        &self,
        binary: &Binary,
        first_name_index: u8,
        check_wait: &dyn Fn(Duration) -> Result<()>,
        record_progress: &dyn Fn(OpenProgress),
    ) -> Result<(ElectedDaemon, Connection)> {
        let (connection, mut child) =
            self.spawn_serve(binary, first_name_index).map_err(|error| {
                let remedy = match error.kind() {
                    io::ErrorKind::PermissionDenied if matches!(binary, Binary::Embedded(_)) => {
                        "; if the system forbids executable memory files (vm.memfd_noexec), \
                         install the wheel and set PAILFS_BINARY"
                    }
                    io::ErrorKind::NotFound => "; put it on PATH, or set PAILFS_BINARY",
                    io::ErrorKind::WouldBlock => {
                        "; the limit on processes and threads is reached (ulimit -u, or pids.max)"
                    }
                    _ => "",
                };
                let message = format!("cannot run the pailfs binary {:?}: {error}", self.binary);
                Error::new(ErrorKind::DaemonFailed, message + remedy)
            })?;
        // The child exits as soon as it has started a background copy of itself. A host that
        // ignores SIGCHLD gets no exit status, which the reply makes unnecessary.
        drop(child.wait());
        child.stdout.take().into_iter().for_each(reap_if_adopted);
        let started_at = Instant::now();
        let check_wait = |_| check_wait(started_at.elapsed());
        let receive_reply = || {
            if self.arguments.contains(&RESTART_ARGUMENT.into()) {
                receive_open_reply(&connection, &check_wait, record_progress)?;
            }
            connection.receive_reply(&mut [], &check_wait)
        };
        match receive_reply() {
            Err(error) if error.kind == ErrorKind::Disconnected => {
                // An invalid argument, a panic or a signal has ended the command without a reply.
                let output = child.stderr.take().and_then(|pipe| io::read_to_string(pipe).ok());
                let (kind, cause) = match output.as_deref().map_or("", str::trim) {
                    "" | "ready" => {
                        (ErrorKind::Disconnected, "`pailfs serve` exited without a message")
                    }
                    output => (ErrorKind::DaemonFailed, output.trim_start_matches("error: ")),
                };
                Err(Error::new(kind, cause))
            }
            result => Ok((result??, connection)),
        }
    }

    fn spawn_serve(
        &self,
        binary: &Binary,
        first_name_index: u8,
    ) -> io::Result<(Connection, Child)> {
        let (stream, child_stream) = UnixStream::pair()?;
        let connection = Connection::from_stream(stream)?;
        let memory_executable;
        let mut command = Command::new(match binary {
            Binary::Embedded(content) => {
                memory_executable = MemoryExecutable::create(content)?;
                &memory_executable.path
            }
            Binary::Replaced(pinned_path) => pinned_path,
            _ => &self.binary,
        });
        command
            .arg0(&self.binary)
            .arg("serve")
            .arg(format!("{FIRST_NAME_ARGUMENT}={first_name_index}"));
        command.args(self.list_arguments()).env_clear().envs(&self.environment);
        // An absent or forbidden directory would fail the spawn, although it is rarely needed.
        let is_searchable = |path: &&PathBuf| access(*path, Access::EXEC_OK).is_ok();
        if let Some(directory) = self.working_directory.as_ref().filter(is_searchable) {
            command.current_dir(directory);
        }
        command.stdin(OwnedFd::from(child_stream)).stdout(Stdio::piped()).stderr(Stdio::piped());
        Ok((connection, command.spawn()?))
    }
}
