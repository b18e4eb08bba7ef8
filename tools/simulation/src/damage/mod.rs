//! Damage of one object of a volume with history, followed by `repair` or `restore`.

mod recover;
mod scenario;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use pailfs_engine::format::Format;
use pailfs_engine::{Options, Version, Volume, Writer};
use pailfs_store::Condition;
use pailfs_vfs::transfer::verify_files;
use pailfs_vfs::{Result, SnapshotSet, WritableDirectory};
pub(crate) use recover::NoProgress;
pub use recover::RecoveryMethod;
use recover::recover_volume;
pub(crate) use scenario::run_damage_scenario;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::actors::Context;
use crate::actors::writer::{list_written_ranges, run_writer};
use crate::script::check_snapshot;
use crate::session::{Operation, Session};
use crate::world::{Report, World};

const SNAPSHOT_NAMES: [&str; 2] = ["first", "second"];
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(5);

/// What happens to an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DamageKind {
    /// It is deleted.
    Delete,
    /// One of its bytes is inverted.
    Corrupt,
}

/// How the last writer of a volume ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum WriterEnd {
    Close,
    Kill,
    /// It commits a rename, which stores no object, and fails before its next restore point.
    FailureAfterRename,
    /// It is killed after such a rename, and a collector finds its lease expired.
    ExpiryAfterRename,
}

/// One damaged object.
#[derive(Clone)]
struct Damage {
    key: String,
    /// The versions that refer to it.
    versions: Vec<Version>,
}

/// Creates a volume with two named snapshots and later commits. Returns a manifest from before
/// the snapshots.
async fn build_volume(world: &Arc<World>, format: Format, writer_end: WriterEnd) -> Result<Bytes> {
    let operator = world.start_node(0.0).volume;
    let options = Options {
        new_volume_format: format,
        new_volume_retention: Options::default().new_volume_retention,
        ..world.settings.options.clone()
    };
    Writer::open(&Volume::new(operator.get_store().clone(), options, None, String::new()))
        .await?
        .close()
        .await;
    let first_manifest = world.bucket.lock().objects["manifest"].body.clone();
    let (node, should_stop) = (world.start_node(0.0), Arc::<AtomicBool>::default());
    let (open_sessions, _) = mpsc::unbounded_channel();
    let context = Context { node: node.clone(), should_stop: should_stop.clone(), open_sessions };
    let create_snapshots = async {
        for name in SNAPSHOT_NAMES {
            sleep(SNAPSHOT_INTERVAL).await;
            operator.create_named_snapshot(&name.parse()?).await?;
        }
        sleep(world.get_random().generate_duration(SNAPSHOT_INTERVAL)).await;
        should_stop.store(true, Relaxed);
        Result::Ok(())
    };
    let (session, created) = join(run_writer(&context), create_snapshots).await;
    if let Some(session) = session.filter(|_| writer_end != WriterEnd::Kill) {
        end_session(session, writer_end).await?;
    }
    node.connection.process.kill_tasks();
    sleep(world.settings.max_latency * 2).await;
    if writer_end == WriterEnd::ExpiryAfterRename {
        sleep(world.settings.options.lease_duration * 2).await;
        operator.wait_for_overdue_leases().await?;
        operator.collect_garbage(false).await?;
    }
    created.map(|()| first_manifest)
}

async fn end_session(mut session: Session, writer_end: WriterEnd) -> Result<()> {
    let directory = session.directory.clone();
    let writer = directory.get_writer();
    session.sync_all_files().await?;
    if writer_end != WriterEnd::Close {
        writer.run_maintenance().await?;
        session.apply_operation(&Operation::Rename { name: "x.duckdb", new_name: "other" }).await?;
        session.sync_all_files().await?;
        writer.fail(pailfs_engine::Error::Closed);
    }
    if writer_end != WriterEnd::ExpiryAfterRename {
        writer.close().await;
    }
    Ok(())
}

/// Replaces the object `key` with `body`, or deletes it.
fn replace_object(world: &World, key: &str, body: Option<Bytes>) -> Damage {
    let mut bucket = world.bucket.lock();
    match body {
        Some(body) => drop(bucket.put_object(key, body, &Condition::Always, world.get_time())),
        None => drop(bucket.objects.remove(key)),
    }
    world.trace_request(0, "DAMAGE", key, true);
    Damage { key: key.to_owned(), versions: world.checker.lock().start_damage(key) }
}

