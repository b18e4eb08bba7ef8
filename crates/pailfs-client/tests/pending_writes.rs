//! The order of a session's requests, against a daemon that answers a write only when it is told to.

use std::cell::Cell;
use std::io::{self, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

use pailfs_client::protocol::{
    FRAME_PREFIX_BYTES, Request, decode_frame_prefix, decode_message, encode_frame,
};
use pailfs_client::{DaemonAddress, Error, ErrorKind, Result, Session, WritableFile};

const BLOCK: [u8; 100] = [1; 100];

thread_local! {
    static IS_INTERRUPTED: Cell<bool> = const { Cell::new(false) };
}

/// Takes the result of a write. Until then, the daemon does not read from that write's connection.
type WriteReply = Sender<Result<()>>;

/// The reads and changes that the daemon has received.
struct Requests(Receiver<(Request, WriteReply)>);

impl Requests {
    /// Waits for the next request, which must be a write to `expected_offset`.
    #[track_caller]
    fn receive_write(&self, expected_offset: u64) -> WriteReply {
        let (request, reply) = self.0.recv().expect("the daemon is running");
        let is_expected =
            matches!(request, Request::Write { offset, .. } if offset == expected_offset);
        assert!(is_expected, "{request:?} is not a write to {expected_offset}");
        reply
    }

    fn list_received(&self) -> Vec<String> {
        self.0.try_iter().map(|(request, _)| format!("{request:?}")).collect()
    }
}

fn serve_connection(
    mut stream: UnixStream,
    sender: &Sender<(Request, WriteReply)>,
) -> io::Result<()> {
    loop {
        let mut prefix = [0; FRAME_PREFIX_BYTES];
        stream.read_exact(&mut prefix)?;
        let (message_length, payload_length) = decode_frame_prefix(prefix).expect("a valid frame");
        let mut frame = vec![0; message_length + payload_length];
        stream.read_exact(&mut frame)?;
        let request = decode_message(&frame[..message_length]).expect("a valid request");
        let (write_reply, write_result) = channel();
        let reply = match request {
            Request::WaitForFailure => continue,
            Request::Hello { .. } => encode_frame(&Result::Ok(1u64), 0),
            Request::OpenFile { .. } => encode_frame(&Result::Ok(Some((1u64, 0u64))), 0),
            Request::EndSession { .. } => encode_frame(&Result::Ok(false), 0),
            Request::Read { length, .. } => {
                drop(sender.send((request, write_reply)));
                let payload = vec![0; length as usize];
                [encode_frame(&Result::Ok(false), payload.len()), payload].concat()
            }
            Request::Write { .. } => {
                drop(sender.send((request, write_reply)));
                encode_frame(&write_result.recv().map_err(io::Error::other)?, 0)
            }
            _ => {
                drop(sender.send((request, write_reply)));
                encode_frame(&Result::Ok(()), 0)
            }
        };
        stream.write_all(&reply)?;
    }
}

fn open_file() -> (WritableFile, Requests) {
    let address = DaemonAddress::generate().expect("the kernel has random bytes");
    let name = SocketAddr::from_abstract_name(&address.name).expect("a short name");
    let listener = UnixListener::bind_addr(&name).expect("the name is random");
    let (sender, receiver) = channel();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let sender = sender.clone();
            thread::spawn(move || serve_connection(stream, &sender));
        }
    });
    let check_interrupt = |_| match IS_INTERRUPTED.get() {
        true => Err(Error::new(ErrorKind::Interrupted, "interrupted")),
        false => Ok(()),
    };
    let session = Session::connect(&address, check_interrupt).expect("the daemon listens");
    let file = session.open_file("data", true).expect("the daemon replies");
    (file.expect("the file exists"), Requests(receiver))
}

fn send_reply(reply: WriteReply, result: &Result<()>) {
    reply.send(result.clone()).expect("the daemon waits for the result");
}

/// Runs `call`, and interrupts its first wait.
fn run_until_blocked(call: impl FnOnce() -> Result<()>) -> Option<ErrorKind> {
    IS_INTERRUPTED.set(true);
    let result = call();
    IS_INTERRUPTED.set(false);
    result.err().map(|error| error.kind)
}

