//! The part of the [commit journal](crate::journal) that a manifest carries: the differences from which
//! its most recent predecessors are rebuilt.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::manifest_fields::{decode_manifest, encode_manifest};
use super::{ChunkRef, Index, Layer, Manifest, ObjectId, ObjectRecord, decode_value, encode_value};
use crate::{ChunkKey, Error, Result, Version};

/// A later commit time is damage. This one is in the year 9999.
const MAX_COMMIT_MICROSECONDS: u64 = 253_402_300_799_000_000;

/// What a manifest records about its predecessors.
#[derive(Clone, PartialEq, prost::Message)]
pub struct CommitJournal {
    /// The version of the manifest. Any other manifest ignores the journal.
    #[prost(uint64, tag = "1")]
    pub version: u64,
    /// No earlier version is protected.
    #[prost(uint64, tag = "2")]
    pub start_version: u64,
    /// When the last sync was sent, in microseconds since 1970. Unknown if it preceded the journal.
    #[prost(uint64, optional, tag = "3")]
    pub commit_microseconds: Option<u64>,
    /// The consecutive predecessors that no segment is known to have, oldest first.
    #[prost(message, repeated, tag = "4")]
    pub entries: Vec<JournalEntry>,
    /// The writer's own clocks at the newest commit. Meaningless in a rebuilt predecessor.
    #[prost(message, optional, tag = "5")]
    pub host_clocks: Option<HostClocks>,
    /// The time of the first commit after the last step of the store's clock that a writer has detected.
    #[prost(uint64, optional, tag = "6")]
    pub step_microseconds: Option<u64>,
}

/// The two clocks of one machine at one instant.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct HostClocks {
    /// The hash of the boot id, which identifies the monotonic clock.
    #[prost(fixed64, tag = "1")]
    pub boot_hash: u64,
    /// The time on that clock.
    #[prost(uint64, tag = "2")]
    pub monotonic_seconds: u64,
    /// The time since 1970 on the wall clock.
    #[prost(uint64, tag = "3")]
    pub wall_seconds: u64,
}

/// One earlier manifest.
#[derive(Clone, PartialEq, prost::Message)]
pub struct JournalEntry {
    /// Its version.
    #[prost(uint64, tag = "1")]
    pub version: u64,
    /// Its sync version.
    #[prost(uint64, tag = "2")]
    pub sync_version: u64,
    /// Its [`CommitJournal::commit_microseconds`].
    #[prost(uint64, optional, tag = "3")]
    pub commit_microseconds: Option<u64>,
    /// Its difference from the next manifest. It is positional, like the indexes.
    #[prost(bytes = "bytes", tag = "4")]
    pub difference: Bytes,
}

/// Replaces all but the first and the last items of a sequence.
#[derive(Serialize, Deserialize)]
struct Splice<T> {
    prefix_count: usize,
    suffix_count: usize,
    items: Vec<T>,
}

impl<T: Clone> Splice<T> {
    fn compute(source: &[T], target: &[T], is_equal: impl Fn(&T, &T) -> bool) -> Self {
        let prefix_count = source.iter().zip(target).take_while(|(a, b)| is_equal(a, b)).count();
        let (source, target) = (&source[prefix_count..], &target[prefix_count..]);
        let reversed_pairs = source.iter().rev().zip(target.iter().rev());
        let suffix_count = reversed_pairs.take_while(|(a, b)| is_equal(a, b)).count();
        Self { prefix_count, suffix_count, items: target[..target.len() - suffix_count].to_vec() }
    }

    /// Returns `None` if `source` is too short.
    fn apply(&self, source: &[T]) -> Option<Vec<T>> {
        let (prefix, rest) = source.split_at_checked(self.prefix_count)?;
        let suffix = &rest[rest.len().checked_sub(self.suffix_count)?..];
        Some([prefix, &self.items, suffix].concat())
    }
}

