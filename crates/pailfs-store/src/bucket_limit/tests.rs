//! The shared limit against a model of a store that throttles, in simulated time.

use std::cell::Cell;
use std::future::{pending, ready};

use futures::future::{join, join_all};

use super::*;
use crate::retry::Executor;
use crate::throttling_tests::{ModelStore, create_executor, describe_call, execute_call};

const SECOND: Duration = Duration::from_secs(1);

/// Returns the executors of one daemon's volumes.
fn create_volumes(volume_count: u64) -> Vec<Executor> {
    let limits = BucketLimits::default();
    let create_volume = |seed| {
        let mut executor = create_executor(seed);
        executor.limit_shares = limits.create_shares();
        executor
    };
    (0..volume_count).map(create_volume).collect()
}

/// Reads on two threads for each of `volumes`. Returns the requests and the successes a second, and the
/// lowest number of a volume's completed calls.
async fn run_volumes(
    store: &ModelStore,
    volumes: &[Executor],
    priority: Priority,
    seconds: u32,
) -> (f64, f64, usize) {
    let run_volume = |volume| store.run_reads(volume, priority, 2, seconds);
    let durations = join_all(volumes.iter().map(run_volume)).await;
    let [request_rate, success_rate] = [&store.request_count, &store.success_count]
        .map(|count| f64::from(count.take()) / f64::from(seconds));
    (request_rate, success_rate, durations.iter().map(Vec::len).min().unwrap())
}

