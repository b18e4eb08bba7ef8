//! One blocking connection to a daemon.

use std::io::{self, IoSlice, Read};
use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg, sockopt};
use serde::de::DeserializeOwned;

use crate::protocol::{
    FRAME_PREFIX_BYTES, Request, decode_frame_prefix, decode_message, encode_frame,
};
use crate::{Error, ErrorKind, Result};

/// How often a blocked call checks whether it should end.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The kernel's default holds less than one block. It caps this value at `net.core.wmem_max`.
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// Given how long a call has been blocked, returns an error if it should end.
pub type InterruptCheck = fn(Duration) -> Result<()>;

pub(crate) struct Connection(UnixStream);

fn describe_disconnection(error: io::Error) -> Error {
    Error::new(ErrorKind::Disconnected, format!("the daemon process has exited ({error})"))
}

/// Repeats `transfer` until it moves bytes, and returns their number.
fn transfer_bytes(
    check_wait: &dyn Fn(Duration) -> Result<()>,
    mut transfer: impl FnMut() -> io::Result<usize>,
) -> Result<usize> {
    use io::ErrorKind::{Interrupted, UnexpectedEof, WouldBlock};
    let started_at = Instant::now();
    loop {
        match transfer() {
            Ok(0) => return Err(describe_disconnection(UnexpectedEof.into())),
            Ok(byte_count) => return Ok(byte_count),
            Err(error) if matches!(error.kind(), WouldBlock | Interrupted) => {
                check_wait(started_at.elapsed())?;
            }
            Err(error) => return Err(describe_disconnection(error)),
        }
    }
}

impl Connection {
    /// Connects to the abstract socket `name`. Fails with `PermissionDenied`, before it sends
    /// anything, if another user listens there.
    pub fn connect(name: &str) -> io::Result<Self> {
        let stream = UnixStream::connect_addr(&SocketAddr::from_abstract_name(name)?)?;
        if sockopt::socket_peercred(&stream)?.uid != rustix::process::geteuid() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)?;
        stream.set_read_timeout(Some(CHECK_INTERVAL))?;
        stream.set_write_timeout(Some(CHECK_INTERVAL))?;
        Ok(Self(stream))
    }

    pub fn send_request(
        &self,
        request: &Request,
        payload: &[u8],
        check_wait: &dyn Fn(Duration) -> Result<()>,
    ) -> Result<()> {
        let frame = encode_frame(request, payload.len());
        let mut slices = &mut [IoSlice::new(&frame), IoSlice::new(payload)][..];
        while !slices.is_empty() {
            // The host process may not ignore SIGPIPE.
            let (mut control, flags) = (SendAncillaryBuffer::default(), SendFlags::NOSIGNAL);
            let send = || Ok(sendmsg(&self.0, slices, &mut control, flags)?);
            let byte_count = transfer_bytes(check_wait, send)?;
            IoSlice::advance_slices(&mut slices, byte_count);
        }
        Ok(())
    }

    /// Receives a reply whose payload must fill `output`, unless the reply is an error. After the
    /// outer error, the connection is unusable.
    pub fn receive_reply<T: DeserializeOwned>(
        &self,
        output: &mut [u8],
        check_wait: &dyn Fn(Duration) -> Result<()>,
    ) -> Result<Result<T>> {
        let receive_bytes = |mut buffer: &mut [u8]| {
            while !buffer.is_empty() {
                let byte_count = transfer_bytes(check_wait, || (&self.0).read(buffer))?;
                buffer = &mut buffer[byte_count..];
            }
            Ok(())
        };
        let mut prefix = [0; FRAME_PREFIX_BYTES];
        receive_bytes(&mut prefix)?;
        let (message_length, payload_length) = decode_frame_prefix(prefix)?;
        let mut message = vec![0; message_length];
        receive_bytes(&mut message)?;
        let reply: Result<T> = decode_message(&message)?;
        if reply.is_ok() {
            if payload_length != output.len() {
                let message = format!("a read of {} bytes returned {payload_length}", output.len());
                return Err(Error::new(ErrorKind::Storage, message));
            }
            receive_bytes(output)?;
        }
        Ok(reply)
    }

    /// Sends a request without a payload, and returns its reply.
    pub fn call<T: DeserializeOwned>(
        &self,
        request: &Request,
        check_wait: &dyn Fn(Duration) -> Result<()>,
    ) -> Result<T> {
        self.send_request(request, &[], check_wait)?;
        self.receive_reply(&mut [], check_wait)?
    }

    /// Whether a reply or the end of the stream has arrived.
    pub fn is_readable(&self) -> bool {
        poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
    }

    /// Ends the connection, even if a forked child has a copy of its descriptor.
    pub fn shut_down(&self) {
        // It fails only if the daemon has closed the connection already.
        self.0.shutdown(Shutdown::Both).unwrap_or(());
    }
}
