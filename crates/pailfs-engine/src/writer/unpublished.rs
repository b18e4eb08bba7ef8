//! The log objects that an ended writer has uploaded and never published.
//!
//! A collector deletes them only after the next takeover, for which a full store has no room. So the writer
//! deletes them itself there. It keeps each object that its head knows, and each of an edit that it has
//! submitted without learning the outcome: that manifest can still land.

use crate::Result;
use crate::catalog::Catalog;
use crate::format::{ObjectId, ObjectKind};

use super::WriterState;

impl WriterState {
    /// Deletes those objects. The writer must have failed, so that it submits no further edit.
    pub(super) async fn delete_unpublished_logs(&self) -> Result<()> {
        let (volume, volume_id) = (&self.volume, self.volume.get_id());
        // An object leaves this list only after the head has it, so the list is read first.
        let unsettled_ids = self.unsettled_objects.lock().clone();
        let mut catalog = Catalog::default();
        catalog.update(volume, self.get_snapshot().get_manifest()).await?;
        let (epoch, writer_id) = (self.allocator.epoch, self.allocator.writer_id);
        let first_key =
            ObjectId { epoch, writer_id, counter: 0, kind: ObjectKind::Log }.format_key(volume_id);
        let (prefix, mut cursor) = (first_key.trim_end_matches('0'), None);
        let is_unpublished = |key: &String| {
            ObjectId::parse_key(key, volume_id).is_some_and(|id| {
                id.writer_id == writer_id && !catalog.contains(&id) && !unsettled_ids.contains(&id)
            })
        };
        loop {
            let page = volume.store.list_page(prefix, cursor.as_ref()).await?;
            let keys = page.objects.into_iter().map(|object| object.key).filter(is_unpublished);
            volume.store.delete(&Vec::from_iter(keys)).await?;
            cursor = page.next;
            if cursor.is_none() {
                return Ok(());
            }
        }
    }
}