#[derive(Serialize, Deserialize)]
struct IndexSplice<K, V> {
    layers: Splice<Arc<Layer<K, V>>>,
    flushed_count: usize,
}

impl<K, V> IndexSplice<K, V> {
    fn compute(source: &Index<K, V>, target: &Index<K, V>) -> Self {
        let layers = Splice::compute(&source.layers, &target.layers, Arc::ptr_eq);
        Self { layers, flushed_count: target.flushed_count }
    }

    fn apply(&self, source: &Index<K, V>) -> Option<Index<K, V>> {
        let layers = self.layers.apply(&source.layers)?;
        Some(Index { layers, flushed_count: self.flushed_count })
    }
}

/// Turns a manifest into its predecessor. That of a sync is small, since it only removes layers.
#[derive(Serialize, Deserialize)]
struct Difference {
    /// The predecessor's [`encode_other_fields`], if they differ.
    other_fields: Option<Vec<u8>>,
    metadata: Splice<u8>,
    chunks: IndexSplice<ChunkKey, ChunkRef>,
    objects: IndexSplice<ObjectId, ObjectRecord>,
    /// The inline objects that the predecessor lacks.
    added_inline_ids: Vec<ObjectId>,
    /// The predecessor's inline objects that were retired before they were known to be stored.
    unstored_objects: BTreeMap<ObjectId, Bytes>,
}

/// Returns the fields of `manifest` that a [`JournalEntry`] does not have separately.
fn encode_other_fields(manifest: &Manifest) -> Vec<u8> {
    encode_manifest(&Manifest {
        version: Version(0),
        sync_version: Version(0),
        metadata: Bytes::new(),
        chunks: Index::default(),
        objects: Index::default(),
        inline_objects: BTreeMap::new(),
        journal: None,
        ..manifest.clone()
    })
}

impl Difference {
    fn compute(
        next: &Manifest,
        previous: &Manifest,
        is_stored: impl Fn(&ObjectId) -> bool,
    ) -> Self {
        let (next_objects, previous_objects) = (&next.inline_objects, &previous.inline_objects);
        let added_ids = next_objects.keys().filter(|id| !previous_objects.contains_key(id));
        let unstored_objects = previous_objects
            .iter()
            .filter(|(id, _)| !next_objects.contains_key(id) && !is_stored(id));
        Self {
            other_fields: Some(encode_other_fields(previous))
                .filter(|fields| *fields != encode_other_fields(next)),
            metadata: Splice::compute(&next.metadata, &previous.metadata, u8::eq),
            chunks: IndexSplice::compute(&next.chunks, &previous.chunks),
            objects: IndexSplice::compute(&next.objects, &previous.objects),
            added_inline_ids: added_ids.copied().collect(),
            unstored_objects: unstored_objects.map(|(id, body)| (*id, body.clone())).collect(),
        }
    }

    /// Returns the predecessor of `next`, without its versions and its journal.
    fn apply(mut self, key: &str, mut next: Manifest) -> Result<Manifest> {
        let report_range = || Error::corrupt(key, "an entry of its journal exceeds its successor");
        let metadata = self.metadata.apply(&next.metadata).ok_or_else(report_range)?.into();
        let chunks = self.chunks.apply(&next.chunks).ok_or_else(report_range)?;
        let objects = self.objects.apply(&next.objects).ok_or_else(report_range)?;
        let mut inline_objects = std::mem::take(&mut next.inline_objects);
        for object_id in &self.added_inline_ids {
            inline_objects.remove(object_id);
        }
        inline_objects.append(&mut self.unstored_objects);
        let other_fields = self.other_fields.map(|fields| decode_manifest(key, &fields));
        let other_fields = other_fields.transpose()?.unwrap_or(next);
        Ok(Manifest { metadata, chunks, objects, inline_objects, ..other_fields })
    }
}

