//! An operator who runs `repair` or `restore`, and follows their advice.

use std::sync::Arc;

use futures::FutureExt;
use pailfs_engine::{StoredVersion, TimeSelector, VersionSelector};
use pailfs_store::Platform;
use pailfs_vfs::Result;
use pailfs_vfs::transfer::{Progress, Recovery, RepairOutcome};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Damage;
use crate::world::{Node, World};

/// The first command that the operator runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RecoveryMethod {
    /// `repair`, and then the `restore` that it names, if any.
    Repair,
    /// `restore` of a random intact version.
    Restore,
}

pub(crate) struct NoProgress;

impl Progress for NoProgress {
    fn set_total_bytes(&self, _: u64) {}
    fn add_completed_bytes(&self, _: u64) {}
}

impl Damage {
    fn affects(&self, stored: &StoredVersion) -> bool {
        self.versions.contains(&stored.get_version())
            || match stored {
                StoredVersion::Point(point) => point.key == self.key,
                StoredVersion::Named(named) => self.key.contains(&named.name.to_string()),
                StoredVersion::Commit(_) => false,
            }
    }
}

/// Returns whether the volume is intact afterwards. The first `faulty_count` attempts meet faults.
pub(super) async fn recover_volume(
    world: &Arc<World>,
    damage: &Damage,
    method: RecoveryMethod,
    faulty_count: usize,
) -> bool {
    let stored = world.start_node(0.0).volume.list_stored_versions().await.expect("no fault");
    let intact: Vec<_> = stored.list_selectable().filter(|s| !damage.affects(s)).cloned().collect();
    let source = Arc::new(Mutex::new(None));
    if method == RecoveryMethod::Restore && !intact.is_empty() {
        *source.lock() = Some(intact[world.get_random().generate_index(intact.len())].clone());
    }
    for attempt_index in 0.. {
        let node = world.start_node(if attempt_index < faulty_count { 1.0 } else { 0.0 });
        let (attempt_node, damage, source) = (node.clone(), damage.clone(), source.clone());
        let attempt = async move { run_commands(&attempt_node, &damage, &source).await };
        let (sender, receiver) = oneshot::channel();
        node.connection
            .process
            .spawn_task(Box::pin(attempt.map(|result| drop(sender.send(result)))));
        let outcome = receiver.await;
        node.connection.process.kill_tasks();
        match outcome {
            Ok(Ok(true)) => break,
            Ok(Ok(false)) => {
                assert!(intact.is_empty(), "recovery: it names none of {intact:?}");
                world.count_event("damage without an intact version");
                return false;
            }
            // A late request of a failed attempt can fence the next one.
            failure if attempt_index < faulty_count * 2 => drop(failure),
            failure => panic!("recovery: it fails without faults: {failure:?}"),
        }
        world.count_event("interrupted recovery");
    }
    true
}

/// Restores `source`, after a repair has chosen it if it is `None`.
async fn run_commands(
    node: &Node,
    damage: &Damage,
    source: &Mutex<Option<StoredVersion>>,
) -> Result<bool> {
    let (world, recovery) = (node.get_world(), Recovery::new(&node.volume));
    if source.lock().is_none() {
        let report = recovery.repair_volume(true, &NoProgress).await?;
        match &report.outcome {
            outcome if outcome.is_intact() => {
                if report.repaired_keys.contains(&damage.key) {
                    let kind = damage.key.split('/').next().unwrap_or_default();
                    world.count_event(&format!("repair of {kind}"));
                }
                return Ok(true);
            }
            RepairOutcome::ManifestLost { .. } => assert_eq!(damage.key, "manifest", "recovery"),
            RepairOutcome::Verified(verified) => {
                let keys: Vec<_> =
                    verified.damaged_objects.iter().map(|object| &object.key).collect();
                assert_eq!(
                    keys,
                    [&damage.key],
                    "recovery: the objects that it names are on the left"
                );
                assert!(!verified.has_intact_files(), "recovery: it left {verified:?}");
            }
        }
        world.count_event("repair that names a loss");
        if matches!(report.intact_version, Some(StoredVersion::Commit(_))) {
            world.count_event("repair that names a commit");
        }
        *source.lock() = report.intact_version;
    }
    let Some(source) = source.lock().clone() else { return Ok(false) };
    let selector = match &source {
        StoredVersion::Named(named) => VersionSelector::Named(named.name.clone()),
        StoredVersion::Point(point) => VersionSelector::At(TimeSelector::Absolute(point.time)),
        StoredVersion::Commit(manifest) => VersionSelector::Version(manifest.sync_version),
    };
    world.checker.lock().expect_restore(source.get_version());
    let check_gap = |gap| panic!("recovery: the time of {source} has a gap: {gap}");
    let restored = recovery.restore_version(&selector, true, check_gap, &NoProgress).await?;
    if restored.previous_point.is_some() {
        world.count_event("pinned restore point");
    }
    let report = recovery.repair_volume(true, &NoProgress).await?;
    assert!(report.outcome.is_intact(), "recovery: the restore of {source} is not intact");
    world.count_event("restore of a damaged volume");
    Ok(true)
}
