//! Finding the keys for which a PUT can still land, although its call has ended.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;

use crate::{Condition, ETag, Result, Store, StoreError};

/// In an outage, each call can add a key.
const MAX_UNSETTLED_KEYS: usize = 8;

type Request = Shared<BoxFuture<'static, Result<ETag>>>;

/// The requests of one sequence of writes, with their retries and duplicates.
#[derive(Default)]
pub struct SentWrites {
    /// The key and each request of the last call. Those that the call has abandoned stay open.
    requests: Mutex<Vec<(String, Request)>>,
    /// The last keys that have had a request with an unknown outcome, newest first.
    unsettled_keys: Mutex<Vec<String>>,
}

impl SentWrites {
    /// Calls [`Store::write`], and records its requests.
    pub async fn write_object(
        &self,
        store: &Store,
        key: &str,
        body: &Bytes,
        condition: &Condition,
    ) -> Result<ETag> {
        self.record_outcomes();
        let send = || self.send_request(store, key, body.clone(), condition);
        store.execute_write(key, body.len() as u64, send).await
    }

    /// Records one PUT, which stays open if the caller abandons it.
    pub(crate) fn send_request(
        &self,
        store: &Store,
        key: &str,
        body: Bytes,
        condition: &Condition,
    ) -> Request {
        let (backend, sent_key, condition) =
            (store.backend.clone(), key.to_owned(), condition.clone());
        let request =
            async move { backend.put(&sent_key, body, &condition).await }.boxed().shared();
        self.requests.lock().push((key.to_owned(), request.clone()));
        request
    }

    /// Whether the last call of [`Self::write_object`] has sent a request for `key`.
    pub fn has_sent_key(&self, key: &str) -> bool {
        self.requests.lock().iter().any(|(sent_key, _)| sent_key == key)
    }

    /// Closes the open requests, and returns the keys of those that the store has applied.
    fn record_outcomes(&self) -> BTreeSet<String> {
        let requests = std::mem::take(&mut *self.requests.lock());
        let (mut applied_keys, mut unsettled_keys) = (BTreeSet::new(), self.unsettled_keys.lock());
        for (key, request) in requests {
            match request.now_or_never() {
                Some(Ok(_)) => drop(applied_keys.insert(key)),
                Some(Err(error)) if error.is_out_of_space() => {}
                Some(Err(error))
                    if !matches!(error, StoreError::Unreachable(_))
                        && !error.is_ambiguous_throttling() => {}
                _ => unsettled_keys.insert(0, key),
            }
        }
        unsettled_keys.dedup();
        unsettled_keys.truncate(MAX_UNSETTLED_KEYS);
        applied_keys
    }

    /// Waits up to `timeout` for the open requests. Returns the keys that the last call has written,
    /// and the keys for which a request can still land.
    pub async fn wait_for_outcomes(&self, timeout: Duration) -> (BTreeSet<String>, Vec<String>) {
        let requests = join_all(self.requests.lock().iter().map(|(_, request)| request.clone()));
        drop(tokio::time::timeout(timeout, requests).await);
        (self.record_outcomes(), std::mem::take(&mut *self.unsettled_keys.lock()))
    }
}
