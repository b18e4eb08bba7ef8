//! Azure's credentials behind a [`CredentialCache`].
//!
//! The providers of `object_store` fetch a token inside a request, from five minutes before the last
//! one expires. A failure of the token service would fail that request as if the store had.

use std::error::Error;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use http::StatusCode;
use object_store::azure::{AzureCredential, AzureCredentialProvider, MicrosoftAzureBuilder};
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use object_store::{CredentialProvider, RetryConfig, RetryError};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::remote::credential_cache::{CredentialCache, CredentialSource, LOAD_TIMEOUT};
use crate::remote::{SharedConnector, create_single_attempt_config};
use crate::{Result, RetryPolicy, StoreError};

/// A provider hides the expiry of its token, and returns that token until five minutes before it.
const ASSUMED_TOKEN_LIFETIME: Duration = Duration::from_secs(60);

struct TokenSource {
    builder: MicrosoftAzureBuilder,
    provider: Mutex<AzureCredentialProvider>,
    /// Whether the store has refused the token that `provider` has cached.
    is_refused: Arc<AtomicBool>,
}

fn build_provider(builder: &MicrosoftAzureBuilder) -> Result<AzureCredentialProvider> {
    let objects = builder.clone().build();
    let objects = objects.map_err(|error| StoreError::InvalidConfiguration(error.to_string()))?;
    Ok(objects.credentials().clone())
}

/// Omits the body of a reply, which can contain credentials.
fn describe_error(error: &(dyn Error + 'static)) -> String {
    let chain: Vec<_> = std::iter::successors(Some(error), |&error| error.source()).collect();
    match chain.iter().find_map(|error| error.downcast_ref::<RetryError>()?.status()) {
        Some(status) => format!("the token service has answered with HTTP {status}"),
        None => chain.last().map_or_else(String::new, ToString::to_string),
    }
}

impl CredentialSource<Arc<AzureCredential>> for TokenSource {
    async fn load_credentials(&self) -> Result<Arc<AzureCredential>> {
        if self.is_refused.swap(false, Relaxed) {
            *self.provider.lock() = build_provider(&self.builder)?;
        }
        let provider = self.provider.lock().clone();
        let cause = match timeout(LOAD_TIMEOUT, provider.get_credential()).await {
            Ok(Ok(credential)) => return Ok(credential),
            Ok(Err(error)) => describe_error(&error),
            Err(_) => format!("no access token was issued within {LOAD_TIMEOUT:?}"),
        };
        Err(StoreError::Rejected(format!("cannot load the credentials: {cause}").into()))
    }

    fn get_remaining_lifetime(&self, credential: &Arc<AzureCredential>) -> Option<Duration> {
        matches!(**credential, AzureCredential::BearerToken(_)).then_some(ASSUMED_TOKEN_LIFETIME)
    }
}

/// Provides the last credentials that were loaded. As an HTTP service, it reloads those that the
/// store refuses.
#[derive(Clone)]
pub(crate) struct CachedCredentials {
    transport: HttpClient,
    builder: MicrosoftAzureBuilder,
    first_provider: AzureCredentialProvider,
    cache: Arc<OnceCell<CredentialCache<Arc<AzureCredential>>>>,
    is_refused: Arc<AtomicBool>,
}

impl CachedCredentials {
    /// Uses the credentials that `builder` selects. The first request loads them, so that a process
    /// which starts in an outage of the network repeats that load with the request.
    pub fn new(builder: MicrosoftAzureBuilder, transport: HttpClient) -> Result<Self> {
        let builder = builder.with_http_connector(SharedConnector(transport.clone()));
        let first_provider =
            build_provider(&builder.clone().with_retry(create_single_attempt_config()))?;
        let retry_timeout = RetryPolicy::FAIL_FAST.timeout;
        let builder = builder.with_retry(RetryConfig { retry_timeout, ..RetryConfig::default() });
        let (cache, is_refused) = Default::default();
        Ok(Self { transport, builder, first_provider, cache, is_refused })
    }

    async fn create_cache(&self) -> object_store::Result<CredentialCache<Arc<AzureCredential>>> {
        let credential = self.first_provider.get_credential().await?;
        let source = TokenSource {
            builder: self.builder.clone(),
            provider: Mutex::new(self.first_provider.clone()),
            is_refused: self.is_refused.clone(),
        };
        Ok(CredentialCache::new(credential, source))
    }
}

#[async_trait]
impl CredentialProvider for CachedCredentials {
    type Credential = AzureCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AzureCredential>> {
        Ok(self.cache.get_or_try_init(|| self.create_cache()).await?.get_credentials())
    }
}

#[async_trait]
impl HttpService for CachedCredentials {
    async fn call(&self, request: HttpRequest) -> std::result::Result<HttpResponse, HttpError> {
        let reply = self.transport.execute(request).await?;
        if matches!(reply.status(), StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) {
            self.is_refused.store(true, Relaxed);
            self.cache.get().inspect(|cache| cache.report_rejection());
        }
        Ok(reply)
    }
}

impl fmt::Debug for CachedCredentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CachedCredentials").finish_non_exhaustive()
    }
}
