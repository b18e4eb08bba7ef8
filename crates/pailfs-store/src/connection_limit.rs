//! Keeps the process's connections to the store within the file descriptors that are left for them.
//!
//! Data requests use at most half of them. The others are for control requests, duplicates, and the
//! connections that a pool opens for a request which then gets an idle one.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use tokio::sync::Notify;

static MAX_CONNECTION_COUNT: AtomicU64 = AtomicU64::new(u64::MAX);
static CONNECTION_COUNT: AtomicU64 = AtomicU64::new(0);
static REQUEST_COUNT: Mutex<u64> = Mutex::new(0);
static REQUEST_END: Notify = Notify::const_new();

/// Sets how many connections the process's stores should have open. By default there is no limit.
pub fn set_max_connection_count(max_count: u64) {
    MAX_CONNECTION_COUNT.store(max_count, SeqCst);
}

/// Returns the number of connections that the process's stores have open, including the idle ones.
pub fn count_connections() -> u64 {
    CONNECTION_COUNT.load(SeqCst)
}

pub(crate) fn has_excess_connections() -> bool {
    count_connections() > MAX_CONNECTION_COUNT.load(SeqCst)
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
    /// Waits until a connection is left. An account without a request never waits, so that the
    /// stalled requests of another account do not block it.
    pub async fn acquire_permit(&self) -> RequestPermit<'_> {
        loop {
            let request_end = pin!(REQUEST_END.notified());
            {
                let mut request_count = REQUEST_COUNT.lock();
                if self.0.load(SeqCst) == 0
                    || *request_count < MAX_CONNECTION_COUNT.load(SeqCst) / 2
                {
                    self.0.fetch_add(1, SeqCst);
                    *request_count += 1;
                    return RequestPermit(self);
                }
            }
            request_end.await;
        }
    }
}

impl Drop for RequestPermit<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, SeqCst);
        *REQUEST_COUNT.lock() -= 1;
        REQUEST_END.notify_waiters();
    }
}
