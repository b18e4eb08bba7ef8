//! Compaction: copies the live chunks out of sparse and small objects, so that they can be retired.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use pailfs_store::Priority;

use super::Maintenance;
use super::flush::Relocation;
use crate::format::{ChunkRef, Envelope, LogIndex, ObjectId, ObjectRecord, Usage};
use crate::{ChunkKey, Result, Snapshot};

/// Compaction starts when log objects exceed this multiple of their live bytes. The promised bound
/// is 1.3; the rest is for the index, and for chunks replaced between two rounds.
const START_SPACE_RATIO: f64 = 1.24;
/// It takes the sparsest objects until this multiple is reached. A lower one would copy more.
const TARGET_SPACE_RATIO: f64 = 1.2;
/// Copying an object that is fuller than this would not reduce the ratio.
const MAX_LIVE_FRACTION: f64 = 0.8;
/// An object is small below this fraction of the full size.
const SMALL_OBJECT_DIVISOR: u64 = 16;
/// Most small objects hold a write-ahead log and are retired at the next checkpoint, so they are
/// merged only when there are many.
const MAX_SMALL_OBJECTS: usize = 1024;
/// Relocations are published in batches of this many buffers, which bounds their memory.
const BUFFERS_PER_FLUSH: u64 = 64;
const MAX_CONCURRENT_READS: usize = 16;

type Candidate = (ObjectId, ObjectRecord);
/// A live chunk, with its stored form.
type LiveChunk = (ChunkKey, ChunkRef, Bytes);

impl Maintenance {
    /// Compacts all objects that need it. A damaged one is reported, and does not stop the others.
    pub(super) async fn compact_objects(&self, flush_delay: Duration) -> Result<()> {
        let mut candidates = self.choose_objects().await?.into_iter().peekable();
        let buffer_bytes = self.state.volume.options.get_compaction_buffer_bytes();
        let mut outcome = Ok(());
        while candidates.peek().is_some() {
            let mut relocations = Vec::new();
            for _ in 0..BUFFERS_PER_FLUSH {
                let (mut batch, mut batch_bytes) = (Vec::new(), 0);
                while let Some(candidate) =
                    candidates.next_if(|_| batch.is_empty() || batch_bytes < buffer_bytes)
                {
                    batch_bytes += u64::from(candidate.1.size);
                    batch.push(candidate);
                }
                outcome = outcome.and(self.copy_objects(batch, &mut relocations).await);
            }
            for relocation in &relocations {
                self.uploader.seal_object(&relocation.object);
            }
            for relocation in &relocations {
                relocation.object.stored.wait().await;
            }
            let has_relocations = !relocations.is_empty();
            self.flush_index(relocations, flush_delay).await?;
            if has_relocations {
                let version = self.state.get_snapshot().get_manifest().version;
                self.min_point_version.fetch_max(version.0, Relaxed);
            }
        }
        outcome
    }

