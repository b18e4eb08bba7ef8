//! The HTTP layer below `object_store`, which signs each request with Signature Version 4.
//!
//! `object_store`'s own signer always uses the machine's wall clock.

use std::fmt;
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use aws_config::Region;
use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings,
    UriPathNormalizationMode, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use http::{HeaderMap, StatusCode, header};
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

use super::classify::parse_error_code;
use super::clock::SigningClock;
use super::credentials::CredentialCache;
use super::settings::Settings;
use crate::{Result, StoreError};

type BoxError = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct SigningService {
    transport: HttpClient,
    region: Region,
    signs_body: bool,
    clock: Arc<SigningClock>,
    credentials: CredentialCache,
}

impl SigningService {
    pub async fn new(transport: HttpClient, settings: &Settings) -> Result<Self> {
        let region = settings.region.clone();
        let clock = Arc::new(SigningClock::default());
        let credentials = CredentialCache::load(region.clone(), clock.clone()).await?;
        Ok(Self { transport, region, signs_body: !settings.sends_checksum, clock, credentials })
    }

    pub fn get_credentials(&self) -> Credentials {
        self.credentials.get_credentials()
    }

    async fn sign_request(&self, request: &mut HttpRequest) -> std::result::Result<(), BoxError> {
        // SHA-256 would be the largest CPU cost of an upload. Either it or the signed checksum
        // header lets the store reject a body that was damaged in transit.
        let signed_body = match self.signs_body {
            true => Some(request.body().clone().collect().await?.to_bytes()),
            false => None,
        };
        let mut settings = SigningSettings::default();
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        let credentials = self.credentials.get_credentials();
        // The signer panics on a value that is invalid in a header.
        for value in [credentials.access_key_id(), credentials.session_token().unwrap_or("")] {
            if !value.bytes().all(|byte| byte.is_ascii_graphic()) {
                let message = "invalid credentials: the access key id or the session token \
                               contains whitespace or a character that is not ASCII";
                return Err(StoreError::Rejected(message.into()).into());
            }
        }
        let identity = credentials.into();
        let parameters = SigningParams::builder()
            .identity(&identity)
            .region(self.region.as_ref())
            .name("s3")
            .time(self.clock.get_time())
            .settings(settings)
            .build()?;
        let headers = request.headers().iter();
        let headers =
            headers.filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?)));
        let body =
            signed_body.as_deref().map_or(SignableBody::UnsignedPayload, SignableBody::Bytes);
        let uri = request.uri().to_string();
        let signable = SignableRequest::new(request.method().as_str(), uri, headers, body)?;
        let (instructions, _) = sign(signable, &parameters.into())?.into_parts();
        instructions.apply_to_request_http1x(request);
        Ok(())
    }

    /// Returns the reply, and the store's time if it refused the time of the signature.
    async fn send_signed(
        &self,
        mut request: HttpRequest,
    ) -> std::result::Result<(HttpResponse, Option<SystemTime>), HttpError> {
        self.sign_request(&mut request)
            .await
            .map_err(|error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error))?;
        let reply = self.transport.execute(request).await?;
        if !matches!(reply.status().as_u16(), 301 | 400 | 401 | 403) {
            return Ok((reply, None));
        }
        let (parts, body) = reply.into_parts();
        let body = body.bytes().await?;
        let mut store_time = None;
        match parse_error_code(&String::from_utf8_lossy(&body)) {
            "RequestTimeTooSkewed" => store_time = parse_date(&parts.headers),
            "PermanentRedirect" | "AuthorizationHeaderMalformed" => {
                self.check_region(&parts.headers)?;
            }
            "ExpiredToken" | "InvalidToken" | "TokenRefreshRequired" => {
                self.credentials.report_rejection();
            }
            _ if matches!(parts.status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {
                self.credentials.report_rejection();
            }
            _ => {}
        }
        Ok((HttpResponse::from_parts(parts, body.into()), store_time))
    }

    /// Fails with the bucket's region if `headers` name one. `object_store` discards them.
    fn check_region(&self, headers: &HeaderMap) -> std::result::Result<(), HttpError> {
        match headers.get("x-amz-bucket-region").and_then(|value| value.to_str().ok()) {
            Some(region) if region != self.region.as_ref() => {
                let message = format!(
                    "the bucket is in region {region}, not {}; set AWS_REGION={region}",
                    self.region
                );
                Err(HttpError::new(HttpErrorKind::InvalidRequest, StoreError::Rejected(message)))
            }
            _ => Ok(()),
        }
    }
}

fn parse_date(headers: &HeaderMap) -> Option<SystemTime> {
    httpdate::parse_http_date(headers.get(header::DATE)?.to_str().ok()?).ok()
}

#[async_trait]
impl HttpService for SigningService {
    /// Resends a request that was refused for its time. The store did not apply it, so the call
    /// is still one attempt.
    async fn call(&self, request: HttpRequest) -> std::result::Result<HttpResponse, HttpError> {
        match self.send_signed(request.clone()).await? {
            (reply, None) => Ok(reply),
            (_, Some(store_time)) => {
                tracing::info!("the store's clock differs from this machine's; using the store's");
                self.clock.set_time(store_time);
                Ok(self.send_signed(request).await?.0)
            }
        }
    }
}

impl fmt::Debug for SigningService {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SigningService").finish_non_exhaustive()
    }
}
