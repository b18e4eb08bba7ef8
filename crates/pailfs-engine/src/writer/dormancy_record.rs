//! The record by which a dormant writer makes a standby wait for its rare polls.
//!
//! Invariants:
//!
//! - The record's key has the writer's epoch and id. No request of another writer, or of the deletion
//!   of an earlier volume, can therefore replace or delete it, however late that request lands.
//! - Each PUT is conditional, so a late copy cannot replace a newer record.
//! - A writer polls rarely only while it knows that the stored record says so.
//! - Earlier releases ignore the record, and refuse a volume of format 3. In an older format, a dormant
//!   writer stores no record, and polls as an active one does.

use std::time::Duration;

use pailfs_store::{Condition, PutOutcome};

use super::WriterState;
use crate::format::{DormancyRecord, Envelope, Format, Manifest};
use crate::keys::format_dormancy_key;
use crate::{Result, Volume};

/// How often a dormant writer polls for a request in the duration of its dormancy timeout.
const POLLS_PER_TIMEOUT: u32 = 3;
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(20);

fn allows_rare_polls(manifest: &Manifest) -> bool {
    manifest.get_format() > Format::V2
}

/// What a writer knows about its record.
pub(super) struct DormancyAnnouncer<'a> {
    state: &'a WriterState,
    condition: Condition,
    /// The stored poll interval, which is 0 without a record. `None` after a failed PUT, which can land.
    stored_interval: Option<Duration>,
}

impl<'a> DormancyAnnouncer<'a> {
    pub fn new(state: &'a WriterState) -> Self {
        Self { state, condition: Condition::IfAbsent, stored_interval: Some(Duration::ZERO) }
    }

    /// Updates the record. Returns the interval for which the next poll may wait, which can be 0.
    pub async fn announce_state(&mut self, is_dormant: bool) -> Duration {
        let volume = &self.state.volume;
        let interval = if is_dormant && allows_rare_polls(self.state.get_snapshot().get_manifest())
        {
            MAX_POLL_INTERVAL.min(volume.options.dormancy_timeout / POLLS_PER_TIMEOUT)
        } else {
            Duration::ZERO
        };
        if self.stored_interval != Some(interval) {
            let outcome = self.store_interval(interval).await;
            volume.record_outcome("dormancy", &outcome);
        }
        self.stored_interval.unwrap_or_default().min(interval)
    }

    async fn store_interval(&mut self, interval: Duration) -> Result<()> {
        let WriterState { volume, allocator, .. } = self.state;
        // The volume can have been deleted since the last rare poll.
        self.state.check_ownership().await?;
        let key = format_dormancy_key(allocator.epoch, allocator.writer_id);
        let poll_milliseconds = interval.as_millis() as u64;
        let record = DormancyRecord { poll_milliseconds, nonce: volume.generate_random() };
        self.stored_interval = None;
        let etag = match volume.store.put_if(&key, record.encode(), self.condition.clone()).await? {
            PutOutcome::Applied(etag) => {
                self.stored_interval = Some(interval);
                Some(etag)
            }
            PutOutcome::Superseded(object) => object.map(|object| object.etag),
        };
        self.condition = etag.map_or(Condition::IfAbsent, Condition::IfMatch);
        Ok(())
    }
}

impl Volume {
    /// Returns the poll interval that the writer of `manifest` has announced, or 0 if it is not dormant.
    pub(super) async fn read_dormant_interval(&self, manifest: &Manifest) -> Result<Duration> {
        if !allows_rare_polls(manifest) {
            return Ok(Duration::ZERO);
        }
        let key = format_dormancy_key(manifest.epoch, manifest.writer_id);
        let Some(object) = self.store.get(&key).await? else { return Ok(Duration::ZERO) };
        // A damaged record can be that of a dormant writer.
        Ok(DormancyRecord::decode(&key, &object.body)
            .map_or(MAX_POLL_INTERVAL, |record| Duration::from_millis(record.poll_milliseconds)))
    }
}
