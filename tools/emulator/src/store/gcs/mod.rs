//! Google Cloud Storage: the object requests of its XML API, and batches of deletes in its JSON API.
//!
//! It differs from S3 in these documented ways:
//!
//! - The condition of a write is `x-goog-if-generation-match`, where 0 means that the key is missing.
//! - Each write has a new generation, and equal bodies have equal ETags.
//! - Deleting a missing key is an error.
//! - One name admits one create, update or delete a second.

mod batch;
mod listing;

use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use crc_fast::{CrcAlgorithm, Digest};
use futures::TryStreamExt;
use http::header::{
    AUTHORIZATION, CONTENT_LENGTH, CONTENT_RANGE, CONTENT_TYPE, ETAG, IF_MATCH, IF_NONE_MATCH,
    LAST_MODIFIED, RANGE,
};
use http::request::Parts;
use http::{Method, Request, Response, StatusCode};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use s3s::dto::{Range, StreamingBlob};
use s3s::{Body, S3Error, S3ErrorCode, S3Result, s3_error};

use super::disk::ObjectMetadata;
use super::transfer::{receive_body, run_blocking, stream_file};
use super::{Store, WriteCondition};
use crate::faults::rate_limits::{RateLimits, Scope};
use crate::request::{GCS_BATCH_PATH, GCS_CONDITION_HEADER};

const GENERATION_HEADER: &str = "x-goog-generation";

type Reply = S3Result<Response<Body>>;

/// Serves the requests that have no AWS signature.
pub struct GcsService {
    store: Arc<Store>,
    /// The only valid `Authorization` header.
    authorization: String,
    mutation_limits: Mutex<RateLimits>,
}

fn build_error(status: StatusCode, code: &'static str, message: &'static str) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(status);
    error
}

fn get_header(parts: &Parts, name: impl http::header::AsHeaderName) -> Option<&str> {
    parts.headers.get(name)?.to_str().ok()
}

fn finish_reply(builder: http::response::Builder, body: Body) -> Reply {
    builder.body(body).map_err(S3Error::internal_error)
}

impl GcsService {
    /// A `mutation_rate` of 0 removes the limit for each name.
    pub fn new(store: Arc<Store>, token: &str, mutation_rate: u32) -> Self {
        let mut limits = RateLimits::default();
        limits.set_rate(Scope::Key, Some(mutation_rate));
        Self { store, authorization: format!("Bearer {token}"), mutation_limits: limits.into() }
    }

    /// Executes `request`.
    pub async fn execute_request(&self, request: Request<Body>) -> anyhow::Result<Response<Body>> {
        Ok(self.route_request(request).await.or_else(S3Error::to_http_response)?)
    }

    async fn route_request(&self, request: Request<Body>) -> Reply {
        let (parts, body) = request.into_parts();
        if get_header(&parts, AUTHORIZATION) != Some(&self.authorization) {
            let message = "The access token is missing or invalid";
            return Err(build_error(StatusCode::UNAUTHORIZED, "AuthenticationRequired", message));
        }
        if parts.method == Method::POST && parts.uri.path() == GCS_BATCH_PATH {
            return self.execute_batch(&parts, body).await;
        }
        let path = percent_decode_str(parts.uri.path()).decode_utf8_lossy();
        let path = path.strip_prefix('/').unwrap_or(&path);
        let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
        let (bucket, key) = (bucket.to_owned(), key.to_owned());
        match (&parts.method, key.is_empty(), parts.uri.query()) {
            (&Method::GET, true, Some(query)) => listing::list_objects(&self.store, &bucket, query),
            (&Method::GET, false, None) => self.get_object(bucket, key, &parts).await,
            (&Method::PUT, false, None) => self.put_object(bucket, key, &parts, body).await,
            (&Method::DELETE, false, None) => {
                self.delete_object(bucket, key).await?;
                finish_reply(Response::builder().status(StatusCode::NO_CONTENT), Body::empty())
            }
            _ => Err(s3_error!(NotImplemented)),
        }
    }

