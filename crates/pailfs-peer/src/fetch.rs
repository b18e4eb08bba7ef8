//! Asking the owners of a run for a value, and all owners for a preload.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use pailfs_store::{Priority, SharedPriority};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::PeerGroup;
use crate::member::Member;
use crate::protocol::Request;

/// The second owner is asked too if no reply of the first has begun after this time.
const HEDGE_DELAY: Duration = Duration::from_millis(20);
/// An owner that has not sent the whole value after this time has failed.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(300);
/// `HEDGE_DELAY` and `REQUEST_TIMEOUT` are this much longer while no client waits for the value.
/// All members prefetch a new version's values at once, and a busy owner must neither get its
/// requests twice nor count as failed.
const BACKGROUND_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// An owner's preload takes about three round trips to the store.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit of requests in flight. This many values of 256 KiB arrive within the timeout on a link
/// of 100 MB/s.
const MAX_REQUEST_COUNT: usize = 64;
/// The limit of requests in flight for scans, and the separate limit for those with background
/// priority.
const MAX_LOW_PRIORITY_COUNT: usize = 16;

/// Bounds the requests that all volumes of a daemon have in flight.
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

/// Runs `task`, and returns `None` if it exceeds `duration` and the grace period of `priority`.
async fn run_with_timeout<T>(
    priority: &SharedPriority,
    duration: Duration,
    task: impl Future<Output = T>,
) -> Option<T> {
    let expiry = async {
        priority.run_while_at(Priority::Background, sleep(BACKGROUND_GRACE_PERIOD)).await;
        sleep(duration).await;
    };
    tokio::select! {
        biased;
        output = task => Some(output),
        () = expiry => None,
    }
}

impl PeerGroup {
    /// Asks every owner, this member included, to preload its share of `version`, and waits for
    /// them up to a timeout. A late reply is no failure, since the store can be the cause, but its
    /// owner is not waited for again until it has replied in time.
    pub async fn preload_version(&self, version: u64) {
        let ask_owner = |owner: Arc<Member>| {
            let is_awaited = !owner.is_preload_late.load(Relaxed);
            let task = self.spawn_task(async move {
                let has_replied = AtomicBool::new(false);
                let reply = owner.send_request(Request::Preload(version), 0, &has_replied);
                owner
                    .is_preload_late
                    .store(timeout(PRELOAD_TIMEOUT, reply).await.is_err(), Relaxed);
            });
            is_awaited.then_some(task)
        };
        let others = join_all(self.list_reachable_members().into_iter().filter_map(ask_owner));
        let own = self.preload_own_share(version);
        drop(timeout(PRELOAD_TIMEOUT, join(others, own)).await);
    }

    /// Sends `request` to the owners of the run `run_id`, until `decode` verifies a reply, which has
    /// at most `max_length` bytes. Returns the result of `decode`.
    pub async fn fetch_value(
        self: &Arc<Self>,
        run_id: u128,
        (request, max_length): (Request, usize),
        priority: &SharedPriority,
        decode: impl Fn(&[u8]) -> Option<Bytes> + Copy + Send + Sync + 'static,
    ) -> Option<Bytes> {
        let RequestLimits { all, scan, background } = &self.node.limits;
        let _background_permit =
            priority.run_while_at(Priority::Background, background.acquire()).await;
        let _scan_permit = priority.run_while_at(Priority::Scan, scan.acquire()).await;
        let _permit = all.acquire().await;
        let mut requests = FuturesUnordered::new();
        let mut value = None;
        let mut owners = self.list_reachable_owners(run_id);
        // Spreads the prefetches of one value over both copies.
        if priority.get_current() == Priority::Background && self.node.identity.fingerprint.is_odd()
        {
            owners.reverse();
        }
        for owner in owners {
            let has_replied = Arc::new(AtomicBool::new(false));
            let reply = self.clone().ask_owner(
                owner,
                (request, max_length),
                priority.clone(),
                decode,
                has_replied.clone(),
            );
            // The request runs in its own task, so that a hung owner reaches its timeout after
            // another has replied.
            requests.push(self.spawn_task(reply));
            let result = match run_with_timeout(priority, HEDGE_DELAY, requests.next()).await {
                Some(result) => result,
                None if has_replied.load(Relaxed) => requests.next().await,
                None => None,
            };
            value = result.flatten().flatten();
            if value.is_some() {
                break;
            }
        }
        while value.is_none()
            && let Some(result) = requests.next().await
        {
            value = result.flatten();
        }
        if value.is_some() { &self.counters.hits } else { &self.counters.misses }
            .fetch_add(1, Relaxed);
        value
    }

    async fn ask_owner(
        self: Arc<Self>,
        owner: Arc<Member>,
        (request, max_length): (Request, usize),
        priority: SharedPriority,
        decode: impl Fn(&[u8]) -> Option<Bytes>,
        has_replied: Arc<AtomicBool>,
    ) -> Option<Bytes> {
        let reply = owner.send_request(request, max_length, &has_replied);
        let error = match run_with_timeout(&priority, REQUEST_TIMEOUT, reply).await {
            Some(Ok(None)) => return None,
            Some(Ok(Some(body))) => match decode(&body) {
                None => "the reply does not match its content hash".into(),
                value => return value.inspect(|_| owner.link.record_success()),
            },
            Some(Err(error)) => error,
            None => format!("the request has timed out after at least {REQUEST_TIMEOUT:?}").into(),
        };
        owner.link.record_failure(&error);
        self.counters.failed_requests.fetch_add(1, Relaxed);
        None
    }
}
