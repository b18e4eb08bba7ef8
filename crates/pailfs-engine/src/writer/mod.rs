//! The writer: stages chunks, and publishes batches of them atomically.
//!
//! Invariants:
//!
//! - One task, the committer, makes all manifest changes.
//! - The first failure is permanent: every later call fails with it, and all background work
//!   stops. Nothing re-acquires an epoch.
//! - Only a waiting caller times out. Uploads and manifest writes retry until then, so an outage
//!   that no sync runs into costs nothing.

mod allocator;
mod batch;
mod committer;
mod dormancy_record;
mod failure_detector;
mod heartbeat;
mod idle_check;
mod log_object;
mod monitor;
mod notice;
mod owner_record;
mod ownership;
mod replica_takeover;
mod reset;
mod sorted_batch;
mod standby;
mod takeover;
mod takeover_checks;
mod unpublished;
mod upload_buffer;
mod uploader;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub(crate) use allocator::{ObjectAllocator, ObjectPin, PinSet};
pub use batch::Batch;
use bytes::Bytes;
pub(crate) use committer::Edit;
use futures::FutureExt;
use futures::future::{OptionFuture, join, join3};
pub(crate) use idle_check::FIRST_LEASE_TIMEOUT;
pub(crate) use log_object::LogObject;
pub(crate) use notice::NoticeSender;
pub(crate) use owner_record::check_recreation;
use pailfs_store::{ETag, Priority, RetryPolicy, Store};
use parking_lot::Mutex;
pub use replica_takeover::ReplicaTakeover;
pub use reset::ResetSource;
pub use sorted_batch::SortedBatch;
pub use standby::check_inactive_version;
pub(crate) use takeover::{find_foreign_key, prepare_new_volume};
pub(crate) use takeover_checks::PassedChecks;
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;
pub(crate) use uploader::Uploader;
pub use uploader::{ChunkSlot, StagedChunk};

use crate::format::{MAX_CHUNK_BYTES, Manifest, ObjectId};
use crate::journal::{JournalRecorder, store_segments};
use crate::lease::{Lease, LeaseHolder};
use crate::maintenance::Maintenance;
use crate::snapshot::VersionPins;
use crate::{ChunkKey, Error, Result, Snapshot, Version, Volume};

/// How long closing may spend on its last round of maintenance, and on its last restore point.
const FINAL_MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(10);

/// With this many recent layers a commit waits for a flush, and fails if the flush fails. Readers
/// download the manifest after each commit, so it must stay small even if a table is damaged.
const MAX_UNFLUSHED_LAYERS: usize = 1024;
/// At each multiple of this many recent layers, a commit waits for a flush and ignores its result.
/// Otherwise the manifest would grow for as long as a large merge runs.
const FLUSH_WAIT_LAYER_COUNT: usize = 256;
/// Limits that wait, so that a blocked flush fails no commit before [`MAX_UNFLUSHED_LAYERS`].
const FLUSH_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// The one owner of a volume. Dropping it is like a crash: nothing further is published.
pub struct Writer {
    state: Arc<WriterState>,
    uploader: Arc<Uploader>,
    maintenance: Arc<Maintenance>,
    /// The version that started this writer's epoch.
    opened_version: Version,
}

/// What the writer's tasks share.
pub(crate) struct WriterState {
    pub volume: Arc<Volume>,
    pub allocator: Arc<ObjectAllocator>,
    pub version_pins: Arc<VersionPins>,
    pub lease: Lease,
    pub journal: JournalRecorder,
    /// Notified when the recent layers should be flushed before the next round of maintenance.
    pub flush_needed: Notify,
    /// Cancelled after `failure` is set.
    pub shutdown: CancellationToken,
    failure: OnceLock<Error>,
    /// The ETag of this writer's [owner record](owner_record), if the store needs one.
    owner_etag: Mutex<Option<ETag>>,
    /// The last manifest that this writer has published.
    head: Mutex<(Snapshot, ETag)>,
    /// No newer writer had opened at this [`Volume::get_time`].
    confirmed_at: Mutex<Duration>,
    /// Held by the one waiting reader that polls for a confirmation.
    confirmation_lock: tokio::sync::Mutex<()>,
    edits: mpsc::UnboundedSender<committer::Request>,
    /// The log objects of the submitted edits that are not known to be published.
    unsettled_objects: Mutex<BTreeSet<ObjectId>>,
    /// Commits wait until this time, to let a new writer take over.
    paused_until: Mutex<Option<tokio::time::Instant>>,
    /// Set by a close, after which no edit waits for a sync.
    is_closing: AtomicBool,
}

