//! The reader: follows the manifest, or holds one stored version, under a lease.
//!
//! Invariants:
//!
//! - The head never moves backward, whatever order replies arrive in.
//! - A poll confirms the head as of the time when it was *sent*, so a reply that was delayed, or
//!   that a paused process handles late, never makes old data look fresh.
//! - A poll confirms the head only if the lease has its whole duration left. The same holds for
//!   handing the head out, except while the store is unreachable: then it is handed out even after
//!   the lease has ended.
//! - A store that throttles or refuses requests, or that answers for another key, is reachable.
//!   So is one whose last manifest was unusable, or that has refused the last poll which it replied
//!   to: an outage must not revive a deleted volume or revoked credentials.
//! - Only an outage, which is [`MIN_OUTAGE_DURATION`] of failed requests, exempts a request from its
//!   bound. A store that has been unreachable for a shorter time makes it wait or fail.
//! - An outage can end at any time, so only the failure of a poll that was sent after a request
//!   arrived exempts that request from its bound.
//! - A reader writes nothing but its leases, and can [do without them](crate::leaseless). It also
//!   does so in a [full store](crate::full_store).

mod open_retries;
mod poller;
mod stored_reopen;
mod write_probe;

use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use pailfs_store::{ETag, MIN_OUTAGE_DURATION, StoreError};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub use self::open_retries::retry_open;
use self::poller::{PollState, Poller};
pub use self::write_probe::WriteProbe;
use crate::format::Manifest;
use crate::lease::{Lease, LeaseHolder, LeaseTerm};
pub use crate::reopen::ReopenSource;
use crate::stored_version::StoredManifest;
use crate::{Error, Result, Snapshot, Volume};

/// One failed poll proves nothing: a single connection or server can fail.
const FAILED_POLLS_UNTIL_UNREACHABLE: u64 = 2;
/// In an outage, a poll fails at least once in two intervals. After this many without a failure,
/// the store can be back, and slow.
const FAILURE_VALIDITY_INTERVALS: u32 = 3;
/// With a head that is older than this, the store is unreachable only after it has replied to no
/// request for as long.
const MIN_SILENCE_DURATION: Duration = Duration::from_secs(10);
/// How long a caller waits for reloaded credentials, if the store refuses the polls.
const REJECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a caller waits behind a proxy that is throttling, or whose store is down.
const PROXY_TIMEOUT: Duration = Duration::from_secs(15);
/// While the store is unreachable, waiting callers start a new poll this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// With this many polls in flight, as in a silent outage, the poll interval applies instead.
const MAX_PROBING_POLLS: usize = 20;
/// How long a caller waits for such a poll, at least, before it accepts the old head.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(400);

/// Which failed polls end a wait for a head.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OutageEvidence {
    /// Recent ones, although they need be no outage, or it can have ended since. Before the caller
    /// serves the old head, it must check [`Reader::has_outage`] and [`Reader::get_failed_poll_time`].
    RecentPolls,
    /// Those of an outage, of which one was sent after the wait began.
    LaterPoll,
}

/// The newest snapshot that a reader knows.
#[derive(Clone)]
pub struct Head {
    /// The snapshot.
    pub snapshot: Snapshot,
    /// The snapshot includes every sync that completed before this [`Volume::get_time`].
    /// It is [`Duration::MAX`] for a named snapshot, which never becomes stale.
    pub confirmed_at: Duration,
    pub(crate) etag: ETag,
}

impl Head {
    fn has_lease_term(&self, term: &Arc<LeaseTerm>) -> bool {
        self.snapshot.get_lease_term().is_some_and(|own_term| Arc::ptr_eq(own_term, term))
    }

    fn has_full_lease(&self) -> bool {
        self.snapshot.get_lease_term().is_some_and(|term| term.has_full_duration())
    }
}

/// Follows a volume. Dropping it stops polling, and leaves the lease to expire.
pub struct Reader(Arc<Poller>);

impl Reader {
    /// Reads the manifest, takes a lease, and reads the manifest again.
    pub async fn open(volume: &Arc<Volume>) -> Result<Self> {
        Self::open_if(volume, |_| Ok(())).await
    }

