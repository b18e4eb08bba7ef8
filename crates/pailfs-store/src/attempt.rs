//! One attempt of a call: its request, the duplicates, and the timeout.
//!
//! An attempt times out when none of its requests has transferred a byte for the timeout. Its
//! duration is not limited. A request that waits for its reply is duplicated and not cancelled,
//! since on a slow store it is the one that completes first. Only a fast link carries two bodies,
//! except in a **probe**: a slow download on an underused link gets one duplicate on a new
//! connection, and the request that is further ahead after [`PROBE_DURATION`] continues.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::Result;
use crate::connection_limit::RequestPermit;
use crate::limiter::Limiter;
use crate::progress::{CallProgress, Transfer};
use crate::requests::Requests;
use crate::retry::{Call, Executor};
use crate::window::{FAST_BYTES_PER_SECOND, LinkState};

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
const REPEATED_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// While the store is overloaded, only a request that has waited this long gets a duplicate.
const OVERLOADED_HEDGE_DELAY: Duration = Duration::from_millis(1500);
/// A listing or a bulk delete gets one duplicate after this silence, as on a dead connection.
const PAGE_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// On a saturated link, packet loss and full buffers stall a healthy request for seconds.
const SATURATED_HEDGE_DELAY: Duration = Duration::from_secs(4);
/// The duration of a probe. A download of this age can get one, if it needs twice as long to
/// complete.
const PROBE_DURATION: Duration = Duration::from_secs(2);
/// The duplicate of a request up to this size is negligible on a saturated link too.
const MAX_SMALL_REQUEST_BYTES: u64 = 32 << 10;
/// How often a waiting attempt checks the link's state, the hedge budget and for a pause.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A timer that fires later than this shows that the process was paused.
const MAX_TIMER_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Attempt<'a> {
    pub executor: &'a Executor,
    pub call: Call<'a>,
    pub limiter: &'a Limiter,
    pub progress: &'a Arc<CallProgress>,
    pub timeout: Duration,
    pub needs_new_connection: bool,
}

pub(crate) struct Outcome<T> {
    /// `None` after a timeout.
    pub reply: Option<Result<T>>,
    /// If set, a failure can be the result of the pause, and is no evidence of an outage.
    pub was_paused: bool,
    /// The time since the last transferred byte or the last pause.
    pub silence: Duration,
}

impl<'a> Attempt<'a> {
    /// Sends the request, and duplicates while it is slow. The first definite answer wins.
    pub async fn run<T, F>(&self, send: &impl Fn() -> F) -> Outcome<T>
    where
        F: Future<Output = Result<T>>,
    {
        let Executor { health, platform, .. } = self.executor;
        let start_request = |transfer: Arc<Transfer>, index: usize| {
            health.update_metrics(|metrics| {
                metrics.requests += 1;
                metrics.hedged_requests += u64::from(index > 0);
            });
            let request = transfer.track_request(send());
            async move { (index, request.await) }
        };
        let mut requests = Requests::new();
        requests
            .add_request(Transfer::new(self.progress, self.needs_new_connection), start_request);
        let mut hedge_delay = self.compute_first_hedge_delay();
        // When any request last transferred a byte, and when one last exceeded `max_offset`.
        let (mut progressed_at, mut advanced_at) = (requests.last_sent_at, requests.last_sent_at);
        let (mut max_offset, mut was_paused) = (self.progress.max_offset.load(Relaxed), false);
        let (mut wait, mut probed_at) = (hedge_delay, None);
        let mut hedge_permits = Vec::new();
        loop {
            wait = wait.min(CHECK_INTERVAL);
            let wait_started_at = platform.get_time();
            let reply = timeout(wait, requests.wait_for_reply()).await;
            let now = Instant::now();
            if platform.get_time() - wait_started_at > wait + MAX_TIMER_DELAY {
                (was_paused, progressed_at, advanced_at) = (true, now, now);
            }
            match reply {
                Ok((_, Err(error))) if !error.is_definite() && requests.count_in_flight() > 0 => {}
                Ok((index, result)) => {
                    if result.is_ok() {
                        self.record_success(&requests, index);
                    }
                    let silence = now.saturating_duration_since(progressed_at);
                    return Outcome { reply: Some(result), was_paused, silence };
                }
                Err(_) => {}
            }
            progressed_at =
                progressed_at.max(requests.get_last_progress_time().unwrap_or(progressed_at));
            if now - progressed_at >= self.timeout {
                return Outcome { reply: None, was_paused, silence: now - progressed_at };
            }
            if self.progress.max_offset.load(Relaxed) > max_offset {
                (max_offset, advanced_at) = (self.progress.max_offset.load(Relaxed), now);
            }
            let link_state = self.progress.direction.window.get_link_state();
            if probed_at.is_none() && self.try_probe(&requests, &mut hedge_permits) {
                requests.add_request(Transfer::new(self.progress, true), start_request);
                probed_at = Some(now);
            }
            if link_state != LinkState::Fast
                && probed_at.is_none_or(|at| now - at >= PROBE_DURATION)
            {
                requests.cancel_trailing_requests();
            }
            let hedge_at = self.compute_hedge_time(
                link_state,
                requests.last_sent_at,
                progressed_at,
                hedge_delay,
            );
            // Each duplicate of a large upload makes progress, which would postpone the timeout.
            let may_hedge = now >= hedge_at && now - advanced_at < self.timeout;
            if may_hedge && self.try_hedge(&requests, &mut hedge_permits) {
                requests.add_request(Transfer::new(self.progress, true), start_request);
                hedge_delay = hedge_delay.max(REPEATED_HEDGE_DELAY);
            }
            let timeout_at = progressed_at + self.timeout;
            wait = if hedge_at > now { hedge_at.min(timeout_at) } else { timeout_at } - now;
        }
    }

