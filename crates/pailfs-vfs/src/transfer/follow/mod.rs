//! The follower: keeps a replica equal to the newest sync of its source.
//!
//! Invariants:
//!
//! - Each sync of the replica has the files of one sync of the source, and names it in the same
//!   manifest. No other record is needed to resume.
//! - The follower is the replica's writer. Its first manifest marks the volume as a replica, so no
//!   other writer opens it, and a [promotion](super::promote_replica) fences the follower.
//! - Without [`FollowOptions::may_discard`], it publishes only a sync that continues from the last one. A source that
//!   was rolled back, recreated or restored after damage stops it, and the replica keeps its commits.
//!   A source of format 3 must prove its ancestry, by its 256 recorded writers or by a restore point. Across
//!   over 16 writers in an earlier format, the last receipt that it has accepted is enough.
//! - Its takeover marks files whose version numbers are unrelated to the source's, and readers then meet no
//!   `min_version`. If the numbers overlap, it publishes nothing until each reader must have seen that mark.
//! - A [`FollowerRecord`](pailfs_engine::format::FollowerRecord) confirms only a published version,
//!   as of the time when the poll that found it newest in the source was sent.

mod admission;
mod changes;
mod damage;
mod record;
mod status;
mod throttling;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use pailfs_duckdb::version_series::is_same_series;
use pailfs_engine::format::{Manifest, Replication, SourceCommit};
use pailfs_engine::{
    Error, Head, Options, Reader, ReplicaTakeover, Result, Snapshot, Version, Volume, Writer,
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use self::admission::{
    Admission, find_kept_commit, is_replacing_series, record_refused_cycle, refuse_replica_source,
};
use self::changes::publish_changes;
use self::damage::DamageMonitor;
use self::record::RecordWriter;
use self::status::{FollowerProgress, Interruption};
pub use self::status::{FollowerState, FollowerStatus};
use self::throttling::UnthrottledMarker;
use super::copy::{check_continuation, has_location_of, list_source_versions};
use super::promotion::skip_to_later_series;
use super::replace::ReplacedVersion;
use crate::Namespace;

/// The shortest time from one poll of the source to the next.
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// That time once the source has had no sync for [`IDLE_TIMEOUT`].
const IDLE_POLL_PERIOD: Duration = Duration::from_millis(500);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The delay before the volumes are opened again after an outage.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The shortest time between two receipts in the source. Before format 3, a rollback of the syncs after
/// the last receipt is noticed only while the source shows its ancestry.
const RECEIPT_INTERVAL: Duration = Duration::from_secs(10);
/// How long a session that an outage has ended may take to release its leases.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// The freshness bound. Outside an outage, no reader answers from an older poll.
const READER_POLL_BOUND: Duration = Duration::from_secs(15);

/// What a follower may do to its target. Each permission ends with the first published sync.
#[derive(Debug, Clone, Default)]
pub struct FollowOptions {
    /// Allows the loss of files and commits that only the target has.
    pub may_replace: bool,
    /// The version of the one promotion from this source that `may_replace` may undo.
    pub undone_promotion: Option<u64>,
    /// The version of the one target whose commits `may_replace` may discard, although it was promoted, or
    /// the source has lost them.
    pub discarded_version: Option<u64>,
    /// Whether a target that is new to this source, or is replaced, is read to find its damage.
    pub verifies_target: bool,
    /// Whether a running writer of the target is fenced instead of refusing.
    pub fences_writer: bool,
}

impl FollowOptions {
    /// Whether `source` may replace the replica's `commit` without continuing from it. A supervisor restarts
    /// a follower with its old options, so `may_replace` alone is enough only for a new location.
    fn may_discard(&self, source: &Snapshot, commit: &SourceCommit) -> bool {
        self.may_discard_version(commit.version)
            || (self.may_replace && !has_location_of(source, commit))
    }

    /// Whether the options name a target that has `version`.
    fn may_discard_version(&self, version: u64) -> bool {
        self.may_replace && self.discarded_version == Some(version)
    }
}

/// The handles of one attempt to follow, which stay open until an error or [`Follower::close`].
#[derive(Default)]
struct Session {
    reader: Option<Arc<Reader>>,
    records: Option<Arc<RecordWriter>>,
}

/// Follows one source into one target.
pub struct Follower {
    source: Arc<Volume>,
    target: Arc<Volume>,
    options: Mutex<FollowOptions>,
    session: Mutex<Session>,
    progress: Mutex<FollowerProgress>,
    damage: DamageMonitor,
    marker: Arc<UnthrottledMarker>,
}

impl Follower {
    /// Returns `options` with the settings for a replica of `source`, whose manifest is `manifest`.
    pub fn build_target_options(
        source: &Arc<Volume>,
        source_url: &str,
        manifest: &Manifest,
        follow_options: FollowOptions,
        options: Options,
    ) -> Result<Options> {
        let (source_url, source_versions) =
            (source_url.to_owned(), list_source_versions(manifest)?);
        let platform = source.get_store().get_platform().clone();
        let source = Snapshot::new_unprotected(source, manifest.clone());
        let mark_replica = move |target: &mut Manifest| {
            let is_replacing_series = is_replacing_series(&source, target, &follow_options);
            // The versions that the volume has had as an ordinary one must not come back. And within one
            // series of its own, a replica's commit journal has the source's versions in ascending order.
            if target.get_replica_state().is_none()
                || (is_replacing_series && !target.is_awaiting_first_copy())
            {
                skip_to_later_series(target, &source_versions, &*platform);
            }
            if target.previous_writers.is_empty() {
                target.sync_version = target.version;
            }
            let (source_url, commit) = (source_url.clone(), target.get_source_commit().cloned());
            target.replication = Some(Replication {
                source_url,
                commit,
                promotion_version: None,
                is_replacing_series,
            });
        };
        Ok(Options {
            // A restart then finds the changes by comparing the two indexes.
            new_volume_hash_seed: Some(manifest.hash_seed),
            replica_takeover: Some(ReplicaTakeover(Arc::new(mark_replica))),
            ..options
        })
    }

    /// Sends no request. `target` must have a result of [`Follower::build_target_options`].
    pub fn new(source: Arc<Volume>, target: Arc<Volume>, options: FollowOptions) -> Self {
        let (session, progress) = (Mutex::default(), Mutex::default());
        Self {
            source,
            target,
            options: Mutex::new(options),
            session,
            progress,
            damage: DamageMonitor::default(),
            marker: Arc::default(),
        }
    }

    /// Returns the state and the lag. Sends no request.
    pub fn get_status(&self) -> FollowerStatus {
        let target_error = self.target.get_store().get_last_error();
        self.progress.lock().build_status(&self.source, target_error)
    }

    /// Follows the source through outages of any duration, and returns the first permanent error.
    pub async fn run(&self) -> Error {
        tokio::select! {
            biased;
            error = self.run_sessions() => error,
            never = self.marker.delete_while_throttled(&self.source, &self.target, &self.progress) => match never {},
            never = self.marker.cancel_stop_on_deletion(self.target.get_store()) => match never {},
        }
    }

    async fn run_sessions(&self) -> Error {
        loop {
            let Err(error) = Box::pin(self.run_session()).await;
            if !self.is_retryable(&error) {
                return error;
            }
            self.marker.record_session_error(&error);
            tracing::warn!(%error, "the replication is interrupted, and will resume");
            self.progress.lock().interruption = Some(Interruption::Failure(error.to_string()));
            if let Some(records) = &self.session.lock().records {
                records.writer.fail(Error::Closed);
            }
            timeout(RELEASE_TIMEOUT, self.close_session()).await.unwrap_or(());
            sleep(RETRY_DELAY).await;
        }
    }

    /// Tells the replica's readers that the follower has stopped, and releases both leases.
    pub async fn close(&self) {
        if self.marker.report_stop_if_full(self.target.get_store()).await
            && let Some(records) = &self.session.lock().records
        {
            records.writer.fail(Error::Closed);
        }
        self.close_session().await;
    }

    async fn close_session(&self) {
        let Session { reader, records } = std::mem::take(&mut *self.session.lock());
        let close_writer = async {
            let Some(records) = records else { return };
            if records.writer.check_failure().is_ok() {
                self.progress.lock().interruption = Some(Interruption::Stop);
                // Without this record, readers notice the silence.
                drop(records.store_record(&self.progress).await);
            }
            records.writer.close().await;
        };
        let close_reader = async {
            if let Some(reader) = reader {
                reader.close().await;
            }
        };
        join(Box::pin(close_writer), close_reader).await;
    }

    /// A refusal is permanent only before the first sync, since credentials that have worked usually
    /// come back.
    fn is_retryable(&self, error: &Error) -> bool {
        let is_refusal = matches!(error, Error::Store(_) | Error::LeaseRejected(_));
        let is_expiry = matches!(
            error,
            Error::LeaseExpired
                | Error::LeaseReleased(_)
                | Error::LeaseNotRenewed(_)
                | Error::ProtectionEnded
        );
        error.is_outage() || is_expiry || (is_refusal && self.progress.lock().version.is_some())
    }

    async fn run_session(&self) -> Result<Infallible> {
        let reader = Arc::new(Box::pin(self.open_source()).await?);
        self.session.lock().reader = Some(reader.clone());
        let writer = Box::pin(self.open_target(reader.get_head().snapshot)).await?;
        let records = Arc::new(RecordWriter::new(writer, self.marker.clone()));
        self.session.lock().records = Some(records.clone());
        self.progress.lock().confirmation = None;
        tokio::select! {
            biased;
            error = records.writer.wait_for_failure() => Err(error),
            result = Box::pin(self.copy_syncs(&reader, &records.writer)) => result,
            result = self.poll_source(&reader) => result,
            result = Box::pin(self.damage.check_periodically(&records.writer)) => result,
            result = records.store_periodically(&self.progress, &reader) => result,
            result = Box::pin(records.renew_stop_markers()) => result,
        }
    }

    async fn open_source(&self) -> Result<Reader> {
        let opened = Reader::open_if(&self.source, refuse_replica_source).await;
        if let Err(Error::InvalidArgument(_)) = opened {
            let record = async {
                record_refused_cycle(&self.source.read_manifest().await?.0, &self.target).await
            };
            if let Err(error) = record.await {
                tracing::warn!(%error, "cannot record in the target that this follower was refused");
            }
        }
        opened
    }

    async fn open_target(&self, snapshot: Snapshot) -> Result<Writer> {
        self.source.check_readable_references(snapshot.get_manifest()).await?;
        let options = self.options.lock().clone();
        let admission = Admission::prepare(snapshot, &self.target, &options).await?;
        let check_target = |manifest: &Manifest| admission.check_target(manifest);
        let opened = match options.fences_writer {
            true => Writer::open_if(&self.target, check_target).await,
            false => Writer::open_if_idle(&self.target, check_target).await,
        };
        if opened.is_err() {
            drop(self.target.get_store().wait_for_probe_deletes().await);
        }
        opened
    }

    /// Polls much more often than a reader does, also while a sync is being copied.
    async fn poll_source(&self, reader: &Reader) -> Result<Infallible> {
        loop {
            let started_at = self.source.get_time();
            reader.record_activity();
            match reader.wait_for_head(Duration::ZERO).await {
                Ok(head) => self.progress.lock().record_source_head(&head),
                Err(error) if self.is_retryable(&error) => sleep(RETRY_DELAY).await,
                Err(error) => return Err(error),
            }
            let is_idle = self.source.get_commit_age() > IDLE_TIMEOUT;
            let period = if is_idle { IDLE_POLL_PERIOD } else { POLL_PERIOD };
            sleep((started_at + period).saturating_sub(self.source.get_time())).await;
        }
    }

    /// Publishes each newer sync of `reader`, and skips those that are superseded meanwhile.
    async fn copy_syncs(&self, reader: &Reader, writer: &Writer) -> Result<Infallible> {
        writer.restore_newest_settings().await?;
        // The replaced files stay in the history.
        writer.store_restore_point().await?;
        if has_ambiguous_versions(
            writer.get_snapshot().get_manifest(),
            reader.get_head().snapshot.get_manifest(),
        )? {
            tracing::info!(
                "waiting {READER_POLL_BOUND:?} for the target's readers, since its version numbers overlap the source's"
            );
            sleep(READER_POLL_BOUND).await;
        }
        let (mut heads, opened_at) = (reader.subscribe(), self.source.get_time());
        // An earlier follower can have copied a later sync than the first head has.
        let mut previous: Option<Snapshot> = None;
        let mut receipt_due_at = Duration::ZERO;
        loop {
            let head = heads.borrow_and_update().clone();
            if head.confirmed_at >= opened_at {
                let copy = self.copy_sync(&head, previous.as_ref(), writer, &mut receipt_due_at);
                let copy = Box::pin(copy).await;
                copy.map_err(|error| attribute_to_expiry(error, &head, previous.as_ref()))?;
                self.progress.lock().record_copy(&head, writer.get_snapshot().get_manifest());
                *self.options.lock() = FollowOptions::default();
                // Replacing the snapshot also lets the source's lease advance.
                previous = Some(head.snapshot);
            }
            heads.changed().await.map_err(|_| Error::Closed)?;
        }
    }

    /// Makes the replica equal to `head`. It has the files of `previous`, if that is given.
    async fn copy_sync(
        &self,
        Head { snapshot, .. }: &Head,
        previous: Option<&Snapshot>,
        writer: &Writer,
        receipt_due_at: &mut Duration,
    ) -> Result<()> {
        let (source, target) = (snapshot.get_manifest(), writer.get_snapshot());
        refuse_replica_source(source)?;
        let commit = target.get_manifest().get_source_commit();
        let commit = commit.filter(|commit| commit.source_id == source.volume_id.0);
        let options = self.options.lock().clone();
        let FollowOptions { may_replace, verifies_target, .. } = options;
        let is_damaged = self.damage.take_report();
        if commit.is_none() {
            // A restore can have replaced the source's version since the takeover.
            let admission = Admission::prepare(snapshot.clone(), &self.target, &options).await?;
            admission.check_target(target.get_manifest())?;
        }
        if let Some(commit) = commit.filter(|commit| !options.may_discard(snapshot, commit)) {
            // One writer's syncs continue each other, unless its first one is a restore.
            if previous.is_none_or(|old| old.get_manifest().find_author() != source.find_author()) {
                let (previous, target_id) =
                    (previous.map(Snapshot::get_manifest), target.get_manifest().volume_id.0);
                check_continuation(snapshot, commit, previous, target_id).await?;
            }
            let is_marked = target.get_manifest().is_replacing_series();
            if commit.version == source.sync_version.0 && !(may_replace || is_marked || is_damaged)
            {
                return Ok(());
            }
        }
        let current = match commit.is_none() || may_replace || is_damaged {
            true => ReplacedVersion::find_damage(target, verifies_target).await?,
            false => ReplacedVersion::assume_intact(target),
        };
        if may_replace
            && current.has_damaged_logs()
            && current.snapshot.get_manifest().is_awaiting_first_copy()
        {
            // A backup of the target can have the only intact copy of the commits that the source lacks.
            let kept_commit = find_kept_commit(source, current.snapshot.get_manifest());
            current
                .record_lost_commits(Version(kept_commit.map_or(0, |kept| kept.version)))
                .await?;
        }
        // The source's own changes omit the damaged chunks.
        let previous = previous.filter(|_| !is_damaged);
        let previous = previous.filter(|previous| previous.check_lease().is_ok());
        let is_receipt_due = self.source.get_time() >= *receipt_due_at;
        if is_receipt_due {
            *receipt_due_at = self.source.get_time() + RECEIPT_INTERVAL;
        }
        publish_changes(snapshot, previous, writer, &current, is_receipt_due, &self.progress).await
    }
}

/// Whether a reader that has not seen the takeover of `target` could take a version of `source` for its own.
fn has_ambiguous_versions(target: &Manifest, source: &Manifest) -> Result<bool> {
    let mut target_versions = Namespace::decode(target)?.source_versions;
    target_versions.push(target.get_visible_version().0);
    let is_shared = |version| target_versions.iter().any(|&other| is_same_series(version, other));
    Ok(target.is_replacing_series() && list_source_versions(source)?.into_iter().any(is_shared))
}

/// Reports the end of a lease on the source instead of the damage that collected objects resemble.
fn attribute_to_expiry(error: Error, head: &Head, previous: Option<&Snapshot>) -> Error {
    let mut snapshots = previous.into_iter().chain([&head.snapshot]);
    match (&error, snapshots.find_map(|snapshot| snapshot.check_lease().err())) {
        (Error::Corrupt { .. }, Some(expiry)) => expiry,
        _ => error,
    }
}
