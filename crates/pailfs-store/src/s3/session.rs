//! The sessions of an S3 Express One Zone directory bucket: keys that last five minutes, and that
//! the process's own credentials obtain with CreateSession.
//!
//! Invariants:
//!
//! - While a session is usable, at most one request waits for its successor, and only briefly.
//! - A CreateSession that stalls blocks no other request for longer than [`WAIT_TIMEOUT`].
//! - Only the store can tell whether a session has ended early, as after a suspension of the machine.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use aws_credential_types::Credentials;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::remote::parse_element;

/// Five minutes from the request, less the time in which a signed request reaches the store.
const MAX_AGE: Duration = Duration::from_secs(290);
/// The remaining time covers failed renewals.
const RENEWAL_AGE: Duration = Duration::from_secs(150);
/// The longest wait for an early renewal, and for the CreateSession of another request.
const WAIT_TIMEOUT: Duration = Duration::from_millis(500);
/// A younger session is kept if a request is denied, since a new one would have the same rights.
const MIN_DENIED_AGE: Duration = Duration::from_secs(2);

pub(super) struct Session {
    pub credentials: Credentials,
    requested_at: Instant,
    is_revoked: AtomicBool,
}

impl Session {
    /// Records that the store has refused a request of this session.
    pub fn report_rejection(&self, is_expired: bool) {
        self.is_revoked.fetch_or(is_expired || self.get_age() >= MIN_DENIED_AGE, Relaxed);
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Relaxed)
    }

    fn get_age(&self) -> Duration {
        self.requested_at.elapsed()
    }
}

/// Returns the keys in the `body` of a reply to CreateSession.
pub(super) fn parse_credentials(body: &str) -> Option<Credentials> {
    let parse = |name| Some(parse_element(body, name)).filter(|text| !text.is_empty());
    let (key_id, token) = (parse("AccessKeyId")?, parse("SessionToken")?.into());
    Some(Credentials::new(key_id, parse("SecretAccessKey")?, Some(token), None, "CreateSession"))
}

#[derive(Default)]
pub(super) struct SessionCache {
    current: Mutex<Option<Arc<Session>>>,
    running_request: tokio::sync::Mutex<()>,
}

impl SessionCache {
    /// Returns a usable session. Runs `create_session` if there is none, or its renewal is due.
    pub async fn get_session<E>(
        &self,
        create_session: impl Future<Output = Result<Credentials, E>>,
    ) -> Result<Arc<Session>, E> {
        let replace_session = async {
            let requested_at = Instant::now();
            let credentials = create_session.await?;
            let session = Arc::new(Session { credentials, requested_at, is_revoked: false.into() });
            *self.current.lock() = Some(session.clone());
            Ok(session)
        };
        if let Some(session) = self.find_usable_session() {
            if session.get_age() >= RENEWAL_AGE
                && let Ok(_guard) = self.running_request.try_lock()
                && let Ok(Ok(successor)) = timeout(WAIT_TIMEOUT, replace_session).await
            {
                return Ok(successor);
            }
            return Ok(session);
        }
        let _guard = timeout(WAIT_TIMEOUT, self.running_request.lock()).await;
        match self.find_usable_session() {
            Some(session) => Ok(session),
            None => replace_session.await,
        }
    }

    fn find_usable_session(&self) -> Option<Arc<Session>> {
        let session = self.current.lock().clone();
        session.filter(|session| !session.is_revoked() && session.get_age() < MAX_AGE)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::{pending, ready};

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Numbers the sessions, each of which takes 10 ms to create.
    #[derive(Default)]
    struct Fixture {
        cache: SessionCache,
        session_count: Cell<u32>,
    }

    impl Fixture {
        async fn get_session(&self) -> Arc<Session> {
            let create_session = async {
                self.session_count.update(|count| count + 1);
                sleep(Duration::from_millis(10)).await;
                Ok::<_, ()>(Credentials::new(
                    self.session_count.get().to_string(),
                    "",
                    None,
                    None,
                    "",
                ))
            };
            self.cache.get_session(create_session).await.unwrap()
        }

        async fn get_key_ids(&self) -> String {
            let sessions = join_all((0..3).map(|_| self.get_session())).await;
            sessions.iter().map(|session| session.credentials.access_key_id()).collect()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_request_renews_a_session_while_the_others_use_it() {
        let fixture = Fixture::default();
        assert_eq!(fixture.get_key_ids().await, "111");
        sleep(RENEWAL_AGE).await;
        assert_eq!(fixture.get_key_ids().await, "211");
        sleep(MAX_AGE).await;
        assert_eq!(fixture.get_key_ids().await, "333");
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_renewal_fails_a_request_only_after_the_expiry() {
        let (fixture, failure) = (Fixture::default(), || ready(Err(())));
        fixture.get_session().await;
        sleep(RENEWAL_AGE).await;
        assert!(fixture.cache.get_session(failure()).await.is_ok());
        assert!(fixture.cache.get_session::<()>(pending()).await.is_ok());
        sleep(MAX_AGE - RENEWAL_AGE).await;
        assert!(fixture.cache.get_session(failure()).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_request_for_a_session_does_not_block_another() {
        let fixture = Fixture::default();
        tokio::select! {
            biased;
            _ = fixture.cache.get_session::<()>(pending()) => unreachable!(),
            result = timeout(WAIT_TIMEOUT * 2, fixture.get_session()) => assert!(result.is_ok()),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_denial_replaces_only_an_old_session_and_an_expiry_any() {
        let fixture = Fixture::default();
        fixture.get_session().await.report_rejection(false);
        assert_eq!(fixture.get_key_ids().await, "111");
        fixture.get_session().await.report_rejection(true);
        assert_eq!(fixture.get_key_ids().await, "222");
        sleep(MIN_DENIED_AGE).await;
        fixture.get_session().await.report_rejection(false);
        assert_eq!(fixture.get_key_ids().await, "333");
    }
}
