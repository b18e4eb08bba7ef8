//! One blocking connection to a daemon.

use std::io::{self, IoSlice, Read};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, SendAncillaryBuffer, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
    connect, sendmsg, socket_with, sockopt,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::protocol::{FRAME_PREFIX_BYTES, decode_frame_prefix, decode_message, encode_frame};
use crate::{Error, ErrorKind, Result};

/// How often a blocked call checks whether it should end.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A connect blocks while the backlog is full, which any user can arrange for a free name.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The kernel's default holds less than one block. It caps this value at `net.core.wmem_max`.
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// Given how long a call has been blocked, returns an error if it should end.
pub type InterruptCheck = fn(Duration) -> Result<()>;

pub(crate) struct Connection(UnixStream);

fn create_disconnection_error(error: io::Error) -> Error {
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
            Ok(0) => return Err(create_disconnection_error(UnexpectedEof.into())),
            Ok(byte_count) => return Ok(byte_count),
            Err(error) if matches!(error.kind(), WouldBlock | Interrupted) => {
                check_wait(started_at.elapsed())?;
            }
            Err(error) => return Err(create_disconnection_error(error)),
        }
    }
}

fn connect_socket(name: &str) -> io::Result<UnixStream> {
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    let stream = UnixStream::from(socket);
    stream.set_write_timeout(Some(CONNECT_TIMEOUT))?;
    let address = SocketAddrUnix::new_abstract_name(name.as_bytes())?;
    retry_on_intr(|| connect(&stream, &address))?;
    // rustix cannot represent the pid 0 of a peer in another PID namespace.
    if getsockopt(&stream, PeerCredentials)?.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok(stream)
}

impl Connection {
    /// Connects to the abstract socket `name`. Sends nothing if another user listens there.
    pub fn connect_to_daemon(name: &str) -> Result<Self> {
        connect_socket(name).and_then(Self::from_stream).map_err(|error| {
            use io::ErrorKind::{ConnectionRefused, PermissionDenied};
            // Any other error, such as EMFILE, says nothing about the daemon.
            let is_gone = matches!(error.kind(), ConnectionRefused | PermissionDenied);
            let kind = if is_gone { ErrorKind::Disconnected } else { ErrorKind::DaemonFailed };
            Error::new(kind, format!("cannot connect to the daemon's socket @{name}: {error}"))
        })
    }

    pub fn from_stream(stream: UnixStream) -> io::Result<Self> {
        sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)?;
        stream.set_read_timeout(Some(CHECK_INTERVAL))?;
        stream.set_write_timeout(Some(CHECK_INTERVAL))?;
        Ok(Self(stream))
    }

    pub fn send_request(
        &self,
        request: &impl Serialize,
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
    pub fn call_daemon<T: DeserializeOwned>(
        &self,
        request: &impl Serialize,
        check_wait: &dyn Fn(Duration) -> Result<()>,
    ) -> Result<T> {
        self.send_request(request, &[], check_wait)?;
        self.receive_reply(&mut [], check_wait)?
    }

    /// Whether a reply or the end of the stream has arrived.
    pub fn is_readable(&self) -> bool {
        self.wait_until_readable(Duration::ZERO)
    }

    /// Like [`Self::is_readable`], but waits up to `timeout`, or until a signal.
    pub fn wait_until_readable(&self, timeout: Duration) -> bool {
        let timeout = Timespec::try_from(timeout).ok();
        poll(&mut [PollFd::new(&self.0, PollFlags::IN)], timeout.as_ref()) == Ok(1)
    }

    /// Ends the connection, even if a forked child has a copy of its descriptor.
    pub fn shut_down(&self) {
        // It fails only if the daemon has closed the connection already.
        self.0.shutdown(Shutdown::Both).unwrap_or(());
    }
}
