//! `pailfs mount`.

use std::path::{PathBuf, absolute};
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow};
use clap::Args;
use pailfs_fuse::{Mount, MountConfig, PendingMount};

use super::daemon_arguments::DaemonArguments;
use crate::connection::parse_url;
use crate::local_path::create_path_parser;
use crate::output::format_json;
use crate::recovery::Recovery;
use crate::startup::{Startup, open_role};
use crate::status::MountStatus;
use crate::{daemon, metrics};

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// An empty directory; it is created if it does not exist
    #[arg(value_parser = create_path_parser())]
    mountpoint: PathBuf,
    #[command(flatten)]
    daemon: DaemonArguments,
}

pub async fn run_mount(Arguments { url, mountpoint, daemon: arguments }: Arguments) -> Result<()> {
    let (url, options) = (parse_url(&url)?, arguments.build_options()?);
    if !arguments.foreground && !daemon::is_daemon() {
        return daemon::start_daemon();
    }
    let mut startup = Startup::prepare(&url, options, &arguments, "pailfs.log").await?;
    let pending_mount = PendingMount::attach(&mountpoint, arguments.allow_other)?;
    let mountpoint = absolute(&mountpoint)?.to_string_lossy().into_owned();
    let volume = startup.volume.clone();
    let role = startup.run_until_signal(open_role(&volume, &arguments)).await;
    let role = role.with_context(|| format!("cannot open {url}"))?;
    let status_url = url.to_string();
    let collect_status = move |mount: &Mount| {
        MountStatus::collect(
            mount.get_volume(),
            mount.get_role(),
            mount.count_open_files(),
            &status_url,
        )
    };
    let collect_metrics = collect_status.clone();
    let recovery = Recovery::new(volume.clone(), url.to_string(), startup.cache_directory.clone());
    let (mount, attachment, session_end) = pending_mount.serve(MountConfig {
        volume,
        role,
        spill_directory: startup.cache_directory.clone(),
        recover_database: recovery.into_callback(),
        render_status: Box::new(move |mount| format_json(&collect_status(mount)).into()),
        started_at: SystemTime::now(),
    });
    if let Some(listener) = startup.metrics_listener.take() {
        let mount = mount.clone();
        metrics::start_server(listener, move || Some(collect_metrics(&mount)));
    }
    tracing::info!(%url, mountpoint, writer = arguments.writer, "mounted");
    startup.report_ready()?;

    // A file that is still open, or whose process was killed, can be in the middle of a commit.
    let publish_files = tokio::select! {
        () = mount.wait_for_unmount_request() => true,
        () = startup.signals.wait_for_signal() => mount.stop_if_files_closed().await,
        _ = session_end => mount.stop_if_files_closed().await,
    };
    let result = mount.shut_down(publish_files).await;
    drop(attachment);
    tracing::info!(%url, mountpoint, "unmounted");
    result.map_err(|message| anyhow!(message))
}
