//! Named snapshots: copies of a manifest that protect its objects until they are deleted.
//!
//! Names are reused, so every write is conditional, and a request that lands late changes nothing:
//!
//! - A snapshot is stored as pending under a lease, and confirmed only if that lease was still
//!   valid afterwards. A creator that stalls and crashes cannot leave a usable snapshot whose
//!   objects are deleted.
//! - It is also confirmed only if its volume still existed afterwards, and a listing showed it.
//!   A record that lands in the next volume at the URL counts there as deleted.
//! - It is not confirmed after a visible [rollback](crate::rollback), since its readers check for none.
//! - A delete writes a tombstone. A late DELETE could remove a newer snapshot of the same name.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join, join3, try_join};
use pailfs_store::{Condition, ETag, Object, PutOutcome};

use crate::format::NamedSnapshotState::{self, Confirmed, Deleted, Pending};
use crate::format::{Envelope, FeatureRole, NamedSnapshotRecord};
use crate::keys::SNAPSHOT_PREFIX;
use crate::stored_version::StoredManifest;
use crate::{Error, Reader, Result, Version, Volume};

const MAX_NAME_BYTES: usize = 200;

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
    /// Does not validate the name: Azure lists a backslash as a slash.
    pub(crate) fn from_listed_key(key: &str) -> Option<Self> {
        key.strip_prefix(SNAPSHOT_PREFIX).map(|name| Self(name.to_owned()))
    }

    pub(crate) fn format_key(&self) -> String {
        format!("{SNAPSHOT_PREFIX}{self}")
    }

    pub(crate) fn report_missing(&self) -> Error {
        Error::InvalidArgument(format!("snapshot {:?} does not exist", self.0))
    }
}

impl Volume {
    /// Names the newest version, and returns the version of its last sync.
    pub async fn create_named_snapshot(self: &Arc<Self>, name: &SnapshotName) -> Result<Version> {
        self.check_name_is_kept(name)?;
        let open = Reader::open_if(self, |manifest| manifest.check_features(FeatureRole::Writer));
        let (reader, object) = join(open, self.store.get(&name.format_key())).await;
        let reader = reader?;
        let snapshot = reader.get_head().snapshot;
        let manifest = snapshot.get_manifest();
        let store_pending = async {
            let condition = self.check_name_unused(name, object?)?;
            self.replace_record(name, Pending(manifest.clone()), condition).await
        };
        let (pending_etag, rollback_check) =
            join(store_pending, Box::pin(self.check_readable_references(manifest))).await;
        // This is the lease under which `manifest` was read. The reader may have a newer one.
        let lease_check = snapshot.check_stored_lease();
        let confirm = async {
            let condition = Condition::IfMatch(pending_etag?);
            let checks = try_join(self.read_manifest(), self.check_listed(name)).await;
            if let Err(error) = lease_check.and(checks).and(rollback_check) {
                self.replace_record(name, Deleted, condition).await?;
                return Err(error);
            }
            self.replace_record(name, Confirmed(manifest.clone()), condition).await?;
            Ok(manifest.sync_version)
        };
        // The pending snapshot protects its objects, so the lease is no longer needed.
        // The next round of collection repeats a failed update of the summary.
        join3(reader.close(), confirm, self.update_snapshot_summary()).await.1
    }

    /// Fails if the store would select the record of another name for `name`.
    fn check_name_is_kept(&self, name: &SnapshotName) -> Result<()> {
        if self.store.get_url().is_ok_and(|url| url.is_key_renamed(&name.format_key())) {
            return Err(Error::InvalidArgument(format!(
                "invalid snapshot name {:?}: Azure removes a final '.', and reads a backslash as \
                 '/', so the name would select another snapshot",
                name.0
            )));
        }
        Ok(())
    }

    /// Fails if a collector would not find the record of `name`.
    async fn check_listed(&self, name: &SnapshotName) -> Result<()> {
        let key = name.format_key();
        if self.store.list(SNAPSHOT_PREFIX).await?.iter().any(|object| object.key == key) {
            return Ok(());
        }
        self.check_directories(&[SNAPSHOT_PREFIX]).await?;
        Err(Error::InvalidArgument(format!(
            "the store does not list the key {key:?} as it was written; use a name and a URL \
             without special characters"
        )))
    }

    /// Returns the condition under which a new snapshot replaces `object`, the record of `name`.
    fn check_name_unused(&self, name: &SnapshotName, object: Option<Object>) -> Result<Condition> {
        let Some(object) = object else { return Ok(Condition::IfAbsent) };
        match NamedSnapshotRecord::decode(&name.format_key(), &object.body)?.state {
            Confirmed(manifest) if !self.is_other_volume(manifest.volume_id) => {
                Err(Error::InvalidArgument(format!("snapshot {:?} already exists", name.0)))
            }
            _ => Ok(Condition::IfMatch(object.etag)),
        }
    }

    /// Deletes a named snapshot, even an unconfirmed or damaged one.
    pub async fn delete_named_snapshot(&self, name: &SnapshotName) -> Result<()> {
        self.check_name_is_kept(name)?;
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

    /// Returns the manifest of the snapshot `name`, if it is confirmed.
    pub(crate) async fn read_named_manifest(
        &self,
        name: &SnapshotName,
    ) -> Result<Option<StoredManifest>> {
        self.check_name_is_kept(name)?;
        let key = name.format_key();
        let Some(object) = self.store.get(&key).await? else { return Ok(None) };
        Ok(match NamedSnapshotRecord::decode(&key, &object.body)?.state {
            Confirmed(manifest) => Some(StoredManifest { key, manifest, etag: object.etag }),
            Pending(_) | Deleted => None,
        })
    }

    pub(crate) fn encode_snapshot_record(&self, state: NamedSnapshotState) -> Bytes {
        let nonce = self.generate_random().to_le_bytes();
        NamedSnapshotRecord { format: self.get_format(), nonce, state }.encode()
    }

    async fn replace_record(
        &self,
        name: &SnapshotName,
        state: NamedSnapshotState,
        condition: Condition,
    ) -> Result<ETag> {
        let body = self.encode_snapshot_record(state);
        match self.store.put_if(&name.format_key(), body, condition).await? {
            PutOutcome::Applied(etag) => Ok(etag),
            PutOutcome::Superseded(_) => Err(Error::InvalidArgument(format!(
                "snapshot {:?} was changed by another process",
                name.0
            ))),
        }
    }
}
