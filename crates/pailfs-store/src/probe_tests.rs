//! The probes against a store that applies an abandoned PUT, and against one that limits the writes
//! of a key, in simulated time.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::remote::body::find_body_start_time;
use crate::throttling_tests::create_platform;
use crate::{Backend, Condition, ETag, ListCursor, ListPage, Object, Result, Store, StoreError};

const LATENCY: Duration = Duration::from_millis(20);
const FIRST_PUT_LATENCY: Duration = Duration::from_millis(1500);

/// Its first PUT is slow, and lands even if the sender has abandoned it.
#[derive(Default)]
struct LateBackend {
    objects: Arc<Mutex<HashMap<String, Object>>>,
    has_received_put: AtomicBool,
}

#[async_trait]
impl Backend for LateBackend {
    async fn get(&self, key: &str, _: Option<Range<u64>>, _: Option<&ETag>) -> Result<Object> {
        self.objects.lock().get(key).cloned().ok_or_else(|| StoreError::NotFound(key.into()))
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        let (objects, key, condition) = (self.objects.clone(), key.to_owned(), condition.clone());
        let is_first = !self.has_received_put.swap(true, Relaxed);
        let request = tokio::spawn(async move {
            sleep(if is_first { FIRST_PUT_LATENCY } else { LATENCY }).await;
            let mut objects = objects.lock();
            let current_etag = objects.get(&key).map(|object| object.etag.clone());
            let satisfied_condition = current_etag.map_or(Condition::IfAbsent, Condition::IfMatch);
            if ![Condition::Always, satisfied_condition].contains(&condition) {
                return Err(StoreError::PreconditionFailed(key));
            }
            let etag = ETag(format!("{:?}", body.first_chunk::<8>()));
            let modified_at = SystemTime::UNIX_EPOCH;
            objects.insert(key, Object { body, etag: etag.clone(), modified_at });
            Ok(etag)
        });
        request.await.expect("the request does not panic")
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.objects.lock().retain(|key, _| !keys.contains(key));
        Ok(())
    }

    async fn list(&self, _: &str, _: Option<&ListCursor>) -> Result<ListPage> {
        unreachable!("the probes list nothing")
    }
}

