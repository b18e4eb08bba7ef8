//! One process's connection to the bucket, with latency and injected faults.
//!
//! A request travels in a task of its own, so it lands even if its sender has timed out, is
//! paused or has been killed. Its condition is evaluated when it lands.

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use pailfs_store::{Backend, Condition, ETag, ListCursor, ListPage, Object, Result, StoreError};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::scheduler::Process;
use crate::world::World;

/// The promised duration of the failures that suspend the freshness bound.
pub(crate) const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(12);

/// A fault of one request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    Throttling,
    /// HTTP 409, for a conditional write only.
    Conflict,
    LostRequest,
    /// The request does not land, and fails at once.
    Reset,
    LostReply,
    /// The request lands, and the reply is a server error.
    ErrorReply,
    LateRequest,
    LateReply,
    /// A second copy of the request lands later.
    Duplicate,
    /// The sender is paused right after it sends the request.
    PauseAfterSend,
    /// The sender is paused between its decision to send the request and the sending.
    PauseBeforeSend,
    /// The sender is killed right after it sends the request.
    Crash,
}

/// The faults that one process has been subjected to, in simulated time.
#[derive(Default)]
pub(crate) struct FaultHistory {
    pub partitioned_until: Duration,
    /// Whether requests in a partition fail at once, instead of getting no reply.
    pub does_partition_reset: bool,
    pub throttled_until: Duration,
    /// Until this time the store refuses each PUT with a server error.
    pub writes_fail_until: Duration,
    /// The end of the last fault that makes the store look unreachable.
    pub unreachable_until: Option<Duration>,
    /// Whether the process has been paused, partitioned or throttled for an interval.
    pub was_disrupted: bool,
    /// The number of requests until the one before which the process is paused, if any.
    pub requests_until_pause: Option<u64>,
    /// Since when the process has had a request without a reply, and has received no reply.
    unanswered_since: Option<Duration>,
    /// When a reply last ended an outage.
    outage_ended_at: Option<Duration>,
    /// Each request in flight holds a further reference.
    requests: Arc<()>,
}

impl FaultHistory {
    /// Whether the process has had an outage at some time between `start` and `now`.
    pub fn had_outage(&self, start: Duration, now: Duration) -> bool {
        self.outage_ended_at >= Some(start)
            || self.unanswered_since.is_some_and(|time| time + MIN_OUTAGE_DURATION <= now)
    }

    fn record_reply(&mut self, now: Duration) {
        if self.had_outage(Duration::MAX, now) {
            self.outage_ended_at = Some(now);
        }
        self.unanswered_since = (Arc::strong_count(&self.requests) > 1).then_some(now);
    }
}

pub(crate) struct Connection {
    pub world: Arc<World>,
    pub process: Arc<Process>,
    /// Multiplies the world's fault probabilities.
    pub fault_factor: f64,
    pub history: Mutex<FaultHistory>,
}

impl Connection {
    pub fn pause_process(&self, duration: Duration) {
        self.history.lock().was_disrupted = true;
        self.world.extend_fault_period(duration);
        self.process.pause_tasks(duration);
    }

    fn choose_fault(&self, is_conditional: bool) -> Option<Fault> {
        let (world, mut history) = (&self.world, self.history.lock());
        let remaining_count = history.requests_until_pause;
        history.requests_until_pause = remaining_count.and_then(|count| count.checked_sub(1));
        if remaining_count == Some(0) {
            return Some(Fault::PauseBeforeSend);
        }
        let now = world.get_time();
        if now < history.partitioned_until {
            return Some(if history.does_partition_reset {
                Fault::Reset
            } else {
                Fault::LostRequest
            });
        }
        if now < history.throttled_until && world.get_random().generate_bool(0.8) {
            return Some(Fault::Throttling);
        }
        let probabilities = world.fault_probabilities.lock();
        let is_drawn = |probability: f64| {
            world.get_random().generate_bool((probability * self.fault_factor).min(0.2))
        };
        let fault = probabilities.iter().find(|(_, probability)| is_drawn(*probability))?.0;
        (is_conditional || fault != Fault::Conflict).then_some(fault)
    }

