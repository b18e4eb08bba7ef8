//! A limit on the data requests of one direction, which converges on the store's request limit.
//!
//! Backoff alone does not protect polls and commits: every new data request starts with no backoff,
//! so a fleet of cold readers would keep the store's whole request budget in use. But a store also
//! throttles a share of the requests at any rate, and a lower rate then only adds latency. So there
//! is no limit until about half of the requests are throttled, and the limit has two modes:
//!
//! - **Converging**, it falls by one for each throttled request, and rises by one for 7 to 20
//!   successes. So 1.05 to 1.15 times the store's limit is sent, and up to 1.5 times with the
//!   periodic tests of a higher rate. Below one, requests are paced.
//! - **Growing**, it rises by one for each success. This follows if paced requests are throttled
//!   too, or after 30 s of converging, and ends like the state without a limit.
//!
//! One daemon of many cannot change the throttled fraction, so only a joint decrease shows that the
//! throttling does not depend on the rate. All throttled daemons therefore converge at the end of the
//! same [round](rounds). If that does not help, their limits grow until the end of the period.
//!
//! `journal/store-policy.md` has the alternatives.
//!
//! Control requests neither wait here nor count, since a store can limit the rate of a single key.

mod rounds;

use std::pin::pin;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use self::rounds::Rounds;
use crate::{Priority, StoreError};

/// A growing limit converges at this score, to which a throttled request adds one.
const MAX_GROWING_SCORE: f64 = 24.0;
/// A converging limit grows again at this score.
const MAX_CONVERGING_SCORE: f64 = 16.0;
/// A growing limit that may not converge yet is divided by this instead.
const DECREASE_FACTOR: f64 = 4.0;
/// A success lowers the score of a growing limit by this, so it converges above 43% of throttling.
const GROWING_SCORE_DECREASE: f64 = 0.75;
/// This exceeds the retry rate of one call, such as the read of an object that always gets 503.
const GROWING_SCORE_DECREASE_PER_SECOND: f64 = 3.0;
/// A success lowers the score of a converging limit by this, so it grows again if over 22% of the
/// paced requests are throttled.
const CONVERGING_SCORE_DECREASE: f64 = 0.28;
/// The limit admits one request in this interval, however low it is.
const PACING_INTERVAL: Duration = Duration::from_millis(250);
/// The same for a queue that waits behind requests of a higher priority.
const LOW_PRIORITY_PACING_INTERVAL: Duration = Duration::from_secs(2);
/// After this time without throttling, the limit is removed.
const RECOVERY_DELAY: Duration = Duration::from_secs(10);
/// Only a higher rate shows whether the throttling that remains depends on the rate.
const MAX_CONVERGING_DURATION: Duration = Duration::from_secs(30);
/// The score after that duration, so that a few throttled requests confirm an overload.
const RETEST_SCORE: f64 = 20.0;
const QUEUE_COUNT: usize = 3;

pub(crate) struct AdaptiveLimit {
    state: Mutex<State>,
    /// Held by the first waiter of each queue. The lock is fair.
    queue_heads: [tokio::sync::Mutex<()>; QUEUE_COUNT],
    released: Notify,
}

struct State {
    limit: f64,
    /// When the limit began to converge. `None` while it grows.
    converging_since: Option<Instant>,
    /// A cumulative sum of the evidence for the other mode.
    score: f64,
    /// Until this time, a growing limit does not converge.
    grows_until: Instant,
    /// Whether the limit has last begun to converge at the end of a round.
    is_joint: bool,
    rounds: Rounds,
    in_flight_counts: [u32; QUEUE_COUNT],
    admission_times: [Instant; QUEUE_COUNT],
    succeeded_at: Instant,
    throttled_at: Instant,
    last_error: Option<StoreError>,
}

impl State {
    fn start_converging(&mut self, is_joint: bool) {
        (self.converging_since, self.is_joint) = (Some(Instant::now()), is_joint);
        (self.limit, self.score) = (1.0, 0.0);
    }

    /// Changes the mode or the limit, if the score demands it.
    fn apply_score(&mut self) {
        match self.converging_since {
            Some(_) if self.score >= MAX_CONVERGING_SCORE => {
                self.grows_until = self.rounds.find_retry_time(self.is_joint);
                (self.converging_since, self.limit, self.score) = (None, 1.0, 0.0);
            }
            None if self.score >= MAX_GROWING_SCORE && Instant::now() < self.grows_until => {
                let used = self.limit.min(self.in_flight_counts.iter().sum::<u32>().into());
                (self.limit, self.score) = ((used / DECREASE_FACTOR).max(1.0), 0.0);
            }
            None if self.score >= MAX_GROWING_SCORE => self.start_converging(false),
            _ => {}
        }
    }

    /// Admits a request of the queue at `index`, or returns the time at which pacing will.
    fn try_admit(&mut self, index: usize, has_earlier_waiter: bool) -> Result<(), Instant> {
        let mut due_at = self.admission_times[index] + LOW_PRIORITY_PACING_INTERVAL;
        let mut has_capacity = self.limit.is_infinite();
        if !has_earlier_waiter {
            let last_admitted_at = self.admission_times[..=index].iter().max();
            due_at = last_admitted_at.map_or(due_at, |&time| due_at.min(time + PACING_INTERVAL));
            let in_flight_count: u32 = self.in_flight_counts[..=index].iter().sum();
            has_capacity = f64::from(in_flight_count + 1) <= self.limit;
        }
        let now = Instant::now();
        if !has_capacity && now < due_at {
            return Err(due_at.min(now + PACING_INTERVAL));
        }
        self.in_flight_counts[index] += 1;
        self.admission_times[index] = now;
        Ok(())
    }
}

