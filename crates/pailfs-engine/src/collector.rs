//! Garbage collection: deciding which objects no one can read any more.
//!
//! A round reads the store's time, **then** the manifest, **then** the leases, **then** the named
//! snapshots and the [history](crate::history), **then** the leases that are new since, **then** the
//! pins of [branches](crate::branch) and the manifest again. Each step covers what the next can miss:
//!
//! 1. A lease that is renewed after the time was read looks younger, never older.
//! 2. A lease that is written after the listing belongs to a reader that reads the manifest
//!    later still, and so never needs what this round's manifest has retired.
//! 3. `snapshot create` releases its lease only after the snapshot is stored, so a round that
//!    misses the lease finds the snapshot.
//! 4. A reader of a named snapshot or a restore point stores its lease before it checks that this
//!    exists, so a round that misses the deleted object finds the lease. The same holds for the start
//!    of the [commit journal](crate::journal), which the first manifest and the history have.
//! 5. The last manifest includes every version that was found, unless it was
//!    [rolled back](crate::rollback). The round then deletes nothing. Its settings apply, so a
//!    minimum age that is raised later concerns only versions from the first manifest on.
//!
//! What is garbage stays garbage, so a round may be paused or fenced at any step, and may list the
//! objects at any time.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::{join, try_join3, try_join4};
use pailfs_store::{ObjectInfo, PROBE_PREFIX};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::catalog::Catalog;
use crate::evidence::Evidence;
use crate::format::{FeatureRole, Manifest, ObjectId, ObjectRecord};
use crate::history::{History, HistoryPlan};
use crate::journal::SegmentName;
use crate::keys::{OWNER_KEY, RELEASE_PREFIX, is_random_key, parse_dormancy_key};
use crate::lease_expiry::LeaseExpiry;
use crate::rollback::ManifestOrigin;
use crate::{Error, Result, Version, Volume};

/// A probe takes seconds. Deleting one early makes it fail, and loses nothing. The record of a
/// lease's release is kept as long.
const PROBE_LIFETIME: Duration = Duration::from_secs(60 * 60);
/// A concurrent writer can delete the tables of the manifest that a standalone round has read.
const MAX_CATALOG_ATTEMPTS: usize = 3;
/// How long a round waits for each write, after the store has refused its probe.
const FULL_STORE_WRITE_TIMEOUT: Duration = Duration::from_secs(3);

/// What a round of collection deleted, or would delete.
#[derive(Debug, Default, Clone, Serialize)]
pub struct CollectionReport {
    /// Objects that were published and later retired.
    pub retired_objects: u64,
    /// Objects that were uploaded and can never be published.
    pub orphaned_objects: u64,
    /// The size of both kinds.
    pub deleted_bytes: u64,
    /// Leases that have expired.
    pub expired_leases: u64,
    /// Leases that look expired on the store's clock, and protect until a later round confirms it.
    pub overdue_leases: u64,
    /// Restore points that were thinned, or have expired.
    pub restore_points: u64,
    /// The size of the retired objects that leases, named snapshots or the history still protect.
    pub protected_bytes: u64,
}

/// What the leases, the named snapshots, the history and the minimum age protect.
pub(crate) struct Protection {
    /// This version and every later one may be in use.
    oldest_version: Version,
    /// The versions of the named snapshots, of the pins, of the kept restore points, and of the leases on either.
    named_versions: BTreeSet<Version>,
    /// The start of the commit journal, on which this round relies.
    pub journal_start: Version,
    pub expiry: LeaseExpiry,
    pub history: HistoryPlan,
    /// The manifest lacks a change of the settings, which the round has applied from its copy.
    has_outdated_settings: bool,
}

/// Whether the object of `record` is part of one of `versions`.
pub(crate) fn is_referenced(record: &ObjectRecord, versions: &BTreeSet<Version>) -> bool {
    let first_version = versions.range(record.added..).next();
    first_version.is_some_and(|&version| record.retired.is_none_or(|retired| version < retired))
}

impl Protection {
    pub fn allows_deletion(&self, record: &ObjectRecord) -> bool {
        record.retired.is_some_and(|retired| {
            retired <= self.oldest_version.min(self.journal_start)
                && !is_referenced(record, &self.named_versions)
                && !is_referenced(record, &self.history.thinned_versions)
        })
    }

