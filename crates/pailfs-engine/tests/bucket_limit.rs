//! Many volumes of one process under a limit on their bucket's requests, in simulated time.
#![allow(clippy::unwrap_used)]

mod common;

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::{MemoryBackend, connect_sharing_backend};
use futures::future::join_all;
use pailfs_engine::format::Format;
use pailfs_engine::{Batch, Error, Options, Reader, Volume, Writer};
use pailfs_store::{
    Backend, BucketLimits, Condition, ETag, ListCursor, ListPage, Object, Result, StoreError,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const VOLUME_COUNT: usize = 100;
const SECOND: Duration = Duration::from_secs(1);
const LATENCY: Duration = Duration::from_millis(100);
const UNLIMITED: f64 = 1e9;
/// The rate of a store that replies to no request.
const SILENT: f64 = 0.0;

/// A token bucket with a burst of one second.
struct RequestLimit {
    max_rate: f64,
    token_count: f64,
    refilled_at: Instant,
    request_count: u32,
}

impl RequestLimit {
    fn new(max_rate: f64) -> Self {
        Self { max_rate, token_count: max_rate, refilled_at: Instant::now(), request_count: 0 }
    }

    fn admit_request(&mut self) -> bool {
        let elapsed = std::mem::replace(&mut self.refilled_at, Instant::now()).elapsed();
        self.token_count =
            self.max_rate.min(self.token_count + elapsed.as_secs_f64() * self.max_rate);
        let is_admitted = self.token_count >= 1.0;
        self.token_count -= f64::from(is_admitted);
        self.request_count += 1;
        is_admitted
    }
}

/// The limits on reads and on writes.
type RequestLimits = Arc<Mutex<[RequestLimit; 2]>>;

struct LimitedBackend {
    objects: Arc<MemoryBackend>,
    limits: RequestLimits,
}

impl LimitedBackend {
    async fn admit_request(&self, is_write: bool) -> Result<()> {
        // With equal delays, the daemon whose timer fires first would get each free request.
        let request_count = self.limits.lock()[usize::from(is_write)].request_count;
        let arrival_delay = Duration::from_millis(u64::from(request_count) * 17 % 50);
        sleep(arrival_delay).await;
        if self.limits.lock()[usize::from(is_write)].max_rate == SILENT {
            return pending().await;
        }
        let is_admitted = self.limits.lock()[usize::from(is_write)].admit_request();
        sleep(LATENCY - arrival_delay).await;
        is_admitted.then_some(()).ok_or_else(|| StoreError::Throttled("503".into()))
    }
}

#[async_trait]
impl Backend for LimitedBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>, _: Option<&ETag>) -> Result<Object> {
        self.admit_request(false).await?;
        self.objects.get(key, range, None).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        self.admit_request(true).await?;
        self.objects.put(key, body, condition).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.admit_request(true).await?;
        self.objects.delete(keys).await
    }

    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        self.admit_request(false).await?;
        self.objects.list(prefix, cursor).await
    }
}

/// A writers' daemon and a readers' daemon.
struct Tenants {
    objects: Vec<Arc<MemoryBackend>>,
    limits: RequestLimits,
    writers: Vec<Writer>,
    readers: Vec<Reader>,
}

impl Tenants {
    async fn open(options: Options) -> Self {
        let objects: Vec<Arc<MemoryBackend>> = (0..VOLUME_COUNT).map(|_| Arc::default()).collect();
        let limits = Arc::new(Mutex::new([UNLIMITED; 2].map(RequestLimit::new)));
        let (writer_limits, reader_limits) = (BucketLimits::default(), BucketLimits::default());
        let open_tenant = async |(index, objects): (usize, &Arc<MemoryBackend>)| {
            sleep(LATENCY * index as u32 + Duration::from_millis(index as u64)).await;
            let connect = |bucket_limits| -> Arc<Volume> {
                let backend = LimitedBackend { objects: objects.clone(), limits: limits.clone() };
                connect_sharing_backend(Arc::new(backend), options.clone(), bucket_limits)
            };
            let writer = Writer::open(&connect(&writer_limits)).await.unwrap();
            (writer, Reader::open(&connect(&reader_limits)).await.unwrap())
        };
        let tenants = join_all(objects.iter().enumerate().map(open_tenant)).await;
        let (writers, readers) = tenants.into_iter().unzip();
        Self { objects, limits, writers, readers }
    }

    fn set_limits(&self, max_rates: [f64; 2]) {
        *self.limits.lock() = max_rates.map(RequestLimit::new);
    }

