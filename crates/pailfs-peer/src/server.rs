//! Serving values to the other members.
//!
//! Each request is checked against the records of the volume that it names. A client that is a member
//! of none of the daemon's volumes is disconnected without a reply.

use std::future::pending;
use std::io::{self, ErrorKind::PermissionDenied};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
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
use tokio_util::sync::CancellationToken;

use crate::admission::PendingConnections;
use crate::link::IDLE_TIMEOUT;
use crate::protocol::{Request, VOLUME_HEADER, ValueHash, VolumeTag};
use crate::tls::Fingerprint;
use crate::{PeerGroup, PeerNode};

/// How long a client has to prove that it is a member.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a member of one volume waits for the read of its record in another. It is less than the
/// timeout of a probe, so that a slow volume does not make the daemon count as failed.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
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

impl PeerNode {
    pub(crate) async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let acceptor = TlsAcceptor::from(Arc::new(self.identity.build_server_config()));
        let mut connections = PendingConnections::default();
        loop {
            match listener.accept().await {
                Ok((stream, source)) => {
                    let token = connections.add_connection(source.ip());
                    self.spawn_task(self.clone().serve_connection(acceptor.clone(), stream, token));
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
        let is_admitted = AtomicBool::new(false);
        let admit_client = || {
            is_admitted.store(true, Relaxed);
            admission_token.cancel();
        };
        let wait_for_refusal = async {
            drop(timeout(AUTHENTICATION_TIMEOUT, admission_token.cancelled()).await);
            if is_admitted.load(Relaxed) {
                pending().await
            }
        };
        tokio::select! {
            result = self.answer_requests(acceptor, stream, admit_client) => {
                result.unwrap_or_else(|error| tracing::debug!(%error, "a peer's connection failed"));
            }
            () = wait_for_refusal => {}
        }
        admission_token.cancel();
        self.refused_connections.fetch_add((!is_admitted.load(Relaxed)).into(), Relaxed);
    }

    /// Calls `admit_client` once the client is known to be a member of a volume.
    async fn answer_requests(
        &self,
        acceptor: TlsAcceptor,
        stream: TcpStream,
        admit_client: impl Fn(),
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let stream = acceptor.accept(stream).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let fingerprint = Fingerprint::compute(certificate.ok_or(PermissionDenied)?);
        if self.find_common_group(fingerprint).is_some() {
            admit_client();
        } else if let Some(group) = self.get_only_group() {
            // No request is needed to tell which volume must have the client's record.
            group.admit_member(fingerprint).await.ok_or(PermissionDenied)?;
            admit_client();
        }
        let admit_client = &admit_client;
        let service = service_fn(|request: hyper::Request<Incoming>| async move {
            let group = match request.headers().get(VOLUME_HEADER) {
                Some(tag) => self.get_group(&VolumeTag(tag.clone())),
                None => self.find_common_group(fingerprint),
            };
            let is_known = || self.find_common_group(fingerprint).is_some();
            let limit = if is_known() { LOOKUP_TIMEOUT } else { AUTHENTICATION_TIMEOUT };
            let reply = match timeout(limit, async { group?.admit_member(fingerprint).await }).await
            {
                Ok(Some(group)) => {
                    admit_client();
                    let task_group = group.clone();
                    group.spawn_task(async move { task_group.answer_request(request).await }).await
                }
                _ => None,
            };
            let refuse = || is_known().then(|| create_reply(StatusCode::FORBIDDEN, Bytes::new()));
            reply.or_else(refuse).ok_or(io::Error::from(PermissionDenied))
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT * 2)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        connection.await.map_err(io::Error::other)
    }
}

impl PeerGroup {
    /// Returns this group if the client with `fingerprint` is a member. The read of its record continues
    /// if the caller stops waiting, and the new member is then probed.
    async fn admit_member(self: Arc<Self>, fingerprint: Fingerprint) -> Option<Arc<Self>> {
        let member = match self.get_member(fingerprint) {
            Some(member) => member,
            None => {
                let group = self.clone();
                self.spawn_task(async move { group.authenticate_client(fingerprint).await })
                    .await??
            }
        };
        member.record_request();
        Some(self)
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
                self.last_notice.record_version(version);
                create_reply(StatusCode::OK, Bytes::new())
            }
            Some(Request::GetValue(hash)) => self.serve_value(hash, false).await,
            Some(Request::GetCompressedValue(hash)) => self.serve_value(hash, true).await,
            Some(Request::Preload(version)) => {
                self.preload_own_share(version).await;
                create_reply(StatusCode::OK, Bytes::new())
            }
        }
    }

    async fn serve_value(&self, hash: ValueHash, may_compress: bool) -> Response<Full<Bytes>> {
        for cache in self.list_caches() {
            if let Some(value) = cache.read_value(hash, may_compress).await {
                self.counters.served_values.fetch_add(1, Relaxed);
                return create_reply(StatusCode::OK, value);
            }
        }
        create_reply(StatusCode::NOT_FOUND, Bytes::new())
    }
}
