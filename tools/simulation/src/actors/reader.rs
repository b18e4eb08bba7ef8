//! A reader process whose clients take the latest snapshot, hold it and read it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use pailfs_engine::Error::{LeaseExpired, LeaseNotRenewed, LeaseReleased};
use pailfs_engine::Version;
use pailfs_vfs::{Error, SnapshotDirectory, SnapshotSet};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::writer::list_written_ranges;
use super::{Context, check_open_error, check_transient_error};
use crate::checker::HeldSnapshot;
use crate::network::MIN_OUTAGE_DURATION;
use crate::script::check_snapshot;
use crate::world::Node;

/// The promised freshness bound.
const MAX_STALENESS: Duration = Duration::from_secs(15);
/// With this limit, the memory cache holds a whole snapshot.
const MIN_CACHING_MEMORY_LIMIT: u64 = 16 << 20;

pub(crate) async fn run_reader(context: &Context) {
    let (node, world) = (&context.node, context.node.get_world());
    let volume_existed = world.has_volume();
    let snapshots = match SnapshotSet::open(&node.volume).await {
        Ok(snapshots) => snapshots,
        Err(error) => return check_open_error(node, "opening a reader", volume_existed, &error),
    };
    let newest_version = Mutex::default();
    let client_count = world.get_random().generate_number(1..3);
    join_all((0..client_count).map(|_| run_client(context, &snapshots, &newest_version))).await;
    if world.get_random().generate_bool(0.7) {
        snapshots.close().await;
    }
}

/// `newest_version` is the newest one that any client of the process has been given.
async fn run_client(context: &Context, snapshots: &SnapshotSet, newest_version: &Mutex<Version>) {
    let (node, world) = (&context.node, context.node.get_world());
    let (random, lease_duration) = (world.get_random(), world.settings.options.lease_duration);
    while context.is_running() {
        let arrived_at = world.get_time();
        if node.volume.is_dormant() {
            let has_lease = snapshots.get_latest_snapshot().check_lease().is_ok();
            world.count_event(if has_lease { "wake with a lease" } else { "wake without a lease" });
        }
        match snapshots.wait_for_latest().await {
            Ok(directory) => {
                let previous = std::mem::replace(&mut *newest_version.lock(), directory.version);
                let version = directory.version;
                assert!(version >= previous, "backward: version {version} follows {previous}");
                check_freshness(node, version, arrived_at);
                let limit = random.choose_value(&[0, 0, 1, 1, 6]) * lease_duration / 4;
                hold_snapshot(node, snapshots, directory, random.generate_duration(limit)).await;
            }
            Err(Error::Engine(LeaseExpired | LeaseReleased(_) | LeaseNotRenewed(_)))
                if node.had_faults() =>
            {
                world.count_event("snapshot refused without a lease");
            }
            Err(error) => check_transient_error(node, "wait_for_latest", &error),
        }
        if random.generate_bool(0.05) {
            return;
        }
        // The longest interval makes the reader idle.
        let seconds = random.choose_value(&[1, 1, 1, 3, 3, 3, 3, 10, 10, 60]);
        sleep(random.generate_duration(Duration::from_secs(seconds))).await;
    }
}

/// Cuts a new reader off from the store, and runs `commit`. Checks that requests get the old snapshot
/// beyond the freshness bound and beyond the lease, that cached chunks stay readable, and that the
/// first request after the outage is fresh.
pub(crate) async fn check_reader_in_outage(
    node: &Node,
    commit: impl Future<Output = pailfs_vfs::Result<()>>,
) -> pailfs_vfs::Result<()> {
    let (world, snapshots) = (node.get_world(), SnapshotSet::open(&node.volume).await?);
    let options = &world.settings.options;
    let is_read = world.get_random().generate_bool(0.7);
    if is_read {
        check_snapshot(world, &*snapshots.wait_for_latest().await?, list_written_ranges).await?;
    }
    let (used_version, mut commit) = (snapshots.get_latest().version, Some(commit));
    if let Some(commit) = commit.take_if(|_| is_read && world.get_random().generate_bool(0.5)) {
        // The reader becomes idle, and then adopts the commit without downloading it.
        sleep(options.poll_interval * 32).await;
        commit.await?;
        sleep(options.poll_interval * 12).await;
    }
    let is_cached = is_read && options.memory_limit >= MIN_CACHING_MEMORY_LIMIT;
    node.connection.history.lock().partitioned_until = Duration::MAX;
    node.connection.history.lock().does_partition_reset = world.get_random().generate_bool(0.5);
    OptionFuture::from(commit).await.transpose()?;
    for delay in [MAX_STALENESS + Duration::from_secs(1), options.lease_duration * 6] {
        sleep(delay).await;
        let arrived_at = world.get_time();
        let directory = snapshots.wait_for_latest().await.expect("outage: a request succeeds");
        let (retained, served) = (snapshots.get_freshness(), snapshots.get_served_freshness());
        assert_eq!(served.version, directory.version, "outage: the status has the served version");
        assert!(
            served.staleness_seconds.values().next_back()
                >= retained.staleness_seconds.get(&directory.version),
            "outage: the status has the staleness of the served version"
        );
        // This must not move the next request to a version that was never loaded.
        snapshots.record_reported_version();
        check_freshness(node, directory.version, arrived_at);
        assert_eq!(directory.version, used_version, "outage: a request gets the last used version");
        if snapshots.get_freshness().version > used_version {
            world.count_event("fallback during an outage");
        }
        if directory.get_snapshot()?.check_lease().is_err() {
            match check_snapshot(world, &directory, list_written_ranges).await {
                Ok(()) => world.count_event("cached read after the lease"),
                Err(Error::Engine(LeaseExpired | LeaseReleased(_))) if !is_cached => {
                    world.count_event("uncached read after the lease");
                }
                Err(error) => panic!("outage: a read with is_cached={is_cached} failed: {error}"),
            }
        }
    }
    node.connection.history.lock().partitioned_until = world.get_time();
    sleep(MAX_STALENESS).await;
    let directory = snapshots.get_latest();
    let expected = world.checker.lock().get_completed_version(world.get_time());
    assert!(directory.version >= expected, "outage: version {expected} is not adopted in time");
    check_snapshot(world, &directory, list_written_ranges).await
}

