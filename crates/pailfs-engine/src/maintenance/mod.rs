//! A writer's background work: flush the index, compact sparse objects, collect garbage, and
//! store restore points.
//!
//! None of it changes a chunk or the metadata, and a sync waits only for an overdue flush.

mod collect;
mod compact;
mod compaction_budget;
mod final_round;
mod flush;
mod liveness;
mod merge;
mod restore_points;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use compaction_budget::CompactionBudget;
use futures::future::{OptionFuture, join};
pub(crate) use liveness::ReferenceChanges;
use pailfs_store::{ListCursor, PeriodicRequest, Priority};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::catalog::Catalog;
use crate::format::{ObjectId, Usage};
use crate::writer::{Uploader, WriterState};
use crate::{Result, Version};

/// A flush waits this fraction of the maintenance interval for a sync to share its manifest.
const FLUSH_DELAY_DIVISOR: u32 = 10;

type RoundInputs = ((Version, u64), Option<Version>);

pub(crate) struct Maintenance {
    state: Arc<WriterState>,
    uploader: Arc<Uploader>,
    /// Locked for a whole flush, so that only one at a time replaces layers.
    liveness: Arc<Mutex<LivenessState>>,
    /// Locked for a whole round.
    round: Arc<Mutex<RoundState>>,
    /// Locked while a restore point is stored. `None` until the history has been listed.
    newest_point: Mutex<Option<restore_points::NewestPoint>>,
    /// The newest restore point must reach this version, which includes the last compaction.
    min_point_version: AtomicU64,
    pub compaction_budget: CompactionBudget,
    /// The [`Volume::get_time`](crate::Volume::get_time) and the usage at the writer's open.
    start: (Duration, Usage),
}

/// The liveness records, and the deletes that they do not reflect yet.
#[derive(Default)]
struct LivenessState {
    catalog: Catalog,
    /// Objects whose delete is confirmed, and whose record the next flush removes.
    deleted_objects: BTreeSet<ObjectId>,
}

#[derive(Default)]
struct RoundState {
    /// Where the orphan sweep continues.
    sweep_cursor: Option<ListCursor>,
    /// The pages that the sweep has listed in this pass over the volume, and in the last whole one.
    swept_page_count: usize,
    pass_page_count: Option<usize>,
    /// Whether the last round has found a retired object that no kept restore point or commit protects.
    has_garbage: bool,
    /// The [`Volume::get_time`](crate::Volume::get_time) at which the next restore point can expire.
    next_expiry_at: Option<Duration>,
}

impl RoundState {
    fn has_remaining_work(&self) -> bool {
        self.has_garbage || self.sweep_cursor.is_some()
    }
}

impl Maintenance {
    pub fn start(state: &Arc<WriterState>) -> Arc<Self> {
        let buffer_bytes = state.volume.options.get_compaction_buffer_bytes();
        let maintenance = Arc::new(Self {
            state: state.clone(),
            uploader: Uploader::new(state, Priority::Background, buffer_bytes),
            liveness: Arc::default(),
            round: Arc::default(),
            newest_point: Mutex::default(),
            min_point_version: AtomicU64::default(),
            compaction_budget: CompactionBudget::default(),
            start: (state.volume.get_time(), state.get_snapshot().get_manifest().usage),
        });
        state.volume.spawn_task(&state.shutdown, maintenance.clone().run_periodically());
        state.volume.spawn_task(&state.shutdown, maintenance.clone().flush_on_demand());
        state.volume.spawn_task(&state.shutdown, maintenance.clone().store_points_periodically());
        maintenance
    }

    fn get_flush_delay(&self) -> Duration {
        self.state.volume.options.maintenance_interval / FLUSH_DELAY_DIVISOR
    }

    async fn run_periodically(self: Arc<Self>) {
        let interval = self.state.volume.options.maintenance_interval;
        // The first round comes early, in case writers are replaced more often than the interval.
        sleep(self.get_flush_delay()).await;
        loop {
            self.state.volume.store.defer_request(PeriodicRequest::Read, Duration::MAX).await;
            let next_round = sleep(interval);
            let inputs = self.get_round_inputs().await;
            // The round records its own errors.
            let has_succeeded = self.run_round(self.get_flush_delay()).await.is_ok();
            let is_complete = has_succeeded && !self.round.lock().await.has_remaining_work();
            next_round.await;
            if is_complete {
                self.wait_while_dormant(inputs).await;
            }
        }
    }

