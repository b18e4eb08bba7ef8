//! Downloads the missing chunks of a share, in batches. See journal/preload-pacing.md.
//!
//! An unpaced preload keeps a window of batches in flight. A paced one yields to requests: it has one
//! small batch in flight, and then pauses in proportion to that batch's duration. That leaves a part
//! of whichever resource is scarcest, such as the link, the disk or the CPUs of either machine.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use pailfs_engine::format::MAX_CHUNK_BYTES;
use pailfs_engine::{ChunkKey, Priority, Result, Snapshot, Volume};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::cpu_load::CpuLoad;
use super::{CHECK_INTERVAL, LONG_RUN_CHUNK_COUNT, find_run};

/// This fraction of the memory limit is preloaded at once.
const BATCH_MEMORY_DIVISOR: u64 = 16;
/// An unpaced window has this many batches. Only the chunks of one batch can share a request.
const WINDOW_BATCH_COUNT: usize = 4;
const PACED_FIRST_COPY_CHUNK_COUNT: usize = LONG_RUN_CHUNK_COUNT as usize;
/// The size of a paced batch of second copies, which come from a peer. A client's miss can queue behind
/// it on the link. First copies come from the store, whose latency needs a larger batch.
const PACED_SECOND_COPY_CHUNK_COUNT: usize = 4;
/// The duty cycle of a paced preload is its share of time with a batch in flight. It falls from the
/// maximum to the minimum as the busy share of the CPUs rises through `PACED_BUSY_SHARES`.
const MAX_DUTY_CYCLE: f64 = 0.5;
const MIN_DUTY_CYCLE: f64 = 0.04;
const PACED_BUSY_SHARES: [f64; 2] = [0.3, 0.6];
/// With this limit, a saturated machine still preloads up to 4 MiB/s.
const MAX_PAUSE: Duration = Duration::from_millis(250);

/// A chunk of a share.
#[derive(Clone, Copy)]
pub(super) struct OwnedChunk {
    pub key: ChunkKey,
    /// Its length in the file.
    pub length: u64,
    pub is_first_copy: bool,
}

struct BatchResult {
    batch: Vec<OwnedChunk>,
    outcome: Result<()>,
    duration: Duration,
}

#[derive(Default)]
pub(super) struct Preload {
    /// The missing chunks that are in no running batch.
    pending: VecDeque<OwnedChunk>,
    /// Each batch runs in a task, so that no load of a table is suspended while this is not polled.
    running: FuturesUnordered<BoxFuture<'static, Option<BatchResult>>>,
    running_chunk_count: usize,
    missing_bytes: u64,
    /// When the next paced batch can start.
    resumes_at: Duration,
    cpu_load: CpuLoad,
}

/// Returns how many chunks an owner preloads at once.
pub(super) fn count_batch_chunks(volume: &Volume) -> usize {
    let batch_bytes = volume.get_options().memory_limit / BATCH_MEMORY_DIVISOR;
    (batch_bytes / u64::from(MAX_CHUNK_BYTES)).max(LONG_RUN_CHUNK_COUNT) as usize
}

pub(super) fn list_keys(chunks: &[OwnedChunk]) -> Vec<ChunkKey> {
    chunks.iter().map(|chunk| chunk.key).collect()
}

pub(super) fn sum_lengths<'a>(chunks: impl IntoIterator<Item = &'a OwnedChunk>) -> u64 {
    chunks.into_iter().map(|chunk| chunk.length).sum()
}

/// Returns the pause after a paced batch that took `batch_duration`.
fn compute_pause(batch_duration: Duration, busy_share: f64) -> Duration {
    let [low, high] = PACED_BUSY_SHARES;
    let duty_cycle = MAX_DUTY_CYCLE * (high - busy_share) / (high - low);
    let duty_cycle = duty_cycle.clamp(MIN_DUTY_CYCLE, MAX_DUTY_CYCLE);
    batch_duration.mul_f64(1.0 / duty_cycle - 1.0).min(MAX_PAUSE)
}

/// Returns how many of the first `max_count` chunks of `pending` form a batch. It ends with a run if
/// it can, because the parts of a run would be separate requests.
fn find_batch_end(pending: &VecDeque<OwnedChunk>, max_count: usize) -> usize {
    let get_run = |position: usize| {
        pending.get(position).map(|chunk| (chunk.key.file_id, find_run(chunk.key.index)))
    };
    (1..=max_count).rfind(|&end| get_run(end - 1) != get_run(end)).unwrap_or(max_count)
}

impl Preload {
    /// Cancels the running batches, and continues with `missing`. A later batch joins their downloads.
    pub fn set_missing_chunks(&mut self, missing: VecDeque<OwnedChunk>) {
        self.running.clear();
        (self.running_chunk_count, self.missing_bytes) = (0, sum_lengths(&missing));
        self.pending = missing;
    }