/// Lets a new reader become idle or dormant, and runs `commit`. Checks that a later request is fresh,
/// although the store fails for less than an outage when it arrives.
pub(crate) async fn check_reader_in_short_failure(
    node: &Node,
    commit: impl Future<Output = pailfs_vfs::Result<()>>,
) -> pailfs_vfs::Result<()> {
    let (world, snapshots) = (node.get_world(), SnapshotSet::open(&node.volume).await?);
    let (random, poll_interval) = (world.get_random(), world.settings.options.poll_interval);
    drop(snapshots.wait_for_latest().await?);
    sleep(poll_interval * 32).await;
    commit.await?;
    let expected = world.checker.lock().get_completed_version(world.get_time());
    sleep(MAX_STALENESS + random.generate_duration(poll_interval * 10)).await;
    let state = if node.volume.is_dormant() { "a dormant" } else { "an idle" };
    world.count_event(&format!("short failure of {state} reader"));
    {
        let mut history = node.connection.history.lock();
        let duration = random.generate_duration(MIN_OUTAGE_DURATION - Duration::from_secs(1));
        (history.partitioned_until, history.does_partition_reset) =
            (world.get_time() + duration, true);
    }
    let version = snapshots.wait_for_latest().await?.version;
    assert!(version >= expected, "freshness: a short failure gave version {version}");
    Ok(())
}

pub(super) fn check_freshness(node: &Node, version: Version, arrived_at: Duration) {
    let world = node.get_world();
    let required_at = arrived_at.saturating_sub(MAX_STALENESS);
    let expected = world.checker.lock().get_completed_version(required_at);
    if version >= expected {
        return world.count_event("fresh snapshot");
    }
    // Pauses and throttling are no excuse; only requests without a timely reply are.
    let history = node.connection.history.lock();
    assert!(
        history.unreachable_until >= Some(arrived_at)
            && history.had_outage(arrived_at, world.get_time()),
        "freshness: process {} got version {version} at {arrived_at:?}, expected {expected}",
        node.get_id()
    );
    world.count_event("stale snapshot during an outage");
}

/// Reads a part of `directory` now, and all of it after `duration`.
async fn hold_snapshot(
    node: &Node,
    snapshots: &SnapshotSet,
    directory: Arc<SnapshotDirectory>,
    duration: Duration,
) {
    let world = node.get_world();
    let staleness = snapshots.get_freshness().staleness_seconds[&directory.version];
    let held = Arc::new(HeldSnapshot {
        directory,
        connection: node.connection.clone(),
        confirmed_at: world.get_time().saturating_sub(Duration::from_secs_f64(staleness)),
    });
    world.checker.lock().held_snapshots.push(Arc::downgrade(&held));
    for (delay, read_fraction) in [(Duration::ZERO, 0.1), (duration, 0.5)] {
        sleep(delay).await;
        let list_ranges = |size| {
            let mut ranges = list_written_ranges(size);
            ranges.retain(|_| world.get_random().generate_bool(read_fraction));
            ranges
        };
        let outcome = check_snapshot(world, &held.directory, list_ranges).await;
        let is_protected = world.checker.lock().is_protected(&held, world.get_time());
        match outcome {
            Ok(()) => world.count_event("snapshot read"),
            Err(Error::Engine(LeaseExpired | LeaseReleased(_)) | Error::SnapshotReleased(_))
                if !is_protected =>
            {
                world.count_event("failed read of an expired snapshot");
            }
            Err(error) => check_transient_error(node, "reading a leased snapshot", &error),
        }
    }
}
