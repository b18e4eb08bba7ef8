//! The whole policy against models of a store that throttles, in simulated time.

use std::cell::{Cell, RefCell};
use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join, join_all};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep, timeout};

use crate::retry::{Call, Executor};
use crate::{Platform, Priority, Result, RetryPolicy, SharedPriority, StoreError};

const SECOND: Duration = Duration::from_secs(1);

struct SeededPlatform(Instant, Mutex<StdRng>);

impl Platform for SeededPlatform {
    fn get_time(&self) -> Duration {
        self.0.elapsed()
    }

    fn generate_random(&self) -> u64 {
        self.1.lock().next_u64()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

pub(crate) fn create_platform(seed: u64) -> Arc<dyn Platform> {
    Arc::new(SeededPlatform(Instant::now(), StdRng::seed_from_u64(seed).into()))
}

pub(crate) fn create_executor(seed: u64) -> Executor {
    Executor::new(create_platform(seed))
}

pub(crate) fn describe_call(priority: &SharedPriority, is_write: bool) -> Call<'_> {
    Call {
        priority,
        reservation: None,
        policy: RetryPolicy::persist_for(60 * SECOND),
        is_policy_deferred: false,
        is_write,
        is_page: false,
        expected_bytes: 0,
        has_exact_size: true,
        written: Default::default(),
    }
}

pub(crate) async fn execute_call<F: Future<Output = Result<()>>>(
    executor: &Executor,
    (priority, is_write): (Priority, bool),
    send: impl Fn() -> F,
) -> Result<()> {
    executor.execute(describe_call(&priority.into(), is_write), send).await
}

const LOOKUP: (Priority, bool) = (Priority::Foreground, false);

/// A store with a latency of 50-150 ms.
pub(crate) struct ModelStore {
    /// Requests a second, with a burst of one second.
    pub max_rate: Cell<f64>,
    pub throttling_probability: Cell<f64>,
    tokens: Cell<(f64, Instant)>,
    /// The largest part of a latency that precedes the request's arrival.
    pub max_arrival_delay: Duration,
    random: RefCell<StdRng>,
    pub request_count: Cell<u32>,
    pub success_count: Cell<u32>,
}

impl ModelStore {
    pub fn new(max_rate: f64, throttling_probability: f64) -> Self {
        Self {
            max_rate: max_rate.into(),
            throttling_probability: throttling_probability.into(),
            tokens: (max_rate, Instant::now()).into(),
            max_arrival_delay: Duration::ZERO,
            random: StdRng::seed_from_u64(0).into(),
            request_count: 0.into(),
            success_count: 0.into(),
        }
    }

    pub async fn serve_request(&self) -> Result<()> {
        let mut arrival_delay = Duration::ZERO;
        if !self.max_arrival_delay.is_zero() {
            arrival_delay = self.max_arrival_delay.mul_f64(self.random.borrow_mut().random());
            sleep(arrival_delay).await;
        }
        let ((token_count, refilled_at), max_rate) = (self.tokens.get(), self.max_rate.get());
        let token_count =
            max_rate.min(token_count + refilled_at.elapsed().as_secs_f64() * max_rate);
        let is_served = token_count >= 1.0
            && !self.random.borrow_mut().random_bool(self.throttling_probability.get());
        self.tokens.set((token_count - f64::from(is_served), Instant::now()));
        self.request_count.update(|count| count + 1);
        self.success_count.update(|count| count + u32::from(is_served));
        let latency = Duration::from_millis(self.random.borrow_mut().random_range(50..=150));
        sleep(latency - arrival_delay).await;
        if is_served { Ok(()) } else { Err(StoreError::Throttled("503".into())) }
    }