impl WriterState {
    fn new(
        volume: &Arc<Volume>,
        manifest: Manifest,
        etag: ETag,
    ) -> (Arc<Self>, committer::Requests) {
        let (version_pins, (edits, requests)) = (Arc::default(), mpsc::unbounded_channel());
        let state = Arc::new(Self {
            volume: volume.clone(),
            allocator: ObjectAllocator::new(manifest.epoch, manifest.writer_id),
            lease: Lease::new(volume, &version_pins, LeaseHolder::Writer(manifest.epoch)),
            head: Mutex::new((Snapshot::new(volume, manifest, &version_pins), etag)),
            version_pins,
            journal: JournalRecorder::new(volume),
            flush_needed: Notify::new(),
            shutdown: CancellationToken::new(),
            failure: OnceLock::new(),
            owner_etag: Mutex::default(),
            confirmed_at: Mutex::default(),
            confirmation_lock: tokio::sync::Mutex::default(),
            edits,
            unsettled_objects: Mutex::default(),
            paused_until: Mutex::new(None),
            is_closing: AtomicBool::new(false),
        });
        (state, requests)
    }

    pub fn get_snapshot(&self) -> Snapshot {
        self.head.lock().0.clone()
    }

    /// Fails the writer permanently, and returns its first failure.
    pub fn fail(&self, error: Error) -> Error {
        // This error follows a fence, which would tell the caller that nothing was published.
        if matches!(error, Error::UnknownOutcome(_)) && self.failure.get().is_some() {
            return error;
        }
        let failure = self.failure.get_or_init(|| {
            if !matches!(error, Error::Closed) {
                tracing::error!(%error, "the writer has failed; all further writes and syncs fail");
            }
            error
        });
        self.shutdown.cancel();
        failure.clone()
    }

    pub fn check_failure(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Returns a store handle that retries until the writer fails.
    pub fn get_store(&self, priority: Priority) -> Store {
        self.volume
            .store
            .with_priority(priority)
            .with_retry_policy(RetryPolicy::persist_for(Duration::MAX))
    }

    /// Waits for `operation`, unless the writer fails first.
    async fn run_until_failure<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let result = self.shutdown.run_until_cancelled(operation).await;
        result.unwrap_or_else(|| Err(self.fail(Error::Closed)))
    }

    /// Waits for `operation` up to the sync timeout. Any error fails the writer.
    async fn run_with_timeout<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        self.check_failure()?;
        let timeout = self.volume.options.sync_timeout;
        let store = &self.volume.store;
        let result = tokio::select! {
            biased;
            result = store.run_while_uploading(timeout, operation) => result,
            error = store.wait_until_full(), if !self.volume.options.waits_for_space => {
                Ok(Err(error.into()))
            }
        };
        let result = result.unwrap_or_else(|cause| Err(Error::WriteTimeout { timeout, cause }));
        result.map_err(|error| self.fail(error))
    }

    /// Waits for `operation` up to the sync timeout, unless the writer fails first.
    async fn run_request<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        self.run_with_timeout(self.run_until_failure(operation)).await
    }
}

fn validate_chunk_length(length: usize) -> Result<()> {
    if length == 0 || length > MAX_CHUNK_BYTES as usize {
        return Err(Error::InvalidArgument(format!(
            "a chunk has 1 to {MAX_CHUNK_BYTES} bytes, not {length}"
        )));
    }
    Ok(())
}

impl Writer {
    /// Creates the volume if it is absent, and fences every older writer.
    pub async fn open(volume: &Arc<Volume>) -> Result<Self> {
        Self::open_if(volume, |_| Ok(())).await
    }

    /// Like [`Writer::open`], but only replaces a manifest that `check_manifest` accepts. The check
    /// and the takeover are atomic. An absent volume is shown as a manifest of version 0.
    pub async fn open_if(
        volume: &Arc<Volume>,
        check_manifest: impl Fn(&Manifest) -> Result<()>,
    ) -> Result<Self> {
        let checks = takeover_checks::take_or_run_checks(volume, &check_manifest).await?;
        Self::replace_writer(volume, checks, check_manifest).await
    }

    async fn replace_writer(
        volume: &Arc<Volume>,
        checks: PassedChecks,
        check_manifest: impl Fn(&Manifest) -> Result<()>,
    ) -> Result<Self> {
        let started_at = volume.get_time();
        let acquired = takeover::acquire_epoch(volume, checks, check_manifest).await?;
        let (state, requests) =
            WriterState::new(volume, acquired.manifest.clone(), acquired.etag.clone());
        takeover::confirm_takeover(&state, acquired).await?;
        state.record_confirmation(started_at);
        Ok(Self::start(state, requests))
    }

