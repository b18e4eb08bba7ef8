//! Listeners and connections.

use std::error::Error;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use http::{Request, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use s3s::Body;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::broadcast;

use crate::backend::Backend;
use crate::control;
use crate::counters::Counters;
use crate::faults::network::Network;
use crate::faults::rules::Rules;
use crate::faults::{self, ConnectionReset};
use crate::request::{RequestSummary, get_access_key, parse_client_name};
use crate::router::BYPASS_HEADER;

/// The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const SILENT_CONNECTION_LIFETIME: Duration = Duration::from_secs(600);

/// The state that all listeners share.
pub struct Emulator {
    pub backend: Backend,
    pub network: Network,
    pub rules: Rules,
    pub counters: Counters,
    pub access_key: String,
    pub listen_ip: IpAddr,
    /// Carries the name of a client whose open connections stop responding.
    pub silenced_clients: broadcast::Sender<String>,
}

/// How the requests that arrive on one listener are attributed.
#[derive(Default)]
pub struct ListenerIdentity {
    /// The client of every request. If unset, the access key id identifies the client.
    pub client: Option<String>,
    /// Whether requests skip the fault layer and the counters.
    pub bypass: bool,
}

impl Emulator {
    /// Serves `port` in the background, and returns the endpoint URL.
    pub fn start_listener(
        self: &Arc<Self>,
        port: u16,
        identity: ListenerIdentity,
    ) -> anyhow::Result<String> {
        let address = SocketAddr::new(self.listen_ip, port);
        let listener =
            bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        let endpoint = format!("http://{}", listener.local_addr()?);
        let (emulator, identity) = (self.clone(), Arc::new(identity));
        tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        tokio::spawn(emulator.clone().serve_connection(stream, identity.clone()));
                    }
                    Err(error) => {
                        eprintln!("cannot accept a connection on {address}: {error}");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                }
            }
        });
        Ok(endpoint)
    }

    async fn serve_connection(
        self: Arc<Self>,
        mut stream: TcpStream,
        identity: Arc<ListenerIdentity>,
    ) -> std::io::Result<()> {
        stream.set_nodelay(true)?;
        let service = service_fn(|request| self.route_request(request, &identity));
        let connection = http1::Builder::new().serve_connection(TokioIo::new(&mut stream), service);
        let result = tokio::select! {
            biased;
            () = self.wait_until_silenced(&identity) => None,
            result = connection => Some(result),
        };
        let Some(result) = result else {
            // Nothing is read or written, and the socket stays open.
            tokio::time::sleep(SILENT_CONNECTION_LIFETIME).await;
            return Ok(());
        };
        if result.is_err_and(|error| error.source().is_some_and(<dyn Error>::is::<ConnectionReset>))
        {
            // With a zero linger time, closing the socket sends RST instead of FIN.
            rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO))?;
        }
        Ok(())
    }

    async fn wait_until_silenced(&self, identity: &ListenerIdentity) {
        let mut clients = self.silenced_clients.subscribe();
        while clients.recv().await.ok().is_none_or(|client| Some(client) != identity.client) {}
    }

    async fn route_request(
        self: &Arc<Self>,
        request: Request<Incoming>,
        identity: &ListenerIdentity,
    ) -> Result<Response<Body>, ConnectionReset> {
        let request = request.map(Body::from);
        if matches!(self.backend, Backend::Router(_)) {
            return Ok(self.backend.execute_request(request).await?);
        }
        if request.uri().path() == control::CONTROL_PATH {
            return Ok(control::handle_request(self, request).await);
        }
        if identity.bypass || request.headers().contains_key(BYPASS_HEADER) {
            return Ok(self.backend.execute_request(request).await?);
        }
        let client = identity
            .client
            .as_deref()
            .or_else(|| parse_client_name(get_access_key(&request)?, &self.access_key))
            .unwrap_or("default");
        let summary = RequestSummary::new(&request, client);
        faults::handle_request(self.clone(), summary, request).await
    }
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
