//! The fixed limits of one class of requests: its concurrency, and its budget of duplicates.

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::connection_limit::{RequestAccount, RequestPermit};

/// On a full link every request is slow, and hedging them all would halve the throughput.
const SUCCESSES_PER_HEDGE: usize = 20;
const MAX_HEDGE_CREDIT: usize = 8 * SUCCESSES_PER_HEDGE;
/// The limit on credit that useful hedges earn. A hedge that answers before its original request
/// earns credit for two more, so that a pool with many dead connections recovers quickly.
const MAX_REFUNDED_HEDGE_CREDIT: usize = 64 * SUCCESSES_PER_HEDGE;

pub(crate) type LimiterPermit<'a> = (SemaphorePermit<'a>, RequestPermit<'a>);

pub(crate) struct Limiter {
    semaphore: Semaphore,
    requests: RequestAccount,
    hedge_credit: Mutex<usize>,
}

impl Limiter {
    pub fn new(max_request_count: usize, requests: RequestAccount) -> Self {
        let semaphore = Semaphore::new(max_request_count);
        Self { semaphore, requests, hedge_credit: Mutex::new(MAX_HEDGE_CREDIT) }
    }

    pub async fn acquire(&self) -> LimiterPermit<'_> {
        let permit = self.semaphore.acquire().await.expect("the semaphore is never closed");
        (permit, self.requests.acquire_permit().await)
    }

    /// Admits a duplicate request, if the budget has one and a connection is left.
    pub fn try_admit_hedge(&self) -> Option<RequestPermit<'_>> {
        // Dropping an unused permit wakes every waiting request, so the budget is checked first.
        if *self.hedge_credit.lock() < SUCCESSES_PER_HEDGE {
            return None;
        }
        self.requests.try_acquire_permit().filter(|_| self.try_hedge())
    }

    /// Takes a duplicate request from the budget, if there is one.
    pub fn try_hedge(&self) -> bool {
        let mut credit = self.hedge_credit.lock();
        credit.checked_sub(SUCCESSES_PER_HEDGE).map(|remainder| *credit = remainder).is_some()
    }

    /// Adds one duplicate request to the budget, unless it is full.
    pub fn grant_hedge(&self) {
        self.add_credit(SUCCESSES_PER_HEDGE, MAX_HEDGE_CREDIT);
    }

    /// Records that a duplicate was answered while the original request made no progress.
    pub fn record_useful_hedge(&self) {
        self.add_credit(2 * SUCCESSES_PER_HEDGE, MAX_REFUNDED_HEDGE_CREDIT);
    }

    pub fn record_success(&self) {
        self.add_credit(1, MAX_HEDGE_CREDIT);
    }

    fn add_credit(&self, increase: usize, max_credit: usize) {
        let mut credit = self.hedge_credit.lock();
        *credit += increase.min(max_credit.saturating_sub(*credit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_hedges_to_a_share_of_successes() {
        let limiter = Limiter::new(8, RequestAccount::default());
        assert_eq!((0..100).filter(|_| limiter.try_hedge()).count(), 8);
        (0..40).for_each(|_| limiter.record_success());
        assert_eq!((0..100).filter(|_| limiter.try_hedge()).count(), 2);
    }
}
