//! Times durable writes of incompressible values, as raw PUTs or through SlateDB.
//!
//! The store is configured by the `AWS_*` variables. The output is one JSON object, with the
//! duration of each round in seconds and this process's `/proc` status.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::{StreamExt, TryStreamExt, stream};
use slatedb::config::{FlushOptions, FlushType};
use slatedb::object_store::aws::AmazonS3Builder;
use slatedb::object_store::path::Path;
use slatedb::object_store::{ClientOptions, ObjectStore, ObjectStoreExt};
use slatedb::{Db, Settings, WriteBatch};

const REQUEST_CONCURRENCY: usize = 128;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Method {
    /// One PUT for each value, in parallel.
    Put,
    /// One GET for each value that `put` has stored under the same prefix, in parallel.
    Get,
    /// One SlateDB batch and a WAL flush: the best setting for small commits.
    SlatedbWal,
    /// One SlateDB batch and a memtable flush: the best setting for large commits.
    SlatedbNoWal,
}

#[derive(Parser)]
struct Options {
    method: Method,
    #[arg(long)]
    bucket: String,
    #[arg(long)]
    prefix: String,
    #[arg(long)]
    value_bytes: usize,
    /// Values in each round.
    #[arg(long)]
    value_count: u64,
    #[arg(long)]
    round_count: u64,
}

fn generate_values(options: &Options, round: u64) -> Vec<(u64, Bytes)> {
    let keys = round * options.value_count..(round + 1) * options.value_count;
    keys.map(|key| {
        let mut value = vec![0; options.value_bytes];
        rand::fill(&mut value[..]);
        (key, Bytes::from(value))
    })
    .collect()
}

async fn time_puts(store: Arc<dyn ObjectStore>, options: &Options) -> Result<Vec<f64>> {
    let mut durations = Vec::new();
    for round in 0..options.round_count {
        let values = generate_values(options, round);
        let started_at = Instant::now();
        stream::iter(values)
            .map(|(key, value)| {
                let store = Arc::clone(&store);
                let path = Path::from(format!("{}/{key}", options.prefix));
                tokio::spawn(async move { store.put(&path, value.into()).await })
            })
            .buffer_unordered(REQUEST_CONCURRENCY)
            .map(|result| anyhow::Ok(result??))
            .try_collect::<Vec<_>>()
            .await?;
        durations.push(started_at.elapsed().as_secs_f64());
    }
    Ok(durations)
}

async fn time_gets(store: Arc<dyn ObjectStore>, options: &Options) -> Result<Vec<f64>> {
    let started_at = Instant::now();
    stream::iter(0..options.value_count)
        .map(|key| {
            let store = Arc::clone(&store);
            let path = Path::from(format!("{}/{key}", options.prefix));
            tokio::spawn(async move {
                store.get(&path).await?.into_stream().try_for_each(async |_| Ok(())).await
            })
        })
        .buffer_unordered(REQUEST_CONCURRENCY)
        .map(|result| anyhow::Ok(result??))
        .try_collect::<()>()
        .await?;
    Ok(vec![started_at.elapsed().as_secs_f64()])
}

async fn time_slatedb(store: Arc<dyn ObjectStore>, options: &Options) -> Result<Vec<f64>> {
    let wal_enabled = options.method == Method::SlatedbWal;
    let settings = Settings {
        wal_enabled,
        flush_interval: None,
        max_unflushed_bytes: 8 << 30,
        min_filter_keys: 1,
        l0_max_ssts: 64,
        l0_max_ssts_per_key: 64,
        l0_flush_parallelism: 16,
        ..Settings::default()
    };
    let database =
        Db::builder(options.prefix.as_str(), store).with_settings(settings).build().await?;
    let mut durations = Vec::new();
    for round in 0..options.round_count {
        let values = generate_values(options, round);
        let last_entry = values.last().cloned();
        let started_at = Instant::now();
        let mut batch = WriteBatch::new();
        for (key, value) in values {
            batch.put_bytes(Bytes::copy_from_slice(&key.to_be_bytes()), value);
        }
        let handle = database.write(batch).await?;
        let flush_type = if wal_enabled { FlushType::Wal } else { FlushType::MemTable };
        database.flush_with_options(FlushOptions { flush_type }).await?;
        handle.await_durable().await?;
        durations.push(started_at.elapsed().as_secs_f64());
        if let Some((key, value)) = last_entry.filter(|_| round + 1 == options.round_count) {
            let stored = database.get(key.to_be_bytes()).await?;
            ensure!(stored == Some(value), "key {key} does not have the value that was written");
        }
    }
    Ok(durations)
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let client_options =
        ClientOptions::new().with_allow_http(true).with_timeout(Duration::from_secs(300));
    let store = AmazonS3Builder::from_env()
        .with_bucket_name(&options.bucket)
        .with_client_options(client_options)
        .with_unsigned_payload(true)
        .build()?;
    let durations = match options.method {
        Method::Put => time_puts(Arc::new(store), &options).await?,
        Method::Get => time_gets(Arc::new(store), &options).await?,
        Method::SlatedbWal | Method::SlatedbNoWal => {
            time_slatedb(Arc::new(store), &options).await?
        }
    };
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", serde_json::json!({ "durations": durations, "status": status }));
    Ok(())
}
