//! `pailfs mount`.

use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use clap::builder::BoolishValueParser;
use pailfs_client::IfActive;
use pailfs_fuse::{Attachment, Mount, MountConfig, PendingMount};
use pailfs_store::VolumeUrl;
use tokio::sync::oneshot;

use super::daemon_arguments::DaemonArguments;
use crate::connection::parse_url;
use crate::local_path::create_path_parser;
use crate::output::format_json;
use crate::overlay_recovery::start_overlay_recovery;
use crate::recovery::Recovery;
use crate::standby::open_as_standby;
use crate::startup::{Startup, open_role};
use crate::status::MountStatus;
use crate::termination::TerminationSignals;
use crate::{daemon, metrics};

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// An empty directory; it is created if it does not exist
    #[arg(value_parser = create_path_parser())]
    mountpoint: PathBuf,
    #[command(flatten)]
    options: MountOptions,
}

/// The options that `mount` and `run` share.
#[derive(Args)]
pub struct MountOptions {
    /// Allow the uses of stock DuckDB that can give wrong results or lose commits, and do not kill
    /// a writing client when the mount fails. The pailfs extension needs no mount, and has neither fault
    #[arg(long, env = "PAILFS_ACCEPT_DUCKDB_FAULTS", value_parser = BoolishValueParser::new())]
    accept_duckdb_faults: bool,
    /// With --writer, what to do if the volume has a live writer: fence it, wait until it closes or
    /// dies, or fail with an error that names its host [default: fence]
    #[arg(long, value_name = "fence|wait|error", requires = "writer")]
    if_active: Option<IfActive>,
    #[command(flatten)]
    daemon: DaemonArguments,
}

/// Says what a mount without `--accept-duckdb-faults` does, since an errno cannot.
fn describe_guards(is_writer: bool) -> &'static str {
    if is_writer {
        "stock DuckDB gets \"Operation not permitted\" for a use that this mount cannot make safe, \
         and is killed if the mount fails; `pailfs status` has the cause. The pailfs extension has \
         neither limit"
    } else {
        "stock DuckDB gets \"Operation not permitted\" for a WAL that it could replay wrongly; \
         `pailfs status` has the cause. The pailfs extension reads every version"
    }
}

pub async fn run_mount(Arguments { url, mountpoint, options }: Arguments) -> Result<()> {
    if !options.daemon.foreground && !daemon::is_daemon() {
        daemon::start_daemon()?;
        options.get_notice().inspect(|notice| eprintln!("note: {notice}"));
        return Ok(());
    }
    let mut active = ActiveMount::start(&url, &mountpoint, options).await?;
    active.startup.report_ready()?;
    // A file that is still open, or whose process was killed, can be in the middle of a commit.
    let publish_files = tokio::select! {
        () = active.mount.wait_for_unmount_request() => true,
        () = active.startup.signals.wait_for_signal() => active.mount.stop_if_files_closed().await,
        _ = &mut active.session_end => active.mount.stop_if_files_closed().await,
    };
    active.stop(publish_files).await
}

pub fn supervise_clients() -> Result<()> {
    // A service manager signals the mount's whole control group, and this process must outlast it.
    let _signals = TerminationSignals::new()?;
    pailfs_fuse::run_supervisor();
    Ok(())
}

impl MountOptions {
    fn get_notice(&self) -> Option<&'static str> {
        (!self.accept_duckdb_faults).then(|| describe_guards(self.daemon.writer))
    }
}

/// A mount that this process serves.
pub struct ActiveMount {
    pub mount: Arc<Mount>,
    startup: Startup,
    attachment: Attachment,
    session_end: oneshot::Receiver<std::io::Result<()>>,
    url: VolumeUrl,
    mountpoint: String,
}

impl ActiveMount {
    pub async fn start(url: &str, mountpoint: &Path, options: MountOptions) -> Result<Self> {
        let notice = options.get_notice();
        let MountOptions { accept_duckdb_faults, if_active, daemon: arguments } = options;
        let resolved_path = mountpoint.canonicalize().or_else(|_| absolute(mountpoint))?;
        ensure!(
            accept_duckdb_faults || !resolved_path.to_string_lossy().contains('?'),
            "mountpoint {resolved_path:?} contains a '?', so DuckDB would not find a database's WAL"
        );
        let if_active = if_active.unwrap_or_default();
        let (url, options) = (parse_url(url)?, arguments.build_options()?);
        let mut startup = Startup::prepare(&url, options, &arguments, "pailfs.log").await?;
        let attach_mount = || Ok(PendingMount::attach(mountpoint, arguments.allow_other)?);
        let (pending_mount, volume) = (attach_mount()?, startup.volume.clone());
        let mut standby_reader = None;
        let open = async {
            if if_active == IfActive::Fence {
                return Ok((pending_mount, open_role(&volume, &arguments).await?));
            }
            // The mountpoint is usable. While nothing serves it, each access to it would block.
            drop(pending_mount);
            open_as_standby(&volume, &arguments, if_active, attach_mount, &mut standby_reader).await
        };
        let opened = startup.run_until_signal(open).await;
        if let Some(snapshots) = standby_reader {
            snapshots.close().await;
        }
        let (pending_mount, role) = opened.with_context(|| format!("cannot open {url}"))?;
        let mountpoint = absolute(mountpoint)?.to_string_lossy().into_owned();
        let shared_role = role.clone();
        startup.start_sharing(move || Some(shared_role.clone()));
        let (status_url, shared_cache) = (url.to_string(), startup.shared_cache.clone());
        let max_commit_age = arguments.max_commit_age;
        let collect_status = move |mount: &Mount| {
            MountStatus::collect(
                mount.get_volume(),
                mount.get_role(),
                mount.count_open_files(),
                &status_url,
                shared_cache.as_deref(),
                max_commit_age,
            )
        };
        let collect_metrics = collect_status.clone();
        let recovery =
            Recovery::new(volume.clone(), url.to_string(), startup.cache_directory.clone());
        let (mount, attachment, session_end) = pending_mount.serve(MountConfig {
            volume,
            role,
            spill_directory: startup.cache_directory.clone(),
            recover_database: recovery.into_callback(),
            open_overlay: start_overlay_recovery(url.to_string(), startup.cache_directory.clone())?,
            accepts_duckdb_faults: accept_duckdb_faults,
            render_status: Box::new(move |mount| format_json(&collect_status(mount)).into()),
            started_at: SystemTime::now(),
        });
        if let Some(listener) = startup.metrics_listener.take() {
            let mount = mount.clone();
            metrics::start_server(listener, move || Some(collect_metrics(&mount)));
        }
        tracing::info!(%url, mountpoint, writer = arguments.writer, notice, "mounted");
        Ok(Self { mount, startup, attachment, session_end, url, mountpoint })
    }

    /// With `publish_files`, a writer first publishes all files as one version.
    pub async fn stop(self, publish_files: bool) -> Result<()> {
        let Self { mount, startup, attachment, url, mountpoint, .. } = self;
        let ((), result) = tokio::join!(startup.stop_sharing(), mount.shut_down(publish_files));
        drop(attachment);
        tracing::info!(%url, mountpoint, "unmounted");
        result.map_err(|message| anyhow!(message))
    }
}
