//! Winning the manifest against a writer that commits without pause.
//!
//! Another process needs two round trips to replace the manifest and the current writer one, so it
//! could lose every race. After a lost race it therefore writes a notice, on which the current
//! writer pauses once. Safety never depends on the notice.

use std::sync::Arc;
use std::time::Duration;

use pailfs_store::Condition;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::format::{Envelope, TakeoverNotice};
use crate::keys::TAKEOVER_KEY;
use crate::{Epoch, Error, Result, Volume};

/// The pause that a notice asks for, in multiples of the sender's last attempt. An attempt that
/// began before the pause can fail, and the next one must fit in whole.
const ATTEMPTS_PER_PAUSE: u32 = 3;
const MIN_PAUSE: Duration = Duration::from_millis(500);

/// The notices of one sequence of attempts. Dropping it cancels those that are in flight.
pub(crate) struct NoticeSender {
    volume: Arc<Volume>,
    started_at: Instant,
    has_sent_notice: bool,
    shutdown: DropGuard,
}

impl NoticeSender {
    pub fn new(volume: &Arc<Volume>) -> Self {
        Self {
            volume: volume.clone(),
            started_at: Instant::now(),
            has_sent_notice: false,
            shutdown: CancellationToken::new().drop_guard(),
        }
    }

    /// Asks the writer of `epoch` to pause, after a lost attempt that was sent at `sent_at`. Fails
    /// once the attempts have exceeded the sync timeout.
    pub fn request_pause(&mut self, epoch: Epoch, sent_at: Duration) -> Result<()> {
        let (volume, timeout) = (&self.volume, self.volume.options.sync_timeout);
        if self.started_at.elapsed() > timeout {
            let cause = format!("the manifest keeps changing in epoch {epoch}");
            return Err(Error::WriteTimeout { timeout, cause });
        }
        // The next attempt can also wait for the store to admit another write of the manifest.
        let attempt_duration = volume.get_time() - sent_at + volume.store.get_key_write_interval();
        let pause = (attempt_duration * ATTEMPTS_PER_PAUSE).max(MIN_PAUSE);
        let notice = TakeoverNotice { epoch, nonce: volume.generate_random(), pause };
        let store = volume.store.clone();
        volume.spawn_task(self.shutdown.token(), async move {
            // A refused notice is not repeated: the next lost attempt sends another.
            let body = notice.encode();
            drop(store.write_unless_contended(TAKEOVER_KEY, &body, &Condition::Always).await)
        });
        self.has_sent_notice = true;
        Ok(())
    }

    /// Deletes the last notice in the background. One that stays behind costs at most one pause.
    pub fn delete_notice(self) {
        if self.has_sent_notice {
            let store = self.volume.store.clone();
            let cleanup = async move { store.delete(&[TAKEOVER_KEY.into()]).await.unwrap_or(()) };
            self.volume.spawn_task(&CancellationToken::new(), cleanup);
        }
    }
}
