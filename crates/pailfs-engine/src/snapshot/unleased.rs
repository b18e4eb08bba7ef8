//! Reads of a snapshot whose lease has ended, as in a long outage. See journal/long-outages.md.
//!
//! Invariants:
//!
//! - A lease protects objects from deletion, and has no part in their identity. The manifest has the
//!   hash of each table, and a table that of each chunk. So such a read returns the snapshot's bytes
//!   or an error.
//! - A store that refuses this process's reads ends its access, when the lease ends at the latest.
//! - A read that no cache can serve does not wait for the end of an outage.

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
            if self.get_volume().store.is_read_rejected() { Err(expiry) } else { Ok(()) }
        })
    }

    /// Returns this version with an ended lease. The result keeps its chunks from being swept out of
    /// the disk cache, and keeps nothing in the bucket.
    pub fn detach_from_lease(&self) -> Self {
        let (volume, duration) = (self.get_volume(), self.get_lease_duration());
        let term = LeaseTerm::start(volume, self.get_lease_id(), volume.get_time(), duration);
        term.limit_end(Duration::ZERO);
        if self.get_lease_term().is_some_and(|own_term| own_term.is_released()) {
            term.record_release();
        }
        Self::new_with_lease(volume, self.get_manifest().clone(), &Arc::default(), Some(term))
    }

    /// Runs `read`. If the lease has ended before it starts, it fails in an outage unless `is_cached`.
    pub(super) async fn limit_unleased_read<T>(
        &self,
        is_cached: impl Fn() -> bool,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Err(expiry) = self.check_lease() else { return read.await };
        let mut read = Box::pin(read);
        loop {
            match timeout(UNCACHED_READ_TIMEOUT, &mut read).await {
                Ok(result) => return result.or(Err(expiry)),
                Err(_) if self.get_volume().store.is_reachable() || is_cached() => {}
                Err(_) => return Err(expiry),
            }
        }
    }
}
