//! Credentials from the AWS SDK's default provider chain.

use std::collections::HashMap;
use std::error::Error;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use aws_config::default_provider::credentials::DefaultCredentialsChain;
use aws_config::environment::EnvironmentVariableCredentialsProvider;
use aws_config::profile::{Profile, ProfileFileCredentialsProvider, ProfileSet};
use aws_config::provider_config::ProviderConfig;
use aws_config::{BehaviorVersion, ConfigLoader};
use aws_credential_types::Credentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_credential_types::provider::{ProvideCredentials, SharedCredentialsProvider};
use aws_smithy_http_client::proxy::ProxyConfig;
use aws_smithy_http_client::tls::rustls_provider::CryptoMode;
use aws_smithy_http_client::tls::{Provider, TlsContext, TrustStore};
use aws_smithy_http_client::{Builder, Connector};
use aws_types::os_shim_internal::Env;
use aws_types::sdk_config::SharedHttpClient;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::clock::SigningClock;
use super::settings::Settings;
use crate::remote::credential_cache::{CredentialCache, CredentialSource, LOAD_TIMEOUT};
use crate::{Result, StoreError};

/// These name the files that define the profiles.
const FILE_VARIABLES: [&str; 3] =
    ["AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE", "AWS_LOGIN_CACHE_DIRECTORY"];
/// The variables that locate the role of a container or an instance start with these.
const MACHINE_ROLE_PREFIXES: [&str; 2] = ["AWS_CONTAINER_", "AWS_EC2_METADATA_"];

/// The keys that sign requests: the initial keys until they expire, and then those of the providers.
pub(super) struct SigningKeys {
    initial_keys: Option<Credentials>,
    providers: ProviderChain,
    /// Empty only while `initial_keys` are in use.
    cache: Arc<OnceLock<CredentialCache<Credentials>>>,
    /// Held by the task that fills `cache`.
    load_lock: Arc<Mutex<()>>,
    /// The error of the first such task that has failed.
    load_error: Arc<OnceLock<StoreError>>,
}

impl SigningKeys {
    pub async fn load(settings: &Settings, clock: Arc<SigningClock>) -> Result<Self> {
        let keys = Self {
            initial_keys: read_initial_keys(settings),
            providers: ProviderChain { settings: settings.clone(), clock },
            cache: Arc::default(),
            load_lock: Arc::default(),
            load_error: Arc::default(),
        };
        if keys.initial_keys.is_none() {
            let cache = CredentialCache::load(keys.providers.clone()).await?;
            keys.cache.get_or_init(|| cache);
        }
        Ok(keys)
    }

    pub fn get_credentials(&self) -> Credentials {
        let provider_keys = self.cache.get().map(CredentialCache::get_credentials);
        provider_keys.or_else(|| self.initial_keys.clone()).expect("`load` has set one of them")
    }

    pub fn has_initial_keys_in_use(&self) -> bool {
        self.cache.get().is_none()
    }

    /// Replaces the initial keys, unless another call has. The load outlasts the timeout of the
    /// request that starts it.
    pub async fn start_providers(&self) -> Result<()> {
        if self.providers.settings.has_profile_of_other_endpoint() {
            let cause = "the AWS profile is for another endpoint, so its keys cannot replace them";
            return Err(StoreError::InvalidConfiguration(cause.into()));
        }
        let guard = self.load_lock.clone().lock_owned().await;
        let (cache, providers) = (self.cache.clone(), self.providers.clone());
        let load_error = self.load_error.clone();
        let task = tokio::spawn(async move {
            let _guard = guard;
            if cache.get().is_none() {
                let loaded = CredentialCache::load(providers).await.inspect_err(|error| {
                    load_error.get_or_init(|| error.clone());
                })?;
                cache.get_or_init(|| loaded);
            }
            Ok(())
        });
        task.await.map_err(|error| StoreError::Rejected(error.to_string().into()))?
    }

    /// Returns the first error of [`Self::start_providers`], even if its caller had stopped waiting.
    pub fn find_load_error(&self) -> Option<&StoreError> {
        self.load_error.get()
    }

    /// Schedules a reload of the providers' keys. A denial does not replace the initial keys, because
    /// the providers can have wider permissions.
    pub fn report_rejection(&self) {
        self.cache.get().inspect(|cache| cache.report_rejection());
    }
}

