//! The manifest: the root of everything in a volume.
//!
//! Invariants:
//!
//! - Every object that a manifest refers to was stored before the manifest was sent, or is
//!   carried inline by that manifest.
//! - No two manifests have the same bytes, since an ETag can be the MD5 of the body: each has a
//!   new version or a new revision of its settings, and rivals for one version differ in their
//!   writer id.
//! - Its size does not depend on the number of commits, apart from the bounded entries of its journal.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::manifest_fields::{decode_manifest, encode_manifest};
use super::{
    Base, ChunkRef, CommitJournal, Envelope, Format, HashSeed, Index, ObjectId, OlderWriters,
    Replication, Settings, Value, VolumeId, WriterId, decode_value, encode_value,
};
use crate::{ChunkKey, Epoch, Error, Result, Version};

/// How many replaced writers can still learn whether their last write landed.
const MAX_PREVIOUS_WRITERS: usize = 16;

/// One version of a volume. Its Serde encoding is format 1, so it must skip every later field.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Distinguishes the volume from an earlier or later one under the same URL.
    pub volume_id: VolumeId,
    /// Increases by one with each manifest, except for one that changes only `settings`. A writer's
    /// first manifest can skip versions.
    pub version: Version,
    /// The last version that changed chunks or metadata. Later ones only moved them.
    pub sync_version: Version,
    /// The epoch of the current writer.
    pub epoch: Epoch,
    /// The current writer.
    pub writer_id: WriterId,
    /// The host and process of the current writer, for operators.
    pub writer_host: String,
    /// The most recently replaced writers, oldest first.
    pub previous_writers: Vec<WriterRecord>,
    /// The writers before those. Only format 3 has them.
    #[serde(skip)]
    pub older_writers: Option<OlderWriters>,
    /// The writer of the last sync, once `previous_writers` no longer shows it. It is valid only while its
    /// `last_version` is `sync_version`.
    #[serde(skip)]
    pub sync_author: Option<WriterRecord>,
    /// The file layer's namespace. The engine does not interpret it.
    pub metadata: Bytes,
    /// Where each chunk is stored.
    pub chunks: Index<ChunkKey, ChunkRef>,
    /// The liveness record of each log object, and of each table that no layer lists any more.
    pub objects: Index<ObjectId, ObjectRecord>,
    /// Totals as of the last flush.
    pub usage: Usage,
    /// Whole log objects that may not be stored under their own key yet.
    pub inline_objects: BTreeMap<ObjectId, Bytes>,
    /// Equals `volume_id` in a volume that was created in format 1.
    #[serde(skip)]
    pub hash_seed: HashSeed,
    /// If the volume is a branch, the volumes whose objects it refers to, with its parent last.
    #[serde(skip)]
    pub bases: Vec<Base>,
    /// The format, the required features and the retention.
    #[serde(skip)]
    pub settings: Settings,
    /// Whether the writer keeps an owner record, with which readers must compare the manifest.
    /// Unknown in format 1, and in a manifest of an earlier release.
    #[serde(skip)]
    pub has_owner_record: Option<bool>,
    /// Rebuilds the most recent predecessors. Only format 3 has it.
    #[serde(skip)]
    pub journal: Option<CommitJournal>,
    /// Set in a replica, and in a volume that has been promoted from one.
    #[serde(skip)]
    pub replication: Option<Replication>,
    /// The version with which a branch, a replica or the target of a copy has begun its own numbering.
    /// The numbers that it has skipped can be another volume's.
    #[serde(skip)]
    pub first_version: Option<Version>,
}

/// A writer that has been replaced.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct WriterRecord {
    /// The writer.
    pub writer_id: WriterId,
    /// The last version that it published.
    pub last_version: Version,
}

/// The liveness of an object. The versions from `added` up to, but without, `retired` may refer
/// to it. [`Version`] 0 stands for the version of the layer that holds the record, which is not
/// known when a table is written.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRecord {
    /// The size of the object.
    pub size: u32,
    /// The stored size of all chunks in the object, which is the offset of its index.
    pub data_bytes: u32,
    /// The stored size of the chunks that the flushed layers refer to.
    pub live_bytes: u32,
    /// The first version that refers to the object.
    pub added: Version,
    /// A version from which on nothing refers to the object.
    pub retired: Option<Version>,
}

impl ObjectRecord {
    /// The placeholder for the version of the record's layer.
    pub const LAYER_VERSION: Version = Version(0);
}

impl Value for ObjectRecord {
    fn resolve(self, layer_version: Version) -> Self {
        let resolve =
            |version| if version == Self::LAYER_VERSION { layer_version } else { version };
        Self { added: resolve(self.added), retired: self.retired.map(resolve), ..self }
    }
}

/// How much a volume stores.
#[derive(Clone, Copy, Serialize, Deserialize, prost::Message)]
pub struct Usage {
    /// The number of chunks.
    #[prost(uint64, tag = "1")]
    pub chunk_count: u64,
    /// The stored size of those chunks.
    #[prost(uint64, tag = "2")]
    pub live_bytes: u64,
    /// The size of the log objects that are not retired.
    #[prost(uint64, tag = "3")]
    pub log_bytes: u64,
    /// The size of the objects that are retired and not yet deleted.
    #[prost(uint64, tag = "4")]
    pub retired_bytes: u64,
}

