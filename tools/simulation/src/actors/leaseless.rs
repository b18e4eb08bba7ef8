//! A reader without a lease, and the operator who upgrades the volume and changes its minimum age.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::Error::{InvalidArgument, ProtectionEnded};
use pailfs_engine::format::{Format, Manifest};
use pailfs_engine::{Options, Volume};
use pailfs_vfs::{Error, SnapshotDirectory, SnapshotSet};
use tokio::time::sleep;

use super::reader::check_freshness;
use super::writer::list_written_ranges;
use super::{Context, check_open_error, check_transient_error};
use crate::script::check_snapshot;
use crate::world::Node;

const SHORT_MIN_AGE: Duration = Duration::from_secs(8);
const LONG_MIN_AGE: Duration = Duration::from_secs(24);

pub(crate) async fn set_min_age(
    volume: &Arc<Volume>,
    min_age: Duration,
) -> pailfs_engine::Result<()> {
    let change = |manifest: &mut Manifest| {
        manifest.set_min_age(min_age);
        Ok(())
    };
    volume.change_settings(change).await.map(drop)
}

pub(crate) async fn change_settings(node: &Node) {
    let world = node.get_world();
    let volume_existed = world.has_volume();
    let min_ages = [Duration::ZERO, SHORT_MIN_AGE, SHORT_MIN_AGE, LONG_MIN_AGE];
    let change = async {
        node.volume.upgrade_format().await?;
        assert_eq!(world.checker.lock().head.manifest.get_format(), Format::V3);
        set_min_age(&node.volume, world.get_random().choose_value(&min_ages)).await
    };
    if let Err(error) = change.await {
        check_open_error(node, "changing the settings", volume_existed, &error.into());
    }
}

pub(crate) async fn run_reader(context: &Context) {
    let (node, world) = (&context.node, context.node.get_world());
    world.checker.lock().leaseless_process_ids.insert(node.get_id());
    let options = Options { has_reader_lease: false, ..world.settings.options.clone() };
    let volume = Volume::new(node.volume.get_store().clone(), options, None, "reader".into());
    let volume_existed = world.has_volume();
    let snapshots = match SnapshotSet::open(&volume).await {
        Ok(snapshots) => snapshots,
        Err(Error::Engine(InvalidArgument(_))) => {
            return world.count_event("reader refused without a minimum age");
        }
        Err(error) => return check_open_error(node, "opening a reader", volume_existed, &error),
    };
    while context.is_running() && world.get_random().generate_bool(0.9) {
        let arrived_at = world.get_time();
        match snapshots.wait_for_latest().await {
            Ok(directory) => {
                check_freshness(node, directory.version, arrived_at);
                hold_snapshot(node, &snapshots, directory).await;
            }
            Err(Error::Engine(InvalidArgument(_))) => {}
            Err(Error::Engine(ProtectionEnded)) if node.had_faults() => {}
            Err(error) => check_transient_error(node, "wait_for_latest", &error),
        }
        sleep(world.get_random().generate_duration(Duration::from_secs(2))).await;
    }
    snapshots.close().await;
}

/// Reads `directory` after a delay that can exceed the minimum age.
async fn hold_snapshot(node: &Node, snapshots: &SnapshotSet, directory: Arc<SnapshotDirectory>) {
    let world = node.get_world();
    let staleness = snapshots.get_freshness().staleness_seconds[&directory.version];
    let confirmed_at = world.get_time().saturating_sub(Duration::from_secs_f64(staleness));
    world.checker.lock().leaseless_snapshots.push(Arc::downgrade(&directory));
    sleep(world.get_random().generate_duration(LONG_MIN_AGE)).await;
    let outcome = check_snapshot(world, &directory, list_written_ranges).await;
    let is_superseded = snapshots.get_freshness().version > directory.version;
    match outcome {
        Ok(()) if is_superseded => world.count_event("superseded snapshot read without a lease"),
        Ok(()) => {}
        Err(Error::Engine(ProtectionEnded) | Error::SnapshotReleased(_)) => {
            let age = world.get_time() - confirmed_at;
            assert!(age >= SHORT_MIN_AGE * 3 / 4, "early expiry: the snapshot has the age {age:?}");
            world.count_event("failed read beyond the minimum age");
        }
        Err(error) => check_transient_error(node, "reading without a lease", &error),
    }
}
