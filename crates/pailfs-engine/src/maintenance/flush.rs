//! The flush: merges the layers that syncs have appended, applies relocations, and updates the
//! liveness records, all in one manifest version.
//!
//! Invariants:
//!
//! - An object is retired only if no chunk refers to it and no pin can add a reference later.
//! - A relocation applies only if its key still has the copied location. The result goes below
//!   the layers that syncs append meanwhile, so those still override it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use pailfs_store::Priority;

use super::liveness::{LOOKUP_BATCH_SIZE, ReferenceChanges};
use super::merge::MergePlan;
use super::{LivenessState, Maintenance};
use crate::catalog::suggest_repair;
use crate::format::{ChunkRef, Manifest, ObjectId, ObjectKind, ObjectRecord, Usage};
use crate::writer::{Edit, LogObject, PinSet};
use crate::{ChunkKey, Error, Result};

/// A chunk that compaction has copied.
pub(super) struct Relocation {
    pub key: ChunkKey,
    pub source: ChunkRef,
    pub target: ChunkRef,
    /// The stored object that holds the copy.
    pub object: Arc<LogObject>,
}

/// New liveness records, with `None` for one that is removed.
type RecordChanges = BTreeMap<ObjectId, Option<ObjectRecord>>;

impl Maintenance {
    /// Publishes a flush, unless it would change nothing. It waits up to `max_delay` for a sync.
    pub(super) async fn flush_index(
        &self,
        relocations: Vec<Relocation>,
        max_delay: Duration,
    ) -> Result<()> {
        let (state, volume) = (&*self.state, &*self.state.volume);
        let mut liveness = self.liveness.clone().lock_owned().await;
        let pins = state.allocator.get_pins();
        let snapshot = state.get_snapshot();
        let manifest = snapshot.get_manifest();
        liveness.catalog.update(volume, manifest).await?;

        let mut references =
            ReferenceChanges::count_recent_layers(volume, &manifest.chunks).await?;
        let LivenessState { catalog, deleted_objects } = &mut *liveness;
        deleted_objects.retain(|object_id| catalog.contains(object_id));
        let mut records: RecordChanges = deleted_objects.iter().map(|&id| (id, None)).collect();
        let mut moved_chunks = BTreeMap::new();
        let mut current_chunks = Vec::with_capacity(relocations.len());
        for batch in relocations.chunks(LOOKUP_BATCH_SIZE) {
            let keys: Vec<_> = batch.iter().map(|relocation| relocation.key).collect();
            let layers = &manifest.chunks.layers;
            current_chunks.extend(volume.find_chunks(layers, &keys, Priority::Background).await?);
        }
        for (Relocation { key, source, target, object }, current) in
            relocations.iter().zip(current_chunks)
        {
            if current == Some(*source) {
                references.remove_reference(source);
                references.add_reference(target);
                moved_chunks.insert(*key, Some(*target));
                records
                    .entry(object.get_id())
                    .or_insert_with(|| Some(self.uploader.seal_object(object).0));
            }
        }
        self.update_records(&liveness, &references, &pins, &mut records)?;
        if records.is_empty() && manifest.chunks.get_recent_layers().is_empty() {
            return Ok(());
        }

        let chunk_count = manifest.usage.chunk_count.saturating_add_signed(references.chunk_count);
        let mut edit =
            self.prepare_flush(&liveness, manifest, moved_chunks, records, chunk_count).await?;
        edit.log_objects = relocations.into_iter().map(|relocation| relocation.object).collect();
        edit.max_delay = max_delay;
        edit.guard = Some(Box::new(liveness));
        drop(snapshot);
        state.publish(edit).await.map(drop)
    }

