//! Applies a DuckDB secret, from `CREATE SECRET`, to the environment of a daemon.
//!
//! As in DuckDB, a parameter that the secret lacks comes from the environment. A parameter that
//! pailfs cannot honour refuses the attachment. No error quotes a value.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};

use pailfs_client::{DaemonCommand, Error, ErrorKind, Result};
use pailfs_url::{Scheme, VolumeUrl};

/// Holds the parameters that the statement gave to a provider, for a secret with `REFRESH`.
const REFRESH_PREFIX: &str = "refresh_info.";
/// These have no effect on the store that is reached, or on the rights.
const NEUTRAL_PARAMETERS: [&str; 6] = [
    "url_style",
    "url_compatibility_mode",
    "refresh",
    "validation",
    "account_id",
    // The `aws` extension adds this to a secret with the provider `credential_chain`.
    "expiration_epoch_ms",
];
const APPLIED_PARAMETERS: [&str; 7] =
    ["key_id", "secret", "session_token", "region", "endpoint", "use_ssl", "profile"];
/// Google Cloud Storage has no regions in its requests.
const GCS_PARAMETERS: [&str; 4] = ["bearer_token", "endpoint", "use_ssl", "region"];
/// The `aws` extension stores this endpoint for a secret that names none.
const GLOBAL_ENDPOINT: &str = "s3.amazonaws.com";

type Environment = BTreeMap<OsString, OsString>;

/// The secret whose scope is the best match for a volume.
pub struct Secret {
    /// The name in `CREATE SECRET`.
    pub name: String,
    /// `config` or `credential_chain`.
    pub provider: String,
    /// The values by lowercase name. A field of a struct is named `struct.field`.
    pub parameters: BTreeMap<String, String>,
}

/// Fails if the parameter `name` has an effect, and is not among `applied_names`.
fn check_parameter(
    name: &str,
    value: &str,
    applied_names: &[&str],
) -> std::result::Result<(), String> {
    let is_known = applied_names.contains(&name) || NEUTRAL_PARAMETERS.contains(&name);
    let default_value = if name == "verify_ssl" { "true" } else { "false" };
    if !is_known && !value.is_empty() && value != default_value {
        return Err(format!("pailfs does not support {}", name.to_uppercase()));
    }
    Ok(())
}

impl Secret {
    /// Makes `command` use this secret, or fails with its name.
    pub fn apply_to(&self, command: &mut DaemonCommand) -> Result<()> {
        let profile =
            command.environment.get(OsStr::new(pailfs_client::protocol::PROFILE_VARIABLE));
        // A mount's recovery uses the mount's connection to the store, and a profile has its own keys.
        if command.socket.is_some() || profile.is_some_and(|name| !name.is_empty()) {
            return Ok(());
        }
        let result = match command.url.parse::<VolumeUrl>().map(|url| url.scheme) {
            Ok(Scheme::Gcs) => self.set_gcs_variables(&mut command.environment),
            _ => self.set_variables(&mut command.environment),
        };
        result.map_err(|cause| {
            let message = format!(
                "the secret '{}' matches {}, but {cause}; change it, drop it, or narrow its SCOPE",
                self.name, command.url
            );
            Error::new(ErrorKind::InvalidArgument, message)
        })
    }

    fn get_value(&self, name: &str) -> Option<&str> {
        self.parameters.get(name).map(|value| value.trim()).filter(|value| !value.is_empty())
    }

