//! The daemon: one process that serves many volumes of a bucket.
//!
//! The daemon has the caches, the memory budget, the connections, the threads, the log and the
//! ports for metrics and peers. Each open volume has a socket of its own, its own view of the store's health and
//! throttling, and a [`TaskGroup`](pailfs_store::TaskGroup), which ends as a process would.
//! The daemon exits after its last volume. See journal/many-volumes.md.

mod admission;
mod open_volume;
mod outage_probe;
mod volume_table;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use pailfs_engine::Options;
use pailfs_peer::PeerNode;
use pailfs_socket::{OpeningClient, accept_connection};
use pailfs_store::{Platform, StoreConnection, SystemPlatform, VolumeUrl};
use parking_lot::Mutex;
use tokio::net::{TcpListener, UnixListener};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::time::sleep;

pub use self::admission::{convert_open_error, read_stored_volume};
pub use self::outage_probe::OutageProbe;
use self::volume_table::VolumeTable;
use crate::commands::serve::Arguments;
use crate::local_resources::LocalResources;
use crate::termination::TerminationSignals;
use crate::{metrics, runtime};

/// A supervisor signals a daemon together with its clients. If the readers exit within this time,
/// the daemon can release their leases.
const CLIENT_EXIT_WAIT: Duration = Duration::from_secs(1);

pub struct Daemon {
    /// Random. The names of the volumes' sockets end with it.
    id: u32,
    token: String,
    connection: StoreConnection,
    options: Options,
    local: LocalResources,
    /// Has the threads that serve the volumes. The election needs only one.
    runtime: Handle,
    volumes: VolumeTable,
    /// Why the daemon lacks a port. It then stands in for another, which can still have the port.
    listen_errors: Vec<String>,
    peer_node: Option<Arc<PeerNode>>,
    /// Until [`Daemon::serve_clients`] takes them.
    listeners: Mutex<Option<(TerminationSignals, Option<TcpListener>)>>,
    /// Set by SIGTERM or SIGINT.
    termination: SetOnce<()>,
}

/// Tells the clients that have `token` to wait for this daemon, which is starting.
async fn defer_clients(listener: &UnixListener, token: &str) -> Infallible {
    loop {
        let (stream, token) = (accept_connection(listener).await, token.to_owned());
        // A client that asks for a volume is disconnected, and runs an election.
        tokio::spawn(
            async move { OpeningClient::receive_request(stream, &token, false).await.is_ok() },
        );
    }
}

impl Daemon {
    /// Acquires the local resources. Sends no request to the store.
    pub async fn start(
        url: &VolumeUrl,
        connection: StoreConnection,
        mut options: Options,
        arguments: &Arguments,
        is_replacement: bool,
        token: String,
        listener: &UnixListener,
    ) -> Result<Arc<Self>> {
        let prepare = async {
            let bucket = Some(format!("{:?} {}", url.scheme, url.bucket));
            let daemon = &arguments.daemon;
            let (local, signals) =
                LocalResources::open(url, bucket, &mut options, daemon, "logs/daemon.log").await?;
            let runtime = runtime::start_runtime(runtime::count_worker_threads()?)?;
            let ports = tokio::join!(
                metrics::bind_listener(daemon.metrics_address),
                daemon.peers.start_node(&options, &runtime)
            );
            match ports {
                (Err(error), _) | (_, Err(error)) if !is_replacement => Err(error),
                ports => Ok((local, signals, runtime, ports)),
            }
        };
        let (local, signals, runtime, (metrics_listener, peer_node)) = tokio::select! {
            result = prepare => result?,
            never = defer_clients(listener, &token) => match never {},
        };
        let errors = [metrics_listener.as_ref().err(), peer_node.as_ref().err()];
        // This fails if the starting client was interrupted or killed.
        local.report_ready()?;
        Ok(Arc::new(Self {
            id: SystemPlatform::default().generate_random() as u32,
            token,
            connection,
            options,
            local,
            runtime,
            volumes: VolumeTable::new(arguments.max_volumes.get()),
            listen_errors: errors.iter().flatten().map(|error| format!("{error:#}")).collect(),
            peer_node: peer_node.ok().flatten(),
            listeners: Mutex::new(Some((signals, metrics_listener.ok().flatten()))),
            termination: SetOnce::new(),
        }))
    }

    /// Returns once the last volume is closed. Until `starter_exit`, waits for the starting client.
    pub async fn serve_clients(
        self: Arc<Self>,
        listener: UnixListener,
        starter_exit: impl Future<Output = ()>,
    ) {
        let Some((mut signals, metrics_listener)) = self.listeners.lock().take() else { return };
        let metrics_task = metrics_listener.map(|listener| {
            let daemon = self.clone();
            metrics::start_multi_volume_server(listener, move || daemon.volumes.collect_statuses())
        });
        let accept_clients = async {
            loop {
                let stream = accept_connection(&listener).await;
                self.runtime.spawn(self.clone().serve_client(stream));
            }
        };
        let watch_starter = async {
            starter_exit.await;
            self.volumes.release_starter();
        };
        let watch_signals = async {
            signals.wait_for_signal().await;
            self.termination.set(()).unwrap_or(());
            sleep(CLIENT_EXIT_WAIT).await;
            self.volumes.release_starter();
        };
        tokio::select! {
            biased;
            () = self.volumes.wait_until_stopped() => {}
            _ = async { tokio::join!(accept_clients, watch_starter, watch_signals) } => {}
        }
        // The socket's name is free, so the next daemon needs the ports.
        drop(listener);
        metrics_task.inspect(|task| task.abort());
        self.peer_node.iter().for_each(|node| node.stop_serving());
        self.volumes.wait_until_closed().await;
        self.local.close_files().await;
    }
}
