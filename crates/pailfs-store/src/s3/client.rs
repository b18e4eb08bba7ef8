//! Client configuration from the environment.

use std::env;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ClientOptions, RetryConfig};

use crate::{Result, StoreError, VolumeUrl};

/// S3 closes idle connections after about 20 s; reusing one at that moment fails a request.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);

fn read_variable(name: &str) -> Option<String> {
    env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
}

fn require_variable(name: &str) -> Result<String> {
    read_variable(name).ok_or_else(|| {
        StoreError::InvalidConfiguration(format!("missing credentials: {name} is not set"))
    })
}

/// Builds a client that makes one attempt for each request. The retries of `object_store` would
/// report a successful conditional PUT whose reply was lost as a lost race.
pub(super) async fn build_client(url: &VolumeUrl) -> Result<AmazonS3> {
    let options = ClientOptions::new()
        .with_allow_http(true)
        .with_timeout_disabled()
        .with_connect_timeout_disabled()
        .with_pool_idle_timeout(POOL_IDLE_TIMEOUT);
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(&url.bucket)
        .with_access_key_id(require_variable("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(require_variable("AWS_SECRET_ACCESS_KEY")?)
        .with_region(read_variable("AWS_REGION").unwrap_or_else(|| "us-east-1".into()))
        .with_client_options(options)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        // SHA-256 would be the largest CPU cost of an upload. A CRC still lets the store reject
        // a body that was damaged in transit.
        .with_unsigned_payload(true)
        .with_checksum_algorithm(object_store::aws::Checksum::CRC64NVME);
    if let Some(token) = read_variable("AWS_SESSION_TOKEN") {
        builder = builder.with_token(token);
    }
    if let Some(endpoint) = read_variable("AWS_ENDPOINT_URL") {
        if !endpoint.starts_with("http://") && !endpoint.starts_with("https://") {
            let message = "invalid AWS_ENDPOINT_URL: it must start with http:// or https://";
            return Err(StoreError::InvalidConfiguration(message.into()));
        }
        builder = builder.with_endpoint(endpoint.trim_end_matches('/'));
    }
    builder.build().map_err(|error| StoreError::InvalidConfiguration(error.to_string()))
}
