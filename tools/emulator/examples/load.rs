//! Measures the throughput of a running emulator that has the default credentials and a bucket
//! named `load`. The objects that it writes stay in the bucket.

use std::time::Instant;

use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

#[derive(Parser)]
struct Options {
    endpoint: String,
    #[arg(long, default_value_t = 8 << 20)]
    object_bytes: usize,
    #[arg(long, default_value_t = 1000)]
    object_count: usize,
    #[arg(long, default_value_t = 64)]
    concurrency: usize,
    /// Send UNSIGNED-PAYLOAD instead of the SHA-256 of each body.
    #[arg(long)]
    unsigned: bool,
}

async fn run_phase<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
    name: &str,
    options: &Options,
    client: &AmazonS3,
    send_request: impl Fn(AmazonS3, Path) -> F,
) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let mut results = stream::iter(0..options.object_count)
        .map(|index| tokio::spawn(send_request(client.clone(), format!("load/{index}").into())))
        .buffer_unordered(options.concurrency);
    while let Some(result) = results.next().await {
        result??;
    }
    let rate = options.object_count as f64 / started_at.elapsed().as_secs_f64();
    println!("{name}: {rate:.0} requests/s, {:.2} GB/s", rate * options.object_bytes as f64 / 1e9);
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let client = AmazonS3Builder::new()
        .with_endpoint(&options.endpoint)
        .with_allow_http(true)
        .with_bucket_name("load")
        .with_access_key_id("emulator")
        .with_secret_access_key("emulator-secret")
        .with_unsigned_payload(options.unsigned)
        .build()?;
    let body: Bytes = rand::random_iter().take(options.object_bytes).collect();

    run_phase("PUT", &options, &client, |client, key| {
        let body = body.clone();
        async move { Ok(client.put(&key, body.into()).await.map(drop)?) }
    })
    .await?;
    run_phase("ranged GET", &options, &client, |client, key| {
        let expected = body.clone();
        async move {
            let actual = client.get_range(&key, 0..expected.len() as u64).await?;
            anyhow::ensure!(actual == expected, "the body of {key} differs from the uploaded one");
            Ok(())
        }
    })
    .await?;
    let started_at = Instant::now();
    let objects: Vec<_> = client.list(None).try_collect().await?;
    println!("LIST: {} objects in {:.2?}", objects.len(), started_at.elapsed());
    Ok(())
}
