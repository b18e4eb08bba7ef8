//! The listener of one volume, its sessions, and when it ends.

mod reply_budget;

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use pailfs_client::protocol::{PROTOCOL_VERSION, ReaderReport};
use pailfs_client::{Error, ErrorKind, Result};
use pailfs_engine::format::Manifest;
use pailfs_engine::{Platform, Version, Volume};
use pailfs_vfs::{Role, SnapshotSet, WritableDirectory};
use parking_lot::Mutex;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::reply_budget::ReplyBudget;
use crate::connection::serve_connection;
use crate::descriptors::SessionConnections;
use crate::error::describe_invalid_request;
use crate::session::Session;

const FIRST_SESSION_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Fails if a new writer must not replace the manifest.
pub type CheckManifest = Box<dyn Fn(&Manifest) -> pailfs_engine::Result<()> + Send + Sync>;
/// Fences older writers, given the `inactive_version` of the client's request and a further check.
pub type OpenWriter = Box<
    dyn Fn(Option<Version>, CheckManifest) -> BoxFuture<'static, Result<Arc<WritableDirectory>>>
        + Send
        + Sync,
>;
type RenderStatus = Box<dyn Fn(&Role, &Server) -> String + Send + Sync>;

/// What a server serves.
pub struct ServerConfig {
    /// The connection to the volume.
    pub volume: Arc<Volume>,
    /// What a client must present to start a session.
    pub token: String,
    /// The files. A writer's daemon is a reader until its client asks it to fence, and has no role
    /// if the volume does not exist yet.
    pub role: Option<Role>,
    /// Fences older writers. `None` for a reader's daemon.
    pub open_writer: Option<OpenWriter>,
    /// Whether the writer belongs to a mount, and so stays open when its client ends.
    pub is_writer_borrowed: bool,
    /// Returns the status as JSON, given the role and the server.
    pub render_status: RenderStatus,
}

/// A running socket front end.
pub struct Server {
    pub(crate) config: ServerConfig,
    pub(crate) role: watch::Sender<Option<Role>>,
    /// Held while the role changes or ends.
    pub(crate) role_change: tokio::sync::Mutex<()>,
    pub(crate) reply_budget: ReplyBudget,
    /// Ends a takeover that is in progress.
    pub(crate) role_closing: CancellationToken,
    sessions: watch::Sender<HashMap<u64, Arc<Session>>>,
    /// `None` once the server has decided to end.
    next_session_id: Mutex<Option<u64>>,
    /// Lets the close of the last session return.
    pub(crate) last_client_release: CancellationToken,
}

/// Binds the abstract socket `name`. Connections wait until [`Server::accept_connections`].
pub fn bind_socket(name: &str) -> io::Result<UnixListener> {
    let listener =
        std::os::unix::net::UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)?;
    listener.set_nonblocking(true)?;
    UnixListener::from_std(listener)
}

/// Returns the next connection, and waits through a lack of descriptors.
pub async fn accept_connection(listener: &UnixListener) -> UnixStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_RETRY_INTERVAL).await;
    }
}

pub(crate) fn check_token(token: &str, expected: &str) -> Result<()> {
    if token != expected {
        return Err(Error::new(ErrorKind::DaemonFailed, "the daemon refused the client's token"));
    }
    Ok(())
}

pub(crate) fn create_ended_error() -> Error {
    Error::new(ErrorKind::Disconnected, "the daemon has ended the session")
}

impl Server {
    /// Creates a server without sessions.
    pub fn new(mut config: ServerConfig) -> Arc<Self> {
        // Random, so that a client cannot join another session after the daemon was replaced.
        let first_session_id = config.volume.get_store().get_platform().generate_random() / 2;
        Arc::new(Self {
            role: watch::Sender::new(config.role.take()),
            role_change: tokio::sync::Mutex::default(),
            reply_budget: ReplyBudget::new(config.volume.get_options().memory_limit),
            role_closing: CancellationToken::new(),
            sessions: watch::Sender::default(),
            next_session_id: Mutex::new(Some(first_session_id)),
            last_client_release: CancellationToken::new(),
            config,
        })
    }

    /// Returns what the server shows.
    pub fn get_role(&self) -> Option<Role> {
        self.role.borrow().clone()
    }

    /// Returns the number of snapshots and files that clients have open.
    pub fn count_open_handles(&self) -> usize {
        self.sessions.borrow().values().map(|session| session.count_handles()).sum()
    }

    /// Returns the report of each attached reader, by the id of its session.
    pub fn list_readers(&self) -> BTreeMap<u64, ReaderReport> {
        let (sessions, now) = (self.sessions.borrow(), self.config.volume.get_time());
        let find_report =
            |session: &Arc<Session>| Some((session.id, session.get_reader_report(now)?));
        sessions.values().filter_map(find_report).collect()
    }

    pub(crate) fn render_status(&self) -> Result<String> {
        let role = self
            .get_role()
            .ok_or_else(|| describe_invalid_request("the volume is not open yet"))?;
        Ok((self.config.render_status)(&role, self))
    }

    pub(crate) fn get_snapshots(&self) -> Result<Arc<SnapshotSet>> {
        match self.get_role() {
            Some(Role::Reader(snapshots)) => Ok(snapshots),
            _ => Err(describe_invalid_request("the daemon is not a reader")),
        }
    }

