//! Detects an outage that keeps a restarted daemon from opening a volume, so that its reader can answer
//! from the version that it has open.

use std::future::{pending, ready};
use std::time::Duration;

use futures::{StreamExt, stream};
use pailfs_client::opening::PENDING_INTERVAL;
use pailfs_engine::{MANIFEST_KEY, Volume};
use pailfs_store::{MIN_OUTAGE_DURATION, RetryPolicy};
use parking_lot::Mutex;
use tokio::time::sleep;

/// A request to a silent store ends before this many further ones are due.
const MAX_PROBE_COUNT: usize = 20;

/// Has the time at which the last failed request of an outage was sent.
pub struct OutageProbe {
    is_enabled: bool,
    failed_request_time: Mutex<Option<Duration>>,
}

impl OutageProbe {
    pub fn new(is_enabled: bool) -> Self {
        Self { is_enabled, failed_request_time: Mutex::default() }
    }

    /// Returns the value of a [`pailfs_client::opening::OpenReply::Outage`].
    pub fn find_outage(&self) -> Option<Duration> {
        *self.failed_request_time.lock()
    }

    /// Runs `open`, and sends a probe each second until the store's first reply. That can be a refusal,
    /// which a later outage must not undo.
    pub async fn run_open<T>(&self, volume: &Volume, open: impl Future<Output = T>) -> T {
        let store = &volume.get_store().with_retry_policy(RetryPolicy::persist_for(Duration::ZERO));
        let lacks_reply = || store.get_last_reply_time().is_zero();
        let send_probe = |()| async move {
            let sent_at = volume.get_time();
            if store.get(MANIFEST_KEY).await.is_err_and(|error| error.is_outage_evidence())
                && lacks_reply()
                && store.get_failure_duration() >= MIN_OUTAGE_DURATION
            {
                let mut time = self.failed_request_time.lock();
                *time = time.max(Some(sent_at));
            }
        };
        let send_probes = async {
            let ticks = stream::repeat(PENDING_INTERVAL).then(sleep);
            let ticks = ticks.take_while(|()| ready(self.is_enabled && lacks_reply()));
            ticks.for_each_concurrent(MAX_PROBE_COUNT, send_probe).await;
            pending().await
        };
        tokio::select! {
            output = open => output,
            output = Box::pin(send_probes) => output,
        }
    }
}
