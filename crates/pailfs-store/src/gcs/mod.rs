//! The client for Google Cloud Storage: its XML API, and its JSON API for batches of deletes.

mod authorization;
mod credential_file;
mod credentials;
pub(crate) mod revision;
#[cfg(test)]
mod tests;
mod token_service;

use std::env;
use std::sync::Arc;

use async_trait::async_trait;
use object_store::client::HttpClient;
use object_store::gcp::{GoogleCloudStorage, GoogleCloudStorageBuilder};
use object_store::{ObjectStore, UpdateVersion};

use self::authorization::AuthorizingService;
use self::credentials::{TokenOrigin, TokenSource};
use crate::remote::credential_cache::CredentialCache;
use crate::remote::{
    RemoteBackend, RemoteClient, SharedConnector, Transport, create_single_attempt_config,
    parse_endpoint,
};
use crate::{ETag, ListCursor, ListPage, Result, StoreConnection, StoreError, VolumeUrl, s3};

const DEFAULT_ENDPOINT: &str = "https://storage.googleapis.com";
/// The variable of `object_store`, and that of Google's libraries. The first takes precedence.
const ENDPOINT_VARIABLES: [&str; 2] = ["GOOGLE_BASE_URL", "STORAGE_EMULATOR_HOST"];
/// The limit of one batch request. `object_store` would send 1,000 keys as ten simultaneous batches,
/// which is a new bucket's whole write rate, and one throttled key would repeat them all.
const MAX_BATCH_SIZE: usize = 100;

struct Client {
    objects: GoogleCloudStorage,
    /// The client for the requests that bypass `object_store`. It authorizes each request.
    http: HttpClient,
    /// The URL of the store, without a trailing slash.
    endpoint: String,
}

/// Returns the variable `name`, unless it is empty.
fn get_variable(name: &str) -> Option<String> {
    env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
}

fn resolve_endpoint() -> Result<String> {
    let setting = ENDPOINT_VARIABLES.into_iter().find_map(|name| Some((name, get_variable(name)?)));
    let Some((name, mut endpoint)) = setting else { return Ok(DEFAULT_ENDPOINT.into()) };
    if name == ENDPOINT_VARIABLES[1] && !endpoint.contains("://") {
        endpoint.insert_str(0, "http://");
    }
    Ok(parse_endpoint(name, &endpoint)?.as_str().trim_end_matches('/').into())
}

/// Configures a client for `url` from Google's variables, and loads an access token.
pub(crate) async fn connect_bucket(url: &VolumeUrl) -> Result<StoreConnection> {
    let (endpoint, origin) = (resolve_endpoint()?, TokenOrigin::find_default()?);
    let transport = HttpClient::new(Transport::new(&endpoint, None)?);
    let identity = origin.resolve_identity(&endpoint);
    let client = Arc::new(Client::connect(url, endpoint, origin, transport).await?);
    Ok(StoreConnection::new(url, identity, move |url| {
        Arc::new(RemoteBackend::new(client.clone(), url))
    }))
}

impl Client {
    async fn connect(
        url: &VolumeUrl,
        endpoint: String,
        origin: TokenOrigin,
        transport: HttpClient,
    ) -> Result<Self> {
        let tokens = CredentialCache::load(TokenSource { origin, http: transport.clone() }).await?;
        let http = HttpClient::new(AuthorizingService { transport, tokens });
        let objects = GoogleCloudStorageBuilder::new()
            .with_bucket_name(&url.bucket)
            .with_base_url(&endpoint)
            .with_http_connector(SharedConnector(http.clone()))
            // An empty token disables `object_store`'s credential providers and its header.
            .with_bearer_token("")
            .with_retry(create_single_attempt_config())
            .build()
            .map_err(|error| StoreError::InvalidConfiguration(error.to_string()))?;
        Ok(Self { objects, http, endpoint })
    }
}

#[async_trait]
impl RemoteClient for Client {
    fn get_objects(&self) -> &dyn ObjectStore {
        &self.objects
    }

    fn get_endpoint(&self) -> &str {
        &self.endpoint
    }

    fn get_max_keys_per_delete(&self) -> usize {
        MAX_BATCH_SIZE
    }

    fn limits_key_writes(&self) -> bool {
        true
    }

    fn is_known_to_be_atomic(&self) -> bool {
        let is_google = |host: &str| host.ends_with(".googleapis.com");
        url::Url::parse(&self.endpoint).is_ok_and(|url| url.host_str().is_some_and(is_google))
    }

    fn build_etag(&self, etag: String, version: Option<String>) -> Result<ETag> {
        revision::build_etag(&etag, version.as_deref()).ok_or_else(|| {
            StoreError::Unsupported("its replies have no valid x-goog-generation header".into())
        })
    }

    fn split_etag(&self, etag: &ETag) -> UpdateVersion {
        revision::split_etag(etag)
    }

    async fn list_page(
        &self,
        url: &VolumeUrl,
        prefix: &str,
        cursor: Option<&ListCursor>,
    ) -> Result<ListPage> {
        s3::listing::list_page(&self.http, &self.endpoint, url, prefix, cursor).await
    }
}
