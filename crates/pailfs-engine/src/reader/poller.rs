//! Polls the manifest, renews the lease and advances the head. The parent module has the invariants.

use std::mem::replace;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use pailfs_store::{ETag, PeriodicRequest, RetryPolicy, Store, StoreError, UNWRITTEN_KEY};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{Head, Reader};
use crate::format::Manifest;
use crate::keys::MANIFEST_KEY;
use crate::lease::{Lease, LeaseTerm};
use crate::reopen::{ReopenSource, ReopenedLeases};
use crate::snapshot::VersionPins;
use crate::{Error, Result, Snapshot, Volume};

/// A reader that is not asked for its head for this many poll intervals is idle.
const INTERVALS_UNTIL_IDLE: u32 = 30;
/// An idle reader polls once in this many intervals.
const INTERVALS_PER_IDLE_POLL: u32 = 10;
/// A volume that has advanced by this many versions in one interval is polled twice in the next.
/// See journal/background-checkpoints.md.
const BUSY_VERSION_COUNT: u64 = 2;
/// Polls overlap, so that one that hangs does not delay the next. Throttled ones retry by
/// themselves, so only this many of them run.
const MAX_THROTTLED_POLLS: usize = 3;
/// How long a periodic poll waits for the bucket's limit. A request that needs a poll starts its own.
const MAX_DEFERRAL: Duration = Duration::from_secs(10);
const MAX_IDLE_DEFERRAL: Duration = Duration::from_secs(30);
/// A poll whose manifest has stopped arriving for this long no longer delays the next.
const STALLED_POLL_DURATION: Duration = Duration::from_secs(4);
/// A poll that takes this long can get a duplicate, and ends once a later poll has succeeded.
const SLOW_DOWNLOAD_DURATION: Duration = Duration::from_secs(5);
/// A poll without a result for this long also reads [`UNWRITTEN_KEY`].
const SLOW_POLL_DURATION: Duration = Duration::from_secs(2);

pub(super) struct Poller {
    pub volume: Arc<Volume>,
    pub pins: Arc<VersionPins>,
    pub lease: Lease,
    pub reopened_leases: Arc<ReopenedLeases>,
    /// Set if the head is a named snapshot or a restore point: its key, and the error if it is gone. A
    /// version of the commit journal has the manifest's key.
    pub stored_version: Option<(String, Error)>,
    pub head: watch::Sender<Head>,
    pub state: Mutex<PollState>,
    pub shutdown: CancellationToken,
}

#[derive(Default)]
pub(super) struct PollState {
    pub running_count: usize,
    pub last_started_at: Duration,
    pub last_activity_at: Duration,
    /// Why the last manifest that the store returned could not be used.
    pub manifest_error: Option<Error>,
    /// Whether `manifest_error` is set.
    pub has_manifest_error: watch::Sender<bool>,
    /// Set once the store's manifest did not continue from the head. A missing one can come back.
    pub has_diverged: bool,
    /// Whether it did continue, and has diverged only by a follower's lower version of another series.
    pub is_series_replaced: bool,
    /// The number of polls that the store has answered.
    pub answered_count: u64,
    /// The number of polls that have failed since the last answered one.
    pub failed_count: u64,
    /// When the newest of the failed polls was sent.
    pub failed_poll_sent_at: Option<Duration>,
    /// When the last poll ended.
    pub last_ended_at: Duration,
    /// The store's error for the last poll, if it failed.
    pub store_error: Option<StoreError>,
    /// When and why a poll last failed to renew the lease.
    pub renewal_failure: Option<(Duration, Error)>,
    /// Whether the store has refused the lease for lack of space, and it has not been stored since.
    pub is_store_full: bool,
    /// Until this time, the lease from before that refusal still protects each provisional term.
    pub lease_ends_at: Duration,
}

impl Reader {
    /// Whether a follower has published other files under a version that is not above the head's. The
    /// reader then never advances again, although the volume is intact.
    pub fn is_series_replaced(&self) -> bool {
        self.0.state.lock().is_series_replaced
    }
}

impl Poller {
    pub fn is_idle(&self) -> bool {
        let last_activity_at = self.state.lock().last_activity_at;
        self.volume.get_time() - last_activity_at
            > self.volume.options.poll_interval * INTERVALS_UNTIL_IDLE
    }

