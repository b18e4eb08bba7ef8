//! Sends signed requests over pooled connections, and reports the progress of their bodies.
//!
//! A NAT or a firewall that loses its state makes all pooled connections silent at once, with no
//! error. So a duplicate request uses a new connection, and a pool that stops answering is replaced.
//! A server that a name no longer points to can keep its connections open, so a connection ends at
//! a maximum age and after a failure, and its address is then tried last.
//! Redirects are not followed: a signature is valid for one host and path only.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use http::header::{CONTENT_TYPE, PROXY_AUTHORIZATION, SERVER, USER_AGENT};
use http::uri::Authority;
use http::{Extensions, HeaderValue, Response, StatusCode, Uri};
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{Connected, HttpInfo, capture_connection};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody,
    HttpService,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::body::MeteredBody;
use super::connector::{CaBundle, ConnectionExpiry, Connector, build_connector};
use super::resolver::Resolver;
use crate::StoreError;
use crate::connection_limit::has_excess_connections;
use crate::progress::Transfer;

/// S3 closes idle connections after about 20 s; reusing one at that moment fails a request.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// A pool is replaced when it has answered no request for this long after one was sent. A failure of
/// the server is no answer.
const POOL_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// While the process has too many connections, a pool of this age is replaced, which closes the idle ones.
const MIN_POOL_AGE: Duration = Duration::from_millis(250);
/// Bounds a connection's buffer of each direction, which no budget counts. An idle one keeps it.
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// The HTTP client buffers whole frames, so a larger one would hide the progress of an upload.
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
    resolver: Resolver,
    proxy_authorization: Option<HeaderValue>,
    pool: Mutex<Pool>,
}

struct Pool {
    client: PooledClient,
    /// When the first request since the pool's last answer was sent.
    unanswered_since: Option<Instant>,
    created_at: Instant,
}

impl Pool {
    fn new(connector: &Connector) -> Self {
        Self {
            client: create_client(connector),
            unanswered_since: None,
            created_at: Instant::now(),
        }
    }
}

fn create_client(connector: &Connector) -> PooledClient {
    Client::builder(TokioExecutor::new())
        .http1_max_buf_size(MAX_BUFFER_BYTES)
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(POOL_IDLE_TIMEOUT)
        .build(connector.clone())
}

impl Transport {
    /// Fails if the settings allow no connection to `endpoint`.
    pub fn new(endpoint: &str, ca_bundle: Option<CaBundle>) -> crate::Result<Self> {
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
        let resolver = Resolver::default();
        let (connector, proxy_authorization) =
            build_connector(uri, self.ca_bundle.as_ref(), resolver.clone())?;
        let pool = Mutex::new(Pool::new(&connector));
        let route = Arc::new(Route { connector, resolver, proxy_authorization, pool });
        routes.insert(host, route.clone());
        Ok(route)
    }
}

impl Route {
    /// Requests that are in flight on a replaced pool continue.
    fn get_pooled_client(&self) -> PooledClient {
        let mut pool = self.pool.lock();
        if pool.unanswered_since.is_some_and(|time| time.elapsed() > POOL_REPLY_TIMEOUT)
            || has_excess_connections() && pool.created_at.elapsed() > MIN_POOL_AGE
        {
            *pool = Pool::new(&self.connector);
        }
        pool.unanswered_since.get_or_insert_with(Instant::now);
        pool.client.clone()
    }

    /// Excludes `connection` from its pool if it has expired, or if its last request `has_failed`.
    fn check_connection(&self, connection: &Connected, has_failed: bool) {
        let mut extensions = Extensions::new();
        connection.get_extras(&mut extensions);
        if let Some(info) = extensions.get::<HttpInfo>().filter(|_| has_failed) {
            self.resolver.record_failure(info.remote_addr().ip());
        }
        let expiry = extensions.get::<ConnectionExpiry>();
        if has_failed || expiry.is_some_and(|expiry| expiry.0 <= Instant::now()) {
            connection.poison();
        }
    }
}

/// Whether another server may answer differently. A 503 in XML is the store's own throttling, under
/// which new connections would only add handshakes.
fn is_server_failure<B>(response: &Response<B>) -> bool {
    let content_type = response.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let is_throttling = response.status() == StatusCode::SERVICE_UNAVAILABLE
        && content_type.is_some_and(|name| name.contains("/xml"));
    response.status().is_server_error() && !is_throttling
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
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
        let mut request = request
            .map(|body| MeteredBody::new(body, UPLOAD_FRAME_BYTES, report_sent).with_task_delay());
        let capture = capture_connection(&mut request);
        let response = client.request(request).await;
        let has_failed = response.as_ref().map_or(true, is_server_failure);
        if let Some(connection) = &*capture.connection_metadata() {
            route.check_connection(connection, has_failed);
        }
        let response = response.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
        if is_pooled && !has_failed {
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::thread;

    use super::*;

    /// Starts a server that answers with `status`, and with the index of the connection as the body.
    fn start_server(status: u16) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            for (index, stream) in listener.incoming().map(Result::unwrap).enumerate() {
                let reply = format!("HTTP/1.1 {status} X\r\ncontent-length: 4\r\n\r\n{index:04}");
                thread::spawn(move || {
                    let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                    for _ in lines.filter(String::is_empty) {
                        (&stream).write_all(reply.as_bytes()).unwrap();
                    }
                });
            }
        });
        endpoint
    }

    /// Sends requests `interval` apart, and returns the largest number that one connection served.
    async fn measure_connection_reuse(status: u16, interval: Duration) -> usize {
        let endpoint = start_server(status);
        let (transport, mut bodies) = (Transport::new(&endpoint, None).unwrap(), Vec::new());
        for _ in 0..30 {
            let request = http::Request::get(&endpoint).body(HttpRequestBody::empty()).unwrap();
            bodies.push(transport.call(request).await.unwrap().into_body().bytes().await.unwrap());
            tokio::time::pause();
            tokio::time::sleep(interval).await;
            tokio::time::resume();
        }
        bodies.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap()
    }

    #[tokio::test]
    async fn a_large_body_passes_through_a_small_buffer() {
        const BODY_BYTES: usize = 32 << 20;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            write!(stream, "HTTP/1.1 200 X\r\ncontent-length: {BODY_BYTES}\r\n\r\n").unwrap();
            stream.write_all(&vec![0; BODY_BYTES]).unwrap();
        });
        let request = http::Request::get(&endpoint).body(HttpRequestBody::empty()).unwrap();
        let transport = Transport::new(&endpoint, None).unwrap();
        let mut body = transport.call(request).await.unwrap().into_body();
        let mut lengths = Vec::new();
        while let Some(frame) = body.frame().await {
            lengths.push(frame.unwrap().into_data().unwrap().len());
        }
        assert_eq!(lengths.iter().sum::<usize>(), BODY_BYTES);
        // The buffer's last growth can double it.
        let max_length = lengths.into_iter().max().unwrap();
        assert!(max_length <= 2 * MAX_BUFFER_BYTES, "max_length={max_length}");
    }

    #[tokio::test]
    async fn a_busy_connection_ends_at_its_maximum_age() {
        let request_count = measure_connection_reuse(404, Duration::from_secs(5)).await;
        assert!((2..=13).contains(&request_count), "request_count={request_count}");
    }

    #[tokio::test]
    async fn a_connection_ends_after_a_failure_of_its_server() {
        for status in [500, 502, 503, 504] {
            let request_count = measure_connection_reuse(status, Duration::from_millis(1)).await;
            assert_eq!(request_count, 1, "status={status}");
        }
    }
}
