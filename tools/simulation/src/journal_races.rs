//! The runs of a seed that force the races of the commit journal, which random runs rarely reach.
//!
//! Each suspends one operation at a random step, lets the others run, and resumes it.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::maybe_done;
use pailfs_engine::format::Format;
use pailfs_engine::{Error, Options, Reader, Result, Version, VersionSelector, Volume, Writer};
use pailfs_store::Object;
use tokio::time::{sleep, timeout};

use crate::checker::SEGMENT_PREFIX;
use crate::deletion::{CHUNK_KEY, commit_content};
use crate::world::{Node, Report, World};

const COMMIT_COUNT: u8 = 12;
/// The retention, which limits the commit window.
const WINDOW: Duration = Duration::from_secs(20);
/// Exceeds the window, and the lifetime of a closed writer's leftovers.
const EXPIRY_DURATION: Duration = Duration::from_secs(60);
/// Exceeds the round trips of each suspended operation.
const MAX_ROUND_TRIP_COUNT: u32 = 40;

/// A race of the commit journal.
#[derive(Debug, Clone, Copy)]
pub enum JournalRace {
    /// A version expires and is collected while a reader opens it.
    ExpiryDuringOpen,
    /// A reader opens a version while the collector that expires it is paused.
    OpenDuringCollection,
    /// Segments land after their versions have been collected.
    LateSegment,
    /// A volume's segments and its collector outlive it, and the next one reuses its versions.
    Recreation,
}

type Commits = Vec<(Version, Bytes)>;

/// Runs `race` with the schedule of `seed`, and panics if a check fails.
pub fn run_journal_race(seed: u64, race: JournalRace) -> Report {
    World::run_main(seed, false, async |world| {
        // That checker follows the files of one volume.
        world.checker.lock().is_stopped = true;
        let outcome = match race {
            JournalRace::ExpiryDuringOpen => expire_during_open(&world).await,
            JournalRace::OpenDuringCollection => open_during_collection(&world).await,
            JournalRace::LateSegment => land_late_segments(&world).await,
            JournalRace::Recreation => recreate_volume(&world).await,
        };
        outcome.unwrap_or_else(|error| panic!("unexpected error: {error}"));
    })
}

/// Starts a process whose maintenance runs only on request.
fn start_node(world: &Arc<World>) -> Node {
    let node = world.start_node(0.0);
    let options = Options {
        new_volume_format: Format::V3,
        new_volume_retention: Some(WINDOW),
        journal_segment_bytes: 32,
        max_inline_entries: 256,
        maintenance_interval: Duration::from_secs(24 * 60 * 60),
        lease_duration: Duration::from_secs(30 * 60),
        ..world.settings.options.clone()
    };
    let volume = Volume::new(node.volume.get_store().clone(), options, None, "host".into());
    Node { volume, ..node }
}

/// Overwrites one chunk in each commit, with bytes from `first_byte` on.
async fn write_commits(volume: &Arc<Volume>, first_byte: u8) -> Result<(Writer, Commits)> {
    let (writer, mut commits) = (Writer::open(volume).await?, Vec::new());
    for byte in first_byte..first_byte + COMMIT_COUNT {
        let content = Bytes::from(vec![byte; 100]);
        commits.push((commit_content(&writer, &content).await?, content));
    }
    Ok((writer, commits))
}

async fn create_closed_volume(world: &Arc<World>, first_byte: u8) -> Result<Commits> {
    let (writer, commits) = write_commits(&start_node(world).volume, first_byte).await?;
    writer.close().await;
    Ok(commits)
}

