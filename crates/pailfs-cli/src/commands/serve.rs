//! `pailfs serve`: finds or becomes the daemon of the extension that runs it.
//!
//! The reply, a frame with a `Result<DaemonAddress>`, goes to the socket that is standard input.

use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::absolute;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use pailfs_client::protocol::{RESTART_ARGUMENT, SnapshotSource, encode_frame};
use pailfs_client::{DaemonAddress, Error, ErrorKind};
use pailfs_engine::{Options, VersionSelector, Volume};
use pailfs_socket::{
    OpenWriter, Server, ServerConfig, convert_source, defer_clients, receive_stored_source,
};
use pailfs_store::{StoreConnection, VolumeUrl};
use pailfs_vfs::{Role, SnapshotSet};
use tokio::io::AsyncReadExt;
use tokio::net::UnixListener;
use tokio::task::JoinHandle;

use super::daemon_arguments::DaemonArguments;
use crate::connection::{create_volume, format_error, parse_url};
use crate::election::{Election, elect_daemon, list_shared_addresses};
use crate::metrics;
use crate::output::format_json;
use crate::standby::classify_failed_takeover;
use crate::start_mode::{StartMode, find_engine_error};
use crate::startup::{Startup, open_writer};
use crate::status::MountStatus;
use crate::termination::SignalError;

/// How long the last client's close waits for the release of the lease, which writes no local file.
const LEASE_RELEASE_WAIT: Duration = Duration::from_secs(1);
/// A supervisor signals a reader's daemon together with its clients. If they exit within this time,
/// the daemon can release its lease.
const CLIENT_EXIT_WAIT: Duration = Duration::from_secs(1);
/// An open that completes within this time after its client's exit releases its lease.
const ABANDONED_OPEN_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args)]
#[command(args_override_self = true, disable_help_flag = true)]
#[command(mut_arg("foreground", |argument| argument.hide(true)))]
#[command(mut_arg("allow_other", |argument| argument.hide(true)))]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// With --snapshot or --at, share the daemon among the clients that give KEY
    #[arg(long, value_name = "KEY", requires = "stored_version")]
    sharing_key: Option<String>,
    /// Replace a daemon that has exited
    #[arg(long, hide = true)]
    restart: bool,
    /// With --writer, wait through faults of the store
    #[arg(long, hide = true)]
    standby: bool,
    #[command(flatten)]
    daemon: DaemonArguments,
}

impl Arguments {
    fn get_start_mode(&self) -> StartMode {
        match self {
            Self { restart: true, .. } => StartMode::Restart,
            Self { standby: true, .. } => StartMode::Standby,
            _ => StartMode::First,
        }
    }
}

/// How a daemon opens its volume.
struct OpenPlan {
    mode: StartMode,
    /// The named snapshot or restore point that the previous daemon has shown.
    stored_source: Option<SnapshotSource>,
    /// Whether the daemon stands in for another, which can still have the ports.
    is_replacement: bool,
}

struct Daemon {
    url: VolumeUrl,
    startup: Startup,
    server: Arc<Server>,
    listener: UnixListener,
    metrics_task: Option<JoinHandle<()>>,
}

pub async fn run_serve(arguments: Arguments) -> Result<()> {
    let mut client = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    client.set_nonblocking(true)?;
    let mode = arguments.get_start_mode();
    let (reply, daemon) = match find_or_start_daemon(arguments, &client).await {
        Ok((address, daemon)) => (Ok(address), daemon),
        // The client starts another daemon, as it does after SIGKILL. A first open fails instead: a
        // supervisor can be stopping its client too, and a writer's open would go on to fence.
        Err(error) if error.is::<SignalError>() && mode != StartMode::First => {
            (Err(Error::new(ErrorKind::Disconnected, describe_failure(&error))), None)
        }
        Err(error) => (Err(Error::new(ErrorKind::DaemonFailed, describe_failure(&error))), None),
    };
    client.set_nonblocking(false)?;
    let is_client_waiting = client.write_all(&encode_frame(&reply, 0)).is_ok();
    if let Some(daemon) = daemon {
        daemon.serve_sessions(is_client_waiting).await;
    }
    Ok(())
}