    /// Returns the objects to compact, in the order in which they were written.
    async fn choose_objects(&self) -> Result<Vec<Candidate>> {
        let mut liveness = self.liveness.lock().await;
        let snapshot = self.state.get_snapshot();
        let manifest = snapshot.get_manifest();
        liveness.catalog.update(&self.state.volume, manifest).await?;
        let in_use = liveness.catalog.records.iter().filter(|(_, record)| record.live_bytes > 0);
        let in_use = in_use.map(|(&object_id, &record)| (object_id, record));

        // An older writer may not have uploaded its inline objects.
        let is_inherited =
            |id: &ObjectId| id.epoch < manifest.epoch && manifest.inline_objects.contains_key(id);
        let mut chosen: BTreeSet<ObjectId> =
            in_use.clone().map(|(id, _)| id).filter(is_inherited).collect();

        // A copy of a base's chunks would free no space.
        let mut own_usage = manifest.usage;
        let in_use = in_use.filter(|(object_id, _)| !manifest.is_base_object(*object_id));
        if !manifest.bases.is_empty() {
            own_usage = Usage::default();
            in_use.clone().for_each(|(_, record)| own_usage.add_record(&record));
        }

        let small_bytes = self.state.volume.options.log_object_bytes / SMALL_OBJECT_DIVISOR;
        let small = in_use.clone().filter(|(_, record)| u64::from(record.size) < small_bytes);
        if small.clone().count() > MAX_SMALL_OBJECTS {
            chosen.extend(small.map(|(object_id, _)| object_id));
        }

        let live_bytes = own_usage.live_bytes as f64;
        let mut stored_bytes = own_usage.log_bytes as f64;
        if stored_bytes > live_bytes * START_SPACE_RATIO {
            let get_live_fraction =
                |record: &ObjectRecord| f64::from(record.live_bytes) / f64::from(record.data_bytes);
            let mut sparse: Vec<Candidate> = in_use
                .clone()
                .filter(|(_, record)| get_live_fraction(record) <= MAX_LIVE_FRACTION)
                .collect();
            sparse.sort_by(|a, b| get_live_fraction(&a.1).total_cmp(&get_live_fraction(&b.1)));
            for (object_id, record) in sparse {
                if stored_bytes <= live_bytes * TARGET_SPACE_RATIO {
                    break;
                }
                stored_bytes -= f64::from(record.size) * (1.0 - get_live_fraction(&record));
                chosen.insert(object_id);
            }
        }
        let records = &liveness.catalog.records;
        let mut candidates = chosen.into_iter().map(|id| (id, records[&id])).collect();
        self.compaction_budget.retain_affordable(&mut candidates);
        Ok(candidates)
    }

    /// Copies the live chunks of `batch` in key order, and appends them to `relocations`.
    async fn copy_objects(
        &self,
        batch: Vec<Candidate>,
        relocations: &mut Vec<Relocation>,
    ) -> Result<()> {
        let snapshot = self.state.get_snapshot();
        let reads =
            stream::iter(batch).map(|candidate| self.read_live_chunks(&snapshot, candidate));
        let (mut chunks, mut outcome) = (Vec::new(), Ok(()));
        for result in reads.buffered(MAX_CONCURRENT_READS).collect::<Vec<_>>().await {
            outcome = outcome.and(result.map(|live_chunks| chunks.extend(live_chunks)));
        }
        chunks.sort_by_key(|(key, ..)| *key);
        for (key, source, stored) in chunks {
            let (target, object) = self.uploader.copy_chunk(key, &source, stored).await?;
            relocations.push(Relocation { key, source, target, object });
        }
        outcome
    }

    async fn read_live_chunks(
        &self,
        snapshot: &Snapshot,
        (object_id, record): Candidate,
    ) -> Result<Vec<LiveChunk>> {
        let (volume, manifest) = (&self.state.volume, snapshot.get_manifest());
        let download = |range| volume.read_object(object_id, range, Priority::Background);
        let body = match manifest.inline_objects.get(&object_id) {
            Some(body) => Some(body.clone()),
            // The dead chunks are not downloaded, at the cost of a request for each live one.
            None if self.compaction_budget.is_limited() => None,
            None => Some(download(0..record.size.into()).await?),
        };
        let frame = match &body {
            Some(body) => body.slice(body.len().min(record.data_bytes as usize)..),
            None => download(record.data_bytes.into()..record.size.into()).await?,
        };
        let LogIndex(entries) = LogIndex::decode(&manifest.format_object_key(object_id), &frame)?;
        let keys: Vec<ChunkKey> = entries.iter().map(|(key, _)| *key).collect();
        let current_chunks = snapshot.find_chunks(&keys, Priority::Background).await?;
        let mut live_chunks = Vec::new();
        for ((key, chunk), current) in entries.into_iter().zip(current_chunks) {
            if current == Some(chunk) {
                let stored = match &body {
                    Some(body) => chunk.location.slice_from(body, 0),
                    None => Some(download(chunk.location.get_range()).await?),
                };
                volume.decode_chunk(&chunk, stored.as_deref())?;
                live_chunks
                    .extend(stored.map(|stored| (key, chunk, Bytes::copy_from_slice(&stored))));
            }
        }
        Ok(live_chunks)
    }
}