async fn check_no_object_remains(run_probe: impl AsyncFn(&Store) -> Result<()>) {
    let backend = Arc::new(LateBackend::default());
    let store = Store::new(backend.clone(), create_platform(0));
    run_probe(&store).await.unwrap();
    assert!(store.get_platform().get_time() < FIRST_PUT_LATENCY, "no duplicate has won");
    store.wait_for_probe_deletes().await.unwrap();
    sleep(FIRST_PUT_LATENCY).await;
    assert_eq!(Vec::from_iter(backend.objects.lock().keys()), Vec::<&String>::new());
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_racer_leaves_no_object() {
    check_no_object_remains(async |store| store.probe_conditional_writes().await).await;
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_write_of_the_clock_probe_leaves_no_object() {
    check_no_object_remains(async |store| store.read_store_time().await.map(drop)).await;
}

/// The step of a PUT at which [`LimitedBackend`] does something.
#[derive(Clone, Copy, Debug, PartialEq)]
enum PutStep {
    Headers,
    Body,
    Write,
}

/// Admits one write a second to a key, if it has a `count_step`. Its conditions are atomic only if `check_step` is `Write`.
struct LimitedBackend {
    count_step: Option<PutStep>,
    /// Whether all keys share that limit.
    is_limit_shared: bool,
    check_step: PutStep,
    /// Whether `If-None-Match` is atomic regardless of `check_step`.
    is_creation_atomic: bool,
    is_guaranteed: bool,
    /// Before this time, a PUT that overlaps another of its key fails with this error.
    faulty_until: Option<(Instant, StoreError)>,
    etags: Mutex<HashMap<String, ETag>>,
    ready_times: Mutex<HashMap<String, Instant>>,
    /// When the last admitted PUT of each key ends.
    end_times: Mutex<HashMap<String, Instant>>,
}

impl LimitedBackend {
    fn new(count_step: Option<PutStep>, check_step: PutStep) -> Self {
        Self {
            count_step,
            is_limit_shared: false,
            check_step,
            is_creation_atomic: false,
            is_guaranteed: false,
            faulty_until: None,
            etags: Mutex::default(),
            ready_times: Mutex::default(),
            end_times: Mutex::default(),
        }
    }

    async fn run_probe(self) -> String {
        let store = Store::new(Arc::new(self), create_platform(0));
        format!("{:?}", store.probe_conditional_writes().await)
    }

    /// Returns the fault of a PUT that ends at `end_time`. Its reply follows that of the other PUT.
    async fn inject_fault(&self, key: &str, end_time: Instant) -> Result<()> {
        let fault = self.faulty_until.as_ref().filter(|(time, _)| Instant::now() < *time);
        let other_end_time = self.end_times.lock().get(key).copied();
        if let Some((_, error)) = fault.filter(|_| other_end_time > Some(Instant::now())) {
            sleep(LATENCY * 2).await;
            return Err(error.clone());
        }
        self.end_times.lock().insert(key.into(), end_time);
        Ok(())
    }

    fn run_step(&self, step: PutStep, key: &str, condition: &Condition) -> Result<()> {
        if Some(step) == self.count_step {
            let (mut ready_times, now) = (self.ready_times.lock(), Instant::now());
            let (key, error) = match self.is_limit_shared {
                true => ("", StoreError::Throttled("HTTP 503".into())),
                false => (key, StoreError::from_key_refusal("HTTP 429")),
            };
            if ready_times.get(key).is_some_and(|time| *time > now) {
                return Err(error);
            }
            ready_times.insert(key.into(), now + Duration::from_secs(1));
        }
        let etag = self.etags.lock().get(key).cloned();
        let is_atomic = self.is_creation_atomic && *condition == Condition::IfAbsent;
        if step == if is_atomic { PutStep::Write } else { self.check_step }
            && *condition != etag.map_or(Condition::IfAbsent, Condition::IfMatch)
        {
            return Err(StoreError::PreconditionFailed(key.into()));
        }
        Ok(())
    }
}

#[async_trait]
impl Backend for LimitedBackend {
    async fn get(&self, key: &str, _: Option<Range<u64>>, _: Option<&ETag>) -> Result<Object> {
        Err(StoreError::NotFound(key.into()))
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        let body_time = find_body_start_time().unwrap_or_else(Instant::now);
        self.inject_fault(key, body_time + LATENCY).await?;
        self.run_step(PutStep::Headers, key, condition)?;
        sleep_until(body_time).await;
        self.run_step(PutStep::Body, key, condition)?;
        sleep(LATENCY).await;
        self.run_step(PutStep::Write, key, condition)?;
        let etag = ETag(format!("{:?}", body.first_chunk::<8>()));
        self.etags.lock().insert(key.into(), etag.clone());
        Ok(etag)
    }

    async fn delete(&self, _: &[String]) -> Result<()> {
        Ok(())
    }

    async fn list(&self, _: &str, _: Option<&ListCursor>) -> Result<ListPage> {
        unreachable!("the probes list nothing")
    }

    fn guarantees_atomic_conditions(&self) -> bool {
        self.is_guaranteed
    }
}

#[tokio::test(start_paused = true)]
async fn a_limit_for_each_key_does_not_hide_a_condition_that_is_checked_early() {
    use PutStep::{Body, Headers, Write};
    for (count_step, check_step) in
        [(Headers, Headers), (Headers, Body), (Body, Headers), (Write, Headers)]
    {
        for is_creation_atomic in [false, true] {
            let backend = LimitedBackend::new(Some(count_step), check_step);
            let backend = LimitedBackend { is_creation_atomic, is_guaranteed: true, ..backend };
            let result = backend.run_probe().await;
            assert!(result.contains("atomically"), "{count_step:?}, {check_step:?}: {result}");
        }
    }
    assert_eq!(LimitedBackend::new(Some(Headers), Write).run_probe().await, "Ok(())");
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_limit_hides_each_race_needs_a_guarantee() {
    use PutStep::{Body, Write};
    for (count_step, check_step) in [(Body, Body), (Body, Write), (Write, Write)] {
        let create_backend = || LimitedBackend::new(Some(count_step), check_step);
        let result = create_backend().run_probe().await;
        assert!(result.starts_with("Err(Unsupported") && result.contains("cannot be tested"));
        let guaranteed = LimitedBackend { is_guaranteed: true, ..create_backend() };
        assert_eq!(guaranteed.run_probe().await, "Ok(())");
    }
}

#[tokio::test(start_paused = true)]
async fn a_probe_is_conclusive_at_one_write_a_second_for_the_whole_store() {
    use PutStep::{Body, Headers, Write};
    for (count_step, check_step, expected) in [
        (Headers, Write, "Ok(())"),
        (Headers, Headers, "atomically"),
        (Headers, Body, "atomically"),
        (Body, Headers, "atomically"),
        (Body, Body, "Err("),
    ] {
        for is_creation_atomic in [false, true] {
            let backend = LimitedBackend::new(Some(count_step), check_step);
            let backend = LimitedBackend { is_limit_shared: true, is_creation_atomic, ..backend };
            let started_at = Instant::now();
            let result = backend.run_probe().await;
            assert!(result.contains(expected), "{count_step:?}, {check_step:?}: {result}");
            let duration = started_at.elapsed();
            assert!(check_step != Write || duration < Duration::from_secs(40), "{duration:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_probe_is_repeated_until_a_fault_no_longer_hides_its_races() {
    for error in [StoreError::Throttled("503".into()), StoreError::Unreachable("500".into())] {
        for (check_step, expected) in [(PutStep::Write, "Ok(())"), (PutStep::Body, "atomically")] {
            let faulty_until = Some((Instant::now() + Duration::from_secs(8), error.clone()));
            let backend = LimitedBackend { faulty_until, ..LimitedBackend::new(None, check_step) };
            let result = backend.run_probe().await;
            assert!(result.contains(expected), "{error}, {check_step:?}: {result}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_probe_that_failures_keep_inconclusive_has_a_transient_error() {
    let error = StoreError::Unreachable("500".into());
    let faulty_until = Some((Instant::now() + Duration::from_secs(600), error));
    let backend = LimitedBackend { faulty_until, ..LimitedBackend::new(None, PutStep::Write) };
    let result = backend.run_probe().await;
    assert!(result.starts_with("Err(Unreachable") && result.contains("conclusive"), "{result}");
}