/// Returns `None` if the reader is told that `version` has expired.
async fn open_commit(world: &Arc<World>, version: Version) -> Result<Option<Reader>> {
    match Reader::open_version(&start_node(world).volume, &VersionSelector::Version(version)).await
    {
        Err(Error::InvalidArgument(cause)) if cause.contains("precedes the commit window") => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

async fn check_content(reader: Reader, expected: &Bytes) -> Result<()> {
    let chunks = reader.get_head().snapshot.read_chunks(&[CHUNK_KEY]).await?;
    assert_eq!(chunks.concat(), *expected, "wrong content");
    reader.close().await;
    Ok(())
}

/// Polls `operation` until it ends, or for a random number of round trips.
async fn run_partially(world: &World, operation: Pin<&mut impl Future>) {
    let limit = world.settings.max_latency * MAX_ROUND_TRIP_COUNT;
    let limit = limit / world.get_random().choose_value(&[1, 4]);
    drop(timeout(world.get_random().generate_duration(limit), operation).await);
}

/// Returns once the next round of collection can expire every commit but the last.
async fn wait_for_window(world: &Arc<World>) -> Result<()> {
    // The age of a restore point counts from its first listing.
    start_node(world).volume.collect_garbage(false).await?;
    sleep(EXPIRY_DURATION).await;
    Ok(())
}

async fn expire_commits(world: &Arc<World>) -> Result<()> {
    wait_for_window(world).await?;
    start_node(world).volume.collect_garbage(false).await.map(drop)
}

fn list_segments(world: &World) -> Vec<(String, Object)> {
    let objects = world.bucket.lock().objects.clone().into_iter();
    objects.filter(|(key, _)| key.starts_with(SEGMENT_PREFIX)).collect()
}

async fn expire_during_open(world: &Arc<World>) -> Result<()> {
    let (version, content) = create_closed_volume(world, 0).await?.swap_remove(1);
    let mut opening = pin!(maybe_done(open_commit(world, version)));
    run_partially(world, opening.as_mut()).await;
    expire_commits(world).await?;
    opening.as_mut().await;
    match opening.take_output().expect("the operation has ended")? {
        Some(reader) => {
            world.count_event("expired commit read under a lease");
            check_content(reader, &content).await?;
        }
        None => world.count_event("expired commit refused"),
    }
    Ok(())
}

async fn open_during_collection(world: &Arc<World>) -> Result<()> {
    let (version, content) = create_closed_volume(world, 0).await?.swap_remove(1);
    wait_for_window(world).await?;
    let volume = start_node(world).volume;
    let mut collection = pin!(maybe_done(volume.collect_garbage(false)));
    run_partially(world, collection.as_mut()).await;
    let reader = open_commit(world, version).await?;
    collection.as_mut().await;
    collection.take_output().expect("the operation has ended")?;
    assert!(open_commit(world, version).await?.is_none(), "version {version} has not expired");
    match reader {
        Some(reader) => {
            world.count_event("expired commit read under a lease");
            check_content(reader, &content).await?;
        }
        None => world.count_event("expired commit refused"),
    }
    Ok(())
}

async fn land_late_segments(world: &Arc<World>) -> Result<()> {
    let mut commits = create_closed_volume(world, 0).await?;
    let segments = list_segments(world);
    assert!(!segments.is_empty(), "the writer has stored no segment");
    expire_commits(world).await?;
    world.bucket.lock().objects.extend(segments);
    let (last_version, last_content) = commits.pop().expect("there are commits");
    for (version, _) in commits {
        let reader = open_commit(world, version).await?;
        assert!(reader.is_none(), "late segment: the expired version {version} was opened");
        world.count_event("expired commit refused");
    }
    let reader = open_commit(world, last_version).await?;
    check_content(reader.expect("the last commit never expires"), &last_content).await?;
    start_node(world).volume.collect_garbage(false).await?;
    assert_eq!(list_segments(world).len(), 0, "late segment: a sweep has kept it");
    Ok(())
}

async fn recreate_volume(world: &Arc<World>) -> Result<()> {
    let old_node = start_node(world);
    let (old_writer, _) = write_commits(&old_node.volume, 0).await?;
    old_writer.run_maintenance().await?;
    let old_segments = list_segments(world);
    expire_commits(world).await?;
    old_writer.run_maintenance().await?;
    old_writer.run_maintenance().await?;
    // Its background tasks stay paused, so that none notices the next volume before the round resumes.
    old_node.connection.pause_process(EXPIRY_DURATION);
    let mut old_round = pin!(maybe_done(old_writer.run_maintenance()));
    run_partially(world, old_round.as_mut()).await;
    sleep(world.settings.max_latency).await;

    world.bucket.lock().objects.clear();
    let commits = create_closed_volume(world, COMMIT_COUNT).await?;
    world.bucket.lock().objects.extend(old_segments);
    drop(timeout(WINDOW / 4, old_round).await);
    for (version, content) in commits {
        let reader = open_commit(world, version).await?;
        check_content(reader.expect("no commit of the new volume has expired"), &content).await?;
    }
    world.count_event("commits read beside the segments of a deleted volume");
    Ok(())
}
