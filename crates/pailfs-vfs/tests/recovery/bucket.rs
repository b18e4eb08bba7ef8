//! A bucket in memory whose reads can fail, and the processes that use it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use pailfs_engine::{Options, Volume};
use pailfs_store::{
    Backend, Condition, ETag, Failure, FailureKind, HostTime, ListCursor, ListPage, Object,
    ObjectInfo, Platform, Result, Store, StoreError, VolumeUrl,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

/// The time of the store's clock when the bucket is created.
const START_TIME: Duration = Duration::from_secs(1_800_000_000);
const LATENCY: Duration = Duration::from_millis(10);

/// What has happened to an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Missing,
    Damaged,
    Refused,
    Throttled,
    /// MinIO finds it damaged on its drives.
    Unreadable,
}

pub struct Bucket {
    pub objects: Mutex<BTreeMap<String, Object>>,
    /// The error of each GET of a key.
    pub read_errors: Mutex<BTreeMap<String, StoreError>>,
    /// The first GET of a key with this prefix starts an outage of this duration.
    pub outage_trigger: Mutex<Option<(String, Duration)>>,
    /// Each PUT of a key with this prefix is refused.
    pub refused_write_prefix: Mutex<Option<&'static str>>,
    /// The store has no space for an object whose key has one of these prefixes.
    pub oversized_prefixes: Mutex<Vec<&'static str>>,
    /// The store has no space for an object of more bytes.
    pub max_object_bytes: Mutex<Option<usize>>,
    /// The wall clock of each process is 10 minutes behind, and a listing of the manifest takes 3 s.
    pub has_slow_writer_clock: Mutex<bool>,
    outage_end: Mutex<Instant>,
    url: VolumeUrl,
    /// The other prefixes of the same bucket.
    related_buckets: Mutex<BTreeMap<String, Arc<Bucket>>>,
    created_at: Instant,
    random_count: AtomicU64,
}

struct Process {
    bucket: Arc<Bucket>,
    shutdown: CancellationToken,
}

impl Platform for Process {
    fn get_time(&self) -> Duration {
        self.bucket.created_at.elapsed()
    }

    fn read_host_time(&self) -> HostTime {
        let monotonic = self.get_time();
        let lag = Duration::from_secs(600) * u32::from(*self.bucket.has_slow_writer_clock.lock());
        HostTime { boot_id: "boot".into(), monotonic, wall: START_TIME + monotonic - lag }
    }

    fn generate_random(&self) -> u64 {
        xxh3_64(&self.bucket.random_count.fetch_add(1, Relaxed).to_le_bytes())
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(task).map(drop));
    }
}

impl Bucket {
    /// Buckets with different values of `seed` give their volumes different ids.
    pub fn new(seed: u64) -> Arc<Self> {
        Self::with_prefix(seed, "volume")
    }

    fn with_prefix(seed: u64, prefix: &str) -> Arc<Self> {
        Arc::new(Self {
            url: format!("s3://bucket/{prefix}").parse().unwrap(),
            related_buckets: Mutex::default(),
            refused_write_prefix: Mutex::default(),
            oversized_prefixes: Mutex::default(),
            max_object_bytes: Mutex::default(),
            has_slow_writer_clock: Mutex::default(),
            objects: Mutex::default(),
            read_errors: Mutex::default(),
            outage_trigger: Mutex::default(),
            outage_end: Mutex::new(Instant::now()),
            created_at: Instant::now(),
            random_count: AtomicU64::new(seed << 32),
        })
    }

    /// Runs `work` in a process with `options`, whose tasks are killed afterwards.
    pub async fn run_process<T>(
        self: &Arc<Self>,
        options: Options,
        work: impl AsyncFnOnce(&Arc<Volume>) -> T,
    ) -> T {
        let shutdown = CancellationToken::new();
        let process = Arc::new(Process { bucket: self.clone(), shutdown: shutdown.clone() });
        let _guard = shutdown.drop_guard();
        let volume = Volume::new(Store::new(self.clone(), process), options, None, "host".into());
        Box::pin(work(&volume)).await
    }

    pub fn get_related_bucket(&self, prefix: &str) -> Arc<Self> {
        let mut buckets = self.related_buckets.lock();
        buckets.entry(prefix.into()).or_insert_with(|| Self::with_prefix(0, prefix)).clone()
    }

    pub fn list_keys(&self, prefix: &str) -> Vec<String> {
        self.objects.lock().keys().filter(|key| key.starts_with(prefix)).cloned().collect()
    }

