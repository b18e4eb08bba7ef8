//! The client for Azure Blob Storage.

use std::collections::BTreeMap;
use std::env;
use std::sync::Arc;

use async_trait::async_trait;
use object_store::ObjectStore;
use object_store::azure::{AzureConfigKey, MicrosoftAzure, MicrosoftAzureBuilder};
use object_store::client::HttpClient;

use crate::azure_checksums::ChecksumService;
use crate::azure_credentials::CachedCredentials;
use crate::azure_listing::BlobLister;
use crate::remote::{
    RemoteBackend, RemoteClient, SharedConnector, Transport, create_single_attempt_config,
    describe_route, parse_endpoint,
};
use crate::{AccessIdentity, ListCursor, ListPage, Result, StoreConnection, StoreError, VolumeUrl};

/// The Azure CLI's variables and the fields of its connection string, which `object_store` knows
/// under other names.
const CLI_SETTINGS: [(&str, &str, AzureConfigKey); 4] = [
    ("AZURE_STORAGE_ACCOUNT", "AccountName", AzureConfigKey::AccountName),
    ("AZURE_STORAGE_KEY", "AccountKey", AzureConfigKey::AccessKey),
    ("AZURE_STORAGE_SAS_TOKEN", "SharedAccessSignature", AzureConfigKey::SasKey),
    ("AZURE_STORAGE_SERVICE_ENDPOINT", "BlobEndpoint", AzureConfigKey::Endpoint),
];
/// Besides `AZURE_*`, these select the credentials: a managed identity, and the CLI's login.
const IDENTITY_VARIABLES: [&str; 3] = ["IDENTITY_ENDPOINT", "IDENTITY_HEADER", "HOME"];

struct Client {
    objects: MicrosoftAzure,
    lister: BlobLister,
    endpoint: String,
}

/// Configures a client for `url` from the `AZURE_*` variables.
pub(crate) fn connect_container(url: &VolumeUrl) -> Result<StoreConnection> {
    let connection_string = env::var("AZURE_STORAGE_CONNECTION_STRING").unwrap_or_default();
    let fields: BTreeMap<_, _> =
        connection_string.split(';').filter_map(|field| field.trim().split_once('=')).collect();
    let find_field = |name| fields.get(name).copied().filter(|value| !value.is_empty());
    let mut builder = MicrosoftAzureBuilder::from_env();
    for (variable, field, key) in CLI_SETTINGS {
        let value = find_field(field).map(ToString::to_string).or(env::var(variable).ok());
        if let Some(value) = value.filter(|value| !value.is_empty()) {
            builder = builder.with_config(key, value);
        }
    }
    let mut endpoint = builder.get_config_value(&AzureConfigKey::Endpoint);
    let mut has_signature_field = find_field("SharedAccessSignature").is_some();
    // The portal's "Blob service SAS URL" is an endpoint with its token.
    if let Some((url, token)) = endpoint.clone().as_deref().and_then(|text| text.split_once('?')) {
        endpoint = Some(url.to_owned());
        let is_field = !has_signature_field && find_field("BlobEndpoint").is_some();
        has_signature_field |= is_field;
        if is_field || !has_setting(&builder, AzureConfigKey::SasKey) {
            builder = builder.with_config(AzureConfigKey::SasKey, token);
        }
    }
    let has_key_field = find_field("AccountKey").is_some();
    if let Some(kind) = choose_credential_type(&builder, has_key_field, has_signature_field) {
        builder = builder.with_config(AzureConfigKey::CredentialType, kind);
    }
    let endpoint = match (endpoint, builder.get_config_value(&AzureConfigKey::AccountName)) {
        (Some(endpoint), Some(_)) => endpoint,
        (None, Some(account)) => {
            let suffix = fields.get("EndpointSuffix").unwrap_or(&"core.windows.net");
            format!("https://{account}.blob.{suffix}")
        }
        (Some(endpoint), None) if builder.get_config_value(&AzureConfigKey::SasKey).is_some() => {
            // The builder requires a name, which only the signatures of an account key contain.
            builder = builder.with_account("");
            endpoint
        }
        (_, None) => {
            return Err(StoreError::InvalidConfiguration(format!(
                "{url} needs a storage account: set AZURE_STORAGE_ACCOUNT, or AccountName in \
                 AZURE_STORAGE_CONNECTION_STRING"
            )));
        }
    };
    parse_endpoint("BlobEndpoint, AZURE_STORAGE_SERVICE_ENDPOINT or account name", &endpoint)?;
    let transport = HttpClient::new(Transport::new(&endpoint, None)?);
    let account = builder.get_config_value(&AzureConfigKey::AccountName).unwrap_or_default();
    let builder = builder.with_endpoint(endpoint.clone()).with_container_name(&url.bucket);
    let credentials = CachedCredentials::new(builder.clone(), transport)?;
    let http = HttpClient::new(ChecksumService {
        credentials: credentials.clone(),
        account: account.clone(),
    });
    let objects = builder
        .with_credentials(Arc::new(credentials))
        .with_http_connector(SharedConnector(http.clone()))
        .with_retry(create_single_attempt_config())
        .build()
        .map_err(|error| StoreError::InvalidConfiguration(error.to_string()))?;
    let lister = BlobLister { http, credentials: objects.credentials().clone(), account };
    let identity = resolve_identity(&endpoint);
    let client = Arc::new(Client { objects, lister, endpoint });
    Ok(StoreConnection::new(url, identity, move |url| {
        Arc::new(RemoteBackend::new(client.clone(), url))
    }))
}

fn has_setting(builder: &MicrosoftAzureBuilder, key: AzureConfigKey) -> bool {
    builder.get_config_value(&key).is_some_and(|value| !value.is_empty())
}

/// Prefers the credential of the connection string, and then that of a storage variable. `object_store`
/// would prefer an identity to a signature, although the process can have one for another service.
fn choose_credential_type(
    builder: &MicrosoftAzureBuilder,
    has_key_field: bool,
    has_signature_field: bool,
) -> Option<&'static str> {
    let is_set = |key| has_setting(builder, key);
    let has_only_signature = is_set(AzureConfigKey::SasKey)
        && !is_set(AzureConfigKey::AccessKey)
        && !is_set(AzureConfigKey::Token);
    match is_set(AzureConfigKey::CredentialType) {
        true => None,
        false if has_key_field => Some("access_key"),
        false => (has_signature_field || has_only_signature).then_some("sas_token"),
    }
}

fn resolve_identity(endpoint: &str) -> AccessIdentity {
    let is_relevant = |name: &str| name.starts_with("AZURE_") || IDENTITY_VARIABLES.contains(&name);
    let variables: BTreeMap<_, _> =
        env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_relevant)).collect();
    AccessIdentity {
        public: describe_route(endpoint),
        secret: format!("{variables:?}"),
        is_static: false,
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

    async fn list_page(
        &self,
        url: &VolumeUrl,
        prefix: &str,
        cursor: Option<&ListCursor>,
    ) -> Result<ListPage> {
        self.lister.list_page(&self.endpoint, url, prefix, cursor).await
    }
}
