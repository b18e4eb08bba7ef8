//! The store handle that the engine uses.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::backend::MAX_KEYS_PER_DELETE;
use crate::bucket_probe::BucketProbes;
use crate::key_pacer::WrittenKeys;
use crate::probe::ProbeDeletes;
use crate::retry::{Call, Executor};
use crate::{
    Backend, Condition, ETag, LatencyCounts, ListCursor, ListPage, Object, ObjectInfo, Platform,
    Priority, Reservation, Result, RetryPolicy, SentWrites, SharedPriority, StoreError,
    StoreMetrics,
};

/// A store sends no byte of its reply before it has deleted every key.
const DELETE_TIMEOUT_PER_KEY: Duration = Duration::from_millis(50);
/// The approximate size of a full page of a listing or of a full bulk delete.
const PAGE_BYTES: u64 = 1 << 20;
/// [`Store::run_while_uploading`] checks for progress this often during its timeout.
const PROGRESS_CHECK_COUNT: u32 = 64;
/// [`Store::wait_until_full`] allows this time for concurrent deletes to free space.
const FULL_STORE_TIMEOUT: Duration = Duration::from_secs(2);

/// A handle on a volume's objects. Clones share connections, limits and counters.
#[derive(Clone)]
pub struct Store {
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) executor: Arc<Executor>,
    priority: SharedPriority,
    reservation: Option<Arc<dyn Reservation>>,
    pub(crate) policy: RetryPolicy,
    /// Whether `policy` applies only after the store has answered a request.
    is_policy_deferred: bool,
    pub(crate) probe_deletes: Arc<ProbeDeletes>,
    /// The PUTs of a handle from [`Self::with_probe_writes`].
    pub(crate) probe_writes: Option<Arc<SentWrites>>,
    /// Shared with the stores of the bucket's other volumes.
    pub(crate) bucket_probes: Option<Arc<BucketProbes>>,
}

impl Store {
    /// Creates a handle with control priority that fails fast.
    pub fn new(backend: Arc<dyn Backend>, platform: Arc<dyn Platform>) -> Self {
        let executor = Arc::new(Executor::new(platform));
        if backend.limits_key_writes() {
            executor.key_pacer.enable_pacing();
        }
        Self {
            backend,
            executor,
            priority: Priority::Control.into(),
            reservation: None,
            policy: RetryPolicy::FAIL_FAST,
            is_policy_deferred: false,
            probe_deletes: Arc::default(),
            probe_writes: None,
            bucket_probes: None,
        }
    }

    /// Returns a handle whose requests have `priority`.
    pub fn with_priority(&self, priority: impl Into<SharedPriority>) -> Self {
        Self { priority: priority.into(), ..self.clone() }
    }

    /// Returns a handle whose failing requests release `reservation` between their attempts.
    pub fn with_reservation(&self, reservation: Arc<dyn Reservation>) -> Self {
        Self { reservation: Some(reservation), ..self.clone() }
    }

    /// Returns a handle whose requests follow `policy`.
    pub fn with_retry_policy(&self, policy: RetryPolicy) -> Self {
        Self { policy, is_policy_deferred: false, ..self.clone() }
    }

    /// Returns a handle whose requests fail fast until the store has answered one, so that a wrong
    /// setting is reported quickly. Later requests follow `policy`, as all do if this handle waits.
    pub fn with_deferred_retry_policy(&self, policy: RetryPolicy) -> Self {
        let is_policy_deferred =
            self.is_policy_deferred || self.policy.timeout <= RetryPolicy::FAIL_FAST.timeout;
        Self { policy, is_policy_deferred, ..self.clone() }
    }

    /// Returns the URL and a handle of each prefix that contains this one. The handles wait through
    /// an outage as this one does, but never retry a refusal.
    pub fn list_ancestors(&self) -> Vec<(String, Self)> {
        let policy = RetryPolicy { retry_rejections: false, ..self.policy };
        let create_store = |(url, backend)| {
            (url, Self { policy, ..Self::new(backend, self.get_platform().clone()) })
        };
        self.backend.list_ancestors().into_iter().map(create_store).collect()
    }

