//! The probes against a store that applies an abandoned PUT, in simulated time.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::sleep;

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
