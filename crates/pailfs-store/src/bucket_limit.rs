//! A request rate that the volumes of one bucket share, while the store throttles many of them.
//!
//! Each volume has its own [adaptive limit](crate::adaptive_limit), which is enough for a few. But it
//! exempts polls, and has a lowest rate, so a thousand volumes would send many times a bucket's limit.
//! `journal/bucket-limit.md` has the alternatives.
//!
//! Invariants:
//!
//! - A volume that the store has not throttled recently never waits here, and does not affect the rate.
//!   The exception is [`PeriodicRequest::Write`].
//! - A waiter holds nothing that another needs. One task admits them all, so a volume whose requests
//!   hang, or whose futures are not polled, delays no other.
//! - A wait precedes its attempt, so it is part of no reply timeout, and no evidence of an outage.
//! - An attempt of a control request waits for at most [`MAX_CONTROL_WAIT`], and not beyond
//!   [its deadline](Store::with_pacing_for).
//! - A commit's writes do not wait while heartbeats alone fill the store's limit. Reads still do: the polls
//!   for a standby stop filling it once their writers have stored their records.

mod queues;
mod rate;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use self::queues::{Class, Queues};
use self::rate::{Rate, Reply};
use crate::{Backend, Platform, Priority, SharedPriority, Store};

const ADMISSION_INTERVAL: Duration = Duration::from_millis(5);
/// The admissions of this interval can be saved for a burst, as can at least one.
const BURST_DURATION: Duration = Duration::from_millis(50);
const MAX_CONTROL_WAIT: Duration = Duration::from_secs(5);
/// A throttled request adds this to its volume's score, from which a success subtracts one.
const THROTTLING_SCORE: u32 = 16;
const MAX_SCORE: u32 = 4 * THROTTLING_SCORE;
/// A quiet volume has few successes, so its score also ends this long after its last throttled request...
const SCORE_TIMEOUT: Duration = Duration::from_secs(60);
/// ...and after this time, it defers only [`PeriodicRequest`]s.
const ATTEMPT_SCORE_TIMEOUT: Duration = Duration::from_secs(15);
/// A caller can omit a request that has been admitted. That must not add up to a burst.
const MAX_ADMISSION_COUNT: u32 = 2;

/// The limits of one bucket and one set of credentials: on reads, and on writes. Clones share them.
#[derive(Clone, Default)]
pub struct BucketLimits([Arc<Mutex<SharedState>>; 2]);

#[derive(Default)]
struct SharedState {
    rate: Rate,
    queues: Queues,
    /// The number of requests that can be admitted now.
    token_count: f64,
    has_admission_task: bool,
    share_count: u64,
}

/// A request that a timer starts, and that no caller waits for.
#[derive(Debug, Clone, Copy)]
pub enum PeriodicRequest {
    /// A read that lowers the staleness of a reader that is in use.
    Poll,
    /// Any other read.
    Read,
    /// A write whose delay no user of its volume notices. A volume writes too rarely to learn of a limit
    /// by itself, so this also waits in one that has not been throttled.
    Write,
}

/// One volume's use of the limit of one direction.
pub(crate) struct LimitShare {
    shared: Arc<Mutex<SharedState>>,
    id: u64,
    is_write: bool,
    state: Mutex<ShareState>,
}

#[derive(Default)]
struct ShareState {
    score: u32,
    throttled_at: Option<Instant>,
    /// The last round in which a reply was counted as evidence of a bucket-wide limit.
    sampled_round: Option<u64>,
    /// The admissions of periodic requests that have not been sent yet.
    admission_count: u32,
}

impl ShareState {
    /// Returns 0 unless a request has been throttled within `max_age`.
    fn get_score(&self, max_age: Duration) -> u32 {
        if self.throttled_at.is_some_and(|time| time.elapsed() < max_age) { self.score } else { 0 }
    }
}

impl BucketLimits {
    /// Like [`Store::new`], for a volume that shares these limits.
    pub fn create_store(&self, backend: Arc<dyn Backend>, platform: Arc<dyn Platform>) -> Store {
        let mut store = Store::new(backend, platform);
        let executor = Arc::get_mut(&mut store.executor).expect("a new store has no clone");
        executor.limit_shares = self.create_shares();
        store
    }

    /// Returns a new volume's shares of the limits on reads and on writes.
    pub(crate) fn create_shares(&self) -> [LimitShare; 2] {
        [false, true].map(|is_write| {
            let shared = self.0[usize::from(is_write)].clone();
            let mut state = shared.lock();
            state.share_count += 1;
            let id = state.share_count;
            drop(state);
            LimitShare { shared, id, is_write, state: Mutex::default() }
        })
    }
}

/// Admits the waiting requests until the limit has ended. The task belongs to no volume.
async fn admit_requests(shared: Arc<Mutex<SharedState>>) {
    loop {
        let started_at = Instant::now();
        sleep(ADMISSION_INTERVAL).await;
        let SharedState { rate, queues, token_count, has_admission_task, .. } = &mut *shared.lock();
        rate.end_round_if_due();
        let Some(requests_per_second) = rate.get_limit() else {
            while queues.admit_next() {}
            *has_admission_task = false;
            return tracing::info!("the store no longer limits the bucket's requests");
        };
        *token_count += requests_per_second * started_at.elapsed().as_secs_f64();
        *token_count = token_count.min(1.0 + requests_per_second * BURST_DURATION.as_secs_f64());
        while *token_count >= 1.0 && queues.admit_next() {
            *token_count -= 1.0;
        }
        rate.record_backlog(queues.find_first_class());
    }
}

