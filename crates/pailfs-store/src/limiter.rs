//! A concurrency limit that halves under throttling and grows back with successes.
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
    next_decrease_at: Duration,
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
            next_decrease_at: Duration::ZERO,
        };
        Self { semaphore: Semaphore::new(max_limit), max_limit, state: Mutex::new(state) }
    }

    pub async fn acquire(&self) -> Permit<'_> {
        Permit { limiter: self, permit: self.semaphore.acquire().await.ok() }
    }

    /// Whether the store has capacity for optional requests.
    pub fn has_spare_capacity(&self) -> bool {
        self.state.lock().limit == self.max_limit && self.semaphore.available_permits() > 0
    }

    pub fn record_success(&self) {
        let mut state = self.state.lock();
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

    pub fn record_throttling(&self, now: Duration) {
        let mut state = self.state.lock();
        if now < state.next_decrease_at {
            return;
        }
        state.next_decrease_at = now + DECREASE_INTERVAL;
        let decrease = state.limit - (state.limit / 2).max(MIN_LIMIT);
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
        limiter.record_throttling(Duration::ZERO);
        limiter.record_throttling(Duration::from_millis(1));
        drop(permits);
        assert_eq!(limiter.semaphore.available_permits(), 4);
        assert!(!limiter.has_spare_capacity());
        (0..100).for_each(|_| limiter.record_success());
        assert_eq!(limiter.semaphore.available_permits(), 8);
    }
}
