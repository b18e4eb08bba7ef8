//! `pailfs promote`.

use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Args;
use pailfs_engine::format::Replication;
use pailfs_engine::{Error, Options, Volume};
use pailfs_store::SystemPlatform;
use pailfs_vfs::transfer::{PromotionReport, Recovery, build_promotion_options, promote_replica};
use serde_json::json;

use crate::connection::connect_with_options;
use crate::output::{format_json, print_text};
use crate::session::run_with_recovery;

#[derive(Args)]
pub struct Arguments {
    /// The replica: the target of a `pailfs copy --follow`, which need not be running
    url: String,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

fn describe_promotion(url: &str, report: &PromotionReport) -> String {
    let Replication { source_url, commit, promotion_version, .. } = &report.replication;
    let (source_url, version) = (source_url.escape_debug(), promotion_version.unwrap_or_default());
    let action = if report.is_new { "promoted" } else { "had already promoted" };
    let heading = format!("{action} {url} at version {version}");
    let Some(commit) = commit else {
        return format!("{heading}: no version of {source_url} had been copied\n");
    };
    let known_loss = report.last_source_version.filter(|newest| newest.0 > commit.version);
    let known_loss = known_loss
        .map_or(String::new(), |newest| format!(" (the follower has seen version {newest})"));
    format!(
        "{heading}: it keeps version {} of {source_url}, and lacks every later commit of that \
         volume{known_loss}\n\
         the source's writer ({}) is not fenced: stop it, or both volumes accept commits\n",
        commit.version,
        commit.writer_host.escape_debug(),
    )
}

/// Promotes `volume`, after rebuilding its manifest if that is lost.
async fn promote_volume(volume: &Arc<Volume>) -> Result<PromotionReport> {
    let result = promote_replica(volume).await;
    if result.as_ref().is_err_and(|error| !matches!(error, Error::Store(_)) && !error.is_outage())
        && run_with_recovery(volume, Recovery::rebuild_replica_manifest).await?
    {
        tracing::warn!("the replica's manifest was lost, and has been rebuilt with every commit");
        return Ok(promote_replica(volume).await?);
    }
    Ok(result?)
}

pub async fn run_promote(Arguments { url, json }: Arguments) -> Result<()> {
    let options = build_promotion_options(Arc::new(SystemPlatform::default()), Options::default());
    let volume = connect_with_options(&url, None, options).await?;
    let report = promote_volume(&volume).await.with_context(|| format!("cannot promote {url}"))?;
    if !json {
        print_text(describe_promotion(&url, &report))?;
    }
    let damaged_keys = PromotionReport::find_damaged_keys(&volume).await;
    match damaged_keys.as_deref() {
        Ok([]) => {}
        Ok(keys @ [key, ..]) => tracing::warn!(
            "{url} is damaged: {} of its objects, such as {key}, are missing or incomplete, and queries \
             that need them will fail; keep the source, and run `pailfs repair {url}`",
            keys.len()
        ),
        Err(error) => tracing::warn!(
            "cannot list the objects of {url}, so run `pailfs verify {url}`: {error}"
        ),
    }
    if !json {
        return Ok(());
    }
    let Replication { source_url, commit, promotion_version, .. } = &report.replication;
    print_text(format_json(&json!({
        "version": promotion_version,
        "source_url": source_url,
        "kept_version": commit.as_ref().map(|commit| commit.version),
        "last_source_version": report.last_source_version,
        "damaged_objects": damaged_keys.ok(),
        "unfenced_writer_host": commit.as_ref().map(|commit| &commit.writer_host),
    })))
}
