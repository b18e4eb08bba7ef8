//! The writer's part: dating commits, and moving entries from the manifest into segments.
//!
//! No timer runs here. Only a new manifest makes a segment due, so an idle writer sends no request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use pailfs_store::Priority;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};
use tokio::time::{sleep, timeout};

use super::clock_steps::HostClockReader;
use super::{SegmentName, StoreClock};
use crate::format::{CommitJournal, Envelope, Manifest, ObjectId};
use crate::keys::MANIFEST_KEY;
use crate::writer::WriterState;
use crate::{Result, Version, Volume};

/// Readers download the entries with each manifest, so a segment is due at the size `journal_segment_bytes`.
/// It also needs this many entries, so that it adds little to the two PUTs of each commit.
const MIN_SEGMENT_ENTRY_COUNT: usize = 24;
/// At this multiple of that size, a segment is due with any number of entries.
const LARGE_SEGMENT_FACTOR: usize = 8;
/// How long after its open a writer's commits wait for the store's clock.
const CLOCK_READING_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a segment or a close waits for the uploads of inline objects.
const INLINE_UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);
const SEGMENT_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Commit times increase, unless the clock has stepped back by more than this.
const MAX_HIDDEN_STEP_MICROSECONDS: u64 = 2_000_000;

/// One writer's state of the journal.
pub(crate) struct JournalRecorder {
    pub clock: StoreClock,
    host_clocks: HostClockReader,
    /// Set once `clock` may date a commit.
    pub is_clock_ready: SetOnce<()>,
    /// The inline objects of this writer that the head can carry. An inherited one may never be uploaded,
    /// and stays inline until compaction has emptied it.
    pub inline_uploads: Mutex<BTreeMap<ObjectId, Arc<SetOnce<()>>>>,
    /// The newest version of this writer's last segment.
    stored_version: AtomicU64,
    /// The highest start that a round of collection has read or planned.
    start_version: AtomicU64,
    /// Notified by each new head.
    pub head_changed: Notify,
}

impl JournalRecorder {
    pub fn new(volume: &Volume) -> Self {
        Self {
            clock: StoreClock::new(volume),
            host_clocks: HostClockReader::new(volume),
            is_clock_ready: SetOnce::new(),
            inline_uploads: Mutex::default(),
            stored_version: AtomicU64::default(),
            start_version: AtomicU64::default(),
            head_changed: Notify::new(),
        }
    }

    /// Makes later manifests omit the entries before `start`.
    pub fn record_start(&self, start: Version) {
        self.start_version.fetch_max(start.0, Relaxed);
    }

    /// Completes the journal of `manifest`, which replaces `previous` and is sent at the
    /// [`Volume::get_time`] `now`. `stored_ids` are the inline objects that it omits as uploaded.
    pub fn update_journal(
        &self,
        manifest: &mut Manifest,
        previous: &Manifest,
        stored_ids: &BTreeSet<ObjectId>,
        now: Duration,
    ) {
        manifest.record_predecessor(previous, |object_id| stored_ids.contains(object_id));
        let Some(journal) = &mut manifest.journal else { return };
        if manifest.sync_version != previous.sync_version {
            let (time, clocks) = (self.clock.estimate_time(now), self.host_clocks.read_clocks(now));
            let has_stepped = journal.detect_step(clocks, time).is_some();
            let time = time.duration_since(SystemTime::UNIX_EPOCH);
            let microseconds = time.unwrap_or_default().as_micros() as u64;
            let successor = journal.commit_microseconds.map(|last| last.saturating_add(1));
            let is_small_step = |time: &u64| {
                (microseconds..microseconds + MAX_HIDDEN_STEP_MICROSECONDS).contains(time)
            };
            journal.commit_microseconds = successor.filter(is_small_step).or(Some(microseconds));
            journal.host_clocks = clocks;
            if has_stepped {
                journal.step_microseconds = journal.commit_microseconds;
            }
        }
        let start = Version(self.start_version.load(Relaxed)).min(previous.version);
        journal.raise_start(start, manifest.sync_version);
        let stored_version = self.stored_version.load(Relaxed);
        journal.entries.retain(|entry| entry.version >= stored_version);
    }

    fn is_segment_due(&self, journal: &CommitJournal, min_bytes: usize) -> bool {
        let stored_version = self.stored_version.load(Relaxed);
        let entries = journal.entries.iter().filter(|entry| entry.version >= stored_version);
        let byte_count: usize = entries.clone().map(prost::Message::encoded_len).sum();
        byte_count >= min_bytes * LARGE_SEGMENT_FACTOR
            || byte_count >= min_bytes && entries.count() >= MIN_SEGMENT_ENTRY_COUNT
    }

    /// Returns the inline objects of `manifest` whose uploads are confirmed within a timeout.
    pub async fn wait_for_inline_uploads(&self, manifest: &Manifest) -> Vec<ObjectId> {
        let mut uploads = self.inline_uploads.lock().clone();
        uploads.retain(|object_id, _| manifest.inline_objects.contains_key(object_id));
        let confirmations = join_all(uploads.values().map(|stored| stored.wait()));
        drop(timeout(INLINE_UPLOAD_TIMEOUT, confirmations).await);
        uploads.retain(|_, stored| stored.initialized());
        uploads.into_keys().collect()
    }
}

/// Stores a segment whenever one is due. The writer began to open at the [`Volume::get_time`] `opened_at`.
pub(crate) async fn store_segments(state: Arc<WriterState>, opened_at: Duration) {
    let (volume, recorder) = (&state.volume, &state.journal);
    if !state.get_snapshot().get_manifest().settings.get_commit_window().is_zero() {
        volume.spawn_task(&state.shutdown, read_store_clock(state.clone(), opened_at));
        drop(timeout(CLOCK_READING_TIMEOUT, recorder.is_clock_ready.wait()).await);
    }
    recorder.is_clock_ready.set(()).unwrap_or(());
    loop {
        let due_head = {
            let snapshot = state.get_snapshot();
            let head = snapshot.get_manifest();
            let is_due =
                |journal| recorder.is_segment_due(journal, volume.options.journal_segment_bytes);
            head.get_journal().is_some_and(is_due).then(|| head.clone())
        };
        let Some(head) = due_head else {
            recorder.head_changed.notified().await;
            continue;
        };
        if volume.run_recorded("journal", store_segment(&state, head)).await.is_err() {
            sleep(SEGMENT_RETRY_INTERVAL).await;
            recorder.head_changed.notified().await;
        }
    }
}

async fn store_segment(state: &WriterState, mut head: Manifest) -> Result<()> {
    let stored_ids = state.journal.wait_for_inline_uploads(&head).await;
    head.inline_objects.retain(|object_id, _| !stored_ids.contains(object_id));
    let key = SegmentName::new(&head).format_key();
    state.volume.get_persistent_store(Priority::Foreground).put(&key, head.encode()).await?;
    state.journal.stored_version.store(head.version.0, Relaxed);
    Ok(())
}

/// Corrects the clock by the time of the manifest, which this writer has stored since `opened_at`. After
/// a failure, the first round of maintenance does that.
async fn read_store_clock(state: Arc<WriterState>, opened_at: Duration) {
    let objects = state.volume.store.list(MANIFEST_KEY).await.unwrap_or_default();
    if let Some(object) = objects.iter().find(|object| object.key == MANIFEST_KEY) {
        state.journal.clock.record_reading(&state.volume, object.modified_at, opened_at);
    }
    state.journal.is_clock_ready.set(()).unwrap_or(());
}
