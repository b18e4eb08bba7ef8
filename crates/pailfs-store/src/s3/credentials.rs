//! Credentials from the AWS SDK's default provider chain.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use aws_config::default_provider::credentials::DefaultCredentialsChain;
use aws_config::environment::EnvironmentVariableCredentialsProvider;
use aws_config::profile::ProfileFileCredentialsProvider;
use aws_config::provider_config::ProviderConfig;
use aws_credential_types::Credentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_credential_types::provider::{ProvideCredentials, SharedCredentialsProvider};
use aws_smithy_http_client::proxy::ProxyConfig;
use aws_smithy_http_client::tls::rustls_provider::CryptoMode;
use aws_smithy_http_client::tls::{Provider, TlsContext, TrustStore};
use aws_smithy_http_client::{Builder, Connector};
use tokio::time::timeout;

use super::clock::SigningClock;
use super::settings::Settings;
use crate::remote::credential_cache::{CredentialSource, LOAD_TIMEOUT};
use crate::{Result, StoreError};

pub(super) struct ProviderChain {
    pub settings: Settings,
    pub clock: Arc<SigningClock>,
}

impl CredentialSource<Credentials> for ProviderChain {
    async fn load_credentials(&self) -> Result<Credentials> {
        load_credentials(&self.settings).await
    }

    fn get_remaining_lifetime(&self, credentials: &Credentials) -> Option<Duration> {
        Some(credentials.expiry()?.duration_since(self.clock.get_time()).unwrap_or_default())
    }
}

/// Gives the requests to STS and SSO the region, the endpoint variants and the certificates of S3.
fn configure_providers(settings: &Settings) -> Result<ProviderConfig> {
    let config = ProviderConfig::without_region()
        .with_region(Some(settings.region.clone()))
        .with_use_fips(Some(settings.addressing.uses_fips))
        .with_use_dual_stack(Some(settings.addressing.uses_dual_stack));
    let Some(ca_bundle) = &settings.ca_bundle else { return Ok(config) };
    let trust_store = TrustStore::empty().with_pem_certificate(ca_bundle.pem.clone());
    let tls_context = TlsContext::builder().with_trust_store(trust_store).build();
    let tls_context =
        tls_context.map_err(|error| StoreError::InvalidConfiguration(describe_error(&error)))?;
    Ok(config.with_http_client(Builder::new().build_with_connector_fn(
        move |timeouts, components| {
            let mut builder = Connector::builder().proxy_config(ProxyConfig::from_env());
            builder.set_connector_settings(timeouts.cloned());
            builder.set_sleep_impl(components.and_then(|components| components.sleep_impl()));
            let builder = builder.tls_provider(Provider::Rustls(CryptoMode::AwsLc));
            builder.tls_context(tls_context.clone()).build()
        },
    )))
}

/// Returns the keys in the variables, if there are any and they apply.
pub(super) async fn load_variable_keys(settings: &Settings) -> Option<Credentials> {
    let keys = EnvironmentVariableCredentialsProvider::new().provide_credentials().await;
    keys.ok().filter(|_| !settings.is_profile_exclusive)
}

/// Builds a new provider each time, because a provider reads the profile files only once.
async fn load_credentials(settings: &Settings) -> Result<Credentials> {
    let provider = if settings.is_profile_exclusive {
        let builder = ProfileFileCredentialsProvider::builder()
            .configure(&configure_providers(settings)?)
            .profile_name(settings.profiles.selected_profile());
        SharedCredentialsProvider::new(builder.build())
    } else if let Some(keys) = load_variable_keys(settings).await {
        // The chain starts with this provider too, but building it loads the TLS certificates.
        return Ok(keys);
    } else {
        let builder = DefaultCredentialsChain::builder().configure(configure_providers(settings)?);
        SharedCredentialsProvider::new(builder.region(settings.region.clone()).build().await)
    };
    let result = timeout(LOAD_TIMEOUT, provider.provide_credentials()).await;
    result.unwrap_or(Err(CredentialsError::provider_timed_out(LOAD_TIMEOUT))).map_err(|error| {
        let cause = describe_error(error.source().unwrap_or(&error));
        match error {
            CredentialsError::CredentialsNotLoaded(_) => StoreError::InvalidConfiguration(format!(
                "missing credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or \
                 AWS_PROFILE: {cause}"
            )),
            _ => StoreError::Rejected(format!("cannot load the credentials: {cause}").into()),
        }
    })
}

/// Joins the messages of `error` and its sources. The SDK's own formatter adds the `Debug` output,
/// which contains raw replies and therefore credentials.
pub(super) fn describe_error(error: &(dyn Error + 'static)) -> String {
    let chain = std::iter::successors(Some(error), |&error| error.source());
    let mut messages: Vec<_> = chain.map(ToString::to_string).collect();
    messages.dedup();
    messages.join(": ")
}
