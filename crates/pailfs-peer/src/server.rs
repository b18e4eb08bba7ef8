//! Serving values to the other members.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;

use crate::PeerGroup;
use crate::admission::PendingConnections;
use crate::group::spawn_task;
use crate::member::{IDLE_TIMEOUT, Member};
use crate::protocol::{Request, ValueHash};
use crate::tls::Fingerprint;

/// How long a client has to prove that it is a member.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The limit of a request's header. It is the smallest that hyper accepts.
const MAX_HEADER_BYTES: usize = 8192;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

fn create_reply(status: StatusCode, body: Bytes) -> Response<Full<Bytes>> {
    let mut response = Response::new(Full::new(body));
    *response.status_mut() = status;
    response
}

fn create_refusal(status: StatusCode) -> Response<Full<Bytes>> {
    let mut response = create_reply(status, Bytes::new());
    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    response
}

impl PeerGroup {
    pub(crate) async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let acceptor = TlsAcceptor::from(Arc::new(self.identity.build_server_config()));
        let mut pending = PendingConnections::default();
        loop {
            match listener.accept().await {
                Ok((stream, source)) => {
                    let token = pending.add_connection(source.ip());
                    let task = self.clone().serve_connection(acceptor.clone(), stream, token);
                    spawn_task(&self.shutdown, task);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer's connection");
                    sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        acceptor: TlsAcceptor,
        stream: TcpStream,
        admission_token: CancellationToken,
    ) {
        let admission = timeout(AUTHENTICATION_TIMEOUT, self.admit_client(acceptor, stream));
        let admission = admission_token.run_until_cancelled(admission).await;
        admission_token.cancel();
        let Some(Ok(Some((stream, member)))) = admission else {
            self.counters.refused_connections.fetch_add(1, Relaxed);
            return;
        };
        let group = &self;
        let service = service_fn(|request| async move {
            Ok::<_, Infallible>(group.answer_request(request).await)
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT * 2)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        if let Some(Err(error)) = member.removal.run_until_cancelled(connection).await {
            tracing::debug!(%error, address = %member.record.address, "a peer's connection failed");
        }
    }

    async fn admit_client(
        self: &Arc<Self>,
        acceptor: TlsAcceptor,
        stream: TcpStream,
    ) -> Option<(TlsStream<TcpStream>, Arc<Member>)> {
        stream.set_nodelay(true).ok()?;
        let stream = acceptor.accept(stream).await.ok()?;
        let fingerprint = Fingerprint::compute(stream.get_ref().1.peer_certificates()?.first()?);
        Some((stream, self.authenticate_client(fingerprint).await?))
    }

    async fn answer_request(&self, request: hyper::Request<Incoming>) -> Response<Full<Bytes>> {
        if !request.body().is_end_stream() {
            return create_refusal(StatusCode::PAYLOAD_TOO_LARGE);
        }
        let path = request.uri().path_and_query().map_or("", |path| path.as_str());
        match Request::parse_path(path).filter(|_| request.method() == Method::GET) {
            None => create_refusal(StatusCode::BAD_REQUEST),
            Some(Request::Probe) => create_reply(StatusCode::OK, Bytes::new()),
            Some(Request::Notice(version)) => {
                self.record_notice(version);
                create_reply(StatusCode::OK, Bytes::new())
            }
            Some(Request::GetValue(hash)) => self.serve_value(hash, false).await,
            Some(Request::GetCompressedValue(hash)) => self.serve_value(hash, true).await,
            Some(Request::Preload(version)) => {
                self.cache.preload_version(version, self.get_ownership()).await;
                create_reply(StatusCode::OK, Bytes::new())
            }
        }
    }

    async fn serve_value(&self, hash: ValueHash, may_compress: bool) -> Response<Full<Bytes>> {
        let Some(value) = self.cache.read_value(hash, may_compress).await else {
            return create_reply(StatusCode::NOT_FOUND, Bytes::new());
        };
        self.counters.served_values.fetch_add(1, Relaxed);
        create_reply(StatusCode::OK, value)
    }
}
