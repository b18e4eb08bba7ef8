//! Finding the log objects from which a new version must keep no chunk.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;

use futures::TryStreamExt;
use futures::future::try_join;

use crate::bulk::stream_live_entries;
use crate::catalog::Catalog;
use crate::format::ObjectId;
use crate::index::Scan;
use crate::{Result, Snapshot};

impl Snapshot {
    /// Returns the log objects with live chunks that the store does not list with their recorded
    /// size. Downloads none of them. Fails if a table is damaged.
    pub async fn find_incomplete_logs(&self) -> Result<BTreeSet<ObjectId>> {
        let (volume, manifest) = (self.get_volume(), self.get_manifest());
        if manifest.has_empty_indexes() {
            return Ok(BTreeSet::new());
        }
        let mut catalog = Catalog::default();
        let (listed, ()) =
            try_join(volume.list_stored_objects(), catalog.update(volume, manifest)).await?;
        let sizes = BTreeMap::from_iter(listed);
        let is_complete = |id: &ObjectId| {
            manifest.inline_objects.contains_key(id)
                || catalog.records.get(id).is_some_and(|record| sizes.get(id) == Some(&record.size))
        };
        stream_live_entries(Scan::new(volume, &manifest.chunks.layers, None))
            .map_ok(|(_, chunk)| chunk.location.object_id)
            .try_filter(|id| ready(!is_complete(id)))
            .try_collect()
            .await
    }

    /// Like [`Snapshot::find_incomplete_logs`], but also downloads and checks every live chunk.
    pub async fn find_damaged_logs(&self) -> Result<BTreeSet<ObjectId>> {
        let mut object_ids = self.find_incomplete_logs().await?;
        let keys = self.verify_objects(|_| {}).await?.damaged_objects.into_keys();
        object_ids.extend(keys.filter_map(|key| self.get_manifest().parse_object_key(&key)));
        Ok(object_ids)
    }
}
