//! The search for Application Default Credentials, and the identity that follows from them.

use std::env;
use std::path::{PathBuf, absolute};
use std::time::Duration;

use http::Request;
use object_store::client::HttpClient;
use tokio::time::{Instant, timeout};

use super::credential_file::CredentialFile;
use super::get_variable;
use super::token_service::{AccessToken, TokenError, TokenResult, send_request};
use crate::connection::identify_file;
use crate::remote::credential_cache::{CredentialSource, LOAD_TIMEOUT};
use crate::remote::describe_route;
use crate::{AccessIdentity, Result, StoreError};

const DEFAULT_METADATA_HOST: &str = "metadata.google.internal";
const METADATA_TOKEN_PATH: &str = "/computeMetadata/v1/instance/service-accounts/default/token";
/// A service account's key in Base64 has about 3,000 bytes, and must not be quoted as a path.
const MAX_PATH_BYTES: usize = 1024;
const MISSING_CREDENTIALS: &str = "missing credentials: set GOOGLE_APPLICATION_CREDENTIALS, or run \
                                   `gcloud auth application-default login`";

/// Where the access tokens of a process come from.
pub(super) enum TokenOrigin {
    /// One token, which is never renewed.
    Static(String),
    /// The absolute path of a [`CredentialFile`], which is read again for each token.
    File(PathBuf),
    /// The host of the metadata server of Compute Engine, GKE or Cloud Run.
    MetadataServer(String),
}

fn find_login_file() -> Option<PathBuf> {
    let directory = get_variable("CLOUDSDK_CONFIG").map(PathBuf::from);
    let directory = directory.or_else(|| Some(env::home_dir()?.join(".config/gcloud")))?;
    Some(directory.join("application_default_credentials.json")).filter(|path| path.exists())
}

impl TokenOrigin {
    /// Returns the first origin that the environment provides.
    pub fn find_default() -> Result<Self> {
        if let Some(token) = get_variable("CLOUDSDK_AUTH_ACCESS_TOKEN") {
            return Ok(Self::Static(token));
        }
        let path = get_variable("GOOGLE_APPLICATION_CREDENTIALS");
        // The errors about the file quote its path.
        let is_content = |text: &String| text.contains(['{', '\n']) || text.len() > MAX_PATH_BYTES;
        if path.as_ref().is_some_and(is_content) {
            return Err(StoreError::InvalidConfiguration(
                "GOOGLE_APPLICATION_CREDENTIALS must be the path of a file, and not its content"
                    .into(),
            ));
        }
        if let Some(path) = path.map(PathBuf::from).or_else(find_login_file) {
            return Ok(Self::File(absolute(&path).unwrap_or(path)));
        }
        if get_variable("NO_GCE_CHECK").is_some_and(|value| value.eq_ignore_ascii_case("true")) {
            return Err(StoreError::InvalidConfiguration(MISSING_CREDENTIALS.into()));
        }
        let host = get_variable("GCE_METADATA_HOST");
        Ok(Self::MetadataServer(host.unwrap_or_else(|| DEFAULT_METADATA_HOST.into())))
    }

    /// A daemon renews tokens only from its own origin, so that is part of the identity.
    pub fn resolve_identity(&self, endpoint: &str) -> AccessIdentity {
        let (origin, secret) = match self {
            Self::Static(token) => ("static".to_owned(), token.clone()),
            Self::File(path) => {
                let file = CredentialFile::read(path).ok();
                let subject_path = file.as_ref().and_then(CredentialFile::get_subject_token_path);
                let subject_file =
                    subject_path.and_then(|path| identify_file(&absolute(path).ok()?));
                let content = std::fs::read_to_string(path).unwrap_or_default();
                (format!("{:?}", (identify_file(path), subject_file)), content)
            }
            Self::MetadataServer(host) => {
                (describe_route(&format!("http://{host}")), String::new())
            }
        };
        let public = format!("{:?}", (describe_route(endpoint), origin));
        AccessIdentity { public, secret, is_static: matches!(self, Self::Static(_)) }
    }
}

pub(super) struct TokenSource {
    pub origin: TokenOrigin,
    pub http: HttpClient,
}

impl TokenSource {
    async fn fetch_token(&self) -> TokenResult<AccessToken> {
        match &self.origin {
            TokenOrigin::Static(token) => AccessToken::new(token, None),
            TokenOrigin::File(path) => CredentialFile::read(path)?.fetch_token(&self.http).await,
            TokenOrigin::MetadataServer(host) => {
                let request = Request::get(format!("http://{host}{METADATA_TOKEN_PATH}"))
                    .header("Metadata-Flavor", "Google");
                AccessToken::parse_reply(&send_request(&self.http, request, String::new()).await?)
            }
        }
    }
}

impl CredentialSource<AccessToken> for TokenSource {
    async fn load_credentials(&self) -> Result<AccessToken> {
        let result = timeout(LOAD_TIMEOUT, self.fetch_token()).await.unwrap_or_else(|_| {
            Err(TokenError::Failed(format!("no access token was issued within {LOAD_TIMEOUT:?}")))
        });
        // A daemon that restarts retries `Rejected`, as it must while a metadata server restarts.
        result.map_err(|error| match (&self.origin, error) {
            (TokenOrigin::MetadataServer(_), TokenError::Unreachable(cause)) => {
                StoreError::Rejected(format!("{MISSING_CREDENTIALS}: {cause}").into())
            }
            (_, error) => {
                StoreError::Rejected(format!("cannot load the credentials: {error}").into())
            }
        })
    }

    fn get_remaining_lifetime(&self, token: &AccessToken) -> Option<Duration> {
        Some(token.expires_at?.saturating_duration_since(Instant::now()))
    }
}