    pub(crate) fn get_directory(&self) -> Result<Arc<WritableDirectory>> {
        self.config.volume.record_use();
        match self.get_role() {
            Some(Role::Writer(directory)) => Ok(directory),
            Some(Role::Reader(_)) => Err(describe_invalid_request("the daemon is not the writer")),
            // A client sends a writer's requests only after its fence, so the role has been closed.
            None => Err(Error::new(ErrorKind::DaemonFailed, "the daemon is stopping")),
        }
    }

    /// Serves connections, and never returns.
    pub async fn accept_connections(self: Arc<Self>, listener: UnixListener) {
        loop {
            let task = serve_connection(self.clone(), accept_connection(&listener).await);
            self.get_platform().spawn_task(Box::pin(task.map(drop)));
        }
    }

    pub(crate) fn get_platform(&self) -> &dyn Platform {
        &**self.config.volume.get_store().get_platform()
    }

    fn check_token(&self, token: &str) -> Result<()> {
        check_token(token, &self.config.token)
    }

    /// Whether a session can still start.
    pub fn is_accepting_sessions(&self) -> bool {
        self.next_session_id.lock().is_some()
    }

    /// Whether the server shows `volume_id`, and has not found that volume deleted or replaced.
    pub fn is_showing_volume(&self, volume_id: u64) -> bool {
        self.get_snapshots().is_ok_and(|snapshots| {
            let error = snapshots.get_reader().get_manifest_error();
            snapshots.get_latest_snapshot().get_manifest().volume_id.0 == volume_id
                && !matches!(error, Some(pailfs_engine::Error::VolumeReplaced(_)))
        })
    }

    /// Starts a session, or adds a connection to the session `session_id`.
    pub(crate) fn open_session(
        &self,
        protocol_version: u32,
        token: &str,
        session_id: Option<u64>,
    ) -> Result<Arc<Session>> {
        if protocol_version != PROTOCOL_VERSION {
            let message = format!(
                "the extension has protocol version {protocol_version}, and the pailfs binary has \
                 {PROTOCOL_VERSION}: install both from one release"
            );
            return Err(Error::new(ErrorKind::DaemonFailed, message));
        }
        self.check_token(token)?;
        if let Some(id) = session_id {
            let session =
                self.sessions.borrow().get(&id).cloned().ok_or_else(create_ended_error)?;
            session.connections.add_connection()?;
            return Ok(session);
        }
        let mut next_id = self.next_session_id.lock();
        let id = next_id.ok_or_else(create_ended_error)?;
        if self.config.open_writer.is_some() && !self.sessions.borrow().is_empty() {
            return Err(describe_invalid_request("the writer's daemon has a client already"));
        }
        let session = Arc::new(Session::new(id, SessionConnections::new()?));
        *next_id = Some(id + 1);
        self.sessions.send_modify(|sessions| drop(sessions.insert(id, session.clone())));
        Ok(session)
    }

    pub(crate) fn close_session(&self, session: &Session) {
        session.shutdown.cancel();
        self.sessions.send_modify(|sessions| drop(sessions.remove(&session.id)));
    }

    /// Closes the session `session_id`. Returns whether it was the last; then no other can start.
    pub(crate) fn end_session(&self, token: &str, session_id: u64) -> Result<bool> {
        self.check_token(token)?;
        let session = self.sessions.borrow().get(&session_id).cloned();
        self.close_session(&*session.ok_or_else(create_ended_error)?);
        // The recovery of a mount continues after its client has detached.
        Ok(!self.config.is_writer_borrowed && self.stop_if_unused())
    }

    fn stop_if_unused(&self) -> bool {
        let mut next_id = self.next_session_id.lock();
        next_id.take_if(|_| self.sessions.borrow().is_empty());
        next_id.is_none()
    }

    /// Lets the last client's close return before the volume is closed.
    pub fn release_last_client(&self) {
        self.last_client_release.cancel();
    }

    /// Returns once the last session has ended, or none has started before `first_client_end`. No
    /// session starts afterwards.
    pub async fn wait_until_unused(&self, first_client_end: impl Future<Output = ()>) {
        let mut sessions = self.sessions.subscribe();
        tokio::select! {
            _ = sessions.changed() => {}
            _ = timeout(FIRST_SESSION_TIMEOUT, first_client_end) => {}
        }
        loop {
            drop(sessions.wait_for(HashMap::is_empty).await);
            if self.stop_if_unused() {
                return;
            }
        }
    }

    /// Releases the lease. Publishes nothing: a client that was killed can be inside a commit.
    ///
    /// A reader's daemon that still has a client leaves its leases to expire, as if it was killed.
    /// They protect the client's snapshots until the next daemon has reopened them.
    pub async fn close_role(&self) {
        // The recovery of a mount can attach a second time.
        if !self.config.is_writer_borrowed {
            self.role_closing.cancel();
        }
        let _guard = self.role_change.lock().await;
        if let (Ok(snapshots), None) = (self.get_snapshots(), &self.config.open_writer)
            && !self.stop_if_unused()
        {
            snapshots.get_reader().stop_polling();
        } else if let Some(role) = self.role.send_replace(None)
            && !(self.config.is_writer_borrowed && matches!(role, Role::Writer(_)))
        {
            role.close().await;
            // An open that was refused before its fence has probed the store too.
            drop(self.config.volume.get_store().wait_for_probe_deletes().await);
        }
    }
}
