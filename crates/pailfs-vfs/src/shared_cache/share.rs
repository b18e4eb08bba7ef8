//! The chunks that this daemon keeps for its group: which they are, and their preload.

use std::collections::VecDeque;
use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pailfs_engine::{CachePriority, ChunkKey, Priority, Result, Snapshot};
use pailfs_peer::{COPY_COUNT, Ownership};
use serde::{Deserialize, Serialize};

use super::preload::{OwnedChunk, Preload, list_keys, sum_lengths};
use super::source::Source;
use super::{find_run, get_run_id, get_run_salt};
use crate::FileRecord;

/// A share is selected once the owners have been the same for this long. A daemon that has just
/// started knows no other member, and would preload the whole volume.
const SETTLE_TIME: Duration = Duration::from_secs(1);
/// An unchanged share is selected again after this time, which finds chunks that the disk has lost.
const REPAIR_INTERVAL: Duration = Duration::from_secs(60);
/// A selection takes time in proportion to the volume. The next one waits this many times as long.
const SELECTION_PAUSE_FACTOR: u32 = 4;
/// A share is cold if less than this fraction of it is cached. The loss of half of the members leaves
/// about half of it cached.
const COLD_SHARE_DIVISOR: u64 = 4;
/// The group is warm if the peers deliver `MIN_WARM_SAMPLE_COUNT` of this many missing first copies.
const WARM_SAMPLE_COUNT: usize = 16;
const MIN_WARM_SAMPLE_COUNT: usize = 14;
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
    share_bytes: u64,
    retained_bytes: u64,
    preload: Preload,
    /// Whether the share has been cold, in a group that is not warm, since it was last complete. Requests
    /// then wait for the store until the preload ends, so it runs at full speed.
    is_cold: bool,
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
                let (key, length) = (file.get_chunk_key(index), range.end - range.start);
                share_bytes += length;
                if copies[copy].len() < inputs.max_chunk_count {
                    copies[copy].push(OwnedChunk { key, length, is_first_copy: copy == 0 });
                }
            }
        }
    }
    (copies.into_iter().flatten().take(inputs.max_chunk_count).collect(), share_bytes)
}

/// Whether the peers have the first copies among `missing`. The samples span the whole share, since a peer
/// that has started just before this one has only its beginning.
async fn is_group_warm<F: Future<Output = bool>>(
    missing: &VecDeque<OwnedChunk>,
    is_delivered: impl Fn(ChunkKey) -> F,
) -> bool {
    let first_copy_count = missing.partition_point(|chunk| chunk.is_first_copy);
    let Some(last_index) = first_copy_count.checked_sub(1) else { return false };
    let get_key = |index| missing[last_index * index / WARM_SAMPLE_COUNT].key;
    let results = join_all((1..=WARM_SAMPLE_COUNT).map(get_key).map(is_delivered)).await;
    results.into_iter().filter(|&is_delivered| is_delivered).count() >= MIN_WARM_SAMPLE_COUNT
}

impl Share {
    pub fn get_status(&self) -> ShareStatus {
        let Self { share_bytes, retained_bytes, .. } = *self;
        let preloaded_bytes = retained_bytes - self.preload.get_missing_bytes();
        ShareStatus { share_bytes, retained_bytes, preloaded_bytes }
    }

    /// Selects and retains the share of `files` in the group of `source`, if that is due.
    pub async fn update_selection(
        &mut self,
        snapshot: &Snapshot,
        files: Vec<FileRecord>,
        source: &Source,
    ) -> Result<()> {
        let ownership = source.get_group().get_ownership();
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
        self.selection_duration = (volume.get_time() - now).min(REPAIR_INTERVAL);
        let retained_bytes = sum_lengths(&retained);
        if !self.is_cold
            && retained_bytes - sum_lengths(&pending) < retained_bytes / COLD_SHARE_DIVISOR
        {
            let is_delivered = |key| source.is_chunk_delivered(snapshot, key);
            self.is_cold = source.get_group().get_status().member_count == 1
                || !is_group_warm(&pending, is_delivered).await;
        }
        (self.share_bytes, self.retained_bytes) = (share_bytes, retained_bytes);
        self.preload.set_missing_chunks(pending);
        (self.selected, self.selected_at) = (inputs, volume.get_time());
        Ok(())
    }

    /// Runs a step of the preload, which yields to requests if there are any, unless the share is cold.
    /// Returns false if there was nothing to download.
    pub async fn preload_batch(&mut self, snapshot: &Snapshot, has_requests: bool) -> Result<bool> {
        self.is_cold &= self.preload.get_missing_bytes() > 0;
        self.preload.run_step(snapshot, has_requests && !self.is_cold).await
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use pailfs_engine::FileId;

    use super::*;

    #[tokio::test]
    async fn a_group_is_warm_only_if_it_has_first_copies_throughout_the_share() {
        let create_chunk = |index| {
            let key = ChunkKey { file_id: FileId(1), index };
            OwnedChunk { key, length: 1, is_first_copy: index < 1000 }
        };
        for (missing, cached, expected) in [
            (0..2000, 0..1000, true),
            (0..2000, 0..950, true),
            (0..2000, 0..750, false),
            (0..2000, 1000..2000, false),
            (1000..2000, 0..2000, false),
            (0..1, 0..1, true),
        ] {
            let chunks = missing.clone().map(create_chunk).collect();
            let is_warm = is_group_warm(&chunks, |key| ready(cached.contains(&key.index))).await;
            assert_eq!(is_warm, expected, "missing={missing:?} cached={cached:?}");
        }
    }
}
