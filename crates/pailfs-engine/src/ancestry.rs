//! Whether a volume has had a commit that another volume's record names. A byte copy of the volume
//! has the same id, and can lack that commit.

use futures::future::try_join;

use crate::format::{CopyReceipt, Lineage, Manifest, VersionRange, WriterId};
use crate::keys::SNAPSHOT_PREFIX;
use crate::recovery::COUNTER_GAP;
use crate::rollback::{ManifestOrigin, keep_outage};
use crate::{Epoch, Error, Result, Version, Volume};

/// Whether a volume has had a commit. Only [`Self::Confirmed`] is a proof that it has.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Ancestry {
    /// Yes. A later commit, such as a restore, can have replaced its content on purpose.
    Confirmed,
    /// No: the manifest was lost or rolled back, or belongs to a byte copy from before the commit.
    Diverged,
    /// No: the commit was damaged when another version replaced it.
    LostByDamage,
    /// Unknown, because the volume keeps no record of that writer. Formats 1 and 2 record only 16, and
    /// the replacement of a lost manifest none.
    Unrecorded,
    /// Unknown, because a record is damaged or incomplete. Has a sentence that names it.
    Unknown(String),
}

impl CopyReceipt {
    /// Returns the version of the commit, or 0 if `origin` is malformed.
    pub(crate) fn get_version(&self) -> Version {
        ManifestOrigin::parse_name(&self.origin).map_or(Version(0), |origin| origin.version)
    }
}

impl Lineage {
    /// Returns `None` unless damage has taken, or can have taken, the commit `version`.
    fn find_loss(&self, version: Version) -> Option<Ancestry> {
        let has_version = |range: &&VersionRange| (range.first..=range.last).contains(&version.0);
        let first_version = self.lost_versions.iter().filter(has_version).map(|r| r.first).max()?;
        // A damaged record is replaced without its receipts, so a copy has read this commit since.
        let has_receipt = self.receipts.iter().any(|receipt| receipt.get_version() == version);
        match first_version {
            0 if has_receipt => None,
            0 => Some(Ancestry::Unknown(
                "its object lineage, which records the commits that damage has taken, was damaged"
                    .into(),
            )),
            _ => Some(Ancestry::LostByDamage),
        }
    }
}

impl Manifest {
    /// Identifies the last commit in a stored record, for [`Volume::find_ancestry`]. If its writer is no
    /// longer recorded, the result names the oldest one that is.
    pub fn format_origin(&self) -> String {
        let mut origin = ManifestOrigin { version: self.sync_version, ..self.get_origin() };
        let previous = self.previous_writers.iter().rev();
        for record in previous.take_while(|record| record.last_version >= self.sync_version) {
            origin.epoch = Epoch(origin.epoch.0.saturating_sub(1));
            origin.writer_id = record.writer_id;
        }
        origin.format_name()
    }

    /// Whether this manifest is `earlier` or one of its successors, if it shows that by itself.
    pub fn continues_from(&self, earlier: &Self) -> Option<bool> {
        self.has_commit(earlier.get_origin())
    }

    /// The replacement of a lost manifest has the highest known version, plus the gap, as its epoch.
    fn count_resets_since(&self, commit: ManifestOrigin) -> u64 {
        let count_gaps_since = |counter: u64| {
            (self.get_first_recorded_epoch().saturating_sub(counter) + COUNTER_GAP / 2)
                / COUNTER_GAP
        };
        // The versions of a copy's target are far above its epochs.
        count_gaps_since(commit.version.0).max(count_gaps_since(commit.epoch.0).min(1))
    }

    /// Whether this manifest continues from `commit`. Returns `None` if it shows neither.
    fn has_commit(&self, commit: ManifestOrigin) -> Option<bool> {
        if let Some(has_commit) = self.has_recorded_commit(commit) {
            return Some(has_commit);
        }
        let first_recorded_epoch = self.get_first_recorded_epoch();
        let reset_count = self.count_resets_since(commit);
        let min_reset_epoch = commit.version.0.saturating_add(reset_count * COUNTER_GAP);
        let is_older = self.sync_version < commit.version
            || (reset_count > 0 && first_recorded_epoch < min_reset_epoch);
        is_older.then_some(false)
    }
}

/// Returns the unknown ancestry for an `error` that reports a damaged record.
fn describe_damage(error: Error) -> Result<Ancestry> {
    match error {
        Error::Corrupt { .. } => Ok(Ancestry::Unknown(error.to_string())),
        _ => Err(error),
    }
}

