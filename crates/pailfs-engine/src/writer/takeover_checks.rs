//! The checks of the store and of the volume that precede a writer's fence.
//!
//! They fence no one, so a process that first opens the volume as a reader runs them meanwhile. Their
//! age affects only speed: the fence is a conditional PUT, and the check for a rollback is repeated
//! after it. See journal/short-lived-writers.md.

use std::time::Duration;

use futures::future::{join3, try_join};
use pailfs_store::Condition;

use super::owner_record::{ReplacedRecord, prepare_owner_record};
use super::takeover::{Predecessor, read_predecessor};
use crate::format::{FeatureRole, Manifest};
use crate::lease::LeaseEtags;
use crate::{Result, Volume};

/// Older checks are repeated, so that a rollback since then is found before the fence.
const MAX_CHECK_AGE: Duration = Duration::from_secs(2);

/// A manifest that a writer may replace, and what its checks have read.
pub(crate) struct PassedChecks {
    pub(super) predecessor: Predecessor,
    pub(super) replaced_record: Option<ReplacedRecord>,
    pub(super) checked_leases: LeaseEtags,
    finished_at: Duration,
}

/// Fails unless this release may write `manifest`, and `check_manifest` accepts it.
pub(super) fn check_replaceable(
    volume: &Volume,
    manifest: &Manifest,
    check_manifest: impl Fn(&Manifest) -> Result<()>,
) -> Result<()> {
    manifest.check_features(FeatureRole::Writer)?;
    volume.options.check_replica_access(manifest)?;
    check_manifest(manifest)
}

/// Probes the store, and checks the volume of `predecessor` for a rollback.
pub(super) async fn run_checks(
    volume: &Volume,
    predecessor: Predecessor,
    check_manifest: impl Fn(&Manifest) -> Result<()>,
) -> Result<PassedChecks> {
    let (manifest, no_leases) = (&predecessor.manifest, LeaseEtags::new());
    check_replaceable(volume, manifest, check_manifest)?;
    let check_prefix = async {
        match predecessor.condition {
            // An incomplete listing could have hidden a volume that has lost its manifest.
            Condition::IfAbsent => volume.probe_listing("").await.map(|()| LeaseEtags::new()),
            _ => {
                let check_rollback = volume.check_rollback_except(manifest, &no_leases, |_| false);
                Ok(try_join(check_rollback, volume.check_base_access()).await?.0)
            }
        }
    };
    let probe = volume.store.check_conditional_writes();
    let (probed, checked_leases, replaced_record) =
        join3(probe, check_prefix, prepare_owner_record(&volume.store)).await;
    if probed.is_err() || checked_leases.is_err() || replaced_record.is_err() {
        // The process can exit with the error.
        drop(volume.store.wait_for_probe_deletes().await);
    }
    probed?;
    let (checked_leases, replaced_record) = (checked_leases?, replaced_record?);
    Ok(PassedChecks {
        predecessor,
        replaced_record,
        checked_leases,
        finished_at: volume.get_time(),
    })
}

/// Returns the result of a recent [`Volume::prepare_takeover`] if `check_manifest` accepts its manifest,
/// which can be outdated. Otherwise runs the checks.
pub(super) async fn take_or_run_checks(
    volume: &Volume,
    check_manifest: impl Fn(&Manifest) -> Result<()>,
) -> Result<PassedChecks> {
    let prepared = volume.passed_checks.lock().take().filter(|checks| {
        volume.get_time() - checks.finished_at < MAX_CHECK_AGE
            && check_manifest(&checks.predecessor.manifest).is_ok()
    });
    match prepared {
        Some(checks) => Ok(*checks),
        None => run_checks(volume, read_predecessor(volume).await?, check_manifest).await,
    }
}

impl Volume {
    /// Runs the checks of a [`Writer::open_if`](super::Writer::open_if) that follows soon, unless
    /// the volume is absent. That call repeats them after a failure, and reports it.
    pub async fn prepare_takeover(&self) {
        let Ok((manifest, etag)) = self.read_manifest().await else { return };
        let predecessor =
            Predecessor { manifest, condition: Condition::IfMatch(etag), tombstone: None };
        let checks = Box::pin(run_checks(self, predecessor, |_| Ok(()))).await;
        *self.passed_checks.lock() = checks.ok().map(Box::new);
    }
}