impl Usage {
    pub(crate) fn add_record(&mut self, record: &ObjectRecord) {
        self.live_bytes += u64::from(record.live_bytes);
        let total =
            if record.retired.is_some() { &mut self.retired_bytes } else { &mut self.log_bytes };
        *total += u64::from(record.size);
    }
}

impl Envelope for Manifest {
    const MAGIC: &[u8; 8] = b"pailfsMF";

    fn encode_payload(&self) -> (Format, Vec<u8>) {
        let payload = match self.get_format() {
            Format::V1 => encode_value(self),
            Format::V2 | Format::V3 => encode_manifest(self),
        };
        (self.get_format(), payload)
    }

    fn decode_payload(key: &str, format: Format, payload: &[u8]) -> Result<Self> {
        let manifest = match format {
            Format::V1 => {
                let mut manifest: Self = decode_value(key, payload)?;
                manifest.complete_format_1();
                manifest
            }
            Format::V2 | Format::V3 => decode_manifest(key, payload)?,
        };
        manifest.check_consistency(key)?;
        Ok(manifest)
    }
}

impl Manifest {
    /// Sets the fields that format 1 does not store.
    pub(crate) fn complete_format_1(&mut self) {
        self.hash_seed = HashSeed(self.volume_id.0);
        self.settings = Settings::new(Format::V1);
    }

    /// Checks what the manifest's users rely on and its syntax does not ensure.
    pub(super) fn check_consistency(&self, key: &str) -> Result<()> {
        let counters_are_valid = self.sync_version <= self.version
            && self.epoch.0 <= self.version.0
            && self.bases.iter().all(|base| base.last_epoch < self.epoch.0)
            && self.version.max(self.get_visible_version()).0.max(self.settings.revision)
                < u64::MAX / 2;
        let has_valid_writers = (self.older_writers.iter())
            .all(|writers| writers.short_ids.len() == writers.version_distances.len());
        if counters_are_valid
            && has_valid_writers
            && self.chunks.is_well_formed()
            && self.objects.is_well_formed()
        {
            Ok(())
        } else {
            let Self { version, sync_version, epoch, .. } = self;
            Err(Error::corrupt(
                key,
                format!(
                    "its counters or index layers are inconsistent (version {version}, sync version {sync_version}, epoch {epoch})"
                ),
            ))
        }
    }

    /// Returns a value that orders the manifests of one volume by their publication.
    pub fn get_sequence_key(&self) -> (Version, u64) {
        (self.version, self.settings.revision)
    }

    pub(crate) fn has_empty_indexes(&self) -> bool {
        self.chunks.layers.is_empty() && self.objects.layers.is_empty()
    }

    /// Returns a copy with the next version.
    pub fn create_successor(&self) -> Self {
        Self { version: Version(self.version.0 + 1), ..self.clone() }
    }

    /// Returns the successor by which `writer_id` takes the volume over.
    pub fn create_takeover(&self, writer_id: WriterId, writer_host: &str) -> Self {
        let mut next = self.create_successor();
        if self.epoch == Epoch(0) {
            next.sync_version = next.version;
        } else {
            let replaced = WriterRecord { writer_id: self.writer_id, last_version: self.version };
            next.previous_writers.push(replaced);
        }
        while next.previous_writers.len() > MAX_PREVIOUS_WRITERS {
            let (writer, successor) = (next.previous_writers.remove(0), next.previous_writers[0]);
            if self.get_format() == Format::V3 {
                next.older_writers.get_or_insert_default().add_writer(writer, successor);
            }
        }
        let (epoch, writer_host) = (Epoch(self.epoch.0 + 1), writer_host.into());
        let mut next = Self { epoch, writer_id, writer_host, sync_author: None, ..next };
        if let ((writer_id, true), (_, false)) = (self.find_sync_author(), next.find_sync_author())
        {
            next.sync_author = Some(WriterRecord { writer_id, last_version: self.sync_version });
        }
        next
    }

    /// Returns the writer of this volume's last sync, and whether it is exact. If that writer is no longer
    /// recorded, the result is the oldest one that is.
    pub fn find_sync_author(&self) -> (WriterId, bool) {
        if let Some(author) =
            self.sync_author.filter(|author| author.last_version == self.sync_version)
        {
            return (author.writer_id, true);
        }
        // A writer that has opened and not synced yet is not the author of these files.
        let writers = &self.previous_writers;
        let author = writers.iter().find(|writer| writer.last_version >= self.sync_version);
        let is_exact = self.epoch.0 <= writers.len() as u64 + 1
            || writers.iter().any(|writer| writer.last_version < self.sync_version);
        (author.map_or(self.writer_id, |writer| writer.writer_id), is_exact)
    }

    /// Returns the last version of the replaced writer `writer_id`, if it is still recorded.
    pub fn find_last_version(&self, writer_id: WriterId) -> Option<Version> {
        let record = self.previous_writers.iter().find(|record| record.writer_id == writer_id);
        record.map(|record| record.last_version)
    }

    /// Returns the id and size of each table of both indexes.
    pub fn list_tables(&self) -> impl Iterator<Item = (ObjectId, u32)> {
        let chunk_tables = self.chunks.list_tables().map(|table| (table.object_id, table.size));
        chunk_tables.chain(self.objects.list_tables().map(|table| (table.object_id, table.size)))
    }
}