    pub async fn poll_periodically(self: Arc<Self>) {
        let interval = self.volume.options.poll_interval;
        let get_version = || self.head.borrow().snapshot.get_manifest().sync_version.0;
        let mut known_version = get_version();
        for tick in 1_u64.. {
            let (interval_end, version) = (sleep(interval), get_version());
            let new_version_count = version.saturating_sub(replace(&mut known_version, version));
            if new_version_count >= BUSY_VERSION_COUNT && !self.is_idle() {
                sleep(interval / 2).await;
                let store = &self.volume.store;
                if !store.is_throttling()
                    && !store.has_bucket_read_limit()
                    && !self.volume.is_dormant()
                {
                    self.start_poll(interval * 3 / 2);
                }
            }
            interval_end.await;
            while self.volume.is_dormant() {
                self.lease.release_if_dormant().await;
                let check_interval = self.volume.options.get_lease_renewal_interval();
                self.volume.wait_while_dormant(check_interval).await;
            }
            // A renewal follows a poll, and a short lease would end between two idle polls.
            let is_due = tick % u64::from(INTERVALS_PER_IDLE_POLL) == 0
                || !self.head.borrow().has_full_lease();
            let staleness = self.volume.get_time().saturating_sub(self.head.borrow().confirmed_at);
            let has_missed_poll = staleness > interval * INTERVALS_PER_IDLE_POLL;
            if (is_due || has_missed_poll || !self.is_idle()) && self.defer_poll().await {
                self.start_poll_on(&self.volume.store.with_periodic_priority(), interval * 3 / 2);
            }
        }
    }

    /// Waits for the bucket's limit, if it has one. Returns false if another poll succeeds first.
    async fn defer_poll(&self) -> bool {
        let (request, max_wait) = match self.is_idle() {
            true => (PeriodicRequest::Read, MAX_IDLE_DEFERRAL),
            false => (PeriodicRequest::Poll, MAX_DEFERRAL),
        };
        // A renewal of the lease follows a poll.
        let max_wait = max_wait.min(self.volume.options.get_lease_renewal_interval());
        let mut heads = self.head.subscribe();
        tokio::select! {
            biased;
            () = self.volume.store.defer_request(request, max_wait) => true,
            _ = heads.changed() => false,
        }
    }

    /// Renews only while polls succeed: a reader that cannot advance must not pin forever.
    pub async fn renew_periodically(self: Arc<Self>) {
        let mut heads = self.head.subscribe();
        loop {
            sleep(self.volume.options.get_lease_renewal_interval()).await;
            if heads.changed().await.is_ok() {
                self.lease.renew().await;
            }
        }
    }

    /// Starts a poll, unless one that is younger than `max_age` is running, or one is receiving a
    /// manifest, which another would download again.
    pub fn start_poll(self: &Arc<Self>, max_age: Duration) {
        self.start_poll_on(&self.volume.store, max_age);
    }

    fn start_poll_on(self: &Arc<Self>, store: &Store, max_age: Duration) {
        let mut state = self.state.lock();
        let now = self.volume.get_time();
        // Throttled polls get replies, unless they wait for the bucket's limit or an outage has begun.
        let is_silent = now > store.get_last_reply_time() + SLOW_POLL_DURATION
            && !store.has_bucket_read_limit();
        let is_saturated =
            state.running_count >= MAX_THROTTLED_POLLS && store.is_throttling() && !is_silent;
        let age = now - state.last_started_at;
        // One further poll tests whether only the connection is slow.
        let is_receiving = (state.running_count > 1 || age < SLOW_DOWNLOAD_DURATION)
            && self.volume.store.is_receiving_control_reply(STALLED_POLL_DURATION);
        let is_running = state.running_count > 0 && (age <= max_age || is_receiving);
        if is_saturated || is_running || state.has_diverged {
            return;
        }
        state.running_count += 1;
        state.last_started_at = now;
        let store = store.with_retry_policy(RetryPolicy::persist_for(Duration::ZERO));
        self.volume.spawn_task(&self.shutdown, self.clone().run_poll(store));
    }

    async fn run_poll(self: Arc<Self>, store: Store) {
        let sent_at = self.volume.get_time();
        let mut outcome = self.poll_with_probe(&store).await;
        let is_provisional = self.head.borrow().snapshot.get_provisional_term().is_some();
        let is_confirmed = matches!(outcome, Ok(true));
        if (matches!(outcome, Ok(false)) || is_confirmed && is_provisional)
            && self.restore_lease().await
            && !(is_confirmed && self.state.lock().is_store_full)
        {
            outcome = self.poll_with_probe(&store).await;
        }
        self.volume.record_outcome("poll", &outcome);
        let mut state = self.state.lock();
        state.running_count -= 1;
        state.last_ended_at = self.volume.get_time();
        state.store_error = match &outcome {
            Err(Error::Store(error)) => Some(error.clone()),
            _ => None,
        };
        if state.store_error.is_some() {
            state.failed_count += 1;
            state.failed_poll_sent_at = state.failed_poll_sent_at.max(Some(sent_at));
        }
        let is_permanent =
            state.has_diverged && matches!(state.manifest_error, Some(Error::VolumeReplaced(_)));
        if !is_permanent && !matches!(outcome, Err(Error::Store(_))) {
            let is_error = outcome.is_err();
            state
                .has_manifest_error
                .send_if_modified(|old| std::mem::replace(old, is_error) != is_error);
            state.manifest_error = outcome.err();
        }
    }

