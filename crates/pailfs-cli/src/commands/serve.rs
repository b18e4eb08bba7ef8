//! `pailfs serve`: finds or becomes the daemon of the extension that runs it.
//!
//! The reply, a frame with a `Result<DaemonAddress>`, goes to the socket that is standard input.

use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::absolute;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pailfs_client::protocol::encode_frame;
use pailfs_client::{DaemonAddress, Error, ErrorKind};
use pailfs_engine::{Options, VersionSelector, Volume};
use pailfs_socket::{OpenWriter, Server, ServerConfig};
use pailfs_store::{StoreConnection, VolumeUrl};
use pailfs_vfs::{Role, SnapshotSet};
use tokio::net::UnixListener;

use super::daemon_arguments::DaemonArguments;
use crate::connection::{connect_backend, create_volume, parse_url};
use crate::election::{Election, elect_daemon, list_shared_addresses};
use crate::metrics;
use crate::output::format_json;
use crate::standby::classify_failed_takeover;
use crate::startup::{Startup, open_role, open_writer};
use crate::status::MountStatus;

/// How long the last client's close waits for the release of the lease, which writes no local file.
const LEASE_RELEASE_WAIT: Duration = Duration::from_secs(1);
/// A supervisor signals a reader's daemon together with its clients. If they exit within this time,
/// the daemon can release its lease.
const CLIENT_EXIT_WAIT: Duration = Duration::from_secs(1);

#[derive(Args)]
#[command(args_override_self = true, disable_help_flag = true)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// With --snapshot or --at, share the daemon among the clients that give KEY
    #[arg(long, value_name = "KEY", requires = "stored_version")]
    sharing_key: Option<String>,
    #[command(flatten)]
    daemon: DaemonArguments,
}

struct Daemon {
    url: VolumeUrl,
    startup: Startup,
    server: Arc<Server>,
    listener: UnixListener,
}

pub async fn run_serve(arguments: Arguments) -> Result<()> {
    let mut client = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let (reply, daemon) = match find_or_start_daemon(arguments).await {
        Ok((address, daemon)) => (Ok(address), daemon),
        Err(error) => (Err(Error::new(ErrorKind::DaemonFailed, describe_failure(&error))), None),
    };
    let is_client_waiting = client.write_all(&encode_frame(&reply, 0)).is_ok();
    if let Some(daemon) = daemon {
        daemon.serve_sessions(is_client_waiting).await;
    }
    Ok(())
}

/// SQLAlchemy strips `?writer=true` from its URL, so an intended writer can start as a reader.
fn describe_failure(error: &anyhow::Error) -> String {
    let engine_error = match error.downcast_ref() {
        Some(pailfs_vfs::Error::Engine(engine_error)) => Some(engine_error),
        _ => error.downcast_ref(),
    };
    match engine_error {
        Some(pailfs_engine::Error::VolumeNotFound) => format!(
            "{error:#}; only a writer creates one: call open_writer, or end the path with \
             ?writer=true (in a SQLAlchemy URL, %3Fwriter=true)"
        ),
        _ => format!("{error:#}"),
    }
}

/// Returns the daemon's address, and the daemon itself if this process has won the election.
async fn find_or_start_daemon(arguments: Arguments) -> Result<(DaemonAddress, Option<Daemon>)> {
    let Arguments { url, sharing_key, daemon: arguments } = arguments;
    let (url, options) = (parse_url(&url)?, arguments.build_options()?);
    reject_unused_options(&arguments)?;
    let backend = connect_backend(&url).await?;
    let mut shared_addresses = Vec::new();
    let is_following = arguments.version.get_selector() == VersionSelector::Latest;
    if !arguments.writer && (is_following || sharing_key.is_some()) {
        let command_line: Vec<_> = std::env::args_os().skip(1).collect();
        // A relative path names another file in each working directory.
        let paths =
            [&arguments.cache_dir, &arguments.log_file].map(|path| absolute(path.as_ref()?).ok());
        let configuration = format!("{command_line:?} {paths:?}");
        shared_addresses = list_shared_addresses(&backend.identity, &configuration);
    }
    let read_manifest = async || {
        let volume = create_volume(backend.clone(), Options::default(), None);
        let result = volume.read_manifest().await.with_context(|| format!("cannot open {url}"));
        Ok(result?.0)
    };
    match elect_daemon(shared_addresses, read_manifest).await? {
        Election::Lost(address) => Ok((address, None)),
        Election::Won(address, listener) => {
            let daemon =
                Daemon::start(url, backend, options, arguments, &address, listener).await?;
            Ok((address, Some(daemon)))
        }
    }
}

