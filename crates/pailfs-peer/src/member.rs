//! Another member: the connections to it, and whether it answers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::StatusCode;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::protocol::Request;
use crate::record::MemberRecord;
use crate::tls::{Fingerprint, Identity};

/// A connection that has been unused for this long is closed by its client.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_IDLE_CONNECTION_COUNT: usize = 8;
const MAX_READ_BUFFER_BYTES: usize = 64 << 10;
/// Includes the handshake, and the store request with which a peer checks a new member.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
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

pub(crate) struct Member {
    pub record: MemberRecord,
    /// Cancelled when the record is gone. Ends the probes, and the connections from the member.
    pub removal: CancellationToken,
    /// Whether its last preload timed out, so that no read waits for its next one.
    pub is_preload_late: AtomicBool,
    client: Client<HttpsConnector<HttpConnector>, Empty<Bytes>>,
    health: Mutex<Health>,
    failure: Notify,
}

struct Health {
    has_answered: bool,
    /// `None` while the member gets requests.
    failing_since: Option<Instant>,
    backoff: Duration,
}

/// Returns those of `members` that keep their share.
pub(crate) fn list_present_members<'a>(
    members: impl IntoIterator<Item = &'a Arc<Member>>,
    probe_interval: Duration,
) -> Vec<&'a Arc<Member>> {
    let mut present: Vec<_> =
        members.into_iter().filter(|member| member.is_present(probe_interval)).collect();
    let failing_count = present.iter().filter(|member| !member.is_reachable()).count();
    // This daemon is a member too.
    if failing_count * MIN_MEMBERS_PER_ISOLATED_FAILURE <= present.len() + 1 {
        present.retain(|member| !member.has_failed_for(probe_interval * INTERVALS_UNTIL_REPLACED));
    }
    present
}

impl Member {
    pub fn new(
        identity: &Identity,
        fingerprint: Fingerprint,
        record: MemberRecord,
        removal: CancellationToken,
    ) -> Self {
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
        Self {
            record,
            removal,
            is_preload_late: false.into(),
            client,
            health: Mutex::new(health),
            failure: Notify::new(),
        }
    }

    /// Whether the member gets requests.
    pub fn is_reachable(&self) -> bool {
        self.health.lock().failing_since.is_none()
    }

    /// Whether the member has answered, and has not failed for `INTERVALS_UNTIL_ABSENT`.
    fn is_present(&self, probe_interval: Duration) -> bool {
        let has_answered = self.health.lock().has_answered;
        has_answered && !self.has_failed_for(probe_interval * INTERVALS_UNTIL_ABSENT)
    }

    fn has_failed_for(&self, duration: Duration) -> bool {
        let failing_since = self.health.lock().failing_since;
        failing_since.is_some_and(|time| time.elapsed() > duration)
    }

    /// Returns the body of the reply, or `None` for 404. Sets `has_replied` when its header arrives.
    pub async fn send_request(
        &self,
        request: Request,
        max_length: usize,
        has_replied: &AtomicBool,
    ) -> Result<Option<Bytes>, RequestError> {
        let uri = format!("https://{}{}", self.record.address, request.format_path()).parse()?;
        let response = self.client.get(uri).await?;
        has_replied.store(true, Relaxed);
        match response.status() {
            StatusCode::OK => {
                Ok(Some(Limited::new(response.into_body(), max_length).collect().await?.to_bytes()))
            }
            StatusCode::NOT_FOUND => Ok(None),
            status => Err(format!("the reply has the status {status}").into()),
        }
    }

    /// Records that the member has delivered a correct value.
    pub fn record_success(&self) {
        self.health.lock().backoff = MIN_BACKOFF;
    }

    /// Stops requests to the member until a probe succeeds.
    pub fn record_failure(&self, error: &RequestError) {
        let mut health = self.health.lock();
        if health.failing_since.is_none() {
            tracing::info!(address = %self.record.address, ?error, "a peer has failed");
            health.failing_since = Some(Instant::now());
            self.failure.notify_waiters();
        }
    }

    /// Probes the member forever, and calls `report_probe` after each probe. The probes also keep a
    /// connection open, so that a cache miss does not wait for a handshake.
    pub async fn probe_periodically(&self, interval: Duration, report_probe: impl Fn()) {
        loop {
            let failure = self.failure.notified();
            self.send_probe().await;
            report_probe();
            if !self.is_reachable() {
                let is_absent = self.has_failed_for(interval * INTERVALS_UNTIL_ABSENT);
                sleep(if is_absent { interval } else { interval / RETRIES_PER_INTERVAL }).await;
            } else if timeout(interval, failure).await.is_ok() {
                let backoff = self.health.lock().backoff;
                self.health.lock().backoff = MAX_BACKOFF.min(backoff * 2);
                sleep(backoff).await;
            }
        }
    }

    async fn send_probe(&self) {
        let has_replied = AtomicBool::new(false);
        let reply =
            timeout(PROBE_TIMEOUT, self.send_request(Request::Probe, 0, &has_replied)).await;
        match reply.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(_) => {
                let mut health = self.health.lock();
                (health.has_answered, health.failing_since) = (true, None);
            }
            Err(error) => self.record_failure(&error),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 19 other members are present after `failing_count` fail for `seconds`.
    async fn count_present(failing_count: usize, seconds: u64) -> usize {
        let (identity, address) = (Identity::generate(), ([127, 0, 0, 1], 7000).into());
        let create_member = |index| {
            let record = MemberRecord { address, is_owner: true, lifetime_seconds: 900 };
            let mut member =
                Member::new(&identity, identity.fingerprint, record, CancellationToken::new());
            let health = member.health.get_mut();
            health.has_answered = true;
            health.failing_since = (index < failing_count).then(Instant::now);
            Arc::new(member)
        };
        let members: Vec<_> = (0..19).map(create_member).collect();
        sleep(Duration::from_secs(seconds)).await;
        list_present_members(&members, Duration::from_secs(5)).len()
    }

    #[tokio::test(start_paused = true)]
    async fn few_failing_members_lose_their_shares_sooner_than_many() {
        assert_eq!([count_present(2, 14).await, count_present(2, 16).await], [19, 17]);
        assert_eq!([count_present(3, 119).await, count_present(3, 121).await], [19, 16]);
    }
}
