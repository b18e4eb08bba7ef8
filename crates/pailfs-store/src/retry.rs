//! Admission, timeouts, hedging and backoff: everything between a call and its attempts.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use crate::health::Health;
use crate::limiter::{Limiter, Permit};
use crate::{Platform, Priority, Result, SharedPriority, StoreError};

const MAX_READS: usize = 512;
const MAX_WRITES: usize = 128;
const MAX_BACKGROUND_REQUESTS: usize = 192;
/// An attempt that is slower than this many bytes a second times out.
const MIN_BYTES_PER_SECOND: f64 = 2e6;
/// An attempt that is slower than this many bytes a second is hedged.
const HEDGE_BYTES_PER_SECOND: f64 = 10e6;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
const REPEATED_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// A data request that takes this much longer than the usual latency has queued on a full link,
/// where polls and commits queue too.
const CONGESTION_DELAY: Duration = Duration::from_secs(2);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(120);
/// Requests up to this size measure the store's latency, not its bandwidth.
const MAX_LATENCY_SAMPLE_BYTES: u64 = 512 << 10;

/// A timer that fires later than this shows that the process was paused.
const MAX_TIMER_DELAY: Duration = Duration::from_secs(1);

/// How long a call keeps trying.
#[derive(Debug, Clone, Copy)]
pub struct RetryPolicy {
    /// No new attempt starts once the call has been failing for this long.
    pub timeout: Duration,
    /// How long an attempt waits for its reply, beside the time to transfer its body.
    pub reply_timeout: Duration,
    /// Whether to retry refusals too. Credentials that worked before usually come back.
    pub retry_rejections: bool,
}

impl RetryPolicy {
    /// For start-up and one-shot commands, where a wrong setting must be reported quickly.
    pub const FAIL_FAST: Self = Self {
        timeout: Duration::from_secs(4),
        reply_timeout: Duration::from_secs(6),
        retry_rejections: false,
    };

    /// For a process that has already reached the store with its current settings.
    pub const fn persist_for(timeout: Duration) -> Self {
        // A store that is slower than this could not keep a reader within 15 s of the writer.
        Self { timeout, reply_timeout: Duration::from_secs(12), retry_rejections: true }
    }
}

/// Throttling says nothing about wrong settings, so even a fail-fast call waits this long for it.
const MIN_THROTTLING_TIMEOUT: Duration = Duration::from_secs(60);

/// What the retry loop must know about a call.
#[derive(Clone, Copy)]
pub(crate) struct Call<'a> {
    pub priority: &'a SharedPriority,
    pub policy: RetryPolicy,
    /// Whether `policy` applies only after the store has answered this call or another.
    pub is_policy_deferred: bool,
    /// S3 limits reads and writes separately.
    pub is_write: bool,
    /// False where a duplicate would only compete with the original.
    pub may_hedge: bool,
    pub expected_bytes: u64,
}

/// The state that all handles on one store share.
pub(crate) struct Executor {
    pub platform: Arc<dyn Platform>,
    pub health: Health,
    reads: Limiter,
    writes: Limiter,
    background: Limiter,
}