    /// Whether the object of `record` stays until a restore point or a commit expires in a later round.
    pub fn is_history(&self, record: &ObjectRecord) -> bool {
        record.retired > Some(self.get_next_journal_start())
            || is_referenced(record, &self.history.kept_versions)
    }

    /// Returns the start of the commit journal once this round's summary is stored.
    pub fn get_next_journal_start(&self) -> Version {
        self.history.journal_start.unwrap_or(self.journal_start)
    }

    /// Whether `key` is a segment of the journal of `volume` that has only expired versions.
    pub fn is_expired_segment(&self, volume: &Volume, key: &str) -> bool {
        SegmentName::parse_key(key)
            .is_some_and(|name| name.is_expired(volume.get_id(), self.journal_start))
    }

    /// Returns the keys of the leases, markers and history entries that the round deletes.
    pub fn list_obsolete_keys(&self) -> BTreeSet<String> {
        &self.expiry.list_obsolete_keys() | &self.history.obsolete_keys
    }
}

/// The restore points that a standalone round has deleted in advance.
struct Thinning {
    point_count: usize,
    /// Their plan, if a full store has refused its summary. Otherwise an empty one.
    unrecorded_plan: HistoryPlan,
}

/// The manifest that a round read after the store's time.
pub(crate) struct RoundBasis {
    pub store_time: SystemTime,
    /// The [`Volume::get_time`] just before the round read the leases.
    pub started_at: Duration,
    pub origin: ManifestOrigin,
    /// The manifest's version, or an older one that the collecting process itself still uses.
    pub version: Version,
    /// The start of the manifest's commit journal.
    pub journal_start: Version,
    /// A writer's own lease is replaced by `version`, which is more recent.
    pub is_writer: bool,
    /// The key of that lease, which need not be read.
    pub own_lease_key: Option<String>,
    /// The round stores nothing, and plans as if it had waited for [`HistoryPlan::expiry_delay`].
    pub is_dry_run: bool,
    /// Limits the volume's retention, since a full store cannot record a lower one.
    pub max_retention: Duration,
    /// The process ends after this round, so it stores what it has seen of each lease for the next one.
    pub stores_early_markers: bool,
}

impl RoundBasis {
    /// Returns the basis of a process that is not the writer.
    pub fn new(store_time: SystemTime, started_at: Duration, origin: ManifestOrigin) -> Self {
        Self {
            store_time,
            started_at,
            origin,
            version: origin.version,
            journal_start: Version(0),
            is_writer: false,
            own_lease_key: None,
            is_dry_run: false,
            max_retention: Duration::MAX,
            stores_early_markers: false,
        }
    }

    /// Runs `write`, and returns whether it has succeeded. The round continues without one that the store
    /// has no space for. If the store has refused the probe of its time, as a full one does, that is any
    /// write that fails or is slow.
    async fn attempt_write(&self, write: impl Future<Output = Result<()>>) -> Result<bool> {
        if self.store_time != SystemTime::UNIX_EPOCH {
            return match write.await {
                Err(error) if error.is_out_of_space() => Ok(false),
                result => result.map(|()| true),
            };
        }
        match timeout(FULL_STORE_WRITE_TIMEOUT, write).await {
            Err(_) | Ok(Err(Error::Store(_))) => Ok(false),
            Ok(result) => result.map(|()| true),
        }
    }
}

