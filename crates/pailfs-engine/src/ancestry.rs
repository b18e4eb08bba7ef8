//! Whether a volume has had a commit that another volume's record names. A byte copy of the volume
//! has the same id, and can lack that commit.

use crate::format::Manifest;
use crate::keys::SNAPSHOT_PREFIX;
use crate::recovery::COUNTER_GAP;
use crate::rollback::{ManifestOrigin, keep_outage};
use crate::{Epoch, Error, Result, Volume};

impl Manifest {
    /// Identifies the last commit in a stored record, for [`Volume::has_ancestor`]. If its writer is no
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

    fn get_first_recorded_epoch(&self) -> u64 {
        self.epoch.0.saturating_sub(self.previous_writers.len() as u64)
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
        let first_recorded_epoch = self.get_first_recorded_epoch();
        if first_recorded_epoch <= commit.epoch.0 {
            return Some(self.is_descendant_of(commit));
        }
        let reset_count = self.count_resets_since(commit);
        let min_reset_epoch = commit.version.0.saturating_add(reset_count * COUNTER_GAP);
        let is_older = self.sync_version < commit.version
            || (reset_count > 0 && first_recorded_epoch < min_reset_epoch);
        is_older.then_some(false)
    }
}

impl Volume {
    /// Whether the volume has had the commit `origin`, a result of [`Manifest::format_origin`].
    /// `manifest` is any of its versions. Returns `None` if that is unknown, as it can be after many
    /// writers. After a lost manifest, a commit that no stored version can have counts as lost.
    pub async fn has_ancestor(&self, manifest: &Manifest, origin: &str) -> Result<Option<bool>> {
        let Some(commit) = ManifestOrigin::parse_name(origin) else { return Ok(Some(false)) };
        let mut has_commit = manifest.has_commit(commit);
        let mut reset_count = manifest.count_resets_since(commit);
        if has_commit != Some(true) {
            match self.read_manifest().await {
                // A stored version can be read without the manifest.
                Err(Error::VolumeReplaced(_) | Error::Corrupt { .. }) => {}
                result => {
                    let newest = result?.0;
                    has_commit = newest.has_commit(commit);
                    reset_count = newest.count_resets_since(commit);
                }
            }
        }
        if has_commit.is_none()
            && let Some(stored) = self.read_first_point_since(commit).await?
        {
            has_commit = stored.has_commit(commit);
            reset_count = stored.count_resets_since(commit);
        }
        if has_commit.is_none() && reset_count > 0 && !self.has_snapshot_since(commit).await? {
            return Ok(Some(false));
        }
        Ok(has_commit)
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
