//! A machine is suspended for longer than its lease. Its clock advances, and its timers do not.

mod common;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::MemoryBackend;
use futures::future::{BoxFuture, join};
use pailfs_engine::{Batch, ChunkKey, Error, FileId, Options, Reader, Volume, Writer};
use pailfs_store::{
    Backend, Condition, ETag, ListCursor, ListPage, Object, Platform, Result, RetryPolicy, Store,
    SystemPlatform,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const SUSPENSION_DURATION: Duration = Duration::from_secs(41 * 60);

/// The clock of the suspended machine, and its connection to the store.
struct Machine {
    backend: Arc<MemoryBackend>,
    started_at: Instant,
    suspended_duration: Mutex<Duration>,
}

impl Machine {
    fn connect_volume(backend: &Arc<MemoryBackend>) -> (Arc<Self>, Arc<Volume>) {
        let machine = Arc::new(Self {
            backend: backend.clone(),
            started_at: Instant::now(),
            suspended_duration: Mutex::default(),
        });
        let policy = RetryPolicy::persist_for(Duration::from_secs(30));
        let store = Store::new(machine.clone(), machine.clone()).with_retry_policy(policy);
        (machine, Volume::new(store, Options::default(), None, "host".into()))
    }

    fn count_leases(&self) -> usize {
        self.backend.objects.lock().keys().filter(|key| key.starts_with("leases/")).count()
    }
}

impl Platform for Machine {
    fn get_time(&self) -> Duration {
        self.started_at.elapsed() + *self.suspended_duration.lock()
    }

    fn generate_random(&self) -> u64 {
        SystemPlatform::default().generate_random()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

#[async_trait]
impl Backend for Machine {
    /// The reply for a named snapshot is held until a second lease has been stored.
    async fn get(&self, key: &str, range: Option<Range<u64>>, _: Option<&ETag>) -> Result<Object> {
        let reply = self.backend.get(key, range, None).await;
        while key.starts_with("snapshots/") && self.count_leases() < 2 {
            sleep(Duration::from_millis(10)).await;
        }
        reply
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        self.backend.put(key, body, condition).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.backend.delete(keys).await
    }

    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        self.backend.list(prefix, cursor).await
    }
}

/// The check of the name returns after the reader has a new lease, and before a poll under it.
#[tokio::test(start_paused = true)]
async fn snapshot_creation_does_not_pair_an_old_manifest_with_a_new_lease() {
    let backend = Arc::<MemoryBackend>::default();
    drop(Writer::open(&backend.connect_with_options(Options::default())).await.unwrap());
    let (machine, volume) = Machine::connect_volume(&backend);
    let suspend = async {
        sleep(Duration::from_millis(100)).await;
        assert_eq!(machine.count_leases(), 1);
        *machine.suspended_duration.lock() = SUSPENSION_DURATION;
        *backend.get_delay.lock() = Duration::from_millis(200);
    };
    let name = "daily".parse().unwrap();
    let (created, ()) = join(volume.create_named_snapshot(&name), suspend).await;
    assert!(matches!(created, Err(Error::LeaseExpired)), "{created:?}");
}

#[tokio::test(start_paused = true)]
async fn missing_object_is_damage_only_while_the_lease_is_valid() {
    let backend = Arc::<MemoryBackend>::default();
    let options = Options { max_inline_bytes: 0, ..Options::default() };
    let writer = Writer::open(&backend.connect_with_options(options)).await.unwrap();
    let (key, mut batch) = (ChunkKey { file_id: FileId(0), index: 0 }, Batch::default());
    batch.chunks.insert(key, writer.stage_chunk(key, "content".into()).await.unwrap());
    writer.commit(batch).await.unwrap();
    let (machine, volume) = Machine::connect_volume(&backend);
    let reader = Reader::open(&volume).await.unwrap();
    let snapshot = reader.get_head().snapshot;
    backend.objects.lock().retain(|key, _| !key.starts_with("logs/"));
    assert!(matches!(snapshot.read_chunks(&[key]).await, Err(Error::Corrupt { .. })));
    assert_eq!(snapshot.verify_objects(drop).await.unwrap().damaged_objects.len(), 1);

    *backend.get_delay.lock() = Duration::from_millis(200);
    let suspend = async {
        sleep(Duration::from_millis(100)).await;
        *machine.suspended_duration.lock() = SUSPENSION_DURATION;
    };
    let (read, ()) = join(snapshot.read_chunks(&[key]), suspend).await;
    assert!(matches!(read, Err(Error::LeaseExpired)), "{read:?}");
    let verification = snapshot.verify_objects(drop).await;
    assert!(matches!(verification, Err(Error::LeaseExpired)), "{verification:?}");
}

#[tokio::test(start_paused = true)]
async fn uncached_read_of_a_detached_snapshot_waits_while_the_lease_is_valid() {
    let backend = Arc::<MemoryBackend>::default();
    let options = Options { max_inline_bytes: 0, ..Options::default() };
    let writer = Writer::open(&backend.connect_with_options(options)).await.unwrap();
    let (key, mut batch) = (ChunkKey { file_id: FileId(0), index: 0 }, Batch::default());
    batch.chunks.insert(key, writer.stage_chunk(key, "content".into()).await.unwrap());
    writer.commit(batch).await.unwrap();
    let reader = Reader::open(&backend.connect_with_options(Options::default())).await.unwrap();
    writer.close().await;

    *backend.get_delay.lock() = Duration::from_secs(3600);
    let snapshot = reader.wait_for_head(Duration::MAX).await.unwrap().snapshot.detach_from_lease();
    let end_outage = async {
        sleep(Duration::from_secs(60)).await;
        assert!(reader.has_outage());
        *backend.get_delay.lock() = Duration::ZERO;
    };
    assert_eq!(join(snapshot.read_chunks(&[key]), end_outage).await.0.unwrap(), ["content"]);
}

#[tokio::test(start_paused = true)]
async fn uncached_read_of_a_dormant_reader_names_a_silent_outage() {
    let backend = Arc::<MemoryBackend>::default();
    let options = Options { max_inline_bytes: 0, ..Options::default() };
    let writer = Writer::open(&backend.connect_with_options(options)).await.unwrap();
    let (key, mut batch) = (ChunkKey { file_id: FileId(0), index: 0 }, Batch::default());
    batch.chunks.insert(key, writer.stage_chunk(key, "content".into()).await.unwrap());
    writer.commit(batch).await.unwrap();
    writer.close().await;
    let options = Options { dormancy_timeout: Duration::from_secs(1), ..Options::default() };
    let reader = Reader::open(&backend.connect_with_options(options)).await.unwrap();
    while reader.get_head().snapshot.check_lease().is_ok() {
        sleep(Duration::from_secs(1)).await;
        reader.enter_dormancy_if_due();
    }

    *backend.get_delay.lock() = Duration::from_secs(3600);
    let snapshot = reader.wait_for_head(Duration::ZERO).await.unwrap().snapshot;
    for snapshot in [snapshot.detach_from_lease(), snapshot] {
        let message = snapshot.read_chunks(&[key]).await.unwrap_err().to_string();
        assert!(message.contains("after dormancy_timeout"), "{message}");
        assert!(message.contains("unreachable"), "{message}");
    }
}
