//! Reads of a snapshot whose lease has ended, as in a long outage. See journal/long-outages.md.
//!
//! Invariants:
//!
//! - A lease protects objects from deletion, and has no part in their identity. The manifest has the
//!   hash of each table, and a table that of each chunk. So such a read returns the snapshot's bytes
//!   or an error.
//! - A store that refuses this process's reads ends its access, when the lease ends at the latest.
//!   A later outage does not restore it.
//! - A read that no cache can serve does not wait for the end of an outage, once the reader's lease
//!   has ended.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::Snapshot;
use crate::Result;
use crate::lease::LeaseTerm;

/// How long a read without a lease waits for a peer, while the store is unreachable.
const UNCACHED_READ_TIMEOUT: Duration = Duration::from_secs(2);

impl Snapshot {
    /// Fails if the lease has ended, and the store refuses this process's reads.
    pub fn check_access(&self) -> Result<()> {
        self.check_lease().or_else(|expiry| {
            self.get_volume().store.find_poll_refusal().map_or(Ok(()), |_| Err(expiry))
        })
    }

    /// Returns this version with an ended lease. The result keeps its chunks from being swept out of
    /// the disk cache, and keeps nothing in the bucket.
    pub fn detach_from_lease(&self) -> Self {
        let term = self.get_lease_term().map(LeaseTerm::detach);
        Self::new_with_lease(self.get_volume(), self.get_manifest().clone(), &Arc::default(), term)
    }

    /// Runs `read`. If the lease has ended before it starts, it fails in an outage unless `is_cached`.
    /// A detached snapshot waits for as long as the lease that it was detached from is valid.
    pub(super) async fn limit_unleased_read<T>(
        &self,
        is_cached: impl Fn() -> bool,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Err(expiry) = self.check_lease() else { return read.await };
        let mut read = Box::pin(read);
        let may_wait = || self.get_lease_term().is_some_and(|term| term.has_valid_origin());
        loop {
            match timeout(UNCACHED_READ_TIMEOUT, &mut read).await {
                Ok(Err(error)) if error.is_outage() && may_wait() => return Err(error),
                Ok(result) => return result.or(Err(expiry)),
                Err(_) if self.get_volume().store.is_reachable() || may_wait() || is_cached() => {}
                Err(_) => return Err(expiry),
            }
        }
    }
}