impl Executor {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        Self {
            platform,
            health: Health::default(),
            reads: Limiter::new(MAX_READS),
            writes: Limiter::new(MAX_WRITES),
            background: Limiter::new(MAX_BACKGROUND_REQUESTS),
        }
    }

    /// Repeats `send` until the store gives a definite answer or the policy's timeout passes.
    pub async fn execute<T, F>(&self, call: Call<'_>, send: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let transfer_time =
            Duration::from_secs_f64(call.expected_bytes as f64 / MIN_BYTES_PER_SECOND);
        let mut attempt_timeout = self.get_policy(call).reply_timeout + transfer_time;
        let mut elapsed = Duration::ZERO;
        let mut attempt_index = 0;
        let mut retrying_write = None;
        loop {
            let started_at = Instant::now();
            let error = match self.run_attempt(call, attempt_timeout, &send).await {
                Err(error) if !error.is_definite() => error,
                answer => return answer,
            };
            if call.is_write {
                retrying_write
                    .get_or_insert_with(|| self.health.register_retrying_write(started_at));
            }
            // A pause of this process must not use up the call's timeout.
            // A control request is never queued, so only a pause makes it outlast its timeout.
            let was_paused = call.priority.get_current() == Priority::Control
                && started_at.elapsed() > attempt_timeout + MAX_TIMER_DELAY;
            if !was_paused {
                elapsed += started_at.elapsed().min(attempt_timeout);
            }
            let policy = self.get_policy(call);
            let call_timeout = match error {
                StoreError::Rejected(_) if !policy.retry_rejections => return Err(error),
                StoreError::Throttled(_) => policy.timeout.max(MIN_THROTTLING_TIMEOUT),
                _ => policy.timeout,
            };
            if elapsed >= call_timeout {
                return Err(error);
            }
            if started_at.elapsed() >= attempt_timeout && self.health.is_reachable() {
                attempt_timeout = (attempt_timeout * 2).min(MAX_ATTEMPT_TIMEOUT);
            }
            tracing::debug!(%error, attempt_index, "retrying a request");
            let backoff = self.choose_backoff(call.priority.get_current(), attempt_index);
            sleep(backoff).await;
            elapsed += backoff;
            attempt_index += 1;
        }
    }

    /// The result can change during a call, when a concurrent one gets the store's first answer.
    fn get_policy(&self, call: Call<'_>) -> RetryPolicy {
        let fails_fast = call.is_policy_deferred && self.health.count_answers() == 0;
        if fails_fast { RetryPolicy::FAIL_FAST } else { call.policy }
    }

    fn choose_backoff(&self, priority: Priority, attempt_index: u32) -> Duration {
        let (first_ms, max_ms) = if priority == Priority::Control { (10, 400) } else { (50, 3000) };
        let limit_ms = u64::min(first_ms << attempt_index.min(10), max_ms);
        Duration::from_millis(1 + self.platform.generate_random() % limit_ms)
    }

    /// Waits in the queue of the call's current priority. A control request needs no permit.
    async fn admit_attempt(&self, call: Call<'_>) -> (&Limiter, Option<Permit<'_>>) {
        if let Some(permit) = call.priority.run_while_background(self.background.acquire()).await {
            return (&self.background, Some(permit));
        }
        let limiter = if call.is_write { &self.writes } else { &self.reads };
        match call.priority.get_current() {
            Priority::Control => (limiter, None),
            _ => (limiter, Some(limiter.acquire().await)),
        }
    }

    async fn run_attempt<T, F>(
        &self,
        call: Call<'_>,
        limit: Duration,
        send: &impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let is_data = call.priority.get_current() != Priority::Control;
        let (limiter, _permit) = self.admit_attempt(call).await;
        let (started_at, answer_count) = (self.platform.get_time(), self.health.count_answers());
        let congestion_delay = CONGESTION_DELAY + self.health.get_latency() * 4;
        let reply = timeout(limit, self.send_hedged(call, limiter, send)).await;
        let now = self.platform.get_time();
        // If other requests were answered meanwhile, the link is full and not down.
        let is_congested =
            now - started_at > congestion_delay && self.health.count_answers() != answer_count;
        let result = reply.unwrap_or_else(|_| {
            let cause = format!("no reply within {limit:.1?}");
            Err(if is_congested && is_data {
                StoreError::Throttled(cause)
            } else {
                StoreError::Unreachable(cause)
            })
        });
        self.health.record_outcome(call.is_write, result.as_ref().err());
        let record_overload = || {
            limiter.record_overload(started_at, now);
            // Background requests share the link and the store's request budget with all others.
            self.background.record_overload(started_at, now);
        };
        match &result {
            Err(StoreError::Throttled(_)) => record_overload(),
            Err(error) if !error.is_definite() => {}
            _ if is_congested && is_data => record_overload(),
            _ => limiter.record_success(),
        }
        if result.as_ref().err().is_none_or(StoreError::is_definite)
            && call.expected_bytes <= MAX_LATENCY_SAMPLE_BYTES
        {
            self.health.record_latency(now - started_at);
        }
        result
    }

    /// Sends the request, and duplicates while it is slow. The first definite answer wins. A slow
    /// request is not cancelled, since on a slow store it is the one that completes first.
    async fn send_hedged<T, F>(
        &self,
        call: Call<'_>,
        limiter: &Limiter,
        send: &impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.health.update_metrics(|metrics| metrics.requests += 1);
        let mut delay = (self.health.get_latency() * 5 / 2).max(MIN_HEDGE_DELAY)
            + Duration::from_secs_f64(call.expected_bytes as f64 / HEDGE_BYTES_PER_SECOND);
        let is_control = call.priority.get_current() == Priority::Control;
        // A caller that wants one attempt overlaps its own calls.
        let mut may_hedge = call.may_hedge && !call.policy.timeout.is_zero();
        let mut requests = FuturesUnordered::from_iter([send()]);
        loop {
            match timeout(delay, requests.select_next_some()).await {
                Ok(Err(error)) if !error.is_definite() && !requests.is_empty() => {}
                Ok(result) => return result,
                Err(_) if may_hedge && (is_control || limiter.try_hedge()) => {
                    self.health.update_metrics(|metrics| {
                        metrics.requests += 1;
                        metrics.hedged_requests += 1;
                    });
                    requests.push(send());
                    // More copies of a data request would add to the congestion that slows it.
                    may_hedge = is_control;
                }
                Err(_) => {}
            }
            delay = delay.max(REPEATED_HEDGE_DELAY);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::pin;

    use futures::future::{join, join_all, select};
    use futures::{FutureExt, poll};

    use super::*;
    use crate::SystemPlatform;

    fn describe_read(priority: &SharedPriority) -> Call<'_> {
        let policy = RetryPolicy { timeout: Duration::ZERO, ..RetryPolicy::FAIL_FAST };
        Call {
            priority,
            policy,
            is_policy_deferred: false,
            is_write: false,
            may_hedge: false,
            expected_bytes: 0,
        }
    }

    #[tokio::test]
    async fn a_foreground_read_does_not_queue_behind_background_reads_after_congestion() {
        let executor = Executor::new(Arc::new(SystemPlatform::default()));
        executor.reads.record_overload(Duration::ZERO, Duration::ZERO);
        let [background, foreground] = [Priority::Background, Priority::Foreground].map(Into::into);
        let start_background_read =
            |_| executor.execute(describe_read(&background), pending::<Result<()>>);
        let background_reads = join_all((0..MAX_READS).map(start_background_read));
        let mut background_reads = Box::pin(tokio::task::unconstrained(background_reads));
        assert!(poll!(&mut background_reads).is_pending());
        let read = executor.execute(describe_read(&foreground), || ready(Ok(())));
        assert!(matches!(read.now_or_never(), Some(Ok(()))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_deferred_policy_applies_once_a_concurrent_call_is_answered() {
        let executor = Executor::new(Arc::new(SystemPlatform::default()));
        let (priority, timeout) = (Priority::Control.into(), Duration::from_secs(30));
        let policy = RetryPolicy::persist_for(timeout);
        let call = Call { policy, is_policy_deferred: true, ..describe_read(&priority) };
        let measure_failure = async || {
            let (started_at, error) = (Instant::now(), StoreError::Unreachable("reset".into()));
            executor.execute(call, || ready(Err::<(), _>(error.clone()))).await.unwrap_err();
            started_at.elapsed()
        };
        assert!(measure_failure().await < RetryPolicy::FAIL_FAST.timeout * 2);
        let (elapsed, _) = join(measure_failure(), executor.execute(call, || ready(Ok(())))).await;
        assert!(elapsed >= timeout, "the call failed after {elapsed:?}");
    }

    /// The timeouts of the write's attempts double, so its failures are minutes apart.
    #[tokio::test(start_paused = true)]
    async fn an_unanswered_write_is_an_outage_until_it_is_abandoned() {
        let executor = Executor::new(Arc::new(SystemPlatform::default()));
        let (priority, min_duration) = (Priority::Control.into(), Duration::from_secs(15));
        let read = describe_read(&priority);
        let write =
            Call { is_write: true, policy: RetryPolicy::persist_for(Duration::MAX), ..read };
        let check_each_second = async {
            for second in 0..300 {
                executor.execute(read, || ready(Ok(()))).await.unwrap();
                let outage = executor.health.find_outage(min_duration);
                assert_eq!(outage.is_some(), second > 15, "second={second}");
                sleep(Duration::from_secs(1)).await;
            }
        };
        select(pin!(executor.execute(write, pending::<Result<()>>)), pin!(check_each_second)).await;
        assert_eq!(executor.health.find_outage(min_duration), None);
    }
}