#[test]
fn writes_return_before_their_replies_and_arrive_in_order() {
    let (file, requests) = open_file();
    let offsets = [300, 100, 200, 100, 0, 500, 400, 100];
    offsets.into_iter().for_each(|offset| file.start_write(offset, &BLOCK).unwrap());
    offsets.into_iter().for_each(|offset| send_reply(requests.receive_write(offset), &Ok(())));
    file.sync().unwrap();
    assert_eq!(requests.list_received(), ["Sync { handle: 1 }"]);
}

#[test]
fn an_interrupt_during_a_send_discards_only_that_write() {
    let (file, requests) = open_file();
    // The first write opens the connection. The others fill its send buffer.
    file.start_write(0, &BLOCK).unwrap();
    let block = vec![1; 100_001];
    let is_sent = |offset: &u64| run_until_blocked(|| file.start_write(*offset, &block)).is_none();
    let sent_offsets: Vec<u64> = [0].into_iter().chain((1..1000).take_while(is_sent)).collect();
    assert!(sent_offsets.len() < 100, "{} writes are pending", sent_offsets.len());
    assert_eq!(run_until_blocked(|| file.start_write(1000, &BLOCK)), Some(ErrorKind::Interrupted));
    sent_offsets.into_iter().for_each(|offset| send_reply(requests.receive_write(offset), &Ok(())));
    file.start_write(2000, &block).unwrap();
    send_reply(requests.receive_write(2000), &Ok(()));
    file.sync().unwrap();
    assert_eq!(requests.list_received(), ["Sync { handle: 1 }"]);
}

#[test]
fn only_an_overlapping_read_waits_for_a_pending_write() {
    let (file, requests) = open_file();
    [1000, 100].into_iter().for_each(|offset| file.start_write(offset, &BLOCK).unwrap());
    send_reply(requests.receive_write(1000), &Ok(()));
    let pending = requests.receive_write(100);
    for offset in [1, 100, 199] {
        let expected = Some(ErrorKind::Interrupted);
        assert_eq!(run_until_blocked(|| file.read_at(offset, &mut [0; 100])), expected);
    }
    for offset in [0, 200, 1000] {
        file.read_at(offset, &mut [0; 100]).unwrap();
    }
    assert_eq!(requests.list_received().len(), 3);
    send_reply(pending, &Ok(()));
    file.read_at(100, &mut [0; 100]).unwrap();
}

type Change = fn(&WritableFile) -> Result<()>;

const CHANGES: [Change; 5] = [
    WritableFile::sync,
    WritableFile::flush,
    |file| file.set_size(0),
    |file| file.write_at(0, &BLOCK),
    |file| file.append(&vec![1; 1 << 20]),
];

#[test]
fn every_other_change_waits_for_a_pending_write() {
    for change in CHANGES {
        let (file, requests) = open_file();
        file.start_write(100, &BLOCK).unwrap();
        let pending = requests.receive_write(100);
        assert!(run_until_blocked(|| change(&file)).is_some());
        assert_eq!(requests.list_received(), [""; 0]);
        send_reply(pending, &Ok(()));
    }
}

#[test]
fn no_change_follows_a_failed_pending_write() {
    for change in CHANGES {
        let (file, requests) = open_file();
        file.start_write(100, &BLOCK).unwrap();
        let failure = Err(Error::new(ErrorKind::Storage, "the write has failed"));
        send_reply(requests.receive_write(100), &failure);
        assert_eq!(change(&file), failure);
        assert_eq!(file.sync(), failure);
        assert_eq!(requests.list_received(), [""; 0]);
    }
}

#[test]
fn no_thread_syncs_after_another_has_received_the_failure_of_a_write() {
    let (file, requests) = open_file();
    file.start_write(100, &BLOCK).unwrap();
    let failure = Err(Error::new(ErrorKind::Storage, "the write has failed"));
    thread::scope(|scope| {
        let syncs = [(); 8].map(|()| scope.spawn(|| file.sync()));
        send_reply(requests.receive_write(100), &failure);
        syncs.into_iter().for_each(|sync| assert_eq!(sync.join().unwrap(), failure));
    });
    assert_eq!(requests.list_received(), [""; 0]);
}
