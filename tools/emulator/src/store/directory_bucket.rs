//! The rules of S3 Express One Zone, which apply to each bucket whose name ends with `--x-s3`.
//!
//! `s3s` accepts no signature for the service `s3express`, so [`DirectoryBuckets`] checks it, and passes the
//! request on without it. A session is stateless: its token has its bucket, mode and expiry, and its
//! secret key is a hash of that token.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode,
    sign,
};
use aws_sigv4::sign::v4::SigningParams;
use http::header::AUTHORIZATION;
use http::{Method, Request, Response};
use md5::{Digest, Md5};
use s3s::dto::{CommonPrefix, ListObjectsV2Input, ListObjectsV2Output, Timestamp, TimestampFormat};
use s3s::header::{X_AMZ_CONTENT_SHA256, X_AMZ_DATE};
use s3s::service::S3Service;
use s3s::{Body, S3Error, S3Result, s3_error};

use super::api::build_anonymous_service;
use super::listing::{MAX_PAGE_SIZE, describe_object, encode_key};
use super::{Store, hash_key};
use crate::options::Options;
use crate::request::{Operation, RequestSummary, get_access_key, parse_client_name};

const SIGNING_NAME: &str = "s3express";
const DELETE_CHECKSUM_HEADERS: [&str; 5] = [
    "content-md5",
    "x-amz-checksum-crc32",
    "x-amz-checksum-crc32c",
    "x-amz-checksum-sha1",
    "x-amz-checksum-sha256",
];

pub(super) fn is_directory_bucket(bucket: &str) -> bool {
    bucket.ends_with("--x-s3")
}

/// Returns the bucket of a path-style request, if it is a directory bucket.
pub fn find_directory_bucket(request: &Request<Body>) -> Option<&str> {
    request.uri().path().split('/').nth(1).filter(|bucket| is_directory_bucket(bucket))
}

fn get_header<'a>(request: &'a Request<Body>, name: &str) -> Option<&'a str> {
    request.headers().get(name)?.to_str().ok()
}

/// Serves the directory buckets of a store, and their sessions.
pub struct DirectoryBuckets {
    service: S3Service,
    access_key: String,
    secret_key: String,
    lifetime: Duration,
}

impl DirectoryBuckets {
    pub fn new(store: Arc<Store>, options: &Options) -> Self {
        Self {
            service: build_anonymous_service(store),
            access_key: options.access_key.clone(),
            secret_key: options.secret_key.clone(),
            lifetime: Duration::from_secs(options.session_seconds.into()),
        }
    }

    /// Executes a `request` for which [`find_directory_bucket`] finds a bucket.
    pub async fn execute_request(
        &self,
        store: &Store,
        mut request: Request<Body>,
    ) -> anyhow::Result<Response<Body>> {
        match self.authorize_request(store, &mut request) {
            Ok(Some(response)) => Ok(response),
            Ok(None) => {
                self.service.call(request).await.map_err(|error| anyhow::anyhow!("{error:?}"))
            }
            Err(error) => Ok(error.to_http_response()?),
        }
    }

    /// Returns the response to CreateSession. Removes the signature of any other `request`.
    fn authorize_request(
        &self,
        store: &Store,
        request: &mut Request<Body>,
    ) -> S3Result<Option<Response<Body>>> {
        let bucket = find_directory_bucket(request).unwrap_or_default();
        let access_key = get_access_key(request).filter(|key| {
            *key == self.access_key || parse_client_name(key, &self.access_key).is_some()
        });
        let access_key = access_key.ok_or_else(|| s3_error!(InvalidAccessKeyId))?;
        let operation = RequestSummary::new(request, "").operation;
        match operation {
            Operation::CreateSession | Operation::Other => {
                check_signature(request, access_key, &self.secret_key)?;
            }
            _ => check_signature(request, access_key, &self.check_token(store, bucket, request)?)?,
        }
        let has_header = |name| request.headers().contains_key(name);
        match operation {
            Operation::CreateSession => {
                return self.create_session(store, bucket, access_key, request).map(Some);
            }
            Operation::PutObject if has_header("content-md5") => {
                return Err(s3_error!(
                    NotImplemented,
                    "directory buckets do not support Content-MD5"
                ));
            }
            Operation::DeleteObjects if !DELETE_CHECKSUM_HEADERS.into_iter().any(has_header) => {
                return Err(s3_error!(InvalidRequest, "DeleteObjects requires a checksum header"));
            }
            _ => {}
        }
        request.headers_mut().remove(AUTHORIZATION);
        Ok(None)
    }

