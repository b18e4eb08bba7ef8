//! The reset commit. [`crate::recovery`] has its invariants.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use futures::{TryStreamExt, stream};
use pailfs_store::{ETag, Priority, PutOutcome};

use super::owner_record::{prepare_owner_record, store_owner_record};
use super::{Edit, LogObject, ObjectPin, Uploader, Writer, WriterState};
use crate::bulk::{ChunkEntry, stream_live_entries};
use crate::format::{ChunkRef, Envelope, Format, Index, Manifest, ObjectId};
use crate::index::{LayerBuilder, Scan};
use crate::keys::MANIFEST_KEY;
use crate::recovery::LivenessBuilder;
use crate::{ChunkKey, Error, FileId, LostManifest, Result, Snapshot};

/// How many index entries wait for their copies at once.
const ENTRY_BATCH_SIZE: usize = 4096;

/// What a reset commit installs.
pub struct ResetSource {
    /// The snapshot that has the chunks. Its objects must be protected until the commit has ended.
    pub snapshot: Snapshot,
    /// The metadata of the new version. `None` keeps the current files, whose chunks `snapshot`
    /// must have; an object that is missing then stays referenced.
    pub metadata: Option<Bytes>,
    /// The objects whose chunks are copied in any case.
    pub copied_objects: BTreeSet<ObjectId>,
    /// The files whose chunks are left out, because no name refers to them.
    pub omitted_files: Vec<FileId>,
}

/// Stores the copies and the two indexes of one reset commit.
struct ResetBuilder<'a> {
    state: &'a Arc<WriterState>,
    uploader: &'a Arc<Uploader>,
    source: &'a ResetSource,
    /// The objects that the new version may refer to. `None` allows all.
    referable_objects: Option<BTreeSet<ObjectId>>,
    liveness: LivenessBuilder,
    new_objects: BTreeMap<ObjectId, Arc<LogObject>>,
    copied_bytes: u64,
}

/// A reset commit whose objects are stored.
struct PreparedReset<F> {
    apply: F,
    log_objects: Vec<Arc<LogObject>>,
    table_pins: Vec<ObjectPin>,
    copied_bytes: u64,
}

impl ResetBuilder<'_> {
    fn needs_copy(&self, chunk: &ChunkRef) -> bool {
        let object_id = &chunk.location.object_id;
        self.source.snapshot.get_manifest().inline_objects.contains_key(object_id)
            || self.source.copied_objects.contains(object_id)
            || self.referable_objects.as_ref().is_some_and(|ids| !ids.contains(object_id))
            // A chunk of a missing object is copied too, so that the reset fails with that object's
            // name.
            || (self.source.metadata.is_some() && !self.liveness.is_listed(object_id))
    }

    /// Returns `entries`, with the locations of their copies where they need one.
    async fn copy_chunks(
        &mut self,
        entries: Vec<ChunkEntry>,
    ) -> Result<BTreeMap<ChunkKey, ChunkRef>> {
        let selected = entries.iter().filter(|(_, chunk)| self.needs_copy(chunk));
        let selected: Vec<_> = selected.map(|&(key, chunk)| Ok((key, Some(chunk)))).collect();
        let mut contents = pin!(self.source.snapshot.download_in_order(stream::iter(selected)));
        let mut staged_chunks = Vec::new();
        while let Some((key, content)) = contents.try_next().await? {
            let content = content.expect("no hole was selected");
            self.copied_bytes += content.len() as u64;
            let staged = self.state.run_request(self.uploader.stage_chunk(key, content)).await?;
            staged_chunks.push((key, staged));
        }
        let mut entries = BTreeMap::from_iter(entries);
        for (key, staged) in staged_chunks {
            let (chunk, object) = staged.wait_for_location().await;
            self.new_objects.insert(object.get_id(), object.clone());
            entries.insert(key, *chunk);
        }
        Ok(entries)
    }

    async fn prepare_reset(
        mut self,
    ) -> Result<PreparedReset<impl FnOnce(&mut Manifest) + Send + use<>>> {
        let (state, source) = (self.state, self.source);
        let (volume, manifest) = (&*state.volume, source.snapshot.get_manifest());
        self.liveness.add_older_records(volume.read_intact_records(manifest).await?);
        let mut chunk_layer = LayerBuilder::new(state, Priority::Foreground, Vec::new());
        let entries = stream_live_entries(Scan::new(volume, &manifest.chunks.layers, None))
            .try_filter(|(key, _)| ready(!source.omitted_files.contains(&key.file_id)));
        let mut batches = pin!(entries.try_chunks(ENTRY_BATCH_SIZE));
        while let Some(entries) = batches.try_next().await.map_err(|error| error.1)? {
            let entries = self.copy_chunks(entries).await?;
            let append_entries = async {
                for (key, chunk) in entries {
                    self.liveness.add_reference(&chunk);
                    chunk_layer.append_entry((key, Some(chunk))).await?;
                }
                Ok(())
            };
            state.run_request(append_entries).await?;
        }
        let log_objects: Vec<_> = self.new_objects.into_values().collect();
        let seal = |object: &Arc<LogObject>| (object.get_id(), self.uploader.seal_object(object).0);
        self.liveness.add_current_records(log_objects.iter().map(seal));
        let head = state.get_snapshot().get_manifest().clone();
        let (records, usage) = self.liveness.build_records(volume, &head).await?;
        let store_objects = async {
            for object in &log_objects {
                object.stored.wait().await;
            }
            let object_layer = LayerBuilder::new(state, Priority::Foreground, Vec::new());
            Ok((chunk_layer.finish(Vec::new()).await?, object_layer.finish(records).await?))
        };
        let (chunks, objects) = state.run_request(Box::pin(store_objects)).await?;

        let metadata = source.metadata.clone();
        let apply = move |manifest: &mut Manifest| {
            (manifest.chunks, manifest.objects) = (Index::default(), Index::default());
            let version = manifest.version;
            manifest.chunks.flushed_count =
                manifest.chunks.insert_layer(0, chunks.layer, version).into();
            manifest.objects.flushed_count =
                manifest.objects.insert_layer(0, objects.layer, version).into();
            manifest.inline_objects.clear();
            manifest.usage = usage;
            if let Some(metadata) = metadata {
                (manifest.metadata, manifest.sync_version) = (metadata, version);
            }
        };
        let table_pins = chunks.pins.into_iter().chain(objects.pins).collect();
        Ok(PreparedReset { apply, log_objects, table_pins, copied_bytes: self.copied_bytes })
    }
}