impl Volume {
    /// Returns whether the volume has had the commit `origin`, a result of [`Manifest::format_origin`],
    /// from the manifest's writers, the writer log, the restore points and the lineage. `manifest` is any
    /// of its versions. Fails if the store does not return the lineage, or a writer log that it needs.
    pub async fn find_ancestry(&self, manifest: &Manifest, origin: &str) -> Result<Ancestry> {
        let Some(commit) = ManifestOrigin::parse_name(origin) else {
            return Ok(Ancestry::Diverged);
        };
        // `manifest` still has the files of that commit, so no loss concerns its reader.
        if manifest.sync_version == commit.version && manifest.has_commit(commit) == Some(true) {
            return Ok(Ancestry::Confirmed);
        }
        let (loss, ancestry) =
            try_join(self.find_loss(commit.version), self.trace_writers(manifest, commit)).await?;
        Ok(loss.unwrap_or(ancestry))
    }

    /// Whether a record proves that `writer_id` was the volume's writer in `epoch`. `manifest` is any of
    /// its versions. Sends no request if that has the record.
    pub async fn has_recorded_writer(
        &self,
        manifest: &Manifest,
        epoch: Epoch,
        writer_id: WriterId,
    ) -> Result<bool> {
        let origin = ManifestOrigin { version: Version(0), epoch, writer_id };
        Ok(self.trace_writers(manifest, origin).await? == Ancestry::Confirmed)
    }

    /// Returns `None` if the lineage shows that damage has not taken the commit `version`. Fails if the
    /// store does not return the lineage.
    pub async fn find_loss(&self, version: Version) -> Result<Option<Ancestry>> {
        match self.read_lineage().await {
            Ok(lineage) => Ok(lineage.find_loss(version)),
            Err(error) => describe_damage(error).map(Some),
        }
    }

    /// Like [`Self::find_ancestry`], without the lineage. After a lost manifest, a commit that no stored
    /// version can have counts as diverged.
    async fn trace_writers(&self, manifest: &Manifest, commit: ManifestOrigin) -> Result<Ancestry> {
        let convert =
            |has_commit| if has_commit { Ancestry::Confirmed } else { Ancestry::Diverged };
        if manifest.has_commit(commit) == Some(true) {
            return Ok(Ancestry::Confirmed);
        }
        // A stored version can be read without the manifest.
        let newest = self.read_manifest_or_loss().await?.unwrap_or_else(|_| manifest.clone());
        if let Some(has_commit) = newest.has_commit(commit) {
            return Ok(convert(has_commit));
        }
        let mut unknown = Ok(Ancestry::Unrecorded);
        if newest.has_max_writer_count() {
            unknown = match self.read_writer_log().await.map(|log| log.has_commit(&newest, commit)) {
                Ok(Some(has_commit)) => return Ok(convert(has_commit)),
                Ok(None) => Ok(Ancestry::Unknown(
                    "it has had over 256 writers since, and neither a restore point nor its object \
                     writers, which earlier releases do not update, shows all of them"
                        .into(),
                )),
                Err(error) => describe_damage(error),
            };
        }
        let point = self.read_first_point_since(commit).await?;
        if let Some(has_commit) = point.as_ref().and_then(|point| point.has_commit(commit)) {
            return Ok(convert(has_commit));
        }
        let reset_count = point.unwrap_or(newest).count_resets_since(commit);
        if reset_count > 0 && !self.has_snapshot_since(commit).await? {
            return Ok(Ancestry::Diverged);
        }
        unknown
    }

    /// Reads the oldest restore point that can follow `commit`, if it is readable.
    async fn read_first_point_since(&self, commit: ManifestOrigin) -> Result<Option<Manifest>> {
        let history = keep_outage(self.read_history_after(Default::default()).await)?;
        let points = history.list_restore_points();
        let point = points
            .iter()
            .find(|point| point.epoch >= commit.epoch && point.version >= commit.version);
        let Some(point) = point else { return Ok(None) };
        self.read_or_skip(&point.key, || self.read_restore_point(point)).await
    }

    /// Whether a named snapshot has a version between `commit` and the next loss of the manifest.
    async fn has_snapshot_since(&self, commit: ManifestOrigin) -> Result<bool> {
        let versions = commit.version.0..commit.version.0.saturating_add(COUNTER_GAP / 2);
        let snapshots = self.read_or_skip(SNAPSHOT_PREFIX, || self.read_named_snapshots()).await?;
        Ok(snapshots.iter().flatten().any(|snapshot| versions.contains(&snapshot.version.0)))
    }
}
