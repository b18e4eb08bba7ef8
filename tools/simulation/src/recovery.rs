//! What must hold once the faults have ended: takeover in bounded time, no lost sync, and a
//! bucket that converges to the space bound.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use pailfs_engine::format::{ObjectId, ObjectRecord, encode_value};
use pailfs_store::PROBE_PREFIX;
use pailfs_vfs::{Result, SnapshotSet};
use tokio::time::{sleep, timeout};

use crate::actors::leaseless::set_min_age;
use crate::actors::reader::{check_reader_in_outage, check_reader_in_short_failure};
use crate::actors::writer::{check_writer_error, commit_continuously, list_written_ranges};
use crate::checker::Checker;
use crate::script::check_snapshot;
use crate::session::{Operation, Session};
use crate::world::World;

const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay of an idle publish, and its requests at the highest latency.
const IDLE_PUBLISH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_SPACE_RATIO: f64 = 1.3;
/// The rounds of maintenance that may follow the last release, besides those of the orphan sweep.
const MAX_ROUND_COUNT: u32 = 5;
/// One round supersedes the last version of a lowered minimum age, one stores a time mark, and one
/// removes that minimum age.
const LAPSE_ROUND_COUNT: u32 = 3;
/// A writer is idle if it has published nothing for this many rounds.
const IDLE_ROUND_COUNT: u32 = 3;
/// The intervals of the simulation are so short that the requests of a round can exceed them.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(3);
const MAX_IDLE_LAYER_COUNT: usize = 6;
/// The limit on a manifest without its inline objects, once no lease retains records.
const MAX_IDLE_MANIFEST_BYTES: usize = 32 << 10;
/// Longer than the age at which an abandoned probe object is deleted.
const STORE_CLOCK_JUMP: Duration = Duration::from_secs(2 * 60 * 60);

/// `sessions` are the writers that were open at the end of the faults.
pub(crate) async fn check_recovery(world: &Arc<World>, sessions: Vec<Session>) -> Result<()> {
    let mut survivor = None;
    for mut session in sessions {
        match session.sync_all_files().await {
            Ok(()) => assert!(survivor.replace(session).is_none(), "fencing: two writers synced"),
            Err(error) => check_writer_error(&session, &error),
        }
    }
    let mut session = match survivor {
        Some(session) => session,
        None => Session::open(&world.start_node(0.0)).await?,
    };
    if world.get_random().generate_bool(0.25) {
        session = take_over_busy_writer(world, session).await?;
    }
    session.apply_operation(&Operation::Rename { name: "x.duckdb.wal", new_name: "other" }).await?;
    session.close_files().await?;
    sleep(IDLE_PUBLISH_TIMEOUT).await;
    world.checker.lock().check_idle_writer(session.node.get_id());
    session.sync_all_files().await?;

    let volume = world.start_node(0.0).volume;
    for named in volume.list_named_snapshots().await? {
        if !named.is_confirmed || world.get_random().generate_bool(0.5) {
            volume.delete_named_snapshot(&named.name).await?;
        }
    }
    set_min_age(&volume, Duration::ZERO).await?;
    let lease_lifetime = world.settings.options.lease_duration * 4 / 3 + Duration::from_secs(3);
    let release_delay = lease_lifetime + world.get_retention() + compute_lapse_delay(world);
    wait_for_convergence(world, release_delay, false).await;
    if world.bucket.lock().objects.keys().any(|key| is_temporary_key(key)) {
        world.bucket.lock().clock_offset += STORE_CLOCK_JUMP;
        wait_for_convergence(world, Duration::ZERO, true).await;
    }

    let snapshots = SnapshotSet::open(&volume).await?;
    let directory = snapshots.wait_for_latest().await?;
    let expected = world.checker.lock().get_completed_version(world.get_time());
    assert!(directory.version >= expected, "freshness: a new reader misses version {expected}");
    check_snapshot(world, &directory, list_written_ranges).await?;
    session.check_files(list_written_ranges).await?;
    let has_outage = world.get_random().generate_bool(0.25);
    if has_outage || world.get_random().generate_bool(0.25) {
        let commit = async {
            session
                .apply_operation(&Operation::Rename { name: "other", new_name: "x.duckdb.wal" })
                .await?;
            session.sync_all_files().await
        };
        let node = world.start_node(0.0);
        match has_outage {
            true => Box::pin(check_reader_in_outage(&node, commit)).await?,
            false => Box::pin(check_reader_in_short_failure(&node, commit)).await?,
        }
    }
    Ok(())
}

