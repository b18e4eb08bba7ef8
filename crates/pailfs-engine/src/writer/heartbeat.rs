//! A writer's heartbeats. It sends them only on a standby's request, so that a volume without a
//! standby costs one GET a second and no PUT. They never touch the manifest, or delay a commit.
//!
//! A dormant writer polls less often, as its [record](super::dormancy_record) says. A request wakes it.
//! Under a limit on the bucket's reads, any writer stores that record. Heartbeats never wait for a limit.

use std::convert::Infallible;
use std::mem::replace;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, select};
use pailfs_store::{Condition, ETag, PeriodicRequest, Priority, PutOutcome, Store};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::WriterState;
use super::dormancy_record::DormancyAnnouncer;
use crate::format::{Envelope, Heartbeat, HeartbeatRequest, OwnerRecord};
use crate::keys::{HEARTBEAT_KEY, HEARTBEAT_REQUEST_KEY};
use crate::{Error, Result, Volume};

/// The interval of heartbeats, and of the polls for a request.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Without a record, the bucket's limit extends the interval of the polls to at most this. A new standby
/// waits for 6 s.
const MAX_UNANNOUNCED_INTERVAL: Duration = Duration::from_millis(2500);
/// The number of heartbeats that answer one request. A standby repeats its request before the last
/// one.
const HEARTBEATS_PER_REQUEST: usize = 60;
/// The interval of the timer that detects pauses. A shorter delay of that timer is no pause.
const PAUSE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Measures the pauses of this process, so that a standby can tell them from delays of the store.
struct PauseTimer<'a> {
    volume: &'a Volume,
    /// The time of the last check, and the total of the pauses until then.
    last_check: Mutex<(Duration, Duration)>,
}

impl<'a> PauseTimer<'a> {
    fn new(volume: &'a Volume, paused_duration: Duration) -> Self {
        Self { volume, last_check: Mutex::new((volume.get_time(), paused_duration)) }
    }

    /// Returns the total of the pauses. Valid only while [`Self::check_periodically`] runs.
    fn measure_pauses(&self) -> Duration {
        let ((checked_at, total), now) = (&mut *self.last_check.lock(), self.volume.get_time());
        let delay = now.saturating_sub(*checked_at + PAUSE_CHECK_INTERVAL);
        if delay > PAUSE_CHECK_INTERVAL {
            *total += delay;
        }
        *checked_at = now;
        *total
    }

    async fn check_periodically(&self) -> Infallible {
        loop {
            sleep(PAUSE_CHECK_INTERVAL).await;
            self.measure_pauses();
        }
    }
}

/// Finds the requests of standbys.
struct RequestWatch<'a> {
    state: &'a WriterState,
    store: &'a Store,
    last_etag: Option<ETag>,
    /// When the last poll ended. A cancelled one does not count.
    polled_at: Instant,
}

impl RequestWatch<'_> {
    /// Returns whether there is a new request for this writer.
    async fn poll_request(&mut self) -> bool {
        let object = self.store.get(HEARTBEAT_REQUEST_KEY).await.ok().flatten();
        self.polled_at = Instant::now();
        object
            .filter(|it| self.last_etag.replace(it.etag.clone()).as_ref() != Some(&it.etag))
            .and_then(|object| HeartbeatRequest::decode(HEARTBEAT_REQUEST_KEY, &object.body).ok())
            .is_some_and(|request| request.writer_id == self.state.allocator.writer_id.0)
    }

    /// Returns when the next poll is due. `announced_interval` is that of the stored record, or 0.
    async fn sleep_until_poll(&self, announced_interval: Duration) {
        let get_remainder = |interval: Duration| interval.saturating_sub(self.polled_at.elapsed());
        let volume = &self.state.volume;
        volume.sleep_interval(HEARTBEAT_INTERVAL, get_remainder(announced_interval)).await;
        let max_wait = get_remainder(announced_interval.max(MAX_UNANNOUNCED_INTERVAL));
        self.store.defer_request(PeriodicRequest::Read, max_wait).await;
    }

    /// Polls without relying on a record, until there is a request.
    async fn poll_until_request(&mut self) {
        loop {
            self.sleep_until_poll(Duration::ZERO).await;
            if self.poll_request().await {
                return;
            }
        }
    }

    /// Polls until there is a request, and keeps the record current.
    async fn wait_for_request(&mut self, announcer: &mut DormancyAnnouncer<'_>) {
        let (volume, mut previous_interval) = (&self.state.volume, Duration::ZERO);
        loop {
            let has_request = tokio::select! {
                biased;
                has_request = self.poll_request() => has_request,
                // The poll's retries would keep the bucket overloaded.
                () = announcer.wait_for_new_limit() => false,
            };
            if has_request {
                return;
            }
            let is_due = volume.is_dormancy_due();
            let announced_interval = tokio::select! {
                biased;
                interval = announcer.announce_idle_state(is_due) => interval,
                () = self.poll_until_request() => return,
            };
            if is_due {
                volume.enter_dormancy();
            }
            // Writers that were attached or throttled together would otherwise always poll together.
            let is_first =
                replace(&mut previous_interval, announced_interval) != announced_interval;
            let random_fraction = self.state.allocator.writer_id.0 as f64 / u64::MAX as f64;
            let fraction = if is_first { random_fraction } else { 1.0 };
            self.sleep_until_poll(announced_interval.mul_f64(fraction)).await;
        }
    }
}