    fn derive_secret_key(&self, token: &str) -> String {
        hex::encode(Md5::digest(format!("{token} {}", self.secret_key)))
    }

    fn create_session(
        &self,
        store: &Store,
        bucket: &str,
        access_key: &str,
        request: &Request<Body>,
    ) -> S3Result<Response<Body>> {
        store.get_index(bucket)?;
        let mode = get_header(request, "x-amz-create-session-mode").unwrap_or("ReadWrite");
        let expiry = store.get_time() + self.lifetime;
        let token = format!("{bucket}:{mode}:{}", convert_to_seconds(expiry));
        let mut expiration = Vec::new();
        let formatted = Timestamp::from(expiry).format(TimestampFormat::DateTime, &mut expiration);
        formatted.map_err(S3Error::internal_error)?;
        Ok(Response::new(Body::from(format!(
            "<CreateSessionResult><Credentials><SessionToken>{token}</SessionToken>\
             <SecretAccessKey>{}</SecretAccessKey><AccessKeyId>{access_key}</AccessKeyId>\
             <Expiration>{}</Expiration></Credentials></CreateSessionResult>",
            self.derive_secret_key(&token),
            String::from_utf8_lossy(&expiration)
        ))))
    }

    /// Returns the secret key of the session of `request`.
    fn check_token(
        &self,
        store: &Store,
        bucket: &str,
        request: &Request<Body>,
    ) -> S3Result<String> {
        let token = get_header(request, "x-amz-s3session-token")
            .filter(|_| !request.headers().contains_key("x-amz-security-token"))
            .ok_or_else(|| {
                s3_error!(AccessDenied, "the only token must be x-amz-s3session-token")
            })?;
        let [token_bucket, mode, expiry] = token.split(':').collect::<Vec<_>>()[..] else {
            return Err(s3_error!(InvalidToken));
        };
        if expiry.parse::<u64>().unwrap_or_default() <= convert_to_seconds(store.get_time()) {
            return Err(s3_error!(ExpiredToken));
        }
        let is_read = matches!(*request.method(), Method::GET | Method::HEAD);
        if token_bucket != bucket || (mode != "ReadWrite" && !is_read) {
            return Err(s3_error!(AccessDenied, "the session is {mode}, for {token_bucket}"));
        }
        Ok(self.derive_secret_key(token))
    }
}

fn convert_to_seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

fn check_signature(request: &Request<Body>, access_key: &str, secret_key: &str) -> S3Result<()> {
    let credentials = Credentials::new(access_key, secret_key, None, None, "emulator");
    match has_valid_signature(request, credentials) {
        Some(true) => Ok(()),
        _ => Err(s3_error!(SignatureDoesNotMatch, "expected a signature for {SIGNING_NAME}")),
    }
}

