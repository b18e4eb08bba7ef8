//! Divides a number of bytes among volumes, so that a stalled volume blocks no other.
//!
//! A volume may take bytes if one of these holds:
//! - The total stays within the capacity.
//! - It stays within its equal share, and leaves at least as much as it holds of the overdraft, which is
//!   half the capacity. So each further stalled volume only halves what the next one can take.
//! - It holds nothing. So each volume always has one request in progress.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;

const OVERDRAFT_DIVISOR: u64 = 2;

pub(crate) struct FairBudget {
    capacity_bytes: u64,
    usage: Mutex<Usage>,
    release: Notify,
}

#[derive(Default)]
struct Usage {
    total_bytes: u64,
    /// The number of accounts that hold bytes.
    holder_count: u64,
}

/// One volume's use of a [`FairBudget`].
pub(crate) struct BudgetAccount {
    budget: Arc<FairBudget>,
    /// Changed only under the lock of [`FairBudget::usage`].
    held_bytes: AtomicU64,
}

/// Returns its bytes when it is dropped.
pub(crate) struct BudgetPermit {
    account: Arc<BudgetAccount>,
    byte_count: u64,
}

impl FairBudget {
    pub fn new(capacity_bytes: u64) -> Arc<Self> {
        Arc::new(Self { capacity_bytes, usage: Mutex::default(), release: Notify::new() })
    }

    pub fn open_account(self: &Arc<Self>) -> Arc<BudgetAccount> {
        Arc::new(BudgetAccount { budget: self.clone(), held_bytes: AtomicU64::new(0) })
    }
}

impl BudgetAccount {
    pub fn get_capacity(&self) -> u64 {
        self.budget.capacity_bytes
    }

    pub fn try_acquire_bytes(self: &Arc<Self>, byte_count: u64) -> Option<BudgetPermit> {
        let (mut usage, capacity_bytes) = (self.budget.usage.lock(), self.budget.capacity_bytes);
        let (held_bytes, total_bytes) =
            (self.held_bytes.load(Relaxed), usage.total_bytes + byte_count);
        let is_allowed = held_bytes == 0
            || total_bytes <= capacity_bytes
            || (held_bytes + byte_count <= capacity_bytes / usage.holder_count
                && total_bytes + held_bytes + byte_count
                    <= capacity_bytes + capacity_bytes / OVERDRAFT_DIVISOR);
        is_allowed.then(|| {
            self.set_held_bytes(&mut usage, held_bytes + byte_count);
            BudgetPermit { account: self.clone(), byte_count }
        })
    }

    pub async fn acquire_bytes(self: &Arc<Self>, byte_count: u64) -> BudgetPermit {
        loop {
            let release = pin!(self.budget.release.notified());
            match self.try_acquire_bytes(byte_count) {
                Some(permit) => return permit,
                None => release.await,
            }
        }
    }

    fn set_held_bytes(&self, usage: &mut Usage, held_bytes: u64) {
        let previous_bytes = self.held_bytes.swap(held_bytes, Relaxed);
        usage.total_bytes = usage.total_bytes + held_bytes - previous_bytes;
        usage.holder_count =
            usage.holder_count + u64::from(held_bytes > 0) - u64::from(previous_bytes > 0);
    }
}

impl BudgetPermit {
    /// Returns all but `byte_count` of the permit's bytes.
    pub fn shrink_to(&mut self, byte_count: u64) {
        let released_bytes = std::mem::replace(&mut self.byte_count, byte_count) - byte_count;
        let (account, mut usage) = (&self.account, self.account.budget.usage.lock());
        account.set_held_bytes(&mut usage, account.held_bytes.load(Relaxed) - released_bytes);
        drop(usage);
        account.budget.release.notify_waiters();
    }
}

impl Drop for BudgetPermit {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn acquire_all(account: &Arc<BudgetAccount>) -> Vec<BudgetPermit> {
        std::iter::from_fn(|| account.try_acquire_bytes(5)).collect()
    }

    #[test]
    fn an_account_that_holds_the_whole_budget_blocks_no_other() {
        let budget = FairBudget::new(160);
        let permits = [(); 7].map(|()| acquire_all(&budget.open_account()));
        assert_eq!(permits.each_ref().map(Vec::len), [32, 8, 4, 2, 1, 1, 1]);
        drop(permits);
        assert_eq!(acquire_all(&budget.open_account()).len(), 32);
    }

    #[test]
    fn a_large_first_request_waits_for_no_other_account() {
        let budget = FairBudget::new(4 << 20);
        let try_acquire = |_| budget.open_account().try_acquire_bytes(2 << 20);
        let permits = Vec::from_iter((0..100).filter_map(try_acquire));
        assert_eq!(permits.len(), 100);
    }

    #[test]
    fn a_release_ends_a_wait() {
        let account = FairBudget::new(10).open_account();
        let mut permits = acquire_all(&account);
        let mut wait = pin!(account.acquire_bytes(4));
        assert!(wait.as_mut().now_or_never().is_none());
        permits[0].shrink_to(1);
        assert!(wait.now_or_never().is_some());
    }
}
