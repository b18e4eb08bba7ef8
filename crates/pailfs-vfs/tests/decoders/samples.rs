//! A valid payload for each decoder, from which the property tests and `fuzz/` derive inputs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pailfs_engine::format::{
    Base, ChunkRef, ContentHash, Entry, Envelope, FollowerRecord, Format, HashSeed, Heartbeat,
    Layer, LeaseRecord, Location, LogIndex, Manifest, NamedSnapshotRecord, NamedSnapshotState,
    ObjectId, ObjectKind, ObjectRecord, OlderWriters, Replication, Settings, SnapshotSummary,
    SnapshotSummaryEntry, SourceCommit, Table, TableRef, TakeoverNotice, VolumeId, WriterId,
    compress_chunk, encode_value,
};
use pailfs_engine::{ChunkKey, Epoch, FileId, Version};
use pailfs_vfs::{FileRecord, Grid, Namespace, PrefetchHints};

use super::checks;

/// A decoder's name, its check and a payload that it accepts.
pub type Sample = (&'static str, fn(&[u8]) -> bool, Vec<u8>);

fn build_content() -> Bytes {
    "shipment ".repeat(40).into()
}

pub fn build_key(index: u64) -> ChunkKey {
    ChunkKey { file_id: FileId(1), index }
}

pub fn build_chunk(counter: u64) -> ChunkRef {
    let content = build_content();
    let object_id =
        ObjectId { epoch: Epoch(1), writer_id: WriterId(2), counter, kind: ObjectKind::Log };
    ChunkRef {
        hash: ContentHash::compute(HashSeed(0), &content),
        length: content.len() as u32,
        location: Location { object_id, offset: 0, length: compress_chunk(&content).len() as u32 },
    }
}

fn build_entries(count: u64) -> Vec<Entry<ChunkKey, ChunkRef>> {
    (0..count)
        .map(|index| (build_key(index * 2), (index % 8 == 0).then(|| build_chunk(0))))
        .collect()
}

pub fn build_namespace() -> Namespace {
    let build_file = |(name, id): (&str, u64)| {
        let (id, grid) = (FileId(id), Grid::default());
        (
            name.to_owned(),
            FileRecord { id, revision: 3, size: 1 << 20, grid, modified_at: 7_000_000_123 },
        )
    };
    let mut namespace = Namespace { next_file_id: 4, ..Namespace::default() };
    namespace.files.extend([("a", 1), ("a.wal", 2)].map(build_file));
    namespace.unlinked_files.push(FileId(3));
    namespace.hints.insert(FileId(1), PrefetchHints::default());
    namespace
}

pub fn build_manifest(format: Format) -> Manifest {
    let ChunkRef { hash, location: Location { object_id, .. }, .. } = build_chunk(0);
    let tables = [0, 10, 20, 30].map(|index| {
        let keys = build_key(index)..=build_key(index + 9);
        TableRef { object_id, size: 99, hash, entry_count: 10, keys }
    });
    let mut manifest = Manifest { version: Version(9), epoch: Epoch(1), ..Manifest::default() };
    manifest.settings = Settings::new(format);
    if format == Format::V2 {
        manifest.settings.features.writer.push("feature".into());
        manifest.set_min_age(Duration::from_secs(60));
        manifest.set_min_age(Duration::from_secs(30));
    }
    manifest.metadata = build_namespace().encode(format);
    manifest.inline_objects.insert(object_id, compress_chunk(&build_content()));
    for (entries, tables) in [(vec![], tables.to_vec()), (build_entries(3), vec![])] {
        let deleted_ranges = vec![build_key(50)..=build_key(60)];
        let layer = Layer { version: Version(8), deleted_ranges, entries, tables };
        manifest.chunks.layers.push(Arc::new(layer));
    }
    manifest.chunks.flushed_count = 1;
    manifest.create_takeover(WriterId(3), "host")
}

/// Returns a manifest whose journal has a takeover, a sync and a flush.
fn build_journaled_manifest() -> Manifest {
    let edits: [fn(&mut Manifest); 3] = [
        |manifest| manifest.writer_id = WriterId(4),
        |manifest| manifest.metadata = Namespace::default().encode(Format::V3),
        |manifest| (manifest.chunks, manifest.inline_objects) = Default::default(),
    ];
    edits.into_iter().fold(build_manifest(Format::V3), |previous, edit| {
        let mut manifest = previous.create_successor();
        edit(&mut manifest);
        manifest.sync_version = manifest.version;
        manifest.record_predecessor(&previous, |_| false);
        manifest
    })
}

/// Returns a manifest that has the fields of a branch and those of a replica.
pub fn build_derived_manifest() -> Manifest {
    let base = Base { prefix: "parent".into(), volume_id: 5, last_epoch: 1, ..Base::default() };
    let commit = SourceCommit { version: 7, file_ids: [(1, 2)].into(), ..SourceCommit::default() };
    let namespace = Namespace { source_versions: vec![7], ..Namespace::default() };
    Manifest {
        bases: vec![base],
        first_version: Some(Version(1)),
        older_writers: Some(OlderWriters { short_ids: vec![1], version_distances: vec![1] }),
        replication: Some(Replication { commit: Some(commit), ..Replication::default() }),
        metadata: namespace.encode(Format::V3),
        ..Manifest::default().create_takeover(WriterId(2), "").create_takeover(WriterId(3), "")
    }
}

pub fn build_lease(format: Format) -> LeaseRecord {
    LeaseRecord {
        format,
        version: Version(9),
        duration: Duration::from_secs(60),
        writer_epoch: Some(Epoch(1)),
        host: "host".into(),
        is_single_version: true,
        supported_format: Format::V2,
        volume_id: (format == Format::V2).then_some(VolumeId(5)),
    }
}

/// Returns the samples of the structures whose encoding depends on the volume's format.
fn list_format_samples(format: Format) -> Vec<Sample> {
    let state = NamedSnapshotState::Confirmed(build_manifest(format));
    let snapshot = NamedSnapshotRecord { format, nonce: [1; 8], state };
    let metadata = build_namespace().encode(format);
    let namespace = match format {
        Format::V1 => &metadata[..],
        Format::V2 | Format::V3 => &metadata[12..metadata.len() - 16],
    };
    vec![
        ("manifest", checks::check_manifest, build_manifest(format).encode_payload().1),
        ("named_snapshot", checks::check_named_snapshot, snapshot.encode_payload().1),
        ("namespace", checks::check_namespace, namespace.to_vec()),
        ("lease", checks::check_lease, build_lease(format).encode_payload().1),
    ]
}

/// Encodes a free list as DuckDB does, with one shared block.
pub fn encode_block_lists(free: &[u64], metadata: &[u64]) -> Vec<u8> {
    let encode_list = |blocks: &[u64], value_bytes: usize| {
        let encode_entry = |block: &u64| [&block.to_le_bytes()[..], &vec![1; value_bytes]].concat();
        let entries = blocks.iter().flat_map(encode_entry);
        (blocks.len() as u64).to_le_bytes().into_iter().chain(entries).collect::<Vec<u8>>()
    };
    [encode_list(free, 0), encode_list(&[7], 4), encode_list(metadata, 8)].concat()
}

/// Returns a payload whose chain holds `content` in the first of `slots`, which count across blocks.
pub fn encode_chain(content: &[u8], slots: &[u64]) -> Vec<u8> {
    let slots = &slots[..content.len().div_ceil(48)];
    let encode_pointer = |index: usize| {
        slots.get(index).map_or(u64::MAX, |slot| ((slot % 64) << 56) | (slot / 64)).to_le_bytes()
    };
    let mut payload = encode_pointer(0).to_vec();
    for (index, (slot, piece)) in slots.iter().zip(content.chunks(48)).enumerate() {
        let start = (8 + slot / 64 * checks::BLOCK_BYTES + 8 + slot % 64 * 56) as usize;
        payload.resize(payload.len().max(start + 56), 0);
        let slot_content = [&encode_pointer(index + 1), piece].concat();
        payload[start..][..slot_content.len()].copy_from_slice(&slot_content);
    }
    payload
}

pub fn list_samples() -> Vec<Sample> {
    [list_positional_samples(), list_tagged_samples()].concat()
}

pub fn list_tagged_samples() -> Vec<Sample> {
    let entry =
        SnapshotSummaryEntry { key: "snapshots/a".into(), version: 9, ..Default::default() };
    let summary = SnapshotSummary { entries: vec![entry] };
    let heartbeat = Heartbeat { writer_id: 2, nonce: 5, is_closed: true, ..Default::default() };
    let follower = FollowerRecord { sequence: 2, confirmed_at: Some(9), ..Default::default() };
    let samples: Vec<Sample> = vec![
        ("manifest", checks::check_manifest, build_derived_manifest().encode_payload().1),
        ("record", checks::check_record, follower.encode_payload().1),
        ("snapshot_summary", checks::check_snapshot_summary, summary.encode_payload().1),
        ("journal", checks::check_journal, build_journaled_manifest().encode_payload().1),
        ("heartbeat", checks::check_heartbeat, heartbeat.encode_payload().1),
    ];
    [samples, list_format_samples(Format::V2)].concat()
}

pub fn list_positional_samples() -> Vec<Sample> {
    let record =
        ObjectRecord { size: 9, data_bytes: 5, live_bytes: 5, added: Version(1), retired: None };
    let records = [0, 1].map(|counter| (build_chunk(counter).location.object_id, Some(record)));
    let notice = TakeoverNotice { epoch: Epoch(1), nonce: 5, pause: Duration::from_secs(60) };
    let chunk = [&encode_value(&build_chunk(0)), &compress_chunk(&build_content())[..]].concat();
    let log_index = LogIndex(vec![(build_key(0), build_chunk(0)), (build_key(1), build_chunk(0))]);
    let block_lists = encode_chain(&encode_block_lists(&[3, 4, 9], &[0, 5]), &[2, 0]);
    let samples: Vec<Sample> = vec![
        ("duckdb_metadata", checks::check_duckdb_metadata, block_lists),
        ("table", checks::check_table, encode_value(&Table::build(&build_entries(70)))),
        ("table", checks::check_table, encode_value(&Table::build(&records))),
        ("log_index", checks::check_log_index, encode_value(&log_index)),
        ("chunk", checks::check_chunk, chunk),
        ("takeover_notice", checks::check_takeover_notice, encode_value(&notice)),
    ];
    [samples, list_format_samples(Format::V1)].concat()
}
