//! Admission, retries and backoff: everything between a call and its attempts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::{Instant, sleep};

use crate::adaptive_limit::{AdaptiveLimit, AdaptivePermit};
use crate::attempt::{Attempt, Outcome};
use crate::bucket_limit::{BucketLimits, LimitShare};
use crate::connection_limit::RequestAccount;
use crate::health::Health;
use crate::key_pacer::{KeyPacer, WrittenKeys};
use crate::limiter::{Limiter, LimiterPermit};
use crate::progress::{CallProgress, Direction};
use crate::remote::credential_cache::LOAD_TIMEOUT;
use crate::window::{LinkState, Queue, WindowPermit};
use crate::{
    FailureKind, LatencyHistogram, Platform, Priority, Result, SharedPriority, StoreError,
};

const MAX_READS: usize = 512;
const MAX_WRITES: usize = 128;
const MAX_SCAN_READS: usize = 512;
const MAX_BACKGROUND_REQUESTS: usize = 192;
/// A proxy can buffer a whole body, whose progress is then invisible. An attempt's timeout
/// includes the time for its body at this rate.
const BUFFERED_BYTES_PER_SECOND: f64 = 2e6;
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(120);
/// Requests up to this size measure the store's latency, not its bandwidth.
const MAX_LATENCY_SAMPLE_BYTES: u64 = 512 << 10;

/// How long a call keeps trying.
#[derive(Debug, Clone, Copy)]
pub struct RetryPolicy {
    /// No new attempt starts once the call has been failing for this long without progress.
    pub timeout: Duration,
    /// How long an attempt waits while no byte of its request or its reply is transferred.
    pub reply_timeout: Duration,
    /// Whether to retry refusals too, except permanent ones. Credentials that worked before usually come back.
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
pub(crate) const MIN_THROTTLING_TIMEOUT: Duration = Duration::from_secs(60);

/// A call that has been failing for this long holds its [`Reservation`] only during its attempts.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(500);

/// A caller's share of a resource for which other calls can be waiting.
pub trait Reservation: Send + Sync {
    /// Releases the share, and acquires it again after `backoff`.
    fn release_for(&self, backoff: Duration) -> BoxFuture<'_, ()>;
}

/// What the retry loop must know about a call.
#[derive(Clone, Copy)]
pub(crate) struct Call<'a> {
    pub priority: &'a SharedPriority,
    pub reservation: Option<&'a dyn Reservation>,
    pub policy: RetryPolicy,
    /// Whether `policy` applies only after the store has answered this call or another.
    pub is_policy_deferred: bool,
    /// S3 limits reads and writes separately.
    pub is_write: bool,
    /// Whether it is a listing or a bulk delete, which can be slow on a healthy store.
    pub is_page: bool,
    pub expected_bytes: u64,
    /// False where `expected_bytes` is an estimate, which must not count as transferred.
    pub has_exact_size: bool,
    pub written: WrittenKeys<'a>,
}

/// The state that all handles on one store share.
pub(crate) struct Executor {
    pub platform: Arc<dyn Platform>,
    pub health: Health,
    /// The latency of each attempt to read, from its admission to its end.
    pub read_latency: LatencyHistogram,
    pub write_latency: LatencyHistogram,
    pub uploads: Arc<Direction>,
    pub downloads: Arc<Direction>,
    pub key_pacer: KeyPacer,
    reads: Limiter,
    writes: Limiter,
    scans: Limiter,
    background: Limiter,
    /// The duplicates of control requests, listings and bulk deletes.
    pub duplicates: RequestAccount,
    read_limit: AdaptiveLimit,
    write_limit: AdaptiveLimit,
    /// Of the bucket's limits on reads and on writes.
    pub limit_shares: [LimitShare; 2],
}

/// An attempt's shares of the window and of the concurrency limits.
struct Permits<'a> {
    _window: WindowPermit<'a>,
    _limiter: LimiterPermit<'a>,
    adaptive: AdaptivePermit<'a>,
}