    fn compute_first_hedge_delay(&self) -> Duration {
        let (Executor { health, key_pacer, .. }, call) = (self.executor, self.call);
        // An earlier duplicate of a paced write would be refused, or would get the original refused.
        let interval = if call.is_write { key_pacer.get_interval() } else { Duration::ZERO };
        (health.get_latency(call.is_write) * 5 / 2).max(MIN_HEDGE_DELAY)
            + Duration::from_secs_f64(call.expected_bytes as f64 / FAST_BYTES_PER_SECOND)
            + interval
    }

    fn record_success<T>(
        &self,
        requests: &Requests<impl Future<Output = (usize, T)>>,
        index: usize,
    ) {
        if self.call.has_exact_size {
            requests.get_transfer(index).record_completion();
        }
        if self.progress.is_data && index > 0 && requests.is_stalled(0) {
            self.limiter.record_useful_hedge();
        }
    }

    /// Takes a probe from the hedge budget, if the first of `requests` needs one.
    fn try_probe<T>(
        &self,
        requests: &Requests<impl Future<Output = (usize, T)>>,
        permits: &mut Vec<RequestPermit<'a>>,
    ) -> bool {
        self.progress.is_data
            && !self.progress.is_write
            && requests.last_sent_at.elapsed() >= PROBE_DURATION
            && requests.get_transfer(0).needs_longer_than(PROBE_DURATION * 2)
            && self.progress.direction.window.is_underused()
            && self.try_hedge(requests, permits)
    }

    fn compute_hedge_time(
        &self,
        link_state: LinkState,
        sent_at: Instant,
        progressed_at: Instant,
        delay: Duration,
    ) -> Instant {
        let is_large = self.progress.is_data || self.call.expected_bytes > MAX_SMALL_REQUEST_BYTES;
        match link_state {
            LinkState::Fast => sent_at + delay,
            LinkState::Saturated if is_large => {
                sent_at.max(progressed_at) + delay.max(SATURATED_HEDGE_DELAY)
            }
            _ => sent_at.max(progressed_at) + delay,
        }
    }

    /// Returns whether to send a duplicate. It needs a permit, which this adds to `permits`.
    fn try_hedge<T>(
        &self,
        requests: &Requests<impl Future<Output = (usize, T)>>,
        permits: &mut Vec<RequestPermit<'a>>,
    ) -> bool {
        // A caller that wants one attempt overlaps its own calls.
        let may_hedge = !self.call.policy.timeout.is_zero();
        let is_due = if self.call.is_page {
            requests.count_in_flight() == 1
                && requests.is_stalled(0)
                && requests.last_sent_at.elapsed() >= PAGE_HEDGE_DELAY
        } else {
            // More copies of a data request would add to the congestion that slows it.
            !self.progress.is_data
                || requests.count_in_flight() == 1
                    && (requests.last_sent_at.elapsed() >= OVERLOADED_HEDGE_DELAY
                        || !self.executor.get_adaptive_limit(self.call).is_converging())
        };
        if !(may_hedge && is_due) {
            return false;
        }
        // The permits of earlier duplicates that have ended are returned first.
        permits.truncate(requests.count_in_flight() - 1);
        let permit = if self.progress.is_data && !self.call.is_page {
            self.limiter.try_admit_hedge()
        } else {
            self.executor.duplicates.try_acquire_permit()
        };
        permit.map(|permit| permits.push(permit)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use tokio::time::sleep;

    use super::*;
    use crate::{Priority, RetryPolicy, SystemPlatform};

    const BODY_BYTES: u64 = 300_000;

    /// Downloads one body, whose nth request receives `rates[n]` bytes a second. Returns the
    /// duration in whole seconds, and the number of requests.
    async fn download_body(rates: [u64; 2]) -> (u64, usize) {
        let (executor, request_count) =
            (Executor::new(Arc::new(SystemPlatform::default())), AtomicUsize::new(0));
        let call = Call {
            priority: &Priority::Foreground.into(),
            reservation: None,
            policy: RetryPolicy::FAIL_FAST,
            is_policy_deferred: false,
            is_write: false,
            is_page: false,
            expected_bytes: BODY_BYTES,
            has_exact_size: true,
            written: Default::default(),
        };
        let send = || async {
            let segment_bytes = rates[request_count.fetch_add(1, Relaxed)] / 100;
            for index in 1..=BODY_BYTES / segment_bytes {
                sleep(Duration::from_millis(10)).await;
                Transfer::get_current().unwrap().record_received(index * segment_bytes);
            }
            Ok(())
        };
        let started_at = Instant::now();
        executor.execute(call, send).await.unwrap();
        (started_at.elapsed().as_secs(), request_count.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_connection_is_replaced_by_a_faster_one_only() {
        assert_eq!(download_body([10_000, 1_000_000]).await, (2, 2));
        assert_eq!(download_body([10_000, 10_000]).await, (30, 2));
        assert_eq!(download_body([100_000, 100_000]).await, (3, 1));
    }
}