impl Volume {
    /// Makes the reads that follow the round's first manifest. Fails after a rollback.
    pub(crate) async fn read_protection(&self, basis: &RoundBasis) -> Result<Protection> {
        let (store_time, epoch) = (basis.store_time, basis.origin.epoch);
        let mut known_keys: BTreeSet<String> = basis.own_lease_key.iter().cloned().collect();
        let read_owner = async { Ok(self.store.get_optional(OWNER_KEY).await?) };
        let (mut leases, summary, owner) = try_join3(
            self.read_leases_except(&known_keys),
            self.read_history_summary(),
            read_owner,
        )
        .await?;
        let summaries = leases.iter().map(|lease| lease.summarize(store_time, epoch));
        self.known_leases.lock().listed =
            Some((summaries.filter(|lease| !lease.expired).collect(), self.get_time()));
        let (snapshots, history, settings_copies, ()) = try_join4(
            self.list_named_snapshots(),
            self.read_history_after(summary),
            self.list_settings_copies(),
            self.check_record_listings(),
        )
        .await?;
        // A writer has checked them at its open, and compares the manifest with its own since.
        let segments = match basis.is_writer {
            true => Vec::new(),
            false => self.list_next_segments(basis.origin).await?,
        };
        known_keys.extend(leases.iter().map(|lease| lease.key.clone()));
        leases.extend(self.read_leases_except(&known_keys).await?);
        let (pinned_versions, mut manifest) = self.read_pins_and_manifest().await?;
        let newest_settings = self.select_newest_settings(&manifest, settings_copies).await?;
        let has_outdated_settings = manifest.restore_settings(&newest_settings);
        self.check_last_manifest(&manifest, basis.origin).await?;
        let obsolete_leases: Vec<_> =
            leases.extract_if(.., |lease| self.is_obsolete_lease(lease)).collect();
        // The pins were listed beside the manifest, and have been checked with it.
        let evidence = Evidence { snapshots, history, leases, pins: Vec::new(), segments, owner };
        evidence.check_manifest(&manifest)?;
        let Evidence { snapshots, mut history, leases, .. } = evidence;

        let outdated_point =
            history.get_newest_point().filter(|p| p.version < manifest.sync_version);
        manifest.settings.retention = manifest.settings.retention.min(basis.max_retention);
        let journal_start = history.get_journal_start(basis);
        let history = self.plan_history(&mut history, &manifest, basis);
        let snapshot_versions = snapshots.iter().map(|named| named.version).chain(pinned_versions);
        let mut protection = Protection {
            oldest_version: basis.version.min(history.oldest_version),
            named_versions: snapshot_versions
                .chain(history.kept_versions.iter().copied())
                .collect(),
            journal_start,
            expiry: self.find_expired_leases(&leases, basis).await?,
            history,
            has_outdated_settings,
        };
        // The manifest was read after these leases, so any other volume precedes this one.
        protection.expiry.expired_keys.extend(obsolete_leases.into_iter().map(|lease| lease.key));
        for lease in leases {
            if protection.expiry.expired_keys.contains(&lease.key) {
                // The lease can be the only evidence of the later commits; see `crate::recovery`.
                let is_evidence =
                    outdated_point.is_some_and(|p| lease.may_be_writer_since(p.epoch));
                if is_evidence && lease.record.is_ok() {
                    protection.expiry.postpone_delete(&lease);
                }
                continue;
            }
            let record = lease.record?;
            if record.is_single_version {
                protection.named_versions.insert(record.version);
            } else if !(basis.is_writer && record.writer_epoch == Some(epoch)) {
                protection.oldest_version = protection.oldest_version.min(record.version);
            }
        }
        Ok(protection)
    }

    /// Decides what expires in a round whose last manifest is `manifest`.
    fn plan_history(
        &self,
        history: &mut History,
        manifest: &Manifest,
        basis: &RoundBasis,
    ) -> HistoryPlan {
        let plan_round = |history: &History| {
            let mut plan = history.plan_round(&manifest.settings, basis.store_time, basis.origin);
            history.plan_journal(&mut plan, manifest, basis);
            plan
        };
        let (mut plan, now) = (plan_round(history), self.store.get_platform().read_host_time());
        if basis.is_dry_run && !plan.expiry_delay.is_zero() {
            history.simulate_expiry_delay(&plan, &now);
            plan = plan_round(history);
        }
        HistoryPlan { summary: history.update_summary(&plan, &now), ..plan }
    }

    /// Fails unless a round whose first manifest had `origin` may continue with `manifest`.
    async fn check_last_manifest(&self, manifest: &Manifest, origin: ManifestOrigin) -> Result<()> {
        manifest.check_features(FeatureRole::Collector)?;
        self.record_rollback(manifest, origin).await;
        manifest.check_descent(origin)?;
        manifest.check_no_reset_since(origin)
    }

    /// Stores what later rounds need from this one.
    pub(crate) async fn store_round_results(
        self: &Arc<Self>,
        protection: &Protection,
    ) -> Result<()> {
        if protection.has_outdated_settings {
            Box::pin(self.change_settings(|_| Ok(()))).await?;
        }
        try_join3(
            self.store_markers(&protection.expiry),
            self.store_time_mark(&protection.history),
            self.store_snapshot_summary(),
        )
        .await
        .map(drop)
    }