/// Returns the time in which the lowered minimum ages lapse.
fn compute_lapse_delay(world: &World) -> Duration {
    let round_duration = world.settings.options.maintenance_interval + MAX_ROUND_DURATION;
    let checker = world.checker.lock();
    let previous = checker.head.manifest.settings.previous_min_ages.iter();
    previous
        .map(|previous| previous.min_age + round_duration * LAPSE_ROUND_COUNT)
        .max()
        .unwrap_or_default()
}

async fn take_over_busy_writer(world: &Arc<World>, mut current_writer: Session) -> Result<Session> {
    let node = world.start_node(0.0);
    let open = async {
        let opened = timeout(TAKEOVER_TIMEOUT, Session::open(&node)).await;
        opened.expect("progress: a takeover from a busy writer ends within TAKEOVER_TIMEOUT")
    };
    let (Err(error), session) = join(commit_continuously(&mut current_writer), open).await;
    check_writer_error(&current_writer, &error);
    world.count_event("takeover from a busy writer");
    session
}

/// Waits until the writer is idle and the bucket holds no garbage. Leases and restore points
/// expire within `release_delay`.
async fn wait_for_convergence(world: &World, release_delay: Duration, includes_probes: bool) {
    let interval = world.settings.options.maintenance_interval;
    // A round lists at least two pages, which are half full on average. The sweep can be just
    // past an orphan, and the pages can be shorter than average.
    let sweep_round_count = 3 * world.bucket.lock().objects.len() / world.settings.max_page_size;
    let round_count = MAX_ROUND_COUNT + IDLE_ROUND_COUNT + sweep_round_count as u32;
    let collection_timeout = release_delay + (interval + MAX_ROUND_DURATION) * round_count;
    let mut collection_deadline = world.get_time() + collection_timeout;
    // A dormant writer deletes time marks, probes and late orphans in its rare rounds.
    let options = &world.settings.options;
    let dormant_round_count =
        if options.dormancy_timeout < Duration::MAX { round_count } else { 0 };
    let deadline = collection_deadline + options.get_dormant_round_interval() * dormant_round_count;
    let (mut version, mut idle_round_count) = (None, 0);
    loop {
        sleep(interval).await;
        // Dormancy delays neither compaction, the expiry of history, nor the deletion of an
        // unprotected retired object.
        let now = world.get_time();
        let space_defect = find_garbage_record(world).or_else(|| find_excess_space(world));
        match space_defect.or_else(|| find_expired_point(world)) {
            Some(defect) => assert!(now < collection_deadline, "convergence: {defect}"),
            None => collection_deadline = now + collection_timeout,
        }
        let current = Some(world.checker.lock().head.manifest.version);
        idle_round_count = if current == version { idle_round_count + 1 } else { 0 };
        version = current;
        let defect = match idle_round_count {
            ..IDLE_ROUND_COUNT => Some("the idle writer keeps publishing".into()),
            _ => find_garbage_object(world, includes_probes)
                .or_else(|| find_garbage_record(world))
                .or_else(|| find_excess_space(world))
                .or_else(|| find_history_defect(world)),
        };
        let Some(defect) = defect else { return };
        assert!(world.get_time() < deadline, "convergence: {defect}");
    }
}

/// Whether the object `key` is deleted for its age.
fn is_temporary_key(key: &str) -> bool {
    key.starts_with(PROBE_PREFIX) || key.starts_with(crate::checker::RELEASE_PREFIX)
}

fn is_record_needed(checker: &Checker, record: &ObjectRecord) -> bool {
    let Some(retired) = record.retired else { return record.live_bytes > 0 };
    let points = checker.restore_points.versions.values();
    checker.named_versions.values().chain(points).any(|v| (record.added..retired).contains(v))
}

/// Describes a liveness record that nothing needs.
fn find_garbage_record(world: &World) -> Option<String> {
    let checker = world.checker.lock();
    let record =
        checker.head.records.iter().find(|(_, record)| !is_record_needed(&checker, record));
    record.map(|record| format!("the record {record:?} remains"))
}