    pub fn get_missing_bytes(&self) -> u64 {
        self.missing_bytes
    }

    /// Starts the batches that are due, and waits for one of them, for at most `CHECK_INTERVAL`.
    /// Returns false if there was nothing to download.
    pub async fn run_step(&mut self, snapshot: &Snapshot, is_paced: bool) -> Result<bool> {
        let volume = snapshot.get_volume();
        // A disk that accepts no writes would have the whole share downloaded at each repair.
        while let Some(next) = self.pending.front().filter(|_| !volume.is_disk_cache_failing()) {
            let window_count = count_batch_chunks(volume);
            let max_count = match (is_paced, next.is_first_copy) {
                (false, _) => {
                    (window_count / WINDOW_BATCH_COUNT).max(LONG_RUN_CHUNK_COUNT as usize)
                }
                (true, true) => PACED_FIRST_COPY_CHUNK_COUNT,
                (true, false) => PACED_SECOND_COPY_CHUNK_COUNT,
            };
            let count = find_batch_end(&self.pending, max_count);
            // A client's miss shares the link with the window.
            let window_divisor = if volume.count_waiting_reads() > 0 { 2 } else { 1 };
            let is_window_full = self.running_chunk_count + count > window_count / window_divisor;
            if self.running_chunk_count > 0 && (is_paced || is_window_full) {
                break;
            }
            if is_paced {
                sleep(self.resumes_at.saturating_sub(volume.get_time())).await;
            }
            self.start_batch(snapshot, count);
        }
        let BatchResult { batch, outcome, duration } =
            match timeout(CHECK_INTERVAL, self.running.next()).await {
                Ok(Some(Some(result))) => result,
                Ok(_) => return Ok(false),
                Err(_) => return Ok(true),
            };
        self.running_chunk_count -= batch.len();
        if is_paced {
            let now = volume.get_time();
            self.resumes_at = now + compute_pause(duration, self.cpu_load.measure_busy_share(now));
        }
        match outcome {
            Ok(()) => self.missing_bytes -= sum_lengths(&batch),
            // A damaged object must not block the chunks after it.
            Err(_) => self.pending.extend(batch),
        }
        outcome.map(|()| true)
    }

    fn start_batch(&mut self, snapshot: &Snapshot, count: usize) {
        let (batch, task_snapshot) =
            (Vec::from_iter(self.pending.drain(..count)), snapshot.clone());
        let ((sender, receiver), end) = (oneshot::channel(), CancellationToken::new());
        snapshot.get_volume().spawn_task(&end, async move {
            let (snapshot, volume) = (&task_snapshot, task_snapshot.get_volume());
            let started_at = volume.get_time();
            let outcome = snapshot.prefetch_chunks(&list_keys(&batch), Priority::Background).await;
            let duration = volume.get_time() - started_at;
            drop(sender.send(BatchResult { batch, outcome, duration }));
        });
        let guard = end.drop_guard();
        let wait_for_result = async move {
            let _guard = guard;
            receiver.await.ok()
        };
        self.running.push(wait_for_result.boxed());
        self.running_chunk_count += count;
    }
}

#[cfg(test)]
mod tests {
    use pailfs_engine::FileId;

    use super::super::FIRST_LONG_RUN_INDEX;
    use super::*;

    #[test]
    fn the_pause_grows_with_the_busy_share_up_to_a_limit() {
        let compute_milliseconds = |(milliseconds, busy_share)| {
            let pause = compute_pause(Duration::from_millis(milliseconds), busy_share);
            (pause.as_secs_f64() * 1000.0).round()
        };
        let batches = [(10, 0.0), (10, 0.3), (10, 0.45), (10, 0.6), (10, 1.0), (5000, 0.0)];
        assert_eq!(batches.map(compute_milliseconds), [10.0, 10.0, 30.0, 240.0, 240.0, 250.0]);
    }

    #[test]
    fn a_batch_ends_with_a_run_unless_that_is_longer() {
        let find_end = |indexes: std::ops::Range<u64>, max_count| {
            let keys = indexes.map(|index| ChunkKey { file_id: FileId(1), index });
            let chunks = keys.map(|key| OwnedChunk { key, length: 1, is_first_copy: true });
            find_batch_end(&chunks.collect(), max_count)
        };
        let long_run = FIRST_LONG_RUN_INDEX..FIRST_LONG_RUN_INDEX + 16;
        assert_eq!([find_end(0..99, 16), find_end(1..99, 16), find_end(0..6, 16)], [16, 15, 6]);
        assert_eq!([find_end(long_run.clone(), 16), find_end(long_run, 4)], [16, 4]);
    }
}