/// Returns the temporary keys of a DuckDB secret with the provider `credential_chain`. The extension
/// passes the key id, the secret key and the session token, separated by spaces.
pub(super) fn read_initial_keys(settings: &Settings) -> Option<Credentials> {
    let text =
        std::env::var("PAILFS_INITIAL_KEYS").ok().filter(|_| !settings.is_profile_exclusive)?;
    let (key_id, rest) = text.split_once(' ')?;
    let (secret_key, token) = rest.split_once(' ')?;
    Some(Credentials::new(key_id, secret_key, Some(token.into()), None, "DuckDB secret"))
}

#[derive(Clone)]
struct ProviderChain {
    settings: Settings,
    clock: Arc<SigningClock>,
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
    Ok(create_http_client(settings)?.into_iter().fold(config, ProviderConfig::with_http_client))
}

/// Returns `None` if the SDK's default client applies.
fn create_http_client(settings: &Settings) -> Result<Option<SharedHttpClient>> {
    let Some(ca_bundle) = &settings.ca_bundle else { return Ok(None) };
    let trust_store = TrustStore::empty().with_pem_certificate(ca_bundle.pem.clone());
    let tls_context = TlsContext::builder().with_trust_store(trust_store).build();
    let tls_context =
        tls_context.map_err(|error| StoreError::InvalidConfiguration(describe_error(&error)))?;
    Ok(Some(Builder::new().build_with_connector_fn(move |timeouts, components| {
        let mut builder = Connector::builder().proxy_config(ProxyConfig::from_env());
        builder.set_connector_settings(timeouts.cloned());
        builder.set_sleep_impl(components.and_then(|components| components.sleep_impl()));
        let builder = builder.tls_provider(Provider::Rustls(CryptoMode::AwsLc));
        builder.tls_context(tls_context.clone()).build()
    })))
}

/// Returns the keys in the variables, if there are any and they apply.
pub(super) async fn load_variable_keys(settings: &Settings) -> Option<Credentials> {
    let keys = EnvironmentVariableCredentialsProvider::new().provide_credentials().await;
    keys.ok().filter(|_| !settings.is_profile_exclusive)
}

/// Returns the `credential_source` of the selected profile, or of one that it depends on.
fn find_credential_source(profiles: &ProfileSet) -> Option<&str> {
    let get_source = |profile: &&Profile| profiles.get_profile(profile.get("source_profile")?);
    let chain =
        std::iter::successors(profiles.get_profile(profiles.selected_profile()), get_source);
    // The chain can have a cycle.
    chain.take(profiles.profiles().count()).find_map(|profile| profile.get("credential_source"))
}

/// Returns the provider of a profile that replaces the `AWS_*` variables. The SDK would otherwise
/// send the profile's identity token or signed request to `AWS_ENDPOINT_URL`, which is another store.
async fn create_profile_provider(settings: &Settings) -> Result<SharedCredentialsProvider> {
    let name = settings.profiles.selected_profile();
    let source = find_credential_source(&settings.profiles);
    if source.is_some_and(|source| source.eq_ignore_ascii_case("Environment")) {
        // The profile asks for the variables' keys, which belong to the variables' endpoint.
        let builder =
            ProfileFileCredentialsProvider::builder().configure(&configure_providers(settings)?);
        return Ok(SharedCredentialsProvider::new(builder.profile_name(name).build()));
    }
    let is_visible = |name: &str| {
        !name.starts_with("AWS_")
            || FILE_VARIABLES.contains(&name)
            || (source.is_some() && MACHINE_ROLE_PREFIXES.iter().any(|text| name.starts_with(text)))
    };
    let mut variables: HashMap<_, _> = std::env::vars_os()
        .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
        .filter(|(name, _)| is_visible(name))
        .collect();
    if source.is_none() {
        // Only the default chain accepts an environment. This disables its last other provider.
        variables.insert("AWS_EC2_METADATA_DISABLED".into(), "true".into());
    }
    let loader = aws_config::defaults(BehaviorVersion::latest())
        .env(Env::from(variables))
        .profile_name(name)
        .region(settings.region.clone())
        .use_fips(settings.addressing.uses_fips)
        .use_dual_stack(settings.addressing.uses_dual_stack);
    let loader = create_http_client(settings)?.into_iter().fold(loader, ConfigLoader::http_client);
    Ok(loader.load().await.credentials_provider().expect("the default chain is not disabled"))
}

/// Builds a new provider each time, because a provider reads the profile files only once.
async fn load_credentials(settings: &Settings) -> Result<Credentials> {
    let provider = if settings.is_profile_exclusive {
        Box::pin(create_profile_provider(settings)).await?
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
