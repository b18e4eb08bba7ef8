//! The requests that need no session, and whose daemon may be paused. Each has a timeout.

use std::time::Duration;

use crate::connection::Connection;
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

/// Fails unless the daemon at `address` can serve a client that has read `volume_id` by itself.
/// Returns false while that daemon is starting.
pub fn check_sharing(address: &DaemonAddress, volume_id: u64) -> Result<bool> {
    let request = Request::CheckSharing { token: address.token.clone(), volume_id };
    Connection::connect_to_daemon(&address.name)?
        .call_daemon(&request, &limit_wait(SHARING_TIMEOUT))
}

/// Ends a session. If it was the daemon's last, returns once the daemon writes no more files.
pub(crate) fn end_session(address: &DaemonAddress, session_id: u64) -> Result<()> {
    let connection = Connection::connect_to_daemon(&address.name)?;
    let request = Request::EndSession { token: address.token.clone(), session_id };
    if connection.call_daemon(&request, &limit_wait(END_SESSION_TIMEOUT))? {
        // The daemon sends nothing more, so this waits for the end of the stream.
        drop(connection.receive_reply::<()>(&mut [], &limit_wait(EXIT_TIMEOUT)));
    }
    Ok(())
}
