//! The server against valid, malformed and abandoned requests, on a store in memory.

#[path = "../../pailfs-engine/tests/common/mod.rs"]
mod common;

use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use common::MemoryBackend;
use pailfs_client::protocol::{
    FRAME_PREFIX_BYTES, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, PROTOCOL_VERSION, Request,
    decode_frame_prefix, decode_message, encode_frame,
};
use pailfs_client::{DaemonAddress, ErrorKind, Result, Session};
use pailfs_engine::Options;
use pailfs_socket::{Server, ServerConfig, bind_socket};
use pailfs_vfs::{Role, WritableDirectory};
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;

const TIMEOUT: Duration = Duration::from_secs(60);
const FILE_NAME: &str = "data";

struct Daemon {
    address: DaemonAddress,
    backend: Arc<MemoryBackend>,
    directory: Arc<WritableDirectory>,
    server: Arc<Server>,
    runtime: Runtime,
}

impl Daemon {
    fn start() -> Self {
        let runtime = Runtime::new().expect("the runtime starts");
        let _guard = runtime.enter();
        let address = DaemonAddress::generate().expect("the kernel has random bytes");
        let backend = Arc::<MemoryBackend>::default();
        let volume = backend.connect_with_options(Options::default());
        let directory =
            runtime.block_on(WritableDirectory::open(&volume)).expect("the store has no faults");
        let server = Server::new(ServerConfig {
            volume,
            token: address.token.clone(),
            role: Some(Role::Writer(directory.clone())),
            open_writer: None,
            is_writer_borrowed: false,
            render_status: Box::new(|_, server| format!("{} handles", server.count_open_handles())),
        });
        let listener = bind_socket(&address.name).expect("the name is random");
        runtime.spawn(server.clone().accept_connections(listener));
        Self { address, backend, directory, server, runtime }
    }

    fn open_session(&self) -> Arc<Session> {
        Session::connect(&self.address, |_| Ok(())).expect("the token is valid")
    }

    fn connect(&self) -> RawConnection {
        let address = SocketAddr::from_abstract_name(&self.address.name).expect("a short name");
        let stream = UnixStream::connect_addr(&address).expect("the server listens");
        stream.set_read_timeout(Some(TIMEOUT)).expect("the timeout is positive");
        RawConnection(stream)
    }

    fn create_hello(&self, session_id: Option<u64>) -> Request {
        let token = self.address.token.clone();
        Request::Hello { protocol_version: PROTOCOL_VERSION, token, session_id }
    }

    /// Returns the connection that owns a new session, the session's id, and a file's handle.
    fn open_raw_file(&self) -> (RawConnection, u64, u64) {
        let mut connection = self.connect();
        let session_id =
            connection.call_daemon(&self.create_hello(None)).expect("the token is valid");
        let request = Request::OpenFile { name: FILE_NAME.into(), may_create: true };
        let reply: Option<(u64, u64)> =
            connection.call_daemon(&request).expect("the name is valid");
        (connection, session_id, reply.expect("the file was created").0)
    }

    fn get_file_size(&self) -> u64 {
        self.directory.find_file(FILE_NAME).expect("the file exists").size
    }

    fn get_sync_version(&self) -> u64 {
        self.directory.get_writer().get_snapshot().get_manifest().sync_version.0
    }
}

/// Sends any bytes, which the client library cannot.
struct RawConnection(UnixStream);