    fn set_variables(&self, environment: &mut Environment) -> std::result::Result<(), String> {
        if !matches!(&*self.provider, "config" | "credential_chain") {
            return Err(format!("pailfs does not support PROVIDER {}", self.provider));
        }
        // Temporary keys from a provider expire, so the daemon must ask the provider itself.
        let chain_token = self.get_value("session_token").filter(|_| self.provider != "config");
        let is_renewed = chain_token.is_some()
            && self.parameters.keys().any(|name| name.starts_with(REFRESH_PREFIX));
        for (name, value) in &self.parameters {
            let name = match name.strip_prefix(REFRESH_PREFIX) {
                Some(_) if !is_renewed => continue,
                field => field.unwrap_or(name),
            };
            check_parameter(name, value, &APPLIED_PARAMETERS)?;
        }
        let has_other_endpoint = self.has_other_endpoint(environment);
        let mut set_variable = |name: &str, value: Option<&str>| match value {
            Some(value) => environment.insert(name.into(), value.into()),
            None => environment.remove(OsStr::new(name)),
        };
        let profile = self.get_value("refresh_info.profile").filter(|_| is_renewed);
        let (key_id, secret_key) = (self.get_value("key_id"), self.get_value("secret"));
        if key_id.is_some() != secret_key.is_some() {
            return Err("it has only one of KEY_ID and SECRET".into());
        } else if profile.is_some() {
            // The variables would take precedence over the profile.
            set_variable("AWS_ACCESS_KEY_ID", None);
            set_variable("AWS_PROFILE", profile);
        } else if let (Some(key_id), Some(secret_key), Some(token)) =
            (key_id, secret_key, chain_token)
            && !is_renewed
            && !has_other_endpoint
        {
            // Such a secret does not record its PROFILE or CHAIN, so its keys apply while they are valid.
            set_variable("PAILFS_INITIAL_KEYS", Some(&format!("{key_id} {secret_key} {token}")));
        } else if key_id.is_some() && !is_renewed {
            set_variable("AWS_ACCESS_KEY_ID", key_id);
            set_variable("AWS_SECRET_ACCESS_KEY", secret_key);
            set_variable("AWS_SESSION_TOKEN", self.get_value("session_token"));
        }
        if let Some(region) = self.get_value("region") {
            set_variable("AWS_REGION", Some(region));
        }
        if let Some(endpoint) = self.format_endpoint() {
            set_variable("AWS_ENDPOINT_URL_S3", Some(&endpoint));
            set_variable("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", None);
        }
        Ok(())
    }

    /// Whether the secret selects another endpoint than `environment`, whose credentials must not be
    /// sent there. The daemon checks the profile's endpoint.
    fn has_other_endpoint(&self, environment: &Environment) -> bool {
        let Some(endpoint) = self.format_endpoint() else { return false };
        let endpoint = endpoint.trim_end_matches('/');
        let get_variable = |name| Some(environment.get(OsStr::new(name))?.to_string_lossy());
        let is_ignored = get_variable("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS")
            .is_some_and(|text| text.trim().eq_ignore_ascii_case("true"));
        let configured = get_variable("AWS_ENDPOINT_URL_S3").or(get_variable("AWS_ENDPOINT_URL"));
        if let Some(configured) = configured.filter(|_| !is_ignored) {
            return configured.trim().trim_end_matches('/') != endpoint;
        }
        let region = self.get_value("region").unwrap_or("us-east-1");
        endpoint != format!("https://{GLOBAL_ENDPOINT}")
            && endpoint != format!("https://s3.{region}.amazonaws.com")
    }

    fn set_gcs_variables(&self, environment: &mut Environment) -> std::result::Result<(), String> {
        if self.provider != "config" || self.get_value("key_id").is_some() {
            return Err("pailfs takes only a BEARER_TOKEN for gs://, and no HMAC key".into());
        }
        for (name, value) in &self.parameters {
            check_parameter(name, value, &GCS_PARAMETERS)?;
        }
        if let Some(token) = self.get_value("bearer_token") {
            environment.insert("CLOUDSDK_AUTH_ACCESS_TOKEN".into(), token.into());
        }
        // A token must not be sent to the default endpoint of another service.
        if self.get_value("endpoint") != Some(GLOBAL_ENDPOINT)
            && let Some(endpoint) = self.format_endpoint()
        {
            environment.insert("GOOGLE_BASE_URL".into(), endpoint.into());
        }
        Ok(())
    }

