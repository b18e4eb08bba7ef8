//! Credentials that a background task reloads.
//!
//! A request never waits for a provider, and always uses the last credentials that were loaded:
//! only the store can tell whether they have expired.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::Result;

/// Bounds one call of [`CredentialSource::load_credentials`].
pub(crate) const LOAD_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_RELOAD_INTERVAL: Duration = Duration::from_secs(2);
/// Limits the effect of a wrong clock on the reload of expiring credentials.
const MAX_RELOAD_INTERVAL: Duration = Duration::from_secs(30 * 60);

/// A provider of credentials of type `T`.
pub(crate) trait CredentialSource<T>: Send + Sync + 'static {
    fn load_credentials(&self) -> impl Future<Output = Result<T>> + Send;

    /// Returns `None` for `credentials` that have no known expiry.
    fn get_remaining_lifetime(&self, credentials: &T) -> Option<Duration>;
}

pub(crate) struct CredentialCache<T> {
    state: Arc<State<T>>,
    _reload_task: AbortOnDropHandle<()>,
}

struct State<T> {
    current: Mutex<T>,
    rejection: Notify,
}

impl<T: Clone + Send + 'static> CredentialCache<T> {
    /// Loads the credentials, and keeps reloading them until the cache is dropped.
    pub async fn load(source: impl CredentialSource<T>) -> Result<Self> {
        Ok(Self::new(source.load_credentials().await?, source))
    }

    /// Like [`Self::load`], with the first `credentials`.
    pub fn new(credentials: T, source: impl CredentialSource<T>) -> Self {
        let state = Arc::new(State { current: Mutex::new(credentials), rejection: Notify::new() });
        let task = tokio::spawn(reload_credentials(state.clone(), source));
        Self { state, _reload_task: AbortOnDropHandle::new(task) }
    }

    pub fn get_credentials(&self) -> T {
        self.state.current.lock().clone()
    }

    /// Schedules a reload, because the store refused the credentials.
    pub fn report_rejection(&self) {
        self.state.rejection.notify_one();
    }
}

async fn reload_credentials<T>(state: Arc<State<T>>, source: impl CredentialSource<T>) {
    let mut previous_error = None;
    loop {
        sleep(MIN_RELOAD_INTERVAL).await;
        let lifetime = source.get_remaining_lifetime(&state.current.lock());
        // With half of the remaining lifetime, an outage of the provider leaves several attempts.
        let delay = lifetime.map_or(Duration::MAX, |time| (time / 2).min(MAX_RELOAD_INTERVAL));
        timeout(delay, state.rejection.notified()).await.ok();
        match source.load_credentials().await {
            Ok(credentials) => {
                *state.current.lock() = credentials;
                previous_error = None;
            }
            Err(error) => {
                let message = Some(error.to_string());
                if message != previous_error {
                    tracing::warn!(%error, "cannot refresh the credentials");
                }
                previous_error = message;
            }
        }
    }
}
