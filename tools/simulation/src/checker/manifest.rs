//! Checks of each manifest, at the instant when it lands.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use pailfs_engine::format::{ChunkRef, Index, Key, Manifest, ObjectId, ObjectRecord, encode_value};
use pailfs_engine::{ChunkKey, Options};
use pailfs_vfs::Namespace;

use super::index::apply_layers;
use crate::bucket::Bucket;
use crate::world::VERSION_OFFSET;

/// The limit on a manifest without its inline objects and table references.
const MAX_OTHER_BYTES: u64 = 24 << 10;
const MAX_FLUSHED_LAYER_COUNT: usize = 10;

/// Returns the size of the table references of `index`, and checks that it has no excess tables.
fn measure_tables<K: Key, V>(index: &Index<K, V>, options: &Options) -> u64 {
    let layer_count = index.flushed_count;
    assert!(layer_count <= MAX_FLUSHED_LAYER_COUNT, "manifest size: {layer_count} flushed layers");
    for layer in &index.layers {
        let max_table_count = layer.count_entries().div_ceil(options.table_entry_count as u64);
        assert!(layer.tables.len() as u64 <= max_table_count, "manifest size: tables are not full");
    }
    index.list_tables().map(|table| encode_value(table).len() as u64).sum()
}

/// Returns the size of the references that only the journal of `manifest` has. A merge moves those of the
/// tables that it replaces into its entry, which stays until a segment has it.
fn measure_replaced_tables(manifest: &Manifest) -> u64 {
    let measure_references = |Manifest { chunks, objects, .. }: &Manifest| {
        let chunk_tables = chunks.list_tables().map(|t| (t.object_id, encode_value(t).len()));
        let object_tables = objects.list_tables().map(|t| (t.object_id, encode_value(t).len()));
        BTreeMap::from_iter(chunk_tables.chain(object_tables))
    };
    let predecessors = successors(Some(manifest.clone()), |next| {
        next.clone().into_predecessor("manifest").expect("a stored journal decodes")
    });
    let mut sizes = BTreeMap::from_iter(predecessors.flat_map(|m| measure_references(&m)));
    for (id, _) in manifest.list_tables() {
        sizes.remove(&id);
    }
    sizes.values().sum::<usize>() as u64
}

/// A manifest, with its indexes decoded.
#[derive(Default)]
pub(crate) struct DecodedManifest {
    pub manifest: Manifest,
    pub chunks: BTreeMap<ChunkKey, ChunkRef>,
    pub records: BTreeMap<ObjectId, ObjectRecord>,
    flushed_chunks: BTreeMap<ChunkKey, ChunkRef>,
}

impl DecodedManifest {
    pub fn new(bucket: &Bucket, manifest: Manifest) -> Self {
        let (flushed, recent) =
            (manifest.chunks.get_flushed_layers(), manifest.chunks.get_recent_layers());
        let flushed_chunks = apply_layers(bucket, &manifest, flushed, BTreeMap::new());
        let chunks = apply_layers(bucket, &manifest, recent, flushed_chunks.clone());
        let records = apply_layers(bucket, &manifest, &manifest.objects.layers, BTreeMap::new());
        Self { manifest, chunks, records, flushed_chunks }
    }

    /// Returns the objects that must exist under their own keys for this version to be readable.
    pub fn list_required_objects(&self) -> BTreeSet<ObjectId> {
        let logs = self.chunks.values().map(|chunk| chunk.location.object_id);
        let logs = logs.filter(|id| !self.manifest.inline_objects.contains_key(id));
        logs.chain(self.manifest.list_tables().map(|(id, _)| id)).collect()
    }

    /// Only the list of tables may grow, by one reference for each `table_entry_count` entries.
    pub fn check_size(&self, byte_count: u64, options: &Options) {
        let Manifest { version, chunks, objects, inline_objects, .. } = &self.manifest;
        let inline_bytes: u64 = inline_objects.values().map(|body| body.len() as u64).sum();
        let table_bytes = measure_tables(chunks, options) + measure_tables(objects, options);
        let other_bytes = byte_count - inline_bytes - table_bytes;
        assert!(
            inline_bytes <= options.max_inline_bytes
                && (other_bytes <= MAX_OTHER_BYTES
                    || other_bytes <= MAX_OTHER_BYTES + measure_replaced_tables(&self.manifest)),
            "manifest size: version {version} has {byte_count} bytes, of which {inline_bytes} are \
             inline objects and {table_bytes} are table references"
        );
    }

