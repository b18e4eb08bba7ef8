//! The summary of the history: a second clock for its entries, the deleted restore points, and the start
//! of the [commit journal](crate::journal).
//!
//! Invariants:
//!
//! - A restore point is deleted once the summary says so, which precedes the DELETE of its object.
//!   An object that a late PUT stores again is therefore no restore point. Only a store that refuses
//!   writes gets the DELETE first.
//! - Two deleted ranges are merged only if a listing that began after both were stored has no restore
//!   point between them. None can be completed there later, since they are stored in version order.

use std::time::Duration;

use pailfs_store::{Condition, HostTime, Object, PutOutcome};

use super::{Entry, EntryKind, History, HistoryPlan};
use crate::format::{Envelope, FirstListing, HistorySummary, VersionRange, VolumeId};
use crate::keys::HISTORY_SUMMARY_KEY;
use crate::{Result, Version, Volume};

/// A summary, and the condition for replacing it.
#[derive(Debug, Default)]
pub(crate) struct StoredSummary {
    pub record: HistorySummary,
    object: Option<Object>,
}

/// How long an entry has been listed, on the collectors' clocks.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct ListedAge {
    pub duration: Duration,
    /// Whether one monotonic clock has measured it, instead of the wall clocks of two machines.
    pub is_monotonic: bool,
}

impl Entry {
    /// Applies what `summary` records about this entry, which was listed before `now`.
    pub(super) fn apply_summary(&mut self, summary: &HistorySummary, now: &HostTime) {
        let is_point =
            matches!(self.kind, EntryKind::RestorePoint | EntryKind::PendingRestorePoint);
        if is_point && summary.is_point_deleted(self.origin.version) {
            self.kind = EntryKind::DeletedRestorePoint;
        }
        if let Some(listing) = summary.first_listings.iter().find(|listing| listing.key == self.key)
        {
            let listed_at = HostTime {
                boot_id: listing.boot_id.clone(),
                monotonic: Duration::from_nanos(listing.monotonic_nanoseconds),
                wall: Duration::from_nanos(listing.wall_nanoseconds),
            };
            self.listed_age = ListedAge {
                duration: now.get_duration_since(&listed_at),
                is_monotonic: now.shares_monotonic_clock(&listed_at),
            };
        }
    }
}

impl History {
    /// Returns the newest version whose restore point has been deleted.
    pub fn get_last_deleted_version(&self) -> Option<Version> {
        self.summary.record.deleted_ranges.iter().map(|range| Version(range.last)).max()
    }

    /// Changes the entries as storing the summary of `plan` at `now`, and a listing after its
    /// `expiry_delay`, would.
    pub fn simulate_expiry_delay(&mut self, plan: &HistoryPlan, now: &HostTime) {
        let updated = self.update_summary(plan, now);
        let record = &updated.as_ref().unwrap_or(&self.summary).record;
        let later = HostTime {
            boot_id: now.boot_id.clone(),
            monotonic: now.monotonic + plan.expiry_delay,
            wall: now.wall + plan.expiry_delay,
        };
        self.entries.iter_mut().for_each(|entry| entry.apply_summary(record, &later));
    }

    /// Returns the summary after the round of `plan`, unless it is unchanged. The old one was read
    /// before the listing, and `now` after it.
    pub fn update_summary(&self, plan: &HistoryPlan, now: &HostTime) -> Option<StoredSummary> {
        let StoredSummary { record: old, object } = &self.summary;
        let describe_listing = |entry: &Entry| {
            let known = old.first_listings.iter().find(|listing| listing.key == entry.key);
            // A time from a wall clock that is ahead of this one is replaced.
            known.filter(|_| !entry.listed_age.duration.is_zero()).cloned().unwrap_or(
                FirstListing {
                    key: entry.key.clone(),
                    boot_id: now.boot_id.clone(),
                    monotonic_nanoseconds: now.monotonic.as_nanos() as u64,
                    wall_nanoseconds: now.wall.as_nanos() as u64,
                },
            )
        };
        let is_recorded = |entry: &&Entry| {
            entry.kind != EntryKind::PendingRestorePoint && !plan.obsolete_keys.contains(&entry.key)
        };
        let mut record = old.clone();
        record.journal_start = plan.journal_start.map_or(old.journal_start, |start| start.0);
        record.first_listings =
            self.entries.iter().filter(is_recorded).map(describe_listing).collect();
        record.deleted_ranges.sort_by_key(|range| range.first);
        record.deleted_ranges.dedup_by(|next, previous| {
            let versions = Version(previous.first)..Version(next.first);
            let is_merged = plan.kept_versions.range(versions).next().is_none();
            previous.last = if is_merged { previous.last.max(next.last) } else { previous.last };
            is_merged
        });
        let thinned =
            plan.thinned_versions.iter().filter(|version| !old.is_point_deleted(**version));
        record.deleted_ranges.extend(thinned.map(|v| VersionRange { first: v.0, last: v.0 }));
        (record != *old).then(|| StoredSummary { record, object: object.clone() })
    }
}

impl Volume {
    /// A summary that is damaged, or belongs to another volume, counts as an empty one.
    fn decode_history_summary(&self, object: Option<Object>) -> StoredSummary {
        let decode =
            |object: &Object| HistorySummary::decode(HISTORY_SUMMARY_KEY, &object.body).ok();
        let record = object.as_ref().and_then(decode);
        let record = record.filter(|record| !self.is_other_volume(VolumeId(record.volume_id)));
        StoredSummary { record: record.unwrap_or_default(), object }
    }

    pub(crate) async fn read_history_summary(&self) -> Result<StoredSummary> {
        let object = self.store.with_opening_policy().get_optional(HISTORY_SUMMARY_KEY).await?;
        Ok(self.decode_history_summary(object))
    }

    /// Stores a summary that raises the journal's start to `start`. It omits the ages, so that it fits in a
    /// store that has room for a lease.
    pub(crate) async fn store_journal_start(&self, start: Version) -> Result<()> {
        let mut summary = self.read_history_summary().await?;
        summary.record.journal_start = summary.record.journal_start.max(start.0);
        summary.record.first_listings.clear();
        let plan = HistoryPlan { summary: Some(summary), ..HistoryPlan::default() };
        self.store_history_summary(&plan, false).await
    }

    /// Stores the summary of `plan`. It must precede the deletes of that plan.
    pub(crate) async fn store_history_summary(
        &self,
        plan: &HistoryPlan,
        is_from_writer: bool,
    ) -> Result<()> {
        let Some(StoredSummary { record, object }) = &plan.summary else { return Ok(()) };
        let (volume_id, nonce) = (self.get_id().0, self.generate_random());
        let mut record = HistorySummary { volume_id, nonce, is_from_writer, ..record.clone() };
        let mut condition = Condition::from_object(object.clone());
        while let PutOutcome::Superseded(other) =
            self.store.put_if(HISTORY_SUMMARY_KEY, record.encode(), condition).await?
        {
            // This fails if `other` can belong to the next volume at the URL.
            self.read_manifest().await?;
            let StoredSummary { record: other, object } = self.decode_history_summary(other);
            let HistorySummary { mut deleted_ranges, journal_start, .. } = other;
            record.journal_start = record.journal_start.max(journal_start);
            deleted_ranges.retain(|range| !record.deleted_ranges.contains(range));
            record.deleted_ranges.extend(deleted_ranges);
            condition = Condition::from_object(object);
        }
        Ok(())
    }
}