    /// Like [`Poller::poll_once`]. If the poll is slow or gets no reply, also reads another key: a
    /// store that blocks only the manifest, as MinIO does during a PUT of it, has no outage.
    async fn poll_with_probe(&self, store: &Store) -> Result<bool> {
        let poll_failure = Notify::new();
        let probe = async {
            let has_failed = timeout(SLOW_POLL_DURATION, poll_failure.notified()).await.is_ok();
            let silence = self.volume.get_time().saturating_sub(store.get_last_reply_time());
            // A throttled poll gets replies, and a probe would add to the store's load.
            if has_failed || !store.is_throttling() || silence > SLOW_POLL_DURATION / 2 {
                // The store's handle records whether there is a reply.
                drop(store.get(UNWRITTEN_KEY).await);
            }
        };
        match select(pin!(self.poll_until_superseded(store)), pin!(probe)).await {
            Either::Left((outcome @ Err(Error::Store(StoreError::Unreachable(_))), probe)) => {
                // The status has the cause by the time that it reports a stale head.
                self.volume.record_outcome("poll", &outcome);
                poll_failure.notify_one();
                probe.await;
                outcome
            }
            Either::Left((outcome, _)) => outcome,
            Either::Right(((), poll)) => poll.await,
        }
    }

    async fn poll_until_superseded(&self, store: &Store) -> Result<bool> {
        let (sent_at, mut heads) = (self.volume.get_time(), self.head.subscribe());
        let wait_for_later_poll = async {
            sleep(SLOW_DOWNLOAD_DURATION).await;
            let is_later =
                |head: &Head| self.stored_version.is_none() && head.confirmed_at > sent_at;
            Ok(heads.wait_for(is_later).await.is_ok())
        };
        select(pin!(self.poll_once(store)), pin!(wait_for_later_poll)).await.factor_first().0
    }

    /// Also succeeds in a full store, where the polls then grant provisional terms.
    pub async fn acquire_lease(&self, store: &Store) -> Result<()> {
        if !self.volume.options.has_reader_lease {
            return Ok(());
        }
        let outcome = self.lease.acquire(store).await;
        let is_store_full = outcome.as_ref().is_err_and(Error::is_out_of_space);
        let (now, term) =
            (self.volume.get_time(), self.head.borrow().snapshot.get_lease_term().cloned());
        {
            let mut state = self.state.lock();
            state.is_store_full = is_store_full;
            if let Some(term) = term.filter(|term| is_store_full && term.id.is_some()) {
                state.lease_ends_at = now + term.get_remaining();
            }
        }
        if is_store_full {
            self.volume.record_outcome("lease", &outcome);
            return Ok(());
        }
        outcome
    }

    /// Protects the head by this reader's lease, if the lease of `source` still does.
    pub async fn inherit_protection(&self, source: &ReopenSource<'_>) -> Result<()> {
        let manifest = self.head.borrow().snapshot.get_manifest().clone();
        let term = source.transfer_protection(&self.volume, &self.lease, manifest.version).await?;
        let snapshot = Snapshot::new_with_lease(&self.volume, manifest, &self.pins, Some(term));
        self.head.send_modify(|head| head.snapshot = snapshot);
        Ok(())
    }

    /// Gives the lease its whole duration again, and returns whether that succeeded. Polls do not
    /// queue behind a running PUT, which can take longer than their interval.
    async fn restore_lease(&self) -> bool {
        if self.lease.is_writing() {
            return false;
        }
        let store = self.volume.store.with_retry_policy(RetryPolicy::FAIL_FAST);
        let outcome = self.acquire_lease(&store).await;
        if !self.state.lock().is_store_full {
            self.volume.record_outcome("lease", &outcome);
        }
        // While the store replies to no request, a caller waits for a poll or for the outage.
        if outcome.is_err()
            && self.volume.get_time() > store.get_last_reply_time() + SLOW_POLL_DURATION
        {
            return false;
        }
        let describe_failure =
            |error: &Error| (self.volume.get_time(), Error::LeaseNotRenewed(error.to_string()));
        self.state.lock().renewal_failure = outcome.as_ref().err().map(describe_failure);
        outcome.is_ok()
    }