    /// Reads in a loop on `thread_count` threads for `seconds`. Returns the calls' sorted durations.
    pub async fn run_reads(
        &self,
        executor: &Executor,
        priority: Priority,
        thread_count: usize,
        seconds: u32,
    ) -> Vec<Duration> {
        let durations = RefCell::new(Vec::new());
        let run_thread = async |_| loop {
            let started_at = Instant::now();
            drop(execute_call(executor, (priority, false), || self.serve_request()).await);
            durations.borrow_mut().push(started_at.elapsed());
        };
        timeout(seconds * SECOND, join_all((0..thread_count).map(run_thread))).await.unwrap_err();
        durations.borrow_mut().sort();
        durations.into_inner()
    }
}

#[tokio::test(start_paused = true)]
async fn daemons_converge_on_a_request_limit_and_recover() {
    for (daemon_count, thread_count, max_rate, max_ratio) in [
        (1, 16, 30.0, 1.3),
        (6, 8, 30.0, 1.3),
        (1, 200, 200.0, 1.3),
        (20, 32, 400.0, 1.3),
        // A daemon with few threads can take this for throttling that is independent of the rate.
        (60, 4, 600.0, 2.0),
    ] {
        let store = ModelStore::new(max_rate, 0.0);
        let executors: Vec<_> = (0..daemon_count).map(create_executor).collect();
        let run_daemons = async |seconds| {
            let run_daemon =
                |executor| store.run_reads(executor, Priority::Foreground, thread_count, seconds);
            let durations = join_all(executors.iter().map(run_daemon)).await;
            let get_rate = |count: &Cell<u32>| f64::from(count.take()) / f64::from(seconds);
            let min_call_count = durations.iter().map(Vec::len).min().unwrap();
            (get_rate(&store.request_count), get_rate(&store.success_count), min_call_count)
        };
        run_daemons(3).await;
        let (request_rate, success_rate, min_call_count) = run_daemons(60).await;
        assert!(request_rate < max_ratio * max_rate, "request_rate={request_rate}");
        assert!(success_rate > 0.9 * max_rate, "success_rate={success_rate}");
        assert!(min_call_count > 200, "min_call_count={min_call_count}");

        store.max_rate.set(1e9);
        run_daemons(10).await;
        let unlimited_rate = (daemon_count as usize * thread_count * 10) as f64;
        assert!(run_daemons(2).await.1 > 0.9 * unlimited_rate);
    }
}

#[tokio::test(start_paused = true)]
async fn throttling_that_is_independent_of_the_rate_costs_only_retries() {
    let (store, executor) = (ModelStore::new(1e9, 0.3), create_executor(0));
    let durations = store.run_reads(&executor, Priority::Foreground, 32, 120).await;
    let p99 = durations[durations.len() * 99 / 100];
    assert!(p99 < SECOND * 6 / 10, "p99={p99:?}");

    for (probability, min_call_count) in [(0.5, 300), (0.7, 100)] {
        store.throttling_probability.set(probability);
        let call_count = store.run_reads(&executor, Priority::Foreground, 32, 60).await.len();
        assert!(call_count > min_call_count, "call_count={call_count}");
    }

    store.throttling_probability.set(0.3);
    store.run_reads(&executor, Priority::Foreground, 32, 90).await;
    let durations = store.run_reads(&executor, Priority::Foreground, 32, 10).await;
    assert!(durations[durations.len() * 99 / 100] < SECOND * 7 / 10);
}

#[tokio::test(start_paused = true)]
async fn heavy_throttling_that_is_independent_of_the_rate_leaves_most_of_the_throughput() {
    for (probability, min_rate) in [(0.5, 50), (0.7, 20)] {
        let (store, executor) = (ModelStore::new(1e9, probability), create_executor(0));
        store.run_reads(&executor, Priority::Foreground, 32, 300).await;
        let success_rate = store.success_count.get() / 300;
        assert!(success_rate > min_rate, "probability={probability}: success_rate={success_rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_stall_is_hedged_while_the_limit_converges() {
    let (store, executor) = (ModelStore::new(30.0, 0.0), create_executor(0));
    store.run_reads(&executor, Priority::Foreground, 16, 4).await;
    assert!(executor.get_adaptive_limit(describe_call(&LOOKUP.0.into(), false)).is_converging());
    let is_first = Cell::new(true);
    let stall_first_request = async || if is_first.take() { pending().await } else { Ok(()) };
    let call = execute_call(&executor, LOOKUP, stall_first_request);
    timeout(2 * SECOND, call).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn throughput_recovers_from_a_burst_although_some_throttling_remains() {
    for probability in [0.08, 0.12, 0.16, 0.2] {
        let (store, executor) = (ModelStore::new(1e9, probability), create_executor(0));
        let count_calls = async |probability, seconds| {
            store.throttling_probability.set(probability);
            store.run_reads(&executor, Priority::Foreground, 32, seconds).await.len()
        };
        let expected_count = count_calls(probability, 10).await;
        count_calls(1.0, 3).await;
        count_calls(probability, 32).await;
        let call_count = count_calls(probability, 10).await;
        assert!(call_count > expected_count * 9 / 10, "{call_count} of {expected_count} calls");
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_lowers_the_limit_once_and_suspends_hedging_until_it_ends() {
    let executor = create_executor(0);
    let is_hedged = async || {
        let is_first = Cell::new(true);
        let stall_first_request = async || if is_first.take() { pending().await } else { Ok(()) };
        timeout(SECOND, execute_call(&executor, LOOKUP, stall_first_request)).await.is_ok()
    };
    let limit = executor.get_adaptive_limit(describe_call(&LOOKUP.0.into(), false));
    let acquire_permits =
        |count| unconstrained(join_all((0..count).map(|_| limit.acquire(LOOKUP.0))));
    for permit in acquire_permits(100).await {
        permit.record_throttling(&StoreError::Throttled("503".into()));
    }
    assert!(acquire_permits(1).now_or_never().is_some());
    assert!(acquire_permits(2).now_or_never().is_none());
    assert!(!is_hedged().await);

    sleep(10 * SECOND).await;
    assert!(acquire_permits(100).now_or_never().is_some());
    assert!(is_hedged().await);
}

#[tokio::test(start_paused = true)]
async fn polls_and_lookups_do_not_wait_for_prefetches_under_a_request_limit() {
    let (store, executor) = (ModelStore::new(30.0, 0.0), create_executor(0));
    let measure_call = async |priority| {
        sleep(SECOND).await;
        let started_at = Instant::now();
        execute_call(&executor, (priority, false), || store.serve_request()).await.unwrap();
        started_at.elapsed()
    };
    let check_calls = async {
        for priority in [Priority::Control, Priority::Foreground].repeat(20) {
            let duration = measure_call(priority).await;
            assert!(duration < SECOND, "{priority:?}: {duration:?}");
        }
    };
    join(store.run_reads(&executor, Priority::Background, 500, 60), check_calls).await;
}

#[tokio::test(start_paused = true)]
async fn queued_calls_reach_their_timeout_if_every_request_is_throttled() {
    let (store, executor) = (ModelStore::new(1e9, 1.0), create_executor(0));
    let calls = (0..1000).map(|_| execute_call(&executor, LOOKUP, || store.serve_request()));
    let results = timeout(90 * SECOND, join_all(calls)).await.unwrap();
    assert!(results.iter().all(|result| matches!(result, Err(StoreError::Throttled(_)))));
}

#[tokio::test(start_paused = true)]
async fn a_stalled_read_is_hedged_although_one_key_is_always_throttled() {
    let (store, executor) = (ModelStore::new(1e9, 1.0), create_executor(0));
    for priority in [Priority::Control, Priority::Foreground] {
        execute_call(&executor, (priority, false), || store.serve_request()).await.unwrap_err();
    }
    let is_first = Cell::new(true);
    let stall_first_request = async || if is_first.take() { pending().await } else { Ok(()) };
    timeout(SECOND, execute_call(&executor, LOOKUP, stall_first_request)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_page_call_gets_one_duplicate_and_only_after_a_long_silence() {
    let (executor, priority) = (create_executor(0), Priority::Control.into());
    let call = Call { is_page: true, ..describe_call(&priority, false) };
    for (latency_seconds, expected_count) in [(2, 1), (10, 2)] {
        let request_count = Cell::new(0);
        let send = async || {
            request_count.update(|count| count + 1);
            sleep(latency_seconds * SECOND).await;
            Ok(())
        };
        executor.execute(call, send).await.unwrap();
        assert_eq!(request_count.get(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn overlapping_reads_do_not_hide_a_silent_outage() {
    let executor = create_executor(0);
    let read_after = async |seconds| {
        sleep(seconds * SECOND).await;
        drop(execute_call(&executor, LOOKUP, pending).await);
    };
    let check_health = async {
        sleep(SECOND).await;
        execute_call(&executor, LOOKUP, || ready(Ok(()))).await.unwrap();
        sleep(20 * SECOND).await;
        assert!(!executor.is_reachable());
        assert_eq!(executor.health.get_last_reply_time(), SECOND);
    };
    join(join_all([0, 3, 6].map(read_after)), check_health).await;
}

#[tokio::test(start_paused = true)]
async fn writes_that_are_slower_than_reads_are_not_hedged() {
    let executor = create_executor(0);
    for _ in 0..20 {
        for (is_write, latency_ms, call_count) in [(false, 10, 50), (true, 80, 1)] {
            let send = async || {
                sleep(Duration::from_millis(latency_ms)).await;
                Ok(())
            };
            for _ in 0..call_count {
                execute_call(&executor, (Priority::Control, is_write), send).await.unwrap();
            }
        }
    }
    assert_eq!(executor.health.get_metrics().hedged_requests, 0);
}

#[tokio::test(start_paused = true)]
async fn a_permanent_refusal_ends_a_call_at_once() {
    let url = "s3://bucket/volume".parse().unwrap();
    let refusal = crate::remote::classify_status(&url, "manifest", 413, "");
    let (executor, started_at) = (create_executor(0), Instant::now());
    let commit = execute_call(&executor, (Priority::Control, true), || ready(Err(refusal.clone())));
    assert!(commit.await.unwrap_err().to_string().contains("HTTP 413"));
    assert_eq!(started_at.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn only_a_refusal_for_the_whole_store_lowers_the_limit_of_writes() {
    let refusals = [StoreError::from_key_refusal("429"), StoreError::Throttled("503".into())];
    for (error, expected) in refusals.into_iter().zip([false, true]) {
        let (executor, upload) = (create_executor(0), (Priority::Foreground, true));
        let uploads =
            (0..100).map(|_| execute_call(&executor, upload, || ready(Err(error.clone()))));
        timeout(3 * SECOND, join_all(uploads)).await.unwrap_err();
        let priority = upload.0.into();
        let limit = executor.get_adaptive_limit(describe_call(&priority, true));
        assert_eq!(limit.is_converging(), expected, "{error}");
    }
}
