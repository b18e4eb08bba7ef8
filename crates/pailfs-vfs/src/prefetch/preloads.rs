//! The downloads of hints and of the resident set's rewritten chunks, which a reader awaits before it
//! serves a new checkpoint. See journal/checkpoint-preload.md.

use tokio::sync::watch;

use super::Prefetcher;

/// Counts as a running preload until it is dropped.
pub(super) type PreloadGuard = watch::Receiver<()>;

#[derive(Default)]
pub(super) struct Preloads(watch::Sender<()>);

impl Preloads {
    pub fn register_preload(&self) -> PreloadGuard {
        self.0.subscribe()
    }
}

impl Prefetcher {
    /// Returns once no preload is running.
    pub async fn wait_for_preloads(&self) {
        self.preloads.0.closed().await;
    }
}
