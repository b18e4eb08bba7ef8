//! What a mount and a socket daemon both do before they serve.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use pailfs_engine::format::Manifest;
use pailfs_engine::{Options, Version, Volume, check_inactive_version, retry_open};
use pailfs_store::{StoreConnection, VolumeUrl};
use pailfs_vfs::{Role, SharedCache, SnapshotSet, WritableDirectory};
use sd_notify::NotifyState;
use tokio::net::TcpListener;
use tokio::time::timeout;
use tracing::Level;

use crate::cache_directory::{create_cache_directory, open_disk_cache};
use crate::commands::daemon_arguments::DaemonArguments;
use crate::connection::{connect_backend, create_store, create_volume};
use crate::logging::LogFile;
use crate::start_mode::StartMode;
use crate::termination::{SignalError, TerminationSignals};
use crate::writer_id_file::resume_writer;
use crate::{daemon, logging, metrics};

const FIRST_LEASE_TIMEOUT: Duration = Duration::from_secs(5);
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// The local resources of a daemon. Opening a writer fences the previous one, so all of them are
/// acquired first.
pub struct Startup {
    pub volume: Arc<Volume>,
    pub cache_directory: PathBuf,
    pub metrics_listener: Option<TcpListener>,
    pub shared_cache: Option<Arc<SharedCache>>,
    pub signals: TerminationSignals,
    /// `None` with `--foreground`.
    background_log_file: Option<Arc<LogFile>>,
}

impl Startup {
    /// Starts logging, and opens the cache. Sends no request to the store.
    pub async fn prepare(
        url: &VolumeUrl,
        options: Options,
        arguments: &DaemonArguments,
        default_log_name: &str,
    ) -> Result<Self> {
        Self::prepare_with_backend(
            url,
            connect_backend(url),
            options,
            arguments,
            default_log_name,
            false,
        )
        .await
    }

    /// Like [`Startup::prepare`]. `backend` is awaited once logging has started. With
    /// `are_ports_optional`, a port that is in use is only reported in the status.
    pub async fn prepare_with_backend(
        url: &VolumeUrl,
        backend: impl Future<Output = Result<StoreConnection>>,
        mut options: Options,
        arguments: &DaemonArguments,
        default_log_name: &str,
        are_ports_optional: bool,
    ) -> Result<Self> {
        let cache_directory = create_cache_directory(arguments)?;
        let default_log_path = (!arguments.foreground).then(|| match &cache_directory {
            Some(directory) => directory.join(default_log_name),
            None => "/dev/null".into(),
        });
        let log_path = arguments.log_file.clone().or(default_log_path);
        let log_file = log_path.map(|path| LogFile::open(&path)).transpose()?;
        logging::start_logging(Level::INFO, arguments.log_format, log_file.clone());
        let signals = TerminationSignals::new()?;
        let disk_cache = match &cache_directory {
            Some(directory) => {
                Some(open_disk_cache(directory, url, arguments, &mut options).await?)
            }
            None => {
                tracing::warn!("there is no writable directory for a disk cache; set --cache-dir");
                None
            }
        };
        let cache_directory = cache_directory.unwrap_or_else(std::env::temp_dir);
        let backend = backend.await?;
        let volume = create_volume(backend.clone(), options, disk_cache);
        let shared_cache = arguments.peers.bind_listener(&volume, create_store(backend)).await;
        let shared_cache = skip_optional_port(&volume, shared_cache, are_ports_optional)?;
        let metrics_listener = metrics::bind_listener(arguments.metrics_address).await;
        let metrics_listener = skip_optional_port(&volume, metrics_listener, are_ports_optional)?;
        if arguments.foreground {
            // Tests the socket. An empty status is the initial one.
            notify_supervisor(NotifyState::Status(""))?;
        }
        let background_log_file = log_file.filter(|_| !arguments.foreground);
        Ok(Self {
            volume,
            cache_directory,
            metrics_listener,
            shared_cache,
            signals,
            background_log_file,
        })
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

    /// Completes the cache's writes. No file or directory is created afterwards.
    pub async fn close_local_files(&self) {
        self.background_log_file.iter().for_each(|log_file| log_file.disable_recreation());
        self.volume.close_cache().await;
    }

    /// Tells the supervisor, or the starting command, that the daemon serves requests.
    pub fn report_ready(&self) -> Result<()> {
        match &self.background_log_file {
            Some(log_file) => daemon::report_ready(&log_file.get_file()),
            None => notify_supervisor(NotifyState::Ready),
        }
    }
}

/// Listens on `address`. Waits briefly for a daemon that is exiting, which frees its socket's name
/// before its ports.
pub async fn bind_port(address: SocketAddr) -> io::Result<TcpListener> {
    let is_in_use = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
    retry_open(PORT_RELEASE_TIMEOUT, is_in_use, || TcpListener::bind(address)).await
}

fn skip_optional_port<T>(
    volume: &Volume,
    result: Result<Option<T>>,
    is_optional: bool,
) -> Result<Option<T>> {
    match result {
        Err(error) if is_optional => {
            volume.record_outcome("listen", &Err::<(), _>(format!("{error:#}")));
            Ok(None)
        }
        result => result,
    }
}

fn notify_supervisor(state: NotifyState) -> Result<()> {
    sd_notify::notify(&[state]).context("cannot write to NOTIFY_SOCKET")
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