    /// Whether the listed `object` can never be published. `is_abandoned` says that of an object
    /// that `catalog` does not know. Upload age is never the test.
    pub(crate) fn is_orphan(
        &self,
        object: &ObjectInfo,
        store_time: SystemTime,
        catalog: &Catalog,
        protection: &Protection,
        is_abandoned: impl Fn(&ObjectId) -> bool,
    ) -> bool {
        if let Some(epoch) = parse_dormancy_key(&object.key) {
            return epoch < catalog.epoch;
        }
        match ObjectId::parse_key(&object.key, self.get_id()) {
            Some(object_id) => {
                let wildcard_record = catalog.find_wildcard_record(&object_id);
                !catalog.contains(&object_id)
                    && is_abandoned(&object_id)
                    && wildcard_record.is_none_or(|record| protection.allows_deletion(&record))
            }
            None => {
                [PROBE_PREFIX, RELEASE_PREFIX]
                    .iter()
                    .any(|prefix| is_random_key(&object.key, prefix))
                    && !protection.expiry.needs_marker(&object.key)
                    && store_time
                        .duration_since(object.modified_at)
                        .is_ok_and(|age| age > PROBE_LIFETIME)
            }
        }
    }

    /// Runs one round without fencing anyone. With `dry_run`, only reports what it would delete.
    pub async fn collect_garbage(self: &Arc<Self>, dry_run: bool) -> Result<CollectionReport> {
        self.collect_with_max_retention(Duration::MAX, dry_run).await
    }

    pub(crate) async fn collect_with_max_retention(
        self: &Arc<Self>,
        max_retention: Duration,
        dry_run: bool,
    ) -> Result<CollectionReport> {
        // The clock probe must not write to a prefix that holds no volume.
        self.read_manifest().await?.0.check_features(FeatureRole::Collector)?;
        let report = self.run_standalone_round(max_retention, dry_run).await;
        let deleted = self.store.wait_for_probe_deletes().await;
        report.and_then(|report| Ok(deleted.map(|()| report)?))
    }

    async fn run_standalone_round(
        self: &Arc<Self>,
        max_retention: Duration,
        dry_run: bool,
    ) -> Result<CollectionReport> {
        let read_in_order = async {
            let probe_result = tokio::select! {
                biased;
                result = self.store.read_store_time() => result,
                error = self.store.wait_until_full() => Err(error),
            };
            let store_time = match probe_result {
                // A full store accepts no probe. With an early time, no lease expires, and only
                // this machine's monotonic clock ages the history.
                Err(error) if error.may_mean_full_store() => SystemTime::UNIX_EPOCH,
                result => result?,
            };
            let now = self.store.get_platform().read_host_time();
            // An early marker is useless without a boot id, which identifies the monotonic clock.
            let stores_early_markers = !now.boot_id.is_empty();
            let (catalog, origin) = self.read_catalog().await?;
            let basis = RoundBasis::new(store_time, self.get_time(), origin);
            let basis = RoundBasis {
                journal_start: catalog.journal_start,
                is_dry_run: dry_run,
                max_retention,
                stores_early_markers,
                ..basis
            };
            let (protection, thinning) = self.thin_history(&basis).await?;
            Ok((basis, catalog, protection, thinning))
        };
        let (result, objects): (Result<_>, _) = join(read_in_order, self.store.list("")).await;
        let (basis, catalog, protection, thinning) = result?;
        let (store_time, epoch) = (basis.store_time, basis.origin.epoch);
        let (expiry, mut keys) = (&protection.expiry, protection.list_obsolete_keys());
        let mut report = CollectionReport {
            restore_points: thinning.point_count as u64,
            expired_leases: expiry.expired_keys.len() as u64,
            overdue_leases: expiry.overdue_count,
            ..Default::default()
        };
        for object in objects? {
            let object_id = ObjectId::parse_key(&object.key, self.get_id());
            let record = object_id.and_then(|object_id| catalog.records.get(&object_id));
            if record.is_some_and(|record| protection.allows_deletion(record))
                || protection.is_expired_segment(self, &object.key)
            {
                report.retired_objects += 1;
            } else if self
                .is_orphan(&object, store_time, &catalog, &protection, |id| id.epoch < epoch)
            {
                report.orphaned_objects += 1;
            } else {
                report.protected_bytes += record.and_then(|r| r.retired).map_or(0, |_| object.size);
                continue;
            }
            report.deleted_bytes += object.size;
            keys.insert(object.key);
        }
        if !dry_run {
            basis.attempt_write(self.store_history_summary(&protection.history, false)).await?;
            self.store.delete(&Vec::from_iter(keys)).await?;
            // The deletes can have made room for it.
            basis
                .attempt_write(self.store_history_summary(&thinning.unrecorded_plan, false))
                .await?;
            basis.attempt_write(self.store_round_results(&protection)).await?;
        }
        Ok(report)
    }

