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

/// Admits one write a second to a key. Its conditions are atomic only if `check_step` is `Write`.
struct LimitedBackend {
    count_step: PutStep,
    check_step: PutStep,
    etags: Mutex<HashMap<String, ETag>>,
    ready_times: Mutex<HashMap<String, Instant>>,
}

impl LimitedBackend {
    fn run_step(&self, step: PutStep, key: &str, condition: &Condition) -> Result<()> {
        if step == self.count_step {
            let (mut ready_times, now) = (self.ready_times.lock(), Instant::now());
            if ready_times.get(key).is_some_and(|time| *time > now) {
                return Err(StoreError::from_key_refusal("HTTP 429"));
            }
            ready_times.insert(key.into(), now + Duration::from_secs(1));
        }
        let etag = self.etags.lock().get(key).cloned();
        if step == self.check_step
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
        self.run_step(PutStep::Headers, key, condition)?;
        sleep_until(find_body_start_time().unwrap_or_else(Instant::now)).await;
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
}

#[tokio::test(start_paused = true)]
async fn a_limit_for_each_key_does_not_hide_a_condition_that_is_checked_early() {
    use PutStep::{Body, Headers, Write};
    for (count_step, check_step) in [
        (Headers, Headers),
        (Headers, Body),
        (Body, Headers),
        (Write, Headers),
        (Headers, Write),
        (Body, Write),
        (Write, Write),
    ] {
        let (etags, ready_times) = Default::default();
        let backend = LimitedBackend { count_step, check_step, etags, ready_times };
        let store = Store::new(Arc::new(backend), create_platform(0));
        let result = format!("{:?}", store.probe_conditional_writes().await);
        let expected = if check_step == Write { "Ok(())" } else { "atomically" };
        assert!(result.contains(expected), "count={count_step:?}, check={check_step:?}: {result}");
    }
}
