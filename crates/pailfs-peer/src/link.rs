//! Another daemon: the connections to it, and whether it answers. All volumes share them.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::StatusCode;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::protocol::{Request, VOLUME_HEADER, VolumeTag};
use crate::tls::{Fingerprint, Identity};

/// A connection that has been unused for this long is closed by its client.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_IDLE_CONNECTION_COUNT: usize = 8;
/// Each volume starts with a probe, and each running probe needs a connection.
const MAX_PROBE_COUNT: usize = MAX_IDLE_CONNECTION_COUNT;
const MAX_READ_BUFFER_BYTES: usize = 64 << 10;
/// A member that has failed for this many probe intervals loses its share: 2 minutes by default.
/// A shorter partition moves no data, and the other copy serves meanwhile.
const INTERVALS_UNTIL_ABSENT: u32 = 24;
/// The limit while at most one in `MIN_MEMBERS_PER_ISOLATED_FAILURE` members is failing: 15 s by
/// default. Few runs move then, and a second failure would leave some of them without a copy.
const INTERVALS_UNTIL_REPLACED: u32 = 3;
const MIN_MEMBERS_PER_ISOLATED_FAILURE: usize = 10;
/// A failing member is probed this many times in each interval, until it is absent.
const RETRIES_PER_INTERVAL: u32 = 5;
/// The time from a failed request to the next probe. It doubles until a request succeeds, because
/// a member with a stalled disk or wrong bytes still answers probes.
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(60);

pub(crate) type RequestError = Box<dyn std::error::Error + Send + Sync>;

pub(crate) enum Reply {
    Body(Bytes),
    NotFound,
    /// The daemon does not serve the volume to this one.
    Refused,
}

pub(crate) struct Link {
    pub probe_permits: Semaphore,
    address: SocketAddr,
    client: Client<HttpsConnector<HttpConnector>, Empty<Bytes>>,
    /// Notifies after each failure, and after a recovery.
    health: watch::Sender<Health>,
}

pub(crate) struct Health {
    has_answered: bool,
    /// `None` while the member gets requests.
    failing_since: Option<Instant>,
    backoff: Duration,
}

/// Returns those of `members` that keep their share.
pub(crate) fn list_present_members<T>(
    members: impl IntoIterator<Item = T>,
    get_link: impl Fn(&T) -> &Link,
    probe_interval: Duration,
) -> Vec<T> {
    let mut present: Vec<_> =
        members.into_iter().filter(|member| get_link(member).is_present(probe_interval)).collect();
    let failing_count = present.iter().filter(|member| !get_link(member).is_reachable()).count();
    // This daemon is a member too.
    if failing_count * MIN_MEMBERS_PER_ISOLATED_FAILURE <= present.len() + 1 {
        let limit = probe_interval * INTERVALS_UNTIL_REPLACED;
        present.retain(|member| !get_link(member).has_failed_for(limit));
    }
    present
}

