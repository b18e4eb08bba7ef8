//! Keeps the process's connections to the store within the file descriptors that are left for them.
//!
//! Data requests and their duplicates compete for half of them. Another quarter is divided equally
//! among the accounts that have requests, so that stalled volumes leave a share to a healthy one. The
//! rest is for control requests, and the connections that a pool opens for a request which then gets
//! an idle one.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use tokio::sync::Notify;

static MAX_CONNECTION_COUNT: AtomicU64 = AtomicU64::new(u64::MAX);
static CONNECTION_COUNT: AtomicU64 = AtomicU64::new(0);
static USAGE: Mutex<Usage> = Mutex::new(Usage { request_count: 0, account_count: 0 });
static REQUEST_END: Notify = Notify::const_new();

struct Usage {
    request_count: u64,
    /// The number of accounts that have a request.
    account_count: u64,
}

/// Sets how many connections the process's stores should have open. By default there is no limit.
pub fn set_max_connection_count(max_count: u64) {
    MAX_CONNECTION_COUNT.store(max_count, SeqCst);
}

/// Returns the lowest limit that fits the open connections, including the idle ones, and under which
/// the data requests in flight would have been admitted.
pub fn count_required_connections() -> u64 {
    CONNECTION_COUNT.load(SeqCst).max(2 * USAGE.lock().request_count)
}

pub(crate) fn has_excess_connections() -> bool {
    CONNECTION_COUNT.load(SeqCst) > MAX_CONNECTION_COUNT.load(SeqCst)
}

/// Counts one connection until it is dropped.
pub(crate) struct ConnectionGuard(());

impl ConnectionGuard {
    pub fn new() -> Self {
        CONNECTION_COUNT.fetch_add(1, SeqCst);
        Self(())
    }
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        CONNECTION_COUNT.fetch_sub(1, SeqCst);
    }
}

/// The data requests of one class of one volume.
#[derive(Default)]
pub(crate) struct RequestAccount(AtomicU64);

/// Counts one data request until it is dropped.
pub(crate) struct RequestPermit<'a>(&'a RequestAccount);

impl RequestAccount {
    /// Waits until [`Self::try_acquire_permit`] succeeds.
    pub async fn acquire_permit(&self) -> RequestPermit<'_> {
        loop {
            let request_end = pin!(REQUEST_END.notified());
            if let Some(permit) = self.try_acquire_permit() {
                return permit;
            }
            request_end.await;
        }
    }

    /// Returns a permit if a connection is left, or if the account is below its share. An account
    /// without a request always gets one, so that other accounts' stalled requests do not block it.
    pub fn try_acquire_permit(&self) -> Option<RequestPermit<'_>> {
        let mut usage = USAGE.lock();
        let (own_count, max_count) = (self.0.load(SeqCst), MAX_CONNECTION_COUNT.load(SeqCst));
        let has_capacity = own_count == 0
            || usage.request_count < max_count / 2
            || own_count < max_count / 4 / usage.account_count
                && usage.request_count < max_count / 4 * 3;
        has_capacity.then(|| {
            self.0.fetch_add(1, SeqCst);
            usage.request_count += 1;
            usage.account_count += u64::from(own_count == 0);
            RequestPermit(self)
        })
    }
}

impl Drop for RequestPermit<'_> {
    fn drop(&mut self) {
        let mut usage = USAGE.lock();
        usage.request_count -= 1;
        usage.account_count -= u64::from(self.0.0.fetch_sub(1, SeqCst) == 1);
        drop(usage);
        REQUEST_END.notify_waiters();
    }
}
