//! `pailfs retention`.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use humantime::format_duration;
use pailfs_duration::{has_ambiguous_unit, parse_duration};
use pailfs_engine::Error;
use pailfs_engine::format::{Format, Manifest, Settings};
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
    /// How long every commit is kept, at most for the retention; 0s keeps only restore points
    #[arg(long, value_name = "DURATION", value_parser = parse_retention)]
    commit_window: Option<Duration>,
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

/// Fails unless `manifest`, which has its new retention, can keep every commit for `window`.
fn check_commit_window(manifest: &Manifest, window: Duration) -> Result<(), Error> {
    manifest.require_format(Format::V3, "a commit window")?;
    if window <= manifest.settings.retention {
        return Ok(());
    }
    let [window, retention] = [window, manifest.settings.retention].map(format_setting);
    Err(Error::InvalidArgument(format!(
        "the commit window {window} exceeds the retention {retention}; to raise both, run `pailfs \
         retention URL '{window}' --commit-window '{window}'`"
    )))
}

pub async fn run_retention(arguments: Arguments) -> Result<()> {
    let Arguments { url, duration, commit_window, min_age, json } = arguments;
    let volume = connect_for_command(&url).await?;
    let change = |manifest: &mut Manifest| {
        manifest.require_format_2("history")?;
        manifest.settings.retention = duration.unwrap_or(manifest.settings.retention);
        if let Some(window) = commit_window {
            check_commit_window(manifest, window)?;
            manifest.settings.commit_window = Some(window);
        }
        manifest.set_min_age(min_age.unwrap_or(manifest.settings.min_age));
        Ok(())
    };
    let mut action = "access";
    let manifest = match duration {
        Some(retention) => match volume.change_settings_unless_full(change).await {
            Err(error) if error.is_out_of_space() => {
                tracing::warn!(
                    "{error}; deleting what the new retention does not keep, to make room"
                );
                action = "make enough room to store";
                volume.change_retention_in_full_store(retention, change).await
            }
            Ok(manifest) if retention.is_zero() => {
                if let Err(error) = volume.collect_for_running_writer(&manifest).await {
                    tracing::warn!("{error}; the history stays until `pailfs gc URL` succeeds");
                }
                Ok(manifest)
            }
            result => result,
        },
        None if commit_window.or(min_age).is_some() => volume.change_settings(change).await,
        None => volume
            .read_effective_manifest()
            .await
            .and_then(|manifest| manifest.require_format_2("history").map(|()| manifest)),
    };
    let is_full = manifest.as_ref().is_err_and(Error::is_out_of_space);
    let manifest = manifest.with_context(|| format!("cannot {action} the retention of {url}"));
    let settings = match manifest {
        Err(error) if is_full && duration != Some(Duration::ZERO) => bail!(
            "{error:#}; restore points may not expire in a full store, so raise the quota, or \
                 delete all of them with `pailfs retention URL 0s`"
        ),
        result => result?.settings,
    };
    print_settings(&settings, json)
}

fn print_settings(settings: &Settings, json: bool) -> Result<()> {
    let durations = [settings.retention, settings.min_age, settings.get_commit_window()];
    if json {
        let [retention, min_age, window] = durations.map(|duration| duration.as_secs_f64());
        let fields = json!({"retention_seconds": retention, "min_age_seconds": min_age, "commit_window_seconds": window});
        return print_text(format_json(&fields));
    }
    let [retention, min_age, window] = durations.map(format_setting);
    print_text(format_args!(
        "retention {retention}\nminimum age {min_age}\ncommit window {window}\n"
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