    /// Like [`Reader::open`], but first passes the first manifest to `check_manifest`.
    pub async fn open_if(
        volume: &Arc<Volume>,
        check_manifest: impl Fn(&Manifest) -> Result<()>,
    ) -> Result<Self> {
        let (manifest, etag) = volume.read_manifest().await?;
        check_manifest(&manifest)?;
        Self::start(volume, None, manifest, etag, None).await
    }

    /// Takes a lease on `stored`, and then fails with `missing_error` unless it still exists.
    pub(crate) async fn open_stored(
        volume: &Arc<Volume>,
        StoredManifest { key, manifest, etag }: StoredManifest,
        missing_error: Error,
    ) -> Result<Self> {
        Self::start(
            volume,
            Some((key, missing_error)),
            volume.accept_manifest(manifest)?,
            etag,
            None,
        )
        .await
    }

    async fn start(
        volume: &Arc<Volume>,
        stored_version: Option<(String, Error)>,
        manifest: Manifest,
        etag: ETag,
        source: Option<&ReopenSource<'_>>,
    ) -> Result<Self> {
        volume.check_base_access().await?;
        let (holder, confirmed_at) = match stored_version {
            Some(_) => (LeaseHolder::NamedSnapshot, Duration::MAX),
            None => (LeaseHolder::Reader, Duration::ZERO),
        };
        let pins = Arc::default();
        let snapshot = Snapshot::new(volume, manifest, &pins);
        let now = volume.get_time();
        let reader = Self(Arc::new(Poller {
            volume: volume.clone(),
            lease: Lease::new(volume, &pins, holder),
            reopened_leases: Arc::default(),
            stored_version,
            pins,
            head: watch::Sender::new(Head { snapshot, confirmed_at, etag }),
            state: Mutex::new(PollState {
                last_started_at: now,
                last_activity_at: now,
                ..PollState::default()
            }),
            shutdown: CancellationToken::new(),
        }));
        let poller = &reader.0;
        if let Some(source) = source
            && let Err(error) = poller.inherit_protection(source).await
        {
            reader.close().await;
            return Err(error);
        }
        loop {
            poller.acquire_lease(&volume.store).await.map_err(Error::describe_lease_rejection)?;
            match poller.poll_once(&volume.store).await {
                Ok(true) => break,
                Ok(false) => {}
                // A DELETE would wait for the same outage.
                Err(error @ Error::Store(_)) => return Err(error),
                Err(error) => {
                    reader.close().await;
                    return Err(error);
                }
            }
        }
        volume.spawn_task(&poller.shutdown, poller.clone().poll_periodically());
        if volume.options.has_reader_lease {
            volume.spawn_task(&poller.shutdown, poller.clone().renew_periodically());
        }
        Ok(reader)
    }

    /// Returns the newest known snapshot, without waiting.
    pub fn get_head(&self) -> Head {
        self.0.head.borrow().clone()
    }

    /// Returns a channel that is notified by each successful poll.
    pub fn subscribe(&self) -> watch::Receiver<Head> {
        self.0.head.subscribe()
    }

    /// Returns why the reader cannot use the store's current manifest, if it cannot.
    pub fn get_manifest_error(&self) -> Option<Error> {
        self.0.state.lock().manifest_error.clone()
    }

    /// Returns a receiver of whether [`Self::get_manifest_error`] returns an error.
    pub fn subscribe_to_manifest_errors(&self) -> watch::Receiver<bool> {
        self.0.state.lock().has_manifest_error.subscribe()
    }

    /// Returns why the head lacks the whole lease duration, if the lease has ended or a renewal
    /// has failed.
    pub fn get_lease_error(&self) -> Option<Error> {
        let head = self.get_head();
        let failure = self.0.state.lock().renewal_failure.clone();
        let renewal_error = failure.filter(|_| !head.has_full_lease()).map(|(_, error)| error);
        match head.snapshot.check_lease() {
            Err(Error::LeaseExpired) if self.0.lease.is_absent() => {
                Some(Error::LeaseReleased(self.0.volume.store.get_last_error()))
            }
            result => result.err().or(renewal_error),
        }
    }