    /// See [`Backend::format_location`].
    pub fn format_location(&self) -> String {
        self.backend.format_location()
    }

    /// Fails if the URL is probably a mistake, so that no volume should be created under it.
    pub fn check_new_volume_url(&self) -> Result<()> {
        self.backend.check_new_volume_url()
    }

    /// Runs `operation`, which waits for uploads, until no upload has made progress for `timeout`.
    /// Then returns the cause. The time is counted in timer intervals, which excludes a pause of
    /// this process.
    pub async fn run_while_uploading<T>(
        &self,
        timeout: Duration,
        operation: impl Future<Output = T>,
    ) -> std::result::Result<T, String> {
        let get_progress_count = || self.executor.uploads.progress_count.load(Relaxed);
        let (mut progress_count, mut stalled_check_count) = (get_progress_count(), 0);
        let (mut operation, interval) = (pin!(operation), timeout / PROGRESS_CHECK_COUNT);
        while stalled_check_count < PROGRESS_CHECK_COUNT {
            if let Ok(output) = tokio::time::timeout(interval, &mut operation).await {
                return Ok(output);
            }
            let previous_count = std::mem::replace(&mut progress_count, get_progress_count());
            stalled_check_count =
                if progress_count == previous_count { stalled_check_count + 1 } else { 0 };
        }
        let error = self.executor.health.get_last_write_error().or_else(|| self.get_last_error());
        Err(error.unwrap_or_else(|| "no upload made progress, and no request has failed".into()))
    }

    /// Returns the store's error once all writes keep failing for lack of space.
    pub async fn wait_until_full(&self) -> StoreError {
        loop {
            tokio::time::sleep(FULL_STORE_TIMEOUT).await;
            let error = self.executor.health.find_outage(FULL_STORE_TIMEOUT);
            if let Some(error) = error.filter(StoreError::is_out_of_space) {
                return error;
            }
        }
    }

    /// Returns the clock, randomness and task spawner.
    pub fn get_platform(&self) -> &Arc<dyn Platform> {
        &self.executor.platform
    }

    /// Returns the request counters.
    pub fn get_metrics(&self) -> StoreMetrics {
        self.executor.health.get_metrics()
    }

    /// Returns the durations of the attempts to read, and of those to write.
    pub fn get_request_latencies(&self) -> (LatencyCounts, LatencyCounts) {
        (self.executor.read_latency.get_counts(), self.executor.write_latency.get_counts())
    }

    /// Returns the moving average of the latency of small reads.
    pub fn get_latency(&self) -> Duration {
        self.executor.health.get_latency(false)
    }

    /// Returns false while consecutive requests fail, the last of them recently. A throttling store
    /// is reachable.
    pub fn is_reachable(&self) -> bool {
        self.executor.is_reachable()
    }

    /// Returns whether the store has processed or throttled a request, which shows that the
    /// settings are right.
    pub fn has_answered(&self) -> bool {
        self.executor.health.count_answers() > 0
    }

    /// Returns when the store last processed, throttled or refused a request, on the platform's clock.
    pub fn get_last_reply_time(&self) -> Duration {
        self.executor.health.get_last_reply_time()
    }

    /// Returns the last error if all requests, or all writes, have been failing for `min_duration`.
    pub fn find_outage(&self, min_duration: Duration) -> Option<String> {
        self.executor.health.find_outage(min_duration).map(|error| error.to_string())
    }

    /// Whether the store has been throttling a write for `min_duration`. A full store does not count.
    pub fn is_deferring_writes(&self, min_duration: Duration) -> bool {
        let error = self.executor.health.find_outage(min_duration);
        error.is_some_and(|error| {
            matches!(error, StoreError::Throttled(_)) && !error.is_out_of_space()
        })
    }

    /// Whether the store has been refusing a write for lack of space for `min_duration`.
    pub fn is_full(&self, min_duration: Duration) -> bool {
        self.executor.health.find_outage(min_duration).is_some_and(|error| error.is_out_of_space())
    }

    /// Returns whether a running control request has received a part of its body within `interval`.
    pub fn is_receiving_control_reply(&self, interval: Duration) -> bool {
        self.executor.downloads.has_control_progress(interval)
    }

