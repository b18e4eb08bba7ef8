//! Runs a fixed sequence of steps without store faults, and compares every byte with the model.

use std::sync::Arc;
use std::time::Duration;

use pailfs_vfs::{Result, SnapshotDirectory, SnapshotSet};

use crate::model::check_listing;
use crate::session::{Operation, Session};
use crate::world::{Report, World};

/// One step of a script.
#[derive(Debug, Clone)]
pub enum Step {
    /// A file operation.
    Apply(Operation),
    /// Syncs the file with this handle, and applies the operations while the sync is running.
    Sync(usize, Vec<Operation>),
    /// Publishes all files, as an unmount does.
    SyncAllFiles,
    /// Runs one round of flush, compaction and collection.
    RunMaintenance,
    /// Lets background tasks run.
    Sleep(Duration),
    /// Kills the writer, and opens a new one.
    Crash,
    /// Makes the reader take the newest snapshot, and hold it until the next such step.
    AdvanceReader,
}

fn list_whole_file(size: u64) -> Vec<(u64, usize)> {
    vec![(0, size as usize + 1)]
}

/// Runs `steps` with the settings and the schedule of `seed`. Panics on any difference.
pub fn run_script(seed: u64, steps: &[Step]) -> Report {
    World::run_main(seed, false, async |world| {
        run_steps(&world, steps).await.expect("no operation fails without faults");
    })
}

async fn run_steps(world: &Arc<World>, steps: &[Step]) -> Result<()> {
    let mut session = Session::open(&world.start_node(0.0)).await?;
    let snapshots = SnapshotSet::open(&world.start_node(0.0).volume).await?;
    let mut held = (snapshots.get_latest(), world.get_time());
    for step in steps.iter().chain(&[Step::AdvanceReader, Step::Crash]) {
        match step {
            Step::Apply(operation) => session.apply_operation(operation).await?,
            Step::Sync(handle, operations) => session.sync_file(*handle, operations).await?,
            Step::SyncAllFiles => session.sync_all_files().await?,
            Step::RunMaintenance => session.directory.get_writer().run_maintenance().await?,
            Step::Sleep(duration) => tokio::time::sleep(*duration).await,
            Step::Crash => {
                session.node.connection.process.kill_tasks();
                session = Session::open(&world.start_node(0.0)).await?;
                session.check_files(list_whole_file).await?;
            }
            Step::AdvanceReader => {
                session.check_files(list_whole_file).await?;
                if world.get_time() - held.1 < world.settings.options.lease_duration {
                    check_snapshot(world, &held.0, list_whole_file).await?;
                }
                let now = world.get_time();
                held = (snapshots.wait_for_snapshot(Duration::ZERO).await?, now);
                let expected = world.checker.lock().get_completed_version(now);
                assert!(held.0.version >= expected, "freshness: expected version {expected}");
                check_snapshot(world, &held.0, list_whole_file).await?;
            }
        }
    }
    Ok(())
}

/// Compares `directory` with its sync, in the ranges that `list_ranges` returns for each size.
pub(crate) async fn check_snapshot(
    world: &World,
    directory: &SnapshotDirectory,
    list_ranges: impl Fn(u64) -> Vec<(u64, usize)>,
) -> Result<()> {
    let files = world.checker.lock().get_files(directory.version);
    check_listing(&files, &directory.namespace.files);
    let mut reads = Vec::new();
    for (name, expected) in files.iter() {
        let record = &directory.namespace.files[name];
        reads.extend(list_ranges(expected.size).into_iter().map(|(offset, length)| async move {
            let segments = directory.read_at(record, offset, length).await?;
            expected.check_read(name, offset, length, &segments);
            Ok(())
        }));
    }
    futures::future::try_join_all(reads).await.map(drop)
}
