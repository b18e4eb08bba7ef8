//! Repeats an open whose requests fail fast, so that a passing fault of the store does not end it.

use std::time::Duration;

use pailfs_store::StoreError;
use tokio::time::{Instant, sleep};

use crate::Error;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Repeats `open` for up to `timeout`, while it fails with an error that `is_transient` accepts.
pub async fn retry_open<T, E, F: Future<Output = Result<T, E>>>(
    timeout: Duration,
    is_transient: impl Fn(&E) -> bool,
    open: impl Fn() -> F,
) -> Result<T, E> {
    let started_at = Instant::now();
    loop {
        match open().await {
            Err(error) if is_transient(&error) && started_at.elapsed() < timeout => {}
            result => return result,
        }
        sleep(RETRY_INTERVAL).await;
    }
}

impl Error {
    /// Whether a later attempt can succeed in a process whose settings have worked before.
    pub fn is_transient(&self) -> bool {
        use Error::{LeaseNotRenewed, LeaseRejected, Store};
        self.is_outage()
            || matches!(
                self,
                Store(StoreError::Rejected(_)) | LeaseRejected(_) | LeaseNotRenewed(_)
            )
    }
}
