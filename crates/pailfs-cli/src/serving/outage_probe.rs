//! Detects an outage that keeps a restarted daemon from opening a volume, so that its reader can answer
//! from the version that it has open. Also detects a refusal, after which the reader must not.

use std::future::pending;
use std::time::Duration;

use anyhow::Result;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use pailfs_client::opening::{FailedProbe, OpenProgress, PENDING_INTERVAL};
use pailfs_engine::{Error, Volume};
use pailfs_store::{MAX_EVIDENCE_GAP, MIN_OUTAGE_DURATION, RetryPolicy, UNWRITTEN_KEY};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::commands::serve::Arguments;
use crate::start_mode::{StartMode, find_engine_error};

/// A request to a silent store ends before this many further ones are due.
const MAX_PROBE_COUNT: usize = 20;

/// Observes the store while a reader's restart waits for it.
pub struct OutageProbe {
    is_enabled: bool,
    progress: watch::Sender<OpenProgress>,
}

impl OutageProbe {
    pub fn new(arguments: &Arguments) -> Self {
        let is_enabled =
            arguments.get_start_mode() == StartMode::Restart && !arguments.daemon.writer;
        Self { is_enabled, progress: watch::Sender::default() }
    }

    /// Returns a receiver of the values of [`pailfs_client::opening::OpenReply::Pending`].
    pub fn subscribe_to_progress(&self) -> watch::Receiver<OpenProgress> {
        self.progress.subscribe()
    }

    /// Runs `open`, and sends a probe each second while the store of `volume` does not reply.
    pub async fn run_open<T>(&self, volume: &Volume, open: BoxFuture<'_, Result<T>>) -> Result<T> {
        if !self.is_enabled {
            return open.await;
        }
        let (store, started_at) = (volume.get_store(), volume.get_time());
        let ticks = stream::repeat(PENDING_INTERVAL).then(sleep);
        let run_tick = |()| {
            self.report_initial_silence(volume, started_at);
            self.send_probe(volume)
        };
        let send_probes = ticks.for_each_concurrent(MAX_PROBE_COUNT, run_tick).boxed();
        let report_denial = async {
            drop(store.subscribe_to_denials().wait_for(|denials| denials.was_read_denied).await);
            self.update_progress(volume, |_| {});
        };
        let observe_store = async {
            tokio::join!(send_probes, report_denial);
            pending().await
        };
        let result = tokio::select! {
            result = open => result,
            result = observe_store.boxed() => result,
        };
        let is_permanent_failure = (result.as_ref())
            .is_err_and(|error| !find_engine_error(error).is_some_and(Error::is_transient));
        self.update_progress(volume, |progress| progress.is_refused |= is_permanent_failure);
        result
    }

    /// The previous open's timeout has cancelled the probes of the requests that were waiting. Each of those
    /// requests gets its answer once the store has been silent for [`MIN_OUTAGE_DURATION`] since its arrival.
    fn report_initial_silence(&self, volume: &Volume, started_at: Duration) {
        let failed_at = volume.get_time();
        let sent_at = failed_at.saturating_sub(MIN_OUTAGE_DURATION);
        let store = volume.get_store();
        if sent_at <= started_at
            && store.get_last_reply_time().is_zero()
            && store.get_failure_duration().is_zero()
        {
            let min_outage_time = started_at.saturating_sub(MAX_EVIDENCE_GAP);
            let probe = FailedProbe { sent_at, failed_at, min_outage_time };
            self.update_progress(volume, |progress| progress.failed_probe = Some(probe));
        }
    }

    async fn send_probe(&self, volume: &Volume) {
        let store = volume.get_store().with_retry_policy(RetryPolicy::persist_for(Duration::ZERO));
        let sent_at = volume.get_time();
        // The open can be waiting for the bucket's limit, which probes would use up.
        if sent_at < store.get_last_reply_time() + PENDING_INTERVAL
            || store.has_bucket_read_limit() && store.is_reachable()
        {
            return;
        }
        let result = store.get(UNWRITTEN_KEY).await;
        let (failure_duration, failed_at) = (store.get_failure_duration(), volume.get_time());
        let min_outage_time = match failure_duration >= MIN_OUTAGE_DURATION {
            true => Duration::ZERO,
            false => failed_at.saturating_sub(failure_duration + MAX_EVIDENCE_GAP),
        };
        self.update_progress(volume, |progress| {
            if result.is_err_and(|error| error.is_outage_evidence()) {
                progress.failed_probe = Some(FailedProbe { sent_at, failed_at, min_outage_time });
            }
        });
    }

    fn update_progress(&self, volume: &Volume, update: impl FnOnce(&mut OpenProgress)) {
        let store = volume.get_store();
        let was_read_denied = store.subscribe_to_denials().borrow().was_read_denied;
        self.progress.send_modify(|progress| {
            progress.is_refused |= was_read_denied;
            progress.replied_at = progress.replied_at.max(store.get_last_reply_time());
            update(progress);
        });
    }
}
