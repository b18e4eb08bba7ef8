//! `pailfs history`.

use std::time::SystemTime;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use pailfs_engine::format::Manifest;
use pailfs_engine::{Error, RestorePoint, Version, Volume, format_time};
use pailfs_vfs::Namespace;
use serde::Serialize;

use crate::connection::connect_for_listing;
use crate::output::{format_json, print_text};

const CONCURRENT_POINT_READS: usize = 32;

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// List every commit of the commit window, instead of the restore points
    #[arg(long)]
    commits: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// One commit or restore point. A damaged one has a `damage` instead of a `version` and a `size`.
#[derive(Serialize)]
struct Row {
    /// Unknown for a commit that preceded the journal, such as the first version of a branch.
    time: Option<String>,
    /// The version of the last sync, as `latest` and `snapshot list` show it.
    version: Option<Version>,
    /// The total size of the files, in bytes.
    size: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    damage: Option<String>,
}

fn describe_manifest(time: Option<SystemTime>, manifest: &Manifest) -> Result<Row, Error> {
    let size = Namespace::decode(manifest)?.files.values().map(|file| file.size).sum();
    let version = Some(manifest.get_visible_version());
    Ok(Row { time: time.map(format_time), version, size: Some(size), damage: None })
}

/// Returns `None` if `point` has been thinned since it was listed.
async fn describe_point(volume: &Volume, point: RestorePoint) -> Result<Option<Row>> {
    match volume.read_restore_point(&point).await {
        Ok(manifest) => {
            Ok(manifest.map(|m| describe_manifest(Some(point.time), &m)).transpose()?)
        }
        Err(error @ Error::Store(_)) => Err(error.into()),
        Err(error) => {
            let damage = Some(error.to_string());
            Ok(Some(Row { time: Some(format_time(point.time)), version: None, size: None, damage }))
        }
    }
}

async fn describe_points(volume: &Volume) -> Result<Vec<Row>> {
    let points = stream::iter(volume.list_history().await?);
    let reads = points.map(|point| describe_point(volume, point)).buffered(CONCURRENT_POINT_READS);
    Ok(reads.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

pub async fn run_history(Arguments { url, commits, json }: Arguments) -> Result<()> {
    let volume = connect_for_listing(&url).await?;
    let describe_commit =
        |manifest: &Manifest| describe_manifest(manifest.get_commit_time(), manifest);
    let rows = match commits {
        true => volume.list_commits(describe_commit).await.map_err(Into::into),
        false => describe_points(&volume).await,
    };
    let rows = rows.with_context(|| format!("cannot read the history of {url}"))?;
    if json {
        return print_text(format_json(&rows));
    }
    for Row { time, version, size, damage } in rows {
        let description = match version.zip(size) {
            Some((version, size)) => format!("version {version}\t{}", ByteSize(size)),
            None => damage.unwrap_or_default(),
        };
        let time = time.unwrap_or_else(|| format!("{:27}", "unknown time"));
        print_text(format_args!("{time}\t{description}\n"))?;
    }
    Ok(())
}
