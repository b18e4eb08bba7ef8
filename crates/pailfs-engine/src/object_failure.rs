//! Distinguishing the failure of one object from an outage of the store.

use std::time::Duration;

use futures::future::{Either, select};
use tokio::time::{sleep, timeout};

use crate::keys::MANIFEST_KEY;
use crate::{Error, Result, Volume};

/// How often the manifest is read while another read is pending.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A read of the manifest that takes longer has needed a retry, or shows an overloaded store.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// After this many consecutive answers, a pending read counts as failed. MinIO throttles each read of a
/// damaged object.
const MAX_PROBE_COUNT: u32 = 10;

impl Volume {
    async fn is_store_responding(&self) -> bool {
        matches!(timeout(PROBE_TIMEOUT, self.store.get(MANIFEST_KEY)).await, Ok(Ok(_)))
    }

    async fn wait_for_consecutive_probes(&self) {
        let mut probe_count = 0;
        while probe_count < MAX_PROBE_COUNT {
            sleep(PROBE_INTERVAL).await;
            probe_count = if self.is_store_responding().await { probe_count + 1 } else { 0 };
        }
    }

    /// Runs `read`, which needs the object `key`. The inner error is that of an object which is damaged,
    /// or fails while the store returns the manifest. The outer one is any other, such as an outage.
    pub async fn isolate_object_failure<T>(
        &self,
        key: &str,
        read: impl Future<Output = Result<T>>,
    ) -> Result<Result<T>> {
        match select(Box::pin(read), Box::pin(self.wait_for_consecutive_probes())).await {
            Either::Left((Err(error @ Error::Corrupt { .. }), _)) => Ok(Err(error)),
            Either::Left((Err(error @ Error::Store(_)), _)) => {
                if self.is_store_responding().await {
                    Ok(Err(error))
                } else {
                    Err(error)
                }
            }
            Either::Left((result, _)) => result.map(Ok),
            Either::Right(_) => {
                let duration = PROBE_INTERVAL * MAX_PROBE_COUNT;
                let cause = format!("the store has returned only other objects for {duration:?}");
                Ok(Err(Error::corrupt(key, cause)))
            }
        }
    }
}