/// SQLAlchemy strips `?writer=true` from its URL, so an intended writer can start as a reader.
fn describe_failure(error: &anyhow::Error) -> String {
    match find_engine_error(error) {
        Some(pailfs_engine::Error::VolumeNotFound) => format!(
            "{}; only a writer creates one: call open_writer, or end the path with \
             ?writer=true (in a SQLAlchemy URL, %3Fwriter=true)",
            format_error(error)
        ),
        _ => format!("{error:#}"),
    }
}

/// Runs `operation`, unless `client` is interrupted or killed first.
async fn run_for_client<T>(
    client: &UnixStream,
    operation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let mut client = tokio::net::UnixStream::from_std(client.try_clone()?)?;
    let wait_for_exit = async {
        drop(client.read_u8().await);
        tokio::time::sleep(ABANDONED_OPEN_TIMEOUT).await;
    };
    tokio::select! {
        result = operation => result,
        () = wait_for_exit => Err(anyhow!("the client has exited")),
    }
}

/// Returns the daemon's address, and the daemon itself if this process has won the election.
async fn find_or_start_daemon(
    arguments: Arguments,
    client: &UnixStream,
) -> Result<(DaemonAddress, Option<Daemon>)> {
    let mode = arguments.get_start_mode();
    let Arguments { url, sharing_key, daemon: arguments, .. } = arguments;
    let (url, options) = (parse_url(&url)?, arguments.build_options()?);
    reject_unused_options(&arguments)?;
    let is_following = arguments.version.get_selector() == VersionSelector::Latest;
    let mut stored_source = None;
    if mode == StartMode::Restart && !is_following {
        let stream = tokio::net::UnixStream::from_std(client.try_clone()?)?;
        stored_source = Some(receive_stored_source(stream).await?);
    }
    let backend = run_for_client(client, mode.connect_backend(&url, options.sync_timeout)).await?;
    let mut shared_addresses = Vec::new();
    if !arguments.writer && (is_following || sharing_key.is_some()) {
        let command_line: Vec<_> =
            std::env::args_os().skip(1).filter(|argument| argument != RESTART_ARGUMENT).collect();
        // A relative path names another file in each working directory.
        let paths =
            [&arguments.cache_dir, &arguments.log_file].map(|path| absolute(path.as_ref()?).ok());
        let configuration = format!("{command_line:?} {paths:?}");
        shared_addresses = list_shared_addresses(&backend.identity, &configuration);
    }
    let read_manifest = async || {
        let volume = create_volume(backend.clone(), options.clone(), None);
        let read = || async { Ok(volume.read_manifest().await?.0) };
        mode.retry_open(&volume, read).await.with_context(|| format!("cannot open {url}"))
    };
    let first_name = shared_addresses.first().map(|address| address.name.clone());
    match run_for_client(client, elect_daemon(shared_addresses, read_manifest)).await? {
        Election::Lost(address) => Ok((address, None)),
        Election::Won(address, listener) => {
            let is_replacement =
                mode == StartMode::Restart || first_name.is_some_and(|name| name != address.name);
            let plan = OpenPlan { mode, stored_source, is_replacement };
            let start = Daemon::start(url, backend, options, arguments, plan, &address, listener);
            let daemon = run_for_client(client, start).await?;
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
        plan: OpenPlan,
        address: &DaemonAddress,
        listener: UnixListener,
    ) -> Result<Self> {
        let (backend, log_name) = (async { Ok(backend) }, "logs/daemon.log");
        let open = async {
            let mut startup = Startup::prepare_with_backend(
                &url,
                backend,
                options,
                &arguments,
                log_name,
                plan.is_replacement,
            )
            .await?;
            let volume = startup.volume.clone();
            let open = || open_first_role(&volume, &arguments, plan.stored_source.as_ref());
            let role = startup.run_until_signal(plan.mode.retry_open(&volume, open)).await;
            role.map(|role| (startup, role)).with_context(|| format!("cannot open {url}"))
        };
        let (mut startup, role) = tokio::select! {
            result = open => result?,
            never = defer_clients(&listener, &address.token) => match never {},
        };
        let (volume, arguments) = (startup.volume.clone(), Arc::new(arguments));
        let (status_volume, status_url) = (volume.clone(), url.to_string());
        let shared_cache = startup.shared_cache.clone();
        let (max_commit_age, is_writer) = (arguments.max_commit_age, arguments.writer);
        let collect_status = move |role: &Role, server: &Server| {
            let is_standby = is_writer && matches!(role, Role::Reader(_));
            MountStatus::collect(
                &status_volume,
                role,
                server.count_open_handles(),
                &status_url,
                shared_cache.as_deref(),
                max_commit_age.filter(|_| !is_standby),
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
                .then(|| defer_writer(&volume, &arguments, url.to_string(), plan.mode)),
            is_writer_borrowed: false,
            render_status: Box::new(move |role, server| format_json(&collect_status(role, server))),
        });
        let metrics_task = startup.metrics_listener.take().map(|listener| {
            let server = server.clone();
            metrics::start_server(listener, move || {
                Some(collect_metrics(&server.get_role()?, &server))
            })
        });
        tracing::info!(%url, socket = address.name, writer = arguments.writer, "serving");
        // This fails if the starting client was interrupted or killed.
        if let Err(error) = startup.report_ready() {
            server.close_role().await;
            return Err(error);
        }
        let sharing_server = server.clone();
        startup.start_sharing(move || sharing_server.get_role());
        Ok(Self { url, startup, server, listener, metrics_task })
    }

    async fn serve_sessions(self, is_client_waiting: bool) {
        let Self { url, mut startup, server, listener, metrics_task } = self;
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
            () = server.clone().accept_connections(listener) => {}
        }
        // The socket's name is free, so the next daemon needs the port.
        metrics_task.inspect(JoinHandle::abort);
        let stop_local_writes = async {
            startup.close_local_files().await;
            tokio::time::sleep(LEASE_RELEASE_WAIT).await;
        };
        let mut close_role = std::pin::pin!(async {
            tokio::join!(startup.stop_sharing(), server.close_role());
        });
        let is_role_closed = tokio::select! {
            () = stop_local_writes => false,
            () = &mut close_role => {
                startup.close_local_files().await;
                true
            }
        };
        tracing::info!(%url, "stopped");
        if !is_role_closed {
            server.release_last_client();
            close_role.await;
        }
    }
}

