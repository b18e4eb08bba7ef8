//! Assembles the `object_store` client.

use std::sync::Arc;

use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientOptions, RetryConfig};

use super::identity::AccessIdentity;
use super::settings::Settings;
use super::signing::SigningService;
use super::transport::Transport;
use crate::{Result, StoreError, VolumeUrl};

#[derive(Clone)]
pub(super) struct Client {
    pub objects: AmazonS3,
    /// Signs its requests. For those that bypass `object_store`.
    pub http: HttpClient,
    /// The URL of the store, without a trailing slash.
    pub endpoint: String,
    pub identity: Arc<AccessIdentity>,
}

#[derive(Debug)]
struct SharedConnector(HttpClient);

impl HttpConnector for SharedConnector {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

/// Builds a client that makes one attempt for each request. The retries of `object_store` would
/// report a successful conditional PUT whose reply was lost as a lost race.
pub(super) async fn build_client(url: &VolumeUrl) -> Result<Client> {
    let convert_error =
        |error: object_store::Error| StoreError::InvalidConfiguration(error.to_string());
    let settings = Settings::load().await?;
    let transport = HttpClient::new(Transport::new(&settings.endpoint)?);
    let signer = SigningService::new(transport, &settings).await?;
    let identity = Arc::new(AccessIdentity::new(&settings, &signer.get_credentials()));
    let http = HttpClient::new(signer);
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(&url.bucket)
        .with_endpoint(&settings.endpoint)
        .with_http_connector(SharedConnector(http.clone()))
        // This also disables `object_store`'s credential providers.
        .with_skip_signature(true)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    if settings.sends_checksum {
        builder = builder.with_checksum_algorithm(Checksum::CRC64NVME);
    }
    Ok(Client {
        objects: builder.build().map_err(convert_error)?,
        http,
        endpoint: settings.endpoint,
        identity,
    })
}
