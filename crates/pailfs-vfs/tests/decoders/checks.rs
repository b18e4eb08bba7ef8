//! What must hold for any input of each decoder. The property tests and `fuzz/` share this file.
//!
//! Each check takes a payload, frames it in each format with a valid checksum, and returns whether
//! it was accepted in one. An accepted value must have the properties that its users rely on.

use std::collections::BTreeSet;
use std::future::ready;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use pailfs_duckdb::database_file::{BlockLists, read_block_lists};
use pailfs_engine::format::{
    ChunkRef, ContentHash, DormancyRecord, Envelope, FollowerRecord, Format, HashSeed, Heartbeat,
    HeartbeatRequest, HistorySummary, Index, Key, LeaseRecord, Lineage, LogIndex, MAX_CHUNK_BYTES,
    Manifest, NamedSnapshotRecord, NamedSnapshotState, ObjectId, ObjectRecord, OwnerRecord,
    PinRecord, SnapshotSummary, Table, TakeoverNotice, Value, VolumeId, WriterId, WriterLog,
    decode_chunk,
};
use pailfs_engine::{ChunkKey, Epoch, LeaseInfo};
use pailfs_vfs::Namespace;
use xxhash_rust::xxh3::xxh3_128;

const KEY: &str = "key";
/// The smallest chunk size. A metadata slot then has 56 bytes.
pub const BLOCK_BYTES: u64 = 4096;

fn build_frame(magic: &[u8], format: Format, payload: &[u8]) -> Vec<u8> {
    let mut frame = [magic, &(format as u32).to_le_bytes()[..], payload].concat();
    frame.extend(xxh3_128(&frame).to_le_bytes());
    frame
}

fn decode_payload<T: Envelope>(payload: &[u8]) -> Option<T> {
    // The input as a whole frame exercises the envelope. Almost any such input is rejected.
    T::decode(KEY, payload).ok();
    let [positional, tagged] =
        [Format::V1, Format::V2].map(|format| decode_frame(build_frame(T::MAGIC, format, payload)));
    tagged.or(positional)
}

fn decode_frame<T: Envelope>(mut frame: Vec<u8>) -> Option<T> {
    let value = T::decode(KEY, &frame).ok()?;
    let encoded = value.encode();
    assert_eq!(T::decode(KEY, &encoded).expect("an accepted value is valid").encode(), encoded);

    let bit_index = xxh3_128(&frame) as usize % (frame.len() * 8);
    assert!(T::decode(KEY, &frame[..bit_index / 8]).is_err(), "accepted a truncated frame");
    frame[bit_index / 8] ^= 1 << (bit_index % 8);
    assert!(T::decode(KEY, &frame).is_err(), "accepted a frame with a flipped bit");
    Some(value)
}

/// Compares the binary searches of each layer with linear ones.
fn check_index<K: Key, V>(index: &Index<K, V>) {
    for layer in index.get_flushed_layers().iter().chain(index.get_recent_layers()) {
        assert!(layer.count_entries() >= layer.entries.len() as u64);
        let table_keys = layer.tables.iter().flat_map(|t| [*t.keys.start(), *t.keys.end()]);
        for key in layer.entries.iter().map(|entry| entry.0).chain(table_keys) {
            let entry_count = layer.entries.iter().filter(|entry| entry.0 == key).count();
            assert_eq!(layer.find_inline_entries(&(key..=key)).len(), entry_count);
            let table_count = layer.tables.iter().filter(|t| t.keys.contains(&key)).count();
            assert_eq!(layer.find_tables(&(key..=key)).len(), table_count);
        }
    }
}

fn check_decoded_chunk(seed: HashSeed, chunk: &ChunkRef, object: &Bytes) -> bool {
    let stored = chunk.location.slice_from(object, 0);
    let Ok(content) = decode_chunk(VolumeId(0), seed, chunk, stored.as_deref()) else {
        return false;
    };
    assert_eq!(ContentHash::compute(seed, &content), chunk.hash);
    assert_eq!(content.len(), chunk.length as usize);
    assert!(chunk.length <= MAX_CHUNK_BYTES);
    true
}

/// A promotion skips to a series above `version`.
fn check_version_counter(version: u64) {
    assert!(version < u64::MAX / 2, "a series above version {version} could wrap");
}

