//! A connection to a daemon's own socket, on which a client opens a volume.

use std::io;
use std::time::Duration;

use pailfs_client::Result;
use pailfs_client::opening::{
    DaemonRequest, OpenProgress, OpenReply, PENDING_INTERVAL, VolumeRequest,
};
use tokio::io::AsyncBufReadExt;
use tokio::net::UnixStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Connection;
use crate::server::check_token;

/// An open that completes within this time after its client's exit releases its lease.
pub const ABANDONED_OPEN_TIMEOUT: Duration = Duration::from_secs(10);

/// A client that has the daemon's token, and waits for a volume.
pub struct OpeningClient(Connection);

impl OpeningClient {
    /// Returns the client that has started this process, and needs no token.
    pub fn from_starter(stream: UnixStream) -> io::Result<Self> {
        Connection::new(stream).map(Self)
    }

    /// Returns the request for a volume on `stream`. A request without one is answered with
    /// `is_ready`.
    pub async fn receive_request(
        stream: UnixStream,
        token: &str,
        is_ready: bool,
    ) -> io::Result<Option<(Self, VolumeRequest)>> {
        let mut connection = Connection::new(stream)?;
        let request: DaemonRequest = connection.receive_message().await?.0;
        let reply = match (check_token(&request.token, token), request.volume) {
            (Ok(()), Some(request)) => return Ok(Some((Self(connection), request))),
            (Err(_), Some(_)) => Ok(OpenReply::Refused).into(),
            (result, None) => result.map(|()| is_ready).into(),
        };
        connection.send_reply(reply).await.map(|()| None)
    }

    /// Runs `operation` while the client waits. Returns `None` some time after the client's exit.
    /// Sends each change of `progress` at once, so that the client has it if this process is killed.
    pub async fn run_operation<T>(
        &mut self,
        operation: impl Future<Output = T>,
        mut progress: watch::Receiver<OpenProgress>,
    ) -> Option<T> {
        let report_progress = async {
            loop {
                tokio::select! {
                    () = self.wait_for_end() => break,
                    Ok(Ok(())) | Err(_) = timeout(PENDING_INTERVAL, progress.changed()) => {}
                }
                let reply = OpenReply::Pending(*progress.borrow_and_update());
                self.send_reply(Ok(reply)).await;
            }
            sleep(ABANDONED_OPEN_TIMEOUT).await;
        };
        let result = tokio::select! {
            result = operation => result,
            () = report_progress => return None,
        };
        let last_progress = *progress.borrow();
        if last_progress != OpenProgress::default() {
            self.send_reply(Ok(OpenReply::Pending(last_progress))).await;
        }
        Some(result)
    }

    /// Sends `reply`. A failure shows in [`Self::wait_for_end`].
    pub async fn send_reply(&mut self, reply: Result<OpenReply>) {
        self.0.send_reply(reply.into()).await.unwrap_or(());
    }

    /// Returns once the client has started its session, or has exited.
    pub async fn wait_for_end(&mut self) {
        drop(self.0.0.fill_buf().await);
    }
}