    fn format_endpoint(&self) -> Option<String> {
        let scheme = if self.get_value("use_ssl") == Some("false") { "http" } else { "https" };
        Some(match (self.get_value("endpoint")?, self.get_value("region")) {
            (GLOBAL_ENDPOINT, Some(region)) => format!("{scheme}://s3.{region}.amazonaws.com"),
            (endpoint, _) if endpoint.contains("://") => endpoint.to_owned(),
            (endpoint, _) => format!("{scheme}://{endpoint}"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHAIN_KEYS: &str = "key_id=k secret=s session_token=t refresh_info.refresh=auto";

    fn create_secret(provider: &str, parameters: &str) -> Secret {
        let pairs = parameters.split(' ').filter_map(|pair| pair.split_once('='));
        let parameters = pairs.map(|(name, value)| (name.into(), value.into())).collect();
        Secret { name: "s".into(), provider: provider.into(), parameters }
    }

    /// Returns the variables after a secret with `parameters`, or the cause of its refusal.
    fn apply_secret(provider: &str, parameters: &str) -> String {
        let secret = create_secret(provider, parameters);
        let mut environment = Environment::from([("AWS_SESSION_TOKEN".into(), "old".into())]);
        secret.set_variables(&mut environment).err().unwrap_or(format!("{environment:?}"))
    }

    #[test]
    fn keys_replace_the_session_token_of_the_environment() {
        assert_eq!(
            apply_secret("config", "key_id=k secret=s requester_pays=false"),
            r#"{"AWS_ACCESS_KEY_ID": "k", "AWS_SECRET_ACCESS_KEY": "s"}"#
        );
    }

    #[test]
    fn gcs_takes_a_bearer_token_and_refuses_an_hmac_key() {
        let apply_gcs_secret = |parameters| {
            let mut environment = Environment::new();
            let result = create_secret("config", parameters).set_gcs_variables(&mut environment);
            result.err().unwrap_or(format!("{environment:?}"))
        };
        assert_eq!(
            apply_gcs_secret("bearer_token=t endpoint=host:1 use_ssl=false url_style=path"),
            r#"{"CLOUDSDK_AUTH_ACCESS_TOKEN": "t", "GOOGLE_BASE_URL": "http://host:1"}"#
        );
        assert_eq!(apply_gcs_secret("endpoint=s3.amazonaws.com"), "{}");
        assert!(apply_gcs_secret("key_id=k secret=s").contains("no HMAC key"));
    }

    #[test]
    fn global_endpoint_becomes_regional() {
        let variables = apply_secret("config", "endpoint=s3.amazonaws.com region=eu-west-1");
        assert!(variables.contains("https://s3.eu-west-1.amazonaws.com"), "{variables}");
    }

    #[test]
    fn the_expiration_that_a_chain_stores_is_accepted() {
        assert_eq!(
            apply_secret("credential_chain", "key_id=k secret=s expiration_epoch_ms=1"),
            r#"{"AWS_ACCESS_KEY_ID": "k", "AWS_SECRET_ACCESS_KEY": "s"}"#
        );
    }

    #[test]
    fn temporary_keys_of_a_chain_without_refresh_leave_the_providers_in_place() {
        assert_eq!(
            apply_secret("credential_chain", "key_id=k secret=s session_token=t"),
            r#"{"AWS_SESSION_TOKEN": "old", "PAILFS_INITIAL_KEYS": "k s t"}"#
        );
    }

    #[test]
    fn providers_replace_a_chains_keys_only_for_the_endpoint_of_the_environment() {
        for (variables, endpoint, is_replaced) in [
            (&[][..], "s3.amazonaws.com", true),
            (&[], "s3.amazonaws.com region=eu-west-1", true),
            (&[], "s3.amazonaws.com use_ssl=false", false),
            (&[], "other", false),
            (&[("AWS_ENDPOINT_URL", "https://own/")], "own", true),
            (&[("AWS_ENDPOINT_URL", "https://own")], "s3.amazonaws.com", false),
            (
                &[("AWS_ENDPOINT_URL", "https://a"), ("AWS_ENDPOINT_URL_S3", "https://b")],
                "a",
                false,
            ),
        ] {
            let parameters = format!("key_id=k secret=s session_token=t endpoint={endpoint}");
            let mut environment =
                variables.iter().map(|&(name, value)| (name.into(), value.into())).collect();
            create_secret("credential_chain", &parameters).set_variables(&mut environment).unwrap();
            let has_initial_keys = environment.contains_key(OsStr::new("PAILFS_INITIAL_KEYS"));
            assert_eq!(has_initial_keys, is_replaced, "{endpoint} with {variables:?}");
        }
    }

    #[test]
    fn temporary_keys_of_a_chain_are_loaded_by_the_daemon() {
        assert_eq!(
            apply_secret("credential_chain", &format!("{CHAIN_KEYS} refresh_info.profile=p")),
            r#"{"AWS_PROFILE": "p", "AWS_SESSION_TOKEN": "old"}"#
        );
        assert_eq!(
            apply_secret("credential_chain", &format!("{CHAIN_KEYS} refresh_info.chain=sso")),
            "pailfs does not support CHAIN"
        );
    }
}