fn check_decoded_manifest(manifest: &Manifest) {
    check_index(&manifest.chunks);
    check_index(&manifest.objects);
    check_metadata(manifest.metadata.to_vec());
    let entries = manifest.chunks.layers.iter().flat_map(|layer| &layer.entries);
    for chunk in entries.filter_map(|entry| entry.1) {
        if let Some(object) = manifest.inline_objects.get(&chunk.location.object_id) {
            check_decoded_chunk(manifest.hash_seed, &chunk, object);
        }
    }
    check_version_counter(manifest.get_visible_version().0);
    manifest.find_author();
    for epoch in manifest.epoch.0.saturating_sub(4)..manifest.epoch.0 {
        manifest.continues_from(&Manifest { epoch: Epoch(epoch), ..Manifest::default() });
    }
    let own_object_id =
        ObjectId { epoch: manifest.epoch, ..super::samples::build_chunk(0).location.object_id };
    assert!(!manifest.is_base_object(own_object_id), "a new object would be read from a base");
    let successor = manifest.create_takeover(WriterId(1), "host");
    assert!(successor.version > manifest.version && successor.epoch > manifest.epoch);
}

pub fn check_manifest(payload: &[u8]) -> bool {
    decode_payload(payload).inspect(check_decoded_manifest).is_some()
}

/// The payload is a manifest, such as a segment. Each predecessor in its journal must be a valid one too.
pub fn check_journal(payload: &[u8]) -> bool {
    let Some(mut manifest) = decode_payload::<Manifest>(payload) else { return false };
    loop {
        let version = manifest.version;
        manifest.get_commit_time();
        manifest = match manifest.into_predecessor(KEY) {
            Ok(Some(previous)) => previous,
            outcome => return outcome.is_ok(),
        };
        assert!(manifest.version < version, "the journal would not end");
        check_decoded_manifest(&manifest);
    }
}

pub fn check_named_snapshot(payload: &[u8]) -> bool {
    use NamedSnapshotState::{Confirmed, Pending};
    let Some(record) = decode_payload::<NamedSnapshotRecord>(payload) else { return false };
    if let Pending(manifest) | Confirmed(manifest) = &record.state {
        check_decoded_manifest(manifest);
    }
    true
}

pub fn check_namespace(payload: &[u8]) -> bool {
    check_metadata(payload.to_vec()) | check_metadata(build_frame(b"pailfsNS", Format::V2, payload))
}

fn decode_metadata(metadata: Bytes) -> Option<Namespace> {
    Namespace::decode(&Manifest { metadata, ..Manifest::default() }).ok()
}

fn check_metadata(metadata: Vec<u8>) -> bool {
    let Some(namespace) = decode_metadata(metadata.into()) else { return false };
    assert_eq!(decode_metadata(namespace.encode(Format::V2)).as_ref(), Some(&namespace));
    assert!(namespace.next_file_id < u64::MAX, "the next file id would wrap");
    namespace.source_versions.iter().copied().for_each(check_version_counter);
    let mut file_ids = BTreeSet::new();
    for (name, file) in &namespace.files {
        assert!(!name.contains('/') && name != "..", "the name {name:?} leaves its directory");
        assert!(file.revision < u64::MAX, "the next revision would wrap");
        assert!(file_ids.insert(file.id), "two files share their chunks");
        assert!(!namespace.unlinked_files.contains(&file.id), "a live file would be deleted");
        if let Some(last_offset) = file.size.checked_sub(1) {
            let last_index = file.grid.count_chunks(file.size) - 1;
            assert!(file.grid.get_chunk_range(last_index).contains(&last_offset));
        }
    }
    true
}

/// Lookups must agree with a scan, since an entry that a lookup misses reads as zeros.
fn check_table_entries<K: Key, V: Value + PartialEq>(table: &Table, other_key: K) -> bool {
    let other_entries = table.find_entries::<K, V>(KEY, [other_key]);
    let Ok(entries) = table.decode_entries::<K, V>(KEY) else { return false };
    let expected = entries.iter().find(|entry| entry.0 == other_key).copied();
    assert_eq!(other_entries.ok(), Some(vec![expected]));
    for &entry in &entries {
        assert_eq!(table.find_entries(KEY, [entry.0]).ok(), Some(vec![Some(entry)]));
    }
    let found = table.find_entries(KEY, entries.iter().map(|entry| entry.0));
    assert_eq!(found.ok(), Some(entries.into_iter().map(Some).collect()));
    true
}

