//! Body streams with a bandwidth limit, byte counting and truncation.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http::Response;
use http::header::CONTENT_LENGTH;
use http_body::{Body as _, Frame};
use http_body_util::StreamBody;
use s3s::{Body, StdError};
use tokio::time::Instant;

use crate::counters::{RunningRequest, Totals};

/// The resolution of the Tokio timer. A shorter sleep would take at least this long.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// The time for hyper to flush the partial body, which it discards when the stream fails.
const TRUNCATION_FLUSH_DELAY: Duration = Duration::from_millis(20);

/// An item of a body stream.
pub type Chunk = Result<Bytes, StdError>;

/// Converts a stream of chunks into a body.
pub fn build_body(chunks: impl Stream<Item = Chunk> + Send + 'static) -> Body {
    Body::http_body_unsync(StreamBody::new(chunks.map_ok(Frame::data)))
}

/// Yields each chunk of `body` at the time its last byte would arrive at `bandwidth` bytes a
/// second. Deadlines are measured from the start, so timer errors do not accumulate.
pub fn limit_bandwidth(body: Body, bandwidth: u64) -> impl Stream<Item = Chunk> + Send {
    let started_at = Instant::now();
    let mut byte_count = 0;
    body.and_then(move |chunk| {
        byte_count += chunk.len();
        let seconds = if bandwidth == 0 { 0.0 } else { byte_count as f64 / bandwidth as f64 };
        let deadline = started_at + Duration::from_secs_f64(seconds);
        async move {
            if deadline > Instant::now() + TIMER_RESOLUTION {
                tokio::time::sleep_until(deadline).await;
            }
            Ok(chunk)
        }
    })
}

/// Limits the bandwidth of the body of `response`, and adds the bytes sent to `totals`.
/// `request` is dropped with the body.
pub fn meter_response(
    mut response: Response<Body>,
    bandwidth: u64,
    totals: Arc<Totals>,
    request: RunningRequest,
) -> Response<Body> {
    if response.body().is_end_stream() {
        return response;
    }
    set_content_length(&mut response);
    response.map(|body| {
        let chunks = limit_bandwidth(body, bandwidth);
        build_body(chunks.inspect_ok(move |chunk| {
            let _request = &request;
            totals.add_response_bytes(chunk.len());
        }))
    })
}

/// Makes the body of `response` fail after half of its bytes. An empty body is unchanged.
pub fn truncate_response(mut response: Response<Body>) -> Response<Body> {
    if response.body().is_end_stream() {
        return response;
    }
    set_content_length(&mut response);
    let length = response.headers().get(CONTENT_LENGTH);
    let length = length.and_then(|value| value.to_str().ok()?.parse::<usize>().ok());
    let remaining_bytes = length.unwrap_or(0) / 2;
    response.map(|body| {
        build_body(stream::try_unfold(
            (body, remaining_bytes),
            async |(mut body, remaining_bytes)| {
                if remaining_bytes == 0 {
                    tokio::time::sleep(TRUNCATION_FLUSH_DELAY).await;
                    return Err("response body truncated by a fault rule".into());
                }
                let Some(mut chunk) = body.next().await.transpose()? else { return Ok(None) };
                chunk.truncate(remaining_bytes);
                let remaining_bytes = remaining_bytes - chunk.len();
                Ok(Some((chunk, (body, remaining_bytes))))
            },
        ))
    })
}

/// Preserves the body length as a header, because a wrapped stream has no size hint.
fn set_content_length(response: &mut Response<Body>) {
    if let Some(length) = http_body::Body::size_hint(response.body()).exact() {
        response.headers_mut().entry(CONTENT_LENGTH).or_insert(length.into());
    }
}
