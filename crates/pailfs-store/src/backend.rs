//! The requests that an object store must support.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Result, VolumeUrl};

/// The limit of S3's DeleteObjects.
pub(crate) const MAX_KEYS_PER_DELETE: usize = 1000;

/// An opaque object revision. Equal bodies can have equal ETags.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ETag(pub String);

/// The condition under which a PUT is applied.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Condition {
    /// Unconditional.
    Always,
    /// The key does not exist.
    IfAbsent,
    /// The key has this ETag.
    IfMatch(ETag),
}

/// The answer to a GET.
#[derive(Debug, Clone)]
pub struct Object {
    /// The requested bytes.
    pub body: Bytes,
    /// The revision of the whole object.
    pub etag: ETag,
    /// When the object was written, on the store's clock.
    pub modified_at: SystemTime,
}

/// One entry of a listing.
#[derive(Debug, Clone)]
pub struct ObjectInfo {
    /// The key, relative to the volume.
    pub key: String,
    /// The size in bytes.
    pub size: u64,
    /// The revision, if the store lists it.
    pub etag: Option<ETag>,
    /// When the object was written, on the store's clock.
    pub modified_at: SystemTime,
}

/// The store's continuation token for a listing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ListCursor(pub String);

/// One page of a listing. It can be short or empty and still have a successor.
#[derive(Debug, Clone)]
pub struct ListPage {
    /// The entries, in no particular order.
    pub objects: Vec<ObjectInfo>,
    /// The cursor of the next page, or `None` on the last page.
    pub next: Option<ListCursor>,
}

/// An object store. Each call is one attempt, with no retry and no timeout.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Reads `range` of `key`, or all of it. Fails with `NotModified` if it has `known_etag`.
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        known_etag: Option<&ETag>,
    ) -> Result<Object>;

    /// Writes `key`. Fails with `PreconditionFailed` if `condition` is false.
    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag>;

    /// Deletes at most [`Self::get_max_keys_per_delete`] keys. A missing key counts as deleted.
    async fn delete(&self, keys: &[String]) -> Result<()>;

    /// Deletes the data of incomplete writes, which no listing shows. A running write starts again.
    async fn delete_incomplete_writes(&self) -> Result<()> {
        Ok(())
    }

    /// Returns how many keys one call of [`Self::delete`] can have.
    fn get_max_keys_per_delete(&self) -> usize {
        MAX_KEYS_PER_DELETE
    }

    /// Lists one page of the keys that start with `prefix`. The pages are in no particular order. If
    /// `prefix` is not empty and has no slash, the keys that have a slash can be omitted.
    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage>;

    /// Fails if the URL is probably a mistake, so that no volume should be created under it.
    fn check_new_volume_url(&self) -> Result<()> {
        Ok(())
    }

    /// Returns the URL and the store's endpoint, which are only to be compared or hashed.
    fn format_location(&self) -> String {
        String::new()
    }

    /// Returns the URL of the volume, if the store has more than one.
    fn get_url(&self) -> Option<&VolumeUrl> {
        None
    }

    /// Returns the backend of `url`, which differs from [`Self::get_url`] only in its prefix.
    fn connect_volume(&self, _url: VolumeUrl) -> Option<Arc<dyn Backend>> {
        None
    }

    /// Returns the URL and a backend of each prefix that contains this one.
    fn list_ancestors(&self) -> Vec<(String, Arc<dyn Backend>)> {
        Vec::new()
    }

    /// Whether the store is known to admit only one write a second to a key.
    fn limits_key_writes(&self) -> bool {
        false
    }

    /// Whether the service or the user guarantees atomic conditions, so that a probe which finds no
    /// fault need not be conclusive.
    fn guarantees_atomic_conditions(&self) -> bool {
        false
    }

    /// Sets whether `If-Match` omits the ETag's quotation marks, as Ceph 16 requires.
    fn set_omits_etag_quotes(&self, _omits_quotes: bool) {}

    /// Returns the last argument of [`Self::set_omits_etag_quotes`].
    fn omits_etag_quotes(&self) -> bool {
        false
    }
}
