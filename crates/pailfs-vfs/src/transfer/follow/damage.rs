//! Finding the objects that a replica has lost, while its source can still replace them.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use pailfs_engine::{Error, Result, Writer};
use tokio::time::sleep;

const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// A check lists every object and scans the index, so a large replica spends only this fraction of its time
/// on them.
const CHECK_TIME_DIVISOR: u32 = 100;

/// Compares the replica's index with a listing of its objects. It downloads no chunk.
#[derive(Default)]
pub(super) struct DamageMonitor {
    is_damaged: AtomicBool,
}

impl DamageMonitor {
    /// Runs beside the copies, and never ends the session: a failed check is repeated.
    pub async fn check_periodically(&self, writer: &Writer) -> Result<Infallible> {
        let mut interval = MIN_CHECK_INTERVAL;
        loop {
            sleep(interval).await;
            let started_at = writer.get_volume().get_time();
            let damage = match writer.get_snapshot().find_incomplete_logs().await {
                Ok(ids) => (!ids.is_empty())
                    .then(|| format!("{} objects are missing or truncated", ids.len())),
                Err(error @ Error::Corrupt { .. }) => Some(error.to_string()),
                Err(error) => {
                    tracing::warn!(%error, "cannot check the replica for damage");
                    interval = MIN_CHECK_INTERVAL;
                    continue;
                }
            };
            if let Some(damage) = damage {
                tracing::warn!("the replica is damaged, and is repaired from its source: {damage}");
                self.is_damaged.store(true, SeqCst);
            }
            let duration = writer.get_volume().get_time() - started_at;
            interval = MIN_CHECK_INTERVAL.max(duration * CHECK_TIME_DIVISOR);
        }
    }

    /// Returns whether a check has found damage since the last call.
    pub fn take_report(&self) -> bool {
        self.is_damaged.swap(false, SeqCst)
    }
}