/// Signs `request` again. Returns `None` if it is malformed. The hash of the body is not checked.
fn has_valid_signature(request: &Request<Body>, credentials: Credentials) -> Option<bool> {
    let authorization = get_header(request, AUTHORIZATION.as_str())?;
    let get_field = |name| authorization.split_once(name)?.1.split(',').next();
    let date = get_header(request, X_AMZ_DATE.as_str())?;
    let time = chrono::NaiveDateTime::parse_from_str(date, "%Y%m%dT%H%M%SZ").ok()?.and_utc();
    let mut settings = SigningSettings::default();
    settings.percent_encoding_mode = PercentEncodingMode::Single;
    settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
    settings.excluded_headers = None;
    let identity = credentials.into();
    let parameters = SigningParams::builder()
        .identity(&identity)
        .region(get_field("Credential=")?.split('/').nth(2)?)
        .name(SIGNING_NAME)
        .time(time.into())
        .settings(settings)
        .build()
        .ok()?;
    let names = get_field("SignedHeaders=")?.split(';');
    let headers = names.filter_map(|name| Some((name, get_header(request, name)?)));
    let body =
        SignableBody::Precomputed(get_header(request, X_AMZ_CONTENT_SHA256.as_str())?.into());
    let uri = format!("http://{}{}", get_header(request, "host")?, request.uri().path_and_query()?);
    let signable = SignableRequest::new(request.method().as_str(), uri, headers, body).ok()?;
    Some(sign(signable, &parameters.into()).ok()?.signature() == get_field("Signature=")?)
}

/// Returns one page, in the order of the keys' hashes. The continuation token is the last hash.
pub(super) fn list_objects(
    store: &Store,
    input: ListObjectsV2Input,
) -> S3Result<ListObjectsV2Output> {
    let prefix = input.prefix.as_deref().unwrap_or_default();
    if !(prefix.is_empty() || prefix.ends_with('/'))
        || input.delimiter.as_ref().is_some_and(|delimiter| delimiter != "/")
    {
        return Err(s3_error!(
            InvalidRequest,
            "a prefix must end with the only delimiter, a slash"
        ));
    }
    if input.start_after.is_some() {
        return Err(s3_error!(NotImplemented, "directory buckets do not support start-after"));
    }
    let last_hash = input.continuation_token.as_deref().map(str::parse::<u128>).transpose();
    let last_hash =
        last_hash.map_err(|_| s3_error!(InvalidArgument, "invalid continuation-token"))?;
    let max_keys = input.max_keys.unwrap_or(MAX_PAGE_SIZE).clamp(1, MAX_PAGE_SIZE);

    let index = store.get_index(&input.bucket)?;
    let index = index.read();
    let keys = index.range(prefix.to_owned()..).map(|(key, _)| key.as_str());
    let entries = keys.take_while(|key| key.starts_with(prefix)).map(|key| {
        let offset = input.delimiter.as_ref().and_then(|_| key[prefix.len()..].find('/'));
        let name = offset.map_or(key, |offset| &key[..=prefix.len() + offset]);
        (hash_key(&input.bucket, name), name, offset.is_some())
    });
    let entries: BTreeSet<_> = entries.filter(|(hash, ..)| Some(*hash) > last_hash).collect();
    let page: Vec<_> = entries.iter().take(max_keys as usize).collect();
    let next = page.last().filter(|_| page.len() < entries.len()).map(|entry| entry.0.to_string());
    let encode_text = |text| encode_key(text, input.encoding_type.as_ref());
    let (mut contents, mut common_prefixes) = (Vec::new(), Vec::new());
    for &&(_, name, is_common_prefix) in &page {
        match is_common_prefix {
            true => common_prefixes.push(CommonPrefix { prefix: Some(encode_text(name)) }),
            false => contents.push(describe_object(encode_text(name), &index[name])),
        }
    }
    Ok(ListObjectsV2Output {
        prefix: Some(encode_text(prefix)),
        name: Some(input.bucket),
        delimiter: input.delimiter,
        max_keys: Some(max_keys),
        key_count: Some(page.len() as i32),
        is_truncated: Some(next.is_some()),
        continuation_token: input.continuation_token,
        next_continuation_token: next,
        contents: Some(contents),
        common_prefixes: Some(common_prefixes),
        encoding_type: input.encoding_type,
        ..Default::default()
    })
}