    /// Sends the request that `apply` executes. `apply` runs zero, one or two times.
    async fn send_request<T: Send + 'static>(
        &self,
        is_conditional: bool,
        apply: impl Fn(&World) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if self.process.is_killed() {
            return pending().await;
        }
        let world = self.world.clone();
        let fault = self.choose_fault(is_conditional);
        let delay = fault.map_or(Duration::ZERO, |fault| self.start_fault(fault));
        let get_delay = |kind| if fault == Some(kind) { delay } else { Duration::ZERO };
        let request_latency = world.generate_latency()
            + get_delay(Fault::LateRequest)
            + get_delay(Fault::PauseBeforeSend);
        let reply_latency = world.generate_latency() + get_delay(Fault::LateReply);
        let (sender, receiver) = oneshot::channel();
        self.world.scheduler.spawn_task(async move {
            sleep(request_latency).await;
            let reply = match fault {
                Some(Fault::Throttling) => Some(Err(StoreError::Throttled("503".into()))),
                Some(Fault::Conflict) => Some(Err(StoreError::Throttled("409".into()))),
                Some(Fault::LostRequest) => None,
                Some(Fault::Reset) => Some(Err(StoreError::Unreachable("reset".into()))),
                Some(Fault::LostReply) => Some(apply(&world)).and(None),
                Some(Fault::ErrorReply) => {
                    Some(apply(&world)).and(Some(Err(StoreError::Unreachable("500".into()))))
                }
                _ => Some(apply(&world)),
            };
            sleep(reply_latency).await;
            drop(sender.send(reply));
            if fault == Some(Fault::Duplicate) {
                sleep(delay).await;
                drop(apply(&world));
            }
        });
        let request = {
            let mut history = self.history.lock();
            history.unanswered_since.get_or_insert(self.world.get_time());
            history.requests.clone()
        };
        let Ok(Some(reply)) = receiver.await else { return pending().await };
        drop(request);
        if !matches!(reply, Err(StoreError::Unreachable(_))) {
            self.history.lock().record_reply(self.world.get_time());
        }
        reply
    }

    /// Records `fault` and applies its effect on the process. Returns its duration.
    fn start_fault(&self, fault: Fault) -> Duration {
        let world = &self.world;
        world.count_event(&format!("fault: {fault:?}"));
        let duration = match fault {
            Fault::LateRequest
            | Fault::LateReply
            | Fault::Duplicate
            | Fault::PauseAfterSend
            | Fault::PauseBeforeSend => world.generate_fault_duration(),
            _ => Duration::ZERO,
        };
        world.extend_fault_period(duration);
        match fault {
            Fault::Throttling | Fault::Conflict | Fault::Duplicate => {}
            Fault::PauseAfterSend | Fault::PauseBeforeSend => self.pause_process(duration),
            Fault::Crash => self.process.kill_tasks(),
            _ => self.history.lock().unreachable_until = Some(world.get_time()),
        }
        duration
    }
}

#[async_trait]
impl Backend for Connection {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        known_etag: Option<&ETag>,
    ) -> Result<Object> {
        let (process_id, key, known_etag) = (self.process.id, key.to_owned(), known_etag.cloned());
        self.send_request(false, move |world| {
            let result = world.bucket.lock().get_object(&key, range.clone(), known_etag.as_ref());
            world.trace_request(process_id, "GET", &key, result.is_ok());
            result
        })
        .await
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        let (process_id, key, condition) = (self.process.id, key.to_owned(), condition.clone());
        let is_refused = self.world.get_time() < self.history.lock().writes_fail_until;
        self.send_request(condition != Condition::Always, move |world| {
            if is_refused {
                return Err(StoreError::Unreachable("500".into()));
            }
            let (mut bucket, now) = (world.bucket.lock(), world.get_time());
            let result = bucket.put_object(&key, body.clone(), &condition, now);
            world.trace_request(process_id, "PUT", &key, result.is_ok());
            if result.is_ok() {
                world.checker.lock().check_put(&bucket, process_id, &key, now);
            }
            result
        })
        .await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let (process_id, keys) = (self.process.id, keys.to_vec());
        self.send_request(false, move |world| {
            for key in &keys {
                let existed = world.bucket.lock().objects.remove(key).is_some();
                world.trace_request(process_id, "DELETE", key, existed);
                if existed {
                    world.checker.lock().check_delete(key, world.get_time());
                }
            }
            Ok(())
        })
        .await
    }

    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        let (process_id, prefix, cursor) = (self.process.id, prefix.to_owned(), cursor.cloned());
        self.send_request(false, move |world| {
            let page_size = world.get_random().generate_index(world.settings.max_page_size + 1);
            world.trace_request(process_id, "LIST", &prefix, true);
            Ok(world.bucket.lock().list_page(&prefix, cursor.as_ref(), page_size))
        })
        .await
    }
}