    /// Whether the store answers. Failing writes of the lease alone are no outage: they would
    /// exempt requests from the freshness bound while newer versions are known to exist.
    pub fn is_store_reachable(&self) -> bool {
        let Poller { volume, stored_version, state, head, .. } = &*self.0;
        let are_polls_failing = {
            let state = state.lock();
            let validity = volume.options.poll_interval * FAILURE_VALIDITY_INTERVALS;
            state.failed_count >= FAILED_POLLS_UNTIL_UNREACHABLE
                && volume.get_time() < state.last_ended_at + validity
        };
        // The polls of a named snapshot send no request while its lease is renewed.
        let are_polls_answered = stored_version.is_none() && !are_polls_failing;
        let recent_time = volume.get_time().saturating_sub(MIN_SILENCE_DURATION);
        let is_behind_replying_store = head.borrow().confirmed_at < recent_time
            && volume.store.get_last_reply_time() >= recent_time;
        are_polls_answered
            || is_behind_replying_store
            || volume.store.is_reachable()
            || volume.store.find_poll_refusal().is_some()
            || self.get_manifest_error().is_some()
    }

    /// Returns for how long the store has been unreachable, counted in requests that have failed.
    pub fn get_failure_duration(&self) -> Duration {
        match self.is_store_reachable() {
            true => Duration::ZERO,
            false => self.0.volume.store.get_failure_duration(),
        }
    }

    /// Whether the store has been unreachable for long enough to suspend the freshness bound.
    pub fn has_outage(&self) -> bool {
        self.get_failure_duration() >= MIN_OUTAGE_DURATION
    }

    /// Returns the [`Volume::get_time`] at which the newest of the failed polls was sent.
    pub fn get_failed_poll_time(&self) -> Option<Duration> {
        self.0.state.lock().failed_poll_sent_at
    }

    /// Keeps the reader polling at its full rate. Returns whether it was idle.
    pub fn record_activity(&self) -> bool {
        let was_idle = self.0.is_idle();
        self.0.volume.record_use();
        self.0.state.lock().last_activity_at = self.0.volume.get_time();
        if was_idle {
            self.0.start_poll(self.0.volume.options.poll_interval);
        }
        was_idle
    }

    /// Stops the polls and renewals until the next use, if dormancy is due. No snapshot may be in
    /// use. A reader whose polls or renewals fail continues, so that its status shows their recovery.
    pub fn enter_dormancy_if_due(&self) {
        let state = self.0.state.lock();
        let is_healthy = state.store_error.is_none()
            && state.manifest_error.is_none()
            && state.renewal_failure.is_none();
        drop(state);
        let head = self.get_head();
        let staleness = self.0.volume.get_time().saturating_sub(head.confirmed_at);
        let is_current = staleness < MIN_SILENCE_DURATION && head.has_full_lease();
        if is_healthy && is_current && self.0.stored_version.is_none() {
            self.0.volume.enter_dormancy();
        }
    }

    /// Whether no client has asked for the head recently.
    pub fn is_idle(&self) -> bool {
        self.0.is_idle()
    }

    /// Returns a head that includes every sync completed `max_staleness` before this call, and
    /// that has the whole lease duration left. Waits through throttling and short failures. In an
    /// outage, returns the old head once a poll that was sent after this call has failed,
    /// even if its lease has ended.
    pub async fn wait_for_head(&self, max_staleness: Duration) -> Result<Head> {
        self.wait_for_head_or_outage(max_staleness, OutageEvidence::LaterPoll).await
    }

