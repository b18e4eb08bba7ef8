//! A writer's background requests: takeover notices and lease renewals.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use bytes::Bytes;
use pailfs_engine::format::{Envelope, TakeoverNotice};
use pailfs_engine::{Batch, Epoch, Options, Volume, Writer};
use pailfs_store::{
    Backend, Condition, ETag, ListCursor, ListPage, Object, Result, Store, StoreError,
    SystemPlatform,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const PAUSE: Duration = Duration::from_secs(4);

/// Stores whole objects, lists none, and rejects every delete.
#[derive(Default)]
struct NoDeleteBackend(Mutex<HashMap<String, Object>>);

#[async_trait]
impl Backend for NoDeleteBackend {
    async fn get(&self, key: &str, _: Option<Range<u64>>, _: Option<&ETag>) -> Result<Object> {
        self.0.lock().get(key).cloned().ok_or_else(|| StoreError::NotFound(key.into()))
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        let mut objects = self.0.lock();
        let current_etag = objects.get(key).map(|object| object.etag.clone());
        let satisfied_condition = current_etag.map_or(Condition::IfAbsent, Condition::IfMatch);
        if ![Condition::Always, satisfied_condition].contains(condition) {
            return Err(StoreError::PreconditionFailed(key.into()));
        }
        let (etag, modified_at) = (ETag(format!("{body:x}")), SystemTime::UNIX_EPOCH);
        objects.insert(key.into(), Object { body, etag: etag.clone(), modified_at });
        Ok(etag)
    }

    async fn delete(&self, _: &[String]) -> Result<()> {
        Err(StoreError::Rejected("access denied".into()))
    }

    async fn list(&self, _: &str, _: Option<&ListCursor>) -> Result<ListPage> {
        Ok(ListPage { objects: Vec::new(), next: None })
    }
}

async fn open_writer() -> (Store, Writer) {
    let backend = Arc::new(NoDeleteBackend::default());
    let store = Store::new(backend, Arc::new(SystemPlatform::default()));
    let volume = Volume::new(store.clone(), Options::default(), None, "incumbent".into());
    (store, Writer::open(&volume).await.expect("the backend applies conditions"))
}

/// A second PUT could land after the DELETE of a writer that closes early, and restore the lease.
#[tokio::test(start_paused = true)]
async fn first_lease_is_written_once() {
    let (store, writer) = open_writer().await;
    writer.wait_for_lease().await.unwrap();
    let uploaded_bytes = store.get_metrics().uploaded_bytes;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(store.get_metrics().uploaded_bytes, uploaded_bytes);
}

#[tokio::test(start_paused = true)]
async fn each_undeletable_notice_pauses_one_commit() {
    let (store, writer) = open_writer().await;
    for nonce in 0..2 {
        let notice = TakeoverNotice { epoch: Epoch(1), nonce, pause: PAUSE };
        store.put("takeover", notice.encode()).await.unwrap();
        let mut paused_count = 0;
        for _ in 0..100 {
            let started_at = Instant::now();
            writer.commit(Batch::default()).await.unwrap();
            paused_count += usize::from(started_at.elapsed() > PAUSE / 2);
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(paused_count, 1, "nonce={nonce}");
    }
}
