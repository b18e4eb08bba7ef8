//! A writer's heartbeats. It sends them only on a standby's request, so that a volume without a
//! standby costs one GET a second and no PUT. They never touch the manifest, or delay a commit.
//!
//! A writer becomes dormant only after it has stored a heartbeat with its longer poll interval, by
//! which a standby extends its timeout. A request for heartbeats wakes it. A fenced writer
//! must not replace that heartbeat, since its successor does not store it again.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select;
use pailfs_store::{Condition, Priority, PutOutcome, Store};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::WriterState;
use crate::format::{Envelope, Heartbeat, HeartbeatRequest, OwnerRecord};
use crate::keys::{HEARTBEAT_KEY, HEARTBEAT_REQUEST_KEY};
use crate::{Error, Result, Volume};

/// The interval of heartbeats, and of the polls for a request.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// How often a dormant writer polls for a request in the duration of its dormancy timeout.
const DORMANT_POLLS_PER_TIMEOUT: u32 = 3;
const MAX_DORMANT_POLL_INTERVAL: Duration = Duration::from_secs(20);
/// The number of heartbeats that answer one request. A standby repeats its request before the last
/// one.
const HEARTBEATS_PER_REQUEST: usize = 60;
/// Bounds the confirmation of the epoch during a close, which would wait through any outage.
const UNCONFIRMED_CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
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

pub(super) async fn answer_heartbeat_requests(state: Arc<WriterState>) {
    let (store, mut last_etag) = (state.get_store(Priority::Control), None);
    let (mut condition, mut paused_duration) = (Condition::IfAbsent, Duration::ZERO);
    let (volume, mut has_announced_dormancy) = (&state.volume, false);
    let dormant_interval = (volume.options.dormancy_timeout / DORMANT_POLLS_PER_TIMEOUT)
        .clamp(HEARTBEAT_INTERVAL, MAX_DORMANT_POLL_INTERVAL);
    sleep(HEARTBEAT_INTERVAL).await;
    loop {
        let object = store.get(HEARTBEAT_REQUEST_KEY).await.ok().flatten();
        let request = object
            .filter(|object| last_etag.replace(object.etag.clone()).as_ref() != Some(&object.etag))
            .and_then(|object| HeartbeatRequest::decode(HEARTBEAT_REQUEST_KEY, &object.body).ok());
        if request.is_none_or(|request| request.writer_id != state.allocator.writer_id.0) {
            let is_due = volume.is_dormancy_due();
            if is_due != has_announced_dormancy {
                let interval = if is_due { dormant_interval } else { Duration::ZERO };
                let outcome = state.announce_poll_interval(interval, paused_duration).await;
                volume.record_outcome("heartbeat", &outcome);
                has_announced_dormancy ^= matches!(outcome, Ok(true));
            }
            if has_announced_dormancy {
                volume.enter_dormancy();
            }
            volume.sleep_interval(HEARTBEAT_INTERVAL, dormant_interval).await;
            continue;
        }
        has_announced_dormancy = false;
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
        select(pin!(send_heartbeats), pin!(timer.check_periodically())).await;
        paused_duration = timer.measure_pauses();
    }
}

impl WriterState {
    fn create_heartbeat(&self, is_closed: bool, paused_duration: Duration) -> Heartbeat {
        let (writer_id, nonce) = (self.allocator.writer_id.0, self.volume.generate_random());
        let paused_milliseconds = paused_duration.as_millis() as u64;
        let last_manifest = is_closed.then(|| OwnerRecord::new(self.get_snapshot().get_manifest()));
        let heartbeat = Heartbeat { writer_id, nonce, is_closed, ..Heartbeat::default() };
        Heartbeat { paused_milliseconds, last_manifest, ..heartbeat }
    }

    /// Stores the poll interval of dormancy, or 0 for its end. Returns whether the PUT was applied.
    /// The epoch is confirmed after the condition is read, so no successor's heartbeat is replaced.
    async fn announce_poll_interval(
        &self,
        interval: Duration,
        paused_duration: Duration,
    ) -> Result<bool> {
        let store = &self.volume.store;
        let stored = store.get(HEARTBEAT_KEY).await?;
        let condition =
            stored.map_or(Condition::IfAbsent, |object| Condition::IfMatch(object.etag));
        self.check_ownership().await?;
        let heartbeat = Heartbeat {
            dormant_poll_milliseconds: interval.as_millis() as u64,
            ..self.create_heartbeat(false, paused_duration)
        };
        let outcome = store.put_if(HEARTBEAT_KEY, heartbeat.encode(), condition).await?;
        Ok(matches!(outcome, PutOutcome::Applied(_)))
    }

    /// The PUT is conditional, so that a late copy cannot replace the record of the close. Another
    /// writer's announcement of dormancy is replaced only after a confirmation of the epoch.
    async fn put_heartbeat(
        &self,
        store: &Store,
        condition: &mut Condition,
        create_heartbeat: impl Fn() -> Heartbeat,
    ) -> Result<()> {
        let is_other_dormant_writer = |stored: Heartbeat| {
            stored.dormant_poll_milliseconds > 0 && stored.writer_id != self.allocator.writer_id.0
        };
        loop {
            let body = create_heartbeat().encode();
            *condition = match store.put_if(HEARTBEAT_KEY, body, condition.clone()).await? {
                PutOutcome::Applied(etag) => {
                    *condition = Condition::IfMatch(etag);
                    return Ok(());
                }
                PutOutcome::Superseded(Some(object)) => {
                    let stored = Heartbeat::decode(HEARTBEAT_KEY, &object.body);
                    if stored.is_ok_and(is_other_dormant_writer) {
                        self.check_ownership().await?;
                    }
                    Condition::IfMatch(object.etag)
                }
                PutOutcome::Superseded(None) => Condition::IfAbsent,
            };
        }
    }

    /// Lets the next writer open without a timeout. `failure` is what has ended this one.
    pub(super) async fn announce_close(&self, failure: &Error) {
        // The key then belongs to another writer, or to no volume.
        if matches!(failure, Error::Fenced(_) | Error::VolumeReplaced(_)) {
            return;
        }
        let create_heartbeat = || self.create_heartbeat(true, Duration::ZERO);
        let store = &self.volume.store;
        // While the epoch is confirmed, no successor has been open long enough to poll rarely.
        let outcome = if self.get_validity_at(self.volume.get_time()).is_zero() {
            let mut condition = Condition::IfAbsent;
            let put = self.put_heartbeat(store, &mut condition, create_heartbeat);
            // Without the record, the next writer only waits for its timeout.
            timeout(UNCONFIRMED_CLOSE_TIMEOUT, Box::pin(put)).await.unwrap_or(Ok(()))
        } else {
            store
                .put(HEARTBEAT_KEY, create_heartbeat().encode())
                .await
                .map(drop)
                .map_err(Error::from)
        };
        self.volume.record_outcome("heartbeat", &outcome);
    }
}
