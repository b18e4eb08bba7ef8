//! The JSON files of Application Default Credentials, and the access tokens that they yield.
//!
//! `object_store` reads two of the four types, and requests a token inside a request to the store.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use http::{Request, header};
use object_store::client::HttpClient;
use object_store::gcp::GoogleCloudStorageBuilder;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::token_service::{AccessToken, TokenError, TokenResult, request_token, send_request};
use crate::remote::SharedConnector;

const SCOPE: &str = "https://www.googleapis.com/auth/cloud-platform";
const DEFAULT_TOKEN_URL: &str = "https://oauth2.googleapis.com/token";
/// The lifetime of a self-signed token, and the default of an impersonated one.
const TOKEN_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum CredentialFile {
    ServiceAccount(ServiceAccountKey),
    /// From `gcloud auth application-default login`.
    AuthorizedUser {
        client_id: String,
        client_secret: String,
        refresh_token: String,
        token_uri: Option<String>,
    },
    /// Workload or workforce identity federation.
    ExternalAccount(ExternalAccount),
    /// From that login with `--impersonate-service-account`.
    ImpersonatedServiceAccount {
        source_credentials: Box<CredentialFile>,
        service_account_impersonation_url: String,
        delegates: Option<Vec<String>>,
    },
}

#[derive(Deserialize, Serialize)]
pub(super) struct ServiceAccountKey {
    client_email: String,
    private_key_id: String,
    private_key: String,
}

#[derive(Deserialize)]
pub(super) struct ExternalAccount {
    audience: String,
    subject_token_type: String,
    token_url: String,
    credential_source: SubjectTokenSource,
    service_account_impersonation_url: Option<String>,
    workforce_pool_user_project: Option<String>,
}

#[derive(Deserialize)]
struct SubjectTokenSource {
    file: Option<PathBuf>,
    url: Option<String>,
    #[serde(default)]
    headers: BTreeMap<String, String>,
    /// Names AWS, whose `url` returns keys and no token.
    environment_id: Option<String>,
    #[serde(default)]
    format: SubjectTokenFormat,
}

#[derive(Default, Deserialize)]
struct SubjectTokenFormat {
    /// Set for a token inside a JSON object.
    subject_token_field_name: Option<String>,
}

fn read_file(path: &Path) -> TokenResult<Vec<u8>> {
    std::fs::read(path)
        .map_err(|error| TokenError::Failed(format!("cannot read {}: {error}", path.display())))
}

impl CredentialFile {
    pub fn read(path: &Path) -> TokenResult<Self> {
        serde_json::from_slice(&read_file(path)?).map_err(|error| {
            // The other messages of `serde` can quote a value.
            let cause = Some(error.to_string()).filter(|text| text.starts_with("missing field"));
            let cause = cause.unwrap_or_else(|| {
                "expected a JSON object of type service_account, authorized_user, \
                 external_account or impersonated_service_account"
                    .into()
            });
            TokenError::Failed(format!("{} is invalid: {cause}", path.display()))
        })
    }

    /// Returns the file that holds the token of an identity provider, if there is one.
    pub fn get_subject_token_path(&self) -> Option<&Path> {
        match self {
            Self::ExternalAccount(account) => account.credential_source.file.as_deref(),
            Self::ImpersonatedServiceAccount { source_credentials, .. } => {
                source_credentials.get_subject_token_path()
            }
            Self::ServiceAccount(_) | Self::AuthorizedUser { .. } => None,
        }
    }

    pub async fn fetch_token(&self, http: &HttpClient) -> TokenResult<AccessToken> {
        match self {
            Self::ServiceAccount(key) => key.sign_token(http).await,
            Self::AuthorizedUser { client_id, client_secret, refresh_token, token_uri } => {
                let fields = [
                    ("grant_type", "refresh_token"),
                    ("client_id", client_id),
                    ("client_secret", client_secret),
                    ("refresh_token", refresh_token),
                ];
                let url = token_uri.as_deref().unwrap_or(DEFAULT_TOKEN_URL);
                request_token(http, url, &fields).await
            }
            Self::ExternalAccount(account) => account.exchange_token(http).await,
            Self::ImpersonatedServiceAccount {
                source_credentials,
                service_account_impersonation_url: url,
                delegates,
            } => {
                let source_token = Box::pin(source_credentials.fetch_token(http)).await?;
                let delegates = delegates.as_deref().unwrap_or_default();
                impersonate_service_account(http, url, source_token, delegates).await
            }
        }
    }
}