fn reject_unused_options(arguments: &DaemonArguments) -> Result<()> {
    for (is_unused, name, cause) in [
        (arguments.foreground, "--foreground", "the daemon always runs in the background"),
        (arguments.allow_other, "--allow-other", "the daemon is private to its user"),
        (
            arguments.writer_id_file.is_some() && !arguments.writer,
            "--writer-id-file",
            "a reader has no writer id",
        ),
    ] {
        ensure!(!is_unused, "mount_options must not contain {name}: {cause}");
    }
    Ok(())
}

impl Daemon {
    async fn start(
        url: VolumeUrl,
        backend: StoreConnection,
        options: Options,
        arguments: DaemonArguments,
        address: &DaemonAddress,
        listener: UnixListener,
    ) -> Result<Self> {
        let (backend, log_name) = (async { Ok(backend) }, "logs/daemon.log");
        let mut startup =
            Startup::prepare_with_backend(&url, backend, options, &arguments, log_name).await?;
        let (volume, arguments) = (startup.volume.clone(), Arc::new(arguments));
        let role = startup.run_until_signal(open_first_role(&volume, &arguments)).await;
        let role = role.with_context(|| format!("cannot open {url}"))?;
        let (status_volume, status_url) = (volume.clone(), url.to_string());
        let shared_cache = startup.shared_cache.clone();
        let collect_status = move |role: &Role, server: &Server| {
            MountStatus::collect(
                &status_volume,
                role,
                server.count_open_handles(),
                &status_url,
                shared_cache.as_deref(),
            )
            .add_readers(server.list_readers())
        };
        let collect_metrics = collect_status.clone();
        let server = Server::new(ServerConfig {
            volume: volume.clone(),
            token: address.token.clone(),
            role,
            open_writer: arguments
                .writer
                .then(|| defer_writer(&volume, &arguments, url.to_string())),
            is_writer_borrowed: false,
            render_status: Box::new(move |role, server| format_json(&collect_status(role, server))),
        });
        if let Some(listener) = startup.metrics_listener.take() {
            let server = server.clone();
            metrics::start_server(listener, move || {
                Some(collect_metrics(&server.get_role()?, &server))
            });
        }
        tracing::info!(%url, socket = address.name, writer = arguments.writer, "serving");
        // This fails if the starting client was interrupted or killed.
        if let Err(error) = startup.report_ready() {
            server.close_role().await;
            return Err(error);
        }
        let sharing_server = server.clone();
        startup.start_sharing(move || sharing_server.get_role());
        Ok(Self { url, startup, server, listener })
    }

    async fn serve_sessions(self, is_client_waiting: bool) {
        let Self { url, mut startup, server, listener } = self;
        let accept_connections = async {
            server.clone().accept_connections(listener).await;
            // The sessions of a replaced volume keep getting its error.
            std::future::pending::<()>().await;
        };
        let wait_for_termination = async {
            startup.signals.wait_for_signal().await;
            if matches!(server.get_role(), Some(Role::Reader(_))) {
                tokio::time::sleep(CLIENT_EXIT_WAIT).await;
            }
        };
        tokio::select! {
            biased;
            // The starting client was interrupted or killed.
            () = std::future::ready(()), if !is_client_waiting => {}
            () = server.wait_until_unused() => {}
            () = wait_for_termination => {}
            () = accept_connections => {}
        }
        let stop_local_writes = async {
            startup.close_local_files().await;
            tokio::time::sleep(LEASE_RELEASE_WAIT).await;
            server.release_last_client();
        };
        let mut close_role = std::pin::pin!(async {
            tokio::join!(startup.stop_sharing(), server.close_role());
        });
        tokio::select! {
            () = stop_local_writes => close_role.await,
            () = &mut close_role => startup.close_local_files().await,
        }
        tracing::info!(%url, "stopped");
    }
}

/// A writer's daemon starts as a reader, so that its client can check the database before it fences.
async fn open_first_role(
    volume: &Arc<Volume>,
    arguments: &DaemonArguments,
) -> Result<Option<Role>> {
    if !arguments.writer {
        return open_role(volume, arguments).await.map(Some);
    }
    Ok(SnapshotSet::open_if_present(volume).await?.map(Role::Reader))
}

fn defer_writer(volume: &Arc<Volume>, arguments: &Arc<DaemonArguments>, url: String) -> OpenWriter {
    let (volume, arguments) = (volume.clone(), arguments.clone());
    Box::new(move |inactive_version| {
        let (volume, arguments, url) = (volume.clone(), arguments.clone(), url.clone());
        Box::pin(async move {
            open_writer(&volume, &arguments, inactive_version).await.map_err(|error| {
                let kind = inactive_version.and(classify_failed_takeover(&error));
                let message = format!("cannot open {url}: {error:#}");
                Error::new(kind.unwrap_or(ErrorKind::DaemonFailed), message)
            })
        })
    })
}
