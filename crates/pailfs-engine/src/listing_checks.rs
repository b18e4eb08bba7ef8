//! Detecting that the store omits existing objects from a listing.
//!
//! MinIO lists nothing under `a/` while an object has the key `a`. Azure lists nothing under a
//! prefix that has a backslash. A lease or a snapshot that is not listed would protect nothing.

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use pailfs_store::{ObjectInfo, PROBE_PREFIX, Store, StoreError};

use crate::keys::{HISTORY_PREFIX, LEASE_PREFIX, MANIFEST_KEY, PIN_PREFIX, SNAPSHOT_PREFIX};
use crate::{Error, Result, Volume};

/// The directories whose objects protect versions.
pub(crate) const RECORD_DIRECTORIES: [&str; 4] =
    [LEASE_PREFIX, SNAPSHOT_PREFIX, HISTORY_PREFIX, PIN_PREFIX];

/// Returns the first page of `prefix` that has objects, since an empty page can have a successor.
pub(crate) async fn list_first_objects(store: &Store, prefix: &str) -> Result<Vec<ObjectInfo>> {
    let mut page = store.list_page(prefix, None).await?;
    while page.objects.is_empty()
        && let Some(cursor) = page.next
    {
        page = store.list_page(prefix, Some(&cursor)).await?;
    }
    Ok(page.objects)
}

impl Volume {
    /// Whether the store lists any object under `prefix`.
    pub async fn has_listed_object(&self, prefix: &str) -> Result<bool> {
        Ok(!list_first_objects(&self.store.with_opening_policy(), prefix).await?.is_empty())
    }

    /// Fails if the listing of `directory` stays empty after an object has been stored in it.
    pub(crate) async fn probe_listing(&self, directory: &str) -> Result<()> {
        let key = format!("{directory}{PROBE_PREFIX}{:016x}", self.generate_random());
        let store = self.store.with_probe_writes();
        store.with_opening_policy().put(&key, Bytes::from_static(b"listing")).await?;
        let is_listed = self.has_listed_object(directory).await;
        store.start_probe_delete(vec![key]);
        if is_listed? {
            return Ok(());
        }
        drop(self.store.wait_for_probe_deletes().await);
        Err(Error::InvalidArgument(format!(
            "the store does not list the objects under URL/{directory}; delete any object whose key \
             is that prefix without its last slash, and on Azure write each backslash of the URL as a slash"
        )))
    }

    /// Fails if an object with the name of one of `directories` hides its content.
    pub(crate) async fn check_directories(&self, directories: &[&str]) -> Result<()> {
        try_join_all(directories.iter().map(|name| self.check_directory(name))).await.map(drop)
    }

    async fn check_directory(&self, directory: &str) -> Result<()> {
        match self.store.get_range(directory.trim_end_matches('/'), 0..1).await {
            Err(StoreError::NotFound(_)) => Ok(()),
            Err(error @ (StoreError::Throttled(_) | StoreError::Unreachable(_))) => {
                Err(error.into())
            }
            // Some stores have such an object for each directory.
            _ => self.probe_listing(directory).await,
        }
    }

    /// Fails unless the listings of the leases, the named snapshots and the history can be trusted.
    pub(crate) async fn check_record_listings(&self) -> Result<()> {
        let directories = self.check_directories(&RECORD_DIRECTORIES);
        match try_join(self.has_listed_object(MANIFEST_KEY), directories).await? {
            (true, ()) => Ok(()),
            (false, ()) => self.probe_listing("").await,
        }
    }
}