/// Describes an object that nothing needs.
fn find_garbage_object(world: &World, includes_probes: bool) -> Option<String> {
    let (bucket, checker) = (world.bucket.lock(), world.checker.lock());
    let (manifest, records) = (&checker.head.manifest, &checker.head.records);
    let is_needed = |record| is_record_needed(&checker, record);
    let is_listed = |id: ObjectId| manifest.list_tables().any(|(table_id, _)| table_id == id);
    let find_wildcard = |id: ObjectId| {
        let wildcard = records.iter().find(|(key, _)| key.counter == ObjectId::WILDCARD_COUNTER);
        wildcard.filter(|(key, _)| id.epoch < key.epoch).map(|(_, record)| record)
    };
    let is_lease_key = |key: &str| key.starts_with("leases/") && !is_temporary_key(key);
    let lease_count = bucket.objects.keys().filter(|key| is_lease_key(key)).count();
    let garbage_key = bucket.objects.keys().find(|key| match checker.parse_key(key) {
        Some(id) => {
            !is_listed(id) && !records.get(&id).or_else(|| find_wildcard(id)).is_some_and(is_needed)
        }
        None if key.starts_with(crate::checker::SEGMENT_PREFIX) => true,
        None if is_lease_key(key) => lease_count > 1,
        // The current round's own probe has a recent timestamp.
        None if is_temporary_key(key) => {
            let age =
                bucket.get_time(world.get_time()).duration_since(bucket.objects[*key].modified_at);
            includes_probes && age.is_ok_and(|age| age > STORE_CLOCK_JUMP / 2)
        }
        None => key
            .strip_prefix("dormancy/")
            .is_some_and(|name| !name.ends_with(&manifest.writer_id.to_string())),
    });
    garbage_key.map(|key| format!("the object {key} remains"))
}

/// Describes the restore points, if there is more than the one that never expires.
fn find_expired_point(world: &World) -> Option<String> {
    let max_count = usize::from(!world.get_retention().is_zero());
    let (bucket, checker) = (world.bucket.lock(), world.checker.lock());
    let keys = checker.restore_points.versions.keys();
    let keys = Vec::from_iter(keys.filter(|key| bucket.objects.contains_key(*key)));
    (keys.len() > max_count).then(|| format!("the restore points {keys:?} remain"))
}

/// The history of an idle volume converges to one restore point, which has the last sync.
fn find_history_defect(world: &World) -> Option<String> {
    let has_metadata = !world.checker.lock().head.manifest.metadata.is_empty();
    let expected_count = usize::from(has_metadata && !world.get_retention().is_zero());
    let (bucket, checker) = (world.bucket.lock(), world.checker.lock());
    let keys = Vec::from_iter(bucket.objects.keys().filter(|key| key.starts_with("history/")));
    let has_last_sync = |key: &&String| {
        checker.restore_points.versions.get(*key) >= Some(&checker.head.manifest.sync_version)
    };
    let is_converged = keys.len() == expected_count && keys.iter().all(has_last_sync);
    (!is_converged).then(|| format!("the history has the keys {keys:?}"))
}

/// The chunks of the simulation are tiny, so the space bound is applied to chunk data, and the
/// indexes are bounded by their number of entries.
fn find_excess_space(world: &World) -> Option<String> {
    let checker = world.checker.lock();
    let (head, manifest) = (&checker.head, &checker.head.manifest);
    let live_bytes: u64 = head.chunks.values().map(|chunk| u64::from(chunk.location.length)).sum();
    let in_use = head.records.values().filter(|record| record.retired.is_none());
    let stored_bytes: u64 = in_use.map(|record| u64::from(record.data_bytes)).sum();
    let entry_count: u64 = manifest.chunks.layers.iter().map(|layer| layer.count_entries()).sum();
    let layer_count = manifest.chunks.layers.len().max(manifest.objects.layers.len());
    let inline_bytes: usize = manifest.inline_objects.values().map(|body| body.len()).sum();
    let manifest_bytes = encode_value(manifest).len() - inline_bytes;
    if stored_bytes as f64 > live_bytes as f64 * MAX_SPACE_RATIO {
        Some(format!("{stored_bytes} bytes are stored for {live_bytes} live bytes"))
    } else if entry_count > 3 * head.chunks.len() as u64 {
        Some(format!("the index has {entry_count} entries for {} chunks", head.chunks.len()))
    } else if manifest_bytes > MAX_IDLE_MANIFEST_BYTES {
        Some(format!("the manifest has {manifest_bytes} bytes besides its inline objects"))
    } else if layer_count > MAX_IDLE_LAYER_COUNT {
        Some(format!("an index has {layer_count} layers"))
    } else {
        let inherited = manifest.inline_objects.keys().find(|id| id.epoch < manifest.epoch);
        inherited.map(|id| format!("the inherited object {id:?} remains inline"))
    }
}