    /// Adds the records that `references` change, and those of objects that can now be retired.
    fn update_records(
        &self,
        liveness: &LivenessState,
        references: &ReferenceChanges,
        pins: &PinSet,
        records: &mut RecordChanges,
    ) -> Result<()> {
        let known = &liveness.catalog.records;
        for (object_id, &change) in &references.live_bytes {
            let record =
                records.get(object_id).copied().unwrap_or_else(|| known.get(object_id).copied());
            let updated = record.filter(|record| record.retired.is_none()).and_then(|record| {
                let live_bytes = u32::try_from(i64::from(record.live_bytes) + change).ok()?;
                (live_bytes <= record.data_bytes).then_some(ObjectRecord { live_bytes, ..record })
            });
            let key = || self.state.volume.format_object_key(*object_id);
            let updated = updated.ok_or_else(|| {
                let cause = format!("its liveness record contradicts the index, which changes its live bytes by {change}");
suggest_repair(Error::corrupt(&key(), cause))
            })?;
            records.insert(*object_id, Some(updated));
        }
        let is_retirable = |id: &ObjectId, record: &ObjectRecord| {
            record.live_bytes == 0 && record.retired.is_none() && !pins.contains(id)
        };
        for (object_id, record) in known.iter().filter(|(id, record)| is_retirable(id, record)) {
            records.entry(*object_id).or_insert(Some(*record));
        }
        for (object_id, record) in records {
            if let Some(record) = record.as_mut().filter(|record| is_retirable(object_id, record)) {
                record.retired = Some(ObjectRecord::LAYER_VERSION);
            }
        }
        Ok(())
    }

    /// Writes the merged layers of both indexes, and returns the edit that publishes them.
    async fn prepare_flush(
        &self,
        liveness: &LivenessState,
        manifest: &Manifest,
        moved_chunks: BTreeMap<ChunkKey, Option<ChunkRef>>,
        mut records: RecordChanges,
        chunk_count: u64,
    ) -> Result<Edit> {
        let known = &liveness.catalog.records;
        let mut chunk_plan = MergePlan::new(&manifest.chunks, moved_chunks.len(), chunk_count);
        let mut object_plan = MergePlan::new(&manifest.objects, records.len(), known.len() as u64);
        // A flush that only removes the records of deleted tables rarely retires a table. Deleting
        // that table requires another such flush, and an idle writer must come to an end.
        let removes_table = |(id, record): (&ObjectId, &Option<ObjectRecord>)| {
            id.kind == ObjectKind::Table && record.is_none()
        };
        if records.iter().all(removes_table) && manifest.chunks.get_recent_layers().is_empty() {
            chunk_plan.exclude_tables(&manifest.chunks);
            object_plan.exclude_tables(&manifest.objects);
        }
        let retired_tables = [
            chunk_plan.retire_tables(&manifest.chunks),
            object_plan.retire_tables(&manifest.objects),
        ];
        records.extend(retired_tables.into_iter().flatten().map(|(id, record)| (id, Some(record))));

        let unchanged =
            known.iter().filter(|(id, _)| !records.contains_key(id)).map(|(_, record)| record);
        let mut usage = Usage { chunk_count, ..Usage::default() };
        unchanged.chain(records.values().flatten()).for_each(|record| usage.add_record(record));
        let mut retired_inline_objects: Vec<ObjectId> =
            manifest.inline_objects.keys().copied().collect();
        retired_inline_objects
            .retain(|id| matches!(records.get(id), Some(Some(record)) if record.retired.is_some()));

        let (chunk_layer, object_layer) = try_join(
            chunk_plan.write_layer(
                &self.state,
                &manifest.chunks,
                moved_chunks.into_iter().collect(),
            ),
            object_plan.write_layer(&self.state, &manifest.objects, records.into_iter().collect()),
        )
        .await?;
        let mut edit = Edit::new(move |manifest| {
            chunk_plan.apply(&mut manifest.chunks, chunk_layer.layer, manifest.version);
            object_plan.apply(&mut manifest.objects, object_layer.layer, manifest.version);
            manifest.inline_objects.retain(|id, _| !retired_inline_objects.contains(id));
            manifest.usage = usage;
        });
        edit.table_pins = chunk_layer.pins.into_iter().chain(object_layer.pins).collect();
        Ok(edit)
    }
}
