//! The reader: follows the manifest under a lease.
//!
//! Invariants:
//!
//! - The head never moves backward, whatever order replies arrive in.
//! - A poll confirms the head as of the time when it was *sent*, so a reply that was delayed, or
//!   that a paused process handles late, never makes old data look fresh.
//! - A reader writes nothing but its lease.

use std::sync::Arc;
use std::time::Duration;

use pailfs_store::{ETag, RetryPolicy, Store};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::format::Manifest;
use crate::lease::Lease;
use crate::snapshot::VersionPins;
use crate::{Error, Result, Snapshot, Volume};

/// A reader that is not asked for its head for this many poll intervals is idle.
const INTERVALS_UNTIL_IDLE: u32 = 30;
/// An idle reader polls once in this many intervals.
const INTERVALS_PER_IDLE_POLL: u32 = 10;
/// Polls overlap, so that one that hangs does not delay the next. Throttled ones retry by
/// themselves, so only this many of them run.
const MAX_THROTTLED_POLLS: usize = 3;
/// While the store is unreachable, waiting callers start a new poll this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// How long a caller waits for such a poll, at least, before it accepts the old head.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(400);

/// The newest snapshot that a reader knows.
#[derive(Clone)]
pub struct Head {
    /// The snapshot.
    pub snapshot: Snapshot,
    /// The snapshot includes every sync that completed before this [`Volume::get_time`].
    pub confirmed_at: Duration,
    etag: ETag,
}

/// Follows a volume. Dropping it stops polling, and leaves the lease to expire.
pub struct Reader(Arc<Poller>);

struct Poller {
    volume: Arc<Volume>,
    pins: Arc<VersionPins>,
    lease: Lease,
    head: watch::Sender<Head>,
    state: Mutex<PollState>,
    shutdown: CancellationToken,
}

#[derive(Default)]
struct PollState {
    running_count: usize,
    last_started_at: Duration,
    last_activity_at: Duration,
    /// Why the last manifest that the store returned could not be used.
    manifest_error: Option<Error>,
}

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
        let pins = Arc::default();
        let snapshot = Snapshot::new(volume, manifest, &pins);
        let now = volume.get_time();
        let reader = Self(Arc::new(Poller {
            volume: volume.clone(),
            lease: Lease::new(volume, &pins, None),
            pins,
            head: watch::Sender::new(Head { snapshot, confirmed_at: Duration::ZERO, etag }),
            state: Mutex::new(PollState {
                last_started_at: now,
                last_activity_at: now,
                ..PollState::default()
            }),
            shutdown: CancellationToken::new(),
        }));
        let poller = &reader.0;
        while !poller.poll_once(&volume.store, true).await? {}
        volume.spawn_task(&poller.shutdown, poller.clone().poll_periodically());
        volume.spawn_task(&poller.shutdown, poller.clone().renew_periodically());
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

    pub(crate) fn get_lease_id(&self) -> Option<u64> {
        self.0.lease.get_valid_id()
    }

    /// Keeps the reader polling at its full rate. Returns whether it was idle.
    pub fn record_activity(&self) -> bool {
        let was_idle = self.0.is_idle();
        self.0.state.lock().last_activity_at = self.0.volume.get_time();
        if was_idle {
            self.0.start_poll(self.0.volume.options.poll_interval);
        }
        was_idle
    }

    /// Whether no client has asked for the head recently.
    pub fn is_idle(&self) -> bool {
        self.0.is_idle()
    }

    /// Returns a head that includes every sync completed `max_staleness` before this call. Waits
    /// through throttling. If the store is unreachable, returns the old head after a short wait.
    pub async fn wait_for_head(&self, max_staleness: Duration) -> Result<Head> {
        let Poller { volume, .. } = &*self.0;
        let arrived_at = volume.get_time();
        let required_at = arrived_at.saturating_sub(max_staleness);
        let mut heads = self.subscribe();
        // Counted in timer intervals, since a pause of this process is no evidence of an outage.
        let (mut waited, mut waited_unreachable) = (Duration::ZERO, Duration::ZERO);
        loop {
            let head = heads.borrow_and_update().clone();
            let is_fresh = head.confirmed_at >= required_at;
            match self.get_manifest_error() {
                Some(error @ Error::VolumeReplaced(_)) => return Err(error),
                _ if is_fresh => return Ok(head),
                Some(error) if waited > MIN_PROBE_TIMEOUT => return Err(error),
                _ => {}
            }
            if volume.store.is_reachable() {
                waited_unreachable = Duration::ZERO;
                self.0.start_poll(
                    (volume.get_time() - required_at).min(volume.options.poll_interval),
                );
            } else if waited_unreachable
                < PROBE_INTERVAL + MIN_PROBE_TIMEOUT.max(volume.store.get_latency() * 4)
            {
                self.0.start_poll(PROBE_INTERVAL);
            } else {
                return Ok(head);
            }
            if waited > volume.options.sync_timeout {
                let cause = volume.store.get_last_error().unwrap_or_default();
                return Err(pailfs_store::StoreError::Throttled(cause).into());
            }
            if timeout(PROBE_INTERVAL, heads.changed()).await.is_err() {
                waited += PROBE_INTERVAL;
                waited_unreachable += PROBE_INTERVAL;
            }
        }
    }

    /// Stops polling and releases the lease. Snapshots are unprotected afterwards.
    pub async fn close(&self) {
        self.0.shutdown.cancel();
        self.0.lease.release().await;
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.0.shutdown.cancel();
    }
}

