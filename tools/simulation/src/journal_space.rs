//! Hours of commits with the default settings, each of which overwrites the whole database, as a
//! checkpoint with random keys does. The journal must keep its window, and little more.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pailfs_engine::{Options, Result, Volume, Writer};
use tokio::time::sleep;

use crate::checker::SEGMENT_PREFIX;
use crate::deletion::commit_content;
use crate::world::{Report, World};

const WINDOW: Duration = Duration::from_secs(60 * 60);
/// The documented bound: one and a half windows, and 5 minutes.
const MAX_COMMIT_AGE: Duration = Duration::from_secs(95 * 60);
const COMMIT_INTERVAL: Duration = Duration::from_secs(10);
const COMMIT_COUNT: usize = 4 * 360;
const COMMITS_PER_CHECK: usize = 30;
/// A restore point protects the objects that have been added since the flush before it.
const MAX_OBJECTS_PER_POINT: usize = 8;

/// Runs those commits with the schedule of `seed`, and panics if a check fails.
pub fn run_journal_space(seed: u64) -> Report {
    World::run_main(seed, false, async |world| {
        // That checker follows files.
        world.checker.lock().is_stopped = true;
        overwrite_database(&world).await.expect("no operation fails without faults");
    })
}

fn count_objects(world: &World, prefix: &str) -> usize {
    world.bucket.lock().objects.keys().filter(|key| key.starts_with(prefix)).count()
}

async fn overwrite_database(world: &Arc<World>) -> Result<()> {
    let options = Options { dormancy_timeout: Duration::from_secs(60), ..Options::default() };
    let store = world.start_node(0.0).volume.get_store().clone();
    let volume = Volume::new(store, options, None, "writer".into());
    let (writer, mut commit_times) = (Writer::open(&volume).await?, Vec::new());
    let check_space = async |commit_count: usize| {
        let point_count = volume.list_restore_points().await?.len();
        let limit = commit_count + point_count * MAX_OBJECTS_PER_POINT;
        let log_count = count_objects(world, "logs/");
        assert!(log_count <= limit, "space: {log_count} log objects exceed {limit}");
        volume.list_commits(|_| Ok(())).await.map(|commits| commits.len())
    };
    while commit_times.len() < COMMIT_COUNT {
        for _ in 0..COMMITS_PER_CHECK {
            commit_content(&writer, &Bytes::from(world.get_random().generate_bytes(100))).await?;
            commit_times.push(world.get_time());
            sleep(COMMIT_INTERVAL).await;
        }
        let count_since =
            |age| commit_times.iter().filter(|&&time| world.get_time() - time < age).count();
        let (listed_count, max_count) =
            (check_space(count_since(MAX_COMMIT_AGE)).await?, count_since(MAX_COMMIT_AGE));
        assert!(listed_count >= count_since(WINDOW), "early expiry: {listed_count} commits");
        assert!(listed_count <= max_count, "space: {listed_count} commits exceed {max_count}");
    }
    assert!(count_objects(world, SEGMENT_PREFIX) > 0, "the writer has stored no segment");
    // The simulated clocks have no boot id, so an idle period needs two windows to confirm an age.
    sleep(WINDOW * 4).await;
    assert!(volume.is_dormant(), "the journal keeps the writer awake");
    assert_eq!(check_space(0).await?, 1, "space: a dormant writer keeps expired commits");
    assert_eq!(count_objects(world, SEGMENT_PREFIX), 0, "space: a dormant writer keeps segments");
    Ok(())
}
