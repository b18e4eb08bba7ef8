//! A writer's periodic requests: the takeover notice, its ownership, heartbeats and its lease.

use std::sync::Arc;
use std::time::Duration;

use pailfs_store::PeriodicRequest;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::WriterState;
use super::heartbeat::answer_heartbeat_requests;
use super::ownership::watch_ownership;
use crate::format::{Envelope, TakeoverNotice};
use crate::keys::TAKEOVER_KEY;

/// How often a writer that has committed since the last check looks for a takeover notice.
const NOTICE_INTERVAL: Duration = Duration::from_millis(500);
/// How long that read waits for the bucket's limit.
const MAX_NOTICE_DEFERRAL: Duration = Duration::from_secs(4);
/// How often a dormant writer checks for a fence and for new settings, in maintenance intervals. A lower
/// retention takes up to two further intervals to free space, and the bound on space allows five.
const ROUNDS_PER_DORMANT_CHECK: u32 = 2;
/// Bounds what a notice can cost the current writer, for example if its sender has crashed.
const MAX_PAUSE: Duration = Duration::from_secs(8);
/// Replaces [`MAX_PAUSE`] for a sender that an earlier pause has not helped, and that is still alive.
const MAX_REPEATED_PAUSE: Duration = Duration::from_secs(24);
/// A sender that is still waiting replaces its notice within this time, or no pause can help it.
const MAX_NOTICE_SPACING: Duration = Duration::from_secs(16);

pub(super) fn start_monitoring(state: &Arc<WriterState>) {
    state.volume.spawn_task(&state.shutdown, watch_notices(state.clone()));
    state.volume.spawn_task(&state.shutdown, watch_ownership(state.clone()));
    state.volume.spawn_task(&state.shutdown, answer_heartbeat_requests(state.clone()));
    state.volume.spawn_task(&CancellationToken::new(), renew_periodically(state.clone()));
}

impl WriterState {
    /// Returns once `interval` has passed, with whether a manifest was published in it. A dormant
    /// writer waits for its next use, or for [`ROUNDS_PER_DORMANT_CHECK`].
    pub(super) async fn observe_commits(&self, interval: Duration) -> bool {
        let version = self.get_snapshot().get_manifest().version;
        let dormant_interval = self.volume.options.maintenance_interval * ROUNDS_PER_DORMANT_CHECK;
        self.volume.sleep_interval(interval, dormant_interval).await;
        self.get_snapshot().get_manifest().version != version
    }
}

async fn watch_notices(state: Arc<WriterState>) {
    // A notice stays in the bucket if its delete fails, and must not cause a second pause.
    let mut last_notice: Option<(TakeoverNotice, Instant)> = None;
    loop {
        let mut idle_duration = Duration::ZERO;
        while !state.observe_commits(NOTICE_INTERVAL).await {
            idle_duration += NOTICE_INTERVAL;
        }
        state.volume.store.defer_request(PeriodicRequest::Poll, MAX_NOTICE_DEFERRAL).await;
        let store = state.volume.store.with_periodic_priority();
        let Ok(Some(object)) = store.get(TAKEOVER_KEY).await else { continue };
        let Ok(notice) = TakeoverNotice::decode(TAKEOVER_KEY, &object.body) else { continue };
        if notice.epoch <= state.allocator.epoch {
            let is_new = last_notice.as_ref().is_none_or(|(last, _)| *last != notice);
            if notice.epoch == state.allocator.epoch && is_new {
                // After an idle period a notice can have any age, and its sender can have ended.
                // A period as long as the pause has had the effect of one.
                let follows_notice =
                    last_notice.is_some_and(|(_, seen_at)| seen_at.elapsed() < MAX_NOTICE_SPACING);
                let pause =
                    notice.pause.min(if follows_notice { MAX_REPEATED_PAUSE } else { MAX_PAUSE });
                // A writer that waits for the store to admit its next manifest is not idle.
                let is_busy = idle_duration <= state.volume.store.get_key_write_interval() * 2;
                if is_busy || follows_notice && idle_duration < pause {
                    tracing::info!(?pause, "found a takeover notice");
                    *state.paused_until.lock() = Some(Instant::now() + pause);
                    sleep(pause).await;
                }
                last_notice = Some((notice, Instant::now()));
            }
            // A new writer that is still waiting writes a new notice.
            state.volume.record_outcome(
                "takeover",
                &state.volume.store.delete(&[TAKEOVER_KEY.into()]).await,
            );
        }
    }
}

/// Has no effect if the lease has just been stored. The PUT outlives a shutdown, because the release
/// needs its outcome.
pub(super) async fn store_first_lease(state: Arc<WriterState>) {
    if !state.shutdown.is_cancelled() {
        state.lease.renew().await;
    }
}

/// The lease protects this writer's reads from `pailfs gc`. It needs no second read of the
/// manifest, because only this writer retires objects.
async fn renew_periodically(state: Arc<WriterState>) {
    store_first_lease(state.clone()).await;
    // A dormant writer keeps its lease, which shows it to the commands and is evidence of commits.
    let options = &state.volume.options;
    let renew = async || {
        let dormant_interval = options.lease_duration / 2;
        state.volume.sleep_interval(options.get_lease_renewal_interval(), dormant_interval).await;
        state.lease.renew().await;
    };
    while state.shutdown.run_until_cancelled(renew()).await.is_some() {}
}
