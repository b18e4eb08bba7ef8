//! Named snapshots: copies of a manifest that protect its objects until they are deleted.
//!
//! Names are reused, so every write is conditional, and a request that lands late changes nothing:
//!
//! - A snapshot is stored as pending under a lease, and confirmed only if that lease was still
//!   valid afterwards. A creator that stalls and crashes cannot leave a usable snapshot whose
//!   objects are deleted.
//! - A delete writes a tombstone. A late DELETE could remove a newer snapshot of the same name.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::SystemTime;

use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::{Condition, ETag, Object, PutOutcome, Store};

use crate::format::NamedSnapshotState::{self, Confirmed, Deleted, Pending};
use crate::format::{Envelope, FeatureRole, Format, Manifest, NamedSnapshotRecord};
use crate::keys::SNAPSHOT_PREFIX;
use crate::rollback::ManifestOrigin;
use crate::{Error, Reader, Result, Version, Volume};

const MAX_NAME_BYTES: usize = 200;
const CONCURRENT_RECORD_READS: usize = 32;

/// A valid name for a snapshot.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct SnapshotName(String);

impl FromStr for SnapshotName {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let has_invalid_character = name.chars().any(|c| c == '/' || c.is_control());
        if matches!(name, "" | "." | "..") || name.len() > MAX_NAME_BYTES || has_invalid_character {
            return Err(Error::InvalidArgument(format!(
                "invalid snapshot name {name:?}: it must have 1 to {MAX_NAME_BYTES} bytes, \
                 no '/' or control character, and must not be '.' or '..'"
            )));
        }
        Ok(Self(name.to_owned()))
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

impl SnapshotName {
    pub(crate) fn format_key(&self) -> String {
        format!("{SNAPSHOT_PREFIX}{self}")
    }

    pub(crate) fn report_missing(&self) -> Error {
        Error::InvalidArgument(format!("snapshot {:?} does not exist", self.0))
    }
}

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

/// Whether `body` is not a snapshot's record, not even one with a damaged magic number. A damaged
/// record may be repaired, so its objects must not be collected.
fn is_foreign_object(body: &[u8]) -> bool {
    let magic = NamedSnapshotRecord::MAGIC;
    let Some((prefix, rest)) = body.split_first_chunk() else { return true };
    prefix != magic && NamedSnapshotRecord::decode("", &[magic, rest].concat()).is_err()
}

impl Volume {
    /// Names the newest version, and returns the version of its last sync.
    pub async fn create_named_snapshot(self: &Arc<Self>, name: &SnapshotName) -> Result<Version> {
        let open = Reader::open_if(self, |manifest| manifest.check_features(FeatureRole::Writer));
        let (reader, condition) = join(open, self.check_name_unused(name)).await;
        let reader = reader?;
        let snapshot = reader.get_head().snapshot;
        let manifest = snapshot.get_manifest();
        let pending_etag =
            async { self.replace_record(name, Pending(manifest.clone()), condition?).await }.await;
        // This is the lease under which `manifest` was read. The reader may have a newer one.
        let was_protected = snapshot.check_lease().is_ok();
        let confirm = async {
            let condition = Condition::IfMatch(pending_etag?);
            if !was_protected {
                self.replace_record(name, Deleted, condition).await?;
                return Err(Error::LeaseExpired);
            }
            self.replace_record(name, Confirmed(manifest.clone()), condition).await?;
            Ok(manifest.sync_version)
        };
        // The pending snapshot protects its objects, so the lease is no longer needed.
        join(reader.close(), confirm).await.1
    }

    /// Returns the condition under which a new snapshot is stored as `name`.
    async fn check_name_unused(&self, name: &SnapshotName) -> Result<Condition> {
        let key = name.format_key();
        let Some(object) = self.store.get(&key).await? else { return Ok(Condition::IfAbsent) };
        match NamedSnapshotRecord::decode(&key, &object.body)?.state {
            Confirmed(_) => {
                Err(Error::InvalidArgument(format!("snapshot {:?} already exists", name.0)))
            }
            Pending(_) | Deleted => Ok(Condition::IfMatch(object.etag)),
        }
    }