    /// Starts the tasks of a writer whose head is published.
    fn start(state: Arc<WriterState>, requests: committer::Requests) -> Self {
        let (volume, snapshot) = (&state.volume, state.get_snapshot());
        let (epoch, opened_version) = (state.allocator.epoch, snapshot.get_manifest().version);
        tracing::info!(%epoch, version = %opened_version, "opened as the writer");
        volume.spawn_task(&state.shutdown, committer::run_committer(state.clone(), requests));
        monitor::start_monitoring(&state);
        let opened_at = *state.confirmed_at.lock();
        volume.spawn_task(&state.shutdown, store_segments(state.clone(), opened_at));
        let buffer_bytes = volume.options.get_upload_buffer_bytes();
        Self {
            uploader: Uploader::new(&state, Priority::Foreground, buffer_bytes),
            maintenance: Maintenance::start(&state),
            state,
            opened_version,
        }
    }

    /// Returns the volume that this writer changes.
    pub fn get_volume(&self) -> &Arc<Volume> {
        &self.state.volume
    }

    /// Returns the last published snapshot.
    pub fn get_snapshot(&self) -> Snapshot {
        self.state.get_snapshot()
    }

    /// Returns the error that has ended this writer, if any.
    pub fn check_failure(&self) -> Result<()> {
        self.state.check_failure()
    }

    /// To be called before a file changes. Wakes the volume, and fails if this writer has ended.
    pub fn begin_change(&self) -> Result<()> {
        self.state.volume.record_use();
        self.check_failure()
    }

    /// Waits for the error that ends this writer, which is [`Error::Closed`] after a close.
    pub async fn wait_for_failure(&self) -> Error {
        self.state.shutdown.cancelled().await;
        self.state.fail(Error::Closed)
    }

    /// Fails the writer permanently, because the caller's unsynced data may be inconsistent.
    pub fn fail(&self, error: Error) -> Error {
        self.state.fail(error)
    }

    /// Starts to upload `content`, for a later batch. Waits while the upload buffer is full.
    pub async fn stage_chunk(&self, key: ChunkKey, content: Bytes) -> Result<StagedChunk> {
        validate_chunk_length(content.len())?;
        self.state.run_request(self.uploader.stage_chunk(key, content)).await
    }

    /// Like [`Writer::stage_chunk`], for `length` bytes that the caller supplies afterwards.
    /// Returns `None` if `stage_chunk` would wait or fail.
    pub fn try_reserve_chunk(&self, key: ChunkKey, length: usize) -> Option<ChunkSlot> {
        validate_chunk_length(length).and(self.begin_change()).ok()?;
        self.uploader.try_reserve_chunk(key, length as u32)
    }

    /// Publishes `batch` atomically, and returns its version once it is durable.
    pub async fn commit(&self, batch: Batch) -> Result<Version> {
        self.publish_edit(Box::pin(batch.prepare_edit(self))).await
    }

    /// Like [`Writer::commit`], but waits through an outage of any duration. For a commit that no
    /// caller waits for.
    pub async fn commit_without_timeout(&self, batch: Batch) -> Result<Version> {
        self.check_failure()?;
        self.prepare_and_publish(Box::pin(batch.prepare_edit(self)))
            .await
            .map_err(|error| self.fail(error))
    }

    /// Waits for `operation` up to the sync timeout. Any error fails the writer.
    pub async fn run_with_timeout<T>(
        &self,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.state.run_with_timeout(operation).await
    }

    async fn publish_edit(&self, prepare: impl Future<Output = Result<Edit>>) -> Result<Version> {
        self.run_with_timeout(self.prepare_and_publish(prepare)).await
    }

    /// Each wrapper holds two copies of the future that it runs, so the large ones are boxed.
    async fn prepare_and_publish(
        &self,
        prepare: impl Future<Output = Result<Edit>>,
    ) -> Result<Version> {
        let state = &self.state;
        state.volume.record_use();
        if self.is_flush_overdue() {
            state.run_until_failure(Box::pin(self.maintenance.run_flush())).await?;
        } else if self.is_flush_lagging() {
            let timeout = FLUSH_WAIT_TIMEOUT.min(state.volume.options.sync_timeout / 2);
            let flush = state.run_until_failure(Box::pin(self.maintenance.run_flush()));
            // The flush records its own errors.
            drop(tokio::time::timeout(timeout, flush).await);
        }
        let edit = state.run_until_failure(prepare).await?;
        // The lease can be the only evidence of the commit; see `crate::recovery`.
        while state.lease.get_valid_key().is_none() {
            let store = state.get_store(Priority::Control);
            state.run_until_failure(Box::pin(state.lease.acquire(&store))).await?;
        }
        state.publish(edit).await
    }

    /// Returns false for a writer's first commit, which may be the restore that repairs the volume.
    fn is_flush_overdue(&self) -> bool {
        let snapshot = self.get_snapshot();
        let manifest = snapshot.get_manifest();
        manifest.sync_version > self.opened_version
            && manifest.chunks.get_recent_layers().len() >= MAX_UNFLUSHED_LAYERS
    }

