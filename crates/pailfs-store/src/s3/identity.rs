//! What two processes must have in common to reach the same store with the same rights.

use std::env;

use aws_credential_types::Credentials;

use super::settings::Settings;

/// One host name can mean a different server in each container of a network namespace.
const RESOLVER_FILES: [&str; 2] = ["/etc/hosts", "/etc/resolv.conf"];
/// The variables that select the role for which a provider issues temporary keys.
const ROLE_VARIABLES: [&str; 6] = [
    "AWS_ROLE_ARN",
    "AWS_ENDPOINT_URL_STS",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_EC2_METADATA_DISABLED",
    "AWS_EC2_METADATA_SERVICE_ENDPOINT",
];
/// The profile properties that do the same.
const ROLE_PROPERTIES: [&str; 4] =
    ["role_arn", "sso_account_id", "sso_role_name", "credential_process"];

/// The resolved configuration of a backend. The fields are only to be compared or hashed.
pub struct AccessIdentity {
    /// The store's endpoint and region, the route to it, and the key id or the role.
    pub public: String,
    /// The secrets that complete `public`.
    pub secret: String,
}

impl AccessIdentity {
    pub(super) fn new(settings: &Settings, credentials: &Credentials) -> Self {
        let Settings { endpoint, region, sends_checksum, .. } = settings;
        let proxy = super::connector::find_proxy_uri(endpoint);
        let resolver = RESOLVER_FILES.map(|path| std::fs::read(path).ok());
        let store = (endpoint, region, sends_checksum, proxy, resolver);
        if credentials.expiry().is_none() {
            let secret = (credentials.secret_access_key(), credentials.session_token());
            let public = (store, credentials.access_key_id());
            return Self { public: format!("{public:?}"), secret: format!("{secret:?}") };
        }
        // Each process gets other temporary keys for one role, and a daemon renews its own.
        let variables = ROLE_VARIABLES.map(env::var_os);
        let properties = ROLE_PROPERTIES.map(|name| settings.profiles.get(name));
        let public = (store, variables, properties, credentials.account_id());
        let token_path = env::var_os("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE");
        let secret = (
            env::var_os("AWS_CONTAINER_AUTHORIZATION_TOKEN"),
            token_path.and_then(|path| std::fs::read(path).ok()),
        );
        Self { public: format!("{public:?}"), secret: format!("{secret:?}") }
    }
}
