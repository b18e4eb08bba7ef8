//! Finding the volumes under or above a prefix, and the objects of one volume.
//!
//! That needs no manifest: pailfs's objects are recognized by the form of their keys, or by their
//! first bytes.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::{Object, ObjectInfo, PROBE_PREFIX, Store, StoreError};

use crate::branch::{GUARD_KEY, Pin, is_guard};
use crate::deletion::decode_tombstone;
use crate::format::{Envelope, Manifest, NamedSnapshotRecord, VolumeId};
use crate::history::is_history_object;
use crate::ids::ObjectId;
use crate::journal::SegmentName;
use crate::keys::{
    COPY_RECORD_KEY, LEASE_PREFIX, LOG_PREFIX, MANIFEST_KEY, RELEASE_PREFIX, SNAPSHOT_PREFIX,
    is_fixed_key, is_random_key, parse_dormancy_key, parse_settings_key,
};
use crate::listing_checks::list_first_objects;
use crate::{Error, Result, Volume};

/// The start of every frame's magic.
const MAGIC_PREFIX: &[u8] = b"pailfs";
/// The position of a frame's format number, whose bytes are below every character of a text.
const FORMAT_RANGE: Range<usize> = 8..10;
const CONCURRENT_READS: usize = 64;
const FINGERPRINT_DIGITS: usize = 64;

/// Returns the first `length` bytes of the object `key`, no bytes if it is shorter, or `None` if it
/// does not exist.
async fn read_start(store: &Store, key: &str, length: usize) -> Result<Option<Bytes>> {
    match store.get_range(key, 0..length as u64).await {
        Err(StoreError::NotFound(_)) => Ok(None),
        // Another program's key can be one that no request can name, such as `a//b`.
        Err(StoreError::InvalidRange(_) | StoreError::InvalidConfiguration(_)) => {
            Ok(Some(Bytes::new()))
        }
        result => Ok(Some(result?)),
    }
}

pub(crate) async fn starts_with(store: &Store, key: &str, expected: &[u8]) -> Result<bool> {
    Ok(read_start(store, key, expected.len()).await?.is_some_and(|start| start == expected))
}

/// Excludes a user's text or archive that starts with the word "pailfs". One later byte of the magic
/// or the format may be damaged, and the frame may be truncated before the format.
fn is_frame_start(start: Bytes) -> bool {
    start.strip_prefix(MAGIC_PREFIX).is_some_and(|rest| match start.get(FORMAT_RANGE) {
        Some(format) => {
            format.iter().any(|byte| *byte < b'\t') && rest[..2].iter().any(u8::is_ascii_uppercase)
        }
        None => rest.iter().take(2).all(u8::is_ascii_uppercase),
    })
}

/// Whether `body` can be a manifest that was truncated, or whose start has zeros or one wrong byte.
pub(crate) fn may_be_manifest(body: &Bytes) -> bool {
    let magic = &body[..body.len().min(Manifest::MAGIC.len())];
    let equal_count = magic.iter().zip(Manifest::MAGIC).filter(|(a, b)| a == b).count();
    equal_count >= magic.len().min(Manifest::MAGIC.len() - 1)
        || magic.iter().all(|byte| *byte == 0)
        || is_frame_start(body.clone())
}

/// Whether `key` holds the manifest of a volume that has not been deleted.
async fn is_volume_manifest(store: &Store, key: &str) -> Result<bool> {
    let is_volume = |object: Object| decode_tombstone(&object).is_none() && !is_guard(&object);
    Ok(starts_with(store, key, Manifest::MAGIC).await?
        && store.get(key).await?.is_some_and(is_volume))
}

async fn has_log_object(store: &Store) -> Result<bool> {
    let objects = list_first_objects(store, LOG_PREFIX).await?;
    Ok(objects.iter().any(|object| parse_data_key(&object.key).is_some()))
}

