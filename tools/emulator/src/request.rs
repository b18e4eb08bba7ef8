//! Classification of a raw HTTP request, for fault rules and counters.

use std::collections::HashMap;

use http::header::{AUTHORIZATION, IF_MATCH, IF_NONE_MATCH, RANGE};
use http::{Method, Request};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

/// The endpoint of Google Cloud Storage for batches, which count as [`Operation::DeleteObjects`].
pub const GCS_BATCH_PATH: &str = "/batch/storage/v1";
pub const GCS_CONDITION_HEADER: &str = "x-goog-if-generation-match";

/// The S3 operation of a request.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub enum Operation {
    GetObject,
    HeadObject,
    PutObject,
    DeleteObject,
    DeleteObjects,
    ListObjects,
    CreateSession,
    CreateMultipartUpload,
    UploadPart,
    CompleteMultipartUpload,
    AbortMultipartUpload,
    Other,
}

/// The attributes of a request that rules match and counters group by.
pub struct RequestSummary {
    pub client: String,
    pub method: Method,
    pub operation: Operation,
    /// The decoded object key, or the prefix of a listing.
    pub key: String,
    pub is_conditional: bool,
    /// The client, method, URI and range, which a hedged request shares with its original.
    pub identity: String,
}

impl RequestSummary {
    /// Classifies a path-style request from `client`.
    pub fn new<B>(request: &Request<B>, client: &str) -> Self {
        let path = percent_decode_str(request.uri().path()).decode_utf8_lossy();
        let is_batch = request.method() == Method::POST && path == GCS_BATCH_PATH;
        let key = path.splitn(3, '/').nth(2).filter(|_| !is_batch).unwrap_or_default();
        let query: HashMap<_, _> =
            form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes()).collect();
        let has_upload_id = query.contains_key("uploadId");
        let operation = match (request.method().as_str(), key.is_empty()) {
            ("GET", true) if query.contains_key("list-type") => Operation::ListObjects,
            ("POST", true) if is_batch || query.contains_key("delete") => Operation::DeleteObjects,
            ("GET", true) if query.contains_key("session") => Operation::CreateSession,
            (_, true) => Operation::Other,
            ("POST", _) if query.contains_key("uploads") => Operation::CreateMultipartUpload,
            ("POST", _) if has_upload_id => Operation::CompleteMultipartUpload,
            ("PUT", _) if has_upload_id => Operation::UploadPart,
            ("DELETE", _) if has_upload_id => Operation::AbortMultipartUpload,
            ("GET", _) => Operation::GetObject,
            ("HEAD", _) => Operation::HeadObject,
            ("PUT", _) => Operation::PutObject,
            ("DELETE", _) => Operation::DeleteObject,
            _ => Operation::Other,
        };
        let key = query.get("prefix").map_or(key, |prefix| prefix).to_owned();
        let has_header = |name| request.headers().contains_key(name);
        let is_conditional = [IF_MATCH.as_str(), IF_NONE_MATCH.as_str(), GCS_CONDITION_HEADER]
            .into_iter()
            .any(has_header);
        let (client, method) = (client.to_owned(), request.method().clone());
        let range = request.headers().get(RANGE);
        let identity = format!("{client} {method} {} {range:?}", request.uri());
        Self { client, method, operation, key, is_conditional, identity }
    }

    /// Returns the key, with its last segment replaced by `*` if that segment contains a digit.
    /// Numbered objects therefore share a class, and objects with fixed names have their own.
    pub fn get_key_class(&self) -> String {
        let (directory, name) = self.key.split_at(self.key.rfind('/').map_or(0, |index| index + 1));
        if name.bytes().any(|byte| byte.is_ascii_digit()) {
            format!("{directory}*")
        } else {
            self.key.clone()
        }
    }
}

/// Returns NAME if `presented_key` has the form `<access_key>-NAME`.
pub fn parse_client_name<'a>(presented_key: &'a str, access_key: &str) -> Option<&'a str> {
    presented_key.strip_prefix(access_key)?.strip_prefix('-')
}

/// Returns the access key id in the SigV4 Authorization header of `request`.
pub fn get_access_key<B>(request: &Request<B>) -> Option<&str> {
    let authorization = request.headers().get(AUTHORIZATION)?.to_str().ok()?;
    authorization.split_once("Credential=")?.1.split('/').next()
}
