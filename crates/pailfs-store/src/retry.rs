//! Admission, timeouts, hedging and backoff: everything between a call and its attempts.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::health::Health;
use crate::limiter::Limiter;
use crate::{Platform, Result, StoreError};

const MAX_READS: usize = 512;
const MAX_WRITES: usize = 128;
const MAX_BACKGROUND_REQUESTS: usize = 192;
/// An attempt that is slower than this many bytes a second times out.
const MIN_BYTES_PER_SECOND: f64 = 2e6;
/// An attempt that is slower than this many bytes a second is hedged.
const HEDGE_BYTES_PER_SECOND: f64 = 10e6;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// Requests up to this size measure the store's latency, not its bandwidth.
const MAX_LATENCY_SAMPLE_BYTES: u64 = 512 << 10;

/// Which requests yield to which.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// Polls, lease renewals and commits: never queued, with short timeouts and short backoff.
    Control,
    /// Data that a caller is waiting for.
    Foreground,
    /// Prefetch and maintenance: limited to a part of the foreground concurrency.
    Background,
}

/// How long a call keeps trying.
#[derive(Debug, Clone, Copy)]
pub struct RetryPolicy {
    /// No new attempt starts once the call has been failing for this long.
    pub timeout: Duration,
    /// Whether to retry refusals too. Credentials that worked before usually come back.
    pub retry_rejections: bool,
}

impl RetryPolicy {
    /// For start-up and one-shot commands, where a wrong setting must be reported quickly.
    pub const FAIL_FAST: Self = Self { timeout: Duration::from_secs(4), retry_rejections: false };

    /// For a process that has already reached the store with its current settings.
    pub const fn persist_for(timeout: Duration) -> Self {
        Self { timeout, retry_rejections: true }
    }
}

/// Throttling says nothing about wrong settings, so even a fail-fast call waits this long for it.
const MIN_THROTTLING_TIMEOUT: Duration = Duration::from_secs(60);

/// What the retry loop must know about a call.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub priority: Priority,
    pub policy: RetryPolicy,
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
    background: Semaphore,
}

impl Executor {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        Self {
            platform,
            health: Health::default(),
            reads: Limiter::new(MAX_READS),
            writes: Limiter::new(MAX_WRITES),
            background: Semaphore::new(MAX_BACKGROUND_REQUESTS),
        }
    }

    /// Repeats `send` until the store gives a definite answer or the policy's timeout passes.
    pub async fn execute<T, F>(&self, call: Call, send: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let _background_permit = match call.priority {
            Priority::Background => self.background.acquire().await.ok(),
            _ => None,
        };
        // Tokio's clock stops during suspension, so a suspended machine does not use up its
        // timeout. The first failure never ends a call, for the same reason after SIGSTOP.
        let started_at = tokio::time::Instant::now();
        let mut attempt_index = 0;
        loop {
            let error = match self.run_attempt(call, attempt_index, &send).await {
                Err(error) if !error.is_definite() => error,
                answer => return answer,
            };
            let call_timeout = match error {
                StoreError::Rejected(_) if !call.policy.retry_rejections => return Err(error),
                StoreError::Throttled(_) => call.policy.timeout.max(MIN_THROTTLING_TIMEOUT),
                _ => call.policy.timeout,
            };
            if attempt_index > 0 && started_at.elapsed() >= call_timeout {
                return Err(error);
            }
            tracing::debug!(%error, attempt_index, "retrying a request");
            sleep(self.choose_backoff(call.priority, attempt_index)).await;
            attempt_index += 1;
        }
    }

    fn choose_backoff(&self, priority: Priority, attempt_index: u32) -> Duration {
        let (first_ms, max_ms) = if priority == Priority::Control { (10, 400) } else { (50, 3000) };
        let limit_ms = u64::min(first_ms << attempt_index.min(10), max_ms);
        Duration::from_millis(1 + self.platform.generate_random() % limit_ms)
    }

    async fn run_attempt<T, F>(&self, call: Call, index: u32, send: &impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let limiter = if call.is_write { &self.writes } else { &self.reads };
        let (_permit, base_timeout) = match call.priority {
            Priority::Control => (None, Duration::from_secs(2)),
            _ => (Some(limiter.acquire().await), Duration::from_secs(5)),
        };
        // The timeout grows with each attempt, so that a slow link still makes progress.
        let transfer_time =
            Duration::from_secs_f64(call.expected_bytes as f64 / MIN_BYTES_PER_SECOND);
        let limit = base_timeout * (1 + index.min(2)) + transfer_time * (1 << index.min(4));
        let started_at = self.platform.get_time();
        let result = timeout(limit, self.send_hedged(call, limiter, send)).await;
        let result = result.unwrap_or_else(|_| {
            Err(StoreError::Unreachable(format!("no reply within {limit:.1?}")))
        });
        let now = self.platform.get_time();
        self.health.record_outcome(result.as_ref().err());
        match &result {
            Err(StoreError::Throttled(_)) => limiter.record_throttling(now),
            Err(error) if !error.is_definite() => {}
            _ => {
                limiter.record_success();
                if call.expected_bytes <= MAX_LATENCY_SAMPLE_BYTES {
                    self.health.record_latency(now - started_at);
                }
            }
        }
        result
    }

    /// Sends the request, and a duplicate if the first is slow. The first definite answer wins.
    async fn send_hedged<T, F>(
        &self,
        call: Call,
        limiter: &Limiter,
        send: &impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.health.update_metrics(|metrics| metrics.requests += 1);
        let delay = (self.health.get_latency() * 5 / 2).max(MIN_HEDGE_DELAY)
            + Duration::from_secs_f64(call.expected_bytes as f64 / HEDGE_BYTES_PER_SECOND);
        let mut original = pin!(send());
        if let Ok(result) = timeout(delay, &mut original).await {
            return result;
        }
        if !call.may_hedge || (call.priority != Priority::Control && !limiter.has_spare_capacity())
        {
            return original.await;
        }
        self.health.update_metrics(|metrics| {
            metrics.requests += 1;
            metrics.hedged_requests += 1;
        });
        match select(original, pin!(send())).await {
            Either::Left((Err(error), other)) | Either::Right((Err(error), other))
                if !error.is_definite() =>
            {
                other.await
            }
            Either::Left((answer, _)) | Either::Right((answer, _)) => answer,
        }
    }
}
