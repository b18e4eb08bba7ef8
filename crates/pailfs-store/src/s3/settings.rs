//! The region, the endpoint, the certificates and the checksum mode, from the AWS variables and
//! profiles.

use std::borrow::Cow;

use aws_config::Region;
use aws_config::profile::ProfileSet;
use aws_runtime::env_config::EnvConfigValue;
use aws_types::os_shim_internal::{Env, Fs};

use super::credentials::describe_error;
use super::endpoint::{Addressing, parse_region};
use super::zone::{find_region, find_zone};
use crate::remote::{CaBundle, parse_endpoint};
use crate::{Result, StoreError};

const DEFAULT_REGION: &str = "us-east-1";

#[derive(Clone)]
pub(super) struct Settings {
    /// The region of the first request. The bucket can be in another one.
    pub region: Region,
    pub addressing: Addressing,
    pub ca_bundle: Option<CaBundle>,
    /// False for stores that refuse checksum headers. Bodies are then signed instead.
    pub sends_checksum: bool,
    pub profiles: ProfileSet,
    /// Whether the caller has named the selected profile, so that the variables do not apply.
    pub is_profile_exclusive: bool,
}

impl Settings {
    /// Reads variables and files only. The SDK's loader is not used: its instance metadata request
    /// delays every start outside EC2, and it ignores malformed settings, which would send the
    /// requests to Amazon S3.
    pub async fn load(profile: Option<&str>) -> Result<Self> {
        let profiles = load_profiles(profile).await?;
        let variables = if profile.is_some() { Env::from_slice(&[]) } else { Env::real() };
        let source = Source { variables, profiles: &profiles };
        let region = source.variables.get("AWS_REGION").ok().filter(|text| !text.trim().is_empty());
        let region = region.or_else(|| source.get_text("AWS_DEFAULT_REGION", "region"));
        let ca_bundle = source.get_text("AWS_CA_BUNDLE", "ca_bundle");
        let checksum_mode =
            source.get_text("AWS_REQUEST_CHECKSUM_CALCULATION", "request_checksum_calculation");
        Ok(Self {
            region: parse_region(region.as_deref().map_or(DEFAULT_REGION, str::trim))?,
            addressing: source.read_addressing()?,
            ca_bundle: ca_bundle.as_deref().map(CaBundle::load).transpose()?,
            sends_checksum: checksum_mode
                .is_none_or(|mode| !mode.eq_ignore_ascii_case("when_required")),
            is_profile_exclusive: profile.is_some(),
            profiles,
        })
    }

    /// Selects the zone of `bucket`, if it is a directory bucket, and on Amazon S3 its region.
    pub fn with_bucket(mut self, bucket: &str) -> Self {
        let zone = find_zone(bucket);
        zone.inspect(|zone| self.addressing.select_zone(zone));
        let region = zone.filter(|_| self.addressing.endpoint.is_none()).and_then(find_region);
        Self { region: region.unwrap_or(self.region), ..self }
    }

    /// Whether the selected profile names another endpoint than the one in use.
    pub fn has_profile_of_other_endpoint(&self) -> bool {
        let source = Source { variables: Env::from_slice(&[]), profiles: &self.profiles };
        let endpoint = source.get_text("AWS_ENDPOINT_URL", "endpoint_url");
        endpoint.is_some_and(|text| text.parse().ok() != self.addressing.endpoint)
    }

    /// Returns the URL of the store in the configured region.
    pub fn format_endpoint(&self) -> String {
        self.addressing.format_endpoint(&self.region)
    }
}

async fn load_profiles(profile: Option<&str>) -> Result<ProfileSet> {
    let selected = profile.map(|name| Cow::Owned(name.to_owned()));
    let profiles =
        aws_config::profile::load(&Fs::real(), &Env::real(), &Default::default(), selected).await;
    let profiles = profiles.map_err(|error| {
        let cause = describe_error(&error);
        StoreError::InvalidConfiguration(format!("invalid AWS configuration: {cause}"))
    })?;
    let name = profiles.selected_profile();
    let is_optional = profile.is_none() && matches!(name, "" | "default");
    if !is_optional && profiles.get_profile(name).is_none() {
        let option = if profile.is_some() { "profile" } else { "AWS_PROFILE" };
        return Err(StoreError::InvalidConfiguration(format!(
            "invalid {option} {name:?}: the AWS configuration files have no such profile"
        )));
    }
    Ok(profiles)
}

struct Source<'a> {
    variables: Env,
    profiles: &'a ProfileSet,
}

impl Source<'_> {
    /// Looks in the SDK's order: the variable for S3, `variable`, the profile's section for S3, and
    /// `property` of the profile.
    fn get_text(&self, variable: &str, property: &str) -> Option<String> {
        let setting = EnvConfigValue::new().env(variable).profile(property).service_id("S3");
        Some(setting.load(&self.variables, Some(self.profiles))?.0.trim().to_owned())
    }

    fn get_flag(&self, variable: &str, property: &str) -> Result<bool> {
        self.get_text(variable, property).map_or(Ok(false), |text| {
            text.to_lowercase().parse().map_err(|_| {
                StoreError::InvalidConfiguration(format!(
                    "invalid {variable} or {property} {text:?}: expected true or false"
                ))
            })
        })
    }

    /// Returns a property that is nested under `s3 =` in the profile.
    fn get_s3_property(&self, name: &str) -> Option<String> {
        let mut pairs = self.profiles.get("s3")?.lines().filter_map(|line| line.split_once('='));
        Some(pairs.find(|(key, _)| key.trim() == name)?.1.trim().to_owned())
    }

    fn read_addressing(&self) -> Result<Addressing> {
        let ignores_endpoint = self
            .get_flag("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "ignore_configured_endpoint_urls")?;
        let endpoint = self.get_text("AWS_ENDPOINT_URL", "endpoint_url");
        let style = self.get_text("AWS_S3_ADDRESSING_STYLE", "addressing_style");
        let style = style.or_else(|| self.get_s3_property("addressing_style"));
        let is_virtual_hosted = match style.map(|style| style.to_lowercase()).as_deref() {
            None | Some("auto") => None,
            Some("virtual") => Some(true),
            Some("path") => Some(false),
            Some(style) => {
                return Err(StoreError::InvalidConfiguration(format!(
                    "invalid addressing_style {style:?}: expected auto, virtual or path"
                )));
            }
        };
        let parse_url = |text: String| parse_endpoint("AWS_ENDPOINT_URL or endpoint_url", &text);
        Ok(Addressing {
            endpoint: endpoint.filter(|_| !ignores_endpoint).map(parse_url).transpose()?,
            uses_fips: self.get_flag("AWS_USE_FIPS_ENDPOINT", "use_fips_endpoint")?,
            uses_dual_stack: self
                .get_flag("AWS_USE_DUALSTACK_ENDPOINT", "use_dualstack_endpoint")?,
            is_virtual_hosted,
            zone: None,
        })
    }
}
