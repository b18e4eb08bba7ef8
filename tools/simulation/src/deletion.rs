//! The run of a seed in which volumes at one URL are deleted and created again.
//!
//! The processes of each volume suffer every fault, so their requests land, and they resume, while
//! the next volume is in use. That volume's writer has no faults, and must lose nothing.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pailfs_engine::{
    Batch, ChunkKey, Error, FileId, Reader, Result, SnapshotName, Version, Volume, Writer,
};
use pailfs_store::Platform;
use tokio::time::sleep;

use crate::network::Fault;
use crate::scenario::FAULT_PROBABILITIES;
use crate::world::{Report, World};

const VOLUME_COUNT: u8 = 3;
pub(crate) const CHUNK_KEY: ChunkKey = ChunkKey { file_id: FileId(0), index: 0 };
/// The probability of each fault that delays an effect, for one request.
const DELAY_PROBABILITY: f64 = 0.15;
/// Exceeds the longest delay of one fault.
const OBSERVATION_DURATION: Duration = Duration::from_secs(50);
const MAX_START_INTERVAL: Duration = Duration::from_secs(2);

/// Runs the deletions of `seed`, and panics if a check fails.
pub fn run_deletions(seed: u64) -> Report {
    World::run_main(seed, false, async |world| {
        // That checker follows one volume.
        world.checker.lock().is_stopped = true;
        let delays = [Fault::Duplicate, Fault::LateRequest].map(|fault| (fault, DELAY_PROBABILITY));
        *world.fault_probabilities.lock() = [&delays[..], &FAULT_PROBABILITIES].concat();
        for index in 0..VOLUME_COUNT {
            let outcome = use_volume(&world, Bytes::from(vec![index; 100])).await;
            outcome.unwrap_or_else(|error| panic!("volume {index} has failed: {error}"));
            delete_volume(&world).await;
        }
    })
}

fn connect_volume(world: &Arc<World>) -> Arc<Volume> {
    world.start_node(0.0).volume
}

/// Runs `work` in a process with faults. It may fail for any reason.
fn start_faulty_process<F: Future<Output = Result<()>> + Send + 'static>(
    world: &Arc<World>,
    work: impl FnOnce(Arc<Volume>) -> F,
) {
    let node = world.start_node(1.0);
    let work = work(node.volume);
    node.connection.process.spawn_task(Box::pin(async move { drop(work.await) }));
}

pub(crate) async fn commit_content(writer: &Writer, content: &Bytes) -> Result<Version> {
    let mut batch = Batch { metadata: content.clone(), ..Batch::default() };
    batch.chunks.insert(CHUNK_KEY, writer.stage_chunk(CHUNK_KEY, content.clone()).await?);
    writer.commit(batch).await
}

/// Creates a volume with `content` and a named snapshot, and checks both after the late requests.
async fn use_volume(world: &Arc<World>, content: Bytes) -> Result<()> {
    let name: SnapshotName = "nightly".parse()?;
    let writer = Writer::open(&connect_volume(world)).await?;
    commit_content(&writer, &content).await?;
    connect_volume(world).create_named_snapshot(&name).await?;
    sleep(OBSERVATION_DURATION).await;
    writer.run_maintenance().await?;
    let volume = connect_volume(world);
    for reader in [Reader::open(&volume).await?, Reader::open_named(&volume, &name).await?] {
        let chunks = reader.get_head().snapshot.read_chunks(&[CHUNK_KEY]).await?;
        assert_eq!(chunks.concat(), content, "wrong content");
        reader.close().await;
    }
    commit_content(&writer, &content).await?;
    writer.close().await;
    Writer::open(&connect_volume(world)).await?.close().await;
    start_faulty_process(world, async move |volume| {
        let _forgotten_reader = Reader::open_named(&volume, &name).await?;
        std::future::pending().await
    });
    Ok(())
}

/// Starts commands on the volume until one of them has deleted it.
async fn delete_volume(world: &Arc<World>) {
    loop {
        // A command that has not read the manifest yet would rightly apply to the next volume.
        let node = world.start_node(1.0);
        let probabilities = std::mem::take(&mut *world.fault_probabilities.lock());
        let plan = node.volume.plan_deletion().await;
        *world.fault_probabilities.lock() = probabilities;
        let plan = match plan {
            // The tombstone of an earlier command has landed meanwhile.
            Err(Error::VolumeNotFound | Error::VolumeReplaced(_)) => continue,
            plan => plan.expect("the volume has no writer"),
        };
        start_faulty_process(world, async |volume| volume.collect_garbage(false).await.map(drop));
        start_faulty_process(world, async |volume| {
            volume.create_named_snapshot(&"late".parse()?).await.map(drop)
        });
        sleep(world.get_random().generate_duration(MAX_START_INTERVAL)).await;
        let deletion = async move { drop(node.volume.delete_volume(&plan).await) };
        node.connection.process.spawn_task(Box::pin(deletion));
        sleep(world.get_random().generate_duration(MAX_START_INTERVAL)).await;
        if let Err(Error::VolumeNotFound) = connect_volume(world).read_manifest().await {
            return world.count_event("deletion of a volume");
        }
    }
}