pub fn check_table(payload: &[u8]) -> bool {
    let Some(table) = decode_payload::<Table>(payload) else { return false };
    let chunk = super::samples::build_chunk(0);
    check_table_entries::<ChunkKey, ChunkRef>(&table, super::samples::build_key(3))
        | check_table_entries::<ObjectId, ObjectRecord>(&table, chunk.location.object_id)
}

pub fn check_log_index(payload: &[u8]) -> bool {
    let Some(LogIndex(entries)) = decode_payload(payload) else { return false };
    let object = Bytes::copy_from_slice(payload);
    for (_, chunk) in &entries {
        check_decoded_chunk(HashSeed(0), chunk, &object);
    }
    true
}

/// The payload is a `ChunkRef` followed by its object.
pub fn check_chunk(payload: &[u8]) -> bool {
    let Ok((chunk, object)) = postcard::take_from_bytes::<ChunkRef>(payload) else { return false };
    let object = Bytes::copy_from_slice(object);
    // The same reference with the valid checksum of uncompressed content.
    let stored = chunk.location.slice_from(&object, 0).unwrap_or_default();
    let hash = ContentHash::compute(HashSeed(0), &stored);
    check_decoded_chunk(HashSeed(0), &ChunkRef { hash, ..chunk }, &object);
    check_decoded_chunk(HashSeed(0), &chunk, &object)
}

pub fn check_lease(payload: &[u8]) -> bool {
    let Some(record) = decode_payload::<LeaseRecord>(payload) else { return false };
    let lease = LeaseInfo {
        key: KEY.into(),
        record: Ok(record),
        renewed_at: UNIX_EPOCH,
        is_released: false,
    };
    assert!(!lease.summarize(UNIX_EPOCH, Epoch(0)).expired);
    let much_later = UNIX_EPOCH + 2 * pailfs_engine::Options::MAX_LEASE_DURATION;
    assert!(
        lease.summarize(much_later, Epoch(0)).expired,
        "a lease would block collection for ever"
    );
    true
}

pub fn check_snapshot_summary(payload: &[u8]) -> bool {
    decode_payload::<SnapshotSummary>(payload).is_some()
        | decode_payload::<HistorySummary>(payload).is_some()
}

pub fn check_heartbeat(payload: &[u8]) -> bool {
    decode_payload::<Heartbeat>(payload).is_some()
        | decode_payload::<HeartbeatRequest>(payload).is_some()
}

/// Covers the records of branches, replicas, copies and writers. Every value of their fields is valid.
pub fn check_record(payload: &[u8]) -> bool {
    decode_payload::<PinRecord>(payload).is_some()
        | decode_payload::<FollowerRecord>(payload).is_some()
        | decode_payload::<Lineage>(payload).is_some()
        | decode_payload::<WriterLog>(payload).is_some()
        | decode_payload::<OwnerRecord>(payload).is_some()
        | decode_payload::<DormancyRecord>(payload).is_some()
}

pub fn check_takeover_notice(payload: &[u8]) -> bool {
    decode_payload::<TakeoverNotice>(payload).is_some()
}

fn poll_once<T>(future: impl Future<Output = T>) -> T {
    let Poll::Ready(value) = pin!(future).poll(&mut Context::from_waker(Waker::noop())) else {
        panic!("the future waits, although every block is in memory");
    };
    value
}

/// The payload is the pointer to the free list, followed by the blocks.
pub fn parse_duckdb_metadata(payload: &[u8]) -> Option<BlockLists> {
    let (pointer, blocks) = payload.split_first_chunk::<8>()?;
    let mut header = vec![0; 12_288];
    header[8..12].copy_from_slice(b"DUCK");
    let fields = [1_u64.to_le_bytes(), *pointer, *pointer, [0; 8], BLOCK_BYTES.to_le_bytes()];
    header[4_104..4_144].copy_from_slice(fields.as_flattened());
    let blocks: Vec<_> = blocks.chunks(BLOCK_BYTES as usize).map(Bytes::copy_from_slice).collect();
    let read_block = |block: u64| ready(blocks.get(block as usize).cloned());
    poll_once(read_block_lists(&header, BLOCK_BYTES, read_block))
}

pub fn check_duckdb_metadata(payload: &[u8]) -> bool {
    // The input as a whole header exercises the bounds of its fields.
    poll_once(read_block_lists(payload, BLOCK_BYTES, |_| ready(None)));
    let Some(lists) = parse_duckdb_metadata(payload) else { return false };
    assert!((lists.free.len() + lists.metadata.len()) * 8 <= payload.len());
    true
}
