//! Listing the named snapshots without downloading each of them.
//!
//! The listing decides which snapshots exist. A record whose listed ETag is known has a known
//! content, so only the others are downloaded. The summary object passes that knowledge on to other
//! processes; one that is outdated, damaged or missing costs only downloads.

use std::collections::BTreeMap;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::{ETag, ObjectInfo};

use crate::format::NamedSnapshotState::{Confirmed, Deleted, Pending};
use crate::format::{
    Envelope, Format, NamedSnapshotRecord, SnapshotSummary, SnapshotSummaryEntry, WriterId,
};
use crate::keys::{SNAPSHOT_PREFIX, SNAPSHOT_SUMMARY_KEY};
use crate::rollback::ManifestOrigin;
use crate::volume_objects::starts_with;
use crate::{Epoch, Error, Result, SnapshotName, Version, Volume};

/// This many records take one round trip, as the summary does. So the summary is read only for
/// more unknown records, and stored only if it lacks more.
const CONCURRENT_RECORD_READS: usize = 32;

/// A named snapshot as found in the bucket.
#[derive(Debug, Clone)]
pub struct NamedSnapshotInfo {
    /// The name.
    pub name: SnapshotName,
    /// When it was created, on the store's clock.
    pub created_at: SystemTime,
    /// The version of its manifest.
    pub version: Version,
    /// The version of its last sync.
    pub sync_version: Version,
    /// False if its creation is running or was interrupted.
    pub is_confirmed: bool,
    pub(crate) origin: ManifestOrigin,
}

/// The records of the last listing.
#[derive(Default)]
pub(crate) struct KnownSnapshots {
    /// The summary entry of each record, by its key.
    entries: BTreeMap<String, SnapshotSummaryEntry>,
    /// How many records this process has downloaded since it last stored the summary.
    download_count: usize,
}

pub(crate) type ListedRecord = (SnapshotName, ObjectInfo);

/// Adds the remedy to the error of a record that cannot be decoded.
fn suggest_deletion(error: Error) -> Error {
    let Error::Corrupt { key, cause } = error else { return error };
    Error::corrupt(&key, format!("{cause}; put the snapshot's record back, or delete this object"))
}

fn is_tombstone_size(size: u64) -> bool {
    let create_tombstone = |format| NamedSnapshotRecord { format, nonce: [0; 8], state: Deleted };
    [Format::V1, Format::V2]
        .map(|format| create_tombstone(format).encode().len() as u64)
        .contains(&size)
}

/// Some stores quote an ETag in a header and not in a listing.
fn unquote_etag(etag: &ETag) -> &str {
    etag.0.trim_matches('"')
}

fn find_entry<'a>(
    entries: &'a BTreeMap<String, SnapshotSummaryEntry>,
    object: &ObjectInfo,
) -> Option<&'a SnapshotSummaryEntry> {
    let listed_etag = unquote_etag(object.etag.as_ref()?);
    entries.get(&object.key).filter(|entry| entry.etag == listed_etag)
}

/// Returns `None` for the entry of a tombstone.
fn describe_snapshot(
    (name, object): ListedRecord,
    entry: &SnapshotSummaryEntry,
) -> Option<NamedSnapshotInfo> {
    let (version, epoch) = (Version(entry.version), Epoch(entry.epoch));
    (version > Version(0)).then_some(NamedSnapshotInfo {
        name,
        created_at: object.modified_at,
        version,
        sync_version: Version(entry.sync_version),
        is_confirmed: entry.is_confirmed,
        origin: ManifestOrigin { version, epoch, writer_id: WriterId(entry.writer_id) },
    })
}

impl Volume {
    /// Returns the named snapshots, sorted by name.
    pub async fn list_named_snapshots(&self) -> Result<Vec<NamedSnapshotInfo>> {
        self.read_named_snapshots().await?.into_iter().collect()
    }

    /// Returns each named snapshot, or why it cannot be decoded, sorted by name.
    pub(crate) async fn read_named_snapshots(&self) -> Result<Vec<Result<NamedSnapshotInfo>>> {
        self.describe_records(self.list_records().await?).await
    }

    /// Returns the objects under the names of snapshots, sorted by name. Only its content shows that one
    /// is a tombstone, since a truncated record can have the same size.
    pub(crate) async fn list_records(&self) -> Result<Vec<ListedRecord>> {
        let parse_name = |object: ObjectInfo| {
            let name = SnapshotName::from_listed_key(&object.key)?;
            // Some tools keep a directory by an empty object such as `.keep`.
            let is_placeholder =
                object.size == 0 && object.key[SNAPSHOT_PREFIX.len()..].starts_with('.');
            (!is_placeholder).then_some((name, object))
        };
        let objects = self.store.list(SNAPSHOT_PREFIX).await?;
        let mut records: Vec<ListedRecord> = objects.into_iter().filter_map(parse_name).collect();
        records.sort_by(|first, second| first.0.cmp(&second.0));
        Ok(records)
    }

