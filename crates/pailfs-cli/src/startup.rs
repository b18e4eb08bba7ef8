//! What a mount does before it serves, and how a mount or a daemon becomes the writer.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use pailfs_engine::format::Manifest;
use pailfs_engine::{Options, Version, Volume, check_inactive_version, retry_open};
use pailfs_store::VolumeUrl;
use pailfs_vfs::{Role, SharedCache, SnapshotSet, WritableDirectory};
use sd_notify::NotifyState;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::cache_directory::{compute_partition, format_cache_name};
use crate::commands::daemon_arguments::DaemonArguments;
use crate::connection::{connect_backend, create_store, describe_process};
use crate::local_resources::{LocalResources, notify_supervisor};
use crate::peers::create_shared_cache;
use crate::start_mode::StartMode;
use crate::termination::{SignalError, TerminationSignals};
use crate::writer_id_file::resume_writer;
use crate::{daemon, metrics};

const FIRST_LEASE_TIMEOUT: Duration = Duration::from_secs(5);
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// The local resources of a mount. Opening a writer fences the previous one, so all of them are
/// acquired first.
pub struct Startup {
    pub volume: Arc<Volume>,
    pub cache_directory: PathBuf,
    pub metrics_listener: Option<TcpListener>,
    pub shared_cache: Option<Arc<SharedCache>>,
    pub signals: TerminationSignals,
    local: LocalResources,
}

impl Startup {
    /// Starts logging, and opens the cache. Sends no request to the store.
    pub async fn prepare(
        url: &VolumeUrl,
        mut options: Options,
        arguments: &DaemonArguments,
        default_log_name: &str,
    ) -> Result<Self> {
        let (local, signals) =
            LocalResources::open(url, None, &mut options, arguments, default_log_name).await?;
        let backend = connect_backend(url).await?;
        let partition = compute_partition(&format_cache_name(url, arguments), 0);
        let (store, host) = (create_store(backend.clone()), describe_process());
        let volume = Volume::with_resources(store, options, &local.resources, partition, host);
        let peer_node =
            arguments.peers.start_node(volume.get_options(), &Handle::current()).await?;
        let shared_cache =
            peer_node.map(|node| create_shared_cache(node, url, &volume, create_store(backend)));
        let metrics_listener = metrics::bind_listener(arguments.metrics_address).await?;
        if arguments.foreground {
            // Tests the socket. An empty status is the initial one.
            notify_supervisor(NotifyState::Status(""))?;
        }
        let cache_directory = local.cache_directory.clone();
        Ok(Self { volume, cache_directory, metrics_listener, shared_cache, signals, local })
    }

    /// Waits for `operation`, unless a termination signal arrives first.
    pub async fn run_until_signal<T>(
        &mut self,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            result = operation => result,
            () = self.signals.wait_for_signal() => Err(SignalError.into()),
        }
    }

    /// Joins the peer group, if there is one, once `get_role` returns a role.
    pub fn start_sharing(&self, get_role: impl Fn() -> Option<Role> + Send + 'static) {
        if let Some(shared_cache) = &self.shared_cache {
            shared_cache.start_sharing(get_role);
        }
    }

    /// Leaves the peer group, if there is one.
    pub async fn stop_sharing(&self) {
        if let Some(shared_cache) = &self.shared_cache {
            shared_cache.stop_sharing().await;
        }
    }

    /// Tells the supervisor, or the starting command, that the mount serves requests.
    pub fn report_ready(&self) -> Result<()> {
        self.local.report_ready()
    }
}

/// Listens on `address`. Waits briefly for a daemon that is exiting, which frees its socket's name
/// before its ports.
pub async fn bind_port(address: SocketAddr) -> io::Result<TcpListener> {
    let is_in_use = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
    retry_open(PORT_RELEASE_TIMEOUT, is_in_use, || TcpListener::bind(address)).await
}

/// Opens the volume of a mount in the role that `arguments` ask for.
pub async fn open_role(volume: &Arc<Volume>, arguments: &DaemonArguments) -> Result<Role> {
    let open = || async {
        Ok(match arguments.writer {
            true => Role::Writer(open_writer(volume, arguments, None, |_| Ok(())).await?),
            false => Role::Reader(
                SnapshotSet::open_version(volume, &arguments.version.get_selector()).await?,
            ),
        })
    };
    daemon::set_exit_with_command(true)?;
    let role = StartMode::First.retry_open(volume, open).await?;
    daemon::set_exit_with_command(false)?;
    Ok(role)
}

/// Fences all older writers. Replaces only a manifest that `check_manifest` accepts, and with
/// `inactive_version`, only that of this version.
pub async fn open_writer(
    volume: &Arc<Volume>,
    arguments: &DaemonArguments,
    inactive_version: Option<Version>,
    check_manifest: impl Fn(&Manifest) -> pailfs_engine::Result<()>,
) -> Result<Arc<WritableDirectory>> {
    let check_version = |manifest: &Manifest| {
        check_manifest(manifest)?;
        inactive_version.map_or(Ok(()), |version| check_inactive_version(manifest, version))
    };
    let directory = match &arguments.writer_id_file {
        Some(path) => resume_writer(volume, path, inactive_version, check_version).await?,
        None => WritableDirectory::open_if(volume, check_version).await?,
    };
    // `import` and `restore` of earlier releases recognize a running writer by its lease. The epoch
    // is taken, so a failure must not end the daemon; the renewals keep trying.
    drop(timeout(FIRST_LEASE_TIMEOUT, directory.get_writer().wait_for_lease()).await);
    Ok(directory)
}