    /// Uses each reader, and commits to one volume, in each second. Returns the longest wait of a
    /// request or a commit.
    async fn run_traffic(&self, seconds: usize) -> Duration {
        let run_second = async |index: usize| {
            sleep(SECOND * index as u32).await;
            self.readers.iter().for_each(|reader| _ = reader.record_activity());
            let (started_at, tenant) = (Instant::now(), index % VOLUME_COUNT);
            let request = self.readers[tenant].wait_for_head(Duration::ZERO);
            let (head, commit) =
                tokio::join!(request, self.writers[tenant].commit(Batch::default()));
            drop((head.unwrap(), commit.unwrap()));
            assert!(self.readers.iter().all(Reader::is_store_reachable));
            started_at.elapsed()
        };
        join_all((0..seconds).map(run_second)).await.into_iter().max().unwrap()
    }

    /// Returns the number of writers that a new standby takes for dead. The store does not throttle
    /// the standbys, so they have their shortest timeout.
    async fn count_inactive_writers(&self) -> usize {
        let check_writer = async |objects: &Arc<MemoryBackend>| {
            let standby = objects.connect_with_options(Options::default());
            let result = standby.find_inactive_version(|_| Ok(())).await;
            usize::from(!matches!(result, Err(Error::WriterRunning(_))))
        };
        join_all(self.objects.iter().map(check_writer)).await.into_iter().sum()
    }
}

/// Without a limit, the tenants send 200 reads a second.
#[tokio::test(start_paused = true)]
async fn periodic_reads_yield_to_a_limit_and_resume_after_it() {
    let (tenants, max_rate) = (Tenants::open(Options::default()).await, 70.0);
    tenants.run_traffic(10).await;
    tenants.set_limits([max_rate, UNLIMITED]);
    let max_wait = tenants.run_traffic(90).await;
    let ratio = f64::from(tenants.limits.lock()[0].request_count) / 90.0 / max_rate;
    assert!(ratio < 1.5 && max_wait < 5 * SECOND, "ratio={ratio}, max_wait={max_wait:?}");

    tenants.set_limits([UNLIMITED; 2]);
    tenants.run_traffic(25).await;
    tenants.set_limits([UNLIMITED; 2]);
    tenants.run_traffic(10).await;
    assert!(tenants.limits.lock()[0].request_count > 1700);
    let Tenants { objects, writers, .. } = tenants;
    drop(writers);
    let standby = objects[0].connect_with_options(Options::default());
    standby.find_inactive_version(|_| Ok(())).await.unwrap();
    assert_eq!(standby.get_time(), 6 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn no_writer_looks_dead_while_its_polls_are_deferred() {
    for (new_volume_format, max_rate) in [(Format::V3, 25.0), (Format::V2, 100.0)] {
        let tenants = Tenants::open(Options { new_volume_format, ..Options::default() }).await;
        tenants.set_limits([max_rate, UNLIMITED]);
        tenants.run_traffic(30).await;
        let (count, _) = tokio::join!(tenants.count_inactive_writers(), tenants.run_traffic(30));
        assert_eq!(count, 0, "{new_volume_format:?}");
    }
}

/// Without a limit, the leases of 30 s take 200 writes a second.
#[tokio::test(start_paused = true)]
async fn no_lease_ends_while_its_renewals_are_deferred() {
    let tenants =
        Tenants::open(Options { lease_duration: 30 * SECOND, ..Options::default() }).await;
    let snapshots: Vec<_> = tenants.readers.iter().map(|it| it.get_head().snapshot).collect();
    tenants.set_limits([150.0, 90.0]);
    tenants.run_traffic(90).await;
    snapshots.iter().for_each(|snapshot| snapshot.check_lease().unwrap());
    let ratio = f64::from(tenants.limits.lock()[1].request_count) / 90.0 / 90.0;
    assert!(ratio < 1.5, "ratio={ratio}");
}

#[tokio::test(start_paused = true)]
async fn a_silent_outage_after_a_limit_delays_no_request_by_a_second_timeout() {
    let tenants = Tenants::open(Options::default()).await;
    tenants.set_limits([8.0, UNLIMITED]);
    let outage_at = Instant::now() + 22 * SECOND;
    let start_outage = async {
        sleep_until(outage_at).await;
        tenants.set_limits([SILENT; 2]);
    };
    let measure_wait = async |reader: &Reader| {
        while outage_at.elapsed() < 4 * SECOND {
            reader.record_activity();
            drop(timeout(SECOND / 4, reader.wait_for_head(10 * SECOND)).await);
            sleep(SECOND / 4).await;
        }
        let started_at = Instant::now();
        reader.wait_for_head(Duration::ZERO).await.unwrap();
        started_at.elapsed()
    };
    let (mut waits, ()) =
        tokio::join!(join_all(tenants.readers.iter().map(measure_wait)), start_outage);
    waits.sort();
    assert!(waits[VOLUME_COUNT - 1] < 17 * SECOND, "{waits:?}");
}