    pub fn apply_fault(&self, key: &str, fault: Fault) {
        let mut objects = self.objects.lock();
        let error = match fault {
            Fault::Missing => return drop(objects.remove(key).unwrap()),
            Fault::Damaged => {
                let object = objects.get_mut(key).unwrap();
                object.body = Vec::from_iter(object.body.iter().map(|byte| byte ^ 1)).into();
                object.etag = ETag(xxh3_64(&object.body).to_string());
                return;
            }
            Fault::Refused => StoreError::Rejected(format!("HTTP 403 for {key}").into()),
            Fault::Throttled => StoreError::Throttled(format!("HTTP 503 for {key}").into()),
            Fault::Unreadable => StoreError::Unreachable(Failure::new(
                FailureKind::NotReady,
                format!("HTTP 503 for {key}"),
            )),
        };
        self.read_errors.lock().insert(key.into(), error);
    }

    /// Returns the time of the store's clock.
    pub fn get_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + START_TIME + self.created_at.elapsed()
    }

    async fn send_request(&self) -> Result<()> {
        sleep(LATENCY).await;
        match Instant::now() < *self.outage_end.lock() {
            true => Err(StoreError::Unreachable("connection reset".into())),
            false => Ok(()),
        }
    }
}

#[async_trait]
impl Backend for Bucket {
    fn get_url(&self) -> Option<&VolumeUrl> {
        Some(&self.url)
    }

    fn connect_volume(&self, url: VolumeUrl) -> Option<Arc<dyn Backend>> {
        Some(self.get_related_bucket(&url.prefix))
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        etag: Option<&ETag>,
    ) -> Result<Object> {
        let trigger = self.outage_trigger.lock().take_if(|(prefix, _)| key.starts_with(&*prefix));
        if let Some((_, duration)) = trigger {
            *self.outage_end.lock() = Instant::now() + duration;
        }
        self.send_request().await?;
        self.read_errors.lock().get(key).cloned().map_or(Ok(()), Err)?;
        let object = self.objects.lock().get(key).cloned();
        let mut object = object.ok_or_else(|| StoreError::NotFound(key.into()))?;
        if etag == Some(&object.etag) {
            return Err(StoreError::NotModified(key.into()));
        }
        if let Some(Range { start, end }) = range {
            let size = object.body.len();
            object.body = object.body.slice(size.min(start as usize)..size.min(end as usize));
        }
        Ok(object)
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        self.send_request().await?;
        if self.refused_write_prefix.lock().is_some_and(|prefix| key.starts_with(prefix)) {
            return Err(StoreError::Rejected(format!("HTTP 403 for {key}").into()));
        }
        if self.oversized_prefixes.lock().iter().any(|prefix| key.starts_with(prefix))
            || self.max_object_bytes.lock().is_some_and(|limit| body.len() > limit)
        {
            return Err(StoreError::Rejected(Failure::new(
                FailureKind::OutOfSpace,
                "quota exceeded",
            )));
        }
        let mut objects = self.objects.lock();
        let satisfied_condition = Condition::from_object(objects.get(key).cloned());
        if ![Condition::Always, satisfied_condition].contains(condition) {
            return Err(StoreError::PreconditionFailed(key.into()));
        }
        let etag = ETag(xxh3_64(&body).to_string());
        objects
            .insert(key.into(), Object { body, etag: etag.clone(), modified_at: self.get_time() });
        Ok(etag)
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.send_request().await?;
        self.objects.lock().retain(|key, _| !keys.contains(key));
        self.read_errors.lock().retain(|key, error| {
            !keys.contains(key) || error.get_failure_kind() != Some(FailureKind::NotReady)
        });
        Ok(())
    }

    async fn list(&self, prefix: &str, _: Option<&ListCursor>) -> Result<ListPage> {
        self.send_request().await?;
        if prefix == "manifest" && *self.has_slow_writer_clock.lock() {
            sleep(Duration::from_secs(3)).await;
        }
        let describe_object = |(key, object): (&String, &Object)| ObjectInfo {
            key: key.clone(),
            size: object.body.len() as u64,
            etag: Some(object.etag.clone()),
            modified_at: object.modified_at,
        };
        let objects = self.objects.lock();
        let objects = objects.iter().filter(|(key, _)| key.starts_with(prefix));
        Ok(ListPage { objects: objects.map(describe_object).collect(), next: None })
    }
}