impl RawConnection {
    fn send_bytes(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).expect("the server reads the request");
    }

    fn receive_reply<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut prefix = [0; FRAME_PREFIX_BYTES];
        self.0.read_exact(&mut prefix).expect("the server replies");
        let mut message = vec![0; decode_frame_prefix(prefix)?.0];
        self.0.read_exact(&mut message).expect("the reply is complete");
        decode_message(&message).expect("the reply is well-formed")
    }

    fn call_daemon<T: DeserializeOwned>(&mut self, request: &Request) -> Result<T> {
        self.send_bytes(&encode_frame(request, 0));
        self.receive_reply()
    }

    fn assert_closed(&mut self) {
        assert_eq!(self.0.read(&mut [0]).expect("the server closes the connection"), 0);
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < TIMEOUT, "the condition is false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[track_caller]
fn assert_error<T>(result: Result<T>, expected_kind: ErrorKind, expected_text: &str) {
    let error = result.err().expect("the request fails");
    assert_eq!(error.kind, expected_kind, "{error}");
    assert!(error.message.contains(expected_text), "{error}");
}

#[test]
fn transfers_more_than_one_payload() {
    let daemon = Daemon::start();
    let file = daemon.open_session().open_file(FILE_NAME, true).unwrap().unwrap();
    let expected: Vec<u8> =
        (0..MAX_PAYLOAD_BYTES + 1000).map(|index| (index % 251) as u8).collect();
    file.write_at(0, &expected[..expected.len() - 10]).unwrap();
    file.append(&expected[expected.len() - 10..]).unwrap();
    let mut actual = vec![0; expected.len()];
    file.read_at(0, &mut actual).unwrap();
    assert!(actual == expected);
}

#[test]
fn read_past_the_end_fails_and_leaves_the_session_usable() {
    let daemon = Daemon::start();
    let file = daemon.open_session().open_file(FILE_NAME, true).unwrap().unwrap();
    file.write_at(0, b"abcdef").unwrap();
    assert_error(file.read_at(2, &mut [0; 5]), ErrorKind::Storage, "5 bytes returned 4");
    let mut actual = [0; 3];
    file.read_at(1, &mut actual).unwrap();
    assert_eq!(&actual, b"bcd");
}

#[test]
fn wrong_token_or_protocol_version_starts_no_session() {
    let daemon = Daemon::start();
    let (_owner, session_id, _) = daemon.open_raw_file();
    for (protocol_version, token, session_id, expected_text) in [
        (PROTOCOL_VERSION, "wrong", None, "token"),
        (PROTOCOL_VERSION, "", Some(session_id), "token"),
        (PROTOCOL_VERSION + 1, &*daemon.address.token, None, "protocol version"),
    ] {
        let mut connection = daemon.connect();
        let hello = Request::Hello { protocol_version, token: token.into(), session_id };
        assert_error(connection.call_daemon::<u64>(&hello), ErrorKind::DaemonFailed, expected_text);
        let result =
            connection.call_daemon::<bool>(&Request::RemoveFile { name: FILE_NAME.into() });
        assert_error(result, ErrorKind::InvalidArgument, "has not been started");
        assert_eq!(connection.call_daemon(&Request::GetStatus), Ok("1 handles".to_owned()));
    }
}

#[test]
fn oversized_or_malformed_frame_gets_an_error_and_ends_its_session() {
    let daemon = Daemon::start();
    let encode_prefix = |message_length: usize, payload_length: usize| {
        [message_length as u32, payload_length as u32].map(u32::to_le_bytes).concat()
    };
    for (frame, expected_text) in [
        (encode_prefix(MAX_MESSAGE_BYTES + 1, 0), "the limits are"),
        (encode_prefix(1, MAX_PAYLOAD_BYTES + 1), "the limits are"),
        (vec![0xff; FRAME_PREFIX_BYTES], "the limits are"),
        (encode_prefix(0, 0), "malformed message"),
        ([encode_prefix(1, 0), vec![0x7f]].concat(), "malformed message"),
    ] {
        let (mut connection, ..) = daemon.open_raw_file();
        connection.send_bytes(&frame);
        assert_error(connection.receive_reply::<()>(), ErrorKind::InvalidArgument, expected_text);
        connection.assert_closed();
        wait_until(|| daemon.server.count_open_handles() == 0);
    }
}

#[test]
fn truncated_write_changes_nothing() {
    let daemon = Daemon::start();
    let (_owner, session_id, handle) = daemon.open_raw_file();
    let frame = [encode_frame(&Request::Write { handle, offset: 0 }, 4), vec![1; 4]].concat();
    for length in 0..=frame.len() {
        let mut connection = daemon.connect();
        connection.call_daemon::<u64>(&daemon.create_hello(Some(session_id))).unwrap();
        connection.send_bytes(&frame[..length]);
        connection.0.shutdown(Shutdown::Write).unwrap();
        let is_complete = length == frame.len();
        if is_complete {
            connection.receive_reply::<()>().unwrap();
        }
        connection.assert_closed();
        assert_eq!(daemon.get_file_size(), if is_complete { 4 } else { 0 }, "{length} bytes");
    }
}

#[test]
fn invalid_request_gets_an_error_and_leaves_the_connection_usable() {
    let daemon = Daemon::start();
    let (mut connection, _, handle) = daemon.open_raw_file();
    let length = MAX_PAYLOAD_BYTES as u32 + 1;
    for (request, expected_text) in [
        (Request::Read { handle, file_id: 0, offset: 0, length }, "the limit is"),
        (Request::Sync { handle: handle + 1 }, "is not open"),
        (Request::SetSize { handle, size: u64::MAX }, ""),
        (Request::DigestPrefix { handle, file_id: 0, length: 1 }, "is not a snapshot"),
        (Request::WaitForChange { version: 0 }, "is not a reader"),
        (daemon.create_hello(None), "has started"),
    ] {
        assert_error(
            connection.call_daemon::<()>(&request),
            ErrorKind::InvalidArgument,
            expected_text,
        );
    }
    connection.call_daemon::<()>(&Request::Sync { handle }).unwrap();
}

#[test]
fn handle_is_private_to_its_session() {
    let daemon = Daemon::start();
    let (_owner, _, handle) = daemon.open_raw_file();
    let result = daemon.open_session().call_daemon::<()>(&Request::SetSize { handle, size: 1 });
    assert_error(result, ErrorKind::InvalidArgument, "is not open");
}

#[test]
fn disconnect_during_a_blocked_request_ends_the_session() {
    let daemon = Daemon::start();
    let (mut owner, session_id, _) = daemon.open_raw_file();
    let mut member = daemon.connect();
    member.call_daemon::<u64>(&daemon.create_hello(Some(session_id))).unwrap();
    owner.send_bytes(&encode_frame(&Request::WaitForFailure, 0));
    drop(owner);
    member.assert_closed();
    wait_until(|| daemon.server.count_open_handles() == 0);
    let result = daemon.connect().call_daemon::<u64>(&daemon.create_hello(Some(session_id)));
    assert_error(result, ErrorKind::Disconnected, "ended the session");
}

#[test]
fn disconnect_during_a_sync_completes_it() {
    let daemon = Daemon::start();
    let (mut connection, _, handle) = daemon.open_raw_file();
    let version = daemon.get_sync_version();
    daemon.backend.put_delays.lock().insert("manifest", Duration::from_millis(200));
    connection.send_bytes(&encode_frame(&Request::Write { handle, offset: 0 }, 4));
    connection.send_bytes(b"data");
    connection.receive_reply::<()>().unwrap();
    connection.send_bytes(&encode_frame(&Request::Sync { handle }, 0));
    drop(connection);
    wait_until(|| daemon.server.count_open_handles() == 0);
    assert!(daemon.get_sync_version() > version);
    assert_eq!(daemon.directory.count_unsynced_bytes(), 0);
}

#[test]
fn failed_change_ends_the_client_session() {
    let daemon = Daemon::start();
    let file = daemon.open_session().open_file(FILE_NAME, true).unwrap().unwrap();
    let error = file.set_size(u64::MAX).unwrap_err();
    assert_eq!(file.sync(), Err(error));
}

#[test]
fn request_to_a_stopping_writer_fails_as_a_daemon_failure() {
    let daemon = Daemon::start();
    let session = daemon.open_session();
    daemon.runtime.block_on(daemon.server.close_role());
    let result = session.call_daemon::<u64>(&Request::GetVersion);
    assert_error(result, ErrorKind::DaemonFailed, "is stopping");
}

#[test]
fn client_reports_the_exit_of_the_daemon() {
    let daemon = Daemon::start();
    let session = daemon.open_session();
    session.call_daemon::<u64>(&Request::GetVersion).unwrap();
    drop(daemon);
    assert_error(
        session.call_daemon::<u64>(&Request::GetVersion),
        ErrorKind::Disconnected,
        "exited",
    );
}
