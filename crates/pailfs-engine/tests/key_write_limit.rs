//! Writers on a store that admits one write a second to a key.

#[expect(dead_code, reason = "these tests connect through a wrapper of the backend")]
mod common;

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::{MemoryBackend, connect_backend};
use futures::future::join_all;
use pailfs_engine::{Batch, ChunkKey, Error, FileId, Options, Volume, Writer};
use pailfs_store::{
    Backend, Condition, ETag, ListCursor, ListPage, Object, Priority, Result, StoreError,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const ONE_WAY_DELAY: Duration = Duration::from_millis(40);

/// Counts a write whose condition is false too.
struct LimitedBackend {
    inner: MemoryBackend,
    is_limit_declared: bool,
    refusal: StoreError,
    written_at: Mutex<HashMap<String, Instant>>,
    refusal_count: Mutex<usize>,
}

impl LimitedBackend {
    fn new(is_limit_declared: bool) -> Arc<Self> {
        Self::with_refusal(is_limit_declared, StoreError::from_key_refusal("HTTP 429"))
    }

    fn with_refusal(is_limit_declared: bool, refusal: StoreError) -> Arc<Self> {
        let (inner, written_at, refusal_count) = Default::default();
        let backend = Self { inner, is_limit_declared, refusal, written_at, refusal_count };
        *backend.inner.get_delay.lock() = ONE_WAY_DELAY * 2;
        Arc::new(backend)
    }

    fn connect_volume(self: &Arc<Self>) -> Arc<Volume> {
        connect_backend(self.clone(), Options::default(), None)
    }

    fn admit_write(&self, key: &str) -> Result<()> {
        let mut written_at = self.written_at.lock();
        if written_at.get(key).is_some_and(|time| time.elapsed() < SECOND) {
            *self.refusal_count.lock() += 1;
            return Err(self.refusal.clone());
        }
        written_at.insert(key.into(), Instant::now());
        Ok(())
    }
}

#[async_trait]
impl Backend for LimitedBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>, _: Option<&ETag>) -> Result<Object> {
        self.inner.get(key, range, None).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        sleep(ONE_WAY_DELAY).await;
        let result = match self.admit_write(key) {
            Ok(()) => self.inner.put(key, body, condition).await,
            Err(error) => Err(error),
        };
        sleep(ONE_WAY_DELAY).await;
        result
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        sleep(ONE_WAY_DELAY).await;
        keys.iter().try_for_each(|key| self.admit_write(key))?;
        self.inner.objects.lock().retain(|key, _| !keys.contains(key));
        Ok(())
    }

    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        self.inner.list(prefix, cursor).await
    }

    fn limits_key_writes(&self) -> bool {
        self.is_limit_declared
    }
}

async fn commit_chunk(writer: &Writer) -> pailfs_engine::Result<()> {
    let (mut batch, key) = (Batch::default(), ChunkKey { file_id: FileId(0), index: 0 });
    batch.chunks.insert(key, writer.stage_chunk(key, "content".into()).await?);
    writer.commit(batch).await.map(drop)
}

async fn commit_until_failure(writer: &Writer) -> pailfs_engine::Result<Infallible> {
    loop {
        commit_chunk(writer).await?;
    }
}

#[tokio::test(start_paused = true)]
async fn writer_commits_each_second_and_closes_without_a_refusal() {
    for is_limit_declared in [true, false] {
        let backend = LimitedBackend::new(is_limit_declared);
        let writer = Writer::open(&backend.connect_volume()).await.unwrap();
        commit_chunk(&writer).await.unwrap();
        // A writer learns an undeclared limit from the refusals of its probe.
        let initial_count = *backend.refusal_count.lock();
        assert_eq!(initial_count == 0, is_limit_declared);
        let (standby, started_at) = (backend.connect_volume(), Instant::now());
        let commit_repeatedly = async {
            for _ in 0..100 {
                commit_chunk(&writer).await.unwrap();
            }
        };
        tokio::select! {
            () = commit_repeatedly => {}
            version = standby.wait_for_inactive_version() => panic!("inactive at {version:?}"),
        }
        assert!(started_at.elapsed() < 110 * SECOND, "{:?}", started_at.elapsed());
        writer.close().await;
        assert_eq!(*backend.refusal_count.lock(), initial_count);
    }
}

#[tokio::test(start_paused = true)]
async fn takeover_and_change_of_settings_win_at_each_offset_from_the_commits() {
    for (is_limit_declared, offset) in (0..22).map(|index| (index % 2 == 0, index * SECOND / 20)) {
        let backend = LimitedBackend::new(is_limit_declared);
        let writer = Writer::open(&backend.connect_volume()).await.unwrap();
        let replace_manifests = async {
            sleep(3 * SECOND + offset).await;
            let operator = backend.connect_volume();
            let change = operator.change_settings(|manifest| {
                manifest.settings.min_age = 7 * SECOND;
                Ok(())
            });
            timeout(15 * SECOND, change).await.expect("the change has won").unwrap();
            sleep(20 * SECOND + offset).await;
            timeout(15 * SECOND, Writer::open(&backend.connect_volume())).await
        };
        let commits = timeout(100 * SECOND, commit_until_failure(&writer));
        let (failure, successor) = tokio::join!(commits, replace_manifests);
        let successor = successor.expect("the takeover has won").unwrap();
        assert!(matches!(failure, Ok(Err(Error::Fenced(_)))), "{failure:?}");
        assert_eq!(successor.get_snapshot().get_manifest().settings.min_age, 7 * SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_between_standbys_do_not_delay_a_failover() {
    let backend = LimitedBackend::new(true);
    drop(Writer::open(&backend.connect_volume()).await.unwrap());
    let standbys = [(); 3].map(|()| backend.connect_volume());
    let waits = join_all(standbys.iter().map(|standby| standby.wait_for_inactive_version()));
    let versions = timeout(8 * SECOND, waits).await.expect("the timeout of a silence is 6 s");
    assert!(versions.iter().all(|version| version.is_ok()), "{versions:?}");
    assert!(*backend.refusal_count.lock() > 0);
}

#[tokio::test(start_paused = true)]
async fn other_throttling_does_not_enable_pacing() {
    let backend = LimitedBackend::with_refusal(false, StoreError::Throttled("SlowDown".into()));
    let store = backend.connect_volume().get_store().with_priority(Priority::Foreground);
    for _ in 0..2 {
        store.put("key", "body".into()).await.unwrap();
    }
    assert!(*backend.refusal_count.lock() > 0);
    assert_eq!(store.get_key_write_interval(), Duration::ZERO);
}
