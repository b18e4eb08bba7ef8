//! A recovery under faults, beside a reader and collectors that pause across it. The snapshots and
//! the history are then deleted, so that only the reset commit's own rules protect its objects.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::format::{Format, Manifest};
use pailfs_engine::{Error, Reader};
use pailfs_store::Platform;
use pailfs_vfs::{Result, SnapshotSet};
use tokio::time::sleep;

use super::DamageKind::{Corrupt, Delete};
use super::RecoveryMethod::{Repair, Restore};
use super::WriterEnd::{Close, ExpiryAfterRename, FailureAfterRename, Kill};
use super::{
    SNAPSHOT_NAMES, build_volume, check_newest_version, damage_object, end_damage, recover_volume,
    replace_object,
};
use crate::recovery::check_recovery;
use crate::scenario::FAULT_PROBABILITIES;
use crate::world::World;

const COLLECTOR_COUNT: usize = 4;
/// A round sends about this many requests.
const MAX_REQUESTS_UNTIL_PAUSE: u64 = 16;

pub(crate) async fn run_damage_scenario(world: &Arc<World>) -> Result<()> {
    let random = world.get_random();
    let format = random.choose_value(&[Format::V1, Format::V2]);
    let writer_end = match random.generate_bool(0.5) {
        true => Close,
        false => random.choose_value(&[Kill, FailureAfterRename, ExpiryAfterRename]),
    };
    let first_manifest = build_volume(world, format, writer_end).await?;
    let operator = world.start_node(0.0).volume;
    let reader = match random.generate_bool(0.3) {
        true => Some(SnapshotSet::open(&world.start_node(0.0).volume).await?),
        false => None,
    };
    (0..COLLECTOR_COUNT).for_each(|_| start_paused_collector(world));
    sleep(world.settings.max_latency * 2 * MAX_REQUESTS_UNTIL_PAUSE as u32).await;

    let (damage, is_permanent_for_readers) = match random.generate_index(8) {
        0 => {
            let damage = replace_object(world, "manifest", Some(first_manifest));
            if format == Format::V2 && world.bucket.lock().accepts_missing_key {
                // A late request has the same effect there, once the manifest is lost.
                let error = Reader::open(&world.start_node(0.0).volume).await.err();
                assert!(matches!(error, Some(Error::RolledBack { .. })), "freshness: {error:?}");
                world.count_event("reader that refuses a recreated manifest");
            }
            (damage, true)
        }
        1 => (damage_object(world, "manifest", Delete), true),
        2 => (damage_object(world, "manifest", Corrupt), false),
        _ => match choose_referenced_key(world) {
            Some(key) => {
                (damage_object(world, &key, random.choose_value(&[Delete, Corrupt])), false)
            }
            None => return Ok(()),
        },
    };
    let faulty_count = random.choose_value(&[0, 0, 1, 2]);
    *world.fault_probabilities.lock() = FAULT_PROBABILITIES.into();
    let is_intact =
        recover_volume(world, &damage, random.choose_value(&[Repair, Restore]), faulty_count).await;
    world.fault_probabilities.lock().clear();
    if !is_intact {
        return Ok(());
    }
    if let Some(reader) = reader {
        if !is_permanent_for_readers {
            sleep(world.settings.options.poll_interval * 12).await;
            check_newest_version(world, &reader).await?;
            world.count_event("reader that follows a recovery");
        }
        reader.close().await;
    }

    for name in SNAPSHOT_NAMES {
        operator.delete_named_snapshot(&name.parse()?).await?;
    }
    let end_history = |manifest: &mut Manifest| {
        manifest.settings.retention = Duration::ZERO;
        Ok(())
    };
    operator.change_settings(end_history).await?;
    end_damage(world);
    operator.collect_garbage(false).await?;
    let faults_end_at = *world.faults_end_at.lock();
    sleep(faults_end_at.saturating_sub(world.get_time()) + Duration::from_secs(5)).await;
    let snapshots = SnapshotSet::open(&operator).await?;
    check_newest_version(world, &snapshots).await?;
    snapshots.close().await;
    check_recovery(world, Vec::new()).await
}

/// Starts a round that pauses before one of its requests. It may fail on the damage.
fn start_paused_collector(world: &Arc<World>) {
    let node = world.start_node(0.0);
    let request_count = world.get_random().generate_number(0..MAX_REQUESTS_UNTIL_PAUSE);
    node.connection.history.lock().requests_until_pause = Some(request_count);
    let volume = node.volume;
    let collect = async move { drop(volume.collect_garbage(false).await) };
    node.connection.process.spawn_task(Box::pin(collect));
}

/// Returns an object of the newest version: a liveness table, a chunk table or a log object.
fn choose_referenced_key(world: &World) -> Option<String> {
    let (random, checker) = (world.get_random(), world.checker.lock());
    let manifest = &checker.head.manifest;
    let mut groups: Vec<Vec<_>> = vec![
        manifest.objects.list_tables().map(|table| table.object_id).collect(),
        manifest.chunks.list_tables().map(|table| table.object_id).collect(),
        checker.head.list_required_objects().into_iter().collect(),
    ];
    groups.retain(|group| !group.is_empty());
    let group = groups.get(random.generate_index(groups.len().max(1)))?;
    Some(random.choose_value(group).format_key(manifest.volume_id))
}