    /// Compares the liveness records and the usage totals with a recount.
    pub fn check_liveness(&self) {
        let Manifest { version, usage, .. } = self.manifest;
        let mut recount: BTreeMap<ObjectId, u32> = BTreeMap::new();
        for chunk in self.flushed_chunks.values() {
            *recount.entry(chunk.location.object_id).or_default() += chunk.location.length;
        }
        let live_records = self.records.iter().filter(|(_, record)| record.live_bytes > 0);
        let recorded: BTreeMap<_, _> = live_records.map(|(id, r)| (*id, r.live_bytes)).collect();
        assert_eq!(recorded, recount, "liveness: the records of version {version} are on the left");
        assert_eq!(
            (usage.chunk_count, usage.live_bytes),
            (self.flushed_chunks.len() as u64, recount.values().map(|&b| u64::from(b)).sum()),
            "liveness: the usage of version {version} is on the left"
        );
        for chunk in self.chunks.values() {
            let record = self.records.get(&chunk.location.object_id);
            assert!(
                record.is_some_and(|record| record.retired.is_none() && record.added <= version),
                "liveness: version {version} refers to {chunk:?}, whose object has record {record:?}"
            );
        }
    }

    /// Checks that every chunk lies inside a file of `namespace`.
    pub fn check_chunk_owners(&self, namespace: &Namespace) {
        for key in self.chunks.keys() {
            let is_in_file = namespace.files.values().any(|file| {
                file.id == key.file_id && key.index < file.grid.count_chunks(file.size)
            });
            assert!(
                is_in_file || namespace.unlinked_files.contains(&key.file_id),
                "leaked chunk: {key:?} of version {} is in no file",
                self.manifest.version
            );
        }
    }

    /// Checks that this manifest may follow `previous`.
    pub fn check_succession(&self, previous: &Self) {
        let (old, new) = (&previous.manifest, &self.manifest);
        let is_skip = new.writer_id != old.writer_id && new.version.0 > old.version.0 + 1;
        // Rising versions also imply that no body is repeated.
        let expected_version = old.version.0 + 1 + if is_skip { VERSION_OFFSET } else { 0 };
        assert_eq!(new.version.0, expected_version, "fencing: manifest versions are consecutive");
        let expected_epoch = old.epoch.0 + u64::from(new.writer_id != old.writer_id);
        assert_eq!(new.epoch.0, expected_epoch, "fencing: wrong epoch in version {}", new.version);
        if new.sync_version != new.version {
            let to_hash = |(key, chunk): (&ChunkKey, &ChunkRef)| (*key, chunk.hash);
            assert!(
                (new.sync_version, &new.metadata) == (old.sync_version, &old.metadata)
                    && self.chunks.iter().map(to_hash).eq(previous.chunks.iter().map(to_hash)),
                "wrong data: version {} changes files and is not a sync",
                new.version
            );
        }
    }

    /// Returns the names of the code paths that led from `previous` to this manifest.
    pub fn list_events(&self, previous: &Self) -> impl Iterator<Item = &'static str> + use<> {
        let (old, new) = (&previous.manifest, &self.manifest);
        let relocations = self.chunks.iter().filter_map(|(key, chunk)| {
            previous.chunks.get(key).filter(|old| old.hash == chunk.hash && *old != chunk)
        });
        let sources: Vec<ObjectId> = relocations.map(|chunk| chunk.location.object_id).collect();
        let is_flush = new.chunks.get_flushed_layers().iter().any(|l| l.version == new.version);
        let is_inherited =
            |id: &ObjectId| id.epoch < old.epoch && old.inline_objects.contains_key(id);
        let events = [
            ("manifest", true),
            ("takeover", new.epoch > old.epoch && old.epoch.0 > 0),
            ("takeover that skips versions", old.epoch.0 > 0 && new.version.0 > old.version.0 + 1),
            ("chunk table", new.chunks.list_tables().next().is_some()),
            ("object table", new.objects.list_tables().next().is_some()),
            ("flush", is_flush),
            ("flush shared with a sync", is_flush && new.sync_version == new.version),
            ("flush below a newer layer", is_flush && !new.chunks.get_recent_layers().is_empty()),
            ("full merge", is_flush && new.chunks.flushed_count == 1),
            ("partial merge", is_flush && new.chunks.flushed_count > 1),
            ("inline object", !new.inline_objects.is_empty()),
            ("inherited inline object", new.inline_objects.keys().any(|id| id.epoch < new.epoch)),
            ("compaction", is_flush && !sources.is_empty()),
            ("compaction of an inherited object", is_flush && sources.iter().any(is_inherited)),
        ];
        events.into_iter().filter(|(_, has_occurred)| *has_occurred).map(|(name, _)| name)
    }
}