/// A writer's daemon starts as a reader, so that its client can check the database before it fences.
async fn open_first_role(
    volume: &Arc<Volume>,
    arguments: &DaemonArguments,
    stored_source: Option<&SnapshotSource>,
) -> Result<Option<Role>> {
    let selector = arguments.version.get_selector();
    let snapshots = match stored_source.map(convert_source) {
        _ if arguments.writer => SnapshotSet::open_if_present(volume).await?,
        Some(source) => Some(SnapshotSet::reopen_version(volume, &selector, &source).await?),
        None => Some(SnapshotSet::open_version(volume, &selector).await?),
    };
    Ok(snapshots.map(Role::Reader))
}

fn defer_writer(
    volume: &Arc<Volume>,
    arguments: &Arc<DaemonArguments>,
    url: String,
    mode: StartMode,
) -> OpenWriter {
    let (volume, arguments) = (volume.clone(), arguments.clone());
    Box::new(move |inactive_version, check_manifest| {
        let (volume, arguments, url) = (volume.clone(), arguments.clone(), url.clone());
        Box::pin(async move {
            let open = || open_writer(&volume, &arguments, inactive_version, &check_manifest);
            mode.retry_open(&volume, open).await.map_err(|error| {
                let kind = inactive_version.and(classify_failed_takeover(&error));
                let message = format!("cannot open {url}: {error:#}");
                Error::new(kind.unwrap_or(ErrorKind::DaemonFailed), message)
            })
        })
    })
}
