//! Whether a volume has had a commit that another volume's record names. A byte copy of the volume
//! has the same id, and can lack that commit.

use std::time::Duration;

use pailfs_store::{Condition, Object, PutOutcome, RetryPolicy, Store};
use tokio::time::timeout;

use crate::format::{CopyReceipt, Envelope, Lineage, Manifest, VersionRange};
use crate::keys::{LINEAGE_KEY, SNAPSHOT_PREFIX};
use crate::recovery::COUNTER_GAP;
use crate::rollback::{ManifestOrigin, keep_outage};
use crate::{Epoch, Error, Result, Version, Volume};

/// The receipts of 512 targets. The oldest ones are removed first.
const MAX_RECEIPT_COUNT: usize = 1024;
/// A source that is full, or throttles its writes, delays a copy by at most this.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);

impl Lineage {
    /// Whether the commit `origin`, a result of [`Manifest::format_origin`], was lost by damage.
    pub fn has_lost_commit(&self, origin: &str) -> bool {
        ManifestOrigin::parse_name(origin).is_some_and(|ManifestOrigin { version, .. }| {
            self.lost_versions.iter().any(|range| (range.first..=range.last).contains(&version.0))
        })
    }
}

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

    /// Returns the content of `object`, or an empty record if it is damaged or an earlier volume's.
    fn decode_lineage(&self, object: Option<&Object>) -> Lineage {
        let volume_id = self.get_id().0;
        let lineage = object.and_then(|object| Lineage::decode(LINEAGE_KEY, &object.body).ok());
        let lineage = lineage.filter(|lineage| lineage.volume_id == volume_id);
        lineage.unwrap_or(Lineage { volume_id, ..Lineage::default() })
    }

    /// Returns an empty record if the store refuses the read, or the object is damaged.
    pub async fn read_lineage(&self) -> Result<Lineage> {
        let read = || async { Ok(self.store.get_optional(LINEAGE_KEY).await?) };
        Ok(self.decode_lineage(self.read_or_skip(LINEAGE_KEY, read).await?.as_ref()))
    }

    /// Applies `update` atomically. Writes nothing if it changes nothing.
    async fn update_lineage(&self, store: &Store, update: impl Fn(&mut Lineage)) -> Result<()> {
        let mut object = store.get_optional(LINEAGE_KEY).await?;
        loop {
            let stored = self.decode_lineage(object.as_ref());
            let mut lineage = stored.clone();
            update(&mut lineage);
            if lineage == stored {
                return Ok(());
            }
            lineage.nonce = self.generate_random();
            let condition = Condition::from_object(object);
            match store.put_if(LINEAGE_KEY, lineage.encode(), condition).await? {
                PutOutcome::Applied(_) => return Ok(()),
                PutOutcome::Superseded(other) => object = other,
            }
        }
    }

    /// Records that damage has taken the commits after `restored`, up to `replaced`.
    pub async fn record_lost_versions(&self, restored: Version, replaced: Version) -> Result<()> {
        let range = VersionRange { first: restored.0 + 1, last: replaced.0 };
        let add_range = |lineage: &mut Lineage| {
            if !lineage.lost_versions.contains(&range) {
                lineage.lost_versions.push(range);
            }
        };
        self.update_lineage(&self.store, add_range).await
    }

    /// Stores `receipt`, and removes those of its target except the one of `kept_origin`. Returns false
    /// if this process may not write it, or if the store does not accept it promptly.
    pub async fn store_receipt(&self, receipt: &CopyReceipt, kept_origin: Option<&str>) -> bool {
        let add_receipt = |Lineage { receipts, .. }: &mut Lineage| {
            if receipts.contains(receipt) {
                return;
            }
            receipts.retain(|other| {
                other.target_id != receipt.target_id || Some(other.origin.as_str()) == kept_origin
            });
            receipts.push(receipt.clone());
            receipts.drain(..receipts.len().saturating_sub(MAX_RECEIPT_COUNT));
        };
        let store = self.store.with_retry_policy(RetryPolicy::FAIL_FAST);
        let update = timeout(RECEIPT_TIMEOUT, self.update_lineage(&store, add_receipt));
        self.options.has_reader_lease && matches!(update.await, Ok(Ok(())))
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
