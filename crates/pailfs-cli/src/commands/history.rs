//! `pailfs history`.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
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
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// One restore point. A damaged one has a `damage` instead of a `version` and a `size`.
#[derive(Serialize)]
struct Row {
    time: String,
    /// The version of the last sync, as `latest` and `snapshot list` show it.
    version: Option<Version>,
    /// The total size of the files, in bytes.
    size: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    damage: Option<String>,
}

/// Returns `None` if `point` has been thinned since it was listed.
async fn describe_point(volume: &Volume, point: RestorePoint) -> Result<Option<Row>> {
    let mut row = Row { time: format_time(point.time), version: None, size: None, damage: None };
    match volume.read_restore_point(&point).await {
        Ok(None) => return Ok(None),
        Ok(Some(manifest)) => {
            row.version = Some(manifest.get_visible_version());
            row.size = Some(Namespace::decode(&manifest)?.files.values().map(|f| f.size).sum());
        }
        Err(error @ Error::Store(_)) => return Err(error.into()),
        Err(error) => row.damage = Some(error.to_string()),
    }
    Ok(Some(row))
}

pub async fn run_history(Arguments { url, json }: Arguments) -> Result<()> {
    let volume = connect_for_listing(&url).await?;
    let read_rows = async {
        let points = stream::iter(volume.list_history().await?);
        let reads = points.map(|point| describe_point(&volume, point));
        reads.buffered(CONCURRENT_POINT_READS).try_collect::<Vec<_>>().await
    };
    let rows = read_rows.await.with_context(|| format!("cannot read the history of {url}"))?;
    let rows: Vec<Row> = rows.into_iter().flatten().collect();
    if json {
        return print_text(format_json(&rows));
    }
    for Row { time, version, size, damage } in rows {
        let description = match version.zip(size) {
            Some((version, size)) => format!("version {version}\t{}", ByteSize(size)),
            None => damage.unwrap_or_default(),
        };
        print_text(format_args!("{time}\t{description}\n"))?;
    }
    Ok(())
}
