//! The HTTP layer below `object_store`, which addresses each request to the bucket's region, and
//! signs it with Signature Version 4. For a directory bucket it uses the keys of a [`Session`].
//!
//! `object_store`'s own signer always uses the machine's wall clock.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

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
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpService,
};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::clock::SigningClock;
use super::credentials::SigningKeys;
use super::endpoint::{Addressing, parse_region};
use super::session::{Session, SessionCache, parse_credentials};
use super::settings::Settings;
use crate::remote::{classify_status, parse_element};
use crate::{Failure, FailureKind, Result, StoreError, VolumeUrl};

/// A request is sent again at most once for each kind of [`Correction`].
const MAX_CORRECTIONS: usize = 3;
/// How long a refused request waits for the keys that replace the initial ones. It is below the interval of a
/// request's duplicates: an attempt that always has one in flight times out, which is evidence of an outage.
const PROVIDER_TIMEOUT: Duration = Duration::from_secs(1);
/// The error codes for temporary keys that have expired.
const EXPIRY_CODES: [&str; 3] = ["ExpiredToken", "InvalidToken", "TokenRefreshRequired"];

type BoxError = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct SigningService {
    transport: HttpClient,
    /// The URL of the whole bucket.
    bucket_url: VolumeUrl,
    addressing: Addressing,
    /// The path-style URL of the bucket in the configured region, with which each request starts.
    request_prefix: String,
    /// The bucket's region, as far as it is known.
    region: Mutex<Region>,
    signs_body: bool,
    /// `None` unless the bucket is a directory bucket.
    sessions: Option<SessionCache>,
    clock: Arc<SigningClock>,
    credentials: SigningKeys,
}

impl SigningService {
    pub async fn new(transport: HttpClient, settings: &Settings, url: &VolumeUrl) -> Result<Self> {
        let clock = Arc::new(SigningClock::default());
        Ok(Self {
            transport,
            bucket_url: VolumeUrl { prefix: String::new(), ..url.clone() },
            addressing: settings.addressing.clone(),
            request_prefix: format!("{}/{}", settings.format_endpoint(), url.bucket),
            region: Mutex::new(settings.region.clone()),
            signs_body: !settings.sends_checksum,
            sessions: settings.addressing.zone.as_ref().map(|_| SessionCache::default()),
            credentials: SigningKeys::load(settings, clock.clone()).await?,
            clock,
        })
    }

    pub fn get_credentials(&self) -> Credentials {
        self.credentials.get_credentials()
    }

