//! The client for S3 and compatible stores.

mod clock;
mod credentials;
mod endpoint;
mod identity;
mod key_source;
pub(crate) mod listing;
mod session;
mod settings;
mod signing;
mod zone;

use std::sync::Arc;

use async_trait::async_trait;
use object_store::ObjectStore;
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::client::HttpClient;

pub use self::key_source::list_configuration_files;
use self::settings::Settings;
use self::signing::SigningService;
use crate::remote::{
    RemoteBackend, RemoteClient, SharedConnector, Transport, create_single_attempt_config,
};
use crate::{ListCursor, ListPage, Result, StoreConnection, StoreError, VolumeUrl};

struct Client {
    objects: AmazonS3,
    /// The client for the requests that bypass `object_store`. It signs each request.
    http: HttpClient,
    /// The URL of the store in the configured region, without a trailing slash.
    endpoint: String,
}

/// Configures a client for `url` from the standard AWS settings, and loads the credentials.
pub(crate) async fn connect_bucket(
    url: &VolumeUrl,
    profile: Option<&str>,
) -> Result<StoreConnection> {
    let settings = Settings::load(profile).await?.with_bucket(&url.bucket);
    let endpoint = settings.format_endpoint();
    let transport = HttpClient::new(Transport::new(&endpoint, settings.ca_bundle.clone())?);
    let signer = SigningService::new(transport, &settings, url).await?;
    let identity = identity::resolve_identity(&settings, &signer.get_credentials()).await;
    let http = HttpClient::new(signer);
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(&url.bucket)
        .with_endpoint(&endpoint)
        .with_http_connector(SharedConnector(http.clone()))
        // This also disables `object_store`'s credential providers.
        .with_skip_signature(true)
        .with_retry(create_single_attempt_config());
    if settings.sends_checksum {
        builder = builder.with_checksum_algorithm(Checksum::CRC64NVME);
    }
    let objects =
        builder.build().map_err(|error| StoreError::InvalidConfiguration(error.to_string()))?;
    let client = Arc::new(Client { objects, http, endpoint });
    Ok(StoreConnection::new(url, identity, move |url| {
        Arc::new(RemoteBackend::new(client.clone(), url))
    }))
}

#[async_trait]
impl RemoteClient for Client {
    fn get_objects(&self) -> &dyn ObjectStore {
        &self.objects
    }

    fn get_endpoint(&self) -> &str {
        &self.endpoint
    }

    fn limits_key_writes(&self) -> bool {
        endpoint::limits_key_writes(&self.endpoint)
    }

    /// The only such service with the S3 API is Cloudflare R2.
    fn is_known_to_be_atomic(&self) -> bool {
        self.limits_key_writes()
    }

    async fn list_page(
        &self,
        url: &VolumeUrl,
        prefix: &str,
        cursor: Option<&ListCursor>,
    ) -> Result<ListPage> {
        listing::list_page(&self.http, &self.endpoint, url, prefix, cursor).await
    }
}