    /// Expires the restore points and commits that are due, so that the same run can delete their
    /// objects. Returns what is protected afterwards.
    async fn thin_history(self: &Arc<Self>, basis: &RoundBasis) -> Result<(Protection, Thinning)> {
        let mut protection = self.read_protection(basis).await?;
        if !basis.is_dry_run
            && !protection.history.expiry_delay.is_zero()
            && basis.attempt_write(self.store_history_summary(&protection.history, false)).await?
        {
            sleep(protection.history.expiry_delay).await;
            protection = self.read_protection(basis).await?;
        }
        let point_count = protection.history.thinned_versions.len();
        let mut thinning = Thinning { point_count, unrecorded_plan: HistoryPlan::default() };
        let next_start = protection.history.journal_start;
        if basis.is_dry_run {
            protection.history.thinned_versions.clear();
            protection.journal_start = protection.get_next_journal_start();
        } else if point_count > 0 || next_start.is_some() {
            let mut plan = protection.history;
            let obsolete_keys = Vec::from_iter(take(&mut plan.obsolete_keys));
            let record_plan = || basis.attempt_write(self.store_history_summary(&plan, false));
            let is_recorded = record_plan().await?;
            self.store.delete(&obsolete_keys).await?;
            // The deletes can have made room for it, and so for a new lease.
            let is_recorded = is_recorded || record_plan().await?;
            if !is_recorded
                && basis.max_retention < Duration::MAX
                && let Some(start) = next_start
            {
                basis.attempt_write(Box::pin(self.store_journal_start(start))).await?;
            }
            // A reader cannot see an unrecorded start, so that applies only if no reader can store a
            // lease, or if a lower retention has no other way to make room.
            let applies_start = !is_recorded
                && (basis.store_time == SystemTime::UNIX_EPOCH
                    || basis.max_retention < Duration::MAX
                    || Box::pin(self.is_lease_refused()).await?);
            let unrecorded_start = next_start.filter(|_| applies_start).unwrap_or_default();
            protection = self.read_protection(basis).await?;
            if !is_recorded {
                protection.journal_start = protection.journal_start.max(unrecorded_start);
                thinning.unrecorded_plan = plan;
            }
        }
        Ok((protection, thinning))
    }

    async fn read_catalog(&self) -> Result<(Catalog, ManifestOrigin)> {
        let mut catalog = Catalog::default();
        let mut attempt_count = 0;
        loop {
            let (manifest, _) = self.read_manifest().await?;
            attempt_count += 1;
            match catalog.update(self, &manifest).await {
                Err(Error::Corrupt { .. }) if attempt_count < MAX_CATALOG_ATTEMPTS => {}
                result => return result.map(|()| (catalog, manifest.get_origin())),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_that_thins_a_restore_point_keeps_its_objects() {
        let (added, retired) = (Version(3), Some(Version(6)));
        let record = ObjectRecord { size: 1, data_bytes: 1, live_bytes: 0, added, retired };
        for (thinned_version, allows_deletion) in [(2, true), (3, false), (5, false), (6, true)] {
            let mut history = HistoryPlan::default();
            history.thinned_versions.insert(Version(thinned_version));
            let protection = Protection {
                oldest_version: Version(9),
                named_versions: BTreeSet::new(),
                journal_start: Version(9),
                expiry: LeaseExpiry::default(),
                history,
                has_outdated_settings: false,
            };
            assert_eq!(protection.allows_deletion(&record), allows_deletion, "{thinned_version}");
        }
    }
}
