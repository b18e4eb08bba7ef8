//! A reader remembers the refusal of the manifest, whatever happens to its read of the owner record.

#[expect(dead_code, reason = "each test target uses a part of it")]
mod common;

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use common::{MemoryBackend, connect_backend};
use pailfs_engine::{Options, Reader, Writer};
use pailfs_store::{
    Backend, Condition, ETag, Failure, FailureKind, ListCursor, ListPage, Object, Result,
    StoreError,
};
use tokio::time::sleep;

/// Accepts `If-Match` for a missing key, as MinIO does, so that its volumes have an owner record.
#[derive(Default)]
struct RevokingBackend {
    memory: MemoryBackend,
    /// Once set, a read of the owner record gets this error, and any other read a later denial.
    owner_error: OnceLock<StoreError>,
}

#[async_trait]
impl Backend for RevokingBackend {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        etag: Option<&ETag>,
    ) -> Result<Object> {
        match self.owner_error.get() {
            None => self.memory.get(key, range, etag).await,
            Some(error) if key == "owner" => Err(error.clone()),
            Some(_) => {
                sleep(Duration::from_millis(100)).await;
                Err(StoreError::Rejected(Failure::new(FailureKind::AccessDenied, key)))
            }
        }
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        let is_missing = !self.memory.objects.lock().contains_key(key);
        let is_ignored = is_missing && matches!(condition, Condition::IfMatch(_));
        self.memory.put(key, body, if is_ignored { &Condition::Always } else { condition }).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.memory.delete(keys).await
    }

    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        self.memory.list(prefix, cursor).await
    }
}

#[tokio::test(start_paused = true)]
async fn failed_read_of_the_owner_record_does_not_hide_revoked_access() {
    for owner_error in [
        StoreError::Throttled(Failure::new(FailureKind::AmbiguousProxyReply, "503")),
        StoreError::Unreachable("reset".into()),
    ] {
        let backend = Arc::new(RevokingBackend::default());
        let connect = || connect_backend(backend.clone(), Options::default(), None);
        Writer::open(&connect()).await.unwrap().close().await;
        assert!(backend.memory.objects.lock().contains_key("owner"));
        let volume = connect();
        let reader = Reader::open(&volume).await.unwrap();
        backend.owner_error.set(owner_error).unwrap();
        sleep(Duration::from_secs(20)).await;
        let refusal = volume.get_store().find_poll_refusal();
        assert!(refusal.is_some_and(|error| error.is_access_denied()));
        assert!(reader.wait_for_head(Duration::from_secs(15)).await.is_err());
    }
}