struct Admission<'a> {
    limiter: &'a Limiter,
    permits: Option<Permits<'a>>,
    /// Whether the attempt counts against the bucket's limit.
    is_paced: bool,
}

impl Executor {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        let wall_time = platform.read_host_time().wall;
        let account = RequestAccount::default();
        Self {
            platform,
            health: Health::default(),
            read_latency: LatencyHistogram::default(),
            write_latency: LatencyHistogram::default(),
            uploads: Arc::default(),
            downloads: Arc::default(),
            key_pacer: KeyPacer::default(),
            reads: Limiter::new(MAX_READS, account.create_sibling()),
            writes: Limiter::new(MAX_WRITES, account.create_sibling()),
            scans: Limiter::new(MAX_SCAN_READS, account.create_sibling()),
            background: Limiter::new(MAX_BACKGROUND_REQUESTS, account),
            duplicates: RequestAccount::create_for_duplicates(),
            read_limit: AdaptiveLimit::new(wall_time),
            write_limit: AdaptiveLimit::new(wall_time),
            limit_shares: BucketLimits::default().create_shares(),
        }
    }

    /// Repeats `send` until the store gives a definite answer or the policy's timeout passes.
    pub async fn execute<T, F>(&self, call: Call<'_>, send: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        if self.platform.has_ended() {
            return std::future::pending().await;
        }
        let transfer_time =
            Duration::from_secs_f64(call.expected_bytes as f64 / BUFFERED_BYTES_PER_SECOND);
        let mut attempt_timeout = self.get_policy(call).reply_timeout + transfer_time;
        let progress = Arc::new(CallProgress {
            direction: self.get_direction(call).clone(),
            is_write: call.is_write,
            is_data: call.priority.get_current() != Priority::Control,
            expected_bytes: call.expected_bytes,
            max_offset: AtomicU64::new(0),
        });
        let mut elapsed = Duration::ZERO;
        let (mut attempt_index, mut has_timed_out) = (0, false);
        let mut retrying_write = None;
        loop {
            let (started_at, max_offset) = (Instant::now(), progress.max_offset.load(Relaxed));
            let attempt = self.run_attempt(call, &progress, attempt_timeout, has_timed_out, &send);
            // Inline, this future would enlarge every caller's, and an unoptimized build's stack.
            let AttemptResult { result, was_paused, is_timeout } = Box::pin(attempt).await;
            let error = match result {
                Err(error) if !error.is_definite() && !call.written.ends_call(&error) => error,
                answer => return answer,
            };
            if call.is_write {
                let register =
                    || self.health.register_retrying_write(started_at, !progress.is_data);
                *retrying_write.get_or_insert_with(register).last_error.lock() =
                    Some(error.clone());
            }
            if progress.max_offset.load(Relaxed) > max_offset {
                elapsed = if is_timeout { attempt_timeout } else { Duration::ZERO };
            } else if !was_paused {
                elapsed += started_at.elapsed().min(attempt_timeout);
            }
            has_timed_out = is_timeout;
            let policy = self.get_policy(call);
            // No caller waits for such a call, and its error would end a writer that still commits.
            let is_maintenance = call.priority.get_current() == Priority::Background
                && policy.timeout == Duration::MAX;
            let call_timeout = match error {
                // A start without initial keys waits as long for their provider.
                _ if error.has_pending_keys() && !policy.retry_rejections => LOAD_TIMEOUT,
                StoreError::Rejected(_) if !policy.retry_rejections => return Err(error),
                _ if error.is_permanent_refusal() && !is_maintenance => return Err(error),
                _ if self.extends_timeout(&error) => policy.timeout.max(MIN_THROTTLING_TIMEOUT),
                _ => policy.timeout,
            };
            if elapsed >= call_timeout {
                return Err(error);
            }
            if is_timeout && self.is_reachable() {
                attempt_timeout = (attempt_timeout * 2).min(MAX_ATTEMPT_TIMEOUT);
            }
            tracing::debug!(%error, attempt_index, "retrying a request");
            let backoff = self.choose_backoff(call.priority.get_current(), &error, attempt_index);
            elapsed += match call.reservation.filter(|_| elapsed >= RESERVATION_TIMEOUT) {
                Some(reservation) => {
                    let released_at = Instant::now();
                    reservation.release_for(backoff).await;
                    released_at.elapsed().min(attempt_timeout)
                }
                None => {
                    sleep(backoff).await;
                    backoff
                }
            };
            attempt_index += 1;
        }
    }

    /// Whether `error` shows that the settings are right, so that even a fail-fast call waits.
    fn extends_timeout(&self, error: &StoreError) -> bool {
        match error.get_failure_kind() {
            // After the store's first answer, this is an outage.
            Some(FailureKind::NotReady) => self.health.count_answers() == 0,
            _ => matches!(error, StoreError::Throttled(_)) && !error.is_ambiguous_throttling(),
        }
    }

    pub fn is_reachable(&self) -> bool {
        self.health.is_reachable(self.platform.get_time())
    }

    /// An idle process completes too few requests to refill the hedge budget that a burst has used.
    fn record_poll_reply(&self) {
        self.downloads.window.record_poll_reply();
        if self.downloads.window.is_underused() {
            self.reads.grant_hedge();
            self.background.grant_hedge();
        }
    }

    fn get_direction(&self, call: Call<'_>) -> &Arc<Direction> {
        if call.is_write { &self.uploads } else { &self.downloads }
    }

    pub fn get_adaptive_limit(&self, call: Call<'_>) -> &AdaptiveLimit {
        if call.is_write { &self.write_limit } else { &self.read_limit }
    }

    pub fn get_limit_share(&self, is_write: bool) -> &LimitShare {
        &self.limit_shares[usize::from(is_write)]
    }

    /// The result can change during a call, when a concurrent one gets the store's first answer.
    fn get_policy(&self, call: Call<'_>) -> RetryPolicy {
        let fails_fast = call.is_policy_deferred && self.health.count_answers() == 0;
        if fails_fast { RetryPolicy::FAIL_FAST } else { call.policy }
    }

    fn choose_backoff(
        &self,
        priority: Priority,
        error: &StoreError,
        attempt_index: u32,
    ) -> Duration {
        let (first_ms, max_ms) = match priority {
            Priority::Control => (10, 400),
            // A query or an advance waits for it, and the adaptive limit bounds the request rate.
            Priority::Foreground if matches!(error, StoreError::Throttled(_)) => (2, 1000),
            Priority::Foreground => (50, 1000),
            Priority::Scan | Priority::Background => (50, 3000),
        };
        let limit_ms = u64::min(first_ms << attempt_index.min(10), max_ms);
        Duration::from_millis(1 + self.platform.generate_random() % limit_ms)
    }

    /// Waits in the queue of the call's current priority. A control request needs no permits.
    async fn admit_attempt<'a>(&'a self, call: Call<'_>) -> Admission<'a> {
        let (window, share) =
            (&self.get_direction(call).window, self.get_limit_share(call.is_write));
        // The rate limits come last, so that a request which they admit is sent at once.
        let acquire_permits = async |priority, queue, limiter: &'a Limiter| Admission {
            limiter,
            permits: Some(Permits {
                _window: window.acquire(queue, call.expected_bytes).await,
                _limiter: limiter.acquire().await,
                adaptive: self.get_adaptive_limit(call).acquire(priority).await,
            }),
            is_paced: share.admit_attempt(priority, call.priority).await,
        };
        for (priority, queue, limiter) in [
            (Priority::Scan, Queue::Scan, &self.scans),
            (Priority::Background, Queue::Background, &self.background),
        ] {
            let admission = acquire_permits(priority, queue, limiter);
            if let Some(admission) = call.priority.run_while_at(priority, admission).await {
                return admission;
            }
        }
        let limiter = if call.is_write { &self.writes } else { &self.reads };
        if call.priority.get_current() == Priority::Control {
            let is_paced = share.admit_attempt(Priority::Control, call.priority).await;
            return Admission { limiter, permits: None, is_paced };
        }
        let queue = Queue::select_foreground(call.is_write, call.expected_bytes);
        acquire_permits(Priority::Foreground, queue, limiter).await
    }

    /// Checks the store once in each `interval`, and returns its error when it is unreachable, or
    /// throttles every request like `call`.
    async fn wait_for_outage(&self, call: Call<'_>, interval: Duration) -> StoreError {
        loop {
            sleep(interval).await;
            if !self.is_reachable() {
                let cause = self.health.get_last_error().unwrap_or_default();
                return StoreError::Unreachable(
                    format!("earlier requests are failing ({cause})").into(),
                );
            }
            if let Some(error) = self.get_adaptive_limit(call).find_total_throttling(interval) {
                return error;
            }
        }
    }

    async fn run_attempt<T, F>(
        &self,
        call: Call<'_>,
        progress: &Arc<CallProgress>,
        timeout: Duration,
        needs_new_connection: bool,
        send: &impl Fn() -> F,
    ) -> AttemptResult<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.key_pacer.reserve_keys(call.written).await;
        // In an outage the queue does not move, and its calls must still reach their timeouts.
        let Admission { limiter, permits, is_paced } = tokio::select! {
            biased;
            admission = self.admit_attempt(call) => admission,
            error = self.wait_for_outage(call, timeout) => {
                return AttemptResult { result: Err(error), was_paused: false, is_timeout: false };
            }
        };
        let (started_at, answer_count) = (self.platform.get_time(), self.health.count_answers());
        let attempt =
            Attempt { executor: self, call, limiter, progress, timeout, needs_new_connection };
        let Outcome { reply, was_paused, silence } = attempt.run(send).await;
        let (now, is_timeout) = (self.platform.get_time(), reply.is_none());
        let result = reply.unwrap_or_else(|| {
            let cause = format!("no reply within {timeout:.1?}").into();
            // If other requests were answered meanwhile, the store is overloaded and not down.
            Err(if progress.is_data && self.health.count_answers() != answer_count {
                StoreError::Throttled(cause)
            } else {
                StoreError::Unreachable(cause)
            })
        });
        if call.is_write && result.as_ref().is_err_and(StoreError::is_key_refusal) {
            self.key_pacer.record_refusal();
        }
        self.key_pacer.record_attempt(call.written, now - started_at);
        // A store closes the connections of a process that is paused for long. A timeout is
        // evidence, since it counts from the end of the pause.
        if was_paused && !is_timeout && matches!(result, Err(StoreError::Unreachable(_))) {
            return AttemptResult { result, was_paused, is_timeout };
        }
        if call.is_write { &self.write_latency } else { &self.read_latency }
            .record_duration(now - started_at);
        match result.as_ref().err() {
            Some(error @ StoreError::Throttled(_)) if is_timeout => {
                self.health.record_overload_timeout(call.is_write, error);
            }
            error => {
                self.health.record_outcome(call.is_write, error, now.saturating_sub(silence)..now)
            }
        }
        match &result {
            Err(error @ StoreError::Throttled(_)) if !error.is_key_refusal() => {
                permits.inspect(|permits| permits.adaptive.record_throttling(error));
                // A slow link also causes timeouts, and has its own window.
                if !is_timeout {
                    self.get_limit_share(call.is_write).record_reply(true, is_paced, call.priority);
                }
            }
            Err(error) if !error.is_definite() => {}
            _ => {
                limiter.record_success();
                self.get_limit_share(call.is_write).record_reply(false, is_paced, call.priority);
                permits.inspect(|permits| permits.adaptive.record_success());
                if !progress.is_data && !call.is_write {
                    self.record_poll_reply();
                }
                let has_queued = progress.is_data
                    && progress.direction.window.get_link_state() == LinkState::Saturated;
                if call.expected_bytes <= MAX_LATENCY_SAMPLE_BYTES && !was_paused && !has_queued {
                    self.health.record_latency(call.is_write, now - started_at);
                }
            }
        }
        AttemptResult { result, was_paused, is_timeout }
    }
}

