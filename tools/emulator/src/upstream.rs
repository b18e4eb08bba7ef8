//! An HTTP client that forwards signed requests to another server.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{self, Poll};
use std::time::Duration;

use anyhow::{Context, ensure};
use http::header::CONNECTION;
use http::uri::Authority;
use http::{Request, Response, Uri};
use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{Connected, Connection, HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioIo};
use s3s::Body;
use tokio::net::TcpStream;
use tower::util::MapResponse;

/// MinIO closes a connection that is idle for 30 s, which would fail a concurrent request.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

type Connector = MapResponse<HttpConnector, fn(TokioIo<TcpStream>) -> UpstreamSocket>;

/// One server, and a pool of connections to it.
pub struct Upstream {
    authority: Authority,
    client: Client<Connector, Body>,
}

impl Upstream {
    /// Prepares the client for `url`, the value of the command-line option `option_name`.
    pub fn new(option_name: &str, url: &Uri) -> anyhow::Result<Self> {
        ensure!(
            url.scheme_str() == Some("http") && url.path() == "/",
            "{option_name} must have the form http://HOST:PORT, got {url}"
        );
        let authority = url.authority().with_context(|| format!("{option_name} has no host"))?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new())
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .build(Connector::new(connector, UpstreamSocket));
        Ok(Self { authority: authority.clone(), client })
    }

    /// Forwards `request`. Its Host header is signed, so it keeps the value that the client sent.
    pub async fn send_request(&self, mut request: Request<Body>) -> anyhow::Result<Response<Body>> {
        let path = request.uri().path_and_query().context("request has no path")?.clone();
        let uri = Uri::builder().scheme("http").authority(self.authority.clone());
        *request.uri_mut() = uri.path_and_query(path).build()?;
        let mut response = self.client.request(request).await?;
        response.headers_mut().remove(CONNECTION);
        Ok(response.map(Body::from))
    }
}

/// A socket that discards writes once the server has closed the connection.
///
/// MinIO sends a 412 before it reads the body, and then resets the connection. hyper would report
/// the failed write, although the response can still be read. Without a response, the read fails.
struct UpstreamSocket(TokioIo<TcpStream>);

impl Connection for UpstreamSocket {
    fn connected(&self) -> Connected {
        self.0.connected()
    }
}

impl Read for UpstreamSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl Write for UpstreamSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices).map(|result| {
            result.or_else(|error| match error.kind() {
                ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => {
                    Ok(slices.iter().map(|slice| slice.len()).sum())
                }
                _ => Err(error),
            })
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(
        mut self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(
        mut self: Pin<&mut Self>,
        context: &mut task::Context<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