    /// Returns the head's version and settings revision, and the version of the newest restore point.
    async fn get_round_inputs(&self) -> RoundInputs {
        let point_version = self.get_newest_point_version().await;
        (self.state.get_snapshot().get_manifest().get_sequence_key(), point_version)
    }

    /// Returns once the writer is not dormant, or a round can find more than the one with `inputs` has.
    async fn wait_while_dormant(&self, inputs: RoundInputs) {
        let (volume, next_expiry_at) = (&self.state.volume, self.round.lock().await.next_expiry_at);
        let deadline = (volume.get_time() + volume.options.get_dormant_round_interval())
            .min(next_expiry_at.unwrap_or(Duration::MAX));
        while volume.is_dormant()
            && inputs == self.get_round_inputs().await
            && volume.get_time() < deadline
        {
            volume.wait_while_dormant(volume.options.maintenance_interval / 2).await;
        }
    }

    async fn flush_on_demand(self: Arc<Self>) {
        loop {
            self.state.flush_needed.notified().await;
            if self.state.needs_flush() {
                drop(self.run_recorded_flush(self.get_flush_delay()).await);
            }
        }
    }

    async fn run_recorded_flush(&self, flush_delay: Duration) -> Result<()> {
        self.state.volume.run_recorded("flush", self.flush_index(Vec::new(), flush_delay)).await
    }

    /// Waits for the running round and flush, and starts no other until the result is dropped. The
    /// next version gets a restore point, since it has moved chunks.
    pub async fn suspend_for_reset(&self) -> Box<dyn Send> {
        self.state.expedite_edits();
        let round = self.round.clone().lock_owned().await;
        let liveness = self.liveness.clone().lock_owned().await;
        let next_version = self.state.get_snapshot().get_manifest().version.0 + 1;
        self.min_point_version.fetch_max(next_version, Relaxed);
        Box::new((round, liveness))
    }

    /// Returns a recent time of the store, and corrects the clock of commit times by it.
    async fn read_store_time(&self) -> Result<SystemTime> {
        let (volume, started_at) = (&self.state.volume, self.state.volume.get_time());
        let store_time = volume.store.read_store_time().await?;
        self.state.journal.clock.record_reading(volume, store_time, started_at);
        Ok(store_time)
    }

    /// Runs only the first step of a round, without delay.
    pub async fn run_flush(&self) -> Result<()> {
        self.state.expedite_edits();
        self.run_recorded_flush(Duration::ZERO).await
    }

    /// Runs each step even if another fails, and returns the first error. A flush waits up to
    /// `flush_delay` for a sync to share its manifest. A round without delay also stores a restore
    /// point.
    pub async fn run_round(&self, flush_delay: Duration) -> Result<()> {
        if flush_delay.is_zero() {
            self.state.expedite_edits();
        }
        let volume = &self.state.volume;
        let mut round = self.round.lock().await;
        // An early time is safe, but it understates the age of leases by the flush's delay.
        let early_time = flush_delay.is_zero().then(|| self.read_store_time());
        let (flushed, early_time) =
            join(self.run_recorded_flush(flush_delay), OptionFuture::from(early_time)).await;
        let compacted = volume.run_recorded("compaction", self.compact_objects(flush_delay)).await;
        let store_time = match early_time {
            Some(store_time) => store_time,
            None => self.read_store_time().await,
        };
        let collect =
            async { self.collect_garbage(&mut round, store_time?, !flush_delay.is_zero()).await };
        // The restore point is stored concurrently, so that it does not lengthen a close. It
        // records its own errors.
        let point = OptionFuture::from(flush_delay.is_zero().then(|| self.store_restore_point()));
        let (collected, _) = join(volume.run_recorded("collection", collect), point).await;
        flushed.and(compacted).and(collected)
    }
}
