//! The record by which a writer makes a standby wait for its rare polls: a dormant writer, or one
//! whose bucket limits the reads of many volumes.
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

use pailfs_store::{Condition, Priority, PutOutcome};
use tokio::time::{Instant, sleep};

use super::WriterState;
use crate::format::{DormancyRecord, Envelope, Format, Manifest};
use crate::keys::format_dormancy_key;
use crate::{Result, Volume};

/// How often a dormant writer polls for a request in the duration of its dormancy timeout.
const POLLS_PER_TIMEOUT: u32 = 3;
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(20);
/// The record outlasts the bucket's limit by this time, so that a limit that returns costs no PUTs.
const LIMIT_RECORD_LIFETIME: Duration = Duration::from_secs(10);
/// How often a slow poll checks whether the bucket has got a limit.
const LIMIT_CHECK_INTERVAL: Duration = Duration::from_millis(250);

fn allows_rare_polls(manifest: &Manifest) -> bool {
    manifest.get_format() > Format::V2
}

/// What a writer knows about its record.
pub(super) struct DormancyAnnouncer<'a> {
    state: &'a WriterState,
    condition: Condition,
    /// The stored poll interval, which is 0 without a record. `None` after a failed PUT, which can land.
    stored_interval: Option<Duration>,
    /// When the bucket last limited this volume's reads, until the record no longer reflects that.
    limited_at: Option<Instant>,
}

impl<'a> DormancyAnnouncer<'a> {
    pub fn new(state: &'a WriterState) -> Self {
        let stored_interval = Some(Duration::ZERO);
        Self { state, condition: Condition::IfAbsent, stored_interval, limited_at: None }
    }

    /// Returns once the bucket has a limit that [`Self::announce_idle_state`] would announce.
    pub async fn wait_for_new_limit(&self) {
        loop {
            sleep(LIMIT_CHECK_INTERVAL).await;
            if self.limited_at.is_none()
                && self.stored_interval == Some(Duration::ZERO)
                && self.state.volume.store.has_bucket_read_limit()
                && allows_rare_polls(self.state.get_snapshot().get_manifest())
            {
                return;
            }
        }
    }

    /// Like [`Self::announce_state`], but also announces rare polls under a limit on the bucket's reads.
    pub async fn announce_idle_state(&mut self, is_dormant: bool) -> Duration {
        if self.state.volume.store.has_bucket_read_limit() {
            self.limited_at = Some(Instant::now());
        }
        let is_limited = self.limited_at.is_some_and(|at| at.elapsed() < LIMIT_RECORD_LIFETIME);
        let interval = self.announce_state(is_dormant || is_limited).await;
        self.limited_at.take_if(|_| !is_limited);
        interval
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
            let mut outcome = self.store_interval(interval).await;
            // A PUT that was cancelled, or has failed, has landed.
            if outcome.is_ok() && self.stored_interval.is_none() {
                outcome = self.store_interval(interval).await;
            }
            volume.record_outcome("dormancy", &outcome);
        }
        self.stored_interval.unwrap_or_default().min(interval)
    }

    async fn store_interval(&mut self, interval: Duration) -> Result<()> {
        let WriterState { volume, allocator, .. } = self.state;
        // All volumes of a limited bucket store their records at once, beside commits.
        let is_limited = self.limited_at.is_some();
        let priority = if is_limited { Priority::Background } else { Priority::Control };
        if !is_limited || self.state.get_validity_at(volume.get_time()).is_zero() {
            // The volume can have been deleted since the last rare poll.
            self.state.check_ownership().await?;
        }
        let store = volume.store.with_priority(priority);
        let key = format_dormancy_key(allocator.epoch, allocator.writer_id);
        let poll_milliseconds = interval.as_millis() as u64;
        let record = DormancyRecord { poll_milliseconds, nonce: volume.generate_random() };
        self.stored_interval = None;
        let etag = match store.put_if(&key, record.encode(), self.condition.clone()).await? {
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
