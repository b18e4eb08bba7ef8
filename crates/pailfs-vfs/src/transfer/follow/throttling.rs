//! Showing the replica's readers that the follower is throttled or out of space, and has not stopped.
//!
//! Such a follower may be unable to store anything, so the signal is the *absence* of the marker
//! [`UNTHROTTLED_KEY`]. One DELETE that the store admits is then enough for throttling of any duration.
//! See journal/outage-definition.md.
//!
//! A full store accepts no marker until an operator acts. There, the absence of [`UNSTOPPED_KEY`] cancels
//! that signal, and the absence of [`UNRESTARTED_KEY`] restores it. So the last state makes readers wait.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::try_join;
use pailfs_engine::format::{Envelope, FollowerRecord};
use pailfs_engine::{
    Error, Result, Snapshot, UNRESTARTED_KEY, UNSTOPPED_KEY, UNTHROTTLED_KEY, Volume,
};
use pailfs_store::{MIN_OUTAGE_DURATION, Store};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::status::FollowerProgress;
use crate::Namespace;
use crate::transfer::branch::has_only_checkpoint_of;

/// The marker is deleted once a write has been deferred for this long, and the lag is as long.
const MIN_THROTTLING_DURATION: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A checkpoint whose header is not read within this time counts as a commit.
const HEADER_READ_TIMEOUT: Duration = Duration::from_secs(10);
/// A late DELETE, or that of another follower, is undone after this many records.
const RECORDS_PER_MARKER: u64 = 60;
/// The markers of a stop and a restart are stored again after this interval.
const STOP_MARKER_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct UnthrottledMarker {
    may_be_deleted: AtomicBool,
    /// Whether a lack of space has ended a session since the last marker was stored. Later sessions then
    /// fail without retrying a write.
    has_session_lacked_space: AtomicBool,
    /// Whether a full store has caused the last DELETE, and has accepted no marker since.
    is_store_full: AtomicBool,
    /// Notified before each DELETE of the marker.
    deletion_started: Notify,
}

impl UnthrottledMarker {
    /// Deletes the marker whenever `replica` defers this process's writes, also before its takeover. While the
    /// replica is current, and in an outage of `source`, it keeps the marker, so that the readers continue.
    pub async fn delete_while_throttled(
        &self,
        source: &Arc<Volume>,
        replica: &Volume,
        progress: &Mutex<FollowerProgress>,
    ) -> Infallible {
        let target = replica.get_store();
        loop {
            sleep(CHECK_INTERVAL).await;
            while source.get_store().get_failure_duration() < MIN_OUTAGE_DURATION
                && progress.lock().get_lag(source).is_none_or(|lag| lag > MIN_THROTTLING_DURATION)
            {
                // The lag also grows while a restarted session waits for space, although it has nothing to copy.
                let is_store_full = (self.has_session_lacked_space.load(Relaxed)
                    || target.is_full(MIN_THROTTLING_DURATION))
                    && lacks_commit(source, replica).await.unwrap_or(false);
                if !is_store_full && !target.is_deferring_writes(MIN_THROTTLING_DURATION) {
                    break;
                }
                self.is_store_full.store(is_store_full, Relaxed);
                self.deletion_started.notify_one();
                // This future can be dropped during the DELETE, and a PUT can overtake it.
                self.may_be_deleted.store(true, Relaxed);
                drop(target.delete(&[UNTHROTTLED_KEY.into()]).await);
                self.may_be_deleted.store(true, Relaxed);
                sleep(MIN_THROTTLING_DURATION).await;
            }
        }
    }

    /// Cancels an earlier follower's stop whenever the marker is deleted. It runs concurrently with
    /// [`Self::delete_while_throttled`], so that its requests need no timeout and delay no DELETE.
    pub async fn cancel_stop_on_deletion(&self, target: &Store) -> Infallible {
        loop {
            self.deletion_started.notified().await;
            drop(cancel_stop(target).await);
        }
    }

    pub fn record_session_error(&self, error: &Error) {
        self.has_session_lacked_space.fetch_or(error.is_out_of_space(), Relaxed);
    }

    /// Precedes the record that follows `last_record`.
    pub async fn store_if_due(&self, target: &Store, last_record: &FollowerRecord) -> Result<()> {
        if self.may_be_deleted.swap(false, Relaxed)
            || last_record.sequence.is_multiple_of(RECORDS_PER_MARKER)
        {
            target.put(UNTHROTTLED_KEY, last_record.encode()).await?;
            self.is_store_full.store(false, Relaxed);
            self.has_session_lacked_space.store(false, Relaxed);
        }
        Ok(())
    }

    /// Shows a stop if a full store has caused the deletion of the marker, and returns whether it has.
    pub async fn report_stop_if_full(&self, target: &Store) -> bool {
        self.is_store_full.load(Relaxed) && target.delete(&[UNSTOPPED_KEY.into()]).await.is_ok()
    }
}

/// Stores the markers of a stop and a restart periodically. No record waits for them: without them, readers
/// only continue to wait after a stop.
pub(super) async fn renew_stop_markers(
    target: &Store,
    record: FollowerRecord,
) -> Result<Infallible> {
    loop {
        // The second marker alone would show a stop.
        for key in [UNSTOPPED_KEY, UNRESTARTED_KEY] {
            target.put(key, record.encode()).await?;
        }
        sleep(STOP_MARKER_INTERVAL).await;
    }
}

/// Cancels the stop that an earlier follower has shown, if there is one.
async fn cancel_stop(target: &Store) -> Result<()> {
    if target.get_optional(UNSTOPPED_KEY).await?.is_none() {
        target.delete(&[UNRESTARTED_KEY.into()]).await?;
    }
    Ok(())
}

/// Whether `source` can have a commit after the sync that `replica` has copied.
async fn lacks_commit(source: &Arc<Volume>, replica: &Volume) -> Result<bool> {
    let ((manifest, _), (replica, _)) =
        try_join(source.read_manifest(), replica.read_manifest()).await?;
    let Some(commit) = replica.get_source_commit().filter(|commit| {
        commit.source_id == manifest.volume_id.0 && commit.version < manifest.sync_version.0
    }) else {
        return Ok(false);
    };
    let Ok(files) = Namespace::decode(&manifest) else { return Ok(true) };
    let snapshot = Snapshot::new_unprotected(source, manifest);
    let check = Box::pin(has_only_checkpoint_of(&snapshot, &files, commit.version));
    Ok(!matches!(timeout(HEADER_READ_TIMEOUT, check).await, Ok(Ok(true))))
}
