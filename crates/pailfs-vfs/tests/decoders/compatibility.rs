//! What a later release may add to format 2, and what format 1 must keep.

use bytes::Bytes;
use pailfs_engine::format::{Envelope, Format, LeaseRecord, Manifest, decode_value};
use pailfs_engine::{Epoch, Version};
use pailfs_vfs::Namespace;

use crate::samples::{build_lease, build_manifest, build_namespace, list_tagged_samples};

/// The field 1000, with the bytes `new`.
const UNKNOWN_FIELD: &[u8] = b"\xc2\x3e\x03new";

#[test]
fn unknown_field_is_ignored_in_format_2() {
    for (name, check, payload) in list_tagged_samples() {
        assert!(check(&[&payload, UNKNOWN_FIELD].concat()), "{name}");
    }
    let lease = build_lease(Format::V2);
    let payload = [&lease.encode_payload().1, UNKNOWN_FIELD].concat();
    assert_eq!(LeaseRecord::decode_payload("key", Format::V2, &payload).ok(), Some(lease));
}

#[test]
fn manifest_keeps_every_field_in_each_format() {
    for format in [Format::V1, Format::V2, Format::V3] {
        let manifest = build_manifest(format);
        let decoded = Manifest::decode("key", &manifest.encode()).expect("the manifest is valid");
        assert_eq!(format!("{decoded:?}"), format!("{manifest:?}"));
    }
}

#[test]
fn lease_of_a_writer_names_the_supported_format() {
    for format in [Format::V1, Format::V2] {
        let lease = LeaseRecord { supported_format: Format::V3, ..build_lease(format) };
        assert_eq!(LeaseRecord::decode("key", &lease.encode()).ok(), Some(lease));
    }
}

#[test]
fn lease_of_format_1_has_only_the_released_fields() {
    let lease = build_lease(Format::V1);
    let fields = decode_value("key", &lease.encode_payload().1).ok();
    let host = "host (reads format 2) (named snapshot)".to_owned();
    assert_eq!(fields, Some((Version(9), lease.duration, Some(Epoch(1)), host)));
    assert_eq!(LeaseRecord::decode("key", &lease.encode()).ok(), Some(lease));
}

fn decode_time(metadata: Bytes) -> u64 {
    let namespace = Namespace::decode(&Manifest { metadata, ..Manifest::default() });
    namespace.expect("the namespace is valid").files["a"].modified_at
}

#[test]
fn modification_time_has_nanoseconds_or_the_revision() {
    assert_eq!(decode_time(build_namespace().encode(Format::V2)), 7_000_000_123);
    assert_eq!(decode_time(build_namespace().encode(Format::V1)), 7_000_003_000);
}
