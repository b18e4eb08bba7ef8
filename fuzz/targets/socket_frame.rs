//! Fuzzes the decoding of a frame on the daemon's socket, as a request and as each kind of reply.
#![no_main]

use pailfs_client::Result;
use pailfs_client::opening::{DaemonRequest, ElectedDaemon, OpenReply};
use pailfs_client::protocol::{
    FileInfo, Freshness, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, Request, SnapshotInfo,
    WriterHistory, decode_frame_prefix, decode_message, encode_frame,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// If `message` decodes as a `T`, checks that the encoding of that value decodes to the same value.
fn check_round_trip<T: Serialize + DeserializeOwned>(message: &[u8]) {
    let Ok(value) = decode_message::<T>(message) else { return };
    let frame = encode_frame(&value, 0);
    let (prefix, message) = frame.split_first_chunk().expect("a frame has a prefix");
    assert_eq!(decode_frame_prefix(*prefix).ok(), Some((message.len(), 0)));
    let value: T = decode_message(message).expect("an encoded message decodes");
    assert_eq!(encode_frame(&value, 0), frame);
}

libfuzzer_sys::fuzz_target!(|frame: &[u8]| {
    let Some((prefix, message)) = frame.split_first_chunk() else { return };
    if let Ok((message_length, payload_length)) = decode_frame_prefix(*prefix) {
        assert!(message_length <= MAX_MESSAGE_BYTES && payload_length <= MAX_PAYLOAD_BYTES);
    }
    check_round_trip::<Request>(message);
    check_round_trip::<DaemonRequest>(message);
    check_round_trip::<Result<ElectedDaemon>>(message);
    check_round_trip::<Result<OpenReply>>(message);
    check_round_trip::<Result<Freshness>>(message);
    check_round_trip::<Result<Option<SnapshotInfo>>>(message);
    check_round_trip::<Result<Vec<FileInfo>>>(message);
    check_round_trip::<Result<WriterHistory>>(message);
});
