//! A store in memory, on Tokio's paused clock.

use std::cell::Cell;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use pailfs_engine::{DiskCache, Options, Volume};
use pailfs_store::{
    Backend, BucketLimits, Condition, ETag, ListCursor, ListPage, Object, ObjectInfo, Platform,
    Result, Store, StoreError,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_128;

/// Uses Tokio's paused clock, since the given instant. Each test's thread has the same random numbers.
struct TokioPlatform(Instant);

impl Platform for TokioPlatform {
    fn get_time(&self) -> Duration {
        self.0.elapsed()
    }

    fn generate_random(&self) -> u64 {
        thread_local!(static CALL_COUNT: Cell<u64> = const { Cell::new(0) });
        xxh3_128(&CALL_COUNT.replace(CALL_COUNT.get() + 1).to_le_bytes()) as u64
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

/// Stores whole objects, lists only logs and the whole volume, and deletes only leases.
#[derive(Default)]
pub struct MemoryBackend {
    pub objects: Arc<Mutex<HashMap<String, Object>>>,
    /// How long a PUT is in flight, by the first segment of its key. It lands even if its sender
    /// is cancelled.
    pub put_delays: Mutex<HashMap<&'static str, Duration>>,
    pub get_delay: Mutex<Duration>,
    pub is_throttling_gets: AtomicBool,
    pub has_empty_first_page: AtomicBool,
    /// The text of the error for each PUT of a lease.
    pub lease_refusal: Mutex<Option<pailfs_store::FailureKind>>,
}

impl MemoryBackend {
    pub fn connect_with_options(self: &Arc<Self>, options: Options) -> Arc<Volume> {
        self.connect_with_cache(options, None)
    }

    pub fn connect_with_cache(
        self: &Arc<Self>,
        options: Options,
        disk_cache: Option<DiskCache>,
    ) -> Arc<Volume> {
        connect_backend(self.clone(), options, disk_cache)
    }
}

pub fn connect_backend(
    backend: Arc<dyn Backend>,
    options: Options,
    disk_cache: Option<DiskCache>,
) -> Arc<Volume> {
    let store = Store::new(backend, Arc::new(TokioPlatform(Instant::now())));
    Volume::new(store, options, disk_cache, "host".into())
}

/// Connects one of the volumes of a daemon, which share `limits`.
#[allow(dead_code, reason = "not every test has several volumes")]
pub fn connect_sharing_backend(
    backend: Arc<dyn Backend>,
    options: Options,
    limits: &BucketLimits,
) -> Arc<Volume> {
    let store = limits.create_store(backend, Arc::new(TokioPlatform(Instant::now())));
    Volume::new(store, options, None, "host".into())
}

#[async_trait]
impl Backend for MemoryBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>, _: Option<&ETag>) -> Result<Object> {
        let delay = *self.get_delay.lock();
        if !delay.is_zero() {
            sleep(delay).await;
        }
        if self.is_throttling_gets.load(Relaxed) {
            return Err(StoreError::Throttled(key.into()));
        }
        let object = self.objects.lock().get(key).cloned();
        let mut object = object.ok_or_else(|| StoreError::NotFound(key.into()))?;
        if let Some(range) = range {
            object.body = object.body.slice(range.start as usize..range.end as usize);
        }
        Ok(object)
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        if let Some(kind) = self.lease_refusal.lock().filter(|_| key.starts_with("leases/")) {
            return Err(StoreError::Rejected(pailfs_store::Failure::new(kind, key)));
        }
        let (objects, key, condition) = (self.objects.clone(), key.to_owned(), condition.clone());
        let delay =
            key.split('/').next().and_then(|name| self.put_delays.lock().get(name).copied());
        let request = tokio::spawn(async move {
            sleep(delay.unwrap_or_default()).await;
            let mut objects = objects.lock();
            let current_etag = objects.get(&key).map(|object| object.etag.clone());
            let satisfied_condition = current_etag.map_or(Condition::IfAbsent, Condition::IfMatch);
            if ![Condition::Always, satisfied_condition].contains(&condition) {
                return Err(StoreError::PreconditionFailed(key));
            }
            let (etag, modified_at) =
                (ETag(format!("{:x}", xxh3_128(&body))), SystemTime::UNIX_EPOCH);
            objects.insert(key, Object { body, etag: etag.clone(), modified_at });
            Ok(etag)
        });
        request.await.expect("the request does not panic")
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        if !keys.iter().all(|key| key.starts_with("leases/")) {
            return Err(StoreError::Rejected("access denied".into()));
        }
        self.objects.lock().retain(|key, _| !keys.contains(key));
        Ok(())
    }

    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        if cursor.is_none() && self.has_empty_first_page.load(Relaxed) {
            return Ok(ListPage { objects: Vec::new(), next: Some(ListCursor(String::new())) });
        }
        let objects = self.objects.lock();
        let logs = objects
            .iter()
            .filter(|(key, _)| ["", "logs/"].contains(&prefix) && key.starts_with(prefix));
        let describe_object = |(key, object): (&String, &Object)| ObjectInfo {
            key: key.clone(),
            size: object.body.len() as u64,
            etag: None,
            modified_at: object.modified_at,
        };
        Ok(ListPage { objects: logs.map(describe_object).collect(), next: None })
    }
}