impl CommitJournal {
    /// Expires the versions before `start` in the journal of a manifest with `sync_version`. If that leaves
    /// no earlier commit, this manifest alone represents the last one.
    pub(crate) fn raise_start(&mut self, start: Version, sync_version: Version) {
        let start = self.start_version.max(start.0);
        self.start_version = if start >= sync_version.0 { self.version } else { start };
        self.entries.retain(|entry| entry.version >= self.start_version);
    }

    /// Returns the approximate encoded size of the entries.
    pub fn count_entry_bytes(&self) -> usize {
        self.entries.iter().map(prost::Message::encoded_len).sum()
    }
}

impl Manifest {
    /// Returns the journal, unless it belongs to the manifest of which this one is a copy.
    pub fn get_journal(&self) -> Option<&CommitJournal> {
        self.journal.as_ref().filter(|journal| journal.version == self.version.0)
    }

    /// Returns the oldest version that the journal protects, unless a collector has expired it. No later
    /// manifest has a lower one.
    pub fn get_journal_start(&self) -> Version {
        self.get_journal().map_or(self.version, |journal| Version(journal.start_version))
    }

    /// Returns when the last sync was sent to the store, if the journal has recorded that.
    pub fn get_commit_time(&self) -> Option<SystemTime> {
        self.get_journal()?.commit_microseconds.and_then(convert_commit_time)
    }

    /// Returns the time of the commit that follows `sync_version`, if this manifest has the entries of both.
    pub fn find_next_commit_time(&self, sync_version: Version) -> Option<SystemTime> {
        let journal = self.get_journal()?;
        let index =
            journal.entries.iter().rposition(|entry| entry.sync_version == sync_version.0)?;
        let next_entry = journal.entries.get(index + 1);
        let time =
            next_entry.map_or(journal.commit_microseconds, |entry| entry.commit_microseconds);
        time.and_then(convert_commit_time)
    }

    /// Continues the journal of `previous`, which this manifest replaces, or ends it if the commit window
    /// is zero. `is_stored` tells whether the upload of an inline object is confirmed.
    pub fn record_predecessor(&mut self, previous: &Self, is_stored: impl Fn(&ObjectId) -> bool) {
        self.journal = None;
        if self.settings.get_commit_window().is_zero() {
            return;
        }
        let mut journal = previous.get_journal().cloned().unwrap_or_default();
        journal.entries.push(JournalEntry {
            version: previous.version.0,
            sync_version: previous.sync_version.0,
            commit_microseconds: journal.commit_microseconds,
            difference: encode_value(&Difference::compute(self, previous, is_stored)).into(),
        });
        journal.version = self.version.0;
        journal.raise_start(previous.get_journal_start(), self.sync_version);
        self.journal = Some(journal);
    }

    /// Returns the previous manifest, or `None` if the journal has no entry. It lacks the inline objects
    /// that have been stored since. Errors name this manifest as `key`.
    pub fn into_predecessor(mut self, key: &str) -> Result<Option<Self>> {
        let journal = self.journal.take().filter(|journal| journal.version == self.version.0);
        let Some(mut journal) = journal else { return Ok(None) };
        let Some(entry) = journal.entries.pop() else { return Ok(None) };
        if entry.version >= journal.version {
            let cause =
                format!("its journal has version {} before {}", entry.version, self.version);
            return Err(Error::corrupt(key, cause));
        }
        (journal.version, journal.commit_microseconds) = (entry.version, entry.commit_microseconds);
        let previous = Self {
            version: Version(entry.version),
            sync_version: Version(entry.sync_version),
            journal: Some(journal),
            ..decode_value::<Difference>(key, &entry.difference)?.apply(key, self)?
        };
        previous.check_consistency(key)?;
        Ok(Some(previous))
    }
}

/// Returns the time of `microseconds` since 1970, or `None` if no clock shows it.
pub(crate) fn convert_commit_time(microseconds: u64) -> Option<SystemTime> {
    (microseconds <= MAX_COMMIT_MICROSECONDS)
        .then(|| SystemTime::UNIX_EPOCH + Duration::from_micros(microseconds))
}
