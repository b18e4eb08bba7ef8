//! Distinguishing the failure of one object from an outage of the store.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use pailfs_store::{FailureKind, RetryPolicy};
use tokio::time::{sleep, timeout};

use crate::keys::{
    HEARTBEAT_KEY, HISTORY_SUMMARY_KEY, MANIFEST_KEY, OWNER_KEY, SNAPSHOT_SUMMARY_KEY,
};
use crate::{Error, Result, Volume};

/// How often the manifest is read while another read is pending.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A read of the manifest that takes longer has needed a retry, or shows an overloaded store.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// After this many consecutive answers, a pending read counts as failed. MinIO throttles each read of a
/// damaged object.
const MAX_PROBE_COUNT: u32 = 10;
/// The records that count as absent if their bytes are damaged, and that a writer stores again.
const REPLACEABLE_KEYS: [&str; 4] =
    [HISTORY_SUMMARY_KEY, OWNER_KEY, SNAPSHOT_SUMMARY_KEY, HEARTBEAT_KEY];

impl Volume {
    /// Whether the store keeps reporting that too few of its drives have `key`, while it returns the manifest.
    async fn is_object_unreadable(&self, key: &str) -> bool {
        let policy = RetryPolicy { timeout: Duration::ZERO, ..RetryPolicy::FAIL_FAST };
        let store = self.store.with_retry_policy(policy);
        for _ in 0..MAX_PROBE_COUNT {
            let reply = timeout(PROBE_TIMEOUT * 5, store.get(key)).await;
            let kind = reply.ok().and_then(|result| result.err()?.get_failure_kind());
            if kind != Some(FailureKind::NotReady) || !self.is_store_responding().await {
                return false;
            }
            sleep(PROBE_INTERVAL).await;
        }
        true
    }

    /// Deletes the replaceable records that are damaged on the store's drives, and returns their keys.
    /// A throttled one stays. The history's summary and the owner record can show a rollback, so for them
    /// the call fails if the manifest is lost, or if the last writer's heartbeat shows a rollback.
    pub async fn delete_unreadable_records(&self) -> Result<BTreeSet<String>> {
        let check_key =
            async |key: &str| self.is_object_unreadable(key).await.then(|| key.to_owned());
        let keys =
            Vec::from_iter(join_all(REPLACEABLE_KEYS.map(check_key)).await.into_iter().flatten());
        if keys.iter().any(|key| key == HISTORY_SUMMARY_KEY || key == OWNER_KEY) {
            self.check_heartbeat(&self.read_manifest().await?.0).await??;
        }
        self.store.delete(&keys).await?;
        Ok(BTreeSet::from_iter(keys))
    }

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
