//! `pailfs retention`.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use humantime::format_duration;
use pailfs_duration::{has_ambiguous_unit, parse_duration};
use pailfs_engine::Error;
use pailfs_engine::format::{Manifest, Settings};
use serde_json::json;

use crate::connection::connect_for_command;
use crate::output::{format_json, print_text};

const MAX_DURATION: Duration = Duration::from_secs(3650 * 24 * 60 * 60);

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// How long restore points are kept, such as 24h or 7d; 0s keeps no history
    #[arg(value_parser = parse_retention)]
    duration: Option<Duration>,
    /// How long every superseded version is kept, for readers without a lease
    #[arg(long, value_name = "DURATION", value_parser = parse_retention)]
    min_age: Option<Duration>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn parse_retention(text: &str) -> Result<Duration> {
    // If `6M` was meant as months, reading it as minutes would delete the history.
    ensure!(
        !has_ambiguous_unit(text),
        "the unit M is ambiguous: write m for minutes, or d for days"
    );
    parse_duration(text)
        .filter(|duration| *duration <= MAX_DURATION)
        .ok_or_else(|| anyhow!("expected a duration such as 24h or 7d, from 0s to 3650d"))
}

pub async fn run_retention(Arguments { url, duration, min_age, json }: Arguments) -> Result<()> {
    let volume = connect_for_command(&url).await?;
    let change = |manifest: &mut Manifest| {
        manifest.require_format_2("history")?;
        manifest.settings.retention = duration.unwrap_or(manifest.settings.retention);
        manifest.set_min_age(min_age.unwrap_or(manifest.settings.min_age));
        Ok(())
    };
    let mut action = "access";
    let manifest = match duration.or(min_age) {
        Some(_) => match (volume.change_settings(change).await, duration) {
            (Err(error), Some(retention)) if error.is_out_of_space() => {
                tracing::warn!(
                    "{error}; deleting what the new retention does not keep, to make room"
                );
                action = "make enough room to store";
                volume.change_retention_in_full_store(retention, change).await
            }
            (result, _) => result,
        },
        None => volume
            .read_effective_manifest()
            .await
            .and_then(|manifest| manifest.require_format_2("history").map(|()| manifest)),
    };
    let is_full = manifest.as_ref().is_err_and(Error::is_out_of_space);
    let manifest = manifest.with_context(|| format!("cannot {action} the retention of {url}"));
    let Settings { retention, min_age, .. } = match manifest {
        Err(error) if is_full && duration != Some(Duration::ZERO) => bail!(
            "{error:#}; restore points may not expire in a full store, so raise the quota, or \
                 delete all of them with `pailfs retention URL 0s`"
        ),
        result => result?.settings,
    };
    if json {
        let (retention, min_age) = (retention.as_secs_f64(), min_age.as_secs_f64());
        let fields = json!({"retention_seconds": retention, "min_age_seconds": min_age});
        return print_text(format_json(&fields));
    }
    print_text(format_args!(
        "retention {}\nminimum age {}\n",
        format_setting(retention),
        format_setting(min_age)
    ))
}

/// Formats a whole number of hours as `24h`, where humantime would print `1day`, or `1month 14days
/// 13h 26m 24s`.
fn format_setting(duration: Duration) -> String {
    match duration.as_secs() / 3600 {
        hours @ 1.. if duration == Duration::from_secs(hours * 3600) => format!("{hours}h"),
        _ => format_duration(duration).to_string(),
    }
}
