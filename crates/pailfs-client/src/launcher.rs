//! Finds or starts a daemon.
//!
//! A daemon listens on an abstract socket, so there is no file that a cleanup could delete or a
//! full disk could refuse, and binding the name elects one daemon among several that start at once.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;

use sha2::{Digest, Sha256};

use crate::connection::Connection;
use crate::protocol::{
    PROTOCOL_VERSION, SOCKET_IN_USE_MESSAGE, TOKEN_REFUSED_MESSAGE, TOKEN_VARIABLE,
    get_socket_name_prefix,
};
use crate::{Error, ErrorKind, InterruptCheck, Result, Session};

/// An attempt fails if the daemon that it finds is about to exit.
const MAX_START_ATTEMPTS: usize = 3;

/// Where a daemon listens, and what it accepts.
#[derive(Debug, Clone)]
pub struct DaemonAddress {
    /// The abstract socket name, which every process can list.
    pub name: String,
    /// The secret of [`crate::protocol::Request::Hello`].
    pub token: String,
}

impl DaemonAddress {
    fn from_secret(secret: [u8; 32]) -> Self {
        let (name, token) = secret.split_at(16);
        Self { name: get_socket_name_prefix() + &hex::encode(name), token: hex::encode(token) }
    }

    /// Returns an address that no other process can predict.
    pub fn generate() -> Result<Self> {
        let mut secret = [0; 32];
        rustix::rand::getrandom(&mut secret, rustix::rand::GetRandomFlags::empty())
            .map_err(|error| Error::new(ErrorKind::DaemonFailed, format!("getrandom: {error}")))?;
        Ok(Self::from_secret(secret))
    }
}

/// What a daemon serves.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DaemonRole {
    /// Follows the newest version. Clients with the same configuration share the daemon.
    Reader,
    /// Shows one named snapshot. Not shared by default, since the name can move to another version.
    NamedSnapshot(String),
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
    /// Lets the clients of a named snapshot share a daemon, and so its version, if they have one key.
    pub sharing_key: Option<String>,
    /// Further arguments of `pailfs serve`.
    pub arguments: Vec<OsString>,
    /// The daemon's environment, which has the store's endpoint and credentials.
    pub environment: BTreeMap<OsString, OsString>,
    /// The socket of a mount that recovers a WAL, to use instead of starting a daemon. Its token is
    /// in `environment`.
    pub socket: Option<String>,
}

impl DaemonCommand {
    /// Returns a session with a daemon for this command, and starts one if there is none.
    pub fn open_session(&self, check_interrupt: InterruptCheck) -> Result<Arc<Session>> {
        if let Some(name) = self.socket.clone() {
            let token = self.environment.get(&OsString::from(TOKEN_VARIABLE));
            let token = token.map(|token| token.to_string_lossy().into_owned()).unwrap_or_default();
            return Session::connect(&DaemonAddress { name, token }, check_interrupt);
        }
        let mut address = self.compute_shared_address();
        // Any user can bind any abstract name, which must not block this one.
        let is_taken = |address: &DaemonAddress| {
            Connection::connect(&address.name)
                .is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
        };
        let is_shared = match self.role {
            DaemonRole::Reader => true,
            DaemonRole::NamedSnapshot(_) => self.sharing_key.is_some(),
            DaemonRole::Writer => false,
        };
        if !is_shared || is_taken(&address) {
            address = DaemonAddress::generate()?;
        }
        let mut result = Session::connect(&address, check_interrupt);
        for _ in 0..MAX_START_ATTEMPTS {
            match &result {
                // That daemon has the same configuration, and another secret key.
                Err(error) if error.message == TOKEN_REFUSED_MESSAGE => {
                    address = DaemonAddress::generate()?;
                }
                Err(error) if error.kind == ErrorKind::Disconnected => {}
                _ => break,
            }
            let start_result = self.start_daemon(&address);
            // The start also fails if another process's daemon has bound the name first.
            result = Session::connect(&address, check_interrupt);
            if let (Err(_), Err(error)) = (&result, start_result)
                && !error.message.contains(SOCKET_IN_USE_MESSAGE)
            {
                return Err(error);
            }
        }
        result
    }

    /// The name is public, so it must not let other users test guesses of the secret key.
    fn compute_shared_address(&self) -> DaemonAddress {
        let mut public = self.clone();
        public.environment.remove(&OsString::from("AWS_SECRET_ACCESS_KEY"));
        DaemonAddress { name: public.hash_configuration().name, ..self.hash_configuration() }
    }

    /// Hashes everything that must be equal for two readers to share a daemon.
    fn hash_configuration(&self) -> DaemonAddress {
        let has_keys = self.environment.contains_key(&OsString::from("AWS_ACCESS_KEY_ID"));
        let variables = self.environment.iter().filter(|(name, _)| {
            name.as_bytes().starts_with(b"AWS_") || (!has_keys && *name == "HOME")
        });
        let release = format!("{} {PROTOCOL_VERSION}", env!("CARGO_PKG_VERSION"));
        let mut hasher = Sha256::new();
        let group = format!("{:?} {:?}", self.role, self.sharing_key);
        let fields = [release.as_bytes(), self.url.as_bytes(), group.as_bytes()]
            .into_iter()
            .chain(self.arguments.iter().map(|argument| argument.as_bytes()))
            .chain(variables.flat_map(|(name, value)| [name.as_bytes(), value.as_bytes()]));
        for field in fields {
            hasher.update(field);
            hasher.update([0]);
        }
        DaemonAddress::from_secret(hasher.finalize().into())
    }

    /// Runs `pailfs serve`, which returns once the daemon is ready.
    fn start_daemon(&self, address: &DaemonAddress) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.arg("serve").arg(format!("--socket={}", address.name)).args(&self.arguments);
        match &self.role {
            DaemonRole::Reader => &mut command,
            DaemonRole::NamedSnapshot(name) => command.arg(format!("--snapshot={name}")),
            DaemonRole::Writer => command.arg("--writer"),
        };
        command.args(["--", &self.url]).env_clear().envs(&self.environment);
        command.env(TOKEN_VARIABLE, &address.token);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn().map_err(|error| {
            let message = format!(
                "cannot run the pailfs binary {:?}: {error}; put it on PATH, or set PAILFS_BINARY",
                self.binary
            );
            Error::new(ErrorKind::DaemonFailed, message)
        })?;
        let output = child.stderr.take().and_then(|pipe| io::read_to_string(pipe).ok());
        let output = output.unwrap_or_default();
        // A host that ignores SIGCHLD gets no exit status, so the output decides.
        let has_failed = child.wait().map_or(!output.is_empty(), |status| !status.success());
        if has_failed {
            let cause = output.trim();
            let cause = cause.strip_prefix("error: ").unwrap_or(cause);
            return Err(Error::new(ErrorKind::DaemonFailed, cause));
        }
        Ok(())
    }
}
