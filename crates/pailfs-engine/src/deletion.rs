//! Finding the volumes under a prefix, and deleting one.
//!
//! The manifest is deleted first. No process can then open the rest, and a repeat needs no manifest:
//! it recognizes pailfs's objects by the form of their keys, or by their first bytes.

use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::{ObjectInfo, PROBE_PREFIX, Store, StoreError};

use crate::format::{Envelope, Manifest, VolumeId};
use crate::history::is_history_object;
use crate::ids::ObjectId;
use crate::keys::{LEASE_PREFIX, MANIFEST_KEY, SNAPSHOT_PREFIX, is_fixed_key, is_random_key};
use crate::{Error, Result, Volume};

/// The start of every frame's magic.
const MAGIC_PREFIX: &[u8] = b"pailfs";
const CONCURRENT_READS: usize = 64;
const FINGERPRINT_DIGITS: usize = 64;

async fn starts_with(store: &Store, key: &str, expected: &[u8]) -> Result<bool> {
    match store.get_range(key, 0..expected.len() as u64).await {
        Err(StoreError::NotFound(_) | StoreError::InvalidRange(_)) => Ok(false),
        result => Ok(result? == expected),
    }
}

/// Returns the prefix of each manifest among `objects`. It is empty, or ends with a slash.
async fn find_volume_prefixes(store: &Store, objects: &[ObjectInfo]) -> Result<Vec<String>> {
    let mut prefixes = Vec::new();
    for ObjectInfo { key, .. } in objects {
        if let Some(prefix) = key.strip_suffix(MANIFEST_KEY)
            && (prefix.is_empty() || prefix.ends_with('/'))
            && starts_with(store, key, Manifest::MAGIC).await?
        {
            prefixes.push(prefix.to_owned());
        }
    }
    Ok(prefixes)
}

/// Returns the sorted prefixes of the volumes in `store`, each empty or with a final slash.
pub async fn list_volumes(store: &Store) -> Result<Vec<String>> {
    let (mut prefixes, mut cursor) = (Vec::new(), None);
    loop {
        let page = store.list_page("", cursor.as_ref()).await?;
        prefixes.extend(find_volume_prefixes(store, &page.objects).await?);
        cursor = page.next;
        if cursor.is_none() {
            prefixes.sort();
            return Ok(prefixes);
        }
    }
}

/// Whether `key` names a log or a table, of whichever volume id.
fn is_data_key(key: &str) -> bool {
    let id = key.split(['/', '-']).nth(1).and_then(|id| u64::from_str_radix(id, 16).ok());
    id.is_some_and(|id| ObjectId::parse_key(key, VolumeId(id)).is_some())
}

fn is_peer_key(key: &str) -> bool {
    matches!(key.split('/').collect::<Vec<_>>()[..], ["peers", _, fingerprint]
        if fingerprint.len() == FINGERPRINT_DIGITS && fingerprint.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

async fn is_own_object(store: &Store, object: &ObjectInfo) -> Result<bool> {
    let key = object.key.as_str();
    if is_data_key(key)
        || is_peer_key(key)
        || is_history_object(object)
        || [LEASE_PREFIX, PROBE_PREFIX].iter().any(|prefix| is_random_key(key, prefix))
    {
        return Ok(true);
    }
    let name = key.strip_prefix(SNAPSHOT_PREFIX);
    let may_be_own = name.map_or(is_fixed_key(key), |name| !name.contains('/'));
    Ok(may_be_own && starts_with(store, key, MAGIC_PREFIX).await?)
}

/// What a deletion finds under a volume's prefix.
pub struct VolumeObjects {
    /// The objects that pailfs has written.
    pub own: Vec<ObjectInfo>,
    /// The number of other objects, which a deletion keeps.
    pub foreign_count: usize,
}

impl Volume {
    /// Fails if there is no object of pailfs, or if the prefix contains another volume.
    pub async fn list_own_objects(&self) -> Result<VolumeObjects> {
        let objects = self.store.list("").await?;
        let prefixes = find_volume_prefixes(&self.store, &objects).await?;
        if let Some(prefix) = prefixes.iter().find(|prefix| !prefix.is_empty()) {
            return Err(Error::InvalidArgument(format!(
                "it contains the volume {prefix:?}; delete each volume by its own URL"
            )));
        }
        let object_count = objects.len();
        let select_own = async |object: ObjectInfo| {
            Ok::<_, Error>(is_own_object(&self.store, &object).await?.then_some(object))
        };
        let selections = stream::iter(objects).map(select_own).buffered(CONCURRENT_READS);
        let own: Vec<_> = selections.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        if own.is_empty() {
            return Err(Error::VolumeNotFound);
        }
        Ok(VolumeObjects { foreign_count: object_count - own.len(), own })
    }

    /// Fails if the volume has a live writer. One without a readable manifest has none.
    pub async fn check_no_live_writer(&self) -> Result<()> {
        match self.find_inactive_version(|_| Ok(())).await {
            Err(Error::Corrupt { .. }) => Ok(()),
            result => result.map(drop),
        }
    }

    /// Deletes every object of the volume, unless it has a live writer.
    pub async fn delete_volume(&self) -> Result<()> {
        self.check_no_live_writer().await?;
        if starts_with(&self.store, MANIFEST_KEY, Manifest::MAGIC).await? {
            self.store.delete(&[MANIFEST_KEY.into()]).await?;
        }
        let objects = match self.list_own_objects().await {
            Err(Error::VolumeNotFound) => return Ok(()),
            result => result?,
        };
        let keys: Vec<_> = objects.own.into_iter().map(|object| object.key).collect();
        Ok(self.store.delete(&keys).await?)
    }
}
