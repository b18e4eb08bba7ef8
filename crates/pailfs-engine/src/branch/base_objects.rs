//! Reaching the objects of a branch's bases.

use std::borrow::Cow;
use std::sync::Arc;

use futures::future::try_join_all;
use pailfs_store::{ObjectInfo, Store, StoreError};

use crate::format::{Base, ObjectId, VolumeId, find_base};
use crate::{Error, Options, Result, Volume};

impl Volume {
    /// Keeps the `bases` of the first manifest, and lets the caches read their partitions.
    pub(crate) fn record_bases(&self, bases: &[Base]) {
        self.bases.get_or_init(|| {
            let urls = bases.iter().filter_map(|base| self.store.resolve_prefix(&base.prefix).ok());
            let partitions = urls.rev().map(|url| (self.options.compute_partition)(&url));
            self.cache.base_partitions.get_or_init(|| partitions.collect());
            bases.to_vec()
        });
    }

    /// Returns the volumes whose objects this one refers to, with its parent last. A manifest must
    /// have been read.
    pub(crate) fn get_bases(&self) -> &[Base] {
        self.bases.get().map_or(&[], Vec::as_slice)
    }

    /// Whether the object `id` belongs to a base.
    pub(crate) fn is_base_object(&self, id: ObjectId) -> bool {
        find_base(self.get_bases(), id).is_some()
    }

    /// Returns the id of the volume that stores the object `id`.
    pub(crate) fn get_owner_id(&self, id: ObjectId) -> VolumeId {
        find_base(self.get_bases(), id).map_or(self.get_id(), |base| VolumeId(base.volume_id))
    }

    /// Returns the key of the object `id` inside the volume that stores it.
    pub(crate) fn format_object_key(&self, id: ObjectId) -> String {
        id.format_key(self.get_owner_id(id))
    }

    /// Returns a handle like `store` on the volume that stores the object `id`.
    pub(crate) fn select_store<'a>(
        &self,
        store: &'a Store,
        id: ObjectId,
    ) -> Result<Cow<'a, Store>> {
        Ok(match find_base(self.get_bases(), id) {
            Some(base) => Cow::Owned(store.with_prefix(&base.prefix)?),
            None => Cow::Borrowed(store),
        })
    }

    /// Fails at once if the store refuses the reads of a base. A read of data would wait for the sync
    /// timeout, in case the credentials are renewed.
    pub(crate) async fn check_base_access(&self) -> Result<()> {
        let read_pin = async |base: &Base| match self
            .store
            .with_prefix(&base.prefix)?
            .get(&base.pin_key)
            .await
        {
            Err(StoreError::Rejected(mut failure)) => {
                failure.message = format!(
                    "this branch shares the objects of {}, and needs the right to read them: {}",
                    self.format_url(&base.prefix),
                    failure.message
                );
                Err(StoreError::Rejected(failure))
            }
            // The reads of data wait through an outage, and report a missing object.
            _ => Ok(()),
        };
        try_join_all(Vec::from_iter(self.get_bases().iter().map(&read_pin))).await?;
        Ok(())
    }

    /// Returns the error for the object `id`, which a manifest names and the bucket lacks.
    pub(crate) fn report_missing_object(&self, id: ObjectId) -> Error {
        let key = self.format_object_key(id);
        let Some(base) = find_base(self.get_bases(), id) else {
            return Error::report_missing_object(&key);
        };
        let url = self.format_url(&base.prefix);
        Error::corrupt(&key, format!("it is missing from {url}, whose objects this branch shares"))
    }

    /// Returns the id and the size of each listed object of the bases, up to their last epochs.
    pub(crate) async fn list_base_objects(&self) -> Result<Vec<(ObjectId, u32)>> {
        let list_objects = async |base: &Base| {
            let parse_object = |object: ObjectInfo| {
                let id = ObjectId::parse_key(&object.key, VolumeId(base.volume_id))?;
                (find_base(self.get_bases(), id) == Some(base)).then_some((id, object.size as u32))
            };
            let objects = self.store.with_prefix(&base.prefix)?.list("").await?;
            Result::Ok(Vec::from_iter(objects.into_iter().filter_map(parse_object)))
        };
        let listings = Vec::from_iter(self.get_bases().iter().map(&list_objects));
        Ok(try_join_all(listings).await?.concat())
    }

    /// Returns the URL of `prefix` in this volume's bucket, for a message.
    pub fn format_url(&self, prefix: &str) -> String {
        self.store.resolve_prefix(prefix).map_or(format!("{prefix:?}"), |url| url.to_string())
    }

    /// Connects to the volume under `prefix` in the same bucket, without any request. The two share
    /// their connections and their memory.
    pub fn connect_related_volume(&self, prefix: &str) -> Result<Arc<Self>> {
        let store = self.store.with_prefix(prefix)?;
        let partition = (self.options.compute_partition)(&self.store.resolve_prefix(prefix)?);
        let (options, host) = (Options::clone(&self.options), self.host.clone());
        Ok(Self::with_resources(store, options, &self.cache.resources, partition, host))
    }
}