    /// A request counts even if its condition is false, or its key is missing.
    fn admit_mutation(&self, bucket: &str, key: &str) -> S3Result<()> {
        let admission = self.mutation_limits.lock().acquire_tokens(&format!("{bucket}/{key}"));
        let message = "The name is above its rate limit for object mutation operations";
        admission.map_err(|_| build_error(StatusCode::TOO_MANY_REQUESTS, "SlowDown", message))
    }

    async fn get_object(&self, bucket: String, key: String, parts: &Parts) -> Reply {
        let (object, file) =
            run_blocking(&self.store, move |store| store.open_object(&bucket, &key)).await?;
        let etag = format!("\"{}\"", object.etag);
        let mut reply = Response::builder().header(ETAG, &etag);
        if get_header(parts, IF_NONE_MATCH) == Some(&etag) {
            return finish_reply(reply.status(StatusCode::NOT_MODIFIED), Body::empty());
        }
        let mut range = 0..object.size;
        if let Some(text) = get_header(parts, RANGE) {
            range =
                Range::parse(text).map_err(|_| s3_error!(InvalidArgument))?.check(object.size)?;
            let content_range = format!("bytes {}-{}/{}", range.start, range.end - 1, object.size);
            reply = reply.status(StatusCode::PARTIAL_CONTENT).header(CONTENT_RANGE, content_range);
        }
        let reply = reply
            .header(GENERATION_HEADER, object.generation)
            .header(LAST_MODIFIED, httpdate::fmt_http_date(object.last_modified))
            .header(CONTENT_LENGTH, range.end - range.start);
        finish_reply(reply, stream_file(file, range).into())
    }

    async fn put_object(&self, bucket: String, key: String, parts: &Parts, body: Body) -> Reply {
        if [IF_MATCH, IF_NONE_MATCH].iter().any(|name| parts.headers.contains_key(name)) {
            return Err(s3_error!(InvalidArgument, "An ETag condition applies only to a read"));
        }
        let generation = get_header(parts, GCS_CONDITION_HEADER).map(str::parse::<i64>).transpose();
        let if_generation_match = generation
            .map_err(|_| s3_error!(InvalidArgument, "{GCS_CONDITION_HEADER} is not a number"))?;
        self.admit_mutation(&bucket, &key)?;
        let digest = Arc::new(Mutex::new(Digest::new(CrcAlgorithm::Crc32Iscsi)));
        let shared_digest = digest.clone();
        let chunks = body
            .inspect_ok(move |chunk| shared_digest.lock().update(chunk))
            .map_err(std::io::Error::other);
        let body =
            receive_body(&self.store, &bucket, &key, Some(StreamingBlob::wrap(chunks))).await?;
        let checksum = BASE64_STANDARD.encode((digest.lock().finalize() as u32).to_be_bytes());
        let expected =
            get_header(parts, "x-goog-hash").and_then(|text| text.strip_prefix("crc32c="));
        if expected.is_some_and(|expected| expected != checksum) {
            return Err(s3_error!(BadDigest, "The body has the CRC-32C {checksum}"));
        }
        let etag = hex::encode(body.md5);
        let reply = Response::builder().header(ETAG, format!("\"{etag}\""));
        let metadata = ObjectMetadata {
            bucket,
            key,
            size: body.size,
            etag,
            generation: 0,
            last_modified: self.store.get_time(),
            content_type: get_header(parts, CONTENT_TYPE).map(str::to_owned),
            user_metadata: None,
        };
        let condition = WriteCondition { if_generation_match, ..WriteCondition::default() };
        let generation = run_blocking(&self.store, move |store| {
            store.commit_object(body.file, metadata, &condition)
        })
        .await?;
        finish_reply(reply.header(GENERATION_HEADER, generation), Body::empty())
    }

    async fn delete_object(&self, bucket: String, key: String) -> S3Result<()> {
        self.admit_mutation(&bucket, &key)?;
        run_blocking(&self.store, move |store| {
            store.get_metadata(&bucket, &key)?;
            store.delete_object(&bucket, &key)
        })
        .await
    }
}
