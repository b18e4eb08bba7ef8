//! Lets the volumes of one bucket share what a probe has found out about its store.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{Result, Store};

/// The server behind an endpoint can be replaced.
const RESULT_LIFETIME: Duration = Duration::from_secs(60 * 60);
/// Another volume's probe can be throttled or stalled, which must not block this volume.
const OTHER_PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// The results of the probes that have succeeded. A failure can be one volume's, and is not kept.
#[derive(Default)]
pub(crate) struct BucketProbes {
    omits_etag_quotes: SharedResult,
    accepts_match_of_missing_key: SharedResult,
}

#[derive(Default)]
struct SharedResult {
    result: Mutex<Option<(bool, Instant)>>,
    running_probe: tokio::sync::Mutex<()>,
}

impl SharedResult {
    fn get_result(&self) -> Option<bool> {
        let (result, probed_at) = (*self.result.lock())?;
        (probed_at.elapsed() < RESULT_LIFETIME).then_some(result)
    }

    async fn get_or_probe(&self, probe: impl Future<Output = Result<bool>>) -> Result<bool> {
        let _guard = timeout(OTHER_PROBE_TIMEOUT, self.running_probe.lock()).await;
        if let Some(result) = self.get_result() {
            return Ok(result);
        }
        let result = probe.await?;
        *self.result.lock() = Some((result, Instant::now()));
        Ok(result)
    }
}

impl Store {
    /// Like [`Self::probe_conditional_writes`], unless the bucket has recently passed that probe.
    pub async fn check_conditional_writes(&self) -> Result<()> {
        let probe = async {
            self.probe_conditional_writes().await.map(|()| self.backend.omits_etag_quotes())
        };
        let Some(probes) = &self.bucket_probes else { return probe.await.map(drop) };
        let omits_quotes = probes.omits_etag_quotes.get_or_probe(Box::pin(probe)).await?;
        self.backend.set_omits_etag_quotes(omits_quotes);
        Ok(())
    }

    /// Whether the store applies a PUT with `If-Match` to a key that does not exist.
    pub async fn accepts_match_of_missing_key(&self) -> Result<bool> {
        let probe = Box::pin(self.probe_match_of_missing_key());
        match &self.bucket_probes {
            Some(probes) => probes.accepts_match_of_missing_key.get_or_probe(probe).await,
            None => probe.await,
        }
    }
}
