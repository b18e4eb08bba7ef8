//! Sends signed requests over pooled connections, and reports the progress of their bodies.
//!
//! A NAT or a firewall that loses its state makes all pooled connections silent at once, with no
//! error. So a duplicate request uses a new connection, and a pool that stops answering is replaced.
//! Redirects are not followed: a signature is valid for one host and path only.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use http::header::{PROXY_AUTHORIZATION, SERVER, USER_AGENT};
use http::uri::Authority;
use http::{HeaderValue, Uri};
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody,
    HttpService,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::body::MeteredBody;
use super::connector::{CaBundle, Connector, build_connector};
use crate::progress::Transfer;
use crate::{Result, StoreError};

/// S3 closes idle connections after about 20 s; reusing one at that moment fails a request.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// A pool is replaced when it has answered no request for this long after one was sent.
const POOL_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The HTTP client buffers 16 frames, so this size also bounds the bytes that it buffers.
const UPLOAD_FRAME_BYTES: usize = 16 << 10;
const USER_AGENT_VALUE: &str = concat!("pailfs/", env!("CARGO_PKG_VERSION"));

type PooledClient = Client<Connector, MeteredBody<HttpRequestBody>>;

pub(crate) struct Transport {
    ca_bundle: Option<CaBundle>,
    /// A bucket's region and a token service have hosts of their own.
    routes: Mutex<HashMap<Option<Authority>, Arc<Route>>>,
}

/// The connections to one host.
struct Route {
    connector: Connector,
    proxy_authorization: Option<HeaderValue>,
    pool: Mutex<Pool>,
}

struct Pool {
    client: PooledClient,
    /// When the first request since the pool's last response was sent.
    unanswered_since: Option<Instant>,
}

fn create_client(connector: &Connector) -> PooledClient {
    Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(POOL_IDLE_TIMEOUT)
        .build(connector.clone())
}

impl Transport {
    /// Fails if the settings allow no connection to `endpoint`.
    pub fn new(endpoint: &str, ca_bundle: Option<CaBundle>) -> Result<Self> {
        let convert_error = |error: &dyn fmt::Display| {
            StoreError::InvalidConfiguration(format!("cannot connect to {endpoint}: {error}"))
        };
        let uri: Uri = endpoint.parse().map_err(|error| convert_error(&error))?;
        let transport = Self { ca_bundle, routes: Mutex::default() };
        transport.get_route(&uri).map_err(|error| convert_error(&error))?;
        Ok(transport)
    }

    fn get_route(&self, uri: &Uri) -> std::io::Result<Arc<Route>> {
        let (mut routes, host) = (self.routes.lock(), uri.authority().cloned());
        if let Some(route) = routes.get(&host) {
            return Ok(route.clone());
        }
        let (connector, proxy_authorization) = build_connector(uri, self.ca_bundle.as_ref())?;
        let pool = Mutex::new(Pool { client: create_client(&connector), unanswered_since: None });
        let route = Arc::new(Route { connector, proxy_authorization, pool });
        routes.insert(host, route.clone());
        Ok(route)
    }
}

impl Route {
    /// Requests that are in flight on a replaced pool continue.
    fn get_pooled_client(&self) -> PooledClient {
        let mut pool = self.pool.lock();
        if pool.unanswered_since.is_some_and(|time| time.elapsed() > POOL_REPLY_TIMEOUT) {
            *pool = Pool { client: create_client(&self.connector), unanswered_since: None };
        }
        pool.unanswered_since.get_or_insert_with(Instant::now);
        pool.client.clone()
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, mut request: HttpRequest) -> std::result::Result<HttpResponse, HttpError> {
        let route = self.get_route(request.uri());
        let route = route.map_err(|error| HttpError::new(HttpErrorKind::Connect, error))?;
        let headers = request.headers_mut();
        headers.insert(USER_AGENT, HeaderValue::from_static(USER_AGENT_VALUE));
        headers.extend(route.proxy_authorization.clone().map(|value| (PROXY_AUTHORIZATION, value)));
        let transfer = Transfer::get_current();
        let is_pooled = transfer.as_ref().is_none_or(|transfer| !transfer.needs_new_connection);
        let client =
            if is_pooled { route.get_pooled_client() } else { create_client(&route.connector) };
        let upload = transfer.clone();
        let report_sent = move |offset| upload.iter().for_each(|item| item.record_sent(offset));
        let request = request.map(|body| MeteredBody::new(body, UPLOAD_FRAME_BYTES, report_sent));
        let response = client.request(request).await;
        let response = response.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
        if is_pooled {
            route.pool.lock().unanswered_since = None;
        }
        if let Some((transfer, server)) = transfer.as_ref().zip(response.headers().get(SERVER)) {
            transfer.record_server(server.as_bytes());
        }
        let download = transfer.filter(|_| response.status().is_success());
        let report_received =
            move |offset| download.iter().for_each(|item| item.record_received(offset));
        Ok(response.map(|body| {
            let body = MeteredBody::new(body, usize::MAX, report_received);
            HttpResponseBody::new(
                body.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error)),
            )
        }))
    }
}

impl fmt::Debug for Transport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Transport").finish_non_exhaustive()
    }
}
