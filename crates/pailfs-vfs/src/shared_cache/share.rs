//! The chunks that this daemon keeps for its group: which they are, and their preload.

use std::collections::VecDeque;
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::format::MAX_CHUNK_BYTES;
use pailfs_engine::{CachePriority, ChunkKey, Priority, Result, Snapshot, Volume};
use pailfs_peer::{COPY_COUNT, Ownership};
use serde::{Deserialize, Serialize};

use super::{LONG_RUN_CHUNK_COUNT, find_run, get_run_id, get_run_salt};
use crate::FileRecord;

/// A share is selected once the owners have been the same for this long. A daemon that has just
/// started knows no other member, and would preload the whole volume.
const SETTLE_TIME: Duration = Duration::from_secs(1);
/// An unchanged share is selected again after this time, which finds chunks that the disk has lost.
const REPAIR_INTERVAL: Duration = Duration::from_secs(60);
/// A selection takes time in proportion to the volume. The next one waits this many times as long.
const SELECTION_PAUSE_FACTOR: u32 = 4;
/// This fraction of the memory limit is preloaded at once.
const BATCH_MEMORY_DIVISOR: u64 = 16;
const LOOKUP_BATCH_SIZE: usize = 1024;

/// The progress of an owner's preload, in bytes of the files.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct ShareStatus {
    /// The size of the chunks that this daemon owns.
    pub share_bytes: u64,
    /// The part of `share_bytes` that fits the cache.
    pub retained_bytes: u64,
    /// The part of `retained_bytes` that is in the cache.
    pub preloaded_bytes: u64,
}

/// A chunk's key, and its length in the file.
type OwnedChunk = (ChunkKey, u64);

/// What determines a share.
#[derive(Default, PartialEq)]
struct Inputs {
    files: Vec<FileRecord>,
    ownership: Arc<Ownership>,
    max_chunk_count: usize,
    run_salt: u64,
}

#[derive(Default)]
pub(super) struct Share {
    /// The newest ownership, and when it was first seen.
    observed: Option<(Arc<Ownership>, Duration)>,
    selected: Inputs,
    selected_at: Duration,
    selection_duration: Duration,
    /// The retained chunks that are not cached.
    pending: VecDeque<OwnedChunk>,
    status: ShareStatus,
}

/// Returns the chunks to retain, and the size of the whole share. First copies come first, so that
/// a group whose caches are too small for two copies still has one.
async fn list_owned_chunks(inputs: &Inputs) -> (Vec<OwnedChunk>, u64) {
    let (mut copies, mut share_bytes) = (vec![Vec::new(); COPY_COUNT], 0);
    for file in &inputs.files {
        let chunk_count = file.grid.count_chunks(file.size);
        let runs = successors(Some(find_run(0)), |run| Some(find_run(run.end)));
        for Range { start, end } in runs.take_while(|run| run.start < chunk_count) {
            tokio::task::coop::consume_budget().await;
            let run_id = get_run_id(inputs.run_salt, file.get_chunk_key(start));
            let Some(copy) = inputs.ownership.find_own_copy(run_id) else { continue };
            for index in start.max(1)..chunk_count.min(end) {
                let range = file.get_chunk_range(index);
                share_bytes += range.end - range.start;
                if copies[copy].len() < inputs.max_chunk_count {
                    copies[copy].push((file.get_chunk_key(index), range.end - range.start));
                }
            }
        }
    }
    (copies.into_iter().flatten().take(inputs.max_chunk_count).collect(), share_bytes)
}

/// Returns how many chunks an owner preloads at once.
pub(super) fn count_batch_chunks(volume: &Volume) -> usize {
    let batch_bytes = volume.get_options().memory_limit / BATCH_MEMORY_DIVISOR;
    (batch_bytes / u64::from(MAX_CHUNK_BYTES)).max(LONG_RUN_CHUNK_COUNT) as usize
}

fn list_keys(chunks: &[OwnedChunk]) -> Vec<ChunkKey> {
    chunks.iter().map(|&(key, _)| key).collect()
}

fn sum_lengths<'a>(chunks: impl IntoIterator<Item = &'a OwnedChunk>) -> u64 {
    chunks.into_iter().map(|(_, length)| length).sum()
}

impl Share {
    pub fn get_status(&self) -> ShareStatus {
        self.status
    }

    /// Selects and retains the share of `files` under `ownership`, if that is due.
    pub async fn update_selection(
        &mut self,
        snapshot: &Snapshot,
        files: Vec<FileRecord>,
        ownership: Arc<Ownership>,
    ) -> Result<()> {
        let (volume, now) = (snapshot.get_volume(), snapshot.get_volume().get_time());
        self.observed.take_if(|(observed, _)| *observed != ownership);
        let (_, observed_at) = self.observed.get_or_insert((ownership.clone(), now));
        let ownership = if now - *observed_at < SETTLE_TIME {
            self.selected.ownership.clone()
        } else {
            ownership
        };
        let max_chunk_count = volume.count_retainable_chunks(CachePriority::PeerShare);
        let run_salt = get_run_salt(snapshot.get_manifest());
        let inputs = Inputs { files, ownership, max_chunk_count, run_salt };
        let repair_delay = if inputs == self.selected { REPAIR_INTERVAL } else { Duration::ZERO };
        if now - self.selected_at < repair_delay + self.selection_duration * SELECTION_PAUSE_FACTOR
        {
            return Ok(());
        }
        let (retained, share_bytes) = list_owned_chunks(&inputs).await;
        let (mut hashes, mut pending) = (Vec::new(), VecDeque::new());
        for batch in retained.chunks(LOOKUP_BATCH_SIZE) {
            tokio::task::yield_now().await;
            let chunks = snapshot.find_chunks(&list_keys(batch), Priority::Background).await?;
            for (&owned, hash) in batch.iter().zip(chunks).filter_map(|(o, c)| Some((o, c?.hash))) {
                hashes.push(hash);
                pending.extend((!volume.is_cached(hash)).then_some(owned));
            }
        }
        volume.set_retained_chunks(CachePriority::PeerShare, hashes);
        let retained_bytes = sum_lengths(&retained);
        let preloaded_bytes = retained_bytes - sum_lengths(&pending);
        self.status = ShareStatus { share_bytes, retained_bytes, preloaded_bytes };
        (self.selected, self.pending, self.selected_at) = (inputs, pending, volume.get_time());
        self.selection_duration = (self.selected_at - now).min(REPAIR_INTERVAL);
        Ok(())
    }

    /// Downloads the next pending chunks. Returns false if there were none to download.
    pub async fn preload_batch(&mut self, snapshot: &Snapshot) -> Result<bool> {
        let volume = snapshot.get_volume();
        // A disk that accepts no writes would have the whole share downloaded at each repair.
        if self.pending.is_empty() || volume.is_disk_cache_failing() {
            return Ok(false);
        }
        let batch: Vec<OwnedChunk> =
            self.pending.iter().take(count_batch_chunks(volume)).copied().collect();
        let outcome = snapshot.prefetch_chunks(&list_keys(&batch), Priority::Background).await;
        self.pending.drain(..batch.len());
        if outcome.is_ok() {
            self.status.preloaded_bytes += sum_lengths(&batch);
        } else {
            // A damaged object must not block the chunks after it.
            self.pending.extend(batch);
        }
        outcome.map(|()| true)
    }
}