    /// Returns the entries of the last listing, and those of the summary if `records` need it.
    pub(crate) async fn read_known_entries(
        &self,
        records: &[ListedRecord],
    ) -> Result<BTreeMap<String, SnapshotSummaryEntry>> {
        let mut known = self.known_snapshots.lock().entries.clone();
        let unknown_count =
            records.iter().filter(|(_, object)| find_entry(&known, object).is_none()).count();
        if unknown_count > CONCURRENT_RECORD_READS {
            let object = self.store.get(SNAPSHOT_SUMMARY_KEY).await?;
            let summary =
                object.and_then(|o| SnapshotSummary::decode(SNAPSHOT_SUMMARY_KEY, &o.body).ok());
            known.extend(
                summary.unwrap_or_default().entries.into_iter().map(|e| (e.key.clone(), e)),
            );
        }
        Ok(known)
    }

    /// Returns the snapshot of one `record`, which is downloaded unless `known` has its entry.
    pub(crate) async fn describe_record(
        &self,
        record: &ListedRecord,
        known: &BTreeMap<String, SnapshotSummaryEntry>,
    ) -> Result<Option<NamedSnapshotInfo>> {
        let entry = match find_entry(known, &record.1) {
            Some(entry) => Some(Ok(entry.clone())),
            None => self.download_entry(record.1.clone()).await?.map(|(_, entry)| entry),
        };
        Ok(entry.transpose()?.and_then(|entry| describe_snapshot(record.clone(), &entry)))
    }

    async fn describe_records(
        &self,
        records: Vec<ListedRecord>,
    ) -> Result<Vec<Result<NamedSnapshotInfo>>> {
        let known = self.read_known_entries(&records).await?;
        let (mut outcomes, mut unknown_objects) = (BTreeMap::new(), Vec::new());
        for (_, object) in &records {
            match find_entry(&known, object) {
                Some(entry) => drop(outcomes.insert(object.key.clone(), Ok(entry.clone()))),
                None => unknown_objects.push(object.clone()),
            }
        }
        let reads = stream::iter(unknown_objects).map(|object| self.download_entry(object));
        let downloads: Vec<_> =
            reads.buffer_unordered(CONCURRENT_RECORD_READS).try_collect().await?;
        let mut cache = self.known_snapshots.lock();
        cache.download_count +=
            downloads.iter().flatten().filter(|(_, entry)| entry.is_ok()).count();
        outcomes.extend(downloads.into_iter().flatten());
        cache.entries = outcomes.values().flatten().map(|e| (e.key.clone(), e.clone())).collect();
        let describe = |record: ListedRecord| {
            outcomes
                .remove(&record.1.key)?
                .map(|entry| describe_snapshot(record, &entry))
                .transpose()
        };
        Ok(records.into_iter().filter_map(describe).collect())
    }

    /// Returns `None` for a record of another volume, and for another program's object under
    /// a key that no snapshot can have. Any other object may be a damaged record, which can be
    /// repaired, so its error stops collection.
    async fn download_entry(
        &self,
        ObjectInfo { key, size, .. }: ObjectInfo,
    ) -> Result<Option<(String, Result<SnapshotSummaryEntry>)>> {
        let is_valid_name = key[SNAPSHOT_PREFIX.len()..].parse::<SnapshotName>().is_ok();
        if !is_valid_name && !starts_with(&self.store, &key, NamedSnapshotRecord::MAGIC).await? {
            return Ok(None);
        }
        let Some(object) = self.store.get(&key).await? else {
            // The store has changed the name in its listing, so a creation has left a tombstone.
            if is_tombstone_size(size) {
                return Ok(None);
            }
            let error = Error::corrupt(&key, "the store lists it, and has no object with that key");
            return Ok(Some((key, Err(error))));
        };
        let decode_entry = || {
            let state = NamedSnapshotRecord::decode(&key, &object.body)?.state;
            let is_confirmed = matches!(state, Confirmed(_));
            let (etag, key) = (unquote_etag(&object.etag).into(), key.clone());
            let (Pending(manifest) | Confirmed(manifest)) = state else {
                return Ok(Some(SnapshotSummaryEntry { etag, key, ..Default::default() }));
            };
            if self.is_other_volume(manifest.volume_id) {
                return Ok(None);
            }
            Ok::<_, Error>(Some(SnapshotSummaryEntry {
                etag,
                key,
                version: manifest.version.0,
                sync_version: manifest.sync_version.0,
                epoch: manifest.epoch.0,
                writer_id: manifest.writer_id.0,
                is_confirmed,
            }))
        };
        Ok(decode_entry().map_err(suggest_deletion).transpose().map(|entry| (key, entry)))
    }

    /// Stores the summary of the last listing, if this process had to download many records.
    pub(crate) async fn store_snapshot_summary(&self) -> Result<()> {
        let summary = {
            let mut known = self.known_snapshots.lock();
            if known.download_count <= CONCURRENT_RECORD_READS || self.get_format() == Format::V1 {
                return Ok(());
            }
            known.download_count = 0;
            SnapshotSummary { entries: known.entries.values().cloned().collect() }
        };
        self.store.put(SNAPSHOT_SUMMARY_KEY, Envelope::encode(&summary)).await?;
        Ok(())
    }

    /// Brings the summary up to date, so that snapshots which accumulate between two rounds of
    /// collection do not delay the second.
    pub(crate) async fn update_snapshot_summary(&self) -> Result<()> {
        let records = self.list_records().await?;
        if records.len() > CONCURRENT_RECORD_READS && self.get_format() != Format::V1 {
            self.describe_records(records).await?;
        }
        self.store_snapshot_summary().await
    }
}
