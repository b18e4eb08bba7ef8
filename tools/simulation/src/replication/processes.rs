//! The processes that suffer faults: followers, readers of the replica, and collectors.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pailfs_engine::format::{Envelope, FollowerRecord};
use pailfs_engine::{Error, FOLLOWER_RECORD_KEY, Version, Volume};
use pailfs_store::{Platform, Store};
use pailfs_vfs::transfer::{FollowOptions, Follower};
use pailfs_vfs::{Result, SnapshotSet};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::source::check_files;
use super::{Regions, build_format_3_options};
use crate::network::Connection;
use crate::world::Node;

const REQUEST_COUNT: usize = 25;
const RECORD_CHECK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub(super) struct FollowerProcess {
    /// To the source and to the target.
    connections: [Arc<Connection>; 2],
    follower: Arc<OnceLock<Follower>>,
}

impl FollowerProcess {
    pub fn is_running(&self) -> bool {
        !self.connections[0].process.is_killed()
    }

    pub fn get_version(&self) -> Option<Version> {
        self.follower.get()?.get_status().version
    }

    pub fn kill(&self) {
        self.connections[0].process.kill_tasks();
    }

    pub fn pause(&self, duration: Duration) {
        self.connections[0].pause_process(duration);
    }

    pub fn partition_from_source(&self, duration: Duration) {
        let connection = &self.connections[0];
        connection.history.lock().partitioned_until = connection.world.get_time() + duration;
    }

    async fn follow_source(&self, source: Arc<Volume>, options: FollowOptions) -> Result<Error> {
        let connection = &self.connections[1];
        let (manifest, _) = source.read_manifest().await?;
        let target_options = build_format_3_options(&connection.world);
        let target_options = Follower::build_target_options(
            &source,
            "source",
            &manifest,
            options.clone(),
            target_options,
        )?;
        let store = Store::new(connection.clone(), connection.process.clone());
        let target = Volume::new(store, target_options, None, "follower".into());
        let follower = self.follower.get_or_init(|| Follower::new(source, target, options));
        let error = follower.run().await;
        follower.close().await;
        Ok(error)
    }
}

impl Regions {
    /// The follower fences any writer of the target, unless another check stops it.
    pub(super) fn start_follower(
        &self,
        fault_factor: f64,
        options: FollowOptions,
    ) -> FollowerProcess {
        let Node { connection, volume } = self.source.start_node(fault_factor);
        let (world, process) = (self.target.clone(), connection.process.clone());
        let target_connection =
            Connection { world, process, fault_factor, history: Mutex::default() };
        let connections = [connection.clone(), Arc::new(target_connection)];
        let follower = FollowerProcess { connections, follower: Arc::default() };
        self.followers.lock().push(follower.clone());
        let (handle, options) =
            (follower.clone(), FollowOptions { fences_writer: true, ..options });
        connection.process.spawn_task(Box::pin(async move {
            let outcome = Box::pin(follower.follow_source(volume, options)).await;
            if let Ok(error @ Error::Corrupt { .. }) = outcome {
                panic!("early delete: a follower has ended: {error}");
            }
            follower.kill();
        }));
        handle
    }

    /// Pauses, partitions or restarts the newest follower.
    pub(super) fn disrupt_follower(&self) {
        let (random, duration) = (self.source.get_random(), self.source.generate_fault_duration());
        let Some(follower) = self.followers.lock().last().cloned() else { return };
        match random.generate_index(4) {
            index @ (0 | 1) => {
                let mut history = follower.connections[index].history.lock();
                history.partitioned_until = self.source.get_time() + duration;
                history.does_partition_reset = random.generate_bool(0.5);
            }
            2 => follower.pause(duration),
            _ => {
                follower.kill();
                self.start_follower(1.0, FollowOptions::default());
            }
        }
    }
}

pub(super) fn start_collectors(regions: &Regions) {
    for world in [&regions.source, &regions.target] {
        let Node { connection, volume } = world.start_node(1.0);
        regions.collectors.lock().push(connection.process.clone());
        connection.history.lock().requests_until_pause =
            Some(world.get_random().generate_number(0..30));
        connection
            .process
            .spawn_task(Box::pin(async move { drop(volume.collect_garbage(false).await) }));
    }
}

/// Panics if a record of a follower replaces a later one.
pub(super) fn watch_records(regions: &Regions) {
    let (world, mut last_record) = (regions.target.clone(), FollowerRecord::default());
    regions.target.scheduler.spawn_task(async move {
        loop {
            sleep(RECORD_CHECK_INTERVAL).await;
            let object = world.bucket.lock().objects.get(FOLLOWER_RECORD_KEY).cloned();
            let Some(object) = object else { return };
            let record: FollowerRecord =
                Envelope::decode(FOLLOWER_RECORD_KEY, &object.body).expect("a record decodes");
            assert!(
                record.writer_id != last_record.writer_id
                    || record.sequence >= last_record.sequence,
                "late record: {record:?} has replaced {last_record:?}"
            );
            last_record = record;
        }
    });
}

pub(super) fn start_reader(regions: &Arc<Regions>) {
    let fault_factor = regions.target.get_random().choose_value(&[0.0, 1.0]);
    let (regions, node) = (regions.clone(), regions.target.start_node(fault_factor));
    node.connection.process.clone().spawn_task(Box::pin(async move {
        let Ok(snapshots) = SnapshotSet::open(&node.volume).await else { return };
        let mut last_version = Version(0);
        for _ in 0..REQUEST_COUNT {
            match run_request(&regions, &snapshots, &mut last_version).await {
                Err(pailfs_vfs::Error::Engine(
                    error @ (Error::Corrupt { .. } | Error::VolumeReplaced(_)),
                )) if !regions.syncs.lock().is_target_deleted && !node.had_faults() => {
                    panic!("a reader of the replica has failed: {error}")
                }
                _ => {
                    sleep(regions.target.get_random().generate_duration(Duration::from_secs(3)))
                        .await
                }
            }
        }
        snapshots.close().await;
    }));
}

/// Checks the version, the staleness and the files of one request.
async fn run_request(
    regions: &Regions,
    snapshots: &SnapshotSet,
    last_version: &mut Version,
) -> Result<()> {
    let (world, arrived_at) = (&regions.target, regions.target.get_time());
    let max_staleness = Duration::from_secs(world.get_random().choose_value(&[0, 2, 10]));
    snapshots.get_reader().record_activity();
    let directory = snapshots.wait_for_snapshot(max_staleness).await?;
    let (version, freshness) = (directory.version, snapshots.get_freshness());
    if regions.syncs.lock().is_target_deleted {
        return Ok(());
    }
    assert!(version >= std::mem::replace(last_version, version), "wrong version: it has gone back");
    let staleness = Duration::from_secs_f64(freshness.staleness_seconds[&version]);
    let confirmed_at = world.get_time().saturating_sub(staleness);
    let expected = regions.syncs.lock().find_completed_version(confirmed_at);
    assert!(
        Some(version) >= expected,
        "staleness: version {version} reports {staleness:?}, and lacks version {expected:?}"
    );
    if confirmed_at + max_staleness + Duration::from_millis(1) < arrived_at {
        assert!(!freshness.reachable, "freshness: {staleness:?} exceeds {max_staleness:?}");
        regions.source.count_event("stale replica during an outage");
    } else {
        regions.source.count_event("fresh replica");
    }
    // A reader can see a version before its writer has the reply.
    if !regions.syncs.lock().has_version(version) {
        sleep(Duration::from_secs(5)).await;
    }
    let files = regions.syncs.lock().get_files(version);
    check_files(&directory, &files).await
}