    async fn sign_request(
        &self,
        request: &mut HttpRequest,
        region: &Region,
        session: Option<&Session>,
    ) -> std::result::Result<(), BoxError> {
        let bucket_url = self.addressing.format_bucket_url(region, &self.bucket_url.bucket);
        let uri = request.uri().to_string().replacen(&self.request_prefix, &bucket_url, 1);
        *request.uri_mut() = uri.parse()?;
        // `object_store` adds both checksums to every bulk delete. Directory buckets do not support
        // MD5 everywhere, and the other stores require it.
        if self.sessions.is_some() {
            request.headers_mut().remove("content-md5");
        } else if self.signs_body {
            request.headers_mut().remove("x-amz-checksum-sha256");
        }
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
        settings.session_token_name_override = session.map(|_| "x-amz-s3session-token");
        let credentials =
            session.map_or_else(|| self.get_credentials(), |session| session.credentials.clone());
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
            .region(region.as_ref())
            .name(if self.sessions.is_some() { "s3express" } else { "s3" })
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

    /// Returns the reply, and the correction that it asks for if it is a refusal.
    async fn send_signed(
        &self,
        mut request: HttpRequest,
        session: Option<&Session>,
    ) -> std::result::Result<(HttpResponse, Option<Correction>), HttpError> {
        let region = self.region.lock().clone();
        let uses_initial_keys = session.is_none() && self.credentials.has_initial_keys_in_use();
        self.sign_request(&mut request, &region, session)
            .await
            .map_err(|error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error))?;
        let reply = self.transport.execute(request).await?;
        if !matches!(reply.status().as_u16(), 301 | 307 | 400 | 401 | 403) {
            return Ok((reply, None));
        }
        let (parts, body) = reply.into_parts();
        let body = body.bytes().await?;
        let (text, mut correction) = (String::from_utf8_lossy(&body), None);
        let report_rejection = |is_expired| match session {
            Some(session) => session.report_rejection(is_expired),
            None => self.credentials.report_rejection(),
        };
        match parse_element(&text, "Code") {
            "RequestTimeTooSkewed" => correction = parse_date(&parts.headers).map(Correction::Time),
            "PermanentRedirect"
            | "TemporaryRedirect"
            | "AuthorizationHeaderMalformed"
            | "IllegalLocationConstraintException" => {
                let bucket_region = find_region(&parts.headers, &text);
                if bucket_region.as_ref() == Some(&region) && parts.status.is_redirection() {
                    let error = StoreError::Rejected(format!(
                        "the bucket is in region {region}, which the endpoint does not serve; set \
                         AWS_REGION={region}, and that region's endpoint or none"
                    ).into());
                    return Err(HttpError::new(HttpErrorKind::InvalidRequest, error));
                }
                correction = bucket_region.filter(|new| *new != region).map(Correction::Region);
            }
            // MinIO deletes expired keys.
            code if uses_initial_keys
                && (EXPIRY_CODES.contains(&code) || code == "InvalidAccessKeyId") =>
            {
                correction = Some(Correction::Keys);
            }
            code if EXPIRY_CODES.contains(&code) => report_rejection(true),
            _ if matches!(parts.status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {
                report_rejection(false);
            }
            _ => {}
        }
        Ok((HttpResponse::from_parts(parts, body.into()), correction))
    }

    /// Resends a request that was refused for its time, its region or its initial keys. The store did
    /// not apply it, so the call is still one attempt.
    async fn send_with_corrections(
        &self,
        request: HttpRequest,
        session: Option<&Session>,
    ) -> std::result::Result<HttpResponse, HttpError> {
        for _ in 0..MAX_CORRECTIONS {
            match self.send_signed(request.clone(), session).await? {
                (reply, None) => return Ok(reply),
                (_, Some(Correction::Time(store_time))) => {
                    tracing::info!(
                        "the store's clock differs from this machine's; using the store's"
                    );
                    self.clock.set_time(store_time);
                }
                (_, Some(Correction::Region(region))) => {
                    tracing::info!(%region, "the bucket is in another region; using that one");
                    *self.region.lock() = region;
                }
                (_, Some(Correction::Keys)) => self.replace_initial_keys().await?,
            }
        }
        Ok(self.send_signed(request, session).await?.0)
    }

    /// Fails with a denial of access, which a later outage does not undo.
    async fn replace_initial_keys(&self) -> std::result::Result<(), HttpError> {
        let result = timeout(PROVIDER_TIMEOUT, self.credentials.start_providers()).await.ok();
        let (kind, cause) =
            match result.or_else(|| self.credentials.find_load_error().cloned().map(Err)) {
                Some(Ok(())) => return Ok(()),
                Some(Err(error)) => (FailureKind::AccessDenied, error.to_string()),
                None => (FailureKind::PendingKeys, "their provider has not answered".into()),
            };
        let message = format!("the keys of the DuckDB secret have expired: {cause}");
        let error = StoreError::Rejected(Failure::new(kind, message));
        Err(HttpError::new(HttpErrorKind::InvalidRequest, error))
    }

    /// Names no mode, so the session is read-only only if the credentials allow no other.
    async fn create_session(&self) -> std::result::Result<Credentials, HttpError> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = format!("{}/?session", self.request_prefix)
            .parse()
            .map_err(|error| HttpError::new(HttpErrorKind::InvalidRequest, error))?;
        let (parts, body) = self.send_with_corrections(request, None).await?.into_parts();
        let body = String::from_utf8_lossy(&body.bytes().await?).into_owned();
        if let Some(credentials) = parse_credentials(&body).filter(|_| parts.status.is_success()) {
            return Ok(credentials);
        }
        let (status, code) = (parts.status.as_u16(), parse_element(&body, "Code"));
        let error = match classify_status(&self.bucket_url, "?session", status, code) {
            // Such an error would be taken for the answer about the request's object.
            error if error.is_definite() => StoreError::Rejected(
                format!(
                    "the store does not support CreateSession for {} (HTTP {status} {code})",
                    self.bucket_url
                )
                .into(),
            ),
            error => error,
        };
        Err(HttpError::new(HttpErrorKind::Request, error))
    }
}

/// What a refusal says about the store.
enum Correction {
    Time(SystemTime),
    Region(Region),
    /// The initial keys have expired.
    Keys,
}

fn parse_date(headers: &HeaderMap) -> Option<SystemTime> {
    httpdate::parse_http_date(headers.get(header::DATE)?.to_str().ok()?).ok()
}

/// Returns the region that a refusal names. Its `Location` is never used: a request with
/// credentials goes only to the configured endpoint, or to a region of Amazon S3.
fn find_region(headers: &HeaderMap, body: &str) -> Option<Region> {
    let header = headers.get("x-amz-bucket-region").and_then(|value| value.to_str().ok());
    // A region that an account must enable is named only in the message.
    let constraint = parse_element(body, "Message").split_once(" location constraint");
    let constraint = constraint.and_then(|(start, _)| start.strip_prefix("The "));
    let names = [header, Some(parse_element(body, "Region")), constraint];
    names.into_iter().flatten().find_map(|name| parse_region(name).ok())
}

#[async_trait]
impl HttpService for SigningService {
    /// Resends a request once if the store has refused it because its session had ended.
    async fn call(&self, request: HttpRequest) -> std::result::Result<HttpResponse, HttpError> {
        let Some(sessions) = &self.sessions else {
            return self.send_with_corrections(request, None).await;
        };
        let session = sessions.get_session(Box::pin(self.create_session())).await?;
        let reply = self.send_with_corrections(request.clone(), Some(&session)).await?;
        if !(session.is_revoked() && matches!(reply.status().as_u16(), 400 | 401 | 403)) {
            return Ok(reply);
        }
        let session = sessions.get_session(Box::pin(self.create_session())).await?;
        self.send_with_corrections(request, Some(&session)).await
    }
}

impl fmt::Debug for SigningService {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SigningService").finish_non_exhaustive()
    }
}