impl LimitShare {
    fn is_limited(&self) -> bool {
        let score = self.state.lock().get_score(SCORE_TIMEOUT);
        score > 0 && self.shared.lock().rate.get_limit().is_some()
    }

    /// Returns whether the request counts against the rate. It does not while there is no limit.
    async fn wait_in_queue(&self, class: Class) -> bool {
        let (sender, receiver) = oneshot::channel();
        {
            let mut shared = self.shared.lock();
            if shared.rate.get_limit().is_none() {
                return false;
            }
            if shared.token_count >= 1.0 && shared.queues.find_first_class().is_none() {
                shared.token_count -= 1.0;
                return true;
            }
            shared.queues.add_waiter(class, self.id, sender);
        }
        receiver.await.is_ok()
    }

    /// Waits until an attempt may be sent, and returns whether it counts against the rate. `priority`
    /// is that of `shared` when the attempt began to wait.
    pub async fn admit_attempt(&self, priority: Priority, shared: &SharedPriority) -> bool {
        let score = {
            let mut state = self.state.lock();
            if let Some(remaining_count) = state.admission_count.checked_sub(1) {
                state.admission_count = remaining_count;
                return true;
            }
            state.get_score(if shared.is_periodic { SCORE_TIMEOUT } else { ATTEMPT_SCORE_TIMEOUT })
        };
        // A store throttles single requests at any rate, which must not delay a volume's queries.
        if score <= THROTTLING_SCORE {
            return false;
        }
        let is_awaited = priority == Priority::Foreground
            || priority == Priority::Control && !shared.is_periodic;
        if self.is_write && is_awaited && self.shared.lock().rate.is_filled_by_exempt_requests() {
            return false;
        }
        match priority {
            Priority::Control => {
                let class = if shared.is_periodic { Class::Poll } else { Class::Control };
                let remaining =
                    shared.pacing_deadline.map_or(Duration::MAX, |time| time - Instant::now());
                let wait = timeout(remaining.min(MAX_CONTROL_WAIT), self.wait_in_queue(class));
                !remaining.is_zero() && wait.await == Ok(true)
            }
            Priority::Foreground => self.wait_in_queue(Class::Foreground).await,
            Priority::Scan => self.wait_in_queue(Class::Scan).await,
            Priority::Background => self.wait_in_queue(Class::Background).await,
        }
    }

    /// Records that the store has processed or throttled an attempt. `is_paced` is the result of
    /// [`Self::admit_attempt`].
    pub fn record_reply(&self, is_throttled: bool, is_paced: bool, priority: &SharedPriority) {
        let (mut state, mut shared) = (self.state.lock(), self.shared.lock());
        shared.rate.end_round_if_due();
        let round = Some(shared.rate.get_round_index());
        state.score = state.get_score(SCORE_TIMEOUT);
        state.throttled_at = is_throttled.then(Instant::now).or(state.throttled_at);
        // One reply of each volume, so that a few busy ones cannot imitate a bucket-wide limit.
        let is_sample =
            state.score > 0 && std::mem::replace(&mut state.sampled_round, round) != round;
        let is_exempt =
            !is_paced && priority.pacing_deadline.is_some_and(|time| time <= Instant::now());
        shared.rate.record_reply(Reply { is_throttled, is_paced, is_exempt, is_sample });
        state.score = match is_throttled {
            true => (state.score + THROTTLING_SCORE).min(MAX_SCORE),
            false => state.score.saturating_sub(1),
        };
        if shared.rate.get_limit().is_some()
            && !std::mem::replace(&mut shared.has_admission_task, true)
        {
            tracing::info!("the store throttles many volumes; pacing the bucket's requests");
            tokio::spawn(admit_requests(self.shared.clone()));
        }
    }
}

impl Store {
    /// Returns a handle with control priority whose requests wait for the bucket's limit only during the
    /// next `duration`: for those whose delay can cost a writer its ownership, or a process its lease.
    pub fn with_pacing_for(&self, duration: Duration) -> Self {
        let mut priority = SharedPriority::from(Priority::Control);
        priority.pacing_deadline = Some(Instant::now() + duration);
        self.with_priority(priority)
    }

    /// Returns a handle with control priority for a periodic request, whose attempts yield to commits and
    /// to the polls that a caller waits for, while the bucket has a limit.
    pub fn with_periodic_priority(&self) -> Self {
        let mut priority = SharedPriority::from(Priority::Control);
        priority.is_periodic = true;
        self.with_priority(priority)
    }

    /// Returns whether this volume's reads share a limit with those of the bucket's other volumes.
    pub fn has_bucket_read_limit(&self) -> bool {
        self.executor.get_limit_share(false).is_limited()
    }

    /// Returns once the bucket's limit admits `request`, or after `max_wait`. It returns at once unless
    /// the store throttles many volumes. The caller then sends the request.
    pub async fn defer_request(&self, request: PeriodicRequest, max_wait: Duration) {
        let (share, class) = match request {
            PeriodicRequest::Poll => (self.executor.get_limit_share(false), Class::Poll),
            PeriodicRequest::Read => (self.executor.get_limit_share(false), Class::Background),
            PeriodicRequest::Write => (self.executor.get_limit_share(true), Class::Background),
        };
        let may_wait = matches!(request, PeriodicRequest::Write) || share.is_limited();
        if may_wait && timeout(max_wait, share.wait_in_queue(class)).await == Ok(true) {
            let count = &mut share.state.lock().admission_count;
            *count = MAX_ADMISSION_COUNT.min(*count + 1);
        }
    }
}
