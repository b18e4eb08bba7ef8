//! `repair`: rebuilding what is derived or has an intact copy, without changing any file.

use std::collections::BTreeSet;

use pailfs_engine::format::TableRef;
use pailfs_engine::{ChunkKey, Error, LostManifest, Reader, Snapshot, StoredVersion, Verification};

use super::copy::CopyRecord;
use super::intact_version::IntactVersionSearch;
use super::repair_plan::{RepairPlan, is_in_named_file};
use super::verify::verify_snapshot;
use super::{Progress, Recovery, VerifyReport};
use crate::{Namespace, Result};

/// A damaged table hides further damage from one check, so several steps can be needed.
const MAX_STEP_COUNT: usize = 4;

/// What a repair has done, and what it could not do.
pub struct RepairReport {
    /// The keys of the damaged objects that were rebuilt, or that are no longer needed.
    pub repaired_keys: BTreeSet<String>,
    /// The state afterwards.
    pub outcome: RepairOutcome,
    /// If the volume is not intact, the newest stored version or commit whose files are.
    pub intact_version: Option<StoredVersion>,
    /// Why named snapshots cannot be decoded. Each stops garbage collection until it is deleted.
    pub damaged_snapshots: Vec<Error>,
}

/// The state of a volume after a repair.
pub enum RepairOutcome {
    /// The last check of the newest version.
    Verified(VerifyReport),
    /// The manifest is lost, and no stored version is known to have the last commit.
    ManifestLost {
        /// What is wrong with the manifest.
        cause: Error,
        /// Why it was not rebuilt.
        reason: String,
    },
}

impl RepairOutcome {
    /// Whether `verify` would succeed.
    pub fn is_intact(&self) -> bool {
        matches!(self, Self::Verified(report) if report.is_intact())
    }
}

impl Recovery {
    /// Checks the newest version, and repairs it if that loses nothing. It opens as the writer only
    /// if it has something to commit, and then refuses a running one unless `fences_writer`.
    pub async fn repair_volume(
        &self,
        fences_writer: bool,
        progress: &impl Progress,
    ) -> Result<RepairReport> {
        let volume = &self.sessions.volume;
        let mut repaired_keys = Box::pin(volume.delete_unreadable_records()).await?;
        let mut outcome = None;
        if let Some(lost) = volume.find_lost_manifest().await? {
            match self.rebuild_manifest(&lost).await? {
                Some(reason) => {
                    outcome = Some(RepairOutcome::ManifestLost { cause: lost.cause, reason })
                }
                None => repaired_keys.extend(["manifest".to_owned()]),
            }
            self.sessions.close_all(true).await;
        }
        let (outcome, verification) = match outcome {
            Some(outcome) => (outcome, Verification::default()),
            None => self.repair_objects(fences_writer, &mut repaired_keys, progress).await?,
        };
        let stored = volume.list_stored_versions().await?;
        let intact_version = match outcome.is_intact() {
            true => None,
            false => {
                let search = IntactVersionSearch::new(&self.sessions, verification);
                Box::pin(search.find_newest(&stored, progress)).await?
            }
        };
        Ok(RepairReport {
            repaired_keys,
            outcome,
            intact_version,
            damaged_snapshots: stored.damaged_snapshots,
        })
    }

    /// Rebuilds the manifest as [`Self::repair_volume`] does, if it is lost and the newest stored version is a
    /// replica's. Returns whether it has, and fails if that may lose a commit.
    pub async fn rebuild_replica_manifest(&self) -> Result<bool> {
        let Some(lost) = self.sessions.volume.find_lost_manifest().await? else { return Ok(false) };
        let newest = self.sessions.open_newest_stored().await?;
        let is_replica =
            newest.is_some_and(|(_, s)| s.get_manifest().get_replica_state().is_some());
        if is_replica && let Some(reason) = self.rebuild_manifest(&lost).await? {
            return Err(Error::InvalidArgument(format!(
                "its manifest is lost or rolled back, and was not rebuilt, because {reason}; run \
                 `pailfs repair URL`, which prints the command that restores the newest intact version"
            ))
            .into());
        }
        self.sessions.close_all(true).await;
        Ok(is_replica)
    }

