//! `pailfs upgrade`.

use anyhow::{Context, Result};
use clap::Args;
use humantime::format_duration;

use crate::connection::connect_for_command;
use crate::output::print_text;

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
}

pub async fn run_upgrade(Arguments { url }: Arguments) -> Result<()> {
    let volume = connect_for_command(&url).await?;
    let settings =
        volume.upgrade_format().await.with_context(|| format!("cannot upgrade {url}"))?;
    let format = volume.get_format();
    print_text(match settings {
        Some(settings) => format!(
            "upgraded {url} to format {format}, with a retention of {}\n",
            format_duration(settings.retention)
        ),
        None => format!("{url} already has format {format}\n"),
    })
}
