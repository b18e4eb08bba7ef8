//! The requests that need no session, and whose daemon may be paused. Each has a timeout.

use std::cell::Cell;
use std::time::{Duration, Instant};

use crate::connection::Connection;
use crate::opening::{Access, DaemonRequest, OpenProgress, OpenReply, VolumeRequest};
use crate::protocol::Request;
use crate::{DaemonAddress, Error, ErrorKind, Result};

/// A daemon that takes longer to answer is paused.
const SHARING_TIMEOUT: Duration = Duration::from_secs(10);
/// A daemon answers [`Request::EndSession`] from memory, so one that takes longer is paused.
const END_SESSION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the wait for a daemon that writes its queued cache entries to a stalled disk.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

fn limit_wait(timeout: Duration) -> impl Fn(Duration) -> Result<()> {
    move |blocked_for| {
        if blocked_for <= timeout {
            return Ok(());
        }
        let message = format!("the daemon did not answer within {timeout:?}");
        Err(Error::new(ErrorKind::DaemonFailed, message))
    }
}

/// Returns the JSON status of the daemon on the abstract socket `name`.
pub fn request_status(name: &str, timeout: Duration) -> Result<String> {
    Connection::connect_to_daemon(name)?.call_daemon(&Request::GetStatus, &limit_wait(timeout))
}

/// Fails unless the daemon at `address` answers, and accepts its token. Returns false while that
/// daemon is starting or exiting.
pub fn check_daemon(address: &DaemonAddress) -> Result<bool> {
    let request = DaemonRequest { token: address.token.clone(), volume: None };
    Connection::connect_to_daemon(&address.name)?
        .call_daemon(&request, &limit_wait(SHARING_TIMEOUT))
}

/// Returns the first reply on `connection` that is not [`OpenReply::Pending`].
pub(crate) fn receive_open_reply(
    connection: &Connection,
    check_wait: &dyn Fn(Duration) -> Result<()>,
    record_progress: &dyn Fn(OpenProgress),
) -> Result<OpenReply> {
    loop {
        match connection.receive_reply(&mut [], check_wait)?? {
            OpenReply::Pending(progress) => record_progress(progress),
            reply => return Ok(reply),
        }
    }
}

/// Returns the address of the open volume, or `None` if the client must use another daemon.
pub(crate) fn open_volume(
    connection: &Connection,
    token: String,
    request: VolumeRequest,
    check_wait: &dyn Fn(Duration) -> Result<()>,
    record_progress: &dyn Fn(OpenProgress),
) -> Result<Option<DaemonAddress>> {
    let (is_shared, is_paused) = (request.access != Access::Starter, Cell::new(false));
    let started_at = Instant::now();
    let check_reply_wait = |blocked_for| {
        check_wait(started_at.elapsed())?;
        let result = if is_shared { limit_wait(SHARING_TIMEOUT)(blocked_for) } else { Ok(()) };
        result.inspect_err(|_| is_paused.set(true))
    };
    let request = DaemonRequest { token, volume: Some(request) };
    let reply = (connection.send_request(&request, &[], &check_reply_wait))
        .and_then(|()| receive_open_reply(connection, &check_reply_wait, record_progress));
    match reply {
        Ok(OpenReply::Opened(address)) => Ok(Some(address)),
        Err(error) if !is_paused.get() => Err(error),
        _ => Ok(None),
    }
}

/// Ends a session. If it was the volume's last, returns once the daemon has closed the volume.
pub(crate) fn end_session(address: &DaemonAddress, session_id: u64) -> Result<()> {
    let connection = Connection::connect_to_daemon(&address.name)?;
    let request = Request::EndSession { token: address.token.clone(), session_id };
    if connection.call_daemon(&request, &limit_wait(END_SESSION_TIMEOUT))? {
        // The daemon sends nothing more, so this waits for the end of the stream.
        drop(connection.receive_reply::<()>(&mut [], &limit_wait(EXIT_TIMEOUT)));
    }
    Ok(())
}