    /// Replaces `lost` with the newest stored version, or returns why that may lose a commit.
    async fn rebuild_manifest(&self, lost: &LostManifest) -> Result<Option<String>> {
        if let Some((stored, newest)) = self.sessions.open_newest_stored().await? {
            if let Some(evidence) = lost.find_later_commit(&newest).await? {
                return Ok(Some(format!("{stored} may lack later commits: {evidence}")));
            }
            return match self.replace_lost_manifest(lost, &newest).await {
                Err(error @ Error::Corrupt { .. }) => {
                    Ok(Some(format!("{stored} is damaged: {error}")))
                }
                result => {
                    let rebuilt = result?.0.get_snapshot();
                    if let Err(error) =
                        CopyRecord::add_rebuilt_version(&newest, rebuilt.get_manifest()).await
                    {
                        tracing::warn!(%error, "the next `pailfs copy` into this volume may need --replace");
                    }
                    Ok(None)
                }
            };
        }
        if !self.sessions.volume.has_listed_object("").await? {
            return Err(Error::VolumeNotFound.into());
        }
        Ok(Some("the volume has no readable restore point or named snapshot".into()))
    }

    /// Alternates checks and repairs, and returns the last check.
    async fn repair_objects(
        &self,
        fences_writer: bool,
        repaired_keys: &mut BTreeSet<String>,
        progress: &impl Progress,
    ) -> Result<(RepairOutcome, Verification)> {
        let mut step_count = 0;
        loop {
            let snapshot = self.sessions.add_reader(Reader::open(&self.sessions.volume).await?);
            let (report, verification) = verify_snapshot(&snapshot, progress).await?;
            repaired_keys.extend(verification.damaged_objects.keys().cloned());
            step_count += 1;
            let has_changed = !verification.damaged_objects.is_empty()
                && step_count <= MAX_STEP_COUNT
                && (rebuild_tables(&snapshot, &verification.damaged_tables).await?
                    || self
                        .commit_repair(&snapshot, &verification, fences_writer, progress)
                        .await?);
            self.sessions.close_all(true).await;
            if !has_changed {
                repaired_keys.retain(|key| !verification.damaged_objects.contains_key(key));
                return Ok((RepairOutcome::Verified(report), verification));
            }
        }
    }

    /// Makes the reset commit that repairs `snapshot`. Returns false if there is none.
    async fn commit_repair(
        &self,
        snapshot: &Snapshot,
        verification: &Verification,
        fences_writer: bool,
        progress: &impl Progress,
    ) -> Result<bool> {
        let sessions = &self.sessions;
        let plan = RepairPlan::build(sessions, snapshot, verification).await?;
        let Some(mut source) = plan.into_source(sessions, verification) else { return Ok(false) };
        let writer = sessions.open_writer(fences_writer, |_| Ok(())).await?;
        let current = writer.get_snapshot();
        // The takeover is one version. Any other may have changed the index since the check.
        if current.get_manifest().version.0 > snapshot.get_manifest().version.0 + 1 {
            let (_, verification) = verify_snapshot(&current, progress).await?;
            let plan = RepairPlan::build(sessions, &current, &verification).await?;
            let Some(current_source) = plan.into_source(sessions, &verification) else {
                return Ok(true);
            };
            source = current_source;
        }
        writer.commit_reset(&source).await?;
        Ok(true)
    }
}

/// Stores those of the damaged `tables` that can be derived. Returns whether any could.
pub(super) async fn rebuild_tables(
    snapshot: &Snapshot,
    tables: &[TableRef<ChunkKey>],
) -> pailfs_engine::Result<bool> {
    let files = Namespace::decode(snapshot.get_manifest())?.files;
    snapshot.rebuild_tables(tables, |key| is_in_named_file(&files, key)).await
}