/// Returns the prefix of each manifest among `objects`. It is empty, or ends with a slash.
async fn find_volume_prefixes(store: &Store, objects: &[ObjectInfo]) -> Result<Vec<String>> {
    let mut prefixes = Vec::new();
    for ObjectInfo { key, .. } in objects {
        if let Some(prefix) = key.strip_suffix(MANIFEST_KEY)
            && (prefix.is_empty() || prefix.ends_with('/'))
            && is_volume_manifest(store, key).await?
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

/// Returns the log or the table that `key` names, of whichever volume id.
pub(crate) fn parse_data_key(key: &str) -> Option<ObjectId> {
    let id = u64::from_str_radix(key.split(['/', '-']).nth(1)?, 16).ok()?;
    ObjectId::parse_key(key, VolumeId(id))
}

fn is_peer_key(key: &str) -> bool {
    matches!(key.split('/').collect::<Vec<_>>()[..], ["peers", _, fingerprint]
        if fingerprint.len() == FINGERPRINT_DIGITS && fingerprint.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

async fn is_own_object(store: &Store, object: &ObjectInfo) -> Result<bool> {
    let key = object.key.as_str();
    if parse_data_key(key).is_some()
        || is_peer_key(key)
        || Pin::parse_key(key).is_some()
        || parse_settings_key(key).is_some()
        || parse_dormancy_key(key).is_some()
        || is_history_object(object)
        || SegmentName::parse_key(key).is_some()
        || [LEASE_PREFIX, RELEASE_PREFIX, PROBE_PREFIX]
            .iter()
            .any(|prefix| is_random_key(key, prefix))
    {
        return Ok(true);
    }
    if key == GUARD_KEY {
        return Ok(store.get(key).await?.is_none_or(|object| is_guard(&object)));
    }
    let may_be_own = match key.strip_prefix(SNAPSHOT_PREFIX) {
        Some(_) => true,
        // Under `URL/snapshots`, the name of a snapshot can equal a fixed key.
        None => is_fixed_key(key) && !starts_with(store, key, NamedSnapshotRecord::MAGIC).await?,
    };
    let length = (object.size as usize).clamp(MAGIC_PREFIX.len(), FORMAT_RANGE.end);
    // A concurrent deletion can have removed the object.
    Ok(may_be_own && read_start(store, key, length).await?.is_none_or(is_frame_start))
}

/// What a deletion finds under a volume's prefix.
#[derive(Default)]
pub struct VolumeObjects {
    /// The objects that pailfs has written.
    pub own: Vec<ObjectInfo>,
    /// The other objects, which a deletion keeps.
    pub foreign: Vec<ObjectInfo>,
}

impl Volume {
    /// Fails if there is no object of pailfs, or if the prefix contains another volume.
    pub(crate) async fn list_own_objects(&self) -> Result<VolumeObjects> {
        let listed = self.store.list("").await?;
        let prefixes = find_volume_prefixes(&self.store, &listed).await?;
        if let Some(prefix) = prefixes.iter().find(|prefix| !prefix.is_empty()) {
            return Err(Error::InvalidArgument(format!(
                "it contains the volume {prefix:?}; delete each volume by its own URL"
            )));
        }
        let classify = |object: ObjectInfo| async move {
            Ok::<_, Error>((is_own_object(&self.store, &object).await?, object))
        };
        let mut classified = stream::iter(listed).map(classify).buffered(CONCURRENT_READS);
        let mut objects = VolumeObjects::default();
        while let Some((is_own, object)) = classified.try_next().await? {
            if is_own { &mut objects.own } else { &mut objects.foreign }.push(object);
        }
        if objects.own.is_empty() {
            return Err(Error::VolumeNotFound);
        }
        // Beside objects of pailfs, this is a manifest with a damaged magic number.
        objects.own.extend(objects.foreign.extract_if(.., |object| object.key == MANIFEST_KEY));
        Ok(objects)
    }

    /// Returns the first of `keys` that is not one which a deletion below this prefix has left.
    pub(crate) async fn skip_deleted_volumes(&self, keys: Vec<String>) -> Result<Option<String>> {
        for key in keys {
            let (parent, name) = key.rsplit_once('/').unwrap_or_default();
            let fixed_parent = [MANIFEST_KEY, COPY_RECORD_KEY].contains(&name).then_some(parent);
            let Some(prefix) = parent.strip_suffix("/snapshots").or(fixed_parent) else {
                return Ok(Some(key));
            };
            let manifest = self.store.get(&format!("{prefix}/{MANIFEST_KEY}")).await?;
            if manifest.as_ref().and_then(decode_tombstone).is_none() {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    /// Returns the URL of a volume whose prefix contains this one.
    pub(crate) async fn find_enclosing_volume(&self) -> Result<Option<String>> {
        let find_volume = |(url, store): (String, Store)| async move {
            let is_volume = match is_volume_manifest(&store, MANIFEST_KEY).await {
                // Many policies limit reads to a prefix, and allow any listing.
                Err(Error::Store(StoreError::Rejected(_))) => has_log_object(&store).await,
                result => result,
            };
            match is_volume {
                Ok(true) => Ok(Some(url)),
                Err(error) if error.is_outage() => Err(error),
                // This includes a refusal: credentials may be limited to this volume's prefix.
                _ => Ok(None),
            }
        };
        let urls = try_join_all(self.store.list_ancestors().into_iter().map(find_volume)).await?;
        Ok(urls.into_iter().flatten().next())
    }
}