impl Link {
    pub fn new(identity: &Identity, fingerprint: Fingerprint, address: SocketAddr) -> Self {
        let mut connector = HttpConnector::new();
        connector.enforce_http(false);
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new())
            .http1_max_buf_size(MAX_READ_BUFFER_BYTES)
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT)
            .build((connector, identity.build_client_config(fingerprint)).into());
        let health = Health {
            has_answered: false,
            failing_since: Some(Instant::now()),
            backoff: MIN_BACKOFF,
        };
        let probe_permits = Semaphore::new(MAX_PROBE_COUNT);
        Self { probe_permits, address, client, health: watch::Sender::new(health) }
    }

    pub fn subscribe_to_health(&self) -> watch::Receiver<Health> {
        self.health.subscribe()
    }

    pub fn has_running_probe(&self) -> bool {
        self.probe_permits.available_permits() < MAX_PROBE_COUNT
    }

    /// Whether the member gets requests.
    pub fn is_reachable(&self) -> bool {
        self.health.borrow().failing_since.is_none()
    }

    /// Whether the member has answered, and has not failed for `INTERVALS_UNTIL_ABSENT`.
    fn is_present(&self, probe_interval: Duration) -> bool {
        let has_answered = self.health.borrow().has_answered;
        has_answered && !self.has_failed_for(probe_interval * INTERVALS_UNTIL_ABSENT)
    }

    fn has_failed_for(&self, duration: Duration) -> bool {
        let failing_since = self.health.borrow().failing_since;
        failing_since.is_some_and(|time| time.elapsed() > duration)
    }

    /// Sets `has_replied` when the reply's header arrives.
    pub async fn send_request(
        &self,
        volume_tag: &VolumeTag,
        request: Request,
        max_length: usize,
        has_replied: &AtomicBool,
    ) -> Result<Reply, RequestError> {
        let request =
            hyper::Request::get(format!("https://{}{}", self.address, request.format_path()))
                .header(VOLUME_HEADER, &volume_tag.0)
                .body(Empty::new())?;
        let response = self.client.request(request).await?;
        has_replied.store(true, Relaxed);
        match response.status() {
            StatusCode::OK => {
                let body = Limited::new(response.into_body(), max_length).collect().await?;
                Ok(Reply::Body(body.to_bytes()))
            }
            StatusCode::NOT_FOUND => Ok(Reply::NotFound),
            StatusCode::FORBIDDEN => Ok(Reply::Refused),
            status => Err(format!("the reply has the status {status}").into()),
        }
    }

    fn set_backoff(&self, backoff: Duration) {
        self.health.send_if_modified(|health| {
            health.backoff = backoff;
            false
        });
    }

    /// Records that the daemon has delivered a correct value.
    pub fn record_success(&self) {
        self.set_backoff(MIN_BACKOFF);
    }

    /// Records that the daemon has answered a probe.
    pub fn record_answer(&self) {
        self.health.send_if_modified(|health| {
            health.has_answered = true;
            health.failing_since.take().is_some()
        });
    }

    /// Stops requests to the daemon until a probe succeeds.
    pub fn record_failure(&self, error: &RequestError) {
        self.health.send_modify(|health| {
            if health.failing_since.is_none() {
                tracing::info!(address = %self.address, ?error, "a peer has failed");
                health.failing_since = Some(Instant::now());
            }
        });
    }

    /// Waits for `interval`, or for a shorter time if the daemon fails.
    pub async fn wait_for_next_probe(&self, interval: Duration) {
        if !self.is_reachable() {
            let is_absent = self.has_failed_for(interval * INTERVALS_UNTIL_ABSENT);
            return sleep(if is_absent { interval } else { interval / RETRIES_PER_INTERVAL }).await;
        }
        let mut health = self.health.subscribe();
        let failure = health.wait_for(|health| health.failing_since.is_some());
        if timeout(interval, failure).await.is_ok() {
            let backoff = self.health.borrow().backoff;
            self.set_backoff(MAX_BACKOFF.min(backoff * 2));
            sleep(backoff).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 19 other members are present after `failing_count` fail for `seconds`.
    async fn count_present(failing_count: usize, seconds: u64) -> usize {
        let (identity, address) = (Identity::generate(), ([127, 0, 0, 1], 7000).into());
        let create_link = |index| {
            let link = Link::new(&identity, identity.fingerprint, address);
            link.record_answer();
            if index < failing_count {
                link.record_failure(&"injected failure".into());
            }
            link
        };
        let links: Vec<_> = (0..19).map(create_link).collect();
        sleep(Duration::from_secs(seconds)).await;
        list_present_members(links, |link| link, Duration::from_secs(5)).len()
    }

    #[tokio::test(start_paused = true)]
    async fn few_failing_members_lose_their_shares_sooner_than_many() {
        assert_eq!([count_present(2, 14).await, count_present(2, 16).await], [19, 17]);
        assert_eq!([count_present(3, 119).await, count_present(3, 121).await], [19, 16]);
    }
}