/// One admitted request.
pub(crate) struct AdaptivePermit<'a> {
    limit: &'a AdaptiveLimit,
    queue_index: usize,
    admitted_at: Instant,
    /// Whether the limit was below one request.
    is_paced: bool,
}

impl AdaptiveLimit {
    /// `wall_time` aligns the rounds with those of other machines.
    pub fn new(wall_time: Duration) -> Self {
        let now = Instant::now();
        let state = State {
            limit: f64::INFINITY,
            converging_since: None,
            score: 0.0,
            grows_until: now,
            is_joint: false,
            rounds: Rounds::new(wall_time),
            in_flight_counts: [0; QUEUE_COUNT],
            admission_times: [now; QUEUE_COUNT],
            succeeded_at: now,
            throttled_at: now,
            last_error: None,
        };
        Self { state: Mutex::new(state), queue_heads: Default::default(), released: Notify::new() }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        if state.rounds.end_round_if_due()
            && state.converging_since.is_none()
            && Instant::now() >= state.grows_until
        {
            state.start_converging(true);
        }
        if state.throttled_at.elapsed() >= RECOVERY_DELAY {
            (state.limit, state.converging_since, state.score) = (f64::INFINITY, None, 0.0);
        }
        if state.converging_since.take_if(|at| at.elapsed() >= MAX_CONVERGING_DURATION).is_some() {
            (state.limit, state.score) = (state.limit.max(1.0), RETEST_SCORE);
        }
        state
    }

    /// Waits for the requests of `priority` and of higher ones, and not for those of lower ones.
    pub async fn acquire(&self, priority: Priority) -> AdaptivePermit<'_> {
        let queue_index = match priority {
            Priority::Control | Priority::Foreground => 0,
            Priority::Scan => 1,
            Priority::Background => 2,
        };
        let has_waiter = |head: &tokio::sync::Mutex<()>| head.try_lock().is_err();
        let _queue_head = match self.queue_heads[queue_index].try_lock() {
            Ok(guard) => guard,
            Err(_) => self.queue_heads[queue_index].lock().await,
        };
        loop {
            let released = pin!(self.released.notified());
            let has_earlier_waiter = self.queue_heads[..queue_index].iter().any(has_waiter);
            let due_at = {
                let mut state = self.lock_state();
                let Err(due_at) = state.try_admit(queue_index, has_earlier_waiter) else {
                    let (admitted_at, is_paced) = (Instant::now(), state.limit < 1.0);
                    return AdaptivePermit { limit: self, queue_index, admitted_at, is_paced };
                };
                due_at
            };
            timeout_at(due_at, released).await.unwrap_or(());
        }
    }

    /// Whether the store is overloaded, so that a duplicate request would take another's share.
    pub fn is_converging(&self) -> bool {
        self.lock_state().converging_since.is_some()
    }

    /// Returns the last error if every request of the last `interval` was throttled.
    pub fn find_total_throttling(&self, interval: Duration) -> Option<StoreError> {
        let state = self.state.lock();
        let is_total =
            state.succeeded_at.elapsed() >= interval && state.throttled_at.elapsed() < interval;
        state.last_error.clone().filter(|_| is_total)
    }
}

impl AdaptivePermit<'_> {
    /// Records that the store has processed the request.
    pub fn record_success(&self) {
        let mut state = self.limit.lock_state();
        let (increase, score_decrease) = match state.converging_since {
            None => (1.0, GROWING_SCORE_DECREASE),
            // A lower limit rises by a larger fraction, so that the daemons reach equal shares.
            Some(_) => (0.05 + 0.4 / (4.0 + state.limit), CONVERGING_SCORE_DECREASE),
        };
        state.limit += increase;
        state.score = (state.score - score_decrease).max(0.0);
        state.succeeded_at = Instant::now();
        state.rounds.record_reply(false);
    }

    pub fn record_throttling(&self, error: &StoreError) {
        let (mut state, now) = (self.limit.lock_state(), Instant::now());
        let elapsed = now - std::mem::replace(&mut state.throttled_at, now);
        state.last_error = Some(error.clone());
        state.rounds.record_reply(true);
        match state.converging_since {
            None => {
                let decrease = elapsed.as_secs_f64() * GROWING_SCORE_DECREASE_PER_SECOND;
                state.score = (state.score - decrease).max(0.0) + 1.0;
            }
            Some(since) if self.admitted_at > since => {
                state.score += f64::from(self.is_paced);
                state.limit = (state.limit - 1.0).max(0.0);
            }
            Some(_) => {}
        }
        state.apply_score();
    }
}

impl Drop for AdaptivePermit<'_> {
    fn drop(&mut self) {
        self.limit.state.lock().in_flight_counts[self.queue_index] -= 1;
        self.limit.released.notify_waiters();
    }
}
