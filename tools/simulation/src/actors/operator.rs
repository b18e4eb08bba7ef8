//! One-shot commands: garbage collection, and creating, reading and deleting named snapshots.

use pailfs_engine::Error::{Corrupt, InvalidArgument, LeaseExpired, RestorePointDeleted};
use pailfs_engine::{SnapshotName, TimeSelector, Version, VersionSelector};
use pailfs_vfs::{Error, SnapshotSet};
use tokio::time::sleep;

use super::writer::list_written_ranges;
use super::{check_open_error, check_transient_error};
use crate::script::check_snapshot;
use crate::world::Node;

fn choose_name(node: &Node) -> SnapshotName {
    let name = node.get_world().get_random().choose_value(&["daily", "weekly"]);
    name.parse().expect("the name is valid")
}

pub(crate) async fn collect_garbage(node: &Node) {
    let volume_existed = node.get_world().has_volume();
    match node.volume.collect_garbage(false).await {
        Ok(report) if report.deleted_bytes > 0 => node.get_world().count_event("standalone delete"),
        Ok(_) => {}
        // The command holds no lease, so a writer can delete the tables that it is reading.
        Err(Corrupt { .. }) if node.had_faults() => {}
        Err(error) => check_open_error(node, "collect_garbage", volume_existed, &error.into()),
    }
}

pub(crate) async fn create_snapshot(node: &Node) {
    let world = node.get_world();
    let volume_existed = world.has_volume();
    let expected = world.checker.lock().get_completed_version(world.get_time());
    match node.volume.create_named_snapshot(&choose_name(node)).await {
        Ok(version) => assert!(version >= expected, "freshness: named {version}, not {expected}"),
        // The name is in use.
        Err(InvalidArgument(_)) => {}
        Err(LeaseExpired) if node.had_faults() => world.count_event("expired snapshot creation"),
        Err(error) => check_open_error(node, "snapshot create", volume_existed, &error.into()),
    }
}

pub(crate) async fn delete_snapshot(node: &Node) {
    let volume_existed = node.get_world().has_volume();
    match node.volume.delete_named_snapshot(&choose_name(node)).await {
        Ok(()) | Err(InvalidArgument(_)) => {}
        Err(error) => check_open_error(node, "snapshot delete", volume_existed, &error.into()),
    }
}

pub(crate) async fn read_snapshot(node: &Node) {
    let (world, name) = (node.get_world(), choose_name(node));
    let get_etag = || {
        let key = format!("snapshots/{name}");
        let is_confirmed = world.checker.lock().named_versions.contains_key(&key);
        is_confirmed.then(|| world.bucket.lock().objects[&key].etag.clone())
    };
    let (volume_existed, etag) = (world.has_volume(), get_etag());
    let outcome = async {
        let snapshots =
            SnapshotSet::open_version(&node.volume, &VersionSelector::Named(name.clone())).await?;
        check_snapshot(world, &snapshots.get_latest(), list_written_ranges).await
    }
    .await;
    let existed_throughout = etag.is_some() && etag == get_etag();
    match outcome {
        Ok(()) => world.count_event("named snapshot read"),
        Err(Error::Engine(InvalidArgument(_))) if !existed_throughout => {}
        Err(Error::Engine(LeaseExpired)) if node.had_faults() => {}
        Err(error) => check_open_error(node, "reading a named snapshot", volume_existed, &error),
    }
}

/// Reads a version of the commit window, or a restore point, after a delay in which it may expire.
pub(crate) async fn read_history(node: &Node) {
    let versions = node.get_world().checker.lock().journal.list_versions();
    let random = node.get_world().get_random();
    if versions.is_empty() || random.generate_bool(0.5) {
        return read_restore_point(node).await;
    }
    read_commit(node, random.choose_value(&[versions[0], random.choose_value(&versions)])).await;
}

async fn read_commit(node: &Node, (version, sync_version): (Version, Version)) {
    let world = node.get_world();
    let outcome = async {
        let selector = VersionSelector::Version(version);
        let snapshots = SnapshotSet::open_version(&node.volume, &selector).await?;
        assert_eq!(snapshots.get_latest().version, sync_version, "wrong data: version {version}");
        sleep(world.generate_fault_duration()).await;
        check_snapshot(world, &snapshots.get_latest(), list_written_ranges).await
    }
    .await;
    let has_expired = version < world.checker.lock().journal.start;
    match outcome {
        Ok(()) if has_expired => world.count_event("expired commit read under a lease"),
        Ok(()) => world.count_event("commit read"),
        Err(Error::Engine(InvalidArgument(_) | LeaseExpired)) if has_expired => {}
        Err(Error::Engine(LeaseExpired)) if node.had_faults() => {}
        Err(error) => check_transient_error(node, "reading a commit", &error),
    }
}

async fn read_restore_point(node: &Node) {
    let world = node.get_world();
    let (volume_existed, retention) = (world.has_volume(), world.get_retention());
    let age = world.get_random().generate_duration(retention * 2);
    let outcome = async {
        let selector = VersionSelector::At(TimeSelector::Age(age));
        let snapshots = SnapshotSet::open_version(&node.volume, &selector).await?;
        sleep(world.generate_fault_duration()).await;
        check_snapshot(world, &snapshots.get_latest(), list_written_ranges).await
    }
    .await;
    match outcome {
        Ok(()) => world.count_event("restore point read"),
        // No restore point is that old, or each selected one was thinned before the lease.
        Err(Error::Engine(InvalidArgument(_) | RestorePointDeleted(_))) => {}
        Err(Error::Engine(LeaseExpired)) if node.had_faults() => {}
        Err(error) => check_open_error(node, "reading a restore point", volume_existed, &error),
    }
}