impl ServiceAccountKey {
    /// Returns a self-signed JWT, which takes no request.
    async fn sign_token(&self, http: &HttpClient) -> TokenResult<AccessToken> {
        let describe_error =
            |_| TokenError::Failed("private_key is no RSA key in PEM format".into());
        let signer = GoogleCloudStorageBuilder::new()
            .with_bucket_name("unused")
            .with_http_connector(SharedConnector(http.clone()))
            .with_service_account_key(json!(self).to_string())
            .build()
            .map_err(describe_error)?;
        let credential = signer.credentials().get_credential().await.map_err(describe_error)?;
        AccessToken::new(&credential.bearer, Some(TOKEN_LIFETIME))
    }
}

impl ExternalAccount {
    async fn exchange_token(&self, http: &HttpClient) -> TokenResult<AccessToken> {
        let subject_token = self.credential_source.read_token(http).await?;
        let user_project = self.workforce_pool_user_project.as_ref();
        let options = user_project.map(|project| json!({ "userProject": project }).to_string());
        let mut fields = vec![
            ("grant_type", "urn:ietf:params:oauth:grant-type:token-exchange"),
            ("requested_token_type", "urn:ietf:params:oauth:token-type:access_token"),
            ("audience", &self.audience),
            ("scope", SCOPE),
            ("subject_token_type", &self.subject_token_type),
            ("subject_token", &subject_token),
        ];
        fields.extend(options.as_deref().map(|options| ("options", options)));
        let token = request_token(http, &self.token_url, &fields).await?;
        match &self.service_account_impersonation_url {
            Some(url) => impersonate_service_account(http, url, token, &[]).await,
            None => Ok(token),
        }
    }
}

impl SubjectTokenSource {
    async fn read_token(&self, http: &HttpClient) -> TokenResult<String> {
        let content = match (&self.file, &self.url, &self.environment_id) {
            (Some(path), _, None) => read_file(path)?,
            (None, Some(url), None) => {
                let request = (self.headers.iter())
                    .fold(Request::get(url), |request, (name, value)| request.header(name, value));
                send_request(http, request, String::new()).await?.into()
            }
            _ => {
                let cause = "pailfs supports a credential_source with a file or a url, and not \
                             AWS, an executable or a certificate";
                return Err(TokenError::Failed(cause.into()));
            }
        };
        match &self.format.subject_token_field_name {
            Some(name) => parse_text_field(&content, name),
            None => Ok(String::from_utf8_lossy(&content).trim().to_owned()),
        }
    }
}

fn parse_text_field(body: &[u8], name: &str) -> TokenResult<String> {
    let object: Value = serde_json::from_slice(body).unwrap_or_default();
    let text = object[name].as_str().map(str::to_owned);
    text.ok_or_else(|| TokenError::Failed(format!("expected a JSON object with the field {name}")))
}

/// Calls `generateAccessToken` of the IAM Service Account Credentials API at `url`.
async fn impersonate_service_account(
    http: &HttpClient,
    url: &str,
    source_token: AccessToken,
    delegates: &[String],
) -> TokenResult<AccessToken> {
    let lifetime = format!("{}s", TOKEN_LIFETIME.as_secs());
    let body = json!({ "scope": [SCOPE], "delegates": delegates, "lifetime": lifetime });
    let request = Request::post(url)
        .header(header::AUTHORIZATION, source_token.header)
        .header(header::CONTENT_TYPE, "application/json");
    let reply = send_request(http, request, body.to_string()).await?;
    AccessToken::new(&parse_text_field(&reply, "accessToken")?, Some(TOKEN_LIFETIME))
}
