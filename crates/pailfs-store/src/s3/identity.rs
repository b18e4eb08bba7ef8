//! What two processes must have in common to reach the same store with the same rights.

use std::env;

use aws_credential_types::Credentials;

use super::credentials::{load_variable_keys, read_initial_keys};
use super::key_source::{CA_BUNDLE_VARIABLES, describe_provider_files, describe_provider_inputs};
use super::settings::Settings;
use crate::AccessIdentity;
use crate::remote::describe_route;

/// The variables that select the role for which a provider issues temporary keys.
const ROLE_VARIABLES: [&str; 6] = [
    "AWS_ROLE_ARN",
    "AWS_ENDPOINT_URL_STS",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_EC2_METADATA_DISABLED",
    "AWS_EC2_METADATA_SERVICE_ENDPOINT",
];
/// The profile properties that select such a role.
const ROLE_PROPERTIES: [&str; 5] =
    ["role_arn", "login_session", "sso_account_id", "sso_role_name", "credential_process"];

pub(super) async fn resolve_identity(
    settings: &Settings,
    credentials: &Credentials,
) -> AccessIdentity {
    let Settings { region, addressing, ca_bundle, sends_checksum, .. } = settings;
    let route = describe_route(&settings.format_endpoint());
    let certificates = ca_bundle.as_ref().map(|bundle| &bundle.pem);
    let store = (route, region, addressing.is_virtual_hosted, certificates, sends_checksum);
    let describe_source =
        || (describe_provider_files(settings), describe_provider_inputs(settings));
    // The providers replace these keys, so both belong to the identity.
    let initial_keys = read_initial_keys(settings);
    let uses_providers = initial_keys.is_some() || load_variable_keys(settings).await.is_none();
    let (files, inputs) = uses_providers.then(describe_source).unzip();
    if credentials.expiry().is_none() && initial_keys.is_none() {
        let secret = (credentials.secret_access_key(), credentials.session_token());
        // The file of a profile's `ca_bundle` is not known before the profile is read.
        let is_static = files.is_none()
            && (ca_bundle.is_none() || env::var_os(CA_BUNDLE_VARIABLES[0]).is_some());
        let public = (store, files, credentials.access_key_id());
        return AccessIdentity {
            public: format!("{public:?}"),
            secret: format!("{secret:?}"),
            is_static,
        };
    }
    // Each process gets other temporary keys for one role, and a daemon renews its own.
    let variables = ROLE_VARIABLES.map(env::var_os);
    let properties = ROLE_PROPERTIES.map(|name| settings.profiles.get(name));
    let initial_key_id = initial_keys.as_ref().map(Credentials::access_key_id);
    let public = (store, files, variables, properties, credentials.account_id(), initial_key_id);
    let token_path = env::var_os("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE");
    let secret = (
        inputs,
        env::var_os("AWS_CONTAINER_AUTHORIZATION_TOKEN"),
        token_path.and_then(|path| std::fs::read(path).ok()),
        initial_keys.as_ref().map(|keys| (keys.secret_access_key(), keys.session_token())),
    );
    AccessIdentity {
        public: format!("{public:?}"),
        secret: format!("{secret:?}"),
        is_static: false,
    }
}
