//! Batch requests of the JSON API: a `multipart/mixed` body with one HTTP request in each part.

use std::fmt::Write;

use http::header::CONTENT_TYPE;
use http::request::Parts;
use http::{Response, StatusCode};
use percent_encoding::percent_decode_str;
use s3s::{Body, S3Error, s3_error};
use serde_json::json;

use super::{GcsService, Reply, finish_reply, get_header};

const MAX_CALL_COUNT: usize = 100;
const MAX_BODY_BYTES: usize = 10 << 20;
const REPLY_BOUNDARY: &str = "batch_emulator";

/// Returns the `Content-ID` without its brackets, the bucket and the key of a part that is a delete.
fn parse_delete(part: &str) -> Option<(&str, String, String)> {
    let (headers, request) = part.split_once("\r\n\r\n")?;
    let mut fields = headers.lines().filter_map(|line| line.split_once(": "));
    let id = fields.find(|(name, _)| name.eq_ignore_ascii_case("content-id"))?.1;
    let path = request.strip_prefix("DELETE /storage/v1/b/")?.split_whitespace().next()?;
    let (bucket, key) = path.split_once("/o/").filter(|(_, key)| !key.contains(['/', '?']))?;
    let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
    Some((id.trim_matches(['<', '>']), decode(bucket), decode(key)))
}

impl GcsService {
    /// The service may execute the calls in any order. This reverses them, and their replies.
    pub(super) async fn execute_batch(&self, parts: &Parts, mut body: Body) -> Reply {
        let content_type = get_header(parts, CONTENT_TYPE).unwrap_or_default();
        let boundary = content_type.strip_prefix("multipart/mixed; boundary=");
        let boundary =
            boundary.ok_or_else(|| s3_error!(InvalidArgument, "No multipart boundary"))?;
        let body = body.store_all_limited(MAX_BODY_BYTES).await;
        let body = body.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        let (body, delimiter) = (String::from_utf8_lossy(&body), format!("--{boundary}"));
        let calls = body.split(&delimiter).skip(1).take_while(|part| !part.starts_with("--"));
        let calls: Option<Vec<_>> = calls.map(parse_delete).collect();
        let calls = calls.filter(|calls| (1..=MAX_CALL_COUNT).contains(&calls.len()));
        let calls = calls.ok_or_else(|| {
            s3_error!(InvalidArgument, "A batch must have 1 to {MAX_CALL_COUNT} deletes")
        })?;
        let mut reply = String::new();
        for (id, bucket, key) in calls.into_iter().rev() {
            let (status, content) = match self.delete_object(bucket, key).await {
                Ok(()) => (StatusCode::NO_CONTENT, String::new()),
                Err(error) => {
                    let status = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
                    let error = json!({ "code": status.as_u16(), "message": error.message() });
                    (status, json!({ "error": error }).to_string())
                }
            };
            write!(
                reply,
                "--{REPLY_BOUNDARY}\r\nContent-Type: application/http\r\n\
                 Content-ID: <response-{id}>\r\n\r\n\
                 HTTP/1.1 {status}\r\nContent-Length: {}\r\n\r\n{content}\r\n",
                content.len()
            )
            .map_err(S3Error::internal_error)?;
        }
        let content_type = format!("multipart/mixed; boundary={REPLY_BOUNDARY}");
        let body = format!("{reply}--{REPLY_BOUNDARY}--\r\n");
        finish_reply(Response::builder().header(CONTENT_TYPE, content_type), body.into())
    }
}
