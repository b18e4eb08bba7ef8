//! `pailfs serve`: the daemon that the extension starts.

use std::io::ErrorKind;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::Args;
use pailfs_client::protocol::{SOCKET_IN_USE_MESSAGE, TOKEN_VARIABLE};
use pailfs_engine::Volume;
use pailfs_socket::{OpenWriter, Server, ServerConfig, bind_socket};
use pailfs_vfs::{Role, SnapshotSet};

use super::daemon_arguments::DaemonArguments;
use crate::connection::parse_url;
use crate::output::format_json;
use crate::startup::{Startup, open_role, open_writer};
use crate::status::MountStatus;
use crate::{daemon, metrics};

#[derive(Args)]
#[command(args_override_self = true)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// The abstract socket to listen on
    #[arg(long, value_name = "NAME")]
    socket: String,
    #[command(flatten)]
    daemon: DaemonArguments,
}

pub async fn run_serve(Arguments { url, socket, daemon: arguments }: Arguments) -> Result<()> {
    let (url, options) = (parse_url(&url)?, arguments.build_options()?);
    let token = std::env::var(TOKEN_VARIABLE).context(TOKEN_VARIABLE)?;
    if !arguments.foreground && !daemon::is_daemon() {
        return daemon::start_daemon();
    }
    let listener = match bind_socket(&socket) {
        Err(error) if error.kind() == ErrorKind::AddrInUse => bail!(SOCKET_IN_USE_MESSAGE),
        result => result.with_context(|| format!("cannot listen on @{socket}"))?,
    };
    let mut startup = Startup::prepare(&url, options, &arguments, "logs/daemon.log").await?;
    let (volume, arguments) = (startup.volume.clone(), Arc::new(arguments));
    let role = startup.run_until_signal(open_first_role(&volume, &arguments)).await;
    let role = role.with_context(|| format!("cannot open {url}"))?;
    let (status_volume, status_url) = (volume.clone(), url.to_string());
    let collect_status = move |role: &Role, handle_count| {
        MountStatus::collect(&status_volume, role, handle_count, &status_url)
    };
    let collect_metrics = collect_status.clone();
    let server = Server::new(ServerConfig {
        volume: volume.clone(),
        token,
        role,
        open_writer: arguments.writer.then(|| defer_writer(&volume, &arguments, url.to_string())),
        is_writer_borrowed: false,
        render_status: Box::new(move |role, count| format_json(&collect_status(role, count))),
    });
    if let Some(listener) = startup.metrics_listener.take() {
        let server = server.clone();
        metrics::start_server(listener, move || {
            Some(collect_metrics(&server.get_role()?, server.count_open_handles()))
        });
    }
    tracing::info!(%url, socket, writer = arguments.writer, "serving");
    startup.report_ready()?;
    tokio::select! {
        biased;
        () = server.wait_until_unused() => {}
        () = startup.signals.wait_for_signal() => {}
        // The sessions of a replaced volume keep getting its error.
        _ = async { (server.clone().accept_connections(listener).await, std::future::pending::<()>().await) } => {}
    }
    server.close_role().await;
    volume.close_cache().await;
    tracing::info!(%url, socket, "stopped");
    Ok(())
}

/// A writer's daemon starts as a reader, so that its client can check the database before it fences.
async fn open_first_role(
    volume: &Arc<Volume>,
    arguments: &DaemonArguments,
) -> Result<Option<Role>> {
    if !arguments.writer {
        return open_role(volume, arguments).await.map(Some);
    }
    match SnapshotSet::open(volume).await {
        Err(pailfs_vfs::Error::Engine(pailfs_engine::Error::VolumeNotFound)) => Ok(None),
        result => Ok(Some(Role::Reader(result?))),
    }
}

fn defer_writer(volume: &Arc<Volume>, arguments: &Arc<DaemonArguments>, url: String) -> OpenWriter {
    let (volume, arguments) = (volume.clone(), arguments.clone());
    Box::new(move || {
        let (volume, arguments, url) = (volume.clone(), arguments.clone(), url.clone());
        Box::pin(async move {
            open_writer(&volume, &arguments)
                .await
                .map_err(|error| format!("cannot open {url}: {error:#}"))
        })
    })
}
