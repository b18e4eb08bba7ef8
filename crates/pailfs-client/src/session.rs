//! A session with a daemon: a pool of connections, and the lifetime of the client's handles.

use std::cell::Cell;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::connection::{CHECK_INTERVAL, Connection};
use crate::connection_pool::{Call, ConnectionPool};
use crate::daemon_requests::end_session;
use crate::pending_writes::PendingWrites;
use crate::protocol::{MAX_PAYLOAD_BYTES, PROTOCOL_VERSION, Request, StoreState};
use crate::thread_check::{check_start_of_wait, check_thread_wait};
use crate::writer_group::GroupMembership;
use crate::{DaemonAddress, Error, ErrorKind, InterruptCheck, Result};

/// How long a writer's call waits for an idle connection, or a file descriptor for a new one.
const DESCRIPTOR_TIMEOUT: Duration = Duration::from_secs(60);
const DESCRIPTOR_RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// Overlaps every write.
pub(crate) const ALL_OFFSETS: Range<u64> = 0..u64::MAX;

thread_local! {
    static HAS_READ_MISSED: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a read of this thread has missed the daemon's cache since the last call.
pub fn take_miss_flag() -> bool {
    HAS_READ_MISSED.take()
}

/// A client's connections to one daemon process. Safe to use from several threads.
pub struct Session {
    address: DaemonAddress,
    id: u64,
    process_id: u32,
    /// Owns the session, and carries a pending [`Request::WaitForFailure`].
    control: Connection,
    failure_reception: Mutex<()>,
    /// The last value that the daemon has sent on `control`.
    store_state: Mutex<StoreState>,
    pool: ConnectionPool,
    pending_writes: PendingWrites,
    /// Once set, every call fails with it.
    failure: OnceLock<Error>,
    check_interrupt: InterruptCheck,
    /// Of a writer, until the session is closed.
    pub(crate) membership: Mutex<Option<GroupMembership>>,
    /// The volume, which a [`ErrorKind::Fenced`] error names.
    pub(crate) url: OnceLock<String>,
}

fn create_hello(address: &DaemonAddress, session_id: Option<u64>) -> Request {
    Request::Hello { protocol_version: PROTOCOL_VERSION, token: address.token.clone(), session_id }
}

/// Returns the session's `failure` as the result of `request`, which has ended with `error`. A sync
/// reports a fence only if the daemon has replied so, since that means that it saved nothing.
pub(crate) fn select_error(request: &Request, error: Error, failure: Error) -> Error {
    let is_sync = matches!(request, Request::Sync { .. });
    if is_sync && failure.kind == ErrorKind::Fenced { error } else { failure }
}

impl Session {
    /// Starts a session with the daemon at `address`.
    pub fn connect(address: &DaemonAddress, check_interrupt: InterruptCheck) -> Result<Arc<Self>> {
        let control = Connection::connect_to_daemon(&address.name)?;
        let id = control.call_daemon(&create_hello(address, None), &check_interrupt)?;
        control.send_request(&Request::WaitForFailure, &[], &check_interrupt)?;
        Ok(Arc::new(Self {
            address: address.clone(),
            id,
            process_id: std::process::id(),
            control,
            failure_reception: Mutex::default(),
            store_state: Mutex::default(),
            pool: ConnectionPool::new(),
            pending_writes: PendingWrites::default(),
            failure: OnceLock::new(),
            check_interrupt,
            membership: Mutex::default(),
            url: OnceLock::new(),
        }))
    }

    /// Returns [`DaemonAddress::stored_version`].
    pub fn get_stored_version(&self) -> Option<u64> {
        self.address.stored_version
    }

    /// Whether this process inherited the session through a fork, and so must not use it.
    pub fn is_inherited(&self) -> bool {
        self.process_id != std::process::id()
    }

    /// Returns the session's permanent failure, if the daemon has reported one or has exited.
    pub fn check_failure(&self) -> Result<()> {
        if self.is_inherited() {
            return Err(Error::create_fork_error());
        }
        if self.failure.get().is_none() && self.control.is_readable() {
            let _guard = self.failure_reception.lock();
            while self.failure.get().is_none() && self.control.is_readable() {
                let reply = self.control.receive_reply(&mut [], &|_| Ok(()));
                let state = reply.flatten().map_err(|error| self.record_failure(error))?;
                *self.store_state.lock() = state;
            }
        }
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Once the session has failed, this is the daemon's last state, even if this process was paused until then.
    pub fn get_store_state(&self) -> StoreState {
        *self.store_state.lock()
    }

    /// Ends the session, unless it has ended. Returns its first failure, which all later calls
    /// return too.
    pub fn record_failure(&self, error: Error) -> Error {
        let failure = self.failure.get_or_init(|| self.append_url(error)).clone();
        // A fenced daemon can publish nothing, and reports its state until the session is closed.
        if failure.kind != ErrorKind::Fenced {
            self.disconnect();
        }
        failure
    }

    /// Ends the session and its blocked calls. A volume's last session also closes the volume.
    pub fn close(&self) {
        let is_first_failure = self.failure.set(Error::create_detach_error()).is_ok();
        let is_fenced = self.failure.get().is_some_and(|error| error.kind == ErrorKind::Fenced);
        if self.is_inherited() {
            return;
        }
        let membership = self.membership.lock().take();
        // An exited daemon has no session, and a paused one later detects the disconnection.
        if (is_first_failure || is_fenced)
            && let Err(Error { kind: ErrorKind::DaemonFailed, .. }) =
                end_session(&self.address, self.id)
        {
            membership.into_iter().for_each(GroupMembership::exclude_successors);
        }
        self.disconnect();
    }

    fn disconnect(&self) {
        if !self.is_inherited() {
            self.control.shut_down();
        }
    }

    /// Sends a request that has no payload in either direction, and returns its reply.
    pub fn call_daemon<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        self.exchange_until_interrupt(request, &mut [], &self.check_interrupt)
    }

    /// Fills `buffer` from `offset` of the file that `handle` and `file_id` name. An error of
    /// `check_wait` ends a wait for the daemon.
    pub(crate) fn read_at(
        &self,
        handle: u64,
        file_id: u64,
        offset: u64,
        buffer: &mut [u8],
        check_wait: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        let check_interrupt =
            |blocked_for| (self.check_interrupt)(blocked_for).and_then(|()| check_wait());
        let offsets = (offset..).step_by(MAX_PAYLOAD_BYTES);
        offsets.zip(buffer.chunks_mut(MAX_PAYLOAD_BYTES)).try_for_each(|(offset, output)| {
            let request = Request::Read { handle, file_id, offset, length: output.len() as u32 };
            if self.exchange_until_interrupt(&request, output, &check_interrupt)? {
                HAS_READ_MISSED.set(true);
            }
            Ok(())
        })
    }

    fn exchange_until_interrupt<T: DeserializeOwned>(
        &self,
        request: &Request,
        output: &mut [u8],
        check_interrupt: &dyn Fn(Duration) -> Result<()>,
    ) -> Result<T> {
        self.check_failure()?;
        let mut exchange = || {
            let is_read = matches!(request, Request::Read { .. });
            let (mut call, connection) = self.start_call(is_read)?;
            connection.send_request(request, &[], &|blocked_for| self.check_wait(blocked_for))?;
            let check_reply_wait = |blocked_for| {
                let check = || check_interrupt(blocked_for).and(check_thread_wait(blocked_for));
                self.check_reply_wait(&connection, check)
            };
            if is_read {
                check_start_of_wait(&connection)?;
            }
            let reply = connection.receive_reply(output, &check_reply_wait)?;
            call.connection = Some(connection);
            reply
        };
        exchange().map_err(|error| match error.kind {
            ErrorKind::Disconnected => {
                select_error(request, error.clone(), self.record_connection_error(error))
            }
            _ => self.append_url(error),
        })
    }

    /// Names the volume in an error that reports a fence, since a process can have many writers.
    fn append_url(&self, mut error: Error) -> Error {
        if let (ErrorKind::Fenced, Some(url)) = (error.kind, self.url.get())
            && !error.message.contains(url)
        {
            error.message += &format!(" ({url})");
        }
        error
    }

    /// Ends the session with `error`, unless the daemon has reported why it has failed.
    fn record_connection_error(&self, error: Error) -> Error {
        self.check_failure().err().unwrap_or_else(|| self.record_failure(error))
    }

    /// Returns an error if a call that has been blocked for `blocked_for` should end.
    fn check_wait(&self, blocked_for: Duration) -> Result<()> {
        self.check_failure()?;
        (self.check_interrupt)(blocked_for)
    }

    /// Returns a call and its connection.
    fn start_call(&self, is_read: bool) -> Result<(Call<'_>, Connection)> {
        let check_wait = |blocked_for| self.check_wait(blocked_for);
        let mut call = self.pool.start_call(is_read, &check_wait)?;
        let started_at = Instant::now();
        let mut new_connection = None;
        loop {
            if let Some(connection) = call.take_connection(new_connection.take()) {
                return Ok((call, connection));
            }
            match self.join_session(&check_wait) {
                Ok(Some(connection)) => {
                    new_connection = Some(connection);
                    continue;
                }
                // Any failed call of a commit or a checkpoint would end the writer.
                Err(error)
                    if error.kind != ErrorKind::DaemonFailed
                        || self.membership.lock().is_none()
                        || started_at.elapsed() >= DESCRIPTOR_TIMEOUT =>
                {
                    return Err(error);
                }
                Ok(None) | Err(_) => {}
            }
            let blocked_for = started_at.elapsed();
            check_wait(blocked_for).and_then(|()| check_thread_wait(blocked_for))?;
            std::thread::sleep((blocked_for / 4).clamp(DESCRIPTOR_RETRY_INTERVAL, CHECK_INTERVAL));
            // The session's only connection can be that of writes which have finished.
            self.receive_write_replies(u64::MAX, Duration::ZERO);
            self.pending_writes.release_connection(&self.pool);
        }
    }

    /// Sends a write of `payload` to `offset` of the file `handle`, and does not wait for its reply.
    /// Returns the argument of [`Self::finish_writes`] that waits for it.
    pub(crate) fn start_write(&self, handle: u64, offset: u64, payload: &[u8]) -> Result<u64> {
        // In a forked child, another thread can have left a lock held.
        self.check_failure()?;
        let check_wait =
            |blocked_for| self.check_wait(blocked_for).and(check_thread_wait(blocked_for));
        let sender = self.pending_writes.lock_sender(&check_wait)?;
        if sender.is_truncated() {
            self.finish_overlapping_writes(ALL_OFFSETS)?;
        }
        self.receive_write_replies(u64::MAX, Duration::ZERO);
        self.check_failure()?;
        let (request, range) =
            (Request::Write { handle, offset }, offset..offset + payload.len() as u64);
        let connect = || self.start_call(false).map(|(_, connection)| connection);
        let send =
            |connection: &Connection| connection.send_request(&request, payload, &check_wait);
        sender.send_write(range, connect, send).map_err(|error| match error.kind {
            ErrorKind::Disconnected => self.record_connection_error(error),
            _ => error,
        })
    }

    /// Waits until the daemon has applied the pending writes that overlap `range`.
    pub(crate) fn finish_overlapping_writes(&self, range: Range<u64>) -> Result<()> {
        self.check_failure()?;
        self.finish_writes(self.pending_writes.count_predecessors(&range))
    }

    /// Waits until the daemon has applied the session's first `write_count` writes. They stay pending
    /// after an interrupt.
    pub(crate) fn finish_writes(&self, write_count: u64) -> Result<()> {
        let started_at = Instant::now();
        while !self.receive_write_replies(write_count, CHECK_INTERVAL) {
            let blocked_for = started_at.elapsed();
            self.check_wait(blocked_for).and(check_thread_wait(blocked_for))?;
        }
        self.pending_writes.release_connection(&self.pool);
        self.check_failure()
    }

    /// See [`PendingWrites::receive_replies`]. An error ends the session.
    fn receive_write_replies(&self, write_count: u64, timeout: Duration) -> bool {
        self.pending_writes.receive_replies(write_count, timeout, |connection| {
            match connection.receive_reply::<()>(&mut [], &|_| Ok(())) {
                Ok(reply) => reply.map_err(|error| self.record_failure(error)),
                Err(error) => Err(self.record_connection_error(error)),
            }
            .is_ok()
        })
    }

    /// Returns an error if the wait for a reply on `connection` should end. Only the reply tells
    /// whether a sync has succeeded, so it takes precedence over a later failure of the session.
    fn check_reply_wait(
        &self,
        connection: &Connection,
        check_interrupt: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let result = match self.check_failure() {
            // A fenced daemon replies to every request.
            Err(error) if error.kind != ErrorKind::Fenced => Err(error),
            _ => check_interrupt(),
        };
        if connection.is_readable() { Ok(()) } else { result }
    }

    /// Returns `None` if the daemon has no descriptor for a further connection of this session.
    fn join_session(
        &self,
        check_wait: &dyn Fn(Duration) -> Result<()>,
    ) -> Result<Option<Connection>> {
        let connection = Connection::connect_to_daemon(&self.address.name)?;
        connection.send_request(&create_hello(&self.address, Some(self.id)), &[], check_wait)?;
        match connection.receive_reply::<u64>(&mut [], check_wait)? {
            Err(Error { kind: ErrorKind::DaemonFailed, .. }) => Ok(None),
            reply => reply.map(|_| Some(connection)),
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.close();
    }
}
