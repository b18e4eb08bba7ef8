//! `pailfs mount`.

use std::path::absolute;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use pailfs_engine::Volume;
use pailfs_fuse::{MountConfig, PendingMount, Role};
use pailfs_vfs::{SnapshotSet, WritableDirectory};
use sd_notify::NotifyState;
use tokio::time::timeout;
use tracing::Level;

pub use super::mount_arguments::Arguments;
use crate::cache_directory::{create_cache_directory, open_disk_cache};
use crate::connection::{connect_volume, parse_url};
use crate::output::format_json;
use crate::status::MountStatus;
use crate::termination::TerminationSignals;
use crate::writer_id_file::resume_writer;
use crate::{daemon, logging, metrics};

const FIRST_LEASE_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn run_mount(arguments: Arguments) -> Result<()> {
    let (url, options) = (parse_url(&arguments.url)?, arguments.build_options()?);
    if !arguments.foreground && !daemon::is_daemon() {
        return daemon::start_daemon();
    }
    let cache_directory = create_cache_directory(&arguments)?;
    let default_log_path = (!arguments.foreground).then(|| cache_directory.join("pailfs.log"));
    let log_file = arguments
        .log_file
        .clone()
        .or(default_log_path)
        .map(|path| logging::LogFile::open(&path))
        .transpose()?;
    logging::start_logging(Level::INFO, arguments.log_format, log_file.clone());
    let mut signals = TerminationSignals::new()?;

    let disk_cache = open_disk_cache(&cache_directory, &url, &arguments).await?;
    let volume = connect_volume(&url, options, Some(disk_cache)).await?;
    let metrics_listener = metrics::bind_listener(arguments.metrics_address).await?;
    let mountpoint = absolute(&arguments.mountpoint)?.to_string_lossy().into_owned();
    let pending_mount = PendingMount::attach(&arguments.mountpoint, arguments.allow_other)?;
    // Opening a writer fences the previous one, so every step that can fail comes first.
    if arguments.foreground {
        // Tests the socket. An empty status is the initial one.
        notify_supervisor(NotifyState::Status(""))?;
    }
    let role = tokio::select! {
        role = open_role(&volume, &arguments) => role.with_context(|| format!("cannot open {url}"))?,
        () = signals.wait_for_signal() => return Err(anyhow!("interrupted by a signal while opening {url}")),
    };
    let status_url = url.to_string();
    let (mount, attachment, session_end) = pending_mount.serve(MountConfig {
        volume,
        role,
        spill_directory: cache_directory,
        allow_unidentified_duckdb: arguments.allow_unidentified_duckdb,
        render_status: Box::new(move |mount| {
            format_json(&MountStatus::collect(mount, &status_url)).into()
        }),
        started_at: SystemTime::now(),
    });
    if let Some(listener) = metrics_listener {
        tracing::info!(address = %listener.local_addr()?, "serving metrics");
        let (mount, url) = (mount.clone(), url.to_string());
        metrics::start_server(listener, move || MountStatus::collect(&mount, &url));
    }
    tracing::info!(%url, mountpoint, writer = arguments.writer, "mounted");
    if arguments.foreground {
        notify_supervisor(NotifyState::Ready)?;
    } else if let Some(log_file) = log_file {
        daemon::report_ready(&log_file.get_file())?;
    }

    // A file that is still open, or whose process was killed, can be in the middle of a commit.
    let publish_files = tokio::select! {
        () = mount.wait_for_unmount_request() => true,
        () = mount.wait_until_unused(), if arguments.exit_when_unused => false,
        () = signals.wait_for_signal() => mount.stop_if_files_closed().await,
        _ = session_end => mount.stop_if_files_closed().await,
    };
    let result = mount.shut_down(publish_files).await;
    drop(attachment);
    tracing::info!(%url, mountpoint, "unmounted");
    result.map_err(|message| anyhow!(message))
}

fn notify_supervisor(state: NotifyState) -> Result<()> {
    sd_notify::notify(&[state]).context("cannot write to NOTIFY_SOCKET")
}

async fn open_role(volume: &Arc<Volume>, arguments: &Arguments) -> Result<Role> {
    Ok(match &arguments.snapshot {
        Some(name) => Role::Reader(SnapshotSet::open_named(volume, name).await?),
        None if arguments.writer => {
            let directory = match &arguments.writer_id_file {
                Some(path) => resume_writer(volume, path).await?,
                None => WritableDirectory::open(volume).await?,
            };
            // `import` and `restore` recognize a running writer by its lease. The epoch is taken,
            // so a failure must not end the mount; the renewals keep trying.
            drop(timeout(FIRST_LEASE_TIMEOUT, directory.get_writer().wait_for_lease()).await);
            Role::Writer(directory)
        }
        None => Role::Reader(SnapshotSet::open(volume).await?),
    })
}
