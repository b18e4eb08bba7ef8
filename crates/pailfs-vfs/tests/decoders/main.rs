//! Damaged payloads with valid checksums, for every decoder of bytes from the bucket.

mod checks;
mod compatibility;
mod samples;

use pailfs_engine::format::{Envelope, Format, Manifest};
use pailfs_vfs::Namespace;
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::sample::Index;
use samples::{encode_block_lists, encode_chain, list_positional_samples, list_samples};

/// The Postcard encoding of `u64::MAX`. As a length, it asks for an impossible allocation.
const MAX_VARINT: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];

#[test]
fn samples_are_accepted() {
    for (name, check, payload) in list_samples() {
        assert!(check(&payload), "{name}");
    }
}

/// A prefix of tagged fields can be valid. Only the frame's checksum rejects it.
#[test]
fn prefixes_of_positional_samples_are_rejected() {
    for (name, check, payload) in list_positional_samples() {
        for length in 1..payload.len() {
            assert!(!check(&payload[..length]), "{name} truncated to {length} bytes");
        }
    }
}

#[test]
fn any_byte_can_be_replaced_by_a_boundary_value() {
    let replacements: [&[u8]; 7] = [&[0], &[1], &[2], &[3], &[0x7f], &[0xff], &MAX_VARINT];
    for (_, check, payload) in list_samples() {
        for offset in 0..payload.len() {
            for replacement in replacements {
                check(&[&payload[..offset], replacement, &payload[offset + 1..]].concat());
            }
        }
    }
}

#[test]
fn inconsistent_fields_of_a_branch_or_a_replica_are_rejected() {
    let edits: [fn(&mut Manifest); 3] = [
        |manifest| manifest.bases[0].last_epoch = manifest.epoch.0,
        |manifest| manifest.older_writers.as_mut().unwrap().version_distances.clear(),
        |manifest| {
            manifest.replication.as_mut().unwrap().commit.as_mut().unwrap().version = u64::MAX;
        },
    ];
    for edit in edits {
        let mut manifest = samples::build_derived_manifest();
        edit(&mut manifest);
        assert!(Manifest::decode("key", &manifest.encode()).is_err(), "{manifest:?}");
    }
    let namespace = Namespace { source_versions: vec![u64::MAX], ..Namespace::default() };
    let manifest = Manifest { metadata: namespace.encode(Format::V3), ..Manifest::default() };
    assert!(Namespace::decode(&manifest).is_err());
}

#[test]
fn cyclic_metadata_chain_is_rejected() {
    // Every pointer is zero, so slot 0 refers to itself.
    assert!(checks::parse_duckdb_metadata(&[0; 100]).is_none());
}

fn shuffle_slots() -> impl Strategy<Value = Vec<u64>> {
    Just((0..192).collect::<Vec<u64>>()).prop_shuffle()
}

proptest! {
    #[test]
    fn block_lists_are_read_from_slots_in_any_order(
        free in btree_set(any::<u64>(), 0..200),
        metadata in btree_set(any::<u64>(), 0..200),
        slots in shuffle_slots(),
    ) {
        let content = encode_block_lists(&Vec::from_iter(free.clone()), &Vec::from_iter(metadata.clone()));
        let lists = checks::parse_duckdb_metadata(&encode_chain(&content, &slots));
        prop_assert_eq!(lists.map(|lists| (lists.free, lists.metadata)), Some((free, metadata)));
    }

    #[test]
    fn random_edits_of_valid_payloads(
        edits in vec((any::<Index>(), 0..3_usize, vec(any::<u8>(), 0..4)), 1..4),
    ) {
        for (_, check, mut payload) in list_samples() {
            for (offset, removed_count, inserted) in &edits {
                let start = offset.index(payload.len() + 1);
                payload.splice(start..payload.len().min(start + removed_count), inserted.clone());
            }
            check(&payload);
        }
    }

    #[test]
    fn random_payloads(payload in vec(any::<u8>(), 0..200)) {
        for (_, check, _) in list_samples() {
            check(&payload);
        }
    }
}
