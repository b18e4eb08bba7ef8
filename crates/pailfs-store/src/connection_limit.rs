//! Keeps the process's connections to the store within the file descriptors that are left for them.
//!
//! Each volume has two reserved connections, for a data request and a control request, so that stalled
//! volumes block no other. Its further data requests and all duplicates use the shared connections.
//! Any of them may take the first half. Another quarter is divided equally among the accounts that
//! have requests, and the last is for each account's first request. Overlapping control requests need
//! no permit: a queue of polls would make readers stale, and hide an outage.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use tokio::sync::Notify;

static CONNECTION_COUNT: AtomicU64 = AtomicU64::new(0);
static USAGE: Mutex<Usage> = Mutex::new(Usage {
    reserved_connection_count: 0,
    shared_connection_count: u64::MAX,
    request_count: 0,
    account_count: 0,
});
static REQUEST_END: Notify = Notify::const_new();

struct Usage {
    reserved_connection_count: u64,
    shared_connection_count: u64,
    /// The number of requests on shared connections.
    request_count: u64,
    /// The number of accounts that have a request.
    account_count: u64,
}

impl Usage {
    /// Returns the number of open connections beyond the reserved ones, including the idle ones.
    fn count_unreserved_connections(&self) -> u64 {
        CONNECTION_COUNT.load(SeqCst).saturating_sub(self.reserved_connection_count)
    }

    /// Whether an account that has `own_count` requests may take a shared connection.
    fn has_shared_connection(&self, own_count: u64) -> bool {
        let max_count = self.shared_connection_count;
        if own_count == 0 {
            return self.request_count < max_count;
        }
        self.request_count < max_count / 2
            || own_count < max_count / 4 / self.account_count
                && self.request_count < max_count / 4 * 3
    }
}

/// Sets how many connections the process's stores should have open. By default there is no limit.
pub fn set_max_connection_count(reserved_count: u64, shared_count: u64) {
    let mut usage = USAGE.lock();
    (usage.reserved_connection_count, usage.shared_connection_count) =
        (reserved_count, shared_count);
}

/// Returns the lowest number of shared connections that fits the open ones, and under which the
/// requests in flight would have been admitted.
pub fn count_required_connections() -> u64 {
    let usage = USAGE.lock();
    usage.count_unreserved_connections().max(2 * usage.request_count)
}

pub(crate) fn has_excess_connections() -> bool {
    let usage = USAGE.lock();
    usage.count_unreserved_connections() > usage.shared_connection_count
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

/// The requests of one class of one volume. Its counts change only under the lock of [`USAGE`].
#[derive(Default)]
pub(crate) struct RequestAccount {
    own_count: AtomicU64,
    /// The requests of all accounts that use the same reserved connection.
    volume_count: Arc<AtomicU64>,
    /// Held by the first waiting request, so that the end of a request wakes only that one.
    queue_head: tokio::sync::Mutex<()>,
}

/// Counts one request until it is dropped.
pub(crate) struct RequestPermit<'a>(&'a RequestAccount);

impl RequestAccount {
    /// Returns an account for duplicates, whose original request has the reserved connection.
    pub fn create_for_duplicates() -> Self {
        Self { volume_count: Arc::new(AtomicU64::new(1)), ..Self::default() }
    }

    /// Returns an account for another class of the same volume.
    pub fn create_sibling(&self) -> Self {
        Self { volume_count: self.volume_count.clone(), ..Self::default() }
    }

    /// Waits until [`Self::try_acquire_permit`] succeeds.
    pub async fn acquire_permit(&self) -> RequestPermit<'_> {
        if let Some(permit) = self.try_acquire_permit() {
            return permit;
        }
        let _queue_head = self.queue_head.lock().await;
        loop {
            let request_end = pin!(REQUEST_END.notified());
            if let Some(permit) = self.try_acquire_permit() {
                return permit;
            }
            request_end.await;
        }
    }

    /// Returns a permit if the volume's reserved connection is free, or a shared one is left.
    pub fn try_acquire_permit(&self) -> Option<RequestPermit<'_>> {
        let mut usage = USAGE.lock();
        let (own_count, is_shared) =
            (self.own_count.load(SeqCst), self.volume_count.load(SeqCst) > 0);
        (!is_shared || usage.has_shared_connection(own_count)).then(|| {
            self.own_count.fetch_add(1, SeqCst);
            self.volume_count.fetch_add(1, SeqCst);
            usage.request_count += u64::from(is_shared);
            usage.account_count += u64::from(own_count == 0);
            RequestPermit(self)
        })
    }
}

impl Drop for RequestPermit<'_> {
    fn drop(&mut self) {
        let mut usage = USAGE.lock();
        usage.request_count -= u64::from(self.0.volume_count.fetch_sub(1, SeqCst) > 1);
        usage.account_count -= u64::from(self.0.own_count.fetch_sub(1, SeqCst) == 1);
        drop(usage);
        REQUEST_END.notify_waiters();
    }
}
