//! `pailfs list`.

use std::fs;
use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};

use anyhow::{Context, Result};
use clap::Args;
use pailfs_engine::list_volumes;
use pailfs_url::{Scheme, VolumeUrl};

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

/// Returns the directories below `root_url` whose names no key can contain, so that a listing of an
/// ancestor omits their volumes.
fn find_unlisted_directories(root_url: &VolumeUrl) -> io::Result<Vec<VolumeUrl>> {
    let (mut pending_urls, mut unlisted_urls) = (vec![root_url.clone()], Vec::new());
    while let Some(url) = pending_urls.pop() {
        let entries = match fs::read_dir(url.decode_directory()) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => continue,
            result => result?,
        };
        for entry in entries {
            let entry = entry?;
            if entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
                let name = entry.file_name();
                if name.to_str().is_none_or(|text| text.contains(|c: char| c.is_ascii_control())) {
                    unlisted_urls.push(url.join_directory(&name));
                }
                pending_urls.push(url.join_directory(&name));
            }
        }
    }
    Ok(unlisted_urls)
}

async fn list_below(root_url: &VolumeUrl) -> Result<Vec<VolumeUrl>> {
    let volume = connect_for_listing(&root_url.to_string()).await?;
    let prefixes = list_volumes(volume.get_store()).await?;
    Ok(prefixes.iter().map(|prefix| root_url.join_prefix(prefix)).collect())
}

async fn list_urls(root_url: &VolumeUrl) -> Result<Vec<String>> {
    let mut urls = list_below(root_url).await?;
    if root_url.scheme == Scheme::File {
        for directory_url in find_unlisted_directories(root_url)? {
            urls.extend(list_below(&directory_url).await?);
        }
    }
    Ok(urls.iter().map(VolumeUrl::to_string).collect())
}

pub async fn run_list(Arguments { url, json }: Arguments) -> Result<()> {
    let urls = list_urls(&parse_url(&url)?).await.with_context(|| format!("cannot list {url}"))?;
    if json {
        return print_text(format_json(&urls));
    }
    urls.iter().try_for_each(|url| print_text(format_args!("{url}\n")))
}