    fn is_flush_lagging(&self) -> bool {
        let layer_count = self.get_snapshot().get_manifest().chunks.get_recent_layers().len();
        (1..MAX_UNFLUSHED_LAYERS).contains(&layer_count)
            && layer_count.is_multiple_of(FLUSH_WAIT_LAYER_COUNT)
    }

    /// Waits until this writer's lease is stored, so that an early [`Writer::close`] releases it.
    pub async fn wait_for_lease(&self) -> Result<()> {
        self.state.lease.acquire(&self.state.volume.get_persistent_store(Priority::Control)).await
    }

    /// A sync with nothing to write: succeeds only if no newer writer had opened when it started.
    pub async fn confirm_ownership(&self) -> Result<()> {
        self.state.run_request(self.state.check_ownership()).await
    }

    /// From now on, compaction copies at most `byte_count` live bytes, whatever the space ratio.
    pub fn limit_compaction(&self, byte_count: u64) {
        self.maintenance.compaction_budget.set_bytes(byte_count);
    }

    /// Runs one round of flush, compaction and collection now, and stores a restore point.
    pub async fn run_maintenance(&self) -> Result<()> {
        self.state.run_until_failure(self.maintenance.run_round(Duration::ZERO)).await
    }

    /// Stores the last published snapshot as a restore point, unless history is off or a restore
    /// point already has its files.
    pub async fn store_restore_point(&self) -> Result<()> {
        self.state.run_until_failure(self.maintenance.store_restore_point()).await
    }

    /// Like [`Writer::store_restore_point`], but does not rely on an earlier writer's restore point,
    /// which may be damaged.
    pub async fn store_new_restore_point(&self) -> Result<()> {
        self.maintenance.require_point_since(self.opened_version);
        self.store_restore_point().await
    }

    /// Ends the writer and releases its lease. It runs a last round of maintenance, because a
    /// writer that lives for less than the maintenance interval would otherwise never run one.
    pub async fn close(&self) {
        self.state.is_closing.store(true, SeqCst);
        // The first writer inherits no garbage, and its one bulk commit is published as flushed. One
        // that replaces a lost manifest must not collect before its settings have been checked.
        let is_first_load = self.state.volume.options.is_bulk_transfer
            && self.get_snapshot().get_manifest().previous_writers.is_empty();
        if !is_first_load && self.check_failure().is_ok() {
            // The maintenance records its own errors, and the next writer repeats what is left.
            // Unboxed, its future would enlarge the stack frame of every caller.
            let maintenance = Box::pin(self.run_final_maintenance());
            drop(tokio::time::timeout(FINAL_MAINTENANCE_TIMEOUT, maintenance).await);
            self.state.volume.run_final_sweep().await;
        }
        // The last round has usually stored the restore point. If this attempt fails too, the next
        // writer stores it.
        let point = tokio::time::timeout(FINAL_MAINTENANCE_TIMEOUT, self.store_restore_point());
        drop(join(point, self.wait_for_inline_uploads()).await);
        let (state, failure) = (&self.state, self.state.fail(Error::Closed));
        if state.volume.store.has_lacked_space() {
            let outcome = Box::pin(state.delete_unpublished_logs()).await;
            state.volume.record_outcome("collection", &outcome);
        }
        let probe_deletes = state.volume.store.wait_for_probe_deletes();
        let keeps_lease = self.is_lease_only_evidence().await;
        let release = OptionFuture::from((!keeps_lease).then(|| state.lease.release()));
        drop(join3(release, state.announce_close(&failure), probe_deletes).await);
    }

    /// The close cancels the uploads. The next writer would copy an object that is only inline.
    async fn wait_for_inline_uploads(&self) {
        let snapshot = self.get_snapshot();
        let uploads = self.state.journal.wait_for_inline_uploads(snapshot.get_manifest());
        drop(self.state.run_until_failure(uploads.map(Ok)).await);
    }

    /// Runs a round, and publishes its deletes. Otherwise every later writer would repeat them.
    async fn run_final_maintenance(&self) -> Result<()> {
        let postponement = Box::pin(self.maintenance.try_postpone_final_round());
        if self.state.run_until_failure(postponement.map(Ok)).await? {
            return Ok(());
        }
        self.run_maintenance().await?;
        let get_version = || self.get_snapshot().get_manifest().version;
        let collected_version = get_version();
        self.state.run_until_failure(Box::pin(self.maintenance.run_flush())).await?;
        // `repair` would take a reference to a version after the last restore point for a commit.
        if get_version() > collected_version {
            self.maintenance.require_point_since(get_version());
        }
        Ok(())
    }

    /// Whether only its lease may show a commit of this ended writer; see [`crate::recovery`].
    async fn is_lease_only_evidence(&self) -> bool {
        self.get_snapshot().get_manifest().sync_version > self.opened_version
            && self.maintenance.is_restore_point_outdated().await
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.state.fail(Error::Closed);
    }
}