impl Writer {
    /// Publishes `source` with a reset commit, and returns the number of bytes that it copied. Any
    /// object of the current version may be damaged. No batch may be committed meanwhile.
    pub async fn commit_reset(&self, source: &ResetSource) -> Result<u64> {
        let Self { state, uploader, .. } = self;
        let guard = state
            .run_until_failure(async { Ok(self.maintenance.suspend_for_reset().await) })
            .await?;
        let (volume, current) = (&*state.volume, self.get_snapshot());
        let mut liveness = LivenessBuilder::new(volume.list_stored_objects().await?);
        let records = volume.read_intact_records(current.get_manifest()).await?;
        let unretired = records.iter().filter(|(_, record)| record.retired.is_none());
        let mut referable_objects: BTreeSet<ObjectId> = unretired.map(|(id, _)| *id).collect();
        let layers = volume.check_tables(&current.get_manifest().chunks).await?.intact_layers;
        let mut scan = Scan::new(volume, &layers, None);
        while let Some((_, chunk)) = scan.read_next().await? {
            referable_objects.extend(chunk.map(|chunk| chunk.location.object_id));
        }
        liveness.add_current_records(records);
        let builder = ResetBuilder {
            state,
            uploader,
            source,
            referable_objects: Some(referable_objects),
            liveness,
            new_objects: BTreeMap::new(),
            copied_bytes: 0,
        };
        let PreparedReset { apply, log_objects, table_pins, copied_bytes } =
            builder.prepare_reset().await?;
        let mut edit = Edit::new(apply);
        (edit.log_objects, edit.table_pins, edit.guard) = (log_objects, table_pins, Some(guard));
        self.wait_for_lease().await?;
        state.run_with_timeout(state.publish(edit)).await?;
        Ok(copied_bytes)
    }

    /// Opens a writer whose first manifest is a reset commit that replaces `lost`. `create_source`
    /// gets the volume's format, and returns the files of `snapshot`. Also returns the bytes copied.
    pub async fn replace_lost_manifest(
        lost: &LostManifest,
        snapshot: &Snapshot,
        create_source: impl FnOnce(Format) -> ResetSource,
    ) -> Result<(Self, u64)> {
        let volume = snapshot.get_volume();
        volume.store.probe_conditional_writes().await?;
        let (objects, replaced_record) =
            try_join(volume.list_stored_objects(), prepare_owner_record(&volume.store)).await?;
        let mut manifest =
            volume.accept_manifest(lost.create_replacement(snapshot, &objects).await?)?;
        manifest.has_owner_record = Some(replaced_record.is_some());
        let (state, requests) = WriterState::new(volume, manifest.clone(), ETag(String::new()));
        let counters = snapshot.get_manifest().compute_replacement_counters();
        state.allocator.advance_counter(counters.start);
        let cancel_uploads = state.shutdown.clone().drop_guard();
        let (format, buffer_bytes) =
            (manifest.get_format(), volume.options.get_upload_buffer_bytes());

        let builder = ResetBuilder {
            state: &state,
            uploader: &Uploader::new(&state, Priority::Foreground, buffer_bytes),
            source: &create_source(format),
            referable_objects: (format == Format::V1).then(BTreeSet::new),
            liveness: LivenessBuilder::new(objects),
            new_objects: BTreeMap::new(),
            copied_bytes: 0,
        };
        let reset = builder.prepare_reset().await?;
        state.allocator.advance_counter(counters.end);
        (reset.apply)(&mut manifest);
        snapshot.check_stored_lease()?;
        let (store, sent_at) = (volume.get_persistent_store(Priority::Control), volume.get_time());
        let etag =
            match store.put_if(MANIFEST_KEY, manifest.encode(), lost.condition.clone()).await? {
                PutOutcome::Applied(etag) => etag,
                PutOutcome::Superseded(_) => {
                    return Err(Error::VolumeReplaced(format!(
                        "another process has stored a manifest while version {} was being rebuilt",
                        snapshot.get_manifest().version
                    )));
                }
            };
        let owner_etag = store_owner_record(volume, &manifest, replaced_record).await?;
        *state.owner_etag.lock() = owner_etag;
        *state.head.lock() = (Snapshot::new(volume, manifest, &state.version_pins), etag);
        state.record_confirmation(sent_at);
        cancel_uploads.disarm();
        Ok((Self::start(state, requests), reset.copied_bytes))
    }
}
