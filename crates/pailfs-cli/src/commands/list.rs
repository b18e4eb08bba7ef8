//! `pailfs list`.

use anyhow::{Context, Result};
use clap::Args;
use pailfs_engine::list_volumes;

use crate::connection::{connect_for_listing, parse_url};
use crate::output::{format_json, print_text};

#[derive(Args)]
pub struct Arguments {
    /// A bucket, or a prefix in it: s3://bucket[/prefix]. Every key below it is listed
    url: String,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn run_list(Arguments { url, json }: Arguments) -> Result<()> {
    let root_url = parse_url(&url)?;
    let prefixes = list_volumes(connect_for_listing(&url).await?.get_store()).await;
    let format_url = |prefix: String| root_url.join_prefix(&prefix).to_string();
    let prefixes = prefixes.with_context(|| format!("cannot list {url}"))?;
    let urls: Vec<_> = prefixes.into_iter().map(format_url).collect();
    if json {
        return print_text(format_json(&urls));
    }
    urls.iter().try_for_each(|url| print_text(format_args!("{url}\n")))
}
