//! The downloads of hints and of the resident set, which a reader awaits before it serves a new
//! checkpoint. See journal/checkpoint-preload.md.

use std::sync::Arc;

use pailfs_engine::{Result, Snapshot};
use tokio::sync::watch;

use super::{Prefetcher, Shared};

/// Each running preload owns a receiver.
#[derive(Default)]
pub(super) struct Preloads(watch::Sender<()>);

impl Prefetcher {
    /// Like [`Prefetcher::start_task`], for a task that [`Prefetcher::wait_for_preloads`] awaits.
    pub(super) fn start_preload<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        snapshot: &Snapshot,
        create_task: impl FnOnce(Arc<Shared>, Snapshot) -> F,
    ) {
        let receiver = self.preloads.0.subscribe();
        self.start_task(snapshot, |shared, snapshot| {
            let task = create_task(shared, snapshot);
            async move {
                let _receiver = receiver;
                task.await
            }
        });
    }

    /// Returns once no preload is running.
    pub async fn wait_for_preloads(&self) {
        self.preloads.0.closed().await;
    }
}
