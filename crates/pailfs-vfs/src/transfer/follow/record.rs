//! Storing the follower's record, from which the replica's readers derive their staleness.
//!
//! Each PUT is conditional, so the records of one follower land in the order of their sequence
//! numbers, and a fenced follower never replaces a record of its successor.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::format::{Envelope, FollowerRecord};
use pailfs_engine::{FOLLOWER_RECORD_KEY, Reader, Result, Writer};
use pailfs_store::{Condition, PutOutcome, RetryPolicy, Store};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::status::FollowerProgress;
use super::throttling::{UnthrottledMarker, renew_stop_markers};

/// Some stores accept only one write a second to a key.
const RECORD_INTERVAL: Duration = Duration::from_secs(1);

/// The replica's writer, and the state of its records.
pub(super) struct RecordWriter {
    pub writer: Writer,
    marker: Arc<UnthrottledMarker>,
    /// The last record that was sent, with the last acknowledgement, and the condition of the next.
    state: Mutex<(FollowerRecord, Condition)>,
}

impl RecordWriter {
    pub fn new(writer: Writer, marker: Arc<UnthrottledMarker>) -> Self {
        let writer_id = writer.get_snapshot().get_manifest().writer_id.0;
        let record =
            FollowerRecord { writer_id, has_unthrottled_marker: true, ..FollowerRecord::default() };
        Self { writer, marker, state: Mutex::new((record, Condition::IfAbsent)) }
    }

    pub async fn store_periodically(
        &self,
        progress: &Mutex<FollowerProgress>,
        source: &Reader,
    ) -> Result<Infallible> {
        loop {
            progress.lock().update_interruption(source);
            self.store_record(progress).await?;
            sleep(RECORD_INTERVAL).await;
        }
    }

    pub async fn renew_stop_markers(&self) -> Result<Infallible> {
        let record = self.state.lock().0.clone();
        renew_stop_markers(&self.get_store(), record).await
    }

    /// Returns the replica's store, whose requests wait through an outage up to the sync timeout.
    fn get_store(&self) -> Store {
        let volume = self.writer.get_snapshot().get_volume().clone();
        let policy = RetryPolicy::persist_for(volume.get_options().sync_timeout);
        volume.get_store().with_retry_policy(policy)
    }

    /// Stores the current `progress`. Waits through an outage up to the sync timeout.
    pub async fn store_record(&self, progress: &Mutex<FollowerProgress>) -> Result<()> {
        let volume = self.writer.get_snapshot().get_volume().clone();
        let store = self.get_store();
        let last_record = self.state.lock().0.clone();
        self.marker.store_if_due(&store, &last_record).await?;
        loop {
            let (body, condition, is_interrupted) = {
                let (record, condition) = &mut *self.state.lock();
                record.sequence += 1;
                let progress = progress.lock();
                progress.fill_record(record, &volume);
                (record.encode(), condition.clone(), progress.interruption.is_some())
            };
            match store.put_if(FOLLOWER_RECORD_KEY, body, condition).await? {
                PutOutcome::Applied(etag) => {
                    let ((record, condition), now) = (&mut *self.state.lock(), volume.get_time());
                    (record.stored_sequence, record.stored_at) =
                        (record.sequence, now.as_nanos() as u64);
                    *condition = Condition::IfMatch(etag);
                    progress.lock().stored_record = Some((now, is_interrupted));
                    return Ok(());
                }
                PutOutcome::Superseded(other) => {
                    // Unless this writer is fenced, `other` is no record of a later one.
                    self.writer.confirm_ownership().await?;
                    self.state.lock().1 = Condition::from_object(other);
                }
            }
        }
    }
}
