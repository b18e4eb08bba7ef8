//! The manifest's encoding in formats 2 and 3.
//!
//! A tag is never reused, and never changes its type. A writer drops the fields that it does not
//! know, so a new field that must persist also needs a name in [`Features::writer`].

use std::time::Duration;

use bytes::Bytes;
use prost::Message;

use super::envelope::count_nanoseconds;
use super::replication::REPLICA_FEATURE;
use super::settings::FORMAT_3_FEATURE;
use super::{
    Base, CommitJournal, FeatureRole, Features, Format, HashSeed, Manifest, OlderWriters,
    PreviousMinAge, Replication, Settings, Usage, VolumeId, WriterId, WriterRecord, decode_fields,
    decode_value, encode_value,
};
use crate::{Epoch, Result, Version};

#[derive(Message)]
struct ManifestFields {
    #[prost(fixed64, tag = "1")]
    volume_id: u64,
    #[prost(uint64, tag = "2")]
    version: u64,
    #[prost(uint64, tag = "3")]
    sync_version: u64,
    #[prost(uint64, tag = "4")]
    epoch: u64,
    #[prost(fixed64, tag = "5")]
    writer_id: u64,
    #[prost(string, tag = "6")]
    writer_host: String,
    #[prost(message, repeated, tag = "7")]
    previous_writers: Vec<WriterFields>,
    #[prost(bytes = "bytes", tag = "8")]
    metadata: Bytes,
    /// The indexes are positional, like the entries of their tables.
    #[prost(bytes = "vec", tag = "9")]
    chunks: Vec<u8>,
    #[prost(bytes = "vec", tag = "10")]
    objects: Vec<u8>,
    #[prost(message, required, tag = "11")]
    usage: Usage,
    #[prost(message, repeated, tag = "12")]
    inline_objects: Vec<InlineObjectFields>,
    #[prost(fixed64, tag = "13")]
    hash_seed: u64,
    #[prost(message, required, tag = "14")]
    settings: SettingsFields,
    #[prost(bool, optional, tag = "15")]
    has_owner_record: Option<bool>,
    #[prost(message, optional, tag = "40")]
    journal: Option<CommitJournal>,
    #[prost(message, repeated, tag = "45")]
    bases: Vec<Base>,
    #[prost(message, optional, tag = "50")]
    replication: Option<Replication>,
    #[prost(uint64, optional, tag = "51")]
    first_version: Option<u64>,
    #[prost(message, optional, tag = "52")]
    older_writers: Option<OlderWriters>,
    #[prost(message, optional, tag = "53")]
    sync_author: Option<WriterFields>,
}

#[derive(Message)]
struct WriterFields {
    #[prost(fixed64, tag = "1")]
    writer_id: u64,
    #[prost(uint64, tag = "2")]
    last_version: u64,
}

impl From<&WriterRecord> for WriterFields {
    fn from(record: &WriterRecord) -> Self {
        Self { writer_id: record.writer_id.0, last_version: record.last_version.0 }
    }
}

impl From<&WriterFields> for WriterRecord {
    fn from(fields: &WriterFields) -> Self {
        Self { writer_id: WriterId(fields.writer_id), last_version: Version(fields.last_version) }
    }
}

#[derive(Message)]
struct InlineObjectFields {
    #[prost(bytes = "vec", tag = "1")]
    object_id: Vec<u8>,
    #[prost(bytes = "bytes", tag = "2")]
    body: Bytes,
}

#[derive(Message)]
struct SettingsFields {
    #[prost(uint64, tag = "1")]
    revision: u64,
    #[prost(message, required, tag = "2")]
    features: Features,
    #[prost(uint64, tag = "3")]
    retention_nanoseconds: u64,
    #[prost(uint64, tag = "4")]
    min_age_nanoseconds: u64,
    #[prost(message, repeated, tag = "5")]
    previous_min_ages: Vec<PreviousMinAgeFields>,
    #[prost(uint64, optional, tag = "40")]
    commit_window_nanoseconds: Option<u64>,
}

#[derive(Message)]
struct PreviousMinAgeFields {
    #[prost(uint64, tag = "1")]
    min_age_nanoseconds: u64,
    #[prost(uint64, tag = "2")]
    last_version: u64,
}

