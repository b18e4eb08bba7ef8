//! Showing the replica's readers that the follower is throttled, and has not stopped.
//!
//! Such a follower may be unable to store anything, so the signal is the *absence* of the marker
//! [`UNTHROTTLED_KEY`]. One DELETE that the store admits is then enough for throttling of any duration.
//! See journal/outage-definition.md.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pailfs_engine::format::{Envelope, FollowerRecord};
use pailfs_engine::{Result, UNTHROTTLED_KEY, Volume};
use pailfs_store::{MIN_OUTAGE_DURATION, Store};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::status::FollowerProgress;

/// The marker is deleted once a write has been deferred for this long, and the lag is as long.
const MIN_THROTTLING_DURATION: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A late DELETE, or that of another follower, is undone after this many records.
const RECORDS_PER_MARKER: u64 = 60;

#[derive(Default)]
pub(super) struct UnthrottledMarker {
    may_be_deleted: AtomicBool,
}

impl UnthrottledMarker {
    /// Deletes the marker whenever `target` defers this process's writes, also before its takeover. While the
    /// replica is current, and in an outage of `source`, it keeps the marker, so that the readers continue.
    pub async fn delete_while_throttled(
        &self,
        source: &Volume,
        target: &Store,
        progress: &Mutex<FollowerProgress>,
    ) -> Infallible {
        loop {
            sleep(CHECK_INTERVAL).await;
            while target.is_deferring_writes(MIN_THROTTLING_DURATION)
                && source.get_store().get_failure_duration() < MIN_OUTAGE_DURATION
                && progress.lock().get_lag(source).is_none_or(|lag| lag > MIN_THROTTLING_DURATION)
            {
                // This future can be dropped during the DELETE, and a PUT can overtake it.
                self.may_be_deleted.store(true, Relaxed);
                drop(target.delete(&[UNTHROTTLED_KEY.into()]).await);
                self.may_be_deleted.store(true, Relaxed);
                sleep(MIN_THROTTLING_DURATION).await;
            }
        }
    }

    /// Precedes the record that follows `last_record`.
    pub async fn store_if_due(&self, target: &Store, last_record: &FollowerRecord) -> Result<()> {
        if self.may_be_deleted.swap(false, Relaxed)
            || last_record.sequence.is_multiple_of(RECORDS_PER_MARKER)
        {
            target.put(UNTHROTTLED_KEY, last_record.encode()).await?;
        }
        Ok(())
    }
}
