//! Presents several emulators, the shards, as one store.
//!
//! Invariant: every request for a key reaches the one shard that owns the key, which evaluates its
//! condition atomically. A router has no state, so each client machine can run its own. All routers
//! must list the same shards in the same order.
//!
//! A request without a key goes to every shard. Only one applies its faults and counts it, so that
//! it has the latency and the failure probability of one request.

mod merge;

use anyhow::anyhow;
use bytes::Bytes;
use futures::future::try_join_all;
use http::header::CONTENT_LENGTH;
use http::{HeaderName, HeaderValue, Request, Response, Uri};
use s3s::{Body, s3_error};

use crate::control::CONTROL_PATH;
use crate::request::{Operation, RequestSummary};
use crate::store::hash_key;
use crate::upstream::Upstream;

/// A shard serves a request that has this header without faults, and does not count it.
pub const BYPASS_HEADER: HeaderName = HeaderName::from_static("x-emulator-bypass");
const MAX_BODY_BYTES: usize = 64 << 20;

/// The shards, in the order of the command line.
pub struct Router(Vec<Upstream>);

impl Router {
    /// Prepares a client for each of `urls`, which must not be empty.
    pub fn new(urls: &[Uri]) -> anyhow::Result<Self> {
        Ok(Self(urls.iter().map(|url| Upstream::new("--shard", url)).collect::<Result<_, _>>()?))
    }

    /// Executes an S3 request or a control command. An error means that a shard did not respond.
    pub async fn route_request(&self, request: Request<Body>) -> anyhow::Result<Response<Body>> {
        let summary = RequestSummary::new(&request, "");
        let owner_index = (hash_key("", &summary.key) % self.0.len() as u128) as usize;
        let merge_bodies: fn(&[Bytes]) -> _ = match summary.operation {
            _ if request.uri().path() == CONTROL_PATH => merge::merge_control_results,
            Operation::ListObjects if !merge::can_merge_listing(request.uri()) => {
                let error = s3_error!(NotImplemented, "--shard: delimiter or encoding-type is set");
                return Ok(error.to_http_response()?);
            }
            Operation::ListObjects => merge::merge_listings,
            // Each shard reports every key as deleted, whether or not it had the object.
            Operation::DeleteObjects | Operation::Other => |bodies| Ok(bodies[0].to_vec()),
            _ => return self.0[owner_index].send_request(request).await,
        };
        let mut responses = self.broadcast_request(owner_index, request).await?;
        if let Some(index) = responses.iter().position(|item| !item.status().is_success()) {
            return Ok(responses.swap_remove(index).map(Body::from));
        }
        let bodies: Vec<_> = responses.iter().map(|response| response.body().clone()).collect();
        let body = merge_bodies(&bodies)?;
        let mut response = responses.swap_remove(0).map(|_| Body::from(body));
        response.headers_mut().remove(CONTENT_LENGTH);
        Ok(response)
    }

    /// Sends `request` to the shard `first_index` and, if it succeeds there, to all others.
    async fn broadcast_request(
        &self,
        first_index: usize,
        request: Request<Body>,
    ) -> anyhow::Result<Vec<Response<Bytes>>> {
        let (parts, body) = request.into_parts();
        let mut request = Request::from_parts(parts, read_body(body).await?);
        let first = exchange_buffered(&self.0[first_index], request.clone()).await?;
        if !first.status().is_success() {
            return Ok(vec![first]);
        }
        request.headers_mut().insert(BYPASS_HEADER, HeaderValue::from_static("true"));
        let others = self.0.iter().enumerate().filter(|(index, _)| *index != first_index);
        let others = others.map(|(_, shard)| exchange_buffered(shard, request.clone()));
        Ok([first].into_iter().chain(try_join_all(others).await?).collect())
    }
}

async fn exchange_buffered(
    shard: &Upstream,
    request: Request<Bytes>,
) -> anyhow::Result<Response<Bytes>> {
    let (parts, body) = shard.send_request(request.map(Body::from)).await?.into_parts();
    Ok(Response::from_parts(parts, read_body(body).await?))
}

async fn read_body(mut body: Body) -> anyhow::Result<Bytes> {
    body.store_all_limited(MAX_BODY_BYTES).await.map_err(|error| anyhow!(error))
}
