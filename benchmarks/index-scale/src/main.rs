//! Builds and exercises a volume that has the index and the object count of a large one.
//!
//! Its file has the full size, but each chunk stores only 64 bytes: its own index, then noise. Log
//! objects are scaled down alike. `benchmarks/engine_shape.py` runs this program.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use pailfs_engine::format::Envelope;
use pailfs_engine::{Options, Reader, Volume};
use pailfs_store::{Store, StoreConnection, SystemPlatform, VolumeUrl};
use pailfs_vfs::{WritableDirectory, WritableFile};
use serde_json::{Value, json};

const CHUNK_CONTENT_BYTES: u64 = 64;
/// 8 MiB objects hold 32 blocks that do not compress, or 64 that compress to half.
const CHUNKS_PER_OBJECT: u64 = 64;
const CHUNKS_PER_LOAD_SYNC: u64 = 400_000;
const WAL_APPEND_BYTES: usize = 200_000;
/// A round stands for a minute of ingest: this many commits, and one checkpoint.
const SYNCS_PER_ROUND: usize = 12;
const CHUNKS_PER_CHECKPOINT: usize = 200;

#[derive(Clone, Copy, ValueEnum)]
enum Step {
    Build,
    Measure,
}

#[derive(Parser)]
struct Arguments {
    step: Step,
    url: VolumeUrl,
    #[arg(long)]
    chunk_count: u64,
    #[arg(long, default_value_t = 5)]
    round_count: usize,
}

async fn connect_volume(url: &VolumeUrl) -> Result<Arc<Volume>> {
    let backend = StoreConnection::open(url, None).await?.backend;
    let options = Options {
        log_object_bytes: CHUNKS_PER_OBJECT * CHUNK_CONTENT_BYTES,
        // Rounds are started explicitly, so that they can be timed.
        maintenance_interval: Duration::from_secs(3600),
        ..Options::default()
    };
    let store = Store::new(backend, Arc::new(SystemPlatform::default()));
    Ok(Volume::new(store, options, None, "pailfs-index-scale".into()))
}

async fn write_chunk(file: &WritableFile, index: u64) -> Result<()> {
    let bytes = index.to_le_bytes().into_iter().chain(rand::random_iter());
    let content: Bytes = bytes.take(CHUNK_CONTENT_BYTES as usize).collect();
    let offset = file.get_record().grid.get_chunk_range(index).start;
    Ok(file.write_at(offset, content).await?)
}

async fn build_volume(directory: &Arc<WritableDirectory>, chunk_count: u64) -> Result<Value> {
    let file = directory.create_file("data")?;
    for index in 0..chunk_count {
        write_chunk(&file, index).await?;
        if (index + 1) % CHUNKS_PER_LOAD_SYNC == 0 || index + 1 == chunk_count {
            file.sync().await?;
            directory.get_writer().run_maintenance().await?;
        }
    }
    Ok(json!({ "file_bytes": file.get_record().size }))
}

async fn time_operation<T, E>(operation: impl Future<Output = Result<T, E>>) -> Result<f64, E> {
    let started_at = Instant::now();
    operation.await?;
    Ok(started_at.elapsed().as_secs_f64())
}

async fn measure_volume(
    directory: &Arc<WritableDirectory>,
    arguments: &Arguments,
) -> Result<Value> {
    let reader = Reader::open(&connect_volume(&arguments.url).await?).await?;
    let (writer, data) =
        (directory.get_writer(), directory.open_file(directory.find_file("data")?.id)?);
    let first_round_seconds = time_operation(writer.run_maintenance()).await?;
    let (mut syncs, mut polls, mut rounds, mut manifest_sizes) = (vec![], vec![], vec![], vec![]);
    for _ in 0..arguments.round_count {
        let wal = directory.create_file("data.wal")?;
        for _ in 0..SYNCS_PER_ROUND {
            let content: Bytes = rand::random_iter::<u8>().take(WAL_APPEND_BYTES).collect();
            wal.write_at(wal.get_record().size, content).await?;
            syncs.push(time_operation(wal.sync()).await?);
            polls.push(time_operation(reader.wait_for_head(Duration::ZERO)).await?);
            let mut manifest = writer.get_snapshot().get_manifest().clone();
            manifest.inline_objects.clear();
            manifest_sizes.push(manifest.encode().len());
        }
        for _ in 0..CHUNKS_PER_CHECKPOINT {
            write_chunk(&data, rand::random_range(0..arguments.chunk_count)).await?;
        }
        drop(wal);
        directory.unlink_file("data.wal")?;
        data.sync().await?;
        rounds.push(time_operation(writer.run_maintenance()).await?);
    }
    reader.close().await;
    Ok(json!({
        "sync_seconds": syncs,
        "poll_seconds": polls,
        "first_round_seconds": first_round_seconds,
        "round_seconds": rounds,
        "manifest_bytes": manifest_sizes,
        "process_status": std::fs::read_to_string("/proc/self/status")?,
    }))
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = WritableDirectory::open(&connect_volume(&arguments.url).await?).await?;
    let result = match arguments.step {
        Step::Build => build_volume(&directory, arguments.chunk_count).await?,
        Step::Measure => measure_volume(&directory, &arguments).await?,
    };
    directory.get_writer().close().await;
    println!("{result}");
    Ok(())
}