impl From<&Settings> for SettingsFields {
    fn from(settings: &Settings) -> Self {
        let convert_previous = |previous: &PreviousMinAge| PreviousMinAgeFields {
            min_age_nanoseconds: count_nanoseconds(previous.min_age),
            last_version: previous.last_version.0,
        };
        let mut features = settings.features.clone();
        features.collector.extend((settings.format == Format::V3).then(|| FORMAT_3_FEATURE.into()));
        Self {
            revision: settings.revision,
            features,
            retention_nanoseconds: count_nanoseconds(settings.retention),
            min_age_nanoseconds: count_nanoseconds(settings.min_age),
            commit_window_nanoseconds: settings.commit_window.map(count_nanoseconds),
            previous_min_ages: settings.previous_min_ages.iter().map(convert_previous).collect(),
        }
    }
}

impl From<SettingsFields> for Settings {
    fn from(fields: SettingsFields) -> Self {
        let convert_previous = |previous: &PreviousMinAgeFields| PreviousMinAge {
            min_age: Duration::from_nanos(previous.min_age_nanoseconds),
            last_version: Version(previous.last_version),
        };
        let mut features = fields.features;
        let is_format_3 = features.collector.iter().any(|name| name == FORMAT_3_FEATURE);
        features.collector.retain(|name| name != FORMAT_3_FEATURE);
        Self {
            revision: fields.revision,
            format: if is_format_3 { Format::V3 } else { Format::V2 },
            features,
            retention: Duration::from_nanos(fields.retention_nanoseconds),
            min_age: Duration::from_nanos(fields.min_age_nanoseconds),
            commit_window: fields.commit_window_nanoseconds.map(Duration::from_nanos),
            previous_min_ages: fields.previous_min_ages.iter().map(convert_previous).collect(),
        }
    }
}

pub(super) fn encode_manifest(manifest: &Manifest) -> Vec<u8> {
    let previous_writers = manifest.previous_writers.iter().map(WriterFields::from);
    let inline_objects = manifest.inline_objects.iter().map(|(object_id, body)| {
        InlineObjectFields { object_id: encode_value(object_id), body: body.clone() }
    });
    let mut fields = ManifestFields {
        volume_id: manifest.volume_id.0,
        version: manifest.version.0,
        sync_version: manifest.sync_version.0,
        epoch: manifest.epoch.0,
        writer_id: manifest.writer_id.0,
        writer_host: manifest.writer_host.clone(),
        previous_writers: previous_writers.collect(),
        metadata: manifest.metadata.clone(),
        chunks: encode_value(&manifest.chunks),
        objects: encode_value(&manifest.objects),
        usage: manifest.usage,
        inline_objects: inline_objects.collect(),
        hash_seed: manifest.hash_seed.0,
        bases: manifest.bases.clone(),
        settings: (&manifest.settings).into(),
        has_owner_record: manifest.has_owner_record,
        journal: manifest.journal.clone(),
        replication: manifest.replication.clone(),
        older_writers: manifest.older_writers.clone(),
        sync_author: manifest.sync_author.as_ref().map(WriterFields::from),
        first_version: manifest.first_version.map(|version| version.0),
    };
    fields
        .settings
        .features
        .reader
        .extend(manifest.get_replica_state().map(|_| REPLICA_FEATURE.into()));
    fields.encode_to_vec()
}

pub(super) fn decode_manifest(key: &str, payload: &[u8]) -> Result<Manifest> {
    let mut fields: ManifestFields = decode_fields(key, payload)?;
    // It follows from `replication`, and must not outlive that in a copy of the settings.
    fields.settings.features.reader.retain(|name| name != REPLICA_FEATURE);
    // A feature can change the encoding of the indexes, which is then no damage.
    fields.settings.features.check_role(FeatureRole::Reader)?;
    let previous_writers = fields.previous_writers.iter().map(WriterRecord::from);
    let decode_inline_object =
        |object: InlineObjectFields| Ok((decode_value(key, &object.object_id)?, object.body));
    let inline_objects = fields.inline_objects.into_iter().map(decode_inline_object);
    Ok(Manifest {
        volume_id: VolumeId(fields.volume_id),
        version: Version(fields.version),
        sync_version: Version(fields.sync_version),
        epoch: Epoch(fields.epoch),
        writer_id: WriterId(fields.writer_id),
        writer_host: fields.writer_host,
        previous_writers: previous_writers.collect(),
        metadata: fields.metadata,
        chunks: decode_value(key, &fields.chunks)?,
        objects: decode_value(key, &fields.objects)?,
        usage: fields.usage,
        inline_objects: inline_objects.collect::<Result<_>>()?,
        hash_seed: HashSeed(fields.hash_seed),
        bases: fields.bases,
        settings: fields.settings.into(),
        has_owner_record: fields.has_owner_record,
        journal: fields.journal,
        replication: fields.replication,
        older_writers: fields.older_writers,
        sync_author: fields.sync_author.as_ref().map(WriterRecord::from),
        first_version: fields.first_version.map(Version),
    })
}