    /// Reads the manifest and advances the head. Returns false if no lease covered the read.
    pub async fn poll_once(&self, store: &Store) -> Result<bool> {
        let sent_at = self.volume.get_time();
        let (term, known) = (self.lease.get_full_term(), self.head.borrow().clone());
        let has_lease = self.volume.options.has_reader_lease;
        let reply = match &self.stored_version {
            None => self.read_newer_manifest(store, &known).await?,
            Some(_) if term.as_ref().is_some_and(|term| known.has_lease_term(term)) => None,
            Some(stored) => {
                self.check_stored_version(store, stored, &known).await.map(|()| None)?
            }
        };
        let (is_store_full, lease_ends_at) = {
            let mut state = self.state.lock();
            (state.answered_count, state.failed_count) = (state.answered_count + 1, 0);
            // The periodic renewal can have stored the lease.
            state.is_store_full &= term.is_none();
            (state.is_store_full, state.lease_ends_at)
        };
        let mut outcome = Ok(false);
        // The term is chosen under the head's lock, so that one version has one valid term.
        self.head.send_if_modified(|head| {
            let newest = reply.as_ref().map_or(known.snapshot.get_manifest(), |reply| &reply.0);
            if newest.version > head.snapshot.get_manifest().version {
                head.snapshot.get_provisional_term().inspect(|term| term.limit_end(lease_ends_at));
            }
            let term = if is_store_full {
                Ok(Some(head.snapshot.confirm_provisionally(newest.version, sent_at)))
            } else if has_lease {
                Ok(term)
            } else if self.stored_version.is_some() {
                Ok(Some(head.snapshot.confirm_stored(sent_at)))
            } else {
                head.snapshot.confirm_newest(newest, sent_at).map(Some)
            };
            outcome = term.map(|term| {
                let term = term.filter(|term| term.is_valid());
                term.map(|term| self.advance_head(head, &known, reply, term, sent_at)).is_some()
            });
            matches!(outcome, Ok(true))
        });
        outcome
    }

    /// Applies the `reply` to a poll that was sent at `sent_at` under `term`, with the head `known`.
    fn advance_head(
        &self,
        head: &mut Head,
        known: &Head,
        reply: Option<(Manifest, ETag)>,
        term: Arc<LeaseTerm>,
        sent_at: Duration,
    ) {
        head.confirmed_at = head.confirmed_at.max(sent_at);
        let current = head.snapshot.get_manifest();
        let (manifest, etag) = match reply {
            Some((manifest, etag)) if manifest.get_sequence_key() >= current.get_sequence_key() => {
                (manifest, etag)
            }
            // The unchanged manifest has been confirmed under a new lease.
            None if head.etag == known.etag && !head.has_lease_term(&term) => {
                (current.clone(), known.etag.clone())
            }
            _ => return,
        };
        head.snapshot = Snapshot::new_with_lease(&self.volume, manifest, &self.pins, Some(term));
        head.etag = etag;
    }

    /// Returns the store's manifest, or `None` if it is still that of `known`.
    async fn read_newer_manifest(
        &self,
        store: &Store,
        known: &Head,
    ) -> Result<Option<(Manifest, ETag)>> {
        let reply = self.volume.poll_manifest(store, &known.etag).await?;
        if let Some((manifest, _)) = &reply {
            let known = known.snapshot.get_manifest();
            let descent = manifest.check_descent(known.get_origin()).and_then(|()| {
                let order = manifest.check_visible_order(known);
                order.inspect_err(|_| self.state.lock().is_series_replaced = true)
            });
            descent.inspect_err(|_| self.state.lock().has_diverged = true)?;
        }
        Ok(reply)
    }

    /// Fails unless the object `key`, or a valid lease, still protects the head `known`.
    async fn check_stored_version(
        &self,
        store: &Store,
        (key, missing_error): &(String, Error),
        known: &Head,
    ) -> Result<()> {
        let is_unchanged = if key == MANIFEST_KEY {
            Box::pin(self.volume.is_in_journal(known.snapshot.get_manifest())).await?
        } else {
            match store.get_if_changed(key, &known.etag).await {
                Err(StoreError::NotFound(_)) => false,
                result => result?.is_none_or(|object| object.etag == known.etag),
            }
        };
        match known.snapshot.get_lease_term() {
            _ if is_unchanged => Ok(()),
            Some(term) => {
                if term.id.is_none() {
                    term.limit_end(self.state.lock().lease_ends_at);
                }
                term.check_validity()
            }
            None => Err(missing_error.clone()),
        }
    }
}
