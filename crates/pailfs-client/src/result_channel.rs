//! The connection on which a reader's queries exchange results with the daemon.
//!
//! A query can always compute its result, so nothing here fails it, and a stalled daemon delays
//! only one request, by [`REPLY_TIMEOUT`].

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::connection::Connection;
use crate::protocol::Request;
use crate::{Error, ErrorKind, Result, Session};

const REPLY_TIMEOUT: Duration = Duration::from_millis(10);
/// A larger result would not fit the socket's buffer, so its transfer could block.
const MAX_SHARED_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct ResultChannel(Mutex<Option<Channel>>);

struct Channel {
    connection: Connection,
    /// Whether the reply to the last request has not been received.
    has_pending_reply: bool,
    /// Whether a wait for that reply has timed out.
    is_stalled: bool,
}

fn refuse_to_wait(_: Duration) -> Result<()> {
    Err(Error::new(ErrorKind::Interrupted, "the daemon has stalled within a message"))
}

impl Channel {
    fn send_request(&mut self, request: &Request, payload: &[u8]) -> Result<()> {
        self.has_pending_reply = true;
        self.connection.send_request(request, payload, &refuse_to_wait)
    }

    /// Returns `None` if the pending reply is late.
    fn receive_reply<T: serde::de::DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let timeout = if self.is_stalled { Duration::ZERO } else { REPLY_TIMEOUT };
        self.is_stalled = !self.connection.wait_until_readable(timeout);
        if self.is_stalled {
            return Ok(None);
        }
        self.has_pending_reply = false;
        self.connection.receive_reply(&mut [], &refuse_to_wait)?.map(Some)
    }

    /// Discards the pending reply, and returns whether another request can follow.
    fn prepare_request(&mut self) -> Result<bool> {
        // Every reply starts like one without a value.
        Ok(!self.has_pending_reply || self.receive_reply::<()>()?.is_some())
    }
}

impl Session {
    /// Sends [`Request::FindResult`].
    pub fn find_result(&self, key: u128, known_version: u64) -> Option<Bytes> {
        self.use_result_channel(|channel| {
            channel.send_request(&Request::FindResult { key, known_version }, &[])?;
            Ok(channel.receive_reply()?.flatten())
        })
    }

    /// Sends [`Request::StoreResult`], and does not wait for its reply.
    pub fn store_result(&self, key: u128, version: u64, result: &[u8]) {
        if result.len() <= MAX_SHARED_BYTES {
            let request = Request::StoreResult { key, version };
            self.use_result_channel(|channel| channel.send_request(&request, result).map(Some));
        }
    }

    fn use_result_channel<T>(
        &self,
        call: impl FnOnce(&mut Channel) -> Result<Option<T>>,
    ) -> Option<T> {
        if self.is_inherited() {
            return None;
        }
        let mut slot = self.result_channel.0.try_lock_for(REPLY_TIMEOUT)?;
        // After an error, the channel is dropped.
        let mut channel = slot.take().map_or_else(|| self.open_result_channel(), Ok).ok()?;
        let result = if channel.prepare_request().ok()? { call(&mut channel).ok()? } else { None };
        *slot = Some(channel);
        result
    }

    fn open_result_channel(&self) -> Result<Channel> {
        let connection = self.start_joining(&refuse_to_wait)?;
        Ok(Channel { connection, has_pending_reply: true, is_stalled: false })
    }
}