    /// Returns whether a write of a key waits until the store has sent that key to all its readers.
    pub fn do_downloads_block_writes(&self) -> bool {
        self.executor.downloads.does_transfer_lock_key.load(Relaxed)
    }

    /// Returns whether the most recent request was throttled.
    pub fn is_throttling(&self) -> bool {
        self.executor.health.is_throttling()
    }

    /// Returns whether the store refused the most recent read.
    pub fn is_read_rejected(&self) -> bool {
        self.executor.health.is_read_rejected()
    }

    /// Returns the refusal of a [`Self::get_if_changed`], as for revoked credentials, unless the store
    /// has since answered a read. A later failure ends any refusal but a denial of access.
    pub fn find_poll_refusal(&self) -> Option<StoreError> {
        self.executor.health.find_poll_refusal()
    }

    /// Returns for how long the requests that were sent have been failing. From
    /// [`MIN_OUTAGE_DURATION`](crate::MIN_OUTAGE_DURATION) on, that is an outage.
    pub fn get_failure_duration(&self) -> Duration {
        self.executor.health.get_failure_duration(self.get_platform().get_time())
    }

    /// Returns the error of the most recent request, if it failed or was throttled.
    pub fn get_last_error(&self) -> Option<String> {
        self.executor.health.get_last_error()
    }

