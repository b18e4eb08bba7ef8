//! Whether the store throttles writes. It limits them separately, so a reader's polls do not show that.

use std::sync::{Arc, Weak};
use std::time::Duration;

use pailfs_store::RetryPolicy;
use tokio::time::timeout;

use super::Reader;
use super::poller::Poller;

/// A write without a reply in this time is no evidence of throttling.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Tests the store by renewing a reader's lease, which is all that a reader may write.
pub struct WriteProbe(Weak<Poller>);

impl Reader {
    /// Sends no request.
    pub fn create_write_probe(&self) -> WriteProbe {
        WriteProbe(Arc::downgrade(&self.0))
    }
}

impl WriteProbe {
    /// Returns false for a reader without a lease, which cannot tell.
    pub async fn detect_throttling(&self) -> bool {
        let poller = self.0.upgrade().filter(|poller| poller.volume.options.has_reader_lease);
        let Some(poller) = poller else { return false };
        let store = poller.volume.store.with_retry_policy(RetryPolicy::persist_for(Duration::ZERO));
        let throttled_count = store.get_metrics().throttled_requests;
        drop(timeout(PROBE_TIMEOUT, poller.lease.store_record(&store)).await);
        store.get_metrics().throttled_requests > throttled_count
    }
}