pub(super) async fn answer_heartbeat_requests(state: Arc<WriterState>) {
    let store = state.get_store(Priority::Control).with_pacing_for(Duration::ZERO);
    let (mut condition, mut paused_duration) = (Condition::IfAbsent, Duration::ZERO);
    let (volume, mut announcer) = (&state.volume, DormancyAnnouncer::new(&state));
    let mut watch =
        RequestWatch { state: &state, store: &store, last_etag: None, polled_at: Instant::now() };
    sleep(HEARTBEAT_INTERVAL).await;
    loop {
        watch.wait_for_request(&mut announcer).await;
        let timer = PauseTimer::new(&state.volume, paused_duration);
        let send_heartbeats = async {
            for _ in 0..HEARTBEATS_PER_REQUEST {
                volume.record_use();
                let reported_duration = timer.measure_pauses();
                let create_heartbeat = || state.create_heartbeat(false, reported_duration);
                let outcome = state.put_heartbeat(&store, &mut condition, create_heartbeat).await;
                state.volume.record_outcome("heartbeat", &outcome);
                // A pause during the PUT is reported at once.
                if timer.measure_pauses() == reported_duration {
                    sleep(HEARTBEAT_INTERVAL).await;
                }
            }
        };
        let answer_request = join(send_heartbeats, announcer.announce_state(false));
        select(pin!(answer_request), pin!(timer.check_periodically())).await;
        paused_duration = timer.measure_pauses();
    }
}

impl WriterState {
    fn create_heartbeat(&self, is_closed: bool, paused_duration: Duration) -> Heartbeat {
        let (writer_id, nonce) = (self.allocator.writer_id.0, self.volume.generate_random());
        let paused_milliseconds = paused_duration.as_millis() as u64;
        let last_manifest = is_closed.then(|| OwnerRecord::new(self.get_snapshot().get_manifest()));
        Heartbeat { writer_id, nonce, is_closed, paused_milliseconds, last_manifest }
    }

    /// The PUT is conditional, so that a late copy cannot replace the record of the close.
    async fn put_heartbeat(
        &self,
        store: &Store,
        condition: &mut Condition,
        create_heartbeat: impl Fn() -> Heartbeat,
    ) -> Result<()> {
        loop {
            let body = create_heartbeat().encode();
            *condition = match store.put_if(HEARTBEAT_KEY, body, condition.clone()).await? {
                PutOutcome::Applied(etag) => {
                    *condition = Condition::IfMatch(etag);
                    return Ok(());
                }
                PutOutcome::Superseded(Some(object)) => Condition::IfMatch(object.etag),
                PutOutcome::Superseded(None) => Condition::IfAbsent,
            };
        }
    }

    /// Lets the next writer open without a timeout. `failure` is what has ended this one.
    pub(super) async fn announce_close(&self, failure: &Error) {
        // The key then belongs to another writer, or to no volume.
        if !matches!(failure, Error::Fenced(_) | Error::VolumeReplaced(_)) {
            let body = self.create_heartbeat(true, Duration::ZERO).encode();
            let outcome = self.volume.store.put(HEARTBEAT_KEY, body).await;
            self.volume.record_outcome("heartbeat", &outcome);
        }
    }
}
