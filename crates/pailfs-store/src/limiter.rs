//! A concurrency limit that halves under throttling, and grows back with successes.
//!
//! Backoff alone does not protect polls and commits: every new data request starts with no
//! backoff, so a fleet of cold readers would keep the store's whole request budget in use.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

const MIN_LIMIT: usize = 2;
/// Throttled replies within this interval belong to the same burst, and halve the limit once.
const DECREASE_INTERVAL: Duration = Duration::from_millis(200);
/// The limit grows by about this much in each round trip.
const INCREASE_PER_ROUND_TRIP: usize = 2;
/// On a full link every request is slow, and hedging them all would halve the throughput.
const SUCCESSES_PER_HEDGE: usize = 20;
const MAX_HEDGE_CREDIT: usize = 8 * SUCCESSES_PER_HEDGE;
/// The limit on credit that useful hedges earn. A hedge that answers before its original request
/// earns credit for two more, so that a pool with many dead connections recovers quickly.
const MAX_REFUNDED_HEDGE_CREDIT: usize = 64 * SUCCESSES_PER_HEDGE;

pub(crate) struct Limiter {
    semaphore: Semaphore,
    max_limit: usize,
    state: Mutex<State>,
}

struct State {
    limit: usize,
    /// Permits that are in use and must be discarded on release, because the limit has dropped.
    excess_permits: usize,
    increase_credit: usize,
    decreased_at: Option<Duration>,
    hedge_credit: usize,
}

pub(crate) struct Permit<'a> {
    limiter: &'a Limiter,
    permit: Option<SemaphorePermit<'a>>,
}

impl Limiter {
    pub fn new(max_limit: usize) -> Self {
        let state = State {
            limit: max_limit,
            excess_permits: 0,
            increase_credit: 0,
            decreased_at: None,
            hedge_credit: MAX_HEDGE_CREDIT,
        };
        Self { semaphore: Semaphore::new(max_limit), max_limit, state: Mutex::new(state) }
    }

    pub async fn acquire(&self) -> Permit<'_> {
        Permit { limiter: self, permit: self.semaphore.acquire().await.ok() }
    }

    /// Takes a duplicate request from the budget, if there is one.
    pub fn try_hedge(&self) -> bool {
        let mut state = self.state.lock();
        let is_allowed = state.limit == self.max_limit && state.hedge_credit >= SUCCESSES_PER_HEDGE;
        if is_allowed {
            state.hedge_credit -= SUCCESSES_PER_HEDGE;
        }
        is_allowed
    }

    /// Adds one duplicate request to the budget, unless it is full.
    pub fn grant_hedge(&self) {
        let mut state = self.state.lock();
        let missing_credit = MAX_HEDGE_CREDIT.saturating_sub(state.hedge_credit);
        state.hedge_credit += missing_credit.min(SUCCESSES_PER_HEDGE);
    }

    /// Records that a duplicate was answered while the original request made no progress.
    pub fn record_useful_hedge(&self) {
        let mut state = self.state.lock();
        state.hedge_credit =
            (state.hedge_credit + 2 * SUCCESSES_PER_HEDGE).min(MAX_REFUNDED_HEDGE_CREDIT);
    }

    pub fn record_success(&self) {
        let mut state = self.state.lock();
        state.hedge_credit += usize::from(state.hedge_credit < MAX_HEDGE_CREDIT);
        if state.limit == self.max_limit {
            return;
        }
        state.increase_credit += INCREASE_PER_ROUND_TRIP;
        if state.increase_credit >= state.limit {
            state.increase_credit = 0;
            state.limit += 1;
            match state.excess_permits.checked_sub(1) {
                Some(excess_permits) => state.excess_permits = excess_permits,
                None => self.semaphore.add_permits(1),
            }
        }
    }

    /// Halves the concurrency in use, unless the request was sent before the last decrease.
    pub fn record_overload(&self, sent_at: Duration, now: Duration) {
        let mut state = self.state.lock();
        if state.decreased_at.is_some_and(|time| sent_at < time || now < time + DECREASE_INTERVAL) {
            return;
        }
        state.decreased_at = Some(now);
        let in_use = state.limit - self.semaphore.available_permits().min(state.limit);
        // An isolated error in light traffic must not slow down the next burst.
        let decrease = state.limit - (in_use / 2).max(state.limit / 8).max(MIN_LIMIT);
        state.limit -= decrease;
        state.excess_permits += decrease - self.semaphore.forget_permits(decrease);
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.limiter.state.lock();
        if let Some(permit) = self.permit.take()
            && state.excess_permits > 0
        {
            state.excess_permits -= 1;
            permit.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn halves_once_for_a_burst_and_recovers() {
        let limiter = Limiter::new(8);
        let permits = futures::future::join_all((0..8).map(|_| limiter.acquire())).await;
        limiter.record_overload(Duration::ZERO, Duration::from_millis(100));
        limiter.record_overload(Duration::ZERO, Duration::from_secs(1));
        drop(permits);
        assert_eq!(limiter.semaphore.available_permits(), 4);
        assert!(!limiter.try_hedge());
        (0..100).for_each(|_| limiter.record_success());
        assert_eq!(limiter.semaphore.available_permits(), 8);
    }

    #[test]
    fn limits_hedges_to_a_share_of_successes() {
        let limiter = Limiter::new(8);
        assert_eq!((0..100).filter(|_| limiter.try_hedge()).count(), 8);
        (0..40).for_each(|_| limiter.record_success());
        assert_eq!((0..100).filter(|_| limiter.try_hedge()).count(), 2);
    }
}
