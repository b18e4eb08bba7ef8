//! The region, the endpoint and the checksum mode, from the AWS variables and profiles.

use aws_config::environment::EnvironmentVariableRegionProvider;
use aws_config::meta::region::RegionProviderChain;
use aws_config::profile::{ProfileFileRegionProvider, ProfileSet};
use aws_config::{BehaviorVersion, Region, SdkConfig};
use aws_types::sdk_config::RequestChecksumCalculation;
use aws_types::service_config::ServiceConfigKey;
use url::Url;

use super::credentials::describe_error;
use crate::{Result, StoreError};

const DEFAULT_REGION: Region = Region::from_static("us-east-1");

pub(super) struct Settings {
    pub region: Region,
    /// A normalized URL, without a trailing slash.
    pub endpoint: String,
    /// False for stores that refuse the CRC64NVME header. Bodies are then signed instead.
    pub sends_checksum: bool,
    pub profiles: ProfileSet,
}

impl Settings {
    /// Reads variables and files only. The SDK's default region chain is not used, because its
    /// instance metadata request delays every start outside EC2.
    pub async fn load() -> Result<Self> {
        // The SDK ignores a malformed file, and the endpoint that it configures.
        let (files, variables, paths) = Default::default();
        let profiles = aws_config::profile::load(&files, &variables, &paths, None).await;
        let profiles = profiles.map_err(|error| {
            let cause = describe_error(&error);
            StoreError::InvalidConfiguration(format!("invalid AWS configuration: {cause}"))
        })?;
        // It also ignores an unknown profile, and continues with other credentials on Amazon S3.
        let name = profiles.selected_profile();
        if !matches!(name, "" | "default") && profiles.get_profile(name).is_none() {
            return Err(StoreError::InvalidConfiguration(format!(
                "invalid AWS_PROFILE {name:?}: the AWS configuration files have no such profile"
            )));
        }
        let regions = RegionProviderChain::first_try(EnvironmentVariableRegionProvider::new())
            .or_else(ProfileFileRegionProvider::new());
        let region = parse_region(regions.region().await.as_ref().map_or("", Region::as_ref))?;
        let loader = aws_config::defaults(BehaviorVersion::latest());
        let config = loader.region(region.clone()).no_credentials().load().await;
        let endpoint = match read_endpoint(&config) {
            Some(text) => parse_endpoint(&text)?.as_str().trim_end_matches('/').to_owned(),
            None => format!("https://s3.{region}.amazonaws.com"),
        };
        let sends_checksum =
            config.request_checksum_calculation() != Some(RequestChecksumCalculation::WhenRequired);
        Ok(Self { region, endpoint, sends_checksum, profiles })
    }
}

fn parse_region(text: &str) -> Result<Region> {
    match text.trim() {
        "" => Ok(DEFAULT_REGION),
        name if name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c)) => {
            Ok(Region::new(name.to_owned()))
        }
        name => Err(StoreError::InvalidConfiguration(format!(
            "invalid AWS_REGION {name:?}: expected a name such as us-east-1"
        ))),
    }
}

/// Returns the unvalidated text. `SdkConfig::endpoint_url` drops a malformed value, which would
/// send the requests to Amazon S3.
fn read_endpoint(config: &SdkConfig) -> Option<String> {
    let key = ServiceConfigKey::builder().service_id("S3");
    let key = key.env("AWS_ENDPOINT_URL").profile("endpoint_url").build().ok()?;
    config.service_config()?.load_config(key).filter(|text| !text.trim().is_empty())
}

/// Never quotes `text`, which can hold a password.
fn parse_endpoint(text: &str) -> Result<Url> {
    let cause = match Url::parse(text) {
        Ok(url) if !matches!(url.scheme(), "http" | "https") => "the scheme is not http or https",
        Ok(url) if !url.username().is_empty() || url.password().is_some() => {
            "it contains a user name or password"
        }
        Ok(url) if url.query().is_some() || url.fragment().is_some() => {
            "it contains a query or fragment"
        }
        Ok(url) => return Ok(url),
        Err(_) => "it is not a URL",
    };
    Err(StoreError::InvalidConfiguration(format!(
        "invalid AWS_ENDPOINT_URL or endpoint_url: {cause}; expected http://host or https://host"
    )))
}
