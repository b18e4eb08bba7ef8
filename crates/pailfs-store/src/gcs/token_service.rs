//! Requests for access tokens. No error quotes a token, or free text from a reply.

use std::time::Duration;

use bytes::Bytes;
use http::request::Builder;
use http::{HeaderValue, Request, StatusCode, header};
use object_store::client::HttpClient;
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use url::form_urlencoded;

/// A metadata server can refuse requests for the first seconds of a container.
const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(200), Duration::from_millis(600), Duration::from_millis(1200)];
const MAX_ERROR_CODE_BYTES: usize = 40;

/// An OAuth 2.0 access token.
#[derive(Clone)]
pub(super) struct AccessToken {
    /// The value of `Authorization`.
    pub header: HeaderValue,
    pub expires_at: Option<Instant>,
}

/// Why no token was issued.
#[derive(Debug, thiserror::Error)]
pub(super) enum TokenError {
    /// The token service did not reply.
    #[error("{0}")]
    Unreachable(String),
    #[error("{0}")]
    Failed(String),
}

pub(super) type TokenResult<T> = Result<T, TokenError>;

impl AccessToken {
    pub fn new(token: &str, lifetime: Option<Duration>) -> TokenResult<Self> {
        let is_valid = !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic());
        let header = HeaderValue::try_from(format!("Bearer {token}")).ok().filter(|_| is_valid);
        let mut header = header.ok_or_else(|| {
            let cause = "the access token is empty, or contains whitespace or a character that \
                         is not ASCII";
            TokenError::Failed(cause.into())
        })?;
        header.set_sensitive(true);
        Ok(Self { header, expires_at: lifetime.and_then(|time| Instant::now().checked_add(time)) })
    }

    /// Parses the reply of an OAuth 2.0 token endpoint or of the metadata server.
    pub fn parse_reply(body: &[u8]) -> TokenResult<Self> {
        #[derive(Deserialize)]
        struct Reply {
            access_token: String,
            expires_in: Option<u64>,
        }
        let reply: Reply = serde_json::from_slice(body)
            .map_err(|_| TokenError::Failed("the reply has no valid access_token".into()))?;
        Self::new(&reply.access_token, reply.expires_in.map(Duration::from_secs))
    }
}

/// Returns the OAuth 2.0 error code in `body`, such as `invalid_grant`, or the status name of a
/// Google API.
fn parse_error_code(body: &[u8]) -> Option<String> {
    let reply: serde_json::Value = serde_json::from_slice(body).ok()?;
    let code = reply["error"].as_str().or(reply["error"]["status"].as_str())?;
    let is_name = code.bytes().all(|byte| byte.is_ascii_alphabetic() || byte == b'_');
    (is_name && code.len() <= MAX_ERROR_CODE_BYTES).then(|| format!(" {code}"))
}

/// Sends `request` with `body`, and returns the body of a successful reply. Retries a transient error.
pub(super) async fn send_request(
    http: &HttpClient,
    request: Builder,
    body: String,
) -> TokenResult<Bytes> {
    let request = request.body(body.into());
    let request = request.map_err(|_| TokenError::Failed("a URL or header is invalid".into()))?;
    let host = request.uri().host().unwrap_or_default();
    let mut delays = RETRY_DELAYS.into_iter();
    loop {
        let send = async {
            let reply = http.execute(request.clone()).await?;
            Ok::<_, object_store::client::HttpError>((
                reply.status(),
                reply.into_body().bytes().await?,
            ))
        };
        let (error, is_transient) = match send.await {
            Ok((status, body)) if status.is_success() => return Ok(body),
            Ok((status, body)) => {
                let code = parse_error_code(&body).unwrap_or_default();
                let cause = format!("{host} replied HTTP {}{code}", status.as_u16());
                let is_throttled = status == StatusCode::TOO_MANY_REQUESTS;
                (TokenError::Failed(cause), is_throttled || status.is_server_error())
            }
            Err(error) => {
                let error: &dyn std::error::Error = &error;
                let cause = std::iter::successors(Some(error), |&error| error.source()).last();
                let cause = format!("request to {host} failed: {}", cause.unwrap_or(error));
                (TokenError::Unreachable(cause), true)
            }
        };
        match delays.next().filter(|_| is_transient) {
            Some(delay) => sleep(delay).await,
            None => return Err(error),
        }
    }
}

/// Posts the form `fields` to the OAuth 2.0 token endpoint `url`.
pub(super) async fn request_token(
    http: &HttpClient,
    url: &str,
    fields: &[(&str, &str)],
) -> TokenResult<AccessToken> {
    let form = form_urlencoded::Serializer::new(String::new()).extend_pairs(fields).finish();
    let request =
        Request::post(url).header(header::CONTENT_TYPE, "application/x-www-form-urlencoded");
    AccessToken::parse_reply(&send_request(http, request, form).await?)
}