    pub(crate) fn describe_call(&self, is_write: bool, expected_bytes: u64) -> Call<'_> {
        let Self { ref priority, policy, is_policy_deferred, .. } = *self;
        Call {
            priority,
            reservation: self.reservation.as_deref(),
            policy,
            is_policy_deferred,
            is_write,
            is_page: false,
            expected_bytes,
            has_exact_size: true,
            written: WrittenKeys::default(),
        }
    }

    /// Describes a listing or a bulk delete.
    fn describe_page_call(&self, is_write: bool, estimated_bytes: u64) -> Call<'_> {
        let call = self.describe_call(is_write, estimated_bytes);
        Call { is_page: true, has_exact_size: false, ..call }
    }

    async fn read(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        etag: Option<&ETag>,
    ) -> Result<Object> {
        tracing::trace!(key, ?range, priority = ?self.priority.get_current(), "GET");
        let call = self.describe_call(false, range.as_ref().map_or(0, |r| r.end - r.start));
        let object =
            self.executor.execute(call, || self.backend.get(key, range.clone(), etag)).await?;
        let size = object.body.len() as u64;
        self.executor.health.update_metrics(|metrics| metrics.downloaded_bytes += size);
        Ok(object)
    }

    /// Reads a small object whole, or returns `None` if it does not exist.
    pub async fn get(&self, key: &str) -> Result<Option<Object>> {
        match self.read(key, None, None).await {
            Err(StoreError::NotFound(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Like [`Self::get`], for a key that is often missing. Under a policy that limits listings to a
    /// prefix, some stores refuse to read such a key, so a listing decides.
    pub async fn get_optional(&self, key: &str) -> Result<Option<Object>> {
        let policy = RetryPolicy { retry_rejections: false, ..self.policy };
        match (Self { policy, ..self.clone() }).get(key).await {
            Err(StoreError::Rejected(_)) => {}
            result => return result,
        }
        match self.list(key).await?.iter().any(|object| object.key == key) {
            true => self.get(key).await,
            false => Ok(None),
        }
    }

    /// Reads a small object whole, or returns `None` if it still has `known_etag`.
    pub async fn get_if_changed(&self, key: &str, known_etag: &ETag) -> Result<Option<Object>> {
        match self.read(key, None, Some(known_etag)).await {
            Err(StoreError::NotModified(_)) => Ok(None),
            // The refusal of another read can mean that its key does not exist.
            Err(error @ StoreError::Rejected(_)) => {
                self.executor.health.record_poll_refusal(&error);
                Err(error)
            }
            result => result.map(Some),
        }
    }

    /// Reads exactly the bytes of a non-empty `range`.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        let body = self.read(key, Some(range.clone()), None).await?.body;
        if body.len() as u64 != range.end - range.start {
            return Err(StoreError::InvalidRange(key.into()));
        }
        Ok(body)
    }

    /// Writes an object unconditionally. A copy of the request can still land after this returns.
    pub async fn put(&self, key: &str, body: Bytes) -> Result<ETag> {
        self.write(key, &body, &Condition::Always).await
    }

    /// Resends the same bytes until the answer is definite. `PreconditionFailed` can therefore
    /// be the result of an earlier attempt of the same call.
    pub async fn write(&self, key: &str, body: &Bytes, condition: &Condition) -> Result<ETag> {
        let send = || self.send_put(key, body.clone(), condition);
        self.execute_write(key, body.len() as u64, send).await
    }

    /// Sends one request.
    pub(crate) fn send_put<'a>(
        &'a self,
        key: &'a str,
        body: Bytes,
        condition: &'a Condition,
    ) -> BoxFuture<'a, Result<ETag>> {
        match &self.probe_writes {
            Some(writes) => Box::pin(writes.send_request(self, key, body, condition)),
            None => self.backend.put(key, body, condition),
        }
    }

    /// Repeats `send`, which is one PUT of `size` bytes, until the answer is definite.
    pub(crate) async fn execute_write<F: Future<Output = Result<ETag>>>(
        &self,
        key: &str,
        size: u64,
        send: impl Fn() -> F,
    ) -> Result<ETag> {
        let keys = [key.into()];
        let call = Call { written: self.describe_keys(&keys), ..self.describe_call(true, size) };
        self.execute_put(call, send).await
    }

    pub(crate) async fn execute_put<F: Future<Output = Result<ETag>>>(
        &self,
        call: Call<'_>,
        send: impl Fn() -> F,
    ) -> Result<ETag> {
        let (key, size) = (call.written.keys.first(), call.expected_bytes);
        tracing::trace!(key, size, priority = ?self.priority.get_current(), "PUT");
        let etag = self.executor.execute(call, send).await?;
        self.executor.health.update_metrics(|metrics| metrics.uploaded_bytes += size);
        Ok(etag)
    }

    /// Creates `key` with 8 random bytes that differ in each attempt, so that a late attempt cannot
    /// bring back the ETag of another. Fails with `PreconditionFailed` if the key exists.
    pub async fn create_with_unique_body(&self, key: &str) -> Result<ETag> {
        let generate_body = || self.get_platform().generate_random().to_le_bytes().to_vec().into();
        let send = || self.backend.put(key, generate_body(), &Condition::IfAbsent);
        let (keys, call) = ([key.into()], self.describe_call(true, size_of::<u64>() as u64));
        self.executor.execute(Call { written: self.describe_keys(&keys), ..call }, send).await
    }

    /// Deletes `keys`. A missing key counts as deleted.
    pub async fn delete(&self, keys: &[String]) -> Result<()> {
        for batch in keys.chunks(self.backend.get_max_keys_per_delete()) {
            let size = PAGE_BYTES * batch.len() as u64 / MAX_KEYS_PER_DELETE as u64;
            let mut call = self.describe_page_call(true, size);
            call.written = self.describe_keys(batch);
            call.policy.reply_timeout += DELETE_TIMEOUT_PER_KEY * batch.len() as u32;
            self.executor.execute(call, || self.backend.delete(batch)).await?;
        }
        Ok(())
    }

    /// See [`Backend::delete_incomplete_writes`].
    pub async fn delete_incomplete_writes(&self) -> Result<()> {
        self.backend.delete_incomplete_writes().await
    }

    /// Lists one page of the keys that start with `prefix`.
    pub async fn list_page(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        let call = self.describe_page_call(false, PAGE_BYTES);
        self.executor.execute(call, || self.backend.list(prefix, cursor)).await
    }

    /// Lists every key that starts with `prefix`. The pages are not read at one instant.
    pub async fn list(&self, prefix: &str) -> Result<Vec<ObjectInfo>> {
        let mut page = self.list_page(prefix, None).await?;
        let mut objects = std::mem::take(&mut page.objects);
        while let Some(cursor) = page.next {
            page = self.list_page(prefix, Some(&cursor)).await?;
            objects.append(&mut page.objects);
        }
        Ok(objects)
    }
}