    /// Like [`Reader::wait_for_head`], but returns a head beyond `max_staleness` on `evidence`.
    pub async fn wait_for_head_or_outage(
        &self,
        max_staleness: Duration,
        evidence: OutageEvidence,
    ) -> Result<Head> {
        let Poller { volume, .. } = &*self.0;
        let arrived_at = volume.get_time();
        let required_at = arrived_at.saturating_sub(max_staleness);
        let mut heads = self.subscribe();
        // Counted in timer intervals, since a pause of this process is no evidence of an outage.
        let (mut waited, mut waited_unreachable) = (Duration::ZERO, Duration::ZERO);
        let mut answered_count = self.0.state.lock().answered_count;
        loop {
            // The wait can outlast the dormancy timeout.
            volume.record_use();
            let head = heads.borrow_and_update().clone();
            let is_recent = volume.correct_confirmation_time(head.confirmed_at) >= required_at;
            let is_usable = is_recent && head.has_full_lease();
            match self.get_manifest_error() {
                Some(error @ Error::VolumeReplaced(_)) if is_usable => return Err(error),
                _ if is_usable => return Ok(head),
                Some(error) if waited > MIN_PROBE_TIMEOUT => return Err(error),
                _ => {}
            }
            let was_answered = {
                let state = self.0.state.lock();
                if let Some((failed_at, error)) = &state.renewal_failure
                    && *failed_at > arrived_at
                {
                    return Err(error.clone());
                }
                replace(&mut answered_count, state.answered_count) != state.answered_count
            };
            // Failing renewals make the store count as unreachable, although it answers polls.
            if was_answered || self.is_store_reachable() {
                waited_unreachable = Duration::ZERO;
                self.0.start_poll(
                    (volume.get_time() - required_at).min(volume.options.poll_interval),
                );
            } else {
                let has_waited = waited_unreachable
                    >= PROBE_INTERVAL + MIN_PROBE_TIMEOUT.max(volume.store.get_latency() * 4);
                let silence = volume.get_time().saturating_sub(volume.store.get_last_reply_time());
                let needs_later_poll = evidence == OutageEvidence::LaterPoll && !is_recent;
                let is_unreachable = if self.get_failed_poll_time() >= Some(arrived_at) {
                    has_waited || silence > MIN_SILENCE_DURATION
                } else {
                    has_waited && !needs_later_poll
                };
                if is_unreachable && (!needs_later_poll || self.has_outage()) {
                    return Ok(head);
                }
                let may_probe = self.0.state.lock().running_count < MAX_PROBING_POLLS;
                let interval =
                    if may_probe { PROBE_INTERVAL } else { volume.options.poll_interval };
                self.0.start_poll(interval);
            }
            self.check_wait(&head, waited)?;
            if timeout(PROBE_INTERVAL, heads.changed()).await.is_err() {
                waited += PROBE_INTERVAL;
                waited_unreachable += PROBE_INTERVAL;
            }
        }
    }

    /// Fails a caller that has waited too long for the error of the polls to end.
    fn check_wait(&self, head: &Head, waited: Duration) -> Result<()> {
        let volume = &self.0.volume;
        let store_error = self.0.state.lock().store_error.clone();
        // The provider of those keys has its own timeout.
        let may_fail = !store_error.as_ref().is_some_and(StoreError::has_pending_keys);
        match volume.store.find_poll_refusal().or(store_error) {
            Some(error @ StoreError::Rejected(_)) if may_fail && waited > REJECTION_TIMEOUT => {
                head.snapshot.check_lease().and(Err(error.into()))
            }
            Some(error) if error.is_ambiguous_throttling() && waited > PROXY_TIMEOUT => {
                Err(error.into())
            }
            error if waited > volume.options.sync_timeout => {
                let cause = volume.store.get_last_error().unwrap_or_default();
                Err(error.unwrap_or(StoreError::Throttled(cause.into())).into())
            }
            _ => Ok(()),
        }
    }

    /// Returns the snapshot of `source`. Fails with [`Error::LeaseExpired`] if its lease no longer
    /// protects it.
    pub async fn reopen_snapshot(&self, source: &ReopenSource<'_>) -> Result<Snapshot> {
        let Poller { volume, shutdown, reopened_leases, .. } = &*self.0;
        reopened_leases.reopen_snapshot(volume, shutdown, source).await
    }

    /// Stops polls and renewals. The leases protect the snapshots until they expire.
    pub fn stop_polling(&self) {
        self.0.shutdown.cancel();
    }

    /// Stops polling and releases the lease. Snapshots are unprotected afterwards.
    pub async fn close(&self) {
        self.stop_polling();
        join(self.0.lease.release(), self.0.reopened_leases.release_all()).await;
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.stop_polling();
    }
}
