//! Asking the owners of a run for a value.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pailfs_store::{Priority, SharedPriority};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::PeerGroup;
use crate::member::Member;
use crate::protocol::{Request, ValueHash};

/// The second owner is asked too if no reply of the first has begun after this time.
const HEDGE_DELAY: Duration = Duration::from_millis(20);
/// An owner that has not sent the whole value after this time has failed.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);
/// This many values of 256 KiB arrive within the timeout on a link of 100 MB/s.
const MAX_REQUEST_COUNT: usize = 64;
/// How many of those can belong to scans, and how many can have background priority.
const MAX_LOW_PRIORITY_COUNT: usize = 16;

/// Bounds the requests in flight.
pub(crate) struct RequestLimits {
    all: Semaphore,
    scan: Semaphore,
    background: Semaphore,
}

impl Default for RequestLimits {
    fn default() -> Self {
        Self {
            all: Semaphore::new(MAX_REQUEST_COUNT),
            scan: Semaphore::new(MAX_LOW_PRIORITY_COUNT),
            background: Semaphore::new(MAX_LOW_PRIORITY_COUNT),
        }
    }
}

impl PeerGroup {
    /// Returns the value with `hash` and `length` from an owner of the run `run_id`, if one delivers
    /// bytes that `is_intact` accepts.
    pub async fn fetch_value(
        self: &Arc<Self>,
        run_id: u128,
        (hash, length): (ValueHash, usize),
        priority: &SharedPriority,
        is_intact: impl Fn(&[u8]) -> bool + Copy + Send + Sync + 'static,
    ) -> Option<Bytes> {
        let RequestLimits { all, scan, background } = &self.limits;
        let _background_permit =
            priority.run_while_at(Priority::Background, background.acquire()).await;
        let _scan_permit = priority.run_while_at(Priority::Scan, scan.acquire()).await;
        let _permit = all.acquire().await;
        let mut requests = FuturesUnordered::new();
        let mut value = None;
        for owner in self.list_reachable_owners(run_id) {
            let has_replied = Arc::new(AtomicBool::new(false));
            let request =
                self.clone().ask_owner(owner, (hash, length), is_intact, has_replied.clone());
            // A task of its own, so that a hung owner reaches its timeout after another has replied.
            requests.push(tokio::spawn(request));
            let result = match timeout(HEDGE_DELAY, requests.next()).await {
                Ok(result) => result,
                Err(_) if has_replied.load(Relaxed) => requests.next().await,
                Err(_) => None,
            };
            value = result.and_then(|result| result.ok()?);
            if value.is_some() {
                break;
            }
        }
        while value.is_none()
            && let Some(result) = requests.next().await
        {
            value = result.ok().flatten();
        }
        if value.is_some() { &self.counters.hits } else { &self.counters.misses }
            .fetch_add(1, Relaxed);
        value
    }

    async fn ask_owner(
        self: Arc<Self>,
        owner: Arc<Member>,
        (hash, length): (ValueHash, usize),
        is_intact: impl Fn(&[u8]) -> bool,
        has_replied: Arc<AtomicBool>,
    ) -> Option<Bytes> {
        let reply = owner.send_request(Request::GetValue(hash), length, &has_replied);
        let error = match timeout(REQUEST_TIMEOUT, reply).await {
            Ok(Ok(None)) => return None,
            Ok(Ok(Some(value))) if is_intact(&value) => {
                owner.record_success();
                return Some(value);
            }
            Ok(Ok(Some(_))) => "the reply does not match its content hash".into(),
            Ok(Err(error)) => error,
            Err(elapsed) => elapsed.into(),
        };
        owner.record_failure(&error);
        self.counters.failed_requests.fetch_add(1, Relaxed);
        None
    }
}