struct AttemptResult<T> {
    result: Result<T>,
    /// A pause of this process must not use up the call's timeout.
    was_paused: bool,
    is_timeout: bool,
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
            reservation: None,
            policy,
            is_policy_deferred: false,
            is_write: false,
            is_page: true,
            expected_bytes: 0,
            has_exact_size: true,
            written: WrittenKeys::default(),
        }
    }

    #[tokio::test]
    async fn a_foreground_read_does_not_queue_behind_background_reads_after_congestion() {
        let executor = Executor::new(Arc::new(SystemPlatform::default()));
        for _ in 0..MAX_READS {
            let permit = executor.read_limit.acquire(Priority::Foreground).await;
            permit.record_throttling(&StoreError::Throttled("503".into()));
            if executor.read_limit.is_converging() {
                break;
            }
        }
        assert!(executor.read_limit.is_converging());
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

    #[tokio::test(start_paused = true)]
    async fn only_the_first_request_waits_for_a_store_that_is_starting() {
        let executor = Executor::new(Arc::new(SystemPlatform::default()));
        let (priority, url) = (Priority::Control.into(), "s3://b/v".parse().unwrap());
        let call = Call { policy: RetryPolicy::FAIL_FAST, ..describe_read(&priority) };
        let code = "XMinioServerNotInitialized";
        let error = crate::remote::classify_status(&url, "manifest", 503, code);
        for expected in [true, false] {
            let ready_at = Instant::now() + Duration::from_secs(30);
            let send =
                || ready(if Instant::now() < ready_at { Err(error.clone()) } else { Ok(()) });
            assert_eq!(executor.execute(call, send).await.is_ok(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_poll_on_an_idle_link_lets_a_stalled_read_be_hedged() {
        let executor = Executor::new(Arc::new(SystemPlatform::default()));
        let [control, foreground] = [Priority::Control, Priority::Foreground].map(Into::into);
        while executor.reads.try_hedge() {}
        executor.execute(describe_read(&control), || ready(Ok(()))).await.unwrap();
        let (policy, request_count) = (RetryPolicy::FAIL_FAST, AtomicU64::new(0));
        let read = Call { policy, is_page: false, ..describe_read(&foreground) };
        let stall_first_request = || async {
            if request_count.fetch_add(1, Relaxed) == 0 { pending().await } else { Ok(()) }
        };
        let started_at = Instant::now();
        executor.execute(read, stall_first_request).await.unwrap();
        assert!(started_at.elapsed() < Duration::from_secs(1), "{:?}", started_at.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_failing_commit_is_an_outage_although_other_writes_succeed() {
        let executor = Executor::new(Arc::new(SystemPlatform::default()));
        let (priority, policy) =
            (Priority::Control.into(), RetryPolicy::persist_for(Duration::MAX));
        let write = Call { is_write: true, policy, ..describe_read(&priority) };
        let fail = || ready(Err::<(), _>(StoreError::Unreachable("manifest".into())));
        let send_heartbeats = async {
            for second in 0..30 {
                executor.execute(write, || ready(Ok(()))).await.unwrap();
                let outage = executor.health.find_outage(Duration::from_secs(15));
                assert_eq!(
                    outage.is_some_and(|error| error.to_string().contains("manifest")),
                    second > 15
                );
                sleep(Duration::from_secs(1)).await;
            }
        };
        select(pin!(executor.execute(write, fail)), pin!(send_heartbeats)).await;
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
        assert!(executor.health.find_outage(min_duration).is_none());
    }
}