fn damage_object(world: &World, key: &str, kind: DamageKind) -> Damage {
    let mut body = world.bucket.lock().objects[key].body.to_vec();
    let offset = world.get_random().generate_index(body.len().max(1));
    body.get_mut(offset).into_iter().for_each(|byte| *byte = !*byte);
    replace_object(world, key, (kind == DamageKind::Corrupt).then(|| body.into()))
}

fn end_damage(world: &World) {
    let bucket = world.bucket.lock();
    world.checker.lock().end_damage(&bucket);
}

/// Panics unless the newest version verifies, and has the files of its sync.
async fn check_newest_version(world: &World, snapshots: &SnapshotSet) -> Result<()> {
    let directory = snapshots.wait_for_snapshot(Duration::ZERO).await?;
    assert_eq!(directory.version, world.checker.lock().head.manifest.sync_version, "freshness");
    let report = verify_files(&directory.get_snapshot()?, &NoProgress).await?;
    assert!(report.is_intact(), "recovery: it succeeded, and left {report:?}");
    check_snapshot(world, &directory, list_written_ranges).await
}

/// Panics unless a writer makes `sync_count` syncs and a round of maintenance, and the result
/// verifies. The checker would decode each manifest, which takes 100 times as long.
async fn check_further_syncs(world: &Arc<World>, sync_count: u64) -> Result<()> {
    world.checker.lock().is_stopped = true;
    let connect_volume = || {
        let store = world.start_node(0.0).volume.get_store().clone();
        Volume::new(store, Options::default(), None, String::new())
    };
    let directory = WritableDirectory::open(&connect_volume()).await?;
    let file = directory.create_file("counter")?;
    for counter in 1..=sync_count {
        file.write_at(0, counter.to_le_bytes().to_vec().into()).await?;
        file.sync().await?;
    }
    directory.get_writer().run_maintenance().await?;
    let latest = SnapshotSet::open(&connect_volume()).await?.get_latest();
    let content = latest.read_at(&latest.namespace.files["counter"], 0, 8).await?.concat();
    assert_eq!(content, sync_count.to_le_bytes(), "wrong data: the last sync");
    let report = verify_files(&latest.get_snapshot()?, &NoProgress).await?;
    assert!(report.is_intact(), "recovery: further syncs left {report:?}");
    Ok(())
}

/// Damages the object at `object_index` of the volume that `seed` builds, recovers with `method`,
/// and makes `sync_count` further syncs. Returns `None` if the volume has no such object.
pub fn run_damage_case(
    seed: u64,
    object_index: usize,
    kind: DamageKind,
    method: RecoveryMethod,
    sync_count: u64,
) -> Option<Report> {
    let has_object = AtomicBool::new(false);
    let run_case = async |world: &Arc<World>| -> Result<()> {
        build_volume(world, Format::V2, WriterEnd::Close).await?;
        let key = world.bucket.lock().objects.keys().nth(object_index).cloned();
        let Some(key) = key else { return Ok(()) };
        has_object.store(true, Relaxed);
        let damage = damage_object(world, &key, kind);
        if !recover_volume(world, &damage, method, 0).await {
            return Ok(());
        }
        end_damage(world);
        let snapshots = SnapshotSet::open(&world.start_node(0.0).volume).await?;
        check_newest_version(world, &snapshots).await?;
        snapshots.close().await;
        let volume = world.start_node(0.0).volume;
        // A damaged named snapshot is named, and stops collection until the operator deletes it.
        for error in volume.list_stored_versions().await?.damaged_snapshots {
            assert!(
                error.to_string().contains(&key),
                "recovery: {key} is damaged, and not {error}"
            );
            let name = key.split('/').nth(1).expect("the key is under snapshots/");
            volume.delete_named_snapshot(&name.parse()?).await?;
        }
        check_further_syncs(world, sync_count).await
    };
    let report = World::run_main(seed, false, async |world| {
        run_case(&world).await.expect("no operation fails without faults");
    });
    has_object.into_inner().then_some(report)
}