#[tokio::test(start_paused = true)]
async fn volumes_converge_on_a_limit_with_equal_shares_and_recover() {
    for (daemon_count, volume_count, max_rate, priority) in [
        (1, 200, 300.0, Priority::Foreground),
        (1, 200, 300.0, Priority::Control),
        (1, 20, 30.0, Priority::Foreground),
        (4, 50, 300.0, Priority::Foreground),
        (10, 20, 300.0, Priority::Foreground),
        (2, 100, 1200.0, Priority::Background),
    ] {
        let mut store = ModelStore::new(max_rate, 0.0);
        // Otherwise the daemon whose timer fires first would get each free request.
        store.max_arrival_delay = SECOND / 20;
        let volumes: Vec<_> =
            (0..daemon_count).flat_map(|_| create_volumes(volume_count)).collect();
        run_volumes(&store, &volumes, priority, 3).await;
        let rates @ (request_rate, success_rate, min_call_count) =
            run_volumes(&store, &volumes, priority, 60).await;
        let equal_call_count = max_rate * 60.0 / volumes.len() as f64;
        assert!(request_rate < 1.35 * max_rate && success_rate > 0.9 * max_rate, "{rates:?}");
        assert!(min_call_count as f64 > equal_call_count / 2.0, "{rates:?}");

        store.max_rate.set(1e9);
        run_volumes(&store, &volumes, priority, 10).await;
        let success_rate = run_volumes(&store, &volumes, priority, 2).await.1;
        assert!(success_rate > 18.0 * volumes.len() as f64, "success_rate={success_rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_volumes_delay_no_other() {
    for throttled_count in [2, 50] {
        let (store, volumes) = (ModelStore::new(1e9, 1.0), create_volumes(throttled_count + 1));
        let check_other_volume = async {
            for _ in 0..300 {
                sleep(SECOND / 10).await;
                let (started_at, lookup) = (Instant::now(), (Priority::Foreground, false));
                execute_call(&volumes[0], lookup, || ready(Ok(()))).await.unwrap();
                assert_eq!(started_at.elapsed(), Duration::ZERO);
                assert!(!volumes[0].get_limit_share(false).is_limited());
            }
            assert_eq!(volumes[1].get_limit_share(false).is_limited(), throttled_count == 50);
        };
        join(run_volumes(&store, &volumes[1..], Priority::Control, 31), check_other_volume).await;
    }
}

#[tokio::test(start_paused = true)]
async fn earlier_throttling_of_a_quiet_volume_does_not_make_it_wait() {
    let (store, volumes) = (ModelStore::new(1e9, 1.0), create_volumes(21));
    let share = volumes[0].get_limit_share(false);
    (0..4).for_each(|_| share.record_reply(true, false, &Priority::Control.into()));
    let check_quiet_volume = async {
        sleep(ATTEMPT_SCORE_TIMEOUT).await;
        let mut limited_count = 0;
        for index in 0..40 {
            let (started_at, commit) = (Instant::now(), (Priority::Control, false));
            execute_call(&volumes[0], commit, || ready(Ok(()))).await.unwrap();
            assert_eq!(started_at.elapsed(), Duration::ZERO);
            assert!(index < 15 || !share.is_limited());
            limited_count += u32::from(volumes[1].get_limit_share(false).is_limited());
            sleep(3 * SECOND).await;
        }
        assert!(limited_count > 10, "limited_count={limited_count}");
    };
    join(run_volumes(&store, &volumes[1..], Priority::Control, 140), check_quiet_volume).await;
}

#[tokio::test(start_paused = true)]
async fn a_single_volume_never_has_a_shared_limit() {
    let (store, volumes) = (ModelStore::new(1e9, 0.6), create_volumes(1));
    let check_limit = async {
        for _ in 0..1200 {
            sleep(SECOND / 10).await;
            assert_eq!(volumes[0].get_limit_share(false).shared.lock().rate.get_limit(), None);
        }
    };
    join(store.run_reads(&volumes[0], Priority::Foreground, 32, 120), check_limit).await;
}

/// The heartbeats alone need twice the limit.
#[tokio::test(start_paused = true)]
async fn commits_do_not_yield_to_requests_that_never_wait() {
    let (mut store, volumes) = (ModelStore::new(30.0, 0.0), create_volumes(60));
    store.max_arrival_delay = SECOND / 20;
    let send_heartbeats = async |volume: &Executor| loop {
        let mut priority = SharedPriority::from(Priority::Control);
        priority.pacing_deadline = Some(Instant::now());
        drop(volume.execute(describe_call(&priority, true), || store.serve_request()).await);
        sleep(SECOND).await;
    };
    let run_commit = async |(index, volume): (u32, &Executor)| {
        sleep((5 + index) * SECOND).await;
        let (started_at, commit) = (Instant::now(), (Priority::Control, true));
        let (share, priority) = (volume.get_limit_share(true), Priority::Control.into());
        let is_paced = share.admit_attempt(Priority::Control, &priority).await;
        assert!(!is_paced && started_at.elapsed().is_zero(), "index={index}");
        drop(execute_call(volume, commit, || store.serve_request()).await);
        started_at.elapsed()
    };
    let mut durations = tokio::select! {
        biased;
        durations = join_all((0..).zip(&volumes).map(run_commit)) => durations,
        _ = join_all(volumes.iter().map(send_heartbeats)) => unreachable!(),
    };
    durations.sort();
    assert!(durations[54] < 5 * SECOND, "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn throttling_that_is_independent_of_the_rate_leaves_the_throughput() {
    let (store, volumes) = (ModelStore::new(1e9, 0.3), create_volumes(30));
    let expected_rate = run_volumes(&store, &volumes, Priority::Control, 60).await.1;
    assert!(!volumes[0].get_limit_share(false).is_limited());
    for (probability, min_rate) in [(0.5, 80.0), (0.7, 20.0), (1.0, -1.0)] {
        store.throttling_probability.set(probability);
        let success_rate = run_volumes(&store, &volumes, Priority::Control, 60).await.1;
        assert!(success_rate > min_rate, "probability={probability}: success_rate={success_rate}");
    }
    store.throttling_probability.set(0.3);
    run_volumes(&store, &volumes, Priority::Control, 15).await;
    assert!(run_volumes(&store, &volumes, Priority::Control, 10).await.1 > 0.9 * expected_rate);
}

#[tokio::test(start_paused = true)]
async fn lookups_do_not_wait_for_the_prefetches_of_other_volumes() {
    let (store, volumes) = (ModelStore::new(100.0, 0.0), create_volumes(200));
    let check_lookups = async {
        sleep(10 * SECOND).await;
        let mut durations = Vec::new();
        for volume in &volumes[..100] {
            let (started_at, lookup) = (Instant::now(), (Priority::Foreground, false));
            execute_call(volume, lookup, || store.serve_request()).await.unwrap();
            durations.push(started_at.elapsed());
        }
        durations.sort();
        assert!(durations[90] < SECOND / 2, "{durations:?}");
    };
    join(run_volumes(&store, &volumes, Priority::Background, 40), check_lookups).await;
}

#[tokio::test(start_paused = true)]
async fn waiting_is_no_outage_and_does_not_hide_one() {
    let (store, volumes) = (ModelStore::new(10.0, 0.0), create_volumes(200));
    run_volumes(&store, &volumes, Priority::Foreground, 60).await;
    assert!(volumes[0].get_limit_share(false).is_limited());
    assert!(volumes.iter().all(|volume| volume.health.get_metrics().failed_requests == 0));
    let read =
        |volume| execute_call(volume, (Priority::Control, false), pending::<crate::Result<()>>);
    timeout(30 * SECOND, join_all(volumes.iter().map(read))).await.unwrap_err();
    assert!(volumes.iter().all(|volume| volume.health.get_metrics().failed_requests > 0));
    assert!(!volumes[0].get_limit_share(false).is_limited());
}

#[tokio::test(start_paused = true)]
async fn a_silent_outage_ends_the_limit_within_two_seconds() {
    let (store, volumes) = (ModelStore::new(5.0, 0.0), create_volumes(60));
    run_volumes(&store, &volumes, Priority::Control, 20).await;
    assert!(volumes[0].get_limit_share(false).is_limited());
    let sent_count = Cell::new(0);
    let send = || {
        sent_count.update(|count| count + 1);
        pending::<crate::Result<()>>()
    };
    let read = |volume| execute_call(volume, (Priority::Control, false), send);
    timeout(2 * SECOND, join_all(volumes.iter().map(read))).await.unwrap_err();
    assert!(sent_count.get() >= 60 && !volumes[0].get_limit_share(false).is_limited());
}
