//! Opens connections to the store: directly, or through the proxy that the environment names.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use http::{HeaderValue, Uri};
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::TokioIo;
use rustix::io::Errno;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tower::util::BoxCloneSyncService;
use tower::{BoxError, Service, ServiceExt, service_fn};

use super::resolver::Resolver;
use crate::StoreError;
use crate::connection::RESOLVER_FILES;
use crate::connection_limit::ConnectionGuard;

/// The kernel otherwise accepts megabytes of an upload at once, which hides its progress.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
/// Covers the lookup, the TCP and TLS handshakes and a proxy's tunnel. It allows three lost SYNs.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// If an address has not accepted a connection after this time, the next is tried in parallel.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// A burst of clients' connections can take the process's last descriptors until they are refused.
const DESCRIPTOR_TIMEOUT: Duration = Duration::from_secs(3);
const DESCRIPTOR_RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// A busy connection is never idle, and would otherwise keep its address after a change in DNS.
/// The age is random, so that the connections of one burst do not expire together.
const CONNECTION_LIFETIME: Range<Duration> = Duration::from_secs(30)..Duration::from_secs(60);

/// The certificates that replace the system's.
#[derive(Clone)]
pub(crate) struct CaBundle {
    pub pem: Vec<u8>,
    roots: Arc<RootCertStore>,
}

impl CaBundle {
    /// Fails unless the file at `path` has a certificate in PEM format.
    pub fn load(path: &str) -> crate::Result<Self> {
        let describe_error = |cause: &dyn std::fmt::Display| {
            let message = format!("invalid AWS_CA_BUNDLE or ca_bundle {path:?}: {cause}");
            StoreError::InvalidConfiguration(message)
        };
        let pem = std::fs::read(path).map_err(|error| describe_error(&error))?;
        let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&pem).collect();
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates.map_err(|error| describe_error(&error))?);
        if roots.is_empty() {
            return Err(describe_error(&"it has no certificate in PEM format"));
        }
        Ok(Self { pem, roots: Arc::new(roots) })
    }
}

pub(super) type Connector = BoxCloneSyncService<Uri, Stream, BoxError>;

/// An extension of each response: when its connection must stop taking requests.
#[derive(Clone, Copy)]
pub(super) struct ConnectionExpiry(pub Instant);

/// Returns the connector for `endpoint`, and the `Proxy-Authorization` that each request needs.
pub(super) fn build_connector(
    endpoint: &Uri,
    ca_bundle: Option<&CaBundle>,
    resolver: Resolver,
) -> io::Result<(Connector, Option<HeaderValue>)> {
    let (connector, authorization) = add_route(build_tcp_connector(resolver), endpoint, ca_bundle)?;
    let limit_duration = |connecting| async {
        let _guard = Some(ConnectionGuard::new());
        let describe_timeout = |_| format!("no connection within {CONNECT_TIMEOUT:?}");
        let result: Result<Stream, BoxError> =
            timeout(CONNECT_TIMEOUT, connecting).await.map_err(describe_timeout)?;
        result.map(|stream| Stream { _guard, ..stream })
    };
    Ok((Connector::new(connector.map_future(limit_duration)), authorization))
}

/// Adds the proxy and the TLS layers that `endpoint` needs to `tcp_connector`.
fn add_route(
    tcp_connector: Connector,
    endpoint: &Uri,
    ca_bundle: Option<&CaBundle>,
) -> io::Result<(Connector, Option<HeaderValue>)> {
    let Some(proxy) = Matcher::from_env().intercept(endpoint) else {
        check_proxy_variables(endpoint)?;
        return Ok((add_tls(tcp_connector, endpoint, ca_bundle)?, None));
    };
    let (proxy_uri, authorization) = (proxy.uri().clone(), proxy.basic_auth().cloned());
    let proxy_connector = add_tls(tcp_connector, &proxy_uri, ca_bundle)?;
    if is_https(endpoint) {
        let mut tunnel = Tunnel::new(proxy_uri, proxy_connector);
        if let Some(authorization) = authorization {
            tunnel = tunnel.with_auth(authorization);
        }
        return Ok((add_tls(erase_type(tunnel), endpoint, ca_bundle)?, None));
    }
    let forwarder = proxy_connector
        .map_request(move |_| proxy_uri.clone())
        .map_response(|stream| Stream { is_forward_proxy: true, ..stream });
    Ok((Connector::new(forwarder), authorization))
}