impl Poller {
    fn is_idle(&self) -> bool {
        let last_activity_at = self.state.lock().last_activity_at;
        self.volume.get_time() - last_activity_at
            > self.volume.options.poll_interval * INTERVALS_UNTIL_IDLE
    }

    async fn poll_periodically(self: Arc<Self>) {
        let interval = self.volume.options.poll_interval;
        for tick in 1_u64.. {
            sleep(interval).await;
            if !self.is_idle() || tick % u64::from(INTERVALS_PER_IDLE_POLL) == 0 {
                self.start_poll(interval * 3 / 2);
            }
        }
    }

    /// Renews only while polls succeed: a reader that cannot advance must not pin forever.
    async fn renew_periodically(self: Arc<Self>) {
        let mut heads = self.head.subscribe();
        loop {
            sleep(self.volume.options.get_lease_renewal_interval()).await;
            if heads.changed().await.is_ok() {
                self.lease.renew().await;
            }
        }
    }

    /// Starts a poll, unless one that is younger than `max_age` is running.
    fn start_poll(self: &Arc<Self>, max_age: Duration) {
        let mut state = self.state.lock();
        let now = self.volume.get_time();
        let is_saturated =
            state.running_count >= MAX_THROTTLED_POLLS && self.volume.store.is_throttling();
        let is_running = state.running_count > 0 && now - state.last_started_at <= max_age;
        if is_saturated
            || is_running
            || matches!(state.manifest_error, Some(Error::VolumeReplaced(_)))
        {
            return;
        }
        state.running_count += 1;
        state.last_started_at = now;
        self.volume.spawn_task(&self.shutdown, self.clone().run_poll());
    }

    async fn run_poll(self: Arc<Self>) {
        let store = self.volume.store.with_retry_policy(RetryPolicy::persist_for(Duration::ZERO));
        let mut outcome = self.poll_once(&store, false).await;
        if let Ok(false) = outcome {
            outcome = self.poll_once(&store, true).await;
        }
        self.volume.record_outcome("poll", &outcome);
        let mut state = self.state.lock();
        state.running_count -= 1;
        let is_permanent = matches!(state.manifest_error, Some(Error::VolumeReplaced(_)));
        if !is_permanent && !matches!(outcome, Err(Error::Store(_))) {
            state.manifest_error = outcome.err();
        }
    }

    /// Reads the manifest and advances the head. Returns false if no lease covered the read.
    async fn poll_once(&self, store: &Store, acquire_lease: bool) -> Result<bool> {
        if acquire_lease {
            self.lease.acquire(store).await?;
        }
        let (lease_id, known) = (self.lease.get_valid_id(), self.head.borrow().clone());
        let sent_at = self.volume.get_time();
        let reply = self.volume.poll_manifest(store, &known.etag).await?;
        if let Some((manifest, _)) = &reply
            && manifest.version < known.snapshot.get_manifest().version
        {
            return Err(Error::VolumeReplaced(
                "its manifest has an older version than before".into(),
            ));
        }
        if lease_id.is_none() || self.lease.get_valid_id() != lease_id {
            return Ok(false);
        }
        self.head.send_modify(|head| {
            head.confirmed_at = head.confirmed_at.max(sent_at);
            if let Some((manifest, etag)) = reply
                && manifest.version >= head.snapshot.get_manifest().version
            {
                head.snapshot = Snapshot::new(&self.volume, manifest, &self.pins);
                head.etag = etag;
            }
        });
        Ok(true)
    }
}
