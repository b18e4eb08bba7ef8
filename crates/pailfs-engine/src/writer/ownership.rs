//! A writer's confirmation of its epoch, without which it must not answer a read.
//!
//! Invariants:
//!
//! - A manifest PUT or poll confirms the epoch as of the time when it was *sent*, on a clock that
//!   counts suspension. A takeover that the reply does not show has landed after that time.
//! - A missing confirmation is not a failure. The writer answers again after the next one.

use std::sync::Arc;
use std::time::Duration;

use pailfs_store::{PeriodicRequest, Priority};
use tokio::time::timeout;

use super::{Edit, Writer, WriterState};
use crate::{Error, Result};

/// The promise is 15 s. The remainder covers the time before a request reads the clock.
const CONFIRMATION_VALIDITY: Duration = Duration::from_secs(14);
/// How often a writer that publishes nothing checks whether it has been fenced. Two intervals can
/// pass between confirmations, which must be less than [`CONFIRMATION_VALIDITY`].
const OWNERSHIP_INTERVAL: Duration = Duration::from_secs(5);
/// How long such a check waits for the bucket's limit. A statement without a confirmation sends its own.
const MAX_DEFERRAL: Duration = Duration::from_secs(60);

impl WriterState {
    /// Records that a request that was sent at `sent_at` has found this writer in the manifest.
    pub(super) fn record_confirmation(&self, sent_at: Duration) {
        let mut confirmed_at = self.confirmed_at.lock();
        *confirmed_at = sent_at.max(*confirmed_at);
    }

    pub(super) fn get_validity_at(&self, time: Duration) -> Duration {
        let confirmed_at = self.volume.correct_confirmation_time(*self.confirmed_at.lock());
        (confirmed_at + CONFIRMATION_VALIDITY).saturating_sub(time)
    }

    /// Fails if the store's manifest belongs to another writer, or has been rolled back.
    pub(crate) async fn check_ownership(&self) -> Result<()> {
        let published = self.get_snapshot().get_manifest().get_origin();
        let (poll_sent_at, etag) = (self.volume.get_time(), self.head.lock().1.clone());
        let reply =
            self.volume.poll_unchecked_manifest(&self.get_store(Priority::Control), &etag).await?;
        if let Some((manifest, etag)) = reply {
            self.volume.record_rollback(&manifest, published).await;
            self.check_owner(&manifest)?;
            manifest.check_descent(published)?;
            self.adopt_settings(manifest, etag);
        }
        self.record_confirmation(poll_sent_at);
        Ok(())
    }

    /// Checks the ownership, and fails the writer if it is lost.
    async fn poll_ownership(&self) -> Result<()> {
        let outcome = self.check_ownership().await;
        match &outcome {
            // Only the committer can tell whether a write in flight has landed, so this leaves the
            // result to it: the empty edit queues behind that write, and then fails.
            Err(Error::Fenced(_) | Error::UnsupportedFeature { .. }) => {
                drop(self.publish(Edit::new(|_| {})).await)
            }
            Err(error @ Error::VolumeReplaced(_)) => drop(self.fail(error.clone())),
            _ => self.volume.record_outcome("poll", &outcome),
        }
        outcome
    }
}

pub(super) async fn watch_ownership(state: Arc<WriterState>) {
    loop {
        if !state.observe_commits(OWNERSHIP_INTERVAL).await {
            state.volume.store.defer_request(PeriodicRequest::Read, MAX_DEFERRAL).await;
            // The poll records its own errors.
            drop(state.poll_ownership().await);
        }
    }
}

impl Writer {
    /// Stores and adopts the newest settings, if a manifest with older ones has been put back.
    pub async fn restore_newest_settings(&self) -> Result<()> {
        let (state, mut manifest) = (&self.state, self.get_snapshot().get_manifest().clone());
        if state.volume.apply_newest_settings(&mut manifest).await? {
            Box::pin(state.volume.change_settings(|_| Ok(()))).await?;
            state.poll_ownership().await?;
        }
        Ok(())
    }

    /// Returns how much longer this writer may answer reads without another confirmation.
    pub fn get_confirmation_validity(&self) -> Duration {
        self.state.get_validity_at(self.state.volume.get_time())
    }

    /// Succeeds only if no newer writer had opened 15 s before this call. Sends a request only if
    /// the last confirmation is too old, and then waits through an outage up to the sync timeout.
    pub async fn wait_for_confirmation(&self) -> Result<()> {
        self.renew_confirmation(Duration::ZERO).await
    }

    /// Like [`Self::wait_for_confirmation`], and also sends a request if the last confirmation
    /// expires within `min_validity`.
    pub async fn renew_confirmation(&self, min_validity: Duration) -> Result<()> {
        let (state, arrived_at) = (&self.state, self.state.volume.get_time());
        let is_confirmed = || state.get_validity_at(arrived_at) > min_validity;
        state.check_failure()?;
        if is_confirmed() {
            return Ok(());
        }
        let confirm = async {
            let _guard = state.confirmation_lock.lock().await;
            if is_confirmed() { Ok(()) } else { state.poll_ownership().await }
        };
        let sync_timeout = state.volume.options.sync_timeout;
        let outcome = timeout(sync_timeout, Box::pin(state.run_until_failure(confirm))).await;
        outcome.unwrap_or_else(|_| {
            let cause = state.volume.store.get_last_error().unwrap_or_default();
            Err(Error::EpochNotConfirmed { timeout: sync_timeout, cause })
        })
    }
}
