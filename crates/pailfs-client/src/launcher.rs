//! Finds or starts a daemon, by running `pailfs serve`.
//!
//! That command resolves the store's configuration as this process would, and decides whether a
//! running daemon may be shared. Its standard input is a socket, on which it sends one frame: a
//! `Result<DaemonAddress>`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

use crate::connection::Connection;
use crate::pinned_binary::Binary;
use crate::protocol::{RESTART_ARGUMENT, Request, TOKEN_VARIABLE, get_socket_name_prefix};
use crate::reaper::reap_if_adopted;
use crate::{Error, ErrorKind, InterruptCheck, Result, Session, Snapshot};

/// An attempt fails if its daemon is killed, or loses its last other client, before the session
/// starts.
const MAX_START_ATTEMPTS: usize = 10;

/// Where a daemon listens, and what it accepts.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DaemonAddress {
    /// The abstract socket name, which every process can list.
    pub name: String,
    /// The secret of [`crate::protocol::Request::Hello`].
    pub token: String,
    /// The version of the files that `pailfs serve` has read from the store, if it chose a running
    /// daemon. It includes every commit that completed before the command started.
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

/// What a daemon serves.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DaemonRole {
    /// Follows the newest version. Clients with the same store and rights share the daemon.
    Reader,
    /// Shows one named snapshot. Not shared by default, since the name can move to another version.
    NamedSnapshot(String),
    /// Shows the restore point at this time or age. Clients share its daemon only if they have the
    /// same `sharing_key`.
    RestorePoint(String),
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
    /// Lets the clients of a named snapshot or a restore point share a daemon, and so its version,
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
        self.connect_session(check_interrupt, |binary| {
            self.find_daemon(binary, None, &check_interrupt)
        })
    }

    /// Like [`Self::open_session`], after the daemon has exited. The next one waits through faults
    /// of the store, until `check_wait` fails. A named snapshot's or a restore point's daemon needs
    /// `stored_snapshot`, and shows that instead of resolving the name or the time again.
    pub fn reopen_session(
        &self,
        stored_snapshot: Option<&Snapshot>,
        check_interrupt: InterruptCheck,
        check_wait: &dyn Fn(Duration) -> Result<()>,
    ) -> Result<Arc<Session>> {
        let request = stored_snapshot.map(Snapshot::create_reopen_request).transpose()?;
        let mut command = self.clone();
        command.arguments.push(RESTART_ARGUMENT.into());
        self.connect_session(check_interrupt, |binary| {
            command.find_daemon(binary, request.as_ref(), check_wait)
        })
    }

    fn connect_session(
        &self,
        check_interrupt: InterruptCheck,
        find_daemon: impl Fn(&Binary) -> Result<DaemonAddress>,
    ) -> Result<Arc<Session>> {
        if let Some(name) = self.socket.clone() {
            let token = self.environment.get(&OsString::from(TOKEN_VARIABLE));
            let token = token.map(|token| token.to_string_lossy().into_owned()).unwrap_or_default();
            return Session::connect(
                &DaemonAddress { name, token, stored_version: None },
                check_interrupt,
            );
        }
        let connect = || {
            let binary = Binary::find(self);
            let session = Session::connect(&find_daemon(&binary)?, check_interrupt)?;
            binary.pin_file();
            Ok::<_, Error>(session)
        };
        for _ in 1..MAX_START_ATTEMPTS {
            match connect() {
                Err(error) if error.kind == ErrorKind::Disconnected => {}
                result => return result,
            }
        }
        connect()
    }

    /// Returns the address of a daemon that is ready.
    fn find_daemon(
        &self,
        binary: &Binary,
        request: Option<&Request>,
        check_wait: &dyn Fn(Duration) -> Result<()>,
    ) -> Result<DaemonAddress> {
        let (connection, mut child) = self.spawn_serve(binary).map_err(|error| {
            let remedy = match error.kind() {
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
        let sent =
            request.map_or(Ok(()), |request| connection.send_request(request, &[], check_wait));
        match sent.and_then(|()| connection.receive_reply(&mut [], check_wait)) {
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
            result => result?,
        }
    }

    fn spawn_serve(&self, binary: &Binary) -> io::Result<(Connection, Child)> {
        let (stream, child_stream) = UnixStream::pair()?;
        let connection = Connection::from_stream(stream)?;
        let mut command = Command::new(match binary {
            Binary::Replaced(pinned_path) => pinned_path,
            _ => &self.binary,
        });
        command.arg0(&self.binary).arg("serve").args(&self.arguments);
        command.args(self.sharing_key.iter().map(|key| format!("--sharing-key={key}")));
        match &self.role {
            DaemonRole::Reader => &mut command,
            DaemonRole::NamedSnapshot(name) => command.arg(format!("--snapshot={name}")),
            DaemonRole::RestorePoint(time) => command.arg(format!("--at={time}")),
            DaemonRole::Writer => command.arg("--writer"),
        };
        command.args(["--", &self.url]).env_clear().envs(&self.environment);
        // An absent or forbidden directory would fail the spawn, although it is rarely needed.
        let is_searchable = |path: &&PathBuf| access(*path, Access::EXEC_OK).is_ok();
        if let Some(directory) = self.working_directory.as_ref().filter(is_searchable) {
            command.current_dir(directory);
        }
        command.stdin(OwnedFd::from(child_stream)).stdout(Stdio::piped()).stderr(Stdio::piped());
        Ok((connection, command.spawn()?))
    }
}