    /// Deletes a named snapshot, even an unconfirmed or damaged one.
    pub async fn delete_named_snapshot(&self, name: &SnapshotName) -> Result<()> {
        let (manifest, object) =
            join(self.read_manifest(), self.store.get(&name.format_key())).await;
        manifest?.0.check_features(FeatureRole::Writer)?;
        let object = object?.ok_or_else(|| name.report_missing())?;
        if let Ok(NamedSnapshotRecord { state: Deleted, .. }) =
            Envelope::decode(&name.format_key(), &object.body)
        {
            return Err(name.report_missing());
        }
        self.replace_record(name, Deleted, Condition::IfMatch(object.etag)).await.map(drop)
    }

    /// Returns the manifest and the ETag of the snapshot `name`, if it is confirmed.
    pub(crate) async fn read_named_manifest(
        &self,
        store: &Store,
        name: &SnapshotName,
    ) -> Result<Option<(Manifest, ETag)>> {
        let key = name.format_key();
        let Some(object) = store.get(&key).await? else { return Ok(None) };
        Ok(match NamedSnapshotRecord::decode(&key, &object.body)?.state {
            Confirmed(manifest) => Some((manifest, object.etag)),
            Pending(_) | Deleted => None,
        })
    }

    /// Returns the named snapshots, sorted by name.
    pub async fn list_named_snapshots(&self) -> Result<Vec<NamedSnapshotInfo>> {
        self.read_named_snapshots().await?.into_iter().collect()
    }

    /// Returns each named snapshot, or why it cannot be decoded, sorted by name.
    pub(crate) async fn read_named_snapshots(&self) -> Result<Vec<Result<NamedSnapshotInfo>>> {
        let tombstone_sizes = [Format::V1, Format::V2].map(|format| {
            NamedSnapshotRecord { format, nonce: [0; 8], state: Deleted }.encode().len() as u64
        });
        let mut names: Vec<SnapshotName> = Vec::new();
        for object in self.store.list(SNAPSHOT_PREFIX).await? {
            let name = object.key.strip_prefix(SNAPSHOT_PREFIX).and_then(|name| name.parse().ok());
            names.extend(name.filter(|_| !tombstone_sizes.contains(&object.size)));
        }
        names.sort();
        let read_snapshot = async |name: SnapshotName| {
            let object = self.store.get(&name.format_key()).await?;
            Ok::<_, Error>(object.and_then(|object| self.decode_info(name, &object).transpose()))
        };
        let reads = stream::iter(names).map(read_snapshot).buffered(CONCURRENT_RECORD_READS);
        Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Returns `None` for a tombstone, and for an object that pailfs has not written.
    fn decode_info(
        &self,
        name: SnapshotName,
        object: &Object,
    ) -> Result<Option<NamedSnapshotInfo>> {
        if is_foreign_object(&object.body) {
            return Ok(None);
        }
        let state = NamedSnapshotRecord::decode(&name.format_key(), &object.body)?.state;
        let is_confirmed = matches!(state, Confirmed(_));
        let (Pending(manifest) | Confirmed(manifest)) = state else { return Ok(None) };
        let manifest = self.accept_manifest(manifest)?;
        Ok(Some(NamedSnapshotInfo {
            name,
            created_at: object.modified_at,
            version: manifest.version,
            sync_version: manifest.sync_version,
            is_confirmed,
            origin: manifest.get_origin(),
        }))
    }

    async fn replace_record(
        &self,
        name: &SnapshotName,
        state: NamedSnapshotState,
        condition: Condition,
    ) -> Result<ETag> {
        let nonce = self.generate_random().to_le_bytes();
        let record = NamedSnapshotRecord { format: self.get_format(), nonce, state };
        match self.store.put_if(&name.format_key(), record.encode(), condition).await? {
            PutOutcome::Applied(etag) => Ok(etag),
            PutOutcome::Superseded(_) => Err(Error::InvalidArgument(format!(
                "snapshot {:?} was changed by another process",
                name.0
            ))),
        }
    }
}
