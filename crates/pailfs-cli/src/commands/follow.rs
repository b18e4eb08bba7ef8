//! `pailfs copy --follow`.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use clap::Args;
use pailfs_engine::{Error, Volume};
use pailfs_vfs::transfer::{FollowOptions, Follower};
use tokio::time::{sleep, timeout};

use super::transfer_arguments::SourceArguments;
use crate::connection::{connect_with_options, parse_url};
use crate::metrics::{bind_listener, parse_address, start_follower_server};
use crate::termination::TerminationSignals;

/// How long the follower may take to store its last record and restore point, and to release its leases.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(20);
/// That limit after an error, which can be the loss of a store.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct FollowArguments {
    /// Keep copying each new version until SIGTERM. The target becomes a replica, which has the
    /// source's versions, and refuses writers until `pailfs promote`
    #[arg(long, conflicts_with = "stored_version")]
    pub follow: bool,
    /// With --follow, serve /metrics and /health over HTTP; HOST defaults to 127.0.0.1
    #[arg(long, value_name = "[HOST:]PORT", value_parser = parse_address, requires = "follow")]
    metrics_address: Option<SocketAddr>,
    /// With --follow and --replace, discard the commits of a target that was promoted at this version
    #[arg(long, value_name = "VERSION", requires_all = ["follow", "replace"])]
    pub undo_promotion: Option<u64>,
    /// With --follow and --replace, discard the commits of a target at this version, which was promoted, or
    /// whose source was recreated, rolled back or damaged
    #[arg(long, value_name = "VERSION", requires_all = ["follow", "replace"])]
    pub discard_version: Option<u64>,
}

/// The two volumes, as the command line names them.
pub struct Endpoints<'a> {
    pub source: Arc<Volume>,
    pub source_url: &'a str,
    pub target_url: &'a str,
    pub target_profile: Option<&'a str>,
    pub transfer: &'a SourceArguments,
}

/// Waits through an outage of the source, whose manifest decides the settings of a new target.
async fn create_follower(endpoints: &Endpoints<'_>, options: FollowOptions) -> Result<Follower> {
    let Endpoints { source, source_url, target_url, target_profile, transfer } = endpoints;
    let manifest = loop {
        match source.read_manifest().await {
            Err(error) if error.is_outage() => tracing::warn!(%error, "cannot read the source yet"),
            result => break result?.0,
        }
        sleep(RETRY_DELAY).await;
    };
    let (source_url, volume_options) = (parse_url(source_url)?, transfer.transfer.build_options()?);
    let volume_options = Follower::build_target_options(
        source,
        &source_url.to_string(),
        &manifest,
        options.clone(),
        volume_options,
    )?;
    let target = connect_with_options(target_url, *target_profile, volume_options).await;
    Ok(Follower::new(source.clone(), target.context("invalid target")?, options))
}

fn describe_end(error: Error) -> anyhow::Error {
    match error {
        Error::Fenced(epoch) => anyhow!(
            "the follower was fenced by epoch {epoch}: the target has been promoted, or has another follower"
        ),
        Error::WriterRunning(_) => {
            anyhow!("{error}; stop that writer or follower, or pass --fence-writer to fence it")
        }
        _ => error.into(),
    }
}

/// Returns after SIGTERM or SIGINT, and fails if the replication cannot continue.
pub async fn run_follower(
    endpoints: Endpoints<'_>,
    arguments: &FollowArguments,
    options: FollowOptions,
) -> Result<()> {
    let mut signals = TerminationSignals::new()?;
    let follower: Arc<OnceLock<Follower>> = Arc::default();
    if let Some(listener) = bind_listener(arguments.metrics_address).await? {
        let follower = follower.clone();
        let get_status = move || follower.get().map(Follower::get_status).unwrap_or_default();
        let source_url = parse_url(endpoints.source_url)?.to_string();
        start_follower_server(listener, source_url, endpoints.target_url.into(), get_status);
    }
    let follow = async {
        let created = create_follower(&endpoints, options).await?;
        Err(describe_end(follower.get_or_init(|| created).run().await))
    };
    let result = tokio::select! {
        result = follow => result,
        () = signals.wait_for_signal() => Ok(()),
    };
    let close_timeout = if result.is_ok() { CLOSE_TIMEOUT } else { CLEANUP_TIMEOUT };
    if let Some(follower) = follower.get()
        && timeout(close_timeout, follower.close()).await.is_err()
    {
        tracing::warn!("the leases were not released within {close_timeout:?}, and will expire");
    }
    result
}