/// Fails if a proxy variable that applies to `endpoint` is malformed, which [`Matcher`] ignores.
fn check_proxy_variables(endpoint: &Uri) -> io::Result<()> {
    let read_variable = |name: &str| {
        std::env::var(name).or_else(|_| std::env::var(name.to_lowercase())).unwrap_or_default()
    };
    let is_used = |proxy: &str| {
        let matcher = Matcher::builder().all(proxy).no(read_variable("NO_PROXY")).build_lossy();
        matcher.intercept(endpoint).is_some()
    };
    let is_exempt = !is_used("http://proxy.invalid");
    for name in [if is_https(endpoint) { "HTTPS_PROXY" } else { "HTTP_PROXY" }, "ALL_PROXY"] {
        let value = read_variable(name);
        if !is_exempt && !value.trim().is_empty() && !is_used(&value) {
            // The value can contain a password.
            return Err(io::Error::other(format!("{name} is not a URL such as http://HOST:PORT")));
        }
    }
    Ok(())
}

/// Returns what decides which server a request to `endpoint` reaches. It has no credentials.
pub(crate) fn describe_route(endpoint: &str) -> String {
    let proxy = endpoint.parse().ok().and_then(|uri| Matcher::from_env().intercept(&uri));
    let resolver_files = RESOLVER_FILES.map(|path| std::fs::read(path).ok());
    format!("{:?}", (endpoint, proxy.as_ref().map(|proxy| proxy.uri()), resolver_files))
}

fn is_https(uri: &Uri) -> bool {
    uri.scheme_str() == Some("https")
}

fn build_tcp_connector(resolver: Resolver) -> Connector {
    let resolve_host = move |name: Name| resolver.clone().resolve_host(name.as_str().to_owned());
    let mut connector = HttpConnector::new_with_resolver(service_fn(resolve_host));
    connector.enforce_http(false);
    connector.set_connection_attempt_delay(Some(NEXT_ADDRESS_DELAY));
    connector.set_nodelay(true);
    connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
    let connector = service_fn(move |uri| retry_without_descriptors(connector.clone(), uri));
    erase_type(connector.map_response(|stream: TokioIo<TcpStream>| {
        // Some sandboxed kernels lack the option. Progress is then reported in larger steps.
        if let Err(error) = SockRef::from(stream.inner()).set_tcp_notsent_lowat(MAX_UNSENT_BYTES) {
            tracing::debug!(%error, "cannot set TCP_NOTSENT_LOWAT");
        }
        stream
    }))
}

/// Connects to `uri`, and retries for [`DESCRIPTOR_TIMEOUT`] while the process has no free descriptor.
async fn retry_without_descriptors<S>(connector: S, uri: Uri) -> Result<S::Response, S::Error>
where
    S: Service<Uri, Error: std::error::Error> + Clone,
{
    let started_at = Instant::now();
    let is_shortage = |error: &S::Error| {
        let cause = std::error::Error::source(error).and_then(|cause| cause.downcast_ref());
        cause.and_then(Errno::from_io_error) == Some(Errno::MFILE)
    };
    loop {
        match connector.clone().oneshot(uri.clone()).await {
            Err(error) if is_shortage(&error) && started_at.elapsed() < DESCRIPTOR_TIMEOUT => {}
            result => return result,
        }
        sleep(DESCRIPTOR_RETRY_INTERVAL).await;
    }
}

/// Loads the system's certificates only if `uri` needs them.
fn add_tls(connector: Connector, uri: &Uri, ca_bundle: Option<&CaBundle>) -> io::Result<Connector> {
    if !is_https(uri) {
        return Ok(connector);
    }
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let builder = match ca_bundle {
        Some(ca_bundle) => {
            let config = ClientConfig::builder_with_provider(provider.into());
            let config = config.with_safe_default_protocol_versions().map_err(io::Error::other)?;
            let config = config.with_root_certificates(ca_bundle.roots.clone());
            HttpsConnectorBuilder::new().with_tls_config(config.with_no_client_auth())
        }
        None => HttpsConnectorBuilder::new().with_provider_and_platform_verifier(provider)?,
    };
    let connector: HttpsConnector<_> =
        builder.https_only().enable_http1().wrap_connector(connector);
    Ok(erase_type(connector))
}

fn erase_type<S>(connector: S) -> Connector
where
    S: Service<Uri, Response: Io + 'static, Error: Into<BoxError>, Future: Send + 'static>,
    S: Clone + Send + Sync + 'static,
{
    let wrap_stream =
        |io: S::Response| Stream { io: Box::new(io), is_forward_proxy: false, _guard: None };
    Connector::new(connector.map_response(wrap_stream).map_err(Into::into))
}

trait Io: Connection + Read + Write + Send + Unpin {}

impl<T: Connection + Read + Write + Send + Unpin> Io for T {}

pub(super) struct Stream {
    io: Box<dyn Io>,
    /// Whether requests must name the endpoint in their request line.
    is_forward_proxy: bool,
    /// Only the outermost layer of a connection has one.
    _guard: Option<ConnectionGuard>,
}

impl Connection for Stream {
    fn connected(&self) -> Connected {
        let expiry = ConnectionExpiry(Instant::now() + rand::random_range(CONNECTION_LIFETIME));
        self.io.connected().proxy(self.is_forward_proxy).extra(expiry)
    }
}

impl Read for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_read(context, buffer)
    }
}

impl Write for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}
